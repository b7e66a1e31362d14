"""What can go wrong. Every error of this package is a `KeyturnError`."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import Any, Self

_PASSING_CODES = frozenset(
    {"busy", "catching_up", "stalled", "undecided", "timeout", "internal", "unreachable"}
    | {"created_ahead", "lasting_limit"}
)
# Callers take these to mean that a payment will never be made.
_FINAL_CODES = ("too_old", "conflict", "expired")


class KeyturnError(Exception):
    """The base of this package's errors."""

    @property
    def retryable(self) -> bool:
        """Whether the same call may succeed later, through the same nodes."""
        return False


class Invalid(KeyturnError):
    """A value breaks a rule of the specification."""


class Rejected(Invalid):
    """The `receipt` is true, and says that the ledger rejected the transfer. No money moved."""

    def __init__(self, message: str, receipt: Any) -> None:
        super().__init__(message, receipt)
        self.receipt = receipt

    def __str__(self) -> str:
        return str(self.args[0])


class Fork(KeyturnError):
    """Two different blocks of one height are both proved. Nothing on this network can be trusted."""


class OldVersion(KeyturnError):
    """The network runs a protocol version before 6, so nothing was signed or sent."""


class KeyFileError(KeyturnError):
    """A key file or wallet cannot be used."""


class TooFewSignatures(Invalid):
    """More holders must sign."""


class AlteredDraft(Invalid):
    """A draft is not what its holders signed, or names other holders than its account has."""


class Unchecked(Invalid):
    """A draft is not signed, since its signer cannot tell that its payments are unpaid."""


class WrongHolder(KeyFileError):
    """The wallet has the keys of no holder whose turn it is to sign."""


class Voided(KeyturnError):
    """What is left of a draft can never take effect.

    After `submit_draft`, `results` has each order's, or None for one that had no outcome.
    """

    def __init__(self, message: str, results: Sequence[Any] = ()) -> None:
        super().__init__(message, results)
        self.results = results

    def __str__(self) -> str:
        return str(self.args[0])


class NodeError(KeyturnError):
    """A node's refusal. It proves nothing: what was sent may still commit."""

    def __init__(self, code: str, message: str) -> None:
        # A task queue pickles an error by its arguments.
        super().__init__(code, message)
        self.code = code
        self.claim = code
        """What the nodes said, if the `code` is `undecided` for want of a proof."""

    def unproved(self) -> "NodeError":
        """The error for a caller, when this one is only the nodes' word."""
        if self.code not in _FINAL_CODES:
            return self
        error = NodeError("undecided", f"nodes say so with no proof that this is final: {self}")
        error.claim = self.code
        return error

    @property
    def retryable(self) -> bool:
        return self.code in _PASSING_CODES

    def __str__(self) -> str:
        return ": ".join(self.args)


class Reused(NodeError):
    """It is proved that a payment with another `created` holds the reference for now."""


class UsedUnseen(NodeError):
    """The log proves that the reference is used, but no node shows by which order."""


class OrdersPruned(NodeError):
    """A search needs orders that neither the sender's wallet nor any node has."""

    def __str__(self) -> str:
        return (
            f"{super().__str__()}. The search needs all the account's orders before protocol "
            "version 5, so name a node with "
            "an archive. If there is none, move the money to a new account: see Client.new_reference"
        )


class ReceiptsPruned(NodeError):
    """`pay_many` has an outcome for each payment, but no receipt for some that are settled.

    `results` has each payment's, or None for those. `unpaid` has the places of the payments that
    are rejected or in conflict.
    """

    results: Sequence[Any] = ()
    unpaid: Sequence[int] = ()

    @classmethod
    def of(cls, refusal: NodeError, results: Sequence[Any], unpaid: Sequence[int]) -> Self:
        verdict = "All payments are settled"
        if unpaid:
            verdict = f"{len(unpaid)} are rejected or in conflict, first payment {unpaid[0]}"
        lack = f"{results.count(None)} settled payments have no receipt"
        error = cls(refusal.code, f"{refusal.args[1]}; {lack}. {verdict}")
        error.results, error.unpaid = results, unpaid
        return error


class Timeout(KeyturnError):
    """No node gave a good answer in time. What was sent may still commit."""

    @property
    def retryable(self) -> bool:
        return True


@contextmanager
def unless_refused(*codes: str) -> Iterator[None]:
    """Leaves its block after a `NodeError` with one of these codes."""
    try:
        yield
    except NodeError as error:
        if error.code not in codes:
            raise


def require(condition: bool, problem: str) -> None:
    if not condition:
        raise Invalid(problem)
