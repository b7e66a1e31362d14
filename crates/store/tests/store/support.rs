//! A chain whose hashes are right and whose signatures are filler, since no store verifies them.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use keyturn_chain::{
    AccountId, Action, Allocation, Amount, Ballot, Body, Certificate, Committee, Founder, Genesis,
    Handover, Header, Height, History, Order, Outcome, Posting, Reference, Roster, Round,
    Statement, StoredHeader, Transfer, ValidatorId, Weight,
};
use keyturn_crypto::{Hash, Scheme, SecretKey, Signatures};
use keyturn_storage::{Append, ChainWriter, EpochStart};
use keyturn_store::{ChainStore, Retention};

pub const EPOCH_BLOCKS: u64 = 10;
pub const WINDOW_BLOCKS: u64 = 12;
/// The epoch that starts the second committee.
const HANDOVER_EPOCH: u64 = 3;

pub fn genesis(name: &str) -> Genesis {
    let signer = SecretKey::from_seed(Scheme::ED25519, &[1; 32]).into();
    let founder = Founder::sign(name, "one".to_owned(), Weight(1), &signer);
    let accounts = Allocation { count: 0, supply: Amount(0), root: Hash::default() };
    let genesis = Genesis::new(name.to_owned(), 0, vec![founder], accounts);
    Genesis {
        epoch_blocks: EPOCH_BLOCKS,
        window_blocks: WINDOW_BLOCKS,
        version: keyturn_crypto::ProtocolVersion::FIRST,
        ..genesis
    }
}

pub fn account(number: u64) -> AccountId {
    AccountId(Hash::raw(&number.to_le_bytes()).0)
}

/// Block `height` has two transfers, with references that come again every 20 blocks. It touches
/// account 0, and account 1 + `height` % 7.
pub fn body(height: u64) -> Body {
    let transfer = |position: u64| {
        let order = Order::new(
            account(position),
            Reference(u128::from(height % 20).to_le_bytes()),
            Height(height + position * WINDOW_BLOCKS),
            Action::Pay { receiver: account(9), amount: Amount(height) },
        );
        (Transfer { order, signatures: Signatures::default() }, Outcome::Settled)
    };
    let posting = |number| Posting {
        account: account(number),
        balance: Amount(height),
        entries: height,
        entries_hash: Hash::default(),
    };
    let postings = vec![posting(0), posting(1 + height % 7)];
    Body {
        clock_ms: height,
        transfers: vec![transfer(0), transfer(1)],
        postings,
        ..Body::default()
    }
}

pub struct Chain {
    pub genesis: Genesis,
    committee: Committee,
    /// With the root of the epoch that each ends.
    blocks: Vec<(Header, Option<Hash>)>,
}

impl Chain {
    pub fn new(blocks: u64) -> Self {
        let genesis = genesis("test");
        let (first, first_height) = (genesis.committee(), genesis.epochs().start(HANDOVER_EPOCH));
        let committee = Committee::new(Roster { number: 1, first_height, ..Roster::clone(&first) });
        let at = |height| if height < first_height.0 { first.hash() } else { committee.hash() };
        let mut history = History::new(genesis.epochs(), genesis.hash());
        let block = |height| {
            let (contents, state) = (body(height).contents().hash(), Hash::default());
            let stored = StoredHeader { round: Round(0), time_ms: height, contents, state };
            let header = history.cursor().expand(&stored, at(height), at(height + 1));
            let root = history.push(header.hash());
            (header, root)
        };
        let blocks = (1..=blocks).map(block).collect();
        Self { genesis, committee, blocks }
    }

    /// The word of an archive is enough for it to prune.
    pub fn open(&self, data: &Path) -> ChainStore {
        let store = ChainStore::open(data, &self.genesis).unwrap();
        store.rely_on_archive();
        store
    }

    pub fn header(&self, height: u64) -> &Header {
        &self.blocks[height as usize - 1].0
    }

    pub fn certificate(&self, height: u64) -> Certificate {
        let ballot = Ballot::Commit(self.header(height).hash());
        let statement = Statement { height: Height(height), round: Round(0), ballot };
        Certificate { statement, signers: vec![(ValidatorId(0), Signatures(vec![7; 8].into()))] }
    }

    /// Appends the headers up to `last`, which must be in the store's open epoch.
    pub fn append(&self, store: &mut impl ChainWriter, last: u64) {
        let (header, epoch_root) = &self.blocks[last as usize - 1];
        let certificate = self.certificate(last);
        if header.next_committee != header.committee && store.handover(1).unwrap().is_none() {
            let (header, committee) = (header.clone(), self.committee.clone());
            store
                .append_handover(&Handover { header, seal: certificate.clone(), committee })
                .unwrap();
        }
        let first = self.header((last - last % EPOCH_BLOCKS).max(1));
        let start = EpochStart { parent: first.parent, earlier_epochs: first.earlier_epochs };
        let new = store.extent().headers.0 + 1..=last;
        let headers: Vec<_> = new.map(|height| self.header(height).stored()).collect();
        let (certificate, epoch_root) = (&certificate, *epoch_root);
        let append = Append { start, headers: &headers, last: header, certificate, epoch_root };
        store.append_headers(append).unwrap();
    }

    /// Commits each block up to `last` that the store lacks, and syncs.
    pub fn commit(&self, store: &mut impl ChainWriter, last: u64) {
        for height in store.extent().headers.0 + 1..=last {
            self.append(store, height);
            store.put_body(Height(height), &body(height)).unwrap();
        }
        store.sync().unwrap();
    }
}

pub fn maintain(store: &ChainStore, retention: Retention) {
    while store.maintain(retention).unwrap() {}
}

/// The bytes of every file under `dir` but the lock, which has none.
pub fn files(dir: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let mut found = BTreeMap::new();
    for path in fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path()) {
        if path.is_dir() {
            found.append(&mut files(&path));
        } else if !path.ends_with(".lock") {
            found.insert(path.clone(), fs::read(path).unwrap());
        }
    }
    found
}

pub fn flip(path: &Path, at: usize) {
    let mut bytes = fs::read(path).unwrap();
    bytes[at] ^= 1;
    fs::write(path, bytes).unwrap();
}

/// Gives a file's preamble the next format version, with a right checksum.
pub fn raise_version(path: &Path) {
    let mut bytes = fs::read(path).unwrap();
    bytes[12] += 1;
    let checksum = crc32fast::hash(&bytes[..46]);
    bytes[46..50].copy_from_slice(&checksum.to_le_bytes());
    fs::write(path, bytes).unwrap();
}
