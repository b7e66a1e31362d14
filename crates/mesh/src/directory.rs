//! Where validators say that they can be reached.
//!
//! A validator sends its signed announcement on each new link. A node that lacks a link to a member
//! asks one validator at a time, and one listed guest, for that member's newest announcement, so nothing is flooded. Addresses
//! only say where to dial: whoever answers there must still prove who it is.
//!
//! A machine that a validator has left still has its keys, and announces too. So each of a validator's
//! recent addresses is dialled, and the one that is kept for the next start is where it last voted.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::ValidatorId;
use keyturn_crypto::{Domain, Hash, Keys, Signable, Signatures};

use super::fault::Fault;
use super::limits::MAX_INSTANCES;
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
    /// From a relay, while the only linked process of its validator has stopped. It need not be the newest.
    Search,
}

#[derive(Default)]
pub struct Directory {
    /// Where each validator last voted, or else the first address that it announced.
    addresses: BTreeMap<ValidatorId, PeerAddress>,
    /// Only those by current keys, one for each address, with the newest last.
    announcements: BTreeMap<ValidatorId, Vec<(PeerAddress, Announcement)>>,
}

impl Directory {
    /// With the addresses that an earlier run had learned.
    pub fn new(addresses: BTreeMap<ValidatorId, PeerAddress>) -> Self {
        Self { addresses, announcements: BTreeMap::new() }
    }

    pub fn addresses(&self) -> &BTreeMap<ValidatorId, PeerAddress> {
        &self.addresses
    }

    /// Every address at which a validator may be.
    pub fn places(&self) -> impl Iterator<Item = (ValidatorId, &PeerAddress)> {
        let announced =
            self.announcements.iter().flat_map(|(id, held)| held.iter().map(|it| (*id, &it.0)));
        self.addresses.iter().map(|(id, address)| (*id, address)).chain(announced)
    }

    fn held(&self, validator: ValidatorId) -> impl Iterator<Item = &Announcement> {
        self.announcements.get(&validator).into_iter().flatten().map(|(_, held)| held)
    }

    /// The time of the newest announcement that is held for `validator`, or 0.
    pub fn time_of(&self, validator: ValidatorId) -> u64 {
        self.held(validator).last().map_or(0, |held| held.whereabouts.time_ms)
    }

    pub fn newer_than(
        &self,
        validator: ValidatorId,
        time_ms: u64,
    ) -> impl Iterator<Item = &Announcement> {
        self.held(validator).filter(move |held| held.whereabouts.time_ms > time_ms)
    }

    /// Notes that the process which announced `address` votes. Returns whether that is news.
    pub fn confirm(&mut self, validator: ValidatorId, address: &PeerAddress) -> bool {
        let is_news = self.addresses.get(&validator) != Some(address);
        self.addresses.extend(is_news.then(|| (validator, address.clone())));
        is_news
    }

    /// Takes `new` if its validator's current `keys` signed it and it is news. Returns its address
    /// then. Other keys are no fault, since the two nodes may be in different epochs.
    pub fn take(
        &mut self,
        new: Announcement,
        source: Source,
        keys: Option<&Keys>,
        network: &Hash,
    ) -> Result<Option<PeerAddress>, Fault> {
        let Whereabouts { validator, time_ms, ref address } = new.whereabouts;
        let is_newest = source == Source::Signer || time_ms > self.time_of(validator);
        let is_elsewhere = || self.held(validator).all(|it| it.whereabouts.address != *address);
        let is_news = match source {
            Source::Signer => true,
            _ if is_newest => self.held(validator).all(|held| *held != new),
            Source::Search => is_elsewhere(),
            Source::Relay => false,
        };
        let Some(keys) = keys.filter(|keys| is_news && keys.fingerprint() == new.keys) else {
            return Ok(None);
        };
        let address: PeerAddress =
            address.parse().map_err(|_| Fault::Misbehaved("it announced what is no address"))?;
        if self.held(validator).all(|held| *held != new) {
            keys.verify(network, &new.whereabouts, &new.signatures)
                .map_err(|_| Fault::Misbehaved("it sent a forged announcement"))?;
        }
        let held = self.announcements.entry(validator).or_default();
        held.retain(|(known, _)| *known != address);
        held.insert(if is_newest { held.len() } else { 0 }, (address.clone(), new));
        held.drain(..held.len().saturating_sub(MAX_INSTANCES));
        self.addresses.entry(validator).or_insert_with(|| address.clone());
        Ok(Some(address))
    }

    /// Forgets what other keys than each validator's `current` ones have signed.
    pub fn keep_to<'a>(&mut self, current: impl Fn(ValidatorId) -> Option<&'a Keys>) {
        for (validator, held) in &mut self.announcements {
            let keys = current(*validator).map(Keys::fingerprint);
            held.retain(|(_, held)| keys == Some(held.keys));
        }
    }
}
