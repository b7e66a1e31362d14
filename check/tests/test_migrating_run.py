"""The whole run has no gateways, and the short one no migration. This one has both."""

from faultcheck.driver import changes, scenario
from faultcheck.judge.facts import Facts
from faultcheck.record import Record
from faultcheck.recorder.closing import await_rejoin


async def migrate(faults, _forger, _rounds):
    await faults.back_up(faults.net.nodes)
    await await_rejoin(faults.tap)
    for step in (*scenario.OPENINGS, changes.to_hybrid, changes.to_version_7, changes.to_lattice):
        await scenario._play(faults, step)


def test_every_rule_holds_for_gateways_through_a_migration_the_raise_and_one_on_7(run, monkeypatch):
    """The fixture fails unless every rule holds."""
    monkeypatch.setattr(scenario, "play", migrate)
    schedule = Facts(Record.load(run("--rounds", "0", "--gateway-rate", "3"))).schedule
    assert [schedule.committee(height).version for height, _ in schedule.eras()] == [6, 6, 7]
