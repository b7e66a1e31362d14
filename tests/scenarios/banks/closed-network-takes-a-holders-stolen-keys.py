"""In a closed network, which is the default, keys that their owner has replaced are made a holder of a joint account.

Promise: docs/integrating.md, "Share an account among holders": "keys that were once replaced may have been stolen, and are refused".
Steps: Dee's wallet is stolen, so Dee rekeys her own account. A treasury of Ann and Bob, of whom one must sign, then adds Dee by
the `account.json` that she sent before. The thief pays from the treasury.
Expected: the change of holders is refused.
Seen: the drafter gets a warning which every change of holders in a closed network gets. The change and the theft settle.
--control makes an open network, where the draft is refused.
"""

import shutil

from net import CONTROL, expect, main


def story(net):
    net.init(1, "--block-ms", 100, "--accounts", 100, *(() if CONTROL else ("--closed",)))
    net.up()
    for name in ("ann", "bob", "dee"):
        net.must("account", "new", name)
    net.must("account", "new", "treasury", "--threshold", 1, "--holder", "ann", "bob")
    for name in ("treasury", "dee"):
        net.do("account", "open", name, "--from", "test:0", "--amount", 5000)
    shutil.copytree(net.dir / "dee", net.dir / "stolen")
    shutil.copy(net.dir / "dee/account.json", net.dir / "dee.json")
    net.do("account", "rekey", "dee", "--suite", "hybrid", "--without-backup")
    net.must("account", "new", "board", "--threshold", 1, "--holder", "ann", "bob", "dee.json")
    status, out = net.cli(
        "payment",
        "draft",
        "--from",
        "treasury",
        "--new-keys",
        "board",
        "--out",
        "d.json",
        "--as",
        "ann",
        *net.network,
    )
    print("the draft:", status, out.get("error", ""))
    if status:
        return expect("replaced" in str(out) or "closed" in str(out), f"no draft: {out}")
    for holder in ("ann", "ann"):
        net.cli("payment", "sign", "d.json", "--from", holder, "--out", "d.json", *net.network)
    print(
        "the change:",
        str(net.cli("payment", "submit", "d.json", "--as", "ann", "--timeout", 10, *net.network))[
            :200
        ],
    )
    net.do(
        "payment",
        "draft",
        "--from",
        "treasury",
        "--to",
        "test:9",
        "--amount",
        5000,
        "--reference",
        "X",
        "--out",
        "t.json",
        "--as",
        "stolen",
    )
    net.do("payment", "sign", "t.json", "--from", "stolen", "--out", "t.json")
    print(
        "the theft:",
        str(net.cli("payment", "submit", "t.json", "--as", "stolen", *net.network))[:200],
    )
    left = int(net.do("account", "show", "treasury", "--as", "net/reader")["balance"])
    return (
        left == 0 and "keys that their owner had replaced became a holder, and emptied the account"
    )


main(story)
