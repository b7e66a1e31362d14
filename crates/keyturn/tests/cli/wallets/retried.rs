//! A dated account's retry with another `created` is refused, whatever its order and its first outcome.

use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use keyturn::localnet::Localnet;
use keyturn_api::ErrorCode;
use serde_json::Value;

use super::balance;
use crate::closure::closed;
use crate::operators::api;
use crate::paying::short_window;
use crate::relay::{Fault, Relay};
use crate::support::{Sandbox, until, wait_blocks};

const PAY: &str = "--from bank --to test:1 --amount";

fn with_dated_bank() -> (Sandbox, Localnet) {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&closed(short_window(1)));
    sandbox.ok("account new bank --suite classical --dated");
    sandbox.ok("account open bank --from test:0 --amount 1000");
    (sandbox, net)
}

/// The option for an order that is created now.
fn now(sandbox: &Sandbox) -> String {
    format!("--created {}", super::fates::now(sandbox))
}

#[test]
fn a_rejected_or_withdrawn_payment_and_an_opening_are_not_made_with_another_time() {
    let (sandbox, net) = with_dated_bank();
    let first = now(&sandbox);
    let rejected = sandbox.run(&format!("transfer {PAY} 5000 --reference REJECTED {first}")).1;
    assert_eq!(rejected["outcome"], "rejected");
    sandbox.ok(&format!("payment draft {PAY} 5 --reference WITHDRAWN {} --out d", now(&sandbox)));
    sandbox.ok("payment cancel d --as bank --out d2");
    sandbox.ok("payment sign d2 --from bank --out d2");
    sandbox.ok("payment submit d2 --as bank");
    sandbox.ok("account new branch --suite classical");
    let open = "account open branch --from bank --amount 100 --reference OPEN";
    sandbox.ok(&format!("{open} {}", now(&sandbox)));
    wait_blocks(&net, 0, 45);
    for name in ["REJECTED", "WITHDRAWN"] {
        sandbox.fails("reused", &format!("transfer {PAY} 5 --reference {name} {}", now(&sandbox)));
    }
    sandbox.fails("reused", &format!("{open} {}", now(&sandbox)));
    let repeat = sandbox.run(&format!("transfer {PAY} 5000 --reference REJECTED {first}")).1;
    assert_eq!((&repeat["id"], balance(&sandbox)), (&rejected["id"], 900));
}

#[test]
fn a_dated_draft_that_waits_for_a_window_is_checked_again_before_it_is_sent() {
    let (sandbox, net) = with_dated_bank();
    let first = now(&sandbox);
    wait_blocks(&net, 0, 2);
    let is_busy = Arc::new(AtomicBool::new(true));
    let busy = Fault::While(is_busy.clone(), Fault::Refuse(ErrorCode::Busy).into());
    let later = now(&sandbox);
    let waiting = ["RIVAL", "ALONE"].map(|name| {
        let payment = format!("{PAY} 100 --reference {name} {later}");
        sandbox.ok(&format!("payment draft {payment} --valid-hours 1 --out {name}"));
        sandbox.ok(&format!("payment sign {name} --from bank --out {name}"));
        let node = Relay::new(api(&net, 0), "/v1/transfers", busy.clone());
        let submit = format!("payment submit {name} --as bank --timeout 600 --node {}", node.url);
        let child = sandbox.keyturn(&submit).stdout(Stdio::piped()).spawn().unwrap();
        until("it is sent", || !node.requests("/v1/transfers").is_empty());
        (child, node)
    });
    sandbox.ok(&format!("transfer {PAY} 100 --reference RIVAL {first}"));
    wait_blocks(&net, 0, 45);
    is_busy.store(false, Ordering::Relaxed);
    let [rival, alone] = waiting.map(|(child, _node)| child.wait_with_output().unwrap());
    assert!(alone.status.success() && !rival.status.success(), "{alone:?} {rival:?}");
    assert_eq!(balance(&sandbox), 800);
}

#[test]
fn no_signer_calls_a_draft_checked_that_may_repeat_a_payment_with_another_time() {
    let (sandbox, net) = with_dated_bank();
    let draft = |name: &str| {
        sandbox
            .ok(&format!("payment draft {PAY} 5 {name} {} --valid-hours 1 --out d", now(&sandbox)));
        serde_json::from_slice::<Value>(&std::fs::read(sandbox.path("d")).unwrap()).unwrap()
    };
    let fresh = draft("--again")["payments"][0]["reference"].take();
    let sign = "payment sign d --from bank --out signed";
    assert_eq!(sandbox.ok(&format!("{sign} --offline"))["checked"], false);
    sandbox.ok("payment submit signed --as bank");
    wait_blocks(&net, 0, 45);
    let mut again = draft("--reference OTHER");
    for (reference, code, option) in
        [(fresh, "reused", ""), ("AAAADEFF/TX-1".into(), "unchecked", "--offline")]
    {
        again["payments"][0]["reference"] = reference;
        std::fs::write(sandbox.path("d"), again.to_string()).unwrap();
        sandbox.fails(code, &format!("{sign} {option}"));
    }
}

/// The chain forgets a dated reference, and a signer with no node has nothing else to go by.
#[test]
#[should_panic(expected = "it is signed")]
fn known_limit_an_offline_signer_refuses_a_dated_reference_that_has_paid_with_another_time() {
    let (sandbox, _net) = with_dated_bank();
    sandbox.ok(&format!("transfer {PAY} 5 --reference PAID {}", now(&sandbox)));
    sandbox.ok(&format!("payment draft {PAY} 5 --reference OTHER {} --out d", now(&sandbox)));
    super::shell(&sandbox, "sed -i s/OTHER/PAID/ d");
    let (status, _) = sandbox.run("payment sign d --from bank --out signed --offline");
    assert_ne!(status, 0, "it is signed");
}
