//! Reading a file of payments.

use std::collections::HashMap;
use std::path::Path;

use keyturn_chain::{AccountId, Action, Amount, Reference};
use keyturn_client::{Payment, Payments, ReferenceText, Search};

use crate::failure::{BAD_INPUT, Result, failure};
use crate::table;

/// The most digits of a number that a spreadsheet keeps.
const EXACT_DIGITS: usize = 15;
const HEX_DIGITS: usize = 32;
const UUID_LENGTH: usize = 36;
const MONTHS: &str =
    "january february march april may june july august september october november december";

/// Columns that say who pays. They must agree with `--from`.
const SENDER_COLUMNS: &str = "from sender payer debtor from_account sender_account payer_account \
                              debtor_account source_account debit_account";
/// Columns that would have a row paid in another unit, in another direction or on another day.
const UNSUPPORTED_COLUMNS: &str = "currency currency_code ccy asset token unit denomination decimals \
                                   direction debit_credit credit_debit execution_date value_date \
                                   requested_execution_date scheduled_date";

/// Figures from outside the file. Only these show that a file was cut off at the end of a line.
#[derive(Debug, clap::Args)]
pub struct Expected {
    /// Refuse the file unless it has this many payments
    #[arg(long, value_name = "N")]
    expect_rows: Option<usize>,
    /// Refuse the file unless its amounts add up to this
    #[arg(long, value_name = "AMOUNT")]
    expect_total: Option<u128>,
}

/// A whole file. Its rows and its payments are in the same order.
#[derive(Default)]
pub struct Payroll {
    pub rows: Vec<Row>,
    pub payments: Vec<Payment>,
    pub former: Vec<(Reference, u32)>,
    pub total: u128,
}

/// A payment, as the user wrote it.
pub struct Row {
    pub line: u64,
    pub reference: ReferenceText,
    pub to: AccountId,
    pub amount: Amount,
}

impl Payroll {
    pub fn payments<'a>(&'a self, search: &'a Search) -> Payments<'a> {
        Payments { list: &self.payments, former: &self.former, search: Some(search) }
    }

    pub fn push(&mut self, row: Row) {
        let place = self.rows.len() as u32;
        self.former.extend(row.reference.former().into_iter().map(|former| (former, place)));
        let action = Action::Pay { receiver: row.to, amount: row.amount };
        self.payments.push(Payment { reference: row.reference.reference(), action });
        self.total += u128::from(row.amount.0);
        self.rows.push(row);
    }

    /// Reads the whole file first, so that a bad row stops it before anything is paid.
    pub fn read(path: &Path, sender: AccountId) -> Result<Self> {
        let (mut payroll, mut seen) = (Self::default(), HashMap::new());
        let required = &["to", "amount", "reference"];
        table::read(path, table::Columns { required, quantity: Some("amount") }, |row| {
            check_other_columns(row, sender)?;
            let (to, amount, reference): (_, Amount, _) =
                (row.get("to")?, row.get("amount")?, reference_of(row)?);
            let text = reference.as_str();
            if !outlasts_a_spreadsheet(text) {
                return Err(row.error(format_args!(
                    "a spreadsheet takes the reference {text:?} for a number or a date and saves it \
                     changed, so the row could be paid twice. Give references a prefix such as PAY-"
                )));
            }
            if amount == Amount(0) {
                return Err(row.error("the amount is zero"));
            }
            if let Some(first) = seen.insert(reference.reference(), row.line) {
                return Err(
                    row.error(format_args!("line {first} has the same reference, {text:?}"))
                );
            }
            payroll.push(Row { line: row.line, reference, to, amount });
            Ok(())
        })?;
        Ok(payroll)
    }
}

impl Expected {
    pub fn check(&self, payroll: &Payroll) -> Result<()> {
        let (rows, total) = (payroll.rows.len(), payroll.total);
        if self.expect_rows.is_some_and(|it| it != rows)
            || self.expect_total.is_some_and(|it| it != total)
        {
            let found = format!("{rows} payments, {total} in all");
            return Err(failure(
                BAD_INPUT,
                format!("the file has {found}, which is not as expected"),
            ));
        }
        Ok(())
    }
}

/// Other columns are passed over, unless the row would then be paid otherwise than it says.
fn check_other_columns(row: &table::Row, sender: AccountId) -> Result<()> {
    for (column, cell) in row.cells() {
        let is_among = |names: &str| names.split(' ').any(|name| name == column);
        let rule = if is_among(SENDER_COLUMNS) && cell.parse().ok() != Some(sender) {
            format!("every row is paid from --from, whose id is {sender}")
        } else if is_among(UNSUPPORTED_COLUMNS) {
            "every row is paid now, to its receiver, in the network's one unit".to_owned()
        } else {
            continue;
        };
        let remedy = "Check the rows, and then remove or rename that column";
        return Err(row.error(format_args!("{column} is {cell:.80}, but {rule}. {remedy}")));
    }
    Ok(())
}

/// A file of results has `'@A` for the reference `@A`, and also for `'@A`. Its hex tells which.
fn reference_of(row: &table::Row) -> Result<ReferenceText> {
    let written: ReferenceText = row.get("reference")?;
    let Some(bare) = table::unescaped(written.as_str()) else { return Ok(written) };
    let hex: Option<Reference> = row.optional("reference_hex")?;
    let mut readings = bare.parse().into_iter().chain([written.clone()]);
    readings.find(|it: &ReferenceText| Some(it.reference()) == hex).ok_or_else(|| {
        row.error(format_args!(
            "the reference {:?} may stand for {bare:?}, so the row could be paid twice. Remove the \
             ' if --results added it, or keep that file's column reference_hex",
            written.as_str()
        ))
    })
}

/// Whether a spreadsheet saves this reference either unchanged, or in a form that fails this test.
fn outlasts_a_spreadsheet(text: &str) -> bool {
    if text.bytes().all(|byte| byte.is_ascii_digit()) {
        // Hex can be all digits by chance. A number that long is saved with an exponent.
        let is_hex = text.len() == HEX_DIGITS && !text.starts_with("00000000");
        return is_hex || text == "0" || (text.len() <= EXACT_DIGITS && !text.starts_with('0'));
    }
    // A UUID may be all digits by chance, and no spreadsheet reads five groups as a date.
    if text.len() == UUID_LENGTH && text.split('-').count() == 5 {
        return true;
    }
    let mantissa = text.split_once("E+").map_or(text, |(mantissa, _)| mantissa);
    let letters = mantissa.to_ascii_lowercase().replace(|c: char| !c.is_ascii_alphabetic(), "");
    let is_month = letters.len() >= 3 && MONTHS.split(' ').any(|month| month.starts_with(&letters));
    !letters.is_empty() && !is_month
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn references_that_a_spreadsheet_changes_are_told_from_those_that_it_keeps() {
        let (hex, counter) = ("07".repeat(16), format!("{:032x}", 5));
        for kept in ["0", "123", "123456789012345", "INV-0012", "SIZE+1", "PAY-MAR-27", "0a", &hex]
        {
            assert!(outlasts_a_spreadsheet(kept), "{kept}");
        }
        assert!(outlasts_a_spreadsheet("12345678-1234-4234-8234-123456789012"));
        let numbers =
            ["00123", "1234567890123456", "1.10", "+5", "1.23457E+15", "1,2E+15", &counter];
        for changed in numbers.into_iter().chain(["2027-01-06", "1/2", "10:30", "MAR-27"]) {
            assert!(!outlasts_a_spreadsheet(changed), "{changed}");
        }
    }
}
