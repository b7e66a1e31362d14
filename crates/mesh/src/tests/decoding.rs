//! Seeded fuzzing of all that a peer's bytes reach first: frames, messages and their contents.

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::pass::{KeyProof, LinkWarrant};
use keyturn_chain::{
    AccountId, Action, Amount, Ballot, Certificate, Format, Order, Reference, Round, Statement,
    Transfer, Vote, decode, encode,
};
use keyturn_crypto::Hash;
use keyturn_ledger::{Batch, Bundle};
use keyturn_protocol::{Cargo, Feed, Inquiry, Item, Record, Report, Want, sync};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::frame::{Deframer, HEAD_BYTES, Hello, Signal};
use super::outbox::Outbox;
use super::*;

const STATEMENT: Statement =
    Statement { height: Height(3), round: Round(1), ballot: Ballot::Commit(Hash([9; 32])) };

fn transfer(action: Action) -> Transfer {
    let (sender, reference) = (AccountId([1; 32]), Reference([2; 16]));
    let order = Order::new(sender, reference, Height(40), action);
    order.sign(&genesis("test").hash(), &signer(0, Suite::CLASSICAL))
}

fn payment() -> Transfer {
    transfer(Action::Pay { receiver: AccountId([3; 32]), amount: Amount(5) })
}

/// As many payments as fit in `bytes`.
pub fn batch(bytes: usize) -> Batch {
    let transfers = vec![payment(); (bytes - 32) / encode(&payment()).len()];
    Batch::new(ValidatorId(0), Height(3), Bundle { controls: Vec::new(), transfers })
}

pub fn vote(id: u32, suite: Suite) -> Vote {
    let genesis = genesis("test");
    let (network, committee) = (genesis.hash(), genesis.committee().hash());
    Vote::sign(&network, committee, STATEMENT, ValidatorId(id), &signer(id, suite))
}

pub fn certificate(signers: u32, suite: Suite) -> Certificate {
    let entry = |id| (ValidatorId(id), vote(id, suite).signatures);
    Certificate { statement: STATEMENT, signers: (0..signers).map(entry).collect() }
}

pub fn messages() -> Vec<Message> {
    let keys = signer(1, Suite::CLASSICAL).keys();
    let transfers = vec![payment(), transfer(Action::open(keys, Amount(1)))];
    let want = Want::Certificates { height: Height(2), prepared: vec![Round(0)], skipped: vec![] };
    let report = Report {
        inquiry: Inquiry { nonce: [6; 16], attempt: 1, about: Some(ValidatorId(1)) },
        signer: ValidatorId(0),
        open_height: Height(3),
        committee: Hash([7; 32]),
        voting: true,
        record_lost: false,
        shown: vec![vote(1, Suite::CLASSICAL)],
    };
    let consensus = [
        Consensus::Vote(vote(0, Suite::CLASSICAL)),
        Consensus::Batch(batch(600).into()),
        Consensus::Forward(Bundle { controls: Vec::new(), transfers }),
        Consensus::Certificate(certificate(3, Suite::CLASSICAL).into()),
        Consensus::Want(want),
        Consensus::Want(Want::Drafted(vec![7, 8])),
        Consensus::Relayed(vec![Item::Batch(batch(600).into())].into()),
        Consensus::Relayed(vec![Item::Vote(vote(0, Suite::CLASSICAL))].into()),
        Consensus::Feed(Feed::Column { from: Height(3), but: vec![7] }),
        Consensus::Vouch(vec![7, 8]),
        Consensus::Clock { wall_ms: 7 },
        Consensus::AskClock { asked_ms: 7 },
        Consensus::TimedClock { asked_ms: 7, wall_ms: 8 },
        Consensus::Answer(Box::new(report.sign(&Hash([5; 32]), &signer(0, Suite::CLASSICAL)))),
    ];
    let (headers, next_committee) = (Vec::new(), Hash([4; 32]));
    let (committee, certificate) =
        (Some(committee(1, Suite::CLASSICAL)), certificate(3, Suite::CLASSICAL));
    let stretches = vec![sync::Stretch { headers, next_committee, committee, certificate }];
    let holdings = sync::Holdings { extent: Default::default(), snapshots: vec![Height(0)] };
    let reply = sync::Reply::Next { stretches, pieces: Vec::new() };
    let request = sync::Request { id: 1, ask: sync::Ask::Part { height: Height(0), index: 2 } };
    let sync =
        [Message::Request(request), Message::Response(sync::Response { id: 1, holdings, reply })];
    consensus.into_iter().map(Message::Consensus).chain(sync).collect()
}

fn mutate(bytes: &[u8], rng: &mut StdRng) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    for _ in 0..rng.random_range(1..4) {
        // Tags and lengths crowd near the start.
        let reach = if rng.random() { bytes.len() } else { bytes.len().min(48) };
        let at = rng.random_range(0..=reach);
        let end = bytes.len().min(at + rng.random_range(1..=4));
        match rng.random_range(0..6) {
            0 => bytes.truncate(at),
            1 => bytes.insert(at, rng.random()),
            2 => drop(bytes.drain(at..end)),
            3 => bytes[at..end].fill(0xff),
            4 => bytes[at..end].fill(rng.random_range(0..12)),
            _ => bytes[at..end].iter_mut().for_each(|byte| *byte ^= 1 << rng.random_range(0..8)),
        }
    }
    bytes
}

/// Hands `check` each mutant that decodes and differs. None may panic or be a second spelling.
fn fuzz<T: BorshSerialize + BorshDeserialize>(sample: &T, runs: u64, check: impl Fn(T)) {
    let (original, mut decoded) = (encode(sample), 0);
    for seed in 0..runs {
        let bytes = mutate(&original, &mut StdRng::seed_from_u64(seed));
        if let Ok(value) = decode::<T>(&bytes) {
            assert_eq!(encode(&value), bytes, "seed {seed} found a second spelling");
            if bytes != original {
                decoded += 1;
                check(value);
            }
        }
    }
    assert!((1..runs).contains(&decoded), "{decoded} of {runs} mutants decoded");
}

#[test]
fn a_mangled_message_or_record_is_refused_or_has_one_spelling() {
    messages().iter().for_each(|message| fuzz(message, 20_000, drop));
    for record in [
        Record::Signed(vote(0, Suite::CLASSICAL)),
        Record::Certificate(certificate(3, Suite::CLASSICAL).into()),
        Record::Batch(Height(3), batch(600).into()),
    ] {
        fuzz(&record, 20_000, drop);
    }
}

#[test]
fn a_mangled_certificate_never_verifies() {
    let schedule = keyturn_chain::Schedule::new(&genesis("test")).unwrap();
    let certificate = certificate(3, Suite::CLASSICAL);
    assert!(schedule.verify(certificate.clone()).is_ok());
    fuzz(&certificate, 10_000, |mangled| assert!(schedule.verify(mangled).is_err()));
}

#[test]
fn a_mangled_transfer_never_verifies() {
    let (network, keys) = (genesis("test").hash(), signer(0, Suite::CLASSICAL).keys());
    let verifies = |it: &Transfer| keys.verify(&network, &it.order, &it.signatures).is_ok();
    assert!(verifies(&payment()));
    fuzz(&payment(), 10_000, |mangled| assert!(!verifies(&mangled)));
}

#[test]
fn mangled_link_keys_and_warrants_never_verify() {
    let (network, signer) = (genesis("test").hash(), signer(0, Suite::CLASSICAL));
    let (keys, warrant) = (signer.keys(), LinkWarrant(Hash([1; 32])));
    let signatures = signer.sign(&network, &warrant);
    let proof = KeyProof { keys: keys.clone(), signatures: signatures.clone() };
    for signal in [Signal::LinkKeys(keys, signatures), Signal::Warrant(proof)] {
        let tag = encode(&signal)[0];
        fuzz(&signal, 10_000, |mangled| match &mangled {
            Signal::LinkKeys(keys, signatures) | Signal::Warrant(KeyProof { keys, signatures })
                if encode(&mangled)[0] == tag =>
            {
                assert!(keys.verify(&network, &warrant, signatures).is_err());
            }
            _ => {}
        });
    }
}

fn hello() -> Encoded {
    let (format, network) = (Format, Hash([5; 32]));
    let process =
        decode(&encode(&(keyturn_crypto::Keys::default(), keyturn_crypto::Signatures::default())))
            .unwrap();
    let hello = Hello { format, network, port: 1, proof: None, process, is_loading: false };
    Encoded::signal(&Signal::Hello(hello))
}

/// A hello, every sample message and one of several pieces, as a link writes them.
fn stream() -> Vec<u8> {
    let messages = messages().into_iter().map(|message| Encoded::new(&message));
    written([hello(), Encoded::of(&large(70_000), true)].into_iter().chain(messages))
}

fn written(frames: impl IntoIterator<Item = Encoded>) -> Vec<u8> {
    let (mut outbox, mut stream) = (Outbox::default(), Vec::new());
    for frame in frames {
        assert!(outbox.push(&frame, usize::MAX));
    }
    while !outbox.is_empty() {
        outbox.write_next(&mut stream, usize::MAX).unwrap();
    }
    stream
}

fn deframe(mut stream: &[u8], rng: &mut StdRng) -> Result<Vec<String>, Fault> {
    let (mut deframer, mut incoming) = (Deframer::default(), Vec::new());
    while !stream.is_empty() {
        let most = if rng.random() { 7 } else { 20_000 };
        let chunk;
        (chunk, stream) = stream.split_at(rng.random_range(1..most).min(stream.len()));
        deframer.feed(chunk, &mut incoming)?;
        deframer.check(&Allowance::GUEST)?;
    }
    let brief = |item: &Incoming| match item {
        Incoming::Message(message, ..) => Hash::raw(&encode(message)).to_string(),
        Incoming::Signal(signal) => format!("{signal:?}"),
    };
    Ok(incoming.iter().map(brief).collect())
}

#[test]
fn frames_are_the_same_however_the_stream_is_cut() {
    let stream = stream();
    let cut = |seed| deframe(&stream, &mut StdRng::seed_from_u64(seed)).unwrap();
    let first = cut(0);
    assert_eq!(first.len(), messages().len() + 2);
    (1..300).for_each(|seed| assert_eq!(cut(seed), first, "seed {seed}"));
}

#[test]
fn a_mangled_stream_gets_named_faults_and_no_panic() {
    let (stream, mut faults) = (stream(), BTreeSet::new());
    for seed in 0..5_000 {
        let rng = &mut StdRng::seed_from_u64(seed);
        faults.extend(match deframe(&mutate(&stream, rng), rng) {
            Err(Fault::UnknownFrame(_)) => Some("kind"),
            Err(Fault::TooLong { .. }) => Some("length"),
            Err(Fault::Rejected(_)) => Some("contents"),
            _ => None,
        });
    }
    assert_eq!(faults, ["contents", "kind", "length"].into());
}

#[test]
fn signals_keep_the_tags_of_release_0_2() {
    let signals = [Signal::Ping, Signal::Pong, Signal::Done, Signal::Loaded];
    assert_eq!(signals.map(|signal| encode(&signal)), [[2], [3], [4], [9]]);
    assert_eq!(written([hello()])[HEAD_BYTES], 5);
}

#[test]
fn another_format_is_refused_by_name() {
    let mut bytes = written([hello()]);
    // The version follows the signal's tag.
    bytes[HEAD_BYTES + 1] = 2;
    let fault = Deframer::default().feed(&bytes, &mut Vec::new()).unwrap_err();
    let named = keyturn_chain::Rejection::UnknownFormat(2).to_string();
    assert!(fault.to_string().contains(&named), "{fault}");
}

#[test]
fn the_first_bytes_of_a_message_tell_its_cargo() {
    for message in messages() {
        let cargo = match message {
            Message::Consensus(Consensus::Batch(_) | Consensus::Forward(_)) => Cargo::Transfers,
            Message::Consensus(
                Consensus::Certificate(_) | Consensus::Answer(_) | Consensus::Relayed(_),
            ) => Cargo::Signatures,
            Message::Response(_) => Cargo::History,
            _ => Cargo::Other,
        };
        assert_eq!(Cargo::of(&encode(&message)[..2]), cargo, "{message:?}");
    }
}

#[test]
fn a_batch_above_its_lanes_limit_is_refused_at_its_first_bytes() {
    let genesis = genesis("test");
    let allowance = Allowance::known(&genesis, &credentials(&genesis, None));
    let start = |bytes| {
        let frame = written([Encoded::of(
            &Message::Consensus(Consensus::Batch(batch(bytes).into())),
            false,
        )]);
        let mut deframer = Deframer::default();
        deframer.feed(&frame[..HEAD_BYTES + 2], &mut Vec::new()).unwrap();
        deframer.check(&allowance)
    };
    let limit = largest_batch_bytes();
    assert!(start(limit).is_ok());
    assert!(matches!(start(limit + 1024), Err(Fault::TooLong { .. })));
}

#[test]
fn a_batch_is_named_by_the_hash_of_its_encoding() {
    let (batch, domain) = (batch(600), keyturn_crypto::Domain::new("keyturn/1/batch"));
    let encoded = encode(&batch);
    assert_eq!((batch.hash(), batch.bytes() as usize), (Hash::of(domain, &encoded), encoded.len()));
}

#[test]
fn a_message_whose_batches_keep_their_bytes_decodes_as_any_other() {
    let shown = |decoded: Result<Message, _>| decoded.ok().map(|it| format!("{it:?}"));
    for (message, seed) in messages().iter().flat_map(|it| (0..300).map(move |seed| (it, seed))) {
        let whole = encode(message);
        let bytes =
            if seed == 0 { whole } else { mutate(&whole, &mut StdRng::seed_from_u64(seed)) };
        assert_eq!(shown(Message::decode(&bytes)), shown(decode(&bytes)), "seed {seed}");
    }
}
