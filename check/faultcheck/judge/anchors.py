"""The rule that P6 gives for nodes and clients that know a post-quantum committee."""

from keyturn.encoding import from_hex
from keyturn.errors import require

from ..record import Exchange
from .facts import Facts
from .tally import Tally


def forger_misleads_nobody(facts: Facts, tally: Tally) -> None:
    """A history that is forged with the first Ed25519 keys misleads no anchored node or client"""
    for trial in facts.asked("tempted"):
        with tally.case(trial):
            answer = trial.answer
            if trial.args["who"] == "node":
                _require_a_fair_trial(facts, trial)
                has_none = answer["height"] == 0 and not answer["caught_up"]
                require(has_none, f"it followed the forger: {answer}")
            elif trial.args["anchor"] == "none":
                true = facts.headers.get(answer["height"])
                require(not true or true.hash.hex() != answer["hash"], "nothing was forged")
                tally.note = f"forged height {answer['height']}, true {facts.known.at(trial.done)}"
            elif trial.args["alone"]:
                require("error" in answer, f"it believed the forger: {answer}")
                require(answer["error"]["code"] != "crashed", f"it crashed: {answer}")
            else:
                require("error" not in answer, f"the forger stopped it: {answer}")
                facts.require_on_chain(answer["height"], from_hex(answer["hash"]))
    tally.applies = tally.cases > 0


def _require_a_fair_trial(facts: Facts, trial: Exchange) -> None:
    """The node must have met the forger, and no true validator from its wiping on."""
    *_, wipe = (f for f in facts.timeline.restarts(trial.node) if f.start < trial.sent)
    is_alone = any(
        [trial.node] in cut.sides
        and cut.sure_from < wipe.sure_until
        and trial.done < cut.sure_until
        for cut in facts.timeline.of_kind("partition")
        if sorted(node for side in cut.sides for node in side) == list(facts.nodes)
    )
    true = facts.headers.get(trial.answer["height"])
    has_met_one = true is not None and true.hash.hex() == trial.answer["hash"]
    require(is_alone and not has_met_one, "the plan did not cut it off")
    require(trial.args["links"] > 0, "it never met the forger")
