"""What a line of a draft orders in place of a payment, as the file's `act` has it."""

from typing import Any

from .clearing import Accept, AssetCode, Decline, Hold, Issue, Pledge, Redeem, Suspend, Suspension
from .details import Details
from .encoding import decode, encode, from_hex
from .errors import Invalid
from .files import require_only
from .owners import owner_from_json
from .transfers import Action, Open, OpenIn, Pay


def act_from_json(act: Any, to: bytes, amount: int) -> Action:
    require_only(act, *act_to_json(action := _action(act, to, amount)))
    return action


def _action(act: Any, to: bytes, amount: int) -> Action:
    match act:
        case {"action": "open", "keys": keys, "kind": "lasting" | "dated" as kind}:
            owner, dated = owner_from_json(keys), kind == "dated"
            if act.get("asset") is None:
                return Open(owner, amount, dated=dated)
            return OpenIn(owner, amount, dated=dated, asset=AssetCode(act["asset"]))
        case {"action": "issue"}:
            return Issue(amount)
        case {"action": "redeem"}:
            return Redeem(amount)
        case {"action": "suspend", "suspension": "none" | "debits" | "credits" | "both" as stop}:
            return Suspend(to, Suspension[stop.upper()])
        case {"action": "hold", "blocks": blocks}:
            terms = act.get("terms")
            return Hold(to, amount, blocks, None if terms is None else from_hex(terms))
        case {"action": "accept" | "decline" as end}:
            sender, reference, details = (
                from_hex(act[it]) for it in ("sender", "reference", "details")
            )
            pledge = Pledge(sender, reference, to, amount, decode(Details, details))
            return Accept(pledge) if end == "accept" else Decline(pledge)
    raise Invalid(f"the act {act!r:.80} is not known")


def act_to_json(act: Action) -> dict[str, object]:
    name = type(act).__name__.lower()
    match act:
        case Open(keys):
            kind, asset = "dated" if act.dated else "lasting", getattr(act, "asset", None)
            return {"action": "open", "keys": keys.to_json(), "kind": kind, "asset": asset}
        case Issue() | Redeem():
            return {"action": name}
        case Suspend(_, stop):
            return {"action": name, "suspension": stop.name.lower()}
        case Hold(_, _, blocks, terms):
            return {"action": name, "blocks": blocks, "terms": terms and terms.hex()}
        case Accept(of) | Decline(of):
            names = {"sender": of.sender.hex(), "reference": of.reference.hex()}
            return {"action": name, **names, "details": encode(of.details).hex()}
    raise Invalid(f"no draft has the act {name}")


def party_and_amount(act: Action, sender: bytes) -> tuple[bytes, int]:
    """The `to` and the `amount` of its line."""
    match act:
        case Pay(to, amount) | Hold(to, amount):
            return to, amount
        case Open():
            return act.account, act.amount
        case Issue(amount) | Redeem(amount):
            return sender, amount
        case Suspend(account):
            return account, 0
        case Accept(of) | Decline(of):
            return of.receiver, of.amount
    raise Invalid(f"no draft has the act {type(act).__name__.lower()}")


def describe_act(act: Action) -> str:
    """The keys of an opening are left out, since the new account's id covers them."""
    fields = act_to_json(act).items()
    return ", ".join(f"{name} {value}" for name, value in fields if value and name != "keys")
