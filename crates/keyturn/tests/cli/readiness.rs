//! A node reports ready only while it could sign, and store the handover.

use std::fs;
use std::path::PathBuf;

use keyturn::commands::block_on;
use keyturn::localnet::{Killed, Localnet, Process, free_ports};
use keyturn_client::Node;
use keyturn_files::AnchorFile;
use keyturn_node::{Config, Home};
use rustix::process::Signal;

use crate::acceptance::{of_version_5, postponed_because};
use crate::closure::{Why, open};
use crate::operators::{activation, api, confirming, get, homes, pass, postponed};
use crate::signer::{Signer, move_key, operating, succeed};
use crate::support::{BINARY, Sandbox, height, quick, reason, until, wait_blocks};

fn anchor(net: &Localnet, index: usize) -> AnchorFile {
    AnchorFile::new(net.home(index).dir(), net.genesis().unwrap().hash())
}

/// Keeps the node from writing its anchor until the directory that it gives is removed. Unlike a
/// mode, that holds for root too.
fn block_anchor(net: &Localnet, index: usize) -> PathBuf {
    let lock = anchor(net, index).path().with_extension("lock");
    fs::create_dir(&lock).unwrap();
    lock
}

fn await_log(net: &Localnet, index: usize, words: &str) {
    until(words, || fs::read_to_string(net.process(index).log).unwrap().contains(words));
}

#[test]
fn a_node_that_cannot_write_its_anchor_does_not_start() {
    let sandbox = Sandbox::new();
    let net = sandbox.stopped_network(&quick(1));
    block_anchor(&net, 0);
    let mut node = net.process(0).spawn(BINARY.as_ref()).unwrap();
    until("it ends", || node.try_wait().unwrap().is_some());
    await_log(&net, 0, "must be able to write its home");
}

#[test]
fn an_unwritable_home_or_a_damaged_key_file_postpones_a_change_until_it_is_mended() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(4));
    sandbox.ok(&format!("key register {} --scheme ml-dsa-65", homes(0..4)));
    wait_blocks(&net, 0, 10);
    let (lock, key) = (block_anchor(&net, 2), sandbox.path("net/node3/keys/ml-dsa-65.0.key"));
    let sound = fs::read(&key).unwrap();
    fs::write(&key, "damaged").unwrap();
    await_log(&net, 2, "reports ready for no change");
    await_log(&net, 3, "ignoring a key file");
    wait_blocks(&net, 0, 5);

    let id = pass(&sandbox, 0..3, "--suite hybrid");
    postponed(&sandbox, &net, 2);
    fs::remove_dir(lock).unwrap();
    fs::write(key, sound).unwrap();
    activation(&sandbox, &net, &id);
}

#[test]
fn nodes_that_cannot_write_their_anchors_postpone_a_rotation_until_they_can() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(4));
    let locks = [2, 3].map(|index| block_anchor(&net, index));
    let both_log = |text| {
        let log = |index| fs::read_to_string(sandbox.path(&format!("net/logs/node{index}.log")));
        until(text, || [2, 3].iter().all(|index| log(index).unwrap().contains(text)));
    };
    both_log("until the home can be written");
    sandbox.ok("key rotate --home net/node0 --scheme ed25519");
    both_log("declines the next committee");
    wait_blocks(&net, 0, 25);
    assert_eq!(anchor(&net, 0).read().unwrap(), None);

    locks.into_iter().for_each(|lock| fs::remove_dir(lock).unwrap());
    until("it passes the handover", || anchor(&net, 2).read().unwrap().is_some());
}

#[test]
fn a_node_that_cannot_write_its_anchor_passes_a_handover_and_writes_it_later() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(4));
    let lock = block_anchor(&net, 2);
    sandbox.ok("key rotate --home net/node0 --scheme ed25519 --wait");
    let goal = height(&net, 0) + 5;
    until("it goes on", || height(&net, 2) >= goal);

    assert_eq!(anchor(&net, 2).read().unwrap(), None);
    fs::remove_dir(lock).unwrap();
    until("it writes its anchor", || anchor(&net, 2).read().unwrap().is_some());
}

#[test]
fn a_signer_that_has_lost_a_key_file_signs_on_but_postpones_a_change_until_it_is_back() {
    let (sandbox, port) = (Sandbox::new(), free_ports(1).unwrap());
    let net = sandbox.stopped_network(&quick(4));
    let _signer = Signer::init(&sandbox, port);
    move_key(&sandbox);
    block_on(net.up()).unwrap();
    succeed(operating(&sandbox, &format!("key register {} --scheme ml-dsa-65", homes(0..4))));
    wait_blocks(&net, 0, 10);
    let (keys, aside) = (sandbox.path("signer/keys"), sandbox.path("aside"));
    fs::rename(&keys, &aside).unwrap();
    let rotated = operating(&sandbox, "key rotate --home net/node0 --scheme ed25519").output();
    assert!(String::from_utf8(rotated.unwrap().stdout).unwrap().contains("missing_key"));
    // No block commits without the signer's votes from here on.
    net.kill(&[3]).unwrap();
    wait_blocks(&net, 0, 10);

    let proposed = sandbox.ok("schedule propose --home net/node1 --suite hybrid");
    let id = proposed["proposal"].as_str().unwrap();
    succeed(operating(&sandbox, &format!("schedule approve {} --proposal {id}", homes(0..3))));
    postponed(&sandbox, &net, 2);
    fs::rename(aside, keys).unwrap();
    block_on(net.up()).unwrap();
    activation(&sandbox, &net, id);
}

#[test]
#[should_panic(expected = "it is held back")]
fn known_limit_a_needed_validator_that_leaves_its_signer_votes_by_itself() {
    let (sandbox, port) = (Sandbox::new(), free_ports(1).unwrap());
    let net = sandbox.stopped_network(&quick(1));
    let signer = Signer::init(&sandbox, port);
    move_key(&sandbox);
    block_on(net.up()).unwrap();
    wait_blocks(&net, 0, 10);
    net.down().unwrap();
    drop(signer);
    fs::remove_file(sandbox.path("net/node0/signer.json")).unwrap();
    fs::rename(sandbox.path("signer/keys"), sandbox.path("net/node0/keys")).unwrap();
    net.start(&[0]).unwrap();
    until("it has decided", || reason(&net, 0).is_none_or(|it| it.starts_with("held back")));
    assert_eq!(reason(&net, 0), None, "it is held back");
}

#[test]
fn check_names_a_validator_whose_signer_could_not_start_again() {
    let (sandbox, port) = (Sandbox::new(), free_ports(1).unwrap());
    let net = sandbox.stopped_network(&quick(1));
    let _signer = Signer::init(&sandbox, port);
    move_key(&sandbox);
    block_on(net.up()).unwrap();
    for name in ["signer/node.json", "signer/signing.record"] {
        is_named_while_gone(&sandbox, &net, name);
    }
    until("all is well", || !has_unusable_key(&net));
    fs::write(sandbox.path("signer/signing.record"), "").unwrap();
    wait_blocks(&net, 0, 5);
    until("the emptied guard is noticed", || has_unusable_key(&net));
}

#[test]
fn a_key_whose_passphrase_is_lost_does_not_count_as_ready() {
    let sandbox = Sandbox::new();
    let net = sandbox.stopped_network(&quick(1));
    let with_passphrase = |words: &str| {
        let mut command = sandbox.keyturn(words);
        command.env("KEYTURN_PASSPHRASE_FILE", sandbox.path("passphrase"));
        command
    };
    fs::write(sandbox.path("passphrase"), "sesame").unwrap();
    succeed(with_passphrase("key encrypt net/node0"));
    let log = fs::File::create(sandbox.path("log")).unwrap();
    let _node = Killed(with_passphrase("node --home net/node0").stderr(log).spawn().unwrap());
    until("it votes", || fs::read_to_string(sandbox.path("log")).unwrap().contains("INFO voting"));
    fs::write(sandbox.path("passphrase"), "another").unwrap();
    wait_blocks(&net, 0, 20);
    assert!(has_unusable_key(&net), "it counts on a key that a restart would not open");
    wait_blocks(&net, 0, 2);
    fs::write(sandbox.path("passphrase"), "sesame").unwrap();
    is_named_while_gone(&sandbox, &net, "passphrase");
}

pub fn has_unusable_key(net: &Localnet) -> bool {
    get(net, 0, "/v1/validators")["validators"][0]["unusable_key"].as_bool().unwrap()
}

/// Checks that validator 0 votes on without the file `name`, and says that it cannot rely on a key.
pub fn is_named_while_gone(sandbox: &Sandbox, net: &Localnet, name: &str) {
    let (file, aside) = (sandbox.path(name), sandbox.path("aside"));
    until("all is well", || !has_unusable_key(net));
    fs::rename(&file, &aside).unwrap();
    until(name, || has_unusable_key(net));
    wait_blocks(net, 0, 2);
    fs::rename(aside, file).unwrap();
}

fn copy(sandbox: &Sandbox, from: &str, to: &str) {
    fs::create_dir_all(sandbox.path(to).parent().unwrap()).unwrap();
    fs::copy(sandbox.path(from), sandbox.path(to)).unwrap();
}

/// Starts the home `spare` as a new machine of the last of three validators.
fn start_spare(sandbox: &Sandbox, net: &Localnet) -> Killed {
    let (port, peer) = (free_ports(2).unwrap(), net.home(0).config().unwrap().p2p);
    let (home, log) = (Home::new(sandbox.path("spare")), sandbox.path("spare.log"));
    fs::create_dir_all(home.dir()).unwrap();
    home.write_genesis(&net.genesis().unwrap()).unwrap();
    let [p2p, api] = [port, port + 1].map(|port| ([127, 0, 0, 1], port).into());
    let config = Config { p2p, api, peers: vec![peer.into()], ..net.home(2).config().unwrap() };
    home.write_config(&config).unwrap();
    let node = Killed(Process { home, log }.spawn(BINARY.as_ref()).unwrap());
    let url = Node::new(&format!("http://{api}")).unwrap();
    until("it follows", || {
        block_on(async { Ok(url.status().await?) }).is_ok_and(|it| it.height.0 > 0)
    });
    node
}

#[test]
fn a_node_whose_signer_makes_its_first_keys_while_it_runs_votes_at_their_activation() {
    let (sandbox, port) = (Sandbox::new(), free_ports(1).unwrap());
    let net = sandbox.network(&open(Why::NewMachine, quick(3)));
    let _signer = Signer::init(&sandbox, port);
    copy(&sandbox, "signer/node.json", "spare/signer.json");
    let _spare = start_spare(&sandbox, &net);
    for file in ["config.toml", "genesis.json", "signer.json"] {
        copy(&sandbox, &format!("spare/{file}"), &format!("desk/{file}"));
    }
    let replace = format!("key replace --home desk --out request.json --node {}", api(&net, 0));
    succeed(operating(&sandbox, &replace));
    activation(&sandbox, &net, &pass(&sandbox, 0..3, "--replace-keys request.json"));
    wait_blocks(&net, 0, 5);
}

#[test]
fn a_copied_home_that_the_next_committee_needs_takes_the_seat_by_its_acceptance() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&open(Why::NewMachine, of_version_5(3, 20)));
    sandbox.ok("key replace --home net/node2 --out request.json");
    copy(&sandbox, "net/node2/keys/ed25519.1.key", "spare/keys/ed25519.1.key");
    fs::remove_file(sandbox.path("net/node2/keys/ed25519.1.key")).unwrap();
    let _spare = start_spare(&sandbox, &net);
    let id = pass(&sandbox, 0..3, "--replace-keys request.json");
    activation(&sandbox, &net, &id);
    wait_blocks(&net, 0, 5);
}

#[test]
fn a_key_that_a_pending_replacement_would_erase_is_neither_registered_nor_counted() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(4));
    sandbox.ok(&format!("key register {} --scheme ml-dsa-65", homes(0..4)));
    sandbox.ok("key replace --home net/node3 --out request.json");
    pass(&sandbox, 0..3, "--replace-keys request.json --at 100000");
    for step in ["register", "rotate"] {
        let said =
            sandbox.fails("refused", &format!("key {step} --home net/node3 --scheme ml-dsa-65"));
        assert!(said.contains("replaces"), "{said}");
    }
    let check = format!("schedule check --suite hybrid --node {}", api(&net, 0));
    let said = String::from_utf8(sandbox.keyturn(&check).output().unwrap().stdout).unwrap();
    assert!(said.contains("replaces its keys"), "{said}");
}

#[test]
fn a_new_key_does_not_get_the_name_of_a_lost_one() {
    let sandbox = Sandbox::new();
    let _net = sandbox.network(&quick(4));
    sandbox.ok("key register --home net/node3 --scheme ml-dsa-65");
    for (lost, step) in
        [("ml-dsa-65", "register --scheme ml-dsa-65"), ("ed25519", "replace --out r")]
    {
        let file = sandbox.path(&format!("net/node3/keys/{lost}.0.key"));
        fs::remove_file(&file).unwrap();
        sandbox.ok(&format!("key {step} --home net/node3"));
        assert!(!file.exists(), "its backup would replace the new key");
    }
}

#[test]
fn a_new_key_does_not_get_the_name_of_a_lost_one_that_the_chain_has_dropped() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(4));
    sandbox.ok("key register --home net/node0 net/node1 net/node2 --scheme ml-dsa-65");
    pass(&sandbox, 0..3, "--suite hybrid --min-ready 0.7 --late-key-epochs 0");
    until("the chain lists no key of validator 3", || {
        get(&net, 3, "/v1/schedule")["validators"][3]["keys"] == serde_json::json!([])
    });
    let file = sandbox.path("net/node3/keys/ed25519.0.key");
    fs::remove_file(&file).unwrap();
    sandbox.ok("key replace --home net/node3 --out r");
    assert!(!file.exists(), "its backup would replace the new key");
}

#[test]
fn a_replacement_is_not_put_under_a_passphrase_that_the_other_keys_lack() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    let sealed = |line| sandbox.keyturn(line).env("KEYTURN_PASSPHRASE", "stray").output().unwrap();
    let replace = "key replace --home net/node0 --out r";
    let said = String::from_utf8(sealed(replace).stdout).unwrap();
    assert!(said.contains("not under it"), "{said}");
    assert_eq!(net.home(0).keys().unwrap().paths().unwrap().len(), 1);
    assert!(sealed("key rotate --home net/node0 --scheme ed25519").status.success());
    assert!(!sealed(replace).status.success(), "one sealed key stood for all");
    assert!(sealed("key encrypt net/node0").status.success() && sealed(replace).status.success());
    for path in net.home(0).keys().unwrap().paths().unwrap() {
        fs::write(path, "damaged").unwrap();
    }
    let said = String::from_utf8(sealed(replace).stdout).unwrap();
    assert!(said.contains("cannot be read") && !said.contains("Unset"), "{said}");
}

#[test]
fn a_node_that_has_stopped_beside_a_thief_reports_ready_for_its_new_keys() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(4));
    copy(&sandbox, "net/node2/keys/ed25519.0.key", "spare/keys/ed25519.0.key");
    net.process(2).signal(Signal::STOP).unwrap();
    let _thief = start_spare(&sandbox, &net);
    until("the thief votes", || {
        fs::read_to_string(sandbox.path("spare.log")).unwrap().contains("INFO voting")
    });
    net.process(2).signal(Signal::CONT).unwrap();
    until("the owner stops", || reason(&net, 2).is_some_and(|why| why.contains("stopped signing")));
    sandbox.ok("key replace --home net/node2 --out request.json");
    let id = pass(&sandbox, 0..2, "--replace-keys request.json --min-ready 0.9");
    let keys = confirming(&sandbox, "request.json");
    sandbox.ok(&format!("schedule approve --home net/node3 --proposal {id} {keys}"));
    activation(&sandbox, &net, &id);
}

#[test]
fn a_needed_new_seat_that_reaches_only_one_validator_postpones_the_change_until_it_reaches_more() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&open(Why::NewMachine, of_version_5(3, 20)));
    net.home(2).write_config(&Config { discover: false, ..net.home(2).config().unwrap() }).unwrap();
    let _spare = start_spare(&sandbox, &net);
    sandbox.ok(&format!("key replace --home spare --out request.json --node {}", api(&net, 0)));
    let id = pass(&sandbox, 0..3, "--replace-keys request.json");
    postponed_because(&net, "weight 2 of the new committee accepted");
    let log = || fs::read_to_string(sandbox.path("spare.log")).unwrap();
    until("it says why", || log().contains("add their addresses to `peers` lacking=[1]"));
    wait_blocks(&net, 0, 2 * net.genesis().unwrap().epoch_blocks);

    let spare = Home::new(sandbox.path("spare"));
    let peers = net.home(2).config().unwrap().peers;
    spare.write_config(&Config { peers, ..spare.config().unwrap() }).unwrap();
    activation(&sandbox, &net, &id);
    wait_blocks(&net, 0, 5);
}
