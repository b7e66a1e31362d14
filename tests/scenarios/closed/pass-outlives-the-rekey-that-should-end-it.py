"""A pass file goes on reading an account after the account's keys have changed.

Promise: "Whoever has that file reads as its signer does, until the pass ends or the keys change" (closed-networks.md).
"Only a change of keys ends it sooner" (`pass new --help`), so a rekey is the one way to take a pass back.

Steps: a bank runs `account rekey --prepare`, the first of the two documented steps, and leaves it at that. Later it
writes a pass of 365 days for a bookkeeper. To take that back, it rekeys. The command refuses to make other keys, and
says to give the account the prepared ones, so the bank does. It then makes a payment.

Expected: the bookkeeper's file reads nothing any more.
Seen: it reads the balance and the statement, with the payment from after the rekey. Nothing has warned the bank.

--control writes the pass before `--prepare`.
"""

from net import CONTROL, Setup, main


def story(net):
    net.init(4)
    net.up()
    bank = net.wallet("bank")
    nodes = ",".join(map(net.url, range(4)))
    write_pass = lambda: net.cli(
        "pass",
        "new",
        "--as",
        "bank",
        "--node",
        nodes,
        "--days",
        365,
        "--out",
        "books.pass",
        *net.network,
    )
    written = write_pass() if CONTROL else None
    keys = net.must("account", "rekey", "bank", "--suite", "lattice", "--prepare", *net.network)[
        "keys"
    ]
    if (written or write_pass())[0]:
        if CONTROL:
            raise Setup("no pass was written")
        return None
    read = lambda: net.cli("account", "statement", bank, "--as", "books.pass", *net.network)
    if read()[0]:
        raise Setup("the pass does not work at all")

    status, out = net.cli(
        "account", "rekey", "bank", "--suite", "lattice", "--without-backup", *net.network
    )
    if status:
        print("a rekey to fresh keys:", out["error"]["message"])
        net.must("account", "rekey", "bank", "--keys", keys, *net.network)
    net.must(
        "transfer",
        "--from",
        "bank",
        "--to",
        "test:1",
        "--amount",
        77,
        "--reference",
        "SECRET",
        *net.network,
    )
    net.blocks(5)
    status, out = read()
    if not status:
        return f"after the rekey, the old pass reads the closing balance {out['closing_balance']} and {out['count']} entries"


main(story)
