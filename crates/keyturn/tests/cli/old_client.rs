//! The command line of release 0.3 on a network that has gone on to protocol version 6.

use keyturn::localnet::Init;
use keyturn_crypto::ProtocolVersion;

use crate::support::{Sandbox, quick};
use crate::version_4::{invoice, run_old};

#[test]
#[ignore = "needs releases 0.3 and 0.4.1, in KEYTURN_RELEASE_0_3 and KEYTURN_RELEASE_0_4"]
fn release_0_3_fails_under_version_6_with_no_verdict_and_no_payment() {
    let sandbox = Sandbox::of_release();
    let net = sandbox.network(&Init { protocol_version: Some(ProtocolVersion::V4), ..quick(1) });
    for words in [
        "account new shop",
        "account open shop --from test:0 --amount 100",
        &invoice("test:0", 0),
        "payment draft --from shop --to test:0 --amount 1 --valid-hours 1 --reference a --out draft",
        "payment sign draft --from shop --out signed",
    ] {
        run_old(&sandbox, words);
    }
    sandbox.upgrade(&net);

    let (paid, unpaid) = (invoice("test:0", 0), invoice("test:0", 1));
    for words in [
        &paid,
        &unpaid,
        "payment sign draft --from shop --out again",
        "payment submit signed",
        "account show shop",
        "account statement shop",
    ] {
        let mut old = sandbox.command(&std::env::var("KEYTURN_RELEASE_0_3").unwrap());
        old.env("KEYTURN_NETWORK", "net/network.json").args(words.split(' ')).arg("--json");
        let said: serde_json::Value =
            serde_json::from_slice(&old.output().unwrap().stdout).unwrap();
        assert_eq!(said["error"]["code"], "bad_answer", "{words}: {said}");
    }
    assert_eq!(sandbox.ok("account show shop")["balance"], "101");
}
