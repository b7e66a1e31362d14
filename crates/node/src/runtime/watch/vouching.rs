//! Finds when a signing record or guard may speak for keys that were not made beside it. From protocol
//! version 5 the id of its seat does that.

use std::path::Path;

use keyturn_chain::{Height, ValidatorId};
use keyturn_crypto::{Hash, Keyring, Keys, PublicKey, Rule};
use keyturn_governance::Governance;
use keyturn_protocol::Standing;
use keyturn_store::KnownKeys;
use tokio::sync::oneshot;

use crate::runtime::inbox::{Command, Inbox};

/// A node that was cut off still says that it votes, though its seat may have moved. So a key counts
/// only if the node still claims it after a barrier that began once the key was here.
pub struct Vouching {
    pub list: KnownKeys,
    attempt: Option<Attempt>,
}

struct Attempt {
    keys: Vec<Hash>,
    barrier: oneshot::Receiver<Height>,
    tip: Option<Height>,
}

impl Vouching {
    pub fn new(data: &Path) -> Self {
        Self { list: KnownKeys::beside(data), attempt: None }
    }

    /// Gives those of the `claimed` keys that may be listed now. The node knows the chain up to `height`.
    pub fn look(&mut self, claimed: &[Hash], height: Height, inbox: &Inbox) -> Option<Vec<Hash>> {
        self.attempt.take_if(|it| !it.keys.iter().all(|key| claimed.contains(key)));
        if claimed.is_empty() {
            return None;
        }
        let attempt = self.attempt.get_or_insert_with(|| {
            let (passed, barrier) = oneshot::channel();
            inbox.push(Command::Read(passed));
            Attempt { keys: claimed.to_vec(), barrier, tip: None }
        });
        attempt.tip = attempt.tip.or_else(|| attempt.barrier.try_recv().ok());
        self.attempt.take_if(|it| it.tip.is_some_and(|tip| height >= tip)).map(|it| it.keys)
    }
}

/// Those of the `strange` keys that are this machine's to sign with, if its state is current.
pub fn claimed(
    strange: &[Hash],
    (validator, standing, keyring): (ValidatorId, &Standing, &Keyring),
    governance: &Governance,
) -> Vec<Hash> {
    if strange.is_empty() || governance.has(Rule::Seats) {
        return Vec::new();
    }
    // While a seat lacks a late key, nobody votes with its other one.
    let has_seat =
        matches!(standing, Standing::Voting | Standing::Waiting(_) | Standing::Unregistered(_));
    let fingerprints = |keys: &Keys| Vec::from_iter(keys.iter().map(PublicKey::fingerprint));
    let seat = governance.committee().member(validator).map(|it| fingerprints(&it.keys));
    let seat = seat.unwrap_or_default();
    // A replacement's keys are often another machine's, so they count no sooner than they must.
    let due = governance.keys_to_show(validator, keyring).map(|it| fingerprints(&it));
    let mut next = due.unwrap_or_default();
    if has_seat {
        next.extend(governance.own_keys(validator));
    }
    let is_claimed = |key: &Hash| if seat.contains(key) { has_seat } else { next.contains(key) };
    strange.iter().copied().filter(is_claimed).collect()
}

#[cfg(test)]
mod tests {
    use mio::{Poll, Token, Waker};

    use super::*;

    #[test]
    fn a_key_is_listed_only_if_it_is_claimed_from_before_a_barrier_until_after_it() {
        let poll = Poll::new().unwrap();
        let inbox = Inbox::new(Waker::new(poll.registry(), Token(0)).unwrap().into());
        let pass = |tip| match inbox.take().pop() {
            Some(Command::Read(passed)) => passed.send(Height(tip)).unwrap(),
            other => panic!("{other:?}"),
        };
        let ([a, b], mut vouching) = ([Hash([1; 32]), Hash([2; 32])], Vouching::new(Path::new("")));
        let mut look = |keys: &[Hash], height| vouching.look(keys, Height(height), &inbox);
        assert_eq!((look(&[a], 5), look(&[a], 6)), (None, None));
        pass(9);
        assert_eq!((look(&[a, b], 8), look(&[a, b], 9)), (None, Some(vec![a])));
        assert_eq!(look(&[b], 9), None);
        pass(12);
        assert_eq!((look(&[], 11), look(&[b], 12)), (None, None));
    }
}
