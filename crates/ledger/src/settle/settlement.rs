//! Gives a block's members their outcomes, one after the other.

use std::collections::BTreeMap;

use hashbrown::{HashMap, HashSet};
use keyturn_chain::{
    AccountId, Action, Amount, AssetId, LogEntry, Message, Outcome, Purpose, Reason, Role,
};
use keyturn_crypto::Rule;
use keyturn_governance::{Governance, Quotas};

use super::Form;
use super::early::LongOrder;
use super::members::{Member, Shape};
use super::timing::Timing;
use super::touched::Touched;
use crate::State;
use crate::holds::Pending;
use crate::registers::Book;
use crate::rules::{Filled, Rules};

const WEIGHT_BYTES: usize = 1024;

/// A member with its outcome.
pub struct Decided<'a> {
    pub member: &'a Member<'a>,
    pub outcome: Outcome,
}

/// Unless it is a rejection, the order has had all its effects and entries. A rejected one has had none.
pub type Decision = Result<Outcome, Reason>;

#[inline]
pub fn require(holds: bool, reason: Reason) -> Result<(), Reason> {
    if holds { Ok(()) } else { Err(reason) }
}

/// The accounts and references as the block's transfers so far leave them.
pub struct Settlement<'a> {
    /// As it was before the block.
    pub state: &'a State,
    pub governance: &'a Governance,
    pub rules: Rules<'a>,
    pub form: Form<'a>,
    pub touched: Touched<'a>,
    /// The numbers of the accounts that orders have opened.
    pub opened: HashMap<AccountId, u32>,
    pub quotas: Quotas,
    pub supplies: Vec<Amount>,
    pub holds: Pending<'a>,
    /// What the log gets for the holds that have ended.
    pub ended: Vec<LogEntry>,
    /// The registers that orders have touched.
    pub books: BTreeMap<AssetId, Book>,
    pub timing: Timing,
    /// The length of each listed message that weighs more than 1, by its position.
    long_letters: HashMap<u32, usize>,
    /// The slots of the accounts that have claimed new keys.
    pub claimed: HashSet<u32>,
    pub long_order: Option<LongOrder>,
    /// In the order of the body.
    pub decided: Vec<Decided<'a>>,
    /// How many of those have no `created`.
    pub undated: usize,
    /// Whether each reference has got an outcome, by its [first claimant](Member::first_claimant).
    pub is_used: Vec<bool>,
    /// By the members' places.
    pub outcomes: Vec<Option<Outcome>>,
}

impl<'a> Settlement<'a> {
    pub fn new(
        state: &'a State,
        (form, time_ms): (Form<'a>, u64),
        touched: Touched<'a>,
        places: usize,
    ) -> Self {
        let envelopes =
            if let Form::Listed(body, _) = form { &body.enclosures.envelopes[..] } else { &[] };
        let letters =
            envelopes.iter().flat_map(|it| &it.letters).map(|(at, bytes)| (*at, bytes.len()));
        Self {
            state,
            governance: &state.governance,
            rules: Rules::of(state),
            form,
            touched,
            opened: HashMap::new(),
            quotas: state.governance.quotas(),
            supplies: state.supplies.clone(),
            holds: Pending::new(&state.holds),
            ended: Vec::new(),
            books: BTreeMap::new(),
            timing: Timing::at(time_ms),
            long_letters: letters.filter(|(_, bytes)| *bytes > WEIGHT_BYTES).collect(),
            claimed: HashSet::new(),
            long_order: None,
            decided: Vec::with_capacity(places),
            undated: 0,
            is_used: vec![false; places],
            outcomes: vec![None; places],
        }
    }

    pub fn take(&mut self, mut members: &'a [Member<'a>]) {
        // A loop that does only this lets the processor overlap its cache misses.
        let receivers = members.iter().filter_map(|member| member.receiver);
        receivers.for_each(|slot| _ = std::hint::black_box(self.touched.tally(slot).entries));
        while let Some(first) = members.first() {
            let is_atomic = !first.is_ordinary() && first.whole.is_atomic();
            let count = if is_atomic { first.whole.member_count() } else { 1 };
            let taken = members.split_off(..count).expect("an atomic bulk is cleared whole");
            if is_atomic {
                self.take_atomic(taken);
            } else if self.is_in_turn(first) && self.has_room_for(taken) && self.is_new(first) {
                let decision = self.decide(first);
                self.record(first, decision);
            }
        }
    }

    #[inline]
    pub fn is_new(&self, member: &Member<'_>) -> bool {
        !self.is_used[member.first_claimant as usize]
    }

    /// Whether the block can take all of `members`, which are of one order.
    #[inline(always)]
    pub fn has_room_for(&self, members: &[Member<'_>]) -> bool {
        let Member { whole, sender, .. } = members[0];
        let is_within_its_kind = || match whole.action {
            Action::Open { .. } => self.opened.len() < self.rules.max_openings,
            Action::Claim { .. } => !self.claimed.contains(&sender),
            Action::Hold { .. } | Action::Message(_) | Action::Dispatch(_) => {
                !self.is_crowded_out(&members[0])
            }
            _ => true,
        };
        let deciding = if self.rules.has(Rule::BoundedLog) { members } else { &members[..1] };
        let log_room = deciding.iter().find_map(|member| member.log_room());
        // A body does not show where a bulk ends, so only its voters could hold it to the log's limits.
        let log_room = log_room.filter(|_| !self.form.is_listed());
        let log_room = log_room.map(|room| room.saturating_sub(self.touched.tally(sender).undated));
        let filled = Filled { outcomes: self.decided.len(), logged: self.undated };
        (members[0].is_ordinary() || is_within_its_kind())
            && self.rules.has_room(filled, members.len(), log_room)
    }

    #[inline(always)]
    pub fn record(&mut self, member: &'a Member<'a>, decision: Decision) {
        self.is_used[member.first_claimant as usize] = true;
        if member.log_room().is_some() {
            self.touched.tallies[member.sender as usize].undated += self.weight(member);
            self.undated += 1;
        }
        if decision.is_err() {
            self.note(member.sender, member.whole.role(member.index as usize));
        }
        let outcome = decision.unwrap_or_else(Outcome::Rejected);
        self.outcomes[member.place as usize] = Some(outcome);
        self.decided.push(Decided { member, outcome });
        self.touched.position += 1;
    }

    /// What a lasting member counts toward its sender's limit: 1 for each started KiB of a message.
    #[inline]
    fn weight(&self, member: &Member<'_>) -> u32 {
        let bytes = match &member.whole.action {
            Action::Dispatch(it) => {
                it.part(member.index as usize).ciphertext.as_ref().map(|it| it.len())
            }
            Action::Message(_) => self.long_letters.get(&member.place).copied(),
            _ => return 1,
        };
        bytes.map_or(1, |bytes| bytes.div_ceil(WEIGHT_BYTES) as u32)
    }

    #[inline(always)]
    fn decide(&mut self, member: &Member<'a>) -> Decision {
        self.form.witnessed(member.place)?;
        let deadline = self.form.deadline(member);
        self.timing.meet(deadline)?;
        if member.is_ordinary() { self.pay(member) } else { self.act(member, deadline) }
    }

    #[inline(never)]
    fn act(&mut self, member: &Member<'a>, deadline: Option<u64>) -> Decision {
        match member.whole.action_at(member.index as usize) {
            Action::Pay { .. } | Action::Bulk { .. } => self.pay(member),
            Action::Open { keys, amount, kind, asset } => {
                self.open(member, (keys, *kind, *asset), *amount)
            }
            Action::Rekey { keys, .. } => self.rekey(member, keys),
            Action::Claim { keys, .. } => self.claim(member, keys),
            Action::Cancel => Err(Reason::Cancelled),
            Action::Issue { amount } => self.issue(member, *amount),
            Action::Redeem { amount } => self.redeem(member, *amount),
            Action::Suspend { account, suspension } => self.suspend(member, account, *suspension),
            Action::Hold { .. } => self.hold(member, deadline),
            Action::Accept(pledge) => self.accept(member, pledge, None),
            Action::Decline(pledge) => self.decline(member, pledge),
            Action::Expire(_) => Err(Reason::NotTheReceiver),
            Action::Message(message) => match message.purpose {
                Purpose::Pay(_) => self.pay(member),
                Purpose::Hold(_) => self.hold(member, deadline),
                Purpose::Tell => self.tell(member, message),
            },
            Action::End(end) => self.end(member, end),
            Action::Amend(amendment) => self.amend(member, amendment),
            Action::Publish(publication) => self.publish(member, publication),
            Action::Lock { account, is_locked } => self.lock(member, account, *is_locked),
            Action::Atomic { .. } => unreachable!("it is taken whole"),
            Action::Dispatch(_) => unreachable!("it is no member of another"),
        }
    }

    /// The gate has seen the receiver's mailbox, so only a forged body can name no account.
    fn tell(&mut self, member: &Member<'_>, message: &Message) -> Decision {
        let receiver = self.find(&message.receiver).ok_or(Reason::UnknownReceiver)?;
        self.note(member.sender, Role::Teller);
        self.note(receiver, Role::Told);
        Ok(Outcome::Delivered)
    }

    #[inline(always)]
    pub fn pay(&mut self, member: &Member<'a>) -> Decision {
        let (receiver, amount) = member.pays().expect("it is a payment");
        let slot = self.payee(member, receiver, amount)?;
        self.debit(member.sender, Role::Payer, amount)?;
        self.credit(slot, Role::Receiver, amount);
        if let ([.., debit, credit], Shape::Ordinary | Shape::Plain) =
            (&mut self.touched.lines[..], member.shape)
        {
            debit.paid = Some((member.gist, receiver));
            credit.paid = Some((member.gist, &member.whole.sender));
        }
        Ok(Outcome::Settled)
    }

    /// The slot of `receiver`, if nothing but the sender's funds can keep `amount` from going there.
    #[inline(always)]
    pub fn payee(
        &mut self,
        member: &Member<'_>,
        receiver: &AccountId,
        amount: Amount,
    ) -> Result<u32, Reason> {
        require(amount.0 > 0, Reason::ZeroAmount)?;
        let slot =
            member.receiver.or_else(|| self.find(receiver)).ok_or(Reason::UnknownReceiver)?;
        let (from, to) = (self.touched.tally(member.sender), self.touched.tally(slot));
        require(from.asset == to.asset, Reason::WrongAsset)?;
        require(!to.suspension.stops_credits(), Reason::ReceiverSuspended)?;
        Ok(slot)
    }

    /// The slot of any account that is open by now.
    pub fn find(&mut self, id: &AccountId) -> Option<u32> {
        let number = self.state.accounts.number(id).or_else(|| self.opened.get(id).copied());
        number.map(|number| self.touched.slot(number))
    }

    /// Takes `amount` from a balance, with an entry, or changes nothing.
    #[inline(always)]
    pub fn debit(&mut self, slot: u32, role: Role, amount: Amount) -> Result<(), Reason> {
        let left = self.touched.tally(slot).balance.0.checked_sub(amount.0);
        self.touched.enter(slot, role, Amount(left.ok_or(Reason::InsufficientFunds)?));
        Ok(())
    }

    /// A supply fits an amount, so no balance overflows.
    #[inline(always)]
    pub fn credit(&mut self, slot: u32, role: Role, amount: Amount) {
        self.touched.enter(slot, role, Amount(self.touched.tally(slot).balance.0 + amount.0));
    }

    /// Makes an entry that changes no balance.
    pub fn note(&mut self, slot: u32, role: Role) {
        self.credit(slot, role, Amount(0));
    }
}
