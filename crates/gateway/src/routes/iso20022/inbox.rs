//! The messages that other banks have sent.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use keyturn_chain::Height;
use keyturn_client::{Cursor, Error};
use keyturn_serve::extract::Query;
use serde::Deserialize;
use tokio::sync::{AcquireError, SemaphorePermit};
use tokio::time::{Instant, timeout_at};
use utoipa::IntoParams;

use crate::post::{Block, Listed, MessageId, Reader, Stop};
use crate::refusal::{Answer, Refusal};
use crate::routes::polling::{ENOUGH_ENTRIES, ENOUGH_TIME, patience};
use crate::wire::{ErrorBody, InboxAnswer, InboxMessage};
use crate::{App, cursor, paths};

#[derive(Debug, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct After {
    /// From the last answer, or `now` to leave out all messages so far. The default is the account's opening.
    cursor: Option<String>,
    /// If there is no message yet, wait this many seconds for one. More than 30 count as 30.
    wait: Option<f64>,
    /// The ids, between commas, that an earlier answer has called `missing`. Each is listed with a `problem`.
    skip: Option<String>,
}

/// A place among the messages: a block, and the position in it before which all were listed.
#[derive(Clone, Copy)]
struct Place(Cursor, u32);

impl Place {
    fn write(self) -> String {
        match self {
            Self(block, 0) => cursor::write(&block),
            Self(block, position) => format!("{}.{position}", cursor::write(&block)),
        }
    }
}

/// Some of the statement, and whether that ends before the newest block. Its turn lasts until it is listed,
/// or every caller in line would hold a stretch.
type Stretch<'a> = (Vec<Arc<Block>>, Cursor, bool, Result<SemaphorePermit<'a>, AcquireError>);

/// The messages that the account has received after the cursor, in their order.
#[utoipa::path(get, path = paths::INBOX, tag = "payments", params(After), responses(
    (status = OK, body = InboxAnswer),
    (status = SERVICE_UNAVAILABLE, body = ErrorBody, description = "With `missing`, no node gives the next message. Name a node that has it, or skip it."),
))]
pub async fn inbox(
    State(app): State<Arc<App>>,
    Query(after): Query<After>,
) -> Answer<Json<InboxAnswer>> {
    let wait = patience(after.wait)?;
    let skipped = after.skip.iter().flat_map(|it| it.split(',')).map(|it| app.post.read_id(it));
    let skipped = Option::<Vec<_>>::from_iter(skipped);
    let skipped = skipped.ok_or_else(|| Refusal::malformed("skip: expected ids of this inbox"))?;
    let (light, account) = (app.light(), app.teller().account());
    let read = async {
        let start = match after.cursor.as_deref().unwrap_or_default() {
            "" => Place(light.cursor(account, Height::GENESIS), 0),
            "now" => Place(light.cursor_now(account).await?, 0),
            text => {
                let (block, position) = text.split_once('.').unwrap_or((text, "0"));
                let place =
                    cursor::read(block, light.network(), account).zip(position.parse().ok());
                place.map(|(block, position)| Place(block, position)).ok_or(Error::OtherCursor)?
            }
        };
        app.messages_after(start, wait, &skipped).await
    };
    app.read(read).await.map(Json)
}

impl App {
    async fn messages_after(
        &self,
        mut place: Place,
        wait: Duration,
        skipped: &[MessageId],
    ) -> Answer<InboxAnswer> {
        let (end, messaging) = (Instant::now() + wait, &self.gateway.messaging);
        let mut window = (!wait.is_zero()).then(|| self.post.feed.watch());
        // What a listing needs is read only when it fails, so that a caller who keeps up waits for no read.
        let mut reader = match self.reader_of(messaging.members.last()).await {
            Ok(reader) if reader.known.roll.summary.is_some() => reader,
            _ => self.reader_of(messaging.members.now(self.light()).await?).await?,
        };
        loop {
            let pushed =
                window.as_mut().and_then(|it| it.borrow_and_update().as_ref()?.after(place.0));
            let (blocks, after, mut more, turn) = match pushed {
                Some((blocks, after)) => (blocks, after, false, self.lists.acquire().await),
                None => match self.stretch_after(place.0).await {
                    Err(error) if error.is_pruned() => {
                        return self.gap(place.0, error, skipped).await;
                    }
                    stretch => stretch?,
                },
            };
            let Listed { messages, rest } = self.list(blocks, place, skipped, &mut reader).await?;
            drop(turn);
            place = match rest {
                Some((.., Stop::Missing(id, error))) if messages.is_empty() => {
                    return Err(missing(id, error));
                }
                Some((block, position, _)) => {
                    more = true;
                    Place(block, position)
                }
                None if after.next == place.0.next => place,
                None => Place(after, 0),
            };
            match &mut window {
                Some(waited) if messages.is_empty() && !more => {
                    // One node's silence does not show that nothing has come, so the last look asks all.
                    if timeout_at(end, waited.changed()).await.is_err() {
                        window = None;
                    }
                }
                _ => return Ok(InboxAnswer { messages, cursor: place.write(), more }),
            }
        }
    }

    /// A problem counts only by a register and keys that are as new as the blocks.
    async fn list(
        &self,
        blocks: Vec<Arc<Block>>,
        Place(start, position): Place,
        skipped: &[MessageId],
        reader: &mut Reader,
    ) -> Answer<Listed> {
        let (read, from) = (Instant::now(), (start.next, position));
        let is_before_version_7 = reader.known.roll.summary.is_none() && !blocks.is_empty();
        if !is_before_version_7 {
            let listed = self.post.list(blocks.clone(), from, skipped, reader).await;
            if listed.messages.iter().all(|it| it.problem.is_none()) {
                return Ok(listed);
            }
        }
        *reader = self.reader_since(read).await?;
        Ok(self.post.list(blocks, from, skipped, reader).await)
    }

    async fn stretch_after(&self, mut cursor: Cursor) -> Result<Stretch<'_>, Error> {
        let tip = Box::pin(self.light().tip()).await?.height;
        let turn = self.lists.acquire().await;
        let (mut blocks, mut entries, start) = (Vec::new(), 0, Instant::now());
        while entries < ENOUGH_ENTRIES && start.elapsed() < ENOUGH_TIME {
            let Some((page, after)) = self.post.page(cursor, tip).await? else { break };
            entries += page.iter().map(|it| it.entries.len()).sum::<usize>();
            blocks.extend(page);
            cursor = after;
        }
        Ok((blocks, cursor, cursor.next <= tip, turn))
    }

    /// No node has the statement at `cursor`. Any id among the blocks that they lack skips them all.
    async fn gap(
        &self,
        cursor: Cursor,
        error: Error,
        skipped: &[MessageId],
    ) -> Answer<InboxAnswer> {
        let (id, from) = (self.post.gap_at(cursor.next), cursor.next);
        if skipped.iter().any(|it| it.height() >= from) {
            let kept = Box::pin(self.light().first_kept_cursor(cursor)).await?;
            if skipped.iter().any(|it| (from..kept.next).contains(&it.height())) {
                let last = kept.next.back(1);
                let problem =
                    Some(format!("the heights {from} through {last} were skipped, since {error}"));
                let gap = InboxMessage {
                    id: id.to_string(),
                    kind: "gap".into(),
                    problem,
                    ..Default::default()
                };
                return Ok(InboxAnswer {
                    messages: vec![gap],
                    cursor: cursor::write(&kept),
                    more: true,
                });
            }
        }
        Err(missing(id, error))
    }
}

fn missing(id: MessageId, error: Error) -> Refusal {
    let cause =
        format!("no node gives {id}. Name one that has it, or pass it with skip={id}: {error}");
    Refusal::new(503, &error.code(), cause).with(|body| body.missing = Some(id.to_string()))
}
