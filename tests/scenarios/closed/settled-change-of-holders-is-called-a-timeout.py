"""In a closed network, the documented change of a joint account's holders fails at two steps, and the last fails though it has settled.

Promise: integrating.md, "Share an account among holders": `payment draft --new-keys`, then `payment sign` by the new
holders and the present ones, then `payment submit`. "`settled`: ... the only result that exits with 0". "The command
line ... [signs passes] by themselves, with the wallet in question" (closed-networks.md).

Steps: a treasury of two of ann, bob and cy goes to dee, eve and ann. Bob drafts. The new holders dee and eve sign, with
the network named as in the guide. Bob and cy sign, and bob submits.

Expected: each step exits with 0.
Seen: dee's and eve's `payment sign` fail with `not_permitted`, whose advice is `--as`. They have no pass that would do,
and only `--offline` gets them on. Bob's `payment submit` then settles, waits 10 s, and exits with 1 and the code
`timeout`: "no node shows whether another one has replaced its keys ... has no account, or the pass is not signed by its
keys". Each repeat fails with `not_permitted`, so he never gets a receipt.

--control makes the network an open one.
"""

from net import CONTROL, Setup, main


def story(net):
    net.init(4, closed=not CONTROL)
    net.up()
    for name in ("ann", "bob", "cy", "dee", "eve"):
        net.wallet(name, amount=None)
    net.wallet("treasury", "--threshold", 2, "--holder", "ann", "bob", "cy")
    net.wallet("board", "--threshold", 2, "--holder", "dee", "eve", "ann", amount=None)
    net.must(
        "payment",
        "draft",
        "--from",
        "treasury",
        "--new-keys",
        "board",
        "--out",
        "d.json",
        "--as",
        "bob",
        *net.network,
    )
    wrong = []
    for holder in ("dee", "eve", "bob", "cy"):
        sign = ("payment", "sign", "d.json", "--from", holder, "--out", "d.json", *net.network)
        status, out = net.cli(*sign)
        if status:
            wrong.append(f"{holder}'s signing fails with {out['error']['code']}")
            net.must(*sign, "--offline")
    status, out = net.cli("payment", "submit", "d.json", "--as", "bob", *net.network)
    if net.cli("account", "show", "treasury", "--as", "dee", *net.network)[1].get("entries") != 2:
        raise Setup(f"the change has not settled: {out}")
    if status:
        wrong.append(f"the change has settled, and `payment submit` exits with {status}: {out}")
    return "; ".join(wrong)


main(story)
