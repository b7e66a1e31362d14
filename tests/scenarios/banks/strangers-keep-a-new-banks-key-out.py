"""256 unlisted accounts fill the room for unlisted message keys, so a new bank cannot publish before it is listed.

Promise: docs/members.md: "Each bank makes the file `member.secret` in its wallet, and publishes its key". No guide names this
limit. A bank that must be listed first is meanwhile paid at once and gets no message (docs/iso20022.md, "Transfers").
Steps: 256 accounts that are in no register each run `member key`. A new bank then runs it, before the issuer lists it.
Expected: its key is published.
Seen: it is rejected, as the register is full. The issuer has no order that drops those keys, short of listing, removing and
forgetting each account.
--control stops at 255 accounts.
"""

from concurrent.futures import ThreadPoolExecutor

from banks import found
from net import CONTROL, main


def story(net):
    found(net, "--accounts", 300, block_ms=100)

    def stranger(n):
        net.must("account", "new", f"s{n}")
        net.do("account", "open", f"s{n}", "--from", f"test:{n + 2}", "--amount", 1)
        net.do("member", "key", "--from", f"s{n}")

    list(ThreadPoolExecutor(12).map(stranger, range(255 if CONTROL else 256)))
    net.must("account", "new", "dogwood")
    net.do("account", "open", "dogwood", "--from", "test:1", "--amount", 1000)
    status, out = net.cli("member", "key", "--from", "dogwood", *net.network)
    print(status, out.get("outcome"), out.get("reason"), out.get("error", ""))
    return status and "full" in str(out).lower() and "the new bank cannot publish its message key"


main(story)
