//! Proof files that start at a checkpoint's committee, and not at genesis.

use keyturn_chain::{
    Ballot, Checkpoint, Distrust, Handover, Header, ProofFile, Rejection, Roster, Statement,
    Subject, Support, Trust, Weight,
};

use crate::world::{Signing, World, successor};

const SIGNERS: std::ops::Range<u32> = 0..4;

/// A proof of `header` with every handover, made for the checkpoint at height 21.
fn proof(world: &World, header: &Header, signing: Signing) -> ProofFile {
    ProofFile {
        network: world.genesis.hash(),
        subject: Subject::Block(header.clone().into()),
        support: Support::Certificate { via: None, certificate: signing.by(SIGNERS) },
        handovers: world.handovers.clone(),
        checkpoint_header: Some(world.header(21).clone()),
    }
}

fn short_proof(world: &World, height: u64) -> ProofFile {
    let header = world.header(height);
    proof(world, header, world.signing(header)).shortened()
}

/// The verdict of a verifier that holds the header of its checkpoint, if it has one.
fn verdict(world: &World, proof: &ProofFile, checkpoint: Option<u64>) -> Result<(), Distrust> {
    let header = checkpoint.map(|height| world.header(height));
    let mut trust = Trust::new(&world.genesis, header.map(Checkpoint::of))?;
    header.map(|header| trust.learn_checkpoint(header.clone())).transpose()?;
    proof.verify(&mut trust).map(drop)
}

#[test]
fn a_short_proof_convinces_only_those_whose_checkpoint_names_its_committee() {
    let world = World::new(&[1; 4]);
    let short = short_proof(&world, 23);
    assert_eq!(short.handovers, world.handovers[1..]);
    for checkpoint in [19, 21, 22] {
        assert_eq!(verdict(&world, &short, Some(checkpoint)), Ok(()));
    }
    for checkpoint in [None, Some(5), Some(18)] {
        assert_eq!(verdict(&world, &short, checkpoint), Err(Distrust::StartsLate(2)));
    }
    let below = verdict(&world, &short, Some(23));
    assert!(matches!(below, Err(Distrust::NeedsPath(_))), "{below:?}");
}

#[test]
fn a_short_proof_cannot_bring_a_committee_of_its_own() {
    let world = World::new(&[1; 4]);
    let mut roster = Roster::clone(world.committee(23));
    roster.members[0].weight = Weight(100);
    let committee = world.committee(23).with_roster(roster);
    let hash = committee.hash();
    let header = Header { committee: hash, next_committee: hash, ..world.header(23).clone() };
    let signing = Signing { committee: hash, ..world.signing(&header) };
    let handovers = vec![Handover { committee, ..world.handovers[1].clone() }];
    let forged = ProofFile { handovers, ..proof(&world, &header, signing) };
    assert_eq!(verdict(&world, &forged, Some(21)), Err(Distrust::StartsLate(2)));
}

#[test]
fn the_handovers_after_the_checkpoint_s_committee_are_all_verified() {
    let world = World::new(&[1; 4]);
    let old = world.committee(23);
    let committee = old.with_roster(successor(old, old.suite));
    let (hash, last) = (committee.hash(), committee.first_height.back(1));
    let header = Header { height: last, next_committee: hash, ..world.header(23).clone() };
    let sealing = world.signing(&header);
    let first = Header { height: last.next(), committee: hash, ..header.clone() };
    let ballot = Ballot::Commit(first.hash());
    let statement = Statement { height: first.height, ballot, ..sealing.statement };
    let mut short = proof(&world, &first, Signing { committee: hash, statement, ..sealing });
    short.handovers.push(Handover { header, seal: sealing.by(SIGNERS), committee });
    let mut short = short.shortened();
    assert_eq!(verdict(&world, &short, Some(21)), Ok(()));

    short.handovers[1].seal = sealing.by(0..2);
    let refusal = verdict(&world, &short, Some(21));
    assert!(matches!(refusal, Err(Distrust::Invalid(Rejection::NoQuorum { .. }))), "{refusal:?}");
}
