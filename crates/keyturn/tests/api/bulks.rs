//! Many payments under one signature, each with a result of its own.

use keyturn_api::frames::FrameReader;
use keyturn_api::{BINARY, JointProgress, paths};
use keyturn_chain::{Action, Amount, Order, Outcome, Transfer, encode};
use serde_json::{Value, json};

use crate::harness::{BALANCE, Net, hex_of, receipts, settings};

/// Account 0's payments to account 1, each as its amount and its reference.
fn bulk(net: &Net, payments: impl IntoIterator<Item = (u64, u128)>) -> Transfer {
    let orders: Vec<_> =
        payments.into_iter().map(|(amount, at)| net.order(0, 1, amount, at)).collect();
    let payments: Vec<_> = orders.iter().filter_map(Order::payment).collect();
    net.sign(0, Order::bulk(orders[0].sender, orders[0].last_valid, &payments).unwrap())
}

/// Each result's outcome, or its error's code.
async fn results(net: &Net, transfers: &[String]) -> Vec<Value> {
    let answer = net.post(0, paths::TRANSFERS, json!({ "transfers": transfers })).await.ok();
    let word = |it: &Value| it.get("outcome").unwrap_or(&it["error"]["code"]).clone();
    answer["results"].as_array().unwrap().iter().map(word).collect()
}

#[tokio::test]
async fn each_member_of_a_bulk_gets_its_own_result_and_is_paid_once() {
    let net = Net::up(&settings(1)).await;
    net.settle(0, &[net.pay(0, 1, 1, 1), net.pay(0, 1, 10, 2)]).await;
    // A resend, a rival for a reference, a new one twice, a rival of that one, and an overdraft.
    let mixed = bulk(&net, [(1, 1), (20, 2), (100, 3), (100, 3), (200, 3), (BALANCE, 4)]);
    let sent = [hex_of(&mixed), "no hex".to_owned(), hex_of(&net.pay(0, 1, 1000, 5))];
    let expected = [
        "settled",
        "conflict",
        "settled",
        "settled",
        "conflict",
        "rejected",
        "malformed",
        "settled",
    ];
    for _ in 0..2 {
        assert_eq!(results(&net, &sent).await, expected);
        assert_eq!(net.balance(0, 0).await, BALANCE - 1111);
    }
    let alone = net.submit(0, &bulk(&net, [(1, 6), (1, 7)])).await.ok();
    assert_eq!(alone["results"].as_array().unwrap().len(), 2);
}

#[tokio::test]
async fn every_member_of_a_bulk_that_cannot_be_taken_is_told_why() {
    let net = Net::up(&settings(1)).await;
    let too_long = bulk(&net, (0..=Order::MAX_MEMBERS as u128).map(|at| (1, at)));
    assert_eq!(results(&net, &[hex_of(&too_long)]).await, ["too_large"; Order::MAX_MEMBERS + 1]);
    let forged = net.sign(5, bulk(&net, [(1, 1), (1, 2)]).order);
    assert_eq!(results(&net, &[hex_of(&forged)]).await, ["forged"; 2]);
    let too_many = json!({ "transfers": vec![hex_of(&too_long); 16] });
    net.post(0, paths::TRANSFERS, too_many).await.assert_error(413, "too_large");
    assert_eq!(net.balance(0, 0).await, BALANCE);
}

#[tokio::test]
async fn a_joint_proof_gives_the_same_receipts_in_a_dozen_bytes_each() {
    let net = Net::up(&settings(1)).await;
    let bulk = bulk(&net, (0..256).map(|at| (1, at)));
    let members: Vec<_> = bulk.order.members().map(Transfer::bare).collect();
    let plain = receipts(net.node(0).submit(&[&bulk]).await.unwrap(), &members).await;
    assert!(plain.iter().all(|it| it.outcome == Outcome::Settled));

    let request = net.http.post(net.url(0, paths::TRANSFERS) + "?joint_proofs=true");
    let request = request.header("content-type", BINARY).body(encode(&vec![bulk]));
    let bytes = request.send().await.unwrap().bytes().await.unwrap();
    assert!(bytes.len() < 12 * members.len(), "{}", bytes.len());
    let mut reader = FrameReader::default();
    reader.push(&bytes);
    let Some(JointProgress::Joint(joint)) = reader.pop().unwrap() else { panic!("another frame") };
    let joint = joint.check(members).unwrap();
    assert_eq!(joint, Vec::from_iter((0..).zip(plain)));
}

#[tokio::test]
async fn a_bulk_of_one_gets_a_list_of_results_too() {
    let net = Net::up(&settings(1)).await;
    let (receiver, amount) = (net.accounts.id(1), Amount(1));
    let action = Action::Bulk { receiver, amount, rest: Vec::new().into() };
    let answer = net.submit(0, &net.sign(0, Order { action, ..net.order(0, 1, 1, 1) })).await.ok();
    assert_eq!(answer["results"].as_array().map(Vec::len), Some(1), "{answer}");
}
