"""A place in an account's statement, as the text that a caller saves."""

import re
from base64 import urlsafe_b64decode, urlsafe_b64encode
from dataclasses import dataclass
from typing import Annotated, Self
from zlib import crc32

from .encoding import U32, U64, Hash, decode, encode
from .errors import Invalid, require

_FORMAT = "2."
_FORMAT_1 = re.compile("([0-9a-f]{8})-([0-9a-f]{16})-([0-9]{1,20})-([0-9]{1,10})")


@dataclass(frozen=True)
class Cursor:
    owner: Annotated[bytes, 12]
    """The first bytes of the network's hash and of the account's id."""
    height: U64
    position: U32
    """Every entry before this height and position has been read."""
    entries_hash: Hash | None
    """The account's before that height. With it, a node needs no earlier block."""

    @classmethod
    def parse(cls, text: str) -> Self:
        text = text.strip()
        if old := _FORMAT_1.fullmatch(text):
            return cls(bytes.fromhex(old[1] + old[2]), int(old[3]), int(old[4]) + 1, None)
        try:
            cursor = decode(cls, urlsafe_b64decode(text.removeprefix(_FORMAT))[:-6])
            require(str(cursor) == text, "its checksum is wrong")
        except (Invalid, ValueError):
            remedy = "restore the one that was saved with the last payment that you booked"
            raise Invalid(f"{text!r:.100} is not a cursor, or it is damaged; {remedy}") from None
        return cursor

    def __str__(self) -> str:
        data = encode(self)
        # Six bytes of checksum leave the text with no padding.
        return _FORMAT + urlsafe_b64encode(data + crc32(data).to_bytes(6)).decode()
