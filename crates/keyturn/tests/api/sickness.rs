//! What a node says when the network, or it itself, is not well.

use std::process::Stdio;
use std::time::Duration;

use keyturn::operator::{OperatorClient, Terms};
use keyturn_api::paths;
use keyturn_chain::control::Change;
use keyturn_crypto::{Scheme, Suite};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

use crate::harness::{Net, settings, until};
use crate::programs::BINARY;

/// What `keyturn status` prints about node `index`.
async fn status(net: &Net, index: usize, options: &[&str]) -> String {
    let mut command = Command::new(BINARY);
    let output = command.args(["status", "--node", &net.url(index, "")]).args(options).output();
    String::from_utf8(output.await.unwrap().stdout).unwrap()
}

async fn status_json(net: &Net, index: usize) -> Value {
    serde_json::from_str(&status(net, index, &["--json"]).await).unwrap()
}

/// Waits until node 0 misses exactly these validators, for these reasons.
async fn await_missing(net: &Net, expected: &[(u32, &str)]) -> Value {
    until(&format!("{expected:?} to be missing"), async || {
        let seen = net.get(0, paths::NETWORK).await.ok();
        let missing =
            seen["missing"].as_array()?.iter().map(|it| json!([it["validator"], it["reason"]]));
        missing.eq(expected.iter().map(|it| json!(it))).then_some(seen)
    })
    .await
}

#[tokio::test]
async fn a_halt_is_reported_with_its_length_and_the_missing_also_by_a_node_that_starts_in_it() {
    let net = Net::up(&settings(4)).await;
    assert_eq!(await_missing(&net, &[]).await["halted"], false);
    net.localnet.kill(&[2, 3]).unwrap();
    until("the halt", async || (net.metric(0, "keyturn_halted").await == 1.0).then_some(())).await;
    await_missing(&net, &[(2, "no_link"), (3, "no_link")]).await;
    assert_eq!(net.metric(0, "keyturn_voting_weight").await, 2.0);
    assert_eq!(net.get(0, paths::VALIDATORS).await.ok()["voting_weight"], 2);
    let operator = &net.genesis.committee().members[3].operator;
    let series = format!(
        r#"keyturn_validator_missing{{validator="3",operator="{operator}",reason="no_link"}}"#
    );
    assert_eq!(net.metric(0, &series).await, 1.0);
    let account = paths::fill(paths::ACCOUNT, net.accounts.id(0));
    net.get(0, &account).await.assert_error(503, "stalled");
    let stale = net.get(0, &format!("{account}?stale=true")).await.ok();
    assert_eq!(stale["balance"], crate::harness::BALANCE.to_string());

    let before = status_json(&net, 0).await["quiet_ms"].as_u64().unwrap();
    net.localnet.kill(&[1]).unwrap();
    net.localnet.start(&[1]).unwrap();
    until("it listens", async || net.node(1).status().await.ok()).await;
    let seen = status_json(&net, 1).await;
    assert_eq!((&seen["halted"], &seen["node"]["caught_up"]), (&json!(true), &json!(false)));
    assert!(seen["quiet_ms"].as_u64().unwrap() >= before, "{seen}");
    let dead = json!({"validator": 3, "operator": operator, "weight": 1, "reason": "no_link"});
    assert!(seen["missing"].as_array().unwrap().contains(&dead), "{seen}");
    let text = status(&net, 0, &[]).await;
    assert!(text.starts_with("Halted at height") && text.contains("weight 1: no link"), "{text}");
}

#[tokio::test]
async fn a_validator_that_pauses_is_named_beside_the_two_that_are_down() {
    let net = Net::up(&settings(7)).await;
    let whole = await_missing(&net, &[]).await;
    assert_eq!(whole["spare_weight"], 2);
    net.localnet.kill(&[5, 6]).unwrap();
    let pausing = async {
        loop {
            net.localnet.pause(&[4]).unwrap();
            tokio::time::sleep(Duration::from_secs(2)).await;
            net.localnet.resume(&[4]).unwrap();
            net.reach(0, net.height(0).await + 3).await;
        }
    };
    let named = async {
        let seen = until("validator 4 to be the slowest", async || {
            let seen = status_json(&net, 0).await;
            let worst_ms = seen["slowest"][0]["worst_ms"].as_u64();
            let is_named = seen["slowest"][0]["validator"] == 4 && worst_ms >= Some(1000);
            (is_named && seen["missing"].as_array()?.len() == 2).then_some(seen)
        });
        let seen = seen.await;
        assert_eq!(seen["spare_weight"], 0);
        assert_eq!(seen["node"]["release"], env!("CARGO_PKG_VERSION"));
        until("all three in the text", async || {
            let text = status(&net, 0, &[]).await;
            let (missing, slowest) = text.split_once("Slowest\n")?;
            let are_missing = ["validator 5 of", "validator 6 of"].map(|it| missing.contains(it));
            let is_awaited =
                slowest.starts_with("  validator 4 of") && slowest.contains("wait for it");
            (are_missing == [true; 2] && is_awaited).then_some(())
        })
        .await;
    };
    tokio::select! {
        () = named => { net.localnet.resume(&[4]).unwrap(); }
        _ = pausing => {}
    }
}

#[tokio::test]
async fn a_node_that_is_cut_off_passes_nothing_off_as_current_and_hands_transfers_back() {
    let net = Net::up(&settings(4)).await;
    let (paid, unpaid) = (net.pay(0, 1, 1, 1), net.pay(0, 1, 1, 2));
    let height = net.submit(0, &paid).await.ok()["height"].clone();
    net.localnet.pause(&[1, 2, 3]).unwrap();
    let handed_back = net.submit(0, &unpaid).await;
    assert!(
        handed_back.body["error"]["message"].to_string().contains("cut off"),
        "{handed_back:?}"
    );

    let account = paths::fill(paths::ACCOUNT, net.accounts.id(0));
    let statement = paths::fill(paths::STATEMENT, net.accounts.id(0));
    let transfer = |sent: &keyturn_chain::Transfer| paths::fill(paths::TRANSFER, sent.order.id());
    for path in [&account, &statement, paths::SUPPLY, paths::READY, &transfer(&unpaid)] {
        net.get(0, path).await.assert_error(503, "stalled");
    }
    net.submit(0, &unpaid).await.assert_error(503, "stalled");
    net.get(0, &transfer(&paid)).await.ok();
    net.get(0, &format!("{statement}?to={height}")).await.ok();
    let stale = net.get(0, &format!("{account}?stale=true")).await.ok();
    let block = net.get(0, &paths::fill(paths::BLOCK, &stale["height"])).await.ok();
    assert_eq!(stale["time"], block["time"]);

    net.localnet.resume(&[1, 2, 3]).unwrap();
    until("it is back in touch", async || (net.get(0, &account).await.status == 200).then_some(()))
        .await;
}

#[tokio::test]
async fn a_block_that_another_node_has_just_committed_is_waited_for() {
    let net = Net::up(&keyturn::localnet::Init { block_ms: Some(1000), ..settings(1) }).await;
    for route in [paths::BLOCK, paths::EVIDENCE] {
        net.get(0, &paths::fill(route, net.height(0).await + 1)).await.ok();
    }
    let ancestry = paths::fill(paths::ANCESTRY, 1);
    net.get(0, &format!("{ancestry}?to={}", net.height(0).await + 1)).await.ok();
}

#[tokio::test]
async fn a_validator_without_its_key_file_is_missing_for_that_reason() {
    let net = Net::up(&settings(4)).await;
    let keys = net.localnet.home(3).keys().unwrap();
    keys.erase(&keys.list().unwrap()[0]).unwrap();
    await_missing(&net, &[(3, "no_key")]).await;
}

#[tokio::test]
async fn a_validator_that_starts_with_no_key_to_prove_itself_is_not_taken_to_be_unlinked() {
    let net = Net::up(&settings(4)).await;
    net.localnet.kill(&[3]).unwrap();
    await_missing(&net, &[(3, "no_link")]).await;
    let keys = net.localnet.home(3).keys().unwrap();
    keys.erase(&keys.list().unwrap()[0]).unwrap();
    net.localnet.start(&[3]).unwrap();
    await_missing(&net, &[(3, "no_key")]).await;
    net.localnet.kill(&[3]).unwrap();
    await_missing(&net, &[(3, "no_link")]).await;
}

/// Delays each sync of node 3, and writes a line about it to `log`.
fn slow_down_syncs(net: &Net, delay: &str, log: Stdio) -> Child {
    let pid = net.localnet.home(3).running_node().unwrap().unwrap().as_raw_nonzero().to_string();
    let mut strace = Command::new("strace");
    strace.args(["-f", "-p", &pid, "-e", "trace=fdatasync,fsync", "-e"]);
    strace.arg(format!("inject=fdatasync,fsync:delay_enter={delay}"));
    strace.stderr(log).kill_on_drop(true).spawn().expect("strace is installed")
}

#[tokio::test]
#[ignore = "needs strace, and the right to trace a process"]
async fn a_slow_disk_does_not_hide_that_a_node_is_held_back() {
    let net = Net::up(&settings(4)).await;
    net.localnet.stop(&[2, 3]).unwrap();
    std::fs::remove_file(net.localnet.home(3).data_dir().join("signing.record")).unwrap();
    net.localnet.start(&[3]).unwrap();
    let reason = async || net.node(3).status().await.ok()?.reason;
    let is_held = |reason: &String| reason.starts_with("held back");
    until("it is held back", async || reason().await.filter(is_held)).await;

    let mut strace = slow_down_syncs(&net, "400ms", Stdio::piped());
    let mut lines = BufReader::new(strace.stderr.take().unwrap()).lines();
    for _ in 0..6 {
        while !lines.next_line().await.unwrap().unwrap().contains("DELAYED") {}
    }
    until("it still says so", async || reason().await.filter(is_held)).await;
}

#[tokio::test]
#[ignore = "needs strace, and the right to trace a process"]
async fn a_disk_that_is_slow_or_hangs_is_named_as_the_cause() {
    for (delay, words) in
        [("400ms", "a small synced write takes"), ("1000s", "a write has not returned")]
    {
        let net = Net::up(&settings(4)).await;
        let _strace = slow_down_syncs(&net, delay, Stdio::null());
        await_missing(&net, &[(3, "slow_disk")]).await;
        until("the node to blame its disk", async || {
            let said = [
                net.node(3).status().await.ok()?.reason?,
                net.node(3).ready().await.err()?.to_string(),
            ];
            said.iter().all(|said| said.contains(&format!("slow disk: {words}"))).then_some(())
        })
        .await;
    }
}

#[tokio::test]
async fn each_step_of_a_migration_is_logged_and_an_unusable_coming_key_shows() {
    let net = Net::up(&settings(2)).await;
    let operator = |index| OperatorClient::open(net.localnet.home(index).dir(), None).unwrap();
    let log = || std::fs::read_to_string(net.localnet.process(0).log).unwrap();
    let await_log =
        async |words: &str| until(words, async || log().contains(words).then_some(())).await;
    let await_unusable = async |expected| {
        let unusable = async || net.metric(0, "keyturn_coming_key_unusable").await;
        until("the metric", async || (unusable().await == expected).then_some(())).await;
    };
    operator(0).register(Scheme::ML_DSA_65).await.unwrap();
    await_unusable(0.0).await;
    let key = net.localnet.home(0).dir().join("keys/ml-dsa-65.0.key");
    std::fs::rename(&key, key.with_extension("away")).unwrap();
    await_unusable(1.0).await;
    std::fs::rename(key.with_extension("away"), &key).unwrap();
    await_unusable(0.0).await;
    let active = key.with_file_name("ed25519.0.key");
    let sound = std::fs::read(&active).unwrap();
    std::fs::write(&active, "damaged").unwrap();
    await_unusable(1.0).await;
    std::fs::write(&active, sound).unwrap();

    let proposed =
        operator(0).propose(Change::Suite(Suite::HYBRID), Terms::default()).await.unwrap();
    operator(1).approve(proposed.proposal).await.unwrap();
    await_log("a proposal was postponed").await;
    operator(1).register(Scheme::ML_DSA_65).await.unwrap();
    await_log("a proposal was activated").await;
    for (words, times) in
        [("registered a key", 2), ("was approved", 1), ("locked in", 1), ("was activated", 1)]
    {
        assert_eq!(
            log().lines().filter(|line| line.contains("INFO") && line.contains(words)).count(),
            times,
            "{words}: {}",
            log()
        );
    }
}
