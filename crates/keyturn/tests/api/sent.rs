//! An account's own orders, and the long orders that rest on them.

use keyturn::localnet::Init;
use keyturn::operator::Terms;
use keyturn_api::paths;
use keyturn_chain::{Height, Life, Order};
use keyturn_crypto::{Hash, Suite};

use crate::harness::{BALANCE, Net, version_4};

#[tokio::test]
async fn orders_from_before_a_change_of_committee_are_listed_after_a_restart() {
    let net = Net::up(&version_4()).await;
    let paid_at = net.submit(0, &net.pay(0, 1, 1, 1)).await.ok()["height"].clone();
    let path = format!("{}?from=0&to={paid_at}", paths::fill(paths::SENT, net.accounts.id(0)));
    let before = net.get(0, &path).await.ok();
    assert_eq!(before["orders"].as_array().unwrap().len(), 1);

    let changed_at = net.localnet.migrate(Suite::HYBRID, Terms::default()).await.unwrap();
    net.reach(0, changed_at + 30).await;
    net.localnet.stop(&[0]).unwrap();
    net.localnet.up().await.unwrap();
    assert_eq!(net.get(0, &path).await.ok(), before);
}

#[tokio::test]
async fn a_long_order_that_is_sent_again_after_the_window_gets_its_receipt() {
    let net = Net::up(&Init { window_blocks: Some(20), ..version_4() }).await;
    let sender = net.node(0).account(net.accounts.id(0)).await.unwrap().proof.0.account;
    let (life, last_valid) = (Life::After(sender.sent().hash.into()), Height(1500));
    let long = |reference| {
        net.sign(0, Order { life: life.clone(), last_valid, ..net.order(0, 1, 1, reference) })
    };
    let first = net.submit(0, &long(1)).await.ok();
    net.reach(0, Height(first["height"].as_u64().unwrap() + 45)).await;
    assert_eq!(net.submit(0, &long(1)).await.ok(), first);
    net.submit(0, &long(2)).await.assert_error(400, "out_of_turn");
}

#[tokio::test]
async fn a_long_order_that_may_yet_come_into_turn_gets_no_earlier_attempts_rejection() {
    let net = Net::up(&Init { window_blocks: Some(20), ..version_4() }).await;
    let sender = net.node(0).account(net.accounts.id(0)).await.unwrap().proof.0.account;
    let overdraft = |after: Hash| {
        let (life, last_valid) = (Life::After(after.into()), Height(1500));
        net.sign(0, Order { life, last_valid, ..net.order(0, 1, BALANCE + 1, 1) })
    };
    let first = net.submit(0, &overdraft(sender.sent().hash)).await.ok();
    assert_eq!(first["outcome"], "rejected");
    net.reach(0, Height(first["height"].as_u64().unwrap() + 45)).await;
    assert_eq!(net.submit(0, &overdraft(sender.sent().hash)).await.ok(), first);
    net.submit(0, &overdraft(Hash([1; 32]))).await.assert_error(400, "out_of_turn");
}

#[tokio::test]
async fn a_long_order_that_may_settle_after_the_hold_gets_no_earlier_attempts_rejection() {
    let net = Net::up(&Init { window_blocks: Some(5000), ..version_4() }).await;
    let turn =
        async || net.node(0).account(net.accounts.id(0)).await.unwrap().proof.0.account.sent().hash;
    let overdraft = |after: Hash, last_valid| {
        let (life, last_valid) = (Life::After(after.into()), Height(last_valid));
        net.sign(0, Order { life, last_valid, ..net.order(0, 1, BALANCE + 1, 1) })
    };
    let before = turn().await;
    let first = net.submit(0, &overdraft(before, 20_000)).await.ok();
    assert_eq!(first["outcome"], "rejected");
    for after in [turn().await, Hash([1; 32])] {
        net.submit(0, &overdraft(after, 20_000)).await.assert_error(400, "out_of_turn");
    }
    // One is void, and the other expires within the hold.
    for hopeless in [overdraft(before, 20_001), overdraft(turn().await, 5000)] {
        assert_eq!(net.submit(0, &hopeless).await.ok(), first);
    }
}
