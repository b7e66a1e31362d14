//! Writes CSV a row at a time.

use std::io::{Result, Write};

use serde_json::Value;

/// A spreadsheet runs text that starts with one of these.
pub const FORMULA_STARTS: [char; 6] = ['=', '+', '-', '@', '\t', '\r'];

pub struct Writer<W: Write> {
    columns: &'static [&'static str],
    csv: csv::Writer<W>,
}

/// A spreadsheet may begin a new cell after one of these, whatever quotes the file has.
const SEPARATORS: [char; 5] = [',', ';', '\t', '\r', '\n'];

/// `text` with a `'` wherever a spreadsheet could find a formula's start. Spreadsheets drop a zero
/// byte, which could hide one.
pub fn escaped(text: &str) -> String {
    let mark = |is_needed| if is_needed { "'" } else { "" };
    let parts = text.split_inclusive(SEPARATORS).enumerate().flat_map(|(place, part)| {
        [mark(if place == 0 { needs_first_mark(part) } else { is_formula(part) }), part]
    });
    String::from_iter(parts).replace('\0', "\u{fffd}")
}

fn needs_first_mark(text: &str) -> bool {
    text.starts_with(FORMULA_STARTS) || (!text.starts_with('\'') && is_formula(text))
}

/// Marks count as padding, so that a text which has them already can be read back too.
fn is_formula(part: &str) -> bool {
    part.trim_start_matches(['\'', '"', ' ']).starts_with(['=', '+', '-', '@'])
}

/// The text for which a [`Writer`] writes `cell`, if that may be another text than `cell` itself.
pub fn unescaped(cell: &str) -> Option<String> {
    let bare = cell.strip_prefix('\'').filter(|text| needs_first_mark(text));
    Some(without_inner_marks(bare.unwrap_or(cell))).filter(|text| text != cell)
}

/// Takes off the marks that [`escaped`] puts after separators.
pub fn without_inner_marks(cell: &str) -> String {
    let parts = cell.split_inclusive(SEPARATORS).enumerate();
    String::from_iter(parts.map(|(place, part)| {
        part.strip_prefix('\'').filter(|it| place > 0 && is_formula(it)).unwrap_or(part)
    }))
}

impl<W: Write> Writer<W> {
    pub fn new(to: W, columns: &'static [&'static str]) -> Result<Self> {
        let mut csv = csv::Writer::from_writer(to);
        csv.write_record(columns)?;
        Ok(Self { columns, csv })
    }

    /// Writes those fields of the object `row` that are columns. A formula gets a `'` in front.
    pub fn write(&mut self, row: &Value) -> Result<()> {
        let cells = self.columns.iter().map(|&column| match &row[column] {
            Value::Null => String::new(),
            Value::String(text) => escaped(text),
            other => other.to_string(),
        });
        Ok(self.csv.write_record(cells)?)
    }

    pub fn finish(self) -> Result<W> {
        self.csv.into_inner().map_err(csv::IntoInnerError::into_error)
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    #[test]
    fn no_way_to_split_a_cell_gives_a_formula_and_each_text_is_read_back() {
        for letters in std::iter::repeat_n("a=;\t\n'\"\0".chars(), 4).multi_cartesian_product() {
            let text = String::from_iter(letters);
            let mut file = Writer::new(Vec::new(), &["memo"]).unwrap();
            file.write(&serde_json::json!({"memo": text})).unwrap();
            let file = String::from_utf8(file.finish().unwrap()).unwrap().replace(['\0', '"'], "");
            assert!(!file.split([',', ';', '\t', '\n']).any(|it| it.starts_with('=')), "{text:?}");
            if !text.starts_with('\'') && !text.contains('\0') {
                let cell = escaped(&text);
                assert_eq!(unescaped(&cell).unwrap_or(cell), text);
            }
        }
    }
}
