"""After a lock, the manual's way to change a message key publishes a key that no other copy of the gateway has.

Promise: docs/members.md, "Publish a message key": "To change the key, first add a new one to the file. Copy the file to every gateway,
and only then publish the key", by `member key --rotate --no-publish` and then `member key`.
Steps: a bank with a gateway on another machine is locked and unlocked, which takes its key from the register. It runs the two
commands, and copies the file between them.
Expected: the key that was copied is published, and the gateway sends and lists messages.
Seen: the second command adds yet another key, and publishes that. The gateway answers every ISO 20022 request with 503 `missing_key`
while its /readyz passes, and transfers to the bank expire, until someone copies the file again. The command does say that the file has
a new key, but only after it has published it. No order of steps avoids the outage, and a backup from between the steps lacks the key.
--control leaves out the lock.
"""

import shutil

from banks import Bank, Gateway, found
from net import CONTROL, main


def story(net):
    found(net)
    Bank(net, "alder", "ALDRDEFF")
    shutil.copytree(net.dir / "alder", net.dir / "elsewhere")
    gateway = Gateway(net, "elsewhere")
    cursor = gateway.now()
    for command in () if CONTROL else ("lock", "unlock"):
        net.do("account", command, "alder", "--from", "test:0")
    net.do("member", "key", "--from", "alder", "--rotate", "--no-publish")
    shutil.copy(net.dir / "alder/member.secret", net.dir / "elsewhere")
    net.do("member", "key", "--from", "alder")
    gateway.restart()
    status, page = gateway.inbox(cursor)
    print("the inbox:", status, page.get("error", ""))
    if status != 200:
        return "the published key is not the one that was copied to the gateways"


main(story)
