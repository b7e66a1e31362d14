//! An asset's register: which account each bank has, and the key to which its messages are sealed.

use std::collections::BTreeMap;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_crypto::{Domain, Hash, MessageKey};

use crate::{AccountId, Agent, AssetId, Header, Height, Rejection, StateSummary, Tree};

/// What an issuer does to its register.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Amendment {
    Add {
        agent: Agent,
        account: AccountId,
        /// Whether the agent may have had another account. Its resends would then pay again.
        may_move: bool,
    },
    /// Makes the agent's listing a former one.
    Remove(Agent),
    /// Removes the agent's former listings, and the mailboxes that only those accounted for.
    Forget(Agent),
    /// Switches the register on, for good.
    Start,
}

/// What an account puts in its mailbox.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Publication {
    /// The fingerprint of the bank's secret.
    pub secret: Hash,
    #[borsh(deserialize_with = "read_key")]
    pub key: MessageKey,
    /// That of a lost secret, which the mailbox may still have.
    pub replaces: Option<Hash>,
}

fn read_key(reader: &mut impl io::Read) -> io::Result<MessageKey> {
    let key = Some(MessageKey::deserialize_reader(reader)?);
    key.filter(|key| (1..=Register::MAX_KEY_BYTES).contains(&key.bytes.len()))
        .ok_or_else(|| io::Error::other("a message key has 1 to 2,048 bytes"))
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Listing {
    pub agent: Agent,
    pub account: AccountId,
    /// A former listing serves only to recognise resends.
    pub is_current: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Mailbox {
    pub account: AccountId,
    /// The fingerprint of the bank's secret.
    pub secret: Hash,
    /// `None` from a lock or a claim until the account publishes another. The mailbox is then shut.
    pub key: Option<MessageKey>,
}

/// A leaf of a register's tree.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Row {
    Listing(Listing),
    Mailbox(Mailbox),
}

#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Register {
    /// Until its issuer switches it on, no client takes agents from it.
    pub is_on: bool,
    /// The listings by agent and account, and then the mailboxes by account.
    pub rows: Vec<Row>,
}

impl Register {
    pub const MAX_KEY_BYTES: usize = 2048;
    pub const MAX_LISTINGS: usize = 1 << 16;
    pub const MAX_MAILBOXES: usize = 1 << 14;
    /// An account that no agent names gets a mailbox only while fewer such accounts have one.
    pub const UNLISTED_MAILBOXES: usize = 256;

    fn parts(&self) -> (&[Row], &[Row]) {
        self.rows.split_at(self.rows.partition_point(|row| matches!(row, Row::Listing(_))))
    }

    /// The current and the former ones.
    pub fn listings(&self) -> impl Iterator<Item = &Listing> {
        self.parts().0.iter().filter_map(Row::listing)
    }

    /// The agent's current and former listings.
    pub fn listings_of<'a>(&'a self, agent: &'a Agent) -> impl Iterator<Item = &'a Listing> {
        let all = self.parts().0;
        let first = all.partition_point(|row| row.listing().is_some_and(|it| it.agent < *agent));
        all[first..].iter().filter_map(Row::listing).take_while(move |it| it.agent == *agent)
    }

    /// The account that the agent has now.
    pub fn account_of(&self, agent: &Agent) -> Option<AccountId> {
        self.listings_of(agent).find(|it| it.is_current).map(|it| it.account)
    }

    pub fn mailbox(&self, account: &AccountId) -> Option<&Mailbox> {
        let all = self.parts().1;
        let at = all.partition_point(|row| row.mailbox().is_some_and(|it| it.account < *account));
        all.get(at)?.mailbox().filter(|it| it.account == *account)
    }

    /// `None` if it is off and empty, since the state then leaves it out.
    pub fn outline(&self) -> Option<Outline> {
        (*self != Self::default())
            .then(|| Outline { is_on: self.is_on, rows: Tree::of(&self.rows) })
    }
}

impl Row {
    pub fn listing(&self) -> Option<&Listing> {
        if let Self::Listing(listing) = self { Some(listing) } else { None }
    }

    pub fn mailbox(&self) -> Option<&Mailbox> {
        if let Self::Mailbox(mailbox) = self { Some(mailbox) } else { None }
    }
}

/// A register with its rows replaced by their tree.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Outline {
    pub is_on: bool,
    pub rows: Tree,
}

/// What a state of protocol version 7 holds of all registers.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RegistersSummary {
    /// The first height of protocol version 7. The log has the end of no hold before it.
    pub since: Height,
    pub digest: Hash,
}

impl RegistersSummary {
    /// Comes before it in a state or a manifest. One with none has its height there, which is never this.
    pub const MARK: [u8; 8] = (u64::MAX - 1).to_le_bytes();

    pub fn new(since: Height, outlines: &BTreeMap<AssetId, Outline>) -> Self {
        Self { since, digest: Hash::of(Domain::new("keyturn/1/registers"), outlines) }
    }
}

/// All of one register, as it stands after the block whose header holds the root of `state`.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RegisterProof {
    pub asset: AssetId,
    pub register: Register,
    pub outlines: BTreeMap<AssetId, Outline>,
    pub state: StateSummary,
}

impl RegisterProof {
    /// Checks that `header` commits to the register. Evidence for that header completes the proof.
    pub fn check(&self, header: &Header) -> Result<(), Rejection> {
        let summary = self.state.registers().filter(|_| self.state.root() == header.state);
        let is_right = summary
            .is_some_and(|it| it == RegistersSummary::new(it.since, &self.outlines))
            && self.outlines.get(&self.asset).copied() == self.register.outline();
        if is_right { Ok(()) } else { Err(Rejection::State) }
    }
}
