//! Holds each result of a run to the ledger.

use keyturn_chain::{Action, Order, Outcome, Reason, TransferId};

use super::bills::{BILLS, bill_of};
use super::chain::Chain;
use super::{Call, World};
use crate::pay::run::Goal;
use crate::{Error, Fate, Paid, Payment};

impl World {
    pub fn judge(&mut self, call: &Call, place: usize, paid: &Paid) {
        let (payment, payer) = (&call.payments[place], self.chain.payer);
        let asked = payment.order(payer, call.asked);
        let bill = bill_of(&asked);
        let before = || self.chain.orders.iter().filter(|it| it.1.height <= call.sender.height);
        let has_own =
            before().any(|it| (it.0.reference, it.0.details.created) == (asked.reference, None));
        let was_paid = before().any(|it| bill_of(&it.0) == bill && !it.1.outcome.is_rejected());
        if let Paid::Now(record) | Paid::Before(record) | Paid::Conflict(record) = paid {
            let order = self.order_of(*record);
            assert_eq!(bill_of(order), bill, "the answer is of another bill, or a claim");
            let is_alike = is_form_of(payment, order);
            assert_eq!(is_alike, !matches!(paid, Paid::Conflict(_)), "{paid:?} for {order:?}");
            let is_own = order.reference == asked.reference;
            assert!(is_own || payment.name.as_transaction().is_none(), "its status is not final");
        }
        match paid {
            Paid::Now(record) => {
                let is_own = call.signed.iter().any(|it| it.last_valid() == record.id.last_valid());
                assert!(is_own, "another run has paid it");
                assert!(record.height > call.began, "it was paid before the run");
            }
            Paid::Refused(Error::TooOld) => {
                assert!(!was_paid, "a paid bill is called too old: {:?}", payment.name);
                self.too_old.push(asked);
            }
            Paid::Refused(Error::Redated { .. }) if asked.details.created.is_some() => {
                let mut paid = before().filter(|it| !it.1.outcome.is_rejected()).map(|it| &it.0);
                let is_it =
                    |it: &Order| bill_of(it) == bill && it.details.created == asked.details.created;
                assert!(!paid.any(is_it), "a repeat is called another payment: {:?}", payment.name);
            }
            Paid::Refused(Error::Expired { last_valid }) => {
                self.expired.push(payment.order(payer, *last_valid));
            }
            Paid::Refused(Error::Misspelt { .. }) if asked.details.created.is_none() => {
                assert!(!has_own, "a paid text is refused");
            }
            Paid::Refused(Error::Respelt { .. }) => {
                assert!(!has_own || call.was_deceived, "another spelling hides its own outcome");
            }
            _ => {}
        }
        let outcome = match paid {
            Paid::Now(it) | Paid::Before(it) if it.outcome == Outcome::Rejected(Reason::Late) => {
                "rejected as late".to_owned()
            }
            Paid::Refused(cause) => format!("{cause:?}"),
            paid => format!("{paid:?}"),
        };
        let name = outcome.split(['(', '{']).next().unwrap().trim();
        *self.seen.entry(name.to_owned()).or_default() += 1;
    }

    pub fn judge_fates(&self, call: &Call, fates: &[Fate]) {
        for (payment, fate) in call.payments.iter().zip(fates) {
            let asked = payment.order(self.chain.payer, call.asked);
            let is_it = |order: &Order| {
                bill_of(order) == bill_of(&asked) && order.details.created == asked.details.created
            };
            let first = self.chain.orders.iter().find(|it| is_it(&it.0)).map(|it| it.1.height);
            let is_misspelt = payment.name.text().is_some_and(|it| it.as_str().starts_with('"'));
            if let Some((through, first)) =
                fate.unpaid_through().zip(first).filter(|_| !is_misspelt)
            {
                assert!(through < first, "a paid bill is called unpaid");
            }
        }
    }

    /// Whether another run has drawn this one's last valid height for `payment`. Neither can tell whose it is.
    fn has_twin(&self, call: &Call, payment: &Payment) -> bool {
        let signings = |id: &TransferId| self.signings.get(&(payment.reference(), id.last_valid()));
        call.signed.iter().any(|id| signings(id) > Some(&1))
    }

    pub fn judge_whole(&self, call: &Call, results: &[Paid]) {
        let made = results.iter().filter(|it| matches!(it, Paid::Now(_))).count();
        let is_whole = matches!(call.goal, Goal::Whole)
            && !call.payments.iter().any(|it| self.has_twin(call, it));
        assert!(
            !is_whole || made == 0 || made == results.len(),
            "a part of an atomic bulk is paid"
        );
    }

    /// Once every order has expired.
    pub fn judge_chain(&self) {
        for bill in 1..=BILLS {
            let orders = self.chain.orders.iter().filter(|it| bill_of(&it.0) == Some(bill));
            let paid = Vec::from_iter(orders.filter(|it| !it.1.outcome.is_rejected()));
            assert!(paid.len() <= 1, "bill {bill} is paid twice: {paid:#?}");
        }
        for (order, record, _) in &self.chain.orders {
            let is_alone = self.signings.get(&(order.reference, order.last_valid)) == Some(&1);
            let deadline = self.deadlines.get(&record.id).filter(|_| is_alone);
            let is_late = deadline.is_some_and(|&it| it < Chain::time_at(record.height));
            assert!(!is_late || record.outcome.is_rejected(), "it was paid after its deadline");
            let name = |it: &Order| (it.reference, it.details.created);
            assert!(
                !self.too_old.iter().any(|it| name(it) == name(order)),
                "it was called too old"
            );
            let signature = |it: &Order| (name(it), it.last_valid, it.action.clone());
            let is_it = |it: &Order| signature(it) == signature(order);
            assert!(!self.expired.iter().any(is_it), "it was called expired");
        }
    }
}

/// By other means than the run's own.
fn is_form_of(payment: &Payment, order: &Order) -> bool {
    let is_alike = |action: &Action, details| {
        std::mem::discriminant(action) == std::mem::discriminant(&order.action)
            && details == &order.details
    };
    is_alike(&payment.action, &payment.details)
        || payment.other_forms.iter().any(|it| is_alike(&it.action, &it.details))
}
