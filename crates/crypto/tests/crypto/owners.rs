//! Owners with several holders, and signatures on digests.

use std::sync::Arc;

use borsh::BorshSerialize;
use keyturn_crypto::SignatureError::{Invalid, TooFewHolders, WrongHolders};
use keyturn_crypto::{
    Approval, Custodian, Domain, Hash, Joint, JointError, Keys, Owner, ProtocolVersion, PublicKey,
    Scheme, SecretKey, Signable, Signatures, Signer, Suite, Unsigned, try_signing,
};

const NETWORK: Hash = Hash([7; 32]);

#[derive(BorshSerialize)]
struct Note(Vec<u8>);

impl Signable for Note {
    const DOMAIN: Domain = Domain::new("keyturn/1/note");
}

const NOTE: Note = Note(Vec::new());

fn signer(suite: Suite, seed: u8) -> Signer {
    Signer::new(suite.schemes().iter().map(|&it| SecretKey::from_seed(it, &[seed; 32]))).unwrap()
}

fn keys(seed: u8) -> Keys {
    signer(Suite::CLASSICAL, seed).keys()
}

fn owner(threshold: u8, seeds: &[u8]) -> Owner {
    Joint::new(threshold, seeds.iter().copied().map(keys)).unwrap().into()
}

fn approval(owner: &Owner, seed: u8) -> Approval {
    signer(Suite::CLASSICAL, seed).approve(owner, &NETWORK, &NOTE).unwrap()
}

#[test]
fn a_joint_owner_has_one_encoding_and_no_key_twice() {
    let hybrid = signer(Suite::HYBRID, 1).keys();
    let lattice = signer(Suite::LATTICE, 1).keys();
    let cases = [
        (1, vec![keys(1)], JointError::Holders(1)),
        (1, (0..9).map(keys).collect(), JointError::Holders(9)),
        (0, vec![keys(1), keys(2)], JointError::Threshold { threshold: 0, holders: 2 }),
        (3, vec![keys(1), keys(2)], JointError::Threshold { threshold: 3, holders: 2 }),
        (1, vec![Keys::default(), keys(1)], JointError::NoKeys),
        (2, vec![keys(1), keys(1)], JointError::SharedKey),
        (2, vec![keys(1), hybrid.clone()], JointError::SharedKey),
        (2, vec![hybrid, lattice], JointError::SharedKey),
    ];
    let decode = |threshold: u8, holders: &[Keys]| {
        borsh::from_slice::<Owner>(&borsh::to_vec(&(0xfd_u8, threshold, holders)).unwrap())
    };
    for (threshold, holders, error) in cases {
        assert_eq!(decode(threshold, &holders).unwrap_err().to_string(), error.to_string());
        assert_eq!(Joint::new(threshold, holders), Err(error));
    }
    let joint = owner(2, &[1, 2]);
    assert_eq!(joint, owner(2, &[2, 1]));
    let [first, second] = joint.holders() else { unreachable!() };
    assert_eq!(decode(2, &[first.clone(), second.clone()]).unwrap(), joint);
    assert!(decode(2, &[second.clone(), first.clone()]).is_err());
}

#[test]
fn a_sole_owner_is_encoded_and_named_as_its_keys_are() {
    let sole = Owner::from(keys(1));
    assert_eq!(borsh::to_vec(&sole).unwrap(), borsh::to_vec(&keys(1)).unwrap());
    assert_eq!(sole.fingerprint(), keys(1).fingerprint());
}

#[test]
fn exactly_the_threshold_of_holders_sign_each_once_and_in_order() {
    let owner = owner(2, &[1, 2, 3]);
    let mut approvals = [1, 2, 3].map(|seed| approval(&owner, seed));
    approvals.sort_by_key(|it| it.holder);
    let part = |number: u8, by: usize| [&[number], &approvals[by].signatures.0[..]].concat();
    let verify =
        |parts: &[Vec<u8>]| owner.verify(&NETWORK, &NOTE, &Signatures(parts.concat().into()));
    assert_eq!(verify(&[part(0, 0), part(2, 2)]), Ok(()));
    assert_eq!(verify(&[]), Err(TooFewHolders { signed: 0, needed: 2 }));
    assert_eq!(verify(&[part(0, 0)]), Err(TooFewHolders { signed: 1, needed: 2 }));
    assert_eq!(verify(&[part(0, 0), part(0, 0)]), Err(WrongHolders));
    assert_eq!(verify(&[part(2, 2), part(0, 0)]), Err(WrongHolders));
    assert_eq!(verify(&[part(0, 0), part(3, 2)]), Err(WrongHolders));
    assert_eq!(verify(&[part(0, 0), part(1, 1), part(2, 2)]), Err(WrongHolders));
    assert_eq!(verify(&[part(0, 0), part(1, 0)]), Err(Invalid(Scheme::ED25519)));
    assert_eq!(verify(&[part(0, 1), part(1, 1)]), Err(Invalid(Scheme::ED25519)));

    let twice = owner.join([&approvals[0], &approvals[0]]);
    assert_eq!(twice, Err(TooFewHolders { signed: 1, needed: 2 }));
    assert_eq!(
        owner.join(approvals.iter().rev()).unwrap().0[..],
        [part(0, 0), part(1, 1)].concat()
    );
}

#[test]
fn an_approval_is_on_the_specified_bytes_and_serves_no_other_owner() {
    let joint = owner(2, &[1, 2]);
    let Approval { signatures, .. } = approval(&joint, 1);
    let digest = Hash::raw(b"\x0ekeyturn/1/note\0\0\0\0");
    let fingerprint =
        Hash::raw(&[b"\x0ekeyturn/1/keys".as_slice(), &borsh::to_vec(&joint).unwrap()].concat());
    let parts = [
        b"\x10keyturn/1/digest".as_slice(),
        &NETWORK.0,
        &[1, 0, 0, 0, 1],
        b"\x0e\0\0\0keyturn/1/note",
    ];
    let message = [&parts.concat()[..], &fingerprint.0, &digest.0].concat();
    assert_eq!(signer(Suite::CLASSICAL, 1).sign_encoded(&message).unwrap(), signatures);

    for other in [owner(1, &[1, 2]), owner(2, &[1, 3]), keys(1).into()] {
        let moved = Approval { signatures: signatures.clone(), ..approval(&other, 1) };
        assert_eq!(moved.verify(&other, &NETWORK, &NOTE), Err(Invalid(Scheme::ED25519)));
    }
    assert_eq!(signer(Suite::CLASSICAL, 3).approve(&joint, &NETWORK, &NOTE), None);
}

/// Signs at most [`Signer::SHORT_BYTES`].
struct Token(Signer);

impl Custodian for Token {
    fn sign(&self, _: &[&PublicKey], message: &[u8]) -> Result<Vec<u8>, Unsigned> {
        if message.len() > Signer::SHORT_BYTES {
            return Err(Unsigned("too long".to_owned()));
        }
        Ok(self.0.sign_encoded(message)?.0.to_vec())
    }
}

#[test]
fn from_version_4_a_token_that_signs_only_short_messages_signs_any_statement() {
    let token = Arc::new(Token(signer(Suite::CLASSICAL, 1)));
    let signer = Signer::from(SecretKey::in_custody(token.0.secrets()[0].public().clone(), token));
    let long = Note(vec![0; 60_000]);
    let sign = |version| try_signing(|| signer.sign_in(version, &NETWORK, &long));
    assert!(sign(ProtocolVersion::V3).is_err());
    let signatures = sign(ProtocolVersion::V4).unwrap();
    assert_eq!(Owner::from(keys(1)).verify(&NETWORK, &long, &signatures), Ok(()));
    assert!(keys(1).verify(&NETWORK, &long, &signatures).is_err(), "votes have no such form");
}
