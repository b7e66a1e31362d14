//! Writes CSV a row at a time.

use std::io::{Result, Write};

use serde_json::Value;

/// A spreadsheet runs text that starts with one of these.
pub const FORMULA_STARTS: [char; 6] = ['=', '+', '-', '@', '\t', '\r'];

pub struct Writer<W: Write> {
    columns: &'static [&'static str],
    csv: csv::Writer<W>,
}

/// The text for which a [`Writer`] writes `cell`, if that may be another text than `cell` itself.
pub fn unescaped(cell: &str) -> Option<&str> {
    cell.strip_prefix('\'').filter(|text| text.starts_with(FORMULA_STARTS))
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
            Value::String(text) if text.starts_with(FORMULA_STARTS) => {
                format!("'{text}")
            }
            Value::String(text) => text.clone(),
            other => other.to_string(),
        });
        Ok(self.csv.write_record(cells)?)
    }

    pub fn finish(self) -> Result<W> {
        self.csv.into_inner().map_err(csv::IntoInnerError::into_error)
    }
}
