//! The binary answer to a submission.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::{Contents, Header, Outcome, Receipt, Transfer};
use keyturn_crypto::Hash;

use crate::ApiError;

const COMMITTED: u8 = 0;
const FAILED: u8 = 1;
const COMMITTED_WITH_SHARED_PATHS: u8 = 2;

/// No tree of transfers is deeper, and no request has more payments. They bound what a short frame
/// can make its reader hold.
const MAX_PATH_HASHES: usize = 32;
const MAX_INCLUSIONS: usize = 1 << 17;

/// One frame of the binary answer to a submission.
///
/// The status line comes as soon as the node has taken the request. Frames follow as results come
/// in, until each payment has had exactly one. An index is a payment's place in the request, where
/// each member of a bulk counts.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Progress {
    Committed(Box<Receipts>),
    Failed(Vec<(u32, ApiError)>),
}

/// Encodes a [`Progress`] so that each path leaves out the hashes that it ends with in common with
/// the path before. One request's payments lie side by side in a block, so about two hashes are left
/// of each. It decodes as a `Progress`.
pub struct SharingPaths<'a>(pub &'a Progress);

impl BorshSerialize for Progress {
    fn serialize<W: Write>(&self, to: &mut W) -> io::Result<()> {
        match self {
            Self::Committed(receipts) => (COMMITTED, receipts).serialize(to),
            Self::Failed(errors) => (FAILED, errors).serialize(to),
        }
    }
}

impl BorshSerialize for SharingPaths<'_> {
    fn serialize<W: Write>(&self, to: &mut W) -> io::Result<()> {
        let Progress::Committed(receipts) = self.0 else { return self.0.serialize(to) };
        let Receipts { header, contents, inclusions } = &**receipts;
        (COMMITTED_WITH_SHARED_PATHS, header, contents, inclusions.len() as u32).serialize(to)?;
        let mut before: &[Hash] = &[];
        for (index, Inclusion { other, outcome, position, path }) in inclusions {
            let from_the_top = path.iter().rev().zip(before.iter().rev());
            let shared = from_the_top.take_while(|(own, earlier)| own == earlier).count();
            let own = &path[..path.len() - shared];
            (index, other, outcome, position, own, shared as u8).serialize(to)?;
            before = path;
        }
        Ok(())
    }
}

impl BorshDeserialize for Progress {
    fn deserialize_reader<R: Read>(from: &mut R) -> io::Result<Self> {
        match u8::deserialize_reader(from)? {
            COMMITTED => BorshDeserialize::deserialize_reader(from).map(Self::Committed),
            FAILED => BorshDeserialize::deserialize_reader(from).map(Self::Failed),
            COMMITTED_WITH_SHARED_PATHS => {
                with_shared_paths(from).map(|it| Self::Committed(it.into()))
            }
            _ => Err(malformed("a frame has an unknown tag")),
        }
    }
}

fn with_shared_paths(from: &mut impl Read) -> io::Result<Receipts> {
    let (header, contents, count): (_, _, u32) = BorshDeserialize::deserialize_reader(from)?;
    if count as usize > MAX_INCLUSIONS {
        return Err(malformed("a frame has more results than a request has payments"));
    }
    let mut inclusions: Vec<(u32, Inclusion)> = Vec::new();
    for _ in 0..count {
        let (index, mut inclusion, shared): (u32, Inclusion, u8) =
            BorshDeserialize::deserialize_reader(from)?;
        let before = inclusions.last().map_or(&[][..], |(_, before)| &before.path);
        let start = before
            .len()
            .checked_sub(shared.into())
            .filter(|_| usize::from(shared) <= MAX_PATH_HASHES);
        let start = start.ok_or_else(|| malformed("a path shares more hashes than there are"))?;
        inclusion.path.extend_from_slice(&before[start..]);
        inclusions.push((index, inclusion));
    }
    Ok(Receipts { header, contents, inclusions })
}

fn malformed(cause: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, cause)
}

/// Receipts of one block, less what they share and what the client has already.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Receipts {
    pub header: Header,
    pub contents: Contents,
    pub inclusions: Vec<(u32, Inclusion)>,
}

/// The place in a block of the transfer that holds a submitted transfer's reference.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Inclusion {
    /// That transfer, unless it is the submitted one, as that block lists it. If the two are not the same
    /// payment, this is a conflict.
    pub other: Option<Transfer>,
    pub outcome: Outcome,
    pub position: u32,
    pub path: Vec<Hash>,
}

impl Inclusion {
    /// The whole receipt, unverified. For a bulk, `submitted` is the member as a bare transfer.
    pub fn receipt(self, submitted: &Transfer, header: &Header, contents: &Contents) -> Receipt {
        let Self { other, outcome, position, path } = self;
        let transfer = other.unwrap_or_else(|| contents.listed(submitted));
        Receipt { transfer, outcome, position, path, contents: *contents, header: header.clone() }
    }
}
