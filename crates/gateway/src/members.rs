//! Who the banks are: the asset's verified register as it changes, or a directory file until that is on.

use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared};
use keyturn_chain::{AccountId, AssetId, Mailbox, RegistersSummary};
use keyturn_client::Light;
use keyturn_crypto::Rule;
use keyturn_iso20022::Directory;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until, timeout};

use crate::refusal::{Answer, Refusal};

/// The least time between two reads, since a proxy limits the rate of requests.
const PERIOD: Duration = Duration::from_millis(25);
/// A gateway with this many requests a second lets none wait for a read. It reads beside them, this
/// often, and what it has read counts for this long.
const BUSY: u32 = 20;
const BUSY_PERIOD: Duration = Duration::from_millis(500);
const BUSY_AGE: Duration = Duration::from_secs(3);
const PATIENCE: Duration = Duration::from_secs(8);
/// How long a request waits to learn whether the network has reached protocol version 7.
const VERSION_PATIENCE: Duration = Duration::from_millis(500);

/// The banks, as one block left them.
pub struct Roll {
    pub directory: Directory,
    /// The gateway's own.
    pub mailbox: Option<Mailbox>,
    /// `None` before protocol version 7.
    pub summary: Option<RegistersSummary>,
}

/// A roll, with the time at which the read began that last confirmed it.
#[derive(Clone)]
pub struct Known {
    pub roll: Arc<Roll>,
    pub at: Instant,
}

type Read = Shared<BoxFuture<'static, Answer<Known>>>;

pub struct Members {
    account: AccountId,
    asset: AssetId,
    file: Directory,
    state: Mutex<State>,
    /// Held by the read that is under way.
    turn: tokio::sync::Mutex<()>,
}

struct State {
    known: Known,
    /// The read that has not begun yet, which all new callers share.
    next: Option<Read>,
    last_began: Instant,
    /// When the present second began, and the requests of the one before and of this.
    second: (Instant, [u32; 2]),
}

impl State {
    fn count_request(&mut self, now: Instant) -> u32 {
        let (began, [_, count]) = self.second;
        self.second = match (now - began).as_secs() {
            0 => (began, [self.second.1[0], count + 1]),
            1 => (now, [count, 1]),
            _ => (now, [0, 1]),
        };
        self.second.1[0].max(self.second.1[1])
    }
}

impl Members {
    pub fn new(account: AccountId, asset: AssetId, file: Directory) -> Arc<Self> {
        let roll = Arc::new(Roll { directory: file.clone(), mailbox: None, summary: None });
        let (known, at) = (Known { roll, at: Instant::now() }, Instant::now());
        let state = State { known, next: None, last_began: at, second: (at, [0; 2]) };
        Arc::new(Self { account, asset, file, state: state.into(), turn: ().into() })
    }

    /// Reads the register for the first time, if the chain has one.
    pub async fn start(&self, light: &Light) -> keyturn_client::Result<()> {
        if light.version().has(Rule::Registers) {
            self.update(light, Instant::now()).await?;
        }
        Ok(())
    }

    pub fn has_file(&self) -> bool {
        !self.file.is_empty()
    }

    /// It may be of any age.
    pub fn last(&self) -> Known {
        self.state.lock().known.clone()
    }

    /// For a request that has just come. Unless the gateway is busy, it has every change before the call.
    pub async fn now(self: &Arc<Self>, light: &Light) -> Answer<Known> {
        let (now, has_register) = (Instant::now(), || light.version().has(Rule::Registers));
        let (is_busy, known, is_due) = {
            let mut state = self.state.lock();
            let is_due = now.saturating_duration_since(state.last_began) >= BUSY_PERIOD;
            (state.count_request(now) > BUSY, state.known.clone(), is_due)
        };
        if !has_register() && !is_busy {
            drop(timeout(VERSION_PATIENCE, Box::pin(light.quick_tip())).await);
        }
        if !has_register() {
            return Ok(Known { at: now, ..known });
        }
        if is_busy && known.roll.summary.is_some() && now < known.at + BUSY_AGE {
            drop(is_due.then(|| self.next_read(light)));
            return Ok(known);
        }
        self.since(light, now).await
    }

    /// It has every change before `time`.
    pub async fn since(self: &Arc<Self>, light: &Light, time: Instant) -> Answer<Known> {
        let silent = |_| Refusal::new(503, "stalled", "no node proves the present register");
        match self.last() {
            known if known.at >= time => Ok(known),
            known if !light.version().has(Rule::Registers) => Ok(Known { at: time, ..known }),
            _ => timeout(PATIENCE, self.next_read(light)).await.map_err(silent)?,
        }
    }

    fn next_read(self: &Arc<Self>, light: &Light) -> Read {
        let start = || {
            let task = tokio::spawn(self.clone().read(light.clone()));
            task.map(|it| it.expect("a panic ends the process")).boxed().shared()
        };
        self.state.lock().next.get_or_insert_with(start).clone()
    }

    async fn read(self: Arc<Self>, light: Light) -> Answer<Known> {
        let _turn = self.turn.lock().await;
        let earliest = self.state.lock().last_began + PERIOD;
        sleep_until(earliest).await;
        let began = {
            let mut state = self.state.lock();
            (state.next, state.last_began) = (None, Instant::now());
            state.last_began
        };
        crate::in_time(async { Ok(self.update(&light, began).await?) }).await
    }

    async fn update(&self, light: &Light, at: Instant) -> keyturn_client::Result<Known> {
        let mut roll = self.last().roll;
        let changed = light.changed_register(self.account, self.asset, roll.summary).await?;
        if let Some((summary, register)) = changed {
            if register.is_on && !roll.directory.is_register() && !self.file.is_empty() {
                tracing::warn!(
                    "the register is on, so --directory no longer counts. Remove that option"
                );
            }
            let (directory, mailbox) =
                (self.file.with_register(&register), register.mailbox(&self.account).cloned());
            roll = Arc::new(Roll { directory, mailbox, summary: Some(summary) });
        }
        let known = Known { roll, at };
        self.state.lock().known = known.clone();
        Ok(known)
    }
}
