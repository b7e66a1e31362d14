"""In a closed network, the holders of a frozen or locked joint account cannot claim the keys that they were granted.

Promise: "If the account is frozen already, `account replace --new-keys NEW` prints its row for the grant, and only the
new holders sign a draft with `--grant-keys`" (weakened-scheme.md). "For a joint account, give `--new-keys` to `account
replace`, and claim by `payment draft --new-keys --grant-keys`" (integrating.md). A pass gets a token if "the grant is
in force for its present keys, and they show one holder of the granted owner" (specification/closed-networks.md).

Steps: a treasury of two holders, one with classical keys, is frozen by `--classical-accounts frozen`. The validators
grant it two new holders. The holders then try to draft the claim with each pass that they have: none, an old holder's,
a new holder's, and a file from `pass new --joint`. They try the Python client too.

Expected: some way drafts the claim, the new holders sign it, and it settles.
Seen: the old holders get `frozen`, and the new ones `not_permitted`. The money stays frozen, unless a validator or a
reader sends the claim for them, or lends them a pass that shows every account of the network.

--control makes the network an open one.
"""

from net import CONTROL, main, with_client

with_client()
from keyturn import Client, Genesis, KeyturnError, Wallet


def first_success(net, command, passes):
    for who in passes:
        status, out = net.cli(*command, *who, *net.network, "--timeout", 15)
        print(*command[:2], *who, "=>", out.get("error", {}).get("code", "done"))
        if not status:
            return True


def story(net):
    net.init(4, closed=not CONTROL)
    net.up()
    net.wallet("old", "--suite", "classical", amount=None)
    for name in ("ann", "new1", "new2"):
        net.wallet(name, amount=None)
    account = net.wallet("treasury", "--threshold", 2, "--holder", "ann", "old")
    net.wallet("board", "--threshold", 2, "--holder", "new1", "new2", amount=None)
    net.enact("--classical-accounts", "frozen")
    row = net.must(
        "account",
        "replace",
        "treasury",
        "--new-keys",
        "board/account.json",
        "--as",
        "ann",
        *net.network,
    )
    (net.dir / "grants.csv").write_text(
        "holder,old_keys,new_keys\n{holder},{old_keys},{new_keys}\n".format(**row)
    )
    net.enact("--grant-keys", "grants.csv", also=("--grant-keys", "grants.csv"))

    nodes = ",".join(map(net.url, range(4)))
    new_pass = (
        "pass",
        "new",
        "--as",
        "new1",
        "--joint",
        "treasury",
        "--node",
        nodes,
        "--out",
        "new1.pass",
        *net.network,
    )
    if net.cli(*new_pass, "--grant-keys", "grants.csv")[0]:
        net.must(*new_pass)
    passes = [(), ("--as", "ann"), ("--as", "new1"), ("--as", "new1.pass")]
    draft = (
        "payment",
        "draft",
        "--from",
        "treasury",
        "--new-keys",
        "board",
        "--grant-keys",
        "grants.csv",
        "--out",
        "claim.json",
    )
    if not first_success(net, draft, passes):
        with Client(Genesis.load(net.genesis), nodes.split(","), timeout_s=15) as client:
            client.speak_for(Wallet.load(net.dir / "new1"))
            try:
                keys = Wallet.read_keys(net.dir / "board")
                client.draft_rekey(
                    bytes.fromhex(account), keys, grants=net.dir / "grants.csv"
                ).save(net.dir / "claim.json")
            except KeyturnError as error:
                print("Python's draft_rekey =>", repr(error)[:120])
                return "no holder can draft the claim"
    for holder in ("new1", "new2"):
        if not first_success(
            net,
            ("payment", "sign", "claim.json", "--from", holder, "--out", "claim.json"),
            [(), ("--offline",)],
        ):
            return "a new holder cannot sign the claim"
    if not first_success(net, ("payment", "submit", "claim.json"), passes):
        return "no holder can send the claim"


main(story)
