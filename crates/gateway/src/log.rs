//! The log of what callers have ordered, and of who was turned away. A memo, a reference's text and a
//! path can all name a customer, so none of them is in it.

use std::net::IpAddr;
use std::time::{Duration, Instant};

use keyturn_chain::{Action, Purpose, Reference};
use keyturn_client::Paid;
use parking_lot::Mutex;

/// A stranger must not fill the disk.
const REFUSALS_A_SECOND: u32 = 20;

/// `result` is as the metrics count it. `paid` is `None` if no outcome came in time.
pub fn order(reference: Reference, action: &Action, result: &str, paid: Option<&Paid>) {
    let (to, amount) = match action {
        Action::Pay { receiver, amount } | Action::Hold { receiver, amount, .. } => {
            (Some(receiver), Some(amount))
        }
        Action::Accept(pledge) | Action::Decline(pledge) => {
            (Some(&pledge.receiver), Some(&pledge.amount))
        }
        Action::Message(it) => match &it.purpose {
            Purpose::Pay(amount) | Purpose::Hold(amount) => (Some(&it.receiver), Some(amount)),
            Purpose::Tell => (Some(&it.receiver), None),
        },
        Action::End(end) => (Some(&end.pledge.receiver), Some(&end.pledge.amount)),
        Action::Issue { amount } | Action::Redeem { amount } => (None, Some(amount)),
        _ => (None, None),
    };
    // An end's own reference names only one attempt.
    let reference = if let Action::End(end) = action { end.pledge.reference } else { reference };
    let (record, cause) = match paid {
        Some(Paid::Now(it) | Paid::Before(it) | Paid::Conflict(it)) => (Some(it), None),
        Some(Paid::Refused(error)) => (None, Some(error.code())),
        None => (None, None),
    };
    tracing::info!(
        target: "keyturn_orders",
        %reference,
        result,
        to = to.map(tracing::field::display),
        amount = amount.map(|it| it.0),
        id = record.map(|it| tracing::field::display(it.id)),
        height = record.map(|it| it.height.0),
        cause = cause.as_deref(),
        "order"
    );
}

/// How a credit transfer of this account has ended. `result` is as the metrics count it.
pub fn end(reference: Reference, result: &str, code: Option<&str>) {
    tracing::info!(target: "keyturn_orders", %reference, result, code, "credit transfer");
}

/// The requests that were refused for their token.
#[derive(Default)]
pub struct Refusals(Mutex<Option<Second>>);

struct Second {
    began: Instant,
    count: u32,
}

impl Refusals {
    /// `route` is the pattern that the request's path has matched.
    pub fn note(&self, from: IpAddr, route: Option<&str>, cause: &str) {
        if let Some(unlogged) = self.admit(Instant::now()) {
            let unlogged_before = Some(unlogged).filter(|&it| it > 0);
            tracing::warn!(%from, route, cause, unlogged_before, "refused a token");
        }
    }

    /// `None` if one at `now` is not to be logged, and otherwise how many were not since the last.
    fn admit(&self, now: Instant) -> Option<u32> {
        let mut last = self.0.lock();
        let ended = last.take_if(|it| now - it.began >= Duration::from_secs(1));
        let second = last.get_or_insert(Second { began: now, count: 0 });
        second.count += 1;
        (second.count <= REFUSALS_A_SECOND)
            .then(|| ended.map_or(0, |it| it.count.saturating_sub(REFUSALS_A_SECOND)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_of_refusals_is_counted_and_not_logged() {
        let (refusals, now) = (Refusals::default(), Instant::now());
        assert_eq!((0..100).filter_map(|_| refusals.admit(now)).count(), 20);
        let later = now + Duration::from_secs(1);
        assert_eq!([(); 2].map(|()| refusals.admit(later)), [Some(80), Some(0)]);
    }
}
