//! Credit transfers in ISO 20022.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::State;
use futures_util::future::join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use jiff::ZonedDateTime;
use keyturn_api::limits::COMMIT_TIMEOUT;
use keyturn_chain::{Action, LogProof, Reference};
use keyturn_client::{Error, Paid, Record, ReferenceText};
use keyturn_iso20022::{
    Claim, Currency, Ending, Instruction, MAX_BYTES, Message, Proved, Scheme, Status,
};
use keyturn_payments::period::now_ms;
use keyturn_serve::extract::{Payload, typed};
use tokio::time::timeout;

use super::pay::conflict;
use crate::refusal::{Answer, Refusal};
use crate::wire::ErrorBody;
use crate::{App, paths};

pub const XML: &str = "application/xml";
const RECEIPTS_AT_ONCE: usize = 32;
/// A message's cancellations leave in waves. The first has this many, and each that takes under
/// `QUICK_WAVE` beside its blocks is followed by a larger one.
const FIRST_WAVE: usize = 16;
const QUICK_WAVE: Duration = Duration::from_secs(2);
/// Lets a payment's own time limit come first, which counts it as in doubt.
const GRACE: Duration = Duration::from_secs(1);

/// A transaction, and the place for its outcome.
type Open<'a> = (&'a mut Instruction, &'a mut Option<Record>);

/// Pays each transaction of a pacs.008 once, and answers with a pacs.002 once all have their outcome.
#[utoipa::path(post, path = paths::ISO_20022, tag = "payments", request_body(content = String, content_type = XML), responses(
    (status = OK, body = String, content_type = XML, description = "A pacs.002.001.10, with ACSC or RJCT for each transaction."),
    (status = BAD_REQUEST, body = ErrorBody, description = "It is no pacs.008, has an element that is refused, or a transaction lacks what names it. This request has sent nothing."),
    (status = CONFLICT, body = ErrorBody, description = "The payment `first` has the reference of a transaction, and may be that one. The others may be paid."),
))]
pub async fn transfer(State(app): State<Arc<App>>, body: Payload<MAX_BYTES>) -> Answer {
    app.gateway.messaging.require_directory()?;
    let (message, _room) = app.parse(body).await?;
    if !app.light().has_log_now().await? {
        return Err(Refusal::new(501, "not_configured", "ISO 20022 needs protocol version 5"));
    }
    let (reader, currency) = (app.clone(), app.gateway.messaging.currency(app.light()).await?);
    let (mut plan, message) =
        off_thread(move || Ok((reader.plan(&message, &currency)?, message))).await?;
    let known = app.known_outcomes(&message, &mut plan).await?;
    let records = timeout(COMMIT_TIMEOUT + GRACE, app.outcomes(&mut plan, known)).await;
    let records = records.map_err(|_| Refusal::undecided())??;
    let statuses = stream::iter(plan.into_iter().zip(records))
        .map(|(instruction, record)| app.final_status(instruction, record))
        .buffered(RECEIPTS_AT_ONCE);
    let statuses: Vec<_> = statuses.try_collect().await?;
    off_thread(move || Ok(typed(XML, message.report(&statuses, rand::random(), now_ms())))).await
}

/// Reading or writing a long document would hold up the payments on this thread.
pub async fn off_thread<T: Send + 'static>(
    work: impl FnOnce() -> Answer<T> + Send + 'static,
) -> Answer<T> {
    tokio::task::spawn_blocking(work).await.map_err(|error| Refusal::new(500, "internal", error))?
}

/// Those that it may still send an order under.
fn references(instruction: &Instruction) -> impl Iterator<Item = Reference> + use<> {
    instruction.claim.as_ref().map(|it| it.reference).into_iter().chain([instruction.reference])
}

fn proved(Record { id, height, outcome }: Record) -> Proved {
    Proved { id, height, outcome }
}

impl App {
    /// The message, and what it counts for toward the limits for as long as its transactions wait.
    async fn parse(&self, body: Payload<MAX_BYTES>) -> Answer<(Message, impl Send + use<>)> {
        let (turn, room) = (self.parsed.clone().acquire_owned().await, self.transactions.clone());
        off_thread(move || {
            let _turn = turn;
            let message = Message::parse(&body.bytes).map_err(Refusal::malformed)?;
            let places = room.try_acquire_many_owned(message.count() as u32);
            Ok((message, (places.map_err(|_| Refusal::busy("transactions"))?, body)))
        })
        .await
    }

    fn plan(&self, message: &Message, currency: &Currency) -> Answer<Vec<Instruction>> {
        let directory = &self.gateway.messaging.directory;
        let scheme = Scheme {
            currency,
            directory,
            now: ZonedDateTime::now(),
            version: self.light().version(),
        };
        let plan = scheme.plan(message).map_err(Refusal::malformed)?;
        // The teller would refuse such a transaction only after it has taken the others.
        for (instruction, number) in plan.iter().zip(1..) {
            ReferenceText::ordinary(&instruction.reference.to_string()).map_err(|cause| {
                Refusal::malformed(format_args!("transaction {number}: {cause}"))
            })?;
        }
        Ok(plan)
    }

    /// The outcome of each transaction for which no order may be sent.
    async fn known_outcomes(
        &self,
        message: &Message,
        plan: &mut [Instruction],
    ) -> Answer<Vec<Option<Record>>> {
        let objection = message.objection();
        // A resend need not sign the cancellations again that have had their outcome.
        let cancels_many =
            plan.iter().filter(|it| it.action == Action::Cancel).count() > FIRST_WAVE;
        let (mut known, asks_all) = (vec![None; plan.len()], objection.is_some() || cancels_many);
        self.ask_log(plan, &mut known, |it| asks_all || it.claim.is_some()).await?;
        if let Some(cause) = objection.filter(|_| known.contains(&None)) {
            return Err(Refusal::malformed(cause));
        }
        // One that has its outcome needs no check, which an index with a gap would fail.
        if self.require_none_dated(plan, &known).await.is_err() {
            self.ask_log(plan, &mut known, |_| true).await?;
            self.require_none_dated(plan, &known).await?;
        }
        Ok(known)
    }

    /// Notes the outcomes that the log has of the open instructions that are `asked`.
    async fn ask_log(
        &self,
        plan: &mut [Instruction],
        known: &mut [Option<Record>],
        asked: impl Fn(&Instruction) -> bool,
    ) -> Answer<()> {
        let open = Vec::from_iter(
            plan.iter_mut().zip(known).filter(|(it, known)| known.is_none() && asked(it)),
        );
        let logged = self.logged(open.iter().flat_map(|(it, _)| references(it)).collect()).await?;
        for (instruction, known) in open {
            let claimed = instruction.claim.as_ref().and_then(|it| logged.get(&it.reference));
            let met = claimed.and_then(|&first| self.heed(instruction, first));
            // Another transaction may have cancelled the reference after `met` had paid this one.
            let is_void = |own: &Record| {
                own.outcome.is_rejected() && met.is_some_and(|it| it.height < own.height)
            };
            *known = logged.get(&instruction.reference).copied().filter(|it| !is_void(it)).or(met);
        }
        Ok(())
    }

    /// It comes before any order, since the answer `reused` says that nothing is on its way.
    async fn require_none_dated(
        &self,
        plan: &[Instruction],
        known: &[Option<Record>],
    ) -> Answer<()> {
        for (instruction, _) in plan.iter().zip(known).filter(|(_, known)| known.is_none()) {
            for reference in references(instruction) {
                self.require_no_other_time(reference, None).await?;
            }
        }
        Ok(())
    }

    /// The outcomes that the chain's log has for any of `references`.
    pub(super) async fn logged(
        &self,
        mut references: Vec<Reference>,
    ) -> Answer<HashMap<Reference, Record>> {
        if references.is_empty() || !self.light().has_log() {
            return Ok(HashMap::new());
        }
        references.sort_unstable();
        references.dedup();
        let (mut found, account) = (HashMap::new(), self.teller().account());
        let note =
            |it: LogProof| _ = found.insert(it.entry.key.reference, Record::logged(&it.entry));
        // It is boxed, so that it takes no memory while it waits for its turn.
        let read =
            async { Ok(Box::pin(self.light().log_entries(account, &references, note)).await?) };
        self.queued_read(read).await?;
        Ok(found)
    }

    /// Sends the orders of each instruction whose outcome is not `known`, one after another.
    async fn outcomes(
        &self,
        plan: &mut [Instruction],
        mut known: Vec<Option<Record>>,
    ) -> Answer<Vec<Record>> {
        while known.contains(&None) {
            let open = plan.iter_mut().zip(&mut known).filter(|(_, known)| known.is_none());
            let (mut cancelled, mut paid): (Vec<_>, Vec<_>) =
                open.partition(|(it, _)| it.claim.is_none() && it.action == Action::Cancel);
            let ends = tokio::join!(self.send_all(&mut paid), self.send_in_waves(&mut cancelled));
            ends.0.and(ends.1)?;
        }
        Ok(known.into_iter().flatten().collect())
    }

    /// Each cancellation takes a signature, so with slow keys a request may end before all are signed.
    /// The waves that it has sent then stay done.
    async fn send_in_waves(&self, mut rest: &mut [Open<'_>]) -> Answer<()> {
        let mut size = FIRST_WAVE;
        while let Some(wave) =
            rest.split_off_mut(..size.min(rest.len())).filter(|it| !it.is_empty())
        {
            let start = Instant::now();
            self.send_all(wave).await?;
            if start.elapsed() < QUICK_WAVE + 2 * self.light().block_time() {
                size *= 4;
            }
        }
        Ok(())
    }

    /// Sends each one's next order. It stays open if it needs another after that.
    async fn send_all(&self, open: &mut [Open<'_>]) -> Answer<()> {
        let sends = Vec::from_iter(open.iter().map(|(instruction, _)| self.send(instruction)));
        for (end, (instruction, known)) in join_all(sends).await.into_iter().zip(open) {
            match end? {
                Some(first) => **known = self.heed(instruction, first),
                None => instruction.expire(),
            }
        }
        Ok(())
    }

    /// The transaction's outcome, if that is the `first` one under the reference of its next order.
    fn heed(&self, instruction: &mut Instruction, first: Record) -> Option<Record> {
        let account = self.teller().account();
        (instruction.claim.is_none() || instruction.heed_claim(account, proved(first)))
            .then_some(first)
    }

    /// Gives the first outcome under the next order's reference, or `None` if its deadline has come.
    async fn send(&self, instruction: &Instruction) -> Answer<Option<Record>> {
        let Instruction { reference, action, details, claim, .. } = instruction;
        let (deadline, reference, action, memo) = match claim {
            Some(it) => (None, it.reference, Claim::action(self.teller().account()), &it.memo),
            None => (instruction.deadline(), *reference, action.clone(), &details.memo),
        };
        let paying = self.teller().pay_lasting_by(deadline, reference, action, memo.clone());
        match self.pay(paying).await? {
            Paid::Now(record) | Paid::Before(record) | Paid::Conflict(record) => Ok(Some(record)),
            Paid::Refused(Error::Late) => Ok(None),
            // Other transactions may be on their way. The resend is refused before it sends any.
            Paid::Refused(Error::Redated { .. }) => Err(Refusal::undecided()),
            Paid::Refused(error) => Err(Refusal::from(error).after_sending()),
        }
    }

    async fn final_status(&self, mut instruction: Instruction, first: Record) -> Answer<Status> {
        let status = self.status(&instruction, first).await?;
        if !instruction.must_cancel(&status) {
            return Ok(status);
        }
        let own = self.send(&instruction).await?.ok_or_else(Refusal::undecided)?;
        // The bank is told of the payment that is in the way, and not of the cancellation.
        if own.outcome.is_rejected() { Ok(status) } else { self.status(&instruction, own).await }
    }

    async fn status(&self, instruction: &Instruction, first: Record) -> Answer<Status> {
        let present = self.up_to_date(first).await?;
        let proved = proved(present);
        let ending = match instruction.ending(self.teller().account(), proved) {
            Some(ending) => ending,
            None => {
                let receipt = self.read(async { Ok(self.light().receipt_of(&first).await?) });
                Ending::Other(proved, Some(receipt.await?.transfer.order.into()))
            }
        };
        instruction.status(ending).ok_or_else(|| {
            conflict(&present, instruction.reference).with(|body| {
                body.error.message = format!(
                    "the order {} has a transaction's reference and amount, but is still held, or may \
                     be another payment. Look it up, and send the other transactions again without it",
                    first.id
                );
            })
        })
    }
}
