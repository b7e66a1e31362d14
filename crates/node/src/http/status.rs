//! What this node says of itself.

use keyturn_api::{Earliest, Status};
use keyturn_protocol::Standing;
use keyturn_protocol::executor::Reached;
use keyturn_storage::{ChainReader, Proofs};

use super::App;

impl App {
    pub fn status(&self) -> Status {
        let store = &self.handle.store;
        let replica = self.handle.view.borrow().status.clone();
        let standing = Some(&replica.standing).filter(|it| **it != Standing::Voting);
        let reason =
            self.disk_trouble().map(|it| it.to_string()).or(standing.map(Standing::to_string));
        // The store is read second, since it is never behind the ledger.
        let Reached { height, hash, suite, time_ms, committee } = *self.handle.reached.read();
        let (extent, room) = (store.extent(), store.disk_room());
        Status {
            network: self.network,
            height,
            hash,
            suite,
            time: time_ms,
            headers: extent.headers,
            committee,
            voting: reason.is_none(),
            reason,
            caught_up: replica.caught_up,
            validator: self.handle.config.validator,
            round: replica.round,
            record_lost: replica.record_lost,
            disk_free_bytes: room.map(|room| room.free_bytes),
            disk_days_left: room.and_then(|room| Some(room.days_left? as u64)),
            earliest: Earliest {
                headers: store.headers_from(),
                certificates: store.earliest_certificate(),
                bodies: extent.earliest_body(height),
            },
        }
    }
}
