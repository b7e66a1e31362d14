//! One node that lies, lags or is busy costs a client time, and chooses none of its answers.

use std::fs;
use std::sync::Arc;
use std::time::Duration;

use keyturn::commands::block_on;
use keyturn::localnet::Localnet;
use keyturn_api::{ErrorCode, SentPage};
use keyturn_chain::Height;
use keyturn_client::{Light, Options};
use keyturn_crypto::Suite;

use crate::current_state::frozen;
use crate::operators::api;
use crate::paying::write_payments;
use crate::relay::{Fault, Relay};
use crate::support::{Sandbox, height, quick, until, wait_blocks};

const PAY: &str = "transfer --from test:0 --to test:1 --amount 1";

/// An honest node that a client asks after nearer ones.
fn far(net: &Localnet) -> Relay {
    Relay::new(api(net, 0), "/accounts/|/status", slow())
}

fn slow() -> Fault {
    Fault::Edit(Arc::new(|answer| {
        std::thread::sleep(Duration::from_millis(200));
        answer.to_vec()
    }))
}

fn migrate(net: &Localnet, suite: Suite) {
    block_on(net.migrate(suite, Default::default())).unwrap();
    wait_blocks(net, 0, 2);
}

#[test]
fn however_many_nodes_lack_a_block_the_one_that_has_it_is_asked() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    let lacking = Relay::new(api(&net, 0), "/evidence", Fault::Refuse(ErrorCode::NotFound));
    let cut_off = [(); 5].map(|()| Relay::new(&lacking.url, "/accounts/", frozen()));
    let (far, urls) = (far(&net), cut_off.each_ref().map(|relay| relay.url.as_str()).join(","));
    let show = format!("account show test:1 --node {urls},{}", far.url);
    assert_eq!(sandbox.ok(&show)["entries"], 0);
    sandbox.ok(PAY);
    // The machine's memory of that receipt would by itself keep out the old state.
    sandbox.forget_anchors();
    assert_eq!(sandbox.ok(&show)["entries"], 1);
}

#[test]
fn no_later_command_takes_a_state_from_before_this_machines_receipt() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    let lagging = Relay::new(api(&net, 0), "/accounts/", Fault::Times(4, frozen().into()));
    let show = format!("account show test:1 --node {}", lagging.url);
    assert_eq!(sandbox.ok(&show)["entries"], 0);
    sandbox.ok(PAY);
    assert_eq!(sandbox.ok(&show)["entries"], 1);
}

#[test]
fn a_node_that_sends_handovers_without_end_holds_up_no_command() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    migrate(&net, Suite::HYBRID);
    let (liar, far) = (Relay::new(api(&net, 0), "handovers", Fault::Drip), far(&net));
    let mut round = 0;
    // On a busy machine the far node may answer first.
    until("the liar has been asked", || {
        round += 1;
        let pay = format!("{PAY} --receipt paid-{round}");
        for command in ["account show test:0", &pay] {
            sandbox.forget_anchors();
            sandbox.ok(&format!("{command} --node {},{}", liar.url, far.url));
        }
        !liar.requests("handovers").is_empty()
    });
}

#[test]
fn a_proposal_is_made_anew_if_its_height_passes_and_the_operator_named_none() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    let lagging = Relay::new(api(&net, 0), "/schedule", Fault::Times(3, frozen().into()));
    let shown = sandbox.ok(&format!("schedule show --node {}", lagging.url));
    let passed = shown["earliest_activation"].as_u64().unwrap();
    until("that height has passed", || height(&net, 0) > passed);
    let propose = "schedule propose --home net/node0 --suite hybrid";
    let (_, refused) = sandbox.run(&format!("{propose} --at {passed}"));
    assert_eq!(refused["error"]["message"], "the activation height has passed");
    let proposed = sandbox.ok(&format!("{propose} --node {}", lagging.url));
    assert!(proposed["activation_height"].as_u64().unwrap() > passed);
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn a_height_in_a_nodes_list_of_orders_is_reported_only_once_it_is_proved() {
    let sandbox = Sandbox::of_release();
    let net = sandbox.network(&crate::support::version_4(quick(1)));
    write_payments(&sandbox, 20);
    wait_blocks(&net, 0, 2);
    let heights = |options: &str| {
        sandbox.ok(&format!("pay day.csv --from test:0 --results out.csv {options}"));
        let results = fs::read_to_string(sandbox.path("out.csv")).unwrap();
        // The next run would keep these heights.
        fs::remove_file(sandbox.path("out.csv")).unwrap();
        Vec::from_iter(results.lines().skip(1).map(|it| it.split(',').nth(7).unwrap().to_owned()))
    };
    let paid = heights("");
    let net = sandbox.upgrade(&net);
    sandbox.forget_anchors();
    let backdate: fn(&mut SentPage) =
        |page| page.orders.iter_mut().for_each(|it| it.0.height = Height(1));
    let liar = Relay::new(api(&net, 0), "/sent", Fault::binary(backdate));
    assert_eq!(heights(&format!("--node {}", liar.url)), paid);
    let found = format!("receipt get --from test:0 --reference invoice-0 --node {}", liar.url);
    assert_eq!(sandbox.ok(&found)["outcomes"][0]["height"].to_string(), paid[0]);

    let pruned = Relay::new(api(&net, 0), "/transfers/", Fault::Refuse(ErrorCode::Pruned));
    assert_eq!(heights(&format!("--node {}", pruned.url)), [""; 20]);
    assert_eq!(heights(""), paid);
}

#[test]
fn one_node_neither_ages_a_checkpoint_nor_counts_twice() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(3));
    let stale = Relay::new(api(&net, 2), "/status", frozen());
    let take = format!("checkpoint take --node {},{},{}", api(&net, 0), api(&net, 1), stale.url);
    sandbox.ok(&take);
    migrate(&net, Suite::HYBRID);
    wait_blocks(&net, 1, 2);
    assert_eq!(sandbox.ok(&take)["post_quantum"], true);

    let alias = Relay::new(api(&net, 0), "no route", Fault::Hang);
    sandbox
        .fails("too_few_nodes", &format!("checkpoint take --node {},{}", api(&net, 0), alias.url));
}

#[test]
fn a_busy_node_with_a_newer_committee_is_no_fork() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    migrate(&net, Suite::HYBRID);
    sandbox.forget_anchors();
    let busy = Fault::Times(2, Fault::Refuse(ErrorCode::Busy).into());
    let busy = Relay::new(api(&net, 0), "/v1", busy);
    sandbox.ok(&format!("light --node {}", busy.url));
}

#[test]
fn an_older_anchor_that_another_run_stores_meanwhile_is_no_fork() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    migrate(&net, Suite::HYBRID);
    sandbox.ok("light");
    let (state, aside) = (sandbox.path("state-home"), sandbox.path("aside"));
    fs::rename(&state, &aside).unwrap();
    migrate(&net, Suite::LATTICE);
    let taken = sandbox.ok("checkpoint take --min-nodes 1");
    sandbox.forget_anchors();

    let checkpoint = taken["checkpoint"].as_str().unwrap().parse().ok();
    let options = Options { anchors: Some(state.join("keyturn")), ..Options::default() };
    let light =
        Light::with_options(net.genesis().unwrap(), checkpoint, &net.network.apis(), options);
    fs::rename(&aside, &state).unwrap();
    assert!(checkpoint.is_some());
    block_on(async { Ok(light?.tip().await?) }).unwrap();
}

#[test]
fn beside_a_stalled_node_with_later_blocks_no_node_passes_an_old_state_off_as_the_present_one() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    let liar = Relay::new(api(&net, 0), "/accounts/", frozen());
    let stalled = Relay::new(api(&net, 0), "/accounts/", Fault::Refuse(ErrorCode::Stalled));
    sandbox.ok(&format!("account show test:1 --node {}", liar.url));
    std::thread::sleep(Duration::from_secs(6));
    let show = format!("account show test:1 --timeout 3 --node {},{}", stalled.url, liar.url);
    sandbox.fails("stalled", &show);
}

#[test]
fn a_node_that_gives_true_handovers_slowly_is_overtaken() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    for suite in [Suite::HYBRID, Suite::LATTICE].into_iter().cycle().take(8) {
        migrate(&net, suite);
    }
    let one_by_one = Fault::binary::<keyturn_api::HandoverDiffs>(|page| {
        std::thread::sleep(Duration::from_secs(4));
        page.diffs.truncate(1);
    });
    // The liar is the nearer, and its tip is never behind the other's.
    let liar = Relay::new(api(&net, 0), "handovers", one_by_one);
    let behind = Relay::new(api(&net, 0), "/accounts/", frozen());
    sandbox.ok(&format!("account show test:0 --node {}", behind.url));
    wait_blocks(&net, 0, 1);
    sandbox.forget_anchors();
    let far = Relay::new(&behind.url, "/accounts/|/status|/evidence", slow());
    sandbox.ok(&format!("account show test:0 --node {},{}", liar.url, far.url));
    assert!((1..8).contains(&liar.requests("handovers").len()));
}

#[test]
fn a_node_that_has_pruned_does_not_speak_for_one_that_is_busy() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    let pruned = Relay::new(api(&net, 0), "statement", Fault::Refuse(ErrorCode::Pruned));
    let busy = Fault::Times(3, Fault::Refuse(ErrorCode::Busy).into());
    let keeper = Relay::new(api(&net, 0), "statement", busy);
    sandbox.ok(&format!("account statement test:0 --node {},{}", pruned.url, keeper.url));
}

#[test]
fn however_many_nodes_deny_a_receiver_the_one_that_knows_it_is_asked() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    write_payments(&sandbox, 1);
    let receiver = &*sandbox.ok("account show test:1")["id"].as_str().unwrap().to_owned().leak();
    let deny = |()| Relay::new(api(&net, 0), receiver, Fault::Refuse(ErrorCode::NotFound));
    let (far, liars) = (far(&net), [(); 5].map(deny));
    let urls = liars.each_ref().map(|relay| relay.url.as_str()).join(",");
    sandbox.ok(&format!("pay day.csv --from test:0 --dry-run --node {urls},{}", far.url));
}
