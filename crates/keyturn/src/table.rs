//! The one reader of CSV files, as people and spreadsheets save them, and the one writer.
//!
//! The reader takes commas, semicolons or tabs, any line ending, columns in any order and letter case,
//! extra columns, empty rows, and title rows above the header.

use std::any::Any;
use std::fmt::Display;
use std::num::{IntErrorKind, ParseIntError};
use std::path::Path;
use std::str::FromStr;

use anyhow::Context;
use csv::{ReaderBuilder, StringRecord, Trim};
use serde_json::Value;

use crate::failure::{BAD_INPUT, Result, failure};
use crate::files;

/// How many rows may come before the header.
const MAX_TITLE_ROWS: usize = 20;

/// One data row. Its errors name the line, the column and the value.
pub struct Row<'a> {
    header: &'a [String],
    record: &'a StringRecord,
    /// The row's line in the file, from 1.
    pub line: u64,
}

/// Calls `parse` on each data row of the file `path`, whose header must have all `required`
/// columns, given in lower case.
pub fn read<T>(
    path: &Path,
    required: &[&str],
    parse: impl FnMut(&Row) -> Result<T>,
) -> Result<Vec<T>> {
    from_text(&files::read_text(path)?, required, parse).with_context(|| path.display().to_string())
}

/// Writes the fields `columns` of each of `rows` as CSV.
pub fn write(path: &Path, columns: &[&str], rows: impl Iterator<Item = Value>) -> Result<()> {
    let mut writer = csv::Writer::from_writer(Vec::new());
    writer.write_record(columns)?;
    for row in rows {
        writer.write_record(columns.iter().map(|&column| match &row[column] {
            Value::Null => String::new(),
            // A spreadsheet would run such text as a formula.
            Value::String(text) if text.starts_with(['=', '+', '-', '@', '\t', '\r']) => {
                format!("'{text}")
            }
            Value::String(text) => text.clone(),
            other => other.to_string(),
        }))?;
    }
    files::replace(path, &writer.into_inner()?)
}

fn from_text<T>(
    text: &str,
    required: &[&str],
    mut parse: impl FnMut(&Row) -> Result<T>,
) -> Result<Vec<T>> {
    // The CSV library counts lines by line feeds alone, and not those before a record.
    let text = text.replace("\r\n", "\n").replace('\r', "\n");
    let (delimiter, titles, header) = find_header(&text, required)?;
    let mut rows = Vec::new();
    for record in records(&text, delimiter).skip(titles + 1) {
        let (line, record) = record?;
        let row = Row { header: &header, record: &record, line };
        if record.iter().skip(header.len()).any(|cell| !cell.is_empty()) {
            let counts = format!("{} values for {} columns", record.len(), header.len());
            return Err(row.error(format_args!("{counts}; write numbers without separators")));
        }
        rows.push(parse(&row)?);
    }
    Ok(rows)
}

/// The rows that are not empty, with their lines.
fn records(text: &str, delimiter: u8) -> impl Iterator<Item = Result<(u64, StringRecord)>> {
    let mut builder = ReaderBuilder::new();
    builder.delimiter(delimiter).has_headers(false).flexible(true).trim(Trim::All);
    let records = builder.from_reader(text.as_bytes()).into_records();
    records.filter_map(move |record| match record {
        Ok(record) if record.iter().all(str::is_empty) => None,
        Ok(record) => {
            let start = record.position().expect("a reader notes each record's position");
            let rest = text.as_bytes()[start.byte() as usize..].iter();
            let blank_lines = rest.take_while(|&&byte| byte == b'\n').count() as u64;
            Some(Ok((start.line() + blank_lines, record)))
        }
        Err(error) => Some(Err(failure(BAD_INPUT, error))),
    })
}

/// The delimiter, the number of rows above the header, and the header.
fn find_header(text: &str, required: &[&str]) -> Result<(u8, usize, Vec<String>)> {
    let mut fewest_missing = required.to_vec();
    for delimiter in *b",;\t" {
        for (titles, record) in records(text, delimiter).take(MAX_TITLE_ROWS + 1).enumerate() {
            let name = |cell: &str| cell.to_lowercase().replace([' ', '-'], "_");
            let header: Vec<_> = record?.1.iter().map(name).collect();
            let count = |column: &str| header.iter().filter(|name| *name == column).count();
            let missing: Vec<_> = required.iter().copied().filter(|c| count(c) == 0).collect();
            if missing.is_empty() {
                return match header.iter().find(|name| !name.is_empty() && count(name) > 1) {
                    Some(name) => {
                        Err(failure(BAD_INPUT, format!("two columns are named {name:?}")))
                    }
                    None => Ok((delimiter, titles, header)),
                };
            }
            if missing.len() < fewest_missing.len() {
                fewest_missing = missing;
            }
        }
    }
    let (all, missing) = (required.join(","), fewest_missing.join(", "));
    Err(failure(BAD_INPUT, format!("expected a header row with {all}; missing: {missing}")))
}

impl Row<'_> {
    /// The cell's text, trimmed. It is empty if the file has no such column.
    pub fn text(&self, column: &str) -> &str {
        let index = self.header.iter().position(|name| name == column);
        index.and_then(|index| self.record.get(index)).unwrap_or_default()
    }

    pub fn get<T: FromStr<Err: Display + Any>>(&self, column: &str) -> Result<T> {
        self.optional(column)?.ok_or_else(|| self.error(format_args!("{column} is empty")))
    }

    pub fn optional<T: FromStr<Err: Display + Any>>(&self, column: &str) -> Result<Option<T>> {
        let text = self.text(column);
        let parsed = (!text.is_empty()).then(|| text.parse()).transpose();
        parsed.map_err(|error: T::Err| {
            let shown: String = text.chars().take(80).collect();
            let cause = match (&error as &dyn Any).downcast_ref().map(ParseIntError::kind) {
                Some(IntErrorKind::InvalidDigit) => {
                    "write a whole number in plain digits".to_owned()
                }
                _ => error.to_string(),
            };
            self.error(format_args!("{column} is {shown:?}: {cause}"))
        })
    }

    /// An error about this row.
    pub fn error(&self, message: impl Display) -> anyhow::Error {
        failure(BAD_INPUT, format_args!("line {}: {message}", self.line))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pairs(text: &str) -> Result<Vec<(u64, u64)>> {
        from_text(text, &["at_ms", "amount"], |row| Ok((row.get("at_ms")?, row.get("amount")?)))
    }

    #[test]
    fn every_way_of_saving_gives_the_same_rows() {
        for text in [
            "at_ms,amount\n1,2\n3,4\n",
            "At ms;AMOUNT\r\n1;2\r\n;\r\n\r\n3;4",
            "at_ms\tamount\r 1 \t2\r3\t4\t\t\r",
            "Payments, March\n\namount,note,at_ms\n\"2\",\"a,\nb\",1\n4,,3\n",
        ] {
            assert_eq!(pairs(text).unwrap(), [(1, 2), (3, 4)], "{text:?}");
        }
    }

    #[test]
    fn an_ambiguous_file_is_refused_with_the_cause() {
        for (text, cause) in [
            ("at_ms,amount\r\n\r\n1,2.5\r\n", "line 3: amount is \"2.5\""),
            ("at_ms,amount\n1,2,000\n", "line 2: 3 values for 2 columns"),
            ("at_ms,amount\n1\n", "line 2: amount is empty"),
            ("at_ms,sum\n1,2\n", "missing: amount"),
            ("at_ms,amount,Amount\n1,2,3\n", "two columns are named \"amount\""),
        ] {
            let message = pairs(text).unwrap_err().to_string();
            assert!(message.contains(cause), "{message}");
        }
    }
}
