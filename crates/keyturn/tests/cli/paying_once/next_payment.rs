//! A payment that follows another takes one certificate, and is still made only once.

use std::fs;
use std::sync::{Arc, OnceLock};

use keyturn::localnet::Init;

use crate::paying::short_window;
use crate::relay::{Fault, Relay};
use crate::support::{Sandbox, quick, wait_blocks};

const PAY: &str = "transfer --from bank --to test:1 --amount 1";

fn open_bank(sandbox: &Sandbox) {
    sandbox.ok("account new bank --suite classical");
    sandbox.ok("account open bank --from test:0 --amount 1000");
}

#[test]
fn the_next_payment_fetches_no_certificate_before_its_own() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&Init { window_blocks: Some(20_000), ..quick(1) });
    open_bank(&sandbox);
    let earlier_certificates = |options: &str| {
        let relay = Relay::new(&net.network.validators[0].api, "no route", Fault::Hang);
        let paid = sandbox.ok(&format!("{PAY} {options} --node {}", relay.url));
        let fetched = relay.requests("/evidence");
        let own = format!("/blocks/{}/", paid["height"]);
        fetched.iter().filter(|path| !path.contains(&own)).count()
    };
    assert_ne!(earlier_certificates("--reference A"), 0);
    assert_eq!(earlier_certificates("--reference B"), 0);
    sandbox.ok("transfer --from test:0 --to bank --amount 5");
    assert_eq!(earlier_certificates(""), 0);

    let last = fs::read(sandbox.path("bank/last-payment")).unwrap();
    fs::write(sandbox.path("bank/last-payment"), &last[1..]).unwrap();
    assert_ne!(earlier_certificates("--reference C"), 0);
    // As after a restore from a backup, the file has the keys from before a rekey.
    sandbox.ok("account rekey bank --suite lattice");
    fs::write(sandbox.path("bank/last-payment"), last).unwrap();
    assert_ne!(earlier_certificates("--reference D"), 0);
}

#[test]
fn a_node_that_hides_a_later_payment_cannot_have_it_made_again() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&short_window(1));
    open_bank(&sandbox);
    // It repeats its first answers to the two questions that have no proof.
    let repeat = || {
        let first = OnceLock::new();
        Fault::Edit(Arc::new(move |answer| first.get_or_init(|| answer).to_vec()))
    };
    let inner = Relay::new(&net.network.validators[0].api, "limit=256", repeat());
    let liar = Relay::new(&inner.url, "/status", Fault::Times(2, repeat().into()));
    let through_liar = |reference| format!("{PAY} --reference {reference} --node {}", liar.url);

    sandbox.ok(&format!("{PAY} --reference first"));
    let last = fs::read(sandbox.path("bank/last-payment")).unwrap();
    sandbox.ok(&through_liar("first"));
    let late = sandbox.ok(&format!("{PAY} --reference late"));
    wait_blocks(&net, 0, 42);
    fs::write(sandbox.path("bank/last-payment"), last).unwrap();
    assert_eq!(sandbox.ok(&through_liar("late")), crate::paying::repeat_of(&late));
    assert_eq!(sandbox.ok("account show bank")["balance"], "998");
}

#[test]
fn while_release_0_1_can_pay_no_node_hides_a_payment_under_a_former_spelling() {
    let sandbox = Sandbox::new();
    let protocol_version = Some(keyturn_crypto::ProtocolVersion(1));
    let net = sandbox.network(&Init { protocol_version, window_blocks: Some(20_000), ..quick(1) });
    open_bank(&sandbox);
    let api = &net.network.validators[0].api;
    let height = sandbox.ok(&format!("{PAY} --reference first"))["height"].take();
    let bank = sandbox.ok("account show bank")["id"].as_str().unwrap().to_owned();
    let inner = Relay::new(api, "limit=256", crate::current_state::frozen());
    let liar =
        Relay::new(&inner.url, "/status", Fault::Times(2, crate::current_state::frozen().into()));
    // The liar repeats these two answers.
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let node = keyturn_client::Node::new(&liar.url).unwrap();
        let from = serde_json::from_value(height).unwrap();
        let query = keyturn_api::StatementQuery { from, limit: Some(256), ..Default::default() };
        node.status().await.unwrap();
        node.statement_page(bank.parse().unwrap(), &query).await.unwrap();
    });
    let mut copy = sandbox.command("cp");
    assert!(copy.args(["-a", "bank", "copy"]).status().unwrap().success());
    let former = keyturn_crypto::Hash::raw(b"late ");
    sandbox.ok(&format!("transfer --from copy --to test:1 --amount 1 --reference {former:.32}"));
    sandbox.ok(&format!("{PAY} --reference late --node {}", liar.url));
    assert_eq!(sandbox.ok("account show bank")["balance"], "998");
}
