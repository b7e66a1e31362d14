//! Nodes that must not take themselves to be ready: a follower of a restored peer, and a copy.
//! And one that must: a validator's new machine.

use std::time::Duration;
use std::{fs, thread};

use keyturn::localnet::{Init, free_ports};
use keyturn_node::Standing;

use crate::closure::{Why, open};
use crate::history::{copy, new_home, start_home};
use crate::operators::pass;
use crate::support::{
    Sandbox, height, quick, reason, start_until_voting, status, until, wait_blocks,
};

#[test]
fn a_follower_of_one_restored_validator_is_caught_up_only_once_that_votes() {
    let sandbox = Sandbox::new();
    let net = sandbox.voting_network(&quick(4));
    net.stop(&[1]).unwrap();
    copy(&sandbox, "net/node1/data", "backup");
    start_until_voting(&net);
    wait_blocks(&net, 0, 10);
    let reached = height(&net, 0);
    net.down().unwrap();
    fs::remove_dir_all(net.home(1).data_dir()).unwrap();
    copy(&sandbox, "backup", "net/node1/data");

    net.start(&[1]).unwrap();
    new_home(&sandbox, "follower", &[net.network.validators[1].p2p.clone()], "");
    sandbox.let_follow("follower");
    let (_, follower) = start_home(&sandbox, &net, "follower");
    for _ in 0..40 {
        assert!(!status(&follower).unwrap().caught_up);
        thread::sleep(Duration::from_millis(100));
    }

    start_until_voting(&net);
    until("it has caught up", || status(&follower).is_some_and(|status| status.caught_up));
    assert!(status(&follower).unwrap().height.0 >= reached);
}

#[test]
fn a_copy_of_a_running_validators_home_stops_itself_and_not_the_first() {
    let sandbox = Sandbox::new();
    let net = sandbox.voting_network(&quick(4));
    net.stop(&[3]).unwrap();
    copy(&sandbox, "net/node3", "copy");
    start_until_voting(&net);
    let (port, path) = (free_ports(2).unwrap(), sandbox.path("copy/config.toml"));
    let moved = |line: &str| match line.split_once(" = ") {
        Some(("p2p", _)) => format!("p2p = \"127.0.0.1:{port}\"\n"),
        Some(("api", _)) => format!("api = \"127.0.0.1:{}\"\n", port + 1),
        _ => format!("{line}\n"),
    };
    let config: String = fs::read_to_string(&path).unwrap().lines().map(moved).collect();
    fs::write(path, config).unwrap();

    let (_, second) = start_home(&sandbox, &net, "copy");
    until("the copy stops signing", || {
        let status = status(&second).unwrap();
        assert!(!status.voting);
        status.reason == Some(Standing::Twin.to_string())
    });
    wait_blocks(&net, 3, 20);
    assert_eq!(reason(&net, 3), None);
}

#[test]
fn a_new_machine_with_new_keys_votes_though_the_old_one_voted_until_the_activation() {
    let sandbox = Sandbox::new();
    // Every quorum needs validator 0.
    let weights = sandbox.path("weights.csv");
    fs::write(&weights, "validator,operator,weight\n0,a,2\n1,b,1\n2,c,1\n3,d,1\n").unwrap();
    let net = sandbox.network(&open(Why::NewMachine, Init { weights: Some(weights), ..quick(4) }));
    let peers = Vec::from_iter(net.network.validators[1..].iter().map(|it| it.p2p.clone()));
    new_home(&sandbox, "new", &peers, "");
    let path = sandbox.path("new/config.toml");
    fs::write(&path, format!("validator = 0\n{}", fs::read_to_string(&path).unwrap())).unwrap();
    let (_, new) = start_home(&sandbox, &net, "new");
    until("it has caught up", || status(&new).is_some_and(|status| status.caught_up));

    sandbox.ok("key replace --home new --out keys.json");
    pass(&sandbox, 1..3, "--replace-keys keys.json");
    until("it votes", || status(&new).is_some_and(|status| status.voting));
    wait_blocks(&net, 1, 5);
}

#[test]
fn init_gives_a_newcomer_the_id_of_its_second_proposal() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    let home =
        format!("--home new --genesis net/genesis.json --node {}", net.network.validators[0].api);
    sandbox.ok(&format!("join {home} --operator elm --weight 1 --out elm.json"));
    let first = pass(&sandbox, 0..1, "--add elm.json");
    assert_eq!(sandbox.ok(&format!("init {home}"))["validator"], 1);
    sandbox.fails("exists", &format!("init {home}"));
    sandbox.ok(&format!("schedule cancel --home net/node0 --proposal {first}"));

    pass(&sandbox, 0..1, "--add elm.json");
    sandbox.ok(&format!("init {home}"));
    let settings = fs::read_to_string(sandbox.path("new/config.toml")).unwrap();
    assert!(settings.contains("validator = 2\n"), "{settings}");
}
