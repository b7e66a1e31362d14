"""Brings the clients' records to the first client, which holds them against the chain."""

import json
import shutil
import socket
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict
from functools import partial
from itertools import accumulate
from pathlib import Path

from .machine import PATIENCE_S, Machine, wait_until
from .samples import PERIOD_S


def take_part(machine: Machine) -> None:
    if machine.index > 0:
        return hand_over(machine)
    plan = machine.plan
    with ThreadPoolExecutor() as pool:
        records = list(pool.map(partial(collect, machine), range(1, len(plan.clients))))
    records.append((machine.results / "load.json", machine.data / "history"))
    waves = [asdict(wave) | {"voting_s": wave.started_s} for wave in plan.waves]
    (machine.data / "waves.json").write_text(json.dumps(waves))
    stretches = plan.lengths if len(plan.rates) > 1 else [PERIOD_S] * (plan.seconds // PERIOD_S)
    machine.call(
        *("verdict", "keyturn-lab", "bench", "apart", "judge"),
        *("--genesis", machine.net / "genesis.json", "--node", plan.api(plan.witness)),
        *("--plot", machine.results / "waits.svg", "--waves", "waves.json"),
        *("--stretches", ",".join(map(str, accumulate(stretches, initial=0)))),
        *(word for record in records for word in ("--load", *record)),
    )


def hand_over(machine: Machine) -> None:
    """Sends the first caller its load's summary on one line, and then the rows. It reads nothing."""
    summary = json.dumps(json.loads((machine.results / "load.json").read_text()))
    with (
        (machine.data / "history").open("rb") as history,
        socket.create_server(("", machine.plan.records_port(machine.index))) as server,
    ):
        server.settimeout(PATIENCE_S)
        with server.accept()[0] as link:
            link.sendall(f"{summary}\n".encode())
            link.sendfile(history)


def collect(machine: Machine, client: int) -> tuple[Path, Path]:
    address = (machine.plan.clients[client], machine.plan.records_port(client))
    summary, history = machine.data / f"summary{client}", machine.data / f"history{client}"

    def download() -> bool:
        try:
            link = socket.create_connection(address, PATIENCE_S)
        except ConnectionRefusedError:
            return False
        with link, link.makefile("rb") as stream, history.open("wb") as rows:
            summary.write_bytes(stream.readline())
            shutil.copyfileobj(stream, rows)
        return True

    wait_until(f"the record of {address[0]}", download)
    return summary, history
