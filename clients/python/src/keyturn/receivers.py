"""Foresees rejections before a payment is signed. That a receiver is unknown or frozen has no proof."""

import logging
from collections.abc import Collection
from contextlib import suppress
from functools import partial

from .deadline import Deadline
from .errors import Invalid, NodeError, Timeout, require
from .node import Node, field
from .parallel import THREADS, for_each
from .queries import Queries
from .reader import Account, Reader
from .transfers import Pay

# A warning must not hold up a payment.
_PATIENCE_S = 5
# nginx refuses a first line of more than 8 KB unless it is told otherwise.
_IDS_A_REQUEST = 100

_log = logging.getLogger("keyturn")


def needed(sender: Account, payments: Collection[Pay]) -> int:
    """A payment to the sender itself moves nothing, but must be covered whenever it commits."""
    own = [payment.amount for payment in payments if payment.receiver == sender.id]
    return sum(payment.amount for payment in payments) - sum(own) + max(own, default=0)


def require_covered(sender: Account, payments: Collection[Pay]) -> None:
    total = needed(sender, payments)
    shortfall = f"the {len(payments)} payments to be made need {total}, and the balance is"
    require(total <= sender.balance, f"{shortfall} {sender.balance}")


def require_known(queries: Queries, receivers: Collection[bytes]) -> None:
    """Raises `Invalid` for one that most nodes do not know, and warns of those that are frozen."""
    deadline, known = queries.deadline(), set[bytes]()
    listed = _doubtful(queries, list(receivers), deadline)

    def check(share: list[bytes]) -> None:
        # An attempt costs more than a request, so each makes many, and the next goes on from there.
        def look_up_rest(reader: Reader) -> None:
            for receiver in share:
                if receiver not in known:
                    _warn(receiver, _is_frozen(reader, receiver))
                    known.add(receiver)
                    reader.node.note_progress()

        try:
            queries.ask(look_up_rest, deadline)
        except NodeError as error:
            unknown = next((receiver for receiver in share if receiver not in known), None)
            if error.code != "not_found" or unknown is None:
                raise
            remedy = "correct its payments, or leave them out"
            raise Invalid(f"the receiver {unknown.hex()} has no account; {remedy}") from None

    for_each([listed[at::THREADS] for at in range(min(THREADS, len(listed)))], check, deadline)


def _is_frozen(reader: Reader, receiver: bytes) -> bool:
    """A closed network only says whether another's account exists."""
    if not reader.trust.is_closed:
        return reader.account(receiver, stale=True).frozen
    unknown, frozen = _screen([receiver], reader.node)
    if unknown:
        raise NodeError("not_found", "no such account")
    return bool(frozen)


def _doubtful(queries: Queries, receivers: list[bytes], deadline: Deadline) -> list[bytes]:
    """Those that any node calls unknown or frozen. All, unless every node answers."""
    parts = _parts(receivers)

    def screen(place: int) -> None:
        screened = queries.nodes.ask_each(partial(_screen, parts[place]), deadline)
        answers = [unknown + frozen for unknown, frozen in screened.values()]
        if len(answers) == queries.nodes.count:
            parts[place] = [
                it for it in parts[place] if any(it.hex() in named for named in answers)
            ]
        if answers:
            deadline.restart()

    for_each(range(len(parts)), screen, deadline)
    return [receiver for part in parts for receiver in part]


def said_to_exist(queries: Queries, ids: list[bytes], witnesses: int) -> set[bytes]:
    """Those that any node calls an account. So many nodes must answer, if there are that many."""
    existing = set[bytes]()
    for part in _parts(ids):
        answers = queries.nodes.ask_each(partial(_screen, part), queries.deadline()).values()
        if len(answers) < min(witnesses, queries.nodes.count):
            problem = "too few nodes say which accounts exist. Try again, or name a further node"
            raise NodeError("unreachable", problem)
        existing |= {it for it in part if any(it.hex() not in unknown for unknown, _ in answers)}
    return existing


def warn_if_frozen(queries: Queries, sender: Account, receivers: Collection[bytes]) -> None:
    # Under a freeze, a sender with classical keys pays nobody.
    if queries.trust.committee.version >= 3 and sender.keys.suite.strength > 0:
        deadline = Deadline(_PATIENCE_S)

        def look_up(part: list[bytes]) -> None:
            _, frozen = queries.ask(lambda reader: _screen(part, reader.node), deadline)
            for receiver in part:
                _warn(receiver, receiver.hex() in frozen)

        with suppress(NodeError, Timeout):
            for_each(_parts([*receivers]), look_up, deadline)


def _parts(receivers: list[bytes]) -> list[list[bytes]]:
    return [receivers[at : at + _IDS_A_REQUEST] for at in range(0, len(receivers), _IDS_A_REQUEST)]


def _screen(receivers: list[bytes], node: Node) -> tuple[list[object], list[object]]:
    """The ids, in hex, that the node calls unknown, and those that it calls frozen."""
    answer = node.get(f"/v1/accounts?ids={','.join(map(bytes.hex, receivers))}")
    return field(answer, "unknown", list), field(answer, "frozen", list)


def _warn(receiver: bytes, is_frozen: bool) -> None:
    if is_frozen:
        cost = "its owner cannot spend this payment before it has claimed new keys"
        _log.warning("the receiver %s is frozen: %s", receiver.hex(), cost)
