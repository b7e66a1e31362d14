//! The page, in a real browser.

use std::io::Write;

use keyturn::localnet::Init;
use keyturn::operator::{OperatorClient, Terms};
use keyturn_api::paths;
use keyturn_chain::Height;
use keyturn_chain::control::{Change, ProposalId};
use keyturn_crypto::{Scheme, Suite};
use serde_json::json;
use tempfile::NamedTempFile;

use crate::browser::{measure_on_a_phone, part, render, stand_in};
use crate::harness::{Net, settings, until};

const MARKUP: &str = "<img src=x onerror=alert(1)> & Sons";
const ESCAPED: &str = "&lt;img src=x onerror=alert(1)&gt; &amp; Sons";

/// North and South hold 40% each, and the third operator 20%.
async fn three_operators(third: &str) -> Net {
    let mut weights = NamedTempFile::new().unwrap();
    write!(weights, "validator,operator,weight\n0,North,40\n1,South,40\n2,{third},20\n").unwrap();
    Net::up(&Init { weights: Some(weights.path().into()), ..settings(3) }).await
}

pub fn operator(net: &Net, index: usize) -> OperatorClient {
    OperatorClient::open(net.localnet.home(index).dir(), None).unwrap()
}

/// North and South register lattice keys, and North proposes the hybrid suite.
async fn propose_hybrid(net: &Net, at: Option<Height>) -> ProposalId {
    for index in [0, 1] {
        operator(net, index).register(Scheme::ML_DSA_65).await.unwrap();
    }
    let terms = Terms { at, ..Terms::default() };
    operator(net, 0).propose(Change::Suite(Suite::HYBRID), terms).await.unwrap().proposal
}

#[track_caller]
pub fn assert_has(markup: &str, expected: &[&str]) {
    expected.iter().for_each(|it| assert!(markup.contains(it), "{it:?} is not in {markup}"));
}

#[tokio::test]
#[ignore = "needs Chromium"]
async fn the_page_names_whom_to_chase_and_keeps_names_as_text() {
    let net = three_operators(MARKUP).await;
    let proposal = propose_hybrid(&net, None).await;
    operator(&net, 1).approve(proposal).await.unwrap();
    until("a postponement", async || {
        (net.get(0, paths::SCHEDULE).await.ok()["pending"]["state"] == "postponed").then_some(())
    })
    .await;

    let page = render(&net.url(0, paths::PAGE)).await;
    assert_has(
        part(&page, "pending"),
        &["Whom to chase", ESCAPED, ">postponed<", &proposal.to_string()],
    );
    assert!(!page.contains("<img"));
    assert_has(part(&page, "voters"), &["North", "Validator 0, weight 40"]);
    assert_has(&page, &["Height 0 to now", "Hybrid coming", "blocks/s", ">Live<"]);

    // South was ready, and then died.
    let south = json!([{"validator": 1, "operator": "South", "weight": 40, "reason": "no_link"}]);
    let url = stand_in(&net, move |_, answers| {
        answers[paths::NETWORK]["missing"] = south.clone();
        answers[paths::SCHEDULE]["validators"][1]["ready"] = json!(true);
        answers[paths::SCHEDULE]["pending"]["spare_weight"] = json!(13);
    });
    assert_has(part(&render(&url.await).await, "pending"), &["ready and voting is 27% short"]);
}

#[tokio::test]
#[ignore = "needs Chromium"]
async fn the_page_shows_who_has_yet_to_approve_who_would_cancel_and_only_real_laggards() {
    let net = three_operators("West").await;
    let proposal = propose_hybrid(&net, Some(Height(100_000))).await;
    operator(&net, 2).cancel(proposal).await.unwrap();
    net.reach(0, net.height(2).await).await;
    // With no new block, the countdown goes by the block time.
    let page = render(&stand_in(&net, |_, _| {}).await).await;
    let open = part(&page, "open");
    assert_has(
        open,
        &["South", "has not approved", "height 100,000, in about 3 h", "asks to cancel it: West"],
    );
    let (terms, awaited) = open.split_once("has not approved").unwrap();
    assert!(
        terms.contains("Proposed by <bdi class=\"\">North") && !awaited.contains("North"),
        "{open}"
    );

    operator(&net, 1).approve(proposal).await.unwrap();
    net.reach(0, net.height(1).await).await;
    let page = render(&net.url(0, paths::PAGE)).await;
    let (terms, chase) = part(&page, "pending").split_once("Whom to chase").unwrap();
    assert_has(terms, &["asks to cancel it: West"]);
    assert!(
        chase.contains("West") && !chase.contains("North") && !chase.contains("South"),
        "{chase}"
    );
}

#[tokio::test]
#[ignore = "needs Chromium"]
async fn the_page_warns_of_no_margin_and_says_at_once_that_the_chain_has_halted() {
    let net = Net::up(&settings(4)).await;
    let await_metric = async |name, value| {
        until(name, async || (net.metric(0, name).await == value).then_some(())).await;
    };
    net.localnet.kill(&[3]).unwrap();
    // One that has only just begun to vote may still count as missing too.
    until("only validator 3 is missing", async || {
        let missing = net.get(0, paths::NETWORK).await.ok()["missing"].take();
        (missing.as_array()?.len() == 1 && missing[0]["validator"] == 3).then_some(())
    })
    .await;
    await_metric("keyturn_voting_weight", 3.0).await;
    let page = render(&stand_in(&net, |_, _| {}).await).await;
    assert_has(part(&page, "health"), &["pill warn", "At risk"]);
    assert_has(part(&page, "voting"), &["class=\"warn\"", "No weight to spare"]);
    let slow =
        json!({"validator": 2, "operator": MARKUP, "weight": 1, "late_ms": 310, "worst_ms": 2004});
    let url = stand_in(&net, move |_, answers| answers[paths::NETWORK]["slowest"] = json!([slow]));
    let (page, late) =
        (render(&url.await).await, "Validator 2: votes 310 ms late, and up to 2,004 ms");
    assert_has(part(&page, "alarm"), &["Validator 3: no link", late]);
    assert_has(part(&page, "slowest"), &["Slowest voters", ESCAPED, late]);

    net.localnet.kill(&[2]).unwrap();
    await_metric("keyturn_halted", 1.0).await;
    let page = render(&net.url(0, paths::PAGE)).await;
    assert_has(part(&page, "health"), &["pill bad", "Halted"]);
    assert_has(
        part(&page, "alarm"),
        &["Halted for ", "Validator 2: no link", "Validator 3: no link"],
    );
}

#[tokio::test]
#[ignore = "needs Chromium"]
async fn the_page_says_how_old_it_is_when_its_node_dies_and_starts_afresh_on_a_new_genesis() {
    let net = Net::up(&settings(1)).await;
    let dying = stand_in(&net, |poll, answers| {
        if poll >= 2 {
            *answers = json!({});
        }
    });
    let page = render(&dying.await).await;
    assert_has(part(&page, "alarm"), &["does not answer", " s old."]);
    assert!(!part(&page, "node").contains("voting"), "{page}");

    let replaced = stand_in(&net, |poll, answers| {
        answers[paths::STATUS]["height"] = json!(if poll < 2 { 900 } else { 3 });
        if poll >= 2 {
            answers[paths::STATUS]["network"] = json!("00".repeat(32));
            answers[paths::GENESIS]["name"] = json!("the second network");
        }
    });
    let page = render(&replaced.await).await;
    assert_has(&page, &["the second network", ">0.0 blocks/s<"]);
}

#[tokio::test]
#[ignore = "needs Chromium"]
async fn on_a_phone_the_page_fits_and_can_be_read() {
    let net = three_operators(&"W".repeat(64)).await;
    let proposal = propose_hybrid(&net, Some(Height(100_000))).await;
    operator(&net, 1).approve(proposal).await.unwrap();
    operator(&net, 1)
        .propose(
            Change::Suite(Suite::HYBRID),
            Terms { at: Some(Height(200_000)), ..Terms::default() },
        )
        .await
        .unwrap();
    net.localnet.kill(&[2]).unwrap();
    net.reach(0, net.height(1).await + 10).await;
    let measured = measure_on_a_phone(&stand_in(&net, |_, _| {}).await).await;
    assert_eq!(measured["overflow"], 0);
    assert!((1..=3).contains(&measured["hash_lines"].as_u64().unwrap()), "{measured}");
    assert!(measured["contrast"].as_f64().unwrap() >= 4.5, "{measured}");
}

#[tokio::test]
#[ignore = "needs Chromium"]
async fn a_node_that_has_no_schedule_in_a_halt_hides_no_validator_and_leaves_no_panel_blank() {
    let net = Net::up(&settings(1)).await;
    let without_schedule = async |halted| {
        stand_in(&net, move |_, answers| {
            let dead = |id| json!({"validator": id, "operator": format!("Bank {id}"), "weight": 1, "reason": "no_link"});
            answers[paths::NETWORK]["missing"] = (1..20).map(dead).collect();
            answers[paths::NETWORK]["halted"] = json!(halted);
            answers[paths::NETWORK]["quiet_ms"] = json!(60_000);
            answers[paths::STATUS]["caught_up"] = json!(false);
            answers[paths::SCHEDULE] = json!({"error": {"code": "catching_up", "message": ""}});
        })
        .await
    };
    let wiped_validator = without_schedule(true).await;
    let page = render(&wiped_validator).await;
    assert_has(part(&page, "alarm"), &["Halted", "Bank 19"]);
    for panel in ["timeline", "pending", "voters"] {
        assert_has(part(&page, panel), &["once it has caught up"]);
    }
    assert_eq!(measure_on_a_phone(&wiped_validator).await["hidden_of_alarm"], 0);

    let follower = render(&without_schedule(false).await).await;
    assert_has(part(&follower, "alarm"), &["No block after height"]);
}
