"""Warns of payments to frozen accounts, whose owners cannot spend what they receive."""

import logging
from collections.abc import Collection
from contextlib import suppress

from .deadline import Deadline
from .errors import NodeError, Timeout
from .node import field
from .parallel import for_each
from .queries import Queries
from .reader import Account, Reader

# A warning rests on a node's word, and must not hold up a payment.
_PATIENCE_S = 5

_log = logging.getLogger("keyturn")


def warn_of_frozen(queries: Queries, sender: Account, receivers: Collection[bytes]) -> None:
    # Under a freeze, a sender with classical keys pays nobody.
    if not receivers or queries.trust.committee.version < 3 or sender.keys.suite.strength == 0:
        return
    deadline = Deadline(_PATIENCE_S)

    def check(receiver: bytes) -> None:
        path = f"/v1/accounts/{receiver.hex()}"
        if queries.ask(lambda reader: reader.node.request("GET", path), deadline).get("frozen"):
            cost = "its owner cannot spend this payment before it has claimed new keys"
            _log.warning("the receiver %s is frozen: %s", receiver.hex(), cost)
        deadline.restart()

    with suppress(NodeError, Timeout):
        if len(receivers) == 1 or queries.ask(_is_freeze_in_force, deadline):
            for_each(list(receivers), check, deadline)


def _is_freeze_in_force(reader: Reader) -> bool:
    parameters = field(reader.node.get("/v1/schedule"), "parameters", dict)
    return field(field(parameters, "accounts", dict), "classical", str) == "frozen"
