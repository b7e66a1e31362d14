//! Pages of an account's statement.

use std::io;
use std::sync::{Arc, OnceLock};

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use futures_util::stream;
use keyturn_api::limits::MAX_STATEMENT_ENTRIES;
use keyturn_api::{ApiError, BINARY, ErrorCode, StatementQuery, StatementRecord, paths};
use keyturn_archive::is_loss;
use keyturn_chain::{AccountId, AccountProof, Anchor, Entry, Header, Height, StatementPage};
use keyturn_crypto::Hash;
use keyturn_serve::Connection;
use keyturn_storage::{ChainReader, damaged};
use tokio::sync::{Mutex, MutexGuard};

use super::accounts::prove;
use super::rendered::{Content, Rendered};
use crate::http::App;
use crate::http::extract::{Answer, Form, HeldBlocks, Path, Query, malformed, typed};
use crate::reader::{AccountBlocks, Effort, Reader};

/// A page ends early once its blocks hold this many transfers, which bounds the work of a request.
pub const MAX_TRANSFERS_READ: usize = 200_000;

/// A page never ends inside a block, so one block with more entries than this makes it long.
const FEW_ENTRIES: usize = 16_384;

/// A long page takes several times its length while it is made, so a node makes one at a time from its
/// disk. Those that need the archive take turns apart, since they may hang with it.
#[derive(Default)]
pub struct Turn {
    needs_archive: bool,
    held: OnceLock<MutexGuard<'static, ()>>,
}

impl Turn {
    /// Blocks until so many entries may be worked on, which lasts until this is dropped.
    pub fn wait_for(&self, entries: usize) {
        static LONG_PAGES: [Mutex<()>; 2] = [const { Mutex::const_new(()) }; 2];
        if entries > FEW_ENTRIES {
            self.held.get_or_init(|| LONG_PAGES[usize::from(self.needs_archive)].blocking_lock());
        }
    }
}

#[derive(Clone, Copy)]
pub struct Wanted {
    pub account: AccountId,
    pub from: Height,
    pub to: Height,
    pub limit: usize,
    /// The reader's word for the running hash before `from`.
    pub hash_before: Option<Hash>,
    pub form: Form,
}

/// An account's entries in a range of heights, with the proof that none is left out.
#[utoipa::path(
    get, path = paths::STATEMENT, tag = "accounts",
    params(("id" = String, Path, description = "The account's id."), StatementQuery),
    responses((status = OK, content(
        (StatementRecord = "application/json"), ("application/octet-stream"),
    ))),
)]
pub async fn statement(
    Path(account): Path<AccountId>,
    Query(query): Query<StatementQuery>,
    State(app): State<Arc<App>>,
    Extension(connection): Extension<Arc<Connection>>,
    form: Form,
    blocks: HeldBlocks,
) -> Answer {
    let has_ended = |reader: &Reader| query.to.is_some() && query.to <= reader.tip().ok();
    let reader = blocks.in_a_halt(|it| has_ended(it) || query.stale == Some(true)).await?;
    let (_, page) = first_page(&app, &reader, account, query, form).await?;
    let body = match page.content {
        Content::Whole(bytes) => Body::from(bytes),
        Content::Long(record) => {
            Body::from_stream(stream::iter(record.into_parts(&connection).map(io::Result::Ok)))
        }
    };
    Ok(typed(if form == Form::Binary { BINARY } else { "application/json" }, body))
}

pub async fn first_page(
    app: &App,
    reader: &Reader,
    account: AccountId,
    query: StatementQuery,
    form: Form,
) -> Answer<(Wanted, Rendered)> {
    let (from, limit) = (query.from.unwrap_or_default(), query.limit);
    if query.to.is_some_and(|to| to < from) {
        return Err(malformed("`to` is below `from`"));
    }
    if limit.is_some_and(|limit| !(1..=MAX_STATEMENT_ENTRIES).contains(&limit)) {
        return Err(malformed(format!("`limit` must be from 1 to {MAX_STATEMENT_ENTRIES}")));
    }
    let last = query.to.unwrap_or(from);
    app.await_block(last).await;
    // A range that has ended is history, which any node that holds it can tell.
    if query.to.is_none_or(|to| reader.tip().is_ok_and(|tip| tip < to)) {
        app.require_current(query.stale).await?;
    }
    reader.require_committed("statement", last.max(Height(1)))?;
    let (proof, tip) = prove(reader, &account)?;
    // Since the check above, sync may have put the ledger back to an older snapshot.
    let behind = || ErrorCode::CatchingUp.because("the node is catching up");
    let tip = tip.filter(|tip| tip.height >= last).ok_or_else(behind)?;
    let (to, limit) = (query.to.unwrap_or(tip.height), limit.unwrap_or(MAX_STATEMENT_ENTRIES));
    let (limit, hash_before) = (limit as usize, query.hash_before);
    let wanted = Wanted { account, from, to, limit, hash_before, form };
    Ok((wanted, wanted.read(reader, (proof, tip)).await?))
}

impl Wanted {
    /// `own` is the account at the tip.
    pub async fn read(
        self,
        reader: &Reader,
        own: (AccountProof, Header),
    ) -> Result<Rendered, ApiError> {
        let (tip, copy) = (own.1.height, own.clone());
        let blocks = own.0.account.posting.entries.min(self.to.next().since(self.from));
        // The running hash ties each entry to a header of this node. Only if that fails are whole
        // bodies read and verified, which tells the store or the uploader what is damaged.
        let has_archive = reader.has_archive();
        let on_disk = reader.page(Effort(self.limit.min(blocks as usize)), move |store| {
            let (blocks, read) = (AccountBlocks::on_disk(store, self.account), |blocks| {
                self.page(blocks, copy.clone())
            });
            match read(blocks.in_excerpts()) {
                Ok(Some(page)) => Ok(Some(page)),
                Ok(None)
                    if has_archive
                        && self.from.max(Height(1)) < store.extent().earliest_body(tip) =>
                {
                    Ok(None)
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => Err(error),
                _ => read(blocks),
            }
        });
        let lacking =
            "this node does not hold all the bodies that the statement needs; ask another";
        let on_disk = on_disk.await?.ok_or_else(|| ErrorCode::Pruned.because(lacking));
        let answer = reader.or_from_archive(on_disk, move |past| {
            let read = |blocks| {
                self.page(blocks, own.clone())?
                    .ok_or_else(|| damaged("the statement lacks a block"))
            };
            loop {
                let blocks = AccountBlocks::with_past(past, self.account, tip);
                let page = match read(blocks.in_excerpts()) {
                    Err(error) if is_loss(&error) => read(blocks),
                    page => page,
                };
                if page.is_ok() || !blocks.was_pruned_meanwhile(tip) {
                    return page;
                }
            }
        });
        answer.await
    }

    /// The page that the held bodies give, unless one that it needs is missing.
    fn page(
        self,
        blocks: AccountBlocks<'_>,
        own: (AccountProof, Header),
    ) -> io::Result<Option<Rendered>> {
        let turn = Turn { needs_archive: blocks.reads_archive(), ..Turn::default() };
        let (lead_in, page) = blocks
            .both(|| self.lead_in(blocks, &turn), || self.without_lead_in(blocks, own, &turn));
        let ((hash_before, earlier), mut page) = (lead_in?, page?);
        page.entries.splice(..0, earlier);
        Ok(Rendered::of(StatementPage { hash_before, ..page }, self))
    }

    fn without_lead_in(
        self,
        blocks: AccountBlocks<'_>,
        (proof, tip): (AccountProof, Header),
        turn: &Turn,
    ) -> io::Result<StatementPage> {
        let bodies = blocks.within(self.from..=tip.height, self.to, self.limit)?;
        let (mut entries, mut transfers_read) = (Vec::new(), 0);
        let mut end = (Anchor::State(proof), tip);
        for (count, block) in (1..).zip(bodies) {
            let (height, read) = block?;
            turn.wait_for(blocks.most_entries(&read)?);
            let (own, decoded) = blocks.entries(height, &read)?;
            entries.extend(own);
            transfers_read += decoded;
            let is_full = entries.len() >= self.limit
                || count == self.limit
                || transfers_read >= MAX_TRANSFERS_READ;
            if (is_full || height >= self.to)
                && let Some(anchor) = blocks.anchor(height, &read)?
            {
                let header =
                    blocks.store().header(height)?.ok_or_else(|| damaged("a header is missing"))?;
                end = (anchor, header);
                break;
            }
        }
        let (anchor, header) = end;
        Entry::set_balances(&mut entries, anchor.posting().balance);
        Ok(StatementPage { hash_before: Hash::default(), entries, anchor, header })
    }

    /// The account's last entry before the range, if it has one, and the running hash before that.
    fn lead_in(self, blocks: AccountBlocks<'_>, turn: &Turn) -> io::Result<(Hash, Vec<Entry>)> {
        if let Some(hash) = self.hash_before {
            return Ok((hash, Vec::new()));
        }
        let Some(last) = blocks.last_before(self.from)? else { return Ok(Default::default()) };
        let hash = blocks.last_before(last.height)?.map(|earlier| earlier.posting.entries_hash);
        turn.wait_for(blocks.most_entries(&last.read)?);
        let (mut entries, _) = blocks.entries(last.height, &last.read)?;
        Entry::set_balances(&mut entries, last.posting.balance);
        let folded = entries.drain(..entries.len().saturating_sub(1));
        Ok((folded.fold(hash.unwrap_or_default(), |hash, next| next.hash_after(&hash)), entries))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::channel;
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_long_page_waits_for_another_and_a_short_one_for_none() {
        let (first, (passed, has_passed)) = (Turn::default(), channel());
        first.wait_for(FEW_ENTRIES + 1);
        first.wait_for(FEW_ENTRIES + 1);
        std::thread::spawn(move || {
            for entries in [FEW_ENTRIES, FEW_ENTRIES + 1] {
                Turn::default().wait_for(entries);
                passed.send(entries).unwrap();
            }
        });
        assert_eq!(has_passed.recv(), Ok(FEW_ENTRIES));
        has_passed.recv_timeout(Duration::from_millis(100)).unwrap_err();
        drop(first);
        has_passed.recv().unwrap();
    }

    #[test]
    fn a_long_page_that_waits_for_the_archive_holds_up_none_from_the_disk() {
        let hung = Turn { needs_archive: true, ..Turn::default() };
        hung.wait_for(FEW_ENTRIES + 1);
        let (passed, has_passed) = channel();
        std::thread::spawn(move || {
            Turn::default().wait_for(FEW_ENTRIES + 1);
            passed.send(()).unwrap();
        });
        has_passed.recv_timeout(Duration::from_secs(30)).unwrap();
    }
}
