//! Files that prove a message to a third party.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use itertools::Itertools;
use keyturn_chain::{Action, Fact, Hold, Message, Order, Outcome, Purpose, Subject};
use keyturn_crypto::Salt;
use keyturn_iso20022::{Kind, MAX_DOCUMENT_BYTES};
use keyturn_serve::extract::{Path, Payload};

use super::{Request, Size, XML};
use crate::post::commitment;
use crate::refusal::{Answer, Refusal};
use crate::routes::pay::DIFFERS;
use crate::wire::{Disclosure, ErrorBody};
use crate::{App, paths};

/// A message of the inbox, with its salt and its proofs. Whoever gets the file can read the message.
#[utoipa::path(get, path = paths::MESSAGE, tag = "payments", params(("id" = String, Path, description = "From the inbox.")), responses(
    (status = OK, body = Disclosure),
    (status = NOT_FOUND, body = ErrorBody, description = "No message has this id."),
    (status = CONFLICT, body = ErrorBody, description = "It does not open, or does not give its commitment."),
))]
pub async fn received(
    State(app): State<Arc<App>>,
    Path(text): Path<String>,
) -> Answer<Json<Disclosure>> {
    let unknown = || Refusal::new(404, "not_found", "the inbox has no sealed message with this id");
    let id = app.post.read_id(&text).ok_or_else(unknown)?;
    let read = async {
        let reader = app.reader_of(app.gateway.messaging.members.now(app.light()).await?).await?;
        let entry = app.post.find(id).await?.ok_or_else(unknown)?;
        let commitment = commitment(&entry).ok_or_else(unknown)?;
        let plaintext = app.post.unseal(&app.post.letters_with(&entry).await?, &entry, &reader);
        let unproved = |problem| Refusal::new(409, "unreadable", problem);
        let plaintext = plaintext.map_err(unproved)?;
        let content = plaintext.content().map_err(|cause| unproved(cause.to_string()))?;
        if plaintext.salt.commit(&plaintext.kind, &content) != commitment {
            return Err(unproved("it does not give its order's commitment".to_owned()));
        }
        let purpose = match entry.outcome {
            Outcome::Held => Purpose::Hold(entry.amount),
            Outcome::Settled => Purpose::Pay(entry.amount),
            _ => Purpose::Tell,
        };
        let message = Message { receiver: app.teller().account(), commitment, purpose };
        let (sender, last_valid) = (entry.counterparty, entry.transfer.last_valid());
        let order =
            Order::new(sender, entry.reference, last_valid, Action::Message(message.into()));
        let order = Order { details: entry.details, ..order };
        app.disclose(order, plaintext.kind, content, plaintext.salt).await
    };
    app.read(read).await.map(Json)
}

/// The same for a credit transfer that this account has made, from a pacs.008 with that one transaction.
/// It sends nothing.
#[utoipa::path(post, path = paths::DISCLOSE, tag = "payments", request_body(content = String, content_type = XML), responses(
    (status = OK, body = Disclosure),
    (status = CONFLICT, body = ErrorBody, description = "Another order has its reference."),
))]
pub async fn sent(
    State(app): State<Arc<App>>,
    body: Payload<MAX_DOCUMENT_BYTES>,
) -> Answer<Json<Disclosure>> {
    let read = async {
        let message = keyturn_iso20022::Message::parse(&body.bytes).map_err(Refusal::malformed)?;
        let content = message.only_content().map_err(Refusal::malformed)?;
        let reader = app.reader_of(app.gateway.messaging.members.now(app.light()).await?).await?;
        let request = Request::new(message.into(), Size::Short, app.arrival().await);
        let plan = app.plan(&request, &reader).await?;
        let (account, it) =
            (app.teller().account(), plan.iter().exactly_one().expect("it has one"));
        let first = app.logged(vec![it.reference]).await?.remove(&it.reference);
        let first =
            first.ok_or_else(|| Refusal::new(503, "unknown", "no node shows an order of it"))?;
        let Some(order) = it.order_of_hold(account, first.id) else {
            return Err(app.conflict(first, it.reference, DIFFERS).await);
        };
        let salt = reader.keys.secret.salt(&account.0, &it.reference.0);
        app.disclose(order, Kind::Transfer.name().to_owned(), content, salt).await
    };
    app.read(read).await.map(Json)
}

impl App {
    /// `order` is known to be committed.
    async fn disclose(
        &self,
        order: Order,
        kind: String,
        content: String,
        salt: Salt,
    ) -> Answer<Disclosure> {
        let end = Hold::of(&order, Default::default(), 0).map(|it| Fact::End(it.pledge));
        let facts = Vec::from_iter([Fact::Order(order)].into_iter().chain(end));
        let mut files = Vec::new();
        for fact in Box::pin(self.light().facts(&facts)).await?.into_iter().map_while(|it| it) {
            files.push(hex::encode(self.prove(Subject::Fact(fact.into())).await?.to_bytes()));
        }
        let mut files = files.into_iter();
        let receipt =
            files.next().ok_or_else(|| Refusal::new(503, "unknown", "no node proves its order"))?;
        Ok(Disclosure { kind, content, salt: hex::encode(salt.0), receipt, end: files.next() })
    }
}
