use keyturn_chain::control::Terms;
use keyturn_chain::{Height, Lineage, Roster};

use super::identity::{End, Identity, Side};
use super::limits::GRACE_TICKS;
use super::*;

const END: End = End { exporter: [1; 32], side: Side::Dialer };

fn judged(judge: &Credentials, prover: &Credentials, end: End) -> Result<Identity, Fault> {
    let mut identity = Identity::default();
    identity.keep(prover.prover().unwrap().prove(END).unwrap());
    identity.try_proof(judge, end).map(|()| identity)
}

#[test]
fn a_proof_is_worthless_on_another_session_or_sent_back() {
    let [judge, prover] = [0, 1].map(|id| credentials(&genesis("test"), Some(id)));
    assert_eq!(judged(&judge, &prover, END).unwrap().validator(), Some(ValidatorId(1)));
    for other in [END.opposite(), End { exporter: [2; 32], ..END }] {
        assert!(matches!(judged(&judge, &prover, other), Err(Fault::BadProof(..))));
    }
}

#[test]
fn keys_of_an_earlier_committee_make_only_a_guest_with_a_slot() {
    let [mut judge, prover] = [0, 1].map(|id| credentials(&genesis("test"), Some(id)));
    judge.push(committee(1, Suite::HYBRID));
    let identity = judged(&judge, &prover, END).unwrap();
    assert_eq!((identity.validator(), identity.recent_validator()), (None, Some(ValidatorId(1))));
}

#[test]
fn after_the_late_key_window_keys_of_an_earlier_suite_earn_no_slot_whatever_follows() {
    let with_window = |number, late_keys_until| {
        let blocks = genesis("test").first_block_settings();
        let roster = Roster::clone(&committee(number, Suite::HYBRID));
        Committee::with_terms(roster, Some(Terms { blocks, late_keys_until }))
    };
    let [mut judge, forger] = [0, 1].map(|id| credentials(&genesis("test"), Some(id)));
    judge.push(with_window(1, Some(Height(100))));
    let mut linked_before = judged(&judge, &forger, END).unwrap();
    linked_before.tick(&judge);
    assert_eq!(linked_before.recent_validator(), Some(ValidatorId(1)));

    for next in [with_window(2, None), with_window(3, Some(Height(1000)))] {
        judge.push(next);
        linked_before.tick(&judge);
        assert_eq!(linked_before.recent_validator(), None);
        assert_eq!(judged(&judge, &forger, END).unwrap().recent_validator(), None);
    }
}

#[test]
fn an_identity_outlives_its_keys_only_for_the_grace_period() {
    let [mut judge, prover] = [0, 1].map(|id| credentials(&genesis("test"), Some(id)));
    let mut identity = judged(&judge, &prover, END).unwrap();
    judge.push(committee(1, Suite::HYBRID));
    (1..GRACE_TICKS).for_each(|_| identity.tick(&judge));
    assert_eq!(identity.validator(), Some(ValidatorId(1)));
    identity.tick(&judge);
    assert_eq!(identity.validator(), None);
}

#[test]
fn an_activation_is_proved_in_band_with_no_gap() {
    let mut nodes = full_mesh(&[0, 1]);
    let is_proved_anew = |node: &TestNode| {
        let mut identities = node.mesh.links.values().flat_map(|link| &link.session);
        let keys = |id| signer(id, Suite::HYBRID).keys();
        identities.any(|it| (0..2).any(|id| it.identity.proved_keys() == Some(&keys(id))))
    };
    nodes.iter_mut().for_each(|node| node.mesh.extend_schedule([committee(1, Suite::HYBRID)]));
    run_until(&mut nodes, |nodes| nodes.iter().all(is_proved_anew));
    assert_eq!(nodes[0].unlinks + nodes[1].unlinks, 0);
}

#[test]
fn old_links_take_turns_to_prove_new_keys_and_keep_their_standing_meanwhile() {
    let mut nodes = full_mesh(&[0, 1, 2, 3]);
    run_until(&mut nodes, |nodes| nodes.iter().all(|node| node.mesh.links.len() == 3));
    for node in &mut nodes {
        node.mesh.links.values_mut().for_each(|link| link.age_ticks += limits::REPROOF_TICKS + 1);
        node.mesh.extend_schedule([committee(1, Suite::HYBRID)]);
        assert_eq!(node.mesh.due.prove.len(), 1);
    }
    run_until(&mut nodes, |nodes| {
        let mut sessions =
            nodes.iter().flat_map(|node| node.mesh.links.values()).flat_map(|link| &link.session);
        sessions.all(|it| {
            it.identity.proved_keys().and_then(|keys| keys.suite()) == Some(Suite::HYBRID)
        })
    });
    assert!(nodes.iter().all(|node| node.unlinks == 0));
}

#[test]
fn a_node_with_no_state_gives_old_keys_no_grace() {
    let mut nodes = full_mesh(&[0, 1]);
    nodes[0].mesh.extend_schedule([committee(1, Suite::HYBRID), committee(2, Suite::LATTICE)]);
    assert!(nodes[0].mesh.routes.of.contains_key(&validator(1)));
    nodes[0].mesh.end_grace();
    assert!(!nodes[0].mesh.routes.of.contains_key(&validator(1)));
}

#[test]
fn a_node_two_eras_behind_is_a_guest_among_guests_until_it_learns_the_schedule() {
    let eras = || [committee(1, Suite::HYBRID), committee(2, Suite::LATTICE)];
    let mut nodes = unlinked_mesh(&[0, 1]);
    nodes[0].mesh.extend_schedule(eras());
    run_until(&mut nodes, |nodes| nodes.iter().all(|node| node.peers.len() == 1));
    assert!(nodes.iter().all(|node| matches!(node.peers.first(), Some(Peer::Guest(_)))));
    nodes[1].mesh.extend_schedule(eras());
    run_until(&mut nodes, |nodes| {
        (0..2).all(|i| nodes[i].peers == [validator(1 - i as u32)].into())
    });
}

/// Validators 0 and 1 in the lattice era, and as the third node a forger of Ed25519. It holds
/// validator 1's retired genesis key, and the TLS key that its process shows to every caller.
fn with_a_forger() -> Vec<TestNode> {
    let mut nodes = unlinked_mesh(&[0, 1]);
    for node in &mut nodes {
        node.mesh.extend_schedule([committee(1, Suite::HYBRID), committee(2, Suite::LATTICE)]);
    }
    let mut forger = TestNode::dialing(Some(1), &[nodes[0].address]);
    forger.mesh.set_keyring(Keyring(signer(1, Suite::CLASSICAL).secrets().to_vec()));
    forger.mesh.tls = nodes[1].mesh.tls.clone();
    forger.is_frozen = true;
    nodes.push(forger);
    run_until(&mut nodes, |nodes| {
        nodes[..2].iter().all(|it| (routed(it), it.mesh.links.len()) == (1, 1))
    });
    nodes[2].is_frozen = false;
    let hellos = nodes[0].mesh.hellos;
    run_until(&mut nodes, |nodes| nodes[0].mesh.hellos > hellos);
    nodes
}

#[test]
fn a_forger_of_ed25519_gets_none_of_a_validators_messages() {
    let mut nodes = with_a_forger();
    for number in 0..40 {
        nodes[0].mesh.send(To::One(validator(1)), &Encoded::new(&numbered(number)));
    }
    run_until(&mut nodes, |nodes| nodes[1].heard.len() + nodes[2].heard.len() >= 40);
    assert_eq!([1, 2].map(|at| nodes[at].heard.len()), [40, 0]);
}

#[test]
fn a_forger_of_a_tls_key_does_not_keep_its_process_from_being_dialled() {
    let mut nodes = with_a_forger();
    nodes[1].mesh.dialer.set_addresses([].into());
    nodes[0].mesh.disconnect(validator(1), "the test cuts the link");
    run_until(&mut nodes, |nodes| nodes[0].unlinks > 0 && nodes[0].peers.contains(&validator(1)));
}

#[test]
fn a_forger_of_retired_lattice_keys_does_not_keep_a_process_from_being_dialled() {
    let lineage = Lineage { retired: [Scheme::ML_DSA_65].into(), ..Lineage::default() };
    let terms = Terms { blocks: genesis("test").first_block_settings(), late_keys_until: None };
    let hash_based = |number| committee(number, Suite::HASH_BASED);
    let retired = Committee::after(
        keyturn_crypto::ProtocolVersion::V5,
        Roster::clone(&hash_based(2)),
        terms,
        lineage,
    );
    for comes_first in [false, true] {
        let mut nodes = unlinked_mesh(&[0, 1]);
        for (id, node) in (0..).zip(&mut nodes) {
            node.mesh.set_keyring(Keyring(signer(id, Suite::HASH_BASED).secrets().to_vec()));
            node.mesh.extend_schedule([hash_based(1)]);
            node.mesh.extend_schedule((!comes_first).then(|| retired.clone()));
        }
        run_until(&mut nodes, |nodes| {
            nodes.iter().all(|it| (routed(it), it.mesh.links.len()) == (1, 1))
        });
        let mut forger = TestNode::dialing(None, &[nodes[0].address]);
        forger.mesh.tls = nodes[1].mesh.tls.clone();
        forger.mesh.process_key = nodes[1].mesh.process_key.clone();
        nodes.push(forger);
        run_until(&mut nodes, |nodes| nodes[0].peers.len() == 2);
        for node in &mut nodes[..2] {
            node.mesh.extend_schedule(comes_first.then(|| retired.clone()));
        }
        nodes[1].mesh.dialer.set_addresses([].into());
        nodes[0].mesh.disconnect(validator(1), "the test cuts the link");
        run_until(&mut nodes, |nodes| nodes[0].mesh.routes.of.contains_key(&validator(1)));
    }
}

#[test]
fn a_question_about_the_height_and_its_answer_arrive() {
    let mut nodes = unlinked_mesh(&[0, 1]);
    run_until(&mut nodes, |nodes| {
        nodes.iter().all(|it| (routed(it), it.mesh.links.len()) == (1, 1))
    });
    let question = Question { nonce: 7, wanted: Bound::OwnCommits };
    nodes[0].mesh.send(To::One(validator(1)), &Encoded::ask_height(question));
    run_until(&mut nodes, |nodes| !nodes[1].heights.is_empty());
    nodes[1].mesh.send(To::One(validator(0)), &Encoded::tell_height(7, Height(5)));
    run_until(&mut nodes, |nodes| !nodes[0].heights.is_empty());
    assert_eq!(nodes[0].heights, [HeightNews::Answered(ValidatorId(1), 7, Height(5))]);
    assert_eq!(nodes[1].heights, [HeightNews::Asked(validator(0), question)]);
}

/// Signs only while the test does not hold the lock.
struct SlowSigner(Signer, parking_lot::Mutex<()>, std::sync::atomic::AtomicBool);

impl keyturn_crypto::Custodian for SlowSigner {
    fn sign(
        &self,
        _: &[&keyturn_crypto::PublicKey],
        message: &[u8],
    ) -> Result<Vec<u8>, keyturn_crypto::Unsigned> {
        self.2.store(true, Relaxed);
        drop(self.1.try_lock_for(Duration::from_secs(60)).expect("the mesh waits for its signer"));
        Ok(self.0.sign_encoded(message)?.0.to_vec())
    }
}

#[test]
fn messages_flow_while_a_new_link_waits_for_a_slow_signer() {
    let mut nodes = full_mesh(&[0, 1]);
    let slow = Arc::new(SlowSigner(signer(0, Suite::CLASSICAL), ().into(), false.into()));
    let key = SecretKey::in_custody(slow.0.secrets()[0].public().clone(), slow.clone());
    nodes[0].mesh.set_keyring(Keyring(vec![key]));
    let hanging = slow.1.lock();
    nodes.push(TestNode::dialing(Some(2), &[nodes[0].address]));
    run_until(&mut nodes, |_| slow.2.load(Relaxed));
    nodes[1].mesh.send(EVERYONE, &Encoded::new(&numbered(7)));
    run_until(&mut nodes, |nodes| nodes[0].heard == [Some(7)]);
    drop(hanging);
    run_until(&mut nodes, |nodes| {
        nodes[2].peers.contains(&validator(0)) && nodes[0].peers.contains(&validator(2))
    });
}
