"""A gateway calls an accepted hold `settled`, but the receipt that it gives for it shows that nobody was paid.

Promise: docs/gateway.md, "Look-ups and receipts": "`GET /v1/payments/{reference}` gives the outcome of one of your
  payments ... Add `/receipt` for the file that `keyturn receipt verify` checks." docs/banks.md: "A receipt is a file that
  proves a payment to anyone who has the network's genesis file."
Steps: a gateway makes a payment with `hold`, and its receiver accepts it. Look the payment up, fetch its receipt, and
  verify that with the receiver and the amount. Do the same with `receipt get --out`.
Expected: a file that verifies as paid, as the acceptance's does, or else no file and an error.
Seen: the look-up says `settled` and `receipt get` exits with 0, but both files are of the hold's order. `receipt verify`
  exits with 1: "held in block N, which does not show how the hold ends". No route of a gateway gives the acceptance's
  receipt, or its id. Every pacs.008 to a bank with a message key is such a hold.
--control pays with no hold.
"""

from bank import Gateway, short
from net import CONTROL, Setup, main


def story(net):
    net.init(1, "--block-ms", 100, "--accounts", 10)
    net.up()
    for name in "payer", "shop":
        net.must("account", "new", name)
        net.must("account", "open", name, "--from", "test:0", "--amount", 10000, *net.network)
    gateway, shop, wrong = Gateway(net, 0, "payer"), net.account("shop"), []
    made = gateway.must(
        "/v1/payments",
        {"reference": "INV-1", "to": shop, "amount": 700, **({} if CONTROL else {"hold": 600})},
    )
    if not CONTROL:
        net.must("hold", "accept", made["id"], "--from", "shop", *net.network)
    if (looked_up := short(gateway.call("/v1/payments/INV-1"))) != "200 settled":
        raise Setup(f"the look-up gives {looked_up}")
    expected, files = (
        ("--from", "payer", "--reference", "INV-1", "--to", shop, "--amount", 700, *net.network),
        [],
    )
    status, receipt = gateway.call("/v1/payments/INV-1/receipt")
    if status == 200:
        (net.dir / "gateway.receipt").write_bytes(receipt)
        files.append("gateway.receipt")
    if net.cli("receipt", "get", *expected, "--out", "command.receipt")[0] == 0:
        files.append("command.receipt")
    for file in files:
        status, verdict = net.cli("receipt", "verify", file, *expected)
        print(
            f"the look-up gives {looked_up}; `receipt verify {file}` exits with {status}, and says {verdict.get('outcome')}"
        )
        wrong += [file] if status else []
    return wrong and f"{' and '.join(wrong)} of a settled payment do not verify as paid"


main(story)
