"""Rules about transfers, balances and statements."""

from collections import Counter
from functools import partial
from typing import Any

from keyturn.accounts import AccountProof, Entry, Role
from keyturn.blocks import Header
from keyturn.encoding import from_hex
from keyturn.errors import require
from keyturn.log import LogProof
from keyturn.transfers import Cancel, Order, Outcome, Pay, Reason, Receipt

from ..record import Exchange
from .facts import Facts, Send, parse
from .tally import Tally


def never_lost(facts: Facts, tally: Tally) -> None:
    """An acknowledged transfer is on the final chain, as its receipt says"""
    for send in facts.sends:
        if send.acknowledged:
            with tally.case(send):
                check_acknowledgement(facts, send)
    tally.note = f"{len(facts.payments)} payments"


def check_acknowledgement(facts: Facts, send: Send) -> None:
    proved = proved_order(facts, send.result)
    require(proved.is_same_payment(send.order), "it is of another payment")


def at_most_once(facts: Facts, tally: Tally) -> None:
    """A reference takes effect once, however it is resent"""
    uses = Counter((sender, entry.reference) for sender, entry in facts.payments)
    for (sender, reference), count in uses.items():
        with tally.case(f"reference {reference.hex()} of {sender.hex()}"):
            require(count == 1, f"it has {count} outcomes")


def only_genuine(facts: Facts, tally: Tally) -> None:
    """Only transfers that were sent, signed under the sender's whole suite and in time commit"""
    orders = {order.id: order for transfer in facts.genuine for order in transfer.order.members()}
    for _, entry in facts.payments:
        with tally.case(entry.transfer.hex()):
            require(entry.transfer in orders, "it committed, but was never sent with a signature")
            require(entry.height <= orders[entry.transfer].last_valid, "it committed too late")
    tally.note = f"{len({s.transfer for s in facts.sends} - facts.genuine)} forgeries sent"


def true_refusals(facts: Facts, tally: Tally) -> None:
    """A final refusal is true"""
    for send in facts.sends:
        order = send.order
        if send.error == "conflict":
            with tally.case(send):
                first = proved_order(facts, send.result["first"])
                shared = (first.sender, first.reference) == (order.sender, order.reference)
                require(shared and not first.is_same_payment(order), "there is no conflict")
        elif send.error == "expired":
            with tally.case(send):
                require(order.id not in facts.by_id, "it was called expired, but committed")
                require(order.last_valid in facts.headers, "it was called expired too early")
        elif send.error in ("forged", "malformed", "unknown_sender"):
            with tally.case(send):
                require(send.transfer not in facts.genuine, f"it was called {send.error}")
    taken = {send.order.id for send in facts.sends if send.error != "busy"}
    for transfer in {send.order.id for send in facts.sends} - taken:
        with tally.case(transfer.hex()):
            require(transfer not in facts.by_id, "it met only `busy`, but committed")


def right_outcomes(facts: Facts, tally: Tally) -> None:
    """Outcomes and balances are those of a replay, and the supply is constant"""
    replayed = {account: entries[:1] for account, entries in facts.ledger.items()}
    for _, entry in facts.payments:
        with tally.case(entry.transfer.hex()):
            _replay(replayed, facts.orders[entry.transfer], entry)
    for account, entries in facts.ledger.items():
        with tally.case(f"account {account.hex()}"):
            require(bool(entries), "no closing statement proves its entries")
            require(replayed[account] == entries, "its entries are not those of the replay")
    for exchange in facts.answered("supply"):
        with tally.case(exchange):
            parts = sum(int(holding["balance"]) for holding in exchange.answer["suites"])
            supply = facts.genesis.accounts.supply
            require(int(exchange.answer["total"]) == parts == supply, "the supply changed")


def _replay(entries: dict[bytes, list[Entry]], order: Order, place: Entry) -> None:
    """Takes only the height and position from the chain."""
    pay, reason = order.action, None
    where = (place.height, place.position, order.id, order.reference)
    entry = partial(Entry, *where, details=order.details)
    if isinstance(pay, Cancel):
        own = entries[order.sender]
        own.append(
            entry(Role.CANCELLER, order.sender, 0, Outcome(Reason.CANCELLED), own[-1].balance)
        )
        return
    if not isinstance(pay, Pay):
        raise TypeError("the recorder only pays")
    if pay.amount == 0:
        reason = Reason.ZERO_AMOUNT
    elif pay.receiver not in entries:
        reason = Reason.UNKNOWN_RECEIVER
    elif pay.amount > entries[order.sender][-1].balance:
        reason = Reason.INSUFFICIENT_FUNDS
    sides = [(order.sender, Role.PAYER, pay.receiver, -pay.amount if reason is None else 0)]
    if reason is None:
        sides.append((pay.receiver, Role.RECEIVER, order.sender, pay.amount))
    for account, role, other, change in sides:
        balance = entries[account][-1].balance + change
        entries[account].append(entry(role, other, pay.amount, Outcome(reason), balance))


def right_balances(facts: Facts, tally: Tally) -> None:
    """Every balance is proved, and right for its height"""
    for exchange in facts.answered("account"):
        with tally.case(exchange):
            answer, account = exchange.answer, from_hex(exchange.args["account"])
            proved, right = (
                _proved_balance(facts, exchange),
                facts.balance(account, answer["height"]),
            )
            require(int(answer["balance"]) == proved == right, f"it is {right}")


def whole_statements(facts: Facts, tally: Tally) -> None:
    """Every statement is proved, and leaves nothing out"""
    for exchange in facts.answered("statement"):
        with tally.case(exchange):
            answer, account = exchange.answer, from_hex(exchange.args["account"])
            page = facts.statement(exchange)
            right = [e for e in facts.ledger[account] if page.first <= e.height <= page.through]
            require(list(page.entries) == right, "its proved entries are not the ledger's")
            shown = [(e["transfer"], int(e["balance"])) for e in answer["entries"]]
            require(shown == [(e.transfer.hex(), e.balance) for e in right], "its entries differ")
            ends = [facts.balance(account, height) for height in (page.first - 1, page.through)]
            shown_ends = [int(answer["opening_balance"]), int(answer["closing_balance"])]
            require(shown_ends == ends, f"the balances at its ends are {ends}")


def right_lookups(facts: Facts, tally: Tally) -> None:
    """A look-up gives the committed transfer that was asked for"""
    for exchange in facts.answered("transfer", "reference"):
        with tally.case(exchange):
            order = proved_order(facts, exchange.answer)
            found = {"id": order.id, "account": order.sender, "reference": order.reference}
            asked = all(found[key].hex() == value for key, value in exchange.args.items())
            require(asked, "it is another transfer")


def pays_once(facts: Facts, tally: Tally) -> None:
    """`keyturn pay` fails over, and after a crash pays each row once"""
    for run in facts.asked("pay"):
        with tally.case(run):
            require(run.answer.get("unpaid") == [], f"it did not pay all: {run.answer}")
            require_rest(facts, run)
    for run in facts.asked("load"):
        with tally.case(run):
            # It cannot start while every node is down.
            if run.answer.get("error", {}).get("code") not in ("unreachable", "timeout"):
                require(run.answer.get("bad_receipts") == 0, f"the load failed: {run.answer}")
    settled = sum(run.answer.get("settled", 0) for run in facts.asked("load"))
    tally.note = f"{settled} background transfers"


def require_rest(facts: Facts, run: Exchange) -> None:
    """The payer's last proved balance is what the run should have left."""
    *_, read = (e for e in facts.answered("payer") if e.args["account"] == run.args["payer"])
    balance = _proved_balance(facts, read)
    require(balance == run.args["rest"], f"it left {balance}")


def follows_once(facts: Facts, tally: Tally) -> None:
    """`account follow` writes each incoming payment once, across crashes"""
    for run in facts.asked("follow"):
        with tally.case(run):
            entries = facts.ledger[from_hex(run.args["account"])]
            due = [
                e for e in entries if e.role is Role.RECEIVER and e.height <= run.answer["through"]
            ]
            written = run.answer["written"]
            require(bool(due), "it ended before the first payment")
            require(
                written == [e.transfer.hex() for e in due], f"{len(written)} are not {len(due)}"
            )
            tally.note = f"{len(due)} payments"
    tally.applies = tally.cases > 0


def _proved_balance(facts: Facts, exchange: Exchange) -> int:
    answer = exchange.answer
    header, proof = parse(Header, answer["header"]), parse(AccountProof, answer["proof"])
    facts.require_on_chain(answer["height"], header.hash)
    proof.check(header, from_hex(exchange.args["account"]))
    return proof.posting.balance


def proved_order(facts: Facts, result: dict[str, Any]) -> Order:
    """Holds a result against its proof, the final chain and the sender's statement."""
    if is_logged := "proof" in result:
        proof, header = parse(LogProof, result["proof"]), parse(Header, result["header"])
        logged, order = proof.entry, facts.orders[proof.entry.transfer]
        proof.check(header, order.sender)
        facts.require_on_chain(header.height, header.hash)
        require(logged.reference == order.reference, "it is logged under another reference")
        height, position, outcome = logged.height, logged.position, logged.outcome
    else:
        receipt = parse(Receipt, result["receipt"])
        receipt.check()
        facts.require_on_chain(result["height"], receipt.header.hash)
        order = receipt.transfer.order
        height, position, outcome = receipt.header.height, receipt.position, receipt.outcome
    entry = facts.by_id.get(order.id)
    is_listed = entry and (entry.height, entry.position, entry.outcome) == (
        height,
        position,
        outcome,
    )
    require(
        bool(is_listed and result["height"] == height),
        "the sender's final statement does not have it so",
    )
    reason = outcome.reason
    words = ("settled", None) if reason is None else ("rejected", reason.name.lower())
    require((result["outcome"], result.get("reason")) == words, f"its receipt says {words}")
    named = {"id": order.id, "sender": order.sender, "reference": order.reference}
    fields = {name: value.hex() for name, value in named.items()}
    if isinstance(order.action, Pay) and not is_logged:
        fields |= {"receiver": order.action.receiver.hex(), "amount": str(order.action.amount)}
    require(fields.items() <= result.items(), f"its receipt says {fields}")
    return order
