//! Holds a return that the account has received to the payment that it names. The chain checks nothing of
//! that, so anyone can send one.

use keyturn_chain::{Details, Entry, Hold, Outcome, Pledge, Reference, Role};
use keyturn_client::{Error, Record, Search};
use keyturn_iso20022::{Return, Returned};
use keyturn_payments::{Found, find};

use super::Post;
use super::patience::Patience;

const UNPAID: &str = "no node shows that this account has made the payment that it returns";
const ANOTHERS: &str = "its sender is not the account that got the payment";
const TOO_MUCH: &str = "it returns more than was paid";
const SECOND: &str = "the payment was returned before";
const UNCHECKED: &str = "it is unchecked, since the nodes have not given the blocks that would show it to be a true return";

impl Post {
    /// Why the return that `entry` is of may not be believed. Its money has come in any case.
    pub(super) async fn doubt(
        &self,
        entry: &Entry,
        it: Returned,
        patience: &Patience<'_>,
    ) -> Result<Option<&'static str>, Error> {
        match Box::pin(self.check_return(entry, it, patience)).await {
            Err(error) if error.is_pruned() => Ok(Some(UNCHECKED)),
            doubt => doubt,
        }
    }

    async fn check_return(
        &self,
        entry: &Entry,
        it: Returned,
        patience: &Patience<'_>,
    ) -> Result<Option<&'static str>, Error> {
        let (Returned { reference, created, amount }, from) = (it, entry.counterparty);
        let attempt = |number| Reference::of_return(self.account, reference, created, number);
        // The log proves a credit transfer's end for ever, to whoever knows its amount.
        let amount = amount.unwrap_or(entry.amount);
        let quoted = Pledge {
            sender: self.account,
            reference,
            receiver: from,
            amount,
            details: Details::NONE,
        };
        let is_shown =
            created.is_none() && entry.amount <= amount && self.has_settled(&quoted).await;
        let is_first = entry.reference == attempt(1);
        if is_shown && is_first {
            return Ok(None);
        }
        let payment = match self.own_order(it, patience).await? {
            Ok(payment) => payment,
            Err(doubt) => return Ok(Some(doubt)),
        };
        if !is_shown && let Some(doubt) = self.compare(entry, payment).await? {
            return Ok(Some(doubt));
        } else if is_first {
            return Ok(None);
        }
        let attempts = Vec::from_iter((1..=Return::MAX_ATTEMPTS).map(attempt));
        let is_earlier = |it: &Entry| {
            (it.role, it.counterparty) == (Role::Receiver, from)
                && (it.height, it.position) < (entry.height, entry.position)
                && attempts.contains(&it.reference)
        };
        match patience.allow(self.newest(payment.height..=entry.height, is_earlier)).await? {
            Some(earlier) => Ok(earlier?.map(|_| SECOND)),
            None => Ok(Some(UNCHECKED)),
        }
    }

    async fn has_settled(&self, hold: &Pledge) -> bool {
        matches!(self.end_so_far(hold).await, Ok(Some(end)) if end.outcome == Outcome::Settled)
    }

    /// The order that `it` names, or why there is none to show.
    async fn own_order(
        &self,
        it: Returned,
        patience: &Patience<'_>,
    ) -> Result<Result<Record, &'static str>, Error> {
        if it.created.is_none() {
            let mut found = None;
            let note = |it: keyturn_chain::LogProof| found = Some(Record::logged(&it.entry));
            self.light.log_entries(self.account, &[it.reference], note).await?;
            return Ok(found.ok_or(UNPAID));
        }
        let (text, search) = (it.reference.into(), Search::since(Default::default()));
        let found = Box::pin(find(&self.light, self.account, (&text, it.created), &search));
        match patience.allow(found).await? {
            Some(Ok(Found::Outcome(record, _))) => Ok(Ok(record)),
            Some(Ok(_) | Err(Error::Unfit(_))) => Ok(Err(UNPAID)),
            Some(Err(error)) if error.is_unproved() || error.is_transient() => Err(error),
            // Its sender chooses the time, so only a fault of the nodes may stop the inbox.
            Some(Err(_)) | None => Ok(Err(UNCHECKED)),
        }
    }

    /// How the return `entry` does not fit the order `payment`.
    async fn compare(&self, entry: &Entry, payment: Record) -> Result<Option<&'static str>, Error> {
        if payment.outcome.is_rejected() {
            return Ok(Some(UNPAID));
        }
        let order = self.light.receipt_of(&payment).await?.transfer.order;
        let (_, receiver, amount) = order.effect();
        if receiver != entry.counterparty {
            return Ok(Some(ANOTHERS));
        } else if amount < entry.amount {
            return Ok(Some(TOO_MUCH));
        }
        let is_paid = match Hold::of(&order, payment.height, 0) {
            None => payment.outcome == Outcome::Settled,
            Some(hold) if self.has_settled(&hold.pledge).await => true,
            Some(_) => {
                self.light.end_of(&payment).await?.is_some_and(|it| it.outcome == Outcome::Settled)
            }
        };
        Ok((!is_paid).then_some(UNPAID))
    }
}
