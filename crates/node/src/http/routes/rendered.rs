//! A page of a statement that has passed its check, as it is sent.

use std::iter;
use std::sync::Arc;

use bytes::Bytes;
use keyturn_api::limits::MAX_STATEMENT_ENTRIES;
use keyturn_api::{Encoded, EntryRecord, StatementRecord};
use keyturn_chain::{Entry, Height, StatementPage, encode};
use keyturn_crypto::Hash;
use keyturn_serve::Connection;

use super::statement::Wanted;
use crate::http::extract::Form;

const PART_ENTRIES: usize = 256;
const PART_BYTES: usize = 64 << 10;

pub type Parts = Box<dyn Iterator<Item = Bytes> + Send>;

pub struct Rendered {
    pub content: Content,
    /// The height of its header, and the account's running hash there.
    pub through: Height,
    pub hash_after: Hash,
}

pub enum Content {
    Whole(Vec<u8>),
    Long(LongRecord),
}

/// A [`StatementRecord`] that one block has made long. Its JSON would take many times the room of the
/// page, so that is written only as it is read.
pub struct LongRecord {
    /// The JSON up to the first entry.
    head: String,
    entries: Vec<Entry>,
    page: Vec<u8>,
}

impl Rendered {
    /// Checks the page as a client will, so that a missing body never passes for a quiet account.
    pub fn of(mut page: StatementPage, wanted: Wanted) -> Option<Self> {
        let Wanted { account, from, to, hash_before, form, .. } = wanted;
        let proved = page.check_after(hash_before, &account, from, to).ok()?;
        let (through, hash_after) = (page.header.height, page.anchor.posting().entries_hash);
        if form == Form::Binary {
            return Some(Self { content: Content::Whole(encode(&page)), through, hash_after });
        }
        let is_long = proved.entries.len() > MAX_STATEMENT_ENTRIES as usize;
        let short = if is_long { &[] } else { proved.entries };
        let (last, opening_balance, closing_balance) =
            (proved.through, proved.opening_balance, proved.closing_balance);
        let entries = short.iter().map(Into::into).collect();
        let long = is_long.then(|| (encode(&page), std::mem::take(&mut page.entries)));
        let record = StatementRecord {
            from,
            through: last,
            next: (last < to).then(|| last.next()),
            opening_balance,
            closing_balance,
            entries,
            page: Encoded(page),
        };
        let json = serde_json::to_string(&record).expect("a record has a form in JSON");
        let content = match long {
            None => Content::Whole(json.into()),
            Some((page, mut entries)) => {
                entries.retain(|entry| (from..=last).contains(&entry.height));
                let (head, _) = json.split_once(']').expect("the entries are its only list");
                Content::Long(LongRecord { head: head.to_owned(), entries, page })
            }
        };
        Some(Self { content, through, hash_after })
    }
}

impl LongRecord {
    /// The page counts against `connection` until the last part is taken.
    pub fn into_parts(self, connection: &Arc<Connection>) -> Parts {
        let Self { head, entries, page } = self;
        let entries = (0..entries.len()).step_by(PART_ENTRIES).map(move |start| {
            let records = entries[start..].iter().take(PART_ENTRIES).map(EntryRecord::from);
            let list = serde_json::to_string(&Vec::from_iter(records));
            let list = list.expect("an entry has a form in JSON");
            [if start == 0 { "" } else { "," }, &list[1..list.len() - 1]].concat()
        });
        let page = connection.hold(page.into());
        let page = (0..page.len())
            .step_by(PART_BYTES)
            .map(move |start| hex::encode(&page[start..page.len().min(start + PART_BYTES)]));
        let text = |text: &str| iter::once(text.to_owned());
        let parts = iter::once(head).chain(entries).chain(text(r#"],"page":""#));
        Box::new(parts.chain(page).chain(text(r#""}"#)).map(Bytes::from))
    }
}
