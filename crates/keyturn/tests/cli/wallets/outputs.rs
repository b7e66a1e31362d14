//! What the path of an output may name.

use std::fs;

use super::{balance, shell, with_bank};
use crate::paying::write_payments;
use crate::support::quick;

#[test]
fn no_output_replaces_a_genesis_or_a_key_however_it_was_saved() {
    let (sandbox, _net) = with_bank(&quick(1));
    let genesis = std::fs::read(sandbox.path("net/genesis.json")).unwrap();
    let der = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
    for parts in [["\u{feff}".as_bytes(), &genesis], [b"\r\n", &genesis], [der, &[7; 32]]] {
        std::fs::write(sandbox.path("kept"), parts.concat()).unwrap();
        sandbox.fails("bad_input", "account statement bank --csv kept");
    }
}

#[test]
fn no_output_replaces_a_key_or_a_file_of_a_wallet_or_a_home() {
    let (sandbox, _net) = with_bank(&quick(1));
    write_payments(&sandbox, 1);
    let id = sandbox.ok("transfer --from test:0 --to bank --amount 1")["id"].take();
    let checkpoint = sandbox.ok("checkpoint take --min-nodes 1")["checkpoint"].take();
    sandbox.ok("payment draft day.csv --from bank --out draft");
    sandbox.ok("payment sign draft --from bank --out signed");
    shell(&sandbox, "ln -s bank/keys/ed25519.0.key soft; ln bank/keys/ed25519.0.key hard");
    let state = "cat bank/keys/* bank/account.json net/node0/config.toml net/*.json; ls bank/keys";
    let before = shell(&sandbox, state);
    for command in [
        "transfer --from bank --to test:1 --amount 1 --again --receipt",
        "pay day.csv --from bank --results",
        "payment draft day.csv --from bank --out",
        "payment sign draft --from bank --out",
        "payment submit signed --results",
        "account statement bank --csv",
        "account follow bank --once --cursor cursor --out",
        "account follow bank --once --cursor",
        "checkpoint take --min-nodes 1 --out",
        "light --state",
        "load --rate 1 --seconds 1 --history",
        &format!("receipt get {} --out", id.as_str().unwrap()),
        &format!("checkpoint prove --block 1 --checkpoint {} --out", checkpoint.as_str().unwrap()),
    ] {
        for path in [
            "bank/keys/ed25519.0.key",
            "bank/keys/ed25519.1.key",
            "bank/keys/../account.json",
            "bank/opened/new/account.json",
            "soft",
            "hard",
            "net/node0/config.toml",
            "net/node0/data/signing.record",
            "net/genesis.json",
            "net/test-accounts.json",
        ] {
            sandbox.fails("bad_input", &format!("{command} {path}"));
        }
    }
    assert_eq!((shell(&sandbox, state), balance(&sandbox)), (before, 1001));
    sandbox.ok("account statement bank --csv bank/statements/day.csv");
}

#[test]
fn an_output_keeps_its_nature_and_its_permissions() {
    let (sandbox, _net) = with_bank(&quick(1));
    write_payments(&sandbox, 1);
    shell(
        &sandbox,
        r#"pay() { keyturn pay day.csv --from bank --results "$1"; }
        touch private; chmod 640 private; pay private
        test "$(stat -c %a private)" = 640; grep -q settled private
        ln -s later soft; pay soft; test -L soft; grep -q settled later
        touch one; ln one other; pay one; grep -q settled other
        mkfifo pipe; timeout 150 cat pipe > piped & pay pipe; wait $!
        test -p pipe; grep -q ,settled, piped
        pay /dev/fd/1 > both; grep -q ^line,reference both; grep -q 'are settled' both
        echo kept > log; pay /dev/fd/3 3>> log; grep -q kept log; grep -q ,settled, log
        keyturn account follow bank --once --cursor cursor --after= --out /dev/fd/1 | grep receiver"#,
    );
    fs::hard_link(sandbox.path("day.csv"), sandbox.path("same.csv")).unwrap();
    sandbox.fails("bad_input", "pay day.csv --from bank --results same.csv");
}

#[test]
fn results_that_cannot_be_written_say_what_was_paid() {
    let (sandbox, _net) = with_bank(&quick(1));
    write_payments(&sandbox, 2);
    // Through a link, so that a build which replaces its output cannot replace the device.
    shell(&sandbox, "ln -s /dev/full full");
    let error = sandbox.fails("io", "pay day.csv --from bank --results full");
    assert!(error.contains("No space left") && error.contains("2 of 2 payments are settled"));
}
