"""What a settler's log proves of its attempts under the name of some terms."""

from .errors import NodeError, require
from .intents import Intent
from .looking_up import shown_by_nodes
from .queries import Queries
from .reader import VerifiedReceipt
from .results import Conflict, Result, receipt_in
from .terms import TermsFile


class NameTaken(Conflict):
    """Other terms have settled under this name. `first` is one of their legs."""

    def __str__(self) -> str:
        return (
            f"other terms have settled under this name at height {self.first.height}, so no client "
            "settles these. Their settler still can while a hold is open, so have those declined or "
            "let them expire. Leave what has been paid out of any new terms"
        )


def fate(queries: Queries, terms: TermsFile) -> list[VerifiedReceipt] | int:
    """Their receipts if exactly these terms have settled, or else the number of the next attempt.

    Each attempt before that is proved to be rejected. That the next is unused is the nodes' word.
    """
    terms.require_network(queries.trust.genesis)
    settler, attempt = queries.account(terms.settler), 1
    while True:
        # All terms of one name share the reference of their last member.
        *members, final = terms.bulk(attempt)
        if not (shown := shown_by_nodes(queries, settler, [Intent.of(*final)])):
            return attempt
        (last,) = shown.values()
        if (last.first if isinstance(last, Conflict) else receipt_in(last)).reason is None:
            break
        attempt += 1
    intents = [Intent.of(*it) for it in members]
    shown = shown_by_nodes(queries, settler, intents)
    receipts = [*(_own(shown[it.reference]) for it in intents if it.reference in shown), _own(last)]
    for receipt in receipts:
        if not receipt.settled or receipt.height != receipts[-1].height:
            raise NameTaken(receipts[-1])
    if len(receipts) < len(terms.legs):
        problem = f"attempt {attempt} has settled, but nodes do not show all its legs"
        raise NodeError("undecided", problem)
    return receipts


def require_in_turn(attempt: int, next_attempt: int) -> None:
    """So at most one attempt under a name settles."""
    problem = f"attempts go in order from 1, and no node shows an outcome of attempt {next_attempt}"
    require(type(attempt) is int and 1 <= attempt <= next_attempt, f"{problem}; send that")


def _own(result: Result) -> VerifiedReceipt:
    if isinstance(result, Conflict):
        raise NameTaken(result.first)
    return receipt_in(result).as_earlier()
