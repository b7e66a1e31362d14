//! The real ledger with one validator, and all that has become of one account's orders.

use std::sync::Arc;

use keyturn_chain::control::{
    Author, Change, Control, Notice, Proposal, Request, UnsignedNotice, Word,
};
use keyturn_chain::{
    AccountId, AccountKind, Action, Amount, Founder, Genesis, Height, History, Order, Place,
    Publication, Reference, Round, Transfer, ValidatorId, Weight,
};
use keyturn_crypto::{Hash, Keyring, MemberSecret, ProtocolVersion, SecretKey, Signer, Suite};
use keyturn_governance::Reporter;
use keyturn_ledger::{Admissibility, Batch, Bundle, MemoryIndex, PreVerified, State, allocation};

use crate::Record;
use crate::log::Sender;

pub const WINDOW: u64 = 24;
pub const BLOCK_MS: u64 = 500;
const VALIDATOR: ValidatorId = ValidatorId(0);

fn signer(number: u8) -> Signer {
    let key = |&scheme| SecretKey::from_seed(scheme, &[number; 32]);
    Signer::new(Suite::CLASSICAL.schemes().iter().map(key)).unwrap()
}

pub struct Chain {
    pub genesis: Genesis,
    state: State,
    index: MemoryIndex,
    history: History,
    /// The activation height of the raise that is under way.
    raise: Option<(Height, Reporter)>,
    controls: Vec<Control>,
    /// The first height of each version.
    starts: Vec<(ProtocolVersion, Height)>,
    keys: Signer,
    pub payer: AccountId,
    pub shop: AccountId,
    pub shops_secret: MemberSecret,
    /// The payer's orders that have had an outcome, in order.
    pub orders: Vec<(Order, Record, Place)>,
    /// The payer after each block that has the log.
    senders: Vec<Sender>,
}

impl Chain {
    pub fn new(version: ProtocolVersion, kind: AccountKind) -> Self {
        let [validator, keys, shop] = [0, 1, 2].map(signer);
        let accounts = vec![(keys.keys(), Amount(1 << 32)), (shop.keys(), Amount(0))];
        let founder = Founder::sign("sim", "one".to_owned(), Weight(1), &validator);
        let allocation = allocation(accounts.iter().cloned()).unwrap();
        let genesis = Genesis::new("sim".to_owned(), BLOCK_MS, vec![founder], allocation);
        let genesis = Genesis { version, window_blocks: WINDOW, epoch_blocks: 10, ..genesis };
        let mut chain = Self {
            state: State::genesis(&genesis, accounts).unwrap(),
            index: MemoryIndex::default(),
            history: History::new(genesis.epochs(), genesis.hash()),
            raise: None,
            controls: Vec::new(),
            starts: vec![(version, Height::GENESIS)],
            payer: AccountId::of_kind(kind, &keys.keys().into()),
            shop: AccountId::of(&shop.keys()),
            shops_secret: MemberSecret::from_seed(&[2; 32]),
            orders: Vec::new(),
            senders: Vec::new(),
            genesis,
            keys,
        };
        let (funder, keys) = (AccountId::of(&chain.keys.keys()), chain.keys.keys().into());
        let open = Action::Open { keys, amount: Amount(1 << 31), kind, asset: None };
        let open = chain.sign(Order::new(funder, Reference([0; 16]), Height(1), open));
        chain.commit(Vec::from_iter((kind == AccountKind::Dated).then_some(open)));
        chain
    }

    pub fn height(&self) -> Height {
        self.state.height()
    }

    pub fn time_at(height: Height) -> u64 {
        BLOCK_MS * (height.0 + 1)
    }

    pub fn version(&self) -> ProtocolVersion {
        self.state.committee().version
    }

    /// As [`Light::end_of_orders_before`](crate::Light::end_of_orders_before).
    pub fn end_of_orders_before(&self, version: ProtocolVersion) -> Option<Height> {
        let (_, start) = *self.starts.iter().find(|it| it.0 >= version)?;
        let end =
            if start == Height::GENESIS { start } else { start + Order::LONG_WINDOWS * WINDOW };
        Some(end).filter(|&it| it <= self.height())
    }

    /// The payer as it was some blocks ago.
    pub fn sender(&self, age: usize) -> Sender {
        self.senders[self.senders.len().saturating_sub(1 + age)].clone()
    }

    pub fn sign(&self, order: Order) -> Transfer {
        order.sign(&self.genesis.hash(), &self.keys)
    }

    /// What a node says of each member of `transfer`.
    pub fn admit(&self, transfer: &Transfer) -> Vec<Admissibility> {
        let mut admitting = self.state.admit_many([transfer]);
        if let Some(query) = admitting.query() {
            admitting.take_answer(self.index.answer(query).unwrap());
        }
        admitting.verify_members([transfer])
    }

    pub fn propose(&mut self, version: ProtocolVersion) {
        let epochs = self.genesis.epochs();
        let activation = epochs.start(epochs.of(self.height() + 8) + 1);
        let author = Author {
            network: self.genesis.hash(),
            validator: VALIDATOR,
            sequence: self.state.governance().sequence(VALIDATOR),
            suite: Suite::CLASSICAL,
            signer: signer(0),
        };
        let proposal = Proposal::new(Change::Version(version), activation, epochs);
        self.controls.push(author.sign(Request::Propose(proposal)));
        self.raise = Some((activation, Reporter::default()));
    }

    /// What the validator has to say about the raise.
    fn report(&mut self) -> Option<Control> {
        let ((activation, reporter), governance) = (self.raise.as_mut()?, self.state.governance());
        if self.state.height() + 4 < *activation {
            let keyring = Keyring(signer(0).secrets().to_vec());
            let report =
                reporter.report(governance, VALIDATOR, &keyring, ProtocolVersion::newest());
            return report.into_iter().next();
        }
        self.raise = None;
        let word = Word::Accept { candidate: governance.candidate()?.hash(), seat: None };
        let notice = Notice { after: self.state.height(), word };
        let notice = UnsignedNotice { validator: VALIDATOR, suite: Suite::CLASSICAL, notice };
        Some(notice.sign(&self.genesis.hash(), &signer(0)))
    }

    /// The shop publishes its message key, once that is possible.
    fn publication(&self) -> Option<Transfer> {
        let (version, start) = *self.starts.last()?;
        let (secret, key) = (&self.shops_secret, || self.shops_secret.message_key());
        (version >= ProtocolVersion::V7 && self.height().since(start) == 1).then(|| {
            let publish = Publication { secret: secret.fingerprint(), key: key(), replaces: None };
            let action = Action::Publish(publish.into());
            let order = Order::new(self.shop, Reference([0; 16]), self.height().next(), action);
            order.sign(&self.genesis.hash(), &signer(2))
        })
    }

    pub fn commit(&mut self, mut transfers: Vec<Transfer>) {
        transfers.extend(self.publication());
        let controls = match std::mem::take(&mut self.controls) {
            none if none.is_empty() => Vec::from_iter(self.report()),
            proposal => proposal,
        };
        let (height, bundle) = (self.height().next(), Bundle { controls, transfers });
        let mut batch = PreVerified::from(Arc::new(Batch::new(VALIDATOR, height, bundle)));
        if let Some(query) = batch.query(&self.state) {
            batch.take_answer(self.index.answer(query).unwrap());
        }
        let execution =
            self.state.execute(Round(0), Self::time_at(height), Hash::default(), &[batch]);
        for ((transfer, outcome), position) in execution.body.transfers.iter().zip(0..) {
            let order = &transfer.order;
            if order.sender == self.payer && !matches!(order.action, Action::Expire(_)) {
                let record = Record { id: order.id(), height, outcome: *outcome };
                self.orders.push((order.clone(), record, Place { height, position }));
            }
        }
        self.history.push(execution.header(self.history.cursor()).hash());
        self.index.add(height, &execution.logged);
        self.state.apply(execution);
        if self.starts.last().is_some_and(|it| it.0 < self.version()) {
            self.starts.push((self.version(), height.next()));
        }
        if let Some((account, log)) = self.state.account(&self.payer).zip(self.state.summary().log)
        {
            self.senders.push(Sender { account, height, log_since: log.since });
        }
    }
}
