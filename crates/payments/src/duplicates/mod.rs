//! Finds rows that an earlier file has paid under another reference, as after a spreadsheet or an
//! editor has changed it. The chain cannot see those (journal/payment-files.md).

mod compare;
mod copies;
mod statement;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use itertools::Itertools;
use keyturn_chain::{AccountId, Action, Height, Outcome, Reference};
use keyturn_client::{Light, Paid, Payment, Payments, Search};
use keyturn_crypto::Hash;

use self::compare::{Current, Earlier, Item};
use self::copies::{Copies, encode};
use self::statement::Excerpt;
use crate::{Notice, Notify, Payroll, Result};

/// Equal files that are further apart are taken for two months' payments.
const RECENT: Duration = Duration::from_hours(20 * 24);

/// The files that one account has sent or drafted.
#[derive(Debug, Clone)]
pub struct PaidFiles {
    sender: AccountId,
    wallet: Option<PathBuf>,
    allows_duplicates: bool,
}

/// A row that may repeat `item`.
struct Suspect {
    place: usize,
    item: Item,
    /// Whether an order or a draft of `item` may still be open.
    is_recent: bool,
}

impl PaidFiles {
    /// With `allows_duplicates` it only keeps copies, and objects to no row.
    pub fn new(sender: AccountId, wallet: Option<&Path>, allows_duplicates: bool) -> Self {
        Self { sender, wallet: wallet.map(Path::to_owned), allows_duplicates }
    }

    /// Keeps a copy of `payroll`. It comes before any of its rows is signed.
    pub(crate) fn keep(&self, light: &Light, payroll: &Payroll, notify: Notify<'_>) {
        if let Err(error) = self.copies(light).add(now(), None, &copy_of(payroll)) {
            notify(Notice::NoCopy(error.to_string()));
        }
    }

    /// By their places, the rows that may be duplicates, each with its earlier reference. `outcomes`
    /// are those of the rows up to the height `tip`.
    pub(crate) async fn duplicates(
        &self,
        light: &Light,
        payroll: &Payroll,
        (outcomes, tip): (&[Option<Paid>], Height),
        search: &Search,
        notify: Notify<'_>,
    ) -> Result<BTreeMap<usize, Reference>> {
        if !outcomes.contains(&None) {
            return Ok(BTreeMap::new());
        }
        let suspects = self.suspects(light, payroll, outcomes, tip, notify).await?;
        if suspects.is_empty() || self.allows_duplicates {
            return Ok(BTreeMap::new());
        }
        self.confirm(light, suspects, search).await
    }

    async fn suspects(
        &self,
        light: &Light,
        payroll: &Payroll,
        outcomes: &[Option<Paid>],
        tip: Height,
        notify: Notify<'_>,
    ) -> Result<Vec<Suspect>> {
        let (copies, now) = (self.copies(light), now());
        let (stored, own) = (copies.list()?, Hash::raw(&copy_of(payroll)));
        let is_recent = |seconds: u64| now < seconds.saturating_add(RECENT.as_secs());
        let has_passed = stored.iter().any(|copy| copy.hash == own && is_recent(copy.seconds));
        let current = Current::new(payroll, |place| outcomes[place].is_none());
        let mut suspects = Vec::new();
        let mut compare = |seconds: u64, earlier: &Earlier| {
            // Of two files with copies, the later has been compared with the earlier. So the same
            // command finishes a file, unless its rows have since been paid in another way.
            if has_passed && matches!(earlier, Earlier::File(_)) {
                return;
            }
            let is_recent = is_recent(seconds);
            let repeats = current.repeats_of(earlier, is_recent).into_iter();
            suspects.extend(repeats.map(|(place, item)| Suspect { place, item, is_recent }));
        };

        // Only the statement shows what other machines have paid.
        let [mut last, mut near] = [(); 2].map(|()| Excerpt::new(light, self.sender, tip));
        let oldest = tip.back(RECENT.div_duration_f64(light.block_time()) as u64);
        let first = stored.iter().filter_map(|copy| copy.read_through).fold(oldest, Height::max);
        last.read_after(first).await?;
        let mut unseen: HashSet<_> = last.references().collect();

        let mut uncopied = heights_of(&current.items, outcomes);
        // An old file matters only if it shares a number, or a reference, which then has an outcome.
        let needs_old = current.has_numbers() || outcomes.iter().any(Option::is_some);
        for copy in stored.iter().filter(|copy| needs_old || is_recent(copy.seconds)) {
            for (seconds, earlier) in copy.read()? {
                compare(seconds, &earlier);
                for item in earlier.items() {
                    uncopied.remove(&item.reference);
                    if is_recent(seconds) {
                        unseen.remove(&item.reference);
                    }
                }
            }
        }

        uncopied.retain(|reference, _| !unseen.contains(reference));
        near.read_around(&uncopied.into_values().sorted().dedup().collect_vec()).await?;
        if !(last.is_whole && near.is_whole) {
            notify(Notice::PartlyCompared);
        }
        let is_unseen = |item: &Item| unseen.contains(&item.reference);
        last.retain(|item| is_unseen(item) || current.shares(item));
        let read_through = last.is_whole.then_some(tip);
        let mut last = last.stretches();
        last.retain(|(_, stretch)| stretch.items().iter().any(is_unseen));
        for (age, earlier) in last.iter().chain(&near.stretches()) {
            compare(now.saturating_sub(*age), earlier);
        }
        // Without this copy, the next run only reads the statement again.
        let _ = copies.add(now, read_through, &encode(&last));
        Ok(suspects)
    }

    /// Leaves out those whose earlier row has failed, since a new try of that needs a new reference.
    async fn confirm(
        &self,
        light: &Light,
        suspects: Vec<Suspect>,
        search: &Search,
    ) -> Result<BTreeMap<usize, Reference>> {
        let list = Vec::from_iter(suspects.iter().map(|Suspect { item, .. }| {
            Payment::new(item.reference, Action::Pay { receiver: item.to, amount: item.amount })
        }));
        let payments = Payments { list: &list, former: &[], search: Some(search) };
        let attempts = light.attempts_before_signing(self.sender, payments).await?;
        let may_be_paid = |(suspect, paid): &(Suspect, Option<Paid>)| match paid {
            Some(Paid::Before(record)) => record.outcome == Outcome::Settled,
            // Items have no memo, so a payment with one looks like another.
            Some(Paid::Conflict(other)) => other.outcome == Outcome::Settled,
            Some(_) => false,
            None => suspect.is_recent || !attempts.is_whole,
        };
        let confirmed = suspects.into_iter().zip(attempts.paid).filter(may_be_paid);
        Ok(confirmed.map(|(it, _)| (it.place, it.item.reference)).collect())
    }

    fn copies(&self, light: &Light) -> Copies {
        let in_wallet =
            |wallet: &PathBuf| wallet.join("paid-files").join(light.network().to_string());
        let on_machine = light.state_dir("paid-files").map(|dir| dir.join(self.sender.to_string()));
        Copies(self.wallet.iter().map(in_wallet).chain(on_machine).collect())
    }
}

/// The height of each row's earlier outcome, by the row's reference.
fn heights_of(items: &[Item], outcomes: &[Option<Paid>]) -> HashMap<Reference, Height> {
    let height = |(item, paid): (&Item, &Option<Paid>)| match paid {
        Some(Paid::Before(record)) => Some((item.reference, record.proved_height()?)),
        _ => None,
    };
    items.iter().zip(outcomes).filter_map(height).collect()
}

fn copy_of(payroll: &Payroll) -> Vec<u8> {
    encode(&[(0, Earlier::File(Item::all_of(payroll)))])
}

fn now() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}
