//! Which control messages a block takes, and what the digest covers.

use keyturn_chain::control::{Author, Change, Control, Dropped, ProposalId, Request, Ruling};
use keyturn_chain::{Height, Round, ValidatorId, decode, encode};
use keyturn_crypto::ProtocolVersion;
use keyturn_crypto::Suite;
use keyturn_governance::Governance;

use crate::chain::{VERSION_7, *};

const APPROVAL: Request = Request::Approve(ProposalId([1; 32]));

#[test]
fn a_dropped_message_changes_nothing() {
    let mut chain = Chain::new(4);
    let used = chain.author(0).sign(APPROVAL);
    chain.send(&used);
    let signed = |edit: fn(&mut Author)| {
        let mut author = chain.author(1);
        edit(&mut author);
        author.sign(APPROVAL)
    };
    let mut huge = signed(|_| ());
    huge.signatures.0 = vec![0; Control::MAX_BYTES].into();
    let altered = Control { request: Request::Cancel(ProposalId([1; 32])), ..signed(|_| ()) };
    let cases = [
        (used, Dropped::OutOfSequence(1)),
        (signed(|author| author.sequence = 1), Dropped::OutOfSequence(0)),
        (signed(|author| author.suite = Suite::HYBRID), Dropped::StaleSuite),
        (signed(|author| author.validator = ValidatorId(2)), Dropped::BadSignature),
        (signed(|author| author.validator = ValidatorId(4)), Dropped::UnknownValidator),
        (signed(|author| author.network.0[0] ^= 1), Dropped::BadSignature),
        (altered, Dropped::BadSignature),
        (huge, Dropped::Oversized),
    ];
    for (control, dropped) in cases {
        assert_eq!(chain.governance.dry_run(&control), Err(dropped));
        let (mut with, mut without) = (chain.governance.clone(), chain.governance.clone());
        assert_eq!(with.run(Round(0), [&control]), without.run(Round(0), []));
        assert_eq!(with.digest(), without.digest());
    }
}

#[test]
fn the_suite_of_the_including_height_decides_and_a_stale_message_is_signed_again() {
    let mut chain = Chain::new(4);
    chain.register(0..4, ML_DSA_65);
    chain.pass(chain.terms(HYBRID));
    chain.run_until(18);
    let [in_time, too_late] = [0, 1].map(|id| chain.author(id).sign(APPROVAL));
    assert!(chain.block(&[in_time])[0].is_some());
    assert_eq!(chain.governance.height().next(), Height(20));
    assert_eq!(chain.block(&[too_late]), [None]);
    assert!(chain.block(&[chain.author(1).sign(APPROVAL)])[0].is_some());
}

#[test]
fn every_validator_has_an_equal_claim_on_a_block_that_forgeries_do_not_use_up() {
    let mut chain = Chain::new(4);
    let flood = (0..20).map(|sequence| Author { sequence, ..chain.author(0) }.sign(APPROVAL));
    let forged = Author { validator: ValidatorId(1), ..chain.author(0) }.sign(APPROVAL);
    let honest = chain.author(1).register(&chain.all_keys.0[1]);
    let controls: Vec<_> = flood.chain(vec![forged; 20]).chain([honest]).collect();
    assert_eq!(chain.block(&controls).pop(), Some(Some(Ruling::Unchanged)));
    let sequences = [0, 1].map(|id| chain.governance.sequence(ValidatorId(id)));
    assert_eq!(sequences, [Control::MAX_A_BLOCK as u64, 1]);
}

#[test]
fn no_byte_of_a_snapshot_can_change_without_changing_the_digest() {
    alter_each_byte(Chain::of_version_1(4), Change::Version(ProtocolVersion(2)));
    alter_each_byte(Chain::of_version_6(4), VERSION_7);
}

fn alter_each_byte(mut chain: Chain, raise: Change) {
    chain.enact(raise);
    chain.register(0..1, ED25519);
    chain.pass(chain.terms(HYBRID));
    chain.propose(1, chain.terms(HYBRID)).unwrap();
    chain.run_until(36);
    chain.register(1..2, ED25519);
    chain.run_until(45);
    chain.governance.run(Round(1), []);
    let governance = &chain.governance;
    assert_ne!(governance.candidate().unwrap_or(governance.upcoming()), governance.committee());

    let (bytes, digest) = (encode(&chain.governance), chain.governance.digest());
    for index in 0..bytes.len() {
        let mut altered = bytes.clone();
        altered[index] ^= 1;
        if let Ok(altered) = decode::<Governance>(&altered) {
            assert_ne!(altered.digest(), digest, "byte {index}");
        }
    }
}
