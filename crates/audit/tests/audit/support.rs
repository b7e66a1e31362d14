use std::path::PathBuf;
use std::sync::Arc;

use keyturn_archive::{Archive, Kind, Location};
use keyturn_audit::{ArchiveSource, Depth, Options, Problem, Report, audit};
use keyturn_chain::{
    AccountId, Action, Amount, Ballot, Body, Certificate, Founder, Genesis, Header, HeaderRun,
    Height, History, Order, Reference, Round, Statement, ValidatorId, Vote, Weight,
};
use keyturn_crypto::{Hash, Scheme, SecretKey, Signer};
use keyturn_ledger::{Batch, Bundle, State, allocation};
use tempfile::{TempDir, tempdir};

pub const EPOCH_BLOCKS: u64 = 10;

fn signer(seed: u8) -> Signer {
    SecretKey::from_seed(Scheme::ED25519, &[seed; 32]).into()
}

pub struct Block {
    pub header: Header,
    pub body: Body,
    pub certificate: Certificate,
}

/// The history of one validator, with a transfer in every block.
pub struct Network {
    pub genesis: Genesis,
    pub blocks: Vec<Block>,
    /// That of genesis, and of every seventh block.
    pub snapshots: Vec<(Height, Vec<Vec<u8>>)>,
}

impl Network {
    pub fn new(blocks: u64) -> Self {
        Self::with(blocks, |_, _| ())
    }

    /// `change` may alter each body after its execution, as a quorum that cheats could.
    pub fn with(blocks: u64, change: impl Fn(Height, &mut Body)) -> Self {
        Self::paying(blocks, 1, change)
    }

    pub fn paying(blocks: u64, amount: u8, change: impl Fn(Height, &mut Body)) -> Self {
        let (validator, payer) = (signer(0), signer(1));
        let accounts = [1, 2].map(|seed| (signer(seed).keys(), Amount(1000)));
        let founder = Founder::sign("test", "one".to_owned(), Weight(1), &validator);
        let allocation = allocation(accounts.clone()).unwrap();
        let genesis = Genesis::new("test".to_owned(), 0, vec![founder], allocation);
        let genesis = Genesis { epoch_blocks: EPOCH_BLOCKS, ..genesis };
        let [sender, receiver] = accounts.each_ref().map(|(keys, _)| AccountId::of(keys));
        let (network, mut state) = (genesis.hash(), State::genesis(&genesis, accounts).unwrap());
        let mut snapshots = vec![(Height::GENESIS, state.freeze().into_parts().collect())];
        let mut history = History::new(genesis.epochs(), network);
        let block = |height: Height| {
            let reference = Reference(u128::from(height.0).to_le_bytes());
            let action = Action::Pay { receiver, amount: Amount(amount.into()) };
            let order = Order::new(sender, reference, height, action);
            let bundle =
                Bundle { transfers: vec![order.sign(&network, &payer)], controls: Vec::new() };
            let batch = Arc::new(Batch::new(ValidatorId(0), height, bundle));
            let execution = state.execute(Round(0), height.0, Hash::default(), &[batch.into()]);
            let mut body = Body::clone(&execution.body);
            change(height, &mut body);
            let header =
                Header { contents: body.contents().hash(), ..execution.header(history.cursor()) };
            state.apply(execution);
            if height.0.is_multiple_of(7) {
                snapshots.push((height, state.freeze().into_parts().collect()));
            }
            history.push(header.hash());
            let statement =
                Statement { height, round: Round(0), ballot: Ballot::Commit(header.hash()) };
            let vote =
                Vote::sign(&network, header.committee, statement, ValidatorId(0), &validator);
            let certificate =
                Certificate { statement, signers: vec![(vote.signer, vote.signatures)] };
            Block { header, body, certificate }
        };
        let blocks = (1..=blocks).map(Height).map(block).collect();
        Self { genesis, blocks, snapshots }
    }

    pub fn block(&mut self, height: usize) -> &mut Block {
        &mut self.blocks[height - 1]
    }

    pub fn export(&self) -> Exported {
        self.export_into(tempdir().unwrap())
    }

    pub fn export_into(&self, dir: TempDir) -> Exported {
        let epochs = self.genesis.epochs();
        let archive =
            Archive::create(&Location::Directory(dir.path().into()), &self.genesis).unwrap();
        for (height, parts) in &self.snapshots {
            archive.put_snapshot(*height, parts.iter().cloned().map(Ok)).unwrap();
        }
        for (epoch, blocks) in
            (0..).zip(self.blocks.chunk_by(|_, next| !epochs.is_start(next.header.height)))
        {
            let (first, last) = (&blocks[0].header, blocks.last().unwrap());
            let run = HeaderRun {
                epoch,
                parent: first.parent,
                earlier_epochs: first.earlier_epochs,
                headers: blocks.iter().map(|block| block.header.stored()).collect(),
                next_committee: last.header.next_committee,
                certificate: last.certificate.clone(),
            };
            archive.put_run(&run).unwrap();
            let (from, to) = (first.height.0, last.header.height.0);
            let block = |height: u64| &self.blocks[height as usize - 1];
            let (certificates, bodies) =
                (archive.series(Kind::Certificates, epoch), archive.series(Kind::Bodies, epoch));
            certificates
                .fill(from..to, |at| Ok(Some(&block(at).certificate)), |_, _| Ok(()))
                .unwrap();
            let filled = bodies.fill(from..to + 1, |at| Ok(Some(&block(at).body)), |_, _| Ok(()));
            if epochs.is_last(last.header.height) {
                bodies
                    .put_table(&Vec::from_iter(filled.unwrap().places.into_iter().flatten()))
                    .unwrap();
            }
        }
        Exported { dir, genesis: self.genesis.clone() }
    }
}

pub struct Exported {
    pub dir: TempDir,
    pub genesis: Genesis,
}

impl Exported {
    pub fn path(&self, kind: &str, number: u64) -> PathBuf {
        self.dir.path().join(format!("{kind}/{number:012}.{kind}"))
    }

    pub fn source(&self) -> ArchiveSource {
        ArchiveSource::open(&Location::Directory(self.dir.path().into()), &self.genesis).unwrap()
    }

    pub fn report(&self, options: Options) -> Report {
        audit(&self.genesis, &self.source(), options, &drop)
    }

    pub fn verdict(&self, depth: Depth) -> Option<(Problem, u64)> {
        verdict(&self.report(Options { depth, ..Options::default() }))
    }
}

/// The problem and the first bad height, if the audit failed.
pub fn verdict(report: &Report) -> Option<(Problem, u64)> {
    assert_eq!(report.ok, report.failure.is_none());
    let failure = report.failure.as_ref()?;
    assert_eq!(report.blocks.next(), failure.first_bad_height);
    Some((failure.problem, failure.first_bad_height.0))
}
