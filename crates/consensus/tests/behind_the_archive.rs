//! A stall below the end of the node's archive (rule R5).

mod common;

use common::Process;
use keyturn_chain::{Height, Occupant, SeatId, ValidatorId};
use keyturn_consensus::{CLAIM_PATIENCE, Input, SeatIds, Standing};

const INTACT: [(u32, bool); 2] = [(0, false), (1, false)];
const EARLIER_START: Occupant = Occupant { id: SeatId([1; 16]), since: Height(1) };

/// A process at height 5 of a seat that is vacant, or that names the start before it.
fn restarted(occupant: Option<Occupant>) -> Process {
    let earlier = SeatIds::start(None, EARLIER_START.id.0);
    let ids = occupant.map(|_| SeatIds::start(Some(earlier), [2; 16]));
    let mut process = Process::start(Height(4), |start| start.ids = ids);
    process.open(Height(5), occupant);
    process
}

fn stalled_beside(peers: [(u32, bool); 2]) -> Process {
    let mut process = Process::start(Height(5), |_| {});
    process.core.step(Input::Archived(Height(8)));
    process.stall(peers);
    process
}

#[test]
fn a_record_is_lost_if_a_whole_quorum_denies_having_lost_blocks() {
    let process = stalled_beside([(0, false), (1, false)]);
    assert!(process.core.is_record_lost());
    assert_eq!(process.core.standing(), Standing::HeldBack);
}

#[test]
fn a_node_that_lags_beside_wiped_ones_keeps_its_record_and_votes_once_it_has_the_blocks() {
    let mut process = stalled_beside([(0, true), (1, false)]);
    assert!(!process.core.is_record_lost());
    assert_eq!(process.core.standing(), Standing::CatchingUp);
    process.skip_to(Height(9));
    process.stall([(0, false), (1, false)]);
    assert_eq!(process.core.standing(), Standing::Voting);
}

#[test]
fn an_archive_that_answers_late_holds_back_a_node_that_has_begun_to_sign() {
    for occupant in [None, Some(EARLIER_START)] {
        let mut process = restarted(occupant);
        process.stall(INTACT);
        assert!(process.core.is_voting());
        process.core.step(Input::Archived(Height(8)));
        assert!(!process.core.is_voting(), "{occupant:?}");
        process.stall(INTACT);
        assert_eq!(process.core.standing(), Standing::HeldBack);
    }
}

#[test]
fn a_late_answer_that_a_power_cut_or_a_lag_explains_needs_no_operator() {
    for occupant in [None, Some(EARLIER_START)] {
        let mut process = restarted(occupant);
        process.stall(INTACT);
        process.core.step(Input::Archived(Height(5)));
        assert!(process.core.is_voting());
        process.core.step(Input::Archived(Height(8)));
        process.open(Height(9), occupant);
        process.stall(INTACT);
        assert!(process.core.is_voting() && !process.core.is_record_lost());
    }
}

#[test]
fn a_claim_is_overdue_only_from_the_end_of_the_archive_on() {
    let end = Height(5 + 2 * CLAIM_PATIENCE);
    let mut process = restarted(Some(EARLIER_START));
    process.core.step(Input::Archived(end));
    for height in (6..=end.0 + CLAIM_PATIENCE).map(Height) {
        process.open(height, Some(EARLIER_START));
        (0..2).for_each(|peer| process.hear(peer, false, false, Vec::new()));
        assert!(height >= end || !process.core.is_voting(), "it signs at {height}");
    }
    assert!(process.core.is_voting());
}

#[test]
fn a_process_whose_claim_is_under_way_asks_again_only_in_time_for_it_to_be_overdue() {
    let mut process = restarted(Some(EARLIER_START));
    (0..3).for_each(|peer| process.hear(peer, true, false, Vec::new()));
    let asks_at = |height: &u64| {
        process.open(Height(*height), Some(EARLIER_START));
        assert!(process.core.claim().is_some());
        process.core.awaits(ValidatorId(0))
    };
    assert_eq!((6..5 + CLAIM_PATIENCE).find(asks_at), Some(5 + CLAIM_PATIENCE / 2));
}
