"""The whole run: episodes in three eras, and faults at each change."""

from ..program import say
from ..record import now
from ..recorder.closing import await_rejoin
from . import archive, changes, closure, episodes
from .episodes import Episode
from .faults import Faults
from .follower import follow_payments
from .forger import Forger
from .prehistory import Prehistory
from .standby import power_cut_with_signers, signer_failover, unstored_votes
from .storms import storm
from .treasury import treasury

# What ends each era's episodes.
CHANGES: list[list[Episode]] = [
    [archive.damaged_store, changes.to_hybrid],
    [changes.freeze_and_thaw, changes.to_lattice],
    [
        treasury,
        unstored_votes,
        changes.miss_the_window,
        archive.failing_store,
        archive.restart_without_the_store,
    ],
]

OPENINGS: list[Episode] = [
    changes.outlast_a_window,
    changes.switch_short_handed,
    changes.late_repeats,
]

CLOSING: list[Episode] = [
    closure.close_the_network,
    closure.disks_from_before_the_closing,
    closure.bar_old_keys,
    episodes.replaced_machines,
    changes.credit_transfers,
]


async def play(
    f: Faults, forger: Forger, rounds: int, closes_first: bool, past: Prehistory | None
) -> None:
    """Plays each episode `rounds` times. With three rounds, each comes once in every era."""
    await f.back_up(f.net.nodes)
    await await_rejoin(f.tap)
    openings = [changes.upgrade, *OPENINGS, past.come_back_to_it] if past else OPENINGS
    for opening in openings + [changes.to_version_7, *CLOSING] * closes_first:
        await _play(f, opening)
    if rounds:
        await _play_the_eras(f, forger, rounds, closes_first)
    else:
        f.tap.report(0, "no_migrations", {}, now(), {})
    await closure.search_for_names(f)


async def _play_the_eras(f: Faults, forger: Forger, rounds: int, is_closed: bool) -> None:
    playable = [*episodes.FAULTS, *episodes.TASKS, follow_payments, signer_failover]
    playable += episodes.NEED_DISKS if f.net.hosts.disks else []
    shuffled = f.random.sample(playable, len(playable))
    for era, endings in enumerate(CHANGES):
        await f.back_up(f.net.nodes)
        await await_rejoin(f.tap)
        for turn in range(rounds):
            for episode in [*shuffled[(era + turn) % 3 :: 3], storm]:
                await _play(f, episode)
        for ending in endings:
            await _play(f, ending)
    if f.net.hosts.disks:
        await _play(f, power_cut_with_signers)
    if not is_closed:
        # This comes late, so that version 6 has all three eras.
        await _play(f, changes.to_version_7)
    await _play(f, storm)
    if f.net.prunes(f.net.archivers[0]):
        # By now the store has the nodes' only copy, so they must mend it from another node.
        await _play(f, archive.damaged_store)
    await _play(f, archive.inspect_the_store)
    for episode in [forger.tempt] + CLOSING * (not is_closed):
        await _play(f, episode)


async def _play(f: Faults, episode: Episode) -> None:
    say(episode.__name__.strip("_").replace("_", " "))
    # How much an episode draws can depend on timing, which must not change the next one.
    next_seed = f.random.random()
    await episode(f)
    f.random.seed(next_seed)
    await f.recover()
