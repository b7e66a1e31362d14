//! An account's payments as a node pushes them.

use std::time::Duration;

use keyturn_api::FollowQuery;
use keyturn_api::limits::FOLLOW_SILENCE;
use keyturn_chain::{Height, Role, StatementPage};
use tokio::time::{Instant, MissedTickBehavior, interval_at, sleep, timeout, timeout_at};

use super::Light;
use super::incoming::{Cursor, Incoming};
use crate::{Frames, Node, Result};

/// How long one node's word that nothing is new is believed.
const MAX_UNPROVED: Duration = Duration::from_secs(10);
/// A node that is silent for this much longer than it may be counts as gone.
const SILENCE_MARGIN: Duration = Duration::from_secs(1);

/// Every payment that an account receives after some cursor, verified and in order, through any number
/// of node failures.
///
/// One node pushes them. If that fails, or proves no recent block for 10 s, all nodes are asked.
#[derive(Debug)]
pub struct Following {
    light: Light,
    cursor: Cursor,
    roles: &'static [Role],
    source: Source,
}

#[derive(Debug)]
enum Source {
    /// It has to learn the newest height.
    Unknown,
    /// It reads pages up to this height.
    Behind(Height),
    /// The node must prove a recent block by this time.
    Pushed(Box<Pages>, Instant),
}

/// One node's stream, unverified.
#[derive(Debug)]
struct Pages {
    node: Node,
    frames: Frames<Option<StatementPage>>,
}

impl Pages {
    /// `None` once the stream has ended, broken or fallen silent.
    async fn next(&mut self) -> Option<StatementPage> {
        loop {
            let received = self.frames.received();
            match timeout(FOLLOW_SILENCE + SILENCE_MARGIN, self.frames.next()).await {
                Ok(Ok(Some(Some(page)))) => return Some(page),
                Ok(Ok(Some(None))) => {}
                Err(_) if self.frames.received() > received => {}
                _ => return None,
            }
        }
    }
}

impl Light {
    /// The payments after `cursor`.
    pub fn follow(&self, cursor: Cursor) -> Following {
        self.follow_entries(cursor, &[Role::Receiver])
    }

    /// As [`Self::follow`], for the entries with any of these `roles`.
    pub fn follow_entries(&self, cursor: Cursor, roles: &'static [Role]) -> Following {
        Following { light: self.clone(), cursor, roles, source: Source::Unknown }
    }

    /// Returns once there may be entries after `cursor`, and at the latest after some seconds. It
    /// verifies nothing. [`Self::follow`] takes fewer requests for each payment.
    pub async fn await_entries(&self, cursor: Cursor) {
        let quiet = async {
            let Ok(mut pages) = self.pages_after(cursor).await else {
                return self.poll_for_entries(cursor).await;
            };
            while let Some(page) = pages.next().await {
                if page.entries.last().is_some_and(|entry| entry.height >= cursor.next) {
                    return;
                }
            }
            sleep(self.block_time()).await;
        };
        let _ = timeout(MAX_UNPROVED, quiet).await;
    }

    /// Returns once any node says that there are entries after `cursor`. It asks one each `period`, in turn,
    /// and verifies nothing. A stream's node can hide entries for ten seconds, and this tells of that sooner.
    pub async fn await_word_of_entries(&self, cursor: Cursor, period: Duration) {
        let nodes = &self.pool().nodes;
        let mut ticks = interval_at(Instant::now() + period, period);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        for node in nodes.iter().cycle().skip(rand::random_range(0..nodes.len())) {
            ticks.tick().await;
            if let Ok(Ok(record)) = timeout(period, node.account(cursor.account)).await
                && record.height >= cursor.next
                && Some(record.proof.0.account.posting.entries_hash) != cursor.entries_hash
            {
                return;
            }
        }
    }

    async fn pages_after(&self, cursor: Cursor) -> Result<Pages> {
        let query = FollowQuery { from: Some(cursor.next), hash_before: cursor.entries_hash };
        let open = async |node: Node| {
            Ok(Pages { frames: node.follow(cursor.account, &query).await?, node })
        };
        self.pool().ask_expecting(self.block_time(), open).await
    }

    /// For when no node gives a stream, as in a halt, or on nodes of release 0.3.
    async fn poll_for_entries(&self, cursor: Cursor) {
        loop {
            sleep(self.block_time()).await;
            let said = self.pool().ask(async |node| node.account(cursor.account).await).await;
            let hash = said.ok().map(|record| record.proof.0.account.posting.entries_hash);
            if hash != cursor.entries_hash {
                return;
            }
        }
    }
}

impl Following {
    /// For a cursor that is near the newest block: it opens a stream without first asking all nodes.
    pub fn caught_up(self) -> Self {
        Self { source: Source::Behind(self.cursor.next.back(1)), ..self }
    }

    /// Waits for the next page, which may have no payments. After an error, which means that no node
    /// could give one, it may be called again. Cancelling it loses nothing.
    pub async fn next(&mut self) -> Result<Incoming> {
        loop {
            if let Some(incoming) = self.step().await? {
                self.cursor = incoming.cursor;
                return Ok(incoming);
            }
        }
    }

    async fn step(&mut self) -> Result<Option<Incoming>> {
        let (light, cursor, roles) = (&self.light, self.cursor, self.roles);
        self.source = match &mut self.source {
            Source::Unknown => Source::Behind(light.tip().await?.height),
            Source::Behind(tip) => {
                if let Some(incoming) = light.entries_after(cursor, *tip, roles).await? {
                    return Ok(Some(incoming));
                }
                let due = Instant::now() + MAX_UNPROVED;
                match timeout_at(due, light.pages_after(cursor)).await {
                    Ok(Ok(pages)) => Source::Pushed(pages.into(), due),
                    _ => {
                        let _ = timeout_at(due, light.poll_for_entries(cursor)).await;
                        Source::Unknown
                    }
                }
            }
            Source::Pushed(pages, due) => {
                let read = async {
                    let page = pages.next().await?;
                    let incoming =
                        light.incoming_on(&pages.node, cursor, &page, roles).await.ok()?;
                    Some((incoming, page.header))
                };
                if let Ok(Some((incoming, header))) = timeout_at(*due, read).await {
                    if light.is_recent(&header) {
                        *due = Instant::now() + MAX_UNPROVED;
                    }
                    return Ok(Some(incoming));
                }
                // A node that ends each stream at once must not make it spin.
                self.source = Source::Unknown;
                sleep(light.block_time() / 2).await;
                Source::Unknown
            }
        };
        Ok(None)
    }
}
