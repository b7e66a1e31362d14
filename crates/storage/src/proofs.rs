//! All that follows from a [`ChainReader`], written once for every store.

use std::io;
use std::sync::Arc;

use keyturn_chain::merkle::{self, Levels};
use keyturn_chain::{
    Ancestry, Body, Certificate, Committee, Contents, EpochCursor, Evidence, Handover, Header,
    HeaderRun, Height, History, Receipt, decode,
};
use keyturn_crypto::Hash;
use rangemap::RangeSet;

use crate::{ChainReader, Stock, damaged, without};

/// Of how many recent blocks a node keeps the bodies and their signatures. `None` is all.
#[derive(Debug, Clone, Copy)]
pub struct KeptBlocks {
    pub bodies: Option<u64>,
    pub signatures: Option<u64>,
    /// The network's window of transfers.
    pub window: u64,
}

/// Heights that a store should hold.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Missing {
    pub bodies: RangeSet<u64>,
    /// Of bodies that it holds without them.
    pub signatures: RangeSet<u64>,
}

/// Builds proofs from what a store holds. `None` means "not held".
pub trait Proofs: ChainReader {
    fn body(&self, height: Height) -> io::Result<Option<Body>> {
        self.body_bytes(height)?.map(|bytes| decode(&bytes).map_err(damaged)).transpose()
    }

    /// The height from which on every header is held.
    fn headers_from(&self) -> Height {
        self.epochs().first_header(self.gap().map_or(0, |gap| gap.epochs.end))
    }

    /// The height from which on no body lacks its signatures.
    fn signatures_from(&self) -> Height {
        let Stock { bodies, signed } = self.stock();
        Height(without(bodies, signed.iter()).last().map_or(0, |run| run.end))
    }

    /// The highest block that lacks its own certificate.
    fn certificate_gap(&self) -> Option<Height> {
        self.missing_certificates().last().map(|run| Height(run.end - 1))
    }

    /// The height of the oldest snapshot, but for the genesis accounts.
    fn oldest_snapshot(&self) -> Option<Height> {
        self.snapshots().into_iter().find(|&height| height > Height::GENESIS)
    }

    /// The first height that a retention of so many `blocks` keeps, once the chain has reached
    /// `last`. It keeps whole epochs, the window of transfers, and all that follows a snapshot.
    ///
    /// Pruning, fetching and the report of gaps all go by this.
    fn first_kept(&self, blocks: Option<u64>, window_blocks: u64, last: Height) -> Height {
        let Some(blocks) = blocks else { return Height(1) };
        let recent = last.back(blocks.max(window_blocks));
        let first = recent.min(self.oldest_snapshot().unwrap_or(recent));
        self.epochs().first_header(self.epochs().of(first))
    }

    /// What the store lacks of the bodies, and of the signatures, that such a retention keeps.
    fn missing(&self, blocks: KeptBlocks, last: Height) -> Missing {
        let first = |kept| self.first_kept(kept, blocks.window, last).max(self.headers_from()).0;
        let lacking = |held: &RangeSet<u64>, first: u64| match first <= last.0 {
            true => held.gaps(&(first..last.next().0)).collect(),
            false => RangeSet::new(),
        };
        let (stock, first_body) = (self.stock(), first(blocks.bodies));
        let unsigned = lacking(&stock.signed, first(blocks.signatures).max(first_body));
        Missing {
            bodies: lacking(&stock.bodies, first_body),
            signatures: &unsigned & &stock.bodies,
        }
    }

    /// Every handover from the one to committee `first` on, or none if that is not held.
    fn handovers(&self, first: u32) -> impl Iterator<Item = io::Result<Handover>> {
        (first.max(1)..=u32::MAX).map_while(|number| self.handover(number).transpose())
    }

    /// The committees from number `first` on, as far as links may go by their keys.
    ///
    /// A handover can be stored before its block. If the block's holders then fail, this node and
    /// its peers must decide it again, which they cannot if they no longer know each other's keys.
    /// So a handover counts once this node can serve its block, or a later block proves others can.
    fn link_committees(&self, first: u32) -> io::Result<Vec<Committee>> {
        let is_ahead = |handover: &io::Result<Handover>| {
            handover.as_ref().is_ok_and(|Handover { header, .. }| {
                let extent = self.extent();
                header.height >= extent.headers.max(extent.bodies_end)
            })
        };
        let lowest = self.gap().map(|gap| gap.committee).filter(|lowest| lowest.number >= first);
        let later = self.handovers(lowest.as_ref().map_or(first, |lowest| lowest.number + 1));
        let passed = later.take_while(|handover| !is_ahead(handover));
        let lowest = lowest.filter(|lowest| lowest.number > 0).map(Arc::unwrap_or_clone);
        lowest.map(Ok).into_iter().chain(passed.map(|handover| Ok(handover?.committee))).collect()
    }

    /// The certificate of the epoch's last held header: its seal, if the epoch has ended.
    fn newest_certificate(&self, epoch: u64) -> io::Result<Option<Certificate>> {
        let last = self.epochs().last(epoch).min(self.extent().headers);
        if last < self.epochs().first_header(epoch) { Ok(None) } else { self.certificate(last) }
    }

    /// The epoch's headers so far.
    fn header_run(&self, epoch: u64) -> io::Result<Option<HeaderRun>> {
        let (Some(certificate), Some(start)) =
            (self.newest_certificate(epoch)?, self.epoch_start(epoch)?)
        else {
            return Ok(None);
        };
        let last = certificate.statement.height;
        Ok(Some(HeaderRun {
            epoch,
            parent: start.parent,
            earlier_epochs: start.earlier_epochs,
            headers: self.stored_headers(self.epochs().first_header(epoch)..=last)?,
            next_committee: self.committee_hash(last.next()),
            certificate,
        }))
    }

    /// The hash path from the block at `height` to the later one at `descendant`.
    fn ancestry(&self, height: Height, descendant: Height) -> io::Result<Option<Ancestry>> {
        if height >= descendant || height.max(Height(1)) < self.headers_from() {
            return Ok(None);
        }
        let Some(descendant) = self.header(descendant)? else { return Ok(None) };
        let epochs = self.epochs();
        let (epoch, later_epoch) = (epochs.of(height), epochs.of(descendant.height));
        let hashes = self.block_hashes(epoch)?;
        let (in_epoch, across_epochs) = if epoch == later_epoch {
            (path(&hashes, epochs.offset(descendant.height), epochs.offset(height))?, Vec::new())
        } else {
            let Some(across) = self.epoch_tree().path(epoch, later_epoch) else { return Ok(None) };
            (path(&hashes, epochs.0, epochs.offset(height))?, across)
        };
        Ok(Some(Ancestry { descendant, in_epoch, across_epochs }))
    }

    /// The block's own certificate if that is held, or else the newest one of its epoch.
    fn evidence(&self, height: Height) -> io::Result<Option<Evidence>> {
        let Some(header) = self.header(height)? else { return Ok(None) };
        if let Some(certificate) = self.certificate(height)? {
            return Ok(Some(Evidence { header, via: None, certificate }));
        }
        let certificate = self.newest_certificate(self.epochs().of(height))?;
        let certificate = certificate.ok_or_else(|| damaged("a seal is missing"))?;
        let via = self.ancestry(height, certificate.statement.height)?;
        Ok(Some(Evidence { header, via, certificate }))
    }

    /// The receipt of the transfer at `position` in the block at `height`.
    fn receipt(&self, height: Height, position: u32) -> io::Result<Option<Receipt>> {
        let (Some(header), Some(body)) = (self.header(height)?, self.body(height)?) else {
            return Ok(None);
        };
        let (contents, levels) = body.contents_and_paths();
        Ok(receipt_at(&header, &body, &contents, &levels, position))
    }

    /// The position after the last header, of the network whose genesis hash is `network`. After
    /// a skip, the tree of epochs may not be known yet.
    fn history(&self, network: Hash) -> io::Result<Option<History>> {
        let (epochs, tip) = (self.epochs(), self.extent().headers);
        let Some(sealed) = self.epoch_tree().frontier() else { return Ok(None) };
        let epoch = sealed.size();
        let parent = match self.epoch_start(epoch)? {
            Some(start) => start.parent,
            None => self.tip_hash(network)?,
        };
        let mut history = History::after_epochs(epochs, sealed, parent);
        for hash in self.block_hashes(epoch)?.into_iter().skip(usize::from(epoch == 0)) {
            history.push(hash);
        }
        if history.height() == tip {
            Ok(Some(history))
        } else {
            Err(damaged("headers are missing"))
        }
    }

    /// The hash of the last block, whose header is not held right after a skip.
    fn tip_hash(&self, network: Hash) -> io::Result<Hash> {
        let gap = self.gap();
        let tip = self.header(self.extent().headers)?.map(|tip| tip.hash());
        Ok(tip.or(gap.map(|gap| gap.last_hash)).unwrap_or(network))
    }

    /// The position before the held header at `height`.
    fn cursor_before(&self, height: Height) -> io::Result<EpochCursor> {
        let (epochs, epoch) = (self.epochs(), self.epochs().of(height));
        let start = self.epoch_start(epoch)?.ok_or_else(|| damaged("an epoch is missing"))?;
        let mut cursor = EpochCursor::new(epochs, epoch, start.parent, start.earlier_epochs);
        if height > cursor.next_height() {
            let hashes = self.block_hashes(epoch)?.into_iter().take(epochs.offset(height) as usize);
            hashes.skip(usize::from(epoch == 0)).for_each(|hash| cursor.push(hash));
        }
        if cursor.next_height() == height {
            Ok(cursor)
        } else {
            Err(damaged("headers are missing"))
        }
    }
}

impl<R: ChainReader + ?Sized> Proofs for R {}

/// The path of `hashes[index]` in the tree over the first `size` of them.
fn path(hashes: &[Hash], size: u64, index: u64) -> io::Result<Vec<Hash>> {
    let hashes = hashes.get(..size as usize).ok_or_else(|| damaged("headers are missing"))?;
    Ok(Levels::new(hashes.iter().map(merkle::leaf).collect()).path(index as usize))
}

/// A receipt from a block whose [`Body::contents_and_paths`] are at hand.
pub fn receipt_at(
    header: &Header,
    body: &Body,
    contents: &Contents,
    levels: &Levels,
    position: u32,
) -> Option<Receipt> {
    let (transfer, outcome) = body.transfers.get(position as usize)?.clone();
    let path = levels.path(position as usize);
    Some(Receipt { transfer, outcome, position, path, contents: *contents, header: header.clone() })
}
