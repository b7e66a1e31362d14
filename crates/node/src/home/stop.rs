//! Stops that must outlast a restart.
//!
//! A start trusts the stored chain, and copies the postings of its blocks without executing them. So
//! a node that has stopped at a block which it cannot accept would go on past it.

use std::path::PathBuf;

use keyturn_chain::Format;
use keyturn_protocol::executor::Stop;
use serde::{Deserialize, Serialize};

use super::{Home, HomeError, files};

#[derive(Serialize, Deserialize)]
struct Stopped {
    format: Format,
    cause: String,
}

impl Home {
    /// It is outside `data/`, since a wiped node would skip the block too.
    fn stop_path(&self) -> PathBuf {
        self.dir().join("stopped.json")
    }

    /// Records `stop`, if it is one that the next start would not meet again.
    pub(crate) fn keep_stop(&self, stop: &Stop) -> Result<(), HomeError> {
        if !matches!(stop, Stop::Diverged(..) | Stop::Conflict(..) | Stop::Fork { .. }) {
            return Ok(());
        }
        let (path, stopped) =
            (self.stop_path(), Stopped { format: Format, cause: stop.to_string() });
        files::write_json(&path, &stopped).map_err(HomeError::at(&path))
    }

    /// The file stops a start even if it cannot be read.
    pub(crate) fn require_no_stop(&self) -> anyhow::Result<()> {
        let path = self.stop_path();
        if !path.try_exists()? {
            return Ok(());
        }
        let read = files::read_json::<Stopped>(&path, "the record of a stop");
        anyhow::bail!(
            "this node has stopped before: {}. Have the operators find the cause and agree on the \
             history. Only then remove {}",
            read.map_or_else(|error| error.to_string(), |stopped| stopped.cause),
            path.display()
        )
    }
}
