//! Checks a frame against the node's own headers, whether it is on its way into an archive or out of one.

use std::io;
use std::ops::Range;

use keyturn_chain::{Ballot, Body, Certificate, Header, HeaderRun, Height, Schedule, decode};
use keyturn_crypto::Hash;
use keyturn_ledger::Manifest;
use keyturn_storage::damaged;

use crate::Supply;

pub fn wrong(what: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("it holds another {what}"))
}

/// The body in `bytes`, if it is the one whose contents have this hash.
pub fn verified_body(height: Height, contents: &Hash, bytes: &[u8]) -> io::Result<Body> {
    let body = decode::<Body>(bytes).ok().filter(|body| body.contents().hash() == *contents);
    let cause = || format!("the archive's body of block {height} does not match its header");
    body.ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, cause()))
}

/// Checks the frame of a snapshot that has this `key`, which is above that of the `manifest`.
pub fn check_chunk(manifest: &Manifest, key: u64, bytes: &[u8]) -> io::Result<()> {
    let chunk = decode::<Vec<u8>>(bytes).map_err(damaged)?;
    manifest.check_chunk(key as u32 - 1, &chunk).map_err(damaged)
}

/// Checks the certificates of one run's blocks.
pub struct Certifier<'a> {
    schedule: &'a Schedule,
    first: Height,
    headers: Vec<(Header, Hash)>,
}

impl<'a> Certifier<'a> {
    pub fn new(run: &HeaderRun, schedule: &'a Schedule) -> Self {
        let (first, mut headers) = (schedule.epochs().first_header(run.epoch), Vec::new());
        let committee = schedule.committee_at(first).hash();
        run.expand(schedule.epochs(), committee, |header, hash| headers.push((header, hash)));
        Self { schedule, first, headers }
    }

    /// The last block's is in the manifest.
    pub fn heights(&self) -> Range<u64> {
        self.first.0..self.first.0 + self.headers.len() as u64 - 1
    }

    /// The certificate in `bytes`, if it is one of the block at `height`. It verifies no signature.
    pub fn of_block(&self, height: Height, bytes: &[u8]) -> io::Result<Certificate> {
        let ballot = Ballot::Commit(self.header(height).1);
        let found = decode::<Certificate>(bytes).ok().filter(|it| it.statement.ballot == ballot);
        found.ok_or_else(|| wrong("block's certificate"))
    }

    pub fn verify(&self, height: Height, certificate: &Certificate) -> io::Result<()> {
        let verified = self.schedule.verify_commit(&self.header(height).0, certificate);
        verified.map(drop).map_err(|_| wrong("block's certificate"))
    }

    /// Those certificates of `supply` whose signatures verify.
    pub fn verified<'s>(&'s self, mut supply: Supply<'s>) -> Supply<'s> {
        let verify = |height, bytes: &[u8]| self.verify(height, &self.of_block(height, bytes)?);
        Box::new(move |key, _| supply(key, &mut |key, bytes| verify(Height(key), bytes)))
    }

    fn header(&self, height: Height) -> &(Header, Hash) {
        &self.headers[height.since(self.first) as usize]
    }
}
