"""A client's machine: its share of the load, and its gateways. The first also is the operators."""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from . import samples
from .machine import Machine, fetch, wait_until


def start(machine: Machine) -> None:
    plan = machine.plan
    with ThreadPoolExecutor() as pool:
        list(pool.map(machine.await_voting, range(len(plan.validators))))
        if plan.credit_transfers and machine.index == 0:
            for ready in (f"{plan.api(each)}/readyz" for each in range(len(plan.validators))):
                wait_until(ready, partial(fetch, ready, machine.certificate))
            machine.call("issuer", "keyturn", "localnet", "issuer", "--dir", machine.net)
        list(pool.map(partial(start_gateway, machine), plan.gateways_of(machine.index)))
    if machine.index == 0:
        step = ("bench", "apart", "open", "--dir", machine.net)
        machine.call("open", "keyturn-lab", *step, *plan.account_options())


def start_gateway(machine: Machine, number: int) -> None:
    bank, half_a_balance = f"bank{number}", 500_000_000
    shutil.copytree(machine.net / bank, machine.data / bank)
    funds = ("--from", f"test:{number}", "--amount", half_a_balance)
    machine.call(f"open-{bank}", "keyturn", "account", "open", bank, *funds)
    if machine.plan.credit_transfers:
        enrol(machine, bank, f"B{number:03}DEFF")
    door = ("--listen", machine.plan.gateway_address(number), "--token-file", f"token{number}")
    machine.spawn(f"gateway{number}", "keyturn", "gateway", "--from", bank, *door)


def enrol(machine: Machine, bank: str, agent: str) -> None:
    """Gives it a message key and an agent. The first client's machine names the issuer."""
    machine.call(f"key-{bank}", "keyturn", "member", "key", "--from", bank)
    add = ("member", "add", bank, "--agent", agent, "--from", "test:0")
    wait_until("the issuer", lambda: machine.spawn(f"add-{bank}", "keyturn", *add).wait() == 0)
    machine.call(f"start-{bank}", "keyturn", "member", "start", "--from", "test:0")


def play(machine: Machine, at: int) -> None:
    plan = machine.plan
    running = {"load": machine.spawn("load", "keyturn", "load", *load_options(machine, at))}
    if machine.index == 0:
        lead = round(at - time.time())
        times = [lead + second for second in plan.migrate_at]
        step = ("bench", "apart", "operate", "--dir", machine.net, "--seconds", lead + plan.seconds)
        migrations = ["--migrate-at", *times] if times else []
        running["operate"] = machine.spawn("operate", "keyturn-lab", *step, *migrations)
    gateways = plan.gateways_of(machine.index)
    with ThreadPoolExecutor(len(gateways) + 1) as pool:
        sampling = pool.map(partial(samples.record_gateway, machine, at), gateways)
        samples.record(machine, at, "load", None)
        list(sampling)
    for name, process in running.items():
        machine.finish(name, process)


def load_options(machine: Machine, at: int) -> list[object]:
    plan, clients = machine.plan, len(machine.plan.clients)
    options: list[object] = ["--start-at", at, "--history", "history", "--timeout", plan.drain]
    options += ["--opened", "--accounts", plan.accounts, *plan.account_options()]
    options += ["--give-up", plan.give_up] * (plan.give_up is not None)
    if plan.gateways:
        for number in plan.gateways_of(machine.index):
            options += ["--gateway", f"http://{plan.gateway_address(number)}"]
            options += ["--token-file", f"token{number}"]
        options += ["--credit-transfers", "--all-banks"] * plan.credit_transfers
        return [*options, *plan.steps(1 / clients), "--seed", plan.seed + machine.index]
    # All draw the same rows, and each sends those of its own entry nodes.
    entries = ",".join(map(str, range(machine.index, len(plan.validators), clients)))
    options += [*plan.steps(1), "--seed", plan.seed, "--entries", entries]
    return [*options, "--bulk", plan.bulk, *["--near"] * plan.near]
