//! The calls that wait at a teller. Each reference has at most one payment under way.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap, VecDeque};

use keyturn_chain::Reference;
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::pace::Queue;
use crate::{Error, Paid, Payment, Result};

/// About three seconds of 10,000 payments a second.
const MAX_CALLS: usize = 32_768;
/// How many callers are woken before all other tasks get a turn. A backlog goes in larger parts, so
/// that new calls cannot crowd it out.
const ANSWERS_A_ROUND: usize = 48;
const MAX_ROUNDS: usize = 128;

/// What a [`Teller`](crate::Teller) has to do, and has done.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Counts {
    /// The calls that have no answer yet.
    pub waiting: usize,
    /// How often it has gathered payments to send them together.
    pub bulks: u64,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) struct Job {
    pub payment: Payment,
    /// An order under another spelling of its name is found if it had its outcome by this time.
    pub asked: Instant,
    /// Whether it may share an atomic bulk, which another member can make fail.
    pub may_join: bool,
}

impl Job {
    pub fn new(payment: Payment) -> Self {
        Self { payment, asked: Instant::now(), may_join: false }
    }

    fn queue(&self) -> Queue {
        if self.payment.letter.is_some() { Queue::Letters } else { Queue::Plain }
    }
}

#[derive(Debug)]
struct Call {
    /// Later calls have higher ones.
    number: u64,
    job: Job,
    reply: Reply,
}

type Reply = oneshot::Sender<Result<Paid>>;

#[derive(Debug, Default)]
pub(super) struct Calls {
    /// Each reference that is queued or under way, with its calls from the oldest.
    open: HashMap<Reference, Vec<Call>>,
    /// For each [`Queue`].
    queues: [VecDeque<Reference>; 2],
    /// The answers that have yet to be handed over, by their calls' numbers.
    answers: BTreeMap<u64, Box<(Reply, Result<Paid>)>>,
    last_number: u64,
    pub counts: Counts,
}

impl Calls {
    pub fn add(&mut self, job: Job) -> Result<oneshot::Receiver<Result<Paid>>> {
        if self.counts.waiting >= MAX_CALLS {
            return Err(Error::Busy);
        }
        self.counts.waiting += 1;
        self.last_number += 1;
        let (number, (reply, answer)) = (self.last_number, oneshot::channel());
        match self.open.entry(job.payment.reference()) {
            Entry::Occupied(calls) => calls.into_mut().push(Call { number, job, reply }),
            Entry::Vacant(place) => {
                self.queues[job.queue() as usize].push_back(*place.key());
                place.insert(vec![Call { number, job, reply }]);
            }
        }
        Ok(answer)
    }

    pub fn queued(&self, queue: Queue) -> usize {
        self.queues[queue as usize].len()
    }

    /// The oldest queued payments that someone still waits for. Each is then under way until it is
    /// answered or abandoned.
    pub fn take(&mut self, queue: Queue, most: usize) -> Vec<Job> {
        let mut jobs = Vec::new();
        while jobs.len() < most
            && let Some(reference) = self.queues[queue as usize].pop_front()
        {
            if !self.abandon(&[reference]) {
                jobs.push(self.open[&reference][0].job.clone());
            }
        }
        self.counts.bulks += u64::from(!jobs.is_empty());
        jobs
    }

    /// Answers the calls for `payment`. Those under its reference that differ in anything are queued,
    /// since only the chain can tell them of a conflict.
    pub fn answer(&mut self, payment: &Payment, mut result: Result<Paid>) {
        let mut calls = self.open.remove(&payment.reference()).expect("it is under way");
        for Call { number, reply, .. } in calls.extract_if(.., |it| it.job.payment == *payment) {
            let is_wanted = !reply.is_closed();
            self.answers.insert(number, Box::new((reply, result.clone())));
            if let (true, Ok(Paid::Now(record))) = (is_wanted, &result) {
                result = Ok(Paid::Before(*record));
            }
        }
        if let Some(next) = calls.first() {
            self.queues[next.job.queue() as usize].push_back(payment.reference());
            self.open.insert(payment.reference(), calls);
        }
    }

    pub fn has_answers(&self) -> bool {
        !self.answers.is_empty()
    }

    /// The next few answers to hand over. One block answers thousands of calls, whose callers take a
    /// while to serve. The oldest go first, since the youngest have most of a block time to spare.
    pub fn take_answers(&mut self) -> Vec<(Reply, Result<Paid>)> {
        let most = ANSWERS_A_ROUND.max(self.answers.len() / MAX_ROUNDS);
        let oldest = std::iter::from_fn(|| self.answers.pop_first()).take(most);
        let answers = Vec::from_iter(oldest.map(|(_, answer)| *answer));
        self.counts.waiting -= answers.len();
        answers
    }

    /// Forgets the calls for these open references that were given up. If that is all of them, it
    /// forgets the references too, and says so.
    pub fn abandon(&mut self, references: &[Reference]) -> bool {
        let mut is_wanted = false;
        for reference in references {
            let calls = self.open.get_mut(reference).expect("it is open");
            self.counts.waiting -= calls.extract_if(.., |call| call.reply.is_closed()).count();
            is_wanted |= !calls.is_empty();
        }
        if !is_wanted {
            references.iter().for_each(|reference| drop(self.open.remove(reference)));
        }
        !is_wanted
    }
}

#[cfg(test)]
mod tests {
    use keyturn_chain::{AccountId, Action, Amount, Height, Outcome, TransferId};

    use super::*;
    use crate::Record;

    fn job(reference: u128, amount: u64) -> Job {
        let action = Action::Pay { receiver: AccountId::default(), amount: Amount(amount) };
        let payment = Payment::new(Reference(reference.to_le_bytes()), action);
        Job::new(payment)
    }

    fn taken(calls: &mut Calls) -> Vec<Payment> {
        calls.take(Queue::Plain, 9).into_iter().map(|it| it.payment).collect()
    }

    #[test]
    fn calls_for_one_payment_share_it_and_a_rival_goes_only_after_it() {
        let mut calls = Calls::default();
        let [gone, mut first, mut rival] = [5, 5, 6].map(|it| calls.add(job(1, it)).unwrap());
        assert_eq!(taken(&mut calls), [job(1, 5).payment]);
        let mut late = calls.add(job(1, 5)).unwrap();
        assert_eq!(calls.take(Queue::Plain, 9), []);
        drop(gone);
        let record =
            Record { id: TransferId::default(), height: Height(1), outcome: Outcome::Settled };
        calls.answer(&job(1, 5).payment, Ok(Paid::Now(record)));
        calls.take_answers().into_iter().for_each(|(reply, paid)| drop(reply.send(paid)));
        assert_eq!(first.try_recv(), Ok(Ok(Paid::Now(record))));
        assert_eq!(late.try_recv(), Ok(Ok(Paid::Before(record))));
        assert!(rival.try_recv().is_err());
        assert_eq!(taken(&mut calls), [job(1, 6).payment]);
        assert_eq!(calls.counts, Counts { waiting: 1, bulks: 2 });
    }

    #[test]
    fn the_oldest_calls_get_their_answers_first() {
        let mut calls = Calls::default();
        let mut answers = Vec::from_iter((0..100).map(|it| calls.add(job(it, 1)).unwrap()));
        calls
            .take(Queue::Plain, 100)
            .iter()
            .rev()
            .for_each(|it| calls.answer(&it.payment, Err(Error::TooOld)));
        calls.take_answers().into_iter().for_each(|(reply, paid)| drop(reply.send(paid)));
        assert_eq!(answers.iter_mut().position(|it| it.try_recv().is_err()), Some(ANSWERS_A_ROUND));
        assert_eq!(calls.counts.waiting, 100 - ANSWERS_A_ROUND);
    }

    #[test]
    fn it_is_busy_at_its_limit_and_calls_that_are_given_up_make_room_and_are_not_sent() {
        let mut calls = Calls::default();
        let add = |reference| calls.add(job(reference, 1)).unwrap();
        let mut answers = Vec::from_iter((0..MAX_CALLS as u128).map(add));
        assert_eq!(calls.add(job(0, 1)).unwrap_err(), Error::Busy);
        let under_way =
            Vec::from_iter(calls.take(Queue::Plain, 3).iter().map(|it| it.payment.reference()));
        answers.truncate(1);
        assert!(!calls.abandon(&under_way) && calls.take(Queue::Plain, 9).is_empty());
        assert_eq!(calls.counts.waiting, 1);
        answers.clear();
        assert!(calls.abandon(&under_way) && calls.open.is_empty());
    }
}
