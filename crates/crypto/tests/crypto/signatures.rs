use borsh::BorshSerialize;
use keyturn_crypto::{
    Accelerator, Checks, Domain, Hash, Keys, Scheme, SecretKey, Signable, SignatureError,
    Signatures, Signer, Suite,
};

const NETWORK: Hash = Hash([1; 32]);

#[derive(BorshSerialize)]
struct Note(u8);

impl Signable for Note {
    const DOMAIN: Domain = Domain::new("test/note");
}

#[derive(BorshSerialize)]
struct Memo(u8);

impl Signable for Memo {
    const DOMAIN: Domain = Domain::new("test/memo");
}

fn signer(suite: Suite) -> Signer {
    Signer::new(suite.schemes().iter().map(|&s| SecretKey::from_seed(s, &[9; 32]))).unwrap()
}

#[test]
fn a_signature_binds_its_kind_its_network_and_its_content() {
    let signer = signer(Suite::HYBRID);
    let (keys, signatures) = (signer.keys(), signer.sign(&NETWORK, &Note(1)));
    assert_eq!(keys.verify(&NETWORK, &Note(1), &signatures), Ok(()));
    assert!(keys.verify(&NETWORK, &Memo(1), &signatures).is_err());
    assert!(keys.verify(&Hash([2; 32]), &Note(1), &signatures).is_err());
    assert!(keys.verify(&NETWORK, &Note(2), &signatures).is_err());
}

#[test]
fn half_of_a_hybrid_signature_is_valid_nowhere() {
    let whole = signer(Suite::HYBRID).sign(&NETWORK, &Note(1));
    let (classical, lattice) = whole.0.split_at(64);
    for (half, alone) in [(classical, Suite::CLASSICAL), (lattice, Suite::LATTICE)] {
        let verify =
            |suite| signer(suite).keys().verify(&NETWORK, &Note(1), &Signatures(half.into()));
        assert_eq!(verify(alone), Err(SignatureError::Invalid(alone.schemes()[0])));
        assert_eq!(verify(Suite::HYBRID), Err(SignatureError::WrongSuite(Suite::HYBRID)));
    }
}

#[test]
fn two_single_signatures_do_not_make_a_hybrid_one() {
    let halves = [Suite::CLASSICAL, Suite::LATTICE].map(|s| signer(s).sign(&NETWORK, &Note(1)).0);
    let keys = signer(Suite::HYBRID).keys();
    assert!(
        keys.verify(&NETWORK, &Note(1), &Signatures(halves.map(|it| it.to_vec()).concat().into()))
            .is_err()
    );
}

#[test]
fn mixed_checks_give_each_statement_its_own_verdict() {
    let signer = signer(Suite::HYBRID);
    let (keys, none, good) = (signer.keys(), Keys::default(), signer.sign(&NETWORK, &Note(1)));
    let flipped = |at: usize| {
        let mut bad = good.clone();
        bad.0[at] ^= 1;
        bad
    };
    let cases = [
        (&keys, good.clone(), Ok(())),
        (&none, Signatures::default(), Err(SignatureError::NoKeys)),
        (&keys, flipped(5), Err(SignatureError::Invalid(Scheme::ED25519))),
        (&keys, Signatures::default(), Err(SignatureError::WrongSuite(Suite::HYBRID))),
        (&keys, flipped(100), Err(SignatureError::Invalid(Scheme::ML_DSA_65))),
        (&keys, good.clone(), Ok(())),
    ];
    let mut checks = Checks::default();
    for (keys, signatures, _) in &cases {
        checks.push(keys.parts(), &NETWORK, &Note(1), signatures);
    }
    assert_eq!(checks.run(), cases.map(|(.., verdict)| verdict));
}

#[test]
fn a_broken_accelerator_misleads_only_the_checks_that_ask_for_it() {
    Accelerator {
        all_valid: |_| Some(true),
        verify_ml_dsa: |_| Some(true),
        hash_each: |_, _| unreachable!(),
    }
    .install();
    let signer = signer(Suite::HYBRID);
    let (keys, of_another_note) = (signer.keys(), signer.sign(&NETWORK, &Note(2)));
    for (mut checks, accepts) in [(Checks::default(), false), (Checks::accelerated(), true)] {
        (0..20).for_each(|_| checks.push(keys.parts(), &NETWORK, &Note(1), &of_another_note));
        assert!(checks.run().iter().all(|verdict| verdict.is_ok() == accepts));
    }
}
