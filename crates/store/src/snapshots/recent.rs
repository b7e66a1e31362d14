//! The recent references that snapshots share (journal/recent-references.md).
//!
//! Under load, a window of references is most of a snapshot, and two snapshots have nearly the same. So
//! each run of them is written once, and a part of a snapshot or an increment that would hold runs has
//! [`MARK`] and their digests.
//! Every read gets the part as it would have been.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use borsh::BorshDeserialize;
use keyturn_chain::{Height, LogKey, Place, decode, encode};
use keyturn_crypto::ProtocolVersion;
use keyturn_storage::{HeldRuns, Manifest, RunDigest};
use parking_lot::Mutex;

use crate::file_set::FileSet;
use crate::frame::{damaged, is_damage};
use crate::frame_file::Frames;
use crate::layout::Folder;

/// No other part starts with this.
const MARK: [u8; 8] = [0xfe; 8];
const BLOCKS_A_FILE: u64 = 64;
/// A shorter window costs little, and stays in each snapshot, where one damaged byte cannot cost two.
const LEAST_SHARED_BYTES: usize = 64 << 20;

#[derive(Debug)]
pub(crate) struct Recent {
    files: FileSet,
    window_blocks: u64,
    least_shared_bytes: usize,
    /// The runs that this process has written or read, by their keys.
    intact: Mutex<BTreeMap<u64, RunDigest>>,
    /// The number of the first file that the last pruning has left.
    pruned_below: Mutex<u64>,
}

/// The numbers of a run's file and frame. No block has 2^24 transfers.
fn address(&RunDigest { first: Place { height, position }, .. }: &RunDigest) -> (u64, u64) {
    (height.0 / BLOCKS_A_FILE, height.0 << 24 | u64::from(position))
}

impl Recent {
    pub fn open(folder: Folder, window_blocks: u64) -> Self {
        let (files, least_shared_bytes) =
            (FileSet::unprepared(folder, Frames::Independent), LEAST_SHARED_BYTES);
        let (intact, pruned_below) = Default::default();
        Self { files, window_blocks, least_shared_bytes, intact, pruned_below }
    }

    pub(super) fn held(&self) -> HeldRuns {
        self.intact.lock().values().copied().collect()
    }

    /// Has the next snapshot compare each run with its frame, and so mend what is damaged.
    pub(super) fn doubt_all(&self) {
        self.intact.lock().clear();
    }

    /// A stored part, with the runs that it names.
    pub(super) fn expand(&self, part: Vec<u8>) -> io::Result<Vec<u8>> {
        let Some(names) = part.strip_prefix(&MARK) else { return Ok(part) };
        let runs: Vec<RunDigest> =
            decode(names).map_err(|it| damaged(&self.files.folder.dir, it))?;
        let mut part = encode(&(runs.len() as u32));
        for run in runs {
            let (number, key) = address(&run);
            part.extend(run.count.to_le_bytes());
            let frame = self.files.require(number, key)?.bytes()?;
            part.extend_from_slice(frame.get(size_of::<u32>()..).unwrap_or_default());
            self.intact.lock().insert(key, run);
        }
        Ok(part)
    }

    fn put(&self, run: &RunDigest, references: &[u8]) -> io::Result<()> {
        let (number, key) = address(run);
        match self.files.append(number, key, references) {
            Err(error) if is_damage(&error) => {
                tracing::warn!(%error, "replacing a damaged file of recent references");
                self.doubt_all();
                self.files.remove(number)?;
                self.files.append(number, key, references)?;
            }
            appended => appended?,
        }
        self.intact.lock().insert(key, *run);
        Ok(())
    }

    /// Removes the files that no snapshot from the height `oldest` on needs.
    pub(super) fn prune_for(&self, oldest: Height) {
        let (first, mut pruned_below) =
            (oldest.back(self.window_blocks).0 / BLOCKS_A_FILE, self.pruned_below.lock());
        if first <= *pruned_below {
            return;
        }
        self.intact.lock().retain(|_, run| address(run).0 >= first);
        let remove = |all: Vec<u64>| {
            all.into_iter().filter(|it| *it < first).try_for_each(|it| self.files.remove(it))
        };
        // Listing takes a file descriptor, and a shortage of those must not stop the node.
        match self.files.folder.numbers().and_then(remove) {
            Ok(()) => *pruned_below = first,
            Err(error) => tracing::warn!(%error, "cannot prune recent references"),
        }
    }
}

/// Takes the runs out of the parts of one snapshot that is being written.
#[derive(Debug)]
pub(super) struct Sharing {
    recent: Arc<Recent>,
    /// The index of the part that is the manifest.
    manifest_at: u32,
    /// By the index of their part.
    runs: BTreeMap<u32, Vec<RunDigest>>,
    is_worth_it: bool,
    named: Vec<RunDigest>,
}

impl Sharing {
    pub fn new((recent, manifest_at): (Arc<Recent>, u32)) -> Self {
        Self { recent, manifest_at, runs: BTreeMap::new(), is_worth_it: false, named: Vec::new() }
    }

    /// What is stored in the place of a `part`, unless that is stored as it is.
    pub fn take(&mut self, index: u32, mut part: &[u8]) -> io::Result<Option<Vec<u8>>> {
        if index == self.manifest_at
            && let Ok(manifest) = decode::<Manifest>(part)
        {
            self.runs =
                manifest.runs_by_part().map(|(at, runs)| (index + at, runs.to_vec())).collect();
            let count: usize = self.runs.values().flatten().map(|run| run.count as usize).sum();
            // Up to version 6 a node may go back to release 0.4, which reads only whole snapshots.
            self.is_worth_it = manifest.version() > ProtocolVersion::V6
                && count * size_of::<LogKey>() >= self.recent.least_shared_bytes;
        }
        let Some(runs) = self.runs.remove(&index) else { return Ok(None) };
        let lists = (0..u32::deserialize(&mut part)?).map(|_| {
            let bytes = u32::deserialize(&mut part)? as usize * size_of::<LogKey>();
            part.split_off(..bytes).ok_or(io::ErrorKind::UnexpectedEof.into())
        });
        let lists = lists.collect::<io::Result<Vec<_>>>()?;
        // An increment has only the runs after its base.
        let runs = &runs[runs.len().saturating_sub(lists.len())..];
        if !self.is_worth_it && !lists.iter().any(|list| list.is_empty()) {
            return Ok(None);
        }
        if self.named.is_empty() {
            self.recent.files.folder.prepare()?;
        }
        for (run, list) in runs.iter().zip(lists).filter(|(_, list)| !list.is_empty()) {
            self.recent.put(run, list)?;
        }
        self.named.extend(runs);
        Ok(Some(encode(&(MARK, runs))))
    }

    /// Makes the runs durable, and says whether all that the parts name are there.
    pub fn sync(&self) -> io::Result<bool> {
        // With the lock, a download and a draft that end together each wait for the other's files.
        let intact = self.recent.intact.lock();
        self.recent.files.sync()?;
        Ok(self.named.iter().all(|run| intact.get(&address(run).1) == Some(run)))
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::path::Path;

    use keyturn_chain::{
        AccountId, Action, Amount, Founder, Genesis, Order, Reference, Round, ValidatorId, Weight,
    };
    use keyturn_crypto::{Hash, Scheme, SecretKey, Signer};
    use keyturn_ledger::{Batch, Bundle, State, allocation};
    use keyturn_storage::SnapshotDraft;

    use super::*;
    use crate::layout::{DOWNLOAD, INCREMENTS, RECENT_REFERENCES, SNAPSHOTS};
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
            let bundle =
                Bundle { controls: Vec::new(), transfers: (0..PAYMENTS).map(pay).collect() };
            let batch = Arc::new(Batch::new(ValidatorId(0), Height(height), bundle));
            state.apply(state.execute_trusting(Round(0), height, Hash::default(), &[batch.into()]));
            (height >= 100 && height.is_multiple_of(10)).then(|| state.clone())
        };
        (1..=300).filter_map(grow).collect()
    }

    fn open(data: &Path, least_shared_bytes: usize) -> Arc<Snapshots> {
        let folder = |kind| Folder::new(data, Hash([7; 32]), kind);
        let recent =
            Recent { least_shared_bytes, ..Recent::open(folder(RECENT_REFERENCES), WINDOW_BLOCKS) };
        Snapshots::open(folder(SNAPSHOTS), Height(300), None)
            .unwrap()
            .sharing(recent.into(), 0)
            .into()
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
        let download =
            || Download::open(Folder::new(data.path(), Hash([7; 32]), DOWNLOAD)).unwrap();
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
    fn a_short_window_and_a_chain_that_release_0_4_can_follow_keep_whole_snapshots() {
        for (version, least) in
            [(ProtocolVersion::V6, 0), (ProtocolVersion::V7, LEAST_SHARED_BYTES)]
        {
            let (data, state) = (tempfile::tempdir().unwrap(), &states(version)[0]);
            write(&open(data.path(), least), state);
            let folder = Folder::new(data.path(), Hash([7; 32]), SNAPSHOTS);
            assert!(gives(&Snapshots::open(folder, Height(300), None).unwrap(), state));
            assert!(!data.path().join(RECENT_REFERENCES.0).exists());
        }
    }

    #[test]
    fn damage_sets_a_snapshot_aside_and_the_next_one_mends_it() {
        let states = states(ProtocolVersion::V7);
        for at in (0..400).step_by(9).chain([5000, usize::MAX - 1, usize::MAX]) {
            let data = tempfile::tempdir().unwrap();
            write(&open(data.path(), 0), &states[0]);
            let path = &files(data.path(), RECENT_REFERENCES)[1];
            let mut bytes = fs::read(path).unwrap();
            match at {
                usize::MAX => fs::remove_file(path).unwrap(),
                at if at > bytes.len() => fs::write(path, &bytes[..bytes.len() / 2]).unwrap(),
                at => {
                    bytes[at] ^= 1;
                    fs::write(path, bytes).unwrap();
                }
            }
            let snapshots = open(data.path(), 0);
            assert_eq!(gives(&snapshots, &states[0]), !snapshots.heights().is_empty(), "byte {at}");
            states[1..3].iter().for_each(|state| write(&snapshots, state));
            assert!(gives(&open(data.path(), 0), &states[2]), "byte {at}");
        }
    }
}
