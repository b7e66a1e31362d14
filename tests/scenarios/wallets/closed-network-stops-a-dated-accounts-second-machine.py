"""In a closed network, a dated account that has paid once cannot pay from a second gateway or machine.

Promise: docs/gateway.md: "Any number of gateways can serve one account, and any of them may die at any moment", and for a
  dated account "the gateway reads the account's whole statement at its first start". docs/integrating.md: "you can repeat
  a command at any later date, from any copy of the wallet". docs/closed-networks.md: an account sees its statement, and
  `genesis build` makes a closed network by default.
Steps: in a closed network in which no node prunes, a dated account makes one payment through its gateway. A second
  gateway starts with a state directory of its own, and gets a new payment. So does `transfer` on a third machine, which
  also repeats the first payment.
Expected: all settle.
Seen: the second gateway never gets ready, and answers 503 `not_permitted`. `transfer` fails with `not_permitted`: "the
  network is closed, and shows this only to validators and readers". That lasts until a client that has an index has paid
  in two more half windows. If no such index is left, the command line and the gateway can never pay again.
--control makes an open network.
"""

from datetime import UTC, datetime

from bank import Gateway, short
from net import CONTROL, main


def now():
    return datetime.now(UTC).isoformat(timespec="milliseconds")


def story(net):
    net.init(
        1,
        "--block-ms",
        100,
        "--window-blocks",
        100,
        "--accounts",
        10,
        *(() if CONTROL else ("--closed",)),
    )
    net.up()
    net.must("account", "new", "instant", "--dated")
    net.must("account", "open", "instant", "--from", "test:0", "--amount", 10000, *net.network)
    shop, created, answers = net.account("test:1"), now(), {}
    Gateway(net, 0, "instant").must(
        "/v1/payments", {"reference": "TX-1", "to": shop, "amount": 1, "created": created}
    )

    def transfer(reference, created):
        payment = (
            "--from",
            "instant",
            "--to",
            shop,
            "--amount",
            1,
            "--reference",
            reference,
            "--created",
            created,
        )
        answer = net.cli("transfer", *payment, "--timeout", 20, *net.network)[1]
        return answer.get("outcome") or answer["error"]["code"]

    answers["a repeat by `transfer`"] = transfer("TX-1", created)
    second = Gateway(net, 1, "instant", ready="/healthz")
    net.blocks(150)
    answers["the second gateway"] = short(
        second.call(
            "/v1/payments", {"reference": "TX-2", "to": shop, "amount": 1, "created": now()}
        )
    )
    answers["a new `transfer`"] = transfer("TX-3", now())
    print(answers, f"/readyz: {short(second.call('/readyz'))}")
    failed = [f"{name} gets {it}" for name, it in answers.items() if "settled" not in it]
    return "; ".join(failed)


main(story)
