"""A moved bank's gateway pays a pacs.008 that its former account has paid with a `created`, though that account's gateway refuses it."""

import sys
import time

from banks import Bank, accepted, found, pacs008, transaction, uetr
from net import CONTROL, expect, main

ALDER, BIRCH = "AAAADEFF", "BBBBFRPP"


def story(net):
    found(net, *(() if "--open" in sys.argv else ("--closed",)))
    # The control's former account is lasting, so its payment has no `created`.
    former = Bank(net, "former", ALDER, new=() if CONTROL else ("--dated",))
    payee, moved, name = Bank(net, "birch", BIRCH), Bank(net, "moved", None), uetr()
    before, paid = payee.balance(), payee.gateway()
    created = () if CONTROL else ("--created", time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime()))
    row = "--from", "former", "--to", payee.id, "--amount", 100, "--reference", name
    net.do("transfer", *row, *created)
    message = pacs008(transaction(name, "1.00", ALDER, BIRCH))
    first = accepted(former.gateway(), paid, message)
    expect(payee.balance() == before + 100, f"the former account has paid again: {first}")
    net.do("member", "add", "moved", "--agent", ALDER, "--move", "--from", "test:0")
    second = accepted(moved.gateway("--as", "moved", "--as", "former"), paid, message)
    print(f"former: {str(first)[:70]}\nmoved: {str(second)[:70]}")
    got = payee.balance() - before
    return got > 100 and f"a transaction of 100 has paid {got}"


main(story)
