"""A gateway with over 20 messages a second pays a bank whose removal was proved before the message was sent.

Promise: docs/members.md: after `member remove`, "The agent can no longer be paid". docs/specification/register.md: "A register
counts only if it is current state". docs/iso20022.md admits three seconds for a busy gateway.
Steps: a gateway gets 40 small transfers a second for a third bank. Five times, the issuer removes Birch's BIC, and once that
command has its receipt, one transfer to Birch is sent. Birch accepts what it is offered. The BIC is then listed again.
Expected: each gets RJCT CNOR.
Seen: most are paid to the removed bank's account, with ACSC.
--control leaves out the other transfers.
"""

import threading
import time

from banks import Bank, found, later, offer, pacs008, transaction, uetr
from net import CONTROL, main


def story(net):
    found(net, "--accounts", 100, block_ms=100)
    alder, birch = Bank(net, "alder", "ALDRDEFF"), Bank(net, "birch", "BRCHDEFF")
    cedar = Bank(net, "cedar", "CEDRDEFF", key=False)
    payer, payee, done = alder.gateway(), birch.gateway(), threading.Event()

    def traffic():
        while not CONTROL and not done.wait(0.025):
            later(payer.send, pacs008(transaction(uetr(), "0.01", alder.bic, cedar.bic)))

    threading.Thread(target=traffic, daemon=True).start()
    answers = []
    for _ in range(5):
        time.sleep(4)
        cursor = payee.now()
        net.do("member", "remove", birch.bic, "--from", "test:0")
        answers.append(
            offer(
                payer, payee, pacs008(transaction(uetr(), "1000.00", alder.bic, birch.bic)), cursor
            )[0]
        )
        net.do("member", "add", "birch", "--agent", birch.bic, "--from", "test:0")
    done.set()
    print(*answers, sep="\n")
    paid = answers.count((200, ["ACSC"]))
    return paid and f"{paid} of 5 transfers that were sent after the removal were paid"


main(story)
