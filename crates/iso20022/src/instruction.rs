//! A transaction's order, and what the chain's answer means for it.

use std::sync::Arc;

use keyturn_chain::{
    AccountId, Action, Amount, Details, Height, Message, Order, Outcome, Pledge, Purpose, Reason,
    Reference, TransferId,
};
use keyturn_crypto::{Hash, MessageKey};
use keyturn_names::{Claim, ReferenceText};

use crate::directory::Agent;
use crate::due::Deadline;
use crate::report::{Code, Fault, Status};
use crate::summary::Summary;
use crate::{Error, Reach};

/// The order that pays a transaction, or that cancels it. It is lasting in any account, since a resend
/// need keep no time.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Instruction {
    /// Its name in the right spelling, and the reference of that.
    pub text: ReferenceText,
    pub reference: Reference,
    /// What must have taken the spelling of its own message before its order is sent.
    pub claim: Option<Claim>,
    /// The references of further spellings. An order under one may be this transaction.
    pub spellings: Vec<Reference>,
    /// A salted hash of all that it says, but for what a resend may change.
    pub commitment: Hash,
    /// The claim in which release 0.4.1 may have put its mark, on protocol version 5.
    pub(crate) marking: Option<Claim>,
    pub action: Action,
    pub details: Details,
    /// A credit transfer has one, unless its message has an objection.
    pub delivery: Option<Delivery>,
    /// Why no order may be sent for any transaction of its message.
    pub objection: Option<Error>,
    /// Why it is cancelled.
    pub(crate) fault: Option<Fault>,
    /// A cancellation has none.
    pub(crate) deadline: Option<Deadline>,
    pub(crate) intent: Intent,
}

/// What travels beside a credit transfer's order.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Delivery {
    pub key: Arc<MessageKey>,
    pub plaintext: Arc<[u8]>,
    /// The last time at which the paid bank can accept it, unless the transaction names an earlier one.
    pub(crate) deadline: u64,
}

/// What a transaction asks for, as far as that can be read, and whether or not it can be paid now.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Intent {
    pub summary: Option<Summary>,
    pub old_mark: String,
    pub agent: Agent,
    pub amount: Option<Amount>,
    pub receiver: Option<AccountId>,
    pub reach: Reach,
    pub has_mailbox: bool,
    /// The accounts that its agent has, or has had.
    pub accounts: Vec<AccountId>,
    /// The accounts for which a memo would name the same agent.
    pub namesakes: Vec<AccountId>,
}

/// The outcome of an order.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Proved {
    pub id: TransferId,
    pub height: Height,
    pub outcome: Outcome,
}

impl Proved {
    fn may_pay(&self) -> bool {
        matches!(self.outcome, Outcome::Settled | Outcome::Held)
    }
}

/// What the chain has proved of an instruction's reference.
#[derive(Debug, Clone)]
pub enum Ending {
    Own(Proved),
    /// Another order has it. That order must be given if it has settled or is held. The outcome of a
    /// hold is its end, once it has one.
    Other(Proved, Option<Box<Order>>),
}

impl Instruction {
    /// The time by which it must be paid, in milliseconds since 1970.
    pub fn deadline(&self) -> Option<u64> {
        let own = self.deadline.as_ref().and_then(|it| it.time.as_millisecond().try_into().ok());
        own.into_iter().chain(self.delivery.as_ref().map(|it| it.deadline)).min()
    }

    /// Whether any account that its bank has, or has had, has a mailbox.
    pub fn is_interbank(&self) -> bool {
        self.intent.has_mailbox
    }

    /// The hold that the order `id` of `sender` asks for, if that is this transaction as a credit transfer.
    pub fn hold(&self, sender: AccountId, id: TransferId) -> Option<Pledge> {
        self.hold_in(&self.order_of_hold(sender, id)?)
    }

    /// The order `id` itself, in that case.
    pub fn order_of_hold(&self, sender: AccountId, id: TransferId) -> Option<Order> {
        let (commitment, purpose) = (self.commitment, Purpose::Hold(self.intent.amount?));
        let order = |&receiver| {
            let action = Action::Message(Message { receiver, commitment, purpose }.into());
            Order::new(sender, self.reference, id.last_valid(), action)
        };
        self.intent.accounts.iter().map(order).find(|it| it.id() == id)
    }

    /// As [`Self::hold`], for an order that is known. Its receiver may have left the register.
    pub fn hold_in(&self, order: &Order) -> Option<Pledge> {
        let Action::Message(message) = &order.action else { return None };
        let ((&receiver, amount), &Order { sender, reference, .. }) = (order.holds(0)?, order);
        (message.commitment == self.commitment && order.details.is_none()).then_some(Pledge {
            sender,
            reference,
            receiver,
            amount,
            details: Details::NONE,
        })
    }

    /// Makes it a cancellation, since its deadline has come. One with no deadline stays as it is.
    pub fn expire(&mut self) {
        if let Some(deadline) = self.deadline.take() {
            (self.action, self.details) = (Action::Cancel, Details::NONE);
            self.fault.get_or_insert(deadline.fault);
        }
    }

    /// The claim that would show the payment `first`, which may have no mark, to be this transaction.
    pub fn marking_for(&self, sender: AccountId, first: Proved) -> Option<&Claim> {
        let is_marked = || self.marks().any(|mark| self.payment(sender, first.id, mark).is_some());
        self.marking.as_ref().filter(|_| first.may_pay() && !is_marked())
    }

    /// `None` if its reference has a payment that may or may not be this one, or an open hold that may
    /// yet pay it. It `is_marked` if [its marking](Self::marking_for) came before that payment.
    pub fn status(&self, ending: Ending, is_marked: bool) -> Option<Status> {
        let cancelled = Outcome::Rejected(Reason::Cancelled);
        let (proved, cause) = match ending {
            Ending::Other(first, order) if first.may_pay() => {
                let cause = "another payment has its UETR or TxId";
                return match self.intent.is_met_by(&order.expect("it may pay"), is_marked)? {
                    true => (first.outcome == Outcome::Settled).then_some(Status::Settled(first)),
                    false if self.is_interbank() => None,
                    false => Some(Status::Rejected(Code::Duplicate.because(cause), Some(first))),
                };
            }
            Ending::Other(first, _) if self.is_interbank() && first.outcome != cancelled => {
                return None;
            }
            Ending::Own(proved) | Ending::Other(proved, _) => match proved.outcome {
                Outcome::Settled => return Some(Status::Settled(proved)),
                Outcome::Rejected(reason) => (Some(proved), refusal(reason, &ending)),
                Outcome::Held => return None,
                Outcome::Delivered => {
                    (Some(proved), Code::Duplicate.because("a message has used its UETR or TxId"))
                }
                Outcome::Declined | Outcome::Expired => {
                    (Some(proved), Code::Duplicate.because("a hold has used its UETR or TxId"))
                }
            },
        };
        Some(Status::Rejected(self.fault.clone().unwrap_or(cause), proved))
    }

    /// What the outcome `first` of its reference is to it. `None` if that takes the order's block.
    pub fn ending(&self, sender: AccountId, first: Proved) -> Option<Ending> {
        let bare = Order::new(sender, self.reference, first.id.last_valid(), self.action.clone());
        let order = Order { details: self.details.clone(), ..bare };
        if order.id() == first.id {
            return Some(Ending::Own(first));
        }
        // It may have been sent before it became too late, or by an earlier release.
        let sent = self.marks().chain([None]).find_map(|mark| self.payment(sender, first.id, mark));
        match (sent, first.may_pay()) {
            (sent, true) => Some(Ending::Other(first, Some(sent?.into()))),
            (Some(_), false) => Some(Ending::Own(first)),
            (None, false) => Some(Ending::Other(first, None)),
        }
    }

    /// Its own mark, and the one that release 0.4.1 gave it.
    fn marks(&self) -> impl Iterator<Item = Option<&str>> {
        let own = self.intent.summary.as_ref().and_then(|it| it.mark.as_deref());
        [own, Some(&self.intent.old_mark)].into_iter()
    }

    /// The order `id`, if that is its payment with `mark` in the memo.
    fn payment(&self, sender: AccountId, id: TransferId, mark: Option<&str>) -> Option<Order> {
        let (Intent { summary, accounts, .. }, amount) = (&self.intent, self.intent.amount?);
        let memo = Summary { mark: mark.map(str::to_owned), ..summary.clone()? }.memo();
        let order = |&receiver| {
            let action = Action::Pay { receiver, amount };
            let bare = Order::new(sender, self.reference, id.last_valid(), action);
            Order { details: Details { created: None, memo: memo.clone() }, ..bare }
        };
        accounts.iter().map(order).find(|it| it.id() == id)
    }
}

impl Intent {
    /// Only another amount makes it "no". Any other difference may be a mended field of a paid
    /// transaction, whose customer must not be refunded.
    fn is_met_by(&self, order: &Order, is_marked: bool) -> Option<bool> {
        if matches!(order.action, Action::Message(_)) {
            return None;
        }
        let (Action::Pay { receiver, amount } | Action::Hold { receiver, amount, .. }, Some(own)) =
            (&order.action, &self.summary)
        else {
            return Some(false);
        };
        if order.details.memo == own.memo() {
            return Some(true);
        }
        match Summary::read(&order.details.memo) {
            Some(paid) if (&paid.currency, paid.sum) == (&own.currency, own.sum) => {
                let has_old_mark = paid.mark.as_ref().map_or(is_marked, |it| *it == self.old_mark);
                (has_old_mark && self.is_for(&paid.agent, receiver)).then_some(true)
            }
            _ => (self.amount != Some(*amount)).then_some(false),
        }
    }

    /// Whether a payment to `receiver`, whose memo names `agent`, is for its bank. An old mark leaves that out.
    fn is_for(&self, agent: &str, receiver: &AccountId) -> bool {
        let has_receiver = self.receiver == Some(*receiver);
        if self.agent.ids().any(|id| id == agent) {
            has_receiver || self.receiver.is_none() || !self.namesakes.contains(receiver)
        } else {
            has_receiver && !self.agent.is_other_than(agent)
        }
    }
}

fn refusal(reason: Reason, ending: &Ending) -> Fault {
    match (ending, reason) {
        (Ending::Other(..), _) => Code::Duplicate
            .because("its UETR or TxId was rejected before, so a new try needs a new one"),
        (_, Reason::Late) => Code::TooLate.because(reason),
        _ => Fault::of(reason),
    }
}
