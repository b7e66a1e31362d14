//! The kinds of numbered files, and their names.

use std::io;
use std::path::{Path, PathBuf};

use keyturn_crypto::Hash;

use crate::durable;
use crate::frame::{Kind, Preamble};

/// A folder of files of one kind, each named by a number.
#[derive(Debug, Clone)]
pub(crate) struct Folder {
    pub dir: PathBuf,
    pub preamble: Preamble,
    name: &'static str,
}

impl Folder {
    pub fn new(root: &Path, network: Hash, (name, kind): (&'static str, Kind)) -> Self {
        Self { dir: root.join(name), preamble: Preamble::new(kind, network), name }
    }

    pub fn path(&self, number: u64) -> PathBuf {
        self.dir.join(format!("{number:012}.{}", self.name))
    }

    /// A name for an unfinished file, of which one number may have several at once.
    pub fn draft_path(&self, number: u64) -> PathBuf {
        self.dir.join(format!("{number}-{:x}.{}", rand::random::<u64>(), durable::DRAFT))
    }

    /// The numbers of its files, rising.
    pub fn numbers(&self) -> io::Result<Vec<u64>> {
        self.numbers_with(|extension| extension == self.name)
    }

    /// The numbers of the files that were set aside as damaged, rising.
    pub fn damaged_numbers(&self) -> io::Result<Vec<u64>> {
        self.numbers_with(is_damaged)
    }

    /// All that was set aside from the file of `number`.
    pub fn damaged_paths(&self, number: u64) -> io::Result<Vec<PathBuf>> {
        let files = self.files_with(is_damaged)?.into_iter();
        Ok(files.filter(|&(of, _)| of == number).map(|(_, path)| path).collect())
    }

    fn numbers_with(&self, is_wanted: impl Fn(&str) -> bool) -> io::Result<Vec<u64>> {
        Ok(self.files_with(is_wanted)?.into_iter().map(|(number, _)| number).collect())
    }

    fn files_with(&self, is_wanted: impl Fn(&str) -> bool) -> io::Result<Vec<(u64, PathBuf)>> {
        let mut files = Vec::new();
        for entry in durable::if_present(fs_err::read_dir(&self.dir))?.into_iter().flatten() {
            let name = entry?.file_name();
            let parts = name.to_str().and_then(|name| name.split_once('.'));
            let own = parts.filter(|&(_, extension)| is_wanted(extension));
            let number = own.and_then(|(number, _)| number.parse::<u64>().ok());
            files.extend(number.map(|number| (number, self.dir.join(name))));
        }
        files.sort_unstable();
        Ok(files)
    }

    /// Gives the files their names back that were set aside for a failed read, and that the disk now
    /// reads to the end. A load checks them like any other.
    pub fn take_back_readable(&self) -> io::Result<()> {
        for path in self.damaged_numbers()?.into_iter().map(|number| self.path(number)) {
            let aside = durable::unread_name(&path);
            let read = || io::copy(&mut fs_err::File::open(&aside)?, &mut io::sink());
            if !path.exists() && read().is_ok() {
                tracing::info!(path = %path.display(), "a file that was set aside can be read again");
                durable::publish(&aside, &path)?;
            }
        }
        Ok(())
    }

    /// Makes the folder, and clears it of files that a crash left unfinished.
    pub fn prepare(&self) -> io::Result<()> {
        durable::create_dir(&self.dir)?;
        for entry in fs_err::read_dir(&self.dir)? {
            let path = entry?.path();
            if path.extension().is_some_and(|extension| extension == durable::DRAFT) {
                fs_err::remove_file(path)?;
            }
        }
        Ok(())
    }
}

fn is_damaged(extension: &str) -> bool {
    extension.ends_with(durable::DAMAGED)
}

/// One file an epoch, with a frame for each height.
pub(crate) const BODIES: (&str, Kind) = ("bodies", *b"body");
pub(crate) const GUIDES: (&str, Kind) = ("guides", *b"guid");
pub(crate) const CERTIFICATES: (&str, Kind) = ("certificates", *b"cert");
/// One file a height, with a frame for each part.
pub(crate) const SNAPSHOTS: (&str, Kind) = ("snapshots", *b"snap");
/// The same for what changed since a snapshot.
pub(crate) const INCREMENTS: (&str, Kind) = ("increments", *b"incr");
/// The same for the snapshot that peers are giving. It becomes a snapshot by a new name.
pub(crate) const DOWNLOAD: (&str, Kind) = ("download", SNAPSHOTS.1);
/// One file for a span of heights, with a frame for each run of recent references.
pub(crate) const RECENT_REFERENCES: (&str, Kind) = ("recent-references", *b"rrun");
/// A second copy of those.
pub(crate) const SPARE_REFERENCES: (&str, Kind) = ("spare-references", RECENT_REFERENCES.1);
/// Files with random numbers.
pub(crate) const ACCOUNT_KEYS: (&str, Kind) = ("account-keys", *b"akey");
/// One file.
pub(crate) const HANDOVERS: (&str, Kind) = ("handovers", *b"hand");
pub(crate) const SEALED: (&str, Kind) = ("sealed", *b"seal");
pub(crate) const INDEX: (&str, Kind) = ("index", *b"indx");
/// One file for each run of the table, named by the index in the log of its first entry.
pub(crate) const REFERENCE_INDEX: (&str, Kind) = ("reference-index", *b"rfix");
