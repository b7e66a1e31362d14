//! Writes archives. Whatever a crash cuts short, the next writer completes.

use std::io;
use std::marker::PhantomData;
use std::path::{Path, PathBuf};

use borsh::BorshSerialize;
use keyturn_chain::{Body, Certificate, Epochs, Genesis, Handover, HeaderRun, Height};
use keyturn_storage::SnapshotDraft;

use super::Archive;
use crate::frame_file::FrameFile;
use crate::layout::Folder;
use crate::{durable, snapshots};

/// The one writer of an archive. Threads may write different epochs at once.
#[derive(Debug)]
pub struct ArchiveWriter {
    dir: PathBuf,
    archive: Archive,
    epochs: Epochs,
    _lock: std::fs::File,
}

impl ArchiveWriter {
    pub fn open(dir: &Path, genesis: &Genesis) -> io::Result<Self> {
        let (_lock, archive) = (durable::lock(dir)?, Archive::new(dir, genesis.hash()));
        Ok(Self { dir: dir.to_owned(), archive, epochs: genesis.epochs(), _lock })
    }

    pub fn epochs(&self) -> Epochs {
        self.epochs
    }

    fn epoch_writer<T>(&self, folder: &Folder, epoch: u64) -> io::Result<EpochWriter<T>> {
        let file =
            durable::if_present(FrameFile::open(&folder.path(epoch), folder.preamble, false))?;
        let last = file.as_ref().and_then(|file| file.keys().pop());
        let next = last.map_or(self.epochs.first_header(epoch), |last| Height(last).next());
        Ok(EpochWriter { folder: folder.clone(), epoch, file, next, item: PhantomData })
    }

    /// The first height of `epoch` whose header the archive lacks, or the next epoch's first.
    pub fn next_header(&self, epoch: u64) -> io::Result<Height> {
        Ok(self.epoch_writer::<()>(&self.archive.headers, epoch)?.next)
    }

    /// Adds the headers of `run` that the archive lacks, with the run's certificate.
    pub fn put_run(&self, mut run: HeaderRun) -> io::Result<()> {
        let mut writer = self.epoch_writer(&self.archive.headers, run.epoch)?;
        let first = self.epochs.first_header(run.epoch);
        let (held, end) = (writer.next.since(first) as usize, first + run.headers.len() as u64);
        if end <= writer.next {
            return Ok(());
        }
        if let Some(file) = &mut writer.file {
            file.drop_torn_tail()?;
        }
        if held > 0 && self.archive.run(run.epoch)?.headers != run.headers[..held] {
            let cause = format!("the archive holds another history of epoch {}", run.epoch);
            return Err(io::Error::new(io::ErrorKind::InvalidInput, cause));
        }
        run.headers.drain(..held);
        writer.next = end.back(1);
        writer.append(&run)?;
        writer.finish()
    }

    /// Adds a handover, unless the archive has it.
    pub fn put_handover(&self, handover: &Handover) -> io::Result<()> {
        let epoch = self.epochs.of(handover.committee.first_height);
        let mut writer = self.epoch_writer(&self.archive.handovers, epoch)?;
        if writer.next == self.epochs.first_header(epoch) {
            writer.append(handover)?;
        }
        writer.finish()
    }

    /// The last committee to which its handovers lead with no gap, from the committee numbered
    /// `before` that ends before `epoch` or runs into it. If there is a gap, that is `before`.
    pub fn committee_reached(&self, before: u32, epoch: u64) -> io::Result<u32> {
        let mut held = self.archive.handover_epochs()?;
        held.retain(|&start| start >= epoch);
        // Only the last file can have been cut short by a crash.
        let last = held.last().and_then(|&start| self.archive.handover(start).ok());
        let reached = last.map(|handover| handover.committee.number);
        Ok(reached.filter(|&number| number == before + held.len() as u32).unwrap_or(before))
    }

    pub fn certificates(&self, epoch: u64) -> io::Result<EpochWriter<Certificate>> {
        self.epoch_writer(&self.archive.certificates, epoch)
    }

    pub fn bodies(&self, epoch: u64) -> io::Result<EpochWriter<Body>> {
        self.epoch_writer(&self.archive.bodies, epoch)
    }

    /// Starts the snapshot of height 0, unless the archive has it.
    pub fn draft_genesis_accounts(&self) -> io::Result<Option<Box<dyn SnapshotDraft>>> {
        let folder = &self.archive.snapshots;
        let draft = || snapshots::draft_genesis(&self.dir, folder.preamble.owner);
        (!folder.path(0).exists()).then(draft).transpose()
    }
}

/// Appends one value a height to an epoch's file, which it makes at the first.
#[derive(Debug)]
pub struct EpochWriter<T> {
    folder: Folder,
    epoch: u64,
    file: Option<FrameFile>,
    next: Height,
    item: PhantomData<fn(T)>,
}

impl<T: BorshSerialize> EpochWriter<T> {
    /// The height whose value comes next.
    pub fn next_height(&self) -> Height {
        self.next
    }

    pub fn append(&mut self, value: &T) -> io::Result<()> {
        let file = match &mut self.file {
            Some(file) => file,
            absent => {
                durable::create_dir(&self.folder.dir)?;
                let path = self.folder.path(self.epoch);
                absent.insert(FrameFile::open(&path, self.folder.preamble, true)?)
            }
        };
        file.append(self.next.0, value)?;
        self.next = self.next.next();
        Ok(())
    }

    /// Makes the file durable.
    pub fn finish(self) -> io::Result<()> {
        self.file.map_or(Ok(()), |mut file| file.drop_torn_tail().and_then(|()| file.sync()))
    }
}
