//! A chain of governance alone. Every block is also replayed from a snapshot, and every change of
//! committee is put to a verifier.

use std::ops::Range;

use keyturn_chain::control::view::{Ending, GovernanceView, PendingView};
use keyturn_chain::control::{
    Applicant, Author, Change, Control, Notice, Proposal, ProposalId, Refusal, Request, Ruling,
    Share, UnsignedNotice,
};
use keyturn_chain::{
    Allocation, Amount, Ballot, Certificate, Epochs, Founder, Genesis, Handover, HandoverDiff,
    Header, Height, Rejection, Round, Schedule, Statement, ValidatorId, Vote, Weight, decode,
    encode,
};
use keyturn_crypto::{Hash, Keyring, ProtocolVersion, Scheme, SecretKey, Signer, Suite};
use keyturn_governance::{Governance, Reporter};

pub const EPOCHS: Epochs = Epochs(10);
pub const ED25519: Scheme = Scheme::ED25519;
pub const ML_DSA_65: Scheme = Scheme::ML_DSA_65;
pub const ML_DSA_87: Scheme = Scheme(3);
pub const HYBRID: Change = Change::Suite(Suite::HYBRID);
pub const LATTICE: Change = Change::Suite(Suite::LATTICE);
pub const VERSION_3: Change = Change::Version(ProtocolVersion::V3);
pub const VERSION_7: Change = Change::Version(ProtocolVersion::V7);
pub const CLASSICAL: Change = Change::Suite(Suite::CLASSICAL);

pub struct Node {
    pub keyring: Keyring,
    pub up: bool,
    pub newest: ProtocolVersion,
    reporter: Reporter,
    answered: Option<Notice>,
}

pub struct Chain {
    pub genesis: Genesis,
    pub governance: Governance,
    pub schedule: Schedule,
    /// By validator id.
    pub nodes: Vec<Node>,
    /// Every key ever made, including those that nodes have lost.
    pub all_keys: Keyring,
    pub bodies: Vec<Vec<(Control, Ruling)>>,
    /// Reports are signed after one block and reach the one after the next, as on a real network.
    in_transit: Vec<Control>,
}

impl Node {
    fn new(keys: &[SecretKey]) -> Self {
        let (newest, reporter) = (ProtocolVersion::newest(), Reporter::default());
        Self { keyring: Keyring(keys.to_vec()), up: true, newest, reporter, answered: None }
    }
}

fn secret(scheme: Scheme, number: usize) -> SecretKey {
    SecretKey::from_seed(scheme, &Hash::raw(&(number as u64).to_le_bytes()).0)
}

impl Chain {
    /// Validators of weight 10, each with an operator of its own.
    pub fn new(validators: usize) -> Self {
        Self::of(&(0..validators).map(|operator| (operator, 10)).collect::<Vec<_>>())
    }

    /// One validator for each operator and weight.
    pub fn of(validators: &[(usize, u64)]) -> Self {
        Self::with_epochs(validators, EPOCHS)
    }

    pub fn with_epochs(validators: &[(usize, u64)], epochs: Epochs) -> Self {
        Self::starting(ProtocolVersion::usual(), validators, epochs)
    }

    /// Like [`Self::new`], for a chain whose version can still be raised.
    pub fn of_version_6(validators: usize) -> Self {
        let validators = Vec::from_iter((0..validators).map(|operator| (operator, 10)));
        Self::starting(ProtocolVersion::V6, &validators, EPOCHS)
    }

    /// Like [`Self::new`], for the verdicts on the blocks of earlier versions.
    pub fn of_version_1(validators: usize) -> Self {
        let validators = Vec::from_iter((0..validators).map(|operator| (operator, 10)));
        Self::starting(ProtocolVersion::FIRST, &validators, EPOCHS)
    }

    pub fn starting(version: ProtocolVersion, validators: &[(usize, u64)], epochs: Epochs) -> Self {
        let keys: Vec<_> = (0..validators.len()).map(|number| secret(ED25519, number)).collect();
        let founders = validators.iter().zip(&keys).map(|((operator, weight), key)| {
            Founder::sign("test", format!("op{operator}"), Weight(*weight), &key.clone().into())
        });
        let accounts = Allocation { count: 0, supply: Amount(0), root: Hash::default() };
        let genesis = Genesis::new("test".to_owned(), 0, founders.collect(), accounts);
        let genesis = Genesis { epoch_blocks: epochs.0, version, ..genesis };
        Self {
            governance: Governance::new(&genesis),
            schedule: Schedule::new(&genesis).unwrap(),
            nodes: keys.chunks(1).map(Node::new).collect(),
            all_keys: Keyring(keys),
            bodies: Vec::new(),
            in_transit: Vec::new(),
            genesis,
        }
    }

    /// Ten validators in the hybrid era, of which the first `registered` have lattice keys.
    pub fn hybrid(registered: u32) -> Self {
        Self::new(10).into_hybrid(registered)
    }

    pub fn hybrid_of_version_1(registered: u32) -> Self {
        Self::of_version_1(10).into_hybrid(registered)
    }

    pub fn into_hybrid(mut self, registered: u32) -> Self {
        self.register(0..registered, ML_DSA_65);
        self.enact(HYBRID);
        self
    }

    /// Ten validators in the classical era, just after the activation of protocol version 3.
    pub fn of_version_3() -> Self {
        let mut chain = Self::of_version_1(10);
        chain.enact(VERSION_3);
        chain
    }

    pub fn height(&self) -> u64 {
        self.governance.height().0
    }

    pub fn view(&self) -> GovernanceView {
        self.governance.view()
    }

    pub fn pending(&self) -> PendingView {
        self.view().pending.expect("a proposal is pending")
    }

    pub fn ending(&self, id: ProposalId) -> Option<Ending> {
        self.view().closed(id).map(|past| past.ending)
    }

    /// The suite of the next block.
    pub fn suite(&self) -> Suite {
        self.governance.committee().suite
    }

    pub fn keyed(&self) -> Vec<u32> {
        self.governance.committee().keyed().map(|member| member.id.0).collect()
    }

    /// A key that no node holds yet.
    pub fn new_key(&mut self, scheme: Scheme) -> SecretKey {
        self.all_keys.0.push(secret(scheme, self.all_keys.0.len()));
        self.all_keys.0.last().unwrap().clone()
    }

    pub fn new_signer(&mut self) -> Signer {
        Signer::new(self.suite().schemes().iter().map(|&scheme| self.new_key(scheme))).unwrap()
    }

    /// Starts the node of the next id, and gives its application.
    pub fn applicant(&mut self, weight: u64) -> Applicant {
        let signer = self.new_signer();
        self.nodes.push(Node::new(signer.secrets()));
        Applicant::sign(&self.genesis.hash(), "newcomer".to_owned(), Weight(weight), &signer)
    }

    pub fn author(&self, id: u32) -> Author {
        let (validator, committee) = (ValidatorId(id), self.governance.committee());
        let signer = self.all_keys.signer(&committee.member(validator).unwrap().keys).unwrap();
        let sequence = self.governance.sequence(validator);
        Author { network: self.genesis.hash(), validator, sequence, suite: committee.suite, signer }
    }

    /// Gives each node a new key, and registers them all in one block.
    pub fn register(&mut self, ids: Range<u32>, scheme: Scheme) -> Vec<SecretKey> {
        let keys: Vec<_> = ids.clone().map(|_| self.new_key(scheme)).collect();
        let mut controls = Vec::new();
        for (id, key) in ids.zip(&keys) {
            self.nodes[id as usize].keyring.0.push(key.clone());
            controls.push(self.author(id).register(key));
        }
        assert!(self.block(&controls).iter().all(|ruling| *ruling == Some(Ruling::Applied)));
        keys
    }

    /// A proposal for the earliest height, with the least `min_ready`.
    pub fn terms(&self, change: Change) -> Proposal {
        let proposal =
            Proposal::new(change, self.view().earliest_activation, self.genesis.epochs());
        Proposal { min_ready: Share::LEAST_READY, ..proposal }
    }

    pub fn propose(&mut self, id: u32, proposal: Proposal) -> Result<ProposalId, Refusal> {
        let control = self.author(id).sign(Request::Propose(proposal));
        match self.send(&control) {
            Ruling::Refused(refusal) => Err(refusal),
            _ => Ok(control.proposal().unwrap()),
        }
    }

    pub fn refusal(&mut self, change: Change) -> Option<Refusal> {
        self.propose(0, self.terms(change)).err()
    }

    /// Has each of `ids` send `request`, in one block, and returns the last ruling.
    pub fn all(&mut self, ids: impl IntoIterator<Item = u32>, request: Request) -> Ruling {
        let sign = |id| self.author(id).sign(request.clone());
        let controls: Vec<_> = ids.into_iter().map(sign).collect();
        self.block(&controls).pop().unwrap().unwrap()
    }

    /// Proposes, and has every keyed validator approve.
    pub fn pass(&mut self, proposal: Proposal) -> ProposalId {
        let id = self.propose(self.keyed()[0], proposal).unwrap();
        self.all(self.keyed(), Request::Approve(id));
        id
    }

    /// Passes `change`, and sees that it activates on time.
    pub fn enact(&mut self, change: Change) -> ProposalId {
        let proposal = self.terms(change);
        let (activation, id) = (proposal.activation, self.pass(proposal));
        self.run_until(activation.0);
        assert_eq!(self.ending(id), Some(Ending::Activated), "{:?}", self.view().pending);
        id
    }

    pub fn send(&mut self, control: &Control) -> Ruling {
        let foreseen = self.governance.dry_run(control).unwrap();
        assert_eq!(self.block(std::slice::from_ref(control)), [Some(foreseen)]);
        foreseen
    }

    pub fn run_until(&mut self, height: u64) {
        assert!(self.height() <= height);
        self.run_for(height - self.height());
    }

    pub fn run_for(&mut self, blocks: u64) {
        (0..blocks).for_each(|_| drop(self.block(&[])));
    }

    /// Runs a block of `controls` and the nodes' reports. A dropped message's ruling is `None`.
    pub fn block(&mut self, controls: &[Control]) -> Vec<Option<Ruling>> {
        let reports = self.reports();
        let reports = std::mem::replace(&mut self.in_transit, reports);
        let old = self.governance.committee().hash();
        let mut restored = decode::<Governance>(&encode(&self.governance))
            .unwrap()
            .on(&self.genesis, self.governance.genesis_accounts());
        let body = self.governance.run(Round(0), controls.iter().chain(&reports));
        assert_eq!(restored.run(Round(0), body.iter().map(|(control, _)| control)), body);
        assert_eq!(restored.digest(), self.governance.digest());
        if self.governance.committee().hash() != old {
            self.hand_over().unwrap();
        }
        let mut included = body.iter().peekable();
        let ruling = |sent| included.next_if(|(control, _)| control == sent).map(|entry| entry.1);
        let rulings = controls.iter().map(ruling).collect();
        self.bodies.push(body);
        rulings
    }

    fn reports(&mut self) -> Vec<Control> {
        let nodes = (0..).map(ValidatorId).zip(&mut self.nodes).filter(|(_, node)| node.up);
        let report = |(id, node): (_, &mut Node)| {
            let summons = self.governance.summons(id, &node.keyring, node.newest);
            let answer = summons.and_then(|summons| {
                let (notice, keys) = summons.answer(summons.is_able, None, node.answered)?;
                let (signer, suite) =
                    (node.keyring.signer(keys).ok()?, self.governance.committee().suite);
                node.answered = Some(notice);
                Some(
                    UnsignedNotice { validator: id, suite, notice }
                        .sign(self.schedule.network(), &signer),
                )
            });
            node.reporter
                .report(&self.governance, id, &node.keyring, node.newest)
                .into_iter()
                .chain(answer)
        };
        nodes.flat_map(report).collect()
    }

    fn hand_over(&mut self) -> Result<(), Rejection> {
        let (old, new) = (self.schedule.newest(), self.governance.committee());
        let (height, round, none) = (Height(self.height()), Round(0), Hash::default());
        let header = Header {
            height,
            round,
            committee: old.hash(),
            next_committee: new.hash(),
            time_ms: 0,
            parent: none,
            contents: none,
            state: none,
            earlier_epochs: none,
            earlier_blocks: none,
        };
        let statement = Statement { height, round, ballot: Ballot::Commit(header.hash()) };
        let signers = old.keyed().map(|member| {
            let signer = self.all_keys.signer(&member.keys).unwrap();
            let vote =
                Vote::sign(self.schedule.network(), old.hash(), statement, member.id, &signer);
            (member.id, vote.signatures)
        });
        let seal = Certificate { statement, signers: signers.collect() };
        let diff = Handover { header, seal, committee: (**new).clone() }.diff(old);
        self.schedule.hand_over(&decode::<HandoverDiff>(&encode(&diff))?.apply(old))
    }
}
