//! The receiver of a hold in a closed network finds its end among the payer's other payments.

use keyturn::localnet::Init;
use keyturn_chain::{Action, Amount};
use keyturn_client::{Payment, ReferenceText};
use keyturn_payments::period::now_ms;
use reqwest::Method;
use serde_json::json;

use super::{Gateway, ok, refused, send};
use crate::support::{Sandbox, quick, wait_blocks};
use crate::wallets::send_unchecked;

#[test]
fn another_payment_under_a_holds_reference_does_not_end_it() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&Init { closed: true, window_blocks: Some(40), ..quick(1) });
    sandbox.ok("account new payer --dated");
    sandbox.ok("account open payer --from test:0 --amount 2000");
    let [payer, shop] =
        ["payer", "test:1"].map(|it| Gateway::start(&sandbox, &format!("--from {it}")));
    let to = shop.read("/v1/account")["id"].take();
    let order =
        json!({"reference": "A", "to": to, "amount": 900, "hold": 1200, "created": now_ms()});
    let id = ok(payer.pay(&order))["id"].as_str().unwrap().to_owned();

    // The payer's own program can do what no client of this release does.
    for amount in [1, 900].map(Amount) {
        wait_blocks(&net, 0, 45);
        let reference = "A".parse::<ReferenceText>().unwrap().reference();
        let receiver = to.as_str().unwrap().parse().unwrap();
        let mut payment = Payment::new(reference, Action::Pay { receiver, amount });
        payment.details.created = Some(now_ms());
        send_unchecked(&sandbox, &net, "payer", &payment);
    }
    assert_eq!(payer.read("/v1/account")["balance"], "199");

    let end = |verb| send(shop.request(Method::POST, &format!("/v1/holds/{id}/{verb}")));
    assert_eq!(ok(end("decline"))["state"], "declined");
    refused(409, "declined", end("accept"));
    for party in [&payer, &shop] {
        assert_eq!(party.read(&format!("/v1/holds/{id}"))["state"], "declined");
    }
    assert_eq!(sandbox.ok(&format!("hold show {id} --as test:1"))["state"], "declined");
}
