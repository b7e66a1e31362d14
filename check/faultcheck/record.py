"""The files of a run: all that passes from the recorder and the driver to the judge."""

import json
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Self, TextIO

from keyturn.genesis import Genesis
from keyturn.owners import Identity, Owner, owner_from_json

EXCHANGES = "exchanges.jsonl"
CALLS = "calls.jsonl"
TIMELINE = "timeline.jsonl"
ACCOUNTS = "accounts.json"
GENESIS = "genesis.json"
WALLETS = "wallets"
# Empty, and written last: without its closing reads, a sound record fails most rules.
FINISHED = "finished"

# The layout of archives and of a node's files.
PREAMBLE_BYTES = 50
FRAME_HEAD_BYTES = 20

# The docs bound neither time. These are far above what a busy machine needs.
COMMIT_LIMIT_S = 30.0
REJOIN_LIMIT_S = 60.0
# A node is documented to notice within 2 s and two block times that it is cut off.
NOTICE_S = 4.0
# Between the clocks of separate machines.
CLOCK_SKEW_S = 0.3

# Only a timed run is held to these, since they need a release build and spare cores.
RESUME_LIMIT_S = 10.0
STOP_LIMIT_S = 1.0
TAKEOVER_LIMIT_S = 5.0

# How long an outside tool may take to inject or undo a fault, unless its timeline says.
DEFAULT_MARGIN_S = 2.0

LOST_DISKS = frozenset({"old_disk", "empty_disk", "wiped_data", "damaged_disk", "torn_disk"})
FAILED_WRITES = frozenset({"full_disk", "failed_disk"})
RESTARTS = LOST_DISKS | FAILED_WRITES | {"kill", "stop", "power_loss"}
KEY_FAULTS = frozenset({"missing_key", "unkeyed", "unready", "rotation", "twin", "standby"})
STORE_FAULTS = frozenset({"failed_store", "slow_store", "damaged_store"})
OTHER_FAULTS = frozenset({"pause", "partition", "muted", "held_back", "damaged_body"})
KINDS = RESTARTS | KEY_FAULTS | STORE_FAULTS | OTHER_FAULTS

_CLOCK_ORIGIN = time.time() - time.monotonic()


def now() -> float:
    """Seconds since 1970, on a clock that never steps."""
    return _CLOCK_ORIGIN + time.monotonic()


@dataclass(frozen=True)
class Exchange:
    """One request and what came of it. With no answer, `status` is 0 and `failure` says why."""

    node: int
    route: str
    args: dict[str, Any]
    sent: float
    done: float
    status: int
    answer: Any
    failure: str | None = None
    closing: bool = False

    @property
    def ok(self) -> bool:
        return self.status == 200

    def __str__(self) -> str:
        return f"node {self.node}, {self.route} {str(self.args)[:100]} sent at {self.sent:.3f}"


@dataclass(frozen=True)
class Fault:
    """It may hold from `start` to `end`, and surely does from `sure_from` to `sure_until`."""

    kind: str
    start: float
    sure_from: float
    sure_until: float
    end: float
    nodes: list[int] = field(default_factory=list)
    sides: list[list[int]] = field(default_factory=list)

    def __post_init__(self) -> None:
        if self.kind not in KINDS:
            raise ValueError(f"the fault {self.kind!r} is none of {', '.join(sorted(KINDS))}")
        if not self.start <= self.sure_from <= self.sure_until <= self.end:
            raise ValueError(f"the times of a {self.kind} fault are out of order")
        if not (self.sides if self.kind == "partition" else self.nodes):
            raise ValueError(f"a {self.kind} fault names no node")

    @classmethod
    def parse(cls, fields: dict[str, Any]) -> Self:
        start, end = fields["start"], fields["end"]
        middle = (start + end) / 2
        sure = {
            "sure_from": min(start + DEFAULT_MARGIN_S, middle),
            "sure_until": max(end - DEFAULT_MARGIN_S, middle),
        }
        return cls(**sure | fields)

    def __str__(self) -> str:
        return f"{self.kind} of {self.sides or self.nodes} from {self.start:.3f} to {self.end:.3f}"


@dataclass(frozen=True)
class Record:
    genesis: Genesis
    accounts: dict[bytes, Owner]
    exchanges: list[Exchange]
    faults: list[Fault]
    calls: list[Exchange] = field(default_factory=list)
    """With gateways, and what befell those. Here `node` is the number of a gateway."""

    @classmethod
    def load(cls, directory: Path, timeline: Path | None = None) -> Self:
        if directory.is_dir() and not (directory / FINISHED).exists():
            raise ValueError(
                f"the record in {directory} is unfinished: it has no file {FINISHED!r}. "
                "Wait for its recorder to exit, or record again if that was cut short"
            )
        listed = json.loads((directory / ACCOUNTS).read_text())
        calls = _read_lines(directory / CALLS) if (directory / CALLS).exists() else ()
        return cls(
            Genesis.load(directory / GENESIS),
            dict(map(_account, listed)),
            [Exchange(**fields) for fields in _read_lines(directory / EXCHANGES)],
            [Fault.parse(fields) for fields in _read_lines(timeline or directory / TIMELINE)],
            [Exchange(**fields) for fields in calls],
        )


def _account(listed: Any) -> tuple[bytes, Owner]:
    is_dated = "dated" in listed
    owner = owner_from_json(listed["dated"] if is_dated else listed)
    return Identity(owner, is_dated).account, owner


def write_accounts(directory: Path, accounts: dict[bytes, Owner]) -> None:
    listed = [
        owner.to_json() if account == owner.account_id else {"dated": owner.to_json()}
        for account, owner in accounts.items()
    ]
    (directory / ACCOUNTS).write_text(json.dumps(listed))


def write_line(file: TextIO, item: Exchange | Fault) -> None:
    print(json.dumps(vars(item), separators=(",", ":")), file=file, flush=True)


def _read_lines(path: Path) -> Iterator[dict[str, Any]]:
    with path.open(encoding="utf-8") as file:
        yield from (json.loads(line) for line in file if line.strip())
