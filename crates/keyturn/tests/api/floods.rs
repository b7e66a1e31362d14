//! One address sends more than blocks hold. Another, which pays once a second, hardly notices.

use std::cell::Cell;
use std::net::IpAddr;
use std::time::Duration;

use futures_util::future::join_all;
use keyturn::localnet::Init;
use keyturn_api::paths;
use keyturn_chain::{Action, Amount, Order, Transfer};
use keyturn_crypto::{Scheme, SecretKey, Signer};
use serde_json::json;
use tokio::time::sleep;

use crate::harness::{Net, PATIENCE, hex_of, settings};

const VALIDATORS: usize = 4;
const PAYMENTS: u64 = 12;
/// Five seconds at the default pace. Blocks are counted so that a busy machine changes nothing.
const MAX_WAIT_BLOCKS: u64 = 10;
/// The requests that the flood keeps open at each node, and the payments or openings in each.
const REQUESTS: usize = 20;
const ITEMS: u128 = 1024;

async fn network(max_block_bytes: Option<u32>) -> Net {
    let usual = Init { block_ms: None, epoch_blocks: Some(1000), ..settings(VALIDATORS) };
    Net::up(&Init { max_block_bytes, ..usual }).await
}

fn bulks(net: &Net, first: u128) -> Vec<Transfer> {
    let orders: Vec<_> = (first..first + ITEMS).map(|at| net.order(0, 1, 0, at)).collect();
    let payments: Vec<_> = orders.iter().filter_map(Order::payment).collect();
    let bulk = |members| Order::bulk(orders[0].sender, orders[0].last_valid, members).unwrap();
    payments.chunks(Order::MAX_MEMBERS).map(|members| net.sign(0, bulk(members))).collect()
}

fn opening(net: &Net, sender: u64, number: u128) -> Transfer {
    let seed = [number.to_le_bytes(), [sender as u8; 16]].concat().try_into().unwrap();
    let keys = Signer::from(SecretKey::from_seed(Scheme::ED25519, &seed)).keys();
    let action = Action::open(keys, Amount(0));
    net.sign(sender, Order { action, ..net.order(sender, 1, 0, number) })
}

fn openings(net: &Net, first: u128) -> Vec<Transfer> {
    (first..first + ITEMS).map(|number| opening(net, 0, number)).collect()
}

/// Keeps one request open at `node` for ever, and counts the outcomes. Like a real client, it sends
/// again what a node had no room for.
async fn flood(
    net: &Net,
    node: usize,
    mut transfers: Vec<Transfer>,
    next: impl Fn() -> Vec<Transfer>,
    outcomes: &Cell<usize>,
) {
    loop {
        let mut answered = 0;
        if let Ok(mut frames) = net.node(node).submit(&Vec::from_iter(&transfers)).await {
            while let Ok(Some(progress)) = frames.next().await {
                if let keyturn_api::Progress::Committed(receipts) = progress {
                    answered += receipts.inclusions.len();
                }
            }
        }
        outcomes.set(outcomes.get() + answered);
        if answered > 0 {
            transfers = next();
        }
        sleep(Duration::from_millis(100)).await;
    }
}

fn other_client() -> reqwest::Client {
    let address = IpAddr::from([127, 0, 0, 2]);
    reqwest::Client::builder().no_proxy().timeout(PATIENCE).local_address(address).build().unwrap()
}

/// Every third of its transfers opens an account, and so needs the room that a flood of openings takes.
async fn pay_once_a_second(net: &Net) {
    let http = other_client();
    let pay = async |second: u64| {
        sleep(Duration::from_secs(second)).await;
        for node in 0..VALIDATORS {
            net.node(node).ready().await.unwrap_or_else(|why| panic!("node {node}: {why}"));
        }
        let payment = match second % 3 {
            0 => opening(net, 2, second.into()),
            _ => net.pay(2, 3, 1, second.into()),
        };
        let node = second as usize % VALIDATORS;
        let (sent_at, url) = (net.height(node).await, net.url(node, paths::TRANSFERS));
        let body = json!({ "transfer": hex_of(&payment) });
        let answer = net.call(http.post(&url).json(&body)).await.ok();
        assert_eq!(answer["outcome"], "settled");
        answer["height"].as_u64().unwrap() - sent_at.0
    };
    let waits = join_all((1..=PAYMENTS).map(pay)).await;
    assert!(waits.iter().all(|blocks| *blocks <= MAX_WAIT_BLOCKS), "{waits:?}");
}

async fn pay_beside(net: Net, request: fn(&Net, u128) -> Vec<Transfer>, pay: impl AsyncFn(&Net)) {
    let (first, outcomes) = (Cell::new(0), Cell::new(0));
    let next = || request(&net, first.replace(first.get() + ITEMS));
    // Signing these can take longer than all the payments, so the payer's clock starts only after it.
    let floods = Vec::from_iter(
        (0..VALIDATORS * REQUESTS).map(|at| flood(&net, at % VALIDATORS, next(), next, &outcomes)),
    );
    tokio::select! {
        _ = join_all(floods) => unreachable!("a flood never ends"),
        () = pay(&net) => {}
    }
    assert!(outcomes.get() > 2 * ITEMS as usize, "the flood got only {}", outcomes.get());
}

#[tokio::test]
async fn a_flood_of_bulks_into_small_blocks_shuts_out_no_other_client() {
    pay_beside(network(Some(1 << 20)).await, bulks, pay_once_a_second).await;
}

#[tokio::test]
async fn a_flood_of_openings_shuts_out_no_other_client() {
    pay_beside(network(None).await, openings, pay_once_a_second).await;
}

/// The others are a quorum, and do not wait for it (journal/bugs/slow-validator-under-a-flood.md).
#[tokio::test]
#[should_panic(expected = "it has sent its client elsewhere")]
async fn known_limit_a_validator_that_is_slower_than_a_quorum_serves_its_clients_in_a_flood() {
    const SLOW: usize = 3;
    let pay_at_a_slow_node = async |net: &Net| {
        let withhold_its_cores = async {
            loop {
                net.localnet.pause(&[SLOW]).unwrap();
                sleep(Duration::from_millis(190)).await;
                net.localnet.resume(&[SLOW]).unwrap();
                std::thread::sleep(Duration::from_millis(10));
            }
        };
        let (http, url) = (other_client(), net.url(SLOW, paths::TRANSFERS));
        let pay = async {
            for number in 0..PAYMENTS {
                let body = json!({ "transfer": hex_of(&net.pay(2, 3, 1, number.into())) });
                let answer = net.call(http.post(&url).json(&body)).await;
                let is_behind = matches!(
                    answer.body["error"]["code"].as_str(),
                    Some("undecided" | "catching_up" | "stalled")
                );
                assert!(!is_behind, "it has sent its client elsewhere: {}", answer.body);
                answer.ok();
            }
        };
        tokio::select! {
            () = withhold_its_cores => {}
            () = pay => {}
        }
    };
    pay_beside(network(None).await, openings, pay_at_a_slow_node).await;
}
