//! One network's archive.

use std::io;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use keyturn_chain::{Epochs, Genesis, Handover, HeaderRun, Height};
use keyturn_crypto::Hash;
use keyturn_store::Preamble;

use crate::bucket::{cut_short, damaged, is_loss, is_unreadable};
use crate::fill::PART_BYTES;
use crate::index::EPOCH_INDEXES;
use crate::{Bucket, Items, Kind, Location, Series};

/// It checks checksums. Hashes and signatures are the caller's to verify.
#[derive(Debug, Clone)]
pub struct Archive {
    bucket: Bucket,
    network: Hash,
    epochs: Epochs,
}

/// What an epoch's first intact frames of headers give, and how the reading ended.
type Reading = (Option<HeaderRun>, io::Result<()>);

/// What the names in an archive claim.
#[derive(Debug, Clone)]
pub struct Inventory {
    /// The highest epoch that any object shows to have blocks, unless a node is still uploading it.
    pub last_epoch: Option<u64>,
    /// The epochs that have a handover, rising, up to the one after `last_epoch`.
    pub handover_epochs: Vec<u64>,
    pub has_certificates: bool,
    pub has_bodies: bool,
}

impl Archive {
    pub fn new(bucket: Bucket, genesis: &Genesis) -> Self {
        Self { bucket, network: genesis.hash(), epochs: genesis.epochs() }
    }

    pub fn open(location: &Location, genesis: &Genesis) -> io::Result<Self> {
        Ok(Self::new(Bucket::open(location, Default::default())?, genesis))
    }

    /// Opens an archive to write to, which may be new, and [claims](Self::claim) it.
    pub fn create(location: &Location, genesis: &Genesis) -> io::Result<Self> {
        location.prepare()?;
        let archive = Self::new(Bucket::open(location, Default::default())?.for_repairs(), genesis);
        archive.claim(genesis).map(|()| archive)
    }

    pub fn bucket(&self) -> &Bucket {
        &self.bucket
    }

    pub fn network(&self) -> Hash {
        self.network
    }

    pub fn epochs(&self) -> Epochs {
        self.epochs
    }

    /// `number` is an epoch, or the height of a snapshot.
    pub fn series(&self, kind: Kind, number: u64) -> Series {
        Series { archive: self.clone(), kind, number }
    }

    /// The numbers of the series that have their first part, rising.
    pub fn numbers(&self, kind: Kind) -> io::Result<Vec<u64>> {
        let objects = self.bucket.list(kind.name())?;
        let mut numbers = Vec::from_iter(objects.iter().filter_map(|it| kind.number_in(&it.0)));
        numbers.sort_unstable();
        Ok(numbers)
    }

    /// Whether a node has written to it, as only nodes write indexes.
    pub fn is_of_nodes(&self) -> io::Result<bool> {
        Ok(!self.bucket.list(EPOCH_INDEXES)?.is_empty())
    }

    /// The last epoch of which any headers are listed.
    fn last_listed(&self) -> io::Result<Option<u64>> {
        let names = self.bucket.names(Kind::Headers.name())?;
        let mut listed = names.iter().filter_map(|name| Kind::Headers.number_in(name)).max();
        // An epoch that has lost its first part may still have later ones.
        if let Some(epoch) = names.iter().filter_map(|folder| folder.parse().ok()).max()
            && Some(epoch) > listed
            && !self.series(Kind::Headers, epoch).later_parts()?.is_empty()
        {
            listed = Some(epoch);
        }
        Ok(listed)
    }

    /// The last block that it has or has had headers of. Damaged headers count as a whole epoch's.
    /// It fails if the store does not give an object that may have headers above `tip`.
    pub fn last_block(&self, tip: Height) -> io::Result<Height> {
        let listed = self.last_listed()?;
        // As for the inventory, a listing may leave the last one out.
        let unlisted = listed.map_or(0, |last| last.saturating_add(1));
        for epoch in [unlisted].into_iter().chain(listed) {
            let (first, last) = (self.epochs.first_header(epoch), self.epochs.last(epoch));
            return match self.run(epoch) {
                Ok(run) => Ok((first + run.headers.len() as u64).back(1)),
                Err(it) if it.kind() == io::ErrorKind::NotFound && epoch == unlisted => continue,
                Err(it) if !is_loss(&it) || (is_unreadable(&it) && last > tip) => Err(it),
                // A store may also fail for a name that was never written. Nodes write bodies first.
                Err(it)
                    if is_unreadable(&it)
                        && epoch == unlisted
                        && !self.numbers(Kind::Bodies)?.contains(&epoch) =>
                {
                    continue;
                }
                Err(_) => Ok(last),
            };
        }
        Ok(Height::GENESIS)
    }

    pub fn inventory(&self) -> io::Result<Inventory> {
        let last = |kind| io::Result::Ok(self.numbers(kind)?.pop());
        // These come first, since a node that uploads meanwhile writes them last.
        let listed = self.last_listed()?;
        // The listing of a directory leaves out a file that it cannot look at.
        let next = self.series(Kind::Headers, listed.map_or(0, |last| last.saturating_add(1)));
        let is_unlisted = self.bucket.size(&next.name(next.first_key())).is_err();
        let headers = if is_unlisted { Some(next.number) } else { listed };
        let (certificates, bodies) = (last(Kind::Certificates)?, last(Kind::Bodies)?);
        let mut handover_epochs = self.numbers(Kind::Handovers)?;
        let handed_over = handover_epochs.last().map(|epoch| epoch.saturating_sub(1));
        // Nodes upload an epoch's headers last, and an export does so first.
        let is_of_nodes = self.is_of_nodes()?;
        let shown = certificates.max(bodies).max(handed_over).filter(|_| !is_of_nodes);
        let last_epoch = headers.max(shown);
        handover_epochs.retain(|epoch| epoch.checked_sub(1) <= last_epoch);
        Ok(Inventory {
            last_epoch,
            handover_epochs,
            has_certificates: certificates.is_some(),
            has_bodies: bodies.is_some(),
        })
    }

    /// The handover to the committee that starts with `epoch`.
    pub fn handover(&self, epoch: u64) -> io::Result<Handover> {
        let series = self.series(Kind::Handovers, epoch);
        series.items()?.last().ok_or_else(|| cut_short(&series.name(series.first_key())))?
    }

    /// The committee of `epoch` as the header before it names it, if the archive has that header.
    /// A handover is written before its headers, so one may be left of blocks that all nodes then lost.
    pub fn named_committee(&self, epoch: u64) -> io::Result<Option<Hash>> {
        let Some(before) = epoch.checked_sub(1) else { return Ok(None) };
        let run = match self.run(before) {
            Err(error) if is_loss(&error) => return Ok(None),
            run => run?,
        };
        let end = self.epochs.first_header(before) + run.headers.len() as u64;
        Ok((end > self.epochs.last(before)).then_some(run.next_committee))
    }

    /// Adds a handover, unless the archive has one that passes `check`. Seals differ between nodes.
    pub fn put_handover(
        &self,
        handover: &Handover,
        check: impl Fn(&Handover) -> io::Result<()>,
    ) -> io::Result<()> {
        let first = handover.committee.first_height;
        let series = self.series(Kind::Handovers, self.epochs.of(first));
        let check = |_, bytes: &[u8]| check(&borsh::from_slice(bytes)?);
        series.fill(first.0..first.next().0, |_| Ok(Some(handover)), check).map(drop)
    }

    /// The epoch's headers under the last certificate. The series has a frame for each time that the
    /// epoch was written and had grown.
    pub fn run(&self, epoch: u64) -> io::Result<HeaderRun> {
        let (run, end) = self.longest_run(epoch);
        end.and_then(|()| self.require_run(epoch, run))
    }

    /// The same, but only up to any hole or damage. It fails if that leaves no header.
    pub fn intact_run(&self, epoch: u64) -> io::Result<HeaderRun> {
        match self.longest_run(epoch) {
            (Some(run), Err(error)) if is_loss(&error) => Ok(run),
            (run, end) => end.and_then(|()| self.require_run(epoch, run)),
        }
    }

    fn require_run(&self, epoch: u64, run: Option<HeaderRun>) -> io::Result<HeaderRun> {
        run.ok_or_else(|| cut_short(&self.series(Kind::Headers, epoch).folder()))
    }

    /// An export of release 0.2 knows no later parts, and extends the first past them. Writers do not
    /// go by that, so that they leave what every release with parts can read.
    fn longest_run(&self, epoch: u64) -> Reading {
        let len = |(run, _): &Reading| run.as_ref().map_or(0, |run| run.headers.len() as u64);
        let by_parts = self.run_so_far(epoch);
        if by_parts.1.is_err()
            || self.epochs.first_header(epoch) + len(&by_parts) > self.epochs.last(epoch)
        {
            return by_parts;
        }
        let by_first = self.read_run(epoch, Series::items_through_first_part);
        let is_away = by_first.1.as_ref().is_err_and(|error| !is_loss(error));
        if is_away || len(&by_first) > len(&by_parts) { by_first } else { by_parts }
    }

    fn run_so_far(&self, epoch: u64) -> Reading {
        self.read_run(epoch, Series::items)
    }

    fn read_run(&self, epoch: u64, items: fn(&Series) -> io::Result<Items<HeaderRun>>) -> Reading {
        let (series, mut run) = (self.series(Kind::Headers, epoch), None);
        let mut add = |later: HeaderRun| {
            if later.epoch != epoch {
                return Err(damaged(&series.folder(), format!("it holds epoch {}", later.epoch)));
            }
            let earlier = run.take().map_or(Vec::new(), |run: HeaderRun| run.headers);
            run = Some(HeaderRun { headers: [earlier, later.headers].concat(), ..later });
            Ok(())
        };
        let end = items(&series).and_then(|mut items| items.try_for_each(|later| add(later?)));
        (run, end)
    }

    /// The first height of `epoch` whose header the archive lacks, or the next epoch's first.
    pub fn next_header(&self, epoch: u64) -> io::Result<Height> {
        match self.run_so_far(epoch) {
            (_, Err(error)) if !is_loss(&error) || is_unreadable(&error) => Err(error),
            (run, _) => {
                Ok(self.epochs.first_header(epoch) + run.map_or(0, |run| run.headers.len() as u64))
            }
        }
    }

    /// Adds the headers of `run` that the archive lacks, with the run's certificate. It writes over
    /// none that it cannot read.
    pub fn put_run(&self, run: &HeaderRun) -> io::Result<()> {
        let held = match self.run_so_far(run.epoch) {
            (_, Err(error)) if !is_loss(&error) || error.kind() == io::ErrorKind::InvalidInput => {
                return Err(error);
            }
            (held, _) => held.map_or(Vec::new(), |held| held.headers),
        };
        if held.iter().zip(&run.headers).any(|(held, new)| held != new) {
            let cause = format!("the archive holds another history of epoch {}", run.epoch);
            return Err(io::Error::new(io::ErrorKind::InvalidInput, cause));
        }
        if held.len() >= run.headers.len() {
            return Ok(());
        }
        let series = self.series(Kind::Headers, run.epoch);
        let keys = self.keys_of(run, held.len());
        let rest = HeaderRun { headers: run.headers[held.len()..].to_vec(), ..run.clone() };
        series.put_one(keys, &rest, false)?;
        match self.next_header(run.epoch)?.0 {
            // What a crash or damage has left under that name keeps the new part out.
            next if next <= keys.0 => series.put_one(keys, &rest, true),
            // Another writer was quicker, and had fewer headers.
            next if next <= keys.1 => self.put_run(run),
            _ => Ok(()),
        }
    }

    /// Writes `run` over headers that have failed the caller's check.
    pub fn replace_run(&self, run: &HeaderRun) -> io::Result<()> {
        self.series(Kind::Headers, run.epoch).put_one(self.keys_of(run, 0), run, true)
    }

    /// The first and the last height of `run` without its first `skipped` headers.
    fn keys_of(&self, run: &HeaderRun, skipped: usize) -> (u64, u64) {
        let first = self.epochs.first_header(run.epoch).0;
        (first + skipped as u64, first + run.headers.len() as u64 - 1)
    }

    /// Writes the parts of the snapshot at `height`, and reads each object back. The first goes
    /// last, so a snapshot that is [listed](Self::numbers) is whole.
    pub fn put_snapshot(
        &self,
        height: Height,
        parts: impl Iterator<Item = io::Result<Vec<u8>>>,
    ) -> io::Result<()> {
        let (series, mut parts) =
            (self.series(Kind::Snapshots, height.0), (0..).zip(parts).peekable());
        let mut first = None;
        while let Some(&(start, _)) = parts.peek() {
            let mut bytes = series.preamble().to_bytes();
            while bytes.len() < PART_BYTES
                && let Some((key, part)) = parts.next()
            {
                series.preamble().framing().push(&mut bytes, key, &part?)?;
            }
            match start {
                0 => first = Some(bytes),
                _ => self.bucket.ensure(&series.name(start), bytes.into())?,
            }
        }
        first.map_or(Ok(()), |bytes| self.bucket.ensure(&series.name(0), bytes.into()))
    }

    /// The bytes of an object that holds one value.
    pub(crate) fn wrap(&self, tag: [u8; 4], value: &impl BorshSerialize) -> io::Result<Bytes> {
        let preamble = Preamble::new(tag, self.network);
        let mut bytes = preamble.to_bytes();
        preamble.framing().push(&mut bytes, 0, value).map(|_| bytes.into())
    }

    pub(crate) fn unwrap<T: BorshDeserialize>(
        &self,
        tag: [u8; 4],
        name: &str,
        bytes: &[u8],
    ) -> io::Result<T> {
        let preamble = Preamble::new(tag, self.network);
        let frame = preamble.starts(Path::new(name), bytes)?.then(|| &bytes[Preamble::BYTES..]);
        let frame = frame.and_then(|frame| preamble.framing().split(frame));
        let value = frame.and_then(|(_, payload)| borsh::from_slice(payload).ok());
        value.ok_or_else(|| damaged(name, "its checksum fails"))
    }
}
