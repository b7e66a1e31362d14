"""A validator's backup reads all of a closed network, also its later blocks, without the passphrase of its keys.

Promise: "only validators and listed readers get bodies, snapshots and the log" (guarantees.md, Privacy). "To keep keys
encrypted, give a passphrase ... `keyturn key encrypt DIR` encrypts existing ones" (node.md). operating.md has the keys
backed up with their passphrase apart, and "the rest of the home, without `data/`" as something with no secret named.
No guide names `link/`, and node.md's table of the home lacks it.

Steps: validator 0 has its keys under a passphrase from before its first start. Its home is backed up without `data/` and
without `keys/`. A payment is made after that. Somebody who has only that backup puts its `link/` into a new follower's home.

Expected: that follower gets only headers, as any stranger's does.
Seen: it fetches the first accounts and every body, follows the chain, and has the later payment's memo on its disk.

--control leaves `link/` out of the follower's home.
"""

import shutil

from net import CONTROL, Setup, main

MEMO = "paid-after-the-backup"


def story(net):
    net.init(4)
    sealed = {"KEYTURN_PASSPHRASE": "a long passphrase that is kept apart"}
    net.must("key", "encrypt", net.home(0), env=sealed)
    net.start(0, env=sealed)
    net.start(1, 2, 3)
    net.voting(0, 1, 2, 3)
    net.blocks(10)
    shutil.copytree(
        net.home(0), net.dir / "backup", ignore=shutil.ignore_patterns("data", "keys", "*.lock")
    )
    paid = net.must(
        "transfer",
        "--from",
        "test:0",
        "--to",
        "test:1",
        "--amount",
        5,
        "--reference",
        "INV-1",
        "--memo",
        MEMO,
        *net.network,
    )

    net.follower(4, [1, 2, 3])
    if not CONTROL and (net.dir / "backup/link").exists():
        shutil.copytree(net.dir / "backup/link", net.home(4) / "link", dirs_exist_ok=True)
    net.start(4)
    if not net.within(
        30,
        lambda: net.status(4).get("headers", 0) > paid["height"] or net.procs[4].poll() is not None,
    ):
        raise Setup("the follower gets no headers")
    if net.within(15, lambda: net.height(4) > paid["height"]):
        files = [
            it
            for it in (net.home(4) / "data").rglob("*")
            if it.is_file() and it.stat().st_size < 1 << 28
        ]
        has_memo = any(MEMO.encode() in it.read_bytes() for it in files)
        return f"a follower with no keys has executed {net.height(4)} blocks. The later payment's memo is on its disk: {has_memo}"


main(story)
