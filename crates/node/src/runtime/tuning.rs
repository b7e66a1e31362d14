//! Lets a benchmark compare designs of the path with one program.

use std::env::{self, VarError};

use anyhow::{Context, Result};
use keyturn_protocol::Tuning;
use serde::Deserialize;

const VARIABLE: &str = "KEYTURN_TUNING";

/// Reads fields of [`Tuning`], such as `ticks = 4, columns = 1`.
pub fn from_environment() -> Result<Tuning> {
    match env::var(VARIABLE) {
        Err(VarError::NotPresent) => Ok(Tuning::default()),
        fields => parse(&fields?).with_context(|| format!("cannot use {VARIABLE}")),
    }
}

pub fn parse(fields: &str) -> Result<Tuning> {
    Ok(Tuning::deserialize(toml::de::ValueDeserializer::parse(&format!("{{{fields}}}"))?)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn named_fields_are_set_and_an_unknown_one_is_refused() {
        let tuning = Tuning { ticks: Some(4), columns: Some(1), ..Tuning::default() };
        assert_eq!(parse("ticks = 4, columns = 1").unwrap(), tuning);
        assert_eq!(parse("").unwrap(), Tuning::default());
        assert!(parse("tick = 4").unwrap_err().to_string().contains("unknown field `tick`"));
    }
}
