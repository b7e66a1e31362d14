"""Turns the name that a user gives a payment into its 16 bytes on the chain."""

import re
from hashlib import sha256
from typing import Annotated
from uuid import UUID

from .encoding import encode
from .errors import Invalid
from .transactions import TransactionName, quoted

Reference = Annotated[bytes, 16]
Name = str | bytes | UUID

_UUID = "[0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12}"
_HEX = re.compile("[0-9a-fA-F]{32}")
_BYTES_AS_TEXT = re.compile(rf"[0-9a-f]{{32}}|{_UUID}|\{{{_UUID}\}}|urn:uuid:{_UUID}")
# What a line or a cell of a file leaves before and after a text. These are searched for even if
# they are not given, because a shell or the reader of a table may have dropped them.
_PADDINGS = (("", "\n"), ("", "\r\n"), ("", " "), (" ", ""))
# The widest column whose padding is searched for. ISO 20022 gives a remittance text this much.
_MAX_COLUMN = 140
_SPACES = [b" " * count for count in range(1, _MAX_COLUMN)]
# What may follow a column, since the last one of a line keeps that line's end.
_COLUMN_ENDS = (b"", b"\n", b"\r\n", b"\r")
# Further paddings, which are searched for with those of columns.
_RARE_PADDINGS = ((b"", b"\r"), (b"", b"\t"), (b"\t", b""), (b" ", b" "), (b' "', b'"'))
# How the references of a settlement of terms begin. Clients sign no other order under those.
OF_TERMS = b"\xffterms"
# Those of the ends of holds, of returns and of recalls, which gateways name.
_OF_MESSAGES = (b"\xffanswr", b"\xffretrn", b"\xffnotes")


def make_reference(name: str | bytes | UUID) -> bytes:
    """A UUID or 32 hex digits stand for their own bytes, and other ASCII text for its hash."""
    if isinstance(name, UUID):
        return name.bytes
    if isinstance(name, bytes):
        return encode(name, Reference)
    text = name.strip() if isinstance(name, str) else ""
    is_plain = text != "" and text.isascii() and text.isprintable()
    if not is_plain:
        raise Invalid(f"the reference {name!r} is not printable ASCII text")
    return UUID(text.lower()).bytes if _BYTES_AS_TEXT.fullmatch(text.lower()) else _hashed(text)


def kept_for_terms(text: str) -> bytes:
    """Its counterpart among the references that are kept for the settlement of terms."""
    return OF_TERMS + make_reference(text)[len(OF_TERMS) :]


def require_ordinary(name: Name, *, is_of_terms: bool = False) -> None:
    reference = make_reference(name)
    if reference.startswith(_OF_MESSAGES):
        start = reference[: len(OF_TERMS)].hex()
        raise Invalid(
            f"a reference that begins with {start} is kept for answers, returns and recalls"
        )
    if reference.startswith(OF_TERMS) and not is_of_terms:
        raise Invalid(
            f"a reference that begins with {OF_TERMS.hex()} is kept for the settlement of terms"
        )


def right_spelling(text: str) -> str | None:
    """The text to give in its place, if it may make no new payment.

    A retry could lose its quotes, and a transaction's own message would pay it again.
    """
    right = text = text.strip()
    while len(right) > 1 and right[0] == right[-1] == '"':
        right = right[1:-1].strip()
    if (name := TransactionName.in_text(right)) and name.has_bic:
        right = name.text
    return None if right == text else right


def other_spellings(text: str) -> list[bytes]:
    """The references of the other spellings of the transaction that it names with a BIC."""
    name = TransactionName.in_text(text)
    spellings = name.spellings() if name and name.has_bic else []
    return [_hashed(it) for it in spellings if it != text.strip()]


def has_bic(text: str | None) -> bool:
    """Whether it names a transaction with a BIC, in any spelling."""
    name = TransactionName.in_text(text or "")
    return name is not None and name.has_bic


def rare_spellings(text: str | None) -> list[bytes]:
    """The references of up to 2,367 more spellings of that transaction."""
    name, own = TransactionName.in_text(text or ""), (text or "").strip()
    spellings = name.rare_spellings() if name and name.has_bic else ()
    return [_hashed(it) for it in spellings if it != own]


def of_transaction(text: str | None) -> bytes | None:
    """The reference of the transaction whose claim may have that of `text`."""
    name = TransactionName.in_text(text or "")
    return _hashed(name.text) if name else None


def namesake(text: str | None) -> bytes | None:
    """The reference of the transaction that `text` would name with a member id, unless it is its own."""
    name = TransactionName.in_text(text or "")
    is_other = name and not name.has_bic and name.text != (text or "").strip()
    return of_transaction(text) if is_other else None


def known_as(name: str | bytes | UUID) -> list[bytes]:
    """Every reference under which this payment may have been made, with today's first.

    Version 0.1 hashed a UUID that had hyphens, and any white space around a name. Earlier versions
    of the command line kept the quotes of a file's cell if a space came before them, and
    paid other spellings of a transaction's name.
    """
    reference = make_reference(name)
    spellings, is_literal = [], True
    if isinstance(name, str):
        text = name.strip()
        is_literal = reference != _hashed(text)
        # No release has hashed 32 bare hex digits.
        spellings = [spelling for spelling in {name, text} if not _HEX.fullmatch(spelling)]
        spellings += [before + text + after for before, after in _PADDINGS]
        spellings += map(quoted, (text, name))
    if is_literal:
        text = str(UUID(bytes=reference))
        spellings += [text, text.upper(), f"{{{text}}}", f"{{{text.upper()}}}", f"urn:uuid:{text}"]
    others = other_spellings(name) if isinstance(name, str) else []
    return list(dict.fromkeys([reference, *map(_hashed, spellings), *others]))


def in_columns(name: str) -> list[bytes]:
    """Its references in version 0.1, with the spaces of each width of a column and each line's end."""
    text = name.strip().encode()
    paddings = _SPACES[: max(0, _MAX_COLUMN - len(text))]
    cells = [it for spaces in paddings for it in (text + spaces, spaces + text)]
    spellings = [cell + end for cell in cells for end in _COLUMN_ENDS]
    spellings += [before + text + after for before, after in _RARE_PADDINGS]
    return [sha256(it).digest()[:16] for it in spellings]


def in_quotes(name: str) -> list[bytes]:
    return list(dict.fromkeys(_hashed(quoted(it)) for it in (name.strip(), name)))


def _hashed(text: str) -> bytes:
    return sha256(text.encode()).digest()[:16]
