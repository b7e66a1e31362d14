"""Once the issuer forgets a bank's former BIC, the inbox lists the messages that had come under it with no document.

Promise: docs/iso20022.md, "The inbox": "you miss no message", and ACTC says that a recall "is in that bank's inbox". The only
price that docs/members.md and the specification give for `member forget` is that the agent's resends are no longer recognised.
Steps: bank A gets a second BIC. B accepts a transfer from A and returns it, and sends A a recall, both to the first BIC, which
is A's at that time. The issuer removes and forgets the first BIC. A then reads its inbox.
Expected: both messages with their `xml`, as a read before the change gave them.
Seen: both have the `problem` "it instructs an agent that is not this account's", and no `xml`. The returned money has arrived.
So a reader that is behind, or one that rebuilds its books from an old cursor, loses every message under that BIC, also
the pacs.008 that the bank has accepted.
--control removes the BIC, and does not forget it.
"""

from banks import (
    Bank,
    agent,
    brief,
    camt056,
    found,
    pacs004,
    pacs008,
    recall,
    repayment,
    settle,
    transaction,
    uetr,
)
from net import CONTROL, expect, main


def story(net):
    found(net)
    alder, birch = Bank(net, "alder", "ALDRDEFF"), Bank(net, "birch", "BRCHDEFF")
    net.do("member", "add", "alder", "--agent", "ALDRDE22", "--from", "test:0")
    payer, payee = alder.gateway(), birch.gateway()
    cursor = payer.now()
    paid = settle(payer, payee, pacs008(transaction(uetr(), "100.00", alder.bic, birch.bic)))
    returned = payee.send(
        pacs004(repayment(paid["id"], "100.00", "RETURN-1", agents=agent("InstdAgt", alder.bic)))
    )
    told = payee.send(camt056(birch.bic, alder.bic, recall("RECALL-1", uetr())))
    expect((returned, told) == ((200, ["ACSC"]), (200, ["ACTC"])), f"{returned} {told}")
    before = payer.must(f"/v1/iso20022/inbox?cursor={cursor}")["messages"]
    expect(len(before) == 2 and all(it.get("xml") for it in before), f"{before}")
    net.do("member", "remove", alder.bic, "--from", "test:0")
    if not CONTROL:
        net.do("member", "forget", alder.bic, "--from", "test:0")
    payer.restart()
    after = payer.must(f"/v1/iso20022/inbox?cursor={cursor}")["messages"]
    print(*map(brief, after), sep="\n")
    if [it.get("xml") for it in after] != [it["xml"] for it in before]:
        return "messages that were delivered whole have lost their documents"


main(story)
