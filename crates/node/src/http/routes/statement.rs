//! Pages of an account's statement.

use std::io;
use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::response::{IntoResponse, Response};
use keyturn_api::limits::MAX_STATEMENT_ENTRIES;
use keyturn_api::{BINARY, Encoded, ErrorCode, StatementQuery, StatementRecord, paths};
use keyturn_archive::is_loss;
use keyturn_chain::{
    AccountId, AccountProof, Anchor, Entry, Header, Height, StatementPage, encode,
};
use keyturn_crypto::Hash;
use keyturn_storage::{ChainReader, damaged};

use super::accounts::prove;
use crate::http::App;
use crate::http::extract::{Answer, Form, HeldBlocks, Path, Query, malformed, typed};
use crate::reader::{AccountBlocks, BlockRead, Reader};

/// A page ends early once its blocks hold this many transfers, which bounds the work of a request.
pub const MAX_TRANSFERS_READ: usize = 200_000;

#[derive(Clone, Copy)]
struct Wanted {
    account: AccountId,
    from: Height,
    to: Height,
    limit: usize,
    /// The reader's word for the running hash before `from`.
    hash_before: Option<Hash>,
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
    form: Form,
    blocks: HeldBlocks,
) -> Answer {
    let has_ended = |reader: &Reader| query.to.is_some() && query.to <= reader.tip().ok();
    let reader = blocks.in_a_halt(|it| has_ended(it) || query.stale == Some(true)).await?;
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
    let (proof, tip) = prove(&reader, &account)?;
    // Since the check above, sync may have put the ledger back to an older snapshot.
    let behind = || ErrorCode::CatchingUp.because("the node is catching up");
    let tip = tip.filter(|tip| tip.height >= last).ok_or_else(behind)?;
    let (to, limit) = (query.to.unwrap_or(tip.height), limit.unwrap_or(MAX_STATEMENT_ENTRIES));
    let wanted =
        Wanted { account, from, to, limit: limit as usize, hash_before: query.hash_before };
    let (height, own) = (tip.height, (proof.clone(), tip.clone()));
    let on_disk = reader.slowly(move |store| {
        Ok(wanted.answer(wanted.page(AccountBlocks::on_disk(store, account), own)?, form))
    });
    let lacking = "this node does not hold all the bodies that the statement needs; ask another";
    let on_disk = on_disk.await?.ok_or_else(|| ErrorCode::Pruned.because(lacking));
    let answer = reader.or_from_archive(on_disk, move |past| {
        let answer = |blocks| {
            let page = wanted.page(blocks, (proof.clone(), tip.clone()))?;
            wanted.answer(page, form).ok_or_else(|| damaged("the statement lacks a block"))
        };
        // The running hash ties each entry to a header of this node. Only if that fails are whole
        // bodies read and verified, which tells the uploader what is damaged.
        let blocks = AccountBlocks::with_past(past, account, height);
        match answer(blocks.in_excerpts()) {
            Err(error) if is_loss(&error) => answer(blocks),
            answer => answer,
        }
    });
    Ok(answer.await?)
}

impl Wanted {
    /// The page that the held bodies give. It is whole only if none that it needs is missing.
    fn page(
        self,
        blocks: AccountBlocks<'_>,
        own: (AccountProof, Header),
    ) -> io::Result<StatementPage> {
        let (lead_in, page) =
            blocks.both(|| self.lead_in(blocks), || self.without_lead_in(blocks, own));
        let ((hash_before, earlier), page) = (lead_in?, page?);
        Ok(StatementPage { hash_before, entries: [earlier, page.entries].concat(), ..page })
    }

    fn without_lead_in(
        self,
        blocks: AccountBlocks<'_>,
        (proof, tip): (AccountProof, Header),
    ) -> io::Result<StatementPage> {
        let bodies = blocks.within(self.from..=tip.height, self.to, self.limit)?;
        let (mut entries, mut transfers_read) = (Vec::new(), 0);
        let mut end = (proof.account.posting.balance, Anchor::State(proof), tip);
        for (count, block) in (1..).zip(bodies) {
            let (height, read) = block?;
            match &read {
                BlockRead::Whole(body) => {
                    entries.extend(Entry::of_account(&self.account, height, body));
                    transfers_read += body.transfers.len();
                }
                BlockRead::Entries(own) => {
                    entries.extend_from_slice(own);
                    let ends = own.first().zip(own.last());
                    transfers_read +=
                        ends.map_or(0, |(first, last)| last.position - first.position + 1) as usize;
                }
            }
            let is_full = entries.len() >= self.limit
                || count == self.limit
                || transfers_read >= MAX_TRANSFERS_READ;
            if (is_full || height >= self.to)
                && let Some(anchor @ Anchor::Posting { posting, .. }) =
                    Anchor::in_body(&self.account, &blocks.body(height, read)?)
            {
                let header =
                    blocks.store().header(height)?.ok_or_else(|| damaged("a header is missing"))?;
                end = (posting.balance, anchor, header);
                break;
            }
        }
        let (balance, anchor, header) = end;
        Entry::set_balances(&mut entries, balance);
        Ok(StatementPage { hash_before: Hash::default(), entries, anchor, header })
    }

    /// The account's last entry before the range, if it has one, and the running hash before that.
    fn lead_in(self, blocks: AccountBlocks<'_>) -> io::Result<(Hash, Vec<Entry>)> {
        if let Some(hash) = self.hash_before {
            return Ok((hash, Vec::new()));
        }
        let Some((height, body)) = blocks.last_before(self.from)? else {
            return Ok(Default::default());
        };
        let earlier = blocks.last_before(height)?;
        let hash = earlier.and_then(|(_, body)| Some(body.posting(&self.account)?.1.entries_hash));
        let mut entries = Entry::of_account(&self.account, height, &body);
        let folded = entries.drain(..entries.len().saturating_sub(1));
        Ok((folded.fold(hash.unwrap_or_default(), |hash, next| next.hash_after(&hash)), entries))
    }

    /// Checks the page as a client will, so that a missing body never passes for a quiet account.
    fn answer(self, page: StatementPage, form: Form) -> Option<Response> {
        let proved = page.check_after(self.hash_before, &self.account, self.from, self.to).ok()?;
        if form == Form::Binary {
            return Some(typed(BINARY, encode(&page)));
        }
        let record = StatementRecord {
            from: self.from,
            through: proved.through,
            next: (proved.through < self.to).then(|| proved.through.next()),
            opening_balance: proved.opening_balance,
            closing_balance: proved.closing_balance,
            entries: proved.entries.iter().map(Into::into).collect(),
            page: Encoded(page),
        };
        Some(Json(record).into_response())
    }
}
