//! What the core asks of a validator's private keys, wherever those are kept.

use std::fmt::Debug;

use keyturn_chain::control::{Control, UnsignedNotice};
use keyturn_chain::{Member, Statement, Vote, encode};
use keyturn_crypto::{Hash, Keyring, Keys, MissingKey, try_signing};

use crate::{Answer, Report, Warrant};

/// A member of a committee, in whose name and with whose keys something is signed.
#[derive(Debug, Clone, Copy)]
pub struct Seat<'a> {
    /// The genesis hash.
    pub network: &'a Hash,
    pub committee: Hash,
    pub member: &'a Member,
}

/// It signs typed statements and never raw bytes, so it can keep a guard of its own.
pub trait Signer: Debug + Send + Sync {
    /// Whether it can sign with all of `keys`.
    fn holds(&self, keys: &Keys) -> Result<(), MissingKey>;

    /// Whether it has keys, and none of them is among `keys`.
    fn holds_only_others(&self, keys: &Keys) -> bool;

    /// Whether a signature by `keys` can take long, by their schemes or since a signer has them.
    fn is_slow(&self, keys: &Keys) -> bool;

    fn vote(
        &self,
        seat: Seat<'_>,
        statement: Statement,
        warrant: Warrant,
    ) -> Result<Vote, MissingKey>;

    fn answer(&self, seat: Seat<'_>, report: Report) -> Result<Answer, MissingKey>;

    fn notice(
        &self,
        network: &Hash,
        keys: &Keys,
        notice: UnsignedNotice,
    ) -> Result<Control, MissingKey>;
}

impl Signer for Keyring {
    fn holds(&self, keys: &Keys) -> Result<(), MissingKey> {
        self.signer(keys).map(drop)
    }

    fn holds_only_others(&self, keys: &Keys) -> bool {
        !self.0.is_empty() && !keys.iter().any(|key| self.0.iter().any(|it| it.public() == key))
    }

    fn is_slow(&self, keys: &Keys) -> bool {
        self.signer(keys).is_ok_and(|it| it.has_custodian() || it.suite().signs_slowly())
    }

    fn vote(
        &self,
        seat: Seat<'_>,
        statement: Statement,
        warrant: Warrant,
    ) -> Result<Vote, MissingKey> {
        let keys = self.signer(&seat.member.keys)?;
        let (Seat { network, committee, member }, warrant) = (seat, encode(&warrant));
        let sign =
            || Vote::sign_showing(network, committee, statement, member.id, &keys, Some(&warrant));
        try_signing(sign).map_err(|_| missing(&keys))
    }

    fn answer(&self, seat: Seat<'_>, report: Report) -> Result<Answer, MissingKey> {
        let keys = self.signer(&seat.member.keys)?;
        try_signing(|| report.sign(seat.network, &keys)).map_err(|_| missing(&keys))
    }

    fn notice(
        &self,
        network: &Hash,
        keys: &Keys,
        notice: UnsignedNotice,
    ) -> Result<Control, MissingKey> {
        let keys = self.signer(keys)?;
        try_signing(|| notice.sign(network, &keys)).map_err(|_| missing(&keys))
    }
}

/// A remote signer that is gone, or that refuses, is a missing key.
fn missing(keys: &keyturn_crypto::Signer) -> MissingKey {
    MissingKey::Private(keys.secrets()[0].public().clone())
}
