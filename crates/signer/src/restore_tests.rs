//! A signer whose whole directory was put back from a backup.

use std::fs;
use std::sync::Arc;

use keyturn_chain::{
    Allocation, Amount, Ballot, Founder, Genesis, Height, Round, Schedule, ValidatorId, Weight,
};
use keyturn_consensus::{Action, Core, Input, Proposal, Report, Start};
use keyturn_crypto::{Hash, Keyring, Scheme, SecretKey, Suite};
use keyturn_storage::Record;
use keyturn_store::SigningRecord;
use tempfile::TempDir;

use crate::tests::{A, B, Running, at, of_suite, take, vote};
use crate::{Guard, Renewal, Tenure};

const ME: ValidatorId = ValidatorId(0);
const OPEN: Height = Height(9);

fn key(id: u32) -> SecretKey {
    SecretKey::from_seed(Scheme::ED25519, &[id as u8 + 1; 32])
}

fn prepare(guard: &mut Guard, height: Height) {
    guard.sign(at(height.0, 0, Ballot::Prepare(A)), b"vote", &key(ME.0).into()).unwrap();
}

/// Whether a standby that `guard` serves prepares another block at the open height, at the word of
/// a quorum that has not heard the validator's vote there.
fn standby_prepares_another(guard: &Guard) -> bool {
    let founder = |id| Founder::sign("test", format!("operator-{id}"), Weight(1), &key(id).into());
    let accounts = Allocation { count: 0, supply: Amount(0), root: Hash::default() };
    let genesis = Genesis::new("test".to_owned(), 0, (0..4).map(founder).collect(), accounts);
    let (schedule, data) = (Arc::new(Schedule::new(&genesis).unwrap()), TempDir::new().unwrap());

    SigningRecord::init(data.path()).unwrap();
    let (mut record, mut recovered) = SigningRecord::open(data.path()).unwrap();
    let renewal = Renewal::Taken(Keyring(vec![key(ME.0)]), guard.guarded().by(ME));
    let tenure = Tenure::start(Some(renewal), &mut record, &mut recovered).unwrap();
    let signed = |record| if let Record::Signed(vote) = record { Some(vote) } else { None };
    let mut core = Core::new(Start {
        validator: Some(ME),
        signer: Arc::new(tenure.keyring().clone()),
        nonce: [1; 16],
        signed: recovered.records.into_iter().filter_map(signed).collect(),
        record_lost: recovered.lost,
        is_guarded: tenure.is_guarded(),
    });
    core.step(Input::Open(OPEN, schedule.clone()));
    for peer in 1..4 {
        let (inquiry, signer, committee) =
            (core.inquiry(), ValidatorId(peer), schedule.newest().hash());
        let (open_height, voting, record_lost, shown) = (OPEN, true, false, Vec::new());
        let report = Report { inquiry, signer, open_height, committee, voting, record_lost, shown };
        let answer = report.sign(schedule.network(), &key(peer).into());
        core.step(Input::Answer(answer.verify(&schedule).unwrap()));
    }
    core.step(Input::Proposed(Proposal { round: Round(0), block: B, prepared: None }));
    core.step(Input::Valid(B)).iter().any(|action| matches!(action, Action::Cast(_)))
}

#[test]
fn a_standby_does_not_take_a_restored_guard_for_all_that_was_signed() {
    let (dir, backup) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    Guard::init(dir.path()).unwrap();
    let mut guard = Guard::open(dir.path()).unwrap();
    (5..OPEN.0).for_each(|height| prepare(&mut guard, Height(height)));
    assert!(standby_prepares_another(&guard), "nothing has been signed there yet");
    for file in fs::read_dir(dir.path()).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), backup.path().join(file.file_name())).unwrap();
    }
    prepare(&mut guard, OPEN);

    assert!(!standby_prepares_another(&guard));
    assert!(!standby_prepares_another(&Guard::open(backup.path()).unwrap()));
}

#[test]
fn a_node_is_told_that_the_guard_is_whole_once_it_holds_no_vote_of_its_first_height() {
    let signer = Running::new();
    let sign_and_hand_over = |height| {
        let (keyring, guarded) = take(&mut signer.lease());
        vote(&of_suite(&keyring, Suite::HYBRID), at(height, 0, Ballot::Skip)).unwrap();
        (guarded.votes.len(), guarded.is_whole)
    };
    let told = [5, 6, 7, 8].map(sign_and_hand_over);
    assert_eq!(told, [(0, false), (1, false), (2, false), (2, true)]);
}
