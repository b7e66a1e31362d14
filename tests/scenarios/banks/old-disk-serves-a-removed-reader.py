"""A closed network's node that starts from an old disk serves a removed reader, and anyone if the disk is from before the closing.

Promise: docs/guarantees.md, "Privacy": keys that were replaced or removed read nothing. docs/closed-networks.md admits that
such a node "goes by the rules and keys of that time, until it has caught up".
Steps: of four validators, stop one. The others remove a reader. Start the fourth on its own disk, as after an outage of
seconds, while its peers are paused so that it cannot catch up. The removed reader asks it for a token, and for block bodies.
Expected: the node refuses, or says that it is catching up.
Seen: it gives the token, and the bodies with all accounts' payments. Once it has caught up, it refuses both.
--control lets the node catch up first.
"""

from net import CONTROL, expect, main


def story(net):
    net.init(4, "--block-ms", 100, "--epoch-blocks", 10, "--accounts", 100, "--closed")
    net.up()
    paid = net.do(
        "transfer",
        "--from",
        "test:1",
        "--to",
        "test:2",
        "--amount",
        777_001,
        "--memo",
        "SECRET-DEAL",
    )
    net.blocks(5, 3)
    net.kill(3)
    removal = "--remove-reader", "net/reader/reader.json", "--min-ready", 0.67
    proposal = net.must("schedule", "propose", "--home", net.home(0), *removal)["proposal"]
    net.must(
        "schedule", "approve", "--home", net.home(1), "--home", net.home(2), "--proposal", proposal
    )
    net.must("schedule", "wait", "--node", net.url(0), "--proposal", proposal)

    def token(i):
        out = net.cli("pass", "token", "--as", "net/reader", *net.at(i))[1]
        return out.get("token") or print(f"node {i}:", out["error"])

    expect(not token(0), "the reader is not removed")
    tip = net.height()
    for i in range(0 if CONTROL else 3):
        net.pause(i)
    net.start(3)
    net.until("the node is up", lambda: net.height(3) >= (tip if CONTROL else paid["height"]))
    given = token(3)
    status, body = net.get(
        3,
        f"/v1/archive/bodies?from={paid['height']}&to={paid['height']}",
        headers={"Keyturn-Token": given or ""},
    )
    print(f"a token: {bool(given)}. The bodies: {status}")
    return (
        status == 200
        and b"SECRET-DEAL" in body
        and "a removed reader has read another account's payment"
    )


main(story)
