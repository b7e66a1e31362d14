//! An operator's command exits with 0 just if the thing is done, and says what will happen.

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use keyturn::localnet::{Init, free_ports};
use keyturn_api::{ScheduleReport, Status};
use keyturn_chain::Height;
use keyturn_chain::control::Request;
use serde_json::{Value, json};

use crate::closure::observed;
use crate::operators::{activation, api, get, homes, pass};
use crate::relay::{Fault, Relay};
use crate::signer::{Signer, move_key, operating, succeed};
use crate::support::{Sandbox, quick, until, wait_blocks};

const REGISTER: &str = "key register --scheme ml-dsa-65";

#[test]
fn check_names_a_node_that_cannot_open_its_registered_key_and_a_proposal_in_the_way() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(4));
    sandbox.ok(&format!("{REGISTER} {}", homes(0..3)));
    let mut sealed = sandbox.keyturn(&format!("{REGISTER} --home net/node3"));
    sealed.env("KEYTURN_PASSPHRASE", "one that its node lacks");
    succeed(sealed);
    let check = |index| format!("schedule check --suite hybrid --node {}", api(&net, index));
    for index in [0, 3] {
        until("it names validator 3 alone", || {
            let (status, gate) = sandbox.run(&check(index));
            let late = &gate["not_ready"][0];
            status == 1
                && late["validator"] == 3
                && late["reason"].to_string().contains("cannot use")
        });
    }
    pass(&sandbox, 0..3, "--reweigh 0=2 --at 100000");
    assert!(sandbox.fails("refused", &check(0)).contains("voids it"));
}

#[test]
fn wait_ends_once_the_schedule_no_longer_lists_its_proposal() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(4));
    let proposed = sandbox.ok("schedule propose --home net/node0 --suite hybrid --at 100000");
    let forget = Fault::json(|report: &mut ScheduleReport| {
        static FIRST: OnceLock<Height> = OnceLock::new();
        if report.governance.height > *FIRST.get_or_init(|| report.governance.height) {
            report.governance.open.clear();
        }
    });
    let (relay, id) = (Relay::new(api(&net, 0), "/v1/schedule", forget), &proposed["proposal"]);
    let wait = format!("schedule wait --node {} --proposal {}", relay.url, id.as_str().unwrap());
    assert!(sandbox.fails("refused", &wait).contains("has closed"));
}

#[test]
fn wait_for_a_key_does_not_take_the_votes_of_an_earlier_height() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    let earlier = Fault::json(|status: &mut Status| status.height = Height(1));
    let relay = Relay::new(api(&net, 0), "/v1/status", Fault::Times(3, Box::new(earlier)));
    sandbox
        .ok(&format!("key rotate --home net/node0 --scheme ed25519 --wait --node {}", relay.url));
    assert!(relay.requests("/v1/status").len() > 3);
}

#[test]
fn wait_for_a_key_through_another_node_fails_until_the_homes_own_votes() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(4));
    sandbox.ok(&format!("{REGISTER} {}", homes(0..3)));
    net.kill(&[3]).unwrap();
    activation(&sandbox, &net, &pass(&sandbox, 0..3, "--suite hybrid --min-ready 0.7"));
    let register = format!("{REGISTER} --home net/node3 --wait --node {}", api(&net, 0));
    assert!(sandbox.fails("missing_key", &register).contains("sees no votes"));

    keyturn::commands::block_on(net.up()).unwrap();
    until("it votes", || get(&net, 3, "/v1/status")["voting"] == true);
    sandbox.ok(&register);
}

#[test]
fn the_schedule_is_shown_in_a_halt() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(4));
    net.kill(&[2, 3]).unwrap();
    let supply = || crate::support::ask(async { Ok(observed(&net, 0).supply().await?) });
    until("its state is no longer current", || supply().is_err());
    let shown = sandbox.observe(&format!("schedule show --node {}", api(&net, 0)));
    assert_eq!(shown["classical"]["accounts"], 100);
}

#[test]
fn wait_for_a_key_does_not_wait_for_a_standby_to_vote() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    let stands_by =
        Fault::json(|status: &mut Status| (status.voting, status.standby) = (false, true));
    let relay = Relay::new(api(&net, 0), "/v1/status", stands_by);
    sandbox
        .ok(&format!("key rotate --home net/node0 --scheme ed25519 --wait --node {}", relay.url));
}

#[test]
fn a_key_file_that_a_node_does_not_need_does_not_stop_its_start() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    let mut sealed = sandbox.keyturn("key rotate --home net/node0 --scheme ed25519");
    sealed.env("KEYTURN_PASSPHRASE", "one that its node lacks");
    succeed(sealed);
    net.kill(&[0]).unwrap();
    keyturn::commands::block_on(net.up()).unwrap();
    assert!(fs::read_to_string(net.process(0).log).unwrap().contains("ed25519.1.key"));
}

#[test]
fn a_registration_that_has_committed_is_no_failure_whatever_the_answer() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    let relay = Relay::new(api(&net, 0), "/v1/controls", Fault::Edit(Arc::new(|_| Vec::new())));
    let registered = sandbox.ok(&format!("{REGISTER} --home net/node0 --node {}", relay.url));
    assert_eq!(registered["keys"][0]["changed"], true);
}

#[test]
fn a_long_registration_is_signed_by_its_digest() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    let height = sandbox.ok(&format!("{REGISTER} --home net/node0"))["keys"][0]["height"].take();
    let body = crate::support::ask(async {
        let (node, span) = (observed(&net, 0), json!({"from": height, "to": height}));
        let bodies = node.get_frames::<keyturn_chain::Body>(keyturn_api::paths::BODIES, &span);
        Ok(bodies.await?.next().await?)
    });
    // The node's claim of its seat may be in the same block.
    let mut controls = body.unwrap().unwrap().controls.into_iter().map(|(control, _)| control);
    let registration = controls.find(|it| !matches!(it.request, Request::Notice(_))).unwrap();
    assert!(registration.signatures.are_on_digest(keyturn_crypto::Suite::CLASSICAL));
}

#[test]
fn a_message_that_its_validators_rotation_overtakes_is_signed_again() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    let old = get(&net, 0, "/v1/schedule")["validators"][0]["keys"].take();
    sandbox.ok("key rotate --home net/node0 --scheme ed25519 --wait");
    let is_first = AtomicBool::new(true);
    let before = Fault::Edit(Arc::new(move |bytes| {
        let mut view: Value = serde_json::from_slice(&bytes).unwrap();
        if is_first.swap(false, Relaxed) {
            view["validators"][0]["keys"] = old.clone();
        }
        view.to_string().into_bytes()
    }));
    let relay = Relay::new(api(&net, 0), "/v1/schedule", before);
    sandbox.ok(&format!("schedule propose --home net/node0 --suite hybrid --node {}", relay.url));
    assert_eq!(relay.requests("/v1/controls").len(), 2);
}

#[test]
fn a_signer_that_cannot_read_its_keys_changes_none() {
    let sandbox = Sandbox::new();
    let (net, port) = (sandbox.stopped_network(&quick(1)), free_ports(1).unwrap());
    let _signer = Signer::init(&sandbox, port);
    move_key(&sandbox);
    keyturn::commands::block_on(net.up()).unwrap();
    succeed(operating(&sandbox, "key rotate --home net/node0 --scheme ed25519 --wait"));
    let mut encrypt = sandbox.keyturn("key encrypt signer");
    encrypt.env("KEYTURN_PASSPHRASE", "one that the signer lacks");
    succeed(encrypt);
    for step in ["retire", "rotate"] {
        let mut command =
            operating(&sandbox, &format!("key {step} --home net/node0 --scheme ed25519"));
        assert!(
            String::from_utf8(command.output().unwrap().stdout).unwrap().contains("restart it")
        );
        assert_eq!(fs::read_dir(sandbox.path("signer/keys")).unwrap().count(), 2);
    }
}

/// A hybrid network whose validator 3 has no keys and is granted some, and the command that claims them.
fn with_a_grant(init: &Init) -> (Sandbox, keyturn::localnet::Localnet, String) {
    let sandbox = Sandbox::new();
    let net = sandbox.network(init);
    sandbox.ok(&format!("{REGISTER} {}", homes(0..3)));
    let hybrid = "--suite hybrid --min-ready 0.7 --late-key-epochs 0";
    activation(&sandbox, &net, &pass(&sandbox, 0..3, hybrid));
    wait_blocks(&net, 3, 10);
    let keys = sandbox.ok("key replace --home net/node3 --out request.json")["keys"].take();
    let list = format!("holder,old_keys,new_keys\n3,,{}\n", keys.as_str().unwrap());
    fs::write(sandbox.path("grants.csv"), list).unwrap();
    let grant = "--grant-keys grants.csv";
    let proposed =
        sandbox.ok(&format!("schedule propose --home net/node0 {grant} --min-ready 0.7"));
    let id = proposed["proposal"].as_str().unwrap();
    sandbox.ok(&format!("schedule approve {} --proposal {id} {grant}", homes(0..3)));
    activation(&sandbox, &net, id);
    let claim = format!("key claim --home net/node3 {grant} --node {}", api(&net, 0));
    (sandbox, net, claim)
}

#[test]
fn a_claim_outlasts_a_step_that_is_proposed_just_after_it() {
    let (sandbox, net, claim) = with_a_grant(&Init { epoch_blocks: Some(50), ..quick(4) });
    sandbox.ok(&format!("key register --scheme ml-dsa-87 {}", homes(0..3)));
    let schedule = || get(&net, 0, "/v1/schedule");
    let cut_off = schedule()["next_cut_off"].take();
    until("a cut-off has just passed", || schedule()["next_cut_off"] != cut_off);
    sandbox.ok(&claim);

    let propose =
        "schedule propose --home net/node0 --suite ed25519+ml-dsa-65+ml-dsa-87 --min-ready 0.7";
    until("the step is proposed", || sandbox.keyturn(propose).output().unwrap().status.success());
    let id = schedule()["open"][0]["proposal"].as_str().unwrap().to_owned();
    sandbox.ok(&format!("schedule approve {} --proposal {id}", homes(0..3)));
    activation(&sandbox, &net, &id);
    assert_eq!(schedule()["validators"][3]["keys"][0]["state"], "active");
}

#[test]
fn a_claim_that_the_pending_step_would_erase_is_refused() {
    let (sandbox, net, claim) = with_a_grant(&quick(4));
    let step = pass(&sandbox, 0..3, "--suite ed25519+ml-dsa-65+ml-dsa-87 --at 100000");
    until("the step is pending", || get(&net, 0, "/v1/schedule")["pending"].is_object());
    assert!(sandbox.fails("refused", &claim).contains("would erase these keys"));
    sandbox.ok(&format!("schedule cancel {} --proposal {step}", homes(0..3)));
    until("the step is cancelled", || get(&net, 0, "/v1/schedule")["pending"].is_null());
    assert_eq!(sandbox.ok(&claim)["validators"][0]["changed"], true);
}

#[test]
fn a_limit_that_leaves_no_room_for_its_quotas_is_refused() {
    let sandbox = Sandbox::new();
    sandbox.network(&Init { accounts: Some(2), ..quick(1) });
    for number in 0..5 {
        sandbox.ok(&format!("account new customer{number}"));
        sandbox.ok(&format!("account open customer{number} --from test:0 --amount 1"));
    }
    // Two quotas of 6 fit beside 6 accounts, and there are 7.
    let lower = |limit| format!("schedule propose --home net/node0 --max-accounts {limit}");
    assert!(sandbox.fails("refused", &lower(18)).contains("promise 12 more accounts"));
    assert_ne!(sandbox.ok(&lower(19))["proposal"], json!(null));
}

#[test]
fn a_limit_is_not_approved_once_new_accounts_have_left_no_room_for_its_quotas() {
    let sandbox = Sandbox::new();
    sandbox.network(&Init { accounts: Some(2), ..quick(2) });
    let proposed = sandbox.ok("schedule propose --home net/node0 --max-accounts 18");
    for number in 0..5 {
        sandbox.ok(&format!("account new customer{number}"));
        sandbox.ok(&format!("account open customer{number} --from test:0 --amount 1"));
    }
    let id = proposed["proposal"].as_str().unwrap();
    let approve = format!("schedule approve --home net/node1 --proposal {id}");
    assert!(sandbox.fails("refused", &approve).contains("promise 12 more accounts"));
}

#[test]
fn a_slip_in_the_settings_is_placed_and_shows_no_password() {
    let sandbox = Sandbox::new();
    let path = sandbox.stopped_network(&quick(1)).home(0).config_path();
    let (rest, url) = (fs::read_to_string(&path).unwrap(), "\"http://bank:s3cret@127.0.0.1:1\"");
    for slip in [
        format!("mend_from = [{url} {url}]"),
        format!("mend-from = [{url}]"),
        format!("mend_from = {url}"),
        format!("peers = [{url}]"),
    ] {
        fs::write(&path, format!("\n{slip}\n{}", rest.replace("peers =", "# peers ="))).unwrap();
        let message = sandbox.fails("bad_input", "key list --home net/node0");
        assert!(message.contains("line 2") && !message.contains("s3cret"), "{message}");
    }
}
