//! The chain's side of a verdict: its payments and balances, and how they differ from the clients' rows.

use hashbrown::HashMap;
use itertools::{EitherOrBoth, Itertools};
use keyturn::load::{Fate, Timed};
use keyturn_chain::{AccountId, Action, Body, Genesis, Height, Order, Outcome};
use rayon::slice::ParallelSliceMut;
use serde::Serialize;

use super::record::{Mark, Seen};

pub struct Books {
    /// The last block that is entered.
    pub height: Height,
    /// Of each block, from height 1 on.
    pub sizes: Vec<Size>,
    payments: Vec<Listed>,
    /// What the payments moved, and what the chain says, since genesis.
    moved: HashMap<AccountId, (i128, i128)>,
    opening_balance: i128,
}

/// What can be worked out from one body alone, and so for several at once.
pub struct Page {
    height: Height,
    size: Size,
    payments: Vec<Listed>,
}

#[derive(Serialize)]
pub struct Size {
    body: usize,
    /// Its transfers, as their senders signed them.
    payment: usize,
}

struct Listed {
    mark: Mark,
    height: Height,
    fate: Fate,
}

#[derive(Debug, Default, PartialEq, Eq, Serialize)]
pub struct Differences {
    /// Acknowledged, but not on the chain at that height with that outcome.
    pub lost: usize,
    /// On the chain twice, or never sent.
    pub unexpected: usize,
    /// Accounts whose last balance on the chain is not what the payments add up to.
    pub wrong_balances: usize,
}

impl Page {
    pub fn of(height: Height, body: &Body) -> Self {
        let orders = body.transfers.iter().map(|(transfer, outcome)| (&transfer.order, outcome));
        // A credit transfer counts once: as the end of its hold, or as the rejection of that.
        let paid = orders.filter(|(order, outcome)| match order.action {
            Action::Open { .. } | Action::Amend(_) | Action::Publish(_) => false,
            Action::End(_) => !outcome.is_rejected(),
            _ => **outcome != Outcome::Held,
        });
        let payments = paid.map(|(order, outcome)| {
            let ((_, to, amount), from) = (order.effect(), payer(order));
            let fate = if *outcome == Outcome::Settled { Fate::Settled } else { Fate::Rejected };
            Listed { mark: Mark::of(order.id(), from, to, amount), height, fate }
        });
        let signed = body.signed_transfers().unwrap_or_default();
        let lengths = [borsh::object_length(body), borsh::object_length(&signed)];
        let [body, payment] = lengths.map(|length| length.expect("it was decoded"));
        Self { height, size: Size { body, payment }, payments: payments.collect() }
    }
}

fn payer(order: &Order) -> AccountId {
    order.pledge(0).map_or(order.sender, |it| it.sender)
}

impl Books {
    pub fn new(genesis: &Genesis) -> Self {
        let balance = genesis.accounts.supply.0 / genesis.accounts.count;
        Self::empty(balance.into())
    }

    fn empty(opening_balance: i128) -> Self {
        let (height, sizes, payments, moved) = Default::default();
        Self { height, sizes, payments, moved, opening_balance }
    }

    pub fn enter(&mut self, page: Page, body: &Body) {
        assert_eq!(page.height, self.height.next(), "each body is read once, in order");
        self.height = page.height;
        self.sizes.push(page.size);
        self.payments.extend(page.payments);
        for (transfer, outcome) in body.transfers.iter().filter(|(_, it)| !it.is_rejected()) {
            let (order, (_, to, amount)) = (&transfer.order, transfer.order.effect());
            // A load opens its accounts of other suites, which had nothing in genesis.
            let is_new = matches!(order.action, Action::Open { .. });
            let lacked = if is_new { self.opening_balance } else { 0 };
            if order.pledge(0).is_none() {
                self.moved.entry(order.sender).or_default().0 -= i128::from(amount.0);
            }
            if *outcome != Outcome::Held {
                let gainer = if *outcome == Outcome::Settled { to } else { payer(order) };
                self.moved.entry(gainer).or_default().0 += i128::from(amount.0) - lacked;
            }
        }
        for posting in &body.postings {
            let moved = i128::from(posting.balance.0) - self.opening_balance;
            self.moved.entry(posting.account).or_default().1 = moved;
        }
    }

    /// `rows` must be all that was ever sent to the network. It leaves them in another order.
    pub fn compare(&mut self, rows: &mut [Seen]) -> Differences {
        rows.par_sort_unstable_by_key(|row| row.mark);
        self.payments.par_sort_unstable_by_key(|payment| (payment.mark, payment.height));
        let wrong_balances = self.moved.values().filter(|(paid, posted)| paid != posted).count();
        let mut found = Differences { wrong_balances, ..Differences::default() };
        for pair in rows.iter().merge_join_by(&self.payments, |row, it| row.mark.cmp(&it.mark)) {
            let (row, listed) = match pair {
                EitherOrBoth::Both(row, it) => (row.timing(), Some((it.height, it.fate))),
                EitherOrBoth::Left(row) => (row.timing(), None),
                EitherOrBoth::Right(_) => {
                    found.unexpected += 1;
                    continue;
                }
            };
            found.lost +=
                usize::from(row.height.is_some_and(|at| Some((at, row.outcome)) != listed));
        }
        found
    }
}

#[cfg(test)]
mod tests {
    use keyturn::load::Row;
    use keyturn_chain::{Amount, Posting, Reference, Transfer};
    use keyturn_crypto::Hash;

    use super::*;

    #[test]
    fn every_difference_between_the_rows_and_the_chain_is_found() {
        let [from, to] = [1, 2].map(|byte| borsh::from_slice(&[byte; 32]).unwrap());
        let (amount, height) = (Amount(5), Height(1));
        let order =
            Order::new(from, Reference([1; 16]), height, Action::Pay { receiver: to, amount });
        let differences = |copies: usize, posted: u64, rows: &[&Row]| {
            let entries_hash = Hash::default();
            let posting =
                |(account, balance)| Posting { account, balance, entries: 1, entries_hash };
            let body = Body {
                transfers: vec![(Transfer::bare(order.clone()), Outcome::Settled); copies],
                postings: [(from, Amount(100 - posted)), (to, Amount(100 + posted))]
                    .map(posting)
                    .into(),
                ..Body::default()
            };
            let mut books = Books::empty(100);
            books.enter(Page::of(height, &body), &body);
            let found = books.compare(&mut Vec::from_iter(rows.iter().map(|&row| row.into())));
            [found.lost, found.unexpected, found.wrong_balances]
        };
        let (id, done_ms, outcome) = (order.id(), Some(1.0), Fate::Settled);
        let row = Row {
            row: 0,
            id,
            from,
            to,
            amount,
            due_ms: 0.0,
            done_ms,
            outcome,
            height: Some(height),
        };
        let unanswered = Row { done_ms: None, outcome: Fate::Unanswered, height: None, ..row };
        assert_eq!(differences(1, 5, &[&row]), [0, 0, 0]);
        assert_eq!(differences(1, 5, &[&unanswered]), [0, 0, 0]);
        assert_eq!(differences(0, 0, &[&unanswered]), [0, 0, 0]);
        assert_eq!(differences(0, 0, &[&row]), [1, 0, 0]);
        assert_eq!(differences(1, 5, &[&row, &row]), [1, 0, 0]);
        assert_eq!(differences(1, 5, &[&Row { height: Some(Height(2)), ..row }]), [1, 0, 0]);
        assert_eq!(differences(1, 5, &[&Row { outcome: Fate::Rejected, ..row }]), [1, 0, 0]);
        assert_eq!(differences(1, 5, &[&Row { amount: Amount(6), ..row }]), [1, 1, 0]);
        assert_eq!(differences(1, 5, &[&Row { to: from, ..row }]), [1, 1, 0]);
        assert_eq!(differences(1, 5, &[]), [0, 1, 0]);
        assert_eq!(differences(2, 10, &[&row]), [0, 1, 0]);
        assert_eq!(differences(1, 6, &[&row]), [0, 0, 2]);
    }
}
