//! A teller's work: cutting the queue into bulks, and seeing each through.

use std::collections::HashSet;
use std::ops::RangeInclusive;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, UNIX_EPOCH};

use keyturn_api::ErrorCode;
use keyturn_chain::{AccountId, Action, Height, Order, Reference};
use parking_lot::Mutex;
use tokio::sync::{Mutex as Turn, Notify, oneshot};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use super::calls::{Calls, Counts, Job, JobKind};
use super::pace::Pace;
use crate::fate::Proof;
use crate::log::Sender;
use crate::past::{Currency, Sieve};
use crate::pay::logged::require_fit;
use crate::pay::spellings::Logged;
use crate::pay::tally::{Grouping, Tally, Unused};
use crate::pay::turn::Slot;
use crate::{Client, Error, Fate, Light, Paid, Payer, Payment, Result, Search, Wallet};

/// How often a bulk with no answer checks that someone still waits for it.
const WANTED_PERIOD: Duration = Duration::from_secs(1);
/// After this many payments it is worth reading the whole list of the account's earlier orders.
const MANY_PAYMENTS: usize = 1024;

#[derive(Debug)]
pub(super) struct Desk {
    pub account: AccountId,
    pub client: Client,
    wallet: Option<Wallet>,
    pub search: Search,
    /// That of the bulks that calls share.
    slot: OnceLock<Slot>,
    /// Held while the keys are read again.
    payer: Turn<Option<Payer>>,
    /// The account in some block of protocol version 5. Its kind and its earlier orders never change.
    sender: OnceLock<Sender>,
    learning: Turn<()>,
    sieve: OnceLock<Sieve>,
    calls: Mutex<Calls>,
    /// Signals that the queue has its first payment, or a whole bulk.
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
    grouping: Grouping,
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
            payer: Turn::new(payer),
            sender: OnceLock::new(),
            learning: Turn::default(),
            sieve: OnceLock::new(),
            calls: Mutex::default(),
            has_work: Notify::new(),
            has_answers: Notify::new(),
            pace: Mutex::default(),
            start: Instant::now(),
            client,
            wallet,
        }
    }

    pub fn light(&self) -> &Light {
        self.client.light()
    }

    pub fn counts(&self) -> Counts {
        self.calls.lock().counts
    }

    /// `None` before protocol version 5. The first call after that lists the account's earlier orders.
    pub async fn sender(&self) -> Result<Option<Sender>> {
        let (light, _turn) = (self.light(), self.learning.lock().await);
        if self.sender.get().is_none()
            && let Some(sender) = light.sender(self.account).await?
        {
            light.list_earlier_orders(&sender, self.search.wallet.as_deref()).await?;
            self.sender.get_or_init(|| sender);
        }
        Ok(self.sender.get().cloned())
    }

    /// As [`Self::sender`]. If one of `payments` needs version 5, an old view does not make it `None`.
    async fn sender_for(
        &self,
        payments: impl IntoIterator<Item = &Payment>,
    ) -> Result<Option<Sender>> {
        if payments.into_iter().any(|it| require_fit(None, std::slice::from_ref(it)).is_err())
            && !self.light().has_log_now().await?
        {
            return Ok(None);
        }
        self.sender().await
    }

    /// The other references under which `payment` can have been made from this account.
    fn former(&self, Payment { name, .. }: &Payment) -> Vec<Reference> {
        let (light, mut former) = (self.light(), name.live_spellings());
        let Some(text) = name.any_text() else { return former };
        former.extend(light.quoted(text));
        if self.sender.get().is_none_or(|sender| sender.account.sent().count > 0) {
            former.extend(light.former(text).into_iter().chain(name.former()));
        }
        former
    }

    fn tally<'a>(&'a self, payments: &'a [Payment]) -> Tally<'a> {
        let each = payments.iter().zip(0..);
        let former = each.flat_map(|(it, at)| self.former(it).into_iter().map(move |it| (it, at)));
        Tally::new(self.light(), self.account, (payments, former.collect()), &self.search)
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
        let (before, result) = (calls.queued(), change(&mut calls));
        if calls.queued() > before && [1, Order::MAX_MEMBERS].contains(&calls.queued()) {
            self.has_work.notify_one();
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
        let (light, mut bulks) = (self.light(), JoinSet::new());
        let (mut payments, mut sifting) = (0, JoinSet::new());
        loop {
            let queued = self.calls.lock().queued();
            let due = self.start + self.pace.lock().next(light.block_time());
            // Before version 5, each list takes a search of all the account's orders.
            let (most, has_room) = if light.has_log() {
                (Order::MAX_MEMBERS, true)
            } else {
                (queued, bulks.is_empty())
            };
            let may_send = has_room && queued > 0;
            if may_send && (queued >= most || due <= Instant::now()) {
                let jobs = self.calls.lock().take(most);
                self.pace.lock().note_leaving(self.start.elapsed());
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
                () = sleep_until(due), if may_send => {}
                Some(ended) = bulks.join_next() => {
                    if let Some(panic) = ended.err().and_then(|it| it.try_into_panic().ok()) {
                        std::panic::resume_unwind(panic);
                    }
                }
            }
        }
    }

    async fn make_sieve(self: Arc<Self>, sender: Sender) {
        if let Some(sieve) = self.light().sieve(&sender, self.search.wallet.as_deref()).await {
            self.sieve.get_or_init(|| sieve);
        }
    }

    /// Whether `job` may take a search, or be refused: it may repeat an order from before version 5, lie
    /// below the floor, be dated too far ahead, or be misspelt.
    fn is_unusual(&self, Job { payment, .. }: &Job, usual: &RangeInclusive<Duration>) -> bool {
        let references = || self.former(payment).into_iter().chain([payment.reference()]);
        payment.details.created.is_some_and(|it| !usual.contains(&Duration::from_millis(it)))
            || payment.name.text().is_some_and(|text| text.right_spelling().is_some())
            || self.sieve.get().is_some_and(|sieve| references().any(|it| sieve.may_have(it)))
    }

    /// Answers all of `jobs`, so that none fails or holds up the others.
    async fn send(self: Arc<Self>, mut jobs: Vec<Job>) {
        let fail = |job: &Job, error| self.change_calls(|it| it.answer(&job.payment, Err(error)));
        let sender = match self.sender_for(jobs.iter().map(|job| &job.payment)).await {
            Ok(sender) => sender,
            Err(error) => return jobs.iter().for_each(|job| fail(job, error.clone())),
        };
        let kind = sender.as_ref().map(|it| it.account.standing.kind());
        let fit = |job: &Job| require_fit(kind, std::slice::from_ref(&job.payment));
        // The account's present state decides on these.
        let (undated, unfit): (Vec<_>, Vec<_>) =
            jobs.extract_if(.., |job| fit(job).is_err()).partition(|job| {
                kind.is_some() && self.light().may_go_undated(std::slice::from_ref(&job.payment))
            });
        unfit.iter().for_each(|job| fail(job, fit(job).expect_err("it is unfit")));
        let is_fit = kind.is_some();
        let (light, now) = (self.light(), UNIX_EPOCH.elapsed().unwrap_or_default());
        let span = light.block_time().mul_f64(light.genesis().window_blocks as f64 / 8.0);
        let usual = now.saturating_sub(span)..=now + span;
        let unusual = Vec::from_iter(jobs.extract_if(.., |job| self.is_unusual(job, &usual)));
        // The chain drops an atomic bulk that accepts one hold twice.
        let mut holds = HashSet::new();
        let joined = Vec::from_iter(jobs.extract_if(.., |job| match &job.payment.action {
            Action::Accept(pledge) => job.kind == JobKind::Joining && holds.insert(pledge.name()),
            _ => false,
        }));
        // The transactions then find the index new enough, and make the block after their claims.
        let index = sender.as_ref().filter(|_| jobs.iter().any(|job| job.kind == JobKind::Claim));
        let index = index.map(|sender| light.index_of(sender));
        let renew = async {
            if let Some(index) = index {
                drop(Box::pin(index.lasting_among(&[], Currency::present())).await);
            }
        };
        tokio::join!(
            renew,
            self.see_through(joined, sender.clone(), Grouping::Joined, is_fit),
            self.see_through(jobs, sender, Grouping::Bulks, is_fit),
            self.see_through(unusual, None, Grouping::Bulks, is_fit),
            self.see_through(undated, None, Grouping::Bulks, false),
        );
    }

    async fn see_through(
        &self,
        jobs: Vec<Job>,
        sender: Option<Sender>,
        grouping: Grouping,
        is_fit: bool,
    ) {
        let is_spelt = |it: &&Job| {
            it.payment
                .name
                .any_text()
                .is_some_and(|it| it.is_special() || it.transaction().is_some())
        };
        let Some(first) = jobs.first() else { return };
        let asked = jobs.iter().filter(is_spelt).map(|it| it.asked).fold(first.asked, Instant::max);
        let list = Vec::from_iter(jobs.into_iter().map(|it| it.payment));
        let bulk = Bulk {
            desk: self,
            payments: &list,
            asked,
            is_open: Mutex::new(vec![true; list.len()]),
            grouping,
            left: self.start.elapsed(),
        };
        tokio::select! {
            () = bulk.is_abandoned() => {}
            paid = bulk.pay(sender, is_fit) => if let Err(error) = paid {
                (0..list.len()).for_each(|place| bulk.answer(place, Err(error.clone())));
            },
        }
    }

    pub async fn pay_alone(
        &self,
        payments: &[Payment],
        search: &Search,
        known: Option<Vec<Option<Paid>>>,
        on_result: &mut impl FnMut(usize, &Paid),
    ) -> Result<Vec<Paid>> {
        // The run that had this slot before may have paid these very orders, so the search must
        // reach its receipts.
        let (light, slot) = (self.light(), Slot::take(self.light()));
        light.recall_acknowledged();
        let mut tally = Tally::of_list(light, self.account, payments, search);
        if let Some(known) = known {
            assert_eq!(known.len(), payments.len(), "each payment has a place for its result");
            (tally.results, tally.is_looked_up) = (known, true);
        }
        let unused = match light.newest().filter(|_| payments.iter().all(|it| it.name.is_drawn())) {
            Some(newest) => tally.skip_search(newest.height).await?,
            None => tally.search_all(None, on_result).await?,
        };
        if !tally.is_looked_up {
            tally.look_up_former(on_result).await?;
        }
        self.sign_and_send(&mut tally, unused, &slot, on_result).await?;
        tally.keep_names().await;
        Ok(tally.finish())
    }

    pub async fn pay_atomically(&self, list: &[Payment]) -> Result<Vec<Paid>> {
        let spellings = Logged::of(self.light(), list, Instant::now());
        if !self.light().has_log_now().await? {
            return Err(Error::Unfit(
                "an atomic bulk needs protocol version 5, which is not in force",
            ));
        }
        let is_leg = |it: &Payment| matches!(it.action, Action::Pay { .. } | Action::Accept(_));
        if list.len() > Order::MAX_MEMBERS || !list.iter().all(is_leg) {
            return Err(Error::Unfit("only up to 256 payments can settle as one"));
        }
        let mut tally = self.tally(list);
        tally.grouping = Grouping::Whole;
        let unused = tally.search_all(None, &mut |_, _| ()).await?;
        Box::pin(tally.look_up_spellings(&spellings, &mut |_, _| ())).await?;
        let searched = tally.results.clone();
        tally.look_up_logged(Proof::Unneeded, &mut |_, _| ()).await?;
        if tally.results.contains(&None) {
            // That node may have left some out. The chain drops a bulk with a logged member.
            tally.results = searched;
            self.sign_and_send(&mut tally, unused, self.slot(), &mut |_, _| ()).await?;
        }
        // The floor can part a dated list, and the members above it may have had an outcome too.
        if tally.results.iter().flatten().any(|it| *it == Paid::Refused(Error::TooOld)) {
            tally.reopen(|paid| matches!(paid, Paid::Refused(error) if !error.is_proved_end()));
        }
        if list.iter().any(|it| it.details.created.is_some()) && tally.results.contains(&None) {
            // The state at hand may be from before another gateway paid one of them.
            self.light().account(self.account).await?;
            tally.learn_state().await?;
            tally.look_up_logged(Proof::AtAnyCost, &mut |_, _| ()).await?;
            let is_unproved = |fate: &Fate| match fate {
                Fate::Hidden(Error::Redated { .. }) => false,
                fate => matches!(fate, Fate::Unshown | Fate::Hidden(_)),
            };
            if tally.fates().iter().any(is_unproved) {
                return Err(Error::NoStatement);
            }
        }
        for paid in &mut tally.results {
            paid.get_or_insert(Paid::Refused(Error::Repeats));
        }
        Ok(tally.finish())
    }

    /// As [`Client::sign_and_send`], with other keys once the present ones fail.
    async fn sign_and_send(
        &self,
        tally: &mut Tally<'_>,
        unused: Unused,
        slot: &Slot,
        on_result: &mut impl FnMut(usize, &Paid),
    ) -> Result<()> {
        loop {
            let payer = self.payer.lock().await.clone();
            let payer = payer.ok_or_else(|| Error::MissingKey("this teller has no keys".into()))?;
            let mut unless_forged = |place, paid: &Paid| {
                if !is_forged(paid) {
                    on_result(place, paid);
                }
            };
            let sent =
                self.client.sign_and_send(&payer, tally, unused, slot, &mut unless_forged).await;
            let doubts_keys = matches!(sent, Err(Error::Unsigned(_)))
                || tally.results.iter().flatten().any(is_forged);
            if !doubts_keys || !self.renew_keys(&payer).await? {
                let results = tally.results.iter().enumerate();
                let forged = results
                    .filter_map(|(at, it)| Some((at, it.as_ref().filter(|it| is_forged(it))?)));
                forged.for_each(|(place, paid)| on_result(place, paid));
                return sent;
            }
            tally.reopen(is_forged);
        }
    }

    /// Reads the keys again, unless that has just been done, and says whether they differ from `used`.
    async fn renew_keys(&self, used: &Payer) -> Result<bool> {
        let (mut payer, used) = (self.payer.lock().await, used.signatories());
        let payer = payer.as_mut().expect("it has signed");
        if let Some(wallet) = self.wallet.as_ref().filter(|_| payer.signatories() == used) {
            *payer = wallet.payer(self.light()).await?;
        }
        Ok(payer.signatories() != used)
    }
}

fn is_forged(paid: &Paid) -> bool {
    matches!(paid, Paid::Refused(error) if error.api_code() == Some(ErrorCode::Forged))
}

impl Bulk<'_> {
    async fn pay(&self, sender: Option<Sender>, is_fit: bool) -> Result<()> {
        let client = &self.desk.client;
        let mut on_result = |place, paid: &Paid| self.answer(place, Ok(paid.clone()));
        let mut tally = self.desk.tally(self.payments);
        let height = sender.is_some().then(|| client.light().height());
        (tally.state, tally.is_fit) = (sender, is_fit);
        (tally.grouping, tally.is_shared) = (self.grouping, true);
        let unused = match self.desk.sieve.get().and_then(|sieve| tally.sift(sieve)) {
            Some(unused) => unused,
            None => tally.search_all(height, &mut on_result).await?,
        };
        let spellings = Logged::of(client.light(), self.payments, self.asked);
        Box::pin(tally.look_up_spellings(&spellings, &mut on_result)).await?;
        self.desk.sign_and_send(&mut tally, unused, self.desk.slot(), &mut on_result).await?;
        let results = tally.results.into_iter().flatten().enumerate();
        results.for_each(|(place, paid)| self.answer(place, Ok(paid)));
        Ok(())
    }

    /// Does nothing if the payment at `place` has had its answer.
    fn answer(&self, place: usize, result: Result<Paid>) {
        if !std::mem::take(&mut self.is_open.lock()[place]) {
            return;
        }
        if let Ok(Paid::Now(record)) = &result {
            self.desk.pace.lock().note_block(self.left, record.height);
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
