//! ISO 20022: the route that takes every message, and what all kinds share.

mod answers;
pub mod disclosure;
mod enquiries;
pub mod inbox;
mod letters;
mod moved;
mod returns;
mod tellings;
mod transfers;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use futures_util::future::OptionFuture;
use jiff::ZonedDateTime;
use keyturn_chain::{AccountId, LogProof, Reference};
use keyturn_client::Record;
use keyturn_iso20022::{MAX_BYTES, Other, Proved, Reported, Submission, write_report};
use keyturn_payments::period::now_ms;
use keyturn_serve::extract::{Payload, typed};
use tokio::time::{Instant, timeout};

use self::transfers::Request;
use crate::post::{Reader, USUAL_TRANSFER};
use crate::refusal::{Answer, Refusal};
use crate::wire::ErrorBody;
use crate::{App, READ_TIMEOUT, members, paths};

pub const XML: &str = "application/xml";
/// How long after a deadline a request still waits for the chain to expire its hold.
const EXPIRY_GRACE: Duration = Duration::from_secs(8);
/// How long a message waits for a new block that may show the clock to be right.
const BLOCK_PATIENCE: Duration = Duration::from_secs(5);
/// How often a message is sealed, if the other bank changes its key meanwhile.
const MOST_TRIES: usize = 3;

/// A message up to this size takes less time to read or answer than to hand to another thread.
const SHORT_BYTES: usize = 8 << 10;

/// Takes a pacs.008, pacs.002, pacs.004, pacs.028, camt.056 or camt.029, and acts on each of its transactions
/// once. It answers with a pacs.002 when all have their outcome.
#[utoipa::path(post, path = paths::ISO_20022, tag = "payments", request_body(content = String, content_type = XML), responses(
    (status = OK, body = String, content_type = XML, description = "A pacs.002.001.10, with the status of each transaction."),
    (status = BAD_REQUEST, body = ErrorBody, description = "It is none of those messages, has an element that is refused, or a transaction lacks what names it. This request has sent nothing."),
    (status = CONFLICT, body = ErrorBody, description = "The payment `first` has the reference of a transaction, and may be that one. The others may be paid."),
    (status = GATEWAY_TIMEOUT, body = ErrorBody, description = "The chain has given no outcome yet. Send the same again."),
))]
pub async fn transfer(State(app): State<Arc<App>>, body: Payload<MAX_BYTES>) -> Answer {
    let size = if body.bytes.len() <= SHORT_BYTES { Size::Short } else { Size::Long };
    let ((submission, _room), came) = (app.parse(body, size).await?, app.arrival().await);
    let parsed = match submission {
        Submission::Transfers(it) => Parsed::Transfers(Request::new(it.into(), size, came.clone())),
        Submission::Other(it, objection) => Parsed::Other(it, objection),
    };
    let mut known = app.gateway.messaging.members.now(app.light()).await;
    let mut tries = 1;
    loop {
        let report = match &parsed {
            Parsed::Transfers(request) => app.pay_transfers(request, known).await,
            Parsed::Other(other, objection) => {
                Box::pin(app.act_on(other, objection.as_ref(), known, &came)).await
            }
        };
        match report {
            // The other bank has changed its key since the register was read.
            Err(refusal)
                if refusal.body.error.code == "stale_message_key" && tries < MOST_TRIES =>
            {
                tries += 1;
                known = app.gateway.messaging.members.since(app.light(), Instant::now()).await;
            }
            Err(refusal) if tries > 1 => return Err(refusal.after_sending()),
            report => return Ok(typed(XML, report?)),
        }
    }
}

/// When a message has been read. All its dates and deadlines are judged by this time.
#[derive(Clone)]
struct Arrival {
    at: Instant,
    now: ZonedDateTime,
    /// Whether the clock was right enough then for an order that has a date or a deadline.
    verdict: Answer<()>,
}

enum Parsed {
    Transfers(Request),
    /// With why no order may be sent for it.
    Other(Other, Option<Objection>),
}

/// A refusal that comes only after the look-up, since a transaction that has its outcome keeps its status.
type Objection = keyturn_iso20022::Error;

fn require_no(objection: Option<&Objection>) -> Answer<()> {
    objection.map_or(Ok(()), |cause| Err(Refusal::malformed(cause)))
}

fn report<'a>(transactions: impl IntoIterator<Item = Reported<'a>>) -> String {
    write_report(&Vec::from_iter(transactions), rand::random(), now_ms())
}

/// With no present register it sends nothing, but an earlier request may have.
fn stalled(refusal: Refusal) -> Refusal {
    Refusal::undecided().with(|body| {
        body.error.message = format!("{}: {}", body.error.message, refusal.body.error.message);
    })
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
    async fn arrival(&self) -> Arrival {
        let light = self.light();
        if self.clock.require_right(light).is_err() {
            // The newest block that it has seen may just be old.
            _ = timeout(BLOCK_PATIENCE, Box::pin(self.present.height(light))).await;
        }
        let verdict = self.clock.require_right(light);
        Arrival { at: Instant::now(), now: self.clock.now(light), verdict }
    }

    /// The message, and what it counts for toward the limits for as long as its transactions wait.
    async fn parse(
        &self,
        body: Payload<MAX_BYTES>,
        size: Size,
    ) -> Answer<(Submission, impl Send + use<>)> {
        let (turn, ends, others) =
            (self.turn(size).await, self.ends.clone(), self.transactions.clone());
        size.run(move || {
            let _turn = turn;
            let submission = Submission::parse(&body.bytes).map_err(Refusal::malformed)?;
            // A bank's answers must not wait behind its own credit transfers.
            let is_answer = matches!(submission, Submission::Other(Other::Answers(_), _));
            let room = if is_answer { ends } else { others };
            let places = room.try_acquire_many_owned(submission.count() as u32);
            Ok((submission, (places.map_err(|_| Refusal::busy("transactions"))?, body)))
        })
        .await
    }

    /// A long message takes many times its size while it is read.
    async fn turn(&self, size: Size) -> impl Send + use<> {
        OptionFuture::from((size == Size::Long).then(|| self.parsed.clone().acquire_owned())).await
    }

    async fn reader_of(&self, known: members::Known) -> Answer<Reader> {
        let messaging = &self.gateway.messaging;
        let keys = messaging.secret.get(known.roll.mailbox.as_ref()).await?;
        Ok(Reader { known, keys, currency: messaging.currency(self.light()).await? })
    }

    /// One that has every change of the register before `time`.
    async fn reader_since(&self, time: Instant) -> Answer<Reader> {
        self.reader_of(self.gateway.messaging.members.since(self.light(), time).await?).await
    }

    /// When a request that `came` then stops waiting for the end of a hold.
    fn patience_from(&self, came: Instant) -> Instant {
        let usual = came + self.gateway.messaging.answer_within + EXPIRY_GRACE;
        usual.max(Instant::now() + EXPIRY_GRACE).min(came + READ_TIMEOUT)
    }

    async fn act_on(
        &self,
        message: &Other,
        objection: Option<&Objection>,
        known: Answer<members::Known>,
        came: &Arrival,
    ) -> Answer<String> {
        let known = known.map_err(stalled)?;
        if known.roll.summary.is_none() {
            return Err(Refusal::malformed(
                "it is no pacs.008, and others need protocol version 7",
            ));
        }
        let reader = &self.reader_of(known).await?;
        match message {
            Other::Answers(answers) => {
                self.end_transfers(answers, objection, reader, came.at).await
            }
            Other::Returns(returns) => self.make_returns(returns, objection, reader, came).await,
            Other::Enquiries(asked) => {
                require_no(objection)?;
                self.enquire(asked, reader).await
            }
            Other::Tellings(tellings) => self.tell_all(tellings, objection, reader).await,
        }
    }

    /// The outcomes that the chain's log has for any of `references`.
    async fn logged(&self, references: Vec<Reference>) -> Answer<HashMap<Reference, Record>> {
        self.logged_of(self.teller().account(), references).await
    }

    async fn logged_of(
        &self,
        account: AccountId,
        mut references: Vec<Reference>,
    ) -> Answer<HashMap<Reference, Record>> {
        if references.is_empty() {
            return Ok(HashMap::new());
        }
        references.sort_unstable();
        references.dedup();
        let mut found = HashMap::new();
        let note =
            |it: LogProof| _ = found.insert(it.entry.key.reference, Record::logged(&it.entry));
        // It is boxed, so that it takes no memory while it waits for its turn.
        let read =
            async { Ok(Box::pin(self.light().log_entries(account, &references, note)).await?) };
        self.queued_read(read).await?;
        Ok(found)
    }
}
