from faultcheck.judge.facts import Facts
from faultcheck.record import Record


def test_every_rule_holds_through_a_migration_on_version_5_the_raise_and_one_on_6(run):
    """The fixture fails unless every rule holds."""
    facts = Facts(Record.load(run("--from-version", "5", "--rounds", "0", "--gateway-rate", "3")))
    eras = facts.schedule.eras()
    assert [facts.schedule.committee(height).version for height, _ in eras] == [5, 5, 6]
