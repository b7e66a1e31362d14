"""Any account that keeps publishing a message key makes the banks' credit transfers fail for good.

Promise: docs/members.md: gateways "follow the register as it changes, a busy one within three seconds", and "A register has
room for 65,536 entries in all".

Steps: the register has 4,000 banks with message keys and 10,000 agents, which is a quarter of its room for keys. Four of the
banks run gateways, and pay each other five credit transfers a second, which the receivers accept at once. Each node's
`api_mbit_s` is 100, so that four gateways stand for sixteen at the default, and the script needs few cores. An account that
is no bank publishes a new message key once a second, which is 1.4 KB a second.

Expected: every credit transfer settles.
Seen: over half are rejected for good, since their seven seconds pass.

--control has that account send a payment each second in place of a key.
"""

import os
import threading
from concurrent.futures import ThreadPoolExecutor

from bank import Gateway
from net import CONTROL, Setup, main
from raw import (
    NONE,
    add_agent,
    enact,
    insist,
    part,
    pay,
    publish,
    ref,
    request,
    submit,
    test_accounts,
    words,
)

GATEWAYS, KEYS, AGENTS = 4, 4000, 10_000


def story(net):
    net.init(4, "--accounts", KEYS + 10, "--epoch-blocks", 10)
    for i in range(4):
        config = net.home(i) / "config.toml"
        config.write_text("api_mbit_s = 100\n" + config.read_text())
    net.up()
    accounts = test_accounts(net, KEYS + 10)
    issuer, stranger, others = accounts[0], accounts[9], accounts[10:]
    enact(net, "--asset", "EUR", "--decimals", 2, "--issuer", "test:0", *net.network)
    last_valid = net.height() + 1100

    def send(transfers):
        if set(words(insist(0, transfers))) != {"Settled"}:
            raise Setup("the register was not filled")

    def bank(n):
        net.must("account", "new", f"bank{n}")
        net.must(
            "account",
            "open",
            f"bank{n}",
            "--from",
            f"test:{n + 1}",
            "--amount",
            10**8,
            *net.network,
        )
        net.must("member", "key", "--from", f"bank{n}", *net.network)
        return b"BANKDE%02dXXX" % n, bytes.fromhex(net.account(f"bank{n}"))

    with ThreadPoolExecutor(GATEWAYS) as pool:
        agents = list(pool.map(bank, range(GATEWAYS)))
    agents += [(b"USABA:%09d" % n, others[n % KEYS].id) for n in range(AGENTS)]
    rows = [(ref(), NONE, part(add_agent(*it))) for it in agents]
    send([issuer.dispatch(last_valid, rows[at : at + 256]) for at in range(0, len(rows), 256)])
    send([issuer.order(last_valid, b"\x12\3")])
    for at in range(0, KEYS, 1000):
        send([it.order(last_valid, publish(os.urandom(1216))) for it in others[at : at + 1000]])
    print("the register's answer has", len(request(0, "GET", "/v1/register?asset=0")[1]), "bytes")
    gateways = [Gateway(net, n, f"bank{n}") for n in range(GATEWAYS)]
    stop = threading.Event()

    def meddle():
        while not stop.wait(1):
            submit(
                0,
                [
                    stranger.order(
                        last_valid, pay(issuer.id, 1) if CONTROL else publish(os.urandom(1216))
                    )
                ],
            )

    threading.Thread(target=meddle, daemon=True).start()
    urls = [it for gateway in gateways for it in ("--gateway", f"http://127.0.0.1:{gateway.port}")]
    options = (
        "--credit-transfers",
        "--token-file",
        "token",
        "--rate",
        5 * GATEWAYS,
        "--seconds",
        25,
        "--timeout",
        40,
    )
    result = net.cli("load", *net.network, *urls, *options)[1]
    stop.set()
    if "offered" not in result:
        raise Setup(f"load: {result}")
    print(
        {
            it: result[it]
            for it in (
                "offered",
                "settled",
                "rejected",
                "unanswered",
                "p50_ms",
                "max_commit_gap_ms",
            )
        }
    )
    if result["settled"] < 0.95 * result["offered"]:
        return f"only {result['settled']} of {result['offered']} credit transfers settled, and {result['rejected']} were rejected"


main(story)
