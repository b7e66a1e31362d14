//! The proof that a validator signed conflicting votes. No block holds it, so it is kept outside
//! `data/`, which may be deleted.

use std::fs;
use std::path::PathBuf;

use keyturn_api::Equivocation;
use keyturn_chain::Format;
use keyturn_crypto::Hash;
use serde::{Deserialize, Serialize};

use super::{Home, HomeError, files};

#[derive(Serialize, Deserialize)]
struct ProofFile {
    /// Release 0.2 wrote none.
    format: Option<Format>,
    #[serde(flatten)]
    proof: Equivocation,
}

impl Home {
    fn equivocations_dir(&self, network: &Hash) -> PathBuf {
        self.dir().join(format!("{network}.equivocations"))
    }

    /// Those that were kept for this network. A file that cannot be read is reported and left.
    pub(crate) fn equivocations(&self, network: &Hash) -> Vec<Equivocation> {
        let entries = fs::read_dir(self.equivocations_dir(network)).into_iter().flatten().flatten();
        let read = |entry: fs::DirEntry| {
            let read = files::read_json(&entry.path(), "an equivocation");
            let read = read.map(|file: ProofFile| file.proof);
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
        let file = ProofFile { format: Some(Format), proof: proof.clone() };
        files::write_json(&path, &file).map_err(HomeError::at(&path))
    }
}
