//! Reading the chain in memory.

use std::io;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use keyturn_chain::{Certificate, Committee, Epochs, Era, Handover, Header, Height, StoredHeader};
use keyturn_crypto::Hash;
use rangemap::RangeSet;

use super::{MemoryChain, Write};
use crate::{
    ChainReader, ChainWriter, Damage, EpochStart, EpochTree, Extent, Gap, ReferenceLog, Stock,
    within,
};

impl ChainReader for MemoryChain {
    fn epochs(&self) -> Epochs {
        self.0.lock().epochs
    }

    fn references(&self) -> Arc<dyn ReferenceLog> {
        self.log()
    }

    fn extent(&self) -> Extent {
        let disk = self.0.lock();
        let from = disk.headers_from();
        let heights = disk.bodies.range(from..).map(|(height, _)| height);
        let bodies_end = heights.clone().next_back().map_or(from, |last| last.next());
        let run = heights.rev().zip(1..);
        let held = run.take_while(|&(&height, back)| height == bodies_end.back(back)).count();
        Extent {
            headers: disk.tip(),
            bodies_from: bodies_end.back(held as u64),
            bodies_end,
            certificates_from: disk.certificates_from,
        }
    }

    fn synced_tip(&self) -> Height {
        let disk = self.0.lock();
        let before = disk.unsynced.iter().find_map(|write| match write {
            Write::HeadersAfter(height) => Some(*height),
            _ => None,
        });
        before.unwrap_or(disk.tip())
    }

    fn gap(&self) -> Option<Gap> {
        self.0.lock().gap.clone()
    }

    fn newest_committee(&self) -> u32 {
        self.0.lock().committees().next_back().expect("a committee is held").number
    }

    fn eras(&self) -> Vec<Era> {
        let mut eras: Vec<_> = self.0.lock().committees().map(Era::of).collect();
        eras.dedup_by_key(|era| era.suite);
        eras
    }

    fn handover(&self, number: u32) -> io::Result<Option<Handover>> {
        Ok(self.0.lock().held_handovers().rfind(|next| next.committee.number == number).cloned())
    }

    fn committee(&self, number: u32) -> io::Result<Option<Committee>> {
        Ok(self.0.lock().committees().rfind(|committee| committee.number == number).cloned())
    }

    fn committee_at(&self, height: Height) -> io::Result<Option<Committee>> {
        Ok(self.0.lock().committee_at(height).cloned())
    }

    fn committee_hash(&self, height: Height) -> Hash {
        self.0.lock().committee_hash(height)
    }

    fn epoch_tree(&self) -> EpochTree {
        let disk = self.0.lock();
        let (first, skipped_to) = (disk.first_epoch(), disk.gap.clone().and_then(|gap| gap.sealed));
        let roots = disk.roots.range(first..).map(|(_, root)| *root).collect();
        EpochTree { first, roots, skipped_to }
    }

    fn epoch_start(&self, epoch: u64) -> io::Result<Option<EpochStart>> {
        let disk = self.0.lock();
        let first = disk.header(disk.epochs.first_header(epoch));
        Ok(first
            .map(|first| EpochStart { parent: first.parent, earlier_epochs: first.earlier_epochs }))
    }

    fn stored_headers(&self, heights: RangeInclusive<Height>) -> io::Result<Vec<StoredHeader>> {
        Ok(self.0.lock().headers.range(heights).map(|(_, (header, _))| header.stored()).collect())
    }

    fn header(&self, height: Height) -> io::Result<Option<Header>> {
        Ok(self.0.lock().header(height).cloned())
    }

    fn block_hashes(&self, epoch: u64) -> io::Result<Vec<Hash>> {
        Ok(self.0.lock().block_hashes(epoch).collect())
    }

    fn certificate(&self, height: Height) -> io::Result<Option<Certificate>> {
        let disk = self.0.lock();
        Ok(disk.header(height).and(disk.certificates.get(&height)).map(|it| Certificate::clone(it)))
    }

    fn missing_certificates(&self) -> RangeSet<u64> {
        let disk = self.0.lock();
        let heights = disk.headers_from().0..=disk.tip().0;
        let missing = heights.filter(|&at| !disk.certificates.contains_key(&Height(at)));
        missing.map(|at| at..at + 1).collect()
    }

    fn damage(&self) -> Option<Damage> {
        None
    }

    fn body_bytes(&self, height: Height) -> io::Result<Option<Vec<u8>>> {
        let mut disk = self.0.lock();
        let bytes = disk.header(height).and(disk.bodies.get(&height)).map(|bytes| bytes.to_vec());
        disk.traffic.body_bytes_read += bytes.as_ref().map_or(0, Vec::len);
        Ok(bytes)
    }

    fn body_part(&self, height: Height, range: Range<usize>) -> io::Result<Option<Vec<u8>>> {
        let mut disk = self.0.lock();
        let whole = disk.header(height).and(disk.bodies.get(&height));
        let part = whole.map(|it| it[range.start.min(it.len())..range.end.min(it.len())].to_vec());
        disk.traffic.body_bytes_read += part.as_ref().map_or(0, Vec::len);
        Ok(part)
    }

    fn witness_note(&self, height: Height) -> Option<crate::WitnessNote> {
        self.0.lock().witness_notes.get(&height).copied()
    }

    fn stock(&self) -> Stock {
        let disk = self.0.lock();
        let held = |set| within(set, disk.headers_from().0..u64::MAX);
        Stock { bodies: held(&disk.stock.bodies), signed: held(&disk.stock.signed) }
    }

    fn snapshots(&self) -> Vec<Height> {
        self.0.lock().snapshots.keys().copied().collect()
    }

    fn snapshot_part(&self, height: Height, index: u32) -> io::Result<Option<Vec<u8>>> {
        self.load_snapshot_part(height, index)?.map(|it| self.key_store().expand(it)).transpose()
    }
}
