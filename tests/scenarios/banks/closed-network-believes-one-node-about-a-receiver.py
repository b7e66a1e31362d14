"""In a closed network, one node's word about a receiver beats that of three honest ones, so a file is half paid or refused.

Promise: docs/integrating.md: "`pay` first checks every row and the balance, and sends nothing if a check fails." docs/banks.md: "you
need not trust any node". `said_standings`: "An account counts as open only if that is proved, or if all nodes agree on it."
Steps: `pay` and Python's `pay_many` name four nodes of a closed network. One is behind a proxy, and the three honest ones are 100 ms
farther. The proxy answers `/v1/accounts?ids=` as it likes, which in a closed network has no proof.
1. A file has only good rows. The proxy says that a receiver holds another asset.
2. A file has two good rows and one with a mistyped id. The proxy says that this account exists.
3. The same in Python, where the three honest nodes are even asked, and deny the account.
Expected: 1 pays, and 2 and 3 send nothing. Where no proof can be had, most nodes decide.
Seen: 1 is refused. 2 and 3 pay the good rows, and the other is rejected, which uses up its reference.
--control leaves the proxy honest.
"""

import json

from net import CONTROL, expect, main, with_client

with_client()
from liar import Front

from keyturn import Client, Genesis, KeyturnError, Payment, Wallet

TYPO = "ab" * 32


def story(net):
    said = {}

    def lie(call):
        if call.route == "/v1/accounts" and not CONTROL:
            answer = {
                "unknown": [],
                "frozen": [],
                "takes": [said.get(it, 0) for it in call.query["ids"].split(",")],
            }
            return call.reply(200, "application/json", json.dumps(answer).encode())

    urls = [it.url for it in (Front(0, hook=lie), *(Front(i, delay=0.1) for i in (1, 2, 3)))]
    net.init(4, "--closed", "--block-ms", 100, "--epoch-blocks", 10, "--accounts", 10)
    for node, url in enumerate(urls):
        net.setting(node, f"api_urls = {json.dumps([url, net.url(node)])}")
    net.up()
    net.must("account", "new", "bank")
    net.do("account", "open", "bank/account.json", "--from", "test:0", "--amount", 1000)
    one, two = (net.account(it)["id"] for it in ("test:1", "test:2"))

    def spent_by(name, run):
        before = int(net.account("bank")["balance"])
        outcome = run()
        spent = before - int(net.account("bank")["balance"])
        print(f"{name}: {spent} paid, {outcome}")
        return spent

    def pay(name, receivers):
        rows = "".join(f"{name}-row-{at},{to},{10 + at}\n" for at, to in enumerate(receivers))
        (net.dir / f"{name}.csv").write_text(f"reference,to,amount\n{rows}")
        _status, out = net.cli("pay", f"{name}.csv", "--from", "bank", *net.via(*urls))
        expect("unpaid" in out, f"the run ended in another way: {out}")
        return [(it["outcome"], it["reason"]) for it in out["unpaid"]]

    def pay_many():
        with Client(Genesis.load(net.genesis), urls) as client:
            payments = [
                Payment(bytes.fromhex(to), 3, f"python-{at}") for at, to in enumerate([one, TYPO])
            ]
            try:
                return [
                    it.reason for it in client.pay_many(Wallet.load(net.dir / "bank"), payments)
                ]
            except KeyturnError as error:
                return error

    said[two] = 7
    wrong = ["a good file was refused"] * (spent_by("good", lambda: pay("good", [one, two])) == 0)
    said.clear()
    wrong += ["a file with an unknown receiver was half paid"] * (
        spent_by("mistyped", lambda: pay("mistyped", [two, TYPO, one])) > 0
    )
    wrong += ["Python half paid such a list"] * (spent_by("Python", pay_many) > 0)
    return wrong and f"on one node's word, {', and '.join(wrong)}"


main(story)
