"""The recovery from a stolen wallet publishes the thief's own message key, if the register had none at the lock.

Promise: docs/members.md, "Recover from a stolen wallet": "The owner claims the granted keys, which ends the lock, and then publishes a
new message key".
Steps: a bank makes its secret with `member key --no-publish`, as the upgrade to 0.5.0 tells every bank to do. Its wallet is copied. The
issuer locks the account, and the owner takes the manual's steps: replace, grant, claim and `member key`.
Expected: the published key is one that the copy lacks.
Seen: it is the copy's key, and nothing says so. The thief can open every message that the bank gets from then on. The same follows if
the issuer has removed and forgotten the locked bank's agent, which drops the shut mailbox.
--control publishes the key before the theft.
"""

import shutil

from banks import Bank, found
from net import CONTROL, expect, main


def story(net):
    found(net)
    Bank(net, "alder", "ALDRDEFF", key=CONTROL)
    shutil.copytree(net.dir / "alder", net.dir / "stolen")
    stolen = net.must("member", "key", "--from", "stolen", "--no-publish")["message_key"]
    net.do("account", "lock", "alder", "--from", "test:0")
    new = net.do("account", "replace", "alder")
    (net.dir / "grants.csv").write_text(
        f"holder,old_keys,new_keys\n{new['holder']},{new['old_keys']},{new['new_keys']}\n"
    )
    net.enact("--grant-keys", "grants.csv")
    net.do("account", "claim", "alder", "--grant-keys", "grants.csv")
    status, published = net.cli("member", "key", "--from", "alder", *net.network)
    expect(status or published["published"], f"nothing was published: {published}")
    if not status and published["message_key"] == stolen:
        return "the key that is published after the recovery is the one in the stolen wallet"


main(story)
