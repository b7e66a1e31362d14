//! A pass, a certificate of link keys and a node's name each have one spelling, and only what a validator
//! has signed counts as a validator's.

use std::sync::LazyLock;

use keyturn_chain::pass::{KeyProofs, LinkCertificate, LinkWarrant, Overseers, Pass, SignedPass};
use keyturn_chain::{Amount, Committee, Founder, Genesis, Weight, decode, encode};
use keyturn_client::NodeName;
use keyturn_crypto::{Hash, ProtocolVersion, Scheme, SecretKey, Signable, Signer};

const NETWORK: Hash = Hash([5; 32]);
const URLS: [&str; 2] = ["https://user:secret@Node.example:443/api/", "http://[::1]:7601"];

fn signer(seed: u8) -> Signer {
    SecretKey::from_seed(Scheme::ED25519, &[seed; 32]).into()
}

/// Its one validator is signer 1.
static COMMITTEE: LazyLock<Committee> = LazyLock::new(|| {
    let founder = Founder::sign("fuzz", "one".to_owned(), Weight(1), &signer(1));
    let allocation = keyturn_ledger::allocation([(signer(1).keys(), Amount(100))]).unwrap();
    let genesis = Genesis::new("fuzz".to_owned(), 0, vec![founder], allocation);
    Genesis { version: ProtocolVersion::newest(), ..genesis }.committee()
});

static LINK_KEYS: LazyLock<Signer> = LazyLock::new(|| signer(3));

fn pass() -> Pass {
    Pass { account: None, nodes: vec![URLS[1].to_owned()], until_ms: 1 }
}

fn is_overseers(proofs: &KeyProofs, statement: &impl Signable) -> bool {
    let found = Overseers { committee: &COMMITTEE, outlook: None }.find(proofs);
    found.is_some_and(|(_, grounds)| grounds.verify(&NETWORK, statement).is_ok())
}

pub fn check(input: &[u8]) {
    if let Ok(signed) = decode::<SignedPass>(input) {
        assert_eq!(encode(&signed), input, "a second spelling");
        assert!(!is_overseers(&signed.proofs, &signed.pass) || signed.pass == pass(), "a forgery");
    }
    if let Ok(it) = decode::<LinkCertificate>(input) {
        assert_eq!(encode(&it), input, "a second spelling");
        assert!(
            !is_overseers(&it.proofs, &it.warrant()) || it.keys == LINK_KEYS.keys(),
            "a forgery"
        );
    }
    if let Ok(name) = String::from_utf8_lossy(input).parse::<NodeName>() {
        assert_eq!(name.as_str().parse().ok().as_ref(), Some(&name), "it names another node");
        let is_certain =
            name.host() == "localhost" || name.host().parse::<std::net::IpAddr>().is_ok();
        assert!(!name.is_private() || is_certain || name.as_str().starts_with("https://"));
        assert!(!name.as_str().contains('@'), "{name} may show a password");
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let (signers, keys) = ([signer(2), signer(1)], LINK_KEYS.keys());
    let proofs = KeyProofs::sign(&signers, &NETWORK, &pass());
    assert!(is_overseers(&proofs, &pass()));
    let signed = SignedPass { pass: pass(), proofs, grant: None };
    let proofs = KeyProofs::sign(&signers, &NETWORK, &LinkWarrant(keys.fingerprint()));
    let binary = [encode(&signed), encode(&LinkCertificate { keys, proofs })];
    binary.into_iter().chain(URLS.map(Vec::from)).collect()
}
