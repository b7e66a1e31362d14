//! Parameters, the late-key window and grants, on real processes.

mod forger;

use std::fs;
use std::time::{Duration, Instant};

use keyturn::localnet::Init;
use serde_json::json;

use crate::closure::{Why, open};
use crate::operators::{Traffic, activation, api, get, homes, pass};
use crate::support::{Sandbox, height, quick, until, wait_blocks};

#[test]
fn a_proposal_changes_the_rules_for_accounts() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    activation(
        &sandbox,
        &net,
        &pass(&sandbox, 0..1, "--classical-accounts Closed --max-accounts 500"),
    );
    let shown = sandbox.observe(&format!("schedule show --node {}", api(&net, 0)));
    let rules = json!({"classical": "closed", "max_accounts": 500, "openers": null});
    assert_eq!(shown["parameters"]["accounts"], rules);
    assert_eq!(shown["classical"]["accounts"], 100);
}

#[test]
fn after_the_window_old_keys_take_no_seat_and_laggards_return_by_one_proposal() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&open(Why::Laggard, quick(7)));
    let traffic = Traffic::start(&net);
    sandbox.ok(&format!("key register {} --scheme ml-dsa-65", homes(0..5)));
    let hybrid = "--suite hybrid --min-ready 0.7 --late-key-epochs 1";
    activation(&sandbox, &net, &pass(&sandbox, 0..7, hybrid));
    let window = || get(&net, 0, "/v1/schedule")["parameters"]["late_keys_until"].take();
    until("the window closes", || window().is_null());
    let late = format!("key register --home net/node6 --scheme ml-dsa-65 --node {}", api(&net, 0));
    assert!(sandbox.fails("missing_key", &late).contains("it has no key in the committee"));

    let mut list = "holder,old_keys,new_keys\n".to_owned();
    for index in [5, 6] {
        let made = sandbox.ok(&format!("key replace --home net/node{index} --out {index}.json"));
        list += &format!("{index},,{}\n", made["keys"].as_str().unwrap());
    }
    fs::write(sandbox.path("grants.csv"), &list).unwrap();
    fs::write(sandbox.path("other.csv"), list.replace("\n6,", "\n4,")).unwrap();
    let claim = format!("key claim {} --grant-keys grants.csv", homes(5..7));
    assert!(sandbox.fails("refused", &claim).contains("not the one in force"));

    let propose = "schedule propose --home net/node0 --grant-keys grants.csv --min-ready 0.7";
    let id = sandbox.ok(propose)["proposal"].as_str().unwrap().to_owned();
    let approve = format!("schedule approve {} --proposal {id}", homes(0..5));
    sandbox.fails("usage", &approve);
    sandbox.fails("bad_input", &format!("{approve} --grant-keys other.csv"));
    sandbox.ok(&format!("{approve} --grant-keys grants.csv"));
    activation(&sandbox, &net, &id);
    until("the laggards know of it", || {
        (5..7).all(|index| get(&net, index, "/v1/schedule")["parameters"]["grants"] == 2)
    });
    sandbox.ok(&claim);
    assert_eq!(sandbox.ok(&claim)["validators"][0]["changed"], false);
    until("the laggards vote", || {
        (5..7).all(|index| get(&net, index, "/v1/status")["voting"] == true)
    });
    traffic.finish();

    // With two others gone, no block commits without both laggards' votes.
    net.kill(&[3, 4]).unwrap();
    wait_blocks(&net, 0, 5);
    let report = sandbox
        .ok(&format!("audit --genesis net/genesis.json --node {} --depth transfers", api(&net, 6)));
    let claims = report["claims"].as_array().unwrap();
    assert_eq!(claims.len(), 2);
    for claim in claims {
        let text = |field: &str| claim[field].as_str().unwrap();
        assert!(list.contains(&format!("{},,{}", claim["validator"], text("keys"))), "{claim}");
        assert!(report["changes"].to_string().contains(text("grants_root")));
    }
}

#[test]
fn the_block_time_and_size_are_doubled_under_load_and_put_back() {
    let sandbox = Sandbox::new();
    let net =
        sandbox.network(&Init { block_ms: Some(200), max_block_bytes: Some(32 << 20), ..quick(4) });
    let traffic = Traffic::start(&net);
    let too_far = "schedule propose --home net/node0 --block-ms 401";
    assert!(sandbox.fails("refused", too_far).contains("at most double or halve"));
    let slower = pass(&sandbox, 0..4, "--block-ms 400 --max-block-bytes 67108864");
    let slowed_at = activation(&sandbox, &net, &slower);

    // A busy machine only makes blocks later, so the old pace alone could be this quick.
    let (from, started) = (height(&net, 0), Instant::now());
    wait_blocks(&net, 0, 12);
    assert!(from >= slowed_at && started.elapsed() > Duration::from_millis(10 * 320));

    // A wiped validator returns across the change, and across the change back.
    net.kill(&[3]).unwrap();
    fs::remove_dir_all(net.home(3).data_dir()).unwrap();
    let back = "--block-ms 200 --max-block-bytes 33554432 --min-ready 0.7";
    activation(&sandbox, &net, &pass(&sandbox, 0..3, back));
    net.start(&[3]).unwrap();
    until("it votes", || get(&net, 3, "/v1/status")["voting"] == true);
    assert_eq!(get(&net, 3, "/v1/schedule")["parameters"]["blocks"]["block_ms"], 200);
    traffic.finish();
    sandbox
        .ok(&format!("audit --genesis net/genesis.json --node {} --depth transfers", api(&net, 0)));
}
