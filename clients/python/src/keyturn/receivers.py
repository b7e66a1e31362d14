"""What nodes say of receivers before a payment is signed. None of it has a proof."""

import logging
from collections.abc import Collection
from contextlib import suppress

from .deadline import Deadline
from .errors import Invalid, NodeError, Timeout
from .parallel import for_each
from .queries import Queries
from .reader import Account

# A warning must not hold up a payment.
_PATIENCE_S = 5

_log = logging.getLogger("keyturn")


def require_known(queries: Queries, receivers: Collection[bytes]) -> None:
    """Raises `Invalid` for one that most nodes do not know, and warns of those that are frozen."""
    deadline = queries.deadline()

    def check(receiver: bytes) -> None:
        try:
            _look_up(queries, receiver, deadline)
        except NodeError as error:
            if error.code != "not_found":
                raise
            remedy = "correct its payments, or leave them out"
            raise Invalid(f"the receiver {receiver.hex()} has no account; {remedy}") from None
        deadline.restart()

    for_each(list(receivers), check, deadline)


def warn_if_frozen(queries: Queries, sender: Account, receiver: bytes) -> None:
    # Under a freeze, a sender with classical keys pays nobody.
    if queries.trust.committee.version >= 3 and sender.keys.suite.strength > 0:
        with suppress(NodeError, Timeout):
            _look_up(queries, receiver, Deadline(_PATIENCE_S))


def _look_up(queries: Queries, receiver: bytes, deadline: Deadline) -> None:
    path = f"/v1/accounts/{receiver.hex()}"
    if queries.ask(lambda reader: reader.node.get(path), deadline).get("frozen"):
        cost = "its owner cannot spend this payment before it has claimed new keys"
        _log.warning("the receiver %s is frozen: %s", receiver.hex(), cost)
