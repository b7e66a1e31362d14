//! Where a file's header and columns are, and whether each row sits in them beyond doubt.

use std::cell::OnceCell;

use super::{Columns, RawRow, at_line, records};
use crate::Result;

/// A cell with this many hex digits and nothing else is taken for an id.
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
    habits: OnceCell<Habits>,
}

/// What the data rows as a whole look like. Only a doubtful row needs this second pass.
#[derive(Default)]
struct Habits {
    narrowest: usize,
    full_rows: u64,
    short_rows: u64,
    has_ids: bool,
    /// What the column after the quantity holds in rows that are full.
    next_has_number: bool,
    next_has_other: bool,
    /// A number there that cannot be the quantity's last three digits.
    next_has_own_number: bool,
    /// Whether the column after that one holds anything but numbers.
    second_has_other: bool,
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
        Self { text, delimiter, titles, header, required, quantity, habits: OnceCell::new() }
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
        if self.holds_a_row(&header) {
            let cause = "a data row stands on the header's line; end each line with a line feed";
            return Err(at_line(header.line, cause));
        }
        Ok(())
    }

    /// If the header's line has no end, its last name runs into the next row's first value.
    fn holds_a_row(&self, header: &RawRow) -> bool {
        let mut hex_runs = header.raw.split(|letter: char| !letter.is_ascii_hexdigit());
        hex_runs.any(is_id) || (header.cells.iter().any(is_number) && self.habits().full_rows == 0)
    }

    pub fn check(&self, record: &RawRow) -> Result<()> {
        self.check_lines(record, 1)?;
        let (values, columns) = (record.cells.len(), self.header.len());
        let counts = || format!("{values} values for {columns} columns");
        let cause = if self.is_too_wide(record) {
            format!("{}; write numbers without separators, and quote text with one", counts())
        } else if self.is_cut_off(record) {
            format!("{}, and the file ends there; it may be cut short", counts())
        } else if self.may_lack_an_early_cell(record) {
            format!("{}, so a number may be in the wrong one; give every column", counts())
        } else if let Some((whole, rest)) = self.split_quantity(record) {
            format!(
                "\"{whole},{rest}\" may be one number. Write it without separators; if these are \
                 two values, put another column between them or save the file with semicolons"
            )
        } else {
            return Ok(());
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
        if cells.iter().any(|cell| is_id(cell)) {
            return cells.iter().any(|cell| is_number(cell) && !is_id(cell));
        }
        let cell = |place: usize| cells.get(place).copied().unwrap_or_default();
        self.required.iter().all(|&place| !cell(place).is_empty())
            && self.quantity.is_none_or(|place| is_number(cell(place)))
            && !self.habits().has_ids
    }

    /// A separator inside a value pushes the later ones to the right. If the last of them was
    /// empty, the row only looks as if it ended in a spare separator.
    fn is_too_wide(&self, record: &RawRow) -> bool {
        let (cells, last) = (&record.cells, self.header.len() - 1);
        let hides_a_shift = || {
            !cells[last].is_empty()
                && !self.required.contains(&last)
                && cells.len() > self.habits().narrowest
        };
        cells.len() > self.header.len()
            && (cells.iter().skip(last + 1).any(|cell| !cell.is_empty()) || hides_a_shift())
    }

    fn is_cut_off(&self, record: &RawRow) -> bool {
        self.is_short(record)
            && !record.raw.ends_with('\n')
            && self.required.contains(&(record.cells.len() - 1))
            && self.habits().short_rows == 1
    }

    /// People leave out empty cells at a row's end. If an earlier one is what is missing, the
    /// quantity is read from the column after it.
    fn may_lack_an_early_cell(&self, record: &RawRow) -> bool {
        let is_complete = self.required.iter().all(|&place| place < record.cells.len());
        let Some(quantity) = self.quantity.filter(|_| is_complete && self.is_short(record)) else {
            return false;
        };
        let follows_spare_column = quantity > 0 && !self.required.contains(&(quantity - 1));
        self.habits().next_has_number || (self.habits().full_rows == 0 && follows_spare_column)
    }

    /// The two cells that `5,200` or `52,00` falls into when a spare column has room for the second.
    fn split_quantity<'r>(&self, record: &'r RawRow) -> Option<(&'r str, &'r str)> {
        let (place, cells) = (self.quantity?, &record.cells);
        let (whole, rest) = (cells.get(place)?, cells.get(place + 1)?);
        let has_room = self.required.iter().all(|&required| required + 1 < cells.len());
        let is_grouped = is_thousands(whole, rest);
        let is_decimal = is_digits(whole) && is_digits(rest) && rest.len() <= 2;
        if self.delimiter != b',' || !has_room || !(is_grouped || is_decimal) {
            return None;
        }
        let habits = self.habits();
        let is_required = self.required.contains(&(place + 1));
        let is_column_of_numbers = match is_grouped {
            true => habits.next_has_own_number,
            // A lone row may well have the reference 1, and a table without ids has no money.
            false => habits.full_rows > 1 || (rest.len() == 1 && (is_required || !habits.has_ids)),
        };
        let has_pushed_a_number =
            is_required && habits.second_has_other && cells.get(place + 2).is_some_and(is_digits);
        let stands_alone = is_column_of_numbers
            && self.header.get(place + 1).is_some_and(|name| !name.is_empty())
            && !has_pushed_a_number
            && !habits.next_has_other
            && cells.len() == habits.narrowest
            && cells.len() <= self.header.len();
        (!stands_alone).then_some((whole, rest))
    }

    fn is_short(&self, record: &RawRow) -> bool {
        self.header.iter().skip(record.cells.len()).any(|name| !name.is_empty())
    }

    fn habits(&self) -> &Habits {
        self.habits.get_or_init(|| {
            let mut habits = Habits { narrowest: usize::MAX, ..Habits::default() };
            for record in self.data().flatten() {
                let cell = |place: usize| record.cells.get(place).unwrap_or_default();
                habits.narrowest = habits.narrowest.min(record.cells.len());
                habits.has_ids |= self.required.iter().any(|&place| is_id(cell(place)));
                if self.is_short(&record) {
                    habits.short_rows += 1;
                    continue;
                }
                habits.full_rows += 1;
                if let Some(place) = self.quantity {
                    let (whole, next) = (cell(place), cell(place + 1));
                    habits.second_has_other |= !is_number(cell(place + 2));
                    habits.next_has_number |= is_digits(next);
                    habits.next_has_other |= !is_number(next);
                    habits.next_has_own_number |= is_number(next) && !is_thousands(whole, next);
                }
            }
            habits
        })
    }
}

fn is_digits(cell: &str) -> bool {
    !cell.is_empty() && cell.bytes().all(|byte| byte.is_ascii_digit())
}

/// Digits with any signs and separators.
fn is_number(cell: &str) -> bool {
    cell.bytes().any(|byte| byte.is_ascii_digit()) && !cell.chars().any(char::is_alphabetic)
}

fn is_id(cell: &str) -> bool {
    cell.len() >= ID_DIGITS && cell.bytes().all(|byte| byte.is_ascii_hexdigit())
}

/// Whether `whole,rest` reads as a number with a separator of thousands.
fn is_thousands(whole: &str, rest: &str) -> bool {
    let group = rest.split_once('.').map_or(rest, |(group, _)| group);
    is_digits(whole) && whole.len() <= 3 && is_digits(group) && group.len() == 3
}
