"""In a closed network, a repeated payment whose token has ended gets 403, so its sender does not fetch a new token.

Promise: "A refusal is `not_permitted`. Its status is 401 if a token is missing or has ended, and otherwise 403"
(specification/closed-networks.md). "The status is 401 if the request has no valid token: get one for a pass, and ask
again" (reference/http.md).
Steps: a program of one's own pays through a node with its account's token. The node restarts, which ends the token.
The program sends the same bytes again, as it must after a lost answer.
Expected: 401, or the first outcome.
Seen: 403, for ever. A read with the same token gets 401, and the repeat with a new token gets its outcome.
--control: the node is not restarted.
It needs the package `cryptography`, which KEYTURN_PYTHON has.
"""

import struct

from cryptography.hazmat.primitives.serialization import load_pem_private_key
from net import CONTROL, Setup, http, main


def story(net):
    net.found("--block-ms", 100, "--closed")
    id, port = net.must("account", "new", "bank", "--suite", "classical")["id"], net.api(0)
    net.must("account", "open", "bank", "--from", "test:0", "--amount", 1000, *net.nodes(0))
    key = load_pem_private_key(next((net.dir / "bank/keys").glob("*.key")).read_bytes(), None)
    order = (
        bytes.fromhex(id)
        + b"R" * 16
        + struct.pack("<QB", net.height() + 1000, 0)
        + bytes.fromhex(id)
        + struct.pack("<Q", 5)
    )
    network = bytes.fromhex(http(port, "/v1/status")[1]["network"])
    signature = key.sign(b"\x12keyturn/1/transfer" + network + struct.pack("<IB", 1, 1) + order)
    request = {"transfer": (order + struct.pack("<I", 64) + signature).hex()}
    token = lambda: {
        "Keyturn-Token": net.must("pass", "token", "--as", "bank", *net.nodes(0))["token"]
    }
    first = token()
    if http(port, "/v1/transfers", request, headers=first)[1].get("outcome") != "settled":
        raise Setup("the payment failed")
    if not CONTROL:
        net.kill("node0")
        net.start()
    status, answer = http(port, "/v1/transfers", request, headers=first)
    print("the repeat:", status, answer.get("outcome") or answer)
    print("a read with that token:", http(port, f"/v1/accounts/{id}", headers=first)[0])
    print(
        "the repeat with a new token:",
        http(port, "/v1/transfers", request, headers=token())[1].get("outcome"),
    )
    return status == 403


main(story)
