//! The code and decimals of the account's asset. They never change, but the first asset can get them at
//! any block. Until it has, each message takes a read that began after it came.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared};
use keyturn_chain::{AssetId, AssetTerms};
use keyturn_client::Light;
use tokio::time::{Instant, sleep_until};

use crate::in_time;
use crate::refusal::Answer;

/// The least time between two reads, since a proxy limits the rate of requests.
const PERIOD: Duration = Duration::from_millis(25);

type Read = Shared<BoxFuture<'static, Answer<Option<AssetTerms>>>>;

pub struct KnownTerms {
    asset: AssetId,
    known: OnceLock<AssetTerms>,
    /// The read that has not begun yet, which all new callers share.
    next: parking_lot::Mutex<Option<Read>>,
    /// Held by the read that is under way. It has the time at which the last one began.
    turn: tokio::sync::Mutex<Instant>,
}

impl KnownTerms {
    pub fn new(asset: AssetId, terms: Option<AssetTerms>) -> Arc<Self> {
        let known = terms.map(OnceLock::from).unwrap_or_default();
        Arc::new(Self { asset, known, next: None.into(), turn: Instant::now().into() })
    }

    pub fn known(&self) -> Option<AssetTerms> {
        self.known.get().copied()
    }

    /// `None` if the asset has none at present.
    pub async fn get(self: &Arc<Self>, light: &Light) -> Answer<Option<AssetTerms>> {
        if let Some(terms) = self.known() {
            return Ok(Some(terms));
        }
        let start = || {
            let task = tokio::spawn(self.clone().read(light.clone()));
            task.map(|it| it.expect("a panic ends the process")).boxed().shared()
        };
        let read = self.next.lock().get_or_insert_with(start).clone();
        in_time(read).await
    }

    async fn read(self: Arc<Self>, light: Light) -> Answer<Option<AssetTerms>> {
        let mut began = self.turn.lock().await;
        sleep_until(*began + PERIOD).await;
        (*self.next.lock(), *began) = (None, Instant::now());
        let read = async {
            light.quick_tip().await?;
            Ok(light.asset_terms(self.asset).await?)
        };
        Ok(in_time(read).await?.map(|terms| *self.known.get_or_init(|| terms)))
    }
}
