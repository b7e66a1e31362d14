"""Behind a load balancer, the nodes of a closed network refuse a wallet its own balance and its payments.

Promise: nodes may stand behind a balancer: "For a load balancer, use `/readyz`" (api.md). A closed network is served by
putting "a proxy before it and list the proxy's URLs in `api_urls`", and "the command line, the gateway and both
libraries" then sign passes by themselves (closed-networks.md).

Steps: an operator's two nodes stand behind one URL, which both list in `api_urls`. The balancer gives each request to
the next node, as nginx does by default. A wallet that names this URL reads its balance five times, and pays five times.

Expected: all ten succeed, as they do in an open network.
Seen: most or all of them fail with `not_permitted`, whose text says that only this very account may see that.

--control makes the network an open one.
"""

import asyncio
import itertools
import threading

from net import BASE, CONTROL, main, with_client

with_client()
import aiohttp
from aiohttp import web

PORT = BASE + 50
HOP = {"host", "connection", "content-length", "transfer-encoding"}


async def balance(targets):
    turn, session = itertools.cycle(targets), aiohttp.ClientSession(timeout=aiohttp.ClientTimeout())
    without_hops = lambda headers: {k: v for k, v in headers.items() if k.lower() not in HOP}

    async def relay(request):
        url, data = next(turn) + request.raw_path, await request.read()
        async with session.request(
            request.method, url, data=data or None, headers=without_hops(request.headers)
        ) as it:
            answer = web.StreamResponse(status=it.status, headers=without_hops(it.headers))
            await answer.prepare(request)
            async for part in it.content.iter_any():
                await answer.write(part)
            return answer

    quiet = __import__("logging").getLogger("balancer")
    quiet.disabled = True
    runner = web.ServerRunner(web.Server(relay, logger=quiet))
    await runner.setup()
    await web.TCPSite(runner, "127.0.0.1", PORT).start()
    await asyncio.Event().wait()


def story(net):
    url = f"http://127.0.0.1:{PORT}"
    net.init(4, closed=not CONTROL)
    for i in (0, 1):
        net.setting(i, f'api_urls = ["{url}"]')
    net.up()
    net.must("account", "new", "bank")
    net.must(
        "account",
        "open",
        "bank/account.json",
        "--from",
        "test:0",
        "--amount",
        1000,
        *net.network,
        "--node",
        net.url(2),
    )
    threading.Thread(
        target=asyncio.run, args=(balance([net.url(0), net.url(1)]),), daemon=True
    ).start()
    net.until("the balancer answers", lambda: net.http(PORT, "/readyz")[0] == 200)

    where, failures = (*net.network, "--node", url, "--timeout", 15), []
    for n in range(5):
        pay = (
            "transfer",
            "--from",
            "bank",
            "--to",
            "test:1",
            "--amount",
            1,
            "--reference",
            f"INV-{n}",
        )
        for command in (("account", "show", "bank"), pay):
            status, out = net.cli(*command, *where)
            failures += [(command[0], out.get("error"))] * bool(status)
    if failures:
        return f"{len(failures)} of 10 commands fail, such as {failures[0]}"


main(story)
