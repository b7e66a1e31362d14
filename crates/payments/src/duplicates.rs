//! Finds the rows of a begun file whose references have been edited since they were paid. To the
//! chain those are new payments (journal/payment-files.md).

use std::collections::{BTreeMap, HashMap, HashSet};

use itertools::Itertools;
use keyturn_chain::{AccountId, Entry, Height, Outcome, Posting, Reference, Role};
use keyturn_client::{Error, Fate, Light, Result};

use crate::begun::Begun;
use crate::{Notice, Notify, Payroll};

/// The run that paid a file's first outcome may have paid other rows this many blocks before.
const NEAR_BLOCKS: u64 = 20;

/// Ties the open rows of a partly paid list to its first outcome, for a later [`find`].
pub(crate) fn note(light: &Light, sender: AccountId, payroll: &Payroll, fates: &[Fate]) {
    let height = |it: &Fate| if let Fate::Made(it) = it { it.proved_height() } else { None };
    let open = fates.iter().positions(Fate::is_open).map(|at| payroll.payments[at].reference());
    if let Some((first, notes)) =
        fates.iter().filter_map(height).min().zip(Begun::of(light, sender))
        && let open @ [_, ..] = &Vec::from_iter(open)[..]
    {
        // A machine that cannot write its state still pays.
        drop(notes.note(open, first));
    }
}

/// Keeps a place from which [`find`] can read the statement. A closed network shows no blocks in its stead.
pub(crate) fn note_place(
    light: &Light,
    Posting { account, entries_hash, .. }: &Posting,
    height: Height,
) {
    if let Some(notes) = Begun::of(light, *account).filter(|_| light.is_closed()) {
        drop(notes.note_place(height, *entries_hash));
    }
}

/// By their places, the open rows whose receiver and amount were paid under a name that the file lacks,
/// by the run that began the file or since. `fates` are those of the rows up to `tip`.
pub(crate) async fn find(
    light: &Light,
    sender: AccountId,
    payroll: &Payroll,
    (fates, tip): (&[Fate], Height),
    notify: Notify<'_>,
) -> Result<BTreeMap<usize, Reference>> {
    let made =
        || fates.iter().filter_map(|it| if let Fate::Made(it) = it { Some(it) } else { None });
    let (first, mut found) = (made().map(|it| it.proved_height()).min(), BTreeMap::new());
    if !fates.iter().any(Fate::is_open) {
        return Ok(found);
    }
    let rows = payroll.payments.iter().map(|it| it.reference());
    let noted = Begun::of(light, sender).and_then(|it| it.height(rows)).filter(|&it| it <= tip);
    let begun = payroll.begun.into_iter().chain(noted).min();
    let Some(first) = first.or(begun.map(Some)) else { return Ok(found) };
    let first = begun.into_iter().fold(first.ok_or(Error::NoStatement)?, Height::min);
    let runs: HashSet<_> = made().map(|it| it.id.last_valid()).collect();
    let open = fates.iter().positions(Fate::is_open);
    let open = open.into_group_map_by(|&at| (payroll.rows[at].to, payroll.rows[at].amount.0));
    let mut open: HashMap<_, _> =
        open.into_iter().map(|(terms, at)| (terms, at.into_iter())).collect();
    let name = |(reference, at): (_, usize)| (reference, payroll.payments[at].details.created);
    let own: HashSet<_> = payroll.references().map(name).collect();
    let ids: HashSet<_> = made().map(|it| it.id).collect();
    let on_entries = |entries: &[Entry]| {
        let lost = entries.iter().filter(|it| {
            (it.role, it.outcome) == (Role::Payer, Outcome::Settled)
                && (it.height >= first || runs.contains(&it.transfer.last_valid()))
                && !own.contains(&(it.reference, it.details.created))
                && !ids.contains(&it.transfer)
        });
        found.extend(lost.filter_map(|it| {
            Some((open.get_mut(&(it.counterparty, it.amount.0))?.next()?, it.reference))
        }));
        notify(Notice::Progress);
    };
    read_entries(light, sender, [first, tip.max(first)], on_entries).await?;
    Ok(found)
}

/// Passes on the entries of `sender` from shortly before the one at `first` through `tip`.
async fn read_entries(
    light: &Light,
    sender: AccountId,
    [first, tip]: [Height; 2],
    mut on_entries: impl FnMut(&[Entry]),
) -> Result<()> {
    let (mut from, mut known) = (first.back(NEAR_BLOCKS), None);
    // The nearest noted place before those blocks, and one among them. That serves only if they had no entry
    // before it.
    let places = Begun::of(light, sender).map(|it| it.places()).unwrap_or_default();
    let (before, among) = places.split_at(places.partition_point(|it| it.0 < from));
    let among = among.first().filter(|it| it.0 < first).map(|&(_, hash)| (from, hash));
    let mut places =
        Vec::from_iter(before.last().map(|it| (it.0.next(), it.1)).into_iter().chain(among));
    while from <= tip {
        match light.statement_page_after(known, sender, from, tip).await {
            // A page needs the hash before it, or else entries that may be far older.
            Err(error)
                if error.is_pruned()
                    && let Some((next, hash)) = places.pop() =>
            {
                (from, known) = (next, Some(hash));
            }
            // Whole blocks do not.
            Err(error) if error.is_pruned() && from <= first => {
                from = from.max(first.back(NEAR_BLOCKS));
                let mut blocks = light.commits(from, true);
                while from <= first {
                    let (header, body) = match blocks.next().await {
                        Err(refusal) if refusal.is_not_permitted() => return Err(error),
                        block => block?,
                    };
                    let body = body.expect("bodies were asked for");
                    on_entries(&Entry::of_account(&sender, header.height, &body));
                    known = body.posting(&sender).map(|it| it.1.entries_hash).or(known);
                    from = header.height.next();
                }
            }
            Err(error) => return Err(error),
            Ok(page) => {
                places.clear();
                on_entries(&page.entries);
                (from, known) = (page.through.next(), Some(page.closing_hash));
            }
        }
    }
    Ok(())
}
