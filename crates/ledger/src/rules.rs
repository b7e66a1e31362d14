//! What the protocol version and the proposals in force ask of a block's transfers.

use keyturn_chain::control::{AccountRules, AccountStatus, Statuses};
use keyturn_chain::{
    AccountId, Action, Dispatch, Floor, Height, LogKey, Order, Standing, Transfer,
};
use keyturn_crypto::{Owner, ProtocolVersion, Retired, Rule};

use crate::accounts::{AccountKeys, KeysView, STRETCH_ACCOUNTS, View};
use crate::registers::Registers;
use crate::{Batch, Refusal, State};

/// The most accounts that a block opens, before and under [`Rule::ManyOpenings`].
const FEW_OPENINGS: usize = 1024;
const MANY_OPENINGS: usize = 16_384;
/// The most references that a window holds under [`Rule::BoundedReferences`], which take 15.6 GB.
const MOST_REFERENCES: u64 = 400_000_000;

/// The most holds that a block expires before [`Rule::CreditTransfers`].
const FEW_EXPIRIES: usize = 4096;

/// The most that the block of the open height holds.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Capacity {
    pub bytes: usize,
    pub outcomes: usize,
    pub openings: usize,
    /// Entries of the log.
    pub lasting: usize,
}

impl Capacity {
    pub const UNLIMITED: Self =
        Self { bytes: usize::MAX, outcomes: usize::MAX, openings: usize::MAX, lasting: usize::MAX };

    /// The part of a block that `order` takes, in outcomes. An opening or a lasting reference counts as
    /// its part of the limit on those, if that is more.
    pub fn places(&self, order: &Order) -> usize {
        let members = self.places_of_members(order.member_count(), order.lasting_count());
        match order.action {
            Action::Open { .. } => (self.outcomes / self.openings).max(members),
            _ => members,
        }
    }

    /// [`Self::places`] of all its transfers.
    pub fn places_of_batch(&self, batch: &Batch) -> usize {
        match batch.has_openings() {
            true => batch.transfers.iter().map(|it| self.places(&it.order)).sum(),
            false => self.places_of_members(batch.members(), batch.lasting()),
        }
    }

    fn places_of_members(&self, all: usize, lasting: usize) -> usize {
        all - lasting + lasting * self.outcomes.div_ceil(self.lasting)
    }
}

impl State {
    pub fn capacity(&self) -> Capacity {
        let rules = Rules::of(self);
        let bytes = self.governance().block_settings().max_block_bytes as usize;
        Capacity {
            bytes,
            outcomes: rules.max_outcomes,
            openings: rules.max_openings,
            lasting: rules.max_logged,
        }
    }
}

/// A member of a bulk takes 56 bytes in a batch but several times that in a body, and holds a reference
/// for a window. So it counts for more of `max_block_bytes`.
fn max_outcomes(version: ProtocolVersion, max_block_bytes: u32, window_blocks: u64) -> usize {
    let bytes_an_outcome = if version.has(Rule::ManyOutcomes) { 128 } else { 256 };
    let by_size = max_block_bytes as usize / bytes_an_outcome;
    // No window is so long that a block loses room for its openings, or its expiries.
    let by_window = MANY_OPENINGS.max((MOST_REFERENCES / window_blocks) as usize);
    if version.has(Rule::BoundedReferences) { by_size.min(by_window) } else { by_size }
}

fn max_openings(version: ProtocolVersion) -> usize {
    if version.has(Rule::ManyOpenings) { MANY_OPENINGS } else { FEW_OPENINGS }
}

/// How many stretches a block converts to short leaves. They hold more accounts than it opens, so
/// the conversion catches up with those.
pub(crate) fn converted_stretches(version: ProtocolVersion) -> usize {
    match version.has(Rule::ShortLeaves) {
        true => max_openings(version) / STRETCH_ACCOUNTS as usize + 1,
        false => 0,
    }
}

/// What a block has taken so far.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Filled {
    pub outcomes: usize,
    /// Entries of the log.
    pub logged: usize,
}

/// The rules of the open height.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Rules<'a> {
    pub version: ProtocolVersion,
    pub max_outcomes: usize,
    pub max_openings: usize,
    pub max_logged: usize,
    pub height: Height,
    pub epoch: u64,
    pub window_blocks: u64,
    /// The block's time is at least this, whatever its proposer's clock.
    pub earliest_ms: u64,
    max_logged_by_account: u32,
    /// A member of a register may add half of what all may.
    max_logged_by_member: u32,
    registers: &'a Registers,
    /// It follows from the time of the block before, so no outcome depends on the proposer's clock.
    latest_created: u64,
    accounts: &'a AccountRules,
    statuses: Statuses<'a>,
    retired: &'a Retired,
}

/// Before protocol version 3, nothing limits accounts.
const UNLIMITED: AccountRules = AccountRules { max_accounts: u32::MAX, ..AccountRules::FIRST };

impl<'a> Rules<'a> {
    pub fn of(state: &'a State) -> Self {
        let (governance, window_blocks) = (&state.governance, state.window_blocks);
        let version = governance.committee().version;
        let accounts =
            if version.has(Rule::Parameters) { governance.account_rules() } else { &UNLIMITED };
        let (max_outcomes, max_openings) = if version.has(Rule::BoundedBlocks) {
            let block_bytes = governance.block_settings().max_block_bytes;
            (max_outcomes(version, block_bytes, window_blocks), max_openings(version))
        } else {
            (usize::MAX, usize::MAX)
        };
        let (limits, block_ms) =
            (governance.lasting_limits(), governance.block_settings().block_ms);
        let (max_logged, max_logged_by_account) = if version.has(Rule::LastingReferences) {
            (limits.per_block(block_ms), limits.per_account)
        } else {
            (usize::MAX, u32::MAX)
        };
        let height = state.height().next();
        let half_an_epoch = (state.epochs.0 / 2).saturating_mul(max_logged as u64);
        Self {
            version,
            max_outcomes,
            max_openings,
            max_logged,
            height,
            epoch: state.epochs.of(height),
            window_blocks,
            earliest_ms: governance.committee().earliest_time_ms(height, state.time_ms()),
            max_logged_by_account,
            max_logged_by_member: half_an_epoch
                .try_into()
                .unwrap_or(u32::MAX)
                .max(max_logged_by_account),
            registers: &state.registers,
            latest_created: state
                .time_ms()
                .saturating_add(Floor::most_ahead_ms(window_blocks, block_ms)),
            accounts,
            statuses: governance.statuses(),
            retired: governance.committee().retired(),
        }
    }

    /// How many more entries an account may add to the log in this epoch.
    #[inline]
    pub fn log_room(&self, View { posting, standing, .. }: &View<'_>) -> u32 {
        let is_member = self.registers.has_member(standing.asset(), &posting.account);
        let most = if is_member { self.max_logged_by_member } else { self.max_logged_by_account };
        most.saturating_sub(standing.logged_in(self.epoch))
    }

    /// With more, a block's body could be over three times its limit, which no peer takes.
    pub fn max_expiries(&self) -> usize {
        let most = self.max_outcomes / 4;
        if self.has(Rule::CreditTransfers) { most } else { most.min(FEW_EXPIRIES) }
    }

    /// Whether a block has room for `count` members that it must take together. `log_room` is what their
    /// sender has left, if they count toward the log. Either all do, or none.
    #[inline]
    pub fn has_room(&self, filled: Filled, count: usize, log_room: Option<u32>) -> bool {
        let fits_the_log = |room| filled.logged + count <= self.max_logged && count as u32 <= room;
        filled.outcomes + count <= self.max_outcomes && log_room.is_none_or(fits_the_log)
    }

    /// Checks the member at `index` of `order`, whose reference is free, against the standing of its `sender`.
    #[inline]
    pub fn check_member(
        &self,
        (order, index): (&Order, usize),
        created: Option<u64>,
        (sender, log_room): (&Standing, u32),
    ) -> Result<(), Refusal> {
        let action = order.action_at(index);
        if self.has(Rule::CreditTransfers) {
            let is_end = matches!(action, Action::End(_));
            if is_end != order.label(index).0.is_for_ends() {
                return Err(Refusal::ReferenceOfEnds);
            } else if is_end {
                return Ok(());
            }
        }
        let floor = sender.floor().filter(|_| !action.is_always_lasting());
        let before = if order.is_atomic() { index } else { 0 };
        match (created, floor.map(|floor| floor.at(self.height))) {
            (Some(_), None) => Err(Refusal::NotDated),
            (None, _) if log_room as usize <= before => Err(Refusal::LastingLimit),
            (Some(created), Some(floor)) if created <= floor => Err(Refusal::TooOld { floor }),
            (Some(created), _) if created > self.latest_created => {
                Err(Refusal::CreatedAhead { most: self.latest_created })
            }
            _ if sender.suspension().stops_debits() && order.role(index).is_debit() => {
                Err(Refusal::Suspended)
            }
            _ => order.as_dispatch().map_or(Ok(()), |it| self.check_sealing(it, index, sender)),
        }
    }

    /// Whether an order with `deadline` is late whatever the proposer's clock. Nothing that another account
    /// does keeps such an order from its rejection.
    #[inline]
    pub fn is_surely_late(&self, deadline: Option<u64>) -> bool {
        deadline.is_some_and(|deadline| deadline < self.earliest_ms)
    }

    /// Checks that the member at `index`, if it is a message, is sealed to its receiver's present key.
    fn check_sealing(
        &self,
        dispatch: &Dispatch,
        index: usize,
        sender: &Standing,
    ) -> Result<(), Refusal> {
        let part = dispatch.part(index);
        let Action::Message(message) = &part.action else { return Ok(()) };
        let used = dispatch.capsule_place(index).map(|place| dispatch.capsules()[place].key);
        let is_present = self.registers.message_key(sender.asset(), &message.receiver) == used;
        if is_present || self.is_surely_late(part.deadline) {
            Ok(())
        } else {
            Err(Refusal::StaleMessageKey)
        }
    }

    #[inline]
    pub fn has(&self, rule: Rule) -> bool {
        self.version.has(rule)
    }

    /// `keys` as an account keeps them, unless they are bad.
    pub fn accept(&self, keys: &Owner) -> Option<AccountKeys> {
        let is_good =
            keys.check(self.version).is_ok() && Transfer::has_room_for(keys, self.version);
        is_good.then(|| AccountKeys::new(keys))?
    }

    #[inline]
    fn status(&self, keys: KeysView<'_>) -> AccountStatus {
        match (self.statuses.retired.are_all_open(), self.statuses.classical) {
            (true, AccountStatus::Open) => AccountStatus::Open,
            (true, _) => self.statuses.of([keys.suite()]),
            (false, _) => self.statuses.of(keys.suites()),
        }
    }

    #[inline]
    pub fn freezes(&self, account: &View<'_>) -> bool {
        self.status(account.keys) == AccountStatus::Frozen || account.standing.is_locked()
    }

    pub fn lets_open(&self, opener: &AccountId) -> bool {
        self.accounts.openers.as_ref().is_none_or(|openers| openers.contains(opener))
    }

    pub fn is_open_to(&self, keys: &AccountKeys) -> bool {
        self.status(keys.view()) == AccountStatus::Open
    }

    pub fn has_room_after(&self, accounts: u32) -> bool {
        accounts < self.accounts.max_accounts
            && (accounts < LogKey::END || !self.has(Rule::CreditTransfers))
    }

    /// The post-quantum strength of the weakest holder of `keys`.
    pub fn strength(&self, keys: &AccountKeys) -> u8 {
        keys.view().suites().map(|suite| suite.strength_without(self.retired)).min().unwrap_or(0)
    }

    pub fn allows_rekey(&self, old: &AccountKeys, new: &AccountKeys) -> bool {
        !self.has(Rule::AccountRatchet)
            || (self.strength(new) >= self.strength(old)
                && self.status(new.view()) <= self.status(old.view()))
    }
}
