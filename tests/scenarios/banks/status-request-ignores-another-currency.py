"""A pacs.028 that quotes another amount gets ACSC, if that amount is in another currency or has a part of a cent.

Promise: docs/iso20022.md, "Status requests": "The status is that of whichever order has this reference, so also give
OrgnlTxRef/IntrBkSttlmAmt. Another amount then gets 409 `conflict`".
Steps: A pays EUR 125.50. By mistake a transaction of USD 900.00 gets the same UETR, and is never paid. A asks about that one, with its amount.
Expected: 409, as for EUR 900.00, or a 400 or RJCT.
Seen: ACSC. So does a question about EUR 900.005.
--control asks about EUR 900.00.
"""

from banks import Bank, enquiry, found, pacs008, pacs028, settle, transaction, uetr
from net import CONTROL, main


def story(net):
    found(net)
    alder, birch = Bank(net, "alder", "ALDRDEFF"), Bank(net, "birch", "BRCHDEFF")
    payer, name, wrong = alder.gateway(), uetr(), []
    settle(payer, birch.gateway(), pacs008(transaction(name, "125.50", alder.bic, birch.bic)))
    for currency, amount in (
        [("EUR", "900.00")] if CONTROL else [("USD", "900.00"), ("EUR", "900.005")]
    ):
        status, answer = payer.send(
            pacs028(enquiry(name, amount)).replace('"EUR"', f'"{currency}"')
        )
        print(currency, amount, status, answer if status == 200 else answer["error"]["code"])
        wrong += [f"{currency} {amount}"] * (answer == ["ACSC"])
    return wrong and f"{' and '.join(wrong)} are called settled, where EUR 125.50 was paid"


main(story)
