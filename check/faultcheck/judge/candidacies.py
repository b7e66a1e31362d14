"""What the chain's control messages say of each handover under version 5."""

from dataclasses import dataclass, field

from keyturn.controls import (
    Accept,
    Applied,
    Approve,
    CancelProposal,
    Decline,
    Notice,
    Proposal,
    Ready,
)

from .facts import Facts


@dataclass
class Candidacy:
    first_height: int
    ready: set[int] = field(default_factory=set)
    """Those that reported ready for the proposal that was due."""
    locked: bytes | None = None
    """That proposal's id, if enough did."""
    needed: int = 0
    """The weight that must stay ready. A candidate with only rotated keys needs none."""
    answers: dict[int, Accept | Decline] = field(default_factory=dict)
    """Each member's last."""
    approvals: set[int] = field(default_factory=set)
    cancellations: set[int] = field(default_factory=set)

    @property
    def declined(self) -> set[int]:
        return self.cancellations | {n for n, it in self.answers.items() if isinstance(it, Decline)}

    @property
    def accepted(self) -> set[int]:
        return self.answers.keys() - self.declined

    def succeeds(self, facts: Facts) -> bool:
        is_approved = self.locked is None or facts.is_quorum(self.approvals)
        is_ready = facts.weight((self.accepted | self.ready) - self.declined) >= self.needed
        return is_approved and is_ready and facts.is_quorum(self.accepted)

    def __str__(self) -> str:
        answers = f"accepted by {sorted(self.accepted)} and declined by {sorted(self.declined)}"
        return f"the candidate for height {self.first_height}, {answers}"


def replay(facts: Facts) -> list[Candidacy]:
    """One for each finished epoch in which a proposal locked in or a member answered."""
    epoch = facts.genesis.epoch_blocks
    found = {h: Candidacy(h) for h in facts.headers if h % epoch == 0}
    due = {}
    for height, control in facts.controls:
        next_start = (height // epoch + 1) * epoch
        match control.request, control.ruling:
            case Ready(bytes(proposal), first), Applied() if first in found:
                found[first].ready.add(control.validator)
                due[first] = proposal
            case Notice(word=Accept() | Decline() as answer), _ if next_start in found:
                found[next_start].answers[control.validator] = answer
    for first, proposal in due.items():
        _count(facts, found[first], proposal)
    return [it for it in found.values() if it.locked or it.answers]


def _count(facts: Facts, candidacy: Candidacy, due: bytes) -> None:
    total = facts.weight(facts.nodes)
    for height, control in facts.controls:
        if height >= candidacy.first_height or control.ruling != Applied():
            continue
        sender, request = control.validator, control.request
        if isinstance(request, Proposal) and request.id(sender, control.sequence) == due:
            candidacy.approvals.add(sender)
            needed = max(-(-total * request.min_ready // 10_000), 2 * total // 3 + 1)
            if facts.weight(candidacy.ready) >= needed:
                candidacy.locked, candidacy.needed = due, needed
        elif request == Approve(due):
            candidacy.approvals.add(sender)
            candidacy.cancellations.discard(sender)
        elif request == CancelProposal(due):
            candidacy.approvals.discard(sender)
            candidacy.cancellations.add(sender)
