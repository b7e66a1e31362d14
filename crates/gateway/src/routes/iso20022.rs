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

/// The first outcome under a transaction's own reference, or a payment under one of its aliases.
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
    app.gateway.messaging.require_directory()?;
    let (message, _room) = app.parse(body).await?;
    if !app.light().has_log_now().await? {
        return Err(Refusal::new(501, "not_configured", "ISO 20022 needs protocol version 5"));
    }
    let message = Arc::new(message);
    let ended = match app.gateway.messaging.currency(app.light()).await {
        Ok(currency) => app.settle(&message, currency).await?,
        Err(refusal) => app.past_outcomes(&message).await.ok().flatten().ok_or(refusal)?,
    };
    let rivals = app.rivals(&ended).await?;
    let statuses = stream::iter(ended.0.into_iter().zip(ended.1).zip(rivals))
        .map(|((instruction, first), is_rivals)| app.status(instruction, first, is_rivals))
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

fn proved(Record { id, height, outcome }: Record) -> Proved {
    Proved { id, height, outcome }
}

impl App {
    /// The message, and what it counts for toward the limits for as long as its transactions wait.
    async fn parse(&self, body: Payload<MAX_BYTES>) -> Answer<(Message, impl Send + use<>)> {
        let (turn, room) = (self.parsed.clone().acquire_owned().await, self.transactions.clone());
        let directory = self.gateway.messaging.directory.clone();
        off_thread(move || {
            let _turn = turn;
            let message = Message::parse(&body.bytes).map_err(Refusal::malformed)?;
            let message = message.checked_against(&directory);
            let places = room.try_acquire_many_owned(message.count() as u32);
            Ok((message, (places.map_err(|_| Refusal::busy("transactions"))?, body)))
        })
        .await
    }

    async fn plan(&self, message: &Arc<Message>, currency: Currency) -> Answer<Vec<Instruction>> {
        let (directory, version) =
            (self.gateway.messaging.directory.clone(), self.light().version());
        let (message, first_version) = (message.clone(), self.light().genesis().version);
        off_thread(move || {
            let now = ZonedDateTime::now();
            let scheme =
                Scheme { currency: &currency, directory: &directory, now, version, first_version };
            let plan = scheme.plan(&message).map_err(Refusal::malformed)?;
            // The teller would refuse such a transaction only after it has taken the others.
            for (instruction, number) in plan.iter().zip(1..) {
                ReferenceText::ordinary(&instruction.reference.to_string()).map_err(|cause| {
                    Refusal::malformed(format_args!("transaction {number}: {cause}"))
                })?;
            }
            Ok(plan)
        })
        .await
    }

    /// Gives each transaction an outcome, unless it has one.
    async fn settle(&self, message: &Arc<Message>, currency: Currency) -> Answer<Ended> {
        let mut plan = self.plan(message, currency).await?;
        let known = self.known_outcomes(message, &plan).await?;
        let outcomes = timeout(COMMIT_TIMEOUT + GRACE, self.outcomes(&mut plan, known)).await;
        Ok((plan, outcomes.map_err(|_| Refusal::undecided())??))
    }

    /// `None` unless the log has an outcome for each transaction. It sends nothing, and so needs only the
    /// currency as it was at those outcomes, which a halted chain still proves.
    async fn past_outcomes(&self, message: &Arc<Message>) -> Answer<Option<Ended>> {
        let (light, account) = (self.light(), self.teller().account());
        let currency_since = |height| self.gateway.messaging.currency_since(light, account, height);
        let currency = currency_since(light.height()).await?;
        let plan = self.plan(message, currency.clone()).await?;
        let mut known = vec![None; plan.len()];
        self.ask_log(&plan, &mut known, |_| true).await?;
        let Some(known) = Option::<Vec<_>>::from_iter(known) else { return Ok(None) };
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
        let (mut known, asks_all) = (vec![None; plan.len()], objection.is_some() || cancels_many);
        self.ask_log(plan, &mut known, |it| asks_all || !it.aliases.is_empty()).await?;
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
        plan: &[Instruction],
        known: &mut [Option<Known>],
        asked: impl Fn(&Instruction) -> bool,
    ) -> Answer<()> {
        // Aliases come last, since they are mostly absent, and a halted node denies nothing.
        let steps: [fn(&Instruction) -> &[Reference]; 2] =
            [|it| std::slice::from_ref(&it.reference), |it| &it.aliases];
        for sought in steps {
            let open =
                plan.iter().zip(&mut *known).filter(|(it, known)| known.is_none() && asked(it));
            let open = Vec::from_iter(open);
            let logged =
                self.logged(open.iter().flat_map(|it| sought(it.0)).copied().collect()).await?;
            for (instruction, known) in open {
                *known = (sought(instruction).iter())
                    .find_map(|it| self.outcome_for(instruction, *it, *logged.get(it)?));
            }
        }
        Ok(())
    }

    /// Any order under an alias but a claim may be the transaction, or have withdrawn it.
    fn outcome_for(&self, own: &Instruction, reference: Reference, first: Record) -> Option<Known> {
        (reference == own.reference || !self.is_lock(reference, &first))
            .then_some((reference, first))
    }

    /// For each transaction, whether another's mark came before the payment that has its reference.
    async fn rivals(&self, (plan, outcomes): &Ended) -> Answer<Vec<bool>> {
        let account = self.teller().account();
        let firsts = outcomes.iter().map(|it| it.1);
        let markings = Vec::from_iter(
            plan.iter()
                .zip(firsts)
                .map(|(it, first)| (it.marking_for(account, proved(first)), first)),
        );
        let logged =
            self.logged(markings.iter().filter_map(|it| Some(it.0?.reference)).collect()).await?;
        let is_rivals = |(own, paid): (Option<&Claim>, Record)| {
            let marked = own.and_then(|own| Some((own, logged.get(&own.reference)?)));
            marked.is_some_and(|(own, it)| it.height < paid.height && !own.is(account, it.id))
        };
        Ok(markings.into_iter().map(is_rivals).collect())
    }

    /// It comes before any order, since the answer `reused` says that nothing is on its way.
    async fn require_none_dated(
        &self,
        plan: &[Instruction],
        known: &[Option<Known>],
    ) -> Answer<()> {
        for (instruction, _) in plan.iter().zip(known).filter(|(_, known)| known.is_none()) {
            for &reference in instruction.aliases.iter().chain([&instruction.reference]) {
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
        mut known: Vec<Option<Known>>,
    ) -> Answer<Vec<Known>> {
        while known.contains(&None) {
            let open = plan.iter_mut().zip(&mut known).filter(|(_, known)| known.is_none());
            let (mut cancelled, mut paid): (Vec<_>, Vec<_>) =
                open.partition(|(it, _)| it.claims.is_empty() && it.action == Action::Cancel);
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
                Some(first) if instruction.claims.is_empty() => {
                    **known = Some((instruction.reference, first));
                }
                Some(first) => {
                    let claim = instruction.claims.remove(0);
                    if instruction.aliases.contains(&claim.reference) {
                        **known = self.outcome_for(instruction, claim.reference, first);
                    } else if !claim.is(self.teller().account(), first.id) {
                        instruction.give_way();
                    }
                }
                None => instruction.expire(),
            }
        }
        Ok(())
    }

    /// Gives the first outcome under the next order's reference, or `None` if its deadline has come.
    async fn send(&self, instruction: &Instruction) -> Answer<Option<Record>> {
        let Instruction { reference, action, details, claims, .. } = instruction;
        let (deadline, reference, action, memo) = match claims.first() {
            Some(it) => {
                (None, it.reference, Claim::action(self.teller().account()), it.memo.clone())
            }
            None => (instruction.deadline(), *reference, action.clone(), details.memo.clone()),
        };
        let paying = self.teller().pay_lasting_by(deadline, reference, action, memo);
        match self.pay(paying).await? {
            Paid::Now(record) | Paid::Before(record) | Paid::Conflict(record) => Ok(Some(record)),
            Paid::Refused(Error::Late) => Ok(None),
            // Other transactions may be on their way. The resend is refused before it sends any.
            Paid::Refused(Error::Redated { .. }) => Err(Refusal::undecided()),
            Paid::Refused(error) => Err(Refusal::from(error).after_sending()),
        }
    }

    async fn status(
        &self,
        instruction: Instruction,
        (reference, first): Known,
        is_rivals: bool,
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
                let receipt = self.read(async { Ok(self.light().receipt_of(&first).await?) });
                Ending::Other(proved, Some(receipt.await?.transfer.order.into()))
            }
        };
        let status = instruction.status(ending);
        status.filter(|it| !(is_rivals && matches!(it, Status::Settled(_)))).ok_or_else(|| {
            doubt("has a transaction's reference and amount, but is still held, or may be another payment")
        })
    }
}
