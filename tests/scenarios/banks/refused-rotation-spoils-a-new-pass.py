"""After a refused `key rotate`, a validator's new pass or certificate ends with the rotation that was already registered.

Promise: closed-networks.md: a validator "certifies the follower again whenever it registers new keys". It worked on 0.5.0.
Steps: `key rotate`, a repeat of it that is refused, and `pass new`, all in one epoch.
Expected: the pass reads once the new key is active. Seen: `not_permitted`.
--control leaves the refused repeat out.
"""

from net import CONTROL, expect, main


def story(net):
    net.init(1, "--closed", "--accounts", 4, "--epoch-blocks", 80, "--block-ms", 100)
    net.up()
    account, rotate = (
        net.account("test:1")["id"],
        ("key", "rotate", "--home", net.home(0), "--scheme", "ed25519"),
    )
    net.must(*rotate)
    expect(CONTROL or net.cli(*rotate)[0], "the repeat was not refused")
    net.must("pass", "new", "--as", net.home(0), *net.at(0), "--out", "lent.pass")
    expect(net.height() < 75, "the epoch has ended")
    net.until("the new key is active", lambda: net.height() > 170)
    read = net.cli("account", "show", account, *net.at(0), "--as", "lent.pass")[1]
    return "balance" not in read and f"the pass gets {read['error']}"


main(story)
