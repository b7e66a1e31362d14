"""Each connection of a stranger can park a megabyte in a node's kernel, which no bound of the node counts.

Promise: docs/api.md, "Limits": open requests and unread answers take "96 MiB, and 6 KiB more for each connection beyond
2,048. Past that, the connection that holds most is closed". A node takes 16,384 connections or more.
Steps: 250 callers with no token ask a node for `/v1/commits` over HTTP/1.1, and then pipeline further requests until
the node takes no more. The script reads the node's receive queues from /proc/net/tcp. It stays this small, since the
kernel's bound on TCP memory is the whole machine's.
Expected: under 96 MiB of requests wait for the node, or it closes some.
Seen: about 235 MiB, and none is closed. Release 0.4.1 holds 30 MiB. A container's memory limit counts this, and so does
`net.ipv4.tcp_mem`, which the links between validators share, and which is about 750 MB on a machine of 8 GB.
`--control` sends no further requests.
"""

import contextlib
import socket
import time

from net import BASE, CONTROL, main

MORE = b"GET /healthz HTTP/1.1\r\nHost: node\r\n\r\n" * 1000


def story(net):
    net.init(1, "--closed")
    net.up()
    callers = [socket.create_connection(("127.0.0.1", BASE + 1)) for _ in range(250)]
    for caller in callers:
        caller.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 32 << 10)
        caller.sendall(b"GET /v1/commits HTTP/1.1\r\nHost: node\r\n\r\n")
        caller.setblocking(False)
    end = time.time() + 10
    while time.time() < end and not CONTROL:
        for caller in callers:
            with contextlib.suppress(OSError):
                caller.send(MORE)
        time.sleep(0.02)
    time.sleep(5)
    with open("/proc/net/tcp") as table:
        rows = {
            it[2]: it
            for it in map(str.split, table)
            if it[1].endswith(f":{BASE + 1:04X}") and it[3] == "01"
        }.values()
    mib = sum(int(it[4].split(":")[1], 16) for it in rows) >> 20
    print(f"{len(rows)} connections are open, and {mib} MiB of requests wait in them")
    return mib > 96 and f"{len(rows)} connections hold {mib} MiB"


main(story)
