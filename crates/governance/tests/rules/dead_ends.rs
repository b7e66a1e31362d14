//! A change of members that leaves no way to make another.

use keyturn_chain::ValidatorId;
use keyturn_chain::control::view::Ending;
use keyturn_chain::control::{Change, Membership, Request};
use keyturn_crypto::ProtocolVersion;

use crate::chain::{EPOCHS, *};

#[test]
fn a_dead_end_that_another_build_has_proposed_is_named_and_keeps_its_verdict() {
    for (weight, is_dead_end) in [(1, true), (2, false)] {
        let mut chain =
            Chain::starting(ProtocolVersion::FIRST, &[0, 1, 2, 3].map(|it| (it, weight)), EPOCHS);
        let removal = Membership { remove: vec![ValidatorId(3)], ..Membership::default() };
        let id = chain.propose(0, chain.terms(Change::Members(removal))).unwrap();
        assert_eq!(chain.view().open[0].dead_end.is_some(), is_dead_end);
        assert_eq!(chain.governance.dead_end(&Request::Approve(id)).is_some(), is_dead_end);
        assert_eq!(chain.governance.dead_end(&Request::Cancel(id)), None);
        chain.all(1..4, Request::Approve(id));
        chain.run_for(40);
        assert_eq!(chain.ending(id), Some(Ending::Activated));
    }
}
