"""Brings the clients' records to the judge, which holds them against the chain."""

import json
import shutil
import socket
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict
from functools import partial
from itertools import accumulate
from pathlib import Path

from .machine import PATIENCE_S, Machine, Role, wait_until
from .plan import Plan
from .samples import PERIOD_S

# The longest return of a wave for which the verdict has a p99 of just that time.
LONGEST_RETURN_S = 40


def take_part(machine: Machine) -> None:
    """A judge that is no client may begin with the load, and then audits the chain as it grows."""
    if machine.host == machine.plan.judge:
        give_verdict(machine)
    elif machine.role is Role.CLIENT:
        hand_over(machine)


def give_verdict(machine: Machine) -> None:
    plan = machine.plan
    plan.write(machine.results)
    records = [machine.data / f"record{client}" for client in range(len(plan.clients))]
    for record in records:
        record.unlink(missing_ok=True)
    waves = [asdict(wave) | {"voting_s": wave.started_s} for wave in plan.waves]
    (machine.data / "waves.json").write_text(json.dumps(waves))
    stretches = plan.lengths if len(plan.rates) > 1 else [PERIOD_S] * (plan.seconds // PERIOD_S)
    judging = machine.spawn(
        *("verdict", "keyturn-lab", "bench", "apart", "judge", "--follow"),
        *("--genesis", machine.net / "genesis.json"),
        *("--node", ",".join(map(plan.api, range(len(plan.validators))))),
        *("--closed", machine.net) * plan.closed,
        *("--plot", machine.results / "waits.svg", "--waves", "waves.json"),
        *("--stretches", ",".join(map(str, accumulate(stretches, initial=0)))),
        *(word for start, end in sorted(spans(plan)) for word in ("--spans", f"{start}-{end}")),
        *(word for record in records for word in ("--packed", record)),
    )
    with ThreadPoolExecutor(len(records)) as pool:
        list(pool.map(partial(collect, machine), range(len(records)), records))
    machine.finish("verdict", judging)


def spans(plan: Plan) -> set[tuple[int, int]]:
    """The seconds of which a report may want the figures. Only it knows when each wave was back."""
    wanted = set(plan.step_spans()) if len(plan.rates) > 1 else set()
    for wave in plan.waves:
        start, end = wave.started_s, plan.pause_after(wave)
        ends = range(start + PERIOD_S, min(end, start + LONGEST_RETURN_S + 1), PERIOD_S)
        wanted |= {(wave.down_s, start), *((start, each) for each in (*ends, end))}
    return {(start, end) for start, end in wanted if start < end}


def pack(machine: Machine) -> Path:
    record = (machine.results / "load.json", "history", "--out", "packed")
    machine.call("pack", "keyturn-lab", "bench", "apart", "pack", *record)
    return machine.data / "packed"


def hand_over(machine: Machine) -> None:
    """Sends its record to the first caller. It reads nothing."""
    with (
        pack(machine).open("rb") as record,
        socket.create_server(("", machine.plan.records_port(machine.index))) as server,
    ):
        server.settimeout(PATIENCE_S)
        with server.accept()[0] as link:
            link.sendfile(record)


def collect(machine: Machine, client: int, record: Path) -> None:
    """The file `record` appears only once it is whole."""
    plan, coming = machine.plan, record.with_suffix(".part")
    if plan.clients[client] == machine.host:
        pack(machine).rename(record)
        return
    address = (plan.clients[client], plan.records_port(client))

    def download() -> bool:
        try:
            link = socket.create_connection(address, PATIENCE_S)
        except ConnectionRefusedError:
            return False
        with link, link.makefile("rb") as stream, coming.open("wb") as file:
            shutil.copyfileobj(stream, file, 1 << 20)
        return True

    patience = plan.lead + plan.seconds + plan.drain + PATIENCE_S
    wait_until(f"the record of {address[0]}", download, patience)
    coming.rename(record)
