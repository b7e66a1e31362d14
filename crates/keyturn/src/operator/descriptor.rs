//! The public, signed files that operators send to each other.

use std::path::Path;

use anyhow::Context;
use keyturn_chain::control::{Applicant, Replacement};
use keyturn_chain::{FORMAT_VERSION, Founder, Rejection};
use serde::{Deserialize, Serialize};

use crate::failure::{BAD_INPUT, Result, WithCode};
use crate::files;

#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(tag = "kind")]
pub enum Descriptor {
    /// For a genesis.
    #[serde(rename = "keyturn-founder")]
    Founder(Founder),
    /// For a proposal to add a validator.
    #[serde(rename = "keyturn-applicant")]
    Applicant(Applicant),
    /// For a proposal to replace a validator's keys.
    #[serde(rename = "keyturn-replacement")]
    Replacement(Replacement),
}

#[derive(Serialize, Deserialize)]
struct Versioned<T> {
    format: u16,
    #[serde(flatten)]
    content: T,
}

impl Descriptor {
    pub fn read(path: &Path) -> Result<Self> {
        let file: Versioned<serde_json::Value> = files::read_json(path, "a descriptor")?;
        let descriptor = || -> Result<Self> {
            anyhow::ensure!(file.format == FORMAT_VERSION, Rejection::UnknownFormat(file.format));
            Ok(Self::deserialize(&file.content)?)
        };
        descriptor()
            .with_context(|| format!("{} is not a descriptor", path.display()))
            .code(BAD_INPUT)
    }

    pub fn write(&self, path: &Path) -> Result<()> {
        files::write_json(path, &Versioned { format: FORMAT_VERSION, content: self })
    }

    /// The error for a file that holds this descriptor, where one of another kind belongs.
    pub fn misplaced(&self, path: &Path) -> anyhow::Error {
        let purpose = match self {
            Self::Founder(_) => "`genesis build`",
            Self::Applicant(_) => "`schedule propose --add`",
            Self::Replacement(_) => "`schedule propose --replace-keys`",
        };
        crate::failure::failure(BAD_INPUT, format_args!("{} is for {purpose}", path.display()))
    }
}
