//! What a forger of Ed25519, or the holder of a retired key, can put into the answers that
//! validators get to their inquiries.

use std::collections::HashSet;
use std::time::Duration;

use curve25519_dalek::scalar::clamp_integer;
use curve25519_dalek::{EdwardsPoint, Scalar};
use keyturn_chain::{Height, Statement, ValidatorId, Vote};
use keyturn_crypto::{Domain, Hash, Scheme, SecretKey, Signable, Signer, Suite, signed_bytes};
use keyturn_lab::sim::{Kind, Rule, Schemes, Setup, Simulation};
use keyturn_protocol::{Consensus, Inquiry, Message, Report, Standing};
use keyturn_storage::ChainReader;
use sha2::{Digest, Sha512};

use crate::{ALL, is_commit, running, running_with, seconds, skip, tap, vote_in};

/// What a vote's signatures cover.
#[derive(borsh::BorshSerialize)]
struct Bound(Hash, Statement);

impl Signable for Bound {
    const DOMAIN: Domain = Domain::new("keyturn/1/vote");
}

/// A valid Ed25519 signature with another nonce than the one of RFC 8032.
fn sign_anew(key: &SecretKey, message: &[u8]) -> Vec<u8> {
    let wide =
        |parts: &[&[u8]]| Scalar::from_bytes_mod_order_wide(&Sha512::digest(parts.concat()).into());
    let secret = clamp_integer(Sha512::digest(key.seed())[..32].try_into().unwrap());
    let nonce = wide(&[b"nonce", message]);
    let point = EdwardsPoint::mul_base(&nonce).compress().to_bytes();
    let challenge = wide(&[&point, &key.public().bytes, message]);
    [point, (nonce + challenge * Scalar::from_bytes_mod_order(secret)).to_bytes()].concat()
}

fn last_inquiry(sent: &[Message], about: ValidatorId) -> Option<Inquiry> {
    sent.iter().rev().find_map(|message| match message {
        Message::Consensus(Consensus::Inquiry(it)) if it.about == Some(about) => Some(*it),
        _ => None,
    })
}

/// A machine whose own answers are lost, so that hand-made ones take their place.
struct Forger {
    machine: usize,
    validator: ValidatorId,
}

impl Forger {
    fn new(network: &mut Simulation, machine: usize, validator: u32) -> Self {
        network.impose(Rule::lose(machine, ALL).only(|sent| {
            matches!(sent, Message::Consensus(Consensus::Answer(it)) if !it.report.record_lost)
        }));
        Self { machine, validator: ValidatorId(validator) }
    }

    /// Shows `vote` to its signer, in an answer from the height `at`.
    fn show(
        &self,
        network: &mut Simulation,
        (keys, at): (Signer, Height),
        to: Inquiry,
        vote: Vote,
    ) {
        let victim = vote.signer.0 as usize;
        let report = Report {
            inquiry: to,
            signer: self.validator,
            open_height: at,
            committee: network.committee_at(at).hash(),
            voting: false,
            record_lost: true,
            shown: vec![vote],
        };
        let answer = Consensus::Answer(Box::new(report.sign(&network.genesis().hash(), &keys)));
        network.transmit(self.machine, victim, &Message::Consensus(answer));
    }
}

/// Machine 6 shows the others their own commits, each with its Ed25519 half signed anew. If it is
/// not among the `keyed`, it answers as of height 1, with an Ed25519 key alone.
fn show_votes_with_a_half_signed_anew(keyed: usize) {
    let mut network = running_with(1, Setup { schemes: Schemes::Real, ..Setup::new(7) });
    network.register_keys(0..keyed, Scheme::ML_DSA_65);
    network.schedule(Suite::HYBRID, Height(20));
    network.run_until(Height(25));
    assert_eq!(network.suite_at(Height(25)), Suite::HYBRID);
    network.corrupt(6, []);
    let forger = Forger::new(&mut network, 6, 6);

    let (sent, end) = (tap(&mut network), network.now() + seconds(20));
    let (mut read, mut shown) = (0, HashSet::new());
    while network.now() < end {
        network.run_for(Duration::from_millis(20));
        let votes: Vec<_> = sent.borrow()[read..].iter().filter_map(vote_in).cloned().collect();
        read = sent.borrow().len();
        for mut vote in votes.into_iter().filter(|it| is_commit(&it.statement) && it.signer.0 < 6) {
            let Some(inquiry) = last_inquiry(&sent.borrow(), vote.signer) else { continue };
            if !shown.insert((vote.signer, vote.statement)) {
                continue;
            }
            let bound = Bound(network.committee_at(vote.statement.height).hash(), vote.statement);
            let message = signed_bytes(&network.genesis().hash(), Suite::HYBRID, &bound);
            let broken = network.secret_of(vote.signer.0 as usize, Scheme::ED25519);
            vote.signatures.0[..64].copy_from_slice(&sign_anew(&broken, &message));
            let from = match keyed {
                7 => (network.signer_of(6), vote.statement.height),
                _ => (network.secret_of(6, Scheme::ED25519).into(), Height(1)),
            };
            forger.show(&mut network, from, inquiry, vote);
        }
    }
    assert!(shown.len() > 100 && network.height() > Height(50));
    assert!((0..6).all(|node| network.status(node).standing == Standing::Voting));
}

#[test]
fn a_vote_with_one_half_signed_anew_is_no_sign_of_a_twin() {
    show_votes_with_a_half_signed_anew(7);
}

#[test]
fn an_answer_under_an_old_committee_stops_nobody() {
    show_votes_with_a_half_signed_anew(6);
}

#[test]
fn a_far_off_vote_under_a_retired_key_does_not_silence_a_restored_validator() {
    let mut network = running(2, 7);
    let retired = network.secret_of(3, Scheme::ED25519).into();
    network.back_up(3);
    network.register_keys(0..7, Scheme::ML_DSA_65);
    network.schedule(Suite::HYBRID, Height(20));
    network.run_until(Height(21));
    network.schedule(Suite::LATTICE, Height(40));
    network.run_until(Height(45));
    assert_eq!(network.suite_at(Height(45)), Suite::LATTICE);

    // The forger links under validator 0's genesis key, before the victim has learnt of later ones.
    let machine = network.add_twin(0);
    network.kill(0);
    network.withhold_keys(machine, Scheme::ML_DSA_65);
    network.start(machine);
    let forger = Forger::new(&mut network, machine, 0);
    network.restore(3);
    let slow = network.impose(Rule::lose(ALL, 3).of_kinds([Kind::Sync]));
    let sent = tap(&mut network);
    network.start(3);
    network.run_for(seconds(2));

    let (genesis, first) = (network.genesis().hash(), network.committee_at(Height(1)).hash());
    let far_off = Vote::sign(&genesis, first, skip(Height(1 << 60), 0), ValidatorId(3), &retired);
    network.note_forged(&far_off);
    let inquiry = last_inquiry(&sent.borrow(), ValidatorId(3)).unwrap();
    let from = (network.secret_of(machine, Scheme::ED25519).into(), Height(1));
    forger.show(&mut network, from, inquiry, far_off);
    network.run_for(Duration::from_millis(300));
    network.lift(slow);
    network.kill(machine);

    // With two of seven down, every block needs its votes.
    network.wait_until_voting(3);
    network.run_until(network.height() + 3);
    network.kill(1);
    network.run_until(network.height() + 5);
    network.audit();
}

#[test]
fn a_node_that_knows_a_later_committee_takes_no_vote_that_is_shown_under_its_own() {
    let mut network = running(3, 7);
    let (own, liars) =
        (network.secret_of(3, Scheme::ED25519), network.secret_of(6, Scheme::ED25519));
    network.kill(3);
    network.register_keys([0, 1, 2, 4, 5, 6], Scheme::ML_DSA_65);
    network.schedule(Suite::HYBRID, Height(20));
    network.run_until(Height(25));
    network.corrupt(6, []);
    let forger = Forger::new(&mut network, 6, 6);

    // Its headers reach the hybrid era, while its open height stays in the classical one.
    let starved = network.impose(Rule::lose(ALL, 3).of_state());
    let sent = tap(&mut network);
    network.start(3);
    network.wait_for(|network| network.chain_of(3).extent().headers > Height(20));
    network.run_for(seconds(5));
    let open = network.status(3).open_height;
    assert_eq!(network.suite_at(open), Suite::CLASSICAL);

    let (genesis, committee) = (network.genesis().hash(), network.committee_at(open).hash());
    let forged = Vote::sign(&genesis, committee, skip(open, 7), ValidatorId(3), &own.into());
    network.note_forged(&forged);
    let inquiry = last_inquiry(&sent.borrow(), ValidatorId(3)).unwrap();
    forger.show(&mut network, (liars.into(), open), inquiry, forged.clone());
    network.run_for(seconds(2));
    assert!(!network.record_of(3).contains(&forged.statement) && !network.status(3).record_lost);

    network.lift(starved);
    network.wait_for(|network| network.status(3).caught_up);
}

/// Only node 0 commits the handover. Node 3 restarts and gets its header, and then node 0 is gone.
fn with_a_handover_whose_body_no_peer_gives(has_voted: bool) -> (Simulation, Height) {
    let (mut network, handover) = (running(4, 4), Height(19));
    network.register_keys(0..4, Scheme::ML_DSA_65);
    network.schedule(Suite::HYBRID, handover.next());
    network.wait_for(|network| (0..4).all(|node| network.status(node).open_height == handover));

    if !has_voted {
        network.impose(Rule::lose(ALL, 3).both_ways().of_kinds([Kind::Proposal]));
    }
    network.impose(Rule::lose(ALL, 1..4).of_kinds([Kind::Commit, Kind::Certificate]));
    network.impose(Rule::lose(ALL, 1..3).of_kinds([Kind::Sync]));
    network.impose(Rule::lose(ALL, 3).of_state());
    network.run_until(handover);
    network.chain_of(0).prune_bodies(handover.next());
    network.kill(3);
    network.start(3);
    network.wait_for(|network| network.chain_of(3).extent().headers == handover);
    network.kill(0);
    network.heal();
    (network, handover)
}

#[test]
fn a_voter_that_gets_only_the_header_of_a_handover_commits_its_own_copy_and_all_go_on() {
    let (mut network, handover) = with_a_handover_whose_body_no_peer_gives(true);
    let no_sync = network.impose(Rule::lose(3, ALL).of_kinds([Kind::Sync]));
    network.wait_for(|network| network.status(3).open_height > handover);
    assert_eq!([1, 2].map(|node| network.status(node).open_height), [handover; 2]);

    // Its peers can get the block only from it.
    network.lift(no_sync);
    network.run_until(handover + 5);
    network.audit();
}

#[test]
fn a_node_that_holds_only_the_header_of_a_handover_helps_to_decide_its_block_again() {
    let (mut network, handover) = with_a_handover_whose_body_no_peer_gives(false);
    network.impose(Rule::lose(3, ALL).of_kinds([Kind::Sync]));
    network.wait_for(|network| network.status(3).standing == Standing::Voting);
    assert_eq!(network.status(3).open_height, handover);

    // The word of the superseded committee held for that height alone.
    network.wait_for(|network| network.status(3).open_height > handover);
    assert_eq!(network.status(3).standing, Standing::CatchingUp);
    network.run_until(handover + 5);
    network.audit();
}
