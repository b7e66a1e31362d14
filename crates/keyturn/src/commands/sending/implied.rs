//! The reference of a wallet's transfer that was given none. It follows from the payment, so the chain
//! refuses a repeat, whatever has become of the files of the first run.

use keyturn_chain::{AccountId, Action, Details, Height, Order, Outcome, Reference, encode};
use keyturn_client::{Light, Paid};
use keyturn_crypto::Hash;

use crate::failure::{Result, failure};

const REMEDY: &str = "give a --reference of your own, or --again";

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
            let made = format!("an earlier run has made this very payment, as {}", first.id);
            ("duplicate", format!("{made}. To pay a second time, {REMEDY}"))
        }
        Err(error) if error.is_pruned() => {
            let remedy = "If you are sure that no run has made this payment, give --again";
            ("pruned", format!("{error}. {remedy}"))
        }
        _ => return None,
    };
    Some(Err(failure(code, cause)))
}
