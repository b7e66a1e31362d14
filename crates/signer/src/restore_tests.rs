//! A signer that has started again, perhaps from a backup of its whole directory.

use std::fs;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use keyturn_chain::{
    Allocation, Amount, Ballot, Founder, Genesis, Height, Round, Schedule, ValidatorId, Vote,
    Weight,
};
use keyturn_consensus::Warrant;
use keyturn_consensus::{Action, Core, Input, PastVotes, Proposal, Report, Standing, Start};
use keyturn_crypto::{Hash, Keyring, Scheme, SecretKey, Suite};
use keyturn_storage::{Log, Record, Recovered};
use keyturn_store::{Keeper, Label, SigningRecord};
use tempfile::TempDir;

use crate::tests::{A, B, Running, VOTING, at, of_suite, take, vote};
use crate::{Claim, Coverage, Guard, KeyStore, Renewal, Role, Server, Tenure};

const ME: ValidatorId = ValidatorId(0);
const OPEN: Height = Height(9);

fn key(id: u32) -> SecretKey {
    SecretKey::from_seed(Scheme::ED25519, &[id as u8 + 1; 32])
}

fn prepare(guard: &mut Guard, height: Height) {
    guard
        .sign((at(height.0, 0, Ballot::Prepare(A)), Warrant::Vacant), b"vote", &key(ME.0).into())
        .unwrap();
}

/// A process of the validator, one of four, at the open height.
struct Node {
    core: Core,
    schedule: Arc<Schedule>,
}

impl Node {
    /// Its record looks intact, and holds none of the votes of `guard`.
    fn served_by(guard: &Guard) -> Self {
        Self::with_record(guard, Some(&[]))
    }

    /// `own` are the votes of its record, unless that is missing.
    fn with_record(guard: &Guard, own: Option<&[Vote]>) -> Self {
        let founder =
            |id| Founder::sign("test", format!("operator-{id}"), Weight(1), &key(id).into());
        let accounts = Allocation { count: 0, supply: Amount(0), root: Hash::default() };
        let genesis = Genesis::new("test".to_owned(), 0, (0..4).map(founder).collect(), accounts);
        let (schedule, data) =
            (Arc::new(Schedule::new(&genesis).unwrap()), TempDir::new().unwrap());

        own.inspect(|_| SigningRecord::init(data.path()).unwrap());
        let keeper = Keeper { network: crate::tests::NETWORK, validator: Some(ME), signer: None };
        let (mut record, mut recovered) = SigningRecord::open(data.path(), keeper).unwrap();
        recovered.records.extend(own.into_iter().flatten().cloned().map(Record::Signed));
        record.append_and_sync(&recovered.records).unwrap();
        let renewal = Renewal::Taken(Keyring(vec![key(ME.0)]), guard.guarded().by(ME));
        let tenure = Tenure::start(Some(renewal), &mut record, &mut recovered).unwrap();
        let mut core = Core::new(Start {
            ids: None,
            validator: Some(ME),
            signer: Arc::new(tenure.keyring().clone()),
            nonce: [1; 16],
            signed: recovered.votes().cloned().collect(),
            record_lost: recovered.lost,
            fresh_keys: recovered.fresh_keys,
            guarding: tenure.guarding(),
        });
        core.step(Input::Open(OPEN, schedule.clone(), None));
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

    fn in_a_stall(mut self) -> Standing {
        self.core.step(Input::Stalled);
        let [.., last] = self.hear(false, &[]);
        last
    }

    fn prepares_another(&mut self) -> bool {
        self.core.step(Input::Proposed(Proposal { round: Round(0), block: B, prepared: None }));
        self.core.step(Input::Valid(B)).iter().any(|action| matches!(action, Action::Sign(_)))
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
    guard_of(Coverage::All, newest)
}

/// It has signed from height 5 on.
fn guard_of(coverage: Coverage, newest: Height) -> (TempDir, Guard) {
    let dir = TempDir::new().unwrap();
    Guard::init(dir.path(), coverage).unwrap();
    let mut guard = Guard::open(dir.path()).unwrap();
    (5..=newest.0).for_each(|height| prepare(&mut guard, Height(height)));
    (dir, guard)
}

fn copy_of(dir: &TempDir) -> TempDir {
    let copy = TempDir::new().unwrap();
    copy_files(dir, &copy);
    copy
}

fn copy_files(from: &TempDir, to: &TempDir) {
    for file in fs::read_dir(from).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), to.path().join(file.file_name())).unwrap();
    }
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
    let (dir, mut guard) = guard_up_to(OPEN.back(1));
    assert!(standby_prepares_another(&guard), "nothing has been signed there yet");
    let backup = copy_of(&dir);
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

#[test]
fn a_guard_that_was_copied_back_is_held_back_in_a_stall_also_after_a_restart() {
    let backup = copy_of(&guard_up_to(OPEN.back(1)).0);
    for _ in 0..2 {
        let guard = Guard::open(backup.path()).unwrap();
        assert_eq!(Node::served_by(&guard).in_a_stall(), Standing::HeldBack);
    }
}

#[test]
fn a_new_or_reset_guard_vouches_only_once_it_has_signed_at_three_heights() {
    for coverage in [Coverage::SinceMade, Coverage::Unknown] {
        let standings = [5, 6, 7].map(|newest| {
            let (_dir, guard) = restarted(guard_of(coverage, Height(newest)));
            Node::with_record(&guard, None).in_a_stall()
        });
        assert_eq!(standings, [Standing::HeldBack, Standing::HeldBack, Standing::Voting]);
    }
}

#[test]
fn a_nodes_own_record_makes_up_for_a_new_guard_but_not_for_one_that_was_reset() {
    let standings = [Coverage::SinceMade, Coverage::Unknown]
        .map(|coverage| Node::served_by(&guard_of(coverage, Height(5)).1).in_a_stall());
    assert_eq!(standings, [Standing::Voting, Standing::HeldBack]);
}

#[test]
fn a_guard_that_lacks_a_vote_of_the_nodes_own_record_is_held_back_in_a_stall() {
    let (later, earlier) = (guard_up_to(OPEN), restarted(guard_up_to(OPEN.back(1))));
    let own = later.1.guarded().by(ME).votes;
    assert_eq!(Node::with_record(&earlier.1, Some(&own)).in_a_stall(), Standing::HeldBack);
}

#[test]
fn an_empty_guard_vouches_only_for_keys_that_its_signer_has_made() {
    let signer = Running::with_no_keys();
    let coverage = || take(&mut signer.lease()).1.coverage;
    assert_eq!(coverage(), Coverage::SinceMade);
    let operator = signer.client(Role::Operator);
    let generate = || operator.generate(Scheme::ED25519).unwrap().secret.public().fingerprint();
    let first = generate();
    assert_eq!(coverage(), Coverage::All);
    operator.import(key(0)).unwrap();
    let made = [first, generate()];
    assert_eq!(take(&mut signer.lease()).1.fresh_keys, made);

    let signer = Running::with_no_keys();
    signer.client(Role::Operator).import(key(0)).unwrap();
    signer.client(Role::Operator).generate(Scheme::ED25519).unwrap();
    assert_eq!(take(&mut signer.lease()).1.coverage, Coverage::SinceMade);
}

#[test]
fn a_new_signer_that_has_made_a_key_does_not_vouch_for_an_older_one_that_is_put_back() {
    for (made, standing) in [(ME.0, Standing::Voting), (9, Standing::HeldBack)] {
        let (dir, mut guard) = guard_of(Coverage::SinceMade, Height::GENESIS);
        guard.on_new_key(key(made).public(), true).unwrap();
        let (dir, mut guard) = restarted((dir, guard));
        let stale = guard_up_to(OPEN.back(1)).1.guarded().by(ME).votes;
        for own in [None, Some(&[][..]), Some(&stale)] {
            assert_eq!(Node::with_record(&guard, own).in_a_stall(), standing);
        }
        prepare(&mut guard, OPEN);
        assert_eq!(Node::served_by(&restarted((dir, guard)).1).in_a_stall(), standing);
    }
}

#[test]
fn a_backup_of_a_guard_that_had_not_signed_yet_does_not_leave_it_to_the_nodes_record() {
    let backup = copy_of(&guard_of(Coverage::SinceMade, Height::GENESIS).0);
    let mut guard = Guard::open(backup.path()).unwrap();
    assert_eq!(Node::served_by(&guard).in_a_stall(), Standing::HeldBack);
    prepare(&mut guard, OPEN);
    assert_eq!(Node::served_by(&guard).in_a_stall(), Standing::HeldBack);
}

#[test]
fn a_new_guard_does_not_pass_for_that_of_a_signer_whose_credentials_are_put_beside_it() {
    let [old, new] = [(); 2].map(|()| TempDir::new().unwrap());
    for dir in [&old, &new] {
        Server::init(dir.path(), "127.0.0.1:1", None).unwrap();
    }
    fs::copy(Role::Node.file_in(old.path()), Role::Node.file_in(new.path())).unwrap();
    for _ in 0..2 {
        let standing =
            |dir: &TempDir| Node::served_by(&Guard::open(dir.path()).unwrap()).in_a_stall();
        assert_eq!([&old, &new].map(standing), [Standing::Voting, Standing::HeldBack]);
    }
}

#[test]
fn an_empty_guard_of_an_earlier_release_may_have_been_reset() {
    let dir = TempDir::new().unwrap();
    Guard::init(dir.path(), Coverage::All).unwrap();
    // Earlier releases left all of the first page blank but its preamble.
    let record = fs::File::options().write(true).open(SigningRecord::path(dir.path())).unwrap();
    record.write_all_at(&[0; 4096 - 50], 50).unwrap();
    assert_eq!(Node::served_by(&Guard::open(dir.path()).unwrap()).in_a_stall(), Standing::HeldBack);
}

#[test]
fn a_restarted_guard_spares_a_standby_its_wait_only_from_the_height_that_a_node_has_found_unsigned()
{
    let prepares = [None, Some(OPEN.next()), Some(OPEN)].map(|settled_from| {
        let (_dir, mut guard) = restarted(guard_up_to(OPEN.back(1)));
        settled_from.into_iter().for_each(|height| guard.on_settled(height));
        standby_prepares_another(&guard)
    });
    assert_eq!(prepares, [false, false, true]);

    let mut copy = Guard::open(copy_of(&guard_up_to(OPEN.back(1)).0).path()).unwrap();
    copy.on_settled(OPEN);
    assert!(!standby_prepares_another(&copy));
}

#[test]
fn only_a_node_that_has_read_this_runs_guard_says_from_where_it_is_whole() {
    let signer = Running::new();
    let settled = |height| Claim::Serving { is_stuck: false, settled_from: Some(Height(height)) };
    let mut earlier = signer.lease();
    while matches!(earlier.renew(settled(3)).unwrap(), Renewal::Busy) {}
    earlier.renew(settled(3)).unwrap();
    let mut active = signer.lease();
    assert_eq!(take(&mut active).1.whole_from, None);
    active.renew(settled(7)).unwrap();
    drop(active);
    assert_eq!(take(&mut signer.lease()).1.whole_from, Some(Height(7)));
}

#[test]
fn a_guard_that_one_node_has_found_to_lack_a_vote_vouches_for_no_other_node() {
    let own = Vec::from_iter(guard_up_to(OPEN).1.votes().iter().cloned().map(Record::Signed));
    for (records, were_lacking, coverage) in [
        (Vec::new(), false, Coverage::All),
        (Vec::new(), true, Coverage::Unknown),
        (own, false, Coverage::Unknown),
    ] {
        let signer = Running::new();
        let mut lease = signer.lease();
        let keys = of_suite(&take(&mut lease).0, Suite::HYBRID);
        (5..OPEN.0)
            .for_each(|height| drop(vote(&keys, at(height, 0, Ballot::Prepare(A))).unwrap()));
        drop((lease, keys));

        let mut lease = signer.lease();
        let (keyring, guarded) = take(&mut lease);
        let (renewal, mut recovered) =
            (Renewal::Taken(keyring, guarded), Recovered { records, ..Recovered::default() });
        let data = TempDir::new().unwrap();
        let mut record = SigningRecord::create(data.path(), &recovered, &Label::default()).unwrap();
        let mut tenure = Tenure::start(Some(renewal), &mut record, &mut recovered).unwrap();
        let past = PastVotes { settled_from: None, were_lacking };
        let renewal = lease.renew(tenure.claim(false, false, past)).unwrap();
        tenure.renew(Some(renewal)).unwrap();
        assert_eq!(tenure.claim(false, false, past), VOTING);
        drop((lease, tenure));

        assert_eq!(take(&mut signer.lease()).1.coverage, coverage);
    }
}

#[test]
fn a_node_knows_when_a_peer_has_shown_a_vote_that_the_guard_lacks() {
    let (later, earlier) = (guard_up_to(OPEN), restarted(guard_up_to(OPEN.back(1))));
    let mut node = Node::served_by(&earlier.1);
    assert!(!node.core.past_votes().were_lacking);
    let (network, committee) = (node.schedule.network(), node.schedule.newest().hash());
    let statement = later.1.votes().last().unwrap().statement;
    node.hear(true, &[Vote::sign(network, committee, statement, ME, &key(ME.0).into())]);
    assert!(node.core.past_votes().were_lacking);
}

#[test]
fn a_node_that_starts_before_its_signer_still_names_its_last_vote() {
    let records = Vec::from_iter(guard_up_to(OPEN).1.votes().iter().cloned().map(Record::Signed));
    let (mut recovered, data) =
        (Recovered { records, ..Recovered::default() }, TempDir::new().unwrap());
    let mut record = SigningRecord::create(data.path(), &recovered, &Label::default()).unwrap();
    let mut tenure = Tenure::start(None, &mut record, &mut recovered).unwrap();

    let signer = Running::new();
    let mut standby = signer.lease();
    vote(&of_suite(&take(&mut standby).0, Suite::HYBRID), at(5, 0, Ballot::Skip)).unwrap();
    signer.lease().renew(tenure.claim(false, false, PastVotes::default())).unwrap();
    drop(standby);
    assert_eq!(take(&mut signer.lease()).1.coverage, Coverage::Unknown);
}

#[test]
fn a_node_that_hears_a_rival_vote_has_that_to_tell_its_signer() {
    let mut node = Node::served_by(&restarted(guard_up_to(OPEN)).1);
    let (inquiry, committee) = (node.core.inquiry(), node.schedule.newest().hash());
    let (voting, record_lost, shown) = (true, false, Vec::new());
    let report =
        Report { inquiry, signer: ME, open_height: OPEN, committee, voting, record_lost, shown };
    let answer = report.sign(node.schedule.network(), &key(ME.0).into());
    node.core.step(Input::Answer(answer.verify(&node.schedule).unwrap()));
    assert!(node.core.past_votes().were_lacking);
}

#[test]
fn a_guard_whose_backup_is_written_over_it_in_place_is_held_back_in_a_stall() {
    let (dir, mut guard) = guard_up_to(OPEN.back(1));
    let backup = copy_of(&dir);
    prepare(&mut guard, OPEN);
    copy_files(&backup, &dir);
    assert_eq!(Node::served_by(&restarted((dir, guard)).1).in_a_stall(), Standing::HeldBack);
}

#[test]
fn a_guard_that_is_put_back_in_place_without_its_mark_is_held_back_in_a_stall() {
    let (dir, mut guard) = guard_up_to(OPEN.back(1));
    let backup = copy_of(&dir);
    prepare(&mut guard, OPEN);
    copy_files(&backup, &dir);
    std::fs::remove_file(dir.path().join("signing.mark")).unwrap();
    assert_eq!(Node::served_by(&restarted((dir, guard)).1).in_a_stall(), Standing::HeldBack);
}

#[test]
fn a_vote_at_the_first_block_does_not_make_the_copy_of_an_unused_guard_intact() {
    let backup = copy_of(&guard_up_to(Height::GENESIS).0);
    let mut guard = Guard::open(backup.path()).unwrap();
    prepare(&mut guard, Height(1));
    assert_eq!(guard.guarded().coverage, Coverage::Unknown);
}

#[test]
#[should_panic(expected = "one far-off vote shuts out the present ones")]
fn known_limit_a_guard_signs_at_the_present_height_after_a_request_for_a_far_off_one() {
    let (_dir, mut guard) = guard_up_to(OPEN);
    let mut skip = |height| {
        guard.sign((at(height, 0, Ballot::Skip), Warrant::Vacant), b"vote", &key(ME.0).into())
    };
    let _ = skip(1 << 40);
    assert!(skip(OPEN.next().0).is_ok(), "one far-off vote shuts out the present ones");
}
