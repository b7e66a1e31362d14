//! What a verifier checks of a committee, even one that every old member has sealed.

use keyturn_chain::{
    Era, Genesis, Handover, Header, Height, Member, Rejection, Roster, Schedule, ValidatorId,
    Weight, check_ratchet,
};
use keyturn_crypto::{Keys, ProtocolVersion, Suite};

use crate::world::{SUITES, World, genesis, signer, successor};

/// Has the committee of `height` seal `roster` there, and gives the schedule that follows.
fn hand_over(world: &World, height: u64, roster: Roster) -> Result<Schedule, Rejection> {
    let committee = world.committee(height).with_roster(roster);
    let header = Header { next_committee: committee.hash(), ..world.header(height).clone() };
    let seal = world.signing(&header).by(0..6);
    let mut schedule = world.schedule(world.committee(height).number as usize);
    schedule.hand_over(&Handover { header, seal, committee }).map(|()| schedule)
}

fn edited(world: &World, edit: impl FnOnce(&mut Roster)) -> Result<Schedule, Rejection> {
    let mut roster = successor(world.committee(9), Suite::HYBRID);
    edit(&mut roster);
    hand_over(world, 9, roster)
}

#[test]
fn the_schedule_changes_suite_at_exactly_the_activation_height() {
    let schedule = World::new(&[1; 6]).schedule(2);
    let era = |(from, suite)| Era { from_height: Height(from), suite };
    let eras: Vec<_> = [0, 10, 20].into_iter().zip(SUITES).map(era).collect();
    for height in 0..30 {
        assert_eq!(schedule.committee_at(Height(height)).suite, SUITES[height as usize / 10]);
        assert_eq!(schedule.eras(Height(height)), eras[..=height as usize / 10]);
    }
}

#[test]
fn the_ratchet_holds_whoever_seals() {
    let world = World::new(&[1; 6]);
    let [classical, hybrid, lattice] = SUITES;
    let step = |height, suite| hand_over(&world, height, successor(world.committee(height), suite));
    assert_eq!(step(9, lattice).err(), Some(Rejection::RatchetStep(classical, lattice)));
    assert_eq!(step(19, classical).err(), Some(Rejection::RatchetStrength(hybrid, classical)));
    assert!(check_ratchet(lattice, classical, &[].into()).is_err());
    assert_eq!(check_ratchet(lattice, hybrid, &[].into()), Ok(()));
}

#[test]
fn a_committee_starts_only_with_an_epoch() {
    let world = World::new(&[1; 6]);
    let early = Roster { first_height: Height(9), ..successor(world.committee(8), Suite::HYBRID) };
    assert_eq!(hand_over(&world, 8, early).err(), Some(Rejection::WrongCommittee(Height(8))));
    let late = edited(&world, |roster| roster.first_height = Height(20));
    assert!(matches!(late, Err(Rejection::Handover(_))));
}

#[test]
fn members_without_keys_stay_in_the_total_and_sign_nothing() {
    let world = World::new(&[1; 6]);
    let unkey = |roster: &mut Roster, id: usize| {
        roster.members[id].keys = world.committee(0).members[id].keys.clone();
    };
    let two = edited(&world, |roster| [4, 5].into_iter().for_each(|id| unkey(roster, id)));
    assert_eq!(two.err(), Some(Rejection::NoQuorum { weight: Weight(4), total: Weight(6) }));

    let schedule = edited(&world, |roster| unkey(roster, 5)).unwrap();
    let mut signing = world.signing(world.header(10));
    signing.committee = schedule.newest().hash();
    assert!(schedule.verify(signing.by(0..5)).is_ok());
    assert!(matches!(schedule.verify(signing.by(0..4)), Err(Rejection::NoQuorum { .. })));
    assert_eq!(schedule.verify(signing.by(0..6)), Err(Rejection::UnkeyedSigner(ValidatorId(5))));
}

#[test]
fn a_reordered_or_otherwise_broken_committee_is_rejected() {
    let world = World::new(&[1; 6]);
    let edits: [fn(&mut Roster); 8] = [
        |roster| roster.members.swap(0, 1),
        |roster| roster.members[1].id = ValidatorId(0),
        |roster| roster.members[1].keys = roster.members[0].keys.clone(),
        |roster| roster.members[0].weight = Weight(u64::MAX),
        |roster| roster.members[0].operator.clear(),
        |roster| roster.members.clear(),
        |roster| roster.number = 2,
        |roster| roster.version = ProtocolVersion(0),
    ];
    assert!(edited(&world, |_| ()).is_ok());
    for (index, edit) in edits.into_iter().enumerate() {
        assert!(edited(&world, edit).is_err(), "edit {index}");
    }
    let unknown = edited(&world, |roster| roster.version = ProtocolVersion(99));
    assert_eq!(unknown.err(), Some(Rejection::UnknownVersion(ProtocolVersion(99))));
}

#[test]
fn a_handover_is_not_skipped_repeated_or_given_another_committee() {
    let world = World::new(&[1; 6]);
    assert!(world.schedule(0).hand_over(&world.handovers[1]).is_err());
    assert!(world.schedule(1).hand_over(&world.handovers[0]).is_err());
    let mut roster = Roster::clone(world.committee(10));
    roster.members[0].weight = Weight(100);
    let swapped = Handover {
        committee: world.committee(10).with_roster(roster),
        ..world.handovers[0].clone()
    };
    assert!(matches!(world.schedule(0).hand_over(&swapped), Err(Rejection::Handover(_))));
}

#[test]
fn a_genesis_with_a_bad_contribution_or_setting_is_rejected() {
    type Edit = fn(&mut Genesis);
    let edits: [(Edit, &str); 6] = [
        (|genesis| genesis.validators[1].weight = Weight(2), "validator 1: the ed25519 signature"),
        (|genesis| genesis.name.push('2'), "validator 0: the ed25519 signature"),
        (|genesis| genesis.validators[1] = genesis.validators[0].clone(), "the same key"),
        (|genesis| genesis.validators[3].keys = Keys::default(), "validator 3 lacks a key"),
        (|genesis| genesis.validators.clear(), "the number of validators"),
        (|genesis| genesis.epoch_blocks = 0, "epoch_blocks"),
    ];
    for (edit, cause) in edits {
        let mut genesis = genesis("world", &[1; 4]);
        edit(&mut genesis);
        let message = Schedule::new(&genesis).unwrap_err().to_string();
        assert!(message.contains(cause), "{message}");
    }
}

#[test]
fn a_genesis_of_another_format_is_refused_by_name_whatever_its_fields() {
    let error = serde_json::from_str::<Genesis>(r#"{"format": 2, "new": true}"#).unwrap_err();
    assert!(error.to_string().contains("format version 2 is unknown"), "{error}");
    assert_eq!(keyturn_chain::decode::<Genesis>(&[2, 0]), Err(Rejection::UnknownFormat(2)));
}

#[test]
fn a_schedule_holds_a_key_once_however_many_committees_have_it() {
    let world = World::new(&[1; 6]);
    let mut roster = successor(world.committee(19), Suite::HYBRID);
    roster.members[0].keys = signer(99, Suite::HYBRID).keys();
    let schedule = hand_over(&world, 19, roster).unwrap();
    let [old, new] = [1, 2].map(|number| &schedule.committees()[number].members);
    let address = |member: &Member| member.keys.iter().as_slice().as_ptr();
    let shared: Vec<_> = old.iter().zip(new).map(|(a, b)| address(a) == address(b)).collect();
    assert_eq!(shared, [false, true, true, true, true, true]);
}
