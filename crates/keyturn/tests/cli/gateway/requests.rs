//! Each route, with good requests and bad ones.

use std::time::Duration;

use std::thread;

use keyturn_api::ErrorCode;
use keyturn_chain::format_time;
use reqwest::Method;
use serde_json::{Value, json};

use super::{Gateway, earlier, http, ok, orders, refused, send, with};
use crate::closure::{Why, open};
use crate::operators::api;
use crate::relay::{Fault, HISTORY, LOG, Relay};
use crate::support::quick;
use crate::wallets::{balance, shell, with_bank};

/// Checks `answer` against the schema `name` in the gateway's own description.
#[track_caller]
fn described(gateway: &Gateway, name: &str, answer: Value) -> Value {
    let schema =
        with(&gateway.read("/openapi.json"), "$ref", format!("#/components/schemas/{name}"));
    jsonschema::validate(&schema, &answer).unwrap();
    answer
}

#[test]
fn a_payment_has_one_outcome_which_its_repeat_its_look_up_and_its_receipt_all_show() {
    let (sandbox, _net) = with_bank(&quick(1));
    let (gateway, order) = (Gateway::start(&sandbox, "--from bank"), orders(&sandbox));
    let (name, path) = ("INV/1 50%?#+", "/v1/payments/INV%2F1%2050%25%3F%23+");
    let before = described(&gateway, "AccountAnswer", gateway.read("/v1/account"));
    let unpaid = refused(404, "unpaid", gateway.get(path));
    assert!(unpaid["unpaid_through"].as_u64() >= before["height"].as_u64());

    let rent = with(&order(name, 900), "memo", "März \"1\"");
    let paid = described(&gateway, "PaymentAnswer", ok(gateway.pay(&rent)));
    assert_eq!((&paid["outcome"], &paid["earlier"]), (&json!("settled"), &Value::Null));
    assert_eq!(ok(gateway.pay(&rent)), earlier(&paid));
    assert_eq!(gateway.read(path), earlier(&paid));
    gateway.save_receipt(&sandbox, &format!("{path}/receipt"));
    let proved = sandbox.ok("receipt verify proof --from bank --to test:1 --amount 900");
    for field in ["id", "height", "time", "memo", "reference", "amount"] {
        assert_eq!(proved[field], paid[field], "{field}");
    }
    let conflict = refused(409, "conflict", gateway.pay(&order(name, 900)));
    assert_eq!(described(&gateway, "ErrorBody", conflict)["first"]["id"], paid["id"]);

    let dear = ok(gateway.pay(&order("dear", 101)));
    assert_eq!(
        (&dear["outcome"], &dear["reason"]),
        (&json!("rejected"), &json!("insufficient_funds"))
    );
    sandbox.ok("transfer --from test:0 --to bank --amount 5");
    assert_eq!(ok(gateway.pay(&order("dear", 101))), earlier(&dear));
    assert_eq!(gateway.read("/v1/account")["balance"], "105");
}

#[test]
fn a_request_with_no_token_or_a_fault_gets_its_cause_and_moves_nothing() {
    let (sandbox, _net) = with_bank(&quick(1));
    let (gateway, order) = (Gateway::start(&sandbox, "--from bank"), orders(&sandbox)("A", 1));
    for (path, item) in gateway.read("/openapi.json")["paths"].as_object().unwrap() {
        let method = if item["post"].is_null() { Method::GET } else { Method::POST };
        let body = if path.starts_with("/v1") { order.to_string() } else { String::new() };
        let url = format!("{}{path}", gateway.url);
        let bare = || http().request(method.clone(), &url).body(body.clone());
        for request in [bare(), bare().bearer_auth(&gateway.token[1..])] {
            assert_eq!(send(request).0, if path.starts_with("/v1") { 401 } else { 200 }, "{path}");
        }
    }
    let faults =
        json!({"amount": 1.5, "to": "test:1", "reference": "Café", "asset": "EUR", "created": 1});
    for (field, value) in faults.as_object().unwrap() {
        let said = refused(400, "malformed", gateway.pay(&with(&order, field, value.clone())));
        assert!(said["error"]["message"].as_str().unwrap().contains(field), "{said}");
    }
    refused(413, "too_large", gateway.pay(&with(&order, "memo", " ".repeat(1 << 20))));
    let dry = gateway.request(Method::POST, "/v1/payments?dry_run=true").json(&order);
    refused(400, "malformed", send(dry));
    let paths =
        "payments/INV/1 payments/ payments/Caf%C3%A9 payments/%FF payments/%20 payments/A%00
        payments/A?created=today payments/A?created=1 payments/A?since=20270101 incoming?cursor=5
        incoming?wait=-1 incoming?wait=NaN statement?date=1/2/27 statement?from=9&to=2
        statement?date=2027-01-01&from=1 statement?time_zone=Mars account?id=1";
    for path in paths.split_whitespace() {
        assert_eq!(gateway.get(&format!("/v1/{path}")).0, 400, "{path}");
    }
    assert_eq!(gateway.read("/v1/statement")["count"], 1);
    assert_eq!(ok(gateway.pay(&order)).get("earlier"), None);
}

#[test]
fn incoming_payments_and_statements_are_those_of_the_command_line_from_any_copy() {
    let (sandbox, _net) = with_bank(&quick(1));
    let [one, two, other] =
        ["bank", "bank", "test:1"].map(|it| Gateway::start(&sandbox, &format!("--from {it}")));
    let after = |page: &Value| format!("/v1/incoming?cursor={}", page["cursor"].as_str().unwrap());
    let opening = described(&one, "IncomingAnswer", one.read("/v1/incoming"));
    ok(one.pay(&orders(&sandbox)("rent", 30)));
    let quiet = two.read(&format!("{}&wait=0.3", after(&opening)));
    assert_eq!(quiet["payments"], json!([]));
    refused(400, "malformed", other.get(&after(&quiet)));
    let now = one.read("/v1/incoming?cursor=now");

    let told = thread::scope(|scope| {
        let waiting = scope.spawn(|| one.read(&format!("{}&wait=600", after(&quiet))));
        sandbox.ok("transfer --from test:0 --to bank --amount 5 --memo bill");
        waiting.join().unwrap()
    });
    assert_eq!(two.read(&after(&now))["payments"], told["payments"]);
    assert_eq!(two.read(&after(&told))["payments"], json!([]));
    sandbox.ok("account follow bank --cursor cursor --out lines --once");
    let lines = shell(&sandbox, "cat lines");
    let lines = Vec::from_iter(lines.lines().map(|it| json!([it.parse::<Value>().unwrap()])));
    assert_eq!(lines, [opening["payments"].clone(), told["payments"].clone()]);

    let (last, day) = (&lines[1][0]["height"], format_time(lines[1][0]["time"].as_u64().unwrap()));
    let stated =
        described(&two, "StatementAnswer", two.read(&format!("/v1/statement?from=1&to={last}")));
    let printed = sandbox.ok(&format!("account statement bank --from 1 --to {last}"));
    for (field, value) in stated.as_object().unwrap() {
        assert_eq!(*value, printed[field], "{field}");
    }
    let by_day = sandbox.ok(&format!("account statement bank --date {day:.10}"));
    assert_eq!(two.read(&format!("/v1/statement?date={day:.10}"))["entries"], by_day["entries"]);
}

#[test]
fn what_a_node_only_says_is_never_an_outcome_a_conflict_or_unpaid() {
    let (sandbox, net) = with_bank(&quick(1));
    let through =
        |relay: &Relay| Gateway::start(&sandbox, &format!("--from bank --node {}", relay.url));
    for code in [ErrorCode::Conflict, ErrorCode::NotFound, ErrorCode::Frozen] {
        let liar = Relay::new(api(&net, 0), "/v1/transfers", Fault::Refuse(code));
        let (status, said) = through(&liar).pay(&orders(&sandbox)("rent", 1));
        assert!(status >= 500, "{code:?}: {said}");
    }
    let rent = sandbox.ok("transfer --from bank --to test:1 --amount 1 --reference rent");
    let hider = Relay::new(api(&net, 0), LOG, Fault::empty_log());
    assert_eq!(through(&hider).read("/v1/payments/rent")["id"], rent["id"]);
    let pruned = Relay::new(&hider.url, HISTORY, Fault::Refuse(ErrorCode::Pruned));
    // With them goes the index, which proves what the statement does.
    sandbox.forget_anchors();
    refused(503, "pruned", through(&pruned).get("/v1/payments/never"));
    assert_eq!(balance(&sandbox), 999);
}

#[test]
fn no_route_of_a_gateway_or_a_node_ignores_a_parameter_or_a_field() {
    let (sandbox, net) = with_bank(&open(Why::AnyoneReads, quick(1)));
    let gateway = Gateway::start(&sandbox, "--from bank");
    for url in [gateway.url.clone(), net.network.apis()[0].clone()] {
        let ask = |method, path: &str| {
            http().request(method, format!("{url}{path}")).bearer_auth(&gateway.token)
        };
        let description = ok(send(ask(Method::GET, "/openapi.json")));
        for (route, item) in description["paths"].as_object().unwrap() {
            // Only a gateway with a directory reads this one's body.
            if route == "/v1/iso20022" {
                continue;
            }
            let method = if item["post"].is_null() { Method::GET } else { Method::POST };
            let path = route.replace("{id}", &"ab".repeat(32)).replace("{height}", "1");
            let path = path.replace("{reference}", &"ab".repeat(16));
            let with_field = ask(method.clone(), &path).json(&json!({"stray": 1}));
            for request in [with_field, ask(method, &format!("{path}?stray=1"))] {
                let (status, said) = send(request.timeout(Duration::from_secs(20)));
                assert_eq!(status, 400, "{url}{path}: {said}");
            }
        }
    }

    let [bank, shop] = ["bank", "test:1"].map(|it| sandbox.ok(&format!("account show {it}")));
    let leg = json!({"from": bank["id"], "to": shop["id"], "amount": 1});
    let post = |path, body: &Value| send(gateway.request(Method::POST, path).json(body));
    let asked = json!({"name": "cycle", "settler": shop["id"], "legs": [leg]});
    let terms = ok(post("/v1/terms/draw", &asked));
    ok(post("/v1/terms/check", &terms));
    for (field, value) in [("until", "noon"), ("kind", "keyturn-draft")] {
        refused(400, "malformed", post("/v1/terms/hold?seconds=60", &with(&terms, field, value)));
    }
    let joint = http().post(format!("{}/v1/transfers?joint_proofs=true", net.network.apis()[0]));
    refused(400, "malformed", send(joint.json(&json!({"transfers": []}))));
}
