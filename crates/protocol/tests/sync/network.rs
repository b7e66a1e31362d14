//! A chain with no consensus: one executor builds each block, and the harness signs its certificate.

use std::sync::{Arc, LazyLock};

use keyturn_chain::control::{Author, Change, Control, Proposal, Request, UnsignedNotice};
use keyturn_chain::{
    AccountId, Action, Amount, Ballot, Certificate, Founder, Genesis, Height, Memo, Order,
    Reference, Rekeying, Round, Statement, Transfer, ValidatorId, Verified, Vote, Weight,
};
use keyturn_crypto::{Hash, Keyring, ProtocolVersion, Scheme, SecretKey, Signer, Suite};
use keyturn_governance::Reporter;
use keyturn_ledger::{Batch, Bundle, State, allocation};
use keyturn_protocol::executor::Settings;
use keyturn_protocol::{Block, Done, Task};
use keyturn_storage::MemoryChain;

use crate::node::Node;

const VALIDATORS: u32 = 4;
const ACCOUNTS: u32 = 8;

/// 205 blocks in three eras, with a snapshot about every 20.
pub static LONG: LazyLock<(Genesis, MemoryChain)> = LazyLock::new(|| {
    let mut network = Network::new();
    network.migrate();
    network.grow_to(205);
    (network.genesis, network.node.disk)
});

pub fn settings() -> Settings {
    Settings { snapshot_work: 1000, ..Settings::default() }
}

pub fn secret(scheme: Scheme, name: &str, number: u32) -> SecretKey {
    SecretKey::from_seed(scheme, &Hash::raw(format!("{name} {number}").as_bytes()).0)
}

pub fn account(number: u32) -> Signer {
    secret(Scheme::ED25519, "account", number % ACCOUNTS).into()
}

pub struct Network {
    pub genesis: Genesis,
    pub node: Node,
    pub keyrings: Vec<Keyring>,
    reporters: Vec<Reporter>,
    references: u128,
}

impl Network {
    pub fn new() -> Self {
        Self::with_idle_accounts(0)
    }

    /// Beside those that pay each other, it has this many accounts that do nothing.
    pub fn with_idle_accounts(idle: u32) -> Self {
        Self::of(ProtocolVersion::usual(), idle)
    }

    pub fn of(version: ProtocolVersion, idle: u32) -> Self {
        let schemes = [Scheme::ED25519, Scheme::ML_DSA_65];
        let keyring = |id| Keyring(schemes.map(|scheme| secret(scheme, "validator", id)).into());
        let keyrings: Vec<_> = (0..VALIDATORS).map(keyring).collect();
        let founder = |keys: &Keyring| {
            Founder::sign("test", "operator".to_owned(), Weight(1), &keys.0[0].clone().into())
        };
        let idle = (0..idle).map(|number| Signer::from(secret(Scheme::ED25519, "idle", number)));
        let signers: Vec<_> = (0..ACCOUNTS).map(account).chain(idle).collect();
        let accounts = || signers.iter().map(|signer| (signer.keys(), Amount(1 << 30)));
        let (founders, funds) = (keyrings.iter().map(founder).collect(), allocation(accounts()));
        let genesis = Genesis::new("test".to_owned(), 0, founders, funds.unwrap());
        let genesis = Genesis { epoch_blocks: 10, window_blocks: 10, version, ..genesis };
        let disk = MemoryChain::new(&genesis);
        let state = State::genesis(&genesis, accounts()).unwrap();
        disk.put_snapshot(Height::GENESIS, state.freeze().into_parts());
        let node = Node::start(&genesis, disk, settings());
        let reporters = vec![Reporter::default(); keyrings.len()];
        Self { genesis, node, keyrings, reporters, references: 0 }
    }

    /// Goes on from a copy of what `disk` holds. Lattice signatures differ each time that they are
    /// made, so only this gives two networks a common past.
    pub fn after(disk: &MemoryChain) -> Self {
        let new = Self::new();
        let node = Node::start(&new.genesis, disk.backup(), settings());
        Self { node, references: 1 << 20, ..new }
    }

    pub fn height(&self) -> Height {
        self.node.height().unwrap()
    }

    pub fn transfer(&mut self) -> Transfer {
        self.unsigned_order().sign(&self.genesis.hash(), &account(self.references as u32))
    }

    fn unsigned_order(&mut self) -> Order {
        self.references += 1;
        let sender = self.references as u32;
        let receiver = AccountId::of(&account(sender + 1).keys());
        Order::new(
            AccountId::of(&account(sender).keys()),
            Reference(self.references.to_le_bytes()),
            self.height() + 5,
            Action::Pay { receiver, amount: Amount(1) },
        )
    }

    /// Gives the sender of `transfer` the keys of `signer`.
    pub fn rekey(&self, transfer: &Transfer, signer: &Signer) -> Transfer {
        let Order { sender: account, reference, .. } = transfer.order;
        let (network, keys) = (self.genesis.hash(), signer.keys().into());
        let proof = signer.sign(&network, &Rekeying { account, reference, keys: &keys });
        let order = Order { action: Action::Rekey { keys, proof }, ..transfer.order.clone() };
        order.sign(&network, &self::account(u128::from_le_bytes(reference.0) as u32))
    }

    pub fn batch(&mut self, controls: Vec<Control>, transfers: usize) -> Arc<Batch> {
        let transfers = (0..transfers).map(|_| self.transfer()).collect();
        Arc::new(Batch::new(ValidatorId(0), self.height().next(), Bundle { controls, transfers }))
    }

    pub fn build(&mut self, batches: &[Arc<Batch>]) -> Arc<Block> {
        let (height, batches) = (self.height().next(), batches.to_vec());
        match self
            .node
            .perform(Task::Build {
                height,
                round: Round(0),
                dating: keyturn_protocol::Dating::Clock(0),
                candidates: batches,
            })
            .as_slice()
        {
            [Done::Drafted { .. }, Done::Built(block), ..] => block.clone(),
            other => panic!("a build gave {other:?}"),
        }
    }

    /// The commit votes of the first three validators on a block of the open height.
    pub fn certify(&self, block: &Block) -> Arc<Verified<Certificate>> {
        let (schedule, height) = (self.node.tip().schedule.clone(), block.header.height);
        let ballot = Ballot::Commit(block.header.hash());
        let statement = Statement { height, round: Round(0), ballot };
        let committee = schedule.committee_at(height).hash();
        let sign = |id| {
            let Author { network, validator, signer, .. } = self.author(id);
            (validator, Vote::sign(&network, committee, statement, validator, &signer).signatures)
        };
        let signers = (0..3).map(sign).collect();
        Arc::new(schedule.verify(Certificate { statement, signers }).unwrap())
    }

    /// The task that commits a new block of `batch`.
    pub fn decide(&mut self, batch: Arc<Batch>) -> Task {
        // A leader leaves out an empty batch of its own.
        let is_empty = batch.controls.is_empty() && batch.transfers.is_empty();
        let batches = Vec::from_iter((!is_empty).then_some(batch));
        let block = self.build(&batches);
        Task::Commit { certificate: self.certify(&block), block, batches, votes: None }
    }

    /// Commits a block, with the readiness statements and acceptances that are due if it has no other controls.
    pub fn commit(&mut self, mut controls: Vec<Control>, transfers: usize) -> Task {
        if controls.is_empty() {
            let governance = self.node.with_state(|state| state.governance().clone());
            let reports = (0..).zip(&mut self.reporters).zip(&self.keyrings);
            controls.extend(reports.filter_map(|((id, reporter), keyring)| {
                reporter.report(&governance, ValidatorId(id), keyring, ProtocolVersion::newest())
            }));
            controls.extend((0..).map(ValidatorId).zip(&self.keyrings).filter_map(
                |(validator, keyring)| {
                    let summons =
                        governance.summons(validator, keyring, ProtocolVersion::newest())?;
                    let (notice, keys) = summons.answer(summons.is_able, None, None)?;
                    let notice =
                        UnsignedNotice { validator, suite: governance.committee().suite, notice };
                    Some(notice.sign(&self.genesis.hash(), &keyring.signer(keys).ok()?))
                },
            ));
        }
        let batch = self.batch(controls, transfers);
        let task = self.decide(batch);
        self.node.perform(task.clone());
        task
    }

    /// Commits payments with the longest memos, since the log's limit keeps a block of plain ones under 4 MiB.
    pub fn commit_with_memos(&mut self, count: usize) {
        let transfers = Vec::from_iter((0..count).map(|_| {
            let mut order = self.unsigned_order();
            order.details.memo = Memo::new(&[self.references as u8; 140]).unwrap();
            order.sign(&self.genesis.hash(), &account(self.references as u32))
        }));
        let bundle = Bundle { controls: Vec::new(), transfers };
        let task = self.decide(Batch::new(ValidatorId(0), self.height().next(), bundle).into());
        self.node.perform(task);
        assert_eq!(self.node.committed.last().unwrap().body.transfers.len(), count);
    }

    pub fn grow_to(&mut self, height: u64) {
        while self.height() < Height(height) {
            self.commit(Vec::new(), 2);
        }
    }

    fn author(&self, id: u32) -> Author {
        let validator = ValidatorId(id);
        self.node.with_state(|state| {
            let (committee, sequence) = (state.committee(), state.governance().sequence(validator));
            let keys = &committee.signer(validator).unwrap().keys;
            let signer = self.keyrings[id as usize].signer(keys).unwrap();
            let network = self.genesis.hash();
            Author { network, validator, sequence, suite: committee.suite, signer }
        })
    }

    pub fn register_lattice_keys(&mut self) {
        let register = |id: u32| self.author(id).register(&self.keyrings[id as usize].0[1]);
        self.commit((0..VALIDATORS).map(register).collect(), 0);
    }

    pub fn approve(&mut self, change: Change, activation: u64) {
        let proposal = Proposal::new(change, Height(activation), self.genesis.epochs());
        let proposed = self.author(0).sign(Request::Propose(proposal));
        let id = proposed.proposal().unwrap();
        self.commit(vec![proposed], 0);
        let approve = |approver| self.author(approver).sign(Request::Approve(id));
        self.commit((1..VALIDATORS).map(approve).collect(), 0);
    }

    /// Hybrid from height 20, and lattice from height 40.
    pub fn migrate(&mut self) {
        self.register_lattice_keys();
        for (suite, activation) in [(Suite::HYBRID, 20), (Suite::LATTICE, 40)] {
            self.approve(Change::Suite(suite), activation);
            self.grow_to(activation);
            assert_eq!(self.node.with_state(|state| state.committee().suite), suite);
        }
    }
}
