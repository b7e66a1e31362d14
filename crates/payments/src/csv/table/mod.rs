//! The one reader of CSV files, as people and spreadsheets save them, and the one writer.
//!
//! The reader takes commas, semicolons or tabs, any line ending, columns in any order and letter case,
//! extra columns, empty rows, and title rows above the header. It refuses a file in which a row may
//! have been swallowed or cut off, or a number shifted into another column.

mod layout;
mod quotes;
#[cfg(test)]
mod tests;
mod write;

use std::any::Any;
use std::borrow::Cow;
use std::fmt::Display;
use std::num::{IntErrorKind, ParseIntError};
use std::path::Path;
use std::str::FromStr;

use csv::{ReaderBuilder, StringRecord};
use keyturn_files::{FileError, files};

pub(crate) use self::layout::Table;
pub use self::write::Writer;
pub(crate) use self::write::{FORMULA_STARTS, escaped, unescaped, without_inner_marks};
use crate::{Error, Result};

const DELIMITERS: [u8; 3] = *b",;\t";
/// The longest line, and the longest quoted value.
const MAX_LINE_BYTES: usize = 1 << 20;

/// What a kind of file must hold. Names are in lower case.
#[derive(Debug, Clone, Copy)]
pub struct Columns<'a> {
    pub required: &'a [&'a str],
    /// The required column with money or weight, which must never be read from a wrong cell. Each
    /// row must then have exactly the header's cells.
    pub quantity: Option<&'a str>,
}

/// One data row. Its errors name the line, the column and the value.
pub struct Row<'a> {
    header: &'a [String],
    record: &'a RawRow<'a>,
    delimiter: u8,
    /// The row's line in the file, from 1.
    pub line: u64,
}

/// Calls `parse` on each data row of the file `path`.
pub fn read<T>(
    path: &Path,
    columns: Columns,
    parse: impl FnMut(&Row) -> Result<T>,
) -> Result<Vec<T>> {
    let bytes = files::read(path)?;
    let rows = decode(&bytes).and_then(|text| Table::new(&text, columns)?.rows(parse));
    Ok(rows.map_err(FileError::at(path))?)
}

/// The text of a file in UTF-8, or in UTF-16 with its mark. Other bytes become U+FFFD, which
/// [`Row::get`] refuses, so they pass only in cells that nothing reads.
pub(crate) fn decode(bytes: &[u8]) -> Result<Cow<'_, str>> {
    let (text, ..) = encoding_rs::UTF_8.decode(bytes);
    require_lines_of_text(&text)?;
    // The CSV library counts lines by line feeds alone, and not those before a record.
    Ok(if text.contains('\r') {
        text.replace("\r\n", "\n").replace('\r', "\n").into()
    } else {
        text
    })
}

/// Whether `cell` can be what a comma has cut off a number, as `200.00` and `50 EUR` can.
pub(crate) fn is_piece_of_number(cell: &str) -> bool {
    unit_of_number(cell).is_some_and(|unit| unit.chars().count() <= 3)
}

/// What follows the number with which `cell` begins, if that has no digit.
pub(crate) fn unit_of_number(cell: &str) -> Option<&str> {
    let is_digit = |letter: char| letter.is_ascii_digit();
    let unit = cell.trim_start_matches(|letter| is_digit(letter) || letter == '.').trim_start();
    (cell.starts_with(is_digit) && !unit.contains(is_digit)).then_some(unit)
}

fn require_lines_of_text(text: &str) -> Result<()> {
    if let Some(at) = text.find('\0') {
        let cause = "it holds a zero byte, so the file is damaged or is not UTF-8 text";
        return Err(at_line(line_of(text, at), cause));
    }
    // A stretch without a line's end is found wherever it starts, if it is twice this long.
    let mut stretches = text.as_bytes().chunks_exact(MAX_LINE_BYTES);
    match stretches.position(|bytes| !bytes.contains(&b'\n') && !bytes.contains(&b'\r')) {
        Some(at) => Err(at_line(line_of(text, at * MAX_LINE_BYTES), "it is longer than 1 MiB")),
        None => Ok(()),
    }
}

/// A row that is not empty.
struct RawRow<'a> {
    line: u64,
    /// With the white space around them.
    cells: StringRecord,
    /// As it stands in the file, with its line's end if it has one.
    raw: &'a str,
}

fn records(text: &str, delimiter: u8) -> impl Iterator<Item = Result<RawRow<'_>>> {
    let mut builder = ReaderBuilder::new();
    builder.delimiter(delimiter).has_headers(false).flexible(true);
    let mut reader = builder.from_reader(text.as_bytes());
    std::iter::from_fn(move || {
        let mut cells = StringRecord::new();
        loop {
            match reader.read_record(&mut cells) {
                Err(error) => return Some(Err(Error::bad_input(error))),
                Ok(false) => return None,
                Ok(true) if cells.iter().all(|cell| cell.trim().is_empty()) => {}
                Ok(true) => break,
            }
        }
        let start = cells.position().expect("a reader notes each record's position");
        let span = &text[start.byte() as usize..reader.position().byte() as usize];
        let raw = span.trim_start_matches('\n');
        let line = start.line() + (span.len() - raw.len()) as u64;
        Some(Ok(RawRow { line, cells, raw }))
    })
}

fn line_of(text: &str, byte: usize) -> u64 {
    1 + text.as_bytes()[..byte].iter().filter(|&&byte| byte == b'\n').count() as u64
}

fn at_line(line: u64, message: impl Display) -> Error {
    Error::bad_input(format_args!("line {line}: {message}"))
}

impl Row<'_> {
    /// The cell's text, trimmed. It is empty if the file has no such column.
    pub fn text(&self, column: &str) -> &str {
        self.padded(column).trim()
    }

    /// As [`Self::text`], with the white space around it.
    pub fn padded(&self, column: &str) -> &str {
        let index = self.header.iter().position(|name| name == column);
        index.and_then(|index| self.record.cells.get(index)).unwrap_or_default()
    }

    /// Fails if the file ends, with no line feed, in or before a column that `matters`. A quote does
    /// not show that a cell is whole, since it may be the first of two.
    pub fn require_uncut(&self, matters: impl Fn(&str) -> bool) -> Result<()> {
        let mut doubtful = self.header.iter().skip(self.record.cells.len() - 1);
        if !self.record.raw.ends_with('\n')
            && let Some(column) = doubtful.find(|column| matters(column))
        {
            return Err(self.error(format_args!(
                "the file ends here, so this row's {column} may be cut short. If the file is \
                 whole, end its last line with a line feed"
            )));
        }
        Ok(())
    }

    /// Fails if the file has a column that is not `known`, which may be a misnamed one.
    pub fn require_only(&self, known: &[&str]) -> Result<()> {
        // A spreadsheet can end each line with a separator.
        match self.cells().find(|cell| *cell != ("", "") && !known.contains(&cell.0)) {
            None => Ok(()),
            Some(("", cell)) => {
                Err(self.error(format_args!("the column of \"{cell:.80}\" has no name")))
            }
            Some((name, _)) => Err(Error::bad_input(format_args!(
                "the column \"{name:.80}\" is not known; the known ones are {}",
                known.join(", ")
            ))),
        }
    }

    /// Fails if the number in `column` may go on in the next cell, as `5,200` does among commas.
    pub fn require_unsplit(&self, column: &str) -> Result<()> {
        match self.cells().skip_while(|&(name, _)| name != column).nth(1) {
            Some((_, rest)) if self.has_commas() && is_piece_of_number(rest) => Err(self.error(format_args!(
                "\"{:.80},{rest:.80}\" may be one number. Write it without separators; if these are \
                 two values, make {column} the last column or save the file with semicolons",
                self.text(column)
            ))),
            _ => Ok(()),
        }
    }

    /// Whether `cell` has a separator other than the file's. A spreadsheet may split it there too.
    pub(crate) fn may_be_split(&self, cell: &str) -> bool {
        cell.bytes().any(|it| it != self.delimiter && DELIMITERS.contains(&it))
    }

    pub(crate) fn has_commas(&self) -> bool {
        self.delimiter == b','
    }

    /// Each cell, trimmed, after its column's name.
    pub(crate) fn cells(&self) -> impl Iterator<Item = (&str, &str)> {
        self.header.iter().map(String::as_str).zip(self.record.cells.iter().map(str::trim))
    }

    pub fn get<T: FromStr<Err: Display + Any>>(&self, column: &str) -> Result<T> {
        self.optional(column)?.ok_or_else(|| self.error(format_args!("{column} is empty")))
    }

    pub fn optional<T: FromStr<Err: Display + Any>>(&self, column: &str) -> Result<Option<T>> {
        let text = self.text(column);
        if text.contains(char::REPLACEMENT_CHARACTER) {
            return Err(
                self.error(format_args!("{column} is not UTF-8 text; save the file as UTF-8"))
            );
        }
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
    pub fn error(&self, message: impl Display) -> Error {
        at_line(self.line, message)
    }
}
