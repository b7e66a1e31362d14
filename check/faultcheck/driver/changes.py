"""The changes of a run: two migrations, a protocol version, a freeze, and a late-key window."""

import asyncio
import json
import shutil
from pathlib import Path

from keyturn.keys import Keys

from ..program import Stuck, attempt, keyturn, say, until
from ..record import REJOIN_LIMIT_S, now
from ..recorder.closing import await_rejoin
from ..recorder.iso20022 import CURRENCY
from . import episodes
from .episodes import Episode
from .faults import Faults
from .governance import activate_under_faults, activation, await_pending, insist, propose, register
from .network import DIRECTORY, EPOCH_BLOCKS
from .storms import storm
from .treasury import restored_wallet

LATE_STORIES = 40
CREDIT_TRANSFERS = 16
ISSUER = "test:987"


async def upgrade(f: Faults) -> None:
    """The nodes leave an earlier release one by one, and each mix of the two meets faults.

    As many as can be spared then go back together, are needed for a quorum, and upgrade again.
    """
    [release] = {*f.net.outdated.values()}
    for first in range(0, len(f.net.nodes), f.spare):
        for episode in (storm, episodes.power_cut, f.random.choice(episodes.STALLS)):
            await episode(f)
            await f.recover()
        wave = f.net.nodes[first : first + f.spare]
        for node in wave:
            await _change_release(f, f.random.choice(["stop", "kill"]), [node], None)
        # Only a clean stop leaves a signing record that the earlier release reads.
        await _change_release(f, "stop", wave, release)
        async with f.down("kill", f.random.sample(f.others(wave), f.spare)):
            await f.blocks(episodes.BLOCKS)
        await f.recover()
        await _change_release(f, f.random.choice(["stop", "kill"]), wave, None)


async def _change_release(f: Faults, kind: str, nodes: list[int], release: Path | None) -> None:
    say(f"  {nodes} {'go back' if release else 'upgrade'}")
    async with f.down(kind, nodes):
        for node in nodes:
            await f.net.put_on(node, release)
        await f.blocks(2)
    await f.recover()
    # Release 0.4.1 does not name itself.
    unnamed = {node for node in f.net.nodes if "release" not in f.tap.statuses[node]}
    if unnamed != f.net.outdated.keys():
        raise Stuck(f"nodes {sorted(unnamed)} run the earlier release, not {[*f.net.outdated]}")


async def to_hybrid(f: Faults) -> None:
    """First too few register. Then just enough do, and the rest only after the activation."""
    last, *late = f.random.sample(f.net.nodes, f.spare + 1)
    async with f.noted("unkeyed", late):
        await register(f, f.others([last, *late]))
        async with f.noted("unready", [last, *late]):
            await propose(f, f.net.nodes, "--suite", "hybrid", "--min-ready", "0.67")
            first = await await_pending(f, last, "postponed")
            await await_pending(f, last, "postponed", after=first)
        await register(f, [last])
        await activate_under_faults(f, last, episodes.STALLS)
        await until(lambda: all(f.tap.statuses[n].get("caught_up") for n in late), 60, "catch-up")
        await register(f, late)
        await await_rejoin(f.tap)


async def to_lattice(f: Faults) -> None:
    """A dead node postpones it, since nine tenths of the weight must be ready."""
    dead = f.pick(f.spare)
    alive = f.others(dead)
    async with f.down("kill", dead):
        await propose(f, alive, "--suite", "lattice")
        await await_pending(f, alive[0], "postponed")
    await activate_under_faults(f, alive[0], episodes.FAULTS)


async def to_version_7(f: Faults) -> None:
    """The banks turn to credit transfers while a window passes, so that no node recalls the invoice."""
    async with restored_wallet(f):
        raised = await _raise_the_version(f, 7)
        await await_rejoin(f.tap)
        if f.tap.has_banks:
            await _start_the_register(f)
            await credit_transfers(f, episodes.repeated_kills, episodes.split_with_no_quorum)
        await f.blocks(raised + f.tap.genesis.window_blocks + 1 - f.tap.height)
        await await_rejoin(f.tap)


async def _start_the_register(f: Faults) -> None:
    asset = ("--asset", CURRENCY, "--decimals", 2, "--issuer", ISSUER, *f.net.options)
    await activation(f, 0, await propose(f, f.net.nodes, *asset))
    await insist("member", "import", f.net.directory / DIRECTORY, "--from", ISSUER, *f.net.options)
    await insist("member", "start", "--from", ISSUER, *f.net.options)
    f.net.has_register = True


async def credit_transfers(f: Faults, *faults: Episode) -> None:
    """Each fault comes while the banks have some open."""
    for fault in (*faults, episodes.power_cut):
        await _await_credit_transfers(f)
        await fault(f)
        await await_rejoin(f.tap)
    await _await_credit_transfers(f)


async def _await_credit_transfers(f: Faults) -> None:
    goal = f.tap.credit_transfers + CREDIT_TRANSFERS * f.tap.has_banks
    await until(lambda: f.tap.credit_transfers >= goal, 2 * REJOIN_LIMIT_S, "credit transfers")


async def outlast_a_window(f: Faults) -> None:
    await f.blocks(f.tap.genesis.window_blocks + 1)


async def switch_short_handed(f: Faults) -> None:
    """A bare quorum reports ready and accepts, while the rest are dead."""
    dead = f.pick(f.spare)
    alive = f.others(dead)
    async with f.down("kill", dead):
        change = ("--max-accounts", 2_000_000, "--min-ready", "0.67")
        await activation(f, alive[0], await propose(f, alive, *change))


async def late_repeats(f: Faults) -> None:
    """Nodes die, and lose their disks, while payments return that the chain no longer holds."""
    for episode in (episodes.repeated_kills, episodes.replaced_machines, episodes.blackout):
        await _late_stories(f)
        await episode(f)
        await await_rejoin(f.tap)
    await _late_stories(f)


async def _late_stories(f: Faults) -> None:
    goal = f.tap.late_stories + LATE_STORIES
    await until(lambda: f.tap.late_stories >= goal, REJOIN_LIMIT_S, "late repeats")


async def _raise_the_version(f: Faults, version: int) -> int:
    """The operators approve it during a storm, and try again whatever fails. Returns its height."""
    first, *rest = (f.net.home_options([node]) for node in f.net.nodes)
    made = await keyturn("schedule", "propose", *first, "--protocol-version", version)
    approve = ("schedule", "approve", "--proposal", made["proposal"])
    await asyncio.gather(storm(f), *(insist(*approve, *home) for home in rest))
    await await_rejoin(f.tap)
    await f.blocks(3)
    await activate_under_faults(f, f.random.choice(f.net.nodes), episodes.STALLS)
    return await activation(f, 0, made["proposal"])


async def freeze_and_thaw(f: Faults) -> None:
    """The recorder holds the keys of the frozen accounts, as a forger would, and goes on paying."""
    wallet, network = f.net.directory / "owner", ("--network", f.net.directory / "network.json")
    await keyturn("account", "new", wallet, "--suite", "classical")
    await keyturn(
        "account", "open", wallet / "account.json", "--from", "test:993", "--amount", 100, *network
    )
    for rule in ("frozen", "open"):
        began, proposal = now(), await propose(f, f.net.nodes, "--classical-accounts", rule)
        if rule == "frozen":
            await activate_under_faults(f, 0, episodes.STALLS)
        height = await activation(f, 0, proposal)
        f.tap.report(0, "classical", {"rule": rule}, began, {"height": height})
        await await_rejoin(f.tap)
        if rule == "frozen":
            await _win_back(f, wallet)


async def _win_back(f: Faults, wallet: Path) -> None:
    """A thief has a copy of the frozen wallet. Only the owner's new keys are granted."""
    thief = shutil.copytree(wallet, wallet.with_name("thief"))
    network, began = ("--network", f.net.directory / "network.json"), now()
    row, grants = await keyturn("account", "replace", wallet, *network), wallet / "grants.csv"
    grants.write_text("holder,old_keys,new_keys\n{holder},{old_keys},{new_keys}\n".format(**row))
    await activation(f, 0, await propose(f, f.net.nodes, "--grant-keys", grants))
    await await_rejoin(f.tap)
    pay = ("transfer", "--to", "test:993", "--amount", 1, "--again", "--from")
    steps = {
        "thief's rekey": ("account", "rekey", "--without-backup", thief, "--suite", "lattice"),
        "claim": ("account", "claim", wallet, "--grant-keys", grants),
        "thief's payment": (*pay, thief),
        "payment": (*pay, wallet),
        "step down": ("account", "rekey", "--without-backup", wallet, "--suite", "classical"),
    }
    answers = {name: await attempt(*step, *network) for name, step in steps.items()}
    f.tap.report(0, "grant", {}, began, answers)


async def miss_the_window(f: Faults) -> None:
    """A laggard's old keys try to take its seat after the window. Then it returns by a grant."""
    [laggard] = f.pick(1)
    prompt, home = f.others([laggard]), f.net.home_options([laggard])
    # A closed network gives it only headers once the window has ended, so it asks another node.
    asked, progress = (prompt[0], "headers") if f.tap.passes else (laggard, "height")
    home += ["--node", f.tap.urls[asked]] * (asked != laggard)
    async with f.noted("unkeyed", [laggard]):
        await register(f, prompt, "ml-dsa-87")
        change = ("--suite", "ml-dsa-65+ml-dsa-87", "--late-key-epochs", 1, "--min-ready", "0.67")
        closes = await activation(f, prompt[0], await propose(f, prompt, *change)) + EPOCH_BLOCKS
        await until(
            lambda: f.tap.statuses[laggard].get(progress, 0) >= closes,
            REJOIN_LIMIT_S,
            "the window to close",
        )
        began, late = now(), ("key", "register", *home, "--scheme", "ml-dsa-87", "--timeout", 5)
        answer = await attempt(*late)
        await f.blocks(2 * EPOCH_BLOCKS)
        args = {"closes": closes, "watched_until": f.tap.height}
        f.tap.report(laggard, "late_key", args, began, answer)

        new, grants = f.net.directory / "replacement.json", f.net.directory / "grants.csv"
        await keyturn("key", "replace", *home, "--out", new)
        fingerprint = Keys.from_json(json.loads(new.read_text())["keys"]).fingerprint
        grants.write_text(f"holder,old_keys,new_keys\n{laggard},,{fingerprint.hex()}\n")
        await activation(
            f, asked, await propose(f, prompt, "--grant-keys", grants, "--min-ready", "0.67")
        )
        await keyturn("key", "claim", *home, "--grant-keys", grants)
        await await_rejoin(f.tap)
