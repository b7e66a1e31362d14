"""The rules, in the order of PROMISES.md."""

from collections.abc import Callable

from ..record import Record
from . import (
    anchors,
    archives,
    chain,
    dates,
    disks,
    gateway_payments,
    gateway_reads,
    gateway_service,
    handovers,
    inclusion,
    interbank,
    isolation,
    money,
    nodes,
    privacy,
    progress,
    seats,
    version_3,
    version_4,
    version_5,
)
from .facts import Facts
from .tally import Tally

Rule = Callable[[Facts, Tally], None]

RULES: list[Rule] = [
    chain.certified,
    chain.one_chain,
    chain.needs_quorum,
    chain.no_equivocation,
    money.never_lost,
    money.at_most_once,
    money.only_genuine,
    money.true_refusals,
    money.right_outcomes,
    money.right_balances,
    money.whole_statements,
    money.right_lookups,
    chain.audits_agree,
    chain.one_schedule,
    chain.activates_as_locked,
    chain.waits_for_keys,
    progress.keeps_committing,
    progress.payments_end,
    progress.nodes_rejoin,
    nodes.catches_up_first,
    nodes.never_goes_back,
    nodes.missing_key,
    nodes.honest_readiness,
    nodes.stays_up,
    disks.outlasts_power_loss,
    disks.record_is_whole,
    disks.held_back,
    disks.exits_with_cause,
    chain.rotates,
    money.pays_once,
    chain.refuses_forgeries,
    disks.prunes,
    progress.resumes_in_time,
    progress.stops_in_time,
    isolation.hands_back_in_time,
    isolation.says_it_is_cut_off,
    isolation.clients_go_around,
    disks.mends_old_bodies,
    version_3.bulks_start_with_it,
    version_3.freeze_holds,
    version_3.window_closes,
    chain.standby_takes_over,
    anchors.forger_misleads_nobody,
    version_3.owner_returns,
    money.follows_once,
    version_4.holders_sign_together,
    version_4.backup_pays_nothing_again,
    version_4.treasury_pays_once,
    archives.votes_without_its_store,
    archives.prunes_only_what_is_stored,
    archives.history_outlasts_the_store,
    disks.unstored_votes_cost_nothing,
    progress.takes_over_in_time,
    inclusion.accepted_is_included,
    version_5.starts_at_its_height,
    version_5.late_repeats_are_answered,
    version_5.right_log_entries,
    version_5.floors_hold,
    version_5.notices_are_timely,
    handovers.follow_the_answers,
    handovers.switch_in_time,
    seats.follow_the_claims,
    seats.lost_record_waits_for_its_claim,
    dates.time_is_the_proposers,
    progress.archives_in_time,
    gateway_payments.pay_once,
    gateway_payments.true_outcomes,
    gateway_payments.true_lookups,
    gateway_payments.true_status_reports,
    gateway_payments.holds_end_once,
    gateway_reads.incoming_once,
    gateway_reads.right_statements,
    gateway_service.requests_end,
    gateway_service.stays_up,
    gateway_service.answers_in_time,
    nodes.answers_are_current,
    gateway_reads.answers_are_current,
    interbank.end_as_answered,
    interbank.answers_get_the_end,
    interbank.inbox_is_whole,
    interbank.returned_once,
    interbank.told_once,
    interbank.true_enquiries,
    privacy.no_names,
    privacy.shows_outsiders_nothing,
    privacy.serves_insiders,
]
# These numbers were those of rules about protocol version 4.
UNUSED = (46, 48, 49)
NUMBERS = [number for number in range(1, len(RULES) + len(UNUSED) + 1) if number not in UNUSED]
TIMED: set[Rule] = {
    progress.resumes_in_time,
    progress.stops_in_time,
    isolation.hands_back_in_time,
    progress.takes_over_in_time,
    inclusion.accepted_is_included,
    handovers.switch_in_time,
    progress.archives_in_time,
    gateway_service.answers_in_time,
}


def apply(rule: Rule, facts: Facts) -> Tally:
    tally = Tally(f"{NUMBERS[RULES.index(rule)]:2}. {rule.__doc__}")
    rule(facts, tally)
    return tally


def judge(record: Record, timed: bool) -> list[Tally]:
    facts = Facts(record)
    return [apply(rule, facts) for rule in RULES if timed or rule not in TIMED]
