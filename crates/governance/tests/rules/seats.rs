//! From protocol version 5, the state names one id for each validator's seat.

use keyturn_chain::control::{Change, Control, Dropped, Notice, Replacement, UnsignedNotice, Word};
use keyturn_chain::{Committee, Height, Occupant, Roster, SeatId, ValidatorId};
use keyturn_crypto::{Keys, ProtocolVersion, Scheme, SecretKey, Suite};
use keyturn_governance::Seats;

use crate::chain::Chain;

const CLAIMANT: ValidatorId = ValidatorId(0);

fn id(number: u8) -> SeatId {
    SeatId([number; 16])
}

/// A claim to the seat of [`CLAIMANT`], with the keys of the validator `by`.
fn claim(chain: &Chain, by: u32, previous: Option<u8>, new: u8) -> Control {
    let word = Word::Seat { previous: previous.map(id), new: id(new) };
    let notice = Notice { after: Height(chain.height()), word };
    UnsignedNotice { validator: CLAIMANT, suite: chain.suite(), notice }
        .sign(&chain.genesis.hash(), &chain.author(by).signer)
}

#[test]
fn a_claim_applies_once_and_only_over_the_id_that_it_names() {
    let mut chain = Chain::new(4);
    let (first, sequence) = (claim(&chain, 0, None, 1), chain.governance.sequence(CLAIMANT));
    let rulings = chain.block(&[first.clone(), claim(&chain, 0, Some(1), 2)]);
    assert!(rulings[0].is_some() && rulings[1].is_none(), "a block moves a seat only once");
    let since = Height(chain.height() + 1);
    assert_eq!(chain.governance.occupant(CLAIMANT), Some(Occupant { id: id(1), since }));
    assert_eq!(chain.governance.sequence(CLAIMANT), sequence);

    let stale =
        [(None, 2), (Some(3), 2), (Some(1), 1)].map(|(old, new)| claim(&chain, 0, old, new));
    for control in stale.iter().chain([&first]) {
        assert_eq!(chain.governance.dry_run(control), Err(Dropped::StaleNotice));
    }
    chain.send(&claim(&chain, 0, Some(1), 2));
    assert_eq!(chain.governance.occupant(CLAIMANT), Some(Occupant { id: id(2), since: since + 1 }));
}

#[test]
fn a_claim_takes_version_5_and_the_validators_keys_and_expires() {
    let early = Chain::of_version_1(4);
    let dropped = early.governance.dry_run(&claim(&early, 0, None, 1));
    assert_eq!(dropped, Err(Dropped::NeedsVersion(ProtocolVersion::V5)));

    let mut chain = Chain::new(4);
    assert_eq!(chain.governance.dry_run(&claim(&chain, 1, None, 1)), Err(Dropped::BadSignature));
    let control = claim(&chain, 0, None, 1);
    chain.run_for(Notice::LIFE - 1);
    assert!(chain.governance.dry_run(&control).is_ok());
    chain.run_for(1);
    assert_eq!(chain.governance.dry_run(&control), Err(Dropped::StaleNotice));
}

#[test]
fn replaced_keys_claim_nothing_after_the_handover() {
    let mut chain = Chain::new(4);
    let (stolen, keys) = (chain.author(0).signer, chain.new_signer());
    chain.nodes[0].keyring.0.extend_from_slice(keys.secrets());
    chain.enact(Change::Keys(Replacement::sign(&chain.genesis.hash(), CLAIMANT, &keys)));
    let previous = chain.governance.occupant(CLAIMANT).map(|it| it.id);
    let notice =
        Notice { after: Height(chain.height()), word: Word::Seat { previous, new: id(9) } };
    let theft = UnsignedNotice { validator: CLAIMANT, suite: chain.suite(), notice };
    let dropped = chain.governance.dry_run(&theft.sign(&chain.genesis.hash(), &stolen));
    assert_eq!(dropped, Err(Dropped::BadSignature));
}

#[test]
fn a_handover_moves_only_the_seats_of_members_that_accepted_with_new_keys() {
    let mut chain = Chain::new(4);
    let old = chain.governance.committee().clone();
    let (before, first_height) = (Height(5), Height(10));
    let mut roster = Roster { first_height, ..Roster::clone(&old) };
    roster.members.pop();
    (1..3).for_each(|member| roster.members[member].keys = chain.new_signer().keys());
    let mut seats = Seats::default();
    (0..4).for_each(|member| seats.give(ValidatorId(member), id(1), before));

    seats.hand_over(&old, &Committee::new(roster), [0, 1].map(|it| (ValidatorId(it), id(2))));
    let kept = Some(Occupant { id: id(1), since: before });
    let installed = Some(Occupant { id: id(2), since: first_height });
    let occupants = [0, 1, 2, 3].map(|member| seats.occupant(ValidatorId(member)));
    assert_eq!(occupants, [kept, installed, kept, None]);
}

#[test]
fn a_new_machine_takes_the_seat_at_a_replacement_that_keeps_one_key() {
    let key = |scheme, seed| SecretKey::from_seed(scheme, &[seed; 32]).public().clone();
    let first = Chain::new(1).governance.committee().clone();
    let hybrid = |seed, first_height| {
        let mut roster = Roster { first_height, suite: Suite::HYBRID, ..Roster::clone(&first) };
        let kept = first.members[0].keys.iter().cloned();
        roster.members[0].keys = Keys::new(kept.chain([key(Scheme::ML_DSA_65, seed)])).unwrap();
        Committee::new(roster)
    };
    let (old, new, mut seats) = (hybrid(1, Height(10)), hybrid(2, Height(20)), Seats::default());
    seats.give(CLAIMANT, id(1), Height(5));
    seats.hand_over(&first, &old, [(CLAIMANT, id(2))]);
    assert_eq!(seats.occupant(CLAIMANT).unwrap().id, id(1), "that process could have claimed");
    seats.hand_over(&old, &new, [(CLAIMANT, id(3))]);
    assert_eq!(seats.occupant(CLAIMANT), Some(Occupant { id: id(3), since: Height(20) }));
}
