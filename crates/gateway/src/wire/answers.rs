//! What callers get. Every figure in it has been verified.

use keyturn_api::{DetailsRecord, EntryRecord, OutcomeKind};
use keyturn_chain::{
    AccountId, AccountKind, Action, Amount, AssetCode, Details, Entry, Height, Hold, Pledge,
    Reason, Reference, Suspension, TransferId,
};
use keyturn_client::{HoldState, Record};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// What has become of another account's payment to this one.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReceivedAnswer {
    /// Only `settled` has moved money, and only `held` can still change.
    pub outcome: OutcomeKind,
    /// The block that gave it this outcome.
    #[schema(value_type = u64)]
    pub height: Height,
    /// That of the transfer which gave it this outcome.
    #[schema(value_type = String)]
    pub id: TransferId,
    /// That block's time in milliseconds since 1970, if a node still proves that.
    pub time: Option<u64>,
    #[schema(value_type = String)]
    pub from: AccountId,
    #[schema(value_type = String)]
    pub reference: Reference,
    #[schema(value_type = String)]
    pub amount: Amount,
    #[serde(flatten)]
    pub details: DetailsRecord,
}

/// The final outcome of a payment.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct PaymentAnswer {
    pub outcome: OutcomeKind,
    /// Why it was rejected, such as `insufficient_funds`.
    pub reason: Option<Reason>,
    /// Its block. Null only for a payment from before protocol version 5, if no node proves its block just then.
    pub height: Option<Height>,
    #[schema(value_type = String)]
    pub id: TransferId,
    /// True if the outcome is known to be another request's doing, and otherwise left out. No copy can
    /// know the opposite, since requests that overlap can send the very same order.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub earlier: bool,
    /// Its block's time in milliseconds since 1970, if a node still proves that.
    pub time: Option<u64>,
    /// The reference as statements show it, in hex.
    #[schema(value_type = String)]
    pub reference: Reference,
    /// Left out, as are the fields after it, if the answer has no more of the payment than its id.
    #[schema(value_type = Option<String>)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub to: Option<AccountId>,
    #[schema(value_type = Option<String>)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub amount: Option<Amount>,
    /// `issue`, `redeem`, `suspend` or `reinstate` for an issuer's order, which pays nobody.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub action: Option<String>,
    /// The account that it suspends or reinstates.
    #[schema(value_type = Option<String>)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub account: Option<AccountId>,
    #[serde(flatten)]
    pub details: DetailsRecord,
}

impl PaymentAnswer {
    /// An outcome from before this request, with nothing of its order.
    pub(crate) fn of(record: &Record, reference: Reference) -> Self {
        let ((outcome, reason), height) =
            (OutcomeKind::split(record.outcome), record.proved_height());
        let (time, to, amount, action, account, details) = Default::default();
        Self {
            outcome,
            reason,
            height,
            id: record.id,
            earlier: true,
            time,
            reference,
            to,
            amount,
            action,
            account,
            details,
        }
    }

    pub(crate) fn ordering(self, action: &Action, details: &Details) -> Self {
        let (this, named) = (Self { details: details.into(), ..self }, |it: &str| Some(it.into()));
        match *action {
            Action::Pay { receiver, amount } | Action::Hold { receiver, amount, .. } => {
                Self { to: Some(receiver), amount: Some(amount), ..this }
            }
            Action::Issue { amount } => {
                Self { action: named("issue"), amount: Some(amount), ..this }
            }
            Action::Redeem { amount } => {
                Self { action: named("redeem"), amount: Some(amount), ..this }
            }
            Action::Suspend { account, suspension } => {
                let verb = if suspension == Suspension::None { "reinstate" } else { "suspend" };
                Self { action: named(verb), account: Some(account), ..this }
            }
            _ => this,
        }
    }
}

/// The final outcome of an atomic bulk.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct AtomicAnswer {
    /// `settled` or `rejected`, as each of its payments is.
    pub outcome: OutcomeKind,
    /// In the order of the request.
    pub payments: Vec<PaymentAnswer>,
}

/// What has become of an attempt to settle terms.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct SettlementAnswer {
    /// `settled` if the terms have settled, by this attempt or another. `rejected` if this attempt moved
    /// nothing, and nodes show no other that did.
    pub outcome: OutcomeKind,
    /// Why this attempt was rejected.
    pub reason: Option<Reason>,
    /// The first leg, counted from 1, that has that reason.
    pub leg: Option<u64>,
    /// The block that settled the terms, or rejected this attempt.
    pub height: Height,
}

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct SupplyAnswer {
    pub assets: Vec<AssetAnswer>,
}

/// Only its supply is known until a proposal has named the network's first asset.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct AssetAnswer {
    #[schema(value_type = Option<String>)]
    pub code: Option<AssetCode>,
    pub decimals: Option<u8>,
    #[schema(value_type = Option<String>)]
    pub issuer: Option<AccountId>,
    /// The sum of all its balances and holds.
    #[schema(value_type = String)]
    pub supply: Amount,
}

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct AccountAnswer {
    #[schema(value_type = String)]
    pub id: AccountId,
    /// `lasting`, or `dated` if its payments need `created`.
    #[schema(value_type = String)]
    pub kind: AccountKind,
    /// The code of its asset, if that has one.
    #[schema(value_type = Option<String>)]
    pub asset: Option<AssetCode>,
    /// How many digits of an amount then stand after the point.
    pub decimals: Option<u8>,
    #[schema(value_type = String)]
    pub balance: Amount,
    /// The money in its open holds, which `balance` leaves out.
    #[schema(value_type = String)]
    pub held: Amount,
    /// Whether the issuer has stopped its debits, its credits or both.
    pub suspended: bool,
    /// The block that the balance is proved at.
    pub height: Height,
    /// That block's time, in milliseconds since 1970.
    pub time: u64,
}

/// What has become of a hold.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct HoldAnswer {
    #[schema(value_type = String)]
    pub id: TransferId,
    /// `held`, `accepted`, `declined` or `expired`. All but the first are final.
    pub state: String,
    /// The block that ended it, or else one up to which it is open.
    pub height: Height,
    #[schema(value_type = String)]
    pub sender: AccountId,
    #[schema(value_type = String)]
    pub receiver: AccountId,
    #[schema(value_type = String)]
    pub amount: Amount,
    /// Its sender's reference as statements show it, in hex.
    #[schema(value_type = String)]
    pub reference: Reference,
    /// The last height at which it can be accepted or declined.
    pub until: Height,
    #[serde(flatten)]
    pub details: DetailsRecord,
}

impl HoldAnswer {
    pub(crate) fn new(hold: &Hold, state: &str, height: Height) -> Self {
        let Hold {
            id,
            pledge: Pledge { sender, reference, receiver, amount, ref details },
            until,
            ..
        } = *hold;
        Self {
            id,
            state: state.to_owned(),
            height,
            sender,
            receiver,
            amount,
            reference,
            until,
            details: details.into(),
        }
    }

    pub(crate) fn of((hold, state): &(Hold, HoldState)) -> Self {
        Self::new(hold, state.name(), state.height())
    }
}

/// One entry of the account's statement.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Line {
    #[serde(flatten)]
    pub entry: EntryRecord,
    /// Its block's time, in milliseconds since 1970.
    pub time: u64,
}

impl Line {
    pub(crate) fn new(entry: &Entry, time: u64) -> Self {
        Self { entry: entry.into(), time }
    }
}

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct IncomingAnswer {
    pub payments: Vec<Line>,
    /// Store it together with the payments, and give it in the next request.
    pub cursor: String,
    /// Whether there are blocks after the cursor that this answer does not cover.
    pub more: bool,
}

/// Every entry of the blocks `from` to `through`.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct StatementAnswer {
    #[schema(value_type = String)]
    pub id: AccountId,
    pub from: Height,
    pub through: Height,
    /// The time of the first block, in milliseconds since 1970.
    pub from_time: u64,
    /// The time of the last block.
    pub time: u64,
    /// False if later blocks may still fall in the period.
    pub closed: bool,
    /// With `partial`, where the rest of the period starts. Null if there is no rest.
    pub next: Option<Height>,
    pub count: usize,
    #[schema(value_type = String)]
    pub opening_balance: Amount,
    pub credits: String,
    pub debits: String,
    #[schema(value_type = String)]
    pub closing_balance: Amount,
    pub entries: Vec<Line>,
}

/// The order that has a reference, as it stands now.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
#[serde(untagged)]
pub enum First {
    Known(PaymentAnswer),
    /// It has made a hold, and no node proves that to be open, or how it has ended.
    Unknown {
        outcome: Unknown,
        height: Height,
        #[schema(value_type = String)]
        id: TransferId,
        #[schema(value_type = String)]
        reference: Reference,
    },
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Unknown {
    Unknown,
}

/// The body of every answer whose status is not 200.
#[derive(Debug, Clone, Default, Serialize, Deserialize, ToSchema)]
pub struct ErrorBody {
    pub error: Cause,
    /// With `conflict` or `created_needed`, the order that has the reference.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub first: Option<First>,
    /// With `unpaid`, the height up to which that is proved.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unpaid_through: Option<Height>,
    /// In place of that, if a payment to this account has the reference.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unsent_through: Option<Height>,
    /// With `reused`, the last height at which this attempt can take effect.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub last_valid: Option<Height>,
    /// The id of the inbox's next message, if no node gives that.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub missing: Option<String>,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize, ToSchema)]
pub struct Cause {
    /// For programs, such as `conflict`.
    pub code: String,
    /// For people.
    pub message: String,
}
