"""One node that gives true handovers one at a time, every 4 s, holds up the command line for 4 s for each change of
committee, though three honest nodes are named. --control: that node is honest too."""

import os
import struct
import threading
import time

from rig import BASE, CONTROL, Proxy, main, say

CHANGES = int(os.environ.get("CHANGES", "16"))


def trial(rig):
    rig.up(ms=20, epoch=10, window=5000)
    for _ in range(CHANGES):
        rig.rotate()

    def lie(method, path, headers, body, ask):
        if not path.startswith("/v1/handovers"):
            return ask()
        time.sleep(4)
        page = rig.get(0, path)[1]
        key = "diffs" if "diffs" in page else "handovers"
        one = [bytes.fromhex(it) for it in page[key][:1]]
        return (
            200,
            "application/octet-stream",
            struct.pack("<II", page["newest"], len(one)) + b"".join(one),
        )

    def far(method, path, headers, body, ask):
        time.sleep(0.02)
        return ask()

    # Each honest URL is a relay to the one validator, 20 ms away.
    nodes = [Proxy(BASE + 10, rig.url(0), None if CONTROL else lie).url] + [
        Proxy(BASE + 11 + n, rig.url(0), far).url for n in range(3)
    ]
    failed = []

    def run(name, machine, *args):
        began = time.time()
        answer = rig.run(*args, "--timeout=30", *rig.at(*nodes), must=False, machine=machine)
        say(
            f"{name}: exit {answer['rc']} after {time.time() - began:.1f} s",
            str(answer.get("error", ""))[:250],
        )
        failed.extend([name] * bool(answer["rc"]))

    pay = "transfer", "--from=test:0", "--to=test:1", "--amount=1"
    rig.run(
        "account", "show", "test:0", *rig.at(0), machine="old"
    )  # This machine knows every committee.
    jobs = [
        ("a new machine's account show", "a", "account", "show", "test:0"),
        ("a new machine's transfer", "b", *pay),
        ("an up-to-date machine's transfer --receipt", "old", *pay, "--receipt=receipt.json"),
    ]
    threads = [threading.Thread(target=run, args=job) for job in jobs]
    [it.start() for it in threads], [it.join() for it in threads]
    if failed:
        return f"with three honest nodes named, these fail: {failed}"


main(trial)
