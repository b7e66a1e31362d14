"""After a lock, a copy of a gateway that was idle since the last change of key lists readable messages with no document.

Promise: docs/iso20022.md, "The inbox": "you miss no message and get none twice, at any gateway of the account".
docs/members.md: "The earlier keys stay in the file, and open the messages of their time."
Steps: bank A runs a main gateway and a spare one from one wallet, so both have the same file. It changes its message key as
docs/members.md says. B returns EUR 100 to it. The issuer locks A's account. A reads its inbox at the spare.
Expected: the pacs.004 with its `xml`, as the main copy lists it, or a 503.
Seen: 200, with the `problem` "it is sealed to a key that the bank's secret file no longer has", which is false, and a cursor past
it. The money has arrived, and nothing says for which customer. This lasts through `unlock`, until the next key is published.
--control leaves out the lock.
"""

from banks import Bank, brief, found, pacs004, pacs008, repayment, settle, transaction, uetr
from net import CONTROL, expect, main


def story(net):
    found(net)
    alder, birch = Bank(net, "alder", "ALDRDEFF"), Bank(net, "birch", "BRCHDEFF")
    first, spare, payee = alder.gateway(), alder.gateway(), birch.gateway()
    net.do("member", "key", "--from", "alder", "--rotate", "--no-publish")
    net.do("member", "key", "--from", "alder")
    cursor = first.now()
    paid = settle(first, payee, pacs008(transaction(uetr(), "100.00", alder.bic, birch.bic)))
    expect(
        payee.send(pacs004(repayment(paid["id"], "100.00", "RETURN-1"))) == (200, ["ACSC"]),
        "no return",
    )
    if not CONTROL:
        net.do("account", "lock", "alder", "--from", "test:0")
    [right] = first.receive(cursor)[0]
    expect(right.get("xml"), f"the main copy cannot read it: {right}")
    status, page = spare.inbox(cursor)
    print("the main copy:", brief(right))
    print("the spare:", status, *map(brief, page.get("messages", [])))
    if status == 200 and page["messages"] != [right]:
        return "the spare passes the return with no document"


main(story)
