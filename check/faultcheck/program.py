"""Runs `keyturn` and other programs, and waits for things."""

import asyncio
import json
import os
import sys
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

from .record import now


class Stuck(Exception):
    """The run cannot go on as planned."""


def binary() -> Path:
    default = Path(__file__).resolve().parents[2] / "target/debug/keyturn"
    return Path(os.environ.get("KEYTURN_BIN", default))


async def _run(
    *command: object, text: str = "", environment: dict[str, str] | None = None
) -> tuple[int, bytes, str]:
    """The exit status, the output and the end of the log. Cancelling this kills the program."""
    pipe = asyncio.subprocess.PIPE
    process = await asyncio.create_subprocess_exec(
        *map(str, command), stdin=pipe, stdout=pipe, stderr=pipe, env=environment
    )
    try:
        out, log = await process.communicate(text.encode())
    except asyncio.CancelledError:
        with suppress(ProcessLookupError):
            process.kill()
        await process.wait()
        raise
    return await process.wait(), out, log.decode(errors="replace")[-500:]


async def tool(*command: object, text: str = "") -> None:
    status, _, log = await _run(*command, text=text)
    if status:
        raise Stuck(f"{' '.join(map(str, command))}: {log.strip()}")


async def attempt(
    *arguments: object, environment: dict[str, str] | None = None, release: Path | None = None
) -> dict[str, Any]:
    """The command's JSON, whether it succeeded or not. `release` is an earlier program."""
    _, out, log = await _run(release or binary(), *arguments, "--json", environment=environment)
    try:
        return dict(json.loads(out))
    except ValueError:
        return {"error": {"code": "crashed", "message": log}}


async def keyturn(
    *arguments: object, environment: dict[str, str] | None = None, release: Path | None = None
) -> dict[str, Any]:
    result = await attempt(*arguments, environment=environment, release=release)
    if "error" in result:
        raise Stuck(f"keyturn {' '.join(map(str, arguments))}: {result['error']}")
    return result


async def until(condition: Callable[[], object], limit_s: float, what: str) -> None:
    """Waits a little longer than the limit, so that the record shows it to be broken."""
    deadline = now() + limit_s + 2
    while not condition():
        if now() > deadline:
            raise Stuck(f"waited {limit_s:.0f} s for {what}")
        await asyncio.sleep(0.02)


async def wait(event: asyncio.Event, most_s: float) -> None:
    with suppress(TimeoutError):
        await asyncio.wait_for(event.wait(), most_s)


def say(text: str) -> None:
    print(f"{now():.3f} {text}", file=sys.stderr, flush=True)
