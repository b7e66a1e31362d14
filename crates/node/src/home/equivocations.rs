//! The proof that a validator signed conflicting votes. No block holds it, so it is kept outside
//! `data/`, which may be deleted.

use std::fs;
use std::path::PathBuf;

use keyturn_api::Equivocation;
use keyturn_crypto::Hash;

use super::{Home, HomeError, files};

impl Home {
    fn equivocations_dir(&self, network: &Hash) -> PathBuf {
        self.dir().join(format!("{network}.equivocations"))
    }

    /// Those that were kept for this network. A file that cannot be read is reported and left.
    pub(crate) fn equivocations(&self, network: &Hash) -> Vec<Equivocation> {
        let entries = fs::read_dir(self.equivocations_dir(network)).into_iter().flatten().flatten();
        let read = |entry: fs::DirEntry| {
            let read = files::read_json(&entry.path(), "an equivocation");
            read.inspect_err(|error| tracing::warn!(%error, "ignoring a file")).ok()
        };
        entries.filter_map(read).collect()
    }

    pub(crate) fn keep_equivocation(
        &self,
        network: &Hash,
        proof: &Equivocation,
    ) -> Result<(), HomeError> {
        let path = self.equivocations_dir(network).join(format!("{}.json", proof.validator));
        files::write_json(&path, proof).map_err(HomeError::at(&path))
    }
}
