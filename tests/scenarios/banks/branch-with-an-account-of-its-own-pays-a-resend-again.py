"""A branch that gets an account of its own pays again a pacs.008 that its head office's account has paid in its name."""

import sys

from banks import Bank, accepted, found, pacs008, transaction, uetr
from net import CONTROL, expect, main

OFFICE, BRANCH, BIRCH = "AAAADEFF", "AAAADEFF001", "BBBBFRPP"


def story(net):
    found(net, *(() if "--open" in sys.argv else ("--closed",)))
    former, payee = Bank(net, "former", OFFICE), Bank(net, "birch", BIRCH)
    moved = Bank(net, "moved", None)
    if CONTROL:
        # The branch then has an entry of its own before the move.
        net.do("member", "add", "former", "--agent", BRANCH, "--from", "test:0")
    before, paid = payee.balance(), payee.gateway()
    message = pacs008(transaction(uetr(), "1.00", BRANCH, BIRCH))
    first = accepted(former.gateway(), paid, message)
    expect(first == (200, ["ACSC"]), f"the head office has not paid: {first}")
    net.do("member", "add", "moved", "--agent", BRANCH, "--move", "--from", "test:0")
    second = accepted(moved.gateway("--as", "moved", "--as", "former"), paid, message)
    print(f"resend: {str(second)[:70]}")
    got = payee.balance() - before
    return got > 100 and f"a transaction of 100 has paid {got}"


main(story)
