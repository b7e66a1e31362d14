//! The names of banks.

use std::str::FromStr;
use std::sync::Arc;
use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// A BIC of eleven letters, or `SYSTEM:ID` for a member of a clearing system. It has only one spelling.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Agent(Arc<str>);

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error(
    "an agent is a BIC such as BNPAFRPP, or a clearing system and a member id such as \
     USABA:021040078, each of 1 to 35 ASCII letters, digits or signs"
)]
pub struct BadAgent;

impl Agent {
    const MAX_PART_BYTES: usize = 35;
    const BIC_BYTES: usize = 11;
    /// A BIC with no branch means the head office.
    const HEAD_OFFICE: &str = "XXX";

    fn exactly(text: &str) -> Result<Self, BadAgent> {
        let is_part = |part: &str| {
            (1..=Self::MAX_PART_BYTES).contains(&part.len())
                && part.bytes().all(|it| it.is_ascii_graphic() && !it.is_ascii_lowercase())
        };
        let is_good = match text.split_once(':') {
            Some((system, id)) => is_part(system) && is_part(id),
            None => {
                text.len() == Self::BIC_BYTES
                    && text.bytes().all(|it| it.is_ascii_uppercase() || it.is_ascii_digit())
                    && text.as_bytes()[4..6].iter().all(u8::is_ascii_uppercase)
            }
        };
        is_good.then(|| Self(text.into())).ok_or(BadAgent)
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// Its clearing system and member id, unless it is a BIC.
    pub fn member_id(&self) -> Option<(&str, &str)> {
        self.0.split_once(':')
    }
}

/// Takes small letters, white space around it, and a BIC of eight.
impl FromStr for Agent {
    type Err = BadAgent;

    fn from_str(text: &str) -> Result<Self, BadAgent> {
        let mut text = text.trim().to_ascii_uppercase();
        if !text.contains(':') && text.len() + Self::HEAD_OFFICE.len() == Self::BIC_BYTES {
            text += Self::HEAD_OFFICE;
        }
        Self::exactly(&text)
    }
}

impl TryFrom<String> for Agent {
    type Error = BadAgent;

    fn try_from(text: String) -> Result<Self, BadAgent> {
        text.parse()
    }
}

impl From<Agent> for String {
    fn from(agent: Agent) -> Self {
        agent.to_string()
    }
}

impl fmt::Display for Agent {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}

impl fmt::Debug for Agent {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}

impl BorshSerialize for Agent {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&[self.0.len() as u8])?;
        writer.write_all(self.0.as_bytes())
    }
}

impl BorshDeserialize for Agent {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut text = vec![0; u8::deserialize_reader(reader)?.into()];
        reader.read_exact(&mut text)?;
        str::from_utf8(&text).map_or(Err(BadAgent), Self::exactly).map_err(io::Error::other)
    }
}
