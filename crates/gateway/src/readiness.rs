//! Whether a balancer should send this copy payments.

use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use keyturn_chain::AccountId;
use keyturn_client::{Error, Light};
use keyturn_payments::period::now_ms;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::App;
use crate::messaging::require_directory;
use crate::refusal::{Answer, Refusal};

/// An idle gateway verifies one certificate for each probe.
const PROBE_PERIOD: Duration = Duration::from_secs(3);
const PROBE_TIMEOUT: Duration = Duration::from_secs(8);
/// Only a payment shows that the keys sign again, so callers are let back after this long.
const KEY_PAUSE: Duration = Duration::from_secs(10);

const FROZEN: &str = "the nodes say that the account is frozen";

#[derive(Default)]
pub struct Readiness {
    is_stopping: AtomicBool,
    is_frozen: AtomicBool,
    /// Why the last probe of the network failed.
    outage: Mutex<Option<Refusal>>,
    /// When the keys last failed, and how.
    unsigned: Mutex<Option<(Instant, Error)>>,
}

impl Readiness {
    pub fn check(&self) -> Answer<()> {
        self.require_running()?;
        if self.is_frozen.load(Relaxed) {
            return Err(Refusal::new(503, "frozen", FROZEN));
        }
        let unsigned = self.unsigned.lock().clone().filter(|(at, _)| at.elapsed() < KEY_PAUSE);
        unsigned.map(|(_, error)| error.into()).or(self.outage.lock().clone()).map_or(Ok(()), Err)
    }

    pub fn require_running(&self) -> Answer<()> {
        match self.is_stopping.load(Relaxed) {
            true => Err(Refusal::new(503, "stopping", "this copy is stopping; send it to another")),
            false => Ok(()),
        }
    }

    pub fn stop(&self) {
        self.is_stopping.store(true, Relaxed);
    }

    /// A payment has failed with `error`.
    pub fn note(&self, error: &Error) {
        if matches!(error, Error::MissingKey(_) | Error::Unsigned(_) | Error::File(_)) {
            let before = self.unsigned.lock().replace((Instant::now(), error.clone()));
            if before.is_none_or(|(at, _)| at.elapsed() >= KEY_PAUSE) {
                tracing::error!(%error, "cannot sign");
            }
        }
    }

    /// Follows what the nodes say of a freeze. Their silence changes nothing.
    pub async fn watch_account(&self, light: &Light, account: AccountId) -> Infallible {
        loop {
            sleep(PROBE_PERIOD).await;
            let Ok(Ok(now)) = timeout(PROBE_TIMEOUT, light.is_said_to_be_frozen(account)).await
            else {
                continue;
            };
            match (self.is_frozen.swap(now, Relaxed), now) {
                (false, true) => tracing::error!(cause = FROZEN, "not ready"),
                (true, false) => tracing::info!("the account is no longer frozen"),
                _ => {}
            }
        }
    }

    /// Asks for the newest block whenever no request has shown a new one.
    pub async fn watch(&self, app: &App) -> Infallible {
        let light = app.light();
        loop {
            let known = light.height();
            sleep(PROBE_PERIOD).await;
            // A request can verify a block long after it was made, also in a halt.
            let is_new = light.newest().is_some_and(|block| {
                let age = Duration::from_millis(now_ms().saturating_sub(block.time_ms));
                block.height > known && age < 2 * PROBE_PERIOD
            });
            let outage = if is_new { None } else { probe(light).await.err() };
            let old = Some(light.version()).filter(|it| !it.is_live());
            let outage = outage.or(old.map(|it| Error::OldVersion(it).into()));
            // Other payments go on with a wrong date.
            let takes_messages =
                require_directory(&app.gateway.messaging.members.last().roll).is_ok();
            let outage = outage.or(app.clock.require_right(light).err().filter(|_| takes_messages));
            match (std::mem::replace(&mut *self.outage.lock(), outage.clone()), outage) {
                (None, Some(now)) => tracing::warn!(cause = now.body.error.message, "not ready"),
                (Some(_), None) => tracing::info!("ready again"),
                _ => {}
            }
        }
    }
}

async fn probe(light: &Light) -> Answer<()> {
    let silent = |_| Refusal::new(503, "stalled", "no node proves a recent block");
    Ok(timeout(PROBE_TIMEOUT, light.tip()).await.map_err(silent)?.map(drop)?)
}
