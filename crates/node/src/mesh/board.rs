//! What the mesh and the node's other threads leave for each other. The mesh looks once a tick.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_api::Absence;
use keyturn_chain::ValidatorId;
use keyturn_crypto::ProtocolVersion;
use parking_lot::Mutex;

use crate::home::PeerAddress;

/// What a validator says about itself. It is shown to operators, and decides nothing.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Condition {
    /// The newest protocol version that its build knows.
    pub newest_version: ProtocolVersion,
    /// The code of the [`Absence`] that keeps it from voting. A later build may know more codes.
    trouble: Option<u8>,
}

impl Condition {
    pub fn of_this_build(trouble: Option<Absence>) -> Self {
        Self { newest_version: ProtocolVersion::newest(), trouble: trouble.map(Absence::code) }
    }

    pub fn trouble(self) -> Option<Absence> {
        self.trouble.map(Absence::from_code)
    }
}

/// What is known of a validator that has had a link since this node started.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Contact {
    pub is_linked: bool,
    /// The last that it said. A validator says nothing while it loads its state.
    pub condition: Option<Condition>,
}

#[derive(Debug, Default)]
pub struct Board {
    /// From the mesh.
    pub contacts: Mutex<BTreeMap<ValidatorId, Contact>>,
    /// From the mesh, when they have changed: the announced addresses, to keep for the next start.
    pub learned: Mutex<Option<BTreeMap<ValidatorId, PeerAddress>>>,
    /// To the mesh: what keeps this node from voting.
    pub trouble: Mutex<Option<Absence>>,
    /// To the mesh, when it has changed: the operator's list of peers.
    pub configured: Mutex<Option<Vec<PeerAddress>>>,
}
