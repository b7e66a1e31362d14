//! `audit` and `export`, on chains that real nodes made.

use std::fs;

use keyturn::commands::block_on;
use keyturn::localnet::Init;
use keyturn::operator::Terms;
use keyturn_api::{ErrorCode, paths};
use keyturn_crypto::Suite;
use serde_json::{Value, json};

use crate::closure::observed;
use crate::operators::{activation, pass};
use crate::relay::{Fault, Relay};
use crate::support::{Sandbox, at_version, height, quick, until, wait_blocks};

const AUDIT: &str = "audit --genesis net/genesis.json";
const DEPTHS: [&str; 4] = ["seals", "certificates", "transfers", "all"];

fn verdict((status, report): (i32, Value)) -> Value {
    assert_eq!((status, &report["ok"]), (1, &json!(false)), "{report}");
    assert!(report["reason"].is_string());
    json!([report["problem"], report["first_bad_height"]])
}

#[test]
fn three_eras_pass_every_depth_from_the_node_and_from_an_export_made_in_parts() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&Init { keep_certificates: true, ..quick(1) });
    let url = net.node(0).unwrap().url().to_owned();
    let export = |options| sandbox.ok(&format!("export --node {url} --archive files {options}"));
    let paid =
        sandbox.ok("load --network net/network.json --rate 50 --seconds 1")["settled"].clone();
    sandbox.ok("localnet migrate --dir net --suite hybrid");
    sandbox.ok("localnet migrate --dir net --suite lattice");

    assert_eq!(
        export("--from 12 --to 13 --no-bodies"),
        json!({"headers": 10, "certificates": 10, "bodies": 0})
    );
    assert_eq!(verdict(sandbox.run(&format!("{AUDIT} --archive files"))), json!(["missing", 1]));
    export("");
    wait_blocks(&net, 0, 2);
    let headers = export("")["headers"].clone();
    for source in [format!("--node {url}"), "--archive files".to_owned()] {
        for depth in DEPTHS {
            let report = sandbox.ok(&format!("{AUDIT} {source} --depth {depth}"));
            assert_eq!((&report["ok"], &report["depth"]), (&json!(true), &json!(depth)));
            assert_eq!(report["eras"].as_array().unwrap().len(), 3);
            assert!(report["blocks"].as_u64() >= headers.as_u64());
            assert!(depth != "transfers" || report["transfers_checked"] == paid);
        }
    }

    let head = sandbox.ok(&format!("{AUDIT} --archive files"));
    let checkpoint = format!("{}:{}", head["blocks"], head["head_hash"].as_str().unwrap());
    let anchored = sandbox.ok(&format!("{AUDIT} --node {url} --checkpoint {checkpoint}"));
    assert_eq!((&head["anchored"], &anchored["anchored"]), (&json!(false), &json!(true)));

    let mut by_variable = sandbox.keyturn(&format!("{AUDIT} --archive files"));
    let output = by_variable.env("KEYTURN_CHECKPOINT", format!("5:{:064}", 0)).output().unwrap();
    let report = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(verdict((output.status.code().unwrap(), report)), json!(["bad", 1]));

    let full = sandbox.ok(&format!("{AUDIT} --node {url} --depth all --checkpoint {checkpoint}"));
    let network = json!(keyturn::files::read_genesis(&net.network.genesis).unwrap().hash());
    assert_eq!((&full["network"], &full["checkpoint"]), (&network, &json!(checkpoint)));
    let (changes, eras) =
        (full["changes"].as_array().unwrap(), full["era_times"].as_array().unwrap());
    assert_eq!(changes.len(), 2);
    for (change, era) in changes.iter().zip(&eras[1..]) {
        assert_eq!((&change["height"], &change["time"]), (&era["from_height"], &era["from_time"]));
        assert_eq!(change["approvers"][0]["operator"], json!(net.network.validators[0].operator));
    }

    fs::write(sandbox.path("files/genesis.json"), "{").unwrap();
    assert_eq!(verdict(sandbox.run(&format!("{AUDIT} --archive files"))), json!(["bad", 1]));
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn one_audit_passes_the_transfers_of_every_protocol_version() {
    let sandbox = Sandbox::of_release();
    let net = sandbox.network(&at_version(1, Init { keep_certificates: true, ..quick(1) }));
    let load = |options| {
        let load = format!("load --network net/network.json --rate 64 --seconds 1 {options}");
        sandbox.ok(&load)["settled"].as_u64().unwrap()
    };
    let (mut paid, mut activations) = (load(""), Vec::new());
    sandbox.ok("localnet migrate --dir net --suite hybrid");
    for version in 2..=7 {
        if version == 7 {
            sandbox.upgrade(&net);
        }
        activations.push(sandbox.raise(&net, version));
        paid += load(if version > 2 { "--bulk 16" } else { "" });
    }
    sandbox.ok(&format!("export --node {} --archive files", net.node(0).unwrap().url()));
    let report = sandbox.ok(&format!("{AUDIT} --archive files --depth all"));
    assert_eq!(report["transfers_checked"], paid);
    let raises = report["changes"].as_array().unwrap()[1..].iter().map(|it| &it["height"]);
    assert!(raises.eq(&activations), "{report}");
}

#[test]
fn an_export_fetches_only_the_handovers_that_its_archive_lacks() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    let first_asked = |options: &str| {
        let relay = Relay::new(net.node(0).unwrap().url(), "no route", Fault::Hang);
        sandbox.ok(&format!("export --node {} {options}", relay.url));
        relay.requests(paths::HANDOVERS)[0].rsplit_once('=').unwrap().1.to_owned()
    };
    block_on(net.migrate(Suite::HYBRID, Terms::default())).unwrap();
    assert_eq!(first_asked("--archive files"), "0");
    let lattice = block_on(net.migrate(Suite::LATTICE, Terms::default())).unwrap();
    // Only the earlier handovers prove the committee of a late start.
    assert_eq!(first_asked(&format!("--archive late --from {lattice}")), "0");
    assert_ne!(first_asked("--archive files"), "0");
    assert_eq!(
        sandbox.ok(&format!("{AUDIT} --archive files"))["eras"][2]["from_height"],
        lattice.0
    );
    // This archive has a gap below its first handover, which a whole export fills.
    assert_eq!(first_asked("--archive late"), "0");
    sandbox.ok(&format!("{AUDIT} --archive late"));
}

#[test]
fn the_audit_of_a_range_calls_a_lost_handover_missing() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    let hybrid = block_on(net.migrate(Suite::HYBRID, Terms::default())).unwrap();
    wait_blocks(&net, 0, 35);
    sandbox.ok(&format!("export --node {} --archive files", net.node(0).unwrap().url()));
    let paths = fs::read_dir(sandbox.path("files/manifests")).unwrap().map(|it| it.unwrap().path());
    let handovers = paths.filter(|it| it.extension().is_some_and(|it| it == "handovers"));
    assert_eq!(handovers.map(|it| fs::remove_file(it).unwrap()).count(), 1);
    let from = hybrid.0 + 21;
    let range = format!("{AUDIT} --archive files --from {from} --to {}", from + 5);
    assert_eq!(verdict(sandbox.run(&range)), json!(["missing", from]));
}

#[test]
fn pruned_certificates_are_missing_and_the_other_depths_still_pass() {
    let sandbox = Sandbox::new();
    let url = sandbox.network(&quick(1)).node(0).unwrap().url().to_owned();
    let audit = |depth| sandbox.run(&format!("{AUDIT} --node {url} --depth {depth}"));
    wait_for_pruning(&sandbox);
    assert_eq!(verdict(audit("certificates")), json!(["missing", 1]));
    assert_eq!((audit("seals").0, audit("transfers").0), (0, 0));
    let held = sandbox.ok(&format!("export --node {url} --archive files"));
    assert!(held["certificates"].as_u64() < held["headers"].as_u64());
    sandbox.ok(&format!("{AUDIT} --archive files --depth transfers"));

    sandbox.ok("localnet init --dir other");
    let foreign = sandbox.run(&format!("audit --genesis other/genesis.json --node {url}"));
    assert_eq!(verdict(foreign), json!(["bad", 1]));
    fs::copy(sandbox.path("other/genesis.json"), sandbox.path("files/genesis.json")).unwrap();
    let refusal = sandbox.fails("bad_input", &format!("export --node {url} --archive files"));
    assert!(refusal.contains("another network"));
}

#[test]
fn the_timeout_runs_out_once_and_not_for_each_epoch() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    wait_blocks(&net, 0, 60);
    let audit = |fault| {
        let relay = Relay::new(net.node(0).unwrap().url(), paths::RUNS, fault);
        let mut command = sandbox.keyturn(&format!("{AUDIT} --node {} --timeout 1", relay.url));
        let output = command.env("RAYON_NUM_THREADS", "1").output().unwrap();
        let report = serde_json::from_slice(&output.stdout).unwrap();
        assert_eq!(verdict((output.status.code().unwrap(), report)), json!(["unavailable", 1]));
        relay.requests(paths::RUNS).len()
    };
    assert_eq!(audit(Fault::Hang), 1);
    // Five tries for the first epoch, and at most one for each other of a window of 16.
    assert!(audit(Fault::Refuse(ErrorCode::Internal)) <= 20);
}

fn wait_for_pruning(sandbox: &Sandbox) {
    let data = sandbox.path("net/node0/data");
    until("the first epoch's certificates are pruned", || {
        data.join("bodies/000000000001.bodies").exists()
            && !data.join("certificates/000000000000.certificates").exists()
    });
}

#[test]
fn wrong_input_is_named() {
    let sandbox = Sandbox::new();
    sandbox.ok("localnet init --dir net");
    sandbox.fails("usage", AUDIT);
    sandbox.fails("usage", &format!("{AUDIT} --archive a --node b"));
    assert!(sandbox.fails("usage", &format!("{AUDIT} --archive a --depth most")).contains("seals"));
    assert!(sandbox.fails("bad_input", &format!("{AUDIT} --archive absent")).contains("absent"));
    sandbox.fails("bad_input", &format!("{AUDIT} --node localhost"));
}

#[test]
fn a_node_that_starts_in_a_halt_is_audited_and_exported_as_far_as_it_holds_blocks() {
    for suite in ["ed25519", "hybrid"] {
        let sandbox = Sandbox::new();
        let net = sandbox.network(&Init { keep_certificates: true, ..quick(2) });
        let node = observed(&net, 0);
        let url = node.url();
        sandbox.ok(&format!("localnet migrate --dir net --suite {suite}"));
        let paid =
            sandbox.ok(&format!("transfer --from test:0 --to test:1 --amount 1 --node {url}"));
        assert_eq!(sandbox.ok(&format!("{AUDIT} --node {url}"))["may_be_behind"], false);
        net.stop(&[0, 1]).unwrap();
        net.start(&[0]).unwrap();
        until("it answers", || height(&net, 0) > 0);

        let report = sandbox.ok(&format!("{AUDIT} --node {url} --depth all --timeout 180"));
        assert_eq!(report["may_be_behind"], true);
        let tip = height(&net, 0);
        assert_eq!([&report["blocks"], &report["transfers_checked"]], [tip, 1]);
        let exported = sandbox.ok(&format!("export --node {url} --archive files"));
        assert_eq!(exported, json!({"headers": tip, "certificates": tip, "bodies": tip}));

        let get = |path: &str| block_on(async { Ok(node.get::<Value>(path, &()).await) }).unwrap();
        let code = |path: &str| get(path).unwrap_err().api_code();
        for route in ["", "/evidence", "/next-committee"] {
            get(&format!("/v1/blocks/{tip}{route}")).unwrap();
            assert_eq!(
                code(&format!("/v1/blocks/{}{route}", tip + 1)),
                Some(ErrorCode::CatchingUp)
            );
        }
        let id = paid["id"].as_str().unwrap();
        assert_eq!(get(&paths::fill(paths::TRANSFER, id)).unwrap()["height"], paid["height"]);
        let unknown = paths::fill(paths::TRANSFER, "0".repeat(id.len()));
        assert_eq!(code(&unknown), Some(ErrorCode::CatchingUp));
    }
}

#[test]
fn a_node_with_an_admin_address_that_starts_in_a_halt_is_audited_and_exported() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(2));
    wait_blocks(&net, 0, 3);
    net.stop(&[0, 1]).unwrap();
    let path = net.home(0).dir().join("config.toml");
    let config = fs::read_to_string(&path).unwrap();
    fs::write(path, format!("admin = \"127.0.0.1:0\"\n{config}")).unwrap();
    net.start(&[0]).unwrap();
    until("it answers", || height(&net, 0) > 0);

    let node = format!("--node {} --timeout 60", net.node(0).unwrap().url());
    let (report, tip) = (sandbox.ok(&format!("{AUDIT} {node}")), height(&net, 0));
    assert_eq!([&report["may_be_behind"], &report["blocks"]], [&json!(true), &json!(tip)]);
    assert_eq!(sandbox.ok(&format!("export {node} --archive files"))["headers"], tip);
}

#[test]
fn a_node_that_has_lost_touch_is_audited_as_one_that_may_be_behind() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(2));
    let audit = format!("{AUDIT} --node {}", net.node(0).unwrap().url());
    wait_blocks(&net, 0, 3);
    net.kill(&[1]).unwrap();
    until("the report says so", || sandbox.run(&audit).1["may_be_behind"] == true);
}

#[test]
fn an_export_waits_for_an_answer_that_keeps_coming() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&Init { block_ms: Some(500), ..quick(1) });
    sandbox.ok("load --network net/network.json --accounts 50 --bulk 64 --rate 8000 --seconds 1");
    wait_blocks(&net, 0, 10);
    let relay = Relay::new(net.node(0).unwrap().url(), paths::BODIES, Fault::Thin);
    let exported = sandbox.ok(&format!("export --node {} --archive files --timeout 5", relay.url));
    assert_eq!(exported["bodies"], exported["headers"]);
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn those_who_gave_a_change_its_turn_and_then_asked_to_cancel_are_among_its_approvers() {
    let sandbox = Sandbox::of_release();
    let net = sandbox.network(&at_version(4, quick(4)));
    let at = (height(&net, 0) / 10 + 30) * 10;
    let id = pass(&sandbox, 1..3, &format!("--reweigh 0=2 --min-ready 0.75 --at {at}"));
    let seated = height(&net, 0);
    // It then reports no readiness, which the other three make up for.
    sandbox.ok(&format!("schedule cancel --home net/node1 --proposal {id}"));
    let last = activation(&sandbox, &net, &id) + 1;
    wait_blocks(&net, 0, 3);
    sandbox.upgrade_commands();
    let audit = format!("{AUDIT} --node {} --depth transfers", net.node(0).unwrap().url());
    let change = sandbox.ok(&audit)["changes"][0].take();
    assert_eq!([&change["approved_weight"], &change["total_weight"]], [3, 4]);
    assert_eq!(change["cancellers"].as_array().unwrap().len(), 1);

    for (name, range) in
        [("1", format!("--to {seated}")), ("2", format!("--from {} --to {last}", seated + 1))]
    {
        fs::write(sandbox.path(name), sandbox.ok(&format!("{audit} {range}")).to_string()).unwrap();
    }
    let joined = sandbox.ok(&format!("audit-join --genesis net/genesis.json --to {last} 1 2"));
    assert_eq!(joined["changes"][0], change);
}

#[test]
fn an_approval_that_was_withdrawn_before_the_change_got_its_turn_is_reported() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(4));
    let at = (height(&net, 0) / 10 + 30) * 10;
    let id = pass(&sandbox, 1..2, &format!("--reweigh 0=2 --min-ready 0.75 --at {at}"));
    sandbox.ok(&format!("schedule cancel --home net/node1 --proposal {id}"));
    wait_blocks(&net, 0, 3);
    let withdrawn = height(&net, 0);
    sandbox.ok(&format!("schedule approve --home net/node2 --home net/node3 --proposal {id}"));
    let last = activation(&sandbox, &net, &id) + 1;
    wait_blocks(&net, 0, 3);
    let audit = format!("{AUDIT} --node {} --depth transfers", net.node(0).unwrap().url());
    let change = sandbox.ok(&audit)["changes"][0].take();
    assert_eq!(change["approvers"].as_array().unwrap().len(), 4);
    assert_eq!(change["cancellers"][0]["validator"], 1);

    let earlier = sandbox.ok(&format!("{audit} --to {withdrawn}"));
    let later = sandbox.ok(&format!("{audit} --from {} --to {last}", withdrawn + 1));
    assert_eq!(later["changes"][0]["cancellers"][0]["may_have_approved"], true);
    for (name, report) in [("1", earlier), ("2", later)] {
        fs::write(sandbox.path(name), report.to_string()).unwrap();
    }
    let joined = sandbox.ok(&format!("audit-join --genesis net/genesis.json --to {last} 1 2"));
    assert_eq!(joined["changes"][0], change);
}
