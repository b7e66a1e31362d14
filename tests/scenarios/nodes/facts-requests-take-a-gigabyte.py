"""Requests to `/v1/facts` that fit the node's 96 MiB make it hold nine times as much.

Promise: docs/api.md, "Limits": "Open requests and unread answers: 96 MiB ... Past that, the connection that holds most is
closed". SECURITY.md counts "a way for one peer or client ... to take [a node] past its stated limits".

Steps: one client with no account keeps 23 requests open. Each has 4 MB: 1,024 facts, each a dispatch of 200 cancellations.
The other validators are paused for four seconds meanwhile, so the node waits before it says that the log lacks those.

Expected: the node grows by little more than 96 MiB, or refuses the requests. The script allows 400 MB.
Seen: it grows by 850 MB and more. With no pause it grows by about 450 MB.

--control sends as many bytes to the same route as dispatches with long messages, which decode to about their own length.
"""

from concurrent.futures import ThreadPoolExecutor

from net import CONTROL, main
from raw import NONE, Account, Counter, blob, listed, megabytes, message, part, ref, request, time


def story(net):
    net.init(4, "--accounts", 20)
    net.up()
    nobody = Account(bytes(32))
    if CONTROL:
        order = nobody.dispatch(
            9,
            [(ref(), NONE, part(message(nobody.id, b"\2"), None, bytes(3800)))],
            [bytes(32) + blob(b"e")],
        )
    else:
        order = nobody.dispatch(9, [(ref(), NONE, part(b"\5")) for _ in range(200)])
    body, before, statuses = listed([b"\0" + order[:-68]] * 1024), megabytes(net, 0), Counter()
    until = time.time() + 4

    def ask(_):
        while time.time() < until:
            statuses[request(0, "POST", "/v1/facts", body, binary=True)[0]] += 1

    [net.pause(i) for i in (1, 2, 3)]
    with ThreadPoolExecutor(23) as pool:
        list(pool.map(ask, range(23)))
    [net.wake(i) for i in (1, 2, 3)]
    grown = megabytes(net, 0, "VmHWM") - before
    print(f"requests of {len(body)} bytes got {dict(statuses)}, and the node grew by {grown} MB")
    if grown > 400:
        return f"the node grew by {grown} MB"


main(story)
