//! Which node a signer serves, and what it signs for it. It has no clock or socket of its own, so the
//! simulator runs this very code.

use std::time::Duration;

use anyhow::{Result, ensure};
use keyturn_chain::Vote;
use keyturn_crypto::{Hash, Signatures, Signer};
use serde::{Deserialize, Serialize};

use crate::link::ProcessId;
use crate::{Guard, GuardLog, Guarded, Role, policy};

/// A node asks five times a second. One that is silent for this long gives way to a standby.
pub const LEASE: Duration = Duration::from_secs(2);

pub type ConnectionId = u64;

/// Times are monotonic, from any fixed origin.
pub struct Arbiter<L> {
    guard: Guard<L>,
    last_served: Option<Served>,
    /// The connection of the node that is served now.
    holder: Option<ConnectionId>,
    /// Until when no other process may take its place.
    reserved_until: Duration,
}

/// One process of a node.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Served {
    pub network: Hash,
    #[serde(with = "hex")]
    pub process: ProcessId,
}

/// The answer to a process that asks to be served.
pub enum Verdict {
    Kept,
    /// It was not the last to be served.
    Taken(Guarded),
    Busy,
}

impl<L: GuardLog> Arbiter<L> {
    /// The node that was served before a restart gets the first chance.
    pub fn new(now: Duration, guard: Guard<L>, last_served: Option<Served>) -> Self {
        Self { guard, last_served, holder: None, reserved_until: now + LEASE }
    }

    /// Gives or renews the lease. `store` makes a change of the process that is served durable.
    pub fn acquire(
        &mut self,
        now: Duration,
        (id, asker): (ConnectionId, Served),
        store: impl FnOnce() -> Result<()>,
    ) -> Result<Verdict> {
        ensure!(
            self.last_served.is_none_or(|last| last.network == asker.network),
            "this signer serves a validator of another network"
        );
        // A node that is served says that it votes.
        self.guard.require_working()?;
        let verdict = match self.last_served {
            Some(last) if last == asker => Verdict::Kept,
            Some(_) if now < self.reserved_until => return Ok(Verdict::Busy),
            _ => store().map(|()| Verdict::Taken(self.guard.guarded()))?,
        };
        (self.last_served, self.holder, self.reserved_until) = (Some(asker), Some(id), now + LEASE);
        Ok(verdict)
    }

    /// Ends the lease at once if the connection held it, and says whether it did.
    pub fn on_closed(&mut self, now: Duration, id: ConnectionId) -> bool {
        let was_holder = self.holder.take_if(|holder| *holder == id).is_some();
        if was_holder {
            self.reserved_until = now;
        }
        was_holder
    }

    /// Signs `message` for the node on the connection `id`.
    pub fn sign(&mut self, id: ConnectionId, keys: &Signer, message: &[u8]) -> Result<Signatures> {
        let allowed = policy::check(Role::Node, keys.suite(), message)?;
        ensure!(self.holder == Some(id), "this is not the node that is served");
        let is_own_network = self.last_served.is_some_and(|last| last.network == allowed.network);
        ensure!(is_own_network, "the statement is for another network");
        match allowed.vote {
            Some(statement) => self.guard.sign(statement, message, keys),
            None => Ok(keys.sign_encoded(message)?),
        }
    }

    pub fn guard(&mut self) -> &mut Guard<L> {
        &mut self.guard
    }

    /// The guard's.
    pub fn votes(&self) -> &[Vote] {
        self.guard.votes()
    }
}
