use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use keyturn_archive::{Archive, Kind, Location, RunId, checked};
use keyturn_audit::{ArchiveSource, Depth, Options, Problem, Report, audit};
use keyturn_chain::{
    AccountId, Action, Amount, Ballot, Body, Certificate, Checkpoint, Founder, Genesis, Header,
    HeaderRun, Height, History, Order, Reference, Round, Statement, ValidatorId, Vote, Weight,
    decode, encode,
};
use keyturn_crypto::{Hash, ProtocolVersion, Scheme, SecretKey, Signer};
use keyturn_ledger::{Batch, Bundle, Manifest, PreVerified, State, allocation};
use keyturn_storage::{MemoryLog, ReferenceLog};
use keyturn_store::Preamble;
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
    log: MemoryLog,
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
        Self::of((ProtocolVersion::usual(), u64::MAX), blocks, amount, change)
    }

    /// A network whose quorum looks nothing up, and whose references repeat after `period` blocks.
    pub fn forgetting_after(period: u64, blocks: u64) -> Self {
        Self::of((ProtocolVersion::usual(), period), blocks, 1, |_, _| ())
    }

    fn of(
        (version, period): (ProtocolVersion, u64),
        blocks: u64,
        amount: u8,
        change: impl Fn(Height, &mut Body),
    ) -> Self {
        let (validator, payer) = (signer(0), signer(1));
        let accounts = [1, 2].map(|seed| (signer(seed).keys(), Amount(1000)));
        let founder = Founder::sign("test", "one".to_owned(), Weight(1), &validator);
        let allocation = allocation(accounts.clone()).unwrap();
        let genesis = Genesis::new("test".to_owned(), 0, vec![founder], allocation);
        let genesis = Genesis { version, epoch_blocks: EPOCH_BLOCKS, window_blocks: 10, ..genesis };
        let [sender, receiver] = accounts.each_ref().map(|(keys, _)| AccountId::of(keys));
        let (network, mut state) = (genesis.hash(), State::genesis(&genesis, accounts).unwrap());
        let mut snapshots = vec![(Height::GENESIS, state.freeze().into_parts().collect())];
        let mut history = History::new(genesis.epochs(), network);
        let log = MemoryLog::default();
        let block = |height: Height| {
            let reference = Reference(u128::from(height.0 % period).to_le_bytes());
            let action = Action::Pay { receiver, amount: Amount(amount.into()) };
            let order = Order::new(sender, reference, height, action);
            let bundle =
                Bundle { transfers: vec![order.sign(&network, &payer)], controls: Vec::new() };
            let mut batch = PreVerified::from(Arc::new(Batch::new(ValidatorId(0), height, bundle)));
            if let Some(query) = batch.query(&state) {
                batch.take_answer(query.answer(height, vec![None]).unwrap());
            }
            let execution = state.execute(Round(0), height.0, Hash::default(), &[batch]);
            let mut body = Body::clone(&execution.body);
            change(height, &mut body);
            let header =
                Header { contents: body.contents().hash(), ..execution.header(history.cursor()) };
            log.append(log.size(), &execution.logged).unwrap();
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
        Self { genesis, blocks, snapshots, log }
    }

    pub fn block(&mut self, height: usize) -> &mut Block {
        &mut self.blocks[height - 1]
    }

    pub fn export(&self) -> Exported {
        self.export_into(tempdir().unwrap())
    }

    fn runs(&self) -> impl Iterator<Item = (HeaderRun, &[Block])> {
        let epochs = self.genesis.epochs();
        let each = self.blocks.chunk_by(move |_, next| !epochs.is_start(next.header.height));
        (0..).zip(each).map(|(epoch, blocks)| {
            let (first, last) = (&blocks[0].header, blocks.last().unwrap());
            let run = HeaderRun {
                epoch,
                parent: first.parent,
                earlier_epochs: first.earlier_epochs,
                headers: blocks.iter().map(|block| block.header.stored()).collect(),
                next_committee: last.header.next_committee,
                certificate: last.certificate.clone(),
            };
            (run, blocks)
        })
    }

    pub fn export_into(&self, dir: TempDir) -> Exported {
        let archive =
            Archive::create(&Location::Directory(dir.path().into()), &self.genesis).unwrap();
        for &(height, ref parts) in &self.snapshots {
            let header = self.blocks.iter().map(|it| &it.header).find(|it| it.height == height);
            let block = Checkpoint { height, hash: header.map_or(archive.network(), Header::hash) };
            // These may be false, which `copy_snapshot` would refuse.
            for keys in [1..parts.len() as u64, 0..1] {
                let supply = checked(|key| Ok(parts.get(key as usize).map(encode)));
                archive
                    .fill((Kind::Snapshots, &[block]), keys, supply, &mut |_, _| Ok(()))
                    .unwrap();
            }
            let manifest: Manifest = decode(&parts[0]).unwrap();
            archive.put_log(&self.log, manifest.log().map_or(0, |it| it.frontier.size())).unwrap();
        }
        for (run, blocks) in self.runs() {
            let (from, last) = (blocks[0].header.height.0, RunId::of(archive.epochs(), &run).last);
            let fill = |kind, end, value: fn(&Block) -> Vec<u8>| {
                let supply = checked(|at| Ok(Some(value(&self.blocks[at as usize - 1]))));
                let check = &mut |at: u64, bytes: &[u8]| {
                    let is_own = bytes == value(&self.blocks[at as usize - 1]);
                    is_own.then_some(()).ok_or(std::io::ErrorKind::InvalidData.into())
                };
                archive.fill((kind, &[last]), from..end, supply, check).unwrap();
            };
            fill(Kind::Certificates, last.height.0, |block| encode(&block.certificate));
            fill(Kind::Bodies, last.height.next().0, |block| encode(&block.body));
            archive.put_run(&run, |_| true).unwrap();
        }
        Exported { dir, genesis: self.genesis.clone() }
    }

    /// As releases up to 0.3 did.
    pub fn export_in_old_layout(&self) -> Exported {
        let old = Exported { dir: tempdir().unwrap(), genesis: self.genesis.clone() };
        let write = |kind: &str, number: u64, first_key, payloads: Vec<Vec<u8>>| {
            let tag = if kind == "bodies" { "body" } else { &kind[..4] };
            let preamble = Preamble::new(tag.as_bytes().try_into().unwrap(), self.genesis.hash());
            let mut bytes = preamble.to_bytes();
            for (key, payload) in (first_key..).zip(payloads) {
                preamble.framing().push(&mut bytes, key, &Encoded(payload)).unwrap();
            }
            fs::create_dir_all(old.dir.path().join(kind)).unwrap();
            fs::write(old.dir.path().join(format!("{kind}/{number:012}.{kind}")), bytes).unwrap();
        };
        write("snapshots", 0, 0, self.snapshots[0].1.iter().map(encode).collect());
        for (run, blocks) in self.runs() {
            let (first, others) = (blocks[0].header.height.0, &blocks[..blocks.len() - 1]);
            write("headers", run.epoch, first + others.len() as u64, vec![encode(&run)]);
            write(
                "certificates",
                run.epoch,
                first,
                others.iter().map(|it| encode(&it.certificate)).collect(),
            );
            write("bodies", run.epoch, first, blocks.iter().map(|it| encode(&it.body)).collect());
        }
        old
    }
}

pub const LAYOUTS: [fn(&Network) -> Exported; 2] = [Network::export, Network::export_in_old_layout];

struct Encoded(Vec<u8>);

impl borsh::BorshSerialize for Encoded {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        writer.write_all(&self.0)
    }
}

pub struct Exported {
    pub dir: TempDir,
    pub genesis: Genesis,
}

impl Exported {
    /// The last object of this kind of an epoch, or the first of the snapshot at a height.
    pub fn path(&self, kind: &str, number: u64) -> PathBuf {
        let list =
            |dir: PathBuf| fs::read_dir(dir).into_iter().flatten().map(|it| it.unwrap().path());
        let is_of_number = |path: &PathBuf| {
            let height: u64 = path.file_name().unwrap().to_str().unwrap()[..12].parse().unwrap();
            number == if kind == "snapshots" { height } else { height / EPOCH_BLOCKS }
        };
        let [manifests, folders] =
            ["manifests", "parts"].map(|it| list(self.dir.path().join(it)).filter(is_of_number));
        let is_of_kind = |path: &PathBuf| path.extension().is_some_and(|it| it == kind);
        let found =
            manifests.filter(is_of_kind).max().or(folders.flat_map(list).filter(is_of_kind).max());
        found.unwrap_or(self.dir.path().join(format!("{kind}/{number:012}.{kind}")))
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
