//! `keyturn key`.

use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;

use keyturn::localnet::{Init, Localnet};
use keyturn_chain::AccountId;
use keyturn_crypto::{Keys, PublicKey, Scheme};
use serde_json::{Value, json};

use crate::operators::{api, get};
use crate::support::{Sandbox, quick, until};

fn states(sandbox: &Sandbox) -> Vec<Value> {
    let listed = sandbox.ok("key list --home net/node0");
    listed["keys"].as_array().unwrap().iter().map(|key| key["state"].clone()).collect()
}

#[test]
fn a_key_is_erased_only_once_the_chain_has_no_use_for_it() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    let retire = |options| format!("key retire --home net/node0 --scheme {options}");
    sandbox.ok("key register --home net/node0 --scheme ml-dsa-65");
    let again = sandbox.ok("key register --home net/node0 --scheme ml-dsa-65");
    assert_eq!(again["keys"][0]["changed"], false);
    for options in ["ed25519", "ed25519 --number 0", "ml-dsa-65"] {
        assert!(sandbox.fails("refused", &retire(options)).contains("is still needed"));
    }

    sandbox.ok("key rotate --home net/node0 --scheme ed25519 --wait");
    sandbox.ok("key replace --home net/node0 --out request.json");
    assert_eq!(states(&sandbox), ["unused", "active", "unused", "registered"]);
    sandbox.ok(&retire("ed25519"));
    assert_eq!(states(&sandbox), ["active", "unused", "registered"], "the request's key stays");
    let refusal = sandbox.fails("refused", &retire("ed25519 --number 2"));
    assert!(refusal.contains("has been in no committee"), "{refusal}");

    net.stop(&[0]).unwrap();
    assert_eq!(states(&sandbox), ["unknown"; 3]);
    sandbox.fails("timeout", &retire("ed25519 --timeout 0.5"));
    assert!(sandbox.path("net/node0/keys/ed25519.1.key").exists());
}

#[test]
fn no_home_is_passed_over_and_no_other_network_calls_a_key_unused() {
    let (sandbox, elsewhere) = (Sandbox::new(), Sandbox::new());
    let (_net, other) = (sandbox.network(&quick(1)), elsewhere.network(&quick(1)));
    let listed = sandbox.ok(&format!("key list --home net/node0 --node {}", api(&other, 0)));
    assert_eq!(listed["keys"][0]["state"], "unknown");

    let both = format!("--home net/node0 --home {}", other.home(0).dir().display());
    let registered = sandbox.ok(&format!("key register {both} --scheme ml-dsa-65"));
    assert_eq!(registered["keys"].as_array().unwrap().len(), 2);

    fs::create_dir(sandbox.path("copy")).unwrap();
    for file in ["config.toml", "genesis.json"] {
        fs::copy(sandbox.path("net/node0").join(file), sandbox.path("copy").join(file)).unwrap();
    }
    let retire = "key retire --home net/node0 --home copy --scheme ed25519";
    assert!(sandbox.fails("usage", retire).contains("both of validator 0"));
}

#[test]
fn a_refused_rotation_keeps_its_key_since_the_signed_message_has_left() {
    let sandbox = Sandbox::new();
    sandbox.network(&Init { epoch_blocks: Some(100_000), ..quick(1) });
    let rotate = "key rotate --home net/node0 --scheme ed25519";
    sandbox.ok(rotate);
    assert!(sandbox.fails("refused", rotate).contains("once an epoch"));
    assert_eq!(states(&sandbox), ["active", "registered", "unused"]);
}

#[test]
fn the_wait_for_a_rotation_names_a_way_to_take_it_up_again_that_makes_no_key() {
    let sandbox = Sandbox::new();
    sandbox.network(&quick(1));
    let options = "--home net/node0 --scheme ed25519";
    let waited = sandbox.keyturn(&format!("key rotate {options} --wait")).output().unwrap();
    assert!(String::from_utf8_lossy(&waited.stderr).contains("key register --wait"), "{waited:?}");
    sandbox.ok(&format!("key rotate {options}"));
    sandbox.ok(&format!("key register {options} --wait"));
    assert_eq!(states(&sandbox), ["unused", "unused", "active"]);
}

#[test]
fn a_scheme_that_is_added_back_gets_a_new_key() {
    let sandbox = Sandbox::new();
    sandbox.network(&quick(1));
    for suite in ["hybrid", "lattice", "hybrid"] {
        sandbox.ok(&format!("localnet migrate --dir net --suite {suite}"));
    }
    assert_eq!(states(&sandbox), ["unused", "active", "active"]);
}

#[test]
fn a_home_signs_nothing_for_another_network_or_without_its_key() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    Localnet::init(&sandbox.path("other"), &quick(1)).unwrap();
    let register = format!("key register --scheme ml-dsa-65 --node {}", api(&net, 0));
    let message = sandbox.fails("bad_input", &format!("{register} --home other/node0"));
    assert!(message.contains("runs another genesis"), "{message}");

    until("a block commits", || get(&net, 0, "/v1/status")["height"].as_u64() > Some(0));
    fs::remove_file(sandbox.path("net/node0/keys/ed25519.0.key")).unwrap();
    let message = sandbox.fails("missing_key", &format!("{register} --home net/node0"));
    assert!(message.contains("lacks its scheduled ed25519 key"), "{message}");
    assert_eq!(fs::read_dir(sandbox.path("net/node0/keys")).unwrap().count(), 0);
}

#[test]
fn an_unusable_passphrase_is_refused_and_no_key_is_written_in_the_clear() {
    let sandbox = Sandbox::new();
    std::fs::write(sandbox.path("blank"), "\nsecret\n").unwrap();
    for (variable, value, cause) in [
        ("KEYTURN_PASSPHRASE_FILE", b"blank".as_slice(), "first line"),
        ("KEYTURN_PASSPHRASE", b"caf\xe9", "not UTF-8"),
        ("KEYTURN_PASSPHRASE", b"", "is empty"),
    ] {
        let value = OsStr::from_bytes(value);
        let output = sandbox.keyturn("account new wallet").env(variable, value).output().unwrap();
        assert!(String::from_utf8(output.stdout).unwrap().contains(cause), "{variable}");
        assert!(!output.status.success() && !sandbox.path("wallet").exists());
    }
}

#[test]
fn no_money_is_sent_to_a_blank_key() {
    let sandbox = Sandbox::new();
    sandbox.network(&quick(1));
    let keys = Keys::from(PublicKey { scheme: Scheme::ML_DSA_65, bytes: vec![0; 1952] });
    let file =
        json!({"kind": "keyturn-account", "format": 1, "id": AccountId::of(&keys), "keys": keys});
    fs::write(sandbox.path("blank.json"), file.to_string()).unwrap();
    for words in ["account open blank.json", "transfer --to blank.json"] {
        let message = sandbox.fails("bad_input", &format!("{words} --from test:0 --amount 5"));
        assert!(message.contains("anyone can sign"), "{message}");
    }
}

#[test]
fn a_late_key_that_the_pending_proposal_erases_is_no_success() {
    use crate::operators::{activation, homes, pass};

    let sandbox = Sandbox::new();
    let net = sandbox.network(&Init { epoch_blocks: Some(60), ..quick(4) });
    sandbox.ok(&format!("key register {} --scheme ml-dsa-65", homes(0..3)));
    activation(&sandbox, &net, &pass(&sandbox, 0..3, "--suite hybrid --min-ready 0.7"));
    let drop = pass(&sandbox, 0..3, "--suite lattice --min-ready 0.7");
    until("it locks in", || {
        let view = get(&net, 0, "/v1/schedule");
        view["pending"]["state"] == "locked" || view["suite"] == "ml-dsa-65"
    });
    let late = format!("key register --home net/node3 --scheme ml-dsa-65 --node {}", api(&net, 0));
    let (status, said) = sandbox.run(&late);
    activation(&sandbox, &net, &drop);
    assert_eq!(get(&net, 0, "/v1/schedule")["validators"][3]["keys"], json!([]));
    assert_eq!(status, 1, "{said}");
}

#[test]
fn a_key_that_is_lost_after_the_cut_off_is_registered_anew() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&Init { epoch_blocks: Some(300), ..quick(1) });
    sandbox.ok("key rotate --home net/node0 --scheme ed25519");
    until("the cut-off", || !get(&net, 0, "/v1/schedule")["candidate"].is_null());
    fs::remove_file(sandbox.path("net/node0/keys/ed25519.1.key")).unwrap();
    sandbox.ok("key register --home net/node0 --scheme ed25519");
}
