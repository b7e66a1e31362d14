//! Where validators say that they can be reached.
//!
//! A validator sends its signed announcement on each new link. A node that lacks a link to a member
//! asks one validator at a time, and one listed guest, for that member's newest announcement, so nothing is flooded. Addresses
//! only say where to dial: whoever answers there must still prove who it is.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::ValidatorId;
use keyturn_crypto::{Domain, Hash, Keys, Signable, Signatures};

use super::fault::Fault;
use crate::PeerAddress;

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Whereabouts {
    pub validator: ValidatorId,
    /// The signer's clock, in milliseconds since 1970. It only orders one validator's announcements.
    pub time_ms: u64,
    pub address: String,
}

impl Signable for Whereabouts {
    const DOMAIN: Domain = Domain::new("keyturn/1/address");
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Announcement {
    pub whereabouts: Whereabouts,
    /// The fingerprint of the keys that signed.
    pub keys: Hash,
    pub signatures: Signatures,
}

/// How an announcement came.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Source {
    /// On its validator's own link. It is then the newest, whatever that machine's clock says.
    Signer,
    Relay,
}

#[derive(Default)]
pub struct Directory {
    addresses: BTreeMap<ValidatorId, PeerAddress>,
    /// Only those by current keys. An address outlives its announcement.
    announcements: BTreeMap<ValidatorId, Announcement>,
}

impl Directory {
    /// With the addresses that an earlier run had learned.
    pub fn new(addresses: BTreeMap<ValidatorId, PeerAddress>) -> Self {
        Self { addresses, announcements: BTreeMap::new() }
    }

    pub fn addresses(&self) -> &BTreeMap<ValidatorId, PeerAddress> {
        &self.addresses
    }

    /// The time of the announcement that is held for `validator`, or 0.
    pub fn time_of(&self, validator: ValidatorId) -> u64 {
        self.announcements.get(&validator).map_or(0, |held| held.whereabouts.time_ms)
    }

    pub fn newer_than(&self, validator: ValidatorId, time_ms: u64) -> Option<&Announcement> {
        self.announcements.get(&validator).filter(|held| held.whereabouts.time_ms > time_ms)
    }

    /// Takes `new` if its validator's current `keys` signed it and it is news. Returns whether that
    /// changed an address. Other keys are no fault, since the two nodes may be in different epochs.
    pub fn take(
        &mut self,
        new: Announcement,
        source: Source,
        keys: Option<&Keys>,
        network: &Hash,
    ) -> Result<bool, Fault> {
        let Whereabouts { validator, time_ms, ref address } = new.whereabouts;
        let is_news = match source {
            Source::Signer => self.announcements.get(&validator) != Some(&new),
            Source::Relay => time_ms > self.time_of(validator),
        };
        let Some(keys) = keys.filter(|keys| is_news && keys.fingerprint() == new.keys) else {
            return Ok(false);
        };
        let address: PeerAddress =
            address.parse().map_err(|_| Fault::Misbehaved("it announced what is no address"))?;
        keys.verify(network, &new.whereabouts, &new.signatures)
            .map_err(|_| Fault::Misbehaved("it sent a forged announcement"))?;
        self.announcements.insert(validator, new);
        Ok(self.addresses.insert(validator, address.clone()) != Some(address))
    }

    /// Forgets what other keys than each validator's `current` ones have signed.
    pub fn keep_to<'a>(&mut self, current: impl Fn(ValidatorId) -> Option<&'a Keys>) {
        self.announcements.retain(|validator, held| {
            current(*validator).is_some_and(|keys| keys.fingerprint() == held.keys)
        });
    }
}
