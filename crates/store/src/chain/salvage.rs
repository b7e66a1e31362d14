//! Searches the files of sealed epochs and handovers for what lies behind damage.
//!
//! A search cannot tell a frame from a stranger's bytes in a payload. So the caller has to
//! verify what it gets here as it would a peer's answer.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;

use borsh::BorshDeserialize;
use keyturn_chain::{Certificate, Committee, Epochs, Genesis, Handover, HeaderRun, StoredHeader};
use keyturn_crypto::Hash;
use keyturn_storage::EpochStart;

use super::{handovers, sealed};
use crate::durable;
use crate::frame::{Head, Preamble};
use crate::layout::{Folder, HANDOVERS, SEALED};

/// A frame whose head may be damaged.
type Frame<T> = ([u8; Head::BYTES], T);
type SealedEpoch = (Frame<Vec<StoredHeader>>, Frame<Certificate>, Frame<EpochStart>);

/// Reads a data directory's files, and what was set aside from them. It changes none.
#[derive(Debug)]
pub struct Salvage {
    epochs: Epochs,
    sealed: Folder,
    handovers: Folder,
    /// The number of the sealed file that was searched last, and its finds by epoch.
    found_epochs: Option<(u64, BTreeMap<u64, Vec<SealedEpoch>>)>,
    found_committees: Option<Vec<Committee>>,
}

impl Salvage {
    pub fn new(data: &Path, genesis: &Genesis) -> Self {
        Self {
            epochs: genesis.epochs(),
            sealed: Folder::new(data, genesis.hash(), SEALED),
            handovers: Folder::new(data, genesis.hash(), HANDOVERS),
            found_epochs: None,
            found_committees: None,
        }
    }

    /// All that looks like the whole of `epoch`, which `next_committee` follows.
    pub fn runs(&mut self, epoch: u64, next_committee: Hash) -> io::Result<Vec<HeaderRun>> {
        let file = epoch / sealed::file_epochs(self.epochs);
        let found = match self.found_epochs.take() {
            Some((searched, found)) if searched == file => found,
            _ => self.search_sealed(file)?,
        };
        let (_, found) = self.found_epochs.insert((file, found));
        let run = |((_, headers), (_, certificate), (_, start)): SealedEpoch| {
            let EpochStart { parent, earlier_epochs } = start;
            HeaderRun { epoch, parent, earlier_epochs, headers, next_committee, certificate }
        };
        Ok(found.get(&epoch).into_iter().flatten().cloned().map(run).collect())
    }

    fn search_sealed(&self, file: u64) -> io::Result<BTreeMap<u64, Vec<SealedEpoch>>> {
        let mut by_epoch = BTreeMap::<_, Vec<_>>::new();
        for found in self.read_epochs::<SealedEpoch>(file)? {
            let (_, (_, seal), _) = &found;
            if self.epochs.is_last(seal.statement.height) {
                by_epoch.entry(self.epochs.of(seal.statement.height)).or_default().push(found);
            }
        }
        Ok(by_epoch)
    }

    fn read_epochs<T: BorshDeserialize>(&self, file: u64) -> io::Result<Vec<T>> {
        // Other bytes can pass for a list of headers that runs to the file's end, from every start.
        let fits_epoch = |mut bytes: &[u8]| {
            Frame::<u32>::deserialize(&mut bytes)
                .is_ok_and(|(_, count)| u64::from(count) <= self.epochs.0)
        };
        search(&self.sealed, file, sealed::PARTS, fits_epoch)
    }

    /// What looks like the committee of this number.
    pub fn committee(&mut self, number: u32) -> io::Result<Option<Committee>> {
        if self.found_committees.is_none() {
            let found = handovers(&self.handovers)?;
            self.found_committees = Some(found.map(|it| it.committee).collect());
        }
        Ok(self.found_committees.iter().flatten().find(|it| it.number == number).cloned())
    }
}

/// All that looks like a handover.
pub(super) fn handovers(folder: &Folder) -> io::Result<impl Iterator<Item = Handover>> {
    let found = search::<Frame<Handover>>(folder, handovers::ONLY_FILE, 1, |_| true)?.into_iter();
    Ok(found.map(|(_, it)| it).filter(|it| it.header.next_committee == it.committee.hash()))
}

/// Reads a value of so many `frames` wherever one may begin: at the first frame of the file or of a
/// tail that was set aside, at an intact head that begins one, and after one that ends another.
fn search<T: BorshDeserialize>(
    folder: &Folder,
    file: u64,
    frames: u64,
    may_begin: impl Fn(&[u8]) -> bool,
) -> io::Result<Vec<T>> {
    let (path, framing, mut found) = (folder.path(file), folder.preamble.framing(), Vec::new());
    for path in folder.damaged_paths(file)?.into_iter().chain([path]) {
        let bytes = durable::if_present(fs_err::read(path))?.unwrap_or_default();
        let mut starts = vec![0, Preamble::BYTES];
        for at in (0..bytes.len()).filter(|&at| framing.starts_whole_frame(&bytes[at..])) {
            let head = framing.head(&bytes[at..]).expect("it starts a frame");
            starts.extend(head.key.is_multiple_of(frames).then_some(at));
            let end = at + head.frame_bytes() as usize;
            starts.extend((head.key % frames == frames - 1).then_some(end));
        }
        starts.sort_unstable();
        starts.dedup();
        let rests = starts.iter().filter_map(|&at| bytes.get(at..)).filter(|rest| may_begin(rest));
        found.extend(rests.filter_map(|mut rest| T::deserialize(&mut rest).ok()));
    }
    Ok(found)
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::io::Read;

    use super::*;

    thread_local!(static BYTES_READ: Cell<u64> = const { Cell::new(0) });

    /// Reads as an epoch does, and counts the bytes.
    struct Counted;

    impl BorshDeserialize for Counted {
        fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
            let mut reader = reader.take(u64::MAX);
            let epoch = SealedEpoch::deserialize_reader(&mut reader);
            BYTES_READ.set(BYTES_READ.get() + (u64::MAX - reader.limit()));
            epoch.map(|_| Self)
        }
    }

    #[test]
    fn a_search_does_not_read_to_the_end_of_the_file_from_every_start() {
        let data = tempfile::tempdir().unwrap();
        let [sealed, handovers] =
            [SEALED, HANDOVERS].map(|kind| Folder::new(data.path(), Hash([7; 32]), kind));
        let mut bytes = sealed.preamble.to_bytes();
        for epoch in 0..300 {
            // One in ten begins a list of an epoch's length. The others claim to outlast the file.
            let count: u32 = if epoch % 10 == 0 { 10 } else { 1 << 20 };
            let key = epoch * sealed::PARTS;
            sealed.preamble.framing().push(&mut bytes, key, &(count, [0u8; 1000])).unwrap();
        }
        sealed.prepare().unwrap();
        fs_err::write(sealed.path(0), &bytes).unwrap();
        let (epochs, found_epochs, found_committees) = (Epochs(10), None, None);
        let salvage = Salvage { epochs, sealed, handovers, found_epochs, found_committees };
        salvage.read_epochs::<Counted>(0).unwrap();
        let read = BYTES_READ.get();
        assert!((1..=bytes.len() as u64).contains(&read), "{read} of {}", bytes.len());
    }
}
