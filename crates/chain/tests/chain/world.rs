//! A chain of three eras, and every way to put a certificate of it to a verifier.

use keyturn_chain::merkle::{self, Levels};
use keyturn_chain::{
    Allocation, Amount, Ancestry, Ballot, Certificate, Committee, Distrust, Epochs, Evidence,
    Founder, Genesis, Handover, Header, HeaderRun, Height, History, ProofFile, Rejection, Roster,
    Round, Schedule, Statement, StoredHeader, Subject, Trust, ValidatorId, Vote, Weight,
};
use keyturn_crypto::{Hash, SecretKey, Signatures, Signer, Suite};

pub const EPOCHS: Epochs = Epochs(10);
/// One epoch of each.
pub const SUITES: [Suite; 3] = [Suite::CLASSICAL, Suite::HYBRID, Suite::LATTICE];

pub struct World {
    pub genesis: Genesis,
    pub committees: Vec<Committee>,
    pub handovers: Vec<Handover>,
    headers: Vec<Header>,
}

pub fn signer(id: u32, suite: Suite) -> Signer {
    let seed = Hash::raw(&id.to_le_bytes()).0;
    Signer::new(suite.schemes().iter().map(|&scheme| SecretKey::from_seed(scheme, &seed))).unwrap()
}

pub fn genesis(name: &str, weights: &[u64]) -> Genesis {
    let founder = |(id, &weight)| {
        Founder::sign(name, format!("operator-{id}"), Weight(weight), &signer(id, SUITES[0]))
    };
    let accounts = Allocation { count: 0, supply: Amount(0), root: Hash::default() };
    let founders = (0..).zip(weights).map(founder).collect();
    Genesis { epoch_blocks: EPOCHS.0, ..Genesis::new(name.to_owned(), 0, founders, accounts) }
}

/// The committee after `old`, with every member keyed for `suite`.
pub fn successor(old: &Committee, suite: Suite) -> Roster {
    let mut roster = Roster::clone(old);
    roster.members.iter_mut().for_each(|member| member.keys = signer(member.id.0, suite).keys());
    Roster { number: old.number + 1, first_height: old.first_height + EPOCHS.0, suite, ..roster }
}

impl World {
    pub fn new(weights: &[u64]) -> Self {
        let genesis = genesis("world", weights);
        let mut committees = vec![genesis.committee()];
        for (era, &suite) in SUITES[1..].iter().enumerate() {
            committees.push(committees[era].with_roster(successor(&committees[era], suite)));
        }
        let mut history = History::new(EPOCHS, genesis.hash());
        let mut world = Self { genesis, committees, handovers: Vec::new(), headers: Vec::new() };
        for height in 1..25 {
            let (contents, state) = Default::default();
            let stored = StoredHeader { round: Round(0), time_ms: height, contents, state };
            let [committee, next] = [height, height + 1].map(|at| world.committee(at).hash());
            world.headers.push(history.cursor().expand(&stored, committee, next));
            history.push(world.header(height).hash());
        }
        let handover = |last| Handover {
            header: world.header(last).clone(),
            seal: world.certificate(last, 0..weights.len() as u32),
            committee: world.committee(last + 1).clone(),
        };
        world.handovers = [9, 19].map(handover).into();
        world
    }

    pub fn header(&self, height: u64) -> &Header {
        &self.headers[height as usize - 1]
    }

    pub fn committee(&self, height: u64) -> &Committee {
        &self.committees[EPOCHS.of(Height(height)) as usize]
    }

    /// The schedule with this many handovers.
    pub fn schedule(&self, handovers: usize) -> Schedule {
        let mut schedule = Schedule::new(&self.genesis).unwrap();
        self.handovers[..handovers].iter().for_each(|next| schedule.hand_over(next).unwrap());
        schedule
    }

    pub fn certificate(&self, height: u64, signers: impl IntoIterator<Item = u32>) -> Certificate {
        self.signing(self.header(height)).by(signers)
    }

    /// How honest validators commit `header`.
    pub fn signing(&self, header: &Header) -> Signing {
        let committee = self.committee(header.height.0);
        let ballot = Ballot::Commit(header.hash());
        Signing {
            network: self.genesis.hash(),
            committee: committee.hash(),
            suite: committee.suite,
            statement: Statement { height: header.height, round: Round(0), ballot },
        }
    }

    /// The one verdict of all paths that take `certificate` as the commit of its height's block.
    pub fn verdict(&self, certificate: &Certificate) -> Result<(), Rejection> {
        let (schedule, height) = (self.schedule(2), certificate.statement.height);
        let verdict = schedule.verify(certificate.clone()).map(drop);
        for (path, other) in self.commit_verdicts(&schedule, height, certificate) {
            assert_eq!(other, verdict, "{path} at height {height}");
        }
        let votes = certificate.signers.iter().cloned();
        let statement = certificate.statement;
        let votes = votes.map(|(signer, signatures)| Vote { signer, statement, signatures });
        let votes: Result<Vec<_>, _> = schedule.verify_votes(votes.collect()).into_iter().collect();
        let built = votes.and_then(|votes| schedule.certify(statement, &votes));
        assert_eq!(built.is_ok(), verdict.is_ok(), "votes at height {height}");
        verdict
    }

    pub fn commit_verdicts(
        &self,
        schedule: &Schedule,
        height: Height,
        certificate: &Certificate,
    ) -> Vec<(&'static str, Result<(), Rejection>)> {
        let header = self.header(height.0);
        let epoch = EPOCHS.of(height);
        let direct = self.evidence(height.0, height.0, certificate);
        let first = EPOCHS.first_header(epoch).0;
        let mut verdicts = vec![
            ("commit", schedule.verify_commit(header, certificate).map(drop)),
            ("evidence", direct.verify(schedule).map(drop)),
            ("ancestry", self.evidence(first, height.0, certificate).verify(schedule).map(drop)),
            ("run", self.run(height.0, certificate).verify(schedule).map(drop)),
            ("light client", self.prove(direct)),
        ];
        if EPOCHS.is_last(height) {
            let honest = self.handovers[epoch as usize].clone();
            let handover = Handover { seal: certificate.clone(), ..honest };
            verdicts.push(("handover", self.schedule(epoch as usize).hand_over(&handover)));
        }
        verdicts
    }

    /// Evidence for the block at `height`, by a certificate on the block at `certified`.
    pub fn evidence(&self, height: u64, certified: u64, certificate: &Certificate) -> Evidence {
        let start = EPOCHS.start(EPOCHS.of(Height(height))).0;
        let hash = |at| if at == 0 { self.genesis.hash() } else { self.header(at).hash() };
        let tree = Levels::new((start..certified).map(|at| merkle::leaf(&hash(at))).collect());
        let via = (certified > height).then(|| Ancestry {
            descendant: self.header(certified).clone(),
            in_epoch: tree.path((height - start) as usize),
            across_epochs: Vec::new(),
        });
        Evidence { header: self.header(height).clone(), via, certificate: certificate.clone() }
    }

    /// The headers of an epoch up to `last`.
    pub fn run(&self, last: u64, certificate: &Certificate) -> HeaderRun {
        let epoch = EPOCHS.of(Height(last));
        let first = self.header(EPOCHS.first_header(epoch).0);
        HeaderRun {
            epoch,
            parent: first.parent,
            earlier_epochs: first.earlier_epochs,
            headers: (first.height.0..=last).map(|height| self.header(height).stored()).collect(),
            next_committee: self.header(last).next_committee,
            certificate: certificate.clone(),
        }
    }

    fn prove(&self, evidence: Evidence) -> Result<(), Rejection> {
        let (header, support) = evidence.into_support();
        let proof = ProofFile {
            network: self.genesis.hash(),
            subject: Subject::Block(header.into()),
            support,
            handovers: self.handovers.clone(),
            checkpoint_header: None,
        };
        match proof.verify(&mut Trust::new(&self.genesis, None)?) {
            Ok(_) => Ok(()),
            Err(Distrust::Invalid(rejection)) => Err(rejection),
            Err(other) => panic!("{other}"),
        }
    }
}

/// All that goes into a vote but its signer.
#[derive(Clone, Copy)]
pub struct Signing {
    pub network: Hash,
    pub committee: Hash,
    pub suite: Suite,
    pub statement: Statement,
}

impl Signing {
    pub fn of(self, id: u32) -> Signatures {
        let (id, signer) = (ValidatorId(id), signer(id, self.suite));
        Vote::sign(&self.network, self.committee, self.statement, id, &signer).signatures
    }

    pub fn by(self, signers: impl IntoIterator<Item = u32>) -> Certificate {
        let signers = signers.into_iter().map(|id| (ValidatorId(id), self.of(id))).collect();
        Certificate { statement: self.statement, signers }
    }
}
