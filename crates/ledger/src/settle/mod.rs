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

use keyturn_chain::{Amount, AssetId, Body, LogEntry, LogKey, Outcome, Posting, Reason, Transfer};
use keyturn_crypto::Rule;
use keyturn_governance::Quotas;

use self::members::Member;
pub use self::members::Row;
use self::settlement::{Decided, Settlement};
use crate::accounts::Record;
use crate::clear::Gist;
use crate::holds::Written;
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

    #[inline(always)]
    fn deadline(self, member: &Member<'_>) -> Option<u64> {
        match self {
            Self::Signed if member.is_ordinary() => None,
            Self::Signed => member.whole.as_dispatch()?.part(member.index as usize).deadline,
            Self::Listed(body, _) => body.enclosures.deadline(member.place),
        }
    }

    /// Fails if the body lists, for the member at `place`, a rejection that only its witness can explain.
    #[inline(always)]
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
    pub holds: Written,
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
    pub logged: Vec<LogEntry>,
}

/// All that a body lists.
#[derive(Debug, Clone)]
pub struct Outcomes {
    /// For each member of the block's orders. `None` if it is not cleared, repeats one of this block, or
    /// finds no room.
    pub each: Vec<Option<Outcome>>,
    pub expiries: Vec<(Transfer, Outcome)>,
    pub expiry_gists: Vec<Gist>,
}

/// A block whose outcomes are decided, and whose accounts have yet to get their entries.
pub struct Settled<'a>(Settlement<'a>);

impl State {
    /// Settles the `rows` of a block whose orders have this many members, cleared or not.
    pub(crate) fn settle<'a>(
        &'a self,
        (form, clock_ms): (Form<'a>, u64),
        rows: &'a mut [Row<'_>],
        places: usize,
    ) -> (Outcomes, Settled<'a>) {
        let touched = members::fetch(&self.accounts, rows);
        let time_ms = self.clock_after(clock_ms).time_ms();
        let mut settlement = Settlement::new(self, (form, time_ms), touched, places);
        rows.iter().for_each(|row| settlement.take(row.members()));
        let expiries = settlement.expire();
        let expiry_gists = Gist::of_each(expiries.iter().map(|(it, _)| &it.order));
        settlement.add_new_asset();
        let each = std::mem::take(&mut settlement.outcomes);
        (Outcomes { each, expiries, expiry_gists }, Settled(settlement))
    }
}

impl Settled<'_> {
    /// `outcomes` are those that came with it.
    pub fn writes(self, outcomes: &Outcomes) -> Writes {
        let Settlement {
            rules,
            form,
            decided,
            mut touched,
            quotas,
            supplies,
            holds,
            ended,
            books,
            timing,
            undated,
            ..
        } = self.0;
        let expired = outcomes.expiries.iter().zip(&outcomes.expiry_gists);
        let expired =
            Vec::from_iter(expired.map(|((it, _), gist)| Member::of_chain(&it.order, gist)));
        let account_count = touched.accounts;
        let post = || {
            let used = entries::post(&rules, form, (&decided, &expired), &mut touched);
            (touched.postings(), touched.into_changed(), used)
        };
        let log = || logged(&decided, undated, ended, &rules);
        let ((postings, records, used), logged) = parallel::join(undated, post, log);
        let (trace, holds, times) = (Trace { postings, logged }, holds.written, timing.into_span());
        Writes { records, used, quotas, account_count, supplies, holds, books, times, trace }
    }
}

fn logged(
    decided: &[Decided<'_>],
    undated: usize,
    ended: Vec<LogEntry>,
    rules: &Rules<'_>,
) -> Vec<LogEntry> {
    let decided = if undated > 0 && rules.has(Rule::LastingReferences) { decided } else { &[] };
    let mut entries = Vec::with_capacity(decided.len());
    entries.extend((0..).zip(decided).filter_map(|(position, &Decided { member, outcome })| {
        let (key, transfer) = member.log_room().map(|_| (member.held(), member.gist.id))?;
        Some(LogEntry { key, height: rules.height, position, transfer, outcome })
    }));
    if !ended.is_empty() {
        entries.extend(ended);
        // This sort merges the two runs in one pass.
        entries.sort_by_key(LogEntry::rank);
    }
    entries
}
