//! Reading a hold, and ending one that is for the account.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use keyturn_chain::{Action, Height, Hold, Outcome, TransferId};
use keyturn_client::{HoldState, Paid, Record};
use keyturn_serve::extract::Path;

use crate::refusal::{Answer, Refusal};
use crate::wire::{ErrorBody, HoldAnswer};
use crate::{App, in_time, paths};

/// Whether a hold is open, or how it has ended.
#[utoipa::path(get, path = paths::HOLD, tag = "holds", params(("id" = String, Path)), responses((status = OK, body = HoldAnswer)))]
pub async fn hold(
    State(app): State<Arc<App>>,
    Path(id): Path<TransferId>,
) -> Answer<Json<HoldAnswer>> {
    Ok(Json(HoldAnswer::of(&app.hold(id).await?)))
}

/// Takes the money that is held for the account. It is safe to repeat.
#[utoipa::path(post, path = paths::ACCEPT, tag = "holds", params(("id" = String, Path)), responses(
    (status = OK, body = HoldAnswer),
    (status = CONFLICT, body = ErrorBody, description = "It has ended otherwise, or the chain has rejected this."),
))]
pub async fn accept(
    State(app): State<Arc<App>>,
    Path(id): Path<TransferId>,
) -> Answer<Json<HoldAnswer>> {
    app.end_hold(id, End::Accept).await.map(Json)
}

/// Gives that money back to its sender. It is safe to repeat.
#[utoipa::path(post, path = paths::DECLINE, tag = "holds", params(("id" = String, Path)), responses(
    (status = OK, body = HoldAnswer),
    (status = CONFLICT, body = ErrorBody, description = "It has ended otherwise, or the chain has rejected this."),
))]
pub async fn decline(
    State(app): State<Arc<App>>,
    Path(id): Path<TransferId>,
) -> Answer<Json<HoldAnswer>> {
    app.end_hold(id, End::Decline).await.map(Json)
}

#[derive(Clone, Copy)]
enum End {
    Accept,
    Decline,
}

impl App {
    pub(super) async fn hold_blocks(&self, time: Duration) -> Answer<u32> {
        if self.light().newest().is_none() {
            self.read(async { Ok(self.light().tip().await?) }).await?;
        }
        Ok(keyturn_payments::hold_blocks(self.light(), time)?)
    }

    async fn hold(&self, id: TransferId) -> Answer<(Hold, HoldState)> {
        self.read(async { Ok(self.light().hold(id).await?) }).await
    }

    /// An earlier outcome as it stands now: that of a hold's end in place of `Held`.
    pub(super) async fn up_to_date(&self, record: Record) -> Answer<Record> {
        self.as_of(None, record).await
    }

    /// The same, where the `present` height may have been read since the request came.
    pub(super) async fn as_of(&self, present: Option<Height>, record: Record) -> Answer<Record> {
        if record.outcome != Outcome::Held {
            return Ok(record);
        }
        let read = async {
            Ok(match present {
                Some(tip) => self.light().hold_from(record.id, tip.max(record.height)).await?,
                None => self.light().hold(record.id).await?,
            })
        };
        Ok(match self.queued_read(Box::pin(read)).await? {
            (_, HoldState::Ended(end)) => Record { outcome: end.outcome, ..record },
            (_, HoldState::Open { .. }) => record,
        })
    }

    /// Succeeds only if the hold has then ended that way.
    async fn end_hold(&self, id: TransferId, end: End) -> Answer<HoldAnswer> {
        let wanted = match end {
            End::Accept => "accepted",
            End::Decline => "declined",
        };
        let (light, own) = (self.light(), self.teller().account());
        let _place = self.ends.try_acquire().map_err(|_| Refusal::busy("ends of holds"))?;
        let read = async {
            if let Some(open) = self.open_holds.find(id).await {
                return Ok(open);
            }
            let _turn = self.queued_reads.acquire().await;
            Ok(Box::pin(light.hold(id)).await?)
        };
        let (hold, mut state) = in_time(read).await?;
        if hold.pledge.receiver != own {
            return Err(Refusal::malformed(format_args!(
                "the hold is for {}",
                hold.pledge.receiver
            )));
        }
        if let HoldState::Open { .. } = state {
            let (teller, pledge) = (self.teller(), Arc::new(hold.pledge.clone()));
            let reference = pledge.reference;
            let paid = match end {
                End::Accept => {
                    self.wait_for((reference, &Action::Accept(pledge)), teller.accept(&hold))
                        .await?
                }
                End::Decline => {
                    self.wait_for((reference, &Action::Decline(pledge)), teller.decline(&hold))
                        .await?
                }
            };
            let record = match paid {
                Paid::Now(record) | Paid::Before(record) => record,
                Paid::Refused(error) => return Err(Refusal::new(503, &error.code(), error)),
                Paid::Conflict(_) => return Err(Refusal::busy("orders")),
            };
            if !record.outcome.is_rejected() {
                return Ok(HoldAnswer::new(&hold, wanted, record.height));
            }
            (_, state) = self.hold(id).await?;
            if let (HoldState::Open { .. }, Outcome::Rejected(reason)) = (&state, record.outcome) {
                return Err(Refusal::new(
                    409,
                    "rejected",
                    format_args!("the hold is still open: {reason}"),
                ));
            }
        }
        if state.name() != wanted {
            return Err(Refusal::new(
                409,
                state.name(),
                format_args!("the hold is {} already", state.name()),
            ));
        }
        Ok(HoldAnswer::of(&(hold, state)))
    }
}
