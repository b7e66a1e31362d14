"""In a closed network, locking a moved bank's former account fails each new transaction with 503 `frozen`, while /readyz passes."""

import time

from banks import Bank, accepted, found, pacs008, transaction, uetr
from net import CONTROL, expect, main

ALDER, BIRCH = "AAAADEFF", "BBBBFRPP"


def story(net):
    found(net, "--closed")
    Bank(net, "former", ALDER)
    paid, moved = Bank(net, "birch", BIRCH).gateway(), Bank(net, "moved", None)
    net.do("member", "add", "moved", "--agent", ALDER, "--move", "--from", "test:0")
    gateway = moved.gateway("--as", "moved", "--as", "former")

    def send():
        return accepted(gateway, paid, pacs008(transaction(uetr(), "1.00", ALDER, BIRCH)))

    expect(send() == (200, ["ACSC"]), "the moved bank cannot pay")
    if not CONTROL:
        net.do("account", "lock", "former", "--from", "test:0")
    time.sleep(2)
    answer = send()
    is_silent = answer[0] == 503 and gateway.call("/readyz")[0] == 200
    return is_silent and "member forget" not in str(answer) and f"a ready gateway says {answer}"


main(story)
