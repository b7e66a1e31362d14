//! The paid bank's pacs.002, which accepts or declines credit transfers.

use std::sync::Arc;

use futures_util::future::try_join_all;
use keyturn_chain::{Entry, Outcome, Verdict};
use keyturn_client::{Paid, Payment};
use keyturn_iso20022::{Answer as Verdicts, HoldEnd, Ids, Original, Reported, Status};
use tokio::time::{Instant, timeout_at};

use super::{Objection, USUAL_TRANSFER, require_no};
use crate::post::{Gist, MessageId, Reader, commitment, pledge, proved};
use crate::refusal::{Answer, Refusal};
use crate::{App, in_time};

/// An item of the inbox that a caller's message is about.
pub(super) struct Named {
    pub entry: Entry,
    /// That of the message which the item has or ends, or its problem. `None` if there is no message.
    pub gist: Option<Result<Arc<Gist>, String>>,
}

impl App {
    /// The item `id`. It fails unless all that `original` quotes is that item's.
    pub(super) async fn named(
        &self,
        id: MessageId,
        original: &Original,
        reader: &Reader,
    ) -> Answer<Named> {
        let unknown =
            || Refusal::new(404, "not_found", format_args!("the inbox has no message {id}"));
        let entry = self.post.find(id).await?.ok_or_else(unknown)?;
        let message = match (commitment(&entry), reader.known.roll.summary) {
            (None, Some(summary)) => self.post.transfer_ended_by(&entry, summary.since).await?,
            (own, _) => own.map(|_| entry.clone()),
        };
        let gist = match message {
            Some(message) => Some(self.gist(&message, reader).await?),
            None => None,
        };
        let ids = gist.iter().flatten().next().map(|it| &it.ids);
        let payment = pledge(self.teller().account(), &entry);
        let fits = original.require_to_be(&payment, ids, &reader.currency);
        fits.map_err(|cause| Refusal::malformed(format_args!("{id}: {cause}")))?;
        Ok(Named { entry, gist })
    }

    /// A problem counts only by the present register and keys.
    async fn gist(&self, entry: &Entry, reader: &Reader) -> Answer<Result<Arc<Gist>, String>> {
        match self.post.gist(entry, reader).await? {
            Ok(gist) => Ok(Ok(gist)),
            Err(_) => Ok(self.post.gist(entry, &self.reader_since(Instant::now()).await?).await?),
        }
    }

    /// Sends nothing unless all answers fit their messages.
    pub(super) async fn end_transfers(
        &self,
        answers: &[Verdicts],
        objection: Option<&Objection>,
        reader: &Reader,
        came: Instant,
    ) -> Answer<String> {
        let _window = self.post.feed.watch();
        let named = try_join_all(answers.iter().map(|it| self.answered(it, reader)));
        let (named, verdicts): (Vec<_>, Vec<_>) = in_time(named).await?.into_iter().unzip();
        if objection.is_some() && self.is_any_open(&named).await? {
            require_no(objection)?;
        }
        let ends =
            named.iter().zip(verdicts).map(|(it, verdict)| self.end_transfer(&it.entry, verdict));
        let ends = timeout_at(self.patience_from(came), try_join_all(ends)).await;
        let statuses = ends.map_err(|_| Refusal::undecided())??;
        let ids = Vec::from_iter(named.iter().map(|it| self.post.id_of(&it.entry).to_string()));
        let reported = named.iter().zip(&ids).zip(&statuses).map(|((named, id), status)| {
            let (gist, reference) = (named.gist.iter().flatten().next(), named.entry.reference);
            Reported {
                message: (id, gist.map_or(USUAL_TRANSFER, |it| &it.definition)),
                ids: gist.map_or_else(|| Ids::of_reference(reference), |it| it.ids.clone()),
                reference: Some(reference),
                status,
            }
        });
        Ok(super::report(reported))
    }

    async fn is_any_open(&self, holds: &[Named]) -> Answer<bool> {
        let pledges =
            Vec::from_iter(holds.iter().map(|it| pledge(self.teller().account(), &it.entry)));
        Ok(try_join_all(pledges.iter().map(|it| self.post.end_so_far(it))).await?.contains(&None))
    }

    /// The credit transfer that `answer` is about, and how to end it.
    async fn answered(&self, answer: &Verdicts, reader: &Reader) -> Answer<(Named, Verdict)> {
        let text = answer.original.message.as_deref().expect("an answer has one");
        let id = self.post.read_id(text).ok_or_else(|| {
            Refusal::malformed(format_args!("OrgnlMsgId is {text}, which is no id of this inbox"))
        })?;
        let named = self.named(id, &answer.original, reader).await?;
        let (Some(gist), Outcome::Held) = (&named.gist, named.entry.outcome) else {
            return Err(Refusal::malformed(format_args!("{id} is no pacs.008")));
        };
        let refuse =
            |problem| Err(Refusal::malformed(format_args!("{id} cannot be accepted: {problem}")));
        let is_anothers = |reader: &Reader| {
            let (directory, from) = (&reader.known.roll.directory, &named.entry.counterparty);
            gist.as_ref().is_ok_and(|it| {
                directory.is_anothers(from, &it.senders) || directory.has_left(from, &it.senders)
            })
        };
        // Its sender's agent may only just have moved to that account.
        let newer = match is_anothers(reader) {
            true => Some(self.reader_since(Instant::now()).await?),
            false => None,
        };
        let reader = newer.as_ref().unwrap_or(reader);
        if answer.verdict == Verdict::Accept {
            if let Err(problem) = gist {
                return refuse(&**problem);
            }
            // So a moved bank's former account and its new one are never both paid.
            if is_anothers(reader) && self.is_any_open(std::slice::from_ref(&named)).await? {
                return refuse("the register gives its sending agent to another account");
            }
        }
        Ok((named, answer.verdict))
    }

    /// The hold's final status, which an earlier answer or its expiry may have given it.
    async fn end_transfer(&self, hold: &Entry, verdict: Verdict) -> Answer<Status> {
        let pledge = pledge(self.teller().account(), hold);
        let ended = |end| Status::Ended(end, Some(proved(hold)));
        if let Some(end) = self.post.feed.peek(|it| it.end_of(&pledge)) {
            return Ok(ended(end));
        }
        let code = if let Verdict::Decline(code) = verdict { code } else { Default::default() };
        match self.pay(&Payment::end(pledge.clone(), verdict)).await? {
            Paid::Now(record) | Paid::Before(record) if !record.outcome.is_rejected() => {
                self.post.feed.expect(record.height);
                Ok(ended(HoldEnd { outcome: record.outcome, code }))
            }
            // The hold may have ended before, and may still be open.
            Paid::Now(_) | Paid::Before(_) | Paid::Conflict(_) => {
                Ok(ended(self.post.end(&pledge, hold.height).await))
            }
            Paid::Refused(error) => match self.post.end_so_far(&pledge).await {
                Ok(Some(end)) => Ok(ended(end)),
                _ => Err(Refusal::from(error).after_sending()),
            },
        }
    }
}
