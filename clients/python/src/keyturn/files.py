"""Reads the JSON files that the command line writes, and writes files that survive a crash."""

import errno
import json
import os
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, TypeVar

from .errors import Invalid, require

T = TypeVar("T")

# A process that is paused may hold a lock for any time.
_LOCK_PATIENCE_S, _LOCK_PAUSE_S = 60, 0.002


def read_json(file: str | Path, what: str, convert: Callable[[Any], T]) -> T:
    """Raises `Invalid` with the file's name and the cause. `what` completes "it is not ..."."""
    try:
        text = Path(file).read_text("utf-8-sig")
    except OSError as error:
        raise Invalid(f"cannot read {file}: {error.strerror}") from error
    except UnicodeDecodeError as error:
        raise Invalid(f"{file} is not UTF-8 text") from error
    return parse_json(text, str(file), what, convert)


def parse_json(text: str, source: str, what: str, convert: Callable[[Any], T]) -> T:
    try:
        return convert(json.loads(text, object_pairs_hook=_once_each))
    except KeyError as error:
        raise Invalid(f"{source} is not {what}: it lacks the field {error}") from error
    except (Invalid, ValueError, TypeError, AttributeError, RecursionError) as error:
        raise Invalid(f"{source} is not {what}: {error}") from error


def require_only(fields: Any, *known: str) -> None:
    """Whoever wrote or read a further field may count on it."""
    for name in fields.keys() - known:
        raise Invalid(f"it has the unknown field {name!r:.40}")


def flag(fields: Any, name: str) -> bool:
    value = fields.get(name, False)
    require(type(value) is bool, f"{name} is not true or false")
    return bool(value)


def _once_each(fields: list[tuple[str, Any]]) -> dict[str, Any]:
    """Parsers differ on a repeated field, and would take one file for two networks."""
    require(len(dict(fields)) == len(fields), "a field appears twice")
    return dict(fields)


def write_file(
    file: Path, data: bytes | Iterable[bytes], *, replace: bool = True, mode: int = 0o600
) -> None:
    """Writes all of it or nothing, and returns once it is on disk."""
    handle, name = tempfile.mkstemp(dir=file.parent, prefix=f".{file.name}.", suffix=".tmp")
    try:
        with os.fdopen(handle, "wb") as temporary:
            temporary.writelines([data] if isinstance(data, bytes) else data)
            temporary.flush()
            Path(name).chmod(mode)
            os.fsync(handle)
        (os.replace if replace else os.link)(name, file)
    finally:
        Path(name).unlink(missing_ok=True)
    sync_directory(file.parent)


def write_document(file: str | Path, text: str, kind: str, what: str) -> None:
    """It replaces only a file of that `kind` or an empty one, so a wrong path destroys no key."""
    try:
        old = Path(file).read_bytes() if Path(file).is_file() else b""
        require(not old or kind.encode() in old, f"{file} is no {what}; name another file")
        write_file(Path(file), text.encode())
    except OSError as error:
        raise Invalid(f"cannot write {file}: {error.strerror}") from error


def make_directory(directory: Path) -> None:
    """Makes it and its missing parents, closed to other users, and syncs each new name."""
    if not directory.is_dir():
        make_directory(directory.parent)
        directory.mkdir(0o700, exist_ok=True)
        sync_directory(directory.parent)


@contextmanager
def locked(file: Path, *, waits: bool = True) -> Iterator[None]:
    """Holds an exclusive `flock` on the file, which is made if it is missing."""
    while True:
        with _flock(file, os.O_WRONLY | os.O_CREAT, waits) as handle:
            # If the holder before has removed the file, a later caller would not see this lock.
            if os.fstat(handle).st_nlink > 0:
                yield
                return


@contextmanager
def locked_here(path: Path) -> Iterator[None]:
    """Locks what may be read-only, against the processes of this machine."""
    with _flock(path, os.O_RDONLY):
        yield


@contextmanager
def _flock(path: Path, flags: int, waits: bool = True) -> Iterator[int]:
    if os.name != "posix":
        raise OSError(errno.ENOSYS, "this system has no flock")
    import fcntl

    handle = os.open(path, flags, 0o666)
    try:
        gives_up_at = time.monotonic() + _LOCK_PATIENCE_S
        while True:
            try:
                fcntl.flock(handle, fcntl.LOCK_EX | fcntl.LOCK_NB)
                break
            except BlockingIOError:
                if not waits or time.monotonic() >= gives_up_at:
                    raise OSError(errno.EBUSY, "another process keeps it locked") from None
                time.sleep(_LOCK_PAUSE_S)
        yield handle
    finally:
        # Closing would not release it if another thread has forked meanwhile.
        fcntl.flock(handle, fcntl.LOCK_UN)
        os.close(handle)


def sync_directory(directory: Path) -> None:
    if os.name == "posix":
        handle = os.open(directory, os.O_RDONLY)
        try:
            os.fsync(handle)
        finally:
            os.close(handle)
