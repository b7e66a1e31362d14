//! Carries out a [`Restoration`]: fills a stopped node's disk from an archive, with no peer. It
//! writes nothing to the archive.

mod headers;
mod mending;
mod snapshots;

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::io;

use anyhow::{Context, Error, Result, anyhow};
use keyturn_chain::{Body, Checkpoint, Genesis, HeaderRun, Height, Schedule};
use keyturn_history::{Disk, Headers, Piece, Restoration, Restored};
use keyturn_storage::{ChainWriter, Proofs};
use keyturn_store::{Retention, Salvage};
use rayon::iter::{IntoParallelIterator, ParallelIterator};

use self::snapshots::{forget_damaged_snapshots, take_snapshot};
use crate::checks::{Certifier, verified_body};
use crate::errors::ROTTEN;
use crate::{Archive, Bucket, Catalog, Kind, RunId, is_cold, is_loss};

pub struct Restorer<'a> {
    archive: Catalog,
    /// The node's own copies of what damage only hides on its disk.
    salvage: Salvage,
    genesis: &'a Genesis,
    /// The committees that have been verified so far.
    schedule: Schedule,
    /// The committees' numbers in the archive's handovers that were read, by epoch.
    numbers: BTreeMap<u64, u32>,
    progress: &'a dyn Fn(String),
    /// Why the store first failed to give a part that it lists.
    unread: OnceCell<String>,
}

/// For a read that is made so that the store notices any damage.
fn unless_damaged<T>(read: io::Result<T>) -> io::Result<Option<T>> {
    match read {
        // A file of another network or format is not damaged.
        Err(error) if is_loss(&error) && error.kind() != io::ErrorKind::InvalidInput => Ok(None),
        read => read.map(Some),
    }
}

/// Whether the archive has no good copy, as against one that is out of reach for now.
fn is_lack(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_none_or(is_loss)
}

impl<'a> Restorer<'a> {
    /// The `copies` are read as one archive.
    pub fn new(
        copies: Vec<Archive>,
        salvage: Salvage,
        genesis: &'a Genesis,
        progress: &'a dyn Fn(String),
    ) -> Result<Self> {
        let copies = Vec::from_iter(copies.iter().map(|copy| copy.through(Bucket::telling_rot)));
        for copy in &copies {
            let place = copy.bucket().location();
            copy.require_network().map_err(|error| match error.kind() {
                io::ErrorKind::InvalidInput => {
                    anyhow!("{place} is no archive of this network: {error}")
                }
                _ => error.into(),
            })?;
        }
        let (archive, schedule) = (Catalog::read(copies, genesis)?, Schedule::new(genesis)?);
        let (numbers, unread) = Default::default();
        Ok(Self { archive, salvage, genesis, schedule, numbers, progress, unread })
    }

    /// As [`Catalog::follow`].
    pub fn follow(&mut self, trusted: impl IntoIterator<Item = Checkpoint>) -> io::Result<()> {
        self.numbers.clear();
        trusted.into_iter().try_for_each(|block| self.archive.follow(block))
    }

    /// Takes the state, and all that `retention` keeps of the blocks whose `headers` were taken.
    pub fn take_rest<D: ChainWriter>(
        &self,
        store: &mut D,
        headers: Headers,
        retention: Retention,
    ) -> Result<Restored> {
        let tip = store.extent().headers;
        let look = |store: &D| Disk::of(store, tip, retention.blocks(self.genesis.window_blocks));
        forget_damaged_snapshots(store)?;
        let mut restoration = Restoration::new(
            (store.epochs(), retention.keep_certificates),
            (headers, self.archive.snapshot_heights()),
            &look(store),
        )
        .map_err(Error::msg)?;
        let signed_from =
            store.first_kept(retention.signature_blocks, self.genesis.window_blocks, tip);
        while let Some(piece) = restoration.begin() {
            (self.progress)(piece.to_string());
            let cause = self
                .take(store, piece, signed_from)
                .with_context(|| format!("cannot take {piece}"))?;
            restoration.finish(piece, cause, &look(store));
        }
        let restored = restoration.end(&look(store)).map_err(Error::msg)?;
        match self.unread.get() {
            None => Ok(restored),
            Some(cause) => Err(anyhow!(
                "the node can start, but lacks history that the archive lists and does not give: \
                 {cause}. Run this again, or name another copy too"
            )),
        }
    }

    /// Returns why the archive could not give some of it. It fails if a store is out of reach.
    fn take(
        &self,
        store: &mut impl ChainWriter,
        piece: Piece,
        signed_from: Height,
    ) -> Result<Option<String>> {
        let run = |epoch| store.header_run(epoch)?.context("the node lacks its headers");
        match piece {
            Piece::Snapshot(height) => {
                match take_snapshot(&self.archive, self.genesis, store, height) {
                    Err(error) if is_lack(&error) || error.downcast_ref().is_some_and(is_cold) => {
                        (self.progress)(format!("without {piece}: {error:#}"));
                        Ok(Some(format!("{error:#}")))
                    }
                    taken => taken.map(|()| None),
                }
            }
            Piece::Bodies { epoch, is_kept } => {
                let after_snapshot = store.snapshots().pop().unwrap_or_default().next();
                let keeps_signatures = epoch >= store.epochs().of(signed_from.min(after_snapshot));
                Ok(self.take_bodies(&run(epoch)?, (is_kept, keeps_signatures), store)?)
            }
            Piece::Certificates(epoch) => Ok(self.take_certificates(&run(epoch)?, store)?),
        }
    }

    fn take_bodies(
        &self,
        run: &HeaderRun,
        (is_kept, keeps_signatures): (bool, bool),
        store: &mut impl ChainWriter,
    ) -> io::Result<Option<String>> {
        let first = store.epochs().first_header(run.epoch).0;
        let (heights, mut is_whole, mut cause) =
            (first..first + run.headers.len() as u64, true, None);
        for height in heights.clone().map(Height) {
            is_whole &= unless_damaged(store.body_bytes(height))?.flatten().is_some();
        }
        if is_whole && !is_kept {
            return Ok(None);
        }
        for kind in [Kind::Bodies, Kind::Unsigned] {
            let held = if keeps_signatures { store.stock().signed } else { store.stock().bodies };
            let lacking = Vec::from_iter(held.gaps(&heights).flatten());
            let check = |height: Height, bytes: &[u8]| {
                verified_body(height, &run.headers[(height.0 - first) as usize].contents, bytes)
            };
            let put = |height, mut body: Body| {
                if !keeps_signatures {
                    body.prune_witnesses();
                }
                store.put_body(height, &body)
            };
            cause = cause.or(self.read((kind, run), lacking, check, put)?);
        }
        store.sync().map(|()| cause)
    }

    fn take_certificates(
        &self,
        run: &HeaderRun,
        store: &mut impl ChainWriter,
    ) -> io::Result<Option<String>> {
        let certifier = Certifier::new(run, &self.schedule);
        let (mut lacking, mut found) = (Vec::new(), Vec::new());
        for height in certifier.heights() {
            let own = unless_damaged(store.certificate(Height(height)))?.flatten();
            lacking.extend(own.is_none().then_some(height));
        }
        let check = |height, bytes: &[u8]| certifier.of_block(height, bytes);
        let cause =
            self.read((Kind::Certificates, run), lacking, check, |height, certificate| {
                found.push((height, certificate));
                Ok(())
            })?;
        let valid =
            found.into_par_iter().filter(|(height, it)| certifier.verify(*height, it).is_ok());
        valid.collect::<Vec<_>>().iter().try_for_each(|(_, it)| store.put_certificate(it))?;
        store.sync().map(|()| cause)
    }

    /// Gives `put` what passes `check` of each of `heights`. Returns the first cause for which a frame
    /// is lost or cold in every copy.
    fn read<T>(
        &self,
        (kind, run): (Kind, &HeaderRun),
        heights: Vec<u64>,
        check: impl Fn(Height, &[u8]) -> io::Result<T>,
        mut put: impl FnMut(Height, T) -> io::Result<()>,
    ) -> io::Result<Option<String>> {
        if heights.is_empty() {
            return Ok(None);
        }
        let block = RunId::of(self.archive.epochs(), run).last;
        let (mut series, mut cause) = (self.archive.series_for(kind, block)?, None);
        for height in heights.into_iter().map(Height) {
            let mut value = None;
            match series
                .get(height.0, &mut |_, bytes| check(height, bytes).map(|it| value = Some(it)))
            {
                Err(error) if is_loss(&error) || is_cold(&error) => {
                    if cause.is_none() {
                        (self.progress)(format!("without a part of block {height}: {error}"));
                    }
                    if error.kind() == ROTTEN {
                        self.unread.get_or_init(|| error.to_string());
                    }
                    cause = cause.or(Some(error));
                }
                read => read?.and(value).map_or(Ok(()), |value| put(height, value))?,
            }
        }
        Ok(cause.map(|error| error.to_string()))
    }
}
