//! Returns.

use futures_util::future::{join_all, try_join_all};
use itertools::Itertools;
use keyturn_chain::{Height, Outcome, Pledge, Role};
use keyturn_client::{Name, Payment, Record};
use keyturn_iso20022::{Reach, Repayment, Reported, Return, secret_changes};
use tokio::sync::OnceCell;

use super::letters::final_status;
use super::{Arrival, Objection, require_no};
use crate::post::{Reader, pledge};
use crate::refusal::{Answer, Refusal};
use crate::{App, in_time};

fn not_yet_settled() -> Refusal {
    let cause = "no node shows that the payment has settled. If that lasts, check its id, amount and \
                 payer. One that has a UETR is not found by its TxId, and one that came with no message \
                 needs its inbox id in OrgnlMsgId";
    Refusal::new(503, "unknown", cause)
}

/// One return on its way through the attempts. Each follows a proved rejection of all earlier ones, so one
/// settles at most.
struct Course {
    /// Its place in the message.
    at: usize,
    repayment: Repayment,
    /// The first attempt that is not known to be another return's.
    number: u32,
    /// That of this attempt, once it is known to be its own.
    outcome: Option<Record>,
}

/// What all returns of one message share.
struct Returning<'a> {
    reader: &'a Reader,
    /// The last height at which the bank has replaced its secret. It is read only if it is needed.
    secret_since: OnceCell<Option<Height>>,
}

impl App {
    /// Sends nothing unless every return has its outcome or can be made.
    pub(super) async fn make_returns(
        &self,
        returns: &[Return],
        objection: Option<&Objection>,
        reader: &Reader,
        Arrival { now, verdict, .. }: &Arrival,
    ) -> Answer<String> {
        let returning = &Returning { reader, secret_since: OnceCell::new() };
        let resolve = async |(at, it): (usize, &Return)| {
            let payment = self.returned(it, reader).await?;
            let repayment = it.of(&payment, &reader.currency, &reader.known.roll.directory, now);
            let repayment =
                repayment.map_err(|cause| Refusal::malformed(cause.in_transaction(at)))?;
            Ok(Course { at, repayment, number: 1, outcome: None })
        };
        let mut courses = in_time(try_join_all(returns.iter().enumerate().map(resolve))).await?;
        if let Some(Course { at, .. }) =
            courses.iter().duplicates_by(|it| it.repayment.reference(1)).next()
        {
            let cause =
                "an earlier one returns the same payment, and a payment is returned only once";
            return Err(Refusal::malformed(format_args!("transaction {}: {cause}", at + 1)));
        }
        in_time(self.look_up_attempts(&mut courses, returning)).await?;
        let mut sends = Vec::new();
        for course in courses.iter_mut().filter(|it| it.outcome.is_none()) {
            verdict.clone()?;
            let own = course.repayment.objection.clone().map(|it| it.in_transaction(course.at));
            require_no(objection.or(own.as_ref()))?;
            let payment = self.next_attempt(course, reader)?;
            sends.push(self.repay(course, payment, returning));
            tokio::task::consume_budget().await;
        }
        join_all(sends)
            .await
            .into_iter()
            .collect::<Answer<()>>()
            .map_err(Refusal::after_sending)?;
        let status = |it: &Course| final_status(it.outcome.expect("each was sent"));
        let statuses = Vec::from_iter(courses.iter().map(status));
        Ok(super::report(returns.iter().zip(&courses).zip(&statuses).map(
            |((it, course), status)| Reported {
                message: it.message(),
                ids: it.original.ids.clone().instructed_as(it.id.clone()),
                reference: Some(course.repayment.reference(course.number)),
                status,
            },
        )))
    }

    /// The payment that `it` names, once its settlement is proved.
    async fn returned(&self, it: &Return, reader: &Reader) -> Answer<Pledge> {
        let id = it.original.message.as_deref().and_then(|text| self.post.read_id(text));
        let (named, unnamed) = match id {
            Some(id) => match self.named(id, &it.original, reader).await {
                Err(refusal) if refusal.is_passing() => (None, Some(refusal)),
                named => (Some(named?.entry), None),
            },
            None => (None, None),
        };
        let (payment, outcome) = match named {
            Some(entry) if entry.role == Role::Told => {
                return Err(Refusal::malformed("OrgnlMsgId names a message with no money"));
            }
            Some(entry) if entry.outcome != Outcome::Held => {
                (pledge(self.teller().account(), &entry), Some(entry.outcome))
            }
            Some(entry) => {
                let payment = pledge(self.teller().account(), &entry);
                let end = self.post.end_so_far(&payment).await?;
                (payment, end.map(|it| it.outcome))
            }
            None => {
                let (directory, amount) =
                    (&reader.known.roll.directory, it.original_amount(&reader.currency));
                let payers = it.payers(directory);
                let found = self.incoming_end(&it.original, &payers, amount, reader).await?;
                let has_amount = it.original.amount(&reader.currency).is_some();
                let is_named = |payer| !it.original.references(directory, payer).is_empty();
                let (payment, end) = found.ok_or_else(|| match unnamed {
                    Some(refusal) => refusal,
                    None if has_amount && payers.iter().any(is_named) => not_yet_settled(),
                    None => Refusal::malformed(
                        "no node shows the payment. Give its inbox id in OrgnlMsgId, or else its \
                         OrgnlUETR or OrgnlTxId, its OrgnlIntrBkSttlmAmt and the payer in InstdAgt",
                    ),
                })?;
                (payment, Some(end.outcome))
            }
        };
        match outcome {
            Some(Outcome::Settled) => Ok(payment),
            Some(_) => Err(Refusal::new(409, "unpaid", "the payment was declined or has expired")),
            None => Err(not_yet_settled()),
        }
    }

    /// Takes each return to its outcome, or to the first attempt that the log does not show.
    async fn look_up_attempts(
        &self,
        courses: &mut [Course],
        returning: &Returning<'_>,
    ) -> Answer<()> {
        let mut open = Vec::from_iter(courses);
        while !open.is_empty() {
            let references = open.iter().map(|it| it.repayment.reference(it.number));
            let logged = self.logged(references.collect()).await?;
            for course in std::mem::take(&mut open) {
                if let Some(&first) = logged.get(&course.repayment.reference(course.number)) {
                    self.advance(course, first, returning).await?;
                    open.extend(course.outcome.is_none().then_some(course));
                }
            }
        }
        Ok(())
    }

    /// Sends `payment`, and a further attempt whenever another return has just been rejected in its place.
    async fn repay(
        &self,
        course: &mut Course,
        mut payment: Payment,
        returning: &Returning<'_>,
    ) -> Answer<()> {
        loop {
            self.advance(course, self.first_outcome(&payment).await?, returning).await?;
            if course.outcome.is_some() {
                return Ok(());
            }
            payment = self.next_attempt(course, returning.reader)?;
        }
    }

    fn next_attempt(&self, course: &Course, reader: &Reader) -> Answer<Payment> {
        let attempt = course.repayment.attempt(course.number, &reader.keys.secret);
        let (reference, (action, details)) = (attempt.reference, attempt.direct);
        match reader.known.roll.directory.reach(&course.repayment.payer()) {
            Reach::Direct => {
                Ok(Payment { details, ..Payment::new(Name::lasting(reference), action) })
            }
            _ => self.letter((course.at, reference), attempt.message, &attempt.plaintext, reader),
        }
    }

    /// `first` is the outcome of its present attempt's reference. That ends it, or it goes on to the next.
    async fn advance(
        &self,
        course: &mut Course,
        first: Record,
        returning: &Returning<'_>,
    ) -> Answer<()> {
        let Course { at, repayment, number, outcome } = course;
        let cause = if repayment.is_attempt(*number, &returning.reader.keys.secret, first.id) {
            *outcome = Some(first);
            return Ok(());
        } else if !first.outcome.is_rejected() {
            "has returned the payment, and differs from this"
        } else if self.secret_since(returning).await? >= Some(first.height) {
            "was rejected before the bank's secret was replaced, and may be this return"
        } else if *number == Return::MAX_ATTEMPTS {
            "was the last of the 64 tries to return the payment, and differs from this"
        } else {
            *number += 1;
            return Ok(());
        };
        let cause = format!("{cause}, which is transaction {}", *at + 1);
        Err(self.conflict(first, repayment.reference(*number), &cause).await)
    }

    /// Only the secret that has made an attempt can tell which return it was.
    async fn secret_since(&self, returning: &Returning<'_>) -> Answer<Option<Height>> {
        let read = async || {
            let changes =
                self.logged(secret_changes().iter().map(|it| it.reference()).collect()).await?;
            Ok(changes
                .values()
                .filter(|it| it.outcome == Outcome::Settled)
                .map(|it| it.height)
                .max())
        };
        returning.secret_since.get_or_try_init(read).await.copied()
    }
}
