//! What a node's process does with its signer's answers.

use std::io;

use keyturn_consensus::Guarding;
use keyturn_crypto::{Keyring, PublicKey};
use keyturn_storage::{Log, Record, Recovered};

use crate::{Guarded, Renewal};

/// Whether one process of a node is served, and with which keys.
#[derive(Debug, Default)]
pub struct Tenure {
    /// Whether this process was served at its start, when it held its record against the guard.
    may_sign: bool,
    guarding: Guarding,
    /// Empty while it is not served.
    keyring: Keyring,
}

/// A process that starts or stops being the one that is served restarts. A standby so reads the
/// guard and asks its peers, and the one that it replaces gives up the links on which it proved the
/// validator's keys.
#[derive(Debug, PartialEq, Eq)]
pub struct Restart {
    pub why: &'static str,
}

impl Tenure {
    /// Takes the first answer, which is `None` if the signer gave none. If the guard holds votes that
    /// `record` lacks, it gets them, and is marked as lost: it also lacks the certificates and blocks
    /// that they rest on.
    pub fn start(
        renewal: Option<Renewal>,
        record: &mut impl Log,
        recovered: &mut Recovered,
    ) -> io::Result<Self> {
        let Some(Renewal::Taken(keyring, Guarded { votes: mut guarded, is_whole })) = renewal
        else {
            return Ok(Self::default());
        };
        let guarding = match is_whole {
            true => Guarding::Whole,
            false if guarded.is_empty() => Guarding::None,
            false => Guarding::Intact,
        };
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
        Ok(Self { may_sign: true, guarding, keyring })
    }

    /// Takes a later answer, and says whether [`Self::keyring`] has changed.
    pub fn renew(&mut self, renewal: Option<Renewal>) -> Result<bool, Restart> {
        let keyring = match (renewal, self.may_sign) {
            (Some(Renewal::Kept(keyring)), true) => keyring,
            (None, _) | (Some(Renewal::Busy), false) => Keyring::default(),
            (Some(Renewal::Busy), true) => {
                return Err(Restart { why: "another node has taken over" });
            }
            (Some(Renewal::Kept(_) | Renewal::Taken(..)), _) => {
                return Err(Restart { why: "taking over" });
            }
        };
        let has_changed = public_keys(&keyring).ne(public_keys(&self.keyring));
        self.keyring = keyring;
        Ok(has_changed)
    }

    pub fn keyring(&self) -> &Keyring {
        &self.keyring
    }

    /// As of this process's start.
    pub fn guarding(&self) -> Guarding {
        self.guarding
    }
}

fn public_keys(keyring: &Keyring) -> impl Iterator<Item = &PublicKey> {
    keyring.0.iter().map(|secret| secret.public())
}
