//! A node's side of being the one that a signer serves.

use std::time::Duration;

use anyhow::Result;
use keyturn_chain::ValidatorId;
use keyturn_crypto::{Hash, Keyring};

use crate::client::{Client, unexpected};
use crate::link::{Addresses, Doubts, ProcessId, Reply, Request};
use crate::{Claim, Credential, Guarded};

/// The answer at a start waits for the signer's disk. A process that misses it has to restart, and no
/// vote waits meanwhile.
const START_TIMEOUT: Duration = Duration::from_secs(10);

pub struct Lease {
    client: Client,
    network: Hash,
    validator: ValidatorId,
    process: ProcessId,
    /// The signer's keys when they were last listed, and the hash that it then gave for them.
    keys: Option<(Hash, Keyring)>,
    doubts: Doubts,
    /// Left with the signer by each renewal, and replaced when the lease is taken.
    pub addresses: Addresses,
}

#[derive(Debug)]
pub enum Renewal {
    /// This process has the guard's votes, and no other has been served since it took them.
    Kept(Keyring),
    /// Another may have signed since this one read its signing record.
    Taken(Keyring, Guarded),
    /// Another node is served.
    Busy,
}

impl Lease {
    pub fn new(credential: Credential, network: Hash, validator: ValidatorId) -> Self {
        Self {
            client: Client::for_a_node(credential),
            network,
            validator,
            process: rand::random(),
            keys: None,
            doubts: Doubts::default(),
            addresses: Addresses::new(),
        }
    }

    pub fn process(&self) -> ProcessId {
        self.process
    }

    /// The fingerprints of the keys that the signer's restart would lose, as of the last renewal.
    pub fn lost(&self) -> &[Hash] {
        &self.doubts.lost
    }

    /// Likewise, those that may have signed elsewhere.
    pub fn strange(&self) -> &[Hash] {
        &self.doubts.strange
    }

    /// Has the signer note that `keys` have not, as a node of release 0.4 does.
    #[cfg(test)]
    pub fn vouch_for(&self, keys: Vec<Hash>) -> Result<()> {
        self.client.ask(&Request::VouchFor(keys)).map(drop)
    }

    /// Whether a signature has failed since the last call.
    pub fn take_failure(&self) -> bool {
        self.client.take_failure()
    }

    /// Asks to be served. Call it several times a second, or a standby takes this node's place.
    pub fn renew(&mut self, claim: Claim) -> Result<Renewal> {
        let Self { network, process, validator, .. } = *self;
        let request = Request::Claim {
            network,
            validator,
            process,
            claim,
            addresses: self.addresses.clone(),
        };
        let reply = match claim {
            Claim::Starting { .. } => self.client.ask_within(&request, START_TIMEOUT),
            _ => self.client.ask(&request),
        };
        let (guarded, hash) = match reply? {
            Reply::Kept { keys, .. } => (None, keys),
            Reply::Taken { guarded, keys, addresses } => {
                self.addresses = addresses;
                (Some(guarded), keys)
            }
            Reply::TakenWithIds { guarded, ids, keys, addresses } => {
                self.addresses = addresses;
                (Some(Guarded { ids: Some(ids), ..guarded }), keys)
            }
            Reply::Busy => return Ok(Renewal::Busy),
            _ => return Err(unexpected()),
        };
        let keyring = match self.keys.take().filter(|(known, _)| *known == hash) {
            Some((_, keyring)) => keyring,
            None => {
                let keyring;
                (keyring, self.doubts) = self.client.keyring_and_doubts()?;
                keyring
            }
        };
        self.keys = Some((hash, keyring.clone()));
        Ok(match guarded {
            None => Renewal::Kept(keyring),
            Some(guarded) => Renewal::Taken(keyring, guarded.by(validator)),
        })
    }
}
