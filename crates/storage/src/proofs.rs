//! All that follows from a [`ChainReader`], written once for every store.

use std::io;

use keyturn_chain::merkle::{self, Levels};
use keyturn_chain::{
    Ancestry, Body, Certificate, Committee, Contents, Evidence, Handover, Header, HeaderRun,
    Height, History, Receipt, decode,
};
use keyturn_crypto::Hash;

use crate::{ChainReader, damaged};

/// Builds proofs from what a store holds. `None` means "not held".
pub trait Proofs: ChainReader {
    fn body(&self, height: Height) -> io::Result<Option<Body>> {
        self.body_bytes(height)?.map(|bytes| decode(&bytes).map_err(damaged)).transpose()
    }

    /// Every handover from the one to committee `first` on.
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
        let passed = self.handovers(first).take_while(|handover| !is_ahead(handover));
        passed.map(|handover| Ok(handover?.committee)).collect()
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
        if height >= descendant {
            return Ok(None);
        }
        let Some(descendant) = self.header(descendant)? else { return Ok(None) };
        let epochs = self.epochs();
        let (epoch, later_epoch) = (epochs.of(height), epochs.of(descendant.height));
        let hashes = self.block_hashes(epoch)?;
        let (in_epoch, across_epochs) = if epoch == later_epoch {
            (path(&hashes, epochs.offset(descendant.height), epochs.offset(height))?, Vec::new())
        } else {
            let across = path(&self.epoch_roots()?, later_epoch, epoch)?;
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

    /// The position after the held header at `height`, or after the genesis whose hash is `network`.
    fn history(&self, network: Hash, height: Height) -> io::Result<History> {
        let epochs = self.epochs();
        if height == Height::GENESIS {
            return Ok(History::new(epochs, network));
        }
        let epoch = epochs.of(height);
        let start = self.epoch_start(epoch)?.ok_or_else(|| damaged("an epoch is missing"))?;
        let roots = self.epoch_roots()?.into_iter().take(epoch as usize);
        let mut history = History::after_epochs(epochs, roots, start.parent);
        let hashes = self.block_hashes(epoch)?.into_iter().take(epochs.offset(height) as usize + 1);
        for hash in hashes.skip(usize::from(epoch == 0)) {
            history.push(hash);
        }
        if history.height() == height { Ok(history) } else { Err(damaged("headers are missing")) }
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
