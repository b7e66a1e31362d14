//! The signing record.
//!
//! It is one file whose room is used again and again, so that a sync has no metadata to write.
//! Each append is one numbered frame, at the first page boundary where it covers no frame that is
//! still needed, and it names the oldest frame that is. A start looks at every page boundary, takes
//! the highest intact number, and requires all frames back to the one that it names. So a torn
//! write costs only itself, stale frames are ignored, and any other damage is noticed.
//!
//! Damage to the last frame looks like a torn write. So a [`Mark`] beside the record names the last
//! frame that was synced, and a record that ends before that one is lost.
//!
//! A backup that was put back looks whole too. So each start makes a new file, whose first page names
//! that very file, and a record that names another is lost. The mark does the same between two starts.
//!
//! The first page also has the seat ids of that start, after the label. Release 0.3 ignores them, and
//! writes a file with none, which then rightly speaks for no id.
//!
//! A running validator keeps the batches of its blocks in [`BatchFiles`]. Its record is then of a kind that
//! earlier releases refuse, since they would not find those. Whatever reads it gets the batches too, so the
//! next file that is made from it holds them itself.

mod batches;
mod mark;
mod moving;

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use fs_err::os::unix::fs::FileExt;
use fs_err::{File, OpenOptions};
use keyturn_chain::{Height, SeatId};
use keyturn_crypto::Hash;
use keyturn_storage::{Log, Record, Recovered};
use keyturn_verdict::{SeatIds, Warrant};

pub use self::batches::BatchFiles;
use self::mark::Mark;
use crate::durable;
use crate::frame::{Framing, Head, Kind, Preamble};
use crate::label::{FileId, Label};
use crate::opening::{Found, Keeper};
use crate::staging::Stage;

/// Where a record's batches are.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Batches {
    Within,
    Apart,
}

impl Batches {
    const KIND_WITHIN: Kind = *b"sign";

    fn preamble(self, owner: Hash) -> Preamble {
        match self {
            Self::Within => Preamble::new(Self::KIND_WITHIN, owner),
            Self::Apart => Preamble::new(*b"sigb", owner).of_version(2),
        }
    }

    fn are_apart_from(preamble: &Preamble) -> bool {
        *preamble == Self::Apart.preamble(preamble.owner)
    }
}

/// Reads the start of a record of either kind, as [`Preamble::parse`] does.
fn parse_preamble(path: &Path, bytes: &[u8]) -> io::Result<Option<Preamble>> {
    match Preamble::intact(bytes).filter(Batches::are_apart_from) {
        None => Preamble::parse(path, Batches::KIND_WITHIN, bytes),
        apart => Ok(apart),
    }
}

/// Set to 1, it lets a record be kept where a copy of it could pass for the original. It is no setting,
/// since earlier releases refuse those that they do not know.
const TRUST_VARIABLE: &str = "KEYTURN_TRUST_FILE_SYSTEM";

/// No two frames share a page, since a power cut may spoil all of a page that is being written.
const PAGE_BYTES: usize = 4096;
/// Below this, a second sync costs more than a copy of the frame in the system's cache.
const MIN_STAGED_BYTES: usize = 2 << 20;

#[derive(BorshSerialize, BorshDeserialize)]
struct RecordFrame<R> {
    oldest_needed: u64,
    lost: bool,
    records: R,
}

/// What has become of the ids since the start. Writing the first page again could tear it, so once there
/// is something to note, this ends every frame.
#[derive(Debug, Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct IdNotes {
    last_use: Option<Warrant>,
    has_forgotten_earlier: bool,
    has_offered: bool,
    last_named: Option<SeatId>,
}

impl IdNotes {
    fn apply_to(self, mut ids: SeatIds) -> SeatIds {
        if let Some(warrant) = self.last_use {
            ids.note_use(warrant);
        }
        if self.has_offered {
            ids.note_offer(self.last_named);
        }
        if self.has_forgotten_earlier {
            ids.forget_earlier();
        }
        ids
    }
}

/// A frame that the last durable one still needs.
#[derive(Debug)]
struct NeededFrame {
    number: u64,
    place: Range<u64>,
    newest: Option<Height>,
}

impl NeededFrame {
    fn new(number: u64, start: u64, bytes: u64, records: &[Record]) -> Self {
        let place = start..start + bytes.next_multiple_of(PAGE_BYTES as u64);
        Self { number, place, newest: records.iter().map(Record::height).max() }
    }
}

/// What a validator has signed, and what its signatures rest on.
#[derive(Debug)]
pub struct SigningRecord {
    file: Arc<File>,
    preamble: Preamble,
    held: VecDeque<NeededFrame>,
    next_number: u64,
    lost: bool,
    /// `None` if it stores no ids.
    id_notes: Option<IdNotes>,
    discard_below: Height,
    buffer: Vec<u8>,
    /// A draft has none.
    mark: Option<Mark>,
    /// Its data directory, while it waits for its first block to become of the kind whose batches are apart.
    turns_in: Option<PathBuf>,
}

/// What follows the preamble.
type Labelled = (Label, Option<FileId>);

impl SigningRecord {
    /// The record's file in the data directory `data`.
    pub fn path(data: &Path) -> PathBuf {
        data.join("signing.record")
    }

    /// Whether the file starts as a record does. Later frames take the place of damaged ones, but
    /// nothing writes the preamble again. It may be asked while the record is being written.
    pub fn has_preamble(data: &Path) -> io::Result<bool> {
        let path = Self::path(data);
        Ok(parse_preamble(&path, &Preamble::bytes_of(&path)?)?.is_some())
    }

    /// Writes the first, empty record of a validator that has never signed.
    pub fn init(data: &Path) -> io::Result<()> {
        Self::init_as(data, &Label::default())
    }

    /// Writes an empty record, unless there is one.
    pub fn init_as(data: &Path, label: &Label) -> io::Result<()> {
        let path = Self::path(data);
        if path.exists() {
            let cause = format!("{} exists already", path.display());
            return Err(io::Error::new(io::ErrorKind::AlreadyExists, cause));
        }
        Self::create(data, &Recovered::default(), label).map(drop)
    }

    /// Has the record say that `keys`, which were made just now, have never signed. One that holds
    /// votes is left as it is. So is an earlier release's, whose node would go on writing to the old file.
    /// `signer` stands for the one that made them. Keys that the record still vouches for stay in it.
    pub fn init_for(data: &Path, keys: Vec<Hash>, signer: Option<Hash>) -> io::Result<()> {
        if keys.is_empty() {
            return Ok(());
        }
        let (found, spoilt) = Self::read(data)?;
        if found.recovered.votes().next().is_some() || (found.label.is_none() && spoilt.is_none()) {
            return Ok(());
        }
        let vouches = |it: &Label| !found.is_copy && !found.recovered.lost && it.signer == signer;
        let earlier = found.label.filter(vouches).unwrap_or_default().fresh_keys;
        let label = Label { fresh_keys: [earlier, keys].concat(), signer, ..Label::default() };
        Self::create(data, &Recovered::default(), &label).map(drop)
    }

    /// Has a stopped node's record name the `signer` that has got its keys, unless it names one
    /// already. Through that signer, other nodes can then sign what this record lacks.
    pub fn hand_to(data: &Path, signer: Hash) -> io::Result<()> {
        match Self::read(data)?.0 {
            Found {
                recovered,
                label: Some(label @ Label { signer: None, .. }),
                is_copy: false,
            } => Self::create(data, &recovered, &Label { signer: Some(signer), ..label }).map(drop),
            _ => Ok(()),
        }
    }

    /// Opens a node's record, as [`Found::open_for_node`] says. This start's id is then on disk.
    pub fn open(data: &Path, keeper: Keeper) -> io::Result<(Self, Recovered)> {
        let opened = Self::open_as(data, keeper, Batches::Within)?;
        BatchFiles::remove(data).map(|()| opened)
    }

    /// As [`Self::open`], for a validator that writes its batches apart until it [closes](Self::close) the record.
    pub fn open_with_batch_files(
        data: &Path,
        keeper: Keeper,
    ) -> io::Result<(Self, Recovered, BatchFiles)> {
        let (record, recovered) = Self::open_as(data, keeper, Batches::Apart)?;
        Ok((record, recovered, BatchFiles::open(data)?))
    }

    /// The same, but the record stays of the kind that earlier releases read until it gets a block to vote
    /// on. So a validator that cannot vote under its chain's protocol version can go back even after a crash.
    pub fn open_for_old_chain(
        data: &Path,
        keeper: Keeper,
    ) -> io::Result<(Self, Recovered, BatchFiles)> {
        let (record, recovered) = Self::open_as(data, keeper, Batches::Within)?;
        Ok((Self { turns_in: Some(data.to_owned()), ..record }, recovered, BatchFiles::open(data)?))
    }

    /// Whether another file has taken the place of the one that it writes to.
    pub fn is_replaced(&self, data: &Path) -> bool {
        let inodes = Self::path(data).metadata().and_then(|it| Ok([it, self.file.metadata()?]));
        inodes.is_ok_and(|[named, own]| named.ino() != own.ino())
    }

    fn set_batches_apart(&mut self, data: &Path) -> io::Result<()> {
        // This writes what it has only noted.
        self.append_and_sync(&[])?;
        match Self::read(data)?.0 {
            Found { recovered, label: Some(label), is_copy: false } if !self.is_replaced(data) => {
                let turned = Self::create_as(data, &recovered, &label, Batches::Apart)?;
                *self = Self { discard_below: self.discard_below, ..turned };
                Ok(())
            }
            _ => Err(io::Error::other(format!("{} was changed", Self::path(data).display()))),
        }
    }

    /// Leaves a record that holds its batches itself, from which earlier releases can go on too. Nothing
    /// may be appended afterwards. It leaves alone a file that is no longer the one that it wrote.
    pub fn close(&self, data: &Path) -> io::Result<()> {
        let is_own = Preamble::bytes_of(&Self::path(data))? == self.preamble.to_bytes();
        if is_own
            && Batches::are_apart_from(&self.preamble)
            && let Found { recovered, label: Some(label), is_copy: false } = Self::read(data)?.0
        {
            Self::create(data, &recovered, &label)?;
            BatchFiles::remove(data)?;
        }
        Ok(())
    }

    fn open_as(data: &Path, keeper: Keeper, batches: Batches) -> io::Result<(Self, Recovered)> {
        let path = Self::path(data);
        let needs_none = keeper.validator.is_none() && !path.exists();
        if keeper.validator.is_some() && keeper.signer.is_none() {
            Self::require_telling_disk(data)?;
        }
        let mut found = if needs_none { Self::read(data)?.0 } else { Self::find(data)? };
        // The signer's guard vouches for such a node, so it loses little with its own record.
        found.is_copy |= keeper.signer.is_some() && !Self::is_on_telling_disk(data)?;
        let (recovered, label) = found.open_for_node(keeper, rand::random(), &path)?;
        // The last frame may be only in the kernel's cache, and after a failed sync Linux no longer
        // means to write it. Writing it again in place could tear one that is durable already.
        Ok((Self::create_as(data, &recovered, &label, batches)?, recovered))
    }

    /// Fails if a backup that was copied into `data` could pass for the record itself.
    pub fn require_telling_disk(data: &Path) -> io::Result<()> {
        if Self::is_on_telling_disk(data)? {
            return Ok(());
        }
        Err(io::Error::other(format!(
            "{} is on a file system that cannot tell a file from its copy, so a restored backup \
             could vote twice. Use ext4, XFS, Btrfs, F2FS or ZFS with birth times. Or, if no copy \
             of it will ever be started, set {TRUST_VARIABLE}=1",
            data.display()
        )))
    }

    fn is_on_telling_disk(data: &Path) -> io::Result<bool> {
        if std::env::var_os(TRUST_VARIABLE).is_some_and(|it| it == "1") {
            return Ok(true);
        }
        // Only a new file shows it, since a tool that builds disk images may leave out birth times.
        let draft = Self::path(data).with_extension(durable::DRAFT);
        durable::create_dir(data)?;
        let id = File::create(&draft).and_then(|_| FileId::of(&draft));
        durable::discard(&draft);
        Ok(id?.is_some_and(FileId::is_unique))
    }

    /// Reads the record, and keeps a copy of it if it is damaged. Follow it with [`Self::create`].
    pub fn find(data: &Path) -> io::Result<Found> {
        let (path, (found, spoilt)) = (Self::path(data), Self::read(data)?);
        if let Some(bytes) = spoilt {
            tracing::warn!(path = %path.display(), "the signing record is missing or damaged");
            if !bytes.is_empty() {
                durable::replace(&durable::damaged_name(&path), &bytes)?;
            }
        }
        Ok(found)
    }

    /// Also gives the file's bytes, unless it is whole.
    fn read(data: &Path) -> io::Result<(Found, Option<Vec<u8>>)> {
        let path = Self::path(data);
        let bytes = durable::if_present(fs_err::read(&path))?.unwrap_or_default();
        let preamble = parse_preamble(&path, &bytes)?;
        let scan = preamble.map(|preamble| Scan::of(preamble.framing(), &bytes));
        let Scan { mut recovered, whole, last, id_notes } = scan.unwrap_or_default();
        if preamble.as_ref().is_some_and(Batches::are_apart_from) {
            BatchFiles::complete(data, &mut recovered)?;
        }
        let marked = preamble.map(|it| Mark::new(data, it.owner).read()).transpose()?;
        let (has_mark, marked) = marked.flatten().map(|it| (true, it)).unwrap_or_default();
        let Some(preamble) = preamble.filter(|_| whole && last >= marked.synced) else {
            recovered.lost = true;
            return Ok((Found { recovered, label: None, is_copy: false }, Some(bytes)));
        };
        let place = &bytes[Preamble::BYTES..PAGE_BYTES];
        let frame = preamble.framing().split(place);
        let (label, is_copy) =
            match frame.map(|(_, payload)| borsh::from_slice::<Labelled>(payload)) {
                Some(Ok((label, made_as))) => (Some(label), FileId::is_another(made_as, &path)?),
                // Earlier releases left this place blank. A spoilt label may have named another file.
                _ => (None, place[..Head::BYTES].iter().any(|byte| *byte != 0)),
            };
        let rest = frame.map(|(_, payload)| &place[Head::BYTES + payload.len()..]);
        let ids = rest.and_then(|rest| borsh::from_slice(preamble.framing().split(rest)?.1).ok());
        recovered.ids = ids.map(|ids| id_notes.apply_to(ids));
        // Every release that writes a label writes a mark too.
        let is_put_back = marked.is_copy || (label.is_some() && !has_mark);
        if is_put_back && !is_copy {
            tracing::warn!("{} is missing or a copy", Mark::path(data).display());
        }
        Ok((Found { recovered, label, is_copy: is_copy || is_put_back }, None))
    }

    fn empty(file: File, preamble: Preamble) -> Self {
        let (held, buffer) = (VecDeque::new(), Vec::new());
        let discard_below = Height(0);
        Self {
            file: Arc::new(file),
            preamble,
            held,
            next_number: 0,
            lost: false,
            id_notes: None,
            discard_below,
            buffer,
            mark: None,
            turns_in: None,
        }
    }

    /// Puts a new file in place of the record, at once.
    pub fn create(data: &Path, contents: &Recovered, label: &Label) -> io::Result<Self> {
        Self::create_as(data, contents, label, Batches::Within)
    }

    fn create_as(
        data: &Path,
        contents: &Recovered,
        label: &Label,
        batches: Batches,
    ) -> io::Result<Self> {
        durable::create_dir(data)?;
        let path = Self::path(data);
        let draft = path.with_extension(durable::DRAFT);
        // Batches hold bytes that strangers chose. Checksums that start from a secret keep those
        // from passing as a frame.
        let preamble = batches.preamble(Hash(rand::random()));
        let mut record = Self::empty(File::create(&draft)?, preamble);
        let mut first_page = preamble.to_bytes();
        let labelled: Labelled = (label.clone(), FileId::of(&draft)?);
        preamble.framing().push(&mut first_page, 0, &labelled)?;
        if let Some(ids) = &contents.ids {
            preamble.framing().push(&mut first_page, 0, ids)?;
            record.id_notes = Some(IdNotes::default());
        }
        if first_page.len() > PAGE_BYTES {
            return Err(io::Error::other(format!("{} names too many unused keys", path.display())));
        }
        record.file.write_all_at(&first_page, 0)?;
        record.lost = contents.lost;
        // A frame a height, so that each can go as early as it would have.
        let heights = contents.records.chunk_by(|a, b| a.height() == b.height());
        heights.chain([&[][..]]).try_for_each(|records| record.append_and_sync(records))?;
        let replaced = OpenOptions::new().write(true).open(&path);
        durable::publish(&draft, &path)?;
        // A hard link, as in a backup by `cp -al`, is the very file that its label names. It gets no
        // further vote, so the label is spoilt.
        if let Ok(old) = replaced
            && old.metadata()?.nlink() > 0
        {
            old.write_all_at(&[0xff; Head::BYTES], Preamble::BYTES as u64)?;
            old.sync_data()?;
        }
        record.file = OpenOptions::new().write(true).open(&path)?.into();
        record.mark = Some(Mark::new(data, preamble.owner));
        record.mark_synced()?;
        record.mark.iter().try_for_each(Mark::sync).map(|()| record)
    }

    fn mark_synced(&self) -> io::Result<()> {
        self.mark.iter().try_for_each(|mark| mark.write(self.next_number - 1))
    }

    /// Writes and syncs a frame, and returns its start and its length.
    fn write(&mut self, number: u64, payload: &impl BorshSerialize) -> io::Result<(u64, u64)> {
        let bytes = (Head::BYTES + borsh::object_length(payload)?).next_multiple_of(PAGE_BYTES);
        let (start, framing) = (self.room_for(bytes as u64), self.preamble.framing());
        if bytes >= MIN_STAGED_BYTES {
            let head = Stage { file: self.file.clone(), start, framing }.write(number, payload)?;
            self.file.write_all_at(&framing.head_bytes(head), start)?;
        } else {
            self.buffer.clear();
            framing.push(&mut self.buffer, number, payload)?;
            // Whole pages spare the kernel from reading the rest of the last one.
            self.buffer.resize(bytes, 0);
            self.file.write_all_at(&self.buffer, start)?;
        }
        self.file.sync_data().map(|()| (start, bytes as u64))
    }

    /// The first place where `bytes` cover no held frame.
    fn room_for(&self, bytes: u64) -> u64 {
        let mut places: Vec<_> = self.held.iter().map(|held| held.place.clone()).collect();
        places.sort_by_key(|place| place.start);
        let mut start = PAGE_BYTES as u64;
        for place in places {
            if start + bytes <= place.start {
                break;
            }
            start = place.end;
        }
        start
    }
}

impl Log for SigningRecord {
    fn append_and_sync(&mut self, records: &[Record]) -> io::Result<()> {
        let has_block = || records.iter().any(|it| matches!(it, Record::Block(_)));
        if let Some(data) = self.turns_in.take_if(|_| has_block()) {
            self.set_batches_apart(&data)?;
        }
        let number = self.next_number;
        let needed = self.held.iter().find(|held| held.newest >= Some(self.discard_below));
        let oldest_needed = needed.map_or(number, |held| held.number);
        let entry = RecordFrame { oldest_needed, lost: self.lost, records };
        let (start, bytes) = match self.id_notes.filter(|notes| *notes != IdNotes::default()) {
            Some(notes) => self.write(number, &(entry, notes))?,
            None => self.write(number, &entry)?,
        };
        // Only now is it durable that the older frames may go.
        self.held.retain(|held| held.number >= oldest_needed);
        self.held.push_back(NeededFrame::new(number, start, bytes, records));
        self.next_number += 1;
        self.mark_synced()
    }

    fn set_lost(&mut self, lost: bool) -> io::Result<()> {
        self.lost = lost;
        // Twice, since damage to the last frame looks like a torn write and would undo the change.
        self.append_and_sync(&[])?;
        self.append_and_sync(&[])
    }

    fn forget_earlier_ids(&mut self) -> io::Result<()> {
        let Some(notes) = &mut self.id_notes else { return Ok(()) };
        notes.has_forgotten_earlier = true;
        self.set_lost(self.lost)
    }

    fn note_use(&mut self, warrant: Warrant) {
        if let Some(notes) = &mut self.id_notes {
            notes.last_use = Some(warrant);
        }
    }

    fn note_offer(&mut self, named: Option<SeatId>) -> io::Result<()> {
        let Some(notes) = &mut self.id_notes else { return Ok(()) };
        (notes.has_offered, notes.last_named) = (true, named.or(notes.last_named));
        self.append_and_sync(&[])
    }

    fn discard_below(&mut self, height: Height) -> io::Result<()> {
        self.discard_below = self.discard_below.max(height);
        Ok(())
    }
}

/// What a file's bytes hold.
#[derive(Default)]
struct Scan {
    recovered: Recovered,
    /// Whether nothing is missing but, at most, the last write.
    whole: bool,
    /// The number of the last intact frame.
    last: u64,
    id_notes: IdNotes,
}

impl Scan {
    fn of(framing: Framing, bytes: &[u8]) -> Self {
        let mut frames = BTreeMap::new();
        let mut highest_begun = 0;
        for start in (PAGE_BYTES..bytes.len()).step_by(PAGE_BYTES) {
            let Some(head) = framing.head(&bytes[start..]) else { continue };
            highest_begun = head.key.max(highest_begun);
            if let Some((_, payload)) = framing.split(&bytes[start..]) {
                frames.insert(head.key, payload);
            }
        }
        let decode = |mut payload: &[u8]| {
            let frame = RecordFrame::<Vec<Record>>::deserialize(&mut payload).ok()?;
            let notes =
                (!payload.is_empty()).then(|| borsh::from_slice(payload)).transpose().ok()?;
            Some((frame, notes.unwrap_or_default()))
        };
        let Some((&last, &payload)) = frames.last_key_value() else {
            return Self::default();
        };
        let Some((RecordFrame { oldest_needed, lost, .. }, id_notes)) = decode(payload) else {
            return Self::default();
        };
        let entries = frames.range(oldest_needed..).filter_map(|(_, payload)| decode(payload));
        let writes: Vec<_> = entries.map(|(entry, _)| entry.records).collect();
        let whole = oldest_needed + writes.len() as u64 == last + 1 && highest_begun <= last + 1;
        Self {
            recovered: Recovered { records: writes.concat(), lost, ..Recovered::default() },
            whole,
            last,
            id_notes,
        }
    }
}
