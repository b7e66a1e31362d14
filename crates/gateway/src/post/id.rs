//! The name of an item of the inbox.

use std::fmt;

use keyturn_chain::{AccountId, Entry, Height};
use keyturn_crypto::{Domain, Hash};

use super::Post;

/// The place of a transfer, in the 32 hex digits that fit a `MsgId`. It ends in a checksum, so that no
/// other id, and none of another account's, passes for one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct MessageId(pub u128);

impl MessageId {
    /// That of a stretch of blocks which no node has.
    pub(super) const GAP: u32 = u32::MAX;

    fn new(network: Hash, account: AccountId, height: Height, position: u32) -> Self {
        let sum =
            Hash::of(Domain::new("keyturn/1/inbox-id"), &(network, account, height, position));
        let sum = u32::from_be_bytes(*sum.0.first_chunk().expect("a hash is longer"));
        Self(u128::from(height.0) << 64 | u128::from(position) << 32 | u128::from(sum))
    }

    pub fn height(self) -> Height {
        Height((self.0 >> 64) as u64)
    }

    pub(super) fn position(self) -> u32 {
        (self.0 >> 32) as u32
    }
}

impl fmt::Display for MessageId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", self.0)
    }
}

impl Post {
    pub fn id_at(&self, height: Height, position: u32) -> MessageId {
        MessageId::new(self.light.network(), self.account, height, position)
    }

    pub fn id_of(&self, entry: &Entry) -> MessageId {
        self.id_at(entry.height, entry.position)
    }

    /// `None` unless this account's inbox could have given `text`.
    pub fn read_id(&self, text: &str) -> Option<MessageId> {
        let id = MessageId(u128::from_str_radix(text, 16).ok().filter(|_| text.len() == 32)?);
        (self.id_at(id.height(), id.position()) == id).then_some(id)
    }
}
