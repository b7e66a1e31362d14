//! Looks up the holds that callers mean to end. They come by the thousand after each block, and with a
//! request for each they would miss the next (journal/measuring-0.4.md).

use std::collections::HashMap;
use std::time::Duration;

use keyturn_api::limits::MAX_HOLDS;
use keyturn_chain::{Hold, TransferId};
use keyturn_client::{HoldState, Light};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::{MAX_ENDS, MAX_READS, READ_TIMEOUT};

/// The least time after a request that is not full. A hold that comes alone is looked up at once.
const PAUSE: Duration = Duration::from_millis(5);

type Call = (TransferId, oneshot::Sender<(Hold, HoldState)>);

pub struct OpenHolds {
    calls: mpsc::Sender<Call>,
    _task: JoinSet<()>,
}

impl OpenHolds {
    pub fn start(light: Light) -> Self {
        let ((calls, queue), mut task) = (mpsc::channel(MAX_ENDS), JoinSet::new());
        task.spawn(gather(light, queue));
        Self { calls, _task: task }
    }

    /// `None` unless a node proves that it is open, as in [`Light::open_holds`].
    pub async fn find(&self, id: TransferId) -> Option<(Hold, HoldState)> {
        let (reply, answer) = oneshot::channel();
        self.calls.send((id, reply)).await.ok()?;
        answer.await.ok()
    }
}

async fn gather(light: Light, mut queue: mpsc::Receiver<Call>) {
    let (mut calls, mut reads) = (Vec::new(), JoinSet::new());
    while let count @ 1.. = queue.recv_many(&mut calls, MAX_HOLDS).await {
        reads.spawn(timeout(READ_TIMEOUT, read(light.clone(), std::mem::take(&mut calls))));
        if reads.len() == MAX_READS {
            reads.join_next().await;
        }
        if count < MAX_HOLDS {
            sleep(PAUSE).await;
        }
    }
}

async fn read(light: Light, calls: Vec<Call>) {
    let mut replies = HashMap::<_, Vec<_>>::new();
    calls.into_iter().for_each(|(id, reply)| replies.entry(id).or_default().push(reply));
    let (ids, replies) = (replies.keys().copied().collect(), Mutex::new(replies));
    let on_open = |hold: Hold, state: HoldState| {
        let waiting = replies.lock().remove(&hold.id).into_iter().flatten();
        waiting.for_each(|reply| drop(reply.send((hold.clone(), state.clone()))));
    };
    light.open_holds(ids, on_open).await;
}
