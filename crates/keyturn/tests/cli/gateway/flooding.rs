//! Callers that ask for too much.

use std::time::{Duration, Instant};

use futures_util::future::join_all;
use reqwest::Method;
use serde_json::json;

use super::iso20022::{start, statuses};
use super::{Gateway, ok, orders, refused};
use crate::support::{ask, quick, until};
use crate::wallets::with_bank;

/// As docs/gateway.md says.
const MOST_MEMORY: u64 = 2 << 30;

/// The most transactions that a message may have, in the fewest bytes. Each pays `BBBBFRPP` one cent.
fn densest_message(name: &str) -> String {
    let agent = |role| format!("<{role}><FinInstnId><BIC>BBBBFRPP</BIC></FinInstnId></{role}>");
    let agents = format!("<Dbtr/>{}{}<Cdtr/>", agent("DbtrAgt"), agent("CdtrAgt"));
    let transactions = String::from_iter((0..10_000).map(|number| {
        let amount = r#"<IntrBkSttlmAmt Ccy="EUR">.01</IntrBkSttlmAmt>"#;
        format!(
            "<CdtTrfTxInf><PmtId><TxId>{name}{number}</TxId></PmtId>{amount}{agents}</CdtTrfTxInf>"
        )
    }));
    format!(
        "<Document xmlns='urn:iso:std:iso:20022:tech:xsd:pacs.008.001.02'><FIToFICstmrCdtTrf><GrpHdr>\
         <MsgId>M</MsgId><NbOfTxs>10000</NbOfTxs></GrpHdr>{transactions}</FIToFICstmrCdtTrf></Document>"
    )
}

/// All callers have one address, as behind a proxy.
#[test]
fn no_route_lets_a_caller_that_reads_nothing_take_memory_or_shut_others_out() {
    let (sandbox, _net) = with_bank(&quick(1));
    // The account pays itself, so that its statement and its incoming payments are both long.
    let (gateway, order) = (start(&sandbox, "BBBBFRPP", "bank"), orders(&sandbox));
    assert_eq!(statuses(&gateway, &densest_message("A")).matches("ACSC").count(), 10_000);
    let (own, shop) = (gateway.read("/v1/account")["id"].take(), order("", 1)["to"].take());
    let hold = ok(gateway.pay(&json!({"reference": "H", "to": own, "amount": 1, "hold": 600})));
    let legs = vec![json!({"from": shop, "to": own, "amount": 1}); 256];
    let drawing = json!({"name": "T", "settler": own, "legs": legs});
    let terms = ok(super::clearing::post(&gateway, "/v1/terms/draw", &drawing));
    let members =
        (0..256).map(|it| json!({"reference": format!("a/{it}"), "to": own, "amount": 1}));
    let list = json!({"payments": Vec::from_iter(members)});

    let description = gateway.read("/openapi.json");
    for (number, (route, methods)) in description["paths"].as_object().unwrap().iter().enumerate() {
        let path = route.replace("{reference}", "H").replace("{id}", hold["id"].as_str().unwrap());
        let (query, body, count) = match route.trim_start_matches("/v1/") {
            "iso20022" => ("", densest_message("B"), 200),
            "atomic" => ("", list.to_string(), 3000),
            "payments" => ("", order("a/b", 1).to_string(), 3000),
            "terms/draw" => ("", drawing.to_string(), 300),
            "terms/hold" => ("?seconds=9&leg=1", terms.to_string(), 300),
            "terms/check" | "terms/settle" => ("", terms.to_string(), 300),
            "issue" | "redeem" => ("", json!({"reference": route, "amount": 1}).to_string(), 300),
            "suspend" | "reinstate" => {
                ("", json!({"reference": route, "account": shop}).to_string(), 300)
            }
            _ => ("", String::new(), 300),
        };
        let method = if methods["post"].is_null() { Method::GET } else { Method::POST };
        ask(async {
            let client = reqwest::Client::builder().no_proxy().tls_certs_only([]);
            let client =
                client.http2_prior_knowledge().http2_initial_stream_window_size(1).build()?;
            let request = client.request(method, format!("{}{path}{query}", gateway.url));
            let request = request.bearer_auth(&gateway.token).body(body);
            let _unread = join_all((0..count).map(|_| request.try_clone().unwrap().send())).await;
            let other = gateway
                .request(Method::POST, "/v1/payments")
                .json(&order(&format!("P{number}"), 1));
            assert_eq!(other.send().await?.status(), 200, "{route}");
            Ok(())
        })
        .unwrap();
        let taken = gateway.metric("peak_resident_bytes");
        assert!(taken < MOST_MEMORY, "{route} took {} MiB", taken >> 20);
    }
}

#[test]
fn a_payment_past_the_limit_waits_for_a_place_before_it_hears_busy() {
    const PLACES: u64 = 32_768;
    let (sandbox, net) = with_bank(&quick(1));
    let (gateway, order) = (Gateway::start(&sandbox, "--from bank"), orders(&sandbox));
    net.pause(&[0]).unwrap();
    let callers =
        tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
    for connection in 0..8 {
        let client =
            reqwest::Client::builder().no_proxy().tls_certs_only([]).http2_prior_knowledge();
        let request = client.build().unwrap().post(format!("{}/v1/payments", gateway.url));
        let request =
            request.bearer_auth(&gateway.token).json(&order(&format!("P{connection}"), 1));
        for request in (0..PLACES / 8).map(|_| request.try_clone().unwrap()) {
            callers.spawn(async move {
                loop {
                    drop(request.try_clone().unwrap().send().await);
                }
            });
        }
    }
    until("it is full", || gateway.metric("waiting_payments") == PLACES);
    until("a further one is refused", || {
        let (start, answer) = (Instant::now(), gateway.pay(&order("late", 1)));
        assert!(start.elapsed() >= Duration::from_secs(2), "it did not wait: {answer:?}");
        // A place comes free whenever a payment has waited in vain.
        answer.0 != 504 && refused(429, "busy", answer).is_object()
    });
    drop(callers);
    net.resume(&[0]).unwrap();
    until("it pays again", || gateway.pay(&order("late", 1)).0 == 200);
}
