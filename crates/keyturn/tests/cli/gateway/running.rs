//! A gateway as its operator sees it: listening, overload, a halt, and stopping.

use std::process::Stdio;
use std::thread;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use keyturn::localnet::free_ports;
use reqwest::Method;
use rustix::process::Signal;

use super::{Gateway, ok, orders, refused, send};
use crate::operators::{activation, api, pass};
use crate::relay::{Fault, Relay};
use crate::support::{ask, quick, until, wait_blocks};
use crate::wallets::{balance, shell, with_bank};

#[test]
#[ignore = "needs openssl and curl"]
fn it_listens_beyond_its_machine_only_with_tls_which_curl_speaks() {
    let (sandbox, _net) = with_bank(&quick(1));
    let said = sandbox.fails("usage", "gateway --from bank --token-file token --listen 0.0.0.0:0");
    assert!(said.contains("--tls-certificate"), "{said}");
    shell(
        &sandbox,
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=gateway \
         -addext subjectAltName=IP:127.0.0.1 -keyout key.pem -out chain.pem",
    );
    let swapped = "--tls-certificate key.pem --tls-key chain.pem";
    sandbox.fails("bad_input", &format!("gateway --from bank --token-file token {swapped}"));
    let gateway =
        Gateway::start(&sandbox, "--from bank --tls-certificate chain.pem --tls-key key.pem");
    let (order, url) = (orders(&sandbox), gateway.url.replace("http", "https"));
    assert_eq!(gateway.pay(&order("plain", 100)).0, 0);
    for version in ["--http1.1", "--http2"] {
        let curl = r#"curl -sSf --noproxy '*' --cacert chain.pem --oauth2-bearer "$(cat token)""#;
        shell(&sandbox, &format!("{curl} {version} {url}/v1/payments -d '{}'", order(version, 1)));
    }
    assert_eq!(balance(&sandbox), 998);
}

#[test]
fn in_a_halt_it_is_not_ready_and_a_stop_waits_for_the_payment_that_it_has_taken() {
    let (sandbox, net) = with_bank(&quick(1));
    let (mut gateway, order) = (Gateway::start(&sandbox, "--from bank"), orders(&sandbox));
    gateway.read("/readyz");
    net.pause(&[0]).unwrap();
    until("it is not ready", || gateway.get("/readyz").0 == 503);
    assert_eq!((gateway.metric("ready"), gateway.get("/healthz").0), (0, 200));

    let request = gateway.request(Method::POST, "/v1/payments").json(&order("rent", 1));
    let caller = std::thread::spawn(|| send(request));
    until("it has the payment", || gateway.metric("waiting_payments") == 1);
    gateway.process.signal(Signal::TERM).unwrap();
    until("it is stopping", || gateway.get("/readyz").1["error"]["code"] == "stopping");
    refused(503, "stopping", gateway.pay(&order("late", 1)));
    net.resume(&[0]).unwrap();
    assert_eq!(ok(caller.join().unwrap())["outcome"], "settled");
    assert!(gateway.process.wait().unwrap().success());
}

#[test]
fn a_memo_shows_no_zero_byte() {
    let (sandbox, _net) = with_bank(&quick(1));
    let gateway = Gateway::start(&sandbox, "--from bank");
    ok(gateway.pay(&super::with(&orders(&sandbox)("rent", 1), "memo", "a\0b")));
    let entry = gateway.read("/v1/statement")["entries"][1].take();
    assert_eq!([&entry["memo"], &entry["memo_hex"]], ["a\u{fffd}b", "610062"]);
}

#[test]
fn a_hangup_does_not_stop_a_gateway() {
    let (sandbox, _net) = with_bank(&quick(1));
    let (gateway, order) = (Gateway::start(&sandbox, "--from bank"), orders(&sandbox));
    ok(gateway.pay(&order("before", 1)));
    for signal in [Signal::HUP, Signal::USR1, Signal::USR2] {
        gateway.process.signal(signal).unwrap();
    }
    // The first may overtake the signals.
    for reference in ["first", "second"] {
        assert_eq!(ok(gateway.pay(&order(reference, 1)))["outcome"], "settled");
    }
}

#[test]
fn answers_that_name_an_earlier_block_share_one_request_for_its_time() {
    let (sandbox, net) = with_bank(&quick(1));
    let rent = sandbox.ok("transfer --from bank --to test:1 --amount 1 --reference rent");
    wait_blocks(&net, 0, 2);
    let relay = Relay::new(api(&net, 0), "no route", Fault::Hang);
    let gateway = Gateway::start(&sandbox, &format!("--from bank --node {}", relay.url));
    let (order, block) = (orders(&sandbox)("rent", 1), format!("/v1/blocks/{}/", rent["height"]));
    let repeat = || assert_eq!(ok(gateway.pay(&order))["time"], rent["time"]);
    repeat();
    let asked = relay.requests(&block).len();
    (0..5).for_each(|_| repeat());
    assert!(asked > 0 && relay.requests(&block).len() == asked, "{:?}", relay.requests(&block));
}

#[test]
fn reads_past_their_limit_hear_busy_and_hold_up_no_payment() {
    let (sandbox, _net) = with_bank(&quick(1));
    let (gateway, rent) = (Gateway::start(&sandbox, "--from bank"), orders(&sandbox)("rent", 1));
    let wait = |_| gateway.request(Method::GET, "/v1/incoming?cursor=now&wait=30").send();
    let statuses = ask(async {
        let mut waiting = FuturesUnordered::from_iter((0..257).map(wait));
        let first = waiting.next().await.unwrap()?.status();
        Ok([
            first,
            gateway.request(Method::POST, "/v1/payments").json(&rent).send().await?.status(),
        ])
    });
    assert_eq!(statuses.unwrap(), [429, 200]);
    until("callers that have left make room", || gateway.get("/v1/account").0 == 200);
}

#[test]
fn callers_past_its_open_files_hear_busy_and_no_waiting_payment_loses_its_connection() {
    let (sandbox, net) = with_bank(&quick(1));
    let mut limited = sandbox.command("bash");
    limited.args(["-c", r#"ulimit -n 80 && exec keyturn gateway --from bank "$@""#, "bash"]);
    limited.env("KEYTURN_NETWORK", "net/network.json");
    let (gateway, order) =
        (Gateway::run(&sandbox, limited, free_ports(1).unwrap()), orders(&sandbox));
    net.pause(&[0]).unwrap();
    let statuses = thread::scope(|scope| {
        let call = |number: u64| {
            let (gateway, order) = (&gateway, order(&format!("P{number}"), 1));
            let before = gateway.metric("waiting_payments");
            let call = scope.spawn(move || gateway.pay(&order).0);
            until("it is taken or refused", || {
                call.is_finished() || gateway.metric("waiting_payments") > before
            });
            call
        };
        let calls = Vec::from_iter((0..45).map(call));
        net.resume(&[0]).unwrap();
        Vec::from_iter(calls.into_iter().map(|it| it.join().unwrap()))
    });
    // A slow machine may take longer than the gateway waits for an outcome.
    assert!(statuses.iter().all(|it| [200, 429, 504].contains(it)), "{statuses:?}");
    assert!(statuses.contains(&429), "{statuses:?}");
}

#[test]
#[ignore = "needs promtool"]
fn prometheus_reads_its_metrics_and_they_have_every_series_of_its_alerts() {
    let (sandbox, _net) = with_bank(&quick(1));
    let metrics = Gateway::start(&sandbox, "--from bank --read-token-file reader").scrape(&sandbox);
    let (metrics, file) = (metrics.as_str().unwrap(), sandbox.path("metrics"));
    std::fs::write(&file, metrics).unwrap();
    let mut check = sandbox.command("promtool");
    check.args(["check", "metrics"]).stdin(Stdio::from(std::fs::File::open(file).unwrap()));
    crate::signer::succeed(check);
    let words = include_str!("../../../../../deploy/alerts.yml")
        .split(|it: char| it != '_' && !it.is_alphabetic());
    let series = Vec::from_iter(words.filter(|word| word.starts_with("keyturn_gateway_")));
    assert!(!series.is_empty() && series.iter().all(|it| metrics.contains(it)), "{series:?}");
}

#[test]
fn a_stop_waits_for_an_atomic_bulk_that_it_has_sent() {
    let (sandbox, net) = with_bank(&quick(1));
    let mute = Relay::new(api(&net, 0), "/v1/transfers", Fault::Times(1, Fault::Mute.into()));
    let mut gateway = Gateway::start(&sandbox, &format!("--from bank --node {}", mute.url));
    let list = serde_json::json!({"payments": [orders(&sandbox)("rent", 1)]});
    let request = gateway.request(Method::POST, "/v1/atomic").json(&list);
    let caller = thread::spawn(|| send(request));
    until("it has sent the list", || !mute.requests("/v1/transfers").is_empty());
    gateway.process.signal(Signal::TERM).unwrap();
    assert_eq!(ok(caller.join().unwrap())["outcome"], "settled");
    assert!(gateway.process.wait().unwrap().success());
}

#[test]
fn no_two_operations_of_its_description_share_an_id() {
    let (sandbox, _net) = with_bank(&quick(1));
    let description = Gateway::start(&sandbox, "--from bank").read("/openapi.json").to_string();
    let ids = description.split(r#""operationId":""#).skip(1).map(|it| it.split('"').next());
    let mut seen = std::collections::HashSet::new();
    ids.for_each(|id| assert!(seen.insert(id), "{id:?}"));
    assert!(seen.len() > 20);
}

#[test]
fn a_copy_that_is_stopped_keeps_its_last_dated_references() {
    let sandbox = crate::support::Sandbox::new();
    let net = sandbox.network(&crate::paying::short_window(1));
    let ((mut first, _), order) =
        (super::clearing::member(&sandbox, "bank", "--dated"), orders(&sandbox));
    let dated = || super::with(&order("A", 1), "created", keyturn_payments::period::now_ms());
    let height = ok(first.pay(&dated()))["height"].as_u64().unwrap();
    first.process.signal(Signal::TERM).unwrap();
    first.process.wait().unwrap();
    wait_blocks(&net, 0, 45);
    let pruned = Relay::new(api(&net, 0), "/v1", Fault::PrunedBelow(height + 1));
    let second = Gateway::start(&sandbox, &format!("--from bank --node {}", pruned.url));
    refused(409, "reused", second.pay(&dated()));
}

#[test]
fn a_list_with_no_outcome_counts_as_unknown() {
    let (sandbox, net) = with_bank(&quick(1));
    let relay = Relay::new(api(&net, 0), "no route", Fault::Hang);
    let gateway = Gateway::start(&sandbox, &format!("--from bank --node {}", relay.url));
    let list = serde_json::json!({"payments": [orders(&sandbox)("rent", 1)]});
    drop(relay);
    assert!(send(gateway.request(Method::POST, "/v1/atomic").json(&list)).0 > 500);
    assert_eq!(gateway.metric(r#"payments_total{result="unknown"}"#), 1);
}

#[test]
fn it_is_not_ready_while_its_account_is_frozen() {
    let (sandbox, net) = with_bank(&quick(1));
    sandbox.ok("localnet migrate --dir net --suite hybrid");
    let gateway = Gateway::start(&sandbox, "--from bank");
    activation(&sandbox, &net, &pass(&sandbox, 0..1, "--classical-accounts frozen"));
    until("it is not ready", || gateway.get("/readyz").1["error"]["code"] == "frozen");
    activation(&sandbox, &net, &pass(&sandbox, 0..1, "--classical-accounts closed"));
    until("it is ready", || gateway.get("/readyz").0 == 200);
}
