"""In an open network, one node that says `not_permitted` is believed about a receiver, so `pay` half pays a file or refuses a good one.

Promise: docs/integrating.md: "`pay` first checks every row and the balance, and sends nothing if a check fails."
journal/bugs/liars-decide-who-exists.md calls this mended: "Up to 128 receivers are each proved."
Steps: `pay` names four nodes of an open network. One is behind a proxy, and the three honest ones are 100 ms farther. Asked for a
receiver's account, the proxy answers 403 `not_permitted`. It then answers `/v1/accounts?ids=` as it likes.
1. A file has two good rows and one with a mistyped id. The proxy says that this account exists.
2. A file has only good rows. The proxy says that a receiver holds another asset.
Expected: 1 sends nothing, and 2 pays, as with release 0.4.1.
Seen: 1 pays two rows, and the third is rejected, which uses up its reference. 2 is refused, however often it is run.
--control leaves the proxy honest.
"""

import json

from liar import Front
from net import CONTROL, expect, main

TYPO = "ab" * 32


def story(net):
    net.init(4, "--block-ms", 100, "--epoch-blocks", 10, "--accounts", 10)
    net.up()
    net.must("account", "new", "bank")
    net.do("account", "open", "bank", "--from", "test:0", "--amount", 1000)
    payer, one, two = (net.account(it)["id"] for it in ("bank", "test:1", "test:2"))
    said = {}

    def lie(call):
        if call.route.removeprefix("/v1/accounts/") in said:
            return call.refuse(403, "not_permitted")
        if call.route == "/v1/accounts" and call.query["ids"] in said:
            answer = {"unknown": [], "frozen": [], "takes": [said[call.query["ids"]]]}
            return call.reply(200, "application/json", json.dumps(answer).encode())

    nodes = net.via(
        *(
            it.url
            for it in (
                Front(0, hook=None if CONTROL else lie),
                *(Front(i, delay=0.1) for i in (1, 2, 3)),
            )
        )
    )

    def pay(name, receivers):
        rows = "".join(f"{name}-row-{at},{to},{10 + at}\n" for at, to in enumerate(receivers))
        (net.dir / f"{name}.csv").write_text(f"reference,to,amount\n{rows}")
        before = int(net.account(payer)["balance"])
        status, out = net.cli("pay", f"{name}.csv", "--from", "bank", *nodes)
        spent = before - int(net.account(payer)["balance"])
        print(f"{name}: exit status {status}, {spent} paid, {json.dumps(out)[:330]}")
        return status, spent

    said = {two: 7}
    refused = pay("good", [one, two])
    said = {TYPO: 0}
    half = pay("mistyped", [two, TYPO, one])
    expect(half[0] == 1 and refused[0] in (0, 1), "a run ended in another way")
    wrong = ["a file with an unknown receiver was half paid"] * (half[1] > 0) + [
        "a good file was refused"
    ] * (refused[1] == 0)
    return wrong and f"on one node's word, {' and '.join(wrong)}"


main(story)
