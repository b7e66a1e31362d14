//! A guard holds the votes of one validator, and vouches for no other.

use keyturn_chain::{Ballot, ValidatorId};
use keyturn_crypto::{Scheme, SecretKey, Suite};

use crate::tests::{NETWORK, Running, STARTING, VOTING, at, of_suite, take, vote};
use crate::{Claim, Coverage, KeyStore, Lease, Renewal, Role};

fn stranger(signer: &Running) -> Lease {
    Lease::new(signer.credential(Role::Node), NETWORK, ValidatorId(1))
}

#[test]
fn a_signer_that_has_voted_neither_serves_nor_believes_another_validators_node() {
    let signer = Running::new();
    // A node that only asks has no hold on the signer.
    take(&mut stranger(&signer));
    let mut own = signer.lease();
    let (keyring, _) = take(&mut own);
    vote(&of_suite(&keyring, Suite::HYBRID), at(5, 0, Ballot::Skip)).unwrap();

    let claim = Claim::Starting { after: None, last_vote: Some(at(6, 0, Ballot::Skip)) };
    let refusal = format!("{:#}", stranger(&signer).renew(claim).unwrap_err());
    assert!(refusal.contains("voted for validator 7, and this node is validator 1"), "{refusal}");
    assert!(matches!(own.renew(VOTING).unwrap(), Renewal::Kept(_)));

    drop((own, keyring));
    signer.client(Role::Operator).import(SecretKey::generate(Scheme::ED25519)).unwrap();
    assert!(stranger(&signer).renew(STARTING).is_err());
    assert_eq!(take(&mut signer.lease()).1.coverage, Coverage::All);
    let restarted = crate::Guard::open(signer.0.path()).unwrap();
    assert!(restarted.require_validator(ValidatorId(1)).is_err());
}

#[test]
fn an_imported_key_is_strange_until_the_node_that_is_served_vouches_for_it() {
    let signer = Running::new();
    let (operator, mut lease) = (signer.client(Role::Operator), signer.lease());
    let own = of_suite(&take(&mut lease).0, Suite::HYBRID);
    let imported = operator.import(SecretKey::generate(Scheme::ED25519)).unwrap();
    let imported = vec![imported.secret.public().fingerprint()];
    (5..9).for_each(|height| drop(vote(&own, at(height, 0, Ballot::Skip)).unwrap()));
    operator.generate(Scheme::ED25519).unwrap();
    assert!(signer.lease().vouch_for(imported.clone()).is_err());
    lease.renew(VOTING).unwrap();
    assert_eq!(lease.strange(), imported);

    lease.vouch_for(imported).unwrap();
    lease.renew(VOTING).unwrap();
    assert_eq!(lease.strange(), []);
}

#[test]
fn a_guard_that_can_make_no_new_file_signs_and_remembers_its_validator() {
    let signer = Running::new();
    let (keyring, _) = take(&mut signer.lease());
    std::fs::create_dir(signer.0.path().join("signing.draft")).unwrap();
    vote(&of_suite(&keyring, Suite::HYBRID), at(5, 0, Ballot::Skip)).unwrap();
    assert!(stranger(&signer).renew(STARTING).is_err());
}
