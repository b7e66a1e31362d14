//! A chain with no consensus, whose every block is also replayed and audited.

use std::sync::Arc;

use keyturn_chain::control::{
    Author, Change, Control, Notice, Proposal, Request, UnsignedNotice, Word,
};
use keyturn_chain::{
    AccountId, AccountKind, Action, Amount, Body, Details, Entry, Founder, Genesis, Header, Height,
    History, Life, LogEntry, Order, Outcome, Payment, Reference, Rekeying, Round, Transfer,
    ValidatorId, Weight, decode, encode,
};
use keyturn_crypto::{Hash, Keyring, Keys, ProtocolVersion, SecretKey, Signer, Suite};
use keyturn_governance::Reporter;
use keyturn_ledger::{
    Admissibility, Batch, Bundle, Execution, MemoryIndex, Overview, PreVerified, State, allocation,
};

pub const WINDOW: u64 = 10;
pub const BALANCE: u64 = 100;

pub fn signer_of(suite: Suite, seed: u32) -> Signer {
    let seed = Hash::raw(&seed.to_le_bytes()).0;
    Signer::new(suite.schemes().iter().map(|&scheme| SecretKey::from_seed(scheme, &seed))).unwrap()
}

/// The first keys of the account numbered `who`.
pub fn signer(who: u32) -> Signer {
    signer_of(Suite::CLASSICAL, who)
}

pub fn id(who: u32) -> AccountId {
    AccountId::of(&signer(who).keys())
}

pub fn reference(number: u32) -> Reference {
    Reference(u128::from(number).to_le_bytes())
}

pub fn pay(receiver: u32, amount: u64) -> Action {
    Action::Pay { receiver: id(receiver), amount: Amount(amount) }
}

pub fn payment(number: u32, receiver: u32, amount: u64) -> Payment {
    Payment::new(reference(number), id(receiver), Amount(amount))
}

pub fn open(signer: &Signer, amount: u64) -> Action {
    Action::open(signer.keys(), Amount(amount))
}

/// The dated account with the first keys of `who`.
pub fn dated_id(who: u32) -> AccountId {
    AccountId::of_kind(AccountKind::Dated, &signer(who).keys().into())
}

pub fn open_dated(who: u32, amount: u64) -> Action {
    Action::Open {
        keys: signer(who).keys().into(),
        amount: Amount(amount),
        kind: AccountKind::Dated,
        asset: None,
    }
}

pub fn created(time_ms: u64) -> Details {
    Details { created: Some(time_ms), ..Details::NONE }
}

pub fn batch(transfers: &[Transfer]) -> Arc<Batch> {
    let bundle = Bundle { controls: Vec::new(), transfers: transfers.to_vec() };
    Arc::new(Batch::new(ValidatorId(0), Height(1), bundle))
}

pub fn genesis(accounts: &[(Keys, Amount)]) -> Genesis {
    let founder = Founder::sign("test", "one".to_owned(), Weight(1), &signer(u32::MAX));
    let accounts = allocation(accounts.iter().cloned()).unwrap();
    let genesis = Genesis::new("test".to_owned(), 1_000, vec![founder], accounts);
    Genesis { window_blocks: WINDOW, epoch_blocks: 10, ..genesis }
}

pub fn funded(count: u32) -> Vec<(Keys, Amount)> {
    (0..count).map(|who| (signer(who).keys(), Amount(BALANCE))).collect()
}

#[derive(Clone)]
pub struct Bank {
    pub genesis: Genesis,
    pub state: State,
    pub blocks: Vec<(Header, Arc<Body>)>,
    pub log: Vec<LogEntry>,
    pub index: MemoryIndex,
    history: History,
}

impl Bank {
    pub fn new(accounts: u32) -> Self {
        Self::with(funded(accounts))
    }

    /// For the verdicts on the blocks of earlier versions.
    pub fn of_version_1(accounts: Vec<(Keys, Amount)>) -> Self {
        Self::in_version(ProtocolVersion::FIRST, accounts)
    }

    /// On a network that starts at protocol version 3.
    pub fn of_version_3(accounts: Vec<(Keys, Amount)>) -> Self {
        Self::of(Genesis { version: ProtocolVersion::V3, ..genesis(&accounts) }, accounts)
    }

    pub fn of_version_4(accounts: Vec<(Keys, Amount)>) -> Self {
        Self::of(Genesis { version: ProtocolVersion::V4, ..genesis(&accounts) }, accounts)
    }

    pub fn of_version_5(accounts: Vec<(Keys, Amount)>) -> Self {
        Self::in_version(ProtocolVersion::V5, accounts)
    }

    pub fn in_version(version: ProtocolVersion, accounts: Vec<(Keys, Amount)>) -> Self {
        Self::of(Genesis { version, ..genesis(&accounts) }, accounts)
    }

    pub fn with(accounts: Vec<(Keys, Amount)>) -> Self {
        Self::of(genesis(&accounts), accounts)
    }

    pub fn of(genesis: Genesis, accounts: Vec<(Keys, Amount)>) -> Self {
        let state = State::genesis(&genesis, accounts).unwrap();
        let history = History::new(genesis.epochs(), genesis.hash());
        Self {
            genesis,
            state,
            blocks: Vec::new(),
            log: Vec::new(),
            index: MemoryIndex::default(),
            history,
        }
    }

    /// An order that is valid for as long as a client that knows the tip can make it.
    pub fn order(&self, sender: u32, number: u32, action: Action) -> Order {
        let last_valid = self.state.height() + WINDOW;
        Order::new(id(sender), reference(number), last_valid, action)
    }

    /// `order` as a long one that follows what its sender has sent so far.
    pub fn long(&self, order: Order) -> Order {
        let sent = self.state.account(&order.sender).unwrap().sent();
        Order { life: Life::After(sent.hash.into()), ..order }
    }

    pub fn sign(&self, order: Order, signer: &Signer) -> Transfer {
        order.sign(&self.genesis.hash(), signer)
    }

    /// Signed with the sender's first keys.
    pub fn transfer(&self, sender: u32, number: u32, action: Action) -> Transfer {
        self.sign(self.order(sender, number, action), &signer(sender))
    }

    /// Signed with the sender's first keys, and valid for as long as [`Self::order`] is.
    pub fn bulk(&self, sender: u32, payments: &[Payment]) -> Transfer {
        let order = Order::bulk(id(sender), self.state.height() + WINDOW, payments).unwrap();
        self.sign(order, &signer(sender))
    }

    /// The action that gives `account` the keys of `new`, under the reference `number`.
    pub fn rekey(&self, account: u32, number: u32, new: &Signer) -> Action {
        let keys = new.keys().into();
        let rekeying = Rekeying { account: id(account), reference: reference(number), keys: &keys };
        Action::Rekey { proof: new.sign(&self.genesis.hash(), &rekeying), keys }
    }

    pub fn execute(&self, batches: &[PreVerified]) -> (Header, Execution) {
        let clock_ms = 1_000 + 500 * self.state.height().next().0;
        let mut batches = batches.to_vec();
        batches.iter_mut().for_each(|batch| self.look_up(batch));
        let execution = self.state.execute(Round(0), clock_ms, Hash::default(), &batches);
        (execution.header(self.history.cursor()), execution)
    }

    /// For transfers that are too many to sign.
    pub fn execute_trusting(&self, batch: Arc<Batch>) -> (Header, Execution) {
        let execution = self.state.execute_trusting(Round(0), 0, Hash::default(), &[batch.into()]);
        (execution.header(self.history.cursor()), execution)
    }

    pub fn look_up(&self, batch: &mut PreVerified) {
        if let Some(query) = batch.query(&self.state) {
            batch.take_answer(self.index.answer(query).unwrap());
        }
    }

    /// What a node says of each member of `transfer`, once it has asked its index.
    pub fn admit(&self, transfer: &Transfer) -> Vec<Admissibility> {
        let mut admitting = self.state.admit_many([transfer]);
        if let Some(query) = admitting.query() {
            admitting.take_answer(self.index.answer(query).unwrap());
        }
        admitting.verify_members([transfer])
    }

    /// Commits a block, and returns the outcomes of the transfers that it did not drop.
    pub fn commit(&mut self, transfers: &[Transfer]) -> Vec<Outcome> {
        self.commit_pre_verified(&self.state.pre_verify(&[batch(transfers)]))
    }

    pub fn commit_pre_verified(&mut self, batches: &[PreVerified]) -> Vec<Outcome> {
        let (header, execution) = self.execute(batches);
        let body = execution.body.clone();
        let unverified: Vec<_> = batches.iter().map(|seen| seen.batch().clone().into()).collect();
        assert_eq!(self.execute(&unverified).0, header, "pre-verifying changes no result");
        assert_eq!(decode::<Body>(&encode(&body)).unwrap(), *body);
        let ids = Vec::from_iter(body.transfers.iter().map(|(transfer, _)| transfer.order.id()));
        assert_eq!(*execution.ids, ids);
        let replayed = self.state.replay(&header, body.clone()).unwrap();
        assert_eq!(*replayed.ids, ids);
        assert_eq!([&*execution.overview, &replayed.overview], [&Overview::of(&body.transfers); 2]);
        self.index
            .audit(&self.state, &header, self.state.prepare_audit(body.clone()).verify())
            .unwrap();
        self.apply(header, execution);
        body.transfers.iter().map(|(_, outcome)| *outcome).collect()
    }

    pub fn apply(&mut self, header: Header, execution: Execution) {
        let body = execution.body.clone();
        let logged = execution.logged.clone();
        self.check_entries(header.height, &body);
        self.state.apply(execution);
        assert_eq!(self.state.logged_by(header.height, &body), *logged);
        self.index.add(header.height, &logged);
        self.log.extend(&*logged);
        assert_eq!(self.state.root(), header.state);
        self.history.push(header.hash());
        self.blocks.push((header, body));
    }

    /// The entries that a reader derives from `body` lead each account to its posting.
    fn check_entries(&self, height: Height, body: &Body) {
        for posting in body.postings.iter().take(16) {
            let before = self.state.account(&posting.account).map(|it| it.posting.entries_hash);
            let entries = Entry::of_account(&posting.account, height, body);
            let hash =
                entries.iter().fold(before.unwrap_or_default(), |hash, it| it.hash_after(&hash));
            assert_eq!(hash, posting.entries_hash, "{entries:?}");
        }
    }

    /// The only validator's proposal of `change`, and its activation height.
    pub fn proposal(&self, change: Change) -> (Control, Height) {
        let (validator, epochs) = (ValidatorId(0), self.genesis.epochs());
        let activation = epochs.start(epochs.of(self.state.height() + 8) + 1);
        let author = Author {
            network: self.genesis.hash(),
            validator,
            sequence: self.state.governance().sequence(validator),
            suite: Suite::CLASSICAL,
            signer: signer(u32::MAX),
        };
        (author.sign(Request::Propose(Proposal::new(change, activation, epochs))), activation)
    }

    /// Has the one validator pass `change`, and returns the first height at which it holds.
    pub fn pass(&mut self, change: Change) -> Height {
        let (validator, keyring) = (ValidatorId(0), Keyring(signer(u32::MAX).secrets().to_vec()));
        let (proposal, activation) = self.proposal(change);
        self.commit_controls([proposal]);
        let mut reporter = Reporter::default();
        while self.state.height() + 4 < activation {
            let governance = self.state.governance();
            self.commit_controls(reporter.report(
                governance,
                validator,
                &keyring,
                ProtocolVersion::newest(),
            ));
        }
        if let Some(candidate) = self.state.governance().candidate().map(|it| it.hash()) {
            let notice =
                Notice { after: self.state.height(), word: Word::Accept { candidate, seat: None } };
            let notice = UnsignedNotice { validator, suite: Suite::CLASSICAL, notice };
            self.commit_controls([notice.sign(&self.genesis.hash(), &signer(u32::MAX))]);
        }
        activation
    }

    /// Passes `change`, and goes on until it holds for the open height.
    pub fn enact(&mut self, change: Change) {
        let activation = self.pass(change);
        self.idle_until_open(activation);
    }

    pub fn idle_until_open(&mut self, height: Height) {
        self.idle(height.0 - self.state.height().next().0);
    }

    fn commit_controls(&mut self, controls: impl IntoIterator<Item = Control>) {
        let bundle = Bundle { controls: Vec::from_iter(controls), transfers: Vec::new() };
        self.commit_pre_verified(&[Arc::new(Batch::new(ValidatorId(0), Height(1), bundle)).into()]);
    }

    pub fn idle(&mut self, blocks: u64) {
        (0..blocks).for_each(|_| drop(self.commit(&[])));
    }

    pub fn tip(&self) -> Option<&Header> {
        self.blocks.last().map(|(header, _)| header)
    }

    pub fn last_body(&self) -> &Body {
        &self.blocks.last().unwrap().1
    }

    pub fn balance(&self, who: u32) -> u64 {
        self.state.account(&id(who)).unwrap().posting.balance.0
    }
}
