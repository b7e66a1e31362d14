//! Gives peers the bodies that only the archive has. It has a thread of its own, so that a slow store
//! delays no peer that is catching up.

use std::cell::RefCell;
use std::time::{Duration, Instant};

use keyturn_chain::{Height, encode};
use keyturn_protocol::Peer;
use keyturn_protocol::sync::{self, Ask, Request, Response};
use keyturn_storage::{ChainReader, Stock};
use keyturn_store::ChainStore;

use super::ArchiveState;
use crate::reader::Past;

/// A reply takes no further body after this long, since its asker soon turns to another peer.
const REPLY_TIME: Duration = Duration::from_millis(200);

/// Whether `request` is for bodies that the archive has, and the disk has not.
pub fn is_for_archive(store: &ChainStore, request: &Request) -> bool {
    let ask = request.ask.plain();
    let has = |stock: Stock| match ask {
        Ask::Bodies { first, .. } => stock.signed.contains(&first.0),
        Ask::AnyBodies { first, .. } | Ask::LeanBodies { first, .. } => {
            stock.bodies.contains(&first.0)
        }
        _ => false,
    };
    matches!(ask, Ask::Bodies { .. } | Ask::AnyBodies { .. } | Ask::LeanBodies { .. })
        && !has(store.stock())
        && has(store.kept_for_good())
}

pub fn serve_peers(
    (store, state): (&ChainStore, &ArchiveState),
    requests: impl IntoIterator<Item = (Peer, Request)>,
    send: impl Fn(Peer, Response),
) {
    // A long body is asked for piece by piece.
    let last = RefCell::new((Height::GENESIS, Vec::new()));
    for (peer, request) in requests {
        let began = Instant::now();
        let read = |height| {
            if last.borrow().0 != height && began.elapsed() < REPLY_TIME {
                let body = Past::new(store, state).and_then(|past| past.body(height));
                last.replace((height, encode(&body.ok()?)));
            }
            Some(last.borrow()).filter(|last| last.0 == height).map(|last| last.1.clone())
        };
        match sync::serve_bodies_from(store, request, &read) {
            Ok(response) => send(peer, response),
            Err(error) => tracing::debug!(%error, "cannot serve a peer"),
        }
    }
}
