//! What the page foretells of proposals, and what it says when things go wrong.

use std::io::Write;

use keyturn::localnet::Init;
use keyturn::operator::Terms;
use keyturn_api::paths;
use keyturn_chain::control::{AccountStatus, Change, Parameter};
use keyturn_chain::{AssetTerms, Height};
use keyturn_crypto::{Scheme, Suite};
use serde_json::{Value, json};
use tempfile::NamedTempFile;

use crate::browser::{measure_on_a_phone, part, render, stand_in};
use crate::harness::{Net, settings, until};
use crate::page::{assert_has, operator};

/// North and South hold 47.5% each, and only they have lattice keys.
async fn with_a_laggard() -> Net {
    let mut weights = NamedTempFile::new().unwrap();
    write!(weights, "validator,operator,weight\n0,North,19\n1,South,19\n2,West,2\n").unwrap();
    let net = Net::up(&Init { weights: Some(weights.path().into()), ..settings(3) }).await;
    for index in [0, 1] {
        operator(&net, index).register(Scheme::ML_DSA_65).await.unwrap();
    }
    net
}

fn among_forty_operators(answers: &mut Value) {
    let validators = answers[paths::SCHEDULE]["validators"].as_array_mut().unwrap();
    for id in 3..40 {
        let mut more = validators[2].clone();
        (more["validator"], more["operator"]) = (json!(id), json!(format!("Handelsbanken {id}")));
        validators.push(more);
    }
    answers[paths::SCHEDULE]["total_weight"] = json!(114);
}

#[tokio::test]
#[ignore = "needs Chromium"]
async fn an_open_proposal_shows_its_cut_off_and_who_lacks_a_key_and_then_the_late_key_deadline() {
    let net = with_a_laggard().await;
    let hybrid = operator(&net, 0).propose(Change::Suite(Suite::HYBRID), Terms::default()).await;
    let hybrid = hybrid.unwrap();
    net.reach(0, hybrid.activation_height + 10).await;
    let cut_off = std::sync::Arc::new(std::sync::OnceLock::new());
    let seen = cut_off.clone();
    let url = stand_in(&net, move |_, answers| {
        seen.get_or_init(|| answers[paths::SCHEDULE]["next_cut_off"].clone());
        among_forty_operators(answers);
    })
    .await;
    let page = render(&url).await;
    let (open, cut_off) = (part(&page, "open"), cut_off.get().unwrap());
    assert_has(open, &[&format!("cut-off is at height {cut_off},")]);
    assert!(!open.contains("about 0 s"), "{open}");
    let (_, keyless) = open.split_once("has not registered a key").unwrap();
    let (keyless, _) = keyless.split_once("has not approved").unwrap();
    assert!(keyless.contains("West") && !keyless.contains("South"), "{keyless}");
    let measured = measure_on_a_phone(&url).await;
    assert_eq!((&measured["overflow"], &measured["name_lines"]), (&json!(0), &json!(1)));
    assert_eq!(measured["is_proposal_first"], true);

    let south = operator(&net, 1);
    south.approve(hybrid.proposal).await.unwrap();
    let at = operator(&net, 0).link().activation(hybrid.proposal).await.unwrap();
    let page = render(&stand_in(&net, |_, _| {}).await).await;
    let last = net.genesis.epochs().cut_off_for(at + 240);
    assert_has(part(&page, "late"), &[&format!("registered until height {last},"), "West"]);
}

#[tokio::test]
#[ignore = "needs Chromium"]
async fn a_freeze_shows_what_it_would_catch_and_that_a_pending_migration_voids_it() {
    let net = with_a_laggard().await;
    let far = Terms { at: Some(Height(100_000)), ..Terms::default() };
    let hybrid = operator(&net, 0).propose(Change::Suite(Suite::HYBRID), far).await.unwrap();
    operator(&net, 1).approve(hybrid.proposal).await.unwrap();
    let freeze = Change::Parameters(vec![Parameter::ClassicalAccounts(AccountStatus::Frozen)]);
    operator(&net, 1).propose(freeze, Terms::default()).await.unwrap();
    let page = render(&net.url(1, paths::PAGE)).await;
    let open = part(&page, "open");
    assert_has(open, &["voids it", "freeze 20 accounts, which hold 20,000,000 of the supply"]);
    let (plan, _) = open.split_once("It lapses at").unwrap();
    assert!(!plan.contains("in about"), "{open}");

    let halted = stand_in(&net, |_, answers| {
        answers[paths::NETWORK]["halted"] = json!(true);
        answers[paths::SCHEDULE]["pending"]["not_ready"] = json!([]);
    });
    let page = render(&halted.await).await;
    let pending = part(&page, "pending");
    assert!(!pending.contains("Everyone is ready") && !pending.contains("in about"), "{pending}");
}

#[tokio::test]
#[ignore = "needs Chromium"]
async fn the_page_shows_as_voting_only_those_that_its_node_sees_and_tells_an_error_from_silence() {
    let net = Net::up(&settings(4)).await;
    until("all vote", async || (net.metric(0, "keyturn_voting_weight").await == 4.0).then_some(()))
        .await;
    // The node restarts in a halt, and gives no schedule from then on.
    let restarted = stand_in(&net, |poll, answers| {
        if poll >= 2 {
            answers[paths::STATUS]["caught_up"] = json!(false);
            let dead = json!({"validator": 3, "operator": "", "weight": 1, "reason": "no_link"});
            answers[paths::NETWORK]["missing"] = json!([dead]);
            answers[paths::NETWORK]["unknown"] = json!([2]);
        }
    });
    let page = render(&restarted.await).await;
    assert_has(part(&page, "voters"), &["3, weight 1: no link", "2, weight 1: unknown"]);

    let failing = stand_in(&net, |_, answers| {
        answers[paths::SCHEDULE] = json!({"error": {"code": "internal", "message": "bad disk"}});
    });
    let page = render(&failing.await).await;
    assert_has(part(&page, "alarm"), &["/v1/schedule gave 500: bad disk"]);
    assert!(!page.contains("does not answer"), "{page}");
}

#[tokio::test]
#[ignore = "needs Chromium"]
async fn the_page_says_that_a_proposal_unfreezes_accounts_and_where_it_lapses() {
    let net = with_a_laggard().await;
    let make = |state| Change::Parameters(vec![Parameter::ClassicalAccounts(state)]);
    net.localnet.enact(make(AccountStatus::Frozen), Terms::default()).await.unwrap();
    let terms = Terms { deadline: Some(Height(100_000)), ..Terms::default() };
    operator(&net, 0).propose(make(AccountStatus::Closed), terms).await.unwrap();
    let page = render(&net.url(0, paths::PAGE)).await;
    assert_has(part(&page, "open"), &["would unfreeze 20 accounts", "lapses at height 99,995,"]);
}

#[tokio::test]
#[ignore = "needs Chromium"]
async fn the_page_follows_a_candidate_and_does_not_chase_a_new_seat_that_is_ready() {
    let net = Net::up(&settings(4)).await;
    let change = Change::Keys(operator(&net, 3).replacement().await.unwrap());
    let far = Terms { at: Some(Height(100_000)), ..Terms::default() };
    let proposal = operator(&net, 0).propose(change, far).await.unwrap().proposal;
    for index in [1, 2] {
        net.reach(0, operator(&net, index).approve(proposal).await.unwrap().height).await;
    }
    let url = stand_in(&net, |_, answers| {
        let lost = json!({"validator": 3, "operator": "", "weight": 1, "reason": "no_key"});
        answers[paths::NETWORK]["missing"] = json!([lost]);
        let schedule = &mut answers[paths::SCHEDULE];
        schedule["validators"][1]["operator"] = json!("<b>South</b>");
        schedule["candidate"] = json!({
            "first_height": 100_000, "accepts_from": 0, "total_weight": 4, "accepted_weight": 2,
            "needed_weight": 3, "accepted": [0, 3], "declined": [1], "silent": [2], "obstacle": null,
        });
    });
    let page = render(&url.await).await;
    assert!(!part(&page, "pending").contains("Whom to chase"), "{page}");
    assert_has(
        part(&page, "candidate"),
        &["if 75% of its weight accepts", ">50%<", "Declined: &lt;b&gt;South"],
    );
}

#[tokio::test]
#[ignore = "needs Chromium"]
async fn the_page_shows_retired_schemes_a_freeze_in_force_and_what_a_proposal_replaces() {
    let net = Net::up(&settings(1)).await;
    let (only, scheme) = (operator(&net, 0), Scheme::ML_DSA_65);
    let set = |status| Change::Parameters(vec![Parameter::RetiredAccounts(scheme, status)]);
    for change in [Change::Retire([scheme].into()), set(AccountStatus::Frozen)] {
        let proposal = only.propose(change, Terms::default()).await.unwrap().proposal;
        only.link().activation(proposal).await.unwrap();
    }
    let far = Terms { at: Some(Height(100_000)), ..Terms::default() };
    only.propose(set(AccountStatus::Closed), far).await.unwrap();
    let url = stand_in(&net, |_, answers| {
        let suites = [Suite::HYBRID, Suite::LATTICE, Suite::LATTICE_AND_HASH, Suite::HASH_BASED];
        answers[paths::SCHEDULE]["eras"] =
            json!(suites.map(|it| json!({"from_height": 0, "suite": it})));
        let group = |asset, suites: &[Suite]| json!({"asset": asset, "suites": suites, "accounts": 3, "balance": "70"});
        let mut groups = Vec::from(suites.map(|it| group(0, &[it])));
        groups.push(group(1, &[Suite::LATTICE, Suite::HASH_BASED]));
        answers[paths::SUPPLY]["holders"] = json!(groups);
        answers[paths::SUPPLY]["assets"] = json!([{"id": 1, "code": "USD", "supply": "900"}]);
    });
    let page = render(&url.await).await;
    assert_has(part(&page, "timeline"), &[">Lattice and hash<", ">Hash-based<"]);
    assert_has(
        part(&page, "schemes"),
        &[
            "Retired: ml-dsa-65",
            "guard 9 accounts",
            "Frozen: ml-dsa-65",
            "stops 6 accounts, which hold 70 ",
            "and 70 of USD's supply of 900.",
        ],
    );
    assert_has(
        part(&page, "pending"),
        &["At present: ml-dsa-65 accounts are frozen", "unfreeze 6 accounts"],
    );

    let started_in_a_halt = stand_in(&net, |_, answers| {
        answers[paths::NETWORK]["halted"] = json!(true);
        answers[paths::STATUS]["caught_up"] = json!(false);
    });
    assert_has(
        &render(&started_in_a_halt.await).await,
        &["Height 0 to now", "Validator 0, weight", "The freeze stops 0", "would unfreeze 0"],
    );
}

#[tokio::test]
#[ignore = "needs Chromium"]
async fn the_page_gives_no_good_news_of_a_switch_that_a_decline_postpones() {
    let net = Net::up(&Init { epoch_blocks: Some(240), ..settings(4) }).await;
    for index in 0..4 {
        operator(&net, index).register(Scheme::ML_DSA_65).await.unwrap();
    }
    let hybrid = operator(&net, 0).propose(Change::Suite(Suite::HYBRID), Terms::default()).await;
    for index in [1, 2] {
        operator(&net, index).approve(hybrid.as_ref().unwrap().proposal).await.unwrap();
    }
    let await_field = async |pointer: &str, value: Value| {
        let field = async || net.get(0, paths::SCHEDULE).await.body.pointer(pointer).cloned();
        until(pointer, async || field().await.filter(|it| *it == value)).await;
        stand_in(&net, |_, _| {}).await
    };
    await_field("/pending/state", json!("locked")).await;
    std::fs::remove_file(net.localnet.home(3).dir().join("keys/ml-dsa-65.0.key")).unwrap();
    let declined = await_field("/candidate/declined", json!([3])).await;
    let postponed = await_field("/pending/state", json!("postponed")).await;
    for (url, advice) in [(declined, "Validator 3"), (postponed, "has declined the last switch")] {
        let page = render(&url).await;
        let pending = part(&page, "pending");
        assert_has(pending, &["pill warn", "Validator 3", advice]);
        assert!(!pending.contains("It activates at"), "{pending}");
    }
    let restarted = stand_in(&net, |_, answers| {
        let schedule = &mut answers[paths::SCHEDULE];
        (schedule["declined"], schedule["pending"]["not_ready"]) = (json!([]), json!([]));
        let pending = &mut schedule["pending"];
        (pending["reports_from"], pending["ready_weight"]) = (json!(100_000), json!(0));
    });
    assert_has(part(&render(&restarted.await).await, "pending"), &["It fails again"]);
}

#[tokio::test]
#[ignore = "needs Chromium"]
async fn the_page_foretells_no_failure_of_a_proposal_that_was_only_approved_late() {
    let net = Net::up(&Init { epoch_blocks: Some(240), ..settings(4) }).await;
    let close = Change::Parameters(vec![Parameter::ClassicalAccounts(AccountStatus::Closed)]);
    let made = operator(&net, 0).propose(close, Terms::default()).await.unwrap();
    net.reach(0, made.activation_height).await;
    for index in [1, 2] {
        net.reach(0, operator(&net, index).approve(made.proposal).await.unwrap().height).await;
    }
    let url = stand_in(&net, |_, answers| {
        let pending = &mut answers[paths::SCHEDULE]["pending"];
        // As before the nodes report.
        (pending["reports_from"], pending["ready_weight"]) = (json!(100_000), json!(0));
    });
    let page = render(&url.await).await;
    let pending = part(&page, "pending");
    assert_has(pending, &["its turn came after the cut-off"]);
    assert!(!pending.contains("It fails again"), "{pending}");
}

#[tokio::test]
#[ignore = "needs Chromium"]
async fn a_countdown_goes_by_the_real_rate_of_blocks_and_a_change_of_issuer_names_the_issuer() {
    let net = Net::up(&settings(1)).await;
    let issuer = net.accounts.id(1);
    let terms = AssetTerms { code: "EUR".parse().unwrap(), decimals: 2, issuer };
    let far = Terms { at: Some(Height(100_000)), ..Terms::default() };
    operator(&net, 0).propose(Change::NameAsset(terms), far).await.unwrap();
    // One block for each poll is one a second.
    let slow = stand_in(&net, |poll, answers| {
        answers[paths::STATUS]["height"] = json!(96_400 + poll);
        answers[paths::SCHEDULE]["height"] = json!(96_400);
        answers[paths::SCHEDULE]["pending"]["cut_off"] = json!(96_700);
    });
    let page = render(&slow.await).await;
    let issuing = format!("make {issuer} the issuer of EUR");
    assert_has(part(&page, "pending"), &["height 96,700, in about 5 min", &issuing]);
}

#[tokio::test]
#[ignore = "needs Chromium"]
async fn the_pages_figures_keep_the_chains_rules_and_claim_no_more_than_its_node_sees() {
    let net = Net::up(&settings(1)).await;
    let make = |state| Change::Parameters(vec![Parameter::ClassicalAccounts(state)]);
    let far = Terms { at: Some(Height(100_000)), ..Terms::default() };
    operator(&net, 0).propose(make(AccountStatus::Closed), far).await.unwrap();
    let url = stand_in(&net, |_, answers| {
        answers[paths::NETWORK]["unknown"] = json!([0]);
        answers[paths::SUPPLY]["assets"] = json!([{"id": 0, "code": "EUR", "decimals": 2}]);
        let schedule = &mut answers[paths::SCHEDULE];
        (schedule["total_weight"], schedule["retired"]) = (json!(6), json!(["ml-dsa-65"]));
        schedule["pending"]["approved_weight"] = json!(4);
        (schedule["pending"]["reports_from"], schedule["pending"]["spare_weight"]) =
            (json!(0), json!(1));
    });
    let page = render(&url.await).await;
    assert_has(part(&page, "schemes"), &["hold 200,000.00 of the supply of 200,000.00."]);
    assert_has(
        part(&page, "pending"),
        &[
            "Approved</span><div class=\"bar warn",
            "cannot see who votes",
            "Those that exist still pay",
        ],
    );
}
