//! Verifiers that start at an anchor or a checkpoint, and handovers as differences.

use keyturn_chain::{
    Checkpoint, Distrust, Handover, Header, Height, Member, Rejection, Roster, Support, Trust,
    TrustAnchor, ValidatorId, encode,
};
use keyturn_crypto::Suite;

use crate::world::{World, signer, successor};

fn world() -> World {
    World::new(&[1; 4])
}

fn certified(world: &World, header: &Header) -> Support {
    Support::Certificate { via: None, certificate: world.signing(header).by(0..4) }
}

fn resumed(world: &World, checkpoint: Option<Checkpoint>, anchor: &TrustAnchor) -> (Trust, bool) {
    let mut trust = Trust::new(&world.genesis, checkpoint).unwrap();
    let has_resumed = trust.resume(anchor).unwrap();
    (trust, has_resumed)
}

#[test]
fn below_an_anchor_no_certificate_proves_anything_and_a_hash_path_does() {
    let world = world();
    let anchor = world.schedule(2).anchor().unwrap();
    let (trust, _) = resumed(&world, None, &anchor);
    assert_eq!(trust.schedule().eras(Height(24)), world.schedule(2).eras(Height(24)));
    assert_eq!((trust.base(), trust.checkpoint()), (Some(anchor.block()), None));
    for height in 1..25 {
        let header = world.header(height);
        let verdict = trust.verify(header, &certified(&world, header)).map(drop);
        let needs_path = Err(Distrust::NeedsPath(header.height));
        assert_eq!(verdict, if height < 20 { needs_path } else { Ok(()) });
    }
    let path = world.evidence(12, 19, &world.handovers[1].seal).via;
    assert!(trust.verify(world.header(12), &Support::Checkpoint(path)).is_ok());
}

#[test]
fn only_an_anchor_that_descends_from_a_checkpoint_shows_it_to_be_too_old() {
    let world = world();
    let untied = world.schedule(2).anchor().unwrap();
    // Block 9 names the first hybrid committee.
    for (height, stays_anchored) in [(8, false), (9, true), (10, true)] {
        let checkpoint = Some(Checkpoint::of(world.header(height)));
        let mut trust = Trust::new(&world.genesis, checkpoint).unwrap();
        trust.judge_checkpoint_by_anchor(&untied);
        assert!(trust.checkpoint_status().is_anchored());
        trust.judge_checkpoint_by_anchor(&TrustAnchor { checkpoint, ..untied.clone() });
        assert_eq!(trust.checkpoint_status().is_anchored(), stays_anchored, "{height}");
    }
}

#[test]
fn a_schedule_that_starts_late_takes_no_signature_for_an_earlier_height() {
    let world = world();
    let late = world.schedule(0).starting_at(world.header(19), world.committee(20)).unwrap();
    // Even by the keys of its own first committee.
    let mut signing = world.signing(world.header(20));
    signing.statement.height = Height(5);
    for certificate in [world.certificate(5, 0..4), signing.by(0..4)] {
        let refused = Rejection::BeforeSchedule(Height(5));
        let vote = certificate.vote_of(ValidatorId(0)).unwrap();
        assert_eq!(late.verify_votes(vec![vote]), [Err(refused.clone())]);
        assert_eq!(late.verify(certificate), Err(refused));
    }
    assert_eq!(late.suite_at(Height(5)), None);
}

#[test]
fn a_schedule_that_is_extended_back_to_genesis_is_the_whole_one() {
    let world = world();
    let mut late = world.schedule(0).starting_at(world.header(22), world.committee(22)).unwrap();
    assert!(late.prepend(world.header(19), world.committee(5)).is_err());
    for last in [19, 9] {
        late.prepend(world.header(last), world.committee(last)).unwrap();
    }
    assert_eq!(late.committees(), world.schedule(2).committees());
    assert_eq!(late.eras(Height(24)), world.schedule(2).eras(Height(24)));
}

#[test]
fn a_checkpoint_needs_only_its_own_committee() {
    let (world, checkpoint) = (world(), Checkpoint::of(world().header(15)));
    let mut trust = Trust::new(&world.genesis, Some(checkpoint)).unwrap();
    assert!(trust.start_at_checkpoint(world.header(15).clone(), world.committee(5)).is_err());
    assert!(trust.start_at_checkpoint(world.header(16).clone(), world.committee(16)).is_err());
    assert_eq!(trust.anchor(), None);
    trust.start_at_checkpoint(world.header(15).clone(), world.committee(16)).unwrap();
    let mut schedule = trust.schedule().clone();
    schedule.hand_over(&world.handovers[1]).unwrap();
    trust.adopt(schedule).unwrap();
    assert!(trust.verify(world.header(22), &certified(&world, world.header(22))).is_ok());

    let anchor = trust.anchor().unwrap();
    assert_eq!((anchor.committee.number, anchor.checkpoint), (2, Some(checkpoint)));
    assert!(resumed(&world, Some(checkpoint), &anchor).1);
    assert_eq!(resumed(&world, None, &anchor).0.anchor(), Some(anchor));
}

#[test]
fn an_anchor_that_was_reached_without_a_checkpoint_does_not_stand_in_for_it() {
    let world = world();
    let checkpoint = Checkpoint::of(world.header(15));
    let (trust, has_resumed) =
        resumed(&world, Some(checkpoint), &world.schedule(2).anchor().unwrap());
    assert!(!has_resumed && !trust.holds(world.committee(20).hash()));
}

#[test]
fn only_the_newest_committee_can_certify_a_conflict() {
    let world = world();
    let mut trust = Trust::new(&world.genesis, None).unwrap();
    trust.adopt(world.schedule(2)).unwrap();
    let mut offer = |header: &Header| {
        trust.remember(&trust.verify(header, &certified(&world, header)).unwrap())
    };
    let rival = |height| Header { time_ms: 0, ..world.header(height).clone() };
    assert_eq!([5, 22].map(|height| offer(world.header(height))), [Ok(()), Ok(())]);
    assert_eq!(offer(&rival(5)), Err(Distrust::OtherBlock(Height(5))));
    assert!(matches!(offer(&rival(22)), Err(Distrust::Conflict { .. })));
}

#[test]
fn an_anchor_with_any_byte_changed_is_refused() {
    let anchor = World::new(&[1]).schedule(1).anchor().unwrap();
    let bytes = anchor.to_bytes();
    assert_eq!(TrustAnchor::from_bytes(&bytes), Ok(anchor));
    for at in 0..bytes.len() {
        let mut changed = bytes.clone();
        changed[at] ^= 1;
        assert!(TrustAnchor::from_bytes(&changed).is_err(), "byte {at}");
    }
}

#[test]
fn a_difference_holds_only_what_changes_and_gives_the_same_handover() {
    let world = World::new(&[1; 8]);
    let (old, mut roster) = (world.committee(10), successor(world.committee(10), Suite::HYBRID));
    roster.members[2].keys = signer(20, Suite::HYBRID).keys();
    let left = roster.members.remove(4);
    roster.members.push(Member { id: ValidatorId(8), ..left });
    let handover = Handover { committee: old.with_roster(roster), ..world.handovers[1].clone() };
    let diff = handover.diff(old);
    let changed: Vec<_> = diff.changed.members.iter().map(|member| member.id.0).collect();
    assert_eq!((changed, &diff.removed[..]), (vec![2, 8], &[ValidatorId(4)][..]));
    assert!(encode(&diff).len() + 6 * 1952 < encode(&handover).len());
    assert_eq!(diff.apply(old), handover);

    let mut wrong = world.handovers[1].diff(old);
    wrong.changed =
        wrong.changed.with_roster(Roster { members: Vec::new(), ..Roster::clone(&wrong.changed) });
    assert!(world.schedule(1).hand_over(&wrong.apply(old)).is_err());
}
