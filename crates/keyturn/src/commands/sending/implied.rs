//! The reference of a transfer or a draft that was given none. It follows from the payment, so the chain
//! refuses a repeat, whatever has become of the files of the first run.

use keyturn_chain::{
    AccountId, Action, Details, Height, Order, Outcome, Reference, TransferId, encode,
};
use keyturn_client::{HoldState, Light, Paid, Payment, Payments, Record, Search};
use keyturn_crypto::Hash;

use crate::failure::{Result, failure};

const REMEDY: &str = "give a --reference of your own, or --again";
/// A draft's reference is recognised after up to this many failures.
const MOST_FAILURES: u32 = 10_000;

/// `failures` counts the earlier such payments that ended unpaid. This rule must never change.
pub fn reference(action: &Action, details: &Details, failures: u32) -> Reference {
    let mut action = action.clone();
    // The same time is another number of blocks after a change of the block time.
    if let Action::Hold { blocks, .. } = &mut action {
        *blocks = 0;
    }
    let count = Reference(u128::from(failures).to_be_bytes());
    let bare = Order::new(AccountId::default(), count, Height::GENESIS, action);
    let payment = Order { details: details.clone(), ..bare };
    Reference(*Hash::raw(&encode(&payment)).0.first_chunk().expect("a hash has 32 bytes"))
}

/// The reference for a draft. It fails if the payment has been made.
pub async fn unused(
    light: &Light,
    (sender, search): (AccountId, &Search),
    action: &Action,
    details: &Details,
) -> Result<Reference> {
    for failures in 0..MOST_FAILURES {
        let reference = reference(action, details, failures);
        let list = &[Payment { reference, action: action.clone(), details: details.clone() }];
        let payments = Payments { list, former: &[], texts: &[], search: Some(search) };
        let attempts = light.attempts_before_signing(sender, payments).await;
        let Some(paid) = attempts.map(|it| it.fates[0].paid()).transpose() else {
            return Ok(reference);
        };
        match earlier(light, &paid).await {
            Some(ended_unpaid) => ended_unpaid?,
            // The draft's own check names any other obstacle.
            None => return Ok(paid.map(|_| reference)?),
        }
    }
    Err(failure("rejected", format!("this payment has failed too often, so {REMEDY}")))
}

/// Whether the reference of `payment` follows from the rest of it.
pub fn is_implied(Payment { reference: own, action, details }: &Payment) -> bool {
    (0..MOST_FAILURES).any(|failures| reference(action, details, failures) == *own)
}

/// Fails if another order than a draft's `own` has made its payment, since the drafter may have meant two.
pub fn require_own(own: TransferId, first: &Record) -> Result<()> {
    if first.id == own || first.outcome.is_rejected() {
        return Ok(());
    }
    Err(failure("duplicate", made_before(first)))
}

/// As [`require_own`], for a draft that may be of a hold.
pub async fn require_own_hold(light: &Light, own: TransferId, first: &Record) -> Result<()> {
    if first.id != own
        && let Some(end) = light.end_of(first).await?.filter(|it| it.outcome != Outcome::Settled)
    {
        let (id, state) = (first.id, HoldState::Ended(end).name());
        let cause = format!("the equal hold {id} has this draft's reference, and is {state}");
        return Err(failure("conflict", format!("{cause}. Draft it again")));
    }
    require_own(own, first)
}

fn made_before(first: &Record) -> String {
    let made = format!("an earlier run has made this very payment, as {}", first.id);
    format!("{made}. To pay a second time, {REMEDY}")
}

/// `None` if `paid` is this run's own result. Otherwise it is `Ok` if the reference has moved no money
/// and never can, so that the next one may be tried.
pub async fn earlier(light: &Light, paid: &keyturn_client::Result<Paid>) -> Option<Result<()>> {
    let (code, cause) = match paid {
        Ok(Paid::Before(first) | Paid::Conflict(first)) if first.outcome.is_rejected() => {
            return Some(Ok(()));
        }
        Ok(Paid::Before(first) | Paid::Conflict(first)) => {
            match light.end_of(first).await {
                Ok(Some(end)) if end.outcome != Outcome::Settled => return Some(Ok(())),
                Err(error) => {
                    return Some(Err(failure(
                        &error.code(),
                        format!(
                            "cannot see how the equal hold {} has ended: {error}. For a new one, {REMEDY}",
                            first.id
                        ),
                    )));
                }
                Ok(_) => {}
            }
            ("duplicate", made_before(first))
        }
        Err(error) if error.is_pruned() => {
            let remedy = "If you are sure that no run has made this payment, give --again";
            ("pruned", format!("{error}. {remedy}"))
        }
        _ => return None,
    };
    Some(Err(failure(code, cause)))
}
