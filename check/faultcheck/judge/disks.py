"""Rules about what a disk keeps, and what a node does when it does not."""

from keyturn.encoding import from_hex
from keyturn.errors import require

from ..record import LOST_DISKS, REJOIN_LIMIT_S, Exchange, Fault
from .facts import Facts
from .money import check_acknowledgement
from .tally import Tally

# Linux writes dirty pages back after this long, so only later writes depend on a sync.
WRITEBACK_S = 30.0
CAUSES = {"full_disk": ["No space left"], "failed_disk": ["Input/output error", "Read-only"]}


def outlasts_power_loss(facts: Facts, tally: Tally) -> None:
    """What was acknowledged just before every disk lost power is still there"""
    cuts = [
        f
        for f in facts.timeline.of_kind("power_loss", "failed_disk")
        if len(f.nodes) == len(facts.nodes)
    ]
    for send in facts.sends:
        if send.acknowledged and any(
            0 < f.sure_from - send.exchange.done < WRITEBACK_S for f in cuts
        ):
            with tally.case(send):
                check_acknowledgement(facts, send)
    tally.applies = bool(cuts)
    tally.note = f"{len(cuts)} times"


def record_is_whole(facts: Facts, tally: Tally) -> None:
    """A vote is on disk before it is sent: no crash makes a node find its record lost"""
    excused = 0
    for node in facts.nodes:
        faults = facts.timeline.of_kind(*LOST_DISKS, "twin", "standby")
        losses = [_excusing_part(facts, fault, node) for fault in faults if node in fault.nodes]
        mended = -1
        for sample in (e for e in facts.answered("metrics") if e.node == node):
            begun = [fault for fault in losses if fault.start < sample.done]
            if len(begun) == mended:
                with tally.case(sample):
                    require(not sample.answer["record_lost"], "its record is lost")
            elif _is_past(facts, sample, max((fault.end for fault in begun), default=0)):
                mended = len(begun)
            else:
                excused += sample.answer["record_lost"]
    tally.note = f"{excused} answers showed a lost disk's mark"


def _excusing_part(facts: Facts, fault: Fault, node: int) -> Fault:
    """A trial of unstored votes has no standby. Only the stop that leaves the signer excuses."""
    has_trial = any(fault.start < trial.sent < fault.end for trial in facts.asked("unstored"))
    if fault.kind != "standby" or not has_trial:
        return fault
    stops = (f for f in facts.timeline.of_kind("stop") if node in f.nodes)
    return max((f for f in stops if fault.start < f.start < fault.end), key=lambda f: f.start)


def _is_past(facts: Facts, sample: Exchange, time: float) -> bool:
    """Whether the node votes with a whole record, above all that it may have signed by then."""
    gauges = sample.answer
    sound = gauges["voting"] and not gauges["record_lost"]
    return bool(sound and sample.sent > time and gauges["height"] > facts.known.at(time) + 2)


def unstored_votes_cost_nothing(facts: Facts, tally: Tally) -> None:
    """Nodes that die between their signers' votes and their own writes need no operator"""
    for trial in facts.asked("unstored"):
        with tally.case(trial):
            held = trial.answer["held_back"]
            require(not held, f"nodes {held} were held back after a crash with intact disks")
            since = (e for e in facts.answered("status") if trial.sent < e.sent < trial.done)
            marked = sorted({e.node for e in since if e.answer.get("record_lost")})
            require(not marked, f"nodes {marked} took their records for lost")
    tally.applies = tally.cases > 0


def held_back(facts: Facts, tally: Tally) -> None:
    """In a stall, no node with a lost record resumes without its operator"""
    for fault in facts.timeline.of_kind("held_back"):
        statuses = (e for e in facts.answered("status") if fault.start < e.sent < fault.sure_until)
        unasked = {e.node for e in statuses if e.answer["voting"] and e.answer.get("record_lost")}
        with tally.case(fault):
            require(not unasked, f"nodes {sorted(unasked)} resumed unasked")
        with tally.case(fault):
            first, last = facts.known.at(fault.sure_from), facts.known.at(fault.sure_until)
            require(first == last, f"the chain went from {first} to {last}")
        for node in fault.nodes:
            with tally.case(f"node {node} in {fault}"):
                during = facts.statuses_during(fault, node)
                said = {str(s.get("reason") or "voting")[: len("held back")] for s in during}
                require(said == {"held back"}, f"it said {sorted(said)}")


def exits_with_cause(facts: Facts, tally: Tally) -> None:
    """A full or failed disk ends a node with the cause and status 1, and SIGTERM with 0"""
    for ending in facts.asked("exit"):
        with tally.case(ending):
            status, log = ending.answer["status"], ending.answer["log"]
            causes = CAUSES.get(ending.args["cause"])
            require(status == (1 if causes else 0), f"its status is {status}: {log}")
            require(not causes or any(cause in log for cause in causes), f"it said: {log}")


def prunes(facts: Facts, tally: Tally) -> None:
    """A node that is set to prune does, says so, and keeps every header and seal"""
    pruners = {audit.node for audit in facts.asked("audit") if audit.args.get("prunes")}
    last = {status.node: status for status in facts.answered("status")}
    for node in sorted(pruners):
        with tally.case(f"node {node}"):
            require(last[node].answer["earliest"]["bodies"] > 1, "it has pruned nothing")
            require(last[node].answer["earliest"]["headers"] == 1, "it lacks headers at the end")
    for exchange in facts.asked("block", "evidence"):
        if exchange.node in pruners and exchange.status:
            with tally.case(exchange):
                is_pruned = exchange.status == 410 and not _checks_its_past(facts, exchange)
                require(not is_pruned, "it has pruned a header or its evidence")
    gone = sum(e.status == 410 and e.node in pruners for e in facts.record.exchanges)
    tally.applies = bool(pruners)
    tally.note = f"{gone} answers of 410"


def _checks_its_past(facts: Facts, read: Exchange) -> bool:
    """Whether the node was just wiped, says that it lacks the header, and has not had it since."""
    wipes = (f for f in facts.timeline.of_kind("wiped_data") if read.node in f.nodes)
    recent = [f for f in wipes if f.start < read.done and read.sent < f.end + REJOIN_LIMIT_S]
    if not recent:
        return False
    wipe, height = recent[-1], int(read.args["height"])
    own = (e for e in facts.answered("status") if e.node == read.node)
    since = [e for e in own if wipe.sure_from < e.sent < wipe.end + REJOIN_LIMIT_S]
    before = (e.answer for e in since if e.done < read.sent)
    had_it = any(s["earliest"]["headers"] <= height <= s["height"] for s in before)
    return not had_it and any(e.answer["earliest"]["headers"] > height for e in since)


def mends_old_bodies(facts: Facts, tally: Tally) -> None:
    """A damaged body and seal of finished epochs are mended from peers"""
    for audit in facts.asked("mending"):
        with tally.case(audit):
            require(audit.answer.get("ok") is True, f"the audit failed: {audit.answer}")
            facts.require_on_chain(audit.answer["blocks"], from_hex(audit.answer["head_hash"]))
