//! Writes CSV a row at a time.

use std::path::{Path, PathBuf};

use anyhow::Context;
use keyturn_files::files::Replacement;
use serde_json::Value;

use crate::failure::Result;

/// A CSV file that appears, whole, once it is finished.
pub struct Writer {
    path: PathBuf,
    columns: &'static [&'static str],
    csv: csv::Writer<Replacement>,
}

impl Writer {
    pub fn create(path: &Path, columns: &'static [&'static str]) -> Result<Self> {
        let file = Replacement::new(path).with_context(|| cannot_write(path))?;
        let mut csv = csv::Writer::from_writer(file);
        csv.write_record(columns)?;
        Ok(Self { path: path.to_owned(), columns, csv })
    }

    /// Writes those fields of the object `row` that are columns.
    pub fn write(&mut self, row: &Value) -> Result<()> {
        let cells = self.columns.iter().map(|&column| match &row[column] {
            Value::Null => String::new(),
            // A spreadsheet would run such text as a formula.
            Value::String(text) if text.starts_with(['=', '+', '-', '@', '\t', '\r']) => {
                format!("'{text}")
            }
            Value::String(text) => text.clone(),
            other => other.to_string(),
        });
        self.csv.write_record(cells).with_context(|| cannot_write(&self.path))
    }

    pub fn finish(self) -> Result<()> {
        let file = self.csv.into_inner().map_err(csv::IntoInnerError::into_error);
        file.and_then(Replacement::publish).with_context(|| cannot_write(&self.path))
    }
}

fn cannot_write(path: &Path) -> String {
    format!("cannot write {}", path.display())
}
