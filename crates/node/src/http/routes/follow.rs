//! An account's statement, as it grows.
//!
//! A follower has only a place in that statement. While it keeps up, it gets each page from the new
//! block. If it is slow, it reads on from the disk, and so misses nothing and holds no queue.

use std::iter;
use std::sync::Arc;

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use futures_util::{StreamExt, TryStreamExt, stream};
use keyturn_api::limits::{FOLLOW_PAGE_PAUSE, FOLLOW_SILENCE};
use keyturn_api::{
    ApiError, BINARY, FollowQuery, JSON_LINES, StatementQuery, StatementRecord, frames, paths,
};
use keyturn_chain::{AccountId, Anchor, StatementPage, encode};
use keyturn_serve::Connection;
use tokio::time::{Instant, timeout_at};

use super::accounts::prove;
use super::rendered::{Content, Parts, Rendered};
use super::statement::{Turn, Wanted, first_page};
use crate::http::App;
use crate::http::extract::{Answer, Form, Path, Query, streamed};
use crate::http::followed::Interest;
use crate::reader::{Effort, Reader};

/// A page with no more entries is made where it is sent.
const FEW_ENTRIES: usize = 16;

struct Follower {
    app: Arc<App>,
    connection: Arc<Connection>,
    reader: Reader,
    interest: Interest,
    /// The rest of the statement.
    wanted: Wanted,
    /// Whether any entry that it lacks will come as news.
    is_current: bool,
    page_due: Instant,
}

/// An account's statement from a height on, without end.
///
/// Each page starts where the last ended. One comes with each block that gives the account an entry, and
/// otherwise every 8 s. An empty line or frame comes whenever nothing else has for 2 s.
#[utoipa::path(
    get, path = paths::FOLLOW, tag = "accounts",
    params(("id" = String, Path, description = "The account's id."), FollowQuery),
    responses((status = OK, content(
        (StatementRecord = "application/x-ndjson"), ("application/octet-stream"),
    ))),
)]
pub async fn follow(
    Path(account): Path<AccountId>,
    Query(FollowQuery { from, hash_before }): Query<FollowQuery>,
    State(app): State<Arc<App>>,
    Extension(connection): Extension<Arc<Connection>>,
    form: Form,
    reader: Reader,
) -> Answer {
    let interest = app.followed.follow(account);
    // The first page gets a proper error. A later one can only end the stream.
    let query = StatementQuery { from, hash_before, stale: Some(true), ..Default::default() };
    let (wanted, first) = first_page(&app, &reader, account, query, form).await?;
    let page_due = Instant::now();
    let mut follower =
        Follower { app, connection, reader, interest, wanted, is_current: false, page_due };
    let first = follower.send(first);
    // Followers that have come together do not all get their proofs together.
    follower.page_due -= FOLLOW_PAGE_PAUSE.mul_f64(rand::random());
    let later = stream::try_unfold(follower, async |mut follower| {
        follower.next().await.map(|parts| Some((parts, follower)))
    });
    let pages = stream::iter([Ok(first)]).chain(later);
    let parts = pages.map_ok(|parts| stream::iter(parts.map(Ok::<_, ApiError>))).try_flatten();
    Ok(streamed(if form == Form::Binary { BINARY } else { JSON_LINES }, Body::from_stream(parts)))
}

impl Follower {
    async fn next(&mut self) -> Result<Parts, ApiError> {
        let silence_ends = Instant::now() + FOLLOW_SILENCE;
        loop {
            if !self.is_current
                && let Some(page) = Box::pin(self.read_on()).await?
            {
                return Ok(self.send(page));
            }
            let is_page_next = (Instant::now()..silence_ends).contains(&self.page_due);
            let until = if is_page_next { self.page_due } else { silence_ends };
            let page = match timeout_at(until, self.interest.news().changed()).await {
                Ok(_) => self.take_news().await,
                Err(_) => {
                    // Another node may have the blocks that this one does not see.
                    self.app.require_moving()?;
                    let is_due = Instant::now() >= self.page_due;
                    if is_due { Box::pin(self.read_on()).await? } else { None }
                }
            };
            match page {
                Some(page) => return Ok(self.send(page)),
                None if Instant::now() >= silence_ends => return Ok(self.framed(None)),
                None => {}
            }
        }
    }

    /// The page of the newest block, if that follows what it has sent.
    async fn take_news(&mut self) -> Option<Rendered> {
        let (news, wanted) = (self.interest.news().borrow_and_update().clone(), self.wanted);
        let render = move |page: Arc<StatementPage>| {
            let (hash_before, to) = (wanted.hash_before?, page.header.height);
            let turn = Turn::default();
            turn.wait_for(page.entries.len());
            Rendered::of(StatementPage { hash_before, ..(*page).clone() }, Wanted { to, ..wanted })
        };
        let page = match news {
            Some(page) if page.header.height < wanted.from => return None,
            Some(page) if page.entries.len() <= FEW_ENTRIES => render(page),
            Some(page) => {
                let work = self.reader.page(Effort::LEAST, move |_| Ok(render(page)));
                Box::pin(work).await.ok().flatten()
            }
            None => None,
        };
        self.is_current = page.is_some();
        page
    }

    /// The next page up to the ledger's height, unless that has no entries and no page is due.
    async fn read_on(&mut self) -> Result<Option<Rendered>, ApiError> {
        let (proof, tip) = prove(&self.reader, &self.wanted.account)?;
        let hash_before = proof.account.posting.entries_hash;
        let tip = tip.filter(|tip| tip.height >= self.wanted.from);
        self.is_current = tip.is_none() || self.wanted.hash_before == Some(hash_before);
        let Some(header) = tip else { return Ok(None) };
        let wanted = Wanted { to: header.height, ..self.wanted };
        if !self.is_current {
            return wanted.read(&self.reader, (proof, header)).await.map(Some);
        }
        let (entries, anchor) = (Vec::new(), Anchor::State(proof));
        let page = StatementPage { hash_before, entries, anchor, header };
        Ok((Instant::now() >= self.page_due).then(|| Rendered::of(page, wanted)).flatten())
    }

    /// Moves on past `page`, and gives the bytes to send for it.
    fn send(&mut self, page: Rendered) -> Parts {
        (self.wanted.from, self.wanted.hash_before) = (page.through.next(), Some(page.hash_after));
        self.page_due = Instant::now() + FOLLOW_PAGE_PAUSE;
        match page.content {
            Content::Whole(bytes) => self.framed(Some(&bytes)),
            Content::Long(record) => {
                Box::new(record.into_parts(&self.connection).chain(["\n".into()]))
            }
        }
    }

    fn framed(&self, page: Option<&[u8]>) -> Parts {
        let (flag, page) = (encode(&page.is_some()), page.unwrap_or_default());
        let bytes = match self.wanted.form {
            Form::Binary => [&frames::prefix(flag.len() + page.len())[..], &flag, page].concat(),
            Form::Json => [page, b"\n"].concat(),
        };
        Box::new(iter::once(bytes.into()))
    }
}
