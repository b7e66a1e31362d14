"""The documented recovery from a theft pays the thief's open hold, and no command warns of it.

Promise: docs/members.md, "Recover from a stolen wallet": after a lock "its holds cannot be accepted". A sentence after the
commands admits that the issuer must stop the debits "if the thief has made holds that are still open".
Steps: a copy of Alder's wallet holds its whole balance for an accomplice. The issuer locks Alder, and the accomplice's acceptance
is rejected. Run the guide's commands: `account replace`, the grant, and `account claim`. The accomplice accepts again.
Expected: the money is not paid, or the claim stops and names the open hold.
Seen: lock, replace and claim all succeed with no word of a hold. The acceptance settles, and Alder's balance is 0.
--control has the issuer stop the account's debits before the claim.
"""

import shutil

from banks import Bank, found
from net import CONTROL, expect, main


def story(net):
    found(net, "--accounts", 100, block_ms=100)
    alder = Bank(net, "alder", "ALDRDEFF")
    shutil.copytree(net.dir / "alder", net.dir / "stolen")
    before = int(net.account("test:9")["balance"])
    hold = net.do(
        "transfer",
        "--from",
        "stolen",
        "--to",
        "test:9",
        "--amount",
        1_000_000,
        "--hold",
        3600,
        "--again",
    )["id"]
    net.do("account", "lock", "alder", "--from", "test:0")
    accept = ("hold", "accept", hold, "--from", "test:9", *net.network)
    expect(net.cli(*accept)[0] != 0, "the lock did not stop the hold")
    new = net.do("account", "replace", "alder")
    (net.dir / "grants.csv").write_text(
        f"holder,old_keys,new_keys\n{new['holder']},{new['old_keys']},{new['new_keys']}\n"
    )
    net.enact("--grant-keys", "grants.csv")
    if CONTROL:
        net.do("account", "suspend", "alder", "--only", "debits", "--from", "test:0")
    status, out = net.cli("account", "claim", "alder", "--grant-keys", "grants.csv", *net.network)
    print("the claim:", status, out.get("outcome") or out)
    print("the acceptance:", net.cli(*accept)[1].get("outcome"))
    taken = int(net.account("test:9")["balance"]) - before
    return taken and f"the accomplice got {taken}, and the recovered account has {alder.balance()}"


main(story)
