//! The mark beside a signing record, which names the last frame that was synced.
//!
//! Every write of the record gets a new mark in a new file, and the mark names that file. A backup that is
//! written over both files in place so leaves a mark that names an earlier file. On most mounts only a record's
//! first mark is synced. So a power cut can leave an earlier one in its own file, or an empty one, but it
//! cannot leave none.

use std::io::{self, Write};
use std::path::{Path, PathBuf};

use fs_err::{File, OpenOptions};
use keyturn_crypto::Hash;
use rustix::fs::{major, minor, stat};

use crate::durable;
use crate::frame::{Head, Preamble};
use crate::label::FileId;

/// The mark of the record whose preamble has this `owner`, which tells it from those of other starts.
#[derive(Debug)]
pub(super) struct Mark {
    path: PathBuf,
    owner: Hash,
    /// Whether a draft must be synced, lest a power cut show the earlier mark that its block held.
    syncs_drafts: bool,
}

/// What a mark shows of its record.
#[derive(Debug, Default)]
pub(super) struct Marked {
    /// The number of a frame that was synced.
    pub synced: u64,
    pub is_copy: bool,
}

fn preamble() -> Preamble {
    Preamble::new(*b"sigm", Hash::default())
}

/// Whether `data` is on ext4 with `data=writeback`, which can make a file's blocks durable before its data.
/// The list of mounts would miss an option that is the file system's own default.
fn may_show_old_blocks(data: &Path) -> bool {
    let options = || {
        let device = stat(data).ok()?.st_dev;
        let place = format!("/sys/dev/block/{}:{}", major(device), minor(device));
        let list = Path::new("/proc/fs/ext4").join(fs_err::read_link(place).ok()?.file_name()?);
        fs_err::read_to_string(list.join("options")).ok()
    };
    options().is_some_and(|all| all.lines().any(|option| option == "data=writeback"))
}

impl Mark {
    pub fn new(data: &Path, owner: Hash) -> Self {
        Self { path: Self::path(data), owner, syncs_drafts: may_show_old_blocks(data) }
    }

    pub fn path(data: &Path) -> PathBuf {
        data.join("signing.mark")
    }

    /// `None` if there is no mark. One that is damaged shows nothing.
    pub fn read(&self) -> io::Result<Option<Marked>> {
        let Some(bytes) = durable::if_present(fs_err::read(&self.path))? else { return Ok(None) };
        if !preamble().starts(&self.path, &bytes)? {
            return Ok(Some(Marked::default()));
        }
        let mut rest = &bytes[Preamble::BYTES..];
        let mut next = || {
            let (_, payload) = preamble().framing().split(rest)?;
            rest = &rest[Head::BYTES + payload.len()..];
            Some(payload)
        };
        let Some(Ok((owner, synced))) = next().map(borsh::from_slice::<(Hash, u64)>) else {
            return Ok(Some(Marked::default()));
        };
        // Releases up to 0.4.0 write only the first frame, and leave the second as they find it.
        let is_copy = match next().map(borsh::from_slice::<(Hash, Option<FileId>)>) {
            Some(Ok((of, made_as))) if of == owner => FileId::is_another(made_as, &self.path)?,
            _ => false,
        };
        Ok(Some(Marked { synced: if owner == self.owner { synced } else { 0 }, is_copy }))
    }

    pub fn sync(&self) -> io::Result<()> {
        File::open(&self.path)?.sync_data().and_then(|()| durable::sync_name(&self.path))
    }

    pub fn write(&self, synced: u64) -> io::Result<()> {
        let draft = self.path.with_added_extension(durable::DRAFT);
        let filled = File::create(&draft).and_then(|file| self.fill(&file, synced));
        filled.and_then(|()| fs_err::rename(&draft, &self.path)).or_else(|error| {
            // A signer goes on signing on a full disk, which has no room for a new file.
            durable::discard(&draft);
            let old = OpenOptions::new().write(true).open(&self.path);
            old.and_then(|file| self.fill(&file, synced)).map_err(|_| error)
        })
    }

    fn fill(&self, mut file: &File, synced: u64) -> io::Result<()> {
        let (mut bytes, framing) = (preamble().to_bytes(), preamble().framing());
        framing.push(&mut bytes, 0, &(self.owner, synced))?;
        framing.push(&mut bytes, 1, &(self.owner, FileId::of(file.path())?))?;
        file.write_all(&bytes)?;
        if self.syncs_drafts { file.sync_data() } else { Ok(()) }
    }
}
