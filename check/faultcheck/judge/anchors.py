"""The rule that P6 gives for nodes and clients that know a post-quantum committee."""

from keyturn.encoding import from_hex
from keyturn.errors import require

from .facts import Facts
from .tally import Tally


def forger_misleads_nobody(facts: Facts, tally: Tally) -> None:
    """A history that is forged with the first Ed25519 keys misleads no anchored node or client"""
    for trial in facts.asked("tempted"):
        with tally.case(trial):
            answer = trial.answer
            if trial.args["who"] == "node":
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
