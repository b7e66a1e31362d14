"""This release pays only from protocol version 6 on, since earlier ones have known double payments."""

import time

from .deadline import Deadline
from .errors import OldVersion
from .queries import Queries
from .reader import Account

OLDEST_LIVE = 6


def require_live(version: int) -> None:
    if version < OLDEST_LIVE:
        raise OldVersion(
            f"the network runs protocol version {version}, and this release pays only from version "
            f"{OLDEST_LIVE} on, so nothing is signed or sent. Use release 0.4.1 until its operators "
            "have raised the version"
        )


def live_account(
    queries: Queries, sender: bytes, deadline: Deadline | None = None, at_least: int = 0
) -> Account:
    """The newest state of an account that is about to pay."""
    account = queries.account(sender, deadline, at_least=at_least)
    require_live(queries.trust.committee.version)
    if account.log_since is None:
        # The next block is the first that has the log.
        time.sleep(queries.trust.block_s)
        return live_account(queries, sender, deadline, account.height + 1)
    return account
