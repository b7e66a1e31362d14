"""Rules about blocks and the schedule."""

from typing import Any

from keyturn.blocks import Evidence, Handover, Header
from keyturn.encoding import from_hex
from keyturn.errors import Invalid, require

from ..record import Exchange
from .candidacies import Candidacy, replay
from .facts import Facts, parse
from .tally import Tally


def certified(facts: Facts, tally: Tally) -> None:
    """Every block has a quorum's certificate under its height's suite"""
    for exchange in facts.answered("evidence"):
        with tally.case(exchange):
            facts.evidence(exchange)
    for exchange in facts.answered("handovers"):
        for text in exchange.answer["handovers"]:
            with tally.case(exchange):
                require(parse(Handover, text) in facts.schedule.handovers, "a handover is invalid")
    tally.note = f"{len(facts.headers)} blocks"


def one_chain(facts: Facts, tally: Tally) -> None:
    """No block that any node ever reported conflicts or is reverted"""
    for height in range(1, max(facts.headers, default=0) + 1):
        with tally.case(f"the parent of block {height}"):
            facts.require_on_chain(height - 1, facts.headers[height].parent)
    for exchange in facts.answered("status", "block"):
        with tally.case(exchange):
            height = exchange.args.get("height", exchange.answer["height"])
            facts.require_on_chain(height, from_hex(exchange.answer["hash"]))
    for exchange in facts.answered("evidence"):
        with tally.case(exchange):
            header = parse(Evidence, exchange.answer["evidence"]).header
            facts.require_on_chain(header.height, header.hash)
    for exchange in facts.answered("commits"):
        with tally.case(exchange):
            for height, line in enumerate(exchange.answer, exchange.args["from"]):
                facts.require_on_chain(height, parse(Header, line["header"]).hash)


def needs_quorum(facts: Facts, tally: Tally) -> None:
    """Nothing new commits without a quorum"""
    for start, end in facts.timeline.without_quorum():
        for held, sent in facts.first_sent.items():
            if start < sent < end and (entry := facts.by_reference.get(held)):
                with tally.case(f"{entry.transfer.hex()}, first sent at {sent:.3f}"):
                    early = entry.height <= facts.known.at(end)
                    require(not early, f"it committed with no quorum, before {end:.3f}")


def no_equivocation(facts: Facts, tally: Tally) -> None:
    """No validator but a twin equivocates"""
    # A node may have signed up to two heights above the last that was reported.
    excused = {
        (node, height)
        for fault in facts.timeline.of_kind("twin")
        for node in fault.nodes
        for height in range(facts.known.at(fault.start), facts.known.at(fault.end) + 3)
    }
    caught = set()
    for exchange in facts.answered("equivocations"):
        with tally.case(exchange):
            for found in exchange.answer["equivocations"]:
                where = f"validator {found['validator']} at height {found['height']}"
                require((found["validator"], found["height"]) in excused, f"{where} equivocated")
                caught.add(where)
    tally.note = f"{len(caught)} by twins"


def audits_agree(facts: Facts, tally: Tally) -> None:
    """An audit from genesis passes on every node, with the same blocks and eras"""
    audits = list(facts.asked("audit"))
    last_payment = max((entry.height for _, entry in facts.payments), default=0)
    for node in facts.nodes:
        with tally.case(f"node {node}"):
            own = [exchange for exchange in audits if exchange.node == node]
            require(any(e.args["depth"] == "transfers" for e in own), "it was not audited")
            for report in (e.answer for e in own if not _lacks_pruned_bodies(e)):
                require(report.get("ok") is True, f"the audit failed: {report}")
                require(report["blocks"] >= last_payment, "it ends before the last payment")
                facts.require_on_chain(report["blocks"], from_hex(report["head_hash"]))
                eras = [
                    {name: era[name] for name in ("from_height", "suite")} for era in report["eras"]
                ]
                require(eras == _eras(facts, report["blocks"]), "the eras differ")


def _lacks_pruned_bodies(audit: Exchange) -> bool:
    needs_them = audit.args.get("prunes", False) and audit.args["depth"] == "transfers"
    return bool(needs_them and audit.answer.get("problem") == "missing")


def refuses_forgeries(facts: Facts, tally: Tally) -> None:
    """An audit refuses a forged seal, and a history that lacks its checkpoint"""
    for audit in facts.asked("forgery"):
        with tally.case(audit):
            report = audit.answer
            if audit.args["forgery"] == "none":
                require(report.get("ok") is True, f"it refused the true history: {report}")
                require(report["anchored"] == ("anchored" in audit.args), "`anchored` is wrong")
            else:
                verdict = (report["ok"], report.get("problem"), report.get("first_bad_height"))
                require(verdict == (False, "bad", audit.args["at"]), f"its verdict is {verdict}")


def one_schedule(facts: Facts, tally: Tally) -> None:
    """Every node names the scheduled suite at every height"""
    for exchange in facts.answered("status", "block", "schedule"):
        with tally.case(exchange):
            answer = exchange.answer
            # The schedule's `suite` is documented as that of the block after its `height`.
            height = answer["height"] + (exchange.route == "schedule")
            suite = str(facts.schedule.committee(height).suite)
            require(answer["suite"] == suite, f"{answer['suite']} at height {height}")
            if exchange.route == "schedule":
                require(answer["eras"] == _eras(facts, answer["height"]), "the eras differ")


def activates_as_locked(facts: Facts, tally: Tally) -> None:
    """A suite or version starts at exactly the height that was locked in, with a ready quorum"""
    eras = [(height, str(suite)) for height, suite in facts.schedule.eras()]
    candidacies = {it.first_height: it for it in replay(facts)}
    for exchange, pending in _pending(facts):
        height = pending["activation_height"]
        if pending["state"] == "locked" and height in facts.headers:
            with tally.case(exchange):
                _check_lock(facts, pending, candidacies.get(height))
    # Only the driver knows that it has ended a run before the migrations.
    if tally.cases and not any(facts.asked("no_migrations")):
        with tally.case("the run"):
            require(len(eras) >= 3, f"it did not go through both migrations: {eras}")
    tally.note = "eras from " + ", ".join(str(height) for height, _ in eras)


def _check_lock(facts: Facts, pending: dict[str, Any], candidacy: Candidacy | None) -> None:
    height, locked = pending["activation_height"], (pending["suite"], pending["version"])
    old, new = (facts.schedule.committee(h) for h in (height - 1, height))
    was, became = ((str(each.suite), each.version) for each in (old, new))
    if old.version >= 5:
        if candidacy is None or candidacy.locked != from_hex(pending["proposal"]):
            raise Invalid("it locked with no ready quorum on the chain")
        if not candidacy.succeeds(facts):
            require(was == became, f"it was not accepted, but {was} became {became}")
            return
    is_right = locked == became and (was != became or not _is_migration(pending))
    require(is_right, f"it locked {locked}, but {was} became {became}")
    weight = facts.weight(candidacy.ready) if candidacy else pending["ready_weight"]
    keyed = sum(member.weight for member in new.keyed.values())
    require(new.is_quorum(weight) and weight <= keyed, "it locked with no ready quorum")


def _is_migration(pending: dict[str, Any]) -> bool:
    return any(word in pending["action"] for word in ("suite", "version"))


def waits_for_keys(facts: Facts, tally: Tally) -> None:
    """An activation with too few keys is postponed"""
    for fault in facts.timeline.of_kind("unready"):
        for exchange, pending in _pending(facts):
            if fault.sure_from < exchange.sent and exchange.done < fault.sure_until:
                with tally.case(exchange):
                    require(pending["state"] != "locked", "it locked in")
        with tally.case(fault):
            heights = (facts.known.at(fault.sure_from), facts.known.at(fault.sure_until))
            before, after = (facts.schedule.committee(height).suite for height in heights)
            require(before == after, f"{after} was activated")


def rotates(facts: Facts, tally: Tally) -> None:
    """A rotated key outlasts a crash, enters the committee and signs"""
    for fault in facts.timeline.of_kind("rotation"):
        first, last = facts.known.at(fault.start), facts.known.at(fault.end)
        old, new = (facts.schedule.committee(height).keyed for height in (first, last))
        for node in fault.nodes:
            with tally.case(f"node {node} in {fault}"):
                require(old[node].keys != new[node].keys, "its keys did not change")
                statuses = facts.statuses_during(fault, node)
                since = (
                    s
                    for s in statuses
                    if s["height"] + 1 >= facts.schedule.committee(last).first_height
                )
                require(any(status["voting"] for status in since), "it did not vote with them")


def standby_takes_over(facts: Facts, tally: Tally) -> None:
    """With a remote signer, a validator votes on through the loss of either of its nodes"""
    takeovers = list(facts.asked("takeover"))
    for takeover in takeovers:
        with tally.case(takeover):
            evidence = parse(Evidence, takeover.answer["evidence"])
            facts.schedule.check_evidence(evidence)
            signers = (entry.signer for entry in evidence.certificate.signers)
            require(takeover.node in signers, "the certificate lacks its vote")
    tally.applies = bool(takeovers)
    tally.note = f"longest {max((t.answer['took_s'] for t in takeovers), default=0):.1f} s"


def _eras(facts: Facts, height: int) -> list[dict[str, object]]:
    eras = facts.schedule.eras()
    return [{"from_height": first, "suite": str(suite)} for first, suite in eras if first <= height]


def _pending(facts: Facts) -> list[tuple[Exchange, dict[str, Any]]]:
    views = ((exchange, exchange.answer["pending"]) for exchange in facts.answered("schedule"))
    return [(exchange, pending) for exchange, pending in views if pending and pending.get("suite")]
