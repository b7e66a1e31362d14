//! What the mesh and the node's other threads leave for each other. The mesh looks once a tick.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_api::Absence;
use keyturn_chain::pass::Outlook;
use keyturn_chain::{Committee, ValidatorId};
use keyturn_crypto::{Keys, ProtocolVersion};
use parking_lot::{Mutex, RwLock};

use crate::{LinkKeys, PeerAddress};

/// In place of an [`Absence`]: it votes, but cannot sign with a key that it has registered. Earlier
/// releases pass over the code of a validator that they see voting.
const UNUSABLE_KEY: u8 = u8::MAX;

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
        self.trouble.filter(|code| *code != UNUSABLE_KEY).map(Absence::from_code)
    }
}

/// What is known of a validator that has had a link since this node started.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Contact {
    pub is_linked: bool,
    /// The last that it said. A validator says nothing while it loads its state.
    pub condition: Option<Condition>,
}

pub type Standbys = BTreeMap<ValidatorId, BTreeSet<PeerAddress>>;

#[derive(Debug, Default)]
pub struct Board {
    /// From the mesh.
    pub contacts: Mutex<BTreeMap<ValidatorId, Contact>>,
    /// From the mesh: the validators whose nodes have a link, and say that they lack a key to prove it by.
    pub keyless: Mutex<BTreeSet<ValidatorId>>,
    /// From the mesh, when they have changed: the announced addresses, to keep for the next start.
    pub learned: Mutex<Option<BTreeMap<ValidatorId, PeerAddress>>>,
    /// From the mesh: where nodes were last seen that say they lack a member's keys, as its standbys do.
    pub standbys: Mutex<Standbys>,
    /// From the mesh, from its start on: the newest committee.
    pub committee: RwLock<Option<Arc<Committee>>>,
    /// From the mesh: whether the network is closed, and no peer lets this node read it.
    pub is_shut_out: AtomicBool,
    /// To the mesh: what the ledger tells about who may read a closed network.
    pub outlook: Mutex<Option<Outlook>>,
    /// To the mesh, when they have changed.
    pub link_keys: Mutex<Option<Vec<LinkKeys>>>,
    /// To the mesh: what keeps this node from voting.
    pub trouble: Mutex<Option<Absence>>,
    /// To the mesh: whether it cannot sign with a key that its validator has registered.
    pub unusable_key: Mutex<bool>,
    /// To the mesh, when it has changed: the operator's list of peers.
    pub configured: Mutex<Option<Vec<PeerAddress>>>,
    /// To the mesh: those of the peers on whose word the operator lets this node delete history.
    pub keepers: Mutex<Vec<PeerAddress>>,
    /// To the mesh, after each block: the keys that the pending proposal would seat.
    pub new_seats: Mutex<Option<BTreeMap<ValidatorId, Keys>>>,
}

impl Board {
    /// What this node says about itself.
    pub fn condition(&self) -> Condition {
        let own = Condition::of_this_build(*self.trouble.lock());
        Condition {
            trouble: own.trouble.or(self.unusable_key.lock().then_some(UNUSABLE_KEY)),
            ..own
        }
    }

    /// Whether the node of `validator` says that it cannot sign with a registered key. This is `me`'s.
    pub fn has_unusable_key(&self, validator: ValidatorId, me: Option<ValidatorId>) -> bool {
        let said = self.contacts.lock().get(&validator).and_then(|contact| contact.condition);
        let said = if me == Some(validator) { Some(self.condition()) } else { said };
        said.is_some_and(|condition| condition.trouble == Some(UNUSABLE_KEY))
    }
}
