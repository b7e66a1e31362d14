"""The keys that a wallet has taken for a rekey that is still to come.

Each backup keeps this note after the rekey. So it also names the keys that the wallet had before,
and counts only while the account has those: a rekey never goes back to older keys.
"""

from contextlib import suppress
from pathlib import Path
from typing import NamedTuple, Self

from .errors import KeyFileError
from .files import write_file


class Prepared(NamedTuple):
    """A wallet's file `prepared`. Both fields have fingerprints."""

    keys: bytes
    older: tuple[bytes, ...]

    @classmethod
    def read(cls, wallet: Path) -> Self | None:
        try:
            keys, *older = map(bytes.fromhex, (wallet / "prepared").read_text("utf-8-sig").split())
        except FileNotFoundError:
            return None
        except (OSError, ValueError) as error:
            raise KeyFileError(f"cannot read {wallet / 'prepared'}: {error}") from error
        return cls(keys, tuple(older))

    @classmethod
    def end(cls, wallet: Path, keys: bytes) -> None:
        """Once the account has those keys, a note that stays does no harm."""
        with suppress(OSError, KeyFileError):
            if (note := cls.read(wallet)) and note.keys == keys:
                (wallet / "prepared").unlink()

    def write(self, wallet: Path) -> None:
        lines = (f"{it.hex()}\n".encode() for it in (self.keys, *self.older))
        write_file(wallet / "prepared", lines)
