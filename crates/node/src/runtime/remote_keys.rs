//! A validator's keys in a remote signer, which serves one node at a time.

use std::env;
use std::os::unix::process::CommandExt;
use std::process::Command;

use anyhow::Result;
use keyturn_crypto::{Keyring, PublicKey};
use keyturn_signer::{Lease, Renewal};
use keyturn_storage::{Log, Record, Recovered};

pub struct RemoteKeys {
    lease: Lease,
    /// Whether this process was served at its start, when it held its record against the guard.
    may_sign: bool,
    /// Empty while it is not served.
    pub keyring: Keyring,
    /// Why it is not served, as last logged.
    trouble: Option<String>,
}

impl RemoteKeys {
    /// Asks to be served. If the guard holds votes that `record` lacks, it gets them, and is marked
    /// as lost: it also lacks the certificates and blocks that they rest on.
    pub fn start(lease: Lease, record: &mut impl Log, recovered: &mut Recovered) -> Result<Self> {
        let mut keys = Self { lease, may_sign: false, keyring: Keyring::default(), trouble: None };
        let Some(Renewal::Taken(keyring, mut guarded)) = keys.renew() else { return Ok(keys) };
        guarded.retain(|vote| {
            let is_it = |held: &Record| matches!(held, Record::Signed(own) if own.statement == vote.statement);
            !recovered.records.iter().any(is_it)
        });
        if !guarded.is_empty() {
            tracing::warn!(
                votes = guarded.len(),
                "the signer holds votes that this node's record lacks"
            );
            let lacking: Vec<_> = guarded.into_iter().map(Record::Signed).collect();
            record.set_lost(true)?;
            record.append_and_sync(&lacking)?;
            recovered.records.extend(lacking);
            recovered.lost = true;
        }
        Ok(Self { may_sign: true, keyring, ..keys })
    }

    /// Renews the lease, and says whether the replica must be given [`Self::keyring`] anew: since
    /// it has changed, or so that it tries again after a signature that failed.
    ///
    /// A process that starts or stops being the one that is served restarts. A standby so reads the
    /// guard and asks its peers like any returning validator, and the one that it replaces gives up
    /// the links on which it proved the validator's keys.
    pub fn look(&mut self) -> Result<bool> {
        let has_failed = self.lease.take_failure();
        let keyring = match (self.renew(), self.may_sign) {
            (Some(Renewal::Kept(keyring)), true) => keyring,
            (None, _) | (Some(Renewal::Busy), false) => Keyring::default(),
            (Some(Renewal::Busy), true) => return Err(restart("another node has taken over")),
            (Some(Renewal::Kept(_) | Renewal::Taken(..)), _) => return Err(restart("taking over")),
        };
        let has_changed = public_keys(&keyring).ne(public_keys(&self.keyring));
        self.keyring = keyring;
        Ok(has_changed || has_failed)
    }

    fn renew(&mut self) -> Option<Renewal> {
        let renewal = self.lease.renew();
        let trouble = match &renewal {
            Err(error) => Some(format!("{error:#}")),
            Ok(Renewal::Busy) => Some("it serves another node, so this one stands by".to_owned()),
            Ok(_) => None,
        };
        match &trouble {
            same if *same == self.trouble => {}
            Some(why) => tracing::warn!("no keys from the signer: {why}"),
            None => tracing::info!("the signer serves this node"),
        }
        self.trouble = trouble;
        renewal.ok()
    }
}

fn public_keys(keyring: &Keyring) -> impl Iterator<Item = &PublicKey> {
    keyring.0.iter().map(|secret| secret.public())
}

/// Runs this program anew in this process, which to its files is a kill. It returns only on failure.
fn restart(why: &str) -> anyhow::Error {
    tracing::warn!("restarting: {why}");
    let program = env::current_exe();
    let error = program
        .map_or_else(|error| error, |it| Command::new(it).args(env::args_os().skip(1)).exec());
    anyhow::Error::new(error).context("cannot restart by itself; start the node again")
}
