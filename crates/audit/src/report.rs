//! What an audit found.

use std::fmt;
use std::str::FromStr;

use keyturn_chain::{Era, Height};
use keyturn_crypto::Hash;
use serde::Serialize;

use crate::Problem;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Depth {
    /// Every header is hashed and tied to the seal of its own epoch.
    #[default]
    Seals,
    /// As `Seals`, and every block's own certificate is verified.
    Certificates,
    /// As `Seals`, and every transfer and control message is verified and executed again.
    Transfers,
}

impl Depth {
    const ALL: [Self; 3] = [Self::Seals, Self::Certificates, Self::Transfers];
}

impl fmt::Display for Depth {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Seals => "seals",
            Self::Certificates => "certificates",
            Self::Transfers => "transfers",
        })
    }
}

impl FromStr for Depth {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let named = Self::ALL.into_iter().find(|depth| depth.to_string() == text);
        named.ok_or("expected seals, certificates or transfers")
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Failure {
    /// The first height that the evidence does not prove.
    pub first_bad_height: Height,
    pub problem: Problem,
    pub reason: String,
}

#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct Report {
    pub ok: bool,
    pub depth: Depth,
    /// The height of the head: the last block that is proved.
    pub blocks: Height,
    pub head_hash: Hash,
    /// Whether the proved blocks include the checkpoint that was given.
    pub anchored: bool,
    pub certificates_checked: u64,
    pub transfers_checked: u64,
    pub eras: Vec<Era>,
    pub seconds: f64,
    #[serde(flatten)]
    pub failure: Option<Failure>,
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { depth, blocks, head_hash, certificates_checked, seconds, .. } = self;
        match &self.failure {
            None => writeln!(f, "Audit passed at depth {depth}.")?,
            Some(Failure { first_bad_height, reason, .. }) => {
                writeln!(f, "Audit FAILED at depth {depth}, from height {first_bad_height} on.")?;
                writeln!(f, "  {reason}")?;
            }
        }
        write!(f, "Proved {blocks} blocks with {certificates_checked} certificates")?;
        if *depth == Depth::Transfers {
            write!(f, " and {} transfers", self.transfers_checked)?;
        }
        writeln!(f, " in {seconds:.2} s. Head: {blocks}:{head_hash}")?;
        for Era { from_height, suite } in &self.eras {
            writeln!(f, "  from height {from_height}: {suite}")?;
        }
        f.write_str(if self.anchored {
            "Anchored: the history includes the checkpoint."
        } else {
            "Not anchored: without a checkpoint, whoever breaks the first era's keys can forge all of it."
        })
    }
}
