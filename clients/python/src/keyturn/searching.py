"""Finds the outcomes that the chain would not stop from being repeated, before anything is signed.

Those are the sender's orders from before protocol version 5, and those under other spellings.
"""

from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from dataclasses import replace

from . import frozen_list, old_records
from .columns import with_columns
from .earlier import receipts_of, results_of
from .errors import Invalid, NodeError, OrdersPruned, Timeout, unless_refused
from .intents import Intent, NewReference, require_fit
from .log import LogEntry
from .looking_up import (
    behind_claims,
    claimed_among,
    fates,
    logged_among,
    logged_otherwise,
    own_entries,
    shown_by_nodes,
    under_former_spellings,
    under_namesakes,
    under_the_floor,
    use_in,
)
from .names import UsedNames
from .past import OPENING, Mark, Use, Uses, orders_since
from .queries import Queries
from .reader import Account, VerifiedReceipt
from .references import namesake, of_transaction, right_spelling
from .respelling import with_all_names
from .results import Conflict, Result, TooOld, has_taken_effect, is_claim, receipt_in
from .runs import Run
from .transfers import Cancel, last_valid_of
from .wallet import Wallet

Sorted = tuple[dict[bytes, Result], list[Intent]]
"""By reference, the results that are known. And then the payments that are safe to sign."""


class Search:
    """Serves one call. For a `new` reference, only orders since it was drawn are searched.

    `lists` keeps, by the hash of a frozen record, the earlier uses that no directory could take.
    """

    def __init__(
        self,
        queries: Queries,
        lists: dict[bytes, Uses],
        names: UsedNames,
        wallet: Wallet | None,
        new: NewReference | None = None,
    ) -> None:
        self._queries, self._lists, self._wallet = (
            queries,
            lists,
            wallet.directory if wallet else None,
        )
        self._names = names
        self._is_whole, self._drawn_after = new is None, new.drawn_after if new else None
        self._uses, self._mark = Uses(), Mark.after(new.drawn_after) if new else OPENING

    def sort(self, account: Account, intents: Sequence[Intent]) -> Sorted:
        self._require_fit(account, intents)
        intents = self._respelt(account, intents)
        if account.dated:
            intents = self._with_dated_spellings(account, intents)
            results = under_the_floor(self._queries, account, intents)
            results |= fates(self._queries, account, [it for it in intents if it.rare])
            # "Too old" advises a new payment, so the reference must have paid under no other time.
            ended = {name: it for name, it in results.items() if not isinstance(it, TooOld)}
            results |= self._refuse_redated(account, _without(intents, ended))
        else:
            uses = self._unlogged(account)
            spelled = with_columns(self._queries.trust.genesis, uses, intents)
            results = results_of(self._queries, account.id, spelled, uses)
        results |= under_former_spellings(self._queries, account, _without(intents, results))
        results |= under_namesakes(self._queries, account, _without(intents, results))
        return results, _without(intents, results)

    def sort_past_pruned(
        self, account: Account, intents: Sequence[Intent]
    ) -> tuple[dict[bytes, Result], list[Intent], NodeError | None]:
        """As `sort`. If receipts are pruned, it leaves out the payments that the wallet knows to be
        settled, and also returns the refusal."""
        try:
            return *self.sort(account, intents), None
        except NodeError as error:
            if error.code != "pruned" or isinstance(error, OrdersPruned):
                raise
            refusal = error
        others = {intent.reference: intent for intent in intents}
        for use in self._unlogged(account).find([*others]):
            if use.outcome and use.outcome.settled and (intent := others.get(use.reference)):
                order = intent.order(account.id, last_valid_of(use.transfer)[0])
                if order.id == use.transfer:
                    del others[use.reference]
        return *self.sort(account, [*others.values()]), refusal

    def ask_nodes(self, account: Account, intents: Sequence[Intent]) -> Sorted:
        """Sorts further what `sort` has left, by the outcomes that nodes prove under version 5."""
        results = shown_by_nodes(self._queries, account, intents) if account.log_since else {}
        return self.follow_claims(account, intents, results), _without(intents, results)

    def prove(
        self, account: Account, intents: Sequence[Intent], life: range | None = None
    ) -> Sorted:
        """As `ask_nodes`, but what it leaves is proved to have had no outcome."""
        results = fates(self._queries, account, intents, life)
        return self.follow_claims(account, intents, results), _without(intents, results)

    def follow_claims(
        self, account: Account, intents: Sequence[Intent], results: dict[bytes, Result]
    ) -> dict[bytes, Result]:
        """Replaces each claim among `results` by its transaction's outcome. If that fails, it is gone."""
        claimed = claimed_among(account, intents, results)
        for reference in claimed:
            del results[reference]
        results |= behind_claims(self._queries, account, claimed)
        return results

    def refuse_misspelt(self, account: Account, intents: Sequence[Intent]) -> Sorted:
        """Takes what `sort` has left. A text in quotes, or another spelling of a transaction's name,
        makes no new payment.

        One that has had an outcome gets that, since its caller would else mend it and pay again.
        """
        right = {it.reference: right_spelling(it.text) for it in intents if it.text}
        misspelt = [it for it in intents if right.get(it.reference) is not None]
        results, unpaid = self.prove(account, misspelt)
        for it in unpaid:
            raise Invalid(
                f"the reference {it.text} has had no outcome, and makes no new payment as it is "
                f"spelt, since a retry could pay again. Give it as {right[it.reference]}. Only to "
                "finish an attempt that may be under way, or for a payment that means no such "
                f"name, give it as {it.reference.hex()}"
            )
        return results, _without(intents, results)

    def made_otherwise(self, account: Account, intents: Sequence[Intent]) -> dict[bytes, Conflict]:
        """For cancellations with all their names: the orders under any of those that have taken effect."""
        return {
            reference: it
            for reference, it in self.sort(account, intents)[0].items()
            if isinstance(it, Conflict) and has_taken_effect(it)
        }

    def foresee(
        self, account: Account, intents: Sequence[Intent], check: Callable[[Sequence[Intent]], None]
    ) -> Sorted:
        """Holds the unpaid ones to `check`. Nodes are asked for outcomes only if that fails for all."""
        try:
            check(intents)
            return {}, [*intents]
        except Invalid:
            results, rest = self.ask_nodes(account, intents)
            if not results:
                raise
        check(rest)
        return results, rest

    def every_outcome(
        self, account: Account, name: Intent, since: int
    ) -> list[VerifiedReceipt | LogEntry]:
        """Of that reference, oldest first. Those before the height `since` may be left out.

        A transaction's claim is no outcome of a text, and stands for the transaction's own.
        """
        if account.dated:
            # Its whole statement is read in any case.
            (name,) = with_all_names(self._queries, account, [name], lambda names, _: names)
        else:
            (name,) = self._respelt(account, [name])
        found = self._outcomes(account, name, since)
        if of_transaction(name.text) is None:
            return found
        others = [it for it in found if not is_claim(account.id, it)]
        if (transaction := namesake(name.text)) is None or any(map(has_taken_effect, others)):
            return others
        # Where its block is gone, a namesake may be another payment altogether.
        with unless_refused(*(["pruned"] if others else [])):
            if len(others) < len(found) or under_namesakes(self._queries, account, [name]):
                others += self._outcomes(account, Intent(Cancel(), [transaction]), since)
        return sorted(others, key=lambda it: it.height)

    def _respelt(self, account: Account, intents: Sequence[Intent]) -> Sequence[Intent]:
        def used_among(names: Sequence[bytes], created: int | None) -> list[bytes]:
            used = logged_among(self._queries, account, names) if account.has_logged else []
            if account.dated:
                dated = [(it, created) for it in names]
                used += self._names.used_among(self._queries, account, dated)
            else:
                used += (it.reference for it in self._unlogged(account).find(names))
            return [*dict.fromkeys(used)]

        return with_all_names(self._queries, account, intents, used_among)

    def _with_dated_spellings(
        self, account: Account, intents: Sequence[Intent]
    ) -> Sequence[Intent]:
        """No log has a dated payment, so the index tells whose other spellings are worth a search."""
        dated = [it for it in intents if it.details.created_ms is not None]
        names = [(name, it.details.created_ms) for it in dated for name in it.others_in_log]
        used = set[bytes]()
        # The check for another `created` takes the same names, and fails at such a gap.
        with unless_refused("pruned"):
            used.update(self._names.used_among(self._queries, account, names) if names else ())
        met = ((it, used.intersection(it.others_in_log) if used else ()) for it in intents)
        return [it.having_used([*names]) if names else it for it, names in met]

    def _outcomes(
        self, account: Account, name: Intent, since: int
    ) -> list[VerifiedReceipt | LogEntry]:
        queries, genesis = self._queries, self._queries.trust.genesis

        def among(uses: Uses | Run[Use]) -> list[VerifiedReceipt]:
            (spelled,) = with_columns(genesis, uses, [name])
            return receipts_of(queries, account.id, [*uses.find(spelled.references)])

        is_late = since > 1 or account.dated
        earlier = [] if is_late else among(self._unlogged(account))
        if account.log_since and not account.dated:
            shown = [*shown_by_nodes(queries, account, [name]).values()]
            shown += logged_otherwise(queries, account, [name]).get(name.reference, ())
            logged = (it.first if isinstance(it, Conflict) else receipt_in(it) for it in shown)
            if later := [_with_receipt(queries, it) for it in logged]:
                return [*earlier, *sorted(later, key=lambda it: it.height)]
        first_height = since if is_late else account.log_since or account.height + 1
        return [*earlier, *among(Uses(map(use_in, own_entries(queries, account, first_height))))]

    def keep(self, account: Account) -> None:
        """Notes a dated account's payments, which a later search needs once nodes have pruned them."""
        if account.dated and self._is_whole:
            queries = self._queries.with_timeout(self._queries.nodes.patience_s)
            # If this fails, the next search reads them.
            with suppress(NodeError, Timeout):
                self._names.catch_up(queries, queries.ask(lambda it: it.account(account.id)))

    def checked_through(self, account: Account) -> int:
        """After `sort`, a height up to which no order had a payment's reference with another `created`."""
        unused = self._unused_through(account) if account.dated else None
        return account.height if unused is None else unused

    def _unused_through(self, account: Account) -> int | None:
        """That height, if a new reference needs no index to show it."""
        if (drawn := self._drawn_after) is None:
            return None
        if account.entries_hash == drawn.entries_hash:
            return account.height
        # The chain still refuses a reference that was drawn so lately.
        is_new = account.height < drawn.height + self._queries.trust.genesis.window_blocks // 4
        return drawn.height if is_new else None

    def _refuse_redated(self, account: Account, intents: Sequence[Intent]) -> dict[bytes, Result]:
        """Where that check cannot run, it gives the results of a list that has had them all."""
        if self._unused_through(account) is not None:
            return {}
        try:
            self._names.require_unused(self._queries, account, intents)
        except NodeError as error:
            if error.code != "pruned":
                raise
            results, unshown = self.ask_nodes(account, intents)
            if unshown:
                raise
            return results
        return {}

    def _require_fit(self, account: Account, intents: Sequence[Intent]) -> None:
        """Setting the time back can leave a dated account's floor above every time that a block takes.

        It then makes lasting payments, and may repeat those for ever.
        """
        trust = self._queries.trust
        is_undated = all(it.details.created_ms is None for it in intents)
        if account.floor_ms is not None and is_undated and trust.committee.time_set_backs:
            lead_ms = trust.genesis.window_blocks * round(trust.block_s * 1000) // 4
            if account.floor_ms >= account.time_ms + lead_ms or self.ask_nodes(account, intents)[0]:
                account = replace(account, floor_ms=None)
        require_fit(account, intents)

    def _unlogged(self, account: Account) -> Uses | Run[Use]:
        """All its orders that lead to its sent record."""
        frozen = account.sent
        if account.log_since is None or frozen.count == 0 or not self._is_whole:
            return self._read(account)
        places = [it for it in (self._wallet, self._queries.trust.sent_directory) if it]
        stored = [frozen_list.read(place, frozen) for place in places]
        uses = (
            next(filter(None, stored), None) or self._lists.get(frozen.hash) or self._read(account)
        )
        for place, listed in zip(places, stored, strict=True):
            if listed or frozen_list.write(place, frozen, uses.items()):
                return uses
        if isinstance(uses, Uses):
            self._lists[frozen.hash] = uses
        return uses

    def _read(self, account: Account) -> Uses:
        try:
            if (orders := orders_since(self._queries, account, self._mark)) is None:
                raise Invalid("the new reference was drawn in another history")
            self._uses.add(map(Use.of, orders))
        except NodeError as error:
            if error.code != "pruned":
                raise
            if (recorded := self._from_records(account)) is None:
                raise OrdersPruned(*error.args) from None
            self._uses = recorded
        self._mark = Mark.after(account)
        return self._uses

    def _from_records(self, account: Account) -> Uses | None:
        trust = self._queries.trust
        of_machine = trust.sent_directory and trust.sent_directory / account.id.hex()
        records = old_records.records_in(self._wallet, of_machine, trust.genesis.hash, account.id)
        end = account.log_since or account.height + 1
        receipts = [it for record in records for it in record.receipts if it.height < end]
        for record in records:
            with suppress(NodeError):
                if (
                    later := orders_since(self._queries, account, record.mark, receipts)
                ) is not None:
                    return Uses([*record.uses, *map(Use.of, later)])
        return None


def _without(intents: Sequence[Intent], results: Mapping[bytes, Result]) -> list[Intent]:
    return [intent for intent in intents if intent.reference not in results]


def _with_receipt(
    queries: Queries, first: VerifiedReceipt | LogEntry
) -> VerifiedReceipt | LogEntry:
    """One node has withheld the receipt of a log entry. Another may give it."""
    if isinstance(first, LogEntry):
        with suppress(NodeError):
            return queries.receipt(first.transfer)
    return first
