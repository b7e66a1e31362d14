use std::fs;
use std::path::Path;

use keyturn_chain::{
    AccountId, Action, Amount, Founder, Genesis, Order, Reference, Round, ValidatorId, Weight,
};
use keyturn_crypto::{Hash, Scheme, SecretKey, Signer};
use keyturn_ledger::{Batch, Bundle, State, allocation};
use keyturn_storage::SnapshotDraft;

use super::*;
use crate::layout::{DOWNLOAD, INCREMENTS, RECENT_REFERENCES, SNAPSHOTS, SPARE_REFERENCES};
use crate::snapshots::{Download, Snapshots};

const WINDOW_BLOCKS: u64 = 100;
const PAYMENTS: u64 = 20;

/// The states at the heights 100, 110 and so on, up to 300.
fn states(version: ProtocolVersion) -> Vec<State> {
    let signer: Signer = SecretKey::from_seed(Scheme::ED25519, &[1; 32]).into();
    let (id, accounts) = (AccountId::of(&signer.keys()), || [(signer.keys(), Amount(9))]);
    let founder = Founder::sign("test", "one".to_owned(), Weight(1), &signer);
    let genesis =
        Genesis::new("test".to_owned(), 0, vec![founder], allocation(accounts()).unwrap());
    let genesis = Genesis { window_blocks: WINDOW_BLOCKS, version, ..genesis };
    let mut state = State::genesis(&genesis, accounts()).unwrap();
    let grow = |height: u64| {
        let pay = |number| {
            let reference = Reference(u128::from(height * PAYMENTS + number).to_le_bytes());
            let action = Action::Pay { receiver: id, amount: Amount(1) };
            Order::new(id, reference, Height(height), action).sign(&genesis.hash(), &signer)
        };
        let bundle = Bundle { controls: Vec::new(), transfers: (0..PAYMENTS).map(pay).collect() };
        let batch = Arc::new(Batch::new(ValidatorId(0), Height(height), bundle));
        state.apply(state.execute_trusting(Round(0), height, Hash::default(), &[batch.into()]));
        (height >= 100 && height.is_multiple_of(10)).then(|| state.clone())
    };
    (1..=300).filter_map(grow).collect()
}

fn open(data: &Path, least_shared_bytes: usize) -> Arc<Snapshots> {
    let folder = |kind| Folder::new(data, Hash([7; 32]), kind);
    let folders = [RECENT_REFERENCES, SPARE_REFERENCES].map(folder);
    let recent = Recent { least_shared_bytes, ..Recent::open(folders, WINDOW_BLOCKS) };
    Snapshots::open(folder(SNAPSHOTS), Height(300), None).unwrap().sharing(recent.into(), 0).into()
}

fn write(snapshots: &Arc<Snapshots>, state: &State) {
    let mut draft = Box::new(snapshots.draft(state.height(), false).unwrap());
    let parts = state.freeze().into_stored_parts(draft.held_runs());
    parts.for_each(|part| draft.append(&part.unwrap()).unwrap());
    draft.finish().and_then(|()| snapshots.prune()).unwrap();
}

fn gives(snapshots: &Snapshots, state: &State) -> bool {
    let parts = (0..).map_while(|index| snapshots.part(state.height(), index).ok()?);
    parts.eq(state.freeze().into_parts())
}

fn files(data: &Path, (name, _): (&str, [u8; 4])) -> Vec<std::path::PathBuf> {
    let all = fs::read_dir(data.join(name)).into_iter().flatten();
    let mut all = Vec::from_iter(all.map(|it| it.unwrap().path()));
    all.sort();
    all
}

fn bytes(data: &Path, kind: (&str, [u8; 4])) -> u64 {
    files(data, kind).iter().map(|it| it.metadata().unwrap().len()).sum()
}

#[test]
fn each_run_is_written_once_and_kept_for_as_long_as_a_snapshot_names_it() {
    let (data, states) = (tempfile::tempdir().unwrap(), states(ProtocolVersion::V7));
    let window_bytes = WINDOW_BLOCKS * PAYMENTS * 20;
    for (index, pair) in states.windows(2).enumerate() {
        // A restart forgets which runs it has.
        let snapshots = open(data.path(), 0);
        if index == 0 {
            write(&snapshots, &pair[0]);
        } else if index % 2 == 0 {
            assert!(gives(&snapshots, &pair[0]));
        }
        let before = bytes(data.path(), RECENT_REFERENCES);
        write(&snapshots, &pair[1]);
        assert!(bytes(data.path(), RECENT_REFERENCES) < before + window_bytes / 8);
        assert!(pair.iter().all(|state| gives(&snapshots, state)));
    }
    assert!(bytes(data.path(), SNAPSHOTS) < window_bytes);
    assert_eq!(files(data.path(), RECENT_REFERENCES).len(), 3, "the heights from 128 on");
    assert_eq!(files(data.path(), SPARE_REFERENCES).len(), 3);
}

#[test]
fn increments_and_the_next_snapshot_write_each_run_once_between_them() {
    let (data, states) = (tempfile::tempdir().unwrap(), states(ProtocolVersion::V7));
    let beside = |snapshots: &Snapshots| {
        let folder = Folder::new(data.path(), Hash([7; 32]), INCREMENTS);
        let (recent, _) = snapshots.recent.clone().unwrap();
        Arc::new(Snapshots::open(folder, Height(300), None).unwrap().sharing(recent, 1))
    };
    let snapshots = open(data.path(), 0);
    write(&snapshots, &states[0]);
    let (increments, before) = (beside(&snapshots), bytes(data.path(), RECENT_REFERENCES));
    let parts = |state: &State, held| {
        let parts = state.freeze().into_increment(states[0].height(), held);
        Vec::from_iter([b"tally".to_vec()].into_iter().chain(parts.map(Result::unwrap)))
    };
    for state in &states[1..6] {
        let mut draft = Box::new(increments.draft(state.height(), false).unwrap());
        parts(state, draft.held_runs()).iter().for_each(|part| draft.append(part).unwrap());
        draft.finish().unwrap();
        let restarted = beside(&open(data.path(), 0));
        let read = (0..).map_while(|at| restarted.load_part(state.height(), at).unwrap());
        assert!(read.eq(parts(state, HeldRuns::new())));
    }
    let written = bytes(data.path(), RECENT_REFERENCES);
    assert!((before + before * 2 / 5..before + before * 3 / 5).contains(&written));
    write(&snapshots, &states[5]);
    assert!(gives(&snapshots, &states[5]) && bytes(data.path(), RECENT_REFERENCES) == written);
}

#[test]
fn a_download_shares_its_runs_also_across_a_restart() {
    let (data, states) = (tempfile::tempdir().unwrap(), states(ProtocolVersion::V7));
    let download = || Download::open(Folder::new(data.path(), Hash([7; 32]), DOWNLOAD)).unwrap();
    let (height, mut snapshots) = (states[1].height(), open(data.path(), 0));
    write(&snapshots, &states[0]);
    let before = bytes(data.path(), RECENT_REFERENCES);
    let parts = states[1].freeze().into_stored_parts(snapshots.held_runs());
    let (parts, mut first) = (Vec::from_iter(parts.map(Result::unwrap)), download());
    (0..).zip(&parts).for_each(|(at, part)| first.put((height, at), part, &snapshots).unwrap());

    snapshots = open(data.path(), 0);
    let mut second = download();
    second.put((height, 0), &parts[0], &snapshots).unwrap();
    for (at, part) in (0..).zip(states[1].freeze().into_parts()).skip(1) {
        assert_eq!(second.part(at, &snapshots).unwrap(), Some(part));
    }
    second.finish((height, parts.len() as u32), &snapshots).unwrap();
    assert!(gives(&open(data.path(), 0), &states[1]));
    assert!(bytes(data.path(), RECENT_REFERENCES) < before + before / 8);
    assert!(bytes(data.path(), SNAPSHOTS) < before);
}

#[test]
fn a_download_that_is_restarted_after_any_part_gives_the_true_snapshot() {
    let states = states(ProtocolVersion::V7);
    let (height, whole) = (states[1].height(), Vec::from_iter(states[1].freeze().into_parts()));
    for stored in 1..=whole.len() {
        let data = tempfile::tempdir().unwrap();
        let download =
            || Download::open(Folder::new(data.path(), Hash([7; 32]), DOWNLOAD)).unwrap();
        let (snapshots, mut first) = (open(data.path(), 0), download());
        write(&snapshots, &states[0]);
        for (at, part) in (0..).zip(&whole[..stored]) {
            first.put((height, at), part, &snapshots).unwrap();
        }

        // The node reads what it has, and then puts each chunk that its own state has given.
        let (snapshots, mut second) = (open(data.path(), 0), download());
        second.put((height, 0), &whole[0], &snapshots).unwrap();
        (1..stored as u32).for_each(|at| drop(second.part(at, &snapshots).unwrap().unwrap()));
        let parts = states[1].freeze().into_stored_parts(snapshots.held_runs());
        for (at, part) in (0..).zip(parts).skip(1) {
            second.put((height, at), &part.unwrap(), &snapshots).unwrap();
        }
        second.finish((height, whole.len() as u32), &snapshots).unwrap();
        assert!(gives(&open(data.path(), 0), &states[1]), "after {stored} parts");
    }
}

#[test]
fn a_short_window_and_a_chain_that_release_0_4_can_follow_keep_whole_snapshots() {
    for (version, least) in [(ProtocolVersion::V6, 0), (ProtocolVersion::V7, LEAST_SHARED_BYTES)] {
        let (data, state) = (tempfile::tempdir().unwrap(), &states(version)[0]);
        write(&open(data.path(), least), state);
        let folder = Folder::new(data.path(), Hash([7; 32]), SNAPSHOTS);
        assert!(gives(&Snapshots::open(folder, Height(300), None).unwrap(), state));
        assert!(!data.path().join(RECENT_REFERENCES.0).exists());
    }
}

/// Flips a bit, or with a place beyond the end cuts the file or removes it.
fn harm(path: &Path, at: usize) {
    let mut bytes = fs::read(path).unwrap();
    match at {
        usize::MAX => fs::remove_file(path).unwrap(),
        at if at > bytes.len() => fs::write(path, &bytes[..bytes.len() / 2]).unwrap(),
        at => {
            bytes[at] ^= 1;
            fs::write(path, bytes).unwrap();
        }
    }
}

fn harms() -> impl Iterator<Item = usize> {
    (0..400).step_by(9).chain([5000, usize::MAX - 1, usize::MAX])
}

#[test]
fn damage_to_one_file_of_references_costs_no_snapshot_and_the_next_one_mends_it() {
    let states = states(ProtocolVersion::V7);
    for at in harms() {
        let data = tempfile::tempdir().unwrap();
        states[..2].iter().for_each(|state| write(&open(data.path(), 0), state));
        harm(&files(data.path(), RECENT_REFERENCES)[1], at);
        let snapshots = open(data.path(), 0);
        assert!(states[..2].iter().all(|state| gives(&snapshots, state)), "byte {at}");
        write(&snapshots, &states[2]);
        assert!(states[1..3].iter().all(|state| gives(&snapshots, state)), "byte {at}");
        fs::remove_dir_all(data.path().join(SPARE_REFERENCES.0)).unwrap();
        assert!(gives(&open(data.path(), 0), &states[2]), "byte {at}");
    }
}

#[test]
fn a_damaged_spare_costs_no_snapshot() {
    let states = states(ProtocolVersion::V7);
    for at in harms() {
        let data = tempfile::tempdir().unwrap();
        states[..2].iter().for_each(|state| write(&open(data.path(), 0), state));
        harm(&files(data.path(), SPARE_REFERENCES)[1], at);
        let snapshots = open(data.path(), 0);
        assert!(states[..2].iter().all(|state| gives(&snapshots, state)), "byte {at}");
        write(&snapshots, &states[2]);
        let restarted = open(data.path(), 0);
        assert!(states[1..3].iter().all(|state| gives(&restarted, state)), "byte {at}");
    }
}

/// Release 0.5.0 wrote no spare.
#[test]
fn damage_with_no_spare_sets_a_snapshot_aside_and_the_next_one_mends_it() {
    let states = states(ProtocolVersion::V7);
    for at in harms() {
        let data = tempfile::tempdir().unwrap();
        write(&open(data.path(), 0), &states[0]);
        fs::remove_dir_all(data.path().join(SPARE_REFERENCES.0)).unwrap();
        let path = &files(data.path(), RECENT_REFERENCES)[1];
        harm(path, at);
        let snapshots = open(data.path(), 0);
        let is_given = gives(&snapshots, &states[0]);
        assert_eq!(is_given, !snapshots.heights().is_empty(), "byte {at}");
        let failed = snapshots.recent.as_ref().unwrap().0.failed();
        assert_eq!(failed, (!is_given).then(|| path.clone()), "byte {at}");
        states[1..3].iter().for_each(|state| write(&snapshots, state));
        assert!(gives(&open(data.path(), 0), &states[2]), "byte {at}");
    }
}
