//! The public, signed files that operators send to each other.

use std::path::Path;

use keyturn_chain::Founder;
use keyturn_chain::control::{Applicant, Replacement};
use keyturn_crypto::Keys;
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::destination::Destination;
use crate::failure::{BAD_INPUT, Result, failure};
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

impl Descriptor {
    pub fn read(path: &Path) -> Result<Self> {
        files::read_versioned(path, "a descriptor")
    }

    /// Writes it, and reports the fingerprint that others will see when they use it.
    pub fn publish(&self, path: &Path) -> Result<Report> {
        if path.is_file() && path.metadata()?.len() > 0 && Self::read(path).is_err() {
            let other = format!("{} exists, and is not a descriptor", path.display());
            return Err(failure("exists", other));
        }
        Destination::new(path)?.write_json(&files::versioned(self))?;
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
