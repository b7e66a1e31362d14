//! Writes CSV a row at a time.

use serde_json::Value;

use super::spreadsheet::FORMULA_STARTS;
use crate::destination::{Destination, Writing};
use crate::failure::Result;

/// A CSV file that appears, whole, once it is finished.
pub struct Writer {
    to: Destination,
    columns: &'static [&'static str],
    csv: csv::Writer<Writing>,
}

/// The text for which a [`Writer`] writes `cell`, if that may be another text than `cell` itself.
pub fn unescaped(cell: &str) -> Option<&str> {
    cell.strip_prefix('\'').filter(|text| text.starts_with(FORMULA_STARTS))
}

impl Writer {
    pub fn create(to: &Destination, columns: &'static [&'static str]) -> Result<Self> {
        let mut csv = csv::Writer::from_writer(to.start()?);
        csv.write_record(columns)?;
        Ok(Self { to: to.clone(), columns, csv })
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
        self.to.blame(self.csv.write_record(cells).map_err(Into::into))
    }

    pub fn finish(self) -> Result<()> {
        let file = self.csv.into_inner().map_err(csv::IntoInnerError::into_error);
        self.to.blame(file)?.finish()
    }
}
