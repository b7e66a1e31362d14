"""In a drawn history, each answer about a payment is the ledger's, or says that it is unknown."""

import random
from contextlib import suppress
from datetime import UTC, datetime

import pytest

from keyturn import Conflict, NodeError, Payment, Timeout, TooOld, VerifiedReceipt, Wallet
from keyturn.log import LogEntry
from keyturn.references import make_reference
from test_fates import WINDOW, fronted, network, refusal  # noqa: F401 (a fixture)
from test_payments import wait_for

ENDS = ("paid", "rejected", "cancelled", "held", "unsent")
LIES = ("too_old", "conflict", "expired", "not_found", "pruned", "stale", "frozen")


def play(draw, client, payer, other):
    """Each payment, with how it has ended and the id of the order that has used its name."""

    def now(wallet):
        return datetime.now(UTC) if client.account(wallet.account).dated else None

    history = []
    for number, end in enumerate([*draw.sample(ENDS, len(ENDS)), "paid"]):
        amount = 10**6 if end == "rejected" else 1
        row = Payment(other.account, amount, f"ROW-{number}", created=now(payer))
        # Another's order under the same reference, with a later time, is in the statement too.
        incoming = (payer.account, 1, row.reference, b"", now(other))
        if draw.random() < 0.7:
            hold = client.hold(other, *incoming, seconds=3600).order.id
            draw.choice([client.accept_hold, client.decline_hold, lambda *_: None])(payer, hold)
        else:
            client.pay(other, *incoming)
        first = None
        # On a slow machine, the end of that hold may have raised the floor above the row.
        with suppress(TooOld):
            if end == "held":
                first = client.hold(payer, *row, seconds=3600)
            elif end == "cancelled":
                first = client.cancel(payer, row.reference, row.created)
            elif end != "unsent":
                first = client.pay(payer, *row)
        history.append((row, end if first else "unsent", first and first.order.id))
    return history


def verdict(call, *arguments):
    try:
        result = call(*arguments)
    except (NodeError, Timeout):
        return "unknown"
    except TooOld:
        return "too old"
    except Conflict as conflict:
        return "taken", id_of(conflict.first)
    if isinstance(result, VerifiedReceipt):
        return "made", result.order.id
    return [*map(id_of, result)]


def id_of(outcome):
    return outcome.transfer if isinstance(outcome, LogEntry) else outcome.order.id


def answers(client, payer, history):
    """Each answer of a look-up, a repeat and a withdrawal, with the true one."""
    for row, end, first in history:
        yield verdict(client.look_up, payer.account, row.reference), [first] if first else []
        if first or row.created:
            made, taken = (("made", first), ("taken", first)) if first else ["too old"] * 2
            yield verdict(client.pay, payer, *row), made if end in ("paid", "rejected") else taken
            withdrawal = verdict(client.cancel, payer, row.reference, row.created)
            yield withdrawal, made if end == "cancelled" else taken


@pytest.mark.parametrize("seed", range(4))
def test_each_answer_is_the_ledgers_or_unknown(request, client, bank, tmp_path, seed):
    draw, chain = random.Random(seed), request.getfixturevalue("network")
    payer = Wallet.create(tmp_path / "payer", "classical", dated=seed > 0)
    other = Wallet.create(tmp_path / "other", "classical", dated=True)
    for wallet in (payer, other):
        client.open(bank, wallet.directory, 100, wallet.account[:16])
        client.speak_for(wallet)
    start, history = client.tip().height, play(draw, client, payer, other)
    kept_from = draw.randint(start, end := client.tip().height)
    chain.enact(f"--max-block-bytes={(40 + seed) << 20}")
    wait_for(client, end + WINDOW + 2)

    def answer(name, asked):
        path, params = asked.url.path, asked.url.params
        if path.endswith("/statement"):
            asked.url = asked.url.copy_set_param("limit", 4)
        if name == "pruning" and int(params.get("from", kept_from)) < kept_from:
            return refusal("pruned")
        if name == "liar" and "/references/" in path:
            row = draw.choice(history)[0]
            swapped = f"/v1/accounts/{payer.account.hex()}/references/{make_reference(row.reference).hex()}"
            return draw.choice(
                [
                    chain.observe(swapped).json(),
                    refusal("not_found"),
                ]
            )
        return refusal(draw.choice(LIES)) if name == "liar" and draw.random() < 0.1 else None

    for name in ("honest", "pruning", "liar"):
        with fronted(chain, answer, name) as asking:
            asking.speak_for(payer)
            for said, true in answers(asking, payer, history):
                assert said == true or (said == "unknown" and name != "honest"), name
