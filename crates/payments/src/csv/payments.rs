//! Reads a file of payments, and refuses it unless every cell is understood.

use std::collections::HashMap;
use std::path::Path;

use jiff::ZonedDateTime;
use keyturn_chain::{AccountId, Amount, AssetTerms, Details, Memo, Reference};
use keyturn_client::ReferenceText;
use keyturn_files::{FileError, files};

use super::columns::{Column, REQUIRED, option_to_ignore};
use super::{dates, results, spreadsheet, table, titles};
use crate::payroll::FORMER_SEPARATOR;
use crate::{Created, Error, Expected, Payroll, Result, Row};

/// What a run may report of a row.
const OUTCOMES: [&str; 6] = ["settled", "rejected", "conflict", "refused", "not_sent", "unknown"];

/// The most digits that follow a comma in a sum of money.
const TAIL_DIGITS: usize = AssetTerms::MAX_DECIMALS as usize;

/// What is known of a file from outside it.
#[derive(Debug, Clone)]
pub struct Reader {
    pub sender: AccountId,
    /// Names of columns that say nothing of whether, when or how a row is paid.
    pub ignored: Vec<String>,
    /// Whether the rows above the header say nothing of that either.
    pub ignores_titles: bool,
    /// Whether the column `memo` is meant for everyone to read. Exports have private ones.
    pub has_public_memos: bool,
    pub expected: Expected,
    /// No row may be due later. The file's dates are in this zone.
    pub now: ZonedDateTime,
}

impl Reader {
    /// Reads the whole file, so that a bad row stops it before anything is paid.
    pub fn read(&self, path: &Path) -> Result<Payroll> {
        Ok(self.parse(&files::read(path)?).map_err(FileError::at(path))?)
    }

    /// As [`Self::read`], for the bytes of a file.
    pub fn parse(&self, bytes: &[u8]) -> Result<Payroll> {
        let text = table::decode(bytes)?;
        let required = table::Columns { required: &REQUIRED, quantity: Some("amount") };
        let table = table::Table::new(&text, required)?;
        let columns = Column::all_of(&table.header, &self.ignored)?;
        let telling = table.titles().find(|(_, title)| titles::has_digit_or_currency(title));
        if let Some((line, title)) = telling.filter(|_| !self.ignores_titles) {
            return Err(Error::bad_input(format_args!(
                "line {line}: \"{title:.80}\" stands above the header, and has a digit or a currency. \
                 Every row is paid now, in the account's own unit. If nothing above the header says \
                 otherwise, give --ignore-titles"
            )));
        }
        let is_results = columns.contains(&Column::Outcome);
        if columns.contains(&Column::Memo) && !is_results && !self.has_public_memos {
            return Err(Error::bad_input(
                "everyone can read a memo, for ever. Give --public-memos to send that column, or \
                 --ignore-column memo",
            ));
        }
        let (mut payroll, mut lines, mut total_line) = (Payroll::default(), HashMap::new(), None);
        table.rows(|row| {
            if let Some(line) = total_line {
                return Err(row.error(format_args!("it comes after the total on line {line}")));
            }
            if is_total(row) {
                total_line = Some(row.line);
                return check_total(row, payroll.total);
            }
            let payment = self.payment(row, &columns)?;
            if let Some(first) = lines.insert(payment.reference.reference(), row.line) {
                let text = payment.reference.as_str();
                return Err(
                    row.error(format_args!("line {first} has the same reference, {text:?}"))
                );
            }
            payroll.push(payment, details_of(row, &columns)?);
            Ok(())
        })?;
        self.expected.check(&payroll)?;
        for (row, payment) in payroll.rows.iter().zip(&mut payroll.payments) {
            let spellings = row.reference.before_separators().filter(|it| !lines.contains_key(it));
            payment.name.add_spellings(spellings);
        }
        Ok(payroll)
    }

    fn payment(&self, row: &table::Row, columns: &[Column]) -> Result<Row> {
        require_no_comment(row)?;
        require_uncut(row, columns)?;
        require_unshiftable(row, columns)?;
        for ((name, cell), &column) in row.cells().zip(columns).filter(|it| !it.0.1.is_empty()) {
            if column == Column::Spare {
                return Err(row.error(format_args!(
                    "a column with no name holds \"{cell:.80}\". A spreadsheet may have split a cell \
                     and changed the reference, so the row could be paid twice. Use the file as it \
                     was first written. If that has this column too, give it a name"
                )));
            }
            if let Some(cause) = self.objection(column, cell) {
                return Err(row.error(format_args!(
                    "{name} is \"{cell:.80}\", {cause}. If that column does not matter, give {}",
                    option_to_ignore(name)
                )));
            }
        }
        let (to, amount, reference) = (row.get("to")?, row.get("amount")?, reference_of(row)?);
        if amount == Amount(0) {
            return Err(row.error("the amount is zero"));
        }
        if self.expected.total.is_none()
            && let Some(number) = rival_of_amount(row, columns)
        {
            return Err(row.error(format_args!(
                "the amount {amount} and the \"{number:.80}\" beside it may be one number, or in \
                 the wrong columns. If they are right, give --expect-total from your own books"
            )));
        }
        Ok(Row { line: row.line, padded: padded_of(row, &reference)?, reference, to, amount })
    }

    /// Why paying the row now may not be what `cell` says.
    fn objection(&self, column: Column, cell: &str) -> Option<String> {
        match column {
            Column::From if cell.parse().ok() != Some(self.sender) => {
                Some(format!("but every row is paid from {}", self.sender))
            }
            Column::Date => match dates::latest_start(cell, self.now.time_zone()) {
                Some(start) if start <= self.now.timestamp() => None,
                Some(start) => Some(format!(
                    "which can mean {}, but every row is paid now",
                    self.now.time_zone().to_datetime(start).strftime("%Y-%m-%d at %H:%M")
                )),
                None => Some("which cannot be read as a day; write it like 2027-01-31".to_owned()),
            },
            Column::Created => cell.parse::<Created>().err().map(|cause| format!("but {cause}")),
            Column::Outcome if !OUTCOMES.iter().any(|it| it.eq_ignore_ascii_case(cell)) => {
                Some("which no run reports".to_owned())
            }
            _ => None,
        }
    }
}

/// Whether the row has nothing but its amount, and perhaps a word such as `Total`.
fn is_total(row: &table::Row) -> bool {
    let is_label = |cell: &str| {
        let labels = ["", "total", "totals", "grand total", "sum"];
        labels.iter().any(|label| label.eq_ignore_ascii_case(cell.trim_end_matches(':')))
    };
    row.cells().all(|(name, cell)| name == "amount" || is_label(cell))
}

fn check_total(row: &table::Row, sum: u128) -> Result<()> {
    match row.get::<u128>("amount")? {
        total if total == sum => Ok(()),
        total => Err(row.error(format_args!("the total is {total}, but the rows add up to {sum}"))),
    }
}

/// Programs differ on what marks a comment, so any sign counts that does not open a name or a UUID.
fn require_no_comment(row: &table::Row) -> Result<()> {
    match row.cells().next().and_then(|(_, cell)| cell.chars().next()) {
        Some(mark) if mark.is_ascii_punctuation() && !"\"'([{".contains(mark) => {
            Err(row.error(format_args!(
                "it begins with {mark}, which may mark a comment. Remove the row, or if it is to be \
                 paid as it stands, make `to` the first column"
            )))
        }
        _ => Ok(()),
    }
}

fn require_uncut(row: &table::Row, columns: &[Column]) -> Result<()> {
    row.require_uncut(|last| match columns[columns.len() - 1] {
        Column::Amount | Column::Reference | Column::Date | Column::Memo => true,
        // A time that is cut in its zone can still be read. An empty one is refused if it is needed.
        Column::Created => !row.text(last).is_empty(),
        Column::Hex if last == "former_hex" => !row.text(last).contains(FORMER_SEPARATOR),
        // Hex that is cut in part is refused as it stands.
        Column::To | Column::From | Column::Hex => row.text(last).is_empty(),
        Column::Outcome | Column::Text | Column::Spare => false,
    })
}

/// A split cell pushes the later ones to the right. That shows, unless only the reference changes
/// and the last cell was empty.
fn require_unshiftable(row: &table::Row, columns: &[Column]) -> Result<()> {
    let mut split = None;
    for ((_, cell), column) in row.cells().zip(columns) {
        split = split.or(row.may_be_split(cell).then_some((cell, false)));
        match column {
            Column::To | Column::Amount | Column::Hex if !cell.is_empty() => split = None,
            Column::Reference => split = split.map(|(cell, _)| (cell, true)),
            _ => {}
        }
    }
    match (split, row.cells().last()) {
        (Some((cell, true)), Some((_, ""))) => Err(row.error(format_args!(
            "a spreadsheet may split \"{cell:.80}\" at its separator, and so change the reference. \
             Begin the file with the columns reference,to,amount"
        ))),
        _ => Ok(()),
    }
}

/// A number beside the amount that may be a part of it, or the true amount. A row with a split cell
/// has as many cells as the header if it also leaves one out.
fn rival_of_amount<'r>(row: &'r table::Row, columns: &[Column]) -> Option<&'r str> {
    let at = columns.iter().position(|&column| column == Column::Amount)?;
    let number = |place: usize| {
        let (_, cell) = row.cells().nth(place)?;
        table::is_piece_of_number(cell).then_some((columns[place], cell))
    };
    let (has_commas, before) = (row.has_commas(), at.checked_sub(1));
    let is_text = |column| matches!(column, Column::Text | Column::Memo);
    // Nothing tells `52,50 euros` from an amount of 52 with the note `50 chairs`, or `53,50` from
    // one of 53 with the reference 50.
    if let Some((_, cell)) = row.cells().nth(at + 1).filter(|_| has_commas)
        && table::unit_of_number(cell).is_some_and(|unit| !unit.contains('"'))
        && (is_text(columns[at + 1])
            || (columns[at + 1] == Column::Reference
                && cell.parse::<Reference>().is_err()
                && row.text("reference_hex").is_empty()
                && cell.bytes().take_while(u8::is_ascii_digit).count() <= TAIL_DIGITS))
    {
        return Some(cell);
    }
    // A split further left would have pushed the id or the day out of its place.
    let may_be_pushed =
        before.is_some_and(|it| is_text(columns[it]) || columns[it] == Column::Reference);
    match (before.and_then(number), number(at + 1)) {
        (_, Some((column, cell))) if is_text(column) && may_be_pushed => Some(cell),
        (Some((column, cell)), _) if is_text(column) && has_commas => Some(cell),
        _ => None,
    }
}

fn details_of(row: &table::Row, columns: &[Column]) -> Result<Details> {
    let mut details = Details::NONE;
    if columns.contains(&Column::Created) {
        details.created = row.optional("created")?.map(|Created(ms)| ms);
    }
    if columns.contains(&Column::Memo) {
        let cell = row.optional::<String>("memo")?.unwrap_or_default();
        let text =
            if columns.contains(&Column::Outcome) { results::unmarked(&cell) } else { cell.into() };
        details.memo = Memo::new(text.as_bytes()).map_err(|it| row.error(it))?;
    }
    Ok(details)
}

/// The row's reference. The column `reference_hex` of a file of results shows any change to it, and
/// tells whether `'@A` stands for the reference `@A`.
fn reference_of(row: &table::Row) -> Result<ReferenceText> {
    row.get::<ReferenceText>("reference")?;
    // Release 0.1 hashed the white space around a reference, so the search needs it.
    let written: ReferenceText = row.padded("reference").parse().map_err(|it| row.error(it))?;
    let text = written.as_str();
    let Some(hex) = row.optional::<Reference>("reference_hex")? else {
        let split = row.may_be_split(text).then_some("two cells to some spreadsheets");
        let Some(meaning) = spreadsheet::other_meaning(text).or(split) else { return Ok(written) };
        return Err(row.error(format_args!(
            "the reference {text:?} reads as {meaning}, so the row could be paid again once the file \
             is saved or mended. If no run has paid the row in any spelling, give it a reference \
             such as PAY-1001. If one may have, pay that run's --results"
        )));
    };
    let bare = table::unescaped(text).and_then(|bare| bare.parse().ok());
    let mut readings = bare.into_iter().chain([written.clone()]);
    // Results of release 0.1 have the hash of a UUID.
    let is_meant = |it: &ReferenceText| it.reference() == hex || it.former().contains(&hex);
    readings.find(is_meant).ok_or_else(|| {
        row.error(format_args!(
            "the reference {text:?} is not that of reference_hex, so the row could be paid twice. \
             Put back what a spreadsheet has changed. For a new payment, empty reference_hex"
        ))
    })
}

fn padded_of(row: &table::Row, reference: &ReferenceText) -> Result<Vec<Reference>> {
    let cell = row.text("former_hex");
    if cell.is_empty() {
        return Ok(reference.padded());
    }
    let refuse = |error| row.error(format_args!("former_hex is \"{cell:.80}\": {error}"));
    cell.split(FORMER_SEPARATOR).map(|hex| hex.parse::<Reference>().map_err(refuse)).collect()
}
