"""`account follow` into a pipe cannot be restarted once nodes have pruned the block of the last line that it printed.

Promise: docs/integrating.md, "Follow incoming payments": "If you read them from a pipe, store each line's `cursor` with its
  booking, and give the last one as `--after`." A follower that has kept up needs no pruned block: one with `--out` goes on.
Steps: a shop's follower prints one payment into a pipe, and keeps running while the node prunes that block. It is stopped,
  a second payment comes, and it is restarted at once with the `cursor` of its last line and the same cursor file.
Expected: the second payment is printed.
Seen: `pruned`, at every try. The restart has also overwritten the cursor file, which was past the pruned blocks. `--after ''
  --from HEIGHT` fails too, since a page needs the entry before it, so no option prints the second payment.
--control lets the node keep all bodies.
"""

import json
import subprocess

from net import CONTROL, KEYTURN, main


def story(net):
    net.init(
        1,
        "--block-ms",
        100,
        "--window-blocks",
        100,
        "--accounts",
        1000,
        *(() if CONTROL else ("--body-blocks", 200)),
    )
    net.up()
    net.must("account", "new", "shop")
    opened = net.must("account", "open", "shop", "--from", "test:0", "--amount", 700, *net.network)

    def follow(after, start, *options):
        command = [
            KEYTURN,
            "account",
            "follow",
            "shop",
            "--cursor",
            "shop.cursor",
            "--after",
            after,
            "--from",
            start,
            *options,
            *net.network,
        ]
        net.procs["follow"] = subprocess.Popen(
            [*map(str, command)],
            cwd=net.dir,
            env=net.env,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        )
        return net.procs["follow"]

    def saved():
        return json.loads((net.dir / "shop.cursor").read_text())["cursor"]["next"]

    def payments(process):
        out, error = process.communicate(timeout=60)
        print(f"it exits with {process.returncode}: {error.strip()[-200:]}")
        return [json.loads(it)["transfer"] for it in out.splitlines() if '"transfer"' in it]

    booked = json.loads(follow("", 0).stdout.readline())
    if not CONTROL:
        net.prune_past(opened["height"])
    net.blocks(120)
    net.kill("follow")
    net.kill(0)  # This empties the node's cache of blocks.
    net.up()
    paid = net.must("transfer", "--from", "test:1", "--to", "shop", "--amount", 5, *net.network)
    print(
        f"the cursor file is at height {saved()}, and the node has the bodies from {net.first_body()}"
    )
    if payments(follow(booked["cursor"], 0, "--once")) != [paid["id"]]:
        print(f"the cursor file is now at height {saved()}")
        other_way = payments(follow("", paid["height"], "--once"))
        return f"the restart does not print the new payment, and a start at its height prints {len(other_way)}"


main(story)
