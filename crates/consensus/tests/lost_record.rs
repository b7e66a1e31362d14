//! What a lost record does in a stall (rule R5), and when its mark is cleared (rule R7).

mod common;

use std::sync::Arc;

use common::{Process, key, schedule};
use keyturn_chain::{Ballot, Height, Occupant, Round, SeatId, Statement, ValidatorId, Vote};
use keyturn_consensus::{Core, Guarding, Input, Report, Standing, Start};
use keyturn_crypto::{Keyring, Signer};

const ME: ValidatorId = ValidatorId(6);
const OPEN: Height = Height(5);

#[test]
fn the_mark_outlasts_a_vote_that_a_copy_signed_after_this_process_had_started() {
    let schedule = schedule(7);
    let (network, committee) = (schedule.network(), schedule.newest().hash());
    let answer = |core: &mut Core, peer, open_height, shown: Vec<Vote>| {
        let (inquiry, signer) = (core.inquiry(), ValidatorId(peer));
        let (voting, record_lost) = (shown.is_empty(), false);
        let report = Report { inquiry, signer, open_height, committee, voting, record_lost, shown };
        let answer = report.sign(network, &key(peer).into());
        core.step(Input::Answer(answer.verify(&schedule).unwrap()));
    };
    let mut core = Core::new(Start {
        validator: Some(ME),
        signer: Arc::new(Keyring(vec![key(ME.0)])),
        nonce: [0; 16],
        signed: Vec::new(),
        record_lost: false,
        fresh_keys: Vec::new(),
        guarding: Guarding::None,
        ids: None,
    });
    core.step(Input::Open(OPEN, schedule.clone(), None));

    let skip = Statement { height: OPEN, round: Round(0), ballot: Ballot::Skip };
    let vote = Vote::sign(network, committee, skip, ME, &Signer::from(key(ME.0)));
    // This peer does not vote, so its height does not count for rule R3.
    answer(&mut core, 0, OPEN, vec![vote]);
    // These answers are older, and by rule R3 they make the open height one that is safe to sign at.
    (1..6).for_each(|peer| answer(&mut core, peer, OPEN.back(2), Vec::new()));
    core.step(Input::Stalled);
    (0..4).for_each(|peer| answer(&mut core, peer, OPEN, Vec::new()));
    core.step(Input::Resume);
    assert!(core.is_voting() && core.is_record_lost());

    core.step(Input::Open(OPEN.next(), schedule.clone(), None));
    assert!(!core.is_record_lost());
}

#[test]
fn a_lost_record_is_held_back_in_a_stall_though_no_peer_admits_to_one() {
    let mut process = Process::start(OPEN, |start| start.record_lost = true);
    process.stall([(0, false), (1, false)]);
    assert_eq!(process.core.standing(), Standing::HeldBack);
    process.core.step(Input::Resume);
    assert!(process.core.is_voting());
}

#[test]
fn lost_records_vouch_for_no_height_until_their_operators_resume_them() {
    let mut wiped = Process::start(OPEN, |start| start.record_lost = true);
    wiped.stall([(0, false), (1, false)]);
    let mut laggard = Process::start(OPEN, |_| {});
    laggard.stall([(0, true), (1, true)]);
    assert!(laggard.core.is_voting());
    assert!(!wiped.core.is_caught_up() && !laggard.core.is_caught_up());

    (0..2).for_each(|peer| laggard.hear(peer, true, true, Vec::new()));
    assert!(laggard.core.is_caught_up());
}

#[test]
fn a_standby_catches_up_on_the_word_of_a_quorum_that_includes_its_active_node() {
    let mut standby = Process::start(OPEN, |start| start.signer = Arc::new(Keyring::default()));
    [0, 1, common::ME].into_iter().for_each(|peer| standby.hear(peer, true, false, Vec::new()));
    assert!(standby.core.is_caught_up());
}

#[test]
fn a_process_that_resumed_by_itself_stops_once_a_peer_shows_a_vote_that_it_lacks() {
    let mut process = Process::start(OPEN, |_| {});
    process.stall([(0, false), (1, false)]);
    assert!(process.core.is_voting());
    process.hear(2, false, false, vec![process.skip_by_a_copy()]);
    process.stall([(0, false), (1, false)]);
    assert_eq!(process.core.standing(), Standing::HeldBack);
}

#[test]
fn a_strangers_id_from_before_its_last_vote_does_not_make_a_record_lost() {
    let skip = Statement { height: OPEN + 2, round: Round(0), ballot: Ballot::Skip };
    let signed = vec![common::vote(&schedule(4), common::ME, skip)];
    let mut process = Process::start(OPEN, |start| start.signed = signed);
    let stranger = Some(Occupant { id: SeatId([7; 16]), since: OPEN });
    let is_lost = [1, 2].map(|later| {
        process.core.step(Input::Open(OPEN + later, schedule(4), stranger));
        process.core.is_record_lost()
    });
    assert_eq!(is_lost, [false, true]);
}
