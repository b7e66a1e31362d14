//! What is said of a hold once it is accepted, or once it cannot be.

use std::fs;

use serde_json::json;

use super::{Gateway, ok};
use crate::closure::closed;
use crate::operators::{activation, pass};
use crate::support::quick;
use crate::wallets::with_bank;

#[test]
fn every_receipt_of_an_accepted_hold_shows_the_payment() {
    let (sandbox, _net) = with_bank(&closed(quick(1)));
    let (gateway, shop) =
        (Gateway::start(&sandbox, "--from bank"), sandbox.ok("account show test:1")["id"].take());
    let hold = json!({"reference": "INV-1", "to": shop, "amount": 700, "hold": 600});
    let id = ok(gateway.pay(&hold))["id"].take();
    sandbox.ok(&format!("hold accept {} --from test:1", id.as_str().unwrap()));
    let payment = "--from bank --reference INV-1 --to test:1 --amount 700";
    gateway.save_receipt(&sandbox, "/v1/payments/INV-1/receipt");
    assert_eq!(sandbox.ok(&format!("receipt get {payment} --out got"))["id"], id);
    sandbox.ok(&format!("transfer {payment} --hold 600 --receipt repeated"));
    for file in ["proof", "got", "repeated"] {
        assert_eq!(sandbox.ok(&format!("receipt verify {file} {payment}"))["outcome"], "settled");
    }
}

#[test]
fn terms_are_not_ready_while_a_payer_is_locked() {
    let (sandbox, net) = with_bank(&closed(quick(1)));
    activation(&sandbox, &net, &pass(&sandbox, 0..1, "--asset EUR --decimals 2 --issuer test:0"));
    let [from, to] =
        ["bank", "test:1"].map(|it| sandbox.ok(&format!("account show {it}"))["id"].take());
    fs::write(sandbox.path("legs.csv"), format!("from,to,amount\n{from},{to},1\n")).unwrap();
    sandbox.ok("terms draw legs.csv --name CYCLE --settler test:1 --out terms");
    sandbox.ok("terms hold terms --from bank --seconds 600");
    let state =
        || sandbox.run(&format!("terms check terms {}", sandbox.as_reader())).1["state"].take();
    assert_eq!(state(), "ready");
    sandbox.ok("account lock bank --from test:0");
    assert_eq!(state(), "blocked");
}
