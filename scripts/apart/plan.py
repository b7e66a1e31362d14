"""What every machine of a run knows."""

import json
from dataclasses import asdict, dataclass
from itertools import accumulate, pairwise
from pathlib import Path
from typing import Self

PLAN_FILE = "plan.json"
# Of all nodes of a closed network.
CERTIFICATE = "tls.pem"
# Its reader's, for all nodes.
PASS = "reader.pass"
CLEAN_STOP, KILL, POWER_LOSS = KINDS = ("clean stop", "kill", "silent power loss")
# Over a third of the weight is frozen, and later woken.
HALT = "halt"


class RunError(Exception):
    """A step cannot go on."""


@dataclass(frozen=True)
class Wave:
    """Its times are seconds since the load began."""

    kind: str
    validators: list[int]
    down_s: int
    started_s: int


@dataclass(frozen=True)
class Plan:
    validators: list[str]
    clients: list[str]
    # It audits the run, and leads the others through the step `run`.
    judge: str
    base_port: int
    # The validator that never goes down and prunes nothing.
    witness: int
    seed: int
    rates: list[float]
    # The seconds for which each rate lasts.
    lengths: list[int]
    accounts: int
    suite: str
    dated: bool
    bulk: int
    near: bool
    gateways: int
    # Whether each payment is a pacs.008, which another gateway's bank accepts.
    credit_transfers: bool
    # Whether the network is closed. Its nodes then serve TLS.
    closed: bool
    give_up: float | None
    # The validators' KEYTURN_TUNING.
    tuning: str
    # The seconds in which the clients derive their keys, before the load begins.
    lead: int
    # The seconds that a network which has fallen behind gets for its backlog.
    drain: int
    migrate_at: list[int]
    waves: list[Wave]

    @classmethod
    def read(cls, run: Path) -> Self:
        if not (run / PLAN_FILE).exists():
            raise RunError("use the copy of this script that `prepare` put in the run's directory")
        return cls.parse((run / PLAN_FILE).read_text())

    @classmethod
    def parse(cls, text: str) -> Self:
        fields = {"credit_transfers": False, "closed": False} | json.loads(text)
        return cls(**fields | {"waves": [Wave(**wave) for wave in fields["waves"]]})

    def write(self, run: Path) -> None:
        (run / PLAN_FILE).write_text(json.dumps(asdict(self)))

    def api(self, validator: int) -> str:
        scheme = "https" if self.closed else "http"
        return f"{scheme}://{self.validators[validator]}:{self.base_port + 2 * validator + 1}"

    def records_port(self, client: int) -> int:
        return self.base_port + 2 * len(self.validators) + client

    def gateway_address(self, gateway: int) -> str:
        return f"127.0.0.1:{self.records_port(len(self.clients)) + gateway}"

    @property
    def conductor_port(self) -> int:
        return self.records_port(len(self.clients)) + self.gateways

    @property
    def hosts(self) -> set[str]:
        return {*self.validators, *self.clients, self.judge}

    def gateways_of(self, client: int) -> range:
        return range(client, self.gateways, len(self.clients))

    @property
    def seconds(self) -> int:
        return sum(self.lengths)

    def step_spans(self) -> list[tuple[int, int]]:
        """The first second of each rate, and the one after its last."""
        return list(pairwise(accumulate(self.lengths, initial=0)))

    def pause_after(self, wave: Wave) -> int:
        """The second at which the next wave goes down, or the load ends."""
        later = (each.down_s for each in self.waves if each.down_s > wave.down_s)
        return min(later, default=self.seconds)

    def steps(self, share: float) -> list[str]:
        """The options of a load that sends this share of each rate."""
        rates = ",".join(str(rate * share) for rate in self.rates)
        return ["--rate", rates, "--seconds", ",".join(map(str, self.lengths))]

    def account_options(self) -> list[str]:
        return ["--suite", self.suite, *["--dated"] * self.dated]
