//! A node that drops old signatures.

use std::process::Command;

use keyturn::localnet::Init;
use keyturn_api::{Span, paths};
use keyturn_chain::{Body, Order, Witnesses};
use serde_json::Value;

use crate::harness::{Net, settings, until};
use crate::programs::BINARY;

#[tokio::test]
async fn it_still_gives_receipts_and_statements_and_an_audit_says_what_is_missing() {
    let init = Init { signature_blocks: Some(1), window_blocks: Some(40), ..settings(1) };
    let net = Net::up(&init).await;
    let last_valid = net.height(0).await + 40;
    let transfer = net.sign(0, Order { last_valid, ..net.order(0, 1, 10, 1) });
    let first = net.submit(0, &transfer).await.ok();
    let height = first["height"].as_u64().unwrap();
    // Signatures go only once a snapshot stands in for them, and it takes work to make one due.
    let (node, mut references) = (net.node(0), 100..);
    until("the signatures to be dropped", async || {
        let filler = |at| net.order(2, 3, 1, at).payment().unwrap();
        let fillers: Vec<_> = references.by_ref().take(1000).map(filler).collect();
        let (sender, last_valid) = (net.accounts.id(2), net.height(0).await + 40);
        let bulk = |some| net.sign(2, Order::bulk(sender, last_valid, some).unwrap());
        let bulks: Vec<_> = fillers.chunks(250).map(bulk).collect();
        // Whether these are taken does not matter.
        let _ = node.submit(&bulks.iter().collect::<Vec<_>>()).await;
        let span = Span { from: height, to: height };
        let body = node.get_frames::<Body>(paths::BODIES, &span).await.unwrap().next().await;
        matches!(body.unwrap().unwrap().witnesses, Witnesses::Pruned(_)).then_some(())
    })
    .await;

    let record = node.transfer(transfer.order.id()).await.unwrap();
    assert_eq!(serde_json::to_value(&record).unwrap(), first);
    record.receipt.0.check_inclusion().unwrap();
    let statement =
        net.get(0, &format!("/v1/accounts/{}/statement", net.accounts.id(1))).await.ok();
    assert_eq!(statement["entries"][0]["amount"], "10");

    let genesis = tempfile::NamedTempFile::new().unwrap();
    serde_json::to_writer(&genesis, &net.genesis).unwrap();
    let mut audit = Command::new(BINARY);
    audit.args(["audit", "--json", "--depth", "transfers", "--node", node.url(), "--genesis"]);
    let report: Value =
        serde_json::from_slice(&audit.arg(genesis.path()).output().unwrap().stdout).unwrap();
    assert_eq!(report["problem"], "missing", "{report}");
    assert!(report["reason"].as_str().unwrap().contains("pruned"), "{report}");

    // An export leaves such bodies for a node that has them whole.
    let (archive, to) = (tempfile::tempdir().unwrap(), height.to_string());
    let mut export = Command::new(BINARY);
    export.args([
        "export",
        "--json",
        "--node",
        node.url(),
        "--from",
        &to,
        "--to",
        &to,
        "--archive",
    ]);
    let held: Value =
        serde_json::from_slice(&export.arg(archive.path()).output().unwrap().stdout).unwrap();
    assert!(held["bodies"].as_u64().unwrap() < held["headers"].as_u64().unwrap(), "{held}");
}
