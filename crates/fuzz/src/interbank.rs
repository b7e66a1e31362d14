//! Whatever banks sign, each block replays and its state restores. A body and a proof have one
//! spelling, and no change to a true proof of a register or an envelope proves anything else.

use std::sync::{Arc, LazyLock};

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::control::{
    Author, Change, Control, Notice, Proposal, Request, UnsignedNotice, Word,
};
use keyturn_chain::{
    AccountId, Action, Agent, Amendment, Amount, AssetId, AssetTerms, Body, Capsule, Details, End,
    EnvelopeProof, Founder, Genesis, Header, Height, History, Item, Message, Order, Part, Pledge,
    Publication, Purpose, Reference, RegisterProof, Round, ValidatorId, Verdict, Weight, decode,
    encode,
};
use keyturn_crypto::{
    Hash, Keyring, MessageKey, MessageScheme, ProtocolVersion, Scheme, SecretKey, Signer,
};
use keyturn_governance::Reporter;
use keyturn_ledger::{Batch, Bundle, MemoryIndex, Restore, State};

const VALIDATOR: ValidatorId = ValidatorId(0);

#[derive(BorshSerialize, BorshDeserialize)]
enum Input {
    /// The orders of each block. They are signed once they are read, since no mutation keeps a signature.
    Blocks(Vec<Vec<Order>>),
    Body(Box<Body>),
    Register(Box<RegisterProof>),
    Envelope(Box<EnvelopeProof>),
}

/// Number 0 is the validator, and the issuer.
static KEYS: LazyLock<[Signer; 3]> =
    LazyLock::new(|| [1, 2, 3].map(|it| SecretKey::from_seed(Scheme::ED25519, &[it; 32]).into()));

fn id(who: usize) -> AccountId {
    AccountId::of(&KEYS[who].keys())
}

#[derive(Clone)]
struct Chain {
    genesis: Genesis,
    state: State,
    history: History,
    index: MemoryIndex,
    blocks: Vec<(Header, Arc<Body>)>,
}

/// Its asset has an issuer, and its register is empty.
static START: LazyLock<Chain> = LazyLock::new(|| {
    let accounts = KEYS.each_ref().map(|it| (it.keys(), Amount(100)));
    let founder = Founder::sign("fuzz", "one".to_owned(), Weight(1), &KEYS[0]);
    let allocation = keyturn_ledger::allocation(accounts.clone()).unwrap();
    let genesis = Genesis::new("fuzz".to_owned(), 0, vec![founder], allocation);
    let genesis =
        Genesis { version: ProtocolVersion::V7, window_blocks: 10, epoch_blocks: 10, ..genesis };
    let (network, epochs, suite) = (genesis.hash(), genesis.epochs(), genesis.suite);
    let mut chain = Chain {
        state: State::genesis(&genesis, accounts).unwrap(),
        history: History::new(epochs, network),
        index: MemoryIndex::default(),
        blocks: Vec::new(),
        genesis,
    };
    let terms = AssetTerms { code: "EUR".parse().unwrap(), decimals: 2, issuer: id(0) };
    let proposal = Proposal::new(Change::NameAsset(terms), epochs.start(1), epochs);
    let author =
        Author { network, validator: VALIDATOR, sequence: 0, suite, signer: KEYS[0].clone() };
    chain.commit(vec![author.sign(Request::Propose(proposal))], Vec::new());
    let (mut reporter, keyring) = (Reporter::default(), Keyring(KEYS[0].secrets().to_vec()));
    while chain.state.governance().asset_terms(AssetId::FIRST).is_none() {
        assert!(chain.state.height() < epochs.start(4), "the proposal does not activate");
        let governance = chain.state.governance();
        let report = reporter.report(governance, VALIDATOR, &keyring, ProtocolVersion::V7);
        let accept = governance.candidate().map(|it| {
            let word = Word::Accept { candidate: it.hash(), seat: None };
            let notice = Notice { after: chain.state.height(), word };
            UnsignedNotice { validator: VALIDATOR, suite, notice }.sign(&network, &KEYS[0])
        });
        chain.commit(report.into_iter().chain(accept).collect(), Vec::new());
    }
    chain.blocks.clear();
    chain
});

static STORY: LazyLock<Chain> = LazyLock::new(|| run(story()));

impl Chain {
    fn commit(&mut self, controls: Vec<Control>, orders: Vec<Order>) {
        let sign = |order: Order| {
            let who = (0..KEYS.len()).find(|who| id(*who) == order.sender).unwrap_or_default();
            order.sign(&self.genesis.hash(), &KEYS[who])
        };
        let bundle = Bundle { controls, transfers: orders.into_iter().map(sign).collect() };
        let batch = Arc::new(Batch::new(VALIDATOR, Height(1), bundle));
        let mut batches = self.state.pre_verify(&[batch]);
        if let Some(query) = batches[0].query(&self.state) {
            batches[0].take_answer(self.index.answer(query).unwrap());
        }
        let clock_ms = 500 * self.state.height().next().0;
        let execution = self.state.execute(Round(0), clock_ms, Hash::default(), &batches);
        let header = execution.header(self.history.cursor());
        let body = Arc::new(decode::<Body>(&encode(&execution.body)).unwrap());
        let unaudited = self.state.prepare_audit(body.clone());
        self.index.audit(&self.state, &header, unaudited.verify()).unwrap();
        let logged = execution.logged.clone();
        // Applying asserts that the supply has not changed.
        self.state.apply(execution);
        assert_eq!(self.state.logged_by(header.height, &body), *logged);
        self.index.add(header.height, &logged);
        self.history.push(header.hash());
        self.blocks.push((header, body));
    }

    fn tip(&self) -> &Header {
        &self.blocks.last().expect("it has run a block").0
    }

    fn check_snapshot(&self) {
        let frozen = self.state.freeze();
        let mut restore = Restore::new(&self.genesis, frozen.manifest(), Some(self.tip())).unwrap();
        (0..).zip(frozen.into_chunks()).for_each(|(at, chunk)| restore.add(at, &chunk).unwrap());
        assert_eq!(restore.finish().unwrap().root(), self.state.root());
    }

    fn register(&self) -> RegisterProof {
        self.state.register(AssetId::FIRST).expect("it has the asset").into_proof()
    }

    /// The header of its block with messages, and that block's envelopes.
    fn envelopes(&self) -> (&Header, Vec<EnvelopeProof>) {
        let (header, body) = &self.blocks[1];
        (header, EnvelopeProof::in_body(body, body.contents(), |_| true))
    }
}

/// An empty block follows, so that holds can expire.
fn run(blocks: Vec<Vec<Order>>) -> Chain {
    let mut chain = START.clone();
    for orders in blocks.into_iter().take(8).chain([Vec::new()]) {
        chain.commit(Vec::new(), orders);
    }
    chain
}

pub fn check(bytes: &[u8]) {
    let Ok(input) = decode::<Input>(bytes) else { return };
    assert_eq!(encode(&input), bytes, "a second spelling");
    match input {
        Input::Blocks(blocks) => run(blocks).check_snapshot(),
        Input::Body(body) => drop((body.contents(), body.signed_transfers())),
        Input::Register(proof) => {
            let is_true = proof.register == STORY.register().register;
            assert!(is_true || proof.check(STORY.tip()).is_err(), "a forgery verifies");
        }
        Input::Envelope(proof) => {
            let (header, all) = STORY.envelopes();
            assert!(all.contains(&proof) || proof.check(header).is_err(), "a forgery verifies");
        }
    }
}

fn story() -> Vec<Vec<Order>> {
    let last_valid = START.state.height() + 10;
    let order = |who, byte, action| Order::new(id(who), Reference([byte; 16]), last_valid, action);
    let amend = |byte, amendment: Amendment| order(0, byte, Action::Amend(amendment.into()));
    let [bic, number] = ["BANKDEFF000", "USABA:021040078"].map(|it| it.parse::<Agent>().unwrap());
    let key = MessageKey { scheme: MessageScheme::X_WING, bytes: vec![7] };
    let publication = Publication { secret: Hash([1; 32]), key: key.clone(), replaces: None };
    let first = vec![
        amend(1, Amendment::Add { agent: bic, account: id(1), may_move: false }),
        amend(2, Amendment::Add { agent: number, account: id(2), may_move: true }),
        amend(3, Amendment::Start),
        order(2, 1, Action::Publish(publication.into())),
    ];

    let (amount, deadline) = (Amount(5), Some(START.state.time_ms() + 1500));
    let message = |(byte, purpose)| {
        let message = Message { receiver: id(2), commitment: Hash([byte; 32]), purpose };
        let (action, ciphertext) = (Action::Message(message.into()), Some([byte].into()));
        let part = Part { action, deadline, ciphertext };
        Item { reference: Reference([byte; 16]), details: Details::NONE, part }
    };
    let purposes =
        [Purpose::Hold(amount); 3].into_iter().chain([Purpose::Pay(amount), Purpose::Tell]);
    let capsule = Capsule { key: key.fingerprint(), encapsulation: [9].into() };
    let messages = (1..).zip(purposes).map(message);
    let messages = Order::dispatch(id(1), last_valid, messages, vec![capsule]).unwrap();

    let end = |(byte, verdict)| {
        let (reference, details) = (Reference([byte; 16]), Details::NONE);
        let pledge = Pledge { sender: id(1), reference, receiver: id(2), amount, details };
        End { pledge, verdict }.order(last_valid).into()
    };
    let ends = [(1, Verdict::Accept), (2, Verdict::Decline("AC04".parse().unwrap()))].map(end);
    let ends = Order::dispatch(id(2), last_valid, ends, Vec::new()).unwrap();
    let last = vec![
        order(0, 4, Action::Lock { account: id(2), is_locked: true }),
        amend(5, Amendment::Remove("BANKDEFF000".parse().unwrap())),
    ];
    vec![first, vec![messages], vec![ends], last]
}

pub fn seeds() -> Vec<Vec<u8>> {
    let bodies = STORY.blocks.iter().map(|(_, body)| Input::Body(Body::clone(body).into()));
    let envelopes = STORY.envelopes().1.into_iter().map(|it| Input::Envelope(it.into()));
    let others = [Input::Blocks(story()), Input::Register(STORY.register().into())];
    bodies.chain(envelopes).chain(others).map(|it| encode(&it)).collect()
}

#[test]
fn the_story_has_every_outcome_but_a_rejection() {
    use keyturn_chain::Outcome::{Declined, Delivered, Expired, Held, Settled};
    let outcomes = STORY.blocks.iter().flat_map(|(_, body)| &body.transfers).map(|it| it.1);
    let others = Vec::from_iter(outcomes.filter(|it| *it != Settled));
    assert_eq!(others, [Held, Held, Held, Delivered, Declined, Expired]);
}
