//! Keys that were not made beside the signing record that is to speak for them.

use std::fs;

use keyturn::localnet::Localnet;
use keyturn_store::KnownKeys;

use crate::history::{new_home, start_home, status, stop_home};
use crate::support::{Sandbox, quick, reason, start_until_voting, until, wait_blocks};

/// The home `new` has made keys for validator 3, whose node still votes with its old ones.
fn with_new_keys(sandbox: &Sandbox) -> Localnet {
    let net = sandbox.network(&quick(4));
    let peers = Vec::from_iter(net.network.validators[..3].iter().map(|it| it.p2p.clone()));
    new_home(sandbox, "new", &peers, "");
    let path = sandbox.path("new/config.toml");
    fs::write(&path, format!("validator = 3\n{}", fs::read_to_string(&path).unwrap())).unwrap();
    let node = &net.network.validators[0].api;
    sandbox.ok(&format!("key replace --home new --node {node} --out keys.json"));
    let list = KnownKeys::beside(&net.home(3).data_dir());
    until("it has listed its own keys", || !list.read().unwrap().is_empty());
    net
}

fn import_into_the_old_home(sandbox: &Sandbox) {
    let files = fs::read_dir(sandbox.path("new/keys")).unwrap();
    let mut names = files.map(|file| file.unwrap().file_name().into_string().unwrap());
    let key = names.find(|name| name.ends_with(".key")).unwrap();
    sandbox.ok(&format!("key import --home net/node3 new/keys/{key}"));
}

fn replace_keys(sandbox: &Sandbox, net: &Localnet) {
    let proposed =
        sandbox.ok("schedule propose --home net/node0 --replace-keys keys.json --min-ready 1");
    let proposal = proposed["proposal"].as_str().unwrap();
    for home in ["net/node1", "net/node2"] {
        sandbox.ok(&format!("schedule approve --home {home} --proposal {proposal}"));
    }
    let node = &net.network.validators[0].api;
    sandbox.ok(&format!("schedule wait --node {node} --proposal {proposal} --timeout 150"));
}

#[test]
fn a_record_does_not_vouch_for_an_imported_key_that_another_machine_reported_ready() {
    let sandbox = Sandbox::new();
    let net = with_new_keys(&sandbox);
    // As at an upgrade, it begins its list with both keys at hand.
    net.stop(&[3]).unwrap();
    import_into_the_old_home(&sandbox);
    fs::remove_file(KnownKeys::beside(&net.home(3).data_dir()).0).unwrap();
    start_until_voting(&net);
    wait_blocks(&net, 3, 30);
    net.kill(&[3]).unwrap();
    let (home, new) = start_home(&sandbox, &net, "new");
    replace_keys(&sandbox, &net);
    until("it votes", || status(&new).is_some_and(|status| status.voting));
    stop_home(home);
    // Until no peer could show one of its votes.
    wait_blocks(&net, 0, 8);
    net.kill(&[2]).unwrap();
    net.start(&[3]).unwrap();
    let mut why = None;
    until("it votes or is held back", || {
        why = reason(&net, 3);
        why.as_ref().is_none_or(|why| why.starts_with("held back"))
    });
    assert!(why.is_some(), "it votes");
}

#[test]
fn a_node_that_has_lost_its_keys_takes_the_seat_with_imported_ones() {
    let sandbox = Sandbox::new();
    let net = with_new_keys(&sandbox);
    net.kill(&[3]).unwrap();
    fs::remove_dir_all(sandbox.path("net/node3/keys")).unwrap();
    import_into_the_old_home(&sandbox);
    // Earlier releases kept no list.
    fs::remove_file(KnownKeys::beside(&net.home(3).data_dir()).0).unwrap();
    net.start(&[3]).unwrap();
    replace_keys(&sandbox, &net);
    until("it votes", || reason(&net, 3).is_none());
    net.kill(&[2]).unwrap();
    wait_blocks(&net, 3, 5);
}

#[test]
fn a_node_lists_a_key_that_its_validator_has_registered_though_no_report_is_due() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    let list = KnownKeys::beside(&net.home(0).data_dir());
    until("it has listed its own key", || !list.read().unwrap().is_empty());
    let before = fs::read(&list.0).unwrap();
    sandbox.ok("key register --home net/node0 --scheme ml-dsa-65");
    let registered = list.read().unwrap().pop().unwrap();
    net.down().unwrap();
    fs::write(&list.0, before).unwrap();
    assert!(!list.read().unwrap().contains(&registered));
    start_until_voting(&net);
    until("it lists that too", || list.read().unwrap().contains(&registered));
}
