//! The `cursor` of a printed line of `account follow`. Only the line's reader knows what it has
//! booked, so it keeps this word and gives it back.

use std::fmt;

use keyturn_chain::AccountId;
use keyturn_client::Cursor;
use keyturn_crypto::Hash;
use keyturn_gateway::cursor;

/// An entry's [place](keyturn_client::Incoming::places).
#[derive(Debug, Clone, Copy)]
pub struct Booked(pub Cursor, pub u32);

impl Booked {
    pub fn read(text: &str, network: Hash, account: AccountId) -> Option<Self> {
        let (number, before) = text.split_once('.')?;
        Some(Self(cursor::read(before, network, account)?, number.parse().ok()?))
    }

    pub fn covers(self, other: Self) -> bool {
        (other.0.next, other.1) <= (self.0.next, self.1)
    }
}

impl fmt::Display for Booked {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.1, cursor::write(&self.0))
    }
}
