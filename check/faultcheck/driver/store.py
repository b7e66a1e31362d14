"""As much of an S3 server as an archive needs, in memory. It can fail in several ways."""

import asyncio
import os
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from enum import Enum
from html import escape
from urllib.parse import unquote
from zlib import crc32

from aiohttp import web

from ..record import now

BUCKET = "history"
ARCHIVE = f"s3://{BUCKET}/main"
MAX_OBJECT_BYTES = 1 << 28
MODIFIED = "Thu, 01 Jan 2026 00:00:00 GMT"


class Trouble(Enum):
    AWAY = "closes each connection"
    READ_ONLY = "refuses writes"
    FORGETFUL = "confirms writes and keeps none"
    GARBLING = "changes a byte of each read"
    HUNG = "answers nothing"
    MUTE = "keeps writes and reports an error"


class Store:
    def __init__(self) -> None:
        self.objects: dict[str, bytes] = {}
        self.changes: list[tuple[float, str, str]] = []
        """When a node `wrote` or `deleted` which object."""
        self.trouble: Trouble | None = None

    async def handle(self, request: web.Request) -> web.StreamResponse:
        while self.trouble is Trouble.HUNG:
            await asyncio.sleep(0.1)
        if self.trouble is Trouble.AWAY and request.transport:
            request.transport.abort()
            return web.Response(status=503)
        key = request.path.removeprefix(f"/{BUCKET}").lstrip("/")
        if request.method == "PUT":
            return await self._write(request, key)
        if request.method in ("GET", "HEAD"):
            return self._read(request, key) if key else self._list(request)
        self.changes.append((now(), "deleted", key))
        return web.Response(status=403)

    async def _write(self, request: web.Request, key: str) -> web.Response:
        try:
            content = await request.read()
        except ConnectionError:
            return web.Response(status=400)
        if source := request.headers.get("x-amz-copy-source"):
            source = unquote(source).lstrip("/").removeprefix(f"{BUCKET}/")
            if source not in self.objects:
                return web.Response(status=404)
            content = self.objects[source]
        if self.trouble is Trouble.READ_ONLY:
            return web.Response(status=403)
        if request.headers.get("If-None-Match") == "*" and key in self.objects:
            return web.Response(status=412)
        if self.trouble is not Trouble.FORGETFUL:
            self.objects[key] = content
            self.changes.append((now(), "wrote", key))
        status = 500 if self.trouble is Trouble.MUTE else 200
        return web.Response(status=status, headers={"ETag": f'"{crc32(content)}"'})

    def _read(self, request: web.Request, key: str) -> web.Response:
        if key not in self.objects:
            return web.Response(status=404)
        whole = self.objects[key]
        start, stop, _ = request.http_range.indices(len(whole))
        part, headers = whole[start:stop], {"Last-Modified": MODIFIED}
        if self.trouble is Trouble.GARBLING:
            part = garbled(part)
        if "Range" not in request.headers:
            return web.Response(body=part, headers=headers)
        headers["Content-Range"] = f"bytes {start}-{stop - 1}/{len(whole)}"
        return web.Response(status=206 if part else 416, body=part, headers=headers)

    def _list(self, request: web.Request) -> web.Response:
        prefix, after = request.query.get("prefix", ""), request.query.get("start-after", "")
        items, folders = [], set()
        for key in sorted(k for k in self.objects if k.startswith(prefix) and k > after):
            folder, slash, _ = key.removeprefix(prefix).partition("/")
            if slash and "delimiter" in request.query:
                folders.add(f"{prefix}{folder}/")
            else:
                items.append(
                    f"<Contents><Key>{escape(key)}</Key><Size>{len(self.objects[key])}</Size>"
                    "<LastModified>2026-01-01T00:00:00Z</LastModified></Contents>"
                )
        for folder in sorted(folders):
            items.append(f"<CommonPrefixes><Prefix>{escape(folder)}</Prefix></CommonPrefixes>")
        return web.Response(text=f"<ListBucketResult>{''.join(items)}</ListBucketResult>")


def garbled(content: bytes) -> bytes:
    middle = len(content) // 2
    return content and content[:middle] + bytes([content[middle] ^ 1]) + content[middle + 1 :]


def environment(address: str) -> dict[str, str]:
    """This process's own, but with no way to any other store."""
    kept = {name: value for name, value in os.environ.items() if not name.startswith("AWS_")}
    return kept | {
        "AWS_ENDPOINT_URL": f"http://{address}",
        "AWS_REGION": "us-east-1",
        "AWS_ACCESS_KEY_ID": "unchecked",
        "AWS_SECRET_ACCESS_KEY": "unchecked",
        "NO_PROXY": "*",
    }


@asynccontextmanager
async def running(address: str) -> AsyncIterator[Store]:
    store, application = Store(), web.Application(client_max_size=MAX_OBJECT_BYTES)
    application.router.add_route("*", "/{path:.*}", store.handle)
    runner = web.AppRunner(application, access_log=None, shutdown_timeout=1)
    await runner.setup()
    try:
        host, _, port = address.rpartition(":")
        await web.TCPSite(runner, host, int(port)).start()
        yield store
    finally:
        await runner.cleanup()
