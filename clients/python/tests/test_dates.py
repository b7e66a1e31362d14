"""Blocks' times, statements by date, and following incoming payments."""

from dataclasses import replace
from datetime import UTC, date, datetime, timedelta
from itertools import islice
from zoneinfo import ZoneInfo

import pytest
import pytz

from keyturn import Header, Invalid, NodeError, Payment, Wallet
from keyturn.times import start_ms
from local_network import Counter, Meddler
from test_failover import change
from test_payments import wait_for


def moment(time_ms):
    return datetime(1970, 1, 1, tzinfo=UTC) + timedelta(milliseconds=time_ms)


@pytest.mark.parametrize("name", ["Europe/Berlin", "America/Havana", "America/Sao_Paulo"])
def test_a_day_starts_at_the_same_time_in_a_zone_of_either_library(name):
    """In the last two, midnight was skipped or repeated in that year."""
    with pytz.open_resource(name) as rules:
        standard = ZoneInfo.from_file(rules)
    for day in (date(2018, 1, 1) + timedelta(days=n) for n in range(365)):
        assert start_ms(day, pytz.timezone(name)) == start_ms(day, standard)


def test_a_statement_between_two_moments_has_exactly_their_blocks(client, bank, shop):
    receipts = []
    for amount in (1, 2, 3, 4):
        receipts.append(client.pay(bank, shop, amount, f"INV-{amount}"))
        while client.tip().time_ms <= receipts[-1].time_ms:
            wait_for(client, client.tip().height + 1)
    middle = client.statement(bank.account, *(moment(r.time_ms) for r in receipts[1:3]))
    assert [entry.change for entry in middle.entries] == [-2, -3]
    assert (middle.opening_balance, middle.time_ms) == (999, receipts[2].time_ms)

    first, last = (moment(r.time_ms).date() for r in (receipts[0], receipts[-1]))
    assert len(client.statement(bank.account, first - timedelta(days=1), last).entries) == 5
    for day, balance in ((date(2000, 1, 1), 0), (last + timedelta(days=2), 990)):
        empty = client.statement(bank.account, day, day)
        assert (empty.entries, empty.opening_balance, empty.closing_balance) == (
            (),
            balance,
            balance,
        )
    with pytest.raises(Invalid, match="no time zone"):
        client.statement(bank.account, moment(0).replace(tzinfo=None))
    with pytest.raises(Invalid, match="is after"):
        client.statement(bank.account, last + timedelta(days=1), last)


def test_block_times_are_those_of_the_headers(client):
    wait_for(client, 45)
    for heights in ([3], [3, 5, 19], range(1, 45)):
        assert client.block_times(heights) == {h: client.header(h).time_ms for h in heights}


def test_a_node_cannot_move_a_date(network, client, bank):
    def postdate(_, answer):
        is_block = "proof" not in answer
        return (
            change(answer, "header", Header, lambda h: replace(h, time_ms=2**60))
            if is_block
            else answer
        )

    now = moment(client.tip().time_ms)
    with network.client(transport=Meddler(postdate)) as deceived, pytest.raises(NodeError):
        deceived.statement(bank.account, now)


@pytest.mark.parametrize("is_spoilt", [False, True])
def test_a_follower_takes_pushed_pages_only_if_they_are_its_own(network, client, bank, is_spoilt):
    payer = Wallet.load_test(network.directory / "net", 2)

    class Pushing(Counter):
        def handle_request(self, request):
            if request.url.path.endswith("/follow"):
                if not self.count("/follow"):
                    client.pay(payer, bank.account, 1, f"{bank.account.hex()}-1")
                if is_spoilt:
                    path = request.url.path.replace(bank.account.hex(), payer.account.hex())
                    request.url = request.url.copy_with(path=path).copy_remove_param("hash_before")
            return super().handle_request(request)

    with network.client(transport=(counter := Pushing())) as follower:
        incoming = follower.follow(bank.account, client.cursor(bank.account))
        assert next(incoming).entry.amount == 1
        for amount in range(2, 7):
            paid = client.pay(payer, bank.account, amount, f"{bank.account.hex()}-{amount}")
            payment = next(incoming)
            assert (payment.entry.transfer, payment.time_ms) == (paid.order.id, paid.time_ms)
        assert (counter.count("/statement?") >= 6) == is_spoilt


def test_following_from_any_cursor_gives_each_payment_once(network, client, bank):
    payer = Wallet.load_test(network.directory / "net", 2)
    payments = [Payment(bank.account, amount, f"IN-{amount}") for amount in range(1, 6)]
    client.pay_many(payer, payments)
    client.pay(bank, payer.account, 7, "OUT")
    incoming = client.follow(bank.account)
    seen = list(islice(incoming, 6))
    assert sorted(payment.entry.amount for payment in seen) == [1, 2, 3, 4, 5, 1000]
    late = client.pay(payer, bank.account, 9, "IN-9")
    seen.append(next(incoming))
    assert (seen[-1].entry.transfer, seen[-1].time_ms) == (late.order.id, late.time_ms)
    for done, payment in enumerate(seen[:-1], 1):
        assert list(islice(client.follow(bank.account, payment.cursor), 7 - done)) == seen[done:]
    for account, cursor, cause in (
        (payer.account, seen[0].cursor, "another account"),
        (bank.account, "", "not a cursor"),
    ):
        with pytest.raises(Invalid, match=cause):
            client.follow(account, cursor)
