//! Clients that flood or stall.

use futures_util::future::join_all;
use keyturn_api::limits::{MAX_REQUEST_BYTES, MAX_TRANSFERS};
use keyturn_api::{BINARY, ErrorCode, Progress, paths};
use keyturn_chain::{Action, Amount, Order, Transfer, decode, encode};
use keyturn_crypto::{Keys, Scheme};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::harness::{BALANCE, Net, PATIENCE, hex_of, settings, until};

const MIB: usize = 1 << 20;
/// The node's bound on what it holds for clients, with room for the one chunk that crosses it.
const MOST_HELD: usize = 112 * MIB;

async fn connect(net: &Net, head: &str) -> TcpStream {
    let mut socket =
        TcpStream::connect(net.url(0, "").trim_start_matches("http://")).await.unwrap();
    socket.write_all(head.as_bytes()).await.unwrap();
    socket
}

fn upload_head(length: usize) -> String {
    format!("POST {} HTTP/1.1\r\nhost: node\r\ncontent-length: {length}\r\n\r\n", paths::TRANSFERS)
}

async fn assert_still_serving(net: &Net) {
    let held = async || net.metric(0, "keyturn_http_held_bytes").await as usize;
    until("evicted connections to close", async || (held().await <= MOST_HELD).then_some(())).await;
    assert_eq!(net.submit(0, &net.pay(10, 11, 1, 1)).await.ok()["outcome"], "settled");
}

#[tokio::test]
async fn a_body_that_never_comes_times_out_and_one_that_is_too_long_is_not_awaited() {
    let net = Net::up(&settings(1)).await;
    for (length, expected) in [(MAX_REQUEST_BYTES + 1, "HTTP/1.1 413"), (100, "HTTP/1.1 408")] {
        let mut line = [0; 12];
        connect(&net, &upload_head(length)).await.read_exact(&mut line).await.unwrap();
        assert_eq!(String::from_utf8_lossy(&line), expected);
    }
}

#[tokio::test]
async fn uploads_that_stall_just_short_of_their_end_are_evicted() {
    let net = Net::up(&settings(1)).await;
    let almost = vec![b' '; MAX_REQUEST_BYTES - 1];
    let stall = async |_| {
        let mut socket = connect(&net, &upload_head(MAX_REQUEST_BYTES)).await;
        // It fails for those that are evicted meanwhile.
        let _ = socket.write_all(&almost).await;
        socket
    };
    let _sockets = join_all((0..200).map(stall)).await;
    // A write ends once the kernel has the bytes, which the node may have yet to read.
    let evictions = async || net.metric(0, "keyturn_http_evictions_total").await;
    until("an eviction", async || (evictions().await > 0.0).then_some(())).await;
    assert_still_serving(&net).await;
}

#[tokio::test]
async fn streams_that_are_never_read_are_evicted() {
    let net = Net::up(&settings(1)).await;
    let transfers: Vec<_> = (0..4096).map(|reference| net.pay(0, 1, 1, reference)).collect();
    net.settle_many(0, &transfers).await;
    let client = reqwest::Client::builder().no_proxy().http2_prior_knowledge();
    let client = client.http2_initial_stream_window_size(1).build().unwrap();
    let url = net.url(0, paths::BODIES) + "?from=1&to=1000";
    let _unread = join_all((0..1000).map(|_| client.get(&url).send())).await;
    let evictions = async || net.metric(0, "keyturn_http_evictions_total").await;
    until("an eviction", async || (evictions().await > 0.0).then_some(())).await;
    assert_still_serving(&net).await;
}

#[tokio::test]
async fn a_flood_of_forgeries_stops_no_commits_and_leaves_nothing_behind() {
    let net = Net::up(&settings(1)).await;
    let forge = |reference| net.sign(5, net.order(0, 1, 1, reference));
    let forgeries: Vec<Transfer> = (0..16 * MAX_TRANSFERS as u128).map(forge).collect();
    let (node, end) = (net.node(0), net.height(0).await + 20);
    let flood = async |request: &[Transfer]| {
        while net.height(0).await < end {
            match node.submit(&request.iter().collect::<Vec<_>>()).await {
                Ok(mut frames) => {
                    while let Some(progress) = frames.next().await.unwrap() {
                        assert!(matches!(progress, Progress::Failed(_)));
                    }
                }
                Err(error) => assert_eq!(error.api_code(), Some(ErrorCode::Busy)),
            }
        }
    };
    let floods = join_all(forgeries.chunks(MAX_TRANSFERS).map(flood));
    tokio::time::timeout(PATIENCE, floods).await.expect("blocks keep committing");
    assert_eq!(net.metric(0, "keyturn_outstanding_transfers").await, 0.0);
    assert_eq!(net.balance(0, 0).await, BALANCE);
    assert_still_serving(&net).await;
}

#[tokio::test]
async fn conflicts_with_a_long_transfer_are_counted_before_they_take_memory() {
    let net = Net::up(&settings(1)).await;
    let pay = net.order(0, 1, 1, 7);
    // No such key exists, so the opening is rejected. Its outcome holds the reference all the same.
    let key = [&1u32.to_le_bytes()[..], &encode(&Scheme::ED25519), &encode(&vec![0u8; 60_000])];
    let keys: Keys = decode(&key.concat()).unwrap();
    let action = Action::open(keys, Amount(0));
    net.settle(0, &[net.sign(0, Order { action, ..pay.clone() })]).await;
    let payments = vec![pay.payment().unwrap(); Order::MAX_MEMBERS];
    let bulk = net.sign(0, Order::bulk(pay.sender, pay.last_valid, &payments).unwrap());
    let (url, before) = (net.url(0, paths::TRANSFERS), peak_memory(&net).await);
    let post = || reqwest::Client::builder().no_proxy().build().unwrap().post(&url);
    for request in [
        post().json(&json!({ "transfers": vec![hex_of(&bulk); 16] })),
        post().header("content-type", BINARY).body(encode(&vec![&bulk; 30])),
    ] {
        // Its connection may be closed at any point.
        drop(async { request.send().await?.bytes().await }.await);
    }
    assert_eq!(net.metric(0, "keyturn_http_evictions_total").await, 2.0);
    assert!(peak_memory(&net).await < before + MOST_HELD);
    assert_still_serving(&net).await;
}

async fn peak_memory(net: &Net) -> usize {
    net.metric(0, "keyturn_peak_resident_bytes").await as usize
}

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

/// Opens `count` requests on one HTTP/2 connection, with these fields and no body yet.
async fn open_streams(net: &Net, count: u32, fields: &[(&str, &str)]) -> TcpStream {
    send_heads(net, ("POST", paths::TRANSFERS), count, fields).await
}

async fn send_heads(
    net: &Net,
    (method, path): (&str, &str),
    count: u32,
    fields: &[(&str, &str)],
) -> TcpStream {
    let text = |text: &str| [&[text.len() as u8], text.as_bytes()].concat();
    let target =
        [(":method", method), (":scheme", "http"), (":path", path), (":authority", "node")];
    let literals = target.iter().chain(fields).flat_map(|it| [vec![0], text(it.0), text(it.1)]);
    let head = Vec::from_iter(literals.flatten());
    let (settings, headers) = (frame(4, 0, 0, &[]), |n| frame(1, 4, 1 + 2 * n, &head));
    let frames = Vec::from_iter(settings.into_iter().chain((0..count).flat_map(headers)));
    let mut socket = connect(net, "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n").await;
    // It fails if the connection is evicted meanwhile.
    let _ = socket.write_all(&frames).await;
    socket
}

#[tokio::test]
async fn a_burst_of_reads_makes_no_answers_for_closed_connections() {
    let net = Net::up(&settings(1)).await;
    let before = peak_memory(&net).await;
    let burst = |_| send_heads(&net, ("GET", paths::OPENAPI), 7000, &[]);
    let _sockets = join_all((0..10).map(burst)).await;
    let evictions = async || net.metric(0, "keyturn_http_evictions_total").await;
    until("most to be evicted", async || (evictions().await >= 8.0).then_some(())).await;
    assert_still_serving(&net).await;
    let taken = peak_memory(&net).await - before;
    assert!(taken < 4 * MOST_HELD, "{} MiB", taken / MIB);
}

#[tokio::test]
async fn the_heads_of_open_requests_count_as_held() {
    let net = Net::up(&settings(1)).await;
    let names = Vec::from_iter((0..400).map(|number| format!("x{number}")));
    let fields = Vec::from_iter(names.iter().map(|name| (&**name, "")));
    let _socket = open_streams(&net, 2000, &fields).await;
    let evictions = async || net.metric(0, "keyturn_http_evictions_total").await;
    until("an eviction", async || (evictions().await > 0.0).then_some(())).await;
    assert_still_serving(&net).await;
}

#[tokio::test]
async fn a_refused_request_counts_as_held_while_its_body_is_awaited() {
    let net = Net::up(&settings(1)).await;
    let mut socket = open_streams(&net, 100, &[("content-length", "5000000")]).await;
    let mut answers = Vec::new();
    while String::from_utf8_lossy(&answers).matches("too_large").count() < 100 {
        assert!(socket.read_buf(&mut answers).await.unwrap() > 0);
    }
    assert!(net.metric(0, "keyturn_http_held_bytes").await >= 100.0 * 4096.0);
}

#[tokio::test]
async fn an_idle_connection_counts_for_the_most_requests_that_it_has_had_open() {
    let net = Net::up(&settings(1)).await;
    let held = async || net.metric(0, "keyturn_http_held_bytes").await as usize;
    let mut socket = open_streams(&net, 1000, &[]).await;
    until("all to be open", async || (held().await > 4_000_000).then_some(())).await;
    let resets = (0..1000).flat_map(|n| frame(3, 0, 1 + 2 * n, &8u32.to_be_bytes()));
    socket.write_all(&Vec::from_iter(resets)).await.unwrap();
    until("all to end", async || (held().await < 800_000).then_some(())).await;
    tokio::time::sleep(std::time::Duration::from_millis(500)).await;
    assert!(held().await > 700_000);
}

#[tokio::test]
async fn texts_that_are_no_transfers_count_as_held_while_their_request_waits() {
    let net = Net::up(&settings(2)).await;
    net.localnet.kill(&[1]).unwrap();
    let mut texts = vec![String::new(); MAX_TRANSFERS];
    texts[0] = hex_of(&net.pay(0, 1, 1, 1));
    let body = json!({ "transfers": texts }).to_string();
    let _socket = connect(&net, &(upload_head(body.len()) + &body)).await;
    let waiting = async || net.metric(0, "keyturn_outstanding_transfers").await;
    until("the payment to wait", async || (waiting().await == 1.0).then_some(())).await;
    assert!(net.metric(0, "keyturn_http_held_bytes").await > 400_000.0);
}

/// All clients have one address, as behind a proxy.
#[tokio::test]
async fn no_route_lets_a_client_that_reads_nothing_take_memory_or_shut_others_out() {
    let net = Net::up(&settings(1)).await;
    let transfers: Vec<_> = (0..2048).map(|reference| net.pay(0, 1, 1, reference)).collect();
    net.settle_many(0, &transfers).await;
    let (order, description) = (&transfers[0].order, net.description().await.clone());
    let height = net.submit(0, &transfers[0]).await.ok()["height"].to_string();
    let before = peak_memory(&net).await;
    for (route, methods) in description["paths"].as_object().unwrap() {
        let id = match &route[..] {
            paths::TRANSFER => order.id().to_string(),
            _ => order.sender.to_string(),
        };
        let path = (route.replace("{id}", &id).replace("{height}", &height))
            .replace("{reference}", &order.reference.to_string());
        let is_range = [paths::RUNS, paths::CERTIFICATES, paths::BODIES].contains(&&route[..]);
        let url = net.url(0, &path) + if is_range { "?from=1&to=1000" } else { "" };
        let client = reqwest::Client::builder().no_proxy().http2_prior_knowledge();
        let client = client.http2_initial_stream_window_size(1).build().unwrap();
        let request = match methods.get("post") {
            Some(_) => client.post(url).header("content-type", BINARY).body(match &route[..] {
                paths::TRANSFERS => encode(&&transfers[..MAX_TRANSFERS]),
                paths::LOG_ENTRIES => encode(&vec![order.reference; MAX_TRANSFERS]),
                paths::FACTS => {
                    encode(&vec![keyturn_chain::Fact::Order(order.clone()); MAX_TRANSFERS])
                }
                _ => encode(&vec![order.sender; 256]),
            }),
            None => client.get(url),
        };
        let _unread = join_all((0..300).map(|_| request.try_clone().unwrap().send())).await;
        assert_still_serving(&net).await;
        let taken = peak_memory(&net).await - before;
        assert!(taken < 4 * MOST_HELD, "{route} took {} MiB", taken / MIB);
    }
    assert!(net.metric(0, "keyturn_http_evictions_total").await > 0.0);
}
