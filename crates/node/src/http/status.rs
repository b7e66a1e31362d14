//! What this node says of itself.

use std::sync::atomic::Ordering::Relaxed;

use keyturn_api::{Earliest, SHUT_OUT, Seat, Status};
use keyturn_protocol::executor::Reached;
use keyturn_storage::{ChainReader, Proofs};

use super::App;
use super::hindrance::Hindrance;

impl App {
    pub fn stands_by(&self) -> bool {
        self.handle.stands_by.load(Relaxed)
    }

    pub fn shut_out(&self) -> Option<String> {
        self.handle.board.is_shut_out.load(Relaxed).then(|| SHUT_OUT.to_owned())
    }

    pub fn status(&self) -> Status {
        let store = &self.handle.store;
        let replica = self.handle.view.borrow().status.clone();
        let hindrance = self.hindrance(&replica);
        let is_held = hindrance.as_ref().is_some_and(Hindrance::is_held_back);
        let reason = hindrance.map(|it| {
            self.handle.damage().or_else(|| self.shut_out()).unwrap_or_else(|| it.to_string())
        });
        // Before the height, so that it is never an older height that is said to be caught up.
        let caught_up = self.is_caught_up();
        // The store is read second, since it is never behind the ledger.
        let Reached { height, hash, suite, time_ms, committee } = *self.handle.reached.read();
        let (extent, room) = (store.extent(), store.disk_room());
        let (archive, local_bodies) = (self.handle.archive.as_ref(), extent.earliest_body(height));
        let health = archive.map(|archive| archive.health(store));
        let may_be_resumed = is_held || (replica.stalled && replica.record_lost);
        let lead = archive.filter(|_| may_be_resumed).and_then(|it| it.lead_over(extent.headers));
        Status {
            network: self.network,
            release: Some(env!("CARGO_PKG_VERSION").to_owned()),
            height,
            hash,
            suite,
            time: time_ms,
            headers: extent.headers,
            committee,
            voting: reason.is_none(),
            reason,
            caught_up,
            halted: replica.stalled && self.network_status().halted,
            standby: self.stands_by(),
            validator: self.handle.config.validator,
            round: replica.round,
            record_lost: replica.record_lost
                && !self.stands_by()
                && self.handle.config.validator.is_some(),
            seat: replica.occupant.map(|it| Seat {
                id: it.id.to_string(),
                since: it.since,
                own: replica.seat_id == Some(it.id),
            }),
            disk_free_bytes: room.map(|room| room.free_bytes),
            disk_days_left: room.and_then(|room| Some(room.days_left? as u64)),
            history_gaps: self.history_gaps(height),
            earliest: Earliest {
                headers: store.headers_from(),
                certificates: store.earliest_certificate(),
                bodies: archive
                    .map_or(local_bodies, |it| it.reconciler().earliest_body(local_bodies)),
                local_bodies,
            },
            archived: health.as_ref().map(|health| health.archived),
            archive_trouble: lead.or(health.and_then(|health| health.trouble)),
        }
    }
}
