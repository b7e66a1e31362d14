//! What protocol version 4 changes for validators.

use std::sync::Arc;

use keyturn_chain::control::view::Ending;
use keyturn_chain::control::{Change, Dropped, Membership, Refusal, Replacement, Request, Ruling};
use keyturn_chain::{Committee, Roster, ValidatorId, Weight, encode};
use keyturn_crypto::{Custodian, ProtocolVersion, PublicKey, SecretKey, Signer, Suite, Unsigned};

use crate::chain::{EPOCHS, *};

const VERSION_4: Change = Change::Version(ProtocolVersion::V4);

fn reweigh(id: u32, weight: u64) -> Change {
    let reweigh = vec![(ValidatorId(id), Weight(weight))];
    Change::Members(Membership { reweigh, ..Membership::default() })
}

fn remove(id: u32) -> Change {
    Change::Members(Membership { remove: vec![ValidatorId(id)], ..Membership::default() })
}

fn of_weight_1(validators: usize) -> Chain {
    let validators = Vec::from_iter((0..validators).map(|operator| (operator, 1)));
    Chain::starting(ProtocolVersion::FIRST, &validators, EPOCHS)
}

/// A forger of Ed25519 is played by handing validator 9 the private key.
#[test]
fn a_forger_who_takes_the_classical_half_of_new_keys_stops_them_only_before_version_4() {
    for (version, is_early) in [(VERSION_3, false), (VERSION_4, false), (VERSION_4, true)] {
        let mut chain = Chain::hybrid_of_version_1(10);
        chain.enact(version.clone());
        let new = chain.new_signer();
        chain.nodes[0].keyring.0.extend_from_slice(new.secrets());
        let take = |chain: &mut Chain| {
            chain.nodes[9].keyring.0.push(new.secrets()[0].clone());
            assert_eq!(chain.send(&chain.author(9).register(&new.secrets()[0])), Ruling::Applied);
        };
        if is_early {
            take(&mut chain);
        }
        let replacement = Replacement::sign(&chain.genesis.hash(), ValidatorId(0), &new);
        let id = chain.pass(chain.terms(Change::Keys(replacement)));
        if !is_early {
            take(&mut chain);
        }
        chain.run_for(40);
        let members = &chain.governance.committee().members;
        assert_eq!(members[9].keys.get(ED25519), new.keys().get(ED25519));
        assert_eq!(chain.ending(id) == Some(Ending::Activated), version == VERSION_4);
        assert_eq!(members[0].keys == new.keys(), version == VERSION_4);
    }
}

#[test]
fn a_key_that_its_signatures_rest_on_still_appears_once() {
    for (mut chain, scheme) in
        [(Chain::of_version_1(10), ED25519), (Chain::hybrid_of_version_1(10), ML_DSA_65)]
    {
        chain.enact(VERSION_4);
        let key = chain.author(0).signer.secrets().last().unwrap().clone();
        assert_eq!(key.public().scheme, scheme);
        let ruling = chain.send(&chain.author(1).register(&key));
        assert_eq!(ruling, Ruling::Refused(Refusal::DuplicateKey));

        let mut roster = Roster::clone(chain.governance.committee());
        roster.members[1].keys = roster.members[0].keys.clone();
        assert!(Committee::new(roster).check().is_err());
    }
}

#[test]
fn no_change_lowers_the_total_weight_to_under_four() {
    let mut chain = of_weight_1(5);
    chain.enact(VERSION_4);
    chain.enact(remove(4));
    assert_eq!(chain.refusal(remove(3)), Some(Refusal::TooLittleWeight));
    assert_eq!(chain.refusal(reweigh(0, 3)), Some(Refusal::TooMuchWeight));
}

#[test]
fn a_network_that_is_stuck_grows_again_by_moves_of_one() {
    for validators in 1..4 {
        let mut chain = of_weight_1(validators);
        assert_eq!(chain.refusal(reweigh(0, 2)), Some(Refusal::TooMuchWeight));
        chain.enact(VERSION_4);
        assert_eq!(chain.refusal(remove(0)), Some(Refusal::TooLittleWeight));
        let applicant = chain.applicant(1);
        chain.enact(Change::Members(Membership { add: vec![applicant], ..Membership::default() }));
        chain.enact(reweigh(0, 2));
        assert_eq!(chain.governance.committee().total_weight().0, validators as u64 + 2);
    }
}

#[test]
fn from_version_4_a_long_proposal_is_signed_by_its_digest_or_whole() {
    for version in [VERSION_3, VERSION_4] {
        let mut chain = Chain::hybrid_of_version_1(10);
        chain.enact(version.clone());
        let add = (0..10).map(|_| chain.applicant(1)).collect();
        let change = Change::Members(Membership { add, ..Membership::default() });
        let request = Request::Propose(chain.terms(change));
        assert!(encode(&request).len() > 50_000);
        let whole = chain.author(0).sign(request.clone());
        let short = chain.author(0).sign_in(ProtocolVersion::V4, request);
        assert!(short.signatures.are_on_digest(Suite::HYBRID) && short.id() == whole.id());
        assert_eq!(chain.governance.dry_run(&whole), Ok(Ruling::Applied));
        let expected =
            (version == VERSION_4).then_some(Ruling::Applied).ok_or(Dropped::BadSignature);
        assert_eq!(chain.governance.dry_run(&short), expected);
    }
}

/// Keeps a key, and signs only the messages that pass its test.
struct Token(SecretKey, fn(&[u8]) -> bool);

impl Custodian for Token {
    fn sign(&self, _: &[&PublicKey], message: &[u8]) -> Result<Vec<u8>, Unsigned> {
        self.1(message).then_some(()).ok_or_else(|| Unsigned("refused".to_owned()))?;
        Ok(Signer::from(self.0.clone()).sign_encoded(message)?.0.to_vec())
    }
}

#[test]
fn from_version_4_a_long_report_is_signed_by_its_digest() {
    let signs = |message: &[u8]| message.len() <= Signer::SHORT_BYTES;
    let mut chain = Chain::hybrid_of_version_1(10);
    chain.enact(VERSION_4);
    chain.register(0..10, ML_DSA_87);
    for key in chain.nodes.iter_mut().flat_map(|node| &mut node.keyring.0) {
        *key = SecretKey::in_custody(key.public().clone(), Arc::new(Token(key.clone(), signs)));
    }
    chain.enact(Change::Suite(Suite::new([ED25519, ML_DSA_65, ML_DSA_87]).unwrap()));
}

/// Some tokens sign at most 16,000 bytes, and so can sign such a proposal only by its digest.
#[test]
#[should_panic(expected = "the proposal must be signed whole")]
fn only_from_version_4_a_token_can_propose_several_applicants() {
    let mut chain = Chain::hybrid_of_version_1(10);
    chain.enact(VERSION_3);
    let add = (0..4).map(|_| chain.applicant(1)).collect();
    let request =
        Request::Propose(chain.terms(Change::Members(Membership { add, ..Membership::default() })));
    assert!(encode(&request).len() > 16_000);
    let whole = chain.author(0).sign(request.clone());
    assert_eq!(chain.governance.dry_run(&whole), Ok(Ruling::Applied));
    let short = chain.author(0).sign_in(ProtocolVersion::V4, request);
    assert!(chain.governance.dry_run(&short).is_ok(), "the proposal must be signed whole");
}
