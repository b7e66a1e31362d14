//! Brings the accounts up to date with a block's entries.

use std::io;

use borsh::BorshSerialize;
use keyturn_chain::{
    AccountId, Amount, Details, Entry, Height, LogKey, Memory, Outcome, Place, Role,
};
use keyturn_crypto::{Domain, Hash, Rule};

use super::members::Member;
use super::running::{self, Link};
use super::settlement::Decided;
use super::touched::{Line, Tally, Touched};
use super::{Form, RunningHashes, early};
use crate::accounts::Record;
use crate::clear::Gist;
use crate::parallel::{self, ITEMS_A_JOB};
use crate::rules::Rules;

/// `expired` has the members of the positions after those that were `decided`. It gives the reference that each
/// of those has used.
pub fn post(
    rules: &Rules<'_>,
    form: Form<'_>,
    (decided, expired): (&[Decided<'_>], &[Member<'_>]),
    touched: &mut Touched<'_>,
) -> Vec<LogKey> {
    if rules.has(Rule::SentRecords) && !rules.has(Rule::LastingReferences) {
        early::record_sent(touched, rules, decided);
    }
    let Touched { records, tallies, posted, lines, .. } = touched;
    let hash = || {
        if let Form::Listed(body, RunningHashes::Trusted) = form {
            let each = posted.iter().zip(&body.postings);
            vec![each.map(|(slot, it)| (*slot, it.entries_hash)).collect()]
        } else {
            let link = |number: usize| {
                let Line { position, role, balance, paid, .. } = lines[number];
                let source = match (paid, decided.get(position as usize)) {
                    (Some((gist, counterparty)), _) => Source::Paid(gist, counterparty),
                    (_, Some(decided)) => Source::Other(decided.member, decided.outcome),
                    _ => {
                        Source::Other(&expired[position as usize - decided.len()], Outcome::Expired)
                    }
                };
                EntryLink { source, balance, position, role }
            };
            let items = (tallies.iter().map(|it| it.entries), lines.iter().map(|it| it.slot));
            let before = |slot| records[slot as usize].1.posting.entries_hash;
            running::extend(rules.height, items, link, before)
        }
    };
    let note = || {
        let mut news = vec![News::default(); tallies.len()];
        let used = Vec::from_iter(decided.iter().map(|Decided { member, .. }| {
            let latest = &mut news[member.sender as usize].latest_created;
            *latest = member.gist.created.max(*latest);
            member.held()
        }));
        (news, used)
    };
    let (hashes, (mut news, used)): (Vec<_>, _) = parallel::join(decided.len(), hash, note);
    hashes.iter().flatten().for_each(|(slot, hash)| news[*slot as usize].hash = Some(hash));
    let jobs = records.chunks_mut(ITEMS_A_JOB).zip(tallies.chunks(ITEMS_A_JOB));
    let jobs = jobs.zip(news.chunks(ITEMS_A_JOB)).collect();
    parallel::for_each(news.len(), jobs, |((records, tallies), news): ((&mut [_], _), _)| {
        for (((_, record), tally), news) in records.iter_mut().zip(tallies).zip(news) {
            update(record, tally, news, rules);
        }
    });
    used
}

/// What a block does to an account beyond its tally.
#[derive(Clone, Copy, Default)]
struct News<'a> {
    /// The highest `created` of its own orders, or 0.
    latest_created: u64,
    hash: Option<&'a Hash>,
}

#[inline]
fn update(record: &mut Record, tally: &Tally, news: &News<'_>, rules: &Rules<'_>) {
    if tally.entries > 0 && rules.has(Rule::LastingReferences) {
        let profile = record.start_profile();
        if tally.undated > 0 {
            profile.logged.add(rules.epoch, tally.undated);
        }
        if let (1.., Memory::Dated(floor)) = (news.latest_created, &mut profile.memory) {
            floor.cover(news.latest_created, rules.height, rules.window_blocks);
        }
    }
    record.posting.balance = tally.balance;
    record.posting.entries += u64::from(tally.entries);
    news.hash.inspect(|hash| record.posting.entries_hash = **hash);
}

#[derive(Clone, Copy)]
struct EntryLink<'a> {
    source: Source<'a>,
    balance: Amount,
    position: u32,
    role: Role,
}

#[derive(Clone, Copy)]
enum Source<'a> {
    /// As [`Line::paid`].
    Paid(&'a Gist, &'a AccountId),
    Other(&'a Member<'a>, Outcome),
}

impl Link for EntryLink<'_> {
    const DOMAIN: Domain = Entry::DOMAIN;
    type Common = Height;

    #[inline]
    fn warm(&self) {
        match self.source {
            Source::Paid(gist, AccountId(other)) => {
                std::hint::black_box(gist.id.0[0] ^ other[0] ^ other[31]);
            }
            Source::Other(member, _) => member.warm(),
        }
    }

    #[inline(always)]
    fn write(&self, height: Height, to: &mut impl io::Write) -> io::Result<()> {
        let &Self { source, balance, position, role } = self;
        match source {
            Source::Paid(&Gist { id, reference, amount, created }, &counterparty) => Entry {
                height,
                position,
                transfer: id,
                reference,
                details: Details { created: (created > 0).then_some(created), ..Details::NONE },
                annex: None,
                role,
                counterparty,
                amount,
                outcome: Outcome::Settled,
                balance,
            }
            .serialize(to),
            Source::Other(member, outcome) => {
                let listed = (member.gist.id, member.whole, member.index.into());
                Entry::of_member(Place { height, position }, listed, outcome, role, balance)
                    .serialize(to)
            }
        }
    }
}
