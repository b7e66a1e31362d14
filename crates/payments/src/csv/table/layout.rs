//! Where a file's header and columns are, and whether each row sits in them beyond doubt.

use super::{Columns, DELIMITERS, MAX_LINE_BYTES, RawRow, Row, at_line, quotes, records};
use crate::{Error, Result};

/// How many rows may come before the header.
const MAX_TITLE_ROWS: usize = 20;
/// A run of this many hex digits is taken for an id.
const ID_DIGITS: usize = 48;

/// A [decoded](super::decode) file whose header has been found.
pub(crate) struct Table<'a> {
    text: &'a str,
    delimiter: u8,
    /// The number of rows above the header.
    titles: usize,
    /// The columns' names, in lower case and with `_` for spaces and hyphens.
    pub header: Vec<String>,
    /// The places of the required columns, and of the quantity among them.
    required: Vec<usize>,
    quantity: Option<usize>,
    has_ids: bool,
}

impl<'a> Table<'a> {
    pub fn new(text: &'a str, columns: Columns) -> Result<Self> {
        let (delimiter, titles, header) = find_header(text, columns)?;
        quotes::check(text, delimiter)?;
        let place = |column: &str| header.iter().position(|name| name == column);
        let required = columns.required.iter().filter_map(|column| place(column)).collect();
        let (quantity, has_ids) = (columns.quantity.and_then(place), has_id(text));
        let table = Self { text, delimiter, titles, header, required, quantity, has_ids };
        table.check_titles().map(|()| table)
    }

    pub fn rows<T>(&self, mut parse: impl FnMut(&Row) -> Result<T>) -> Result<Vec<T>> {
        let (header, delimiter) = (&self.header, self.delimiter);
        let row = |record: Result<RawRow>| {
            let record = &record?;
            self.check(record)?;
            parse(&Row { header, record, delimiter, line: record.line })
        };
        self.data().map(row).collect()
    }

    /// The line and text of each row above the header.
    pub fn titles(&self) -> impl Iterator<Item = (u64, &'a str)> {
        let titles = records(self.text, self.delimiter).take(self.titles).flatten();
        titles.map(|it| (it.line, it.raw.trim_end_matches('\n')))
    }

    fn data(&self) -> impl Iterator<Item = Result<RawRow<'a>>> + use<'a> {
        records(self.text, self.delimiter).skip(self.titles + 1)
    }

    /// Sorting a sheet can move its header below some of its rows.
    fn check_titles(&self) -> Result<()> {
        for title in records(self.text, self.delimiter).take(self.titles) {
            let title = title?;
            if title.raw.lines().any(|line| self.reads_as_row(line)) {
                let cause = "this reads as a data row, but it stands above the header";
                return Err(at_line(title.line, cause));
            }
        }
        let header = records(self.text, self.delimiter).nth(self.titles).expect("it was found")?;
        self.check_lines(&header, 0)?;
        // If the header's line has no end, its last name runs into the next row's first value.
        if has_id(header.raw)
            || (header.cells.iter().any(is_number) && self.data().next().is_none())
        {
            let cause = "a data row stands on the header's line; end each line with a line feed";
            return Err(at_line(header.line, cause));
        }
        Ok(())
    }

    fn check(&self, record: &RawRow) -> Result<()> {
        self.check_lines(record, 1)?;
        let (values, columns) = (record.cells.len(), self.header.len());
        // With a cell more or fewer, the quantity may be read from another's.
        let fits = match self.quantity {
            Some(_) => values == columns,
            None => record.cells.iter().skip(columns).all(|cell| cell.trim().is_empty()),
        };
        let is_torn = |cell: &&str| {
            cell.starts_with(char::is_whitespace)
                && cell.trim_start().starts_with('"')
                && cell.matches('"').count() % 2 == 1
        };
        let cause = match record.cells.iter().find(is_torn).map(str::trim) {
            Some(start) => format!(
                "the value that begins with {start:.80} is split, because a space stands before its quote"
            ),
            None if fits => return Ok(()),
            None => format!(
                "{values} values for {columns} columns. Give each row every column, write numbers \
                 without separators, quote text that has one, and remove comments"
            ),
        };
        Err(at_line(record.line, cause))
    }

    /// Two stray quotes make one value of all the lines between them.
    fn check_lines(&self, record: &RawRow, most_rows: usize) -> Result<()> {
        if !record.raw.trim_end().contains('\n') {
            return Ok(());
        }
        let mut rows = (record.line..).zip(record.raw.lines()).filter(|l| self.reads_as_row(l.1));
        rows.nth(most_rows).map_or(Ok(()), |(line, _)| {
            let cause =
                format!("a quote is opened that swallows line {line}, which reads as a row");
            Err(at_line(record.line, cause))
        })
    }

    fn reads_as_row(&self, line: &str) -> bool {
        let cells = line.split(char::from(self.delimiter));
        let cells: Vec<_> = cells.map(|cell| cell.trim().trim_matches('"')).collect();
        if self.has_ids {
            return has_id(line) && cells.iter().any(|cell| is_number(cell) && !has_id(cell));
        }
        let cell = |place: usize| cells.get(place).copied().unwrap_or_default();
        self.required.iter().all(|&place| !cell(place).is_empty())
            && self.quantity.is_none_or(|place| is_number(cell(place)))
    }
}

/// The file's delimiter, the number of rows above its header, and that header.
fn find_header(text: &str, columns: Columns) -> Result<(u8, usize, Vec<String>)> {
    let top = &text[..text.floor_char_boundary(2 * MAX_LINE_BYTES)];
    let mut fewest_missing = columns.required.to_vec();
    for delimiter in DELIMITERS {
        for (titles, record) in records(top, delimiter).take(MAX_TITLE_ROWS + 1).enumerate() {
            let name = |cell: &str| cell.trim().to_lowercase().replace([' ', '-'], "_");
            let header: Vec<_> = record?.cells.iter().map(name).collect();
            let lacks = |column: &&str| !header.iter().any(|name| name == column);
            let missing: Vec<_> = columns.required.iter().copied().filter(lacks).collect();
            if missing.is_empty() {
                let mut names: Vec<_> = header.iter().filter(|name| !name.is_empty()).collect();
                names.sort();
                if let Some([name, _]) = names.array_windows().find(|[a, b]| a == b) {
                    return Err(Error::bad_input(format!("two columns are named {name:?}")));
                }
                return Ok((delimiter, titles, header));
            }
            if missing.len() < fewest_missing.len() {
                fewest_missing = missing;
            }
        }
    }
    // An open quote above the header swallows it.
    quotes::check(text, b',')?;
    let (all, missing) = (columns.required.join(","), fewest_missing.join(", "));
    Err(Error::bad_input(format!("expected a header row with {all}; missing: {missing}")))
}

/// Digits with any signs and separators.
fn is_number(cell: &str) -> bool {
    cell.bytes().any(|byte| byte.is_ascii_digit()) && !cell.chars().any(char::is_alphabetic)
}

fn has_id(text: &str) -> bool {
    text.split(|letter: char| !letter.is_ascii_hexdigit()).any(|run| run.len() >= ID_DIGITS)
}
