//! Clients that pay and read through any node, up or not, and avoid none.
//!
//! They do not use the client library's failover, which would hide a wrong answer by asking again.

use std::sync::Arc;
use std::time::Duration;

use keyturn_api::{Encoded, ErrorCode};
use keyturn_chain::{AccountId, Action, Amount, Height, Order, Reference};
use keyturn_crypto::Signer;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval, sleep};

use super::record::{Answer, Request};
use super::recorder::Recorder;
use crate::sim::rng::SimRng;

/// Few accounts with little in them, so that the order of payments decides their outcomes.
pub const ACCOUNTS: u64 = 32;
pub const BALANCE: Amount = Amount(1000);
const MAX_AMOUNT: u64 = 400;
/// No new payment starts while this many are open, so that an outage breeds no flood.
const MAX_OPEN_PAYMENTS: usize = 500;
const RETRY_AFTER: Duration = Duration::from_millis(300);
const READ_EVERY: Duration = Duration::from_millis(100);

pub struct Clients {
    pub recorder: Arc<Recorder>,
    pub owners: Vec<Signer>,
}

impl Clients {
    /// Pays and reads until `stop`, and then waits for the answers that are still due.
    pub async fn run(self, rate: u32, mut rng: SimRng, stop: watch::Receiver<bool>) {
        let (clients, mut readers, mut payments) = (Arc::new(self), JoinSet::new(), JoinSet::new());
        let paying = watch::Sender::new(());
        for node in 0..clients.recorder.nodes() {
            readers.spawn(clients.clone().read(node, rng.fork(), paying.subscribe()));
        }
        let mut ticks = interval(Duration::from_secs(1) / rate);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        while !*stop.borrow() {
            ticks.tick().await;
            while let Some(ended) = payments.try_join_next() {
                ended.expect("a payment does not panic");
            }
            if payments.len() < MAX_OPEN_PAYMENTS {
                payments.spawn(clients.clone().pay(rng.fork()));
            }
        }
        payments.join_all().await;
        drop(paying);
        readers.join_all().await;
    }

    fn account(&self, index: usize) -> AccountId {
        AccountId::of(&self.owners[index].keys())
    }

    async fn read(self: Arc<Self>, node: usize, mut rng: SimRng, paying: watch::Receiver<()>) {
        while paying.has_changed().is_ok() {
            let height = self.recorder.ask(node, Request::Status).await.height();
            let request = match rng.index(6) {
                0 => Request::Schedule,
                1 => Request::Supply,
                2 => Request::Evidence(height.unwrap_or_default().max(Height(1))),
                _ => Request::Account(self.account(rng.index(self.owners.len()))),
            };
            self.recorder.ask(node, request).await;
            sleep(READ_EVERY).await;
        }
    }

    async fn pay(self: Arc<Self>, mut rng: SimRng) {
        let owner = rng.index(self.owners.len());
        let other = (owner + 1 + rng.index(self.owners.len() - 1)) % self.owners.len();
        let (receiver, amount) = (self.account(other), rng.number(1..=MAX_AMOUNT));
        let (height, window) =
            (*self.recorder.height.borrow(), self.recorder.genesis.window_blocks);
        let order = Order {
            sender: self.account(owner),
            reference: Reference(rng.bytes()),
            last_valid: height + window / 2,
            action: Action::Pay { receiver, amount: Amount(amount) },
        };
        let second = match rng.index(20) {
            0 => {
                let forged = order.sign(&self.recorder.genesis.hash(), &self.owners[other]);
                let node = rng.index(self.recorder.nodes());
                self.recorder.ask(node, Request::SubmitForged(Encoded(forged))).await;
                return;
            }
            1 => Order { action: Action::Pay { receiver, amount: Amount(amount + 1) }, ..order },
            2..=4 => order.clone(),
            _ => return self.insist(owner, order, rng).await,
        };
        tokio::join!(self.insist(owner, order, rng.fork()), self.insist(owner, second, rng));
    }

    /// Sends attempts at one payment, none valid beyond `order`, until its reference has a receipt.
    async fn insist(&self, owner: usize, order: Order, mut rng: SimRng) {
        let (recorder, network) = (&self.recorder, self.recorder.genesis.hash());
        loop {
            let soon = *recorder.height.borrow() + rng.number(1..=4);
            let last_valid =
                if rng.percent(15) { soon.min(order.last_valid) } else { order.last_valid };
            let attempt = Order { last_valid, ..order.clone() }.sign(&network, &self.owners[owner]);
            let request = Request::Submit(Encoded(attempt));
            let answer = recorder.ask(rng.index(recorder.nodes()), request.clone()).await;
            if answer.receipt().is_some() {
                return self.ask_again(&answer, request, rng).await;
            }
            let is_expired = answer.error().is_some_and(|error| error.code == ErrorCode::Expired);
            if is_expired && last_valid == order.last_valid {
                return;
            }
            sleep(RETRY_AFTER).await;
        }
    }

    /// Now and then, acts as if the answer had been lost.
    async fn ask_again(&self, answer: &Answer, request: Request, mut rng: SimRng) {
        let Some(record) = answer.receipt().filter(|_| rng.percent(25)) else { return };
        sleep(rng.millis(0..=3000)).await;
        let request = rng.one_of([request, Request::Lookup(record.summary.id)]);
        self.recorder.ask(rng.index(self.recorder.nodes()), request).await;
    }
}
