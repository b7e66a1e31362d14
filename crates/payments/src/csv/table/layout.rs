//! Where a file's header and columns are, and whether each row sits in them beyond doubt.

use super::{Columns, RawRow, at_line, records};
use crate::Result;

/// A run of this many hex digits is taken for an id.
const ID_DIGITS: usize = 48;

pub(super) struct Layout<'a> {
    text: &'a str,
    pub delimiter: u8,
    /// The number of rows above the header.
    titles: usize,
    pub header: Vec<String>,
    /// The places of the required columns, and of the quantity among them.
    required: Vec<usize>,
    quantity: Option<usize>,
    has_ids: bool,
}

impl<'a> Layout<'a> {
    pub fn new(
        text: &'a str,
        delimiter: u8,
        titles: usize,
        header: Vec<String>,
        columns: Columns,
    ) -> Self {
        let place = |column: &str| header.iter().position(|name| name == column);
        let required = columns.required.iter().filter_map(|column| place(column)).collect();
        let quantity = columns.quantity.and_then(place);
        Self { text, delimiter, titles, header, required, quantity, has_ids: has_id(text) }
    }

    pub fn data(&self) -> impl Iterator<Item = Result<RawRow<'a>>> + use<'a> {
        records(self.text, self.delimiter).skip(self.titles + 1)
    }

    /// Sorting a sheet can move its header below some of its rows.
    pub fn check_titles(&self) -> Result<()> {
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

    pub fn check(&self, record: &RawRow) -> Result<()> {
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

/// Digits with any signs and separators.
fn is_number(cell: &str) -> bool {
    cell.bytes().any(|byte| byte.is_ascii_digit()) && !cell.chars().any(char::is_alphabetic)
}

fn has_id(text: &str) -> bool {
    text.split(|letter: char| !letter.is_ascii_hexdigit()).any(|run| run.len() >= ID_DIGITS)
}
