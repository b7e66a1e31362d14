//! When the mark of a lost record is cleared (rule R7).

use std::sync::Arc;

use keyturn_chain::{
    Allocation, Amount, Ballot, Founder, Genesis, Height, Round, Schedule, Statement, ValidatorId,
    Vote, Weight,
};
use keyturn_consensus::{Core, Input, Report, Start};
use keyturn_crypto::{Hash, Keyring, Scheme, SecretKey, Signer};

const ME: ValidatorId = ValidatorId(6);
const OPEN: Height = Height(5);

fn key(id: u32) -> SecretKey {
    SecretKey::from_seed(Scheme::ED25519, &[id as u8 + 1; 32])
}

fn schedule() -> Arc<Schedule> {
    let founder = |id| Founder::sign("test", format!("operator-{id}"), Weight(1), &key(id).into());
    let accounts = Allocation { count: 0, supply: Amount(0), root: Hash::default() };
    let genesis = Genesis::new("test".to_owned(), 0, (0..7).map(founder).collect(), accounts);
    Arc::new(Schedule::new(&genesis).unwrap())
}

#[test]
fn the_mark_outlasts_a_vote_that_a_copy_signed_after_this_process_had_started() {
    let schedule = schedule();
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
        is_guarded: false,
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
