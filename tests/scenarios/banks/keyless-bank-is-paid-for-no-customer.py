"""A listed bank that has published no message key is paid with ACSC, and can never learn whom to credit.

Promise: README.md says that banks pay each other's customers, and ACSC tells the payer that its customer's payment is done.
docs/iso20022.md admits that such a bank "is paid at once, and gets no message".
Steps: list Birch, which has its `member.secret` but has not published the key yet. Alder sends a pacs.008 for Birch's customer
Cafe Bleu. Read Birch's inbox and its camt.053.
Expected: Birch learns the customer, or the transaction is not paid.
Seen: ACSC, and nothing that Birch can read names the customer. Alder's pacs.002 does not say that nothing was delivered.
--control has Birch publish its key.
"""

from banks import Bank, brief, found, offer, pacs008, transaction, uetr
from net import CONTROL, main


def story(net):
    found(net, "--accounts", 100, block_ms=200)
    alder, birch = Bank(net, "alder", "ALDRDEFF"), Bank(net, "birch", "BRCHDEFF", key=CONTROL)
    payer, payee = alder.gateway(), birch.gateway()
    cursor, before, height = payee.now(), birch.balance(), net.height()
    print(
        "the payer:",
        offer(payer, payee, pacs008(transaction(uetr(), "125.50", alder.bic, birch.bic)), cursor)[
            0
        ],
    )
    net.blocks(3)
    listed = payee.must(f"/v1/iso20022/inbox?cursor={cursor}")["messages"]
    print(*map(brief, listed), sep="\n")
    statement = payee.must(f"/v1/statement?from={height}", headers={"Accept": "application/xml"})
    is_paid, is_told = birch.balance() > before, "Cafe Bleu" in f"{listed}{statement}"
    return (
        is_paid
        and not is_told
        and "Birch was paid, and neither its inbox nor its statement names the customer"
    )


main(story)
