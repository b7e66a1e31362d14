//! Returns, and the messages that move no money.

use futures_util::future::{join_all, try_join_all};
use keyturn_chain::{
    AccountId, Action, Details, Order, Outcome, Pledge, Reference, Role, TransferId,
};
use keyturn_client::{Letter, Name, Paid, Payment, Record};
use keyturn_iso20022::{Plaintext, Reach, Repayment, Reported, Return, Status, Telling};

use super::proved;
use crate::post::{Reader, pledge};
use crate::refusal::{Answer, Refusal};
use crate::{App, in_time};

fn no_key(account: AccountId) -> Refusal {
    let cause = format!("the account {account} has no usable message key, so nothing was sent");
    Refusal::new(400, "no_message_key", cause)
}

fn not_yet_settled() -> Refusal {
    let cause = "no node shows that the payment has settled. If that lasts, check its id, amount and \
                 payer. A payment that came with no message needs its inbox id in OrgnlMsgId";
    Refusal::new(503, "unknown", cause)
}

fn final_status(record: Record) -> Status {
    Status::of_order(proved(record)).expect("it makes no hold")
}

impl App {
    /// Sends nothing unless every payment that is to be returned has settled.
    pub(super) async fn make_returns(&self, returns: &[Return], reader: &Reader) -> Answer<String> {
        let prepare = async |(at, it): (usize, &Return)| {
            let (payment, directory) =
                (self.returned(it, reader).await?, &reader.known.roll.directory);
            let repayment = it.of(&payment, &reader.currency, directory);
            repayment.map_err(|cause| Refusal::malformed(cause.in_transaction(at)))
        };
        let repayments = in_time(try_join_all(returns.iter().enumerate().map(prepare))).await?;
        let sent = try_join_all(repayments.iter().map(|it| self.repay(it, reader))).await;
        let ends = sent.map_err(|it| if returns.len() > 1 { it.after_sending() } else { it })?;
        Ok(super::report(returns.iter().zip(&ends).map(|(it, (reference, status))| Reported {
            message: it.message(),
            ids: it.original.ids.clone().instructed_as(it.id.clone()),
            reference: Some(*reference),
            status,
        })))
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

    /// Takes the attempts in order. Each follows a proved rejection of all earlier ones, so one settles at most.
    async fn repay(&self, repayment: &Repayment, reader: &Reader) -> Answer<(Reference, Status)> {
        let reach = reader.known.roll.directory.reach(&repayment.payer());
        for number in 1..=Return::MAX_ATTEMPTS {
            let attempt = repayment.attempt(number, &reader.keys.secret);
            let (reference, (action, details)) = (attempt.reference, &attempt.direct);
            let first = match reach {
                Reach::Direct => {
                    let payment = Payment::new(Name::lasting(reference), action.clone());
                    self.first_outcome(&Payment { details: details.clone(), ..payment }).await?
                }
                _ => self.deliver(reference, &attempt.message, &attempt.plaintext, reader).await?,
            };
            if self.is_own(first.id, reference, &attempt.message, &Details::NONE)
                || self.is_own(first.id, reference, action, details)
            {
                return Ok((reference, final_status(first)));
            } else if !first.outcome.is_rejected() {
                let cause = "has returned the payment, and differs from this";
                return Err(self.conflict(first, reference, cause).await);
            }
        }
        let most = Return::MAX_ATTEMPTS;
        Err(Refusal::new(409, "conflict", format_args!("{most} returns of it have been rejected")))
    }

    /// Delivers each transaction of a recall or of its answer, unless any account of its assignee has had it.
    pub(super) async fn tell_all(&self, tellings: &[Telling], reader: &Reader) -> Answer<String> {
        let directory = &reader.known.roll.directory;
        // They have one assignee.
        let (present, mut others) =
            (tellings[0].receiver(directory), tellings[0].receivers(directory));
        others.retain(|it| present.as_ref() != Ok(it));
        let references =
            tellings.iter().flat_map(|it| others.iter().map(|&other| it.reference(other)));
        let logged = self.logged(references.collect()).await?;
        let tell = async |telling: &Telling| {
            let earlier =
                others.iter().find_map(|&it| Some((it, *logged.get(&telling.reference(it))?)));
            let receiver =
                earlier.map_or(present.clone(), |it| Ok(it.0)).map_err(Refusal::malformed)?;
            let (account, reference) = (self.teller().account(), telling.reference(receiver));
            let (action, plaintext) = telling.order(account, receiver, &reader.keys.secret);
            let first = match earlier {
                Some((_, first)) => first,
                None => self.deliver(reference, &action, &plaintext, reader).await?,
            };
            if !self.is_own(first.id, reference, &action, &Details::NONE) {
                let cause = "has delivered another message with its id";
                return Err(self.conflict(first, reference, cause).await);
            }
            Ok((reference, final_status(first)))
        };
        let told =
            join_all(tellings.iter().map(tell)).await.into_iter().collect::<Answer<Vec<_>>>()?;
        Ok(super::report(tellings.iter().zip(&told).map(|(it, (reference, status))| Reported {
            message: it.message(),
            ids: it.ids.clone(),
            reference: Some(*reference),
            status,
        })))
    }

    /// The first outcome of `reference`, which is that of `message` unless it has had one.
    async fn deliver(
        &self,
        reference: Reference,
        message: &Action,
        plaintext: &Plaintext,
        reader: &Reader,
    ) -> Answer<Record> {
        let Action::Message(order) = message else { unreachable!("it has a plaintext") };
        let Reach::Sealed(key) = reader.known.roll.directory.reach(&order.receiver) else {
            let earlier = self.logged(vec![reference]).await?.remove(&reference);
            return earlier.ok_or_else(|| no_key(order.receiver));
        };
        let letter = Some(Letter { key, plaintext: plaintext.pack().map_err(Refusal::malformed)? });
        let payment = Payment::new(Name::lasting(reference), message.clone());
        self.first_outcome(&Payment { letter, ..payment }).await
    }

    async fn first_outcome(&self, payment: &Payment) -> Answer<Record> {
        match self.pay(payment).await? {
            Paid::Now(first) | Paid::Before(first) | Paid::Conflict(first) => Ok(first),
            Paid::Refused(error) => Err(Refusal::from(error).after_sending()),
        }
    }

    fn is_own(
        &self,
        id: TransferId,
        reference: Reference,
        action: &Action,
        details: &Details,
    ) -> bool {
        let bare = Order::new(self.teller().account(), reference, id.last_valid(), action.clone());
        Order { details: details.clone(), ..bare }.id() == id
    }
}
