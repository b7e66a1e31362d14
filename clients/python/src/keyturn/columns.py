"""Finds the payments that version 0.1 made with the spaces of a column around their references."""

from collections.abc import Sequence
from dataclasses import replace

from .genesis import Genesis
from .intents import Intent
from .past import Use, Uses
from .references import in_columns
from .runs import Run

# A text has a thousand such spellings. For more texts than this, it is cheaper to read all uses.
FEW_TEXTS = 4
# Version 0.1 refuses a committee of any later protocol version.
_LAST_VERSION = 2


def with_columns(
    genesis: Genesis, uses: Uses | Run[Use], intents: Sequence[Intent]
) -> Sequence[Intent]:
    """Adds to each the spellings of its text that are among the uses."""
    if genesis.version > _LAST_VERSION or not (texts := [it.text for it in intents if it.text]):
        return intents
    spellings = (it for text in texts for it in in_columns(text))
    used = {
        it.reference for it in (uses.find(spellings) if len(texts) <= FEW_TEXTS else uses.items())
    }
    return [
        replace(it, references=[*it.references, *used.intersection(in_columns(it.text))])
        if it.text and used
        else it
        for it in intents
    ]
