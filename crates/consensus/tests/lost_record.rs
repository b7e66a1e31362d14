//! When the mark of a lost record is cleared (rule R7).

mod common;

use std::sync::Arc;

use common::{key, schedule};
use keyturn_chain::{Ballot, Height, Round, Statement, ValidatorId, Vote};
use keyturn_consensus::{Core, Guarding, Input, Report, Start};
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
        guarding: Guarding::None,
    });
    core.step(Input::Open(OPEN, schedule.clone()));

    let skip = Statement { height: OPEN, round: Round(0), ballot: Ballot::Skip };
    let vote = Vote::sign(network, committee, skip, ME, &Signer::from(key(ME.0)));
    // This peer does not vote, so its height does not count for rule R3.
    answer(&mut core, 0, OPEN, vec![vote]);
    // These answers are older, and by rule R3 they make the open height one that is safe to sign at.
    (1..6).for_each(|peer| answer(&mut core, peer, OPEN.back(2), Vec::new()));
    core.step(Input::Stalled);
    (0..4).for_each(|peer| answer(&mut core, peer, OPEN, Vec::new()));
    assert!(core.is_voting() && core.is_record_lost());

    core.step(Input::Open(OPEN.next(), schedule.clone()));
    assert!(!core.is_record_lost());
}
