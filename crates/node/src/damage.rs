//! Tells the operator which file is damaged, and what to do about it.

use std::io;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail};
use keyturn_chain::ValidatorId;
use keyturn_protocol::executor::Stop;
use keyturn_storage::ChainReader;
use keyturn_store::ChainStore;

use crate::{Handle, HomeError};

const REMEDY: &str = "Put back a good copy of the file. Or, if other nodes hold the chain, move \
    data/ aside, move only its signing.* files into a new one, and start the node again";

/// How long a validator that is a quorum by itself waits for its record or a peer to mend damage.
const PATIENCE: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_millis(250);

/// Adds the remedy to an error that damage to a file may have caused.
pub(crate) fn with_remedy(mut error: anyhow::Error) -> anyhow::Error {
    if let Some(HomeError { path, cause }) = error.downcast_mut() {
        let is_given = |extension| ["key", "json", "toml"].iter().any(|it| extension == *it);
        if path.extension().is_some_and(is_given) && path.exists() {
            *cause = format!("{}. If the file is damaged, put back a good copy", cause.trim_end());
        }
        return error;
    }
    let cause = match error.downcast_ref() {
        Some(Stop::Storage(cause)) => Some(cause),
        _ => error.downcast_ref::<io::Error>(),
    };
    match cause.map(io::Error::kind) {
        Some(io::ErrorKind::InvalidData) => anyhow!("{error:#}. {REMEDY}"),
        _ => error,
    }
}

fn describe(file: &Path) -> String {
    format!("damaged file: {} has lost data that this node needs", file.display())
}

/// Whether `validator` commits blocks that no other node need hold.
fn is_alone(store: &ChainStore, validator: Option<ValidatorId>) -> io::Result<bool> {
    let committee = store.committee(store.newest_committee())?;
    Ok(committee.is_some_and(|it| it.is_quorum(it.weight_of(validator))))
}

/// Peers give lost headers back. A validator that needs no peers would decide those heights anew.
pub(crate) fn require_headers(store: &ChainStore, validator: Option<ValidatorId>) -> Result<()> {
    let Some(file) = store.file_that_lost_headers() else { return Ok(()) };
    if is_alone(store, validator)? {
        bail!("{}. {REMEDY}", describe(&file));
    }
    tracing::warn!("{}, so peers are asked for it", describe(&file));
    Ok(())
}

impl Handle {
    /// Why the node cannot get back to where it was, if that is for damage.
    pub(crate) fn damage(&self) -> Option<String> {
        let state = self.ledger.read().as_ref().map(|applied| applied.height);
        let file = self.store.file_that_holds_back(state)?;
        Some(format!("{}, and no peer has given it yet. {REMEDY}", describe(&file)))
    }
}

/// Fails once damage has held back a validator that has no peers to wait for.
pub(crate) fn stop_if_alone(node: &Handle) -> Result<()> {
    let (tip, mut last_well) = (node.store.extent().headers, Instant::now());
    while is_alone(&node.store, node.config.validator)? && node.reached.read().height <= tip {
        match node.damage() {
            Some(damage) if last_well.elapsed() > PATIENCE => bail!(damage),
            Some(_) => {}
            None => last_well = Instant::now(),
        }
        std::thread::sleep(PAUSE);
    }
    Ok(())
}
