//! Each case goes through every path that takes a certificate, and all must give one verdict.

use keyturn_chain::{
    Ballot, Certificate, Header, Height, Rejection, Round, Statement, ValidatorId, Weight, decode,
    encode,
};
use keyturn_crypto::{Hash, SignatureError, Signatures, Suite};

use crate::world::{SUITES, Signing, World, genesis};

/// The heights before, at and after both activations.
const HEIGHTS: [u64; 6] = [9, 10, 11, 19, 20, 21];
const HYBRID_HEIGHTS: [u64; 3] = [10, 11, 19];
const ED25519_BYTES: usize = 64;

fn six() -> World {
    World::new(&[1; 6])
}

#[track_caller]
fn signature_error(world: &World, certificate: &Certificate) -> SignatureError {
    match world.verdict(certificate) {
        Err(Rejection::Signature(_, error)) => error,
        other => panic!("{other:?} at height {}", certificate.statement.height),
    }
}

#[track_caller]
fn assert_forged(world: &World, certificate: &Certificate) {
    assert!(matches!(signature_error(world, certificate), SignatureError::Invalid(_)));
}

fn changed(mut certificate: Certificate, change: impl Fn(u32, &mut Vec<u8>)) -> Certificate {
    certificate.signers.iter_mut().for_each(|(id, signatures)| {
        let mut bytes = signatures.0.to_vec();
        change(id.0, &mut bytes);
        signatures.0 = bytes.into();
    });
    certificate
}

#[test]
fn only_the_scheduled_suite_counts_before_at_and_after_each_activation() {
    let world = six();
    for (height, era) in HEIGHTS.into_iter().flat_map(|height| (0..3).map(move |era| (height, era)))
    {
        let honest = world.signing(world.header(height));
        let with_other_keys = Signing { suite: SUITES[era], ..honest };
        let as_other_committee =
            Signing { committee: world.committees[era].hash(), ..with_other_keys };
        for certificate in [with_other_keys.by(0..5), as_other_committee.by(0..5)] {
            if SUITES[era] == honest.suite {
                assert_eq!(world.verdict(&certificate), Ok(()));
            } else {
                let wrong_suite = SignatureError::WrongSuite(honest.suite);
                assert_eq!(signature_error(&world, &certificate), wrong_suite);
            }
        }
    }
}

#[test]
fn a_stripped_or_blanked_half_is_rejected() {
    let world = six();
    for height in HYBRID_HEIGHTS {
        let whole = world.certificate(height, 0..6);
        for half in [0..ED25519_BYTES, ED25519_BYTES..whole.signers[0].1.0.len()] {
            let stripped = changed(whole.clone(), |_, bytes| drop(bytes.drain(half.clone())));
            assert_eq!(
                signature_error(&world, &stripped),
                SignatureError::WrongSuite(Suite::HYBRID)
            );
            assert_forged(&world, &changed(whole.clone(), |_, bytes| bytes[half.clone()].fill(0)));
        }
    }
}

#[test]
fn half_of_a_hybrid_vote_is_no_vote_in_the_era_of_that_half() {
    let world = six();
    let hybrid = |height| Signing { suite: Suite::HYBRID, ..world.signing(world.header(height)) };
    assert_forged(&world, &changed(hybrid(9).by(0..6), |_, bytes| bytes.truncate(ED25519_BYTES)));
    let lattice = changed(hybrid(20).by(0..6), |_, bytes| drop(bytes.drain(..ED25519_BYTES)));
    assert_forged(&world, &lattice);
}

#[test]
fn an_extra_scheme_is_rejected() {
    let world = six();
    for height in HEIGHTS {
        let honest = world.signing(world.header(height));
        let suite = if honest.suite == Suite::LATTICE { Suite::CLASSICAL } else { Suite::LATTICE };
        let extra = Signing { suite, ..honest };
        let certificate = changed(honest.by(0..5), |id, bytes| bytes.extend(extra.of(id).0.iter()));
        assert_eq!(signature_error(&world, &certificate), SignatureError::WrongSuite(honest.suite));
    }
}

#[test]
fn halves_from_different_signers_are_rejected() {
    let world = six();
    for height in HYBRID_HEIGHTS {
        let honest = world.signing(world.header(height));
        // Five signed with each scheme, but only four with both.
        let spliced = changed(honest.by(0..5), |id, bytes| {
            if id == 4 {
                bytes[ED25519_BYTES..].copy_from_slice(&honest.of(5).0[ED25519_BYTES..]);
            }
        });
        assert_forged(&world, &spliced);
    }
}

#[test]
fn many_valid_signatures_of_one_validator_are_rejected() {
    let world = six();
    for height in HEIGHTS {
        for signers in [&[3; 6][..], &[0, 1, 2, 3, 3], &[0, 1, 2, 3, 4, 3], &[0, 1, 2, 4, 3]] {
            let certificate = world.certificate(height, signers.iter().copied());
            assert_eq!(world.verdict(&certificate), Err(Rejection::RepeatedSigner(ValidatorId(3))));
        }
    }
}

#[test]
fn a_hundred_of_150_fail_and_101_pass() {
    let world = World::new(&[1; 150]);
    let short = Rejection::NoQuorum { weight: Weight(100), total: Weight(150) };
    assert_eq!(world.verdict(&world.certificate(19, 0..100)), Err(short));
    assert_eq!(world.verdict(&world.certificate(19, 0..101)), Ok(()));
    let all = world.certificate(19, 0..150);
    assert_eq!(decode(&encode(&all)), Ok(all));
}

#[test]
fn exactly_two_thirds_of_unequal_weights_fail_whatever_the_head_count() {
    let world = World::new(&[60, 40, 1, 19, 15, 15]);
    let short = |weight| Err(Rejection::NoQuorum { weight: Weight(weight), total: Weight(150) });
    for height in HEIGHTS {
        assert_eq!(world.verdict(&world.certificate(height, 0..0)), short(0));
        assert_eq!(world.verdict(&world.certificate(height, 0..2)), short(100));
        assert_eq!(world.verdict(&world.certificate(height, 1..6)), short(90));
        assert_eq!(world.verdict(&world.certificate(height, 0..3)), Ok(()));
    }
}

#[test]
fn a_quorum_plus_one_bad_or_unscheduled_entry_is_rejected() {
    let world = six();
    for height in HEIGHTS {
        for bad in [0, 5] {
            let flip_last =
                |id, bytes: &mut Vec<u8>| *bytes.last_mut().unwrap() ^= u8::from(id == bad);
            assert_forged(&world, &changed(world.certificate(height, 0..6), flip_last));
        }
        let mut padded = world.certificate(height, 0..5);
        padded.signers.push((ValidatorId(5), Signatures::default()));
        assert!(matches!(signature_error(&world, &padded), SignatureError::WrongSuite(_)));
        let stranger = Err(Rejection::UnknownSigner(ValidatorId(6)));
        assert_eq!(world.verdict(&world.certificate(height, 0..7)), stranger);
    }
}

#[test]
fn votes_of_a_second_chain_with_the_same_keys_are_rejected() {
    let (world, other) = (six(), genesis("other", &[1; 6]));
    assert_eq!(other.committee().hash(), world.committee(0).hash());
    for height in HEIGHTS {
        let signing = Signing { network: other.hash(), ..world.signing(world.header(height)) };
        assert_forged(&world, &signing.by(0..6));
    }
}

#[test]
fn one_validator_s_vote_does_not_pass_as_another_s() {
    let world = six();
    for height in HEIGHTS {
        let mut relabelled = world.certificate(height, 0..5);
        relabelled.signers[4].0 = ValidatorId(5);
        assert_forged(&world, &relabelled);
    }
}

#[test]
fn commit_votes_of_different_rounds_do_not_add_up() {
    let world = six();
    for height in HEIGHTS {
        let first = world.signing(world.header(height));
        let second =
            Signing { statement: Statement { round: Round(1), ..first.statement }, ..first };
        let mut mixed = first.by(0..3);
        mixed.signers.extend(second.by(3..6).signers);
        assert_forged(&world, &mixed);
        assert_eq!(world.verdict(&second.by(0..5)), Ok(()));
    }
}

#[test]
fn a_valid_certificate_of_another_kind_height_or_block_commits_nothing() {
    let world = six();
    let (schedule, honest) = (world.schedule(2), world.signing(world.header(19)));
    let ballots =
        [Ballot::Prepare(world.header(19).hash()), Ballot::Skip, Ballot::Commit(Hash([1; 32]))];
    let statements = ballots.map(|ballot| Statement { ballot, ..honest.statement });
    for statement in
        statements.into_iter().chain([Statement { height: Height(18), ..honest.statement }])
    {
        let certificate = Signing { statement, ..honest }.by(0..6);
        assert!(schedule.verify(certificate.clone()).is_ok());
        for (path, verdict) in world.commit_verdicts(&schedule, Height(19), &certificate) {
            assert_eq!(verdict, Err(Rejection::WrongStatement), "{path}: {statement:?}");
        }
    }
}

#[test]
fn a_certificate_covers_no_block_of_an_earlier_epoch() {
    let world = six();
    let (schedule, certificate) = (world.schedule(2), world.certificate(10, 0..6));
    assert_eq!(world.evidence(9, 10, &certificate).verify(&schedule), Err(Rejection::OtherEpoch));
    let mut run = world.run(9, &certificate);
    run.headers.push(world.header(10).stored());
    assert_eq!(run.verify(&schedule).map(drop), Err(Rejection::OtherEpoch));
}

#[test]
fn a_certificate_covers_no_changed_earlier_header() {
    let world = six();
    let (schedule, seal) = (world.schedule(2), world.certificate(19, 0..6));
    for index in 0..10 {
        let mut run = world.run(19, &seal);
        run.headers[index].time_ms += 1;
        assert_eq!(run.verify(&schedule).map(drop), Err(Rejection::WrongStatement));
    }
    let mut evidence = world.evidence(12, 19, &seal);
    evidence.header = Header { time_ms: 0, ..evidence.header };
    assert_eq!(evidence.verify(&schedule), Err(Rejection::Path));
}
