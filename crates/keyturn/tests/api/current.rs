//! A node gives its state as current, or says "not found", only while it knows that it may.

use std::time::Duration;

use keyturn_api::paths;
use keyturn_chain::control::{Author, Change, Membership, Proposal, ProposalId, Request};
use keyturn_chain::{Height, Transfer, ValidatorId};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::harness::{ACCOUNTS, BALANCE, Net, settings, until};

/// The routes that must know of account 0's payment `sent` once that has a receipt.
fn witnesses(net: &Net, sent: &Transfer) -> [String; 5] {
    let account = paths::fill(paths::ACCOUNT, net.accounts.id(0));
    [
        format!("{account}/references/{}", sent.order.reference),
        paths::fill(paths::TRANSFER, sent.order.id()),
        paths::fill(paths::STATEMENT, net.accounts.id(0)),
        paths::SUPPLY.to_owned(),
        account,
    ]
}

#[tokio::test]
async fn in_a_plain_halt_only_final_and_stale_answers_are_given() {
    let net = Net::up(&settings(4)).await;
    let (paid, overdraft) = (net.pay(0, 1, 1, 1), net.pay(0, 1, BALANCE + 1, 2));
    net.settle(0, &[paid.clone(), overdraft.clone()]).await;
    // Node 0 hears half of the weight, as it would if validator 1 had moved to the other half.
    net.localnet.kill(&[2, 3]).unwrap();
    until("the halt", async || (net.metric(0, "keyturn_halted").await == 1.0).then_some(())).await;
    assert_eq!(net.metric(0, "keyturn_cut_off").await, 0.0);

    for path in witnesses(&net, &net.pay(0, 1, 1, 3)) {
        net.get(0, &path).await.assert_error(503, "stalled");
    }
    let [by_reference, by_id, of_the_present @ ..] = witnesses(&net, &paid);
    // A later payment with this reference may have settled too.
    net.get(0, &by_reference).await.assert_error(503, "stalled");
    for path in of_the_present.iter().chain([&by_reference]) {
        net.get(0, &format!("{path}?stale=true")).await.ok();
    }
    for path in [&by_id, paths::SCHEDULE, paths::VALIDATORS, paths::STATUS] {
        net.get(0, path).await.ok();
    }
    // A rejection is final, but a later payment with its reference may have settled.
    let [by_reference, by_id, ..] = witnesses(&net, &overdraft);
    net.get(0, &by_reference).await.assert_error(503, "stalled");
    assert_eq!(net.get(0, &by_id).await.ok()["outcome"], "rejected");
}

#[tokio::test]
async fn a_node_that_starts_in_a_plain_halt_gives_final_and_stale_answers_too() {
    let net = Net::up(&settings(4)).await;
    let paid = net.pay(0, 1, 1, 1);
    net.settle(0, std::slice::from_ref(&paid)).await;
    net.localnet.kill(&[2, 3]).unwrap();
    until("the halt", async || (net.metric(0, "keyturn_halted").await == 1.0).then_some(())).await;
    net.localnet.kill(&[0]).unwrap();
    net.localnet.start(&[0]).unwrap();
    let closed = format!("{}?from=1&to=1", paths::fill(paths::STATEMENT, net.accounts.id(0)));
    let page = async || net.node(0).get::<serde_json::Value>(&closed, &()).await.ok();
    until("it gives a range that has ended", page).await;

    // It cannot tell this halt from being cut off with an old disk.
    let stream = tokio::time::timeout(Duration::from_secs(30), net.get(0, paths::COMMITS)).await;
    stream.expect("it serves no stream").assert_error(503, "catching_up");
    for path in [paths::SCHEDULE, paths::VALIDATORS] {
        net.get(0, &format!("{path}?stale=true")).await.ok();
        net.get(0, path).await.assert_error(503, "catching_up");
    }
    let [by_reference, _, of_the_present @ ..] = witnesses(&net, &paid);
    for path in of_the_present.iter().chain([&by_reference]) {
        net.get(0, &format!("{path}?stale=true")).await.ok();
        net.get(0, path).await.assert_error(503, "catching_up");
    }
}

#[tokio::test]
async fn requests_that_wait_for_a_paused_node_get_nothing_from_before_the_pause() {
    let net = Net::up(&settings(4)).await;
    let address = net.url(3, "").replace("http://", "");
    for reference in 0..3 {
        let sent = net.pay(0, 1, 1, reference);
        until("it is in step", async || net.node(3).account(net.accounts.id(0)).await.ok()).await;
        net.localnet.pause(&[3]).unwrap();
        // These blocks wait in its sockets, and the payment comes only after them.
        net.reach(0, net.height(0).await + 3).await;
        let paid_at = net.submit(0, &sent).await.ok()["height"].as_u64().unwrap();
        let mut waiting = Vec::new();
        for path in witnesses(&net, &sent) {
            let mut socket = TcpStream::connect(&address).await.unwrap();
            socket.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).await.unwrap();
            waiting.push(socket);
        }
        net.localnet.resume(&[3]).unwrap();
        for mut socket in waiting {
            let mut answer = String::new();
            socket.read_to_string(&mut answer).await.unwrap();
            let (head, body) = answer.split_once("\r\n\r\n").unwrap();
            let body: serde_json::Value = serde_json::from_str(body).unwrap();
            let height = body.get("through").unwrap_or(&body["height"]).as_u64();
            assert!(head.starts_with("HTTP/1.0 503") || height >= Some(paid_at), "{answer}");
        }
    }
}

#[tokio::test]
async fn a_node_that_has_just_lost_its_peers_gives_no_state_and_denies_nothing() {
    let net = Net::up(&settings(4)).await;
    net.localnet.pause(&[1, 2, 3]).unwrap();
    let [.., account] = witnesses(&net, &net.pay(0, 1, 1, 1));
    let unknown = paths::fill(paths::TRANSFER, net.pay(0, 1, 1, 1).order.id());
    let (held, found) = tokio::join!(net.get(0, &account), net.get(0, &unknown));
    assert_eq!((held.status, found.status), (503, 503), "{held:?}, {found:?}");
}

#[tokio::test]
async fn a_node_that_has_just_lost_its_peers_refuses_nothing_that_a_later_state_may_have_taken() {
    let net = Net::up(&settings(4)).await;
    let stranger = net.pay(ACCOUNTS, 1, 1, 1);
    let ahead = Author { sequence: 1, ..net.author() }.sign(Request::Approve(ProposalId([1; 32])));
    let refusals = async || {
        let (transfer, control) = tokio::join!(net.submit(0, &stranger), net.control(&ahead));
        (transfer.status, control.status)
    };
    assert_eq!(refusals().await, (400, 409));
    net.localnet.pause(&[1, 2, 3]).unwrap();
    let statuses = refusals().await;
    assert!(matches!(statuses, (503 | 504, 503)), "{statuses:?}");
}

#[tokio::test]
async fn every_node_knows_of_a_payment_as_soon_as_one_has_given_its_receipt() {
    let net = Net::up(&settings(4)).await;
    let node = Vec::from_iter((0..4).map(|index| net.node(index)));
    for count in 1..=40u64 {
        let (sent, [entry, other]) = (net.pay(0, 1, 1, count.into()), [count, count + 1]);
        net.settle(entry as usize % 4, &[sent]).await;
        let account = node[other as usize % 4].account(net.accounts.id(0)).await;
        match account {
            Ok(account) => assert_eq!(account.balance.0, BALANCE - count),
            Err(error) => assert!(error.is_transient(), "{error}"),
        }
    }
}

#[tokio::test]
async fn a_node_calls_a_change_a_dead_end_only_on_the_present_state() {
    let net = Net::up(&settings(4)).await;
    let removal = Membership { remove: vec![ValidatorId(3)], ..Membership::default() };
    let proposal = Proposal::new(Change::Members(removal), Height(100_000), net.genesis.epochs());
    let control = net.author().sign(Request::Propose(proposal));
    net.control(&control).await.assert_error(400, "refused");
    net.localnet.pause(&[1, 2, 3]).unwrap();
    assert_eq!(net.control(&control).await.status, 503);
}
