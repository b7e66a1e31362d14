//! The register of banks and the lock, where the guide does not go.

use std::fs;

use keyturn::localnet::{Init, Localnet};
use keyturn_api::{Encoded, RegisterRecord};
use keyturn_chain::Row;
use serde_json::{Value, json};

use crate::closure::{Why, open};
use crate::operators::{activation, pass};
use crate::relay::{Fault, Relay};
use crate::support::{Sandbox, at_version, quick};

/// `test:0` is its issuer, and the wallet `bank` has an account.
fn network(version: u16) -> (Sandbox, Localnet) {
    network_of(&at_version(version, quick(1)))
}

fn network_of(init: &Init) -> (Sandbox, Localnet) {
    let sandbox = Sandbox::new();
    let net = sandbox.network(init);
    activation(&sandbox, &net, &pass(&sandbox, 0..1, "--asset EUR --decimals 2 --issuer test:0"));
    sandbox.ok("account new bank");
    sandbox.ok("account open bank --from test:0 --amount 50");
    (sandbox, net)
}

fn id(sandbox: &Sandbox, account: &str) -> String {
    sandbox.ok(&format!("account show {account}"))["id"].as_str().unwrap().to_owned()
}

fn members(sandbox: &Sandbox) -> Value {
    sandbox.ok("member list")["members"].take()
}

#[test]
fn an_agent_moves_only_on_purpose_and_a_lying_node_can_hide_none() {
    let (sandbox, net) = network(7);
    let (bank, other) = (id(&sandbox, "bank"), id(&sandbox, "test:1"));
    sandbox.ok("member add bank --agent bnpafrpp --from test:0");
    assert_eq!(
        sandbox.run("member add bank --agent A:1 --from bank").1["reason"],
        "not_the_issuer"
    );
    sandbox.fails("usage", "member add bank --agent 021040078 --from test:0");
    assert_eq!(
        members(&sandbox),
        json!([{"agent": "BNPAFRPPXXX", "account": bank, "message_key": null}])
    );

    let moved = "member add test:1 --agent BNPAFRPPXXX --from test:0";
    assert!(sandbox.fails("refused", moved).contains(&bank));
    sandbox.ok("member remove BNPAFRPP --from test:0");
    assert_eq!(members(&sandbox), json!([]));
    sandbox.fails("refused", moved);
    sandbox.ok(&format!("{moved} --move"));
    sandbox.ok("member start --from test:0");
    let list = sandbox.ok("member list --asset EUR");
    assert_eq!((&list["started"], &list["members"][0]["account"]), (&json!(true), &json!(other)));
    assert_eq!(list["former"], json!([{"agent": "BNPAFRPPXXX", "account": bank}]));
    sandbox.fails("bad_input", "member list --asset USD");

    let hide = Fault::json(|record: &mut RegisterRecord| {
        let Encoded(proof) = &mut record.proof;
        proof.register.rows.retain(|row| !matches!(row, Row::Listing(it) if it.is_current));
        record.members.clear();
    });
    let api = &net.network.validators[0].api;
    let liar = Relay::new(api, "/register", hide);
    assert_ne!(sandbox.run(&format!("member list --node {} --timeout 3", liar.url)).0, 0);
    assert_eq!(
        sandbox.ok(&format!("member list --node {},{api}", liar.url))["members"],
        list["members"]
    );

    sandbox.ok("member forget --agent BNPAFRPP --from test:0");
    assert_eq!(sandbox.ok("member list")["former"], json!([]));
}

#[test]
fn an_import_sends_nothing_from_a_faulty_file_and_is_safe_to_run_again() {
    let (sandbox, _net) = network(7);
    let (bank, other) = (id(&sandbox, "bank"), id(&sandbox, "test:1"));
    let write = |last: &str| {
        let rows = String::from_iter((0..300).map(|it| format!("BANKDEFF{it:03},{bank},\n")));
        fs::write(
            sandbox.path("agents.csv"),
            format!("agent,account,clearing_system\n{rows}{last}\n"),
        )
        .unwrap();
    };
    let import = "member import agents.csv --from test:0";
    for (last, cause) in [
        (format!("021040078,{other},"), "needs a clearing_system"),
        (format!("21040078,{other},USABA"), "spreadsheet"),
        (format!("bankdeff000,{other},"), "another account"),
    ] {
        write(&last);
        assert!(sandbox.fails("bad_input", import).contains(cause), "{last}");
    }
    assert_eq!(members(&sandbox), json!([]));

    write(&format!("021040078,{},usaba", "ab".repeat(32)));
    let (status, report) = sandbox.run(import);
    let rejected = json!([{"agent": "USABA:021040078", "reason": "unknown_receiver"}]);
    assert_eq!((status, &report["added"], &report["rejected"]), (1, &json!(300), &rejected));
    write(&format!("021040078,{other},usaba"));
    let report = sandbox.ok(import);
    assert_eq!((&report["added"], &report["unchanged"]), (&json!(1), &json!(300)));
    write(&format!("021040078,{bank},usaba"));
    sandbox.fails("refused", import);
    assert_eq!(sandbox.ok(&format!("{import} --move"))["added"], 1);
    assert_eq!(members(&sandbox).as_array().unwrap().len(), 301);
}

#[test]
fn no_missing_or_outdated_file_takes_the_place_of_the_published_one_unless_that_is_lost() {
    let (sandbox, _net) = network(7);
    let (publish, file) = ("member key --from bank", sandbox.path("bank/member.secret"));
    let first = sandbox.ok(publish);
    sandbox.ok("member add bank --agent BNPAFRPP --from test:0");
    let key = || members(&sandbox)[0]["message_key"].clone();
    let (first_key, first_file) = (key(), fs::read(&file).unwrap());
    assert_eq!(
        (&first["published"], &sandbox.ok(publish)["published"]),
        (&json!(true), &json!(false))
    );

    assert_eq!(sandbox.ok(&format!("{publish} --rotate"))["fingerprint"], first["fingerprint"]);
    let second_key = key();
    assert!(first_key.is_string() && second_key != first_key);
    fs::write(&file, first_file).unwrap();
    for words in [publish, &format!("{publish} --rotate")] {
        assert!(sandbox.fails("missing_key", words).contains("lacks the published"));
    }
    fs::remove_file(&file).unwrap();
    sandbox.fails("missing_key", publish);
    assert!(!file.exists());
    sandbox.ok(&format!("{publish} --no-publish"));
    assert!(sandbox.fails("missing_key", publish).contains("has another"));
    assert_eq!(key(), second_key);

    assert_ne!(sandbox.ok(&format!("{publish} --lost"))["fingerprint"], first["fingerprint"]);
    assert_ne!(key(), second_key);
    assert_eq!(sandbox.ok("member key --from test:1")["published"], true);
    sandbox.fails("bad_input", "member key --from test:1 --rotate");
}

#[test]
fn a_lock_stops_a_thief_who_has_changed_the_keys_and_the_owner_gets_a_new_message_key() {
    let (sandbox, net) = network_of(&open(Why::MissingKeys, quick(1)));
    sandbox.ok("member add bank --agent BNPAFRPP --from test:0");
    let stolen_key = sandbox.ok("member key --from bank")["message_key"].take();
    sandbox.snapshot("bank", "thief");
    sandbox.ok("account rekey thief --suite lattice --without-backup");
    sandbox.fails("refused", "account replace bank");

    sandbox.ok("account lock bank --from test:0 --draft lock.json");
    sandbox.ok("payment sign lock.json --from test:0 --out lock.signed");
    sandbox.ok("payment submit lock.signed");
    let shown = sandbox.ok("account show bank");
    assert!(["locked", "frozen", "frozen_proved"].iter().all(|it| shown[it] == true), "{shown}");
    assert!(
        sandbox
            .fails("frozen", "transfer --from thief --to test:1 --amount 5 --reference a")
            .contains("locked")
    );
    assert_eq!(members(&sandbox)[0]["message_key"], Value::Null);

    let row = sandbox.ok("account replace bank");
    let row = ["holder", "old_keys", "new_keys"].map(|it| row[it].as_str().unwrap()).join(",");
    fs::write(sandbox.path("grants.csv"), format!("holder,old_keys,new_keys\n{row}\n")).unwrap();
    let grant = "--home net/node0 --grant-keys grants.csv";
    let id = sandbox.ok(&format!("schedule propose {grant}"))["proposal"].take();
    let id = id.as_str().unwrap();
    sandbox.ok(&format!("schedule approve {grant} --proposal {id}"));
    activation(&sandbox, &net, id);
    sandbox.ok("account claim bank --grant-keys grants.csv");
    assert_ne!(sandbox.ok("member key --from bank")["message_key"], stolen_key);
    sandbox.ok("transfer --from bank --to test:1 --amount 50 --reference b");
}

#[test]
fn version_6_has_no_register_and_a_raise_brings_it() {
    let (sandbox, net) = network(6);
    assert!(sandbox.fails("refused", "member key --from bank").contains("--no-publish"));
    assert!(!sandbox.path("bank/member.secret").exists());
    for words in ["member list", "member start --from test:0", "account lock bank --from test:0"] {
        let (status, report) = sandbox.run(words);
        assert!(status != 0 && report.to_string().contains("protocol version 7"), "{report}");
    }
    let secret = sandbox.ok("member key --from bank --no-publish")["fingerprint"].take();
    let fence = || fs::read(net.home(0).data_dir().join("sealed/999999999999.sealed")).unwrap()[12];
    assert_eq!(fence(), 3);

    activation(&sandbox, &net, &pass(&sandbox, 0..1, "--protocol-version 7"));
    assert_eq!(sandbox.ok("member key --from bank")["fingerprint"], secret);
    assert_eq!(fence(), 4);
    sandbox.ok("account lock bank --from test:0");
    sandbox.ok("account unlock bank --from test:0");
    sandbox.ok("transfer --from bank --to test:1 --amount 1 --reference b");
    let api = &net.network.validators[0].api;
    sandbox.ok(&format!("audit --depth transfers --genesis net/genesis.json --node {api}"));
}
