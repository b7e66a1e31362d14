//! Seeded runs of random requests. The chain's own checks hold at every block.

use keyturn_chain::control::view::Ending;
use keyturn_chain::control::{Change, Control, Membership, Parameter, Replacement, Request};
use keyturn_chain::{Member, ValidatorId, Weight};
use keyturn_crypto::{ProtocolVersion, PublicKey, Suite};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::chain::*;

fn change(chain: &mut Chain, random: &mut StdRng) -> Change {
    let id = ValidatorId(random.random_range(0..9));
    match random.random_range(0..12) {
        0 => Change::Version(ProtocolVersion(random.random_range(2..4))),
        10 => Change::SuiteWithWindow(Suite::HYBRID, random.random_range(0..3)),
        11 => Change::Parameters(vec![Parameter::BlockMs(random.random_range(200..1000))]),
        1 => Change::Members(Membership { remove: vec![id], ..Default::default() }),
        2 => Change::Members(Membership {
            add: vec![chain.applicant(5)],
            reweigh: vec![(id, Weight(random.random_range(1..30)))],
            ..Default::default()
        }),
        3 => {
            let signer = chain.new_signer();
            Change::Keys(Replacement::sign(&chain.genesis.hash(), id, &signer))
        }
        _ => {
            let schemes = [ED25519, ML_DSA_65, ML_DSA_87].into_iter().filter(|_| random.random());
            Change::Suite(Suite::new(schemes).unwrap_or(Suite::HYBRID))
        }
    }
}

fn control(chain: &mut Chain, id: u32, random: &mut StdRng) -> Option<Control> {
    let view = chain.view();
    let live = view.pending.iter().map(|pending| &pending.terms).chain(&view.open);
    let live: Vec<_> = live.map(|live| live.proposal).collect();
    let request = match random.random_range(0..40) {
        0..4 => {
            let key = chain.new_key(*[ED25519, ML_DSA_65, ML_DSA_87].choose(random)?);
            return Some(chain.author(id).register(&key));
        }
        4 => {
            let change = change(chain, random);
            let mut proposal = chain.terms(change);
            proposal.deadline = proposal.activation + 20;
            Request::Propose(proposal)
        }
        5..20 => Request::Approve(*live.choose(random)?),
        20 => Request::Cancel(*live.choose(random)?),
        _ => return None,
    };
    Some(chain.author(id).sign(request))
}

/// Just after a cut-off, some nodes lose the keys that only the candidate has.
fn lose_coming_keys(chain: &mut Chain, random: &mut StdRng) {
    let (present, Some(candidate)) = (chain.governance.committee(), chain.governance.candidate())
    else {
        return;
    };
    for member in candidate.members.iter().filter(|_| random.random_ratio(1, 4)) {
        let stays = |key: &PublicKey| {
            let holds = |member: &Member| member.keys.get(key.scheme) == Some(key);
            !holds(member) || present.member(member.id).is_some_and(holds)
        };
        chain.nodes[member.id.0 as usize].keyring.0.retain(|key| stays(key.public()));
    }
}

#[test]
fn no_run_of_requests_schedules_a_committee_whose_nodes_cannot_form_a_quorum() {
    let mut activations = 0;
    for seed in 0..24 {
        let (mut chain, mut random) = (Chain::of_version_1(7), StdRng::seed_from_u64(seed));
        if seed >= 16 {
            chain.enact(Change::Version(ProtocolVersion::V6));
        } else if seed >= 8 {
            chain.enact(Change::Version(ProtocolVersion::V5));
        } else if seed % 2 == 1 {
            chain.enact(VERSION_3);
        }
        for _ in 0..250 {
            let known = chain.all_keys.0.len();
            let controls = chain.keyed().into_iter().map(|id| control(&mut chain, id, &mut random));
            let controls: Vec<_> = controls.flatten().collect();
            // One new key in five never reaches a node.
            let arrived = chain.all_keys.0[known..].iter().filter(|_| random.random_ratio(4, 5));
            let arrived: Vec<_> = arrived.cloned().collect();
            chain.nodes.iter_mut().for_each(|node| node.keyring.0.extend(arrived.clone()));
            chain.block(&controls);
            if chain.height() % 10 == 5 {
                lose_coming_keys(&mut chain, &mut random);
            }

            let committee = chain.governance.committee();
            let able = committee.keyed().filter(|member| {
                chain.nodes[member.id.0 as usize].keyring.signer(&member.keys).is_ok()
            });
            let able = able.map(|member| member.weight).sum();
            assert!(committee.is_quorum(able), "seed {seed}, height {}", chain.height());
        }
        let past = chain.view().past;
        activations += past.iter().filter(|past| past.ending == Ending::Activated).count();
    }
    assert!(activations >= 40, "only {activations} proposals activated");
}
