//! A stall below the end of the node's archive (rule R5).

mod common;

use common::Process;
use keyturn_chain::Height;
use keyturn_consensus::{Input, Standing};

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
