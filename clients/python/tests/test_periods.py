"""Where a statement's period starts and ends, and whether it is over."""

import struct
import time
from datetime import UTC, date, datetime, timedelta
from io import BytesIO
from random import Random
from unittest.mock import Mock
from zoneinfo import ZoneInfo

import pytest

from keyturn import Invalid, NodeError, fetching
from keyturn.committee import SetBack
from keyturn.times import end_ms, first_height_at, lowest_height_at, start_ms
from local_network import Replayer
from test_dates import moment


def zone(rule):
    """From a POSIX rule, so that no test needs the system's zone files."""
    part = b"TZif2" + bytes(15) + struct.pack(">6l", 0, 0, 0, 0, 1, 4) + bytes(6) + b"UTC\0"
    return ZoneInfo.from_file(BytesIO(part * 2 + f"\n{rule}\n".encode()))


BERLIN, HAVANA = zone("CET-1CEST,M3.5.0,M10.5.0/3"), zone("CST5CDT,M3.2.0/0,M11.1.0/1")


@pytest.mark.parametrize(
    ("time_zone", "day", "start", "hours"),
    [
        (UTC, "2027-03-28", "2027-03-28T00:00Z", 24),
        (BERLIN, "2027-03-28", "2027-03-27T23:00Z", 23),
        (BERLIN, "2027-10-31", "2027-10-30T22:00Z", 25),
        (HAVANA, "2027-03-13", "2027-03-13T05:00Z", 24),
        (HAVANA, "2027-03-14", "2027-03-14T05:00Z", 23),
        (HAVANA, "2027-11-07", "2027-11-07T04:00Z", 25),
        (zone("<+14>-14"), "2027-01-01", "2026-12-31T10:00Z", 24),
    ],
)
def test_a_day_runs_to_the_next_also_if_midnight_is_skipped_or_repeated(
    time_zone, day, start, hours
):
    day, start = date.fromisoformat(day), datetime.fromisoformat(start)
    assert moment(start_ms(day, time_zone)) == start
    assert moment(end_ms(day, time_zone)) == start + timedelta(hours=hours)


def test_a_period_can_end_in_either_pass_of_a_repeated_hour():
    for fold, utc in ((0, "00:30:00.001Z"), (1, "01:30:00.001Z")):
        last = datetime(2027, 10, 31, 2, 30, fold=fold, tzinfo=BERLIN)
        assert moment(end_ms(last, UTC)) == datetime.fromisoformat(f"2027-10-31T{utc}")


def test_a_period_that_later_blocks_may_fall_in_is_not_closed(client, bank):
    tip = client.tip()
    today = moment(tip.time_ms).date()
    for first, last, closed in (
        (today, None, False),
        (today, today + timedelta(days=1), False),
        (date.min, date.max, False),
        (0, today - timedelta(days=1), True),
        (today, tip.height, True),
    ):
        assert client.statement(bank.account, first, last).closed == closed, (first, last)
    east = zone("<+14>-14")
    there = moment(tip.time_ms).astimezone(east).date()
    assert client.statement(bank.account, 0, there, time_zone=east).closing_balance == 1000


def test_a_statement_that_ends_above_the_tip_is_refused(network, client, bank):
    last = client.tip().height + 100_000
    answer = network.observe(f"/v1/accounts/{bank.account.hex()}/statement?to={last}")
    assert (answer.status_code, f"no block {last}" in answer.text) == (404, True)
    with pytest.raises(Invalid, match=f"has not reached height {last}"):
        client.statement(bank.account, 0, last)


def test_a_statement_from_nodes_that_are_behind_fails_as_worth_another_try(network, client, bank):
    behind = Replayer(network, bank.account)
    with network.client(nodes=network.urls[:1], transport=behind, remember=False) as slow:
        last = slow.account(bank.account).height + 1
        while client.tip().height < last:
            time.sleep(0.05)
        with pytest.raises(NodeError, match="catching_up") as raised:
            slow.statement(bank.account, 0, last)
        assert raised.value.retryable
        behind.catch_up()
        assert slow.statement(bank.account, 0, last).through == last


def test_a_period_is_open_until_the_readers_clock_has_passed_its_end(client, bank, monkeypatch):
    end = datetime.fromtimestamp(client.tip().time_ms / 1000 - 1, UTC)
    assert client.statement(bank.account, 0, end).closed
    monkeypatch.setattr("keyturn.statements.time", Mock(time=lambda: end.timestamp() - 1))
    assert not client.statement(bank.account, 0, end).closed


def test_periods_miss_no_block_however_the_time_was_set_back(monkeypatch):
    random, times = Random(5), {}
    reader = Mock(header=lambda height: Mock(time_ms=times[height]))
    monkeypatch.setattr(fetching, "unverified_header", lambda _, height: reader.header(height))
    queries = Mock(ask=lambda question: question(reader))
    for _ in range(40):
        cuts, tip = sorted(random.sample(range(2, 25), random.randrange(4))), random.randint(1, 20)
        queries.trust.committee.time_set_backs = [SetBack(height, 0) for height in cuts]
        for height in (heights := range(1, tip + 1)):
            earliest = random.randrange(15) if height in cuts else times.get(height - 1, 0)
            times[height] = earliest + random.randrange(3)
        for time_ms in range(0, 30, 2):
            last_before = max((it for it in heights if times[it] < time_ms), default=0)
            lowest = min((it for it in heights if times[it] >= time_ms), default=tip + 1)
            assert first_height_at(queries, time_ms, tip) == last_before + 1
            assert lowest_height_at(queries, time_ms, tip) == lowest
