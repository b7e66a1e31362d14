//! Many clients at once, who must take nothing that the node or other clients need.

use std::process::Command;

use futures_util::future::join_all;
use keyturn_api::paths;
use keyturn_node::Config;
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};

use crate::harness::{Net, hex_of, settings, until};
use crate::programs::BINARY;

fn under_a_limit_on_files(net: &Net, limit: usize) -> Command {
    let mut command = Command::new("sh");
    command.args(["-c", &format!("ulimit -n {limit} && exec \"$0\" node --home \"$1\"")]);
    command.arg(BINARY).arg(net.localnet.home(0).dir());
    command
}

async fn fill_blocks(net: &Net, first_reference: u128) {
    let transfers: Vec<_> = (0..4096).map(|it| net.pay(0, 1, 1, first_reference + it)).collect();
    net.settle_many(0, &transfers).await;
}

#[tokio::test]
async fn more_idle_callers_than_open_files_leave_the_node_committing() {
    let net = Net::stopped(&settings(1));
    let mut node = under_a_limit_on_files(&net, 128).spawn().unwrap();
    until("it is ready", async || net.node(0).ready().await.ok()).await;
    let Config { api, p2p, .. } = net.localnet.home(0).config().unwrap();
    let _idle = join_all([api, p2p].repeat(200).into_iter().map(TcpStream::connect)).await;
    // Each new epoch opens new files.
    net.reach(0, net.height(0).await + 3 * net.genesis.epoch_blocks).await;
    assert_eq!(net.submit(0, &net.pay(0, 1, 1, 1)).await.ok()["outcome"], "settled");
    net.localnet.stop(&[0]).unwrap();
    assert!(node.wait().unwrap().success());
}

/// A pause stands in for a processor that is too busy to read its sockets.
#[tokio::test]
#[should_panic(expected = "payers are cut off")]
async fn known_limit_a_node_that_falls_behind_its_payers_answers_each() {
    let net = Net::stopped(&settings(1));
    let mut node = under_a_limit_on_files(&net, 128).spawn().unwrap();
    until("it is ready", async || net.node(0).ready().await.ok()).await;
    let (api, mut payers) = (net.localnet.home(0).config().unwrap().api, Vec::new());
    net.localnet.pause(&[0]).unwrap();
    for reference in 0..120 {
        let body = json!({ "transfer": hex_of(&net.pay(0, 1, 1, reference)) }).to_string();
        let head = format!("POST {} HTTP/1.1\r\nhost: node\r\n", paths::TRANSFERS);
        let sizes = format!("content-type: application/json\r\ncontent-length: {}", body.len());
        let mut payer = TcpStream::connect(api).await.unwrap();
        payer.write_all(format!("{head}{sizes}\r\n\r\n{body}").as_bytes()).await.unwrap();
        payers.push(payer);
    }
    net.localnet.resume(&[0]).unwrap();
    let answers = join_all(payers.iter_mut().map(AsyncReadExt::read_u8)).await;
    net.localnet.stop(&[0]).unwrap();
    assert!(node.wait().unwrap().success());
    let cut_off = answers.iter().filter(|answer| answer.is_err()).count();
    assert!(cut_off == 0, "{cut_off} payers are cut off");
}

#[test]
fn a_limit_on_files_that_is_too_low_for_the_committee_stops_the_start() {
    let output = under_a_limit_on_files(&Net::stopped(&settings(4)), 64).output().unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(message.contains("open files is 64, and this committee needs 120"), "{message}");
}

/// The bytes that wait in the kernel to be sent from `port`.
#[cfg(target_os = "linux")]
fn queued_bytes(port: u16) -> usize {
    let table = std::fs::read_to_string("/proc/net/tcp").unwrap();
    let rows = table.lines().skip(1).map(|row| row.split_whitespace().collect::<Vec<_>>());
    let own = rows.filter(|row| row[1].ends_with(&format!(":{port:04X}")));
    own.map(|row| usize::from_str_radix(row[4].split(':').next().unwrap(), 16).unwrap()).sum()
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn subscribers_that_do_not_read_hold_little_of_the_kernels_memory() {
    const SUBSCRIBERS: usize = 50;
    let net = Net::up(&settings(1)).await;
    let api = net.localnet.home(0).config().unwrap().api;
    let subscribe = async |_| {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_recv_buffer_size(4096).unwrap();
        let mut socket = socket.connect(api).await.unwrap();
        let head = format!("GET {}?transfers=true HTTP/1.1\r\nhost: node\r\n\r\n", paths::COMMITS);
        socket.write_all(head.as_bytes()).await.unwrap();
        socket
    };
    let _sockets = join_all((0..SUBSCRIBERS).map(subscribe)).await;
    fill_blocks(&net, 0).await;
    net.reach(0, net.height(0).await + 10).await;
    let each = queued_bytes(api.port()) / SUBSCRIBERS;
    assert!((1..100 << 10).contains(&each), "{each} bytes for each");
}

#[tokio::test]
async fn many_subscribers_get_large_blocks_and_none_is_closed_for_it() {
    let net = Net::up(&settings(1)).await;
    let subscribe = |_| net.http.get(net.url(0, paths::COMMITS) + "?transfers=true").send();
    let streams = join_all((0..200).map(subscribe)).await;
    let read_a_megabyte = async |stream: reqwest::Result<reqwest::Response>| {
        let (mut stream, mut bytes) = (stream.unwrap(), 0);
        assert_eq!(stream.headers()["x-accel-buffering"], "no");
        while bytes < 1 << 20 {
            bytes += stream.chunk().await.unwrap().unwrap().len();
        }
    };
    tokio::join!(join_all(streams.into_iter().map(read_a_megabyte)), fill_blocks(&net, 0));
    assert_eq!(net.metric(0, "keyturn_http_evictions_total").await, 0.0);
}

#[tokio::test]
async fn the_operators_routes_can_listen_apart_from_payments() {
    let net = Net::stopped(&settings(1));
    let (home, port) = (net.localnet.home(0), keyturn::localnet::free_ports(1).unwrap());
    let config = Config { admin: Some(([127, 0, 0, 1], port).into()), ..home.config().unwrap() };
    home.write_config(&config).unwrap();
    net.localnet.up().await.unwrap();
    for path in paths::FOR_OPERATORS {
        net.get(0, path).await.assert_error(404, "not_found");
        let apart = net.http.get(config.api_url() + path).send().await.unwrap();
        assert_eq!(apart.status(), if path == paths::CONTROLS { 405 } else { 200 }, "{path}");
    }
    net.post(0, paths::CONTROLS, json!({})).await.assert_error(404, "not_found");
    assert_eq!(net.submit(0, &net.pay(0, 1, 1, 1)).await.ok()["outcome"], "settled");
}

#[tokio::test]
async fn a_node_that_may_open_the_files_keeps_more_than_2048_clients() {
    if keyturn_serve::process::raise_open_files() < 10_000 {
        return eprintln!("skipped: the limit on open files is too low");
    }
    let (net, mut sockets) = (Net::up(&settings(1)).await, Vec::new());
    let api = net.localnet.home(0).config().unwrap().api;
    for _ in 0..2500 {
        sockets.push(TcpStream::connect(api).await.unwrap());
    }
    let open = async || net.metric(0, "keyturn_http_connections").await;
    until("all to be open", async || (open().await > 2500.0).then_some(())).await;
}
