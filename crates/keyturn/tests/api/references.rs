//! From protocol version 5 a reference is used once, whatever becomes of a node's disk.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::str::FromStr;

use keyturn::localnet::Init;
use keyturn_api::limits::MAX_REFERENCES;
use keyturn_api::paths::{self, fill};
use keyturn_api::{LogRecord, LogRecords, Progress};
use keyturn_archive::Location;
use keyturn_chain::{
    AccountId, AccountKind, Action, Amount, Details, Fate, Height, Life, LogProof, Order, Outcome,
    Payment, Reference, Transfer, decode,
};
use keyturn_client::Light;
use keyturn_crypto::ProtocolVersion;
use serde_json::{Value, json};

use crate::harness::{BALANCE, Net, Reply, height_of, settings, until};
use crate::programs::BINARY;
use crate::scratch::Scratch;

const WINDOW: u64 = 20;

fn version(version: ProtocolVersion, validators: usize) -> Init {
    Init { protocol_version: Some(version), window_blocks: Some(WINDOW), ..settings(validators) }
}

fn pruning(validators: usize) -> Init {
    Init { body_blocks: Some(1), ..version(ProtocolVersion::usual(), validators) }
}

/// An attempt at `order` that outlives any test. Each `attempt` has another id.
fn long(order: &Order, attempt: u64) -> Order {
    Order { life: Life::Long, last_valid: Height(10_000 + attempt), ..order.clone() }
}

/// Sends `transfer` until the node no longer says to try again.
async fn send(net: &Net, index: usize, transfer: &Transfer) -> Reply {
    // This uses up any connection to an earlier process.
    until("the API", async || net.http.get(net.url(index, paths::HEALTH)).send().await.ok()).await;
    let is_final = |reply: &Reply| ![429, 503, 504].contains(&reply.status);
    until("an answer", async || Some(net.submit(index, transfer).await).filter(is_final)).await
}

async fn entry(net: &Net, index: usize, order: &Order) -> Reply {
    let path = fill(&fill(paths::LOG_ENTRY, order.sender), order.reference);
    until("an entry", async || Some(net.get(index, &path).await).filter(|it| it.status != 503))
        .await
}

/// What `record` proves of `order`, once it is verified from genesis.
async fn fate(net: &Net, index: usize, record: &Value, order: &Order) -> Fate {
    let LogRecord { proof, header, .. } = serde_json::from_value(record.clone()).unwrap();
    let evidence = net.node(index).evidence(header.0.height).await.unwrap();
    proof.0.check(&evidence.verify(&net.schedule().await).unwrap()).unwrap();
    proof.0.fate_of(order).unwrap()
}

/// Pays in bulks until every node has pruned the block at `height`, and has a file of its index.
async fn bury(net: &Net, height: Height) {
    let (sender, receiver) = (net.accounts.id(2), net.accounts.id(3));
    let payment = |number: u128| Payment::new(Reference(number.to_be_bytes()), receiver, Amount(1));
    for payments in Vec::from_iter((0..240_000).map(payment)).chunks(4096) {
        let bulk = |some| net.sign(2, long(&Order::bulk(sender, Height(0), some).unwrap(), 0));
        let bulks = Vec::from_iter(payments.chunks(Order::MAX_MEMBERS).map(bulk));
        until("the bulks to settle", async || {
            let mut frames = net.node(0).submit(&Vec::from_iter(&bulks)).await.ok()?;
            let mut has_failed = false;
            while let Some(progress) = frames.next().await.ok()? {
                has_failed |= matches!(progress, Progress::Failed(_));
            }
            (!has_failed).then_some(())
        })
        .await;
    }
    for index in net.localnet.all() {
        let run = net.localnet.home(index).data_dir().join(FIRST_RUN);
        until("the body to be pruned", async || {
            let status = net.node(index).status().await.unwrap();
            (status.earliest.local_bodies > height && run.exists()).then_some(())
        })
        .await;
    }
}

const FIRST_RUN: &str = "reference-index/000000000000.reference-index";
const ENTRIES: &str = "references/entries";

fn rewrite(path: &Path, change: fn(&mut Vec<u8>)) {
    let mut bytes = fs::read(path).unwrap();
    change(&mut bytes);
    fs::write(path, bytes).unwrap();
}

fn halve(path: &Path) {
    rewrite(path, |bytes| bytes.truncate(bytes.len() / 2));
}

/// Flips a bit in every page.
fn riddle(path: &Path) {
    rewrite(path, |bytes| bytes.iter_mut().skip(1000).step_by(1000).for_each(|byte| *byte ^= 1));
}

#[tokio::test]
async fn a_repeat_after_the_window_gets_the_first_outcome_and_a_rejection_stays_final() {
    let net = Net::up(&version(ProtocolVersion::usual(), 1)).await;
    let (payment, overdraft) = (net.order(0, 1, 5, 1), net.order(1, 0, BALANCE + 1, 1));
    entry(&net, 0, &payment).await.assert_error(404, "not_found");
    let rejected = send(&net, 0, &net.sign(1, long(&overdraft, 0))).await.ok();
    let paid = send(&net, 0, &net.sign(0, long(&payment, 0))).await.ok();
    assert_eq!([&rejected["outcome"], &paid["outcome"]], ["rejected", "settled"]);
    net.reach(0, height_of(&paid) + 2 * WINDOW + 2).await;

    assert_eq!(send(&net, 0, &net.sign(0, long(&payment, 1))).await.ok(), paid);
    assert_eq!(send(&net, 0, &net.sign(1, long(&overdraft, 1))).await.ok(), rejected);
    let expired = |order| net.sign(0, Order { last_valid: Height(1), ..order });
    assert_eq!(send(&net, 0, &expired(payment.clone())).await.ok(), paid);
    send(&net, 0, &expired(net.order(0, 1, 5, 2))).await.assert_error(400, "expired");
    let conflict = send(&net, 0, &net.sign(0, long(&net.order(0, 1, 6, 1), 0))).await;
    conflict.assert_error(409, "conflict");
    assert_eq!(conflict.body["first"], paid);
    let record = entry(&net, 0, &payment).await.ok();
    assert_eq!(fate(&net, 0, &record, &payment).await, Fate::Own(Outcome::Settled));
    assert_eq!(net.balance(0, 1).await, BALANCE + 5);
}

#[tokio::test]
async fn one_request_proves_many_references_under_one_header() {
    let net = Net::up(&version(ProtocolVersion::usual(), 1)).await;
    let (sender, reference) = (net.accounts.id(0), |number: u128| Reference(number.to_be_bytes()));
    let asked = Vec::from_iter((0..2500).map(reference));
    let used = Vec::from_iter(asked.iter().copied().skip(3).step_by(10));
    let payment = |&it: &Reference| Payment::new(it, net.accounts.id(1), Amount(1));
    let bulk = Order::bulk(sender, Height(0), &Vec::from_iter(used.iter().map(payment))).unwrap();
    send(&net, 0, &net.sign(0, long(&bulk, 0))).await.ok();
    let ask = async |account, references: &[Reference]| {
        net.post(0, &fill(paths::LOG_ENTRIES, account), json!({ "references": references })).await
    };

    let answer = ask(sender, &asked[..MAX_REFERENCES]).await.ok();
    let LogRecords { entries, header, .. } = serde_json::from_value(answer.clone()).unwrap();
    assert_eq!(Vec::from_iter(entries.iter().map(|it| it.reference)), used[..103]);
    let parts = [&answer["entries"][7]["inclusion"], &answer["sender"]];
    let joined = hex::decode(parts.map(|it| it.as_str().unwrap()).concat()).unwrap();
    decode::<LogProof>(&joined).unwrap().check(&header.unwrap().0).unwrap();
    for other in [net.accounts.id(1), AccountId::from_str(&"ab".repeat(32)).unwrap()] {
        let nothing = json!({ "entries": [], "sender": null, "header": null });
        assert_eq!(ask(other, &used).await.ok(), nothing);
    }
    ask(sender, &asked[..=MAX_REFERENCES]).await.assert_error(413, "too_large");

    let light = Light::new(net.localnet.genesis().unwrap(), None, &[net.url(0, "")]).unwrap();
    let mut proved = Vec::new();
    light.log_entries(sender, &asked, |it| proved.push(it.entry.key.reference)).await.unwrap();
    assert_eq!(proved, used);
}

#[tokio::test]
async fn nodes_that_have_pruned_prove_a_repeat_after_any_harm_to_their_log_or_index() {
    let net = Net::up(&pruning(4)).await;
    let (payment, other) = (net.order(0, 1, 5, 1), net.order(0, 1, 6, 1));
    let paid = send(&net, 0, &net.sign(0, long(&payment, 0))).await.ok();
    bury(&net, height_of(&paid)).await;
    net.get(3, &fill(paths::TRANSFER, paid["id"].as_str().unwrap()))
        .await
        .assert_error(410, "pruned");

    let conflict = send(&net, 3, &net.sign(0, long(&other, 0))).await;
    conflict.assert_error(409, "conflict");
    assert_eq!(fate(&net, 3, &conflict.body["first"], &other).await, Fate::Conflict);

    type Harm = fn(&Path);
    let harms: [(&str, Harm); 7] = [
        ("a kill", |_| {}),
        ("a deleted index", |data| fs::remove_dir_all(data.join("reference-index")).unwrap()),
        ("a truncated index", |data| halve(&data.join(FIRST_RUN))),
        ("a corrupted index", |data| riddle(&data.join(FIRST_RUN))),
        ("a truncated log", |data| halve(&data.join(ENTRIES))),
        ("a corrupted log", |data| riddle(&data.join(ENTRIES))),
        ("a join by snapshot", |data| fs::remove_dir_all(data).unwrap()),
    ];
    for (attempt, (name, harm)) in (1..).zip(harms) {
        let data = net.localnet.home(3).data_dir();
        until("a file of the index", async || data.join(FIRST_RUN).exists().then_some(())).await;
        net.localnet.kill(&[3]).unwrap();
        harm(&data);
        net.localnet.start(&[3]).unwrap();
        let answer = send(&net, 3, &net.sign(0, long(&payment, attempt))).await.ok();
        assert_eq!((&answer["id"], &answer["height"]), (&paid["id"], &paid["height"]), "{name}");
        assert_eq!(fate(&net, 3, &answer, &payment).await, Fate::Own(Outcome::Settled), "{name}");
        let new = net.sign(4, long(&net.order(4, 5, 1, attempt.into()), 0));
        assert_eq!(send(&net, 3, &new).await.ok()["outcome"], "settled", "{name}");
    }
    net.localnet.wait_until_voting(&[3]).await.unwrap();
    net.localnet.kill(&net.localnet.all()).unwrap();
    net.localnet.up().await.unwrap();
    assert_eq!(send(&net, 1, &net.sign(0, long(&payment, 9))).await.ok()["id"], paid["id"]);

    let bulk = [1_u128, 2]
        .map(|it| Payment::new(Reference(it.to_be_bytes()), net.accounts.id(1), Amount(5)));
    let bulk = net.sign(0, long(&Order::bulk(payment.sender, Height(0), &bulk).unwrap(), 0));
    let (logged, committed) = until("both results of the bulk", async || {
        let (mut frames, mut results) = (net.node(0).submit(&[&bulk]).await.ok()?, (None, None));
        while let Some(progress) = frames.next().await.ok()? {
            match progress {
                Progress::Logged(proofs) => results.0 = Some(proofs),
                Progress::Committed(receipts) => results.1 = Some(receipts),
                Progress::Failed(_) => {}
            }
        }
        results.0.zip(results.1)
    })
    .await;
    let [(0, inclusion)] = &logged.inclusions[..] else { panic!("{logged:?}") };
    inclusion.clone().proof(&logged.sender).check(&logged.header).unwrap();
    assert!(matches!(committed.inclusions[..], [(1, _)]));
    assert_eq!([net.balance(0, 1).await, net.balance(0, 5).await], [BALANCE + 10, BALANCE + 7]);
}

#[tokio::test]
async fn an_archive_gives_the_log_to_a_node_with_no_peer_and_to_an_audit_of_a_range() {
    let archive = Scratch::new();
    let location = Location::Directory(archive.path().to_owned());
    let net = Net::up(&Init { archive: Some(location), ..pruning(1) }).await;
    let payment = net.order(0, 1, 5, 1);
    let paid = send(&net, 0, &net.sign(0, long(&payment, 0))).await.ok();
    bury(&net, height_of(&paid)).await;
    let (last, home) = (net.height(0).await, net.localnet.home(0));
    let is_archived = async || net.node(0).status().await.unwrap().archived >= Some(last);
    until("the archive", async || is_archived().await.then_some(())).await;
    net.localnet.stop(&[0]).unwrap();
    let run = |words: String| {
        let mut command = Command::new(BINARY);
        let output = command.current_dir(home.dir()).args(words.split(' ')).output().unwrap();
        assert!(output.status.success(), "{words}: {output:?}");
    };
    let source = format!("--genesis genesis.json --archive {}", archive.path().display());
    run(format!("audit {source} --depth transfers --from {last} --to {last}"));

    fs::remove_dir_all(home.data_dir().join("references")).unwrap();
    run("restore --home .".to_owned());
    net.localnet.up().await.unwrap();
    let record = entry(&net, 0, &payment).await.ok();
    assert_eq!(fate(&net, 0, &record, &payment).await, Fate::Own(Outcome::Settled));
    assert_eq!(send(&net, 0, &net.sign(0, long(&payment, 1))).await.ok()["id"], paid["id"]);
    assert_eq!(net.balance(0, 1).await, BALANCE + 5);
    for name in ["keyturn_references", "keyturn_references_stored", "keyturn_references_indexed"] {
        assert_eq!(net.metric(0, name).await, 240_001.0, "{name}");
    }
}

#[tokio::test]
async fn a_dated_repeat_below_the_floor_gets_its_receipt_until_that_is_pruned() {
    let net = Net::up(&pruning(1)).await;
    let (kind, keys) = (AccountKind::Dated, net.accounts.signer(6).keys().into());
    let sender = AccountId::of_kind(kind, &keys);
    let opening = Order {
        action: Action::Open { keys, amount: Amount(50), kind, asset: None },
        ..net.order(0, 1, 1, 1)
    };
    send(&net, 0, &net.sign(0, long(&opening, 0))).await.ok();
    let account = async || {
        let path = format!("{}?stale=true", fill(paths::ACCOUNT, sender));
        net.get(0, &path).await.ok()
    };
    let opened = account().await;
    assert_eq!((&opened["kind"], &opened["floor"]), (&json!("dated"), &json!(0)));
    let dated = |reference, attempt| {
        let details = Details { created: opened["time"].as_u64(), ..Details::NONE };
        net.sign(6, Order { sender, details, ..long(&net.order(6, 1, 5, reference), attempt) })
    };
    let undated = Order { sender, ..long(&net.order(6, 1, 5, 1), 0) };
    let paid = send(&net, 0, &dated(1, 0)).await.ok();
    net.reach(0, height_of(&paid) + 2 * WINDOW + 2).await;

    assert_eq!(account().await["floor"], opened["time"]);
    assert_eq!(send(&net, 0, &dated(1, 1)).await.ok(), paid);
    assert_eq!(send(&net, 0, &net.sign(5, dated(1, 0).order)).await.ok(), paid);
    send(&net, 0, &dated(2, 0)).await.assert_error(410, "too_old");
    // A later use of its reference does not hide the receipt.
    let mut reuse = dated(1, 3).order;
    reuse.details.created = account().await["time"].as_u64();
    send(&net, 0, &net.sign(6, reuse)).await.ok();
    assert_eq!(
        send(
            &net,
            0,
            &net.sign(
                6,
                Order {
                    last_valid: height_of(&account().await) + WINDOW / 2,
                    life: Life::Window,
                    ..dated(1, 0).order
                }
            )
        )
        .await
        .ok(),
        paid
    );
    entry(&net, 0, &undated).await.assert_error(404, "not_found");
    bury(&net, height_of(&paid)).await;
    send(&net, 0, &dated(1, 2)).await.assert_error(410, "too_old");
    assert_eq!(account().await["balance"], "40");

    // A client that was cut off for a window signs a new payment at an old height.
    let details = Details { created: account().await["time"].as_u64(), ..Details::NONE };
    let fresh = Order { sender, details, last_valid: Height(WINDOW), ..net.order(6, 1, 5, 3) };
    send(&net, 0, &net.sign(6, fresh)).await.assert_error(400, "expired");
}

#[tokio::test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
async fn the_log_begins_at_the_raise_and_earlier_orders_keep_their_receipts() {
    let mut net = Net::up(&version(ProtocolVersion::V4, 1)).await;
    let after_last = async |reference| {
        let sender = net.node(0).account(net.accounts.id(0)).await.unwrap().proof.0.account;
        let life = Life::after(Some(sender.sent().hash));
        net.sign(0, Order { life, ..long(&net.order(0, 1, 5, reference), 0) })
    };
    let (before, payment) = (after_last(1).await, net.order(0, 1, 5, 3));
    let paid_before = send(&net, 0, &before).await.ok();
    let unsent = after_last(2).await;
    net.upgrade().await;

    send(&net, 0, &unsent).await.assert_error(400, "after_retired");
    let paid = send(&net, 0, &net.sign(0, long(&payment, 0))).await.ok();
    net.reach(0, height_of(&paid) + 2 * WINDOW + 2).await;
    net.localnet.kill(&[0]).unwrap();
    net.localnet.up().await.unwrap();
    assert_eq!(send(&net, 0, &before).await.ok(), paid_before);
    assert_eq!(send(&net, 0, &net.sign(0, long(&payment, 1))).await.ok(), paid);
    entry(&net, 0, &before.order).await.assert_error(404, "not_found");
    assert_eq!(entry(&net, 0, &payment).await.ok()["id"], paid["id"]);
    assert_eq!(net.balance(0, 1).await, BALANCE + 10);
}
