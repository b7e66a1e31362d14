//! The genesis ceremony, and making homes.

use std::fs;

use serde_json::{Value, json};

use crate::support::Sandbox;

const BUILD: &str = "genesis build --name net --accounts accounts.csv";

/// The descriptors `a.json`, `b.json` and `c.json`, and a list of one account.
fn founders() -> Sandbox {
    let sandbox = Sandbox::new();
    for name in ["a", "b", "c"] {
        sandbox.ok(&descriptor(name, &format!("--name net --out {name}.json")));
    }
    sandbox.ok("account new bank");
    fs::write(sandbox.path("accounts.csv"), "\u{feff}Account;Balance\r\nbank;500\r\n").unwrap();
    sandbox
}

fn descriptor(home: &str, options: &str) -> String {
    format!("genesis descriptor --home {home} --operator {home} --weight 1 {options}")
}

#[test]
fn every_builder_gets_the_same_hash() {
    let sandbox = founders();
    let hash = sandbox.ok(&format!("{BUILD} --out one.json a.json b.json c.json"))["hash"].take();
    assert_eq!(sandbox.ok(&format!("{BUILD} --out two.json c.json a.json b.json"))["hash"], hash);
    let verify = format!("genesis verify --hash {} --genesis", hash.as_str().unwrap());
    sandbox.ok(&format!("{verify} two.json --home c --accounts accounts.csv"));

    sandbox.fails("exists", &format!("{BUILD} --out one.json a.json b.json"));
    sandbox.ok(&format!("{BUILD} --out without-c.json a.json b.json"));
    assert!(
        sandbox.fails("bad_input", &format!("{verify} without-c.json")).contains("another genesis")
    );
    let left_out = sandbox.fails("bad_input", "genesis verify --genesis without-c.json --home c");
    assert!(left_out.contains("no founder's keys"));
    fs::write(sandbox.path("richer.csv"), "account,balance\nbank,501\n").unwrap();
    let richer = sandbox.fails("bad_input", &format!("{verify} one.json --accounts richer.csv"));
    assert!(richer.contains("not the list of accounts"));
    fs::write(sandbox.path("cut.csv"), "account,balance\nbank,50").unwrap();
    let cut = sandbox.fails("bad_input", &format!("{verify} one.json --accounts cut.csv"));
    assert!(cut.contains("cut short"), "{cut}");
}

#[test]
fn a_ceremony_starts_hybrid_and_a_test_network_classical() {
    let sandbox = founders();
    let built = sandbox.ok(&format!("{BUILD} --out g.json a.json b.json c.json"));
    assert_eq!(built["suite"], "ed25519+ml-dsa-65");
    sandbox.ok("localnet init --dir net --accounts 2");
    assert_eq!(sandbox.ok("genesis verify --genesis net/genesis.json")["suite"], "ed25519");
}

#[test]
fn a_bad_contribution_fails_at_the_build_and_is_named() {
    let sandbox = founders();
    let good: Value = serde_json::from_slice(&fs::read(sandbox.path("c.json")).unwrap()).unwrap();
    let neutral = json!([{"scheme": "ed25519", "key": format!("01{}", "00".repeat(31))}]);
    for (field, value) in [("weight", json!(9)), ("format", json!(2)), ("keys", neutral)] {
        let mut changed = good.clone();
        changed[field] = value;
        fs::write(sandbox.path(&format!("{field}.json")), changed.to_string()).unwrap();
    }
    sandbox.ok(&descriptor("c", "--name other --out elsewhere.json"));
    sandbox.ok(&descriptor("a", "--name net --out twin.json"));
    sandbox.ok(&descriptor("d", "--name net --suite classical --out classical.json"));
    for (file, cause) in [
        ("weight.json", "it was changed"),
        ("format.json", "format version 2 is unknown"),
        ("keys.json", "anyone can sign"),
        ("elsewhere.json", "another network"),
        ("twin.json", "the same key as a.json"),
        ("classical.json", "its suite is not that of a.json"),
        ("accounts.csv", "not a descriptor"),
    ] {
        let message =
            sandbox.fails("bad_input", &format!("{BUILD} --out g.json a.json b.json {file}"));
        assert!(message.starts_with(file) && message.contains(cause), "{message}");
    }
    assert!(!sandbox.path("g.json").exists());
}

#[test]
fn init_finds_the_validator_by_its_keys_and_never_overwrites_a_home() {
    let sandbox = founders();
    sandbox.ok(&format!("{BUILD} --out g.json a.json b.json"));
    let init = |home| format!("init --genesis g.json --accounts accounts.csv --home {home}");
    assert_eq!(sandbox.ok(&init("b"))["validator"], 1);
    assert_eq!(sandbox.ok(&init("follower"))["validator"], Value::Null);
    assert_eq!(sandbox.ok(&init("new-machine --validator 1"))["validator"], 1);
    assert!(!sandbox.path("new-machine/data/signing.record").exists());
    assert!(sandbox.fails("bad_input", &init("slip --validator 2")).contains("no founder"));
    assert!(sandbox.fails("bad_input", &init("c")).contains("no founder's"));
    sandbox.fails("exists", &init("b"));
    sandbox.fails("exists", &descriptor("b", "--name net --out b.json"));
}

#[test]
fn keys_that_were_made_under_a_passphrase_need_it() {
    let sandbox = founders();
    let sealed = |words: &str| {
        let output = sandbox.keyturn(words).env("KEYTURN_PASSPHRASE", "sesame").output().unwrap();
        assert!(output.status.success(), "{output:?}");
    };
    sealed(&descriptor("d", "--name net --out d.json"));
    sandbox.ok(&format!("{BUILD} --out g.json a.json d.json"));
    let init = "init --genesis g.json --home d";
    assert!(sandbox.fails("bad_input", init).contains("under a passphrase"));
    sealed(init);
}

#[test]
fn bash_completes_a_subcommand_s_options() {
    let script = r#"source <(keyturn completions bash)
        COMP_WORDS=(keyturn schedule propose --min) COMP_CWORD=3
        _keyturn keyturn --min propose; echo "${COMPREPLY[@]}""#;
    let sandbox = Sandbox::new();
    let output = sandbox.command("bash").args(["-c", script]).output().unwrap();
    assert_eq!(String::from_utf8_lossy(&output.stdout), "--min-ready\n");
}

#[test]
fn a_descriptor_that_is_repeated_after_a_failure_has_a_record_for_its_keys() {
    let (sandbox, line) = (Sandbox::new(), descriptor("a", "--name n --suite hybrid --out a.json"));
    let home = keyturn_node::Home::new(sandbox.path("a"));
    fs::create_dir(home.dir()).unwrap();
    fs::write(home.data_dir(), "in the way").unwrap();
    assert_ne!(sandbox.run(&line).0, 0);
    fs::remove_file(home.data_dir()).unwrap();
    sandbox.ok(&line);
    let keys = home.keys().unwrap().keyring().unwrap().0;
    let keys = Vec::from_iter(keys.iter().map(|key| key.public().fingerprint()));
    let label = keyturn_store::SigningRecord::find(&home.data_dir()).unwrap().label;
    assert_eq!(label.map(|it| it.fresh_keys), Some(keys));
}

#[test]
fn a_list_is_refused_if_the_genesis_would_fund_another_account_than_it_names() {
    let sandbox = founders();
    for (name, kind) in [("dated", "--dated"), ("asset", "--asset EUR")] {
        let mut new = sandbox.keyturn(&format!("account new {name} {kind}"));
        assert!(new.env_remove("KEYTURN_NETWORK").output().unwrap().status.success());
        fs::write(sandbox.path("accounts.csv"), format!("account,balance\n{name},5\n")).unwrap();
        let refusal = sandbox.fails("bad_input", &format!("{BUILD} --out genesis.json a.json"));
        assert!(refusal.contains(&format!("`{name}`")), "{refusal}");
    }
}

#[test]
fn a_genesis_shows_its_time_and_does_not_verify_if_that_is_still_to_come() {
    let sandbox = founders();
    let shown = sandbox.ok(&format!("{BUILD} --out genesis.json a.json"));
    let path = sandbox.path("genesis.json");
    let mut genesis: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    assert_eq!(shown["time"], genesis["time_ms"]);
    assert_eq!(shown["max_block_bytes"], genesis["max_block_bytes"]);
    genesis["time_ms"] = json!(genesis["time_ms"].as_u64().unwrap() + 86_400_000);
    fs::write(&path, genesis.to_string()).unwrap();
    assert!(sandbox.fails("bad_input", "genesis verify --genesis genesis.json").contains("ahead"));
}
