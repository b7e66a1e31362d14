//! A signer that has started again, perhaps from a backup of its whole directory.

use std::fs;
use std::sync::Arc;

use keyturn_chain::{
    Allocation, Amount, Ballot, Founder, Genesis, Height, Round, Schedule, ValidatorId, Vote,
    Weight,
};
use keyturn_consensus::{Action, Core, Input, Proposal, Report, Standing, Start};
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

/// A process of the validator, one of four, at the open height.
struct Node {
    core: Core,
    schedule: Arc<Schedule>,
}

impl Node {
    /// Its record holds none of the votes of `guard`.
    fn served_by(guard: &Guard) -> Self {
        let founder =
            |id| Founder::sign("test", format!("operator-{id}"), Weight(1), &key(id).into());
        let accounts = Allocation { count: 0, supply: Amount(0), root: Hash::default() };
        let genesis = Genesis::new("test".to_owned(), 0, (0..4).map(founder).collect(), accounts);
        let (schedule, data) =
            (Arc::new(Schedule::new(&genesis).unwrap()), TempDir::new().unwrap());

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
            guarding: tenure.guarding(),
        });
        core.step(Input::Open(OPEN, schedule.clone()));
        Self { core, schedule }
    }

    /// Its peers either vote, or have just started with marked records too. Returns its standing
    /// after each answer.
    fn hear(&mut self, voting: bool, shown: &[Vote]) -> [Standing; 3] {
        [1, 2, 3].map(|peer| {
            let (inquiry, signer, committee) =
                (self.core.inquiry(), ValidatorId(peer), self.schedule.newest().hash());
            let (open_height, record_lost, shown) = (OPEN, !voting, shown.to_vec());
            let report =
                Report { inquiry, signer, open_height, committee, voting, record_lost, shown };
            let answer = report.sign(self.schedule.network(), &key(peer).into());
            self.core.step(Input::Answer(answer.verify(&self.schedule).unwrap()));
            self.core.standing()
        })
    }

    fn prepares_another(&mut self) -> bool {
        self.core.step(Input::Proposed(Proposal { round: Round(0), block: B, prepared: None }));
        self.core.step(Input::Valid(B)).iter().any(|action| matches!(action, Action::Cast(_)))
    }
}

/// Whether a standby that `guard` serves prepares another block at the open height, at the word of
/// a quorum that has not heard the validator's vote there.
fn standby_prepares_another(guard: &Guard) -> bool {
    let mut standby = Node::served_by(guard);
    standby.hear(true, &[]);
    standby.prepares_another()
}

/// A guard that has signed up to `newest`.
fn guard_up_to(newest: Height) -> (TempDir, Guard) {
    let dir = TempDir::new().unwrap();
    Guard::init(dir.path()).unwrap();
    let mut guard = Guard::open(dir.path()).unwrap();
    (5..=newest.0).for_each(|height| prepare(&mut guard, Height(height)));
    (dir, guard)
}

fn restarted((dir, guard): (TempDir, Guard)) -> (TempDir, Guard) {
    drop(guard);
    let guard = Guard::open(dir.path()).unwrap();
    (dir, guard)
}

#[test]
fn a_power_cut_of_all_nodes_and_signers_holds_nobody_back() {
    for (_dir, guard) in [restarted(guard_up_to(OPEN)), guard_up_to(OPEN)] {
        let mut node = Node::served_by(&guard);
        node.core.step(Input::Stalled);
        assert_eq!(
            node.hear(false, &[]),
            [Standing::CatchingUp, Standing::Voting, Standing::Voting]
        );
        assert!(!node.prepares_another());
    }
}

#[test]
fn a_guard_that_a_peer_shows_to_be_restored_is_held_back_in_a_stall() {
    let (_dir, guard) = restarted(guard_up_to(OPEN.back(1)));
    let mut node = Node::served_by(&guard);
    let statement = at(OPEN.0, 0, Ballot::Prepare(A));
    let lacking = Vote::sign(
        node.schedule.network(),
        node.schedule.newest().hash(),
        statement,
        ME,
        &key(ME.0).into(),
    );
    node.core.step(Input::Stalled);
    assert_eq!(node.hear(false, &[lacking])[2], Standing::HeldBack);
}

#[test]
fn a_standby_does_not_take_a_restored_guard_for_all_that_was_signed() {
    let ((dir, mut guard), backup) = (guard_up_to(OPEN.back(1)), TempDir::new().unwrap());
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
