"""Writes the directory that every machine of a run gets."""

import argparse
import csv
import ipaddress
import os
import random
import re
import shutil
import subprocess
from collections import Counter
from pathlib import Path
from typing import Any

from .plan import CERTIFICATE, HALT, KINDS, PASS, Plan, RunError, Wave

EPOCH_MS = 20_000
PRUNED_WINDOW_MS = 60_000
# The audit reads the whole chain through the witness's API.
WITNESS_API_MBIT_S = 100_000


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.formatter_class = argparse.ArgumentDefaultsHelpFormatter
    add = parser.add_argument
    add("--dir", type=Path, required=True, help="the run's directory, which must be new")
    add("--validators", type=Path, required=True, help="a file with one host a validator")
    add("--clients", type=Path, required=True, help="a file of the hosts that share the load")
    add("--judge", metavar="HOST", help="a further machine, which audits during the load")
    add("--by-region", action="store_true", help="the validators' hosts are listed by region")
    add("--programs", type=Path, default="target/release", help="has keyturn and keyturn-lab")
    add("--keyturn", type=Path, help="this build writes the genesis and runs, in place of that one")
    add("--link", action="store_true", help="link to the programs, so that runs share one copy")
    add("--tuning", default="", help="the validators' KEYTURN_TUNING")
    add("--protocol-version", type=int, help="that of the genesis, if not the build's newest")
    add("--closed", action="store_true", help="close the network, and serve TLS; needs openssl")
    add("--seed", type=int, help="fixes the weights and the traffic")
    rates = "payments a second, of all clients together; several follow one another"
    add("--rate", dest="rates", type=float, nargs="+", default=[3000], help=rates)
    add("--seconds", dest="lengths", type=int, nargs="+", default=[600], help="of each rate")
    add("--accounts", type=int, default=100_000, help="how many accounts pay and are paid")
    add("--suite", default="classical", help="the accounts' suite")
    add("--dated", action="store_true", help="use dated accounts")
    add("--bulk", type=int, default=1, help="payments a signature")
    add("--near", action="store_true", help="let clients choose near nodes")
    add("--gateways", type=int, default=0, help="pay through so many, on the clients' machines")
    add("--credit-transfers", action="store_true", help="the gateways' banks pay each other")
    add("--give-up", type=float, help="the seconds after which a payment that hears busy ends")
    add("--lead", type=int, default=12, help="the seconds that `run` gives a load to get ready")
    add("--drain", type=int, default=120, help="the seconds that receipts may take after the load")
    add("--block-ms", type=int, default=500, help="the time between blocks; an epoch lasts 20 s")
    add("--max-block-bytes", type=int, default=64 << 20, help="the most bytes of a block")
    add("--workers", type=int, default=1, help="each validator's threads for transfers")
    add("--uplink-mbit-s", type=int, help="tell the validators the rate of their links")
    add("--prune", action="store_true", help="all but one validator keep 60 s of signatures")
    add("--waves", type=int, default=8, help="how many waves go down")
    add("--first-wave", type=int, default=100, help="the second at which the first one does")
    add("--failures", nargs="+", choices=KINDS, default=KINDS, help="how waves go down, in turn")
    add("--down-for", type=int, default=40, help="the seconds for which each stays down")
    add("--wave-every", type=int, default=60, help="the seconds from one wave to the next")
    add("--halt", type=int, nargs=2, metavar=("AT", "FOR"), help="freeze two waves, in their place")
    add("--migrate-at", type=int, nargs="*", default=[180, 420], help="seconds of activations")
    add("--base-port", type=int, default=7600, help="the first of the run's ports")


def write(args: argparse.Namespace, script: Path) -> None:
    run, net = args.dir, args.dir / "net"
    validators, clients = args.validators.read_text().split(), args.clients.read_text().split()
    if args.credit_transfers:
        args.gateways = args.gateways or max(2, len(clients))
    check(args, validators, clients)
    seed = random.getrandbits(32) if args.seed is None else args.seed
    run.mkdir(parents=True)
    shutil.copy(script, run)
    shutil.copytree(
        script.with_name("apart"), run / "apart", ignore=shutil.ignore_patterns("*.pyc")
    )
    (run / "bin").mkdir()
    for program, given in (("keyturn", args.keyturn), ("keyturn-lab", None)):
        source = (given or args.programs / program).resolve(strict=True)
        if args.link:
            (run / "bin" / program).symlink_to(os.path.relpath(source, (run / "bin").resolve()))
        else:
            shutil.copy(source, run / "bin" / program)

    def call(program: str, *words: object) -> None:
        command = [str(word) for word in (run / "bin" / program, *words)]
        done = subprocess.run(command, capture_output=True, text=True, check=False)
        if done.returncode != 0:
            raise RunError(done.stderr.strip().removeprefix("error: "))

    cast, apart = run / "cast.csv", ("keyturn-lab", "bench", "apart")
    call(*apart, "cast", "--validators", len(validators), "--seed", seed, "--weights", cast)
    members = list(csv.DictReader(cast.read_text().splitlines()))
    regions = [member["region"] for member in members]
    if args.by_region:
        places = dict(
            zip(sorted(range(len(regions)), key=regions.__getitem__), validators, strict=True)
        )
        validators = [places[index] for index in range(len(regions))]
    (run / "hosts").write_text("\n".join(validators))
    window = PRUNED_WINDOW_MS // args.block_ms
    call(
        *("keyturn", "localnet", "init", "--dir", net, "--weights", cast),
        *("--hosts", run / "hosts", "--base-port", args.base_port, "--workers", args.workers),
        *("--block-ms", args.block_ms, "--epoch-blocks", EPOCH_MS // args.block_ms),
        *("--accounts", args.accounts, "--max-block-bytes", args.max_block_bytes),
        *("--window-blocks", window, "--signature-blocks", window) * args.prune,
        *("--protocol-version", args.protocol_version) * bool(args.protocol_version),
        *("--closed",) * args.closed,
    )
    call(*apart, "keys", "--dir", net)
    groups = [member["wave"] for member in members]
    chosen: dict[str, Any] = {name: getattr(args, name, None) for name in Plan.__annotations__}
    chosen |= {"seed": seed, "witness": groups.index(""), "waves": waves(args, groups)}
    chosen |= {"validators": validators, "clients": clients, "judge": args.judge or clients[0]}
    plan = Plan(**chosen)
    for gateway in range(plan.gateways):
        call("keyturn", "account", "new", net / f"bank{gateway}", *plan.account_options())
    if plan.closed:
        serve_tls(net, plan)
        call(
            *("keyturn", "pass", "new", "--as", net / "reader", "--days", 30, "--out", net / PASS),
            *("--network", net / "network.json"),
            *(word for each in range(len(validators)) for word in ("--node", plan.api(each))),
        )
    if args.uplink_mbit_s:
        for config in net.glob("node*/config.toml"):
            config.write_text(f"uplink_mbit_s = {args.uplink_mbit_s}\n{config.read_text()}")
    keep_everything(net / f"node{plan.witness}/config.toml")
    # Every home has the same snapshot of genesis, so the directory carries it once.
    shutil.copytree(net / "node0/data/snapshots", net / "snapshots")
    for snapshots in net.glob("node*/data/snapshots"):
        shutil.rmtree(snapshots)
    plan.write(run)
    counts = ", ".join(str(count) for _, count in sorted(Counter(regions).items()))
    print(f"Wrote {run}, with seed {seed}. The regions of {cast} have {counts} validators.")


def check(args: argparse.Namespace, validators: list[str], clients: list[str]) -> None:
    last_return = args.first_wave + (args.waves - 1) * args.wave_every + args.down_for
    hosts = [*set(validators), *clients, *filter(None, [args.judge])]
    if args.halt:
        last_return = sum(args.halt)
    for is_wrong, cause in [
        (not 0 < len(clients) <= len(validators), "list from one client to one a validator"),
        (len(set(hosts)) < len(hosts), "a client or the judge shares its host"),
        (0 < args.gateways < len(clients), "each client needs a gateway"),
        (args.gateways and (args.bulk > 1 or args.near), "gateways choose their bulks and nodes"),
        (args.credit_transfers and args.gateways < 2, "credit transfers need two gateways"),
        (len(args.lengths) != len(args.rates), "--seconds needs one number for each rate"),
        (args.block_ms <= 0, "--block-ms must be above 0"),
        (args.down_for >= args.wave_every, "a wave must be back before the next goes down"),
        (
            (args.waves or args.halt) and last_return >= sum(args.lengths),
            "the last wave would return too late",
        ),
    ]:
        if is_wrong:
            raise RunError(cause)


def waves(args: argparse.Namespace, groups: list[str]) -> list[Wave]:
    def wave(number: int) -> Wave:
        lap, group = divmod(number, len(set(groups) - {""}))
        members = [index for index, each in enumerate(groups) if each == str(group)]
        down_s = args.first_wave + number * args.wave_every
        # Shifting by one each time round gives each group every kind of failure.
        kind = args.failures[(number + lap) % len(args.failures)]
        return Wave(kind, members, down_s, down_s + args.down_for)

    if args.halt:
        frozen = [index for index, each in enumerate(groups) if each in ("0", "1")]
        return [Wave(HALT, frozen, args.halt[0], sum(args.halt))]
    return [wave(number) for number in range(args.waves)]


def serve_tls(net: Path, plan: Plan) -> None:
    """No client sends a pass to another machine in the clear. All nodes share one certificate."""
    names = ",".join(map(subject_name, sorted(set(plan.validators))))
    command = ["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256"]
    command += ["-nodes", "-subj", "/CN=node", "-addext", "basicConstraints=CA:FALSE"]
    command += ["-addext", f"subjectAltName={names}", "-keyout", "tls.key", "-out", CERTIFICATE]
    done = subprocess.run(command, cwd=net, capture_output=True, text=True, check=False)
    if done.returncode != 0:
        raise RunError(f"openssl made no certificate: {done.stderr.strip()}")
    for index in range(len(plan.validators)):
        config = net / f"node{index}/config.toml"
        for name in (CERTIFICATE, "tls.key"):
            shutil.copy(net / name, config.parent)
        settings = f'tls_certificate = "{CERTIFICATE}"\ntls_key = "tls.key"\n'
        config.write_text(settings + config.read_text())
    network = net / "network.json"
    network.write_text(network.read_text().replace('"http://', '"https://'))


def subject_name(host: str) -> str:
    try:
        return f"IP:{ipaddress.ip_address(host)}"
    except ValueError:
        return f"DNS:{host}"


def keep_everything(config: Path) -> None:
    kept = re.sub(r"(?m)^(signature_blocks|discard_last_copy) = .*\n", "", config.read_text())
    config.write_text(f"api_mbit_s = {WITNESS_API_MBIT_S}\n{kept}")
