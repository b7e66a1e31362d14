//! Settlement: the one function from a state and a block's orders to their outcomes and writes.
//!
//! An outcome depends on those before it, so one thread decides them all, and does nothing else.
//! Fetching the accounts comes before that, and hashing their entries after, on every core.

mod atomic;
mod early;
mod entries;
mod holding;
mod issuing;
mod keys;
mod members;
mod registering;
mod running;
mod settlement;
mod timing;
mod touched;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use keyturn_chain::{
    Amount, AssetId, Body, Hold, LogEntry, LogKey, Order, Outcome, Posting, Reason, Transfer,
    TransferId,
};
use keyturn_crypto::Rule;
use keyturn_governance::Quotas;

use self::members::Member;
use self::settlement::{Decided, Settlement};
use crate::accounts::Record;
use crate::clear::Cleared;
use crate::registers::Book;
use crate::rules::Rules;
use crate::{State, parallel};

/// What a block's orders are given as.
#[derive(Clone, Copy)]
pub enum Form<'a> {
    Signed,
    /// As a committed body lists them, which does not show where one bulk ends.
    Listed(&'a Body, RunningHashes),
}

impl Form<'_> {
    pub fn is_listed(self) -> bool {
        matches!(self, Self::Listed(..))
    }

    #[inline]
    fn deadline(self, member: &Member<'_>) -> Option<u64> {
        match self {
            Self::Signed => member.whole.as_dispatch()?.part(member.index as usize).deadline,
            Self::Listed(body, _) => body.enclosures.deadline(member.place),
        }
    }

    /// Fails if the body lists, for the member at `place`, a rejection that only its witness can explain.
    #[inline]
    fn witnessed(self, place: u32) -> Result<(), Reason> {
        let Self::Listed(body, _) = self else { return Ok(()) };
        match body.transfers.get(place as usize).map(|(_, outcome)| *outcome) {
            Some(Outcome::Rejected(
                reason @ (Reason::WrongTerms | Reason::BulkFailed | Reason::BulkUnfunded),
            )) => Err(reason),
            _ => Ok(()),
        }
    }
}

/// Where the running hashes of the accounts' entries come from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum RunningHashes {
    Computed,
    /// From the body's postings.
    Trusted,
}

/// All that a block's orders change.
pub struct Writes {
    /// The accounts that have changed, in order of number.
    pub records: Vec<(u32, Record)>,
    /// The references that are used, in order.
    pub used: Vec<LogKey>,
    pub quotas: Quotas,
    pub account_count: u32,
    pub supplies: Vec<Amount>,
    /// The slots of holds that have changed.
    pub holds: BTreeMap<u32, Option<Hold>>,
    /// The registers that may have.
    pub books: BTreeMap<AssetId, Book>,
    /// The times that the block could have with the same outcomes.
    pub times: RangeInclusive<u64>,
    pub trace: Trace,
}

/// What a block's orders leave outside the state.
pub struct Trace {
    /// In order of the accounts' first entries.
    pub postings: Vec<Posting>,
    /// Of each transfer that the body lists.
    pub ids: Vec<TransferId>,
    pub logged: Vec<LogEntry>,
    pub expiries: Vec<(Transfer, Outcome)>,
}

impl State {
    /// Settles a block's `orders`. The lists in `cleared`, joined, have a place for each member, and
    /// so have the outcomes: `None` if it is not cleared, repeats one of this block, or finds no room.
    pub(crate) fn settle<'a>(
        &'a self,
        (form, clock_ms): (Form<'a>, u64),
        orders: impl Iterator<Item = &'a Order>,
        cleared: &[&'a [Option<Cleared>]],
    ) -> (Vec<Option<Outcome>>, Writes) {
        let (members, touched) = members::fetch(&self.accounts, orders, cleared);
        let time_ms = self.clock_after(clock_ms).time_ms();
        let mut settlement = Settlement::new(self, (form, time_ms), touched, members.len());
        settlement.take(&members);
        let expiries = settlement.expire();
        let expired = expiries.iter().map(|(transfer, _)| &transfer.order);
        let expired = Vec::from_iter(Order::ids(expired.clone()).zip(expired));
        settlement.add_new_asset();
        let Settlement {
            rules,
            decided,
            mut touched,
            quotas,
            supplies,
            holds,
            ended,
            books,
            timing,
            ..
        } = settlement;
        let account_count = touched.accounts;

        let post = || {
            entries::post(&rules, form, (&decided, &expired), &mut touched);
            (touched.postings(), touched.into_changed())
        };
        let list = || {
            let mut outcomes = vec![None; cleared.iter().map(|some| some.len()).sum()];
            decided.iter().for_each(|it| outcomes[it.member.place as usize] = Some(it.outcome));
            let each = decided.iter().map(|it| (it.member.cleared.id, it.member.cleared.held));
            (outcomes, each.collect::<(Vec<_>, _)>(), logged(&decided, ended, &rules))
        };
        let ((postings, records), (outcomes, (mut ids, used), logged)) =
            parallel::join(decided.len(), post, list);
        ids.extend(expired.into_iter().map(|(id, _)| id));
        let trace = Trace { postings, ids, logged, expiries };
        let (holds, times) = (holds.written, timing.into_span());
        (
            outcomes,
            Writes { records, used, quotas, account_count, supplies, holds, books, times, trace },
        )
    }
}

fn logged(decided: &[Decided<'_>], ended: Vec<LogEntry>, rules: &Rules<'_>) -> Vec<LogEntry> {
    let decided = if rules.has(Rule::LastingReferences) { decided } else { &[] };
    let mut entries = Vec::with_capacity(decided.len());
    entries.extend((0..).zip(decided).filter_map(|(position, &Decided { member, outcome })| {
        let Cleared { id: transfer, held: key, log_room, .. } = *member.cleared;
        log_room.map(|_| LogEntry { key, height: rules.height, position, transfer, outcome })
    }));
    if !ended.is_empty() {
        entries.extend(ended);
        // This sort merges the two runs in one pass.
        entries.sort_by_key(LogEntry::rank);
    }
    entries
}
