//! The public, signed files that operators send to each other.

use std::path::Path;

use anyhow::Context;
use keyturn_chain::control::{Applicant, Replacement};
use keyturn_chain::{Format, Founder};
use keyturn_crypto::Keys;
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::failure::{BAD_INPUT, Result, WithCode, failure};
use crate::files;
use crate::output::Report;

#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(tag = "kind")]
pub enum Descriptor {
    /// For a genesis.
    #[serde(rename = "keyturn-founder")]
    Founder {
        /// When it was made, in milliseconds since 1970. It is not signed.
        time_ms: u64,
        #[serde(flatten)]
        founder: Founder,
    },
    /// For a proposal to add a validator.
    #[serde(rename = "keyturn-applicant")]
    Applicant(Applicant),
    /// For a proposal to replace a validator's keys.
    #[serde(rename = "keyturn-replacement")]
    Replacement(Replacement),
}

#[derive(Serialize, Deserialize)]
struct Versioned<T> {
    format: Format,
    #[serde(flatten)]
    content: T,
}

impl Descriptor {
    pub fn read(path: &Path) -> Result<Self> {
        let file: Versioned<serde_json::Value> = files::read_json(path, "a descriptor")?;
        let other = || format!("{} is not a descriptor", path.display());
        Self::deserialize(&file.content).with_context(other).code(BAD_INPUT)
    }

    /// Writes it, and reports the fingerprint that others will see when they use it.
    pub fn publish(&self, path: &Path) -> Result<Report> {
        if path.exists() && Self::read(path).is_err() {
            let other = format!("{} exists, and is not a descriptor", path.display());
            return Err(failure("exists", other));
        }
        files::write_json(path, &Versioned { format: Format, content: self })?;
        let (keys, command) = self.keys_and_command();
        let (keys, file) = (keys.fingerprint(), path.display().to_string());
        let text = format!("Wrote {file}, for `keyturn {command}`. It names the keys {keys}");
        Ok(Report::new(&json!({"file": file, "keys": keys}), text))
    }

    /// The error for a file that holds this descriptor, where one of another kind belongs.
    pub fn misplaced(&self, path: &Path) -> anyhow::Error {
        let (_, command) = self.keys_and_command();
        failure(BAD_INPUT, format_args!("{} is for `keyturn {command}`", path.display()))
    }

    fn keys_and_command(&self) -> (&Keys, &'static str) {
        match self {
            Self::Founder { founder, .. } => (&founder.keys, "genesis build"),
            Self::Applicant(applicant) => (&applicant.keys, "schedule propose --add"),
            Self::Replacement(new) => (&new.keys, "schedule propose --replace-keys"),
        }
    }
}
