//! This machine's notes of when files were begun. Once the rows of a file's first run are edited, the
//! chain no longer ties that run to the file (journal/bugs/first-run-was-forgotten.md).
//!
//! A note is an empty file, named by a row's reference and a height at which its file was being paid.
//! A place is one that is named by a height and the account's running hash there.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io;
use std::path::PathBuf;

use itertools::Itertools;
use keyturn_chain::{AccountId, Height, Reference};
use keyturn_client::Light;
use keyturn_crypto::Hash;
use keyturn_files::files;

/// A run notes this many of its rows. One that is left as it was is enough.
const NOTED_ROWS: usize = 8;
const KEPT_PLACES: usize = 256;

pub(crate) struct Begun(PathBuf);

impl Begun {
    /// `None` if this machine keeps no state.
    pub fn of(light: &Light, sender: AccountId) -> Option<Self> {
        Some(Self(light.state_dir("begun")?.join(sender.to_string())))
    }

    /// The lowest height that is noted for any of `rows`.
    pub fn height(&self, rows: impl Iterator<Item = Reference>) -> Option<Height> {
        let note = |entry: fs::DirEntry| {
            let name = entry.file_name();
            let (row, height) = name.to_str()?.split_once('-')?;
            Some((row.parse::<Reference>().ok()?, Height(height.parse().ok()?)))
        };
        let notes = Vec::from_iter(fs::read_dir(&self.0).ok()?.flatten().filter_map(note));
        let rows = HashSet::<Reference>::from_iter(rows);
        notes.into_iter().filter(|(row, _)| rows.contains(row)).map(|(_, height)| height).min()
    }

    /// Notes that the `open` rows are of a file that may have outcomes from `first` on.
    pub fn note(&self, open: &[Reference], first: Height) -> io::Result<()> {
        files::create_directory(&self.0, 0o700)?;
        self.paths(open, first).try_for_each(|path| File::create(path).map(drop))?;
        File::open(&self.0)?.sync_all()
    }

    /// Takes such a note back.
    pub fn forget(&self, open: &[Reference], first: Height) {
        self.paths(open, first).for_each(|path| drop(fs::remove_file(path)));
    }

    /// The places from which a node can go on though it has pruned the account's earlier entries, oldest first.
    pub fn places(&self) -> Vec<(Height, Hash)> {
        let place = |entry: fs::DirEntry| {
            let name = entry.file_name();
            let (height, hash) = name.to_str()?.strip_prefix("after-")?.split_once('-')?;
            Some((Height(height.parse().ok()?), hash.parse().ok()?))
        };
        let entries = fs::read_dir(&self.0).into_iter().flatten().flatten();
        entries.filter_map(place).sorted_by_key(|it| it.0).collect()
    }

    /// Notes the account's verified `hash` after the block at `height`.
    pub fn note_place(&self, height: Height, hash: Hash) -> io::Result<()> {
        let path =
            |(height, hash): (Height, Hash)| self.0.join(format!("after-{}-{hash}", height.0));
        files::create_directory(&self.0, 0o700)?;
        File::create(path((height, hash)))?;
        self.places()
            .into_iter()
            .rev()
            .skip(KEPT_PLACES)
            .try_for_each(|it| fs::remove_file(path(it)))
    }

    fn paths(&self, open: &[Reference], first: Height) -> impl Iterator<Item = PathBuf> {
        let rows = open.iter().rev().step_by(open.len().div_ceil(NOTED_ROWS).max(1));
        rows.map(move |row| self.0.join(format!("{row}-{}", first.0)))
    }
}
