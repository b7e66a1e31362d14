"""After `member add --move`, a bank's resend of a paid pacs.008 is paid a second time.

Promise: docs/iso20022.md, "Resends": "A resend is never paid again, and gets the first one's status", and docs/guarantees.md:
"An ISO 20022 transaction has one outcome for ever". docs/members.md admits the opposite in one cell of a table.
Steps: a transfer settles, but its caller hangs up before the answer. The issuer moves the paying bank's BIC to a new account,
which has the same `member.secret`. The bank sends the same bytes to its new gateway, as it must after no answer.
Expected: the paid bank is credited once. The resend gets ACSC, or is refused.
Seen: the paid bank's inbox lists the same UETR again with no `problem`, and it is credited twice.
--control leaves out the move, and resends to another gateway of the first account.
"""

import shutil

from banks import Bank, found, later, offer, pacs002, pacs008, transaction, uetr
from net import CONTROL, expect, main


def story(net):
    found(net, "--accounts", 100, block_ms=200)
    alder, birch = Bank(net, "alder", "ALDRDEFF"), Bank(net, "birch", "BRCHDEFF")
    payer, payee = alder.gateway("--answer-within", 20), birch.gateway()
    message, before = pacs008(transaction(uetr(), "2500.00", alder.bic, birch.bic)), birch.balance()
    cursor = payee.now()
    later(payer.call, "/v1/iso20022", message, None, 3).result()
    held = payee.receive(cursor)[0][0]
    expect(payee.send(pacs002((held["id"], "ACCP"))) == (200, ["ACSC"]), "the first did not settle")
    if not CONTROL:
        net.must("account", "new", "alder2")
        shutil.copy(net.dir / "alder/member.secret", net.dir / "alder2")
        net.do("account", "open", "alder2", "--from", "test:90", "--amount", 1_000_000)
        net.do("member", "add", "alder2", "--agent", alder.bic, "--move", "--from", "test:0")
        net.do("member", "key", "--from", "alder2")
        alder.wallet = "alder2"
    print(
        "the resend:", offer(alder.gateway("--answer-within", 20), payee, message, payee.now())[0]
    )
    gained = birch.balance() - before
    return gained != 250_000 and f"one transaction of 250000 has paid {gained}"


main(story)
