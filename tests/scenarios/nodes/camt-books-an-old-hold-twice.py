"""The camt.053 statements around a gateway's upgrade book a held payment twice, and never take a declined one back.

Promise: docs/iso20022.md, "Statements": a camt.053 "books each payment that has settled", and "if a hold is open at a
statement's end, the statement has a debit with the code `HOLD`, and a later one reverses that". CHANGELOG.md says only:
"Book only entries whose status is `BOOK`, and those with the code `HOLD` to a suspense account". No step of the upgrade
mentions holds that are open, and those last for up to 85 hours.

Steps: a gateway of 0.4.1 holds 1.00 and 2.00, and the bank books that day's camt.053. Upgrade. The receiver accepts the first
hold and declines the second. The bank books the next camt.053 as the changelog says.

Expected: the books have one debit of 1.00, none of 2.00, and an empty suspense account. Or the changelog says what to do
about open holds.
Seen: two booked debits of 1.00 with one `ClrSysRef` and different `AcctSvcrRef`. The debit of 2.00 stays, since its reversal
has the code `HOLD` and no reference. The suspense account has a credit of 3.00 that no debit matches.

--control upgrades the gateway before the first statement.
"""

import os
import re
from collections import Counter
from decimal import Decimal
from pathlib import Path

from rolling import CONTROL, NEW, OLD, Gateway, Tree, main


def book(books, gateway, first, last):
    xml = gateway.must(
        f"/v1/statement?from={first}&to={last}", headers={"Accept": "application/xml"}
    )
    for entry in Tree.fromstring(xml).iterfind(".//{*}Ntry"):
        if entry.findtext("{*}Sts/{*}Cd") == "BOOK":
            is_held = entry.findtext("{*}BkTxCd/{*}Prtry/{*}Cd") == "HOLD"
            amount = Decimal(entry.findtext("{*}Amt")) * (
                1 if entry.findtext("{*}CdtDbtInd") == "CRDT" else -1
            )
            books["suspense" if is_held else entry.findtext(".//{*}ClrSysRef")] += amount


def is_in_changelog():
    """Whether the steps of the upgrade, or the line about camt.053, speak of the holds that are open then."""
    path = Path(os.environ.get("KEYTURN_SRC", "."), "CHANGELOG.md")
    lines = path.read_text().splitlines() if path.exists() else []
    return any(
        "camt.053" in it and re.search(r"open holds?|holds? that (is|are) (still )?open", it)
        for it in lines
    )


def story(net):
    net.init(1, "--block-ms", 100, "--epoch-blocks", 10)
    net.up()
    net.bank("bank")
    birch, books = net.bank("birch"), Counter()
    gateway = Gateway(net, 0, NEW if CONTROL else OLD, "bank", "--currency", "EUR")
    start = net.height() + 1
    net.blocks(2)
    request = {"to": birch, "hold": 600}
    holds = [
        gateway.must("/v1/payments", request | {"reference": f"H-{n}", "amount": f"{n}00"})
        for n in (1, 2)
    ]
    net.blocks(2)
    end = net.height()
    book(books, gateway, start, end)

    net.roll(NEW)
    gateway.restart(NEW)
    for verb, hold in zip(("accept", "decline"), holds, strict=False):
        net.must("hold", verb, hold["id"], "--from", "birch", *net.network)
    net.blocks(2)
    book(books, gateway, end + 1, net.height())

    found = [str(books[it]) for it in (holds[0]["reference"], holds[1]["reference"], "suspense")]
    print("accepted, declined, suspense:", found)
    if [*map(Decimal, found)] != [-1, 0, 0] and not is_in_changelog():
        return f"the books have {found[0]} for the accepted 1.00, {found[1]} for the declined 2.00, and {found[2]} in suspense"


main(story)
