//! The chain picks the keys of a closed network's passes and links, however many others lie beside them.

use std::fs;
use std::time::Duration;

use keyturn::localnet::{Init, Localnet};
use keyturn_client::Node;
use keyturn_crypto::{Scheme, SecretKey};
use keyturn_files::{KeyDir, PASSPHRASE_FILE_VARIABLE};
use keyturn_node::{Config, Home};

use crate::closure::closed;
use crate::history::{new_home, start_home, stop_home};
use crate::operators::{activation, api, get, homes, pass};
use crate::support::{Sandbox, height, quick, status, until, wait_blocks};

/// More keys than a pass or a link has room for, as refused rotations or prepared rekeys leave them.
fn add_stray_keys(sandbox: &Sandbox, owner: &str, schemes: &[Scheme]) {
    let keys = KeyDir::new(sandbox.path(owner).join("keys"), None);
    for scheme in schemes.iter().flat_map(|it| [*it; 30]) {
        keys.add(SecretKey::generate(scheme)).unwrap();
    }
}

fn enact(sandbox: &Sandbox, net: &Localnet, options: &str) {
    let proposed = sandbox.ok(&format!("schedule propose --home net/node0 {options}"));
    activation(sandbox, net, proposed["proposal"].as_str().unwrap());
}

fn new_follower(sandbox: &Sandbox, net: &Localnet, name: &str, reader: Option<&str>) {
    new_home(sandbox, name, &[net.network.validators[0].p2p.clone()], "");
    let home = Home::new(sandbox.path(name));
    let reader = reader.map(|it| sandbox.path(it));
    home.write_config(&Config { reader, ..home.config().unwrap() }).unwrap();
}

/// A node that is shut out still follows empty blocks.
#[track_caller]
fn gets_a_payment(sandbox: &Sandbox, node: &Node) {
    let paid = sandbox.ok("transfer --from test:0 --to test:1 --amount 1")["height"].as_u64();
    until("it has the payment", || status(node).map(|it| it.height.0) >= paid);
}

#[test]
fn a_wallet_with_more_keys_than_a_pass_holds_pays_and_writes_a_pass() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&closed(quick(1)));
    sandbox.ok("account new bank --suite hybrid");
    sandbox.ok("account open bank --from test:0 --amount 1000");
    add_stray_keys(&sandbox, "bank", &[Scheme::ED25519, Scheme::ML_DSA_65]);
    sandbox.ok("transfer --from bank --to test:1 --amount 1 --reference first");
    sandbox.ok(&format!("pass new --as bank --node {} --out bank.pass", api(&net, 0)));
    assert_eq!(sandbox.ok("account show bank/account.json --as bank.pass")["balance"], "999");
}

#[test]
fn a_pass_in_a_file_ends_with_a_rekey_that_was_prepared_before_it() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&closed(quick(1)));
    sandbox.ok("account new bank");
    sandbox.ok("account open bank --from test:0 --amount 1000");
    let prepared = sandbox.ok("account rekey bank --suite lattice --prepare");
    sandbox.ok(&format!("pass new --as bank --node {} --out bank.pass", api(&net, 0)));
    let read = "account show bank/account.json --as bank.pass";
    sandbox.ok(read);
    sandbox.ok(&format!("account rekey bank --keys {}", prepared["keys"].as_str().unwrap()));
    sandbox.fails("not_permitted", read);
}

#[test]
fn only_the_accounts_present_keys_sign_a_pass_whatever_a_copy_of_the_wallet_notes() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&closed(quick(1)));
    sandbox.ok("account new bank --suite lattice");
    sandbox.ok("account open bank --from test:0 --amount 1000");
    let prepared = sandbox.ok("account rekey bank --suite lattice --prepare");
    let (note, aside) = (sandbox.path("bank/prepared"), sandbox.path("note"));
    let new_pass = |node: &str, out| format!("pass new --as bank --node {node} --out {out}");
    let read = |pass| format!("account show bank/account.json --as {pass}");

    // A gateway's copy has the new keys, and no note.
    std::fs::rename(&note, &aside).unwrap();
    sandbox.ok(&new_pass(api(&net, 0), "before"));
    sandbox.ok(&read("before"));
    std::fs::copy(&aside, &note).unwrap();
    sandbox.ok(&format!("account rekey bank --keys {}", prepared["keys"].as_str().unwrap()));
    sandbox.fails("not_permitted", &read("before"));

    // A backup keeps the note for ever.
    std::fs::copy(&aside, &note).unwrap();
    sandbox.ok(&new_pass(api(&net, 0), "after"));
    sandbox.ok(&read("after"));

    sandbox.ok("localnet down --dir net");
    sandbox.fails("refused", &new_pass(api(&net, 0), "offline"));
    std::fs::remove_file(&note).unwrap();
    sandbox.ok(&new_pass(api(&net, 0), "offline"));
}

#[test]
#[should_panic(expected = "the pass outlives the rekey")]
fn known_limit_a_pass_from_a_gateways_copy_that_reaches_no_node_ends_with_the_rekey() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&closed(quick(1)));
    sandbox.ok("account new bank --suite lattice");
    sandbox.ok("account open bank --from test:0 --amount 1000");
    let prepared = sandbox.ok("account rekey bank --suite lattice --prepare");
    crate::wallets::shell(&sandbox, "cp -a bank copy; rm copy/prepared");
    sandbox.ok("localnet down --dir net");
    sandbox.ok(&format!("pass new --as copy --node {} --out pass", api(&net, 0)));
    sandbox.ok("localnet up --dir net");
    sandbox.ok(&format!("account rekey bank --keys {}", prepared["keys"].as_str().unwrap()));
    let (status, _) = sandbox.run("account show bank/account.json --as pass");
    assert_ne!(status, 0, "the pass outlives the rekey");
}

#[test]
fn a_validator_with_more_keys_than_a_link_holds_reads_and_certifies() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&closed(quick(1)));
    sandbox.ok("localnet migrate --dir net --suite hybrid");
    add_stray_keys(&sandbox, "net/node0", &[Scheme::ED25519, Scheme::ML_DSA_65]);
    sandbox.ok("account show test:1 --as net/node0");
    new_follower(&sandbox, &net, "follower", None);
    sandbox.ok("key certify follower --home net/node0");
    gets_a_payment(&sandbox, &start_home(&sandbox, &net, "follower").1);
}

#[test]
fn what_a_rotation_has_ended_stays_ended_when_that_scheme_is_dropped() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&closed(quick(1)));
    new_follower(&sandbox, &net, "follower", None);
    sandbox.ok("key register --home net/node0 --scheme ml-dsa-65");
    sandbox.ok("key certify follower --home net/node0");
    sandbox.ok(&format!("pass new --as net/node0 --node {} --out lent", api(&net, 0)));
    enact(&sandbox, &net, "--suite hybrid");
    let (_, follower) = start_home(&sandbox, &net, "follower");
    gets_a_payment(&sandbox, &follower);
    sandbox.ok("account show test:1 --as lent");

    sandbox.ok("key rotate --home net/node0 --scheme ed25519 --wait");
    enact(&sandbox, &net, "--suite lattice");
    sandbox.fails("not_permitted", "account show test:1 --as lent");
    let paid = sandbox.ok("transfer --from test:0 --to test:1 --amount 1")["height"].as_u64();
    until("it has later headers", || {
        status(&follower).map(|it| it.headers.0) > paid.map(|it| it + 20)
    });
    assert!(Some(status(&follower).unwrap().height.0) < paid);
}

#[test]
fn a_node_with_a_passphrase_keeps_no_link_key_in_the_clear() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&closed(quick(1)));
    new_follower(&sandbox, &net, "follower", Some("net/reader"));
    let (home, node) = start_home(&sandbox, &net, "follower");
    gets_a_payment(&sandbox, &node);
    let keys_in = |dir| KeyDir::new(sandbox.path(dir), None).paths().unwrap();
    until("it has a key in the clear", || !keys_in("follower/link").is_empty());
    stop_home(home);
    fs::write(sandbox.path("passphrase"), "open sesame\n").unwrap();
    let mut start = sandbox.keyturn("node --home follower");
    let _node = Running(start.env(PASSPHRASE_FILE_VARIABLE, "passphrase").spawn().unwrap());
    gets_a_payment(&sandbox, &node);
    until("that is erased", || keys_in("follower/link").is_empty());
    let sealed = keys_in("follower/link/sealed");
    assert!(KeyDir::new(sandbox.path("follower"), None).read(&sealed[0]).is_err());
}

struct Running(std::process::Child);

impl Drop for Running {
    fn drop(&mut self) {
        drop((self.0.kill(), self.0.wait()));
    }
}

#[test]
fn an_approver_can_confirm_a_readers_fingerprint() {
    let sandbox = Sandbox::new();
    let _net = sandbox.network(&closed(quick(2)));
    let [keys, others] =
        ["regulator", "impostor"].map(|it| sandbox.ok(&format!("reader new {it}")));
    let id = sandbox.ok("schedule propose --home net/node0 --add-reader regulator");
    let approve = |keys: &serde_json::Value| {
        let (id, keys) = (id["proposal"].as_str().unwrap(), keys["keys"].as_str().unwrap());
        format!("schedule approve --home net/node1 --proposal {id} --keys {keys}")
    };
    sandbox.fails("bad_input", &approve(&others));
    sandbox.ok(&approve(&keys));
}

#[test]
fn an_applicant_reads_only_while_a_quorum_approves_it() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&closed(quick(4)));
    let join =
        "join --home elm --operator elm --weight 1 --genesis net/genesis.json --out elm.json";
    sandbox.ok(&format!("{join} --node {}", api(&net, 0)));
    let id = pass(&sandbox, 0..3, "--add elm.json");
    let read = format!("account show test:1 --as elm --node {}", api(&net, 2));
    sandbox.ok(&read);
    sandbox.ok(&format!("schedule cancel {} --proposal {id}", homes(1..3)));
    until("it is refused", || sandbox.run(&read).1["error"]["code"] == "not_permitted");
    assert_eq!(get(&net, 0, "/v1/schedule")["pending"]["proposal"], id);
}

#[test]
fn a_pass_in_a_file_goes_only_to_the_nodes_that_it_names() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&closed(quick(2)));
    sandbox.ok(&format!("pass new --as test:1 --node {} --out pass", api(&net, 0)));
    sandbox.ok(&format!("pass token --as pass --node {}", api(&net, 0)));
    let why =
        sandbox.fails("not_permitted", &format!("pass token --as pass --node {}", api(&net, 1)));
    assert!(why.contains("was not sent"), "{why}");
}

#[test]
fn followers_get_link_keys_of_a_scheme_that_is_not_retired() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&closed(quick(1)));
    new_follower(&sandbox, &net, "reading", Some("net/reader"));
    new_follower(&sandbox, &net, "certified", None);
    let (_, reading) = start_home(&sandbox, &net, "reading");
    gets_a_payment(&sandbox, &reading);
    sandbox.ok("key certify certified");

    enact(&sandbox, &net, "--retire ml-dsa-65");
    gets_a_payment(&sandbox, &reading);
    for what in ["certified/link/certificate.json", "certified --scheme ml-dsa-65"] {
        let why = sandbox.fails("refused", &format!("key certify {what} --home net/node0"));
        assert!(why.contains("--scheme ml-dsa-87"), "{why}");
    }
    sandbox.ok("key certify certified --home net/node0");
    gets_a_payment(&sandbox, &start_home(&sandbox, &net, "certified").1);
}

#[test]
fn no_reader_is_proposed_whose_keys_are_frozen() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&closed(quick(1)));
    enact(&sandbox, &net, "--retire ml-dsa-65");
    enact(&sandbox, &net, "--scheme-accounts ml-dsa-65=frozen");
    sandbox.ok("reader new frozen --suite lattice");
    let why = sandbox.fails("refused", "schedule propose --home net/node0 --add-reader frozen");
    assert!(why.contains("--suite"), "{why}");
    sandbox.ok("reader new sound --suite ml-dsa-87");
    enact(&sandbox, &net, "--add-reader sound");
    sandbox.ok("account show test:1 --as sound");
}

#[test]
fn a_follower_replaces_a_damaged_warrant() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&closed(quick(1)));
    new_follower(&sandbox, &net, "follower", Some("net/reader"));
    let (home, node) = start_home(&sandbox, &net, "follower");
    let file = sandbox.path("follower/link/own.json");
    until("it has link keys", || file.exists());
    gets_a_payment(&sandbox, &node);
    stop_home(home);
    let mut text = fs::read(&file).unwrap();
    let at = text.iter().rposition(|it| *it == b'"').unwrap() - 1000;
    text[at] = if text[at] == b'0' { b'1' } else { b'0' };
    fs::write(&file, text).unwrap();
    gets_a_payment(&sandbox, &start_home(&sandbox, &net, "follower").1);
}

/// Validator 3 comes back with the header of a handover, whose block only link keys can get it.
#[test]
fn the_chain_goes_on_if_a_validator_missed_the_block_that_retired_its_link_keys_and_its_own() {
    let sandbox = Sandbox::new();
    let net = sandbox.voting_network(&Init { block_ms: Some(400), ..closed(quick(4)) });
    let reach = |index, goal| {
        until("it comes near", || height(&net, index) + 1 >= goal);
        for _ in (0..2000).take_while(|_| height(&net, index) < goal) {
            std::thread::sleep(Duration::from_millis(5));
        }
    };
    let first = (height(&net, 0) / 10 + 5) * 10;
    let id = pass(&sandbox, 0..4, &format!("--retire ml-dsa-65 --min-ready 0.67 --at {first}"));
    reach(3, first - 10);
    sandbox.ok(&format!("key rotate {} --scheme ed25519", homes(3..4)));
    add_stray_keys(&sandbox, "net/node3", &[Scheme::ED25519]);
    reach(3, first - 2);
    net.kill(&[3]).unwrap();
    reach(1, first - 1);
    net.kill(&[0]).unwrap();
    net.start(&[3]).unwrap();
    wait_blocks(&net, 1, 5);
    sandbox.ok(&format!("schedule wait --node {} --proposal {id}", api(&net, 1)));
}
