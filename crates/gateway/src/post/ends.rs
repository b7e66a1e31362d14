//! How a lasting hold has ended: from the feed if that has it, and else from the chain's log.

use std::time::Duration;

use keyturn_api::limits::MAX_REFERENCES;
use keyturn_chain::{Fact, Height, LogEntry, Pledge};
use keyturn_client::Light;
use keyturn_iso20022::HoldEnd;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::Post;
use crate::refusal::Answer;
use crate::{MAX_ENDS, in_time};

/// The least time after a look-up that is not full.
const PAUSE: Duration = Duration::from_millis(25);
const LOOK_UPS_AT_ONCE: usize = 8;
/// How often the log is asked for an end that the feed may have missed, and for one that it would have.
const UNFOLLOWED_PERIOD: Duration = Duration::from_secs(1);
const FOLLOWED_PERIOD: Duration = Duration::from_secs(10);

type Call = (Pledge, oneshot::Sender<Answer<Option<HoldEnd>>>);

/// Gathers the look-ups of many requests.
pub(super) struct LoggedEnds(mpsc::Sender<Call>);

impl LoggedEnds {
    pub fn start(light: Light, tasks: &mut JoinSet<()>) -> Self {
        let (calls, mut queue) = mpsc::channel::<Call>(MAX_ENDS);
        tasks.spawn(async move {
            let (mut calls, mut reads) = (Vec::new(), JoinSet::new());
            while let count @ 1.. = queue.recv_many(&mut calls, MAX_REFERENCES).await {
                calls.retain(|(_, reply)| !reply.is_closed());
                reads.spawn(look_up(light.clone(), std::mem::take(&mut calls)));
                if reads.len() == LOOK_UPS_AT_ONCE {
                    reads.join_next().await;
                }
                if count < MAX_REFERENCES {
                    sleep(PAUSE).await;
                }
            }
        });
        Self(calls)
    }
}

async fn look_up(light: Light, calls: Vec<Call>) {
    let (facts, replies): (Vec<_>, Vec<_>) =
        calls.into_iter().map(|(pledge, reply)| (Fact::End(pledge), reply)).unzip();
    if facts.is_empty() {
        return;
    }
    let found = in_time(async { Ok(light.facts(&facts).await?) }).await;
    let end = |entry: &LogEntry| HoldEnd { outcome: entry.outcome, code: entry.reason_code() };
    for (at, reply) in replies.into_iter().enumerate() {
        let own = found.as_ref().map(|all| all[at].as_ref().map(|it| end(&it.inclusion.entry)));
        drop(reply.send(own.map_err(Clone::clone)));
    }
}

impl Post {
    /// `None` if no node shows an end by now.
    pub async fn end_so_far(&self, pledge: &Pledge) -> Answer<Option<HoldEnd>> {
        if let Some(end) = self.feed.peek(|it| it.end_of(pledge)) {
            return Ok(Some(end));
        }
        let (reply, answer) = oneshot::channel();
        self.logged.0.send((pledge.clone(), reply)).await.expect("its task lives as long");
        answer.await.expect("every call that waits is answered")
    }

    /// Waits for the end of a hold that was open at the height `open`, or was made there.
    pub async fn end(&self, pledge: &Pledge, open: Height) -> HoldEnd {
        let mut window = self.feed.watch();
        self.feed.expect(open);
        let is_followed =
            self.feed.peek(|it| it.reaches_back_to(open.next()).then_some(())).is_some();
        let pushed = async {
            loop {
                if let Some(end) =
                    window.borrow_and_update().as_ref().and_then(|it| it.end_of(pledge))
                {
                    return end;
                }
                window.changed().await.expect("the feed lives as long");
            }
        };
        let logged = async {
            sleep(if is_followed { FOLLOWED_PERIOD } else { Duration::ZERO }).await;
            loop {
                if let Ok(Some(end)) = self.end_so_far(pledge).await {
                    return end;
                }
                sleep(UNFOLLOWED_PERIOD).await;
            }
        };
        tokio::select! {
            biased;
            end = pushed => end,
            end = logged => end,
        }
    }
}
