//! The changes of committee, in one file.

use std::io;
use std::path::Path;

use keyturn_chain::{Committee, Genesis, Handover, Height};
use keyturn_crypto::Hash;
use parking_lot::RwLock;

use crate::file_set::FileSet;
use crate::layout::{Folder, HANDOVERS};

const ONLY_FILE: u64 = 0;

#[derive(Debug)]
pub(super) struct Handovers {
    files: FileSet,
    first: Committee,
    /// Each committee's first height and hash, by number.
    committees: RwLock<Vec<(Height, Hash)>>,
}

impl Handovers {
    pub fn open(data: &Path, genesis: &Genesis) -> io::Result<Self> {
        let files = FileSet::open(Folder::new(data, genesis.hash(), HANDOVERS))?;
        let mut committees = vec![(Height::GENESIS, genesis.committee().hash())];
        let numbers = files.recover(ONLY_FILE)?;
        if numbers.is_empty() {
            // So a directory that holds no block yet still refuses another network's genesis.
            files.append(ONLY_FILE, 0, &())?;
        }
        for number in numbers.into_iter().skip(1) {
            let Handover { committee, .. } = files.require(ONLY_FILE, number)?.value()?;
            committees.push((committee.first_height, committee.hash()));
        }
        files.sync()?;
        Ok(Self { files, first: genesis.committee(), committees: RwLock::new(committees) })
    }

    pub fn get(&self, number: u32) -> io::Result<Option<Handover>> {
        let is_held = (1..self.committees.read().len()).contains(&(number as usize));
        is_held.then(|| self.files.require(ONLY_FILE, number.into())?.value()).transpose()
    }

    pub fn committee(&self, number: u32) -> io::Result<Option<Committee>> {
        if number == 0 {
            return Ok(Some(self.first.clone()));
        }
        Ok(self.get(number)?.map(|handover| handover.committee))
    }

    pub fn number_at(&self, height: Height) -> u32 {
        self.committees.read().partition_point(|&(first, _)| first <= height) as u32 - 1
    }

    pub fn newest(&self) -> u32 {
        self.committees.read().len() as u32 - 1
    }

    pub fn committee_hash(&self, height: Height) -> Hash {
        let committees = self.committees.read();
        committees[committees.partition_point(|&(first, _)| first <= height) - 1].1
    }

    pub fn append(&self, handover: &Handover) -> io::Result<()> {
        let committee = &handover.committee;
        assert_eq!(
            committee.number as usize,
            self.committees.read().len(),
            "handovers have no gap"
        );
        self.files.append(ONLY_FILE, committee.number.into(), handover)?;
        self.files.sync()?;
        self.committees.write().push((committee.first_height, committee.hash()));
        Ok(())
    }
}
