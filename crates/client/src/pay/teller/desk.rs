//! A teller's work: cutting the queue into bulks, and seeing each through.

use std::collections::HashSet;
use std::ops::RangeInclusive;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, UNIX_EPOCH};

use keyturn_chain::{AccountId, Action, Height, Order};
use parking_lot::Mutex;
use tokio::sync::{Notify, OnceCell, oneshot};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use super::calls::{Calls, Counts, Job};
use super::pace::{Pace, Queue};
use crate::log::Sender;
use crate::past::Sieve;
use crate::pay::asking::{Asking, Source};
use crate::pay::run::{Goal, Run};
use crate::pay::shell::{Keys, Outlet};
use crate::pay::turn::Slot;
use crate::{Client, Error, Light, Paid, Payer, Payment, Result, Search, Wallet};

/// How often a bulk with no answer checks that someone still waits for it.
const WANTED_PERIOD: Duration = Duration::from_secs(1);
/// After this many payments it is worth reading the whole list of the account's earlier orders.
const MANY_PAYMENTS: usize = 1024;

#[derive(Debug)]
pub(super) struct Desk {
    pub account: AccountId,
    pub client: Client,
    pub search: Search,
    /// That of the bulks that calls share.
    slot: OnceLock<Slot>,
    keys: Keys,
    /// The account in some block. Its kind and its earlier orders never change.
    sender: OnceCell<Sender>,
    sieve: OnceLock<Sieve>,
    calls: Mutex<Calls>,
    /// Signals that a queue has its first payment, or a whole bulk.
    has_work: Notify,
    has_answers: Notify,
    pace: Mutex<Pace>,
    start: Instant,
}

/// Payments that are under way together.
struct Bulk<'a> {
    desk: &'a Desk,
    payments: &'a [Payment],
    /// When the last of them was asked for.
    asked: Instant,
    /// Which of them have had no answer.
    is_open: Mutex<Vec<bool>>,
    left: Duration,
}

impl Desk {
    pub fn new(
        client: Client,
        account: AccountId,
        payer: Option<Payer>,
        wallet: Option<Wallet>,
    ) -> Self {
        Self {
            account,
            search: wallet.as_ref().map(|it| it.search(Height::GENESIS)).unwrap_or_default(),
            slot: OnceLock::new(),
            keys: Keys::new(payer, wallet),
            sender: OnceCell::new(),
            sieve: OnceLock::new(),
            calls: Mutex::default(),
            has_work: Notify::new(),
            has_answers: Notify::new(),
            pace: Mutex::default(),
            start: Instant::now(),
            client,
        }
    }

    pub fn light(&self) -> &Light {
        self.client.light()
    }

    pub fn counts(&self) -> Counts {
        self.calls.lock().counts
    }

    /// The first call that succeeds lists the account's earlier orders.
    pub async fn sender(&self) -> Result<&Sender> {
        let learn = async {
            let sender = self.light().live_sender(self.account).await?;
            self.light().list_earlier_orders(&sender, self.search.wallet.as_deref()).await?;
            Ok(sender)
        };
        self.sender.get_or_try_init(|| Box::pin(learn)).await
    }

    fn outlet(&self) -> Outlet<'_> {
        Outlet { client: &self.client, keys: &self.keys, given: Vec::new() }
    }

    fn slot(&self) -> &Slot {
        self.slot.get_or_init(|| Slot::take(self.light()))
    }

    /// Queues a call.
    pub fn take(&self, job: Job) -> Result<oneshot::Receiver<Result<Paid>>> {
        self.change_calls(|calls| calls.add(job))
    }

    fn change_calls<T>(&self, change: impl FnOnce(&mut Calls) -> T) -> T {
        let mut calls = self.calls.lock();
        let had_answers = calls.has_answers();
        let (before, result) = (Queue::ALL.map(|it| calls.queued(it)), change(&mut calls));
        for (before, queued) in before.into_iter().zip(Queue::ALL.map(|it| calls.queued(it))) {
            if queued > before && [1, Order::MAX_MEMBERS].contains(&queued) {
                self.has_work.notify_one();
            }
        }
        if calls.has_answers() && !had_answers {
            self.has_answers.notify_one();
        }
        result
    }

    /// Hands answers to their callers, for ever. New calls and bulks never queue behind a block's answers.
    pub async fn hand_over(self: Arc<Self>) {
        loop {
            let answers = self.calls.lock().take_answers();
            if answers.is_empty() {
                self.has_answers.notified().await;
                continue;
            }
            answers.into_iter().for_each(|(reply, paid)| drop(reply.send(paid)));
            tokio::task::yield_now().await;
        }
    }

    /// Sends what is queued, for ever.
    pub async fn gather(self: Arc<Self>) {
        let mut bulks = JoinSet::new();
        let (mut payments, mut sifting) = (0, JoinSet::new());
        loop {
            let next = self.next_bulk();
            if let Some((_, queue)) = next.filter(|(due, _)| *due <= Instant::now()) {
                let jobs = self.calls.lock().take(queue, Order::MAX_MEMBERS);
                self.pace.lock().note_leaving(queue, self.start.elapsed());
                payments += jobs.len();
                if payments >= MANY_PAYMENTS
                    && sifting.is_empty()
                    && let Some(sender) = self.sender.get()
                {
                    sifting.spawn(self.clone().make_sieve(sender.clone()));
                }
                bulks.spawn(self.clone().send(jobs));
                continue;
            }
            tokio::select! {
                () = self.has_work.notified() => {}
                () = sleep_until(next.map_or(self.start, |it| it.0)), if next.is_some() => {}
                Some(ended) = bulks.join_next() => {
                    if let Some(panic) = ended.err().and_then(|it| it.try_into_panic().ok()) {
                        std::panic::resume_unwind(panic);
                    }
                }
            }
        }
    }

    /// When the next bulk is due, and from which queue.
    fn next_bulk(&self) -> Option<(Instant, Queue)> {
        let due = |queue| match self.calls.lock().queued(queue) {
            0 => None,
            Order::MAX_MEMBERS.. => Some((self.start, queue)),
            _ => {
                Some((self.start + self.pace.lock().next(queue, self.light().block_time()), queue))
            }
        };
        Queue::ALL.into_iter().filter_map(due).min_by_key(|it| it.0)
    }

    async fn make_sieve(self: Arc<Self>, sender: Sender) {
        if let Some(sieve) = self.light().sieve(&sender, self.search.wallet.as_deref()).await {
            self.sieve.get_or_init(|| sieve);
        }
    }

    /// Whether `payment` may take a search or wait at a node: it may repeat an order from before version 5, lie
    /// below the floor, or be dated too far ahead.
    fn is_unusual(&self, payment: &Payment, usual: &RangeInclusive<Duration>) -> bool {
        let references = || self.light().earlier_references(&payment.name);
        payment.details.created.is_some_and(|it| !usual.contains(&Duration::from_millis(it)))
            || self.sieve.get().is_some_and(|sieve| references().any(|it| sieve.may_have(it)))
    }

    /// Answers all of `jobs`, so that none fails or holds up the others.
    async fn send(self: Arc<Self>, mut jobs: Vec<Job>) {
        let fail = |job: &Job, error| self.change_calls(|it| it.answer(&job.payment, Err(error)));
        let (light, sender) = match self.sender().await {
            Ok(sender) => (self.light(), sender),
            Err(error) => return jobs.iter().for_each(|job| fail(job, error.clone())),
        };
        let fit =
            |job: &Job| light.require_fit(&sender.account, std::slice::from_ref(&job.payment));
        // The account's present state decides on these.
        let (undated, unfit): (Vec<_>, Vec<_>) = jobs
            .extract_if(.., |job| fit(job).is_err())
            .partition(|job| light.may_go_undated(std::slice::from_ref(&job.payment)));
        unfit.iter().for_each(|job| fail(job, fit(job).expect_err("it is unfit")));
        let now = UNIX_EPOCH.elapsed().unwrap_or_default();
        let span = light.block_time().mul_f64(light.genesis().window_blocks as f64 / 8.0);
        let usual = now.saturating_sub(span)..=now + span;
        let unusual =
            Vec::from_iter(jobs.extract_if(.., |job| self.is_unusual(&job.payment, &usual)));
        // The chain drops an atomic bulk that accepts one hold twice.
        let mut holds = HashSet::new();
        let joined = Vec::from_iter(jobs.extract_if(.., |job| match &job.payment.action {
            Action::Accept(pledge) => job.may_join && holds.insert(pledge.name()),
            _ => false,
        }));
        tokio::join!(
            self.see_through(joined, Some(sender), true),
            self.see_through(jobs, Some(sender), false),
            self.see_through(unusual, None, false),
            self.see_through(undated, None, false),
        );
    }

    /// With no `sender`, it reads the account's present state.
    async fn see_through(&self, jobs: Vec<Job>, sender: Option<&Sender>, joins: bool) {
        let has_slash =
            |it: &&Job| it.payment.name.any_text().is_some_and(|it| it.transaction().is_some());
        let Some(first) = jobs.first() else { return };
        let asked =
            jobs.iter().filter(has_slash).map(|it| it.asked).fold(first.asked, Instant::max);
        let mut list = Vec::from_iter(jobs.into_iter().map(|it| it.payment));
        Payment::group_letters(&mut list);
        let bulk = Bulk {
            desk: self,
            payments: &list,
            asked,
            is_open: Mutex::new(vec![true; list.len()]),
            left: self.start.elapsed(),
        };
        tokio::select! {
            () = bulk.is_abandoned() => {}
            paid = Box::pin(bulk.pay(sender, joins)) => if let Err(error) = paid {
                (0..list.len()).for_each(|place| bulk.answer(place, Err(error.clone())));
            },
        }
    }

    /// The account's present state, if it takes `payments`.
    async fn sender_of(&self, payments: &[Payment]) -> Result<Sender> {
        let sender = self.light().live_sender(self.account).await?;
        self.light().require_fit_for(&sender, payments).await.map(|()| sender)
    }

    pub async fn pay_alone(
        &self,
        payments: &[Payment],
        search: &Search,
        known: Option<Vec<Option<Paid>>>,
        on_result: impl FnMut(usize, &Paid),
    ) -> Result<Vec<Paid>> {
        // The run that had this slot before may have paid these very orders, so this one must begin after
        // its receipts.
        let (light, slot) = (self.light(), Slot::take(self.light()));
        light.recall_acknowledged();
        let recent = light.end_of_search(search.since).await?;
        let sender = &self.sender_of(payments).await?;
        let setup = light.setup(Goal::List, slot.number, recent.max(sender.height));
        let mut run = Run::new(setup, sender.clone(), payments, known);
        let asking = Asking { light, sender, payments, search, source: Source::Nodes };
        self.outlet().drive((&mut run, &asking), on_result, drop).await?;
        let results = run.into_results();
        light.keep_results(sender, &results).await;
        Ok(results)
    }

    pub async fn pay_atomically(
        &self,
        payments: &[Payment],
        search: &Search,
        on_result: impl FnMut(usize, &Paid),
    ) -> Result<Vec<Paid>> {
        let is_leg = |it: &Payment| {
            matches!(it.action, Action::Pay { .. } | Action::Accept(_)) && it.deadline.is_none()
        };
        if payments.len() > Order::MAX_MEMBERS || !payments.iter().all(is_leg) {
            return Err(Error::Unfit("only up to 256 payments with no deadline can settle as one"));
        }
        let (light, asked, slot) = (self.light(), Instant::now(), self.slot().number);
        light.recall_acknowledged();
        let recent = light.end_of_search(Height::GENESIS).await?;
        let sender = &self.sender_of(payments).await?;
        let setup = light.setup(Goal::Whole, slot, recent.max(sender.height));
        let mut run = Run::new(setup, sender.clone(), payments, None);
        let source = Source::Index { asked, sieve: self.sieve.get() };
        let asking = Asking { light, sender, payments, search, source };
        self.outlet().drive((&mut run, &asking), on_result, drop).await?;
        let results = run.into_results();
        light.keep_results(sender, &results).await;
        Ok(results)
    }
}

impl Bulk<'_> {
    async fn pay(&self, sender: Option<&Sender>, joins: bool) -> Result<()> {
        let (&Self { desk, payments, asked, .. }, light) = (self, self.desk.light());
        let sender = match sender {
            Some(sender) => sender,
            None => &desk.sender_of(payments).await?,
        };
        let began = light.height().max(sender.height);
        let setup = light.setup(Goal::Share { joins }, desk.slot().number, began);
        let mut run = Run::new(setup, sender.clone(), payments, None);
        let source = Source::Index { asked, sieve: desk.sieve.get() };
        let asking = Asking { light, sender, payments, search: &desk.search, source };
        let mut left = Some(self.left);
        let on_block = |height| {
            if let Some(left) = left.take_if(|_| height > began) {
                desk.pace.lock().note_block(left, height);
            }
        };
        let on_result = |place, paid: &Paid| self.answer(place, Ok(paid.clone()));
        desk.outlet().drive((&mut run, &asking), on_result, on_block).await
    }

    /// Does nothing if the payment at `place` has had its answer.
    fn answer(&self, place: usize, result: Result<Paid>) {
        if !std::mem::take(&mut self.is_open.lock()[place]) {
            return;
        }
        self.desk.change_calls(|calls| calls.answer(&self.payments[place], result));
    }

    /// Returns once nobody waits for its open payments, which are then no longer under way.
    async fn is_abandoned(&self) {
        loop {
            sleep(WANTED_PERIOD).await;
            let flags = self.is_open.lock().clone();
            let open = self.payments.iter().zip(flags).filter(|(_, is_open)| *is_open);
            if self.desk.calls.lock().abandon(&Vec::from_iter(open.map(|it| it.0.reference()))) {
                return;
            }
        }
    }
}
