//! Statement entries: what one transfer did to one account.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_crypto::{Domain, Hash};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{
    AccountId, Action, Amendment, Amount, Annex, Body, Details, Height, Hold, Order, Outcome,
    Place, Posting, Purpose, Reference, Transfer, TransferId,
};

/// The account's part in a transfer.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    ToSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Payer,
    /// It opened the counterparty's account.
    Opener,
    /// It replaced its own keys. The amount is zero.
    Rekeyer,
    /// It was paid, or opened, by the counterparty.
    Receiver,
    /// It used up one of its references. The amount is zero.
    Canceller,
    /// It added to its own balance and to the supply.
    Issuer,
    /// It took from both.
    Redeemer,
    /// It suspended or reinstated the counterparty. The amount is zero.
    Suspender,
    /// The counterparty stopped its debits, its credits or both.
    Suspended,
    /// The counterparty lifted that.
    Reinstated,
    /// It made a hold for the counterparty, which takes the amount from its balance.
    Reserver,
    /// It accepted or declined a hold whose receiver is the counterparty. Other entries move the money.
    Ender,
    /// Its hold with this reference has ended. The amount is back, unless that has settled.
    Debtor,
    /// The counterparty has made a hold for it, or that has ended unpaid.
    Creditor,
    /// It sent the counterparty a message with no money.
    Teller,
    /// The counterparty sent it one.
    Told,
    /// It changed its asset's register.
    Registrar,
    /// It set its message key.
    Publisher,
    /// It locked or unlocked the counterparty.
    Locker,
    /// The counterparty locked it.
    Locked,
    /// The counterparty lifted that.
    Unlocked,
    /// It failed to accept or decline the counterparty's hold with this reference.
    Answerer,
}

impl Role {
    /// That of the entry of an account which is locked, or unlocked.
    pub fn of_lock(is_locked: bool) -> Self {
        if is_locked { Self::Locked } else { Self::Unlocked }
    }

    /// Whether the entry is of the account's own order. Only such an entry shows a used reference.
    #[inline]
    pub fn is_senders(self) -> bool {
        !matches!(
            self,
            Self::Receiver
                | Self::Suspended
                | Self::Reinstated
                | Self::Debtor
                | Self::Creditor
                | Self::Told
                | Self::Locked
                | Self::Unlocked
                | Self::Answerer
        )
    }

    /// Whether it takes money from the account, unless it is rejected.
    #[inline]
    pub fn is_debit(self) -> bool {
        matches!(self, Self::Payer | Self::Opener | Self::Redeemer | Self::Reserver)
    }
}

/// A sender gets an entry for every outcome, and each other party unless that is a rejection. So a
/// payment to oneself gives two.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Entry {
    pub height: Height,
    /// The transfer's place in its block.
    pub position: u32,
    pub transfer: TransferId,
    pub reference: Reference,
    pub details: Details,
    pub annex: Option<Arc<Annex>>,
    pub role: Role,
    pub counterparty: AccountId,
    /// As ordered. [`Self::change`] says what it did to the balance.
    pub amount: Amount,
    pub outcome: Outcome,
    /// The account's balance after this entry.
    pub balance: Amount,
}

impl Entry {
    pub const DOMAIN: Domain = Domain::new("keyturn/1/entry");

    /// The entries of one transfer with their accounts, the sender's first. Their balances are zero,
    /// since only the account knows them.
    pub fn of_transfer(
        height: Height,
        position: u32,
        (transfer, order): (TransferId, &Order),
        outcome: Outcome,
    ) -> impl Iterator<Item = (AccountId, Self)> + use<> {
        let entry = |(account, role)| {
            let (place, listed) = (Place { height, position }, (transfer, order, 0));
            (account, Self::of_member(place, listed, outcome, role, Amount(0)))
        };
        order.parties(outcome).map(|party| party.map(entry)).into_iter().flatten()
    }

    /// The entry with `role` for the member at `index` of `order`, whose id is `transfer`.
    #[inline]
    pub fn of_member(
        Place { height, position }: Place,
        (transfer, order, index): (TransferId, &Order, usize),
        outcome: Outcome,
        role: Role,
        balance: Amount,
    ) -> Self {
        let ((reference, details), (other, amount)) = (order.label(index), order.aim(index));
        let (reference, details, counterparty) = match order.pledge(index) {
            _ if role.is_senders() => (reference, details, other),
            None => (reference, details, order.sender),
            Some(it) if role == Role::Debtor => (it.reference, &it.details, it.receiver),
            Some(it) => (it.reference, &it.details, it.sender),
        };
        Self {
            height,
            position,
            transfer,
            reference,
            details: details.clone(),
            annex: order.action_at(index).annex().map(Arc::new),
            role,
            counterparty,
            amount,
            outcome,
            balance,
        }
    }

    /// The entries that the block at `height` gives `account`, in order.
    pub fn of_account(account: &AccountId, height: Height, body: &Body) -> Vec<Self> {
        let Some((_, posting)) = body.posting(account) else { return Vec::new() };
        let mut entries = Self::among(account, height, 0, &body.transfers);
        Self::set_balances(&mut entries, posting.balance);
        entries
    }

    /// The account's entries for a block's `transfers` from the position `first` on. They have no
    /// [balances](Self::set_balances) yet.
    pub fn among(
        account: &AccountId,
        height: Height,
        first: u32,
        transfers: &[(Transfer, Outcome)],
    ) -> Vec<Self> {
        let mut entries = Vec::new();
        for (position, (Transfer { order, .. }, outcome)) in (first..=u32::MAX).zip(transfers) {
            if order.accounts().any(|named| named == *account) {
                let both = Self::of_transfer(height, position, (order.id(), order), *outcome);
                entries.extend(both.filter(|(owner, _)| owner == account).map(|(_, entry)| entry));
            }
        }
        entries
    }

    /// Works backwards from the `balance` after the last, since a body holds no other.
    pub fn set_balances(entries: &mut [Self], mut balance: Amount) {
        for entry in entries.iter_mut().rev() {
            entry.balance = balance;
            balance = entry.balance_before();
        }
    }

    /// What the entry added to the balance.
    pub fn change(&self) -> i128 {
        match (self.outcome, self.role) {
            (Outcome::Rejected(_), _) | (Outcome::Settled, Role::Debtor) => 0,
            (_, Role::Receiver | Role::Issuer | Role::Debtor) => self.amount.0.into(),
            (_, role) if role.is_debit() => -i128::from(self.amount.0),
            _ => 0,
        }
    }

    /// The balance before this entry. An entry that no ledger makes may give zero.
    pub fn balance_before(&self) -> Amount {
        Amount((i128::from(self.balance.0) - self.change()).try_into().unwrap_or(0))
    }

    /// The account's running hash after this entry. Before the first entry it is all zeros.
    pub fn hash_after(&self, before: &Hash) -> Hash {
        Hash::of(Self::DOMAIN, &(before, self))
    }
}

impl Posting {
    /// An account with no entries.
    pub fn opening(account: AccountId, balance: Amount) -> Self {
        Self { account, balance, entries: 0, entries_hash: Hash::default() }
    }
}

impl Order {
    /// The sender's role, the other account, and the amount that moves if the order settles. For a
    /// bulk, they are those of its first member.
    #[inline]
    pub fn effect(&self) -> (Role, AccountId, Amount) {
        let (other, amount) = self.aim(0);
        (self.role(0), other, amount)
    }

    /// The sender's role in the member at `index`.
    #[inline]
    pub fn role(&self, index: usize) -> Role {
        match self.action_at(index) {
            Action::Atomic { .. } if self.pledge(index).is_some() => Role::Ender,
            Action::Pay { .. } | Action::Bulk { .. } | Action::Atomic { .. } => Role::Payer,
            Action::Open { .. } => Role::Opener,
            Action::Rekey { .. } | Action::Claim { .. } => Role::Rekeyer,
            Action::Cancel => Role::Canceller,
            Action::Issue { .. } => Role::Issuer,
            Action::Redeem { .. } => Role::Redeemer,
            Action::Suspend { .. } => Role::Suspender,
            Action::Hold { .. } => Role::Reserver,
            Action::Accept(_) | Action::Decline(_) | Action::Expire(_) => Role::Ender,
            Action::Message(message) => match message.purpose {
                Purpose::Pay(_) => Role::Payer,
                Purpose::Hold(_) => Role::Reserver,
                Purpose::Tell => Role::Teller,
            },
            Action::End(_) => Role::Answerer,
            Action::Amend(_) => Role::Registrar,
            Action::Publish(_) => Role::Publisher,
            Action::Lock { .. } => Role::Locker,
            Action::Dispatch(_) => unreachable!("it is no member of another"),
        }
    }

    /// The counterparty and the amount in the sender's entry for the member at `index`.
    #[inline]
    fn aim(&self, index: usize) -> (AccountId, Amount) {
        if let Some((receiver, amount)) = self.pays(index) {
            return (*receiver, amount);
        }
        match self.action_at(index) {
            Action::Open { keys, amount, kind, asset } => {
                (AccountId::in_asset(*asset, *kind, keys), *amount)
            }
            Action::Issue { amount } | Action::Redeem { amount } => (self.sender, *amount),
            Action::Suspend { account, .. } | Action::Lock { account, .. } => (*account, Amount(0)),
            Action::Amend(it) if let Amendment::Add { account, .. } = **it => (account, Amount(0)),
            Action::Message(it) => (it.receiver, it.purpose.amount().unwrap_or_default()),
            Action::Hold { receiver, amount, .. } => (*receiver, *amount),
            _ => self.pledge(index).map_or((self.sender, Amount(0)), |it| (it.receiver, it.amount)),
        }
    }

    /// Every account to which it can give an entry, perhaps twice. It must be no bulk.
    pub fn accounts(&self) -> impl Iterator<Item = AccountId> + use<> {
        let [_, others @ ..] = self.parties(Outcome::Settled);
        let others = others.into_iter().flatten().map(|(account, _)| account);
        std::iter::once(self.sender).chain(others).filter(|account| *account != Hold::CHAIN)
    }

    /// Whether it gives `account` an entry if it has `outcome`, or is that account's own.
    pub fn concerns(&self, account: &AccountId, outcome: Outcome) -> bool {
        self.sender == *account
            || self.parties(outcome).iter().flatten().any(|(party, _)| party == account)
    }

    /// Who gets an entry if it has `outcome`, in order.
    fn parties(&self, outcome: Outcome) -> [Option<(AccountId, Role)>; 3] {
        let has_own = match self.action {
            Action::End(_) => outcome.is_rejected(),
            _ => outcome != Outcome::Expired,
        };
        let own = has_own.then(|| (self.sender, self.role(0)));
        let other = match self.action {
            _ if outcome.is_rejected() => return [own, None, None],
            Action::Rekey { .. }
            | Action::Claim { .. }
            | Action::Cancel
            | Action::Issue { .. }
            | Action::Redeem { .. }
            | Action::Amend(_)
            | Action::Publish(_) => None,
            Action::Lock { is_locked, .. } => Some(Role::of_lock(is_locked)),
            _ if outcome == Outcome::Delivered => Some(Role::Told),
            Action::Suspend { suspension, .. } => Some(suspension.role()),
            _ => Some(if outcome == Outcome::Settled { Role::Receiver } else { Role::Creditor }),
        };
        let debtor = self.pledge(0).map(|pledge| (pledge.sender, Role::Debtor));
        [own, debtor, other.map(|role| (self.aim(0).0, role))]
    }
}

impl Body {
    /// The posting of `account` and its position, if the block gave that account an entry.
    pub fn posting(&self, account: &AccountId) -> Option<(u32, &Posting)> {
        (0..).zip(&self.postings).find(|(_, posting)| posting.account == *account)
    }
}
