use super::identity::{End, Identity, Side};
use super::limits::GRACE_TICKS;
use super::*;

const END: End = End { exporter: [1; 32], side: Side::Dialer };

fn judged(judge: &Credentials, prover: &Credentials, end: End) -> Result<Identity, Fault> {
    let mut identity = Identity::default();
    identity.keep(prover.prover().unwrap().prove(END));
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
