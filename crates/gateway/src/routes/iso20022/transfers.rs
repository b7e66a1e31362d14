//! Pays a pacs.008, and gives each transaction its status.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{join_all, try_join_all};
use keyturn_api::limits::COMMIT_TIMEOUT;
use keyturn_chain::{Action, Pledge, Reference};
use keyturn_client::{Error, Letter, Name, Paid, Payment, Record};
use keyturn_iso20022::{Currency, Ending, Instruction, Message, Scheme, Status};
use keyturn_names::Claim;
use keyturn_payments::period::now_ms;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout, timeout_at};

use super::{Arrival, Size, proved, stalled};
use crate::messaging::require_directory;
use crate::post::Reader;
use crate::refusal::{Answer, Refusal};
use crate::{App, in_time, members};

const RECEIPTS_AT_ONCE: usize = 32;
/// A message's cancellations leave in waves. The first has this many, and each that takes under
/// `QUICK_WAVE` beside its blocks is followed by a larger one.
const FIRST_WAVE: usize = 16;
const QUICK_WAVE: Duration = Duration::from_secs(2);
/// Lets a payment's own time limit come first, which counts it as in doubt.
const GRACE: Duration = Duration::from_secs(1);

/// The first outcome under a transaction's own reference, or under another spelling of its name.
type Known = (Reference, Record);
/// A message's transactions, and the outcome of each.
type Ended = (Vec<Instruction>, Vec<Known>);
/// A transaction, and the place for its outcome.
type Open<'a> = (&'a mut Instruction, &'a mut Option<Known>);

/// A pacs.008, and when it came.
pub struct Request {
    message: Arc<Message>,
    size: Size,
    came: Arrival,
}

impl Request {
    pub(super) fn new(message: Arc<Message>, size: Size, came: Arrival) -> Self {
        Self { message, size, came }
    }
}

/// What all orders of one message share.
#[derive(Clone, Copy)]
struct Sending {
    /// Whether the message has only one transaction.
    is_alone: bool,
}

impl App {
    pub(super) async fn pay_transfers(
        &self,
        request: &Request,
        known: Answer<members::Known>,
    ) -> Answer<String> {
        let messaging = &self.gateway.messaging;
        let last = known.clone().unwrap_or_else(|_| messaging.members.last());
        require_directory(&last.roll)?;
        let keys = messaging.secret.get(last.roll.mailbox.as_ref()).await?;
        if !self.light().has_log() && !Box::pin(self.light().has_log_now()).await? {
            return Err(Refusal::new(501, "not_configured", "ISO 20022 needs protocol version 5"));
        }
        let currency = match known {
            Ok(_) => messaging.currency(self.light()).await,
            Err(refusal) => Err(stalled(refusal)),
        };
        let reader = |currency| Reader { known: last.clone(), keys, currency };
        let (ended, _window) = match currency {
            Ok(currency) => self.settle(request, &reader(currency)).await?,
            Err(refusal) => {
                let past = Box::pin(self.past_outcomes(request, reader)).await;
                (past.ok().flatten().ok_or(refusal)?, None)
            }
        };
        let (marked, until) = (self.marked(&ended).await?, self.patience_from(request.came.at));
        let receipts = &Semaphore::new(RECEIPTS_AT_ONCE);
        let statuses =
            ended.0.into_iter().zip(ended.1.iter().copied()).zip(marked).map(
                |((it, first), is_marked)| self.status(it, first, is_marked, (receipts, until)),
            );
        let (statuses, message) = (try_join_all(statuses).await?, request.message.clone());
        request.size.run(move || Ok(message.report(&statuses, rand::random(), now_ms()))).await
    }

    /// The first instruction has any objection to the message.
    pub(super) async fn plan(
        &self,
        request: &Request,
        reader: &Reader,
    ) -> Answer<Vec<Instruction>> {
        let (reader, message, now) =
            (reader.clone(), request.message.clone(), request.came.now.clone());
        let (account, first_version) = (self.teller().account(), self.light().genesis().version);
        let (answer_within, turn) =
            (self.gateway.messaging.answer_within, self.turn(request.size).await);
        let plan = move || {
            let (_turn, secret, directory) =
                (turn, &reader.keys.secret, &reader.known.roll.directory);
            let currency = &reader.currency;
            let scheme =
                Scheme { account, secret, currency, directory, now, first_version, answer_within };
            let mut plan = scheme.plan(&message).map_err(Refusal::malformed)?;
            plan[0].objection =
                message.objection_of(&account, directory).or(plan[0].objection.take());
            Ok(plan)
        };
        request.size.run(plan).await
    }

    /// Gives each transaction an outcome, unless it has one. The feed runs while the second result lives.
    async fn settle(
        &self,
        request: &Request,
        reader: &Reader,
    ) -> Answer<(Ended, Option<impl Send + use<>>)> {
        let mut plan = self.plan(request, reader).await?;
        let is_crowded = |it: &Instruction| matches!(&it.action, Action::Message(it) if !self.waiting.has_room_for(&it.receiver));
        if plan.iter().any(is_crowded) {
            return Err(Refusal::busy("credit transfers to one bank"));
        }
        let window = plan.iter().any(|it| it.delivery.is_some()).then(|| self.post.feed.watch());
        let known = self.known_outcomes(&plan, reader, &request.came).await?;
        let outcomes = timeout(COMMIT_TIMEOUT + GRACE, self.outcomes(&mut plan, known)).await;
        Ok(((plan, outcomes.map_err(|_| Refusal::undecided())??), window))
    }

    /// `None` unless the log has an outcome for each transaction. It sends nothing, and so needs only the
    /// currency as it was at those outcomes, which a halted chain still proves.
    async fn past_outcomes(
        &self,
        request: &Request,
        reader: impl FnOnce(Currency) -> Reader,
    ) -> Answer<Option<Ended>> {
        let (light, account) = (self.light(), self.teller().account());
        let currency_since = |height| self.gateway.messaging.currency_since(light, account, height);
        let currency = currency_since(light.height()).await?;
        let plan = self.plan(request, &reader(currency.clone())).await?;
        let Some(known) = Option::<Vec<_>>::from_iter(self.ask_log(&plan).await?) else {
            return Ok(None);
        };
        let last = known.iter().map(|it| it.1.height).max().unwrap_or_default();
        Ok((currency_since(last).await? == currency).then_some((plan, known)))
    }

    /// The outcome of each transaction for which no order may be sent.
    async fn known_outcomes(
        &self,
        plan: &[Instruction],
        reader: &Reader,
        came: &Arrival,
    ) -> Answer<Vec<Option<Known>>> {
        let objection = plan[0].objection.clone().map(Refusal::malformed);
        let objection = objection.or(came.verdict.clone().err());
        // A resend need not sign the cancellations again that have had their outcome.
        let cancels_many =
            plan.iter().filter(|it| it.action == Action::Cancel).count() > FIRST_WAVE;
        let has_moved =
            !reader.known.roll.directory.predecessors(&self.teller().account()).is_empty();
        let mut known = match objection.is_some() || cancels_many || has_moved {
            true => self.ask_log(plan).await?,
            false => vec![None; plan.len()],
        };
        if let Some(refusal) = objection.filter(|_| known.contains(&None)) {
            return Err(refusal);
        }
        if has_moved {
            let unsent = plan.iter().zip(&known).filter(|it| it.1.is_none()).map(|it| it.0);
            Box::pin(self.require_none_former(&Vec::from_iter(unsent), reader)).await?;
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
        let mut open = markings.iter().flatten().map(|it| (it.0.reference, it.1.height)).collect();
        // A halted node does not deny an entry.
        Box::pin(self.light().drop_unlogged(account, &mut open)).await;
        let logged = self.logged(open.into_iter().map(|it| it.0).collect()).await?;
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
            references.extend(self.light().names(&it.text).usual_in_log());
        }
        if references.is_empty() {
            return Ok(());
        }
        match in_time(async { Ok(Box::pin(names.taken_among(&references)).await?) }).await? {
            Some(reference) => Err(self.refusal(Error::Redated { reference, created: None })),
            None => Ok(()),
        }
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
        let Instruction { text, claim, spellings, action, details, delivery, .. } = instruction;
        let name = Name::transaction(
            text.clone(),
            claim.as_ref().map(|it| it.reference),
            spellings.clone(),
        );
        let letter = delivery.clone().map(|it| Letter { key: it.key, plaintext: it.plaintext });
        let (details, deadline) = (details.clone(), instruction.deadline());
        self.pay(&Payment { details, deadline, letter, ..Payment::new(name, action.clone()) }).await
    }

    /// Only so many read `receipts` at once, and none waits for a hold's end beyond `until`.
    async fn status(
        &self,
        instruction: Instruction,
        (reference, first): Known,
        is_marked: bool,
        (receipts, until): (&Semaphore, Instant),
    ) -> Answer<Status> {
        let (account, is_own) = (self.teller().account(), reference == instruction.reference);
        if let Some(hold) = instruction.hold(account, first.id).filter(|_| is_own) {
            return self.status_of_hold(hold, first, until).await;
        }
        let turn = receipts.acquire().await;
        // Another hold gives a credit transfer no status, however it ends.
        let present =
            if instruction.is_interbank() { first } else { self.up_to_date(first).await? };
        let doubt = async |cause: &str| {
            let advice = "Look it up, and send the other transactions again without that one";
            Err(self.conflict(present, reference, &format!("{cause}. {advice}")).await)
        };
        // No status would be final while the transaction's own reference is free.
        if !is_own {
            return doubt("has another spelling of a transaction's reference, and may be it").await;
        }
        let unlike = "has a transaction's reference, and may or may not be that transaction";
        let ending = match instruction.ending(account, proved(present)) {
            Some(ending) => ending,
            None => {
                let receipt =
                    self.read(async { Ok(Box::pin(self.light().receipt_of(&first)).await) });
                let order = match receipt.await? {
                    Err(error) if error.is_pruned() && instruction.is_interbank() => {
                        return doubt(unlike).await;
                    }
                    receipt => receipt?.transfer.order,
                };
                if let Some(hold) = instruction.hold_in(&order) {
                    drop(turn);
                    return self.status_of_hold(hold, first, until).await;
                }
                Ending::Other(proved(present), Some(order.into()))
            }
        };
        match instruction.status(ending, is_marked) {
            Some(status) => Ok(status),
            None => doubt(unlike).await,
        }
    }

    /// `first` is the outcome of the order that asks for `hold`. A passed deadline proves nothing.
    async fn status_of_hold(&self, hold: Pledge, first: Record, until: Instant) -> Answer<Status> {
        if let Some(rejected) = Status::of_order(proved(first)) {
            return Ok(rejected);
        }
        let _wait = self.waiting.begin(hold.receiver);
        let end = timeout_at(until, self.post.end(&hold, first.height)).await.ok();
        self.metrics.note_transfer(hold.reference, end.as_ref());
        Ok(Status::Ended(end.ok_or_else(Refusal::undecided)?, Some(proved(first))))
    }
}
