//! From protocol version 5, the next committee takes over only if it accepts.

use std::ops::Range;

use keyturn_chain::control::view::{Ending, Stage};
use keyturn_chain::control::{
    Change, Control, Dropped, Membership, Notice, Parameter, Proposal, ProposalId, Refusal,
    Replacement, Request, Ruling, Share, UnsignedNotice, Word,
};
use keyturn_chain::{Epochs, Height, LastingLimits, SeatId, ValidatorId};
use keyturn_crypto::{Keys, ProtocolVersion, Suite};

use crate::chain::{Chain, ED25519, HYBRID, ML_DSA_65};

/// Ten validators, with epochs of so many blocks.
fn chain(epoch_blocks: u64) -> Chain {
    let validators = Vec::from_iter((0..10).map(|operator| (operator, 10)));
    Chain::with_epochs(&validators, Epochs(epoch_blocks))
}

impl Chain {
    /// Passes `proposal`, and runs until its cut-off has made a candidate.
    pub fn nominate(&mut self, proposal: Proposal) -> (ProposalId, u64) {
        let (activation, id) = (proposal.activation, self.pass(proposal));
        self.run_until(self.genesis.epochs().cut_off_for(activation).0);
        assert_eq!(self.view().candidate.unwrap().first_height, activation);
        (id, activation.0)
    }

    pub fn nominate_hybrid(&mut self, min_ready: Share) -> (ProposalId, u64) {
        self.register(0..10, ML_DSA_65);
        self.nominate(Proposal { min_ready, ..self.terms(HYBRID) })
    }

    pub fn lose_lattice_keys(&mut self, nodes: Range<usize>) {
        for node in &mut self.nodes[nodes] {
            node.keyring.0.retain(|key| key.public().scheme != ML_DSA_65);
        }
    }

    pub fn set_up(&mut self, nodes: Range<usize>, up: bool) {
        self.nodes[nodes].iter_mut().for_each(|node| node.up = up);
    }

    fn notice(&self, id: u32, after: u64, word: Word, keys: &Keys) -> Control {
        let notice = Notice { after: Height(after), word };
        UnsignedNotice { validator: ValidatorId(id), suite: self.suite(), notice }
            .sign(&self.genesis.hash(), &self.all_keys.signer(keys).unwrap())
    }

    /// The present keys of `id`, and those in the candidate.
    fn keys_around(&self, id: u32) -> [Keys; 2] {
        [self.governance.committee(), self.governance.candidate().unwrap()]
            .map(|committee| committee.member(ValidatorId(id)).unwrap().keys.clone())
    }

    #[track_caller]
    fn assert_postponed(&self, to: u64, because: &str) {
        let pending = self.pending();
        assert_eq!((pending.state, pending.terms.activation_height.0), (Stage::Postponed, to));
        assert!(pending.postponed_because.as_ref().unwrap().contains(because), "{pending:?}");
    }
}

#[test]
fn keys_that_go_after_the_cut_off_postpone_the_switch_until_they_are_back() {
    let mut chain = chain(10);
    let (id, at) = chain.nominate_hybrid(Share::LEAST_READY);
    chain.lose_lattice_keys(0..5);
    chain.run_until(at - 2);
    let candidate = chain.view().candidate.unwrap();
    assert_eq!((candidate.accepted.len(), candidate.declined.len()), (5, 5));
    assert!(candidate.obstacle.is_some() && chain.pending().not_ready.len() == 5);
    chain.run_until(at);
    assert_eq!(chain.suite(), Suite::CLASSICAL);
    chain.assert_postponed(at + 10, "declined, which left weight 50");

    (0..5).for_each(|node| chain.nodes[node].keyring = chain.all_keys.clone());
    chain.run_until(at + 10);
    assert_eq!((chain.ending(id), chain.keyed().len()), (Some(Ending::Activated), 10));
}

#[test]
fn silence_is_no_decline_but_a_quorum_must_accept() {
    for (silent, suite) in [(3, Suite::HYBRID), (4, Suite::CLASSICAL)] {
        let mut chain = chain(10);
        let (_, at) = chain.nominate_hybrid(Share::ALL);
        chain.set_up(0..silent, false);
        chain.run_until(at);
        assert_eq!(chain.suite(), suite);
    }
}

#[test]
fn declines_must_leave_min_ready_met() {
    for (declining, suite) in [(1, Suite::HYBRID), (2, Suite::CLASSICAL)] {
        let mut chain = chain(10);
        let (_, at) = chain.nominate_hybrid(Share::DEFAULT_READY);
        chain.lose_lattice_keys(0..declining);
        chain.run_until(at);
        assert_eq!(chain.suite(), suite);
    }
}

#[test]
fn a_node_declines_at_once_and_accepts_late_and_its_last_answer_counts() {
    let mut chain = chain(100);
    let (id, at) = chain.nominate_hybrid(Share::ALL);
    chain.lose_lattice_keys(0..1);
    chain.run_for(3);
    chain.nodes[0].keyring = chain.all_keys.clone();
    chain.run_until(at - 22);
    let candidate = chain.view().candidate.unwrap();
    assert_eq!((candidate.accepted, candidate.declined), (vec![], vec![ValidatorId(0)]));
    chain.run_until(at);
    assert_eq!(chain.ending(id), Some(Ending::Activated));
}

#[test]
fn an_answer_counts_only_by_the_right_keys_for_this_candidate_and_in_its_turn() {
    let mut chain = chain(100);
    chain.nominate_hybrid(Share::ALL);
    let ([old, new], now) = (chain.keys_around(0), chain.height());
    let candidate = chain.view().candidate.unwrap().committee;
    let (accept, decline) = (Word::Accept { candidate, seat: None }, Word::Decline { candidate });
    let other = Word::Decline { candidate: chain.governance.committee().hash() };
    for (after, word, keys, dropped) in [
        (now, accept, &old, Dropped::BadSignature),
        (now, decline, &new, Dropped::BadSignature),
        (now, other, &old, Dropped::StaleNotice),
        (now + 1, accept, &new, Dropped::StaleNotice),
        (now - Notice::LIFE, accept, &new, Dropped::StaleNotice),
    ] {
        assert_eq!(chain.governance.dry_run(&chain.notice(0, after, word, keys)), Err(dropped));
    }
    let sequence = chain.governance.sequence(ValidatorId(0));
    let (first, second) =
        (chain.notice(0, now - 1, accept, &new), chain.notice(0, now, decline, &old));
    assert_eq!(chain.block(&[first.clone(), second.clone()]), [Some(Ruling::Applied), None]);
    assert_eq!(chain.block(&[first.clone(), second.clone()]), [None, Some(Ruling::Applied)]);
    assert_eq!(chain.block(&[first, second]), [None, None]);
    assert_eq!(chain.governance.sequence(ValidatorId(0)), sequence);
}

#[test]
fn approvals_are_counted_again_at_the_cut_off_and_at_the_handover() {
    for blocks_before in [6, 2] {
        let mut chain = chain(10);
        chain.register(0..10, ML_DSA_65);
        let proposal = chain.terms(HYBRID);
        let (at, id) = (proposal.activation.0, chain.propose(0, proposal).unwrap());
        chain.all(1..7, Request::Approve(id));
        chain.run_until(at - blocks_before);
        assert_eq!(chain.pending().ready_weight.0, 100);
        assert_eq!(chain.all([6], Request::Cancel(id)), Ruling::Applied);
        chain.assert_postponed(at + 10, "only weight 60 still approved");
    }
}

#[test]
fn a_cancellation_is_a_decline_and_a_quorum_of_them_ends_the_candidacy() {
    for (cancelling, ending) in [(2, None), (7, Some(Ending::Cancelled))] {
        let mut chain = chain(10);
        let (id, at) = chain.nominate_hybrid(Share::DEFAULT_READY);
        chain.run_until(at - 2);
        chain.all(0..cancelling, Request::Cancel(id));
        chain.run_until(at + 20);
        assert_eq!((chain.suite(), chain.ending(id)), (Suite::CLASSICAL, ending));
    }
}

#[test]
fn a_proposal_whose_last_candidate_fails_lapses() {
    let mut chain = chain(10);
    chain.register(0..10, ML_DSA_65);
    let terms = chain.terms(HYBRID);
    let (id, at) = chain.nominate(Proposal { deadline: terms.activation + 9, ..terms });
    chain.set_up(0..4, false);
    chain.run_until(at - 1);
    assert_eq!(chain.ending(id), Some(Ending::Lapsed));
}

#[test]
fn a_newcomers_keys_stay_its_own_through_a_failed_candidacy() {
    let mut chain = chain(10);
    let add = vec![chain.applicant(10)];
    let (_, at) =
        chain.nominate(chain.terms(Change::Members(Membership { add, ..Membership::default() })));
    chain.set_up(0..4, false);
    let copied = chain.author(9).register(&chain.nodes[10].keyring.0[0]);
    assert_eq!(chain.send(&copied), Ruling::Refused(Refusal::DuplicateKey));
    chain.run_until(at);
    chain.assert_postponed(at + 10, "weight 70 of the new committee accepted");
    chain.set_up(0..4, true);
    chain.run_until(at + 10);
    assert_eq!(chain.keyed().len(), 11);
}

#[test]
fn a_thief_cannot_decline_or_cancel_away_the_replacement_whose_acceptance_takes_the_seat() {
    let mut chain = chain(10);
    let (victim, signer, seat) = (ValidatorId(3), chain.new_signer(), SeatId([7; 16]));
    chain.nodes[3].keyring.0 = signer.secrets().to_vec();
    let change = Change::Keys(Replacement::sign(&chain.genesis.hash(), victim, &signer));
    let (id, at) = chain.nominate(Proposal { min_ready: Share::ALL, ..chain.terms(change) });
    chain.set_up(3..4, false);
    let ([stolen, new], now) = (chain.keys_around(3), chain.height());
    let candidate = chain.view().candidate.unwrap().committee;
    let decline = chain.notice(3, now, Word::Decline { candidate }, &stolen);
    let accept = chain.notice(3, now, Word::Accept { candidate, seat: Some(seat) }, &new);
    let cancel = chain.author(3).sign(Request::Cancel(id));
    let applied = Some(Ruling::Applied);
    assert_eq!(chain.block(&[decline, cancel, accept]), [None, applied, applied]);
    chain.run_until(at);
    assert_eq!(chain.ending(id), Some(Ending::Activated));
    assert_eq!(chain.governance.occupant(victim).unwrap().id, seat);
}

#[test]
fn in_version_5_a_replacement_whose_quorum_needs_the_stolen_keys_waits_for_one_more_approval() {
    let validators = Vec::from_iter((0..10).map(|operator| (operator, 10)));
    let mut chain = Chain::starting(ProtocolVersion::V5, &validators, Epochs(10));
    let (victim, signer) = (ValidatorId(3), chain.new_signer());
    chain.nodes[3].keyring.0 = signer.secrets().to_vec();
    let change = Change::Keys(Replacement::sign(&chain.genesis.hash(), victim, &signer));
    let proposal = chain.terms(change);
    let (at, id) = (proposal.activation.0, chain.propose(0, proposal).unwrap());
    chain.all(0..7, Request::Approve(id));
    chain.run_until(at - 2);
    assert!(chain.governance.candidate().is_some());
    let by_the_thief = chain.author(3).sign(Request::Cancel(id));
    chain.block(&[by_the_thief]);
    chain.run_until(at);
    assert_eq!(chain.ending(id), None);

    chain.all(7..8, Request::Approve(id));
    chain.run_until(at + chain.genesis.epoch_blocks);
    assert_eq!(chain.ending(id), Some(Ending::Activated));
}

#[test]
fn rotated_keys_wait_until_a_quorum_accepts_them() {
    let mut chain = chain(10);
    let (before, keys) = (chain.governance.committee().clone(), chain.register(0..4, ED25519));
    while chain.governance.candidate().is_none() {
        chain.run_for(1);
    }
    (0..4).for_each(|node| drop(chain.nodes[node].keyring.0.pop()));
    chain.run_for(20);
    assert_eq!(*chain.governance.committee(), before);

    (0..4).for_each(|node| chain.nodes[node].keyring.0.push(keys[node].clone()));
    chain.run_for(20);
    assert_eq!(chain.governance.committee().members[3].keys.get(ED25519), Some(keys[3].public()));
}

#[test]
fn a_late_key_window_ends_on_time_although_the_candidate_fails() {
    let mut chain = chain(10);
    chain.register(0..8, ML_DSA_65);
    chain.enact(Change::SuiteWithWindow(Suite::HYBRID, 2));
    let end = chain.height() + 20;
    let change = Change::Parameters(vec![Parameter::MaxAccounts(5)]);
    chain.pass(Proposal { activation: Height(end), ..chain.terms(change) });
    chain.run_until(end - 8);
    chain.register(8..9, ML_DSA_65);
    chain.run_until(end - 5);
    chain.set_up(0..4, false);
    chain.run_until(end);
    chain.assert_postponed(end + 10, "accepted");
    let committee = chain.governance.committee();
    assert_eq!((committee.first_height.0, chain.keyed().len()), (end, 9));
    assert!(!committee.trusts_old_keys() && committee.members[9].keys == Keys::default());
    assert_ne!(chain.governance.account_rules().max_accounts, 5);
}

#[test]
fn proposals_set_the_limits_on_lasting_references_from_version_5() {
    let limit = |count| Change::Parameters(vec![Parameter::LastingPerAccount(count)]);
    let early = Chain::of_version_3();
    let control = early.author(0).sign(Request::Propose(early.terms(limit(5))));
    assert_eq!(early.governance.dry_run(&control), Err(Dropped::NeedsVersion(ProtocolVersion::V5)));
    let mut chain = chain(10);
    assert_eq!(chain.refusal(limit(0)), Some(Refusal::BadParameter));
    chain.enact(limit(5));
    assert_eq!(
        chain.governance.lasting_limits(),
        LastingLimits { per_account: 5, ..LastingLimits::FIRST }
    );
}

#[test]
fn a_bare_quorum_that_adds_weight_is_never_shown_to_lack_approvals() {
    let mut chain = chain(10);
    let add = vec![chain.applicant(10)];
    let proposal = chain.terms(Change::Members(Membership { add, ..Membership::default() }));
    let id = chain.propose(0, proposal).unwrap();
    chain.all(1..7, Request::Approve(id));
    while chain.ending(id).is_none() {
        assert!(!chain.pending().terms.prospect.lacks_approvals, "at {}", chain.height());
        chain.run_for(1);
    }
    assert_eq!(chain.ending(id), Some(Ending::Activated));
}

#[test]
fn no_validator_is_shown_as_ready_after_its_decline_has_postponed_the_change() {
    let mut chain = chain(120);
    let (_, at) = chain.nominate_hybrid(Share::DEFAULT_READY);
    chain.lose_lattice_keys(0..2);
    chain.run_until(at);
    for _ in 0..120 {
        assert!(chain.view().validators[..2].iter().all(|it| !it.ready));
        chain.run_for(1);
    }
}

#[test]
fn the_present_value_is_never_the_proposed_one() {
    let mut chain = chain(120);
    let (id, _) = chain.nominate_hybrid(Share::DEFAULT_READY);
    let present = chain.view().pending.unwrap().terms.present;
    assert_eq!(present.len(), 1);
    while chain.ending(id).is_none() {
        let now = chain.view().pending.unwrap().terms.present;
        assert!(now == present || now.is_empty(), "{now:?}");
        chain.run_for(1);
    }
}
