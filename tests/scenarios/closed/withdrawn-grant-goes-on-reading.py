"""Keys whose grant the validators have withdrawn go on reading the account, for up to an hour.

Promise: "replaced or removed keys read nothing" (guarantees.md, Privacy). A pass of granted keys counts if "the grant is in
force for its present keys", and "a token ends ... when the keys no longer count as they did"
(specification/closed-networks.md). "A new list replaces the last" (operating.md).

Steps: the issuer locks an account. The validators grant it to keys that turn out not to be the owner's. Their holder
trades a pass for a token, as the specification describes. The validators replace the list by one that names other keys.
The account then receives a payment.

Expected: the token has ended.
Seen: a new pass of those keys is refused, but the token still reads the balance with the later payment.

--control unlocks the account in place of replacing the list.
"""

import time

from net import CONTROL, Setup, main, with_client

with_client()
from keyturn import Genesis, Signer, encode
from keyturn.grants import claim, read_grants
from keyturn.passes import _KeyProof, _Pass, _SignedPass


def story(net):
    net.init(4)
    net.up()
    net.enact("--asset", "EUR", "--decimals", 2, "--issuer", "test:0", *net.network)
    bank = net.wallet("bank")
    net.must("account", "lock", bank, "--from", "test:0", *net.network)
    row = net.must("account", "replace", "bank", *net.network)

    def grant(keys):
        (net.dir / "grants.csv").write_text(
            f"holder,old_keys,new_keys\n{bank},{row['old_keys']},{keys}\n"
        )
        net.enact("--grant-keys", "grants.csv", also=("--grant-keys", "grants.csv"))

    other = Signer.generate("lattice")
    grant(other.keys.fingerprint.hex())
    statement = _Pass(bytes.fromhex(bank), (net.url(0),), int(time.time() + 7200) * 1000)
    proof = _KeyProof(
        other.keys, other.sign(Genesis.load(net.genesis).hash, "pass", encode(statement))
    )
    granted = claim(read_grants(net.dir / "grants.csv"), bytes.fromhex(bank), other.keys)
    ask = lambda: net.get(
        0, "/v1/tokens", {"pass": encode(_SignedPass(statement, (proof,), granted)).hex()}
    )
    status, answer = ask()
    if status != 200:
        raise Setup(f"the granted keys get no token: {answer}")

    if CONTROL:
        net.must("account", "unlock", bank, "--from", "test:0", *net.network)
    else:
        grant(row["new_keys"])
    net.must(
        "transfer",
        "--from",
        "test:0",
        "--to",
        bank,
        "--amount",
        77,
        "--reference",
        "LATER",
        *net.network,
    )
    net.blocks(5)
    if ask()[0] == 200:
        raise Setup("the grant is still in force")
    status, account = net.get(0, f"/v1/accounts/{bank}", tokens=[answer["token"]])
    if status == 200:
        return f"the withdrawn keys' token of {answer['seconds']} s reads the balance {account['balance']}"


main(story)
