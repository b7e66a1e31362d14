//! Writing the chain in memory.

use std::io;
use std::sync::Arc;

use keyturn_chain::{Body, Certificate, EpochCursor, Handover, HeaderRun, Height, TrustAnchor};
use keyturn_crypto::Hash;

use super::{MemoryChain, Write};
use crate::{Append, ChainReader, ChainWriter, Gap, GapWriter, Part, PastEpochs, SnapshotDraft};

impl ChainWriter for MemoryChain {
    fn append_handover(&mut self, handover: &Handover) -> io::Result<()> {
        assert_eq!(handover.committee.number, self.newest_committee() + 1);
        self.writable()?.insert_handover(handover);
        Ok(())
    }

    fn append_headers(&mut self, append: Append<'_>) -> io::Result<()> {
        let disk = &mut *self.writable()?;
        let (epoch, start) = (disk.epochs.of(append.last.height), append.start);
        disk.unsynced.push(Write::HeadersAfter(disk.tip()));
        let mut cursor = EpochCursor::new(disk.epochs, epoch, start.parent, start.earlier_epochs);
        disk.block_hashes(epoch).skip(usize::from(epoch == 0)).for_each(|hash| cursor.push(hash));
        for stored in append.headers {
            let height = cursor.next_height();
            let committees = [height, height.next()].map(|height| disk.committee_hash(height));
            let header = cursor.expand(stored, committees[0], committees[1]);
            cursor.push(header.hash());
            disk.headers.insert(height, (header, cursor.parent()));
        }
        assert_eq!(disk.header(disk.tip()), Some(append.last), "headers continue the stored ones");
        disk.roots.extend(append.epoch_root.map(|root| (epoch, root)));
        disk.write_certificate(append.certificate);
        Ok(())
    }

    fn put_body(&mut self, height: Height, body: &Body) -> io::Result<()> {
        let mut disk = self.writable()?;
        assert!(height <= disk.tip(), "a body comes after its header");
        if disk.write_body(height, body) {
            disk.unsynced.push(Write::Body(height));
        }
        Ok(())
    }

    fn put_certificate(&mut self, certificate: &Certificate) -> io::Result<()> {
        let (mut disk, height) = (self.writable()?, certificate.statement.height);
        assert!(height <= disk.tip(), "a certificate comes after its header");
        if disk.write_certificate(certificate) {
            disk.unsynced.push(Write::Certificate(height));
        }
        Ok(())
    }

    fn skip(&mut self, gap: Gap) -> io::Result<()> {
        let mut disk = self.writable()?;
        assert!(disk.unsynced.is_empty(), "a skip comes after a sync");
        disk.gap = Some(gap);
        Ok(())
    }

    fn gap_writer(&mut self) -> Box<dyn GapWriter> {
        Box::new(self.clone())
    }

    fn mend_epoch(&mut self, _: &HeaderRun, _: Hash) -> io::Result<()> {
        unreachable!("memory takes no damage")
    }

    fn mend_handover(&mut self, _: &Handover) -> io::Result<()> {
        unreachable!("memory takes no damage")
    }

    fn anchor(&self) -> io::Result<Option<TrustAnchor>> {
        Ok(self.0.lock().anchor.as_deref().cloned())
    }

    fn anchor_name(&self) -> String {
        "in memory".to_owned()
    }

    fn advance_anchor(&mut self, anchor: &TrustAnchor) -> io::Result<()> {
        let mut disk = self.writable()?;
        if disk.anchor.as_ref().is_none_or(|old| anchor.advances(old)) {
            disk.anchor = Some(Arc::new(anchor.clone()));
        }
        Ok(())
    }

    fn keep_evidence(&mut self, name: &str, bytes: &[u8]) -> io::Result<String> {
        self.writable()?.evidence.insert(name.to_owned(), bytes.to_vec());
        Ok(name.to_owned())
    }

    fn sync(&mut self) -> io::Result<()> {
        let mut disk = self.writable()?;
        disk.unsynced.clear();
        disk.traffic.syncs += 1;
        Ok(())
    }

    fn draft_snapshot(&mut self, height: Height) -> io::Result<Box<dyn SnapshotDraft>> {
        Ok(Box::new(MemorySnapshot {
            chain: self.clone(),
            height,
            parts: Vec::new(),
            is_increment: false,
        }))
    }

    fn increment(&self) -> Option<Height> {
        self.0.lock().increment.as_ref().map(|(height, _)| *height)
    }

    fn draft_increment(&mut self, height: Height) -> io::Result<Box<dyn SnapshotDraft>> {
        Ok(Box::new(MemorySnapshot {
            chain: self.clone(),
            height,
            parts: Vec::new(),
            is_increment: true,
        }))
    }

    fn load_increment_part(&self, height: Height, index: u32) -> io::Result<Option<Part>> {
        let mut disk = self.0.lock();
        let held = disk.increment.as_ref().filter(|(held, _)| *held == height);
        let part = held.and_then(|(_, parts)| parts.get(index as usize)).cloned();
        disk.traffic.snapshot_bytes_read += part.as_ref().map_or(0, Vec::len);
        Ok(part.map(Part::from))
    }

    fn remove_increment(&mut self, height: Height) -> io::Result<()> {
        self.0.lock().increment.take_if(|(held, _)| *held == height);
        Ok(())
    }

    fn remove_snapshot(&mut self, height: Height) -> io::Result<()> {
        self.0.lock().snapshots.remove(&height);
        Ok(())
    }
}

impl GapWriter for MemoryChain {
    fn fill(&mut self, past: &PastEpochs) -> io::Result<()> {
        let disk = &mut *self.writable()?;
        let Some(gap) = disk.gap.take_if(|gap| gap.ends_with(past)) else { return Ok(()) };
        past.handover.iter().for_each(|handover| disk.insert_handover(handover));
        for (run, root) in &past.runs {
            run.expand(disk.epochs, past.committee.hash(), |header, hash| {
                disk.headers.insert(header.height, (header, hash));
            });
            disk.roots.insert(run.epoch, *root);
            disk.write_certificate(&run.certificate);
        }
        disk.gap = gap.without(past);
        Ok(())
    }
}

struct MemorySnapshot {
    chain: MemoryChain,
    height: Height,
    parts: Vec<Vec<u8>>,
    is_increment: bool,
}

impl SnapshotDraft for MemorySnapshot {
    fn append(&mut self, part: &[u8]) -> io::Result<()> {
        self.chain.0.lock().traffic.snapshot_bytes_written += part.len();
        self.parts.push(part.to_vec());
        Ok(())
    }

    fn finish(self: Box<Self>) -> io::Result<()> {
        self.chain.references().sync()?;
        if self.is_increment {
            self.chain.0.lock().increment = Some((self.height, self.parts.into()));
        } else {
            self.chain.put_snapshot(self.height, self.parts);
        }
        Ok(())
    }
}
