//! The adversary of P6. It holds every secret of one scheme that ever existed, signs anything with
//! any nonce, and acts through the liars and through an outsider that links to every node.

use std::collections::BTreeMap;
use std::sync::Arc;

use keyturn_chain::control::{Author, Change, Control, Proposal, Request};
use keyturn_chain::{
    Action, Amount, Ballot, Certificate, Committee, Height, Order, Reference, Rekeying, Round,
    Statement, Transfer, ValidatorId, Vote,
};
use keyturn_crypto::{Hash, Keyring, Keys, PublicKey, Scheme, SecretKey, Signer, Suite};
use keyturn_ledger::{Batch, Bundle};
use keyturn_protocol::{Consensus, Inquiry, Message, Report};
use keyturn_storage::{ChainWriter, MemoryChain};

use super::fork::Fork;
use crate::sim::schemes::{break_key, with_nonce};
use crate::sim::world::trace;
use crate::sim::{Group, Simulation};

/// No committee gets that far.
const OUTSIDER: ValidatorId = ValidatorId(1_000);
/// How far the fork's tip is kept above the true chain's.
const FORK_LEAD_BLOCKS: u64 = 12;

pub struct Forger {
    scheme: Scheme,
    /// It holds back until the migration has done all that P6 asks for.
    is_at_work: bool,
    /// Whether the scheme holds until it is retired, since the network first rests on it alone.
    awaits_retirement: bool,
    /// The height from which a fork may begin, if it makes one.
    forks_from: Option<Height>,
    fork: Option<Fork>,
    /// The last inquiry that each liar has had from each machine, by the liar and that machine.
    inquiries: BTreeMap<(usize, usize), Inquiry>,
}

impl Simulation {
    /// Gives the adversary every secret of `scheme`. It uses them once P6 is to hold. It may also
    /// fork the classical era from a height on.
    pub fn break_scheme(&mut self, scheme: Scheme, forks_from: Option<Height>) {
        trace!(self, Story, "{scheme} will be broken, with a fork from {forks_from:?}");
        let inquiries = BTreeMap::new();
        self.forger = Some(Forger {
            scheme,
            is_at_work: false,
            awaits_retirement: false,
            forks_from,
            fork: None,
            inquiries,
        });
        let outsider = self.add_machine(OUTSIDER, Keyring::default());
        self.corrupt(outsider, []);
    }

    pub(in crate::sim) fn break_once_retired(&mut self, scheme: Scheme) {
        self.break_scheme(scheme, None);
        self.forger.iter_mut().for_each(|forger| forger.awaits_retirement = true);
    }

    pub fn is_forger_at_work(&self) -> bool {
        self.forger.as_ref().is_some_and(|forger| forger.is_at_work)
    }

    pub(in crate::sim) fn is_broken(&self, scheme: Scheme) -> bool {
        self.forger.as_ref().is_some_and(|forger| forger.scheme == scheme)
    }

    /// Whether the forger can sign for `keys` in full.
    pub(super) fn can_forge(&self, keys: &Keys) -> bool {
        let suite = self.forger.as_ref().map(|forger| Suite::single(forger.scheme));
        suite.is_some() && keys.suite() == suite
    }

    /// Whether `machine` is a liar, and can pass for its validator under these earlier `keys`.
    pub(in crate::sim) fn forges_proof(&self, machine: usize, keys: &Keys) -> bool {
        self.is_forger_at_work() && self.is_lying(machine) && self.can_forge(keys)
    }

    /// A liar that has relented must help its peers back.
    fn is_lying(&self, machine: usize) -> bool {
        self.machines[machine].liar.as_ref().is_some_and(|liar| !liar.tactics.is_empty())
    }

    /// Peers ban a node that offers the fork, and may need a block that only it holds. So a liar that
    /// has relented keeps the fork back for as long as the chain needs liars.
    fn offers_fork(&self, machine: usize) -> bool {
        self.machines[machine]
            .liar
            .as_ref()
            .is_some_and(|liar| !liar.has_relented || !self.needs_liars())
    }

    fn is_safe(&self, committee: &Committee) -> bool {
        match self.forger.as_ref().filter(|forger| forger.awaits_retirement) {
            Some(forger) => committee.retired().contains(&forger.scheme),
            None => !committee.members.iter().any(|member| self.can_forge(&member.keys)),
        }
    }

    /// Whether `machine` has a committee, an anchor or a checkpoint that is safe from the forger.
    fn is_anchored(&self, machine: usize) -> bool {
        let newest = self.process(machine).and_then(|process| process.committees.last());
        let host = &self.machines[machine];
        let anchor = host.disk.chain.anchor().expect("memory can be read").map(|it| it.committee);
        let named = host.checkpoint.map(|it| &**self.judge.committee_at(it.height));
        newest.into_iter().chain(&anchor).chain(named).any(|committee| self.is_safe(committee))
    }

    /// Signs for `keys`: truly with those that it can, and with its own in place of the others.
    fn forging_signer(&mut self, keys: &Keys) -> Option<Signer> {
        let broken = self.forger.as_ref()?.scheme;
        let secret = |key: &PublicKey| match key.scheme == broken {
            true => break_key(key),
            false => SecretKey::from_seed(key.scheme, &self.rng.bytes()),
        };
        Signer::new(keys.iter().map(secret)).ok()
    }

    /// The committee in force, or now and then an earlier one.
    fn any_committee(&mut self) -> Arc<Committee> {
        let (tip, earlier) = (self.judge.height().0, self.rng.percent(50));
        let height = if earlier { self.rng.number(0..=tip) } else { tip + 1 };
        self.judge.committee_at(Height(height)).clone()
    }

    fn forge_vote(
        &mut self,
        id: ValidatorId,
        of: &Committee,
        statement: Statement,
    ) -> Option<Vote> {
        let signer = self.forging_signer(&of.member(id)?.keys)?;
        let sign = || Vote::sign(self.judge.network(), of.hash(), statement, id, &signer);
        Some(with_nonce(self.rng.bytes::<1>()[0] | 1, sign))
    }

    /// A true vote, with its broken part signed anew.
    fn sign_anew(&mut self, vote: &Vote) -> Option<Vote> {
        let committee = self.judge.committee_at(vote.statement.height).clone();
        let (forged, mut vote) =
            (self.forge_vote(vote.signer, &committee, vote.statement)?, vote.clone());
        let mut start = 0;
        for &scheme in committee.suite.schemes() {
            let part = start..start + scheme.algorithm()?.signature_len();
            if scheme == self.forger.as_ref()?.scheme {
                vote.signatures.0[part.clone()].copy_from_slice(&forged.signatures.0[part.clone()]);
            }
            start = part.end;
        }
        Some(vote)
    }

    pub(in crate::sim) fn tend_forger(&mut self) {
        let is_safe = [self.judge.committee(), self.judge.coming()]
            .into_iter()
            .all(|committee| self.is_safe(committee));
        self.tend_fork();
        let Some(forger) = &mut self.forger else { return };
        if is_safe && !std::mem::replace(&mut forger.is_at_work, true) {
            trace!(self, Story, "the forger sets to work");
        }
        let (Some(agent), Some(victim)) =
            (self.rng.choose(self.liars()), self.rng.choose(self.honest()))
        else {
            return;
        };
        if !self.is_forger_at_work() || self.process(victim).is_none() {
            return;
        }
        let lie = match self.rng.index(5) {
            0 | 1 => self.forged_answer(agent, victim),
            2 => self.forged_bundle(agent),
            // Nothing is promised to a node that still trusts the broken keys.
            _ if !self.is_anchored(victim) => None,
            3 => self.forged_certificate(victim),
            _ if !self.offers_fork(agent) => None,
            _ => self.fork_height().map(|height| Consensus::Presence { height, voting: true }),
        };
        lie.into_iter().for_each(|lie| self.transmit(agent, victim, &Message::Consensus(lie)));
    }

    fn tend_fork(&mut self) {
        let height = self.judge.height();
        let source = self.machines.iter().find(|machine| machine.keeps_history(height));
        let Some(forger) = &mut self.forger else { return };
        if let Some(source) = source
            && self.judge.committee().suite == Suite::CLASSICAL
            && forger.forks_from.take_if(|from| height >= *from).is_some()
        {
            forger.fork = Some(Fork::from(&self.genesis, source.disk.chain.backup()));
        }
        if let Some(fork) =
            forger.fork.as_mut().filter(|it| it.height() < height + FORK_LEAD_BLOCKS)
        {
            fork.grow();
        }
    }

    fn fork_height(&self) -> Option<Height> {
        self.forger.as_ref()?.fork.as_ref().map(Fork::height)
    }

    /// The forged chain from which `liar` answers a request of `asker`, if it does.
    pub(in crate::sim) fn forged_chain(
        &mut self,
        liar: usize,
        asker: Group,
    ) -> Option<MemoryChain> {
        let is_fair = self.offers_fork(liar)
            && self.is_forger_at_work()
            && asker.into_iter().all(|machine| self.is_anchored(machine));
        let fork = self.forger.as_ref()?.fork.as_ref()?;
        (is_fair && self.rng.percent(80)).then(|| fork.chain.clone())
    }

    /// Returns whether the forger keeps the inquiry from the liar's node, to answer it itself.
    pub(super) fn intercept(&mut self, from: usize, liar: usize, inquiry: Inquiry) -> bool {
        let is_liar = !self.machines[liar].is_honest();
        let Some(forger) = self.forger.as_mut().filter(|forger| forger.is_at_work && is_liar)
        else {
            return false;
        };
        forger.inquiries.insert((liar, from), inquiry);
        // A node that has just started is at a height of the broken era for only a moment.
        if self.is_lying(liar)
            && self.machines[from].is_honest()
            && self.rng.percent(50)
            && let Some(lie) = self.forged_answer(liar, from)
        {
            self.transmit(liar, from, &Message::Consensus(lie));
        }
        self.is_lying(liar)
    }

    /// Shows `victim` its true votes signed anew, and false ones under any keys that it ever had.
    fn forged_answer(&mut self, liar: usize, victim: usize) -> Option<Consensus> {
        let inquiry = *self.forger.as_ref()?.inquiries.get(&(liar, victim))?;
        let (id, open) = (inquiry.about?, self.process(victim)?.height.next());
        let recent = [open.back(1), open].into_iter().flat_map(|it| self.judge.votes_at(it));
        let own: Vec<_> = recent.filter(|vote| vote.signer == id).cloned().collect();
        let mut shown: Vec<_> = own.iter().filter_map(|vote| self.sign_anew(vote)).collect();
        let beyond = self.judge.height().0 + self.rng.one_of([3, 1_000, 1 << 60]);
        let is_anchored = self.is_anchored(victim);
        let height = Height(if is_anchored && self.rng.percent(50) { open.0 } else { beyond });
        let known = self.judge.committee_at(open).clone();
        let committee = if self.rng.percent(50) { known.clone() } else { self.any_committee() };
        let statement =
            Statement { height, round: Round(self.rng.index(3) as u32), ballot: Ballot::Skip };
        shown.extend(self.forge_vote(id, &committee, statement));
        let signer = self.machines[liar].validator;
        let keys = self.machines[liar].signer_in(&known);
        let keys = keys.or_else(|| self.forging_signer(&known.member(signer)?.keys))?;
        let (voting, record_lost, committee) = (true, false, known.hash());
        let report =
            Report { inquiry, signer, open_height: open, committee, voting, record_lost, shown };
        Some(Consensus::Answer(Box::new(report.sign(self.judge.network(), &keys))))
    }

    /// A certificate for the victim's open height, on a block that does not exist or on a skip.
    fn forged_certificate(&mut self, victim: usize) -> Option<Consensus> {
        let (height, block) = (self.process(victim)?.height.next(), Hash(self.rng.bytes()));
        let ballot = self.rng.one_of([Ballot::Commit(block), Ballot::Prepare(block), Ballot::Skip]);
        let statement = Statement { height, round: Round(0), ballot };
        let committee = self.judge.committee_at(height).clone();
        let committee = if self.rng.percent(70) { committee } else { self.any_committee() };
        let votes =
            committee.members.iter().filter_map(|it| self.forge_vote(it.id, &committee, statement));
        let signers = votes.map(|vote| (vote.signer, vote.signatures)).collect();
        Some(Consensus::Certificate(Arc::new(Certificate { statement, signers })))
    }

    fn forged_bundle(&mut self, agent: usize) -> Option<Consensus> {
        let controls = self.forged_control().into_iter().collect();
        let bundle = Bundle { controls, transfers: self.forged_transfer().into_iter().collect() };
        let (lane, height) = (self.machines[agent].validator, self.judge.height().next());
        if lane == OUTSIDER {
            return Some(Consensus::Forward(bundle));
        }
        let batch = Consensus::Batch(Arc::new(Batch::new(lane, height, bundle)));
        self.transmit(agent, self.everyone(), &Message::Consensus(batch));
        None
    }

    /// Tries to take an honest validator's seat, or to use its say.
    fn forged_control(&mut self) -> Option<Control> {
        let validator = self.machines[self.rng.choose(self.honest())?].validator;
        let (then, now) = (self.any_committee(), self.judge.committee().clone());
        let (network, sequence) =
            (*self.judge.network(), self.judge.state.governance().sequence(validator));
        let keys = &then.member(validator)?.keys;
        let broken = keys.get(self.forger.as_ref()?.scheme).cloned().map(Keys::from);
        let keys = broken.filter(|_| self.rng.percent(50)).unwrap_or_else(|| keys.clone());
        let (suite, signer) =
            (self.rng.one_of([now.suite, now.suite, then.suite]), self.forging_signer(&keys)?);
        let (author, own) =
            (Author { network, validator, sequence, suite, signer }, self.new_signer(now.suite));
        let epochs = self.genesis.epochs();
        let activation = epochs.start(epochs.of(self.judge.height()) + 2);
        let granted =
            self.agenda.grants.iter().flat_map(|grants| grants.iter().map(|it| grants.path_of(it)));
        let control = match self.rng.choose(granted.flatten()) {
            Some(path) if self.rng.percent(30) => {
                Author { signer: own.clone(), ..author }.sign(Request::Claim(own.keys(), path))
            }
            _ if self.rng.percent(70) => author.register(self.rng.choose(own.secrets())?),
            _ => author.sign(Request::Propose(Proposal::new(
                Change::Suite(Suite::CLASSICAL),
                activation,
                epochs,
            ))),
        };
        self.judge.note_forged_control(&control);
        Some(control)
    }

    /// Tries to move the money of an account that is frozen, or has keys that it cannot forge.
    fn forged_transfer(&mut self) -> Option<Transfer> {
        let sender = self.rng.choose(self.clients.accounts())?;
        let keys = self.judge.books.keys_of(&sender)?.sole()?.clone();
        let first = self.clients.first_keys(&sender)?;
        let keys = self.rng.one_of([keys, first]);
        // Keys that the account has now, or may get, protect it only under a freeze that lasts.
        if self.can_forge(&keys) && !(self.is_frozen(&sender) || self.has_left(&sender, &keys)) {
            return None;
        }
        let (own, reference) = (self.new_signer(Suite::HYBRID), Reference(self.rng.bytes()));
        let (network, new) = (*self.judge.network(), own.keys());
        let grants = self.agenda.grants.as_ref();
        let grant = grants.and_then(|grants| grants.path_of(self.rng.choose(grants.iter())?));
        let mut signer = self.forging_signer(&keys)?;
        let action = match (self.rng.index(3), grant) {
            (0, Some(grant)) => {
                signer = own;
                Action::Claim { keys: new.into(), grant }
            }
            (1, _) => {
                let keys = new.into();
                let proof =
                    own.sign(&network, &Rekeying { account: sender, reference, keys: &keys });
                Action::Rekey { keys, proof }
            }
            _ => Action::Pay {
                receiver: self.rng.choose(self.clients.accounts())?,
                amount: Amount(1),
            },
        };
        let last_valid = self.judge.height() + self.genesis.window_blocks;
        Some(Order::new(sender, reference, last_valid, action).sign(&network, &signer))
    }

    /// Owners never go back to keys that they had before.
    fn has_left(&self, account: &keyturn_chain::AccountId, keys: &Keys) -> bool {
        self.judge.books.keys_of(account).is_none_or(|present| present != keys)
    }
}
