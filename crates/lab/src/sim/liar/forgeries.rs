//! The false blocks, votes, answers and batches that liars make.

use std::sync::Arc;

use keyturn_chain::{
    Action, Amount, Header, Height, Order, Reference, Round, Transfer, Vote, decode, encode,
};
use keyturn_crypto::{Signatures, Signer};
use keyturn_ledger::{Batch, Bundle};
use keyturn_protocol::{Answer, BatchRef, Block, Consensus, Message};

use super::Tactic;
use super::garbage::{Garbage, Spammer, draft_of};
use crate::sim::Simulation;
use crate::sim::setup::ACCOUNTS;

impl Simulation {
    /// An empty block in place of `block`, and now and then an invalid one.
    pub(super) fn rival_of(&mut self, block: &Block, round: Round) -> Block {
        // Voters skip a fast round's block with a wild clock, so such a rival splits no votes.
        let wild = self.rng.number(0..=2 * self.genesis.time_ms);
        let near = block.contents.clock_ms + self.rng.number(1..=1000);
        let clock_ms = self.rng.one_of([near, near, near, wild]);
        let execution = self.judge.state.execute(round, clock_ms, BatchRef::hash_all(&[]), &[]);
        let mut header = Header {
            round,
            time_ms: execution.time_ms(),
            next_committee: execution.next_committee().hash(),
            contents: execution.contents.hash(),
            state: execution.state_root(),
            ..block.header.clone()
        };
        match self.rng.index(12) {
            0 => header.state = block.header.parent,
            1 => header.next_committee = self.judge.committee_at(Height::GENESIS).hash(),
            2 => header.round = round.next(),
            _ => {}
        }
        Block { header, contents: execution.contents, batches: Vec::new() }
    }

    /// What a liar sends in place of `message`, if anything.
    pub(super) fn falsify(&mut self, from: usize, message: &Message) -> Option<Message> {
        let lie = match message {
            Message::Response(_) if self.tries(from, Tactic::LieInSync, 60) => {
                let mut bytes = encode(message);
                let at = self.rng.index(bytes.len());
                bytes[at] ^= 1 << self.rng.index(8);
                return decode(&bytes).ok();
            }
            Message::Request(_) | Message::Response(_) => return None,
            Message::Consensus(consensus) => match consensus {
                Consensus::Vote(vote) if self.tries(from, Tactic::WrongSuite, 40) => {
                    Consensus::Vote(self.under_wrong_suite(from, vote)?)
                }
                Consensus::Answer(answer) if self.tries(from, Tactic::LieInRecovery, 80) => {
                    Consensus::Answer(Box::new(self.false_answer(from, answer)?))
                }
                Consensus::Presence { height, .. } if self.tries(from, Tactic::LieInSync, 50) => {
                    let height = *height + self.rng.one_of([1, 5, 1_000, u64::MAX]);
                    Consensus::Presence { height, voting: true }
                }
                Consensus::Batch(batch) if self.tries(from, Tactic::ForgeTransfers, 50) => {
                    Consensus::Batch(Arc::new(self.forged_batch(batch)))
                }
                Consensus::Vouch(own) if self.tries(from, Tactic::VouchFalsely, 80) => {
                    Consensus::Vouch(self.false_vouch(own))
                }
                _ => return None,
            },
        };
        Some(Message::Consensus(lie))
    }

    fn under_wrong_suite(&mut self, machine: usize, vote: &Vote) -> Option<Vote> {
        if self.rng.percent(50) {
            let mut spoiled = vote.clone();
            let at = self.rng.one_of([0, spoiled.signatures.0.len() - 1]);
            spoiled.signatures.0[at] ^= 1;
            return Some(spoiled);
        }
        let mut keys = self.machines[machine].keyring.0.clone();
        keys.retain(|_| self.rng.percent(60));
        let signer = Signer::new(keys).ok()?;
        let committee = self.judge.committee_at(vote.statement.height);
        (signer.suite() != committee.suite).then(|| self.vote_by(machine, vote.statement, &signer))
    }

    fn false_answer(&mut self, machine: usize, answer: &Answer) -> Option<Answer> {
        let mut report = answer.report.clone();
        let true_height = report.open_height.0;
        let near = true_height.saturating_sub(self.rng.number(0..=3)) + self.rng.number(0..=1);
        let far = self.rng.number(1..=true_height);
        report.open_height = Height(self.rng.one_of([true_height, near.max(1), far]));
        (report.voting, report.record_lost) = (self.rng.percent(90), self.rng.percent(30));
        let shown_at = Height(self.rng.one_of([true_height, near, far]));
        let votes = self.judge.votes_at(shown_at).iter();
        report.shown =
            votes.filter(|vote| Some(vote.signer) == report.inquiry.about).cloned().collect();
        report.shown.retain(|_| self.rng.percent(60));
        // A liar's node would adopt all that was signed in its name, and each repeat brings new lies.
        if report.inquiry.about.is_some_and(|asker| self.judge.is_liar(asker)) {
            report.shown.retain(|vote| answer.report.shown.contains(vote));
        }
        let committee = self.judge.committee_at(report.open_height);
        report.committee = committee.hash();
        Some(report.sign(self.judge.network(), &self.machines[machine].signer_in(committee)?))
    }

    /// Sends a batch of garbage with a draft that names it many times, or forwards the garbage.
    pub(super) fn spam(&mut self, machine: usize) -> Option<()> {
        let (state, validator) = (&self.judge.state, self.machines[machine].validator);
        let (network, author) = (*self.judge.network(), self.author_at(machine)?);
        let accounts: Vec<_> = self.clients.accounts().take(ACCOUNTS).collect();
        let last_valid = state.height() + 10;
        let spammer = Spammer { network, state, author, accounts: &accounts, last_valid };
        // Its own true messages would keep its operator's from ever having the right number.
        let garbage = self.rng.one_of([Garbage::ForgedTransfers, Garbage::ForgedControls]);
        let bytes = self.rng.one_of([1_000, 10_000, 10_000, 200_000]);
        let (bundle, height) =
            (spammer.bundle(garbage, bytes, &mut self.rng), state.height().next());
        let lies = if self.rng.percent(30) {
            vec![Consensus::Forward(bundle)]
        } else {
            let batch = Arc::new(Batch::new(validator, height, bundle));
            self.judge.note_garbage(&batch);
            let round = Round(self.rng.index(2) as u32);
            let draft = draft_of(&batch, round, self.rng.one_of([1, 10]));
            vec![Consensus::Batch(batch), draft]
        };
        lies.into_iter()
            .for_each(|lie| self.transmit(machine, self.everyone(), &Message::Consensus(lie)));
        Some(())
    }

    pub(super) fn forged_batch(&mut self, batch: &Batch) -> Batch {
        let mut bundle = Bundle::clone(batch);
        let earlier = Height(self.rng.number(0..=self.judge.height().0));
        if let Some((_, body)) = self.judge.block(earlier) {
            bundle.transfers.extend(body.signed_transfers().into_iter().flatten());
            bundle.controls.extend(body.controls.iter().map(|(control, _)| control.clone()));
        }
        let account = self.clients.accounts().next().expect("genesis has accounts");
        let order = Order::new(
            account,
            Reference(self.rng.bytes()),
            batch.height() + 5,
            Action::Pay { receiver: account, amount: Amount(1) },
        );
        let stolen = bundle.transfers.first().map(|transfer| transfer.signatures.clone());
        bundle
            .transfers
            .push(Transfer { order, signatures: stolen.unwrap_or(Signatures(vec![0].into())) });
        Batch::new(batch.lane(), batch.height(), bundle)
    }
}
