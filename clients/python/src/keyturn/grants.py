"""The list of new keys that a proposal has granted, of which the chain holds only the root."""

import codecs
import csv
import re
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

from .encoding import U32, Hash, encode, from_hex
from .errors import Invalid, require
from .hashing import path_of
from .keys import Keys
from .owners import Owner
from .transfers import Claim

_COLUMNS = ("holder", "old_keys", "new_keys")
_ACCOUNT_DIGITS = 64


@dataclass(frozen=True)
class _Validator:
    id: U32


@dataclass(frozen=True)
class _Account:
    id: Hash


@dataclass(frozen=True)
class Grant:
    holder: _Validator | _Account
    old: Hash
    new: Hash


def read_grants(file: str | Path) -> list[Grant]:
    """Reads the CSV file that was given to `schedule propose --grant-keys`."""
    try:
        saved = Path(file).read_bytes()
        is_wide = saved.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE))
        lines = saved.decode("utf-16" if is_wide else "utf-8-sig").splitlines()
    except (OSError, UnicodeDecodeError) as error:
        raise Invalid(f"cannot read {file}: {error}") from error
    for delimiter in ",;\t":
        rows = (
            [cell.strip().lower() for cell in row] for row in csv.reader(lines, delimiter=delimiter)
        )
        numbered = [(number, row) for number, row in enumerate(rows, 1) if any(row)]
        for place, (_, row) in enumerate(numbered):
            header = [re.sub("[ -]", "_", cell) for cell in row]
            if set(_COLUMNS) <= set(header):
                data = numbered[place + 1 :]
                return [_grant(file, n, dict(zip(header, row, strict=False))) for n, row in data]
    raise Invalid(f"no row of {file} names the columns {', '.join(_COLUMNS)}")


def claim(grants: Iterable[Grant], account: bytes, keys: Owner) -> Claim:
    """The action that gives the account `keys`, with its grant's path in the whole list."""
    ordered = sorted(
        set(grants), key=lambda g: (isinstance(g.holder, _Account), g.holder.id, g.old, g.new)
    )
    places = [
        n
        for n, g in enumerate(ordered)
        if (g.holder, g.new) == (_Account(account), keys.fingerprint)
    ]
    require(
        len(places) == 1,
        f"the list grants these keys to this account {len(places)} times, not once",
    )
    return Claim(keys, places[0], path_of(list(map(encode, ordered)), places[0]))


def _grant(file: str | Path, line: int, cells: dict[str, str]) -> Grant:
    try:
        holder, old, new = (cells.get(column, "") for column in _COLUMNS)
        who = (
            _Account(from_hex(holder))
            if len(holder) == _ACCOUNT_DIGITS
            else _Validator(int(holder))
        )
        grant = Grant(who, from_hex(old) if old else Keys(()).fingerprint, from_hex(new))
        encode(grant)
    except (Invalid, ValueError) as error:
        raise Invalid(f"line {line} of {file} is no grant: {error}") from None
    return grant
