"""The newest committee that a client has verified, kept in a file between runs."""

import errno
import logging
import os
import secrets
import warnings
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path

from .blocks import Header
from .committee import Committee
from .encoding import FORMAT_VERSION, U16, U64, Hash, decode, encode
from .errors import Fork, Invalid, Timeout, require
from .files import locked, make_directory, write_file
from .hashing import digest
from .keys import Suite
from .proofs import Checkpoint

_START = b"KTANCHOR" + encode(FORMAT_VERSION, U16)

_log = logging.getLogger("keyturn")


@dataclass(frozen=True)
class Era:
    from_height: U64
    suite: Suite


@dataclass(frozen=True)
class TrustAnchor:
    network: Hash
    header: Header
    """It names `committee` as the next. It and all earlier blocks are proved by hash paths."""
    committee: Committee
    eras: tuple[Era, ...]
    checkpoint: Checkpoint | None
    """The one from whose committee this was seen to descend."""


class CheckpointStatus:
    """Whether a checkpoint anchors a verifier, as far as the committees that it has seen show."""

    def __init__(self, checkpoint: Checkpoint | None) -> None:
        self._checkpoint = checkpoint
        self._least_height = 0

    @property
    def anchored(self) -> bool:
        return self._checkpoint is not None and self._checkpoint.height >= self._least_height

    def judge_by(self, eras: Iterable[Era], newest: Committee) -> None:
        """Takes verified eras that end with that of `newest`, which descends from the checkpoint.

        It logs once that the checkpoint is too old, and again only if a still later one is needed.
        """
        weak_ends = (
            later.from_height - 1
            for era, later in pairwise(eras)
            if era.suite.strength_without(newest.retired) == 0
        )
        least = max(weak_ends, default=0)
        if self._checkpoint and least > max(self._checkpoint.height, self._least_height):
            self._least_height = least
            _log.warning(
                "the checkpoint of height %d is too old, so whoever breaks classical or retired "
                "keys can forge what follows it. Get one of height %d or later from the operators",
                self._checkpoint.height,
                least,
            )


def default_directory() -> Path | None:
    """None, with a warning, for a user with no home directory, as in many containers."""
    # The XDG specification has a relative path ignored.
    base = Path(os.environ.get("XDG_STATE_HOME", ""))
    try:
        return (base if base.is_absolute() else Path.home() / ".local/state") / "keyturn"
    except RuntimeError:
        consequence = "each run will trust the first committee's keys; give a state_dir"
        warnings.warn(f"there is no home directory for an anchor, so {consequence}", stacklevel=3)
        return None


class AnchorFile:
    """Shared with the command line. Its methods raise `OSError` if it cannot be reached."""

    def __init__(self, directory: Path, network: bytes) -> None:
        self.path = directory / f"{network.hex()}.anchor"
        self._receipts = self.path.with_suffix(".acknowledged")
        self._network = network

    @property
    def remedy(self) -> str:
        return f"if the network was reset, or a first contact was false, delete {self.path}"

    def acknowledged_height(self) -> int:
        """That of this machine's newest receipt. Each is the name of an empty file."""
        return max(self._acknowledged(), default=0)

    def acknowledge(self, height: int) -> None:
        """It is only a floor for later reads, so a place that cannot be written does without."""
        with suppress(OSError):
            make_directory(self._receipts)
            (self._receipts / str(height)).touch()
            for lower in (it for it in self._acknowledged() if it < height):
                (self._receipts / str(lower)).unlink(missing_ok=True)

    @property
    def sent_directory(self) -> Path:
        """For senders with no wallet: their lists of earlier references, and release 0.3's records."""
        return self.path.with_suffix(".sent")

    @contextmanager
    def slot(self, count: int) -> Iterator[int]:
        """A number below `count` that no other call on this machine holds, if one is free."""
        directory, first = self.path.with_suffix(".slots"), secrets.randbelow(count)
        with ExitStack() as held:
            for slot in (it % count for it in range(first, first + count + 1)):
                try:
                    make_directory(directory)
                    held.enter_context(locked(directory / str(slot), waits=False))
                    break
                except OSError as error:
                    if error.errno != errno.EBUSY:
                        break
            yield slot

    @contextmanager
    def turn_to_submit(self, name: str) -> Iterator[None]:
        """Calls on this machine that send what `name` stands for take turns, so that only one of them
        reports it as its own. A place that cannot be written does without."""
        file = self.path.with_suffix(".submitting") / name
        with ExitStack() as turn:
            try:
                make_directory(file.parent)
                turn.enter_context(locked(file))
                turn.callback(file.unlink, missing_ok=True)
            except OSError as error:
                if error.errno == errno.EBUSY:
                    raise Timeout("another call is still sending the same transfer") from None
            yield

    def _acknowledged(self) -> list[int]:
        with suppress(OSError):
            return [int(name) for name in os.listdir(self._receipts) if name.isdecimal()]
        return []

    def read(self) -> TrustAnchor | None:
        try:
            data = self.path.read_bytes()
        except FileNotFoundError:
            return None
        try:
            require(data.startswith(_START), f"it is not an anchor of format {FORMAT_VERSION}")
            encoded, checksum = data[len(_START) : -32], data[-32:]
            require(digest("anchor", encoded) == checksum, "it is damaged")
            anchor = decode(TrustAnchor, encoded)
            require(anchor.network == self._network, "it is of another network")
        except Invalid as error:
            remedy = "restore it, or delete it and give a recent checkpoint"
            raise Invalid(f"cannot use {self.path}: {error}; {remedy}") from None
        return anchor

    def advance(self, new: TrustAnchor, descends_from: Callable[[TrustAnchor], bool]) -> None:
        """Stores `new` unless the file is further on. Raises `Fork` if the two conflict."""
        make_directory(self.path.parent)
        with locked(self.path.with_suffix(".lock")):
            old = self.read()
            if old is None or self._replaces(new, old, descends_from):
                encoded = encode(new)
                write_file(self.path, _START + encoded + digest("anchor", encoded))

    def conflict(self, old: TrustAnchor) -> Fork:
        number = old.committee.number
        return Fork(f"the chain does not hold the remembered committee {number}; {self.remedy}")

    def _replaces(
        self, new: TrustAnchor, old: TrustAnchor, descends_from: Callable[[TrustAnchor], bool]
    ) -> bool:
        if old.committee.number > new.committee.number:
            return False
        if old.committee.number < new.committee.number:
            if not descends_from(old):
                raise self.conflict(old)
            return True
        if old.committee != new.committee:
            raise self.conflict(old)
        has_new_checkpoint = new.checkpoint not in (None, old.checkpoint)
        return (new.header.height, has_new_checkpoint) > (old.header.height, False)
