//! The votes that a node keeps, to show them to machines that their validators have left.

use std::path::Path;

use keyturn_chain::Vote;
use keyturn_crypto::Hash;

use crate::frame::Preamble;
use crate::small_files::ValueFile;

pub const FILE: &str = "peers.votes";

pub fn file(data: &Path, network: Hash) -> ValueFile<Vec<Vote>> {
    ValueFile::new(data.join(FILE), Preamble::new(*b"pvot", network))
}

/// Every peer keeps such votes too, so their loss here stops no start.
pub fn read(data: &Path, network: Hash) -> Vec<Vote> {
    let votes = file(data, network).read();
    let votes = votes.inspect_err(|error| tracing::warn!(%error, "cannot read its peers' votes"));
    votes.ok().flatten().unwrap_or_default()
}
