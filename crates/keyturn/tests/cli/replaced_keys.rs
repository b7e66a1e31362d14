//! Keys that a rekey has replaced get no new power.

use std::io::{BufRead, BufReader, Write};
use std::process::Stdio;

use keyturn::localnet::Init;
use keyturn_api::ErrorCode;

use crate::closure::{Why, open};
use crate::operators::api;
use crate::relay::{Fault, Relay};
use crate::support::{Sandbox, quick};

#[test]
fn no_account_is_given_the_keys_that_a_holder_has_replaced() {
    let sandbox = Sandbox::new();
    sandbox.network(&open(Why::AnyoneReads, quick(1)));
    for wallet in ["ann", "bob", "shop"] {
        sandbox.ok(&format!("account new {wallet} --suite classical"));
    }
    for wallet in ["ann", "shop"] {
        sandbox.ok(&format!("account open {wallet} --from test:0 --amount 10"));
    }
    std::fs::copy(sandbox.path("ann/account.json"), sandbox.path("ann.json")).unwrap();
    sandbox.ok("account rekey ann --without-backup --suite lattice");
    let joint = "account new joint --threshold 2 --holder bob";
    for holder in ["ann", "ann/account.json"] {
        let (status, json) = sandbox.run(&format!("{joint} {holder}"));
        assert!(status == 1 && json.to_string().contains("Replaced keys"), "{json}");
    }

    // An older copy of the public file shows nothing, so the chain is asked before the keys get power.
    sandbox.ok(&format!("{joint} ann.json"));
    for command in [
        "account open joint --from test:0 --amount 5000",
        "payment draft --from shop --new-keys joint --out draft",
        "payment draft --from shop --new-keys ann.json --out draft",
    ] {
        let (status, json) = sandbox.run(command);
        assert!(status == 1 && json.to_string().contains("has replaced these keys"), "{json}");
    }
}

#[test]
fn a_holder_who_rekeys_while_the_change_waits_is_not_installed() {
    let sandbox = Sandbox::new();
    sandbox.network(&open(Why::AnyoneReads, quick(1)));
    for wallet in ["dee", "eve", "firm"] {
        sandbox.ok(&format!("account new {wallet} --suite classical"));
        sandbox.ok(&format!("account open {wallet} --from test:0 --amount 10"));
    }
    sandbox.ok("account new board --threshold 1 --holder dee eve");
    sandbox.ok("payment draft --from firm --new-keys board --out draft");
    sandbox.ok("payment sign draft --from eve --out signed");
    sandbox.ok("payment sign signed --from firm --out signed");
    sandbox.ok("account rekey dee --without-backup --suite classical");
    for step in [
        "sign draft --from dee --offline --out x",
        "sign draft --from eve --out x",
        "submit signed",
    ] {
        assert!(sandbox.fails("bad_input", &format!("payment {step}")).contains("Replaced keys"));
    }
}

#[test]
fn no_account_is_given_a_holder_whom_the_named_joint_account_has_replaced() {
    let sandbox = Sandbox::new();
    sandbox.network(&open(Why::AnyoneReads, quick(1)));
    for wallet in ["ann", "cy", "dee"] {
        sandbox.ok(&format!("account new {wallet} --suite classical"));
    }
    sandbox.ok("account new treasury --threshold 1 --holder ann cy");
    sandbox.ok("account new board --threshold 1 --holder ann dee");
    sandbox.ok("account open treasury --from test:0 --amount 10");
    sandbox.ok("payment draft --from treasury --new-keys board --out draft");
    sandbox.ok("payment sign draft --from ann --out draft");
    sandbox.ok("payment submit draft");
    let draft = "payment draft --from test:1 --new-keys treasury --out other";
    assert!(sandbox.fails("bad_input", draft).contains("has replaced these keys"));
}

#[test]
fn one_node_of_two_does_not_hide_a_rekey_while_the_other_restarts() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&open(Why::AnyoneReads, quick(1)));
    let dee = &*sandbox.ok("account new dee")["id"].as_str().unwrap().to_owned().leak();
    sandbox.ok("account open dee --from test:0 --amount 10");
    std::fs::copy(sandbox.path("dee/account.json"), sandbox.path("dee.json")).unwrap();
    sandbox.ok("account rekey dee --without-backup --suite lattice");
    let liar = Relay::new(api(&net, 0), dee, Fault::Refuse(ErrorCode::NotFound));
    let honest =
        Relay::new(api(&net, 0), dee, Fault::Times(4, Fault::Refuse(ErrorCode::Stalled).into()));
    let draft = "payment draft --from test:1 --new-keys dee.json --out draft";
    let refusal =
        sandbox.fails("bad_input", &format!("{draft} --node {},{}", liar.url, honest.url));
    assert!(refusal.contains("has replaced these keys"), "{refusal}");

    let away = Relay::new(api(&net, 0), dee, Fault::Refuse(ErrorCode::Stalled));
    let refusal =
        sandbox.fails("unreachable", &format!("{draft} --node {},{}", liar.url, away.url));
    assert!(refusal.contains("only one node says"), "{refusal}");
}

#[test]
fn an_opening_is_repeated_after_its_wallet_has_rekeyed() {
    let sandbox = Sandbox::new();
    sandbox.network(&quick(1));
    sandbox.ok("account new bank --suite classical");
    let open = "account open bank --from test:0 --amount 10 --reference opening";
    let first = sandbox.ok(open);
    sandbox.ok("account rekey bank --without-backup --suite lattice");
    assert_eq!(sandbox.ok(open)["id"], first["id"]);
}

#[test]
fn a_backup_from_between_the_two_steps_of_a_rekey_reaches_the_money() {
    let sandbox = open_bank_on(&open(Why::MissingKeys, quick(1)));
    sandbox.snapshot("bank", "older");
    let prepared = sandbox.ok("account rekey bank --suite lattice --prepare");
    assert_eq!(sandbox.ok("account show bank")["suite"], "ed25519");
    sandbox.snapshot("bank", "backup");

    let rekey =
        |wallet| format!("account rekey {wallet} --keys {}", prepared["keys"].as_str().unwrap());
    sandbox.fails("missing_key", &rekey("older"));
    assert_eq!(sandbox.ok(&rekey("bank"))["outcome"], "settled");
    assert_eq!(sandbox.ok("account show bank")["suite"], "ml-dsa-65");
    assert_eq!(sandbox.ok(&rekey("backup"))["changed"], false);
    sandbox.ok("transfer --from backup --to test:1 --amount 1 --reference a");
    sandbox.fails("missing_key", "transfer --from older --to test:1 --amount 1 --reference b");
}

fn open_bank() -> Sandbox {
    open_bank_on(&quick(1))
}

fn open_bank_on(init: &Init) -> Sandbox {
    let sandbox = Sandbox::new();
    sandbox.network(init);
    sandbox.ok("account new bank --suite classical");
    sandbox.ok("account open bank --from test:0 --amount 10");
    sandbox
}

/// Takes the first step of a rekey, and gives the second.
fn prepare(sandbox: &Sandbox) -> String {
    let prepared = sandbox.ok("account rekey bank --suite lattice --prepare");
    format!("account rekey bank --keys {}", prepared["keys"].as_str().unwrap())
}

#[test]
fn the_first_step_repeated_without_prepare_gives_the_account_no_keys_that_the_backup_lacks() {
    let sandbox = open_bank();
    let second_step = prepare(&sandbox);
    sandbox.snapshot("bank", "backup");
    sandbox.fails("refused", "account rekey bank --without-backup --suite lattice");
    sandbox.ok(&second_step);
    sandbox.ok("transfer --from backup --to test:1 --amount 1 --reference a");
    sandbox.ok("account rekey bank --without-backup --suite lattice");
}

#[test]
fn the_second_step_of_an_earlier_rekey_does_not_bring_replaced_keys_back() {
    let sandbox = open_bank_on(&open(Why::MissingKeys, quick(1)));
    let second_step = prepare(&sandbox);
    sandbox.ok(&second_step);
    assert_eq!(sandbox.ok(&second_step)["changed"], false);
    sandbox.snapshot("bank", "stolen");
    sandbox.ok(&prepare(&sandbox));
    sandbox.fails("refused", &second_step);
    sandbox.fails("missing_key", "transfer --from stolen --to test:1 --amount 1 --reference a");
}

#[test]
fn a_script_gets_a_moment_for_the_backup_unless_it_declines() {
    let sandbox = open_bank();
    assert!(sandbox.fails("refused", "account rekey bank --suite lattice").contains("--prepare"));
    assert!(!sandbox.path("bank/keys/ml-dsa-65.0.key").exists());
    sandbox.ok("account rekey bank --suite lattice --without-backup");
}

#[test]
fn at_a_terminal_a_rekey_waits_for_the_backup() {
    let sandbox = open_bank();
    let rekey = |words: &str, backup: &str, answer: &str| {
        let mut terminal = sandbox.command("script");
        terminal.args(["-qec", &format!("keyturn {words}"), "/dev/null"]);
        terminal.env("KEYTURN_NETWORK", "net/network.json").env("SHELL", "/bin/sh");
        let mut terminal = terminal.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let mut shown = BufReader::new(terminal.stdout.take().unwrap()).lines();
        assert!(shown.any(|line| line.unwrap().contains("enter yes")), "it did not ask");
        sandbox.snapshot("bank", backup);
        writeln!(terminal.stdin.as_ref().unwrap(), "{answer}").unwrap();
        shown.for_each(drop);
        terminal.wait().unwrap().success()
    };
    sandbox.snapshot("bank", "copy");
    assert!(!rekey("account rekey copy --suite lattice", "unused", ""));
    assert_eq!(sandbox.ok("account show bank")["suite"], "ed25519");
    assert!(rekey("account rekey bank --suite lattice", "backup", "yes"));
    assert_eq!(sandbox.ok("account show bank")["suite"], "ml-dsa-65");
    sandbox.ok("transfer --from backup --to test:1 --amount 1 --reference a");
}

#[test]
#[should_panic(expected = "the replaced keys hold the money")]
fn known_limit_a_copy_from_before_a_rekey_on_another_network_gets_no_account() {
    let [first, second] = [Sandbox::new(), Sandbox::new()];
    first.network(&quick(1));
    first.ok("account new ann --suite classical");
    first.ok("account open ann --from test:0 --amount 10");
    std::fs::copy(first.path("ann/account.json"), second.path("ann.json")).unwrap();
    first.ok("account rekey ann --without-backup --suite lattice");

    second.network(&open(Why::AnyoneReads, quick(1)));
    second.ok("account new bob --suite classical");
    let (_, made) = second.run("account new joint --threshold 2 --holder bob ann.json");
    let (status, opened) = second.run("account open joint --from test:0 --amount 5000");
    assert!(status != 0, "the replaced keys hold the money: {made} {opened}");
}
