"""A wallet's list of the references that an account used before protocol version 5.

The log lacks those. The list is written once, under the hash of the frozen record that it was
checked against, and never changes.
"""

from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from struct import Struct

from .files import make_directory
from .past import Use
from .runs import Run
from .sent import Sent
from .transfers import OUTCOMES, Outcome

_ITEM, _PAGE_ITEMS = Struct("<16s32sQB"), 71
_OUTCOMES: dict[int, Outcome | None] = {**dict(enumerate(OUTCOMES.values())), 255: None}
_CODES = {outcome: code for code, outcome in _OUTCOMES.items()}


def read(wallet: Path | None, frozen: Sent) -> Run[Use] | None:
    for file in (wallet / "earlier").glob(f"{frozen.hash.hex()}-*.run") if wallet else ():
        if (count := file.stem.partition("-")[2]).isdecimal():
            return _run(file.parent, frozen, int(count))
    return None


def write(wallet: Path, frozen: Sent, uses: Iterable[Use]) -> bool:
    """Says whether it could."""
    with suppress(OSError):
        make_directory(wallet / "earlier")
        packed = sorted(_ITEM.pack(*use[:3], _CODES[use.outcome]) for use in uses)
        _run(wallet / "earlier", frozen, len(packed)).write(packed)
        return True
    return False


def _run(directory: Path, frozen: Sent, count: int) -> Run[Use]:
    file = directory / f"{frozen.hash.hex()}-{count}.run"
    return Run(file, int.from_bytes(frozen.hash[:8], "little"), count, _PAGE_ITEMS, _unpack)


def _unpack(data: bytes, count: int) -> list[Use]:
    items = _ITEM.iter_unpack(data[: count * _ITEM.size])
    return [Use(name, transfer, height, _OUTCOMES[code]) for name, transfer, height, code in items]
