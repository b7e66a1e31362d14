//! One network's archive.

use std::fmt::Debug;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use keyturn_chain::{Checkpoint, Epochs, Genesis};
use keyturn_crypto::Hash;
use keyturn_storage::ChainReader;
use keyturn_store::{Head, Preamble};

use crate::errors::{cut_short, damaged};
use crate::{Access, Bucket, Location};

/// It checks checksums. Hashes and signatures are the caller's to verify.
#[derive(Debug, Clone)]
pub struct Archive {
    bucket: Bucket,
    network: Hash,
    epochs: Epochs,
    /// It is false once a listing has shown that no earlier release has written here.
    pub(crate) may_have_old_layout: Arc<AtomicBool>,
}

/// One history, which gives the names of its objects.
pub trait Lineage: Debug + Send + Sync {
    /// The last block of an epoch. It is [`NotFound`](io::ErrorKind::NotFound) if that is not known.
    fn end_of(&self, epoch: u64) -> io::Result<Checkpoint>;
}

impl<R: ChainReader + Debug + Send + Sync> Lineage for R {
    fn end_of(&self, epoch: u64) -> io::Result<Checkpoint> {
        let (height, tip) = (self.epochs().last(epoch), self.extent().headers);
        let hash = match height.cmp(&tip) {
            std::cmp::Ordering::Less => self.epoch_start(epoch + 1).map(|it| Some(it?.parent)),
            std::cmp::Ordering::Equal => self.header(height).map(|it| Some(it?.hash())),
            std::cmp::Ordering::Greater => Ok(None),
        };
        // Damage to the disk must not pass for the archive's.
        let hash = hash.map_err(io::Error::other)?.ok_or_else(|| {
            io::Error::new(io::ErrorKind::NotFound, format!("the node lacks block {height}"))
        })?;
        Ok(Checkpoint { height, hash })
    }
}

impl Archive {
    pub fn new(bucket: Bucket, genesis: &Genesis) -> Self {
        let may_have_old_layout = Arc::new(true.into());
        Self { bucket, network: genesis.hash(), epochs: genesis.epochs(), may_have_old_layout }
    }

    pub fn open(location: &Location, genesis: &Genesis) -> io::Result<Self> {
        Ok(Self::new(Bucket::open(location, Access::default())?, genesis))
    }

    /// Opens an archive to write to, which may be new, and [claims](Self::claim) it.
    pub fn create(location: &Location, genesis: &Genesis) -> io::Result<Self> {
        let bucket = Bucket::open(location, Access { creates: true, ..Access::default() })?;
        let archive = Self::new(bucket, genesis);
        archive.claim(genesis).map(|()| archive)
    }

    pub fn bucket(&self) -> &Bucket {
        &self.bucket
    }

    pub(crate) fn through(&self, bucket: fn(&Bucket) -> Bucket) -> Self {
        Self { bucket: bucket(&self.bucket), ..self.clone() }
    }

    pub fn network(&self) -> Hash {
        self.network
    }

    pub fn epochs(&self) -> Epochs {
        self.epochs
    }

    /// The bytes of an object that holds one value.
    pub(crate) fn wrap(
        &self,
        tag: [u8; 4],
        key: u64,
        value: &impl BorshSerialize,
    ) -> io::Result<Bytes> {
        let preamble = Preamble::new(tag, self.network);
        let mut bytes = preamble.to_bytes();
        preamble.framing().push(&mut bytes, key, value).map(|_| bytes.into())
    }

    pub(crate) fn unwrap<T: BorshDeserialize>(
        &self,
        tag: [u8; 4],
        name: &str,
        bytes: &[u8],
    ) -> io::Result<T> {
        let (preamble, broken) =
            (Preamble::new(tag, self.network), || damaged(name, "its checksum fails"));
        let payload = bytes.get(Preamble::BYTES + Head::BYTES..).ok_or_else(|| cut_short(name))?;
        let starts = preamble.starts(Path::new(name), bytes)?;
        let head = preamble.framing().head(&bytes[Preamble::BYTES..]).filter(|_| starts);
        match head.ok_or_else(broken)? {
            head if payload.len() < head.len as usize => Err(cut_short(name)),
            head if !head.matches(payload) => Err(broken()),
            _ => borsh::from_slice(payload).map_err(|error| damaged(name, error)),
        }
    }
}
