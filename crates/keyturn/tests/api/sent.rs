//! The orders that an account sent under protocol version 4.

use keyturn::operator::Terms;
use keyturn_api::paths;
use keyturn_crypto::Suite;

use crate::harness::{Net, version_4};

#[tokio::test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
async fn orders_from_before_a_change_of_committee_are_listed_after_a_restart() {
    let mut net = Net::up(&version_4()).await;
    let paid_at = net.submit(0, &net.pay(0, 1, 1, 1)).await.ok()["height"].clone();
    let path = format!("{}?from=0&to={paid_at}", paths::fill(paths::SENT, net.accounts.id(0)));
    let before = net.get(0, &path).await.ok();
    assert_eq!(before["orders"].as_array().unwrap().len(), 1);

    let changed_at = net.localnet.migrate(Suite::HYBRID, Terms::default()).await.unwrap();
    net.reach(0, changed_at + 30).await;
    net.upgrade().await;
    assert_eq!(net.get(0, &path).await.ok(), before);
}
