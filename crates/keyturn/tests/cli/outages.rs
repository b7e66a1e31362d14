//! Operators' commands through a node that is cut off, or whose answer is lost.

use std::sync::{Arc, Mutex};
use std::{fs, thread};

use keyturn::test_accounts::TestAccounts;

use crate::operators::{api, get, homes};
use crate::relay::{Fault, Relay};
use crate::signer::succeed;
use crate::support::{Sandbox, quick, until, wait_blocks};

#[test]
fn a_node_that_is_cut_off_does_not_make_a_step_needless() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(4));
    let propose = |by: usize| {
        let proposed = sandbox.ok(&format!("schedule propose --home net/node{by} --suite hybrid"));
        proposed["proposal"].as_str().unwrap().to_owned()
    };
    let step = |verb: &str, id: &str| format!("schedule {verb} --home net/node0 --proposal {id}");
    let (approved, cancelled) = (propose(0), propose(1));
    let register = "key register --home net/node0 --scheme ml-dsa-65".to_owned();
    sandbox.ok(&step("cancel", &cancelled));
    sandbox.ok(&register);
    // To node 0, the others may be going on without it, and undoing these steps.
    net.kill(&[1, 2, 3]).unwrap();
    for again in [step("approve", &approved), step("cancel", &cancelled), register] {
        sandbox.fails("timeout", &format!("{again} --timeout 1"));
    }
}

#[test]
fn a_proposal_that_was_cancelled_while_its_answer_was_lost_is_not_made_again() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(4));
    let outage = Arc::new(Mutex::new(()));
    let awaited = outage.clone();
    let hold = Fault::Edit(Arc::new(move |answer| {
        drop(awaited.lock());
        answer.into()
    }));
    let slow = Relay::new(api(&net, 0), "/controls", hold);
    let node = Relay::new(&slow.url, "/controls", Fault::Lose);
    let propose = format!("schedule propose --home net/node0 --suite hybrid --node {}", node.url);
    let open = || get(&net, 0, "/v1/schedule")["open"][0]["proposal"].as_str().map(str::to_owned);
    let said = thread::scope(|scope| {
        let lasting = outage.lock();
        let proposing = scope.spawn(|| sandbox.fails("refused", &format!("{propose} --at 100000")));
        until("it is open", || open().is_some());
        let (id, first) = (open().unwrap(), api(&net, 0));
        sandbox.ok(&format!("schedule cancel {} --proposal {id} --node {first}", homes(1..4)));
        drop(lasting);
        proposing.join().unwrap()
    });
    assert!(said.contains("cancelled") && open().is_none(), "{said}");
}

#[test]
fn a_validator_that_starts_in_a_halt_gives_its_history_and_on_request_its_last_state() {
    let sandbox = Sandbox::new();
    let net = sandbox.voting_network(&quick(4));
    wait_blocks(&net, 0, 10);
    net.down().unwrap();
    fs::remove_file(net.home(1).data_dir().join("signing.record")).unwrap();
    net.start(&[0, 1]).unwrap();
    let account =
        format!("/v1/accounts/{}", TestAccounts::read(&sandbox.path("net")).unwrap().id(1));
    let of_account = ["?stale=true", "/statement?from=1&to=9", "/sent?from=1&to=9"];
    let others = ["/v1/schedule?stale=true", "/v1/validators?stale=true"].map(str::to_owned);
    for path in of_account.map(|rest| format!("{account}{rest}")).iter().chain(&others) {
        until(path, || !get(&net, 0, path).is_null());
        assert!(get(&net, 1, path).is_null(), "{path} comes from a node with no record");
    }
    assert!(get(&net, 0, "/v1/schedule").is_null() && get(&net, 0, &account).is_null());
    until("it is shown", || sandbox.run(&format!("schedule show --node {}", api(&net, 0))).0 == 0);
}

#[test]
fn show_warns_of_a_node_that_sees_no_commits() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(2));
    let show = || succeed(sandbox.keyturn(&format!("schedule show --node {}", api(&net, 0))));
    until("it does not warn", || !show().contains("may be old"));
    net.kill(&[1]).unwrap();
    until("it has noticed", || get(&net, 0, "/v1/status")["halted"] == true);
    assert!(show().contains("may be old"));
    assert!(succeed(sandbox.keyturn("key list --home net/node0")).contains("may be old"));
}

#[test]
fn no_command_gives_a_schedule_as_the_present_one_unless_its_node_shows_that() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    // Just after a cut, a node confirms nothing.
    let cut_off = || Relay::new(api(&net, 0), "/v1/accounts", Fault::Times(1, Fault::Hang.into()));
    let node = cut_off();
    sandbox.fails(
        "timeout",
        &format!("schedule check --suite hybrid --timeout 1 --node {}", node.url),
    );
    for command in ["schedule show", "key list --home net/node0"] {
        let node = cut_off();
        let said = succeed(sandbox.keyturn(&format!("{command} --node {}", node.url)));
        assert!(said.contains("may be old"), "{command}: {said}");
    }
}
