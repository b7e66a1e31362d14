//! The check of protocol version 5's references: the kinds of accounts, the floors, and the log with its
//! bounds. That no payment has two outcomes is for [the books](super::Books).

use std::collections::BTreeMap;

use keyturn_chain::{
    AccountId, AccountKind, Action, Body, Genesis, Height, LastingLimits, LogSummary, Order,
    Outcome, Reason, Transfer, Witness, Witnesses, encode,
};
use keyturn_crypto::{Domain, Hash};
use keyturn_ledger::State;

use super::interbank::Beside;
use super::lives::id_of;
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
    per_member: u32,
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
        let per_block = (u64::from(per_second) * block_ms).div_ceil(1000);
        let mut allowance = Allowance {
            latest_created: before.time_ms().saturating_add(self.window_blocks * block_ms / 4),
            per_block,
            per_account,
            per_member: per_account.max((self.epoch_blocks / 2 * per_block) as u32),
        };
        for (position, (Transfer { order, .. }, outcome)) in (0..).zip(&body.transfers) {
            if *outcome != Outcome::Expired {
                self.enter_order((height, position), order, *outcome, (books, &mut allowance))?;
            }
            if books.interbank.is_in_force {
                self.enter_end((height, position), order, *outcome);
            }
        }
        let has_room = body.ordered().len() < before.capacity().outcomes;
        dropped_members(body, signed).filter(|_| has_room).try_for_each(|(order, beside)| {
            let used = books.outcome_of(&order.reference).and_then(|(used, _)| {
                match order.details.created {
                    _ if used + self.window_blocks >= height => Some("held"),
                    None => Some("logged"),
                    Some(_) => None,
                }
            });
            let why = used.or(self.objection(&order, books, &allowance));
            let why = why.or(books.is_stopped(&order).then_some("suspended"));
            let why = why.or(books.is_sealed_amiss(&order, beside).then_some("stale key"));
            why.into_iter().for_each(|why| *self.dropped.entry(why).or_default() += 1);
            require!(
                why.is_some(),
                Inclusion,
                "block {height} drops {} for no reason",
                order.reference
            )
        })
    }

    fn enter_order(
        &mut self,
        (height, position): (Height, u32),
        order: &Order,
        outcome: Outcome,
        (books, allowance): (&Books, &mut Allowance),
    ) -> Verdict {
        let (reference, objection) = (order.reference, self.objection(order, books, allowance));
        require!(
            objection.is_none(),
            ExactlyOnce,
            "block {height} holds {reference}: {objection:?}"
        )?;
        let is_cancelled = outcome == Outcome::Rejected(Reason::Cancelled);
        require!(
            is_cancelled == (order.action == Action::Cancel),
            Money,
            "{reference} is {outcome:?}"
        )?;
        if matches!(order.action, Action::End(_)) {
            return Ok(());
        }
        let weight = books.interbank.beside(order).ciphertext_bytes.div_ceil(1024).max(1) as u32;
        let sender = self.accounts.get_mut(&order.sender).expect("the books know the sender");
        if let Some(created) = order.details.created {
            sender.dated.push((height, created));
            return Ok(());
        }
        (sender.logged, allowance.per_block) = (sender.logged + weight, allowance.per_block - 1);
        let leaf: (u8, u32, _, _, u32, _, _) =
            (0, sender.number, reference, height, position, id_of(order), byte_of(outcome));
        self.append(Hash::raw(&encode(&leaf)));
        Ok(())
    }

    /// Logs the end of a lasting hold, if `order` has brought one.
    fn enter_end(&mut self, (height, position): (Height, u32), order: &Order, outcome: Outcome) {
        let ended =
            order.pledge(0).filter(|it| it.details.created.is_none() && !outcome.is_rejected());
        let Some(pledge) = ended else { return };
        let Hash(mut digest) = Hash::of(Domain::new("keyturn/1/end"), pledge);
        let code = match &order.action {
            Action::End(end) => encode(&end.verdict).split_off(1),
            _ => Vec::new(),
        };
        digest[28..].fill(0);
        digest[28..28 + code.len()].copy_from_slice(&code);
        let number = self.accounts[&pledge.sender].number + (1 << 31);
        let leaf = (0_u8, number, pledge.reference, height, position, digest, byte_of(outcome));
        self.append(Hash::raw(&encode(&leaf)));
    }

    /// Why a block must drop a member whose reference is free.
    fn objection(
        &self,
        order: &Order,
        books: &Books,
        allowance: &Allowance,
    ) -> Option<&'static str> {
        let sender = &self.accounts[&order.sender];
        let is_lasting = matches!(
            order.action,
            Action::Rekey { .. }
                | Action::Claim { .. }
                | Action::Issue { .. }
                | Action::Redeem { .. }
                | Action::Suspend { .. }
                | Action::Message(_)
                | Action::Amend(_)
                | Action::Publish(_)
                | Action::Lock { .. }
        );
        let most = if books.was_member(&order.sender) {
            allowance.per_member
        } else {
            allowance.per_account
        };
        Some(match order.details.created {
            _ if matches!(order.action, Action::End(_)) => return None,
            Some(_) if sender.floor.is_none() || is_lasting => "wrong kind",
            Some(_) if self.is_too_old(order) => "too old",
            Some(created) if created > allowance.latest_created => "ahead",
            None if sender.logged >= most => "account's limit",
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

/// As an entry of the log has it.
fn byte_of(outcome: Outcome) -> u8 {
    match outcome {
        Outcome::Held => 255,
        Outcome::Declined => 254,
        Outcome::Expired => 253,
        Outcome::Delivered => 252,
        other => encode(&other).iter().sum(),
    }
}

pub fn witnesses(body: &Body) -> &[Witness] {
    if let Witnesses::Kept(all) = &body.witnesses { all } else { &[] }
}

/// The members of a body's bulks that have no outcome there, with what was signed beside each.
fn dropped_members<'a>(
    body: &'a Body,
    signed: &'a [Transfer],
) -> impl Iterator<Item = (Order, Beside)> + 'a {
    witnesses(body).iter().zip(signed).flat_map(|(witness, Transfer { order, .. })| {
        let places = match witness {
            Witness::Bulk { dropped, .. } => dropped.iter().map(|it| it.0 as usize).collect(),
            Witness::Dispatch { dropped, .. } => dropped.iter().map(|it| it.0 as usize).collect(),
            _ => Vec::new(),
        };
        places.into_iter().map(|place| (order.member(place), Beside::of(order, place)))
    })
}
