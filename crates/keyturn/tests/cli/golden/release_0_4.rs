//! The kinds of file that release 0.4 added or changed, apart from those of `version_5`.

use std::fs;

use keyturn::localnet::free_ports;
use keyturn_node::Home;
use keyturn_storage::ReferenceLog;
use keyturn_store::{References, TableSizes};
use serde_json::json;

use super::release_0_2::{Running, ok};
use super::{digest, files, scratch_copy};
use crate::gateway::{Gateway, refused};
use crate::signer::{Signer, succeed};
use crate::support::{Sandbox, relabel_records, until};

const FOLDER: &str = "release-0.4";
const HEAD: &str = "69df8712a5f4d3502d47a411ee2d734b0e0c6d7bb0db3a6891f48b88eb63b534";

/// The validator and its signer, which start again where they had stopped, and then raise the version.
fn start(sandbox: &Sandbox) -> (Running, Signer) {
    let port = free_ports(1).unwrap();
    fs::copy(sandbox.path("signer/operator.json"), sandbox.path("operator.json")).unwrap();
    for file in ["operator.json", "home/signer.json"] {
        let text = fs::read_to_string(sandbox.path(file)).unwrap();
        fs::write(sandbox.path(file), text.replace(":8310", &format!(":{port}"))).unwrap();
    }
    relabel_records(&sandbox.path(""));
    let command = sandbox.keyturn(&format!("signer --dir signer --listen 127.0.0.1:{port}"));
    let signer = Signer::start(sandbox, command, port);
    Running::too_early(sandbox, "home").stop();
    let log = fs::read_to_string(sandbox.path("home.log")).unwrap();
    assert!(log.contains("loaded a snapshot height=133 base=113"), "{log}");
    assert!(!log.contains("unusable") && !log.contains("damaged"), "{log}");
    // No other validator can commit a claim, so only the guard's own id lets it vote.
    assert!(!Running::raise(sandbox, Some("operator.json")), "it needed its operator");
    (Running::voting(sandbox), signer)
}

#[test]
fn the_files_have_not_changed() {
    assert_eq!(digest(FOLDER), "b96dfefe96a06db7f4083ccaf06ea1de7da721fcae2536f26ddf8aff5974d88e");
}

#[test]
fn the_archive_is_executed_from_genesis_and_from_a_snapshot_with_its_log() {
    let sandbox = scratch_copy(FOLDER);
    let audit = "audit --genesis genesis.json --archive archive --depth transfers";
    let whole = ok(&sandbox, audit);
    assert_eq!((&whole["head_hash"], &whole["transfers_checked"]), (&json!(HEAD), &json!(252)));
    let names = files(&sandbox.path("archive/parts")).into_keys();
    let first_bodies = names.filter(|it| it.extension().unwrap() == "bodies").min().unwrap();
    fs::remove_file(sandbox.path("archive/parts").join(first_bodies)).unwrap();
    assert_eq!(ok(&sandbox, &format!("{audit} --from 114"))["head_hash"], HEAD);
}

#[test]
fn the_receipt_from_the_log_still_proves_its_outcome() {
    let verify =
        "receipt verify logged.receipt --genesis genesis.json --from bank --reference PAY-1";
    let receipt = ok(&scratch_copy(FOLDER), verify);
    assert_eq!(json!([receipt["outcome"], receipt["height"]]), json!(["settled", 9]));
}

#[test]
fn the_index_is_kept_and_finds_every_entry_of_the_log() {
    let sandbox = scratch_copy(FOLDER);
    let home = Home::new(sandbox.path("home"));
    let runs = || files(&home.data_dir().join("reference-index"));
    let (before, network) = (runs(), home.genesis().unwrap().hash());
    let log = References::open(&home.data_dir(), network, TableSizes::default()).unwrap();
    // A run that cannot be read is deleted.
    assert!(before.len() == 2 && runs() == before);
    let entries = log.entries(0..log.size()).unwrap();
    let (_, found) = log.search(&Vec::from_iter(entries.iter().map(|it| it.key))).unwrap();
    assert_eq!(found, Vec::from_iter((0..252).zip(entries).map(Some)));
    assert_eq!(found.len(), 252);
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn the_signer_keeps_its_seat_and_the_node_repeats_nothing_and_takes_the_drafts() {
    let sandbox = scratch_copy(FOLDER);
    let (node, _signer) = start(&sandbox);
    let mut list = sandbox.keyturn("key list --home home");
    list.env("KEYTURN_SIGNER_CREDENTIAL", "operator.json");
    let keys = succeed(list);
    assert!(keys.contains("slh-dsa-sha2-128f.0.key") && keys.contains("registered"), "{keys}");

    let online = |words: &str| ok(&sandbox, &format!("{words} {}", node.source()));
    assert_eq!(online("pay day.csv --from bank --public-memos")["earlier"], 250);
    assert_eq!(online("payment submit atomic.json")["settled"], 2);
    online("payment submit cancel.json");
    let mut withdrawn =
        sandbox.keyturn(&format!("payment submit withdrawn.json {}", node.source()));
    assert!(!withdrawn.env_remove("KEYTURN_NETWORK").status().unwrap().success());
    assert_eq!(online("account show bank")["balance"], "755");
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn a_gateway_goes_on_from_its_cursor_and_its_index() {
    let sandbox = scratch_copy(FOLDER);
    let (node, _signer) = start(&sandbox);
    fs::rename(sandbox.path("state"), sandbox.path("state-home")).unwrap();
    let run = files(&sandbox.path("state-home")).into_keys();
    let run = run.filter(|it| it.extension().is_some_and(|it| it == "run")).min().unwrap();
    let mut command = sandbox.keyturn(&format!("gateway --from bank {}", node.source()));
    command.env_remove("KEYTURN_NETWORK");
    let gateway = Gateway::run(&sandbox, command, free_ports(1).unwrap());

    let cursor = fs::read_to_string(sandbox.path("gateway.cursor")).unwrap();
    let incoming = gateway.read(&format!("/v1/incoming?cursor={}", cursor.trim()));
    let amounts = incoming["payments"].as_array().unwrap().iter().map(|it| &it["amount"]);
    assert_eq!(Vec::from_iter(amounts), ["7"]);
    refused(404, "unpaid", gateway.get("/v1/payments/PAY-251"));

    // An index that cannot be read is built again under another name.
    let height = gateway.read("/v1/account")["height"].as_u64().unwrap();
    until("the index has moved on", || gateway.metric("indexed_height") > height);
    assert!(sandbox.path("state-home").join(run).exists());
}
