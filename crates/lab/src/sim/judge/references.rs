//! The check of protocol version 5's references: the kinds of accounts, the floors, and the log with its
//! bounds. That no payment has two outcomes is for [the books](super::Books).

use std::collections::BTreeMap;

use keyturn_chain::{
    AccountId, AccountKind, Action, Body, Genesis, Height, LastingLimits, LogSummary, Order,
    Outcome, Payment, Reason, Transfer, Witness, Witnesses, encode,
};
use keyturn_crypto::Hash;
use keyturn_ledger::State;

use super::sent::id_of;
use super::{Books, Verdict, require};

pub struct References {
    window_blocks: u64,
    epoch_blocks: u64,
    accounts: BTreeMap<AccountId, Account>,
    since: Option<Height>,
    /// The whole subtrees of the log from the left, each with its number of entries.
    peaks: Vec<(u64, Hash)>,
    /// How many members of committed bulks were dropped, by the first reason that the judge has found.
    pub dropped: BTreeMap<&'static str, u64>,
}

#[derive(Default)]
struct Account {
    number: u32,
    /// That for the open height, if the account is dated.
    floor: Option<u64>,
    /// The height and the `created` of each outcome that has one.
    dated: Vec<(Height, u64)>,
    /// Its entries of the log in this epoch.
    logged: u32,
}

/// What the state before a block allows it.
struct Allowance {
    latest_created: u64,
    per_block: u64,
    per_account: u32,
}

impl References {
    pub fn new(genesis: &Genesis, first: impl Iterator<Item = AccountId>) -> Self {
        let accounts =
            first.zip(0..).map(|(id, number)| (id, Account { number, ..Account::default() }));
        Self {
            window_blocks: genesis.window_blocks,
            epoch_blocks: genesis.epoch_blocks,
            accounts: accounts.collect(),
            since: None,
            peaks: Vec::new(),
            dropped: BTreeMap::new(),
        }
    }

    /// Whether no later block may take `order`, since it is at or below its sender's floor.
    pub fn is_too_old(&self, order: &Order) -> bool {
        let floor = self.accounts.get(&order.sender).and_then(|account| account.floor);
        order.details.created.zip(floor).is_some_and(|(created, floor)| created <= floor)
    }

    /// Judges the block that follows the state `before`. `books` hold it already, and `signed` are its
    /// transfers with bulks whole.
    pub fn enter(
        &mut self,
        before: &State,
        books: &Books,
        body: &Body,
        signed: &[Transfer],
    ) -> Verdict {
        let settled = body.transfers.iter().filter(|(_, outcome)| *outcome == Outcome::Settled);
        let opened = settled.filter_map(|(Transfer { order, .. }, _)| match &order.action {
            Action::Open { keys, kind, asset, .. } => Some((*asset, *kind, keys)),
            _ => None,
        });
        let issuer =
            before.governance().new_asset().map(|new| (Some(new.code), new.kind, &new.keys));
        for (asset, kind, keys) in opened.chain(issuer) {
            let (number, floor) =
                (self.accounts.len() as u32, (kind == AccountKind::Dated).then_some(0));
            self.accounts.insert(
                AccountId::in_asset(asset, kind, keys),
                Account { number, floor, ..Account::default() },
            );
        }
        let height = before.height().next();
        if before.committee().version.0 < 5 {
            let is_early = signed.iter().any(|transfer| encode(&transfer.order)[56] == 0xfe);
            return require!(!is_early, Activation, "block {height} holds an order of version 5");
        }
        self.since.get_or_insert(height);
        if height.0.is_multiple_of(self.epoch_blocks) {
            self.accounts.values_mut().for_each(|account| account.logged = 0);
        }
        let block_ms = u64::from(before.governance().block_settings().block_ms);
        let LastingLimits { per_second, per_account } = before.governance().lasting_limits();
        let mut allowance = Allowance {
            latest_created: before.time_ms().saturating_add(self.window_blocks * block_ms / 4),
            per_block: (u64::from(per_second) * block_ms).div_ceil(1000),
            per_account,
        };
        for (position, (Transfer { order, .. }, outcome)) in (0..).zip(body.ordered()) {
            let (reference, objection) = (order.reference, self.objection(order, &allowance));
            require!(
                objection.is_none(),
                ExactlyOnce,
                "block {height} holds {reference}: {objection:?}"
            )?;
            let is_cancelled = *outcome == Outcome::Rejected(Reason::Cancelled);
            require!(
                is_cancelled == (order.action == Action::Cancel),
                Money,
                "{reference} is {outcome:?}"
            )?;
            let sender = self.accounts.get_mut(&order.sender).expect("the books know the sender");
            if let Some(created) = order.details.created {
                sender.dated.push((height, created));
                continue;
            }
            (sender.logged, allowance.per_block) = (sender.logged + 1, allowance.per_block - 1);
            let outcome: u8 = match outcome {
                Outcome::Held => 255,
                Outcome::Declined => 254,
                other => encode(other).iter().sum(),
            };
            let leaf: (u8, u32, _, _, u32, _, _) =
                (0, sender.number, reference, height, position, id_of(order), outcome);
            self.append(Hash::raw(&encode(&leaf)));
        }
        let has_room = body.ordered().len() < before.capacity().outcomes;
        dropped_members(body, signed).filter(|_| has_room).try_for_each(|order| {
            let used = books.outcome_of(&order.reference).and_then(|(used, _)| {
                match order.details.created {
                    _ if used + self.window_blocks >= height => Some("held"),
                    None => Some("logged"),
                    Some(_) => None,
                }
            });
            let why = used.or(self.objection(&order, &allowance));
            why.into_iter().for_each(|why| *self.dropped.entry(why).or_default() += 1);
            require!(
                why.is_some(),
                Inclusion,
                "block {height} drops {} for no reason",
                order.reference
            )
        })
    }

    /// Why a block must drop a member whose reference is free.
    fn objection(&self, order: &Order, allowance: &Allowance) -> Option<&'static str> {
        let sender = &self.accounts[&order.sender];
        let is_lasting = matches!(
            order.action,
            Action::Rekey { .. }
                | Action::Claim { .. }
                | Action::Issue { .. }
                | Action::Redeem { .. }
                | Action::Suspend { .. }
        );
        Some(match order.details.created {
            Some(_) if sender.floor.is_none() || is_lasting => "wrong kind",
            Some(_) if self.is_too_old(order) => "too old",
            Some(created) if created > allowance.latest_created => "ahead",
            None if sender.logged >= allowance.per_account => "account's limit",
            None if allowance.per_block == 0 => "block's limit",
            _ => return None,
        })
    }

    fn append(&mut self, leaf: Hash) {
        let (mut size, mut root) = (1, leaf);
        while let Some((_, left)) = self.peaks.pop_if(|(left, _)| *left == size) {
            (size, root) = (2 * size, node(left, root));
        }
        self.peaks.push((size, root));
    }

    /// `state` must be at the height of the last block entered. It takes each floor from there, once that
    /// is within what is promised.
    pub fn agree_with(&mut self, state: &State) -> Verdict {
        let root =
            self.peaks.iter().rev().map(|(_, root)| *root).reduce(|right, left| node(left, right));
        let (size, root) =
            (self.peaks.iter().map(|(size, _)| size).sum(), root.unwrap_or(Hash::raw(&[])));
        let (held, right) = (
            state.log().map(|log| log.summary()),
            self.since.map(|since| LogSummary { since, size, root }),
        );
        require!(held == right, ExactlyOnce, "the log is {held:?}, not {right:?}")?;
        let open = state.height().next();
        for (id, Account { floor, dated, .. }) in &mut self.accounts {
            let Some(floor) = floor else { continue };
            let latest = |age| {
                dated
                    .iter()
                    .filter(|(at, _)| *at + age < open)
                    .map(|(_, created)| *created)
                    .max()
                    .unwrap_or(0)
            };
            let promised = latest(self.window_blocks).max(*floor)..=latest(self.window_blocks / 2);
            let held = state.account(id).and_then(|it| Some(it.standing.floor()?.at(open)));
            require!(
                held.is_some_and(|it| promised.contains(&it)),
                ExactlyOnce,
                "{id} has the floor {held:?}, not {promised:?}"
            )?;
            *floor = held.unwrap_or_default();
        }
        Ok(())
    }
}

fn node(left: Hash, right: Hash) -> Hash {
    Hash::raw(&encode(&(1_u8, left, right)))
}

/// The members of a body's bulks that have no outcome there.
fn dropped_members<'a>(body: &'a Body, signed: &'a [Transfer]) -> impl Iterator<Item = Order> + 'a {
    let witnesses = if let Witnesses::Kept(all) = &body.witnesses { &all[..] } else { &[] };
    witnesses.iter().zip(signed).flat_map(|(witness, Transfer { order, .. })| {
        let dropped = if let Witness::Bulk { dropped, .. } = witness { &dropped[..] } else { &[] };
        dropped
            .iter()
            .map(|(_, payment)| Payment::order(payment.clone(), order.sender, order.last_valid))
    })
}
