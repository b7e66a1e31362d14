//! The file of a bank's secret.

use std::os::unix::fs::PermissionsExt;

use serde_json::Value;

use crate::support::Sandbox;

const MAKE: &str = "member key --from bank --no-publish";

fn under(passphrase: &str, sandbox: &Sandbox, words: &str) -> Value {
    let mut command = sandbox.keyturn(words);
    serde_json::from_slice(&command.env("KEYTURN_PASSPHRASE", passphrase).output().unwrap().stdout)
        .unwrap()
}

#[test]
fn the_secret_is_made_once_with_no_node_and_a_damaged_file_is_never_replaced() {
    let sandbox = Sandbox::new();
    sandbox.ok("account new bank --suite classical");
    let (first, path) = (sandbox.ok(MAKE), sandbox.path("bank/member.secret"));
    assert_eq!(
        (&first["made"], &first["message_key"]["scheme"]),
        (&true.into(), &"hpke-x-wing".into())
    );
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    let again = sandbox.ok(MAKE);
    assert_eq!((&again["made"], &again["fingerprint"]), (&false.into(), &first["fingerprint"]));
    std::fs::write(&path, "").unwrap();
    assert!(sandbox.fails("bad_input", MAKE).contains("backup"));
    assert_eq!(std::fs::read(&path).unwrap(), b"");
}

#[test]
fn the_secret_is_under_a_passphrase_whenever_the_wallets_keys_are() {
    let sandbox = Sandbox::new();
    sandbox.ok("account new bank --suite classical");
    assert_eq!(under("stray", &sandbox, MAKE)["error"]["code"], "bad_input");
    let fingerprint = sandbox.ok(MAKE)["fingerprint"].take();
    under("right", &sandbox, "key encrypt bank");
    assert!(sandbox.fails("bad_input", MAKE).contains("passphrase"));
    assert_eq!(under("right", &sandbox, MAKE)["fingerprint"], fingerprint);

    std::fs::remove_file(sandbox.path("bank/member.secret")).unwrap();
    sandbox.fails("bad_input", MAKE);
    assert_eq!(under("wrong", &sandbox, MAKE)["error"]["code"], "bad_input");
    assert_eq!(under("right", &sandbox, MAKE)["made"], true);
    assert!(sandbox.fails("bad_input", MAKE).contains("passphrase"));
}
