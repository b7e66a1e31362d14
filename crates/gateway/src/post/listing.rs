//! Turns the account's entries into the inbox's messages.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use jiff::tz::TimeZone;
use keyturn_api::OutcomeKind;
use keyturn_chain::{Entry, Height, Outcome, Role};
use keyturn_client::{Cursor, Error};
use keyturn_iso20022::{Ids, Kind, Reported, Returned, Statement, Status, write_report};
use rayon::prelude::*;

use super::feed::end_in;
use super::patience::Patience;
use super::{Block, Letters, MessageId, Once, Post, Reader, USUAL_TRANSFER, commitment, proved};
use crate::wire::InboxMessage;

/// An answer takes no further message once it has this many, or this many bytes of XML.
const ENOUGH_MESSAGES: usize = 10_000;
const ENOUGH_BYTES: usize = 8 << 20;
/// Nor does it after this long. Each block's returns take a look-up, so a long list could outlast its request.
const LONG_ENOUGH: Duration = Duration::from_secs(10);
/// Letters are opened on all cores, this many at a time. One thread lists under 2,000 a second.
const LETTERS_AT_ONCE: usize = 128;
/// So few are not worth handing to other threads.
const FEW_LETTERS: usize = 4;
const BLOCKS_AT_ONCE: usize = 8;
/// What stands for a payment with no message.
const STATEMENT: &str = "camt.053";

/// The messages after some place.
pub struct Listed {
    pub messages: Vec<InboxMessage>,
    /// If it has not listed all: the block of the next entry, that entry's position, and why it stopped.
    pub rest: Option<(Cursor, u32, Stop)>,
}

pub enum Stop {
    Full,
    /// No node gives what this item needs.
    Missing(MessageId, Error),
}

impl Post {
    /// What `blocks` hold after the position `from` of the block at `start`. An item that cannot be fetched
    /// stops it, unless `skipped` names that.
    pub async fn list(
        &self,
        blocks: Vec<Arc<Block>>,
        (start, from): (Height, u32),
        skipped: &[MessageId],
        reader: &Reader,
    ) -> Listed {
        let fetch = async |block: Arc<Block>| {
            self.remember(&block);
            let has_letters = block.entries.iter().any(|it| commitment(it).is_some());
            let letters = match has_letters {
                true => Some(self.letters(block.before.next, &block.entries).await),
                false => None,
            };
            (block, letters)
        };
        let page = &blocks;
        let mut blocks =
            stream::iter(Vec::from_iter(page.iter().cloned().map(fetch))).buffered(BLOCKS_AT_ONCE);
        let (mut messages, mut bytes, began) = (Vec::new(), 0, Instant::now());
        while let Some((block, letters)) = blocks.next().await {
            let is_listed =
                |it: &&Entry| it.role != Role::Debtor && (it.height, it.position) >= (start, from);
            let entries = Vec::from_iter(block.entries.iter().filter(is_listed));
            let mut opened = Vec::new().into_iter();
            for (place, &entry) in entries.iter().enumerate() {
                let stop = |why| Some((block.before, entry.position, why));
                let is_late =
                    opened.len() == 0 && !messages.is_empty() && began.elapsed() > LONG_ENOUGH;
                if messages.len() >= ENOUGH_MESSAGES || bytes >= ENOUGH_BYTES || is_late {
                    return Listed { messages, rest: stop(Stop::Full) };
                }
                let id = self.id_of(entry);
                let bare = InboxMessage::of(id, entry, block.time_ms);
                let message = match letters.clone().filter(|_| commitment(entry).is_some()) {
                    Some(Err(error)) => Err(error),
                    Some(Ok(letters)) => {
                        if opened.len() == 0 {
                            let (next, patience) =
                                (&entries[place..], Patience::new(self, page, began));
                            let next =
                                self.open_next(&letters, next, block.time_ms, reader, &patience);
                            opened = next.await.into_iter();
                        }
                        opened.next().transpose()
                    }
                    None => self.without_letter(entry, block.time_ms, bare.clone(), reader).await,
                };
                match message {
                    Ok(None) => {}
                    Ok(Some(message)) => {
                        bytes += message.xml.as_ref().map_or(0, String::len);
                        messages.push(message);
                    }
                    Err(error) if skipped.contains(&id) => {
                        let problem = Some(format!("it was skipped, since {error}"));
                        messages.push(InboxMessage { problem, ..bare });
                    }
                    Err(error) => return Listed { messages, rest: stop(Stop::Missing(id, error)) },
                }
                tokio::task::consume_budget().await;
            }
        }
        Listed { messages, rest: None }
    }

    /// The first few of the `entries` that have letters.
    async fn open_next(
        &self,
        letters: &Once<Letters>,
        entries: &[&Entry],
        time_ms: u64,
        reader: &Reader,
        patience: &Patience<'_>,
    ) -> Vec<Result<InboxMessage, Error>> {
        let next =
            entries.iter().copied().filter(|it| commitment(it).is_some()).take(LETTERS_AT_ONCE);
        let open = |entry: &Entry| {
            let id = self.id_of(entry);
            let bare = InboxMessage::of(id, entry, time_ms);
            match self.read(letters, entry, reader) {
                Ok((it, _)) => {
                    let (kind, returned) = (it.kind().name().to_owned(), it.returned);
                    let (sent_as, problem) =
                        (it.sent_as().to_owned(), it.doubt.as_ref().map(ToString::to_string));
                    let xml = Some(it.write(id.0));
                    (InboxMessage { kind, sent_as: Some(sent_as), problem, xml, ..bare }, returned)
                }
                Err(problem) => (InboxMessage { problem: Some(problem), ..bare }, None),
            }
        };
        let next = Vec::from_iter(next);
        let opened: Vec<_> = match next.len() <= FEW_LETTERS {
            true => next.iter().copied().map(open).collect(),
            false => tokio::task::block_in_place(|| next.par_iter().copied().map(open).collect()),
        };
        let check =
            async |(entry, (mut message, returned)): (&Entry, (InboxMessage, Option<Returned>))| {
                if let Some(returned) = returned.filter(|_| message.problem.is_none()) {
                    message.problem =
                        self.doubt(entry, returned, patience).await?.map(str::to_owned);
                }
                Ok(message)
            };
        join_all(Vec::from_iter(next.into_iter().zip(opened).map(check))).await
    }

    /// The end of a credit transfer, or a payment with no message. Other holds are not listed.
    async fn without_letter(
        &self,
        entry: &Entry,
        time_ms: u64,
        bare: InboxMessage,
        reader: &Reader,
    ) -> Result<Option<InboxMessage>, Error> {
        let (id, since) = (self.id_of(entry), reader.known.roll.summary.map(|it| it.since));
        if let Some(since) = since
            && let Some(hold) = self.transfer_ended_by(entry, since).await?
        {
            let (gist, original) =
                (self.gist(&hold, reader).await?.ok(), self.id_of(&hold).to_string());
            let reported = Reported {
                message: (&original, gist.as_ref().map_or(USUAL_TRANSFER, |it| &it.definition)),
                ids: gist
                    .as_ref()
                    .map_or_else(|| Ids::of_reference(hold.reference), |it| it.ids.clone()),
                reference: Some(hold.reference),
                status: &Status::Ended(end_in(entry), Some(proved(&hold))),
            };
            let (kind, xml) = (Kind::Report.name(), write_report(&[reported], id.0, time_ms));
            let (kind, xml, ends) = (kind.to_owned(), Some(xml), Some(original));
            return Ok(Some(InboxMessage { kind, xml, ends, ..bare }));
        }
        let statement = Statement {
            account: self.account,
            currency: &reader.currency,
            directory: &reader.known.roll.directory,
            heights: entry.height..=entry.height,
            period_ms: time_ms..=time_ms,
            zone: &TimeZone::UTC,
            is_final: false,
            page: None,
            opening_balance: entry.balance_before(),
            entries: std::slice::from_ref(entry),
            times_ms: &[(entry.height, time_ms)].into(),
        };
        Ok((entry.role == Role::Receiver).then(|| {
            let written = statement.write_as(&id.to_string(), id.0, time_ms);
            let problem = written.as_ref().err().map(ToString::to_string);
            InboxMessage { kind: STATEMENT.to_owned(), xml: written.ok(), problem, ..bare }
        }))
    }

    /// The name of the pruned blocks from `height` on.
    pub fn gap_at(&self, height: Height) -> MessageId {
        self.id_at(height, MessageId::GAP)
    }
}

impl InboxMessage {
    /// What the statement alone proves. The kind is the one that such an order should have.
    fn of(id: MessageId, entry: &Entry, time_ms: u64) -> Self {
        let kind = match (entry.role, entry.outcome, commitment(entry)) {
            (_, Outcome::Held, _) => Kind::Transfer,
            (Role::Told, ..) => Kind::Recall,
            (.., Some(_)) => Kind::Return,
            _ => Kind::Report,
        };
        Self {
            id: id.to_string(),
            from: Some(entry.counterparty),
            kind: kind.name().to_owned(),
            reference: Some(entry.reference),
            amount: Some(entry.amount),
            outcome: Some(OutcomeKind::split(entry.outcome).0),
            time: Some(time_ms),
            ..Self::default()
        }
    }
}
