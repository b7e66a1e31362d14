//! Batches: what one lane sends for one block.

use std::io;
use std::ops::Deref;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::control::Control;
use keyturn_chain::{Height, Transfer, ValidatorId};
use keyturn_crypto::{Domain, Hash, ProtocolVersion};

use crate::cost;

/// Transfers and control messages that nobody has vouched for.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Bundle {
    pub controls: Vec<Control>,
    pub transfers: Vec<Transfer>,
}

impl Bundle {
    /// Whether a node that knows no version after `version` can decode it. Otherwise no block of
    /// that version may name a batch that holds it.
    pub fn is_usable_in(&self, version: ProtocolVersion) -> bool {
        self.controls.iter().all(|control| control.request.since() <= version)
            && self.transfers.iter().all(|transfer| transfer.order.since() <= version)
    }
}

/// A bundle with the lane and height that it claims. Its content never makes a block invalid.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Batch {
    lane: ValidatorId,
    height: Height,
    bundle: Bundle,
    hash: Hash,
    bytes: u32,
    cost: Duration,
}

impl Batch {
    pub fn new(lane: ValidatorId, height: Height, bundle: Bundle) -> Self {
        let fields = (lane, height, &bundle);
        let bytes = borsh::object_length(&fields).expect("measuring writes nothing");
        let bytes = bytes.try_into().unwrap_or(u32::MAX);
        // The hash is of the encoding as a list of bytes, which starts with its length.
        let hash = Hash::of_long(Domain::new("keyturn/1/batch"), &(bytes, fields));
        let cost = bundle.transfers.iter().map(cost::of_transfer).sum();
        Self { lane, height, bundle, hash, bytes, cost }
    }

    pub fn lane(&self) -> ValidatorId {
        self.lane
    }

    /// The height that was open when its lane sent it. A slightly later block may include it.
    pub fn height(&self) -> Height {
        self.height
    }

    pub fn hash(&self) -> Hash {
        self.hash
    }

    /// The length of its encoding.
    pub fn bytes(&self) -> u32 {
        self.bytes
    }

    /// The [cost](cost::of_transfer) of its transfers.
    pub fn cost(&self) -> Duration {
        self.cost
    }
}

impl Deref for Batch {
    type Target = Bundle;

    fn deref(&self) -> &Bundle {
        &self.bundle
    }
}

impl BorshSerialize for Batch {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.lane, self.height, &self.bundle).serialize(writer)
    }
}

impl BorshDeserialize for Batch {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (lane, height, bundle) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self::new(lane, height, bundle))
    }
}
