//! A network that rose to protocol version 7 and closed, and what its banks kept and exchanged.

use std::fs;

use keyturn_chain::pass::SignedPass;
use keyturn_chain::{EnvelopeProof, Genesis, Header, Opener, decode};
use keyturn_crypto::MemberSecret;
use keyturn_iso20022::Plaintext;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use super::release_0_2::ok;
use super::{digest, scratch_copy};
use crate::support::Sandbox;

const FOLDER: &str = "chains/recorded-7";
const HEAD: &str = "9234dc4f7d974e242258af86cade410a7e6ddd07e49c5a1637d0a6749f29e634";

#[test]
fn the_files_have_not_changed() {
    assert_eq!(digest(FOLDER), "1105329b7add06abef2b0df7000548551ed23fd0fea74a7c6ac613271f25f7b1");
}

#[test]
fn the_archive_is_executed_with_the_same_verdicts() {
    let audit = "audit --genesis genesis.json --archive archive --depth transfers";
    let report = ok(&scratch_copy(FOLDER), audit);
    assert_eq!(json!([report["head_hash"], report["transfers_checked"]]), json!([HEAD, 26]));
}

fn given<T: DeserializeOwned>(case: &Value, field: &str) -> T {
    serde_json::from_value(case[field].clone()).expect(field)
}

/// What a case proves, by the names in the manifest. `None` if it is invalid.
fn verify(sandbox: &Sandbox, case: &Value) -> Option<Value> {
    let read = |name: String| fs::read(sandbox.path("banks").join(name)).unwrap();
    let genesis: Genesis = serde_json::from_slice(&read("../genesis.json".into())).unwrap();
    let (data, network) = (read(given(case, "file")), genesis.hash());
    match case["kind"].as_str().unwrap() {
        "secret" => {
            let secret = MemberSecret::from_file(&data, case["passphrase"].as_str()).ok()?;
            let key = hex::encode(secret.message_key().bytes);
            Some(json!({"fingerprint": secret.fingerprint(), "message_key": key}))
        }
        "letter" => {
            let (_, EnvelopeProof { envelope, .. }): (Header, _) = decode(&data).unwrap();
            let secret = MemberSecret::from_file(&read(given(case, "secret")), None).unwrap();
            let key = secret.opening_keys().find(|it| it.fingerprint() == envelope.capsule.key)?;
            let (sender, receiver) = (given(case, "sender"), given(case, "receiver"));
            let opener = Opener::new((&key, &envelope.capsule), network, sender, receiver)?;
            let sealed = envelope.letter(given(case, "position")).unwrap();
            let opened =
                opener.open(given(case, "reference"), given(case, "commitment"), sealed)?;
            let plaintext = Plaintext::unpack(&opened).unwrap();
            Some(
                json!({"document": plaintext.document, "commitment": plaintext.commitment().unwrap()}),
            )
        }
        "disclosure" => {
            let words = format!(
                "--json message verify banks/{} --genesis genesis.json",
                given::<String>(case, "file")
            );
            let done =
                sandbox.command(crate::support::BINARY).args(words.split(' ')).output().unwrap();
            let said =
                done.status.success().then(|| serde_json::from_slice::<Value>(&done.stdout))?;
            Some(json!({"outcome": said.unwrap()["outcome"]}))
        }
        kind => {
            assert_eq!(kind, "pass");
            let text: String = given(&serde_json::from_slice(&data).unwrap(), "pass");
            let SignedPass { pass, proofs, .. } = decode(&hex::decode(text).unwrap()).unwrap();
            proofs.of(&proofs.0[0].keys)?.verify(&network, &pass).ok()?;
            Some(json!({"account": pass.account}))
        }
    }
}

#[test]
fn secrets_letters_disclosures_and_passes_get_their_verdicts() {
    let sandbox = scratch_copy(FOLDER);
    let manifest = fs::read(sandbox.path("banks/manifest.json")).unwrap();
    for case in given::<Vec<Value>>(&serde_json::from_slice(&manifest).unwrap(), "cases") {
        let proved = verify(&sandbox, &case);
        assert_eq!(proved.is_some(), case["valid"], "{case}");
        for (name, value) in proved.iter().flat_map(|it| it.as_object().unwrap()) {
            assert_eq!(value, &case[name], "{case}");
        }
    }
}
