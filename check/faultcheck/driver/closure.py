"""Episodes that close the network under faults, and then bar callers that could read."""

import asyncio
import json
import shutil
from pathlib import Path

from ..program import keyturn
from ..record import now
from ..recorder.closing import await_rejoin
from ..recorder.iso20022 import SURNAME
from ..recorder.snoops import NEIGHBOUR, REMOVED_READER, REPLACED_KEYS, STRANGER
from ..recorder.tap import READER, Pass
from . import episodes
from .faults import Faults
from .governance import activate_under_faults, activation, insist, propose
from .storms import storm

# The callers' memos begin so, and nodes do keep those.
MEMO = "invoice "


async def close_the_network(f: Faults) -> None:
    """The readers come first, so that the recorder has its tokens when the network closes."""
    network = f.net.options
    for reader in (READER, REMOVED_READER):
        await keyturn("reader", "new", _folder(f, reader))
        listing = ("--add-reader", _folder(f, reader) / "reader.json")
        await activation(f, 0, await propose(f, f.net.nodes, *listing))
    accounts = {}
    for who in (NEIGHBOUR, REPLACED_KEYS):
        wallet = _folder(f, who)
        accounts[who] = (await keyturn("account", "new", wallet, "--suite", "hybrid"))["id"]
        await keyturn("account", "open", wallet, "--from", "test:986", "--amount", 1, *network)
    await await_rejoin(f.tap)
    f.tap.urls = await f.net.open_doors()
    passes = {
        who: Pass(await sign_a_pass(f, _folder(f, who)), accounts.get(who))
        for who in (READER, REMOVED_READER, NEIGHBOUR, REPLACED_KEYS)
    }
    f.tap.passes, f.tap.as_reader = passes, ("--as", _folder(f, READER))
    await f.back_up(f.net.nodes)
    await await_rejoin(f.tap)
    began, proposal = now(), await propose(f, f.net.nodes, "--close")
    await activate_under_faults(f, 0, episodes.STALLS)
    _report(f, [STRANGER, NEIGHBOUR], began, await activation(f, 0, proposal))


async def sign_a_pass(f: Faults, signer: Path) -> str:
    """It names every node."""
    file = f.net.directory / f"{signer.name}.pass"
    nodes = [word for url in f.tap.urls for word in ("--node", url)]
    await keyturn("pass", "new", "--as", signer, *nodes, "--out", file, *f.net.options)
    return str(json.loads(file.read_text())["pass"])


async def disks_from_before_the_closing(f: Faults) -> None:
    """These nodes start from a network that was still open."""
    async with f.down("old_disk", f.pick(f.spare), newest=True):
        await f.blocks(episodes.BLOCKS)


async def bar_old_keys(f: Faults) -> None:
    """A reader is removed, and an account leaves its keys in a storm. Both keep their tokens."""
    began, listing = now(), _folder(f, REMOVED_READER) / "reader.json"
    proposal = await propose(f, f.net.nodes, "--remove-reader", listing)
    _report(f, [REMOVED_READER], began, await activation(f, 0, proposal))
    wallet = shutil.copytree(_folder(f, REPLACED_KEYS), _folder(f, "new keys"))
    rekey = ("account", "rekey", wallet, *f.net.options)
    keys = (await insist(*rekey, "--suite", "lattice", "--prepare"))["keys"]
    await asyncio.gather(storm(f), insist(*rekey, "--keys", keys))
    await await_rejoin(f.tap)
    shown = await insist("account", "show", wallet, *f.net.options)
    _report(f, [REPLACED_KEYS], began, shown["height"])
    await f.blocks(2 * episodes.BLOCKS)


async def search_for_names(f: Faults) -> None:
    """Reads every node's files and log, and the object store. The memos show that it finds text."""
    began, homes = now(), [*map(f.net.home, f.net.nodes)]
    paths = [*homes, *(f.net.directory / f"logs/{home.name}.log" for home in homes)]
    objects = dict(f.net.store.objects)
    found = {
        name: await _files_with(text, paths) + [k for k in objects if text.encode() in objects[k]]
        for name, text in (("names", SURNAME), ("memos", MEMO))
    }
    f.tap.report(0, "search", {}, began, found)


async def _files_with(text: str, paths: list[Path]) -> list[str]:
    """Nodes remove files meanwhile, so its status says nothing."""
    command = ("grep", "--recursive", "--files-with-matches", "--no-messages", "-F", text, *paths)
    process = await asyncio.create_subprocess_exec(
        *map(str, command), stdout=asyncio.subprocess.PIPE
    )
    return (await process.communicate())[0].decode().splitlines()


def _folder(f: Faults, who: str) -> Path:
    return f.net.directory / who.replace(" ", "-")


def _report(f: Faults, callers: list[str], began: float, height: int) -> None:
    for who in callers:
        f.tap.report(0, "barred", {"who": who}, began, {"height": height})
