//! A process whose keys come, go or are replaced while it runs (rule R11), and one that has never
//! signed (rule R12).

mod common;

use std::sync::Arc;

use common::{ME, Process, key};
use keyturn_chain::{Ballot, Height, Round, Statement, ValidatorId, Vote};
use keyturn_consensus::{Guarding, Input, NextSeat, Standing};
use keyturn_crypto::Keyring;

const OPEN: Height = Height(5);
const OTHER_KEY: u32 = 9;

#[test]
fn a_process_that_gets_its_keys_back_does_not_sign_beside_a_copy() {
    let mut process = Process::start(OPEN, |_| {});
    process.pass(3, false);
    assert!(process.core.is_voting());

    process.give_keys([]);
    process.pass(3, false);
    process.give_keys([ME]);
    assert_eq!(process.core.standing(), Standing::CatchingUp);
    process.pass(3, true);
    assert_eq!(process.core.standing(), Standing::Twin);
    assert!(process.core.is_record_lost(), "it lacks the copy's votes, also after a restart");
}

#[test]
fn a_process_that_gets_its_keys_back_votes_again_if_it_is_alone() {
    let mut process = Process::start(OPEN, |_| {});
    process.pass(3, false);
    process.give_keys([]);
    process.give_keys([ME]);
    process.pass(3, false);
    assert!(process.core.is_voting());
}

#[test]
fn a_process_with_no_keys_never_clears_its_mark() {
    let mut process = Process::start(OPEN, |start| start.record_lost = true);
    process.give_keys([]);
    process.pass(6, false);
    assert!(process.core.is_caught_up() && process.core.is_record_lost());
}

#[test]
fn votes_by_the_keys_that_it_is_to_replace_are_not_held_against_a_process() {
    let mut process = Process::start(OPEN, |_| {});
    process.give_keys([OTHER_KEY]);
    process.pass(6, true);
    assert!(process.core.is_settled() && !process.core.is_record_lost());
    assert_eq!(process.core.statements().count(), 0);
}

#[test]
fn a_record_that_was_made_for_new_keys_does_not_vouch_for_the_old_ones() {
    for (made, standing) in [(ME, Standing::Voting), (OTHER_KEY, Standing::HeldBack)] {
        let fresh_keys = vec![key(made).public().fingerprint()];
        let mut process = Process::start(OPEN, |start| start.fresh_keys = fresh_keys);
        process.stall([(0, false), (1, false)]);
        assert_eq!(process.core.standing(), standing);
    }
}

#[test]
fn a_lost_record_with_no_vote_is_held_back_even_at_the_first_block() {
    for open in [Height(1), Height(2)] {
        let mut process = Process::start(open, |start| start.record_lost = true);
        process.stall([(0, true), (1, true)]);
        assert_eq!(process.core.standing(), Standing::HeldBack);
        process.core.step(Input::Resume);
        assert!(process.core.is_voting());
    }
}

#[test]
fn after_the_handover_that_seats_its_keys_a_home_resumes_a_stall_and_its_copy_keeps_its_mark() {
    for is_copy in [false, true] {
        let mut process =
            Process::start(Process::before_handover(4), |start| start.record_lost = is_copy);
        process.give_keys([OTHER_KEY]);
        process.pass(4, true);
        process.hand_over_to_key(OTHER_KEY);
        process.stall([(0, false), (1, false)]);
        assert_eq!((process.core.is_voting(), process.core.is_record_lost()), (!is_copy, is_copy));
    }
}

#[test]
fn new_keys_end_the_stop_for_a_thief_of_the_old_ones() {
    let mut process = Process::start(Process::before_handover(4), |_| {});
    process.give_keys([ME, OTHER_KEY]);
    process.pass(3, false);
    process.pass(1, true);
    assert_eq!(process.core.standing(), Standing::Twin);
    process.hand_over_to_key(OTHER_KEY);
    process.pass(3, false);
    assert!(process.core.is_voting());
}

#[test]
fn a_record_does_not_vouch_for_keys_that_took_the_seat_while_it_was_away() {
    // A process that has run for long may only be replaying the handover.
    for (is_strange, blocks) in [(true, 0), (true, 4), (false, 0), (false, 4)] {
        let open = Process::before_handover(blocks);
        let mut process = Process::start(open, |start| start.signed = vec![skip(open.back(1), ME)]);
        let new = [key(OTHER_KEY).public().fingerprint()];
        process.core.step(Input::StrangeKeys(if is_strange { new.to_vec() } else { Vec::new() }));
        process.give_keys([ME, OTHER_KEY]);
        process.pass(blocks, false);
        assert_eq!(process.core.can_pledge(NextSeat::Kept, &new), blocks > 0 && !is_strange);
        process.hand_over_to_key(OTHER_KEY);
        process.stall([(0, false), (1, false)]);
        let expected = if is_strange { Standing::HeldBack } else { Standing::Voting };
        assert_eq!(process.core.standing(), expected, "{is_strange} {blocks}");
        assert_eq!(process.core.past_votes().were_lacking, is_strange);
    }
}

#[test]
fn an_unused_record_that_has_only_replayed_its_seat_vouches_for_no_later_one() {
    let mut process = Process::start(Process::before_handover(0), |start| {
        start.fresh_keys = vec![key(ME).public().fingerprint()];
    });
    process.give_keys([ME, OTHER_KEY]);
    process.hand_over_to_key(OTHER_KEY);
    process.stall([(0, false), (1, false)]);
    assert_eq!(process.core.standing(), Standing::HeldBack);
    assert!(process.core.past_votes().were_lacking, "a signer must hear of it");
}

#[test]
fn a_record_that_has_voted_with_its_first_keys_goes_on_with_later_ones() {
    let mut process = Process::start(Process::before_handover(4), |start| {
        start.fresh_keys = vec![key(ME).public().fingerprint()];
    });
    process.give_keys([ME, OTHER_KEY]);
    process.pass(4, false);
    process.hand_over_to_key(OTHER_KEY);
    assert!(process.core.is_voting());
}

#[test]
fn a_wiped_node_that_is_resumed_at_its_rotation_needs_no_second_resume() {
    let open = Process::before_handover(0);
    let mut process = Process::start(open, |start| {
        (start.record_lost, start.signed) = (true, vec![skip(open, ME)])
    });
    process.core.step(Input::StrangeKeys(vec![key(OTHER_KEY).public().fingerprint()]));
    process.give_keys([ME, OTHER_KEY]);
    process.stall([(0, false), (1, false)]);
    process.core.step(Input::Resume);
    process.hand_over_to_key(OTHER_KEY);
    assert!(process.core.is_voting());
}

#[test]
fn a_process_asks_anew_when_its_empty_signer_gets_the_keys() {
    let mut process = Process::start(OPEN, |start| {
        (start.guarding, start.record_lost) = (Guarding::Partial, true);
        start.signer = Arc::new(Keyring::default());
    });
    process.pass(4, false);
    process.give_keys([ME]);
    process.stall([(0, false), (1, false)]);
    assert_eq!(process.core.standing(), Standing::HeldBack);
}

#[test]
#[should_panic(expected = "it needs its operator")]
fn known_limit_a_node_that_is_upgraded_just_as_its_key_rotates_resumes_a_stall() {
    let open = Process::before_handover(0);
    let mut process = Process::start(open, |start| start.signed = vec![skip(open, ME)]);
    process
        .core
        .step(Input::StrangeKeys([ME, OTHER_KEY].map(|id| key(id).public().fingerprint()).into()));
    process.give_keys([ME, OTHER_KEY]);
    process.hand_over_to_key(OTHER_KEY);
    process.stall([(0, false), (1, false)]);
    assert!(process.core.is_voting(), "it needs its operator");
}

/// In this validator's name, as a guard's votes are given to any node.
fn skip(height: Height, signer: u32) -> Vote {
    let statement = Statement { height, round: Round(0), ballot: Ballot::Skip };
    Vote { signer: ValidatorId(ME), ..common::vote(&common::schedule(4), signer, statement) }
}

#[test]
fn a_key_that_is_on_no_list_counts_only_if_it_has_signed_the_last_vote() {
    for (signer, standing) in [(ME, Standing::Voting), (0, Standing::HeldBack)] {
        let mut process =
            Process::start(OPEN, |start| start.signed = vec![skip(OPEN.back(1), signer)]);
        process.core.step(Input::StrangeKeys(vec![key(ME).public().fingerprint()]));
        process.give_keys([ME]);
        process.stall([(0, false), (1, false)]);
        assert_eq!(process.core.standing(), standing);
    }
}

/// It may have been cut off, and replay the handover from a peer that lags.
#[test]
fn an_earlier_releases_empty_record_serves_no_seat_that_it_only_replays() {
    let mut process = Process::start(Process::before_handover(4), |start| {
        start.record_lost = true;
        start.signer = Arc::new(Keyring(vec![key(OTHER_KEY)]));
    });
    process.pass(4, false);
    process.hand_over_to_key(OTHER_KEY);
    process.stall([(0, false), (1, false)]);
    assert_eq!(process.core.standing(), Standing::HeldBack);
}

/// A process whose home has `made` one key, and which has met a rival, passes the handover that seats
/// `OTHER_KEY`. Returns whether it votes in a stall.
fn in_a_needed_new_seat(made: u32, has_heard_a_quorum: bool) -> bool {
    let fingerprints = |id| vec![key(id).public().fingerprint()];
    let blocks = if has_heard_a_quorum { 4 } else { 0 };
    let mut process = Process::start(Process::before_handover(blocks), |start| {
        start.fresh_keys = fingerprints(made);
        start.signer = Arc::new(Keyring(vec![key(made), key(OTHER_KEY)]));
    });
    process.pass(blocks, true);
    process.hear(ME, true, false, Vec::new());
    process.hand_over_to_key(OTHER_KEY);
    process.stall([(0, false), (1, false)]);
    process.core.is_voting()
}

#[test]
fn a_new_seat_with_no_id_resumes_a_stall_only_in_the_home_that_made_its_keys() {
    assert!(in_a_needed_new_seat(OTHER_KEY, true));
    for (made, has_heard_a_quorum) in [(OTHER_KEY + 1, true), (ME, false)] {
        let votes = in_a_needed_new_seat(made, has_heard_a_quorum);
        assert!(!votes, "key {made}");
    }
}

#[test]
fn a_process_that_was_once_held_back_does_not_say_so_again_after_a_pause() {
    let mut process = Process::start(OPEN, |start| start.record_lost = true);
    process.pass(2, false);
    process.core.step(Input::Open(OPEN + 3, common::schedule(4), None));
    process.stall([(0, false), (1, false)]);
    assert_eq!(process.core.standing(), Standing::HeldBack);
    (0..ME).for_each(|peer| process.hear(peer, true, false, Vec::new()));
    assert!(process.core.is_voting());
    process.core.step(Input::LeftBehind);
    assert_eq!(process.core.standing(), Standing::CatchingUp);
}

#[test]
fn a_record_speaks_for_an_added_key_that_is_put_back_only_at_the_height_after_its_last_vote() {
    let lattice = keyturn_crypto::SecretKey::from_seed(keyturn_crypto::Scheme::ML_DSA_65, &[9; 32]);
    for (classical, missed, is_lost) in [(ME, 0, false), (ME, 1, true), (OTHER_KEY, 0, true)] {
        let open = Process::before_handover(missed);
        let mut process = Process::start(open, |start| start.signed = vec![skip(open, ME)]);
        process.pass(missed, false);
        let keys = vec![key(classical), lattice.clone()];
        process.hand_over_to(&keys);
        process
            .core
            .step(Input::StrangeKeys(keys.iter().map(|it| it.public().fingerprint()).collect()));
        process.core.step(Input::Keys(Arc::new(Keyring(keys))));
        assert_eq!(process.core.is_record_lost(), is_lost, "key {classical}, {missed} missed");
    }
}
