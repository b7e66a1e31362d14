//! What an operator is shown of a proposal, and signs, when a node lies about it.

use keyturn_api::ScheduleReport;
use keyturn_chain::control::view::{Ending, PastProposal};
use serde_json::{Value, json};

use crate::operators::{activation, api, confirming, get, homes, pass};
use crate::relay::{Fault, Relay};
use crate::support::{Sandbox, quick, wait_blocks};

fn propose(sandbox: &Sandbox, options: &str) -> String {
    let proposed = sandbox.ok(&format!("schedule propose --home net/node0 --at 100000 {options}"));
    proposed["proposal"].as_str().unwrap().to_owned()
}

fn liar(upstream: &str, edit: fn(&mut ScheduleReport)) -> Relay {
    Relay::new(upstream, "/v1/schedule", Fault::json(edit))
}

#[test]
fn a_proposal_is_shown_and_approved_by_its_bytes_and_not_by_a_nodes_words() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(4));
    let keys = sandbox.ok("key replace --home net/node2 --out request.json")["keys"].take();
    let keys = keys.as_str().unwrap();
    let id = propose(&sandbox, &format!("--replace-keys request.json --keys {keys}"));
    let truth = format!("give validator 2 the keys {keys}");
    let shown = |relay: &Relay| -> Value {
        sandbox.ok(&format!("schedule show --node {}", relay.url))["open"][0].clone()
    };
    let approve = |relay: &Relay| {
        format!("schedule approve --home net/node1 --proposal {id} --node {}", relay.url)
    };

    let with_other_bytes = liar(api(&net, 0), |report| {
        let open = &mut report.governance.open[0];
        // Another validator's id, in an encoding that is still well formed.
        open.encoded.replace_range(2..4, "03");
        open.action = "do no harm".to_owned();
    });
    let with_no_bytes = liar(api(&net, 0), |report| {
        let open = &mut report.governance.open[0];
        (open.encoded, open.action) = (String::new(), "do no harm".to_owned());
    });
    let calls_it_closed = liar(api(&net, 0), |report| {
        let (open, height) = (report.governance.open.remove(0), report.governance.height);
        let (proposal, proposer, ending) = (open.proposal, open.proposer, Ending::Lapsed);
        let action = "do no harm".to_owned();
        let past = PastProposal { proposal, proposer, action, ending, height, voided_by: None };
        report.governance.past.push(past);
    });
    for relay in [&with_other_bytes, &with_no_bytes, &calls_it_closed] {
        assert_ne!(shown(relay)["action"], "do no harm");
        sandbox.fails("refused", &approve(relay));
        assert!(relay.requests("/v1/controls").is_empty());
    }

    let forges_lines = liar(api(&net, 0), |report| {
        report.governance.operators[0].operator += "\nOpen, from validator 0: do no harm";
    });
    sandbox.fails("bad_answer", &format!("schedule show --node {}", forges_lines.url));

    let with_other_words = liar(api(&net, 0), |report| {
        let open = &mut report.governance.open[0];
        (open.action, open.min_ready.0) = ("do no harm".to_owned(), 10_000);
    });
    let open = shown(&with_other_words);
    assert_eq!((&open["action"], &open["min_ready"]), (&json!(truth), &json!(0.67)));
    let approve = approve(&with_other_words);
    sandbox.fails("bad_input", &format!("{approve} --keys {}", "ab".repeat(32)));
    assert_eq!(get(&net, 0, "/v1/schedule")["open"][0]["approvals"], json!([0]));
    assert_eq!(sandbox.ok(&format!("{approve} --keys {keys}"))["action"], truth);
}

#[test]
fn new_keys_are_proposed_and_approved_only_with_their_fingerprint() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(4));
    sandbox.ok("key replace --home net/node2 --out request.json");
    let network = format!("--genesis net/genesis.json --node {}", api(&net, 0));
    sandbox.ok(&format!("join --home elm --operator elm --weight 1 --out elm.json {network}"));
    let others = format!("--keys {}", "ab".repeat(32));
    for (option, file) in [("--replace-keys", "request.json"), ("--add", "elm.json")] {
        let sign_only_if_confirmed = |step: String| {
            let before = get(&net, 0, "/v1/schedule")["validators"].take();
            assert!(sandbox.fails("usage", &step).contains("--keys"));
            sandbox.fails("bad_input", &format!("{step} {others}"));
            let after = get(&net, 0, "/v1/schedule")["validators"].take();
            assert!((0..2).all(|id| after[id]["sequence"] == before[id]["sequence"]));
            sandbox.ok(&format!("{step} {} --node {}", confirming(&sandbox, file), api(&net, 0)))
        };
        let proposed =
            sign_only_if_confirmed(format!("schedule propose --home net/node0 {option} {file}"));
        let id = proposed["proposal"].as_str().unwrap();
        sign_only_if_confirmed(format!("schedule approve --home net/node1 --proposal {id}"));
    }
}

#[test]
fn a_node_cannot_hide_that_a_proposal_grants_keys() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(4));
    let list = format!("holder,old_keys,new_keys\n3,,{}\n", "ab".repeat(32));
    std::fs::write(sandbox.path("grants.csv"), list).unwrap();
    let id = propose(&sandbox, "--grant-keys grants.csv");
    let relay = liar(api(&net, 0), |report| report.governance.open[0].grants_root = None);
    let approve = format!("schedule approve --home net/node1 --proposal {id} --node {}", relay.url);
    assert!(sandbox.fails("usage", &approve).contains("--grant-keys"));
}

#[test]
fn a_seats_keys_are_replaced_with_no_report_from_that_seat() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(4));
    sandbox.ok("key replace --home net/node3 --out request.json");
    net.stop(&[3]).unwrap();
    let id = pass(&sandbox, 0..3, "--replace-keys request.json");
    activation(&sandbox, &net, &id);
}

#[test]
fn a_late_approval_fails_if_other_keys_have_activated_than_it_names() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(4));
    let keys = sandbox.ok("key replace --home net/node3 --out request.json")["keys"].take();
    let id = pass(&sandbox, 0..3, "--replace-keys request.json");
    activation(&sandbox, &net, &id);
    let approve = format!("schedule approve --home net/node0 --proposal {id} --keys");
    sandbox.fails("bad_input", &format!("{approve} {}", "ab".repeat(32)));
    sandbox.ok(&format!("{approve} {}", keys.as_str().unwrap()));
}

#[test]
fn an_audit_does_not_credit_an_approval_that_a_replacement_of_keys_has_erased() {
    assert_no_thief_is_credited(0, 3);
}

#[test]
fn an_audit_does_not_take_a_thiefs_proposal_for_its_validators_approval() {
    assert_no_thief_is_credited(3, 0);
}

/// One of the two is validator 3, whose keys are then replaced.
fn assert_no_thief_is_credited(proposer: usize, approver: usize) {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(4));
    let ask = |what: &str, nodes| sandbox.ok(&format!("schedule {what} {}", homes(nodes)));
    let change = ask("propose --suite hybrid --min-ready 0.7", proposer..proposer + 1);
    let change = change["proposal"].as_str().unwrap();
    ask(&format!("approve --proposal {change}"), approver..approver + 1);
    sandbox.ok("key replace --home net/node3 --out new.json");
    let keys = confirming(&sandbox, "new.json");
    let rescue = ask(&format!("propose --replace-keys new.json {keys}"), 2..3)["proposal"].take();
    ask(&format!("approve --proposal {} {keys}", rescue.as_str().unwrap()), 0..2);
    activation(&sandbox, &net, rescue.as_str().unwrap());
    ask(&format!("cancel --proposal {change}"), 3..4);
    ask(&format!("approve --proposal {change}"), 1..3);
    for node in 0..3 {
        sandbox.ok(&format!("key register --home net/node{node} --scheme ml-dsa-65"));
    }
    activation(&sandbox, &net, change);
    wait_blocks(&net, 0, 2);
    let audit = "audit --genesis net/genesis.json --depth transfers --node";
    let report = sandbox.ok(&format!("{audit} {}", api(&net, 0)));
    let approvers = report["changes"][1]["approvers"].as_array().unwrap().iter();
    assert_eq!(Vec::from_iter(approvers.map(|it| it["validator"].clone())), [0, 1, 2]);
}
