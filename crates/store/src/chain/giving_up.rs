//! Takes the blocks above a height out of a stopped node's chain, so that their heights can be decided anew.
//!
//! Nothing is deleted: each file that changes keeps its old contents in a folder beside the chain. The headers
//! go last, since they keep the node from voting. So a run that is cut short does no harm, and can be repeated.

use std::io;
use std::path::{Path, PathBuf};

use borsh::BorshSerialize;
use keyturn_chain::{Genesis, Height, encode};
use keyturn_crypto::Hash;
use keyturn_storage::{ChainReader, ChainWriter, LogSegment, ReferenceLog};

use super::ChainStore;
use super::fence::{FENCE_KEY, FENCE_NUMBER};
use super::handovers::ONLY_FILE;
use super::headers::HEADERS_BIT;
use super::sealed::{PARTS, file_epochs};
use crate::frame::is_damage;
use crate::frame_file::{FrameFile, Frames};
use crate::layout::{
    BODIES, CERTIFICATES, DOWNLOAD, Folder, GUIDES, HANDOVERS, INCREMENTS, INDEX, SEALED, SNAPSHOTS,
};
use crate::references::{References, TableSizes};
use crate::{SigningRecord, durable};

/// A start works these out again.
const DERIVED: [&str; 9] = [
    super::peer_votes::FILE,
    DOWNLOAD.0,
    GUIDES.0,
    INDEX.0,
    "bodies.cache",
    "signatures.cache",
    "synced.mark",
    "unsigned.cache",
    "witnesses.cache",
];

impl ChainStore {
    /// Makes `last` the last block, and returns the folder that has what was taken out.
    pub fn give_up_above(
        home: &Path,
        data: &Path,
        genesis: &Genesis,
        last: Height,
    ) -> io::Result<PathBuf> {
        let (store, epochs) = (Self::open_in_home(home, data, genesis)?, genesis.epochs());
        let later_anchor = store.anchor()?.filter(|it| it.header.height > last);
        let later_anchor = later_anchor.map(|_| store.0.anchor.file.path().to_owned());
        // A node that has lost all its blocks has at most its anchor to give up, and is then restored.
        let is_wiped = store.extent().headers == Height::GENESIS;
        let last =
            if is_wiped { Height::GENESIS } else { store.require_end_at(last).map(|()| last)? };
        let open = epochs.of(last.next());
        let first = epochs.first_header(open);
        let mut open_headers = None;
        if let Some(start) = store.epoch_start(open)?.filter(|_| first <= last) {
            let frame = encode(&(start, store.stored_headers(first..=last)?));
            open_headers = Some((HEADERS_BIT | last.0, frame));
        }
        let committee = store.0.handovers.number_at(last.next()).expect("the chain has no gap");
        drop(store);

        let _lock = durable::lock(data)?;
        let mut names = (1..).map(|number| data.join(format!("given-up-{number}")));
        let aside = Aside(names.find(|it| !it.exists()).expect("there is no end of names"));
        durable::create_dir(&aside.0)?;
        let folder = |kind| Folder::new(data, genesis.hash(), kind);
        // Its votes and certificates would come back when the new chain reaches their heights.
        let record = SigningRecord::path(data);
        if record.exists()
            && SigningRecord::find(data)?.recovered.records.iter().any(|it| it.height() > last)
        {
            aside.take(&record)?;
        }
        DERIVED.iter().try_for_each(|name| aside.take(&data.join(name)))?;
        aside.take_above(&folder(INCREMENTS), last.0)?;
        aside.take_above(&folder(SNAPSHOTS), last.0)?;
        aside.cut_log(data, genesis.hash(), last)?;
        let is_kept = |key| key & !HEADERS_BIT <= last.0;
        aside.cut(&folder(BODIES), open, is_kept, None)?;
        aside.cut(&folder(CERTIFICATES), open, is_kept, open_headers)?;
        aside.cut(&folder(SEALED), open / file_epochs(epochs), |key| key / PARTS < open, None)?;
        let is_kept = |key| key <= committee.into() || key == FENCE_KEY;
        aside.cut(&folder(HANDOVERS), ONLY_FILE, is_kept, None)?;
        if let Some(anchor) = later_anchor {
            // The home may be on another disk.
            durable::replace(&aside.name_for(&anchor), &fs_err::read(&anchor)?)?;
            fs_err::remove_file(&anchor).and_then(|()| durable::sync_name(&anchor))?;
        }
        Ok(aside.0)
    }

    /// A chain can end only at a block that has its own certificate, and whose state the node can reach.
    fn require_end_at(&self, last: Height) -> io::Result<()> {
        let refusal = |cause| Err(io::Error::new(io::ErrorKind::InvalidInput, cause));
        if self.gap().is_some() {
            return refusal("the node has yet to check its past, so empty its data/".to_owned());
        }
        let (bodies, snapshots) = (self.stock().bodies, self.snapshots());
        let can_end_at = |height: &Height| {
            let base = snapshots.iter().filter(|it| *it <= height).max();
            base.is_some_and(|it| bodies.gaps(&(it.next().0..height.next().0)).next().is_none())
                && (*height == Height::GENESIS || matches!(self.certificate(*height), Ok(Some(_))))
        };
        match (0..=last.min(self.extent().headers).0).rev().map(Height).find(can_end_at) {
            Some(highest) if highest == last => Ok(()),
            Some(highest) => refusal(format!(
                "the node lacks the state or the certificate of block {last}. The highest block \
                 below it at which its chain can end is {highest}"
            )),
            None => refusal(format!("the node has no state at or below block {last}")),
        }
    }
}

/// A frame's payload as it is stored.
struct Payload(Vec<u8>);

impl BorshSerialize for Payload {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&self.0)
    }
}

/// The folder for what is taken out.
struct Aside(PathBuf);

impl Aside {
    fn name_for(&self, path: &Path) -> PathBuf {
        self.0.join(path.file_name().expect("a stored file has a name"))
    }

    fn take(&self, path: &Path) -> io::Result<()> {
        let moved = durable::if_present(durable::publish(path, &self.name_for(path)))?;
        moved.map_or(Ok(()), |()| durable::sync_name(path))
    }

    fn take_above(&self, folder: &Folder, number: u64) -> io::Result<()> {
        // A start takes back such files if they are whole.
        for later in folder.damaged_numbers()?.into_iter().filter(|it| *it > number) {
            folder.damaged_paths(later)?.iter().try_for_each(|path| self.take(path))?;
        }
        let numbers = folder.numbers()?.into_iter().rev();
        numbers
            .filter(|it| *it > number && *it != FENCE_NUMBER)
            .try_for_each(|it| self.take(&folder.path(it)))
    }

    /// Ends `folder` with the file of `number`, and leaves only some of that one's frames, and one `added`.
    fn cut(
        &self,
        folder: &Folder,
        number: u64,
        is_kept: impl Fn(u64) -> bool,
        added: Option<(u64, Vec<u8>)>,
    ) -> io::Result<()> {
        self.take_above(folder, number)?;
        let (path, draft) = (folder.path(number), folder.draft_path(number));
        let old = FrameFile::open_with(&path, folder.preamble, false, Frames::Independent);
        let Some(old) = durable::if_present(old)? else { return Ok(()) };
        let mut new = FrameFile::open(&draft, folder.preamble, true)?;
        for key in old.keys().into_iter().filter(|key| is_kept(*key)) {
            match old.place(key).expect("it is among the keys").bytes() {
                Err(error) if is_damage(&error) => {}
                bytes => new.append(key, &Payload(bytes?))?,
            }
        }
        added.into_iter().try_for_each(|(key, bytes)| new.append(key, &Payload(bytes)))?;
        new.sync()?;
        fs_err::hard_link(&path, self.name_for(&path))?;
        durable::sync_name(&self.name_for(&path))?;
        durable::publish(&draft, &path)
    }

    /// The log of references cannot be shortened, so its entries up to block `last` are copied.
    fn cut_log(&self, data: &Path, network: Hash, last: Height) -> io::Result<()> {
        let old = References::open(data, network, TableSizes::default())?;
        let size = old.size();
        if size == 0 || old.entries(size - 1..size)?[0].height <= last {
            return Ok(());
        }
        let draft = self.0.join(durable::DRAFT);
        let new = References::open(&draft, network, TableSizes::default())?;
        for segment in 0..size.div_ceil(LogSegment::ENTRIES) {
            let mut entries = old.entries(LogSegment::indexes(segment, size))?;
            entries.retain(|entry| entry.height <= last);
            new.append(new.size(), &entries)?;
            new.maintain()?;
        }
        new.sync()?;
        for name in ["reference-index", "references"] {
            self.take(&data.join(name))?;
        }
        durable::publish(&draft.join("references"), &data.join("references"))?;
        fs_err::remove_dir_all(draft)
    }
}
