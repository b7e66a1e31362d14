//! All that was sent, answered and broken in a run, as a file of JSON lines.

use std::io::{BufWriter, Write};
use std::path::Path;

use anyhow::Context;
use keyturn::failure::{BAD_INPUT, Result, WithCode};
use keyturn::files;
use keyturn_api::{
    AccountRecord, ApiError, Commit, Encoded, ScheduleReport, Status, Supply, TransferRecord,
    TransferResult,
};
use keyturn_chain::{AccountId, Amount, Evidence, Genesis, Height, Transfer, TransferId};
use keyturn_crypto::{Hash, Keys};
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone)]
pub struct Record {
    pub preface: Preface,
    /// In the order in which they ended.
    pub entries: Vec<Entry>,
}

/// The first line.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(tag = "kind", rename = "keyturn-fault-record")]
pub struct Preface {
    pub format: keyturn_chain::Format,
    pub seed: u64,
    pub genesis: Genesis,
    pub accounts: Vec<(Keys, Amount)>,
}

/// Times are milliseconds since the network first voted.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Entry {
    pub began_ms: u64,
    pub ended_ms: u64,
    pub event: Event,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    Exchange {
        node: usize,
        request: Request,
        answer: Box<Answer>,
    },
    /// The node is out of action from here on, until it is healed.
    Harmed {
        node: usize,
        harm: Harm,
    },
    Healed {
        node: usize,
    },
    /// A new process of the node starts.
    Restarted {
        node: usize,
    },
    /// No quorum was up and connected while this entry lasted.
    Outage(Outage),
    /// Every fault is over, and the clients have stopped.
    Ended,
    /// Why the run could not go on.
    Aborted(String),
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Request {
    Submit(Encoded<Transfer>),
    /// A transfer that its sender did not sign.
    SubmitForged(Encoded<Transfer>),
    Lookup(TransferId),
    Account(AccountId),
    Status,
    Schedule,
    Supply,
    Evidence(Height),
    /// Every block up to this height, with its body and evidence.
    Chain(Height),
    /// An audit from genesis, at the depth of transfers.
    Audit,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Answer {
    Submitted(TransferResult),
    Found(TransferRecord),
    Account(AccountRecord),
    Status(Status),
    Schedule(ScheduleReport),
    Supply(Supply),
    Evidence(Encoded<Evidence>),
    Chain(Vec<Encoded<Commit>>),
    Audited {
        blocks: Height,
        head_hash: Hash,
        failure: Option<String>,
    },
    Refused(ApiError),
    /// No answer came. The request may still have taken effect.
    Silence(String),
    /// What came was not an answer of the API.
    Garbled(String),
}

/// A fault of one node.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Harm {
    Kill,
    Stop,
    Pause,
    OldDisk,
    TornDisk,
    EmptyDisk,
    MissingKey,
    /// Nothing reaches it from its peers, or them from it. Clients still do.
    CutOff,
    /// It hears its peers, and they do not hear it.
    Muted,
}

/// A fault of the whole network.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outage {
    KillAll,
    /// A partition with no quorum on either side.
    Split,
}

/// A request with its answer.
#[derive(Debug, Clone, Copy)]
pub struct Exchange<'a> {
    pub began_ms: u64,
    pub ended_ms: u64,
    pub node: usize,
    pub request: &'a Request,
    pub answer: &'a Answer,
}

impl Answer {
    /// The receipt in it, be that of the transfer that was sent or of its rival.
    pub fn receipt(&self) -> Option<&TransferRecord> {
        match self {
            Self::Submitted(TransferResult::Committed(record)) => Some(record),
            Self::Submitted(TransferResult::Failed { first, .. }) => first.as_deref(),
            Self::Found(record) => Some(record),
            _ => None,
        }
    }

    pub fn error(&self) -> Option<&ApiError> {
        match self {
            Self::Refused(error) | Self::Submitted(TransferResult::Failed { error, .. }) => {
                Some(error)
            }
            _ => None,
        }
    }

    /// A height that the node shows as committed.
    pub fn height(&self) -> Option<Height> {
        match self {
            Self::Account(account) => Some(account.height),
            Self::Status(status) => Some(status.height),
            Self::Schedule(schedule) => Some(schedule.governance.height),
            Self::Supply(supply) => Some(supply.height),
            Self::Evidence(Encoded(evidence)) => Some(evidence.header.height),
            Self::Audited { blocks, .. } => Some(*blocks),
            _ => self.receipt().map(|record| record.height),
        }
    }
}

impl Entry {
    pub fn exchange(&self) -> Option<Exchange<'_>> {
        let Self { began_ms, ended_ms, event: Event::Exchange { node, request, answer } } = self
        else {
            return None;
        };
        Some(Exchange { began_ms: *began_ms, ended_ms: *ended_ms, node: *node, request, answer })
    }
}

impl std::fmt::Display for Exchange<'_> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "node {} at {} ms", self.node, self.ended_ms)
    }
}

impl Record {
    pub fn exchanges(&self) -> impl Iterator<Item = Exchange<'_>> {
        self.entries.iter().filter_map(Entry::exchange)
    }

    pub fn read(path: &Path) -> Result<Self> {
        let text = files::read_text(path)?;
        let mut lines = text.lines();
        let first = lines.next().unwrap_or_default();
        let entries = (2..).zip(lines).map(|(number, line)| parse(path, number, line));
        Ok(Self { preface: parse(path, 1, first)?, entries: entries.collect::<Result<_>>()? })
    }

    pub fn write(&self, file: impl Write) -> Result<()> {
        let mut file = BufWriter::new(file);
        writeln!(file, "{}", serde_json::to_string(&self.preface)?)?;
        for entry in &self.entries {
            writeln!(file, "{}", serde_json::to_string(entry)?)?;
        }
        Ok(file.flush()?)
    }
}

fn parse<'a, T: Deserialize<'a>>(path: &Path, number: u64, line: &'a str) -> Result<T> {
    let place = || format!("line {number} of {} is not of a fault record", path.display());
    serde_json::from_str(line).with_context(place).code(BAD_INPUT)
}
