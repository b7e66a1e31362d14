use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use keyturn_chain::{Founder, Genesis, Height, Schedule, SeatId, ValidatorId, Weight};
use keyturn_consensus::{Action, Core, Guarding, Inquiry, Start, Warrant};
use keyturn_crypto::{Custodian, Keyring, PublicKey, Scheme, SecretKey, Signer, Unsigned};
use keyturn_storage::Recovered;

use super::*;

struct CountingSigner(Signer, AtomicUsize);

impl Custodian for CountingSigner {
    fn sign(&self, _: &[&PublicKey], message: &[u8]) -> Result<Vec<u8>, Unsigned> {
        self.1.fetch_add(1, Relaxed);
        Ok(self.0.sign_encoded(message)?.0.to_vec())
    }
}

struct NoDisk {
    is_full: bool,
}

impl Log for NoDisk {
    fn append_and_sync(&mut self, _: &[Record]) -> io::Result<()> {
        if self.is_full { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn set_lost(&mut self, _: bool) -> io::Result<()> {
        Ok(())
    }

    fn forget_earlier_ids(&mut self) -> io::Result<()> {
        Ok(())
    }

    fn note_offer(&mut self, _: Option<SeatId>) -> io::Result<()> {
        Ok(())
    }

    fn discard_below(&mut self, _: Height) -> io::Result<()> {
        Ok(())
    }

    fn note_use(&mut self, _: Warrant) {}
}

/// A lone validator whose key is in a signer.
struct Node {
    core: Core,
    schedule: Arc<Schedule>,
    signer: Arc<CountingSigner>,
}

impl Node {
    fn new() -> Self {
        let secret = SecretKey::from_seed(Scheme::ED25519, &[1; 32]);
        let signer = Arc::new(CountingSigner(secret.clone().into(), 0.into()));
        let founder = Founder::sign("test", "one".to_owned(), Weight(1), &signer.0);
        let accounts = keyturn_ledger::allocation([]).unwrap();
        let genesis = Genesis::new("test".into(), 0, vec![founder], accounts);
        let key = SecretKey::in_custody(secret.public().clone(), signer.clone());
        let core = Core::new(Start {
            validator: Some(ValidatorId(0)),
            signer: Arc::new(Keyring(vec![key])),
            nonce: [0; 16],
            signed: Vec::new(),
            record_lost: false,
            fresh_keys: Vec::new(),
            guarding: Guarding::None,
            ids: None,
        });
        Self { core, schedule: Schedule::new(&genesis).unwrap().into(), signer }
    }

    fn skip(&mut self, height: u64) -> Waiting {
        self.core.step(CoreInput::Open(Height(height), self.schedule.clone(), None));
        self.core.step(CoreInput::Stalled);
        let Some(Action::Sign(request)) = self.core.step(CoreInput::GiveUp).pop() else {
            panic!("it does not vote");
        };
        let (block, hearers, backups, draft) = Default::default();
        Waiting::Vote(Casting { request, block, hearers, backups, draft })
    }

    fn answer(&self, peer: u32, process: u8) -> Waiting {
        let inquiry = Inquiry { nonce: [process; 16], ..self.core.inquiry() };
        let to = To::One(Peer::Validator(ValidatorId(peer)));
        Waiting::Answer(to, self.core.answer(inquiry, Vec::new()).unwrap())
    }

    /// How many signatures each release waits for, as the node's thread works through `waiting`.
    fn signatures(&self, waiting: Vec<Waiting>) -> Vec<usize> {
        let (mut guard, mut log) = (Guard::new(&Recovered::default()), NoDisk { is_full: false });
        let (mut next, mut counts) = (Some(Gated { waiting, ..Gated::default() }), Vec::new());
        while let Some(mut gated) = next {
            next = gated.defer_slow_answers();
            gated.persist(&mut guard, &mut log).unwrap();
            counts.push(self.signer.1.swap(0, Relaxed));
        }
        counts
    }
}

#[test]
fn a_vote_waits_for_no_answer_that_a_signer_must_sign() {
    let mut node = Node::new();
    let vote = node.skip(1);
    let waiting = (1..4).map(|peer| node.answer(peer, 1)).chain([vote]).collect();
    assert_eq!(node.signatures(waiting), [1; 4]);
}

#[test]
fn each_of_a_validators_few_processes_gets_one_slow_answer() {
    let mut node = Node::new();
    node.skip(1);
    let answers = |processes: &[u8]| processes.iter().map(|it| node.answer(1, *it)).collect();
    assert_eq!(node.signatures(answers(&[1, 2, 1, 2, 1])), [1; 2]);
    assert_eq!(node.signatures(answers(&[1, 2, 3, 4, 5, 6])), [1; 3]);
}

#[test]
fn a_vote_waits_for_none_of_the_heights_that_are_long_decided() {
    let mut node = Node::new();
    let waiting = (1..=50).map(|height| node.skip(height)).collect();
    assert_eq!(node.signatures(waiting), [2]);
}

#[test]
fn a_signer_is_asked_for_no_vote_before_the_blocks_contents_are_on_disk() {
    let mut node = Node::new();
    let bundle = Bundle { controls: Vec::new(), transfers: Vec::new() };
    let batch = keyturn_ledger::Batch::new(ValidatorId(0), Height(1), bundle);
    let records = vec![Record::Batch(Height(1), batch.into())];
    let gated = Gated { waiting: vec![node.skip(1)], records, ..Gated::default() };
    let mut guard = Guard::new(&Recovered::default());
    assert!(gated.persist(&mut guard, &mut NoDisk { is_full: true }).is_err());
    assert_eq!(node.signer.1.load(Relaxed), 0);
}
