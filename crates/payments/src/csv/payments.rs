//! Reading a file of payments.

use std::collections::HashMap;
use std::path::Path;
use std::time::UNIX_EPOCH;

use keyturn_chain::{AccountId, Amount, Reference};
use keyturn_client::ReferenceText;

use super::table;
use crate::payroll::FORMER_SEPARATOR;
use crate::{Payroll, Result, Row};

/// Columns that say who pays. They must agree with `--from`. Names are letters and digits alone,
/// and may end in `id`.
const SENDER_COLUMNS: &str = "from sender payer debtor fromaccount senderaccount payeraccount \
                              debtoraccount sourceaccount debitaccount fromwallet";
/// Columns that would have a row paid in another unit, in another direction or on another day.
const UNSUPPORTED_COLUMNS: &str = "ccy asset token unit denomination decimals direction";
/// The same, wherever these stand in a name.
const UNSUPPORTED_WORDS: &str =
    "currency debitcredit creditdebit executiondate valuedate scheduleddate";
/// Words for a day that may only describe the row. Paying now agrees with it once that day has come.
const DUE_WORDS: &str =
    "paymentdate paydate duedate datedue settlementdate effectivedate transferdate";
/// The same, for a column that may also hold other things than days, such as an amount that is due.
const MAYBE_DUE_WORDS: &str = "due schedule execut exctn payon payat payday dateofpay paymentday";

/// Reads the whole file first, so that a bad row stops it before anything is paid.
pub fn read(path: &Path, sender: AccountId) -> Result<Payroll> {
    let (mut payroll, mut seen) = (Payroll::default(), HashMap::new());
    let required = &["to", "amount", "reference"];
    table::read(path, table::Columns { required, quantity: Some("amount") }, |row| {
        // Hex or an id that is cut in part is refused as it stands.
        row.require_uncut(|column| match column {
            "amount" | "reference" => true,
            "reference_hex" => row.text(column).is_empty(),
            "former_hex" => !row.text(column).contains(FORMER_SEPARATOR),
            _ => {
                row.text(column).parse::<AccountId>().is_err()
                    && broken_rule(column, "", sender).is_some()
            }
        })?;
        check_other_columns(row, sender)?;
        let (to, amount, reference): (_, Amount, _) =
            (row.get("to")?, row.get("amount")?, reference_of(row)?);
        check_shift(row)?;
        let text = reference.as_str();
        if amount == Amount(0) {
            return Err(row.error("the amount is zero"));
        }
        if let Some(first) = seen.insert(reference.reference(), row.line) {
            return Err(row.error(format_args!("line {first} has the same reference, {text:?}")));
        }
        let padded = padded_of(row, &reference)?;
        payroll.push(Row { line: row.line, reference, to, amount, padded });
        Ok(())
    })?;
    Ok(payroll)
}

fn padded_of(row: &table::Row, reference: &ReferenceText) -> Result<Vec<Reference>> {
    let cell = row.text("former_hex");
    if cell.is_empty() {
        return Ok(reference.padded());
    }
    let refuse = |error| row.error(format_args!("former_hex is \"{cell:.80}\": {error}"));
    cell.split(FORMER_SEPARATOR).map(|hex| hex.parse::<Reference>().map_err(refuse)).collect()
}

fn check_shift(row: &table::Row) -> Result<()> {
    let unguarded: &[_] = match row.text("reference_hex") {
        "" => &["amount", "reference"],
        _ => &["amount"],
    };
    row.risk_of_shift("to", "amount", unguarded).map_or(Ok(()), |risk| {
        Err(row.error(format_args!(
            "the row could be paid twice, or with another amount: {risk}. If one may have, use \
             that run's --results"
        )))
    })
}

/// Other columns are passed over, unless the row would then be paid otherwise than it says.
fn check_other_columns(row: &table::Row, sender: AccountId) -> Result<()> {
    for (column, cell) in row.cells() {
        if let Some(rule) = broken_rule(column, cell, sender) {
            let remedy = "Check the rows, and then remove or rename that column";
            return Err(row.error(format_args!("{column} is {cell:.80}, but {rule}. {remedy}")));
        }
    }
    Ok(())
}

/// How every row is paid, if `column` speaks of that and `cell` does not say the same.
fn broken_rule(column: &str, cell: &str, sender: AccountId) -> Option<String> {
    let plain = column.replace(|letter: char| !letter.is_alphanumeric(), "");
    let is_among = |names: &str, own: &str| names.split(' ').any(|name| name == own);
    let has_any = |words: &str| words.split(' ').any(|word| plain.contains(word));
    let names_sender = is_among(SENDER_COLUMNS, plain.strip_suffix("id").unwrap_or(&plain));
    if names_sender && cell.parse().ok() != Some(sender) {
        return Some(format!("every row is paid from --from, whose id is {sender}"));
    }
    let differs = is_among(UNSUPPORTED_COLUMNS, &plain)
        || has_any(UNSUPPORTED_WORDS)
        || (has_any(DUE_WORDS) && start_of(cell).is_none_or(is_later))
        || (has_any(MAYBE_DUE_WORDS) && start_of(cell).is_some_and(is_later));
    differs.then(|| "every row is paid now, to its receiver, in the network's one unit".to_owned())
}

fn is_later(time: jiff::Timestamp) -> bool {
    time.as_second() > UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() as i64
}

/// When `cell` begins, if it is a day or a time. One with no offset is in UTC.
fn start_of(cell: &str) -> Option<jiff::Timestamp> {
    let time = |text: String| text.parse::<jiff::Timestamp>().ok();
    let day =
        |year: &str, month: &str, day: &str| time(format!("{year}-{month:0>2}-{day:0>2}T00:00Z"));
    let start = match Vec::from_iter(cell.split(['-', '/', '.']))[..] {
        [year, month, last] if year.len() == 4 => day(year, month, last),
        // Countries differ on which is the month, so the later reading counts.
        [one, other, year] => day(year, one, other).max(day(year, other, one)),
        _ => None,
    };
    start.or_else(|| time(cell.to_owned())).or_else(|| time(format!("{cell}Z")))
}

/// The row's reference, unless a spreadsheet may have changed it, or may do so later.
///
/// The column `reference_hex` of a file of results shows any change. It also tells whether `'@A`
/// stands for the reference `@A`.
fn reference_of(row: &table::Row) -> Result<ReferenceText> {
    row.get::<ReferenceText>("reference")?;
    // Release 0.1 hashed the white space around a reference, so the search needs it.
    let written: ReferenceText = row.padded("reference").parse().map_err(|it| row.error(it))?;
    let text = written.as_str();
    let Some(hex) = row.optional::<Reference>("reference_hex")? else {
        if table::outlasts_a_spreadsheet(text) && !has_padding_in_and_after_quotes(&written) {
            return Ok(written);
        }
        return Err(row.error(format_args!(
            "a spreadsheet takes the reference {text:?} for a number, a date, a formula or a \
             quotation and saves it changed, so the row could be paid twice. If no run has paid the \
             row, give its reference a prefix such as PAY-. If one may have, use that run's --results"
        )));
    };
    let bare = table::unescaped(text).and_then(|bare| bare.parse().ok());
    let mut readings = bare.into_iter().chain([written.clone()]);
    // Results of release 0.1 have the hash of a UUID.
    readings
        .find(|it: &ReferenceText| it.reference() == hex || it.former().contains(&hex))
        .ok_or_else(|| {
            row.error(format_args!(
            "the reference {text:?} is not that of reference_hex, so the row could be paid twice. \
             Put back what a spreadsheet has changed. For a new payment, empty reference_hex"
        ))
        })
}

/// Once a spreadsheet has dropped such quotes, the search cannot tell which spaces were inside.
fn has_padding_in_and_after_quotes(reference: &ReferenceText) -> bool {
    let inner = reference.as_str().strip_prefix('"').and_then(|it| it.strip_suffix('"'));
    inner.is_some_and(|it| it != it.trim()) && reference.as_given().ends_with(char::is_whitespace)
}
