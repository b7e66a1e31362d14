//! Operators whose nodes are not all at the same height.

use axum::routing::get;
use axum::{Json, Router};
use keyturn::operator::{OperatorClient, Terms, migrate};
use keyturn_api::{Health, paths};
use keyturn_crypto::Suite;
use tokio::net::TcpListener;

use crate::harness::{Net, settings};

#[tokio::test]
async fn a_migration_passes_over_a_node_that_has_not_seen_the_last_one() {
    let net = Net::up(&settings(2)).await;
    let stale = net.node(0).schedule().await.unwrap();
    let lagging = Router::new()
        .route(paths::READY, get(Json(Health { ok: true })))
        .route(paths::SCHEDULE, get(Json(stale)));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, lagging).into_future());
    let hybrid = net.localnet.migrate(Suite::HYBRID, Terms::default()).await.unwrap();

    let operator_clients = [(0, Some(url.as_str())), (1, None)]
        .map(|(index, url)| OperatorClient::open(net.localnet.home(index).dir(), url).unwrap());
    let lattice = migrate(&operator_clients, Suite::LATTICE, Terms::default()).await.unwrap();
    assert!(lattice > hybrid);
}
