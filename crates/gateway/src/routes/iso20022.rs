//! Credit transfers in ISO 20022.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use futures_util::future::{OptionFuture, join_all};
use futures_util::{StreamExt, TryStreamExt, stream};
use jiff::ZonedDateTime;
use keyturn_api::limits::COMMIT_TIMEOUT;
use keyturn_chain::{Action, LogProof, Reference};
use keyturn_client::{Error, Name, Paid, Payment, Record};
use keyturn_crypto::MemberSecret;
use keyturn_iso20022::{Currency, Ending, Instruction, MAX_BYTES, Message, Proved, Scheme, Status};
use keyturn_names::Claim;
use keyturn_payments::period::now_ms;
use keyturn_serve::extract::{Payload, typed};
use tokio::time::{Instant, timeout};

use super::pay::conflict;
use crate::refusal::{Answer, Refusal};
use crate::wire::ErrorBody;
use crate::{App, in_time, paths};

pub const XML: &str = "application/xml";
const RECEIPTS_AT_ONCE: usize = 32;
/// A message's cancellations leave in waves. The first has this many, and each that takes under
/// `QUICK_WAVE` beside its blocks is followed by a larger one.
const FIRST_WAVE: usize = 16;
const QUICK_WAVE: Duration = Duration::from_secs(2);
/// Lets a payment's own time limit come first, which counts it as in doubt.
const GRACE: Duration = Duration::from_secs(1);

/// A message up to this size takes less time to read or answer than to hand to another thread.
const SHORT_BYTES: usize = 8 << 10;

/// The first outcome under a transaction's own reference, or under another spelling of its name.
type Known = (Reference, Record);
/// A message's transactions, and the outcome of each.
type Ended = (Vec<Instruction>, Vec<Known>);
/// A transaction, and the place for its outcome.
type Open<'a> = (&'a mut Instruction, &'a mut Option<Known>);

/// Pays each transaction of a pacs.008 once, and answers with a pacs.002 once all have their outcome.
#[utoipa::path(post, path = paths::ISO_20022, tag = "payments", request_body(content = String, content_type = XML), responses(
    (status = OK, body = String, content_type = XML, description = "A pacs.002.001.10, with ACSC or RJCT for each transaction."),
    (status = BAD_REQUEST, body = ErrorBody, description = "It is no pacs.008, has an element that is refused, or a transaction lacks what names it. This request has sent nothing."),
    (status = CONFLICT, body = ErrorBody, description = "The payment `first` has the reference of a transaction, and may be that one. The others may be paid."),
))]
pub async fn transfer(State(app): State<Arc<App>>, body: Payload<MAX_BYTES>) -> Answer {
    let messaging = &app.gateway.messaging;
    messaging.require_directory()?;
    let size = if body.bytes.len() <= SHORT_BYTES { Size::Short } else { Size::Long };
    let (message, _room) = app.parse(body, size).await?;
    let request = Request { message: message.into(), size, secret: messaging.secret.get().await? };
    if !app.light().has_log() && !Box::pin(app.light().has_log_now()).await? {
        return Err(Refusal::new(501, "not_configured", "ISO 20022 needs protocol version 5"));
    }
    let ended = match messaging.currency(app.light()).await {
        Ok(currency) => app.settle(&request, currency).await?,
        Err(refusal) => {
            Box::pin(app.past_outcomes(&request)).await.ok().flatten().ok_or(refusal)?
        }
    };
    let marked = app.marked(&ended).await?;
    let statuses = stream::iter(ended.0.into_iter().zip(ended.1).zip(marked))
        .map(|((instruction, first), is_marked)| app.status(instruction, first, is_marked))
        .buffered(RECEIPTS_AT_ONCE);
    let (statuses, message): (Vec<_>, _) = (statuses.try_collect().await?, request.message);
    size.run(move || Ok(typed(XML, message.report(&statuses, rand::random(), now_ms())))).await
}

/// A message, and what its plan needs.
struct Request {
    message: Arc<Message>,
    size: Size,
    secret: Arc<MemberSecret>,
}

/// What all orders of one message share.
#[derive(Clone, Copy)]
struct Sending {
    /// Whether the message has only one transaction.
    is_alone: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Size {
    Short,
    Long,
}

impl Size {
    /// Does `work` on a message of this size.
    async fn run<T: Send + 'static>(
        self,
        work: impl FnOnce() -> Answer<T> + Send + 'static,
    ) -> Answer<T> {
        match self {
            Self::Short => work(),
            Self::Long => off_thread(work).await,
        }
    }
}

/// Reading or writing a long document would hold up the payments on this thread.
pub async fn off_thread<T: Send + 'static>(
    work: impl FnOnce() -> Answer<T> + Send + 'static,
) -> Answer<T> {
    tokio::task::spawn_blocking(work).await.map_err(|error| Refusal::new(500, "internal", error))?
}

fn proved(Record { id, height, outcome }: Record) -> Proved {
    Proved { id, height, outcome }
}

impl App {
    /// The message, and what it counts for toward the limits for as long as its transactions wait.
    async fn parse(
        &self,
        body: Payload<MAX_BYTES>,
        size: Size,
    ) -> Answer<(Message, impl Send + use<>)> {
        let turn = (size == Size::Long).then(|| self.parsed.clone().acquire_owned());
        let (turn, room) = (OptionFuture::from(turn).await, self.transactions.clone());
        let (directory, account) =
            (self.gateway.messaging.directory.clone(), self.teller().account());
        size.run(move || {
            let _turn = turn;
            let message = Message::parse(&body.bytes).map_err(Refusal::malformed)?;
            let message = message.checked_against(&directory, &account);
            let places = room.try_acquire_many_owned(message.count() as u32);
            Ok((message, (places.map_err(|_| Refusal::busy("transactions"))?, body)))
        })
        .await
    }

    async fn plan(&self, request: &Request, currency: Currency) -> Answer<Vec<Instruction>> {
        let (directory, account) =
            (self.gateway.messaging.directory.clone(), self.teller().account());
        let (message, secret) = (request.message.clone(), request.secret.clone());
        let first_version = self.light().genesis().version;
        let plan = move || {
            let (secret, currency, directory, now) =
                (&*secret, &currency, &*directory, ZonedDateTime::now());
            let scheme = Scheme { account, secret, currency, directory, now, first_version };
            scheme.plan(&message).map_err(Refusal::malformed)
        };
        request.size.run(plan).await
    }

    /// Gives each transaction an outcome, unless it has one.
    async fn settle(&self, request: &Request, currency: Currency) -> Answer<Ended> {
        let mut plan = self.plan(request, currency).await?;
        let known = self.known_outcomes(&request.message, &plan).await?;
        let outcomes = timeout(COMMIT_TIMEOUT + GRACE, self.outcomes(&mut plan, known)).await;
        Ok((plan, outcomes.map_err(|_| Refusal::undecided())??))
    }

    /// `None` unless the log has an outcome for each transaction. It sends nothing, and so needs only the
    /// currency as it was at those outcomes, which a halted chain still proves.
    async fn past_outcomes(&self, request: &Request) -> Answer<Option<Ended>> {
        let (light, account) = (self.light(), self.teller().account());
        let currency_since = |height| self.gateway.messaging.currency_since(light, account, height);
        let currency = currency_since(light.height()).await?;
        let plan = self.plan(request, currency.clone()).await?;
        let Some(known) = Option::<Vec<_>>::from_iter(self.ask_log(&plan).await?) else {
            return Ok(None);
        };
        let last = known.iter().map(|it| it.1.height).max().unwrap_or_default();
        Ok((currency_since(last).await? == currency).then_some((plan, known)))
    }

    /// The outcome of each transaction for which no order may be sent.
    async fn known_outcomes(
        &self,
        message: &Message,
        plan: &[Instruction],
    ) -> Answer<Vec<Option<Known>>> {
        let objection = message.objection();
        // A resend need not sign the cancellations again that have had their outcome.
        let cancels_many =
            plan.iter().filter(|it| it.action == Action::Cancel).count() > FIRST_WAVE;
        let mut known = match objection.is_some() || cancels_many {
            true => self.ask_log(plan).await?,
            false => vec![None; plan.len()],
        };
        if let Some(cause) = objection.filter(|_| known.contains(&None)) {
            return Err(Refusal::malformed(cause));
        }
        // The teller makes this check once for a whole bulk, and there is no other transaction to hold back.
        if matches!(plan, [only] if only.action != Action::Cancel) {
            return Ok(known);
        }
        // One that has its outcome needs no check, which an index with a gap would fail.
        if self.require_none_dated(plan, &known).await.is_err() {
            known = self.ask_log(plan).await?;
            self.require_none_dated(plan, &known).await?;
        }
        Ok(known)
    }

    /// The outcome that the log has of each transaction's own reference.
    async fn ask_log(&self, plan: &[Instruction]) -> Answer<Vec<Option<Known>>> {
        let logged = self.logged(plan.iter().map(|it| it.reference).collect()).await?;
        Ok(plan.iter().map(|it| Some((it.reference, *logged.get(&it.reference)?))).collect())
    }

    /// For each transaction, whether release 0.4.1 put its mark into a claim before the payment that has
    /// its reference.
    async fn marked(&self, (plan, outcomes): &Ended) -> Answer<Vec<bool>> {
        let account = self.teller().account();
        let marking = |(it, &(_, first)): (&Instruction, &Known)| {
            Some((it.marking_for(account, proved(first))?.clone(), first))
        };
        let markings = Vec::from_iter(plan.iter().zip(outcomes).map(marking));
        let logged =
            self.logged(markings.iter().flatten().map(|it| it.0.reference).collect()).await?;
        let is_marked = |(own, paid): (Claim, Record)| {
            logged
                .get(&own.reference)
                .is_some_and(|it| it.height < paid.height && own.is(account, it.id))
        };
        Ok(markings.into_iter().map(|it| it.is_some_and(is_marked)).collect())
    }

    /// Refuses a message if a payment with a `created` has one of its names. It comes before any order,
    /// since the answer `reused` says that nothing is on its way.
    async fn require_none_dated(
        &self,
        plan: &[Instruction],
        known: &[Option<Known>],
    ) -> Answer<()> {
        let Some(names) = &self.gateway.names else { return Ok(()) };
        let mut references = Vec::new();
        for (it, _) in plan.iter().zip(known).filter(|(_, known)| known.is_none()) {
            references.extend(it.spellings.iter().chain([&it.reference]));
            references.extend(it.claim.iter().map(|claim| claim.reference));
            references.extend(self.light().quoted(&it.text));
        }
        if references.is_empty() {
            return Ok(());
        }
        match in_time(async { Ok(Box::pin(names.taken_among(&references)).await?) }).await? {
            Some(reference) => Err(self.refusal(Error::Redated { reference, created: None })),
            None => Ok(()),
        }
    }

    /// The outcomes that the chain's log has for any of `references`.
    async fn logged(&self, mut references: Vec<Reference>) -> Answer<HashMap<Reference, Record>> {
        if references.is_empty() {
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
        mut known: Vec<Option<Known>>,
    ) -> Answer<Vec<Known>> {
        let sending = Sending { is_alone: plan.len() == 1 };
        while known.contains(&None) {
            let open = plan.iter_mut().zip(&mut known).filter(|(_, known)| known.is_none());
            let (mut cancelled, mut paid): (Vec<_>, Vec<_>) =
                open.partition(|(it, _)| it.action == Action::Cancel);
            let ends = tokio::join!(
                self.send_all(&mut paid, sending),
                self.send_in_waves(&mut cancelled, sending)
            );
            ends.0.and(ends.1)?;
        }
        Ok(known.into_iter().flatten().collect())
    }

    /// Each cancellation takes a signature, so with slow keys a request may end before all are signed.
    /// The waves that it has sent then stay done.
    async fn send_in_waves(&self, mut rest: &mut [Open<'_>], sending: Sending) -> Answer<()> {
        let mut size = FIRST_WAVE;
        while let Some(wave) =
            rest.split_off_mut(..size.min(rest.len())).filter(|it| !it.is_empty())
        {
            let start = Instant::now();
            self.send_all(wave, sending).await?;
            if start.elapsed() < QUICK_WAVE + 2 * self.light().block_time() {
                size *= 4;
            }
        }
        Ok(())
    }

    /// Sends each one's next order. It stays open if it needs another after that.
    async fn send_all(&self, open: &mut [Open<'_>], sending: Sending) -> Answer<()> {
        let sends = Vec::from_iter(open.iter().map(|(instruction, _)| self.send(instruction)));
        for (paid, (instruction, known)) in join_all(sends).await.into_iter().zip(open) {
            match paid? {
                Paid::Now(first) | Paid::Before(first) | Paid::Conflict(first) => {
                    **known = Some((instruction.reference, first));
                }
                Paid::Refused(Error::Respelt { reference, first }) => {
                    **known = Some((reference, first));
                }
                Paid::Refused(Error::Late) => instruction.expire(),
                Paid::Refused(error @ Error::Redated { .. }) if sending.is_alone => {
                    return Err(self.refusal(error));
                }
                // Other transactions may be on their way. The resend is refused before it sends any.
                Paid::Refused(Error::Redated { .. }) => return Err(Refusal::undecided()),
                Paid::Refused(error) => return Err(Refusal::from(error).after_sending()),
            }
        }
        Ok(())
    }

    async fn send(&self, instruction: &Instruction) -> Answer<Paid> {
        let Instruction { text, claim, spellings, action, details, .. } = instruction.clone();
        let name = Name::transaction(text, claim.map(|it| it.reference), spellings);
        let deadline = instruction.deadline();
        self.pay(&Payment { details, deadline, ..Payment::new(name, action) }).await
    }

    async fn status(
        &self,
        instruction: Instruction,
        (reference, first): Known,
        is_marked: bool,
    ) -> Answer<Status> {
        let present = self.up_to_date(first).await?;
        let doubt = |cause: &str| {
            let advice = "Look it up, and send the other transactions again without that one";
            let message = format!("the order {} {cause}. {advice}", first.id);
            conflict(&present, reference).with(|body| body.error.message = message)
        };
        // No status would be final while the transaction's own reference is free.
        if reference != instruction.reference {
            return Err(doubt("has another spelling of a transaction's reference, and may be it"));
        }
        let proved = proved(present);
        let ending = match instruction.ending(self.teller().account(), proved) {
            Some(ending) => ending,
            None => {
                let receipt =
                    self.read(async { Ok(Box::pin(self.light().receipt_of(&first)).await?) });
                Ending::Other(proved, Some(receipt.await?.transfer.order.into()))
            }
        };
        instruction.status(ending, is_marked).ok_or_else(|| {
            doubt("has a transaction's reference and amount, but is still held, or may be another payment")
        })
    }
}
