//! Writing the chain in memory.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use keyturn_chain::{Body, Certificate, EpochCursor, Handover, HeaderRun, Height, TrustAnchor};
use keyturn_crypto::Hash;

use super::{MemoryChain, Snapshot, Write};
use crate::{
    Append, ChainReader, ChainWriter, Gap, GapWriter, KeyStore, PastEpochs, SnapshotDraft,
};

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

    fn note_witnesses(&mut self, height: Height, note: crate::WitnessNote) {
        self.0.lock().witness_notes.insert(height, note);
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

    fn keep_peer_votes(&mut self, votes: Vec<keyturn_chain::Vote>) -> io::Result<()> {
        self.writable().map(|mut disk| disk.peer_votes = votes)
    }

    fn peer_votes(&self) -> Vec<keyturn_chain::Vote> {
        self.0.lock().peer_votes.clone()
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

    fn syncer(&self) -> crate::Syncer {
        let mut chain = self.clone();
        Box::new(move || chain.sync())
    }

    fn draft_snapshot(&mut self, height: Height) -> io::Result<Box<dyn SnapshotDraft>> {
        self.0.lock().download.take_if(|(of, _)| *of <= height);
        Ok(Box::new(MemorySnapshot {
            chain: self.clone(),
            height,
            parts: Vec::new(),
            is_increment: false,
        }))
    }

    fn key_store(&self) -> Arc<KeyStore> {
        self.0.lock().key_store.clone()
    }

    fn load_snapshot_part(&self, height: Height, index: u32) -> io::Result<Option<Vec<u8>>> {
        let mut disk = self.0.lock();
        let held = disk.snapshots.get(&height).cloned();
        Ok(disk.read_part(held, index))
    }

    fn download(&self) -> Option<Height> {
        self.0.lock().download.as_ref().map(|(height, _)| *height)
    }

    fn downloaded_part(&self, index: u32) -> io::Result<Option<Vec<u8>>> {
        let disk = self.0.lock();
        let mut parts = disk.download.iter().flat_map(|(_, parts)| parts);
        Ok(parts.rfind(|(at, _)| *at == index).map(|(_, part)| part.clone()))
    }

    fn put_downloaded_part(&mut self, height: Height, index: u32, part: &[u8]) -> io::Result<()> {
        let mut disk = self.writable()?;
        if disk.download.take_if(|(of, _)| *of != height).is_some() {
            disk.tidy_keys();
        }
        disk.traffic.snapshot_bytes_written += part.len();
        disk.download.get_or_insert((height, Vec::new())).1.push((index, part.to_vec()));
        Ok(())
    }

    fn finish_download(&mut self, height: Height, parts: u32) -> io::Result<()> {
        let download = self.writable()?.download.take().filter(|(of, _)| *of == height);
        let all = BTreeMap::from_iter(download.into_iter().flat_map(|(_, parts)| parts));
        if !all.keys().copied().eq(0..parts) {
            return Ok(());
        }
        let (chain, parts) = (self.clone(), all.into_values().collect());
        Box::new(MemorySnapshot { chain, height, parts, is_increment: false }).finish()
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

    fn load_increment_part(&self, height: Height, index: u32) -> io::Result<Option<Vec<u8>>> {
        let mut disk = self.0.lock();
        let held = disk.increment.clone().filter(|(held, _)| *held == height);
        Ok(disk.read_part(held.map(|(_, it)| it), index))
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
        let (snapshot, mut disk) = (Snapshot::new(self.parts), self.chain.0.lock());
        disk.key_store.sync(&snapshot.key_files)?;
        if self.is_increment {
            disk.increment = Some((self.height, snapshot));
        } else {
            disk.snapshots.insert(self.height, snapshot);
        }
        Ok(())
    }
}
