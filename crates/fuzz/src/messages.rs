//! A peer's message has one spelling, and nothing in a batch can stop execution.

use std::sync::{Arc, LazyLock};

use keyturn_chain::control::{Author, Change, Parameter, Proposal, Request};
use keyturn_chain::{
    AccountId, AccountKind, Action, Amount, Ballot, Details, Founder, Genesis, Height, Leg, Life,
    Memo, Order, Payment, Pledge, Reference, Round, Statement, Step, ValidatorId, Vote, Weight,
    decode, encode,
};
use keyturn_crypto::{Hash, ProtocolVersion, Scheme, SecretKey, Signer};
use keyturn_ledger::{Batch, Bundle, State};
use keyturn_protocol::{Consensus, Draft, Feed, Item, Message, Want};

fn keys() -> Signer {
    SecretKey::from_seed(Scheme::ED25519, &[1; 32]).into()
}

/// A network with one validator and one account.
static NETWORK: LazyLock<(Genesis, State)> = LazyLock::new(|| {
    let accounts = [(keys().keys(), Amount(100))];
    let founder = Founder::sign("fuzz", "one".to_owned(), Weight(1), &keys());
    let allocation = keyturn_ledger::allocation(accounts.clone()).unwrap();
    let genesis = Genesis::new("fuzz".to_owned(), 0, vec![founder], allocation);
    let genesis = Genesis { version: ProtocolVersion::newest(), ..genesis };
    let state = State::genesis(&genesis, accounts).unwrap();
    (genesis, state)
});

pub fn check(input: &[u8]) {
    let decoded = Message::decode(input).ok();
    let shown = |message: Option<&Message>| format!("{message:?}");
    let derived = decode::<Message>(input).ok();
    assert_eq!(shown(decoded.as_ref()), shown(derived.as_ref()), "the two decoders differ");
    let Some(message) = decoded else { return };
    assert_eq!(encode(&message), input, "a second spelling");
    let batch_of = |item: &Item| if let Item::Batch(it) = item { Some(it.clone()) } else { None };
    let batches = match message {
        Message::Consensus(Consensus::Batch(batch)) => vec![batch],
        Message::Consensus(Consensus::Relayed(items)) => {
            items.iter().filter_map(batch_of).collect()
        }
        _ => Vec::new(),
    };
    for batch in batches {
        let mut state = NETWORK.1.clone();
        let batches = state.pre_verify(&[batch]);
        // Applying asserts that the supply has not changed.
        state.apply(state.execute(Round(0), 0, Hash::default(), &batches));
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let (genesis, validator) = (&NETWORK.0, ValidatorId(0));
    let (network, sender) = (genesis.hash(), AccountId::of(&keys().keys()));
    let action = Action::Pay { receiver: sender, amount: Amount(5) };
    let order = Order::new(sender, Reference([2; 16]), Height(9), action);
    let details = Details { created: Some(1), memo: Memo::new(b"rent").unwrap() };
    let first = Payment::new(Reference([3; 16]), sender, Amount(1));
    let bulk = Order::bulk(
        sender,
        Height(9),
        &[first.clone(), Payment { details: details.clone(), ..first }],
    )
    .unwrap();
    let open = Action::Open {
        keys: keys().keys().into(),
        amount: Amount(1),
        kind: AccountKind::Dated,
        asset: None,
    };
    let [open, cancel] = [(4, open), (5, Action::Cancel)]
        .map(|(byte, action)| Order::new(sender, Reference([byte; 16]), Height(9), action));
    let pledge = Pledge {
        sender,
        reference: Reference([6; 16]),
        receiver: sender,
        amount: Amount(2),
        details,
    };
    let step = |byte, leg| Step { reference: Reference([byte; 16]), details: Details::NONE, leg };
    let steps = [
        step(7, Leg::Accept(pledge.clone().into())),
        step(8, Leg::Pay { receiver: sender, amount: Amount(1) }),
    ];
    let atomic = Order::atomic(sender, Height(9), &steps).unwrap();
    let terms = atomic.terms().map(|terms| terms.digest().into());
    let hold = Action::Hold { receiver: sender, amount: pledge.amount, blocks: 1, terms };
    let hold = Order::new(sender, pledge.reference, Height(9), hold);
    let orders = [order, Order { life: Life::Long, ..bulk }, open, cancel, hold, atomic];
    let change = Change::Parameters(vec![Parameter::BlockMs(250)]);
    let proposal = Proposal::new(change, genesis.epochs().start(1), genesis.epochs());
    let author = Author { network, validator, sequence: 0, suite: genesis.suite, signer: keys() };
    let (controls, transfers) = (
        vec![author.sign(Request::Propose(proposal))],
        orders.map(|order| order.sign(&network, &keys())).into(),
    );
    let bundle = Bundle { controls, transfers };
    let statement = Statement { height: Height(1), round: Round(0), ballot: Ballot::Skip };
    let vote = Vote::sign(&network, genesis.committee().hash(), statement, validator, &keys());
    let batch = Arc::new(Batch::new(validator, Height(1), bundle.clone()));
    let draft = Draft { height: Height(1), round: Round(0), batches: vec![7], late_us: 0 };
    let messages = [
        Consensus::Vote(vote.clone()),
        Consensus::Batch(batch.clone()),
        Consensus::Forward(bundle),
        Consensus::Relayed(vec![Item::Batch(batch)].into()),
        Consensus::Relayed(vec![Item::Draft(validator, draft), Item::Vote(vote)].into()),
        Consensus::Feed(Feed::Column { from: Height(1), but: vec![7] }),
        Consensus::Vouch(vec![7]),
        Consensus::Clock { wall_ms: 7 },
        Consensus::AskClock { asked_ms: 7 },
        Consensus::TimedClock { asked_ms: 7, wall_ms: 8 },
        Consensus::Want(Want::Drafted(vec![7])),
    ];
    messages.map(|message| encode(&Message::Consensus(message))).into()
}
