//! A transaction's order, and what the chain's answer means for it.

use keyturn_chain::{
    AccountId, Action, Amount, Details, Height, Order, Outcome, Reason, Reference, TransferId,
};

use crate::Claim;
use crate::directory::Agent;
use crate::due::Deadline;
use crate::report::{Code, Fault, Status};
use crate::summary::{Mark, Summary};

/// The order that pays a transaction, or that cancels it. It is lasting in any account, since a resend
/// need keep no time.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Instruction {
    pub reference: Reference,
    /// The references of other spellings of its name. An order under one may be this transaction.
    pub aliases: Vec<Reference>,
    /// What must have an outcome before its own order is sent, in order.
    pub claims: Vec<Claim>,
    /// The claim that has the mark of a payment up to protocol version 5, if it can meet one.
    pub marking: Option<Claim>,
    pub action: Action,
    pub details: Details,
    /// Why it is cancelled.
    pub(crate) fault: Option<Fault>,
    /// A cancellation has none.
    pub(crate) deadline: Option<Deadline>,
    pub(crate) intent: Intent,
}

/// What a transaction asks for, as far as that can be read, and whether or not it can be paid now.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Intent {
    pub summary: Option<Summary>,
    /// Up to protocol version 5 its own memo lacks this, but it can meet a payment of a later version.
    pub mark: Mark,
    pub has_uetr: bool,
    pub agent: Agent,
    pub amount: Option<Amount>,
    pub receiver: Option<AccountId>,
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
        self.deadline.as_ref().and_then(|it| it.time.as_millisecond().try_into().ok())
    }

    /// Makes it a cancellation, since its deadline has come. One with no deadline stays as it is.
    pub fn expire(&mut self) {
        if let Some(deadline) = self.deadline.take() {
            self.cancel(deadline.fault);
        }
    }

    fn cancel(&mut self, fault: Fault) {
        (self.action, self.details, self.deadline) = (Action::Cancel, Details::NONE, None);
        self.fault.get_or_insert(fault);
    }

    /// Makes it a cancellation, since its payment would have another transaction's mark.
    pub fn give_way(&mut self) {
        self.cancel(Code::Duplicate.because("another transaction has its TxId"));
    }

    /// Its [`marking`](Self::marking), unless the outcome `first` of its reference needs no such check.
    pub fn marking_for(&self, sender: AccountId, first: Proved) -> Option<&Claim> {
        let has_mark = || self.payment(sender, first.id, Some(&self.intent.mark)).is_some();
        self.marking.as_ref().filter(|_| first.may_pay() && !has_mark())
    }

    /// `None` if its reference has a payment that may or may not be this one, or an open hold that may
    /// yet pay it.
    pub fn status(&self, ending: Ending) -> Option<Status> {
        let (proved, cause) = match ending {
            Ending::Other(first, order) if first.may_pay() => {
                let cause = "another payment has its UETR or TxId";
                return match self.intent.is_met_by(&order.expect("it may pay"))? {
                    true => (first.outcome == Outcome::Settled).then_some(Status::Settled(first)),
                    false => Some(Status::Rejected(Code::Duplicate.because(cause), Some(first))),
                };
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
        } else if !first.may_pay() {
            return Some(Ending::Other(first, None));
        }
        // It may have been paid before it became too late, or before memos had marks.
        let marks = [None, Some(&self.intent.mark)];
        let paid = marks.into_iter().find_map(|mark| self.payment(sender, first.id, mark))?;
        Some(Ending::Other(first, Some(paid.into())))
    }

    /// The order `id`, if that is its payment with `mark` in the memo.
    fn payment(&self, sender: AccountId, id: TransferId, mark: Option<&Mark>) -> Option<Order> {
        let Intent { summary, receiver, amount, .. } = &self.intent;
        let action = Action::Pay { receiver: (*receiver)?, amount: (*amount)? };
        let memo = Summary { mark: mark.cloned(), ..summary.clone()? }.memo();
        let bare = Order::new(sender, self.reference, id.last_valid(), action);
        Some(Order { details: Details { created: None, memo }, ..bare }).filter(|it| it.id() == id)
    }
}

impl Intent {
    /// Another gateway may have another directory. So no answer that rests on the directory is ever
    /// "no", since that could follow a "yes".
    fn is_met_by(&self, order: &Order) -> Option<bool> {
        let (Action::Pay { receiver, amount } | Action::Hold { receiver, amount, .. }, Some(own)) =
            (&order.action, &self.summary)
        else {
            return Some(false);
        };
        let has_receiver = self.receiver == Some(*receiver);
        let has_amount = self.amount == Some(*amount);
        match Summary::read(&order.details.memo) {
            Some(paid) if (&paid.currency, paid.sum) == (&own.currency, own.sum) => {
                let is_met = if self.agent.ids().any(|id| id == paid.agent) {
                    let is_for_another = self.receiver.is_some() && !has_receiver;
                    (!is_for_another || !self.namesakes.contains(receiver)).then_some(true)
                } else if self.agent.is_other_than(&paid.agent) {
                    (!has_receiver).then_some(false)
                } else {
                    has_receiver.then_some(true)
                };
                match paid.mark.filter(|it| *it != self.mark) {
                    None => is_met,
                    // A bank may use a TxId again.
                    Some(Mark::Id(_)) if matches!(self.mark, Mark::Id(_)) && !self.has_uetr => {
                        Some(false)
                    }
                    // It is another payment, or a resend with a mended field.
                    Some(_) => is_met.filter(|&is_met| !is_met),
                }
            }
            _ if has_amount => has_receiver.then_some(true),
            _ => Some(false),
        }
    }
}

fn refusal(reason: Reason, ending: &Ending) -> Fault {
    match (ending, reason) {
        (Ending::Other(..), _) => Code::Duplicate
            .because("its UETR or TxId was rejected before, so a new try needs a new one"),
        (_, Reason::InsufficientFunds) => Code::InsufficientFunds.because(reason),
        (_, Reason::UnknownReceiver) => Code::UnknownAgent.because(reason),
        _ => Code::Narrative.because(reason),
    }
}
