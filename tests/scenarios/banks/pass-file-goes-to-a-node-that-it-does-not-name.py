"""A pass from a file is handed to a node that it does not name, which can then read the account at the node that it does.

Promise: docs/closed-networks.md: "A caller proves who it is by signing a pass for one node", and "Whoever has that file reads
as its signer does, until the pass ends or the keys change". docs/guarantees.md: "An account reads only what concerns it".
`pass new` says "Keep it secret". docs/banks.md: "you need not trust any node".
Steps: in a closed network, Alder writes a pass of 365 days that names node 0 alone. The command line and the Python client then
read with that file, and have a second URL in their list of nodes. That is a server with no keys and no right to read, as a
removed validator's would be. It answers 401 to all. It then takes whatever it was sent at /v1/tokens to node 0.
Expected: the server gets nothing with which it can read, as with a wallet, whose pass names only the URL that it goes to.
Seen: it gets the whole file from both clients, trades it for a token at node 0, and reads Alder's statement, with a later memo.
--control reads with Alder's wallet in place of the file.
"""

import http.client
import json

from liar import Front
from net import BASE, CONTROL, expect, main, with_client

with_client()
from keyturn import Client, Genesis, Wallet


def at_node(path, body=None, token=None):
    link = http.client.HTTPConnection("127.0.0.1", BASE + 1, timeout=10)
    link.request(
        "POST" if body else "GET",
        path,
        body,
        {"Content-Type": "application/json"} | ({"Keyturn-Token": token} if token else {}),
    )
    answer = link.getresponse()
    return answer.status, json.loads(answer.read())


def story(net):
    net.init(1, "--closed", "--block-ms", 100, "--epoch-blocks", 10, "--accounts", 10)
    net.up()
    alder = net.must("account", "new", "alder")["id"]
    net.do("account", "open", "alder/account.json", "--from", "test:0", "--amount", 1000)
    net.must(
        "pass",
        "new",
        "--as",
        "alder",
        "--node",
        net.url(0),
        "--days",
        365,
        "--out",
        "alder.pass",
        "--genesis",
        net.genesis,
    )
    shown = []

    def outsider(call):
        if call.route == "/v1/tokens":
            shown.append(call.body)
        # The status is public, and a client asks for it first.
        return call.route != "/v1/status" and call.refuse(401, "not_permitted")

    urls, caught = [Front(0, hook=outsider).url, net.url(0)], {}
    net.must(
        "account",
        "show",
        "alder/account.json",
        "--as",
        "alder" if CONTROL else "alder.pass",
        *net.via(*urls),
    )
    caught["the command line"], shown[:] = shown[:], []
    with Client(Genesis.load(net.genesis), urls) as client:
        client.speak_for(Wallet.load(net.dir / "alder") if CONTROL else net.dir / "alder.pass")
        expect(client.account(bytes.fromhex(alder)).balance == 1000, "Python read another balance")
    caught["Python"] = shown[:]
    net.do(
        "transfer",
        "--from",
        "alder",
        "--to",
        "test:1",
        "--amount",
        7,
        "--memo",
        "a later secret",
        "--reference",
        "one",
    )
    leaks = []
    for who, passes in caught.items():
        tokens = [
            answer["token"]
            for status, answer in (at_node("/v1/tokens", it) for it in passes)
            if status == 200
        ]
        status, page = (
            at_node(f"/v1/accounts/{alder}/statement", token=tokens[0]) if tokens else (0, {})
        )
        memos = [it["memo"] for it in page.get("entries", []) if it.get("memo")]
        print(
            f"{who} showed the server {len(passes)} passes. Node 0 took {len(tokens)}, and gave the memos {memos}"
        )
        leaks += [who] * (status == 200)
    return (
        leaks
        and f"a server that the pass does not name read the account with what it got from {' and from '.join(leaks)}"
    )


main(story)
