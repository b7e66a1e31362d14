use keyturn_chain::{Founder, Genesis, SeatId, Weight};
use keyturn_crypto::{Scheme, SecretKey, Signer};
use keyturn_governance::Seats;

use super::*;

/// Validator 0 of seven, or a follower, at height 10.
struct Asker {
    barrier: Barrier,
    committee: Committee,
    validator: Option<ValidatorId>,
    linked: Vec<ValidatorId>,
    listed: Vec<ValidatorId>,
    seats: Seats,
    tip: Height,
    now: Duration,
}

impl Asker {
    fn new(validator: Option<ValidatorId>, peers: u32) -> Self {
        let founder = |id: u8| {
            let signer = Signer::new([SecretKey::from_seed(Scheme::ED25519, &[id; 32])]).unwrap();
            Founder::sign("test", id.to_string(), Weight(1), &signer)
        };
        let accounts = keyturn_ledger::allocation([]).unwrap();
        let genesis = Genesis::new("test".into(), 0, (1..=7).map(founder).collect(), accounts);
        Self {
            barrier: Barrier::default(),
            committee: genesis.committee(),
            validator,
            linked: (1..=peers).map(ValidatorId).collect(),
            listed: (1..=peers).map(ValidatorId).collect(),
            seats: Seats::default(),
            tip: Height(10),
            now: Duration::ZERO,
        }
    }

    fn validator() -> Self {
        Self::new(Some(ValidatorId(0)), 6)
    }

    fn act(&mut self) -> Vec<Word> {
        let (tip, validator, linked) = (self.tip, self.validator, self.linked.clone());
        let (committee, commit_bound) = (&self.committee, validator.map(|_| tip));
        let outlook =
            Outlook { tip, committee, seats: &self.seats, validator, commit_bound, linked };
        self.barrier.act(self.now, &outlook, &self.listed)
    }

    fn read(&mut self) -> oneshot::Receiver<Height> {
        let (passed, read) = oneshot::channel();
        self.barrier.add_read(passed);
        read
    }

    /// Lets time pass, and returns whom it then asks, and what.
    fn asks(&mut self) -> (Vec<u32>, Question) {
        self.now += ASK_AGAIN_AFTER;
        let words = self.act();
        let Some(&Word::Ask(_, question)) = words.first() else { panic!("{words:?}") };
        let is_asked = |id: &u32| words.contains(&Word::Ask(ValidatorId(*id), question));
        ((0..7).filter(is_asked).collect(), question)
    }

    fn hear(&mut self, question: Question, answers: &[(u32, u64)]) -> Vec<Word> {
        for &(from, bound) in answers {
            self.barrier.note_answer(ValidatorId(from), question.nonce, Height(bound));
        }
        self.act()
    }
}

const IN_STEP: [(u32, u64); 4] = [(1, 10), (2, 10), (3, 10), (4, 10)];

#[test]
fn a_read_waits_for_a_block_that_one_of_the_quorum_has_signed_and_not_for_a_liars() {
    let mut asker = Asker::validator();
    let mut read = asker.read();
    let (_, question) = asker.asks();
    asker.hear(question, &[(1, 9), (2, 10), (3, 10), (4, 11), (5, u64::MAX)]);
    assert_eq!(asker.asks(), (vec![6], question));
    assert!(read.try_recv().is_err());
    asker.tip = Height(11);
    asker.act();
    assert_eq!((read.try_recv(), asker.barrier.wake_at()), (Ok(Height(11)), None));
}

#[test]
fn answers_to_a_question_from_before_a_read_do_not_let_it_pass() {
    let mut asker = Asker::validator();
    let mut first = asker.read();
    let (_, earlier) = asker.asks();
    let mut second = asker.read();
    asker.hear(earlier, &IN_STEP);
    let (_, later) = asker.asks();
    asker.hear(earlier, &IN_STEP);
    assert!(first.try_recv().is_ok() && second.try_recv().is_err());
    asker.hear(later, &IN_STEP);
    assert!(second.try_recv().is_ok());
}

#[test]
fn a_follower_is_told_a_height_only_once_a_quorum_has_answered() {
    let mut asker = Asker::validator();
    asker.barrier.add_peer(Peer::Guest(1), 77, asker.now);
    let (_, question) = asker.asks();
    assert_eq!(asker.hear(question, &IN_STEP[..3]), []);
    assert_eq!(asker.hear(question, &IN_STEP), [Word::Tell(Peer::Guest(1), 77, Height(10))]);
}

#[test]
fn a_follower_needs_the_word_of_half_its_peers_or_a_third_of_the_weight() {
    for (peers, needed) in [(1, 1), (2, 1), (3, 2), (4, 2), (6, 3)] {
        let mut asker = Asker::new(None, peers);
        let mut read = asker.read();
        let (_, question) = asker.asks();
        assert_eq!(question.wanted, Bound::Chain);
        asker.hear(question, &IN_STEP[..needed - 1]);
        assert!(read.try_recv().is_err(), "{peers}");
        asker.hear(question, &IN_STEP[..needed]);
        assert!(read.try_recv().is_ok(), "{peers}");
    }
}

#[test]
fn it_stops_asking_once_nobody_waits() {
    let mut asker = Asker::validator();
    let read = asker.read();
    asker.barrier.add_peer(Peer::Guest(1), 77, asker.now);
    asker.asks();
    drop((read, asker.read()));
    asker.now += FORGET_PEER_AFTER;
    assert_eq!((asker.act(), asker.barrier.wake_at()), (vec![], None));
}

#[test]
fn validators_that_a_follower_has_not_listed_count_only_by_their_weight() {
    for honest in [&[(1, 10)], &[(4, 10)]] {
        let mut asker = Asker::new(None, 4);
        asker.listed.truncate(1);
        let mut read = asker.read();
        let (_, question) = asker.asks();
        asker.hear(question, &[(2, 10), (3, 10)]);
        assert!(read.try_recv().is_err());
        asker.hear(question, honest);
        assert!(read.try_recv().is_ok());
    }
}

#[test]
fn a_machine_that_its_validator_has_left_confirms_no_read() {
    let mut asker = Asker::validator();
    asker.seats.give(ValidatorId(4), SeatId(Default::default()), Height(8));
    let mut read = asker.read();
    let (_, question) = asker.asks();
    asker.hear(question, &[(1, 10), (2, 10), (3, 10), (4, 7)]);
    assert!(read.try_recv().is_err());
    assert_eq!(asker.asks().0, [4, 5, 6]);
    asker.hear(question, &[(4, 11), (4, 7)]);
    assert!(read.try_recv().is_err());
    asker.tip = Height(11);
    asker.act();
    assert_eq!(read.try_recv(), Ok(Height(11)));
}
