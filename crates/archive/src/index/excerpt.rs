//! Where in a body an account's transfers are, so that a statement need not read whole blocks.

use std::collections::HashMap;
use std::io;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::{AccountId, Body, Entry, Height};

/// A block's transfers from the first to the last that name one account.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Excerpt {
    /// Of the first.
    position: u32,
    /// Bytes are counted from the end of the body, since a copy may lack the signatures at its start.
    from_end: u32,
    len: u32,
}

fn length(value: &impl BorshSerialize) -> u32 {
    borsh::object_length(value).expect("it was decoded") as u32
}

impl Excerpt {
    pub(super) fn all_of(body: &Body) -> HashMap<AccountId, Self> {
        let mut each = HashMap::with_capacity(body.postings.len());
        let mut from_end = length(&body.postings);
        for (position, listed) in body.transfers.iter().enumerate().rev() {
            let (order, len) = (&listed.0.order, length(listed));
            from_end += len;
            let own = Self { position: position as u32, from_end, len };
            for account in order.accounts() {
                let later: &mut Self = each.entry(account).or_insert(own);
                *later = Self { len: later.len + (from_end - later.from_end), ..own };
            }
        }
        each
    }

    /// Its bytes among those of its body. An index from the store may name any.
    pub(crate) fn within(self, body: Range<u64>) -> Range<u64> {
        let start = body.end.saturating_sub(self.from_end.max(1).into()).max(body.start);
        start..body.end.min(start.saturating_add(self.len.max(1).into()))
    }

    /// The account's entries in its `bytes`, without their balances. Nothing has verified them.
    pub fn entries(
        self,
        account: &AccountId,
        height: Height,
        mut bytes: &[u8],
    ) -> io::Result<Vec<Entry>> {
        let mut transfers = Vec::new();
        while !bytes.is_empty() {
            transfers.push(BorshDeserialize::deserialize(&mut bytes)?);
        }
        Ok(Entry::among(account, height, self.position, &transfers))
    }
}
