//! Requests for an order. Whatever could be read in two ways is refused.

use std::collections::HashSet;
use std::str::FromStr;
use std::time::Duration;

use keyturn_chain::{AccountId, Action, Amount, Details, Memo, Order};
use keyturn_client::{Payment, ReferenceText};
use keyturn_payments::Created;
use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer};
use serde_json::Value;
use serde_json::value::RawValue;
use utoipa::ToSchema;

/// The most bytes in the body of a request to pay.
pub const MAX_PAYMENT_BYTES: usize = 4 << 10;
const MAX_REFERENCE_LETTERS: usize = 256;
/// JavaScript and many other languages round a larger number.
const MAX_EXACT_NUMBER: u64 = (1 << 53) - 1;

#[derive(Debug, Clone, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PaymentRequest {
    /// Your own name for the payment: a UUID, or up to 256 ASCII letters, digits and signs.
    #[schema(value_type = String)]
    pub reference: Name,
    /// The receiver's account.
    #[schema(value_type = String)]
    #[serde(deserialize_with = "receiver")]
    pub to: AccountId,
    /// A whole number of the smallest unit. Below 2^53 it may also be a JSON number.
    #[schema(value_type = String)]
    #[serde(deserialize_with = "amount")]
    pub amount: Amount,
    /// Up to 140 bytes, which everyone can read.
    #[schema(value_type = Option<String>)]
    #[serde(default, deserialize_with = "memo")]
    pub memo: Memo,
    /// When a dated account's payment was created: RFC 3339, or milliseconds since 1970.
    #[schema(value_type = Option<String>)]
    pub created: Option<Time>,
    /// Only reserve the money. It comes back unless the receiver accepts it within this many seconds.
    #[schema(value_type = u64, required = false)]
    #[serde(default, deserialize_with = "hold")]
    pub hold: Option<Duration>,
}

/// Payments that are to settle together.
#[derive(Debug, Clone, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AtomicRequest {
    /// From 1 to 256. Each has a reference of its own, and no `hold`.
    #[serde(deserialize_with = "objects")]
    pub payments: Vec<PaymentRequest>,
}

/// An issuer's order to create or destroy money in its own account.
#[derive(Debug, Clone, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SupplyRequest {
    /// As that of a payment.
    #[schema(value_type = String)]
    pub reference: Name,
    #[schema(value_type = String)]
    #[serde(deserialize_with = "amount")]
    pub amount: Amount,
    #[schema(value_type = Option<String>)]
    #[serde(default, deserialize_with = "memo")]
    pub memo: Memo,
}

/// An issuer's order to suspend or reinstate an account of its asset.
#[derive(Debug, Clone, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SuspensionRequest {
    /// As that of a payment. A repeat changes nothing, even if a later order has undone the first.
    #[schema(value_type = String)]
    pub reference: Name,
    #[schema(value_type = String)]
    #[serde(deserialize_with = "account")]
    pub account: AccountId,
    /// Has a suspension stop just one direction.
    #[schema(inline)]
    pub only: Option<Direction>,
    #[schema(value_type = Option<String>)]
    #[serde(default, deserialize_with = "memo")]
    pub memo: Memo,
}

#[derive(Debug, Clone, Copy, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    Debits,
    Credits,
}

/// Terms to draw up.
#[derive(Debug, Clone, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TermsRequest {
    /// A name that no earlier terms of these parties had. All their references begin with it.
    pub name: String,
    /// The account that will settle them.
    #[schema(value_type = String)]
    #[serde(deserialize_with = "settler")]
    pub settler: AccountId,
    /// Up to 256. The settler's own payments are moved to the end.
    pub legs: Vec<LegRequest>,
}

#[derive(Debug, Clone, Copy, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct LegRequest {
    #[schema(value_type = String)]
    #[serde(deserialize_with = "payer")]
    pub from: AccountId,
    #[schema(value_type = String)]
    #[serde(deserialize_with = "receiver")]
    pub to: AccountId,
    /// As that of a payment.
    #[schema(value_type = String)]
    #[serde(deserialize_with = "amount")]
    pub amount: Amount,
}

/// A reference, in a body or a path.
#[derive(Debug, Clone)]
pub struct Name(pub ReferenceText);

/// Milliseconds since 1970.
#[derive(Debug, Clone, Copy)]
pub struct Time(pub u64);

impl PaymentRequest {
    pub fn parse(body: &[u8]) -> Result<Self, String> {
        object(body, "reference, to and amount")
    }

    /// The payment, were it not to be held.
    pub fn payment(&self) -> Payment {
        let pay = Action::Pay { receiver: self.to, amount: self.amount };
        let details = Details { created: self.created.map(|it| it.0), memo: self.memo.clone() };
        Payment { details, ..Payment::new(self.reference.0.clone(), pay) }
    }
}

impl AtomicRequest {
    pub fn parse(body: &[u8]) -> Result<Self, String> {
        let (request, mut seen): (Self, _) = (object(body, "payments")?, HashSet::new());
        if !(1..=Order::MAX_MEMBERS).contains(&request.payments.len()) {
            return Err(format!("payments: expected from 1 to {}", Order::MAX_MEMBERS));
        }
        for PaymentRequest { reference: Name(text), hold, .. } in &request.payments {
            if hold.is_some() {
                return Err("hold: an atomic bulk cannot make one".into());
            } else if !seen.insert(text.reference()) {
                return Err(format!("reference: two payments have {}", text.as_str()));
            }
        }
        Ok(request)
    }
}

impl<'de> Deserialize<'de> for Name {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        field(from, "reference", |value| match text(value)? {
            text if text.len() > MAX_REFERENCE_LETTERS => {
                Err(format!("it may have at most {MAX_REFERENCE_LETTERS} letters"))
            }
            text => parsed(text).map(Self),
        })
    }
}

impl<'de> Deserialize<'de> for Time {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        field(from, "created", |value| match whole_number(value) {
            Some(ms) => Ok(Self(ms)),
            None => parsed(value.as_str().unwrap_or_default()).map(|Created(ms)| Self(ms)),
        })
    }
}

/// Reads a JSON object, which must have these `fields`.
pub(crate) fn object<T: DeserializeOwned>(body: &[u8], fields: &str) -> Result<T, String> {
    // `serde` would take a list for the fields in their order.
    if !body.trim_ascii_start().starts_with(b"{") {
        return Err(format!("the body must be a JSON object with {fields}"));
    }
    serde_json::from_slice(body).map_err(|error| error.to_string())
}

fn objects<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<PaymentRequest>, D::Error> {
    let parse = |(number, text): (u32, Box<RawValue>)| {
        PaymentRequest::parse(text.get().as_bytes())
            .map_err(|cause| Error::custom(format_args!("payment {number}: {cause}")))
    };
    (1..).zip(Vec::deserialize(from)?).map(parse).collect()
}

fn account<'de, D: Deserializer<'de>>(from: D) -> Result<AccountId, D::Error> {
    field(from, "account", |value| parsed(text(value)?))
}

fn settler<'de, D: Deserializer<'de>>(from: D) -> Result<AccountId, D::Error> {
    field(from, "settler", |value| parsed(text(value)?))
}

fn payer<'de, D: Deserializer<'de>>(from: D) -> Result<AccountId, D::Error> {
    field(from, "from", |value| parsed(text(value)?))
}

fn receiver<'de, D: Deserializer<'de>>(from: D) -> Result<AccountId, D::Error> {
    field(from, "to", |value| parsed(text(value)?))
}

fn amount<'de, D: Deserializer<'de>>(from: D) -> Result<Amount, D::Error> {
    let rule =
        r#"expected a whole number of the smallest unit, from 1 to below 2^64, such as "1250""#;
    field(from, "amount", |value| Ok(Amount(whole_number(value).filter(|&it| it > 0).ok_or(rule)?)))
}

fn memo<'de, D: Deserializer<'de>>(from: D) -> Result<Memo, D::Error> {
    field(from, "memo", |value| match value {
        Value::Null => Ok(Memo::default()),
        _ => Memo::new(text(value)?.as_bytes()).map_err(|error| error.to_string()),
    })
}

/// A null is refused, since a caller who meant to hold must never pay.
fn hold<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Duration>, D::Error> {
    let rule = "expected a whole number of seconds";
    field(from, "hold", |value| Ok(Some(Duration::from_secs(whole_number(value).ok_or(rule)?))))
}

/// Reads one value, and names it in any error.
fn field<'de, D: Deserializer<'de>, T>(
    from: D,
    name: &str,
    read: impl FnOnce(&Value) -> Result<T, String>,
) -> Result<T, D::Error> {
    read(&Value::deserialize(from)?).map_err(|cause| Error::custom(format_args!("{name}: {cause}")))
}

fn text(value: &Value) -> Result<&str, &'static str> {
    value.as_str().ok_or("expected a string")
}

fn parsed<T: FromStr<Err: ToString>>(text: &str) -> Result<T, String> {
    text.parse().map_err(|error: T::Err| error.to_string())
}

fn whole_number(value: &Value) -> Option<u64> {
    match value {
        Value::String(text) if text.bytes().all(|it| it.is_ascii_digit()) => text.parse().ok(),
        _ => value.as_u64().filter(|&number| number <= MAX_EXACT_NUMBER),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(fields: &str) -> Result<Payment, String> {
        let body = format!(r#"{{"to": "{}", {fields}}}"#, "ab".repeat(32));
        PaymentRequest::parse(body.as_bytes()).map(|request| request.payment())
    }

    #[test]
    fn an_amount_is_whole_positive_and_exact() {
        let pay = |amount: &str| read(&format!(r#""reference": "A", "amount": {amount}"#));
        assert_eq!(pay("1250").unwrap(), pay(r#""1250""#).unwrap());
        assert!(pay(r#""18446744073709551615""#).is_ok());
        let wrong = r#"12.5 12.0 1e3 -1 -0 0 null true [5] 9007199254740993 "" "12.50" "1,250" "+5"
            "-5" "0" "1e3" "0x10" "٥" "18446744073709551616""#;
        for amount in wrong.split_whitespace() {
            assert!(pay(amount).unwrap_err().starts_with("amount: expected a whole"), "{amount}");
        }
    }

    #[test]
    fn each_spelling_of_a_time_names_the_same_payment() {
        let pay = |time| read(&format!(r#""reference": "A", "amount": 1, "created": {time}"#));
        for time in [r#""2027-01-06T17:00:00.250Z""#, r#""2027-01-06T18:00:00.25+01:00""#] {
            assert_eq!(pay(time).unwrap(), pay("1799254800250").unwrap());
        }
        for time in [r#""2027-01-06T17:00:00""#, r#""2027-01-06""#, "1.5", "-1"] {
            assert!(pay(time).unwrap_err().starts_with("created: "), "{time}");
        }
    }

    #[test]
    fn a_field_that_is_unknown_repeated_missing_or_odd_is_named() {
        let long = |name: &str| format!(r#""{name}": "{}""#, "a".repeat(257));
        for (fields, cause) in [
            (r#""reference": "A", "amount": 1, "currency": "EUR""#, "unknown field `currency`"),
            (r#""reference": "A", "amount": 1, "amount": 2"#, "duplicate field `amount`"),
            (r#""memo": null, "memo": "a""#, "duplicate field `memo`"),
            (r#""amount": 1"#, "missing field `reference`"),
            (r#""reference": " ""#, "reference: it is empty"),
            (r#""reference": 7"#, "reference: expected a string"),
            (r#""reference": "Café""#, "reference: a reference may hold only ASCII"),
            (&long("reference"), "reference: it may have at most 256"),
            (&long("memo"), "memo: the memo has 257 bytes"),
            (r#""reference": "A", "amount": 1} {"#, "trailing characters"),
        ] {
            assert!(read(fields).unwrap_err().starts_with(cause), "{:?}", read(fields));
        }
        let list = format!(r#"["A", "{}", 1, null, null]"#, "ab".repeat(32));
        assert!(PaymentRequest::parse(list.as_bytes()).is_err());
    }
}
