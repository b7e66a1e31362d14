//! What protocol version 6 mends in governance. Version 5 keeps its verdicts, so each story fails there.

use keyturn_chain::ValidatorId;
use keyturn_chain::control::view::Ending;
use keyturn_chain::control::{
    Change, Membership, Parameter, Proposal, ProposalId, Replacement, Request, Share,
};
use keyturn_crypto::{ProtocolVersion, SecretKey, Suite};

use crate::chain::{Chain, ED25519, ML_DSA_65};

const V5: ProtocolVersion = ProtocolVersion::V5;
const V6: ProtocolVersion = ProtocolVersion::V6;
const VICTIM: u32 = 3;

fn chain(version: ProtocolVersion) -> Chain {
    let mut chain = Chain::of_version_1(10);
    chain.enact(Change::Version(version));
    chain
}

impl Chain {
    fn votes_with(&self, id: u32, key: &SecretKey) -> bool {
        let member = self.governance.committee().member(ValidatorId(id)).unwrap();
        member.keys.get(key.public().scheme) == Some(key.public())
    }

    /// The quorum that approves needs the victim.
    fn approve_replacement(&mut self) -> ProposalId {
        let signer = self.new_signer();
        self.nodes[VICTIM as usize].keyring.0 = signer.secrets().to_vec();
        let keys = Replacement::sign(&self.genesis.hash(), ValidatorId(VICTIM), &signer);
        let id = self.propose(0, self.terms(Change::Keys(keys))).unwrap();
        self.all(1..7, Request::Approve(id));
        id
    }

    /// Runs `blocks` in which too few nodes answer any candidate that has a proposal behind it.
    fn fail_each_proposal_for(&mut self, blocks: u64) {
        for _ in 0..blocks {
            let candidate = self.governance.candidate().map(|it| it.first_height);
            let due = self.view().pending.map(|it| it.terms.activation_height);
            self.set_up(6..10, candidate.is_none() || candidate != due);
            self.run_for(1);
        }
    }
}

fn any_change() -> Change {
    Change::Parameters(vec![Parameter::LastingPerSecond(7)])
}

fn removal_of(id: u32) -> Change {
    Change::Members(Membership { remove: vec![ValidatorId(id)], ..Membership::default() })
}

fn a_thief_cancels(version: ProtocolVersion) {
    for blocks_later in [0, 5] {
        let mut chain = chain(version);
        let id = chain.approve_replacement();
        chain.run_for(blocks_later);
        chain.all([VICTIM], Request::Cancel(id));
        chain.run_for(30);
        assert_eq!(chain.ending(id), Some(Ending::Activated), "the stolen keys stay");
    }
}

#[test]
fn stolen_keys_cannot_take_back_the_approval_of_their_replacement() {
    a_thief_cancels(V6);
}

#[test]
#[should_panic(expected = "the stolen keys stay")]
fn only_from_version_6_stolen_keys_cannot_stop_their_replacement() {
    a_thief_cancels(V5);
}

#[test]
fn replaced_keys_can_complete_a_cancellation_and_nodes_of_version_5_offer_no_other() {
    for version in [V5, V6] {
        let mut chain = chain(version);
        let id = chain.approve_replacement();
        let is_refused = |chain: &Chain, by| {
            chain.governance.withdraws_approval(ValidatorId(by), &Request::Cancel(id)).is_some()
        };
        assert_eq!([VICTIM, 4].map(|by| is_refused(&chain, by)), [version == V5, false]);
        chain.all(4..10, Request::Cancel(id));
        assert!(!is_refused(&chain, VICTIM));
        chain.all([VICTIM], Request::Cancel(id));
        assert_eq!(chain.ending(id), Some(Ending::Cancelled));
    }
}

fn rotate_beside_a_failing_proposal(version: ProtocolVersion, change: Change) {
    let mut chain = chain(version);
    let (id, _) = chain.nominate(chain.terms(change));
    chain.set_up(6..10, false);
    let keys = chain.register(0..1, ED25519);
    chain.fail_each_proposal_for(40);
    assert_eq!(chain.ending(id), None);
    assert!(chain.votes_with(0, &keys[0]), "the rotation waits for the proposal");
    chain.set_up(0..10, true);
    chain.run_for(30);
    assert_eq!(chain.ending(id), Some(Ending::Activated));
}

#[test]
fn a_key_rotates_although_a_proposal_fails_at_every_try() {
    rotate_beside_a_failing_proposal(V6, any_change());
    rotate_beside_a_failing_proposal(V6, removal_of(1));
}

#[test]
#[should_panic(expected = "the rotation waits for the proposal")]
fn known_limit_a_key_rotates_beside_a_failing_proposal_to_remove_its_owner() {
    rotate_beside_a_failing_proposal(V6, removal_of(0));
}

#[test]
#[should_panic(expected = "the rotation waits for the proposal")]
fn only_from_version_6_a_key_rotates_beside_a_failing_proposal() {
    rotate_beside_a_failing_proposal(V5, any_change());
}

#[test]
fn a_proposal_does_not_give_its_last_chance_to_rotations() {
    let mut chain = chain(V6);
    let terms = chain.terms(any_change());
    let (id, at) = chain.nominate(Proposal { deadline: terms.activation + 29, ..terms });
    chain.set_up(6..10, false);
    let keys = chain.register(0..1, ED25519);
    chain.fail_each_proposal_for(at + 10 - chain.height());
    assert!(chain.ending(id).is_none() && !chain.votes_with(0, &keys[0]));
    chain.run_until(at + 20);
    assert_eq!(chain.ending(id), Some(Ending::Activated));
}

fn decline_a_rotation(version: ProtocolVersion) {
    for rotating in [1, 2] {
        let mut chain = chain(version);
        let old = chain.nodes[0].keyring.0[0].clone();
        let new = chain.register(0..rotating, ED25519);
        chain.run_for(4);
        assert!(chain.governance.candidate().is_some());
        chain.nodes[0].keyring.0.pop();
        chain.run_for(5);
        assert!(chain.votes_with(0, &old), "the lost key is in force");
        assert!(new.get(1).is_none_or(|key| chain.votes_with(1, key)));

        chain.nodes[0].keyring.0.push(new[0].clone());
        chain.run_for(10);
        assert!(chain.votes_with(0, &new[0]));
    }
}

#[test]
fn a_member_that_declines_its_rotation_keeps_its_key_and_holds_up_no_other() {
    decline_a_rotation(V6);
}

#[test]
#[should_panic(expected = "the lost key is in force")]
fn only_from_version_6_a_declined_rotation_takes_no_effect() {
    decline_a_rotation(V5);
}

fn register_anew_after_the_cut_off(version: ProtocolVersion) {
    for is_up in [true, false] {
        let mut chain = chain(version);
        let (_, at) = chain.nominate_hybrid(Share::DEFAULT_READY);
        chain.lose_lattice_keys(0..1);
        chain.set_up(0..1, is_up);
        let new = chain.register(0..1, ML_DSA_65);
        chain.run_until(at);
        assert_eq!(chain.suite(), Suite::HYBRID);
        assert!(chain.votes_with(0, &new[0]), "the lost key is in force");
    }
}

#[test]
fn a_key_that_is_registered_after_the_cut_off_takes_the_place_of_a_lost_one() {
    register_anew_after_the_cut_off(V6);
}

#[test]
#[should_panic(expected = "the lost key is in force")]
fn only_from_version_6_a_lost_key_gives_way_to_its_successor() {
    register_anew_after_the_cut_off(V5);
}
