//! Whose word lets a node prune.

use super::deleting::{beside_a_keeper, name_keepers, rely_on_the_keeper};
use super::*;

fn first_body(net: &Localnet) -> Height {
    await_status(&net.node(0).unwrap(), "it answers", |_| true).earliest.local_bodies
}

/// A node asks its keepers once a second, and this lasts for several.
fn wait_for_many_answers(net: &Localnet) {
    wait_blocks(net, 0, 5_000 / u64::from(net.genesis().unwrap().block_ms));
}

#[test]
fn a_keeper_of_another_history_lets_nobody_prune() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&Init { archive: None, ..pruning(1, directory(&sandbox)) });
    let node = observed(&net, 0);
    let rotate = || {
        sandbox.ok("key rotate --home net/node0 --scheme ed25519");
        await_status(&node, "the key takes effect", |now| now.committee == 1).height
    };
    restart_with(&sandbox, &net, |config| config.retention.discard_last_copy = false);
    restart_with(&sandbox, &net, |_| sandbox.snapshot("net/node0", "old"));
    let keeper = follower(&sandbox, &net, "keeper", |_| ());
    let parted = rotate();
    await_status(&keeper, "it has the first history", |now| now.height > parted + 30);
    stop_home(&sandbox, "keeper");
    restart_with(&sandbox, &net, |_| {
        fs::remove_dir_all(sandbox.path("net/node0")).unwrap();
        sandbox.snapshot("old", "net/node0");
    });
    sandbox.forget_anchors();
    rotate();
    await_status(&node, "the second history is longer", |now| now.height > parted + 80);
    load_until_a_snapshot(&sandbox, &net);

    await_status(&start_home(&sandbox, &net, "keeper").1, "it is up", |now| now.height > parted);
    rely_on_the_keeper(&sandbox, &net);
    let file = net.home(0).data_dir().join(format!("bodies/{:012}.bodies", parted.0 / 10 + 1));
    until("the node has refused the keeper's word", || {
        assert!(file.exists(), "the last copy is gone");
        fs::read_to_string(sandbox.path("net/logs/node0.log"))
            .unwrap()
            .contains("a keeper has another block")
    });
}

/// Behind one public address, a validator and a keeper can listen on the same inner port.
#[test]
fn a_validator_that_calls_from_a_keepers_address_is_not_taken_for_it() {
    let sandbox = Sandbox::new();
    let net = sandbox.stopped_network(&quick(2));
    let [mut own, mut neighbour] = [0, 1].map(|it| net.home(it).config().unwrap());
    (own.peers, own.keepers) = (Vec::new(), vec![neighbour.p2p.into()]);
    neighbour.p2p.set_ip([127, 0, 0, 2].into());
    net.home(0).write_config(&own).and(net.home(1).write_config(&neighbour)).unwrap();
    crate::support::start_until_voting(&net);
    wait_for_many_answers(&net);
    wait_blocks(&net, 0, 50);
    assert_eq!(status(&net.node(0).unwrap()).unwrap().earliest.certificates, Height(1));
}

#[test]
fn a_validator_that_called_from_an_address_is_not_taken_for_a_keeper_that_is_named_later() {
    let sandbox = Sandbox::new();
    let net = sandbox.stopped_network(&quick(2));
    let [mut own, mut neighbour] = [0, 1].map(|it| net.home(it).config().unwrap());
    own.peers = vec![neighbour.p2p.into()];
    neighbour.p2p.set_ip([127, 0, 0, 2].into());
    net.home(0).write_config(&own).and(net.home(1).write_config(&neighbour)).unwrap();
    crate::support::start_until_voting(&net);
    own.keepers = own.peers.clone();
    net.home(0).write_config(&own).unwrap();
    until("it has read that", || {
        let log = fs::read_to_string(sandbox.path("net/logs/node0.log")).unwrap();
        log.contains("list of peers changed")
    });
    wait_blocks(&net, 0, 10);
    let named = await_status(&net.node(0).unwrap(), "it answers", |_| true).height;
    wait_for_many_answers(&net);
    wait_blocks(&net, 0, 50);
    assert!(status(&net.node(0).unwrap()).unwrap().earliest.certificates <= named);
}

#[test]
fn a_lone_keeper_that_loses_its_disk_costs_no_history() {
    let sandbox = Sandbox::new();
    let (net, _, paid) = beside_a_keeper(&sandbox, |_| ());
    name_keepers(&sandbox, &net, &["keeper"]);
    wait_for_many_answers(&net);
    stop_home(&sandbox, "keeper");
    fs::remove_dir_all(sandbox.path("keeper/data")).unwrap();
    let node = observed(&net, 0);
    assert_eq!(look_up(&node, &paths_of(&paid)[0][0]), Ok(height_of(&paid)));
    assert!(metric(&node, "epochs_without_keeper") > 0.0);
}

#[test]
fn a_lone_archive_that_loses_an_epoch_costs_no_history() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&pruning(1, directory(&sandbox)));
    restart_with(&sandbox, &net, |config| config.retention.discard_last_copy = false);
    let (node, paid) = (observed(&net, 0), sandbox.ok(&format!("{PAY} rent")));
    wait_blocks(&net, 0, 60);
    load_until_a_snapshot(&sandbox, &net);
    until("it has pruned, or waits for a second copy", || {
        first_body(&net) > height_of(&paid) || metric(&node, "epochs_without_keeper") > 0.0
    });
    wait_for_many_answers(&net);
    assert_eq!(first_body(&net), Height(1));
    objects::remove(&sandbox, "history", "bodies", height_of(&paid).0 / 10);
    let audit = format!("{AUDIT} --node {} --to {} --timeout 5", node.url(), height_of(&paid));
    assert_eq!(sandbox.run(&audit).0, 0, "the archive had the last copy");
}

#[test]
fn a_node_that_names_two_keepers_prunes_only_what_both_have() {
    let sandbox = Sandbox::new();
    let (net, _, paid) = beside_a_keeper(&sandbox, |_| ());
    new_home(&sandbox, "second", &[net.network.validators[0].p2p.clone()], "");
    name_keepers(&sandbox, &net, &["keeper", "second"]);
    wait_for_many_answers(&net);
    assert_eq!(first_body(&net), Height(1));
    start_home(&sandbox, &net, "second");
    await_pruning(&net.node(0).unwrap(), height_of(&paid));
}

#[test]
fn a_node_with_an_archive_and_a_keeper_prunes_only_what_both_have() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&pruning(1, directory(&sandbox)));
    let node = observed(&net, 0);
    new_home(&sandbox, "keeper", &[net.network.validators[0].p2p.clone()], "");
    name_keepers(&sandbox, &net, &["keeper"]);
    restart_with(&sandbox, &net, |_| ());
    await_status(&node, "it uploads", |now| now.archived > Some(Height(60)));
    load_until_a_snapshot(&sandbox, &net);
    wait_for_many_answers(&net);
    assert_eq!(first_body(&net), Height(1));
    start_home(&sandbox, &net, "keeper");
    await_pruning(&node, Height(30));
}

#[test]
fn certificates_stay_until_their_keeper_is_back_and_has_them() {
    let sandbox = Sandbox::new();
    let net = sandbox.stopped_network(&quick(1));
    new_home(&sandbox, "keeper", &[net.network.validators[0].p2p.clone()], "");
    let home = Home::new(sandbox.path("keeper"));
    let mut config = home.config().unwrap();
    config.retention.keep_certificates = true;
    home.write_config(&config).unwrap();
    name_keepers(&sandbox, &net, &["keeper"]);
    block_on(net.up()).unwrap();
    wait_blocks(&net, 0, 60);

    let keeper = start_home(&sandbox, &net, "keeper").1;
    let first_file = net.home(0).data_dir().join("certificates/000000000004.certificates");
    until("the node drops them", || !first_file.exists());
    await_status(&keeper, "it has caught up", |now| now.caught_up && now.height > Height(60));
    let audit = "audit --genesis net/genesis.json --depth certificates --to 49";
    sandbox.ok(&format!("{audit} --node {}", keeper.url()));
}

#[test]
fn settings_that_lose_their_keepers_delete_nothing_until_that_is_accepted() {
    let sandbox = Sandbox::new();
    let net = sandbox.stopped_network(&quick(1));
    new_home(&sandbox, "keeper", &[net.network.validators[0].p2p.clone()], "");
    name_keepers(&sandbox, &net, &["keeper"]);
    block_on(net.up()).unwrap();
    wait_blocks(&net, 0, 40);
    let first_file = net.home(0).data_dir().join("certificates/000000000000.certificates");
    let settings = fs::read(net.home(0).config_path()).unwrap();
    fs::write(net.home(0).config_path(), "").unwrap();
    until("it has read that", || {
        fs::read_to_string(sandbox.path("net/logs/node0.log")).unwrap().contains("take a restart")
    });
    fs::write(net.home(0).config_path(), settings).unwrap();
    name_keepers(&sandbox, &net, &[]);
    wait_for_many_answers(&net);
    assert!(first_file.exists(), "the last copy is gone");

    net.down().unwrap();
    assert!(net.start(&[0]).and_then(|_| block_on(net.wait_until_voting(&[0]))).is_err());
    let log = fs::read_to_string(sandbox.path("net/logs/node0.log")).unwrap();
    assert!(log.contains("by `keepers` in") && first_file.exists(), "{log}");

    // The operator accepts it while the node runs, and then changes its peers.
    name_keepers(&sandbox, &net, &["keeper"]);
    block_on(net.up()).unwrap();
    name_keepers(&sandbox, &net, &[]);
    let changes = || {
        fs::read_to_string(sandbox.path("net/logs/node0.log"))
            .unwrap()
            .matches("list of peers changed")
            .count()
    };
    let (earlier, mut config) = (changes(), net.home(0).config().unwrap());
    wait_for_many_answers(&net);
    sandbox.ok("node --accept-retention --home net/node0");
    config.peers.push(Home::new(sandbox.path("keeper")).config().unwrap().p2p.into());
    net.home(0).write_config(&config).unwrap();
    until("it has read that", || changes() > earlier);
    net.down().unwrap();
    net.start(&[0]).unwrap();
    until("the node drops them", || !first_file.exists());
}
