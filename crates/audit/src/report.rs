//! What an audit found.

use std::fmt;
use std::str::FromStr;

use keyturn_api::{AssetRecord, Holding};
use keyturn_chain::{Amount, Checkpoint, CheckpointStatus, Era, Genesis, Height};
use keyturn_crypto::Hash;
use serde::{Deserialize, Serialize};

use crate::{ApprovedChange, Claim, Claimant, Problem, Seam};

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Depth {
    /// Every header is hashed and tied to the seal of its own epoch.
    #[default]
    Seals,
    /// As `Seals`, and every block's own certificate is verified.
    Certificates,
    /// As `Seals`, and every transfer and control message is verified and executed again.
    Transfers,
    /// Both `Certificates` and `Transfers`.
    All,
}

impl Depth {
    const EACH: [Self; 4] = [Self::Seals, Self::Certificates, Self::Transfers, Self::All];

    /// Whether it checks all that `other` does.
    pub fn includes(self, other: Self) -> bool {
        self == other || self == Self::All || other == Self::Seals
    }
}

impl fmt::Display for Depth {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Seals => "seals",
            Self::Certificates => "certificates",
            Self::Transfers => "transfers",
            Self::All => "all",
        })
    }
}

impl FromStr for Depth {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let named = Self::EACH.into_iter().find(|depth| depth.to_string() == text);
        named.ok_or("expected seals, certificates, transfers or all")
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Failure {
    /// The first height that the evidence does not prove.
    pub first_bad_height: Height,
    pub problem: Problem,
    pub reason: String,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatedEra {
    #[serde(flatten)]
    pub era: Era,
    /// The time of its first block. Like every time here, it is in milliseconds since 1970.
    pub from_time: u64,
    /// That of the next era's first block, or of the head.
    pub to_time: u64,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub ok: bool,
    pub depth: Depth,
    /// The version of the build that ran the audit.
    pub tool_version: String,
    /// The genesis hash.
    pub network: Hash,
    pub network_name: String,
    pub epoch_blocks: u64,
    /// The money of genesis. Only an issuer changes a supply, as `assets` shows.
    pub supply: Amount,
    /// The height of the head: the last block that is proved.
    pub blocks: Height,
    pub head_hash: Hash,
    pub head_time: u64,
    /// The source is a node that cannot tell whether the chain has later blocks.
    pub may_be_behind: bool,
    pub checkpoint: Option<Checkpoint>,
    /// A second one that the history had to include.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub earlier_checkpoint: Option<Checkpoint>,
    /// Whether the proved blocks include the checkpoint, and it is not too old.
    pub anchored: bool,
    /// The lowest height of a checkpoint after which no era rests on classical or retired schemes alone.
    #[serde(default)]
    pub least_checkpoint: Option<Height>,
    pub certificates_checked: u64,
    pub transfers_checked: u64,
    /// The depths that were left out, though the source holds data for them.
    pub unchecked: Vec<Depth>,
    pub eras: Vec<Era>,
    pub era_times: Vec<DatedEra>,
    /// Approvals are in the bodies, so only a depth that executes them knows.
    pub changes: Option<Vec<ApprovedChange>>,
    /// The grants of new keys that were taken up. Like `holdings`, they take a depth that executes.
    pub claims: Option<Vec<Claim>>,
    /// The accounts at the head and their money of the first asset, by suite.
    pub holdings: Option<Vec<Holding>>,
    /// Each asset at the head, with its supply and the accounts that hold it.
    pub assets: Option<Vec<AssetRecord>>,
    /// Only for a range. Its counts and lists then start with the range.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub range: Option<Seam>,
    pub seconds: f64,
    #[serde(flatten)]
    pub failure: Option<Failure>,
}

impl Report {
    /// The report of an audit that has proved nothing yet.
    pub(crate) fn empty(genesis: &Genesis, depth: Depth, checkpoint: Option<Checkpoint>) -> Self {
        let (era, time) =
            (Era { from_height: Height::GENESIS, suite: genesis.suite }, genesis.time_ms);
        let executes = depth.includes(Depth::Transfers);
        Self {
            ok: true,
            depth,
            tool_version: env!("CARGO_PKG_VERSION").to_owned(),
            network: genesis.hash(),
            network_name: genesis.name.clone(),
            epoch_blocks: genesis.epoch_blocks,
            supply: genesis.accounts.supply,
            blocks: Height::GENESIS,
            head_hash: genesis.hash(),
            head_time: time,
            may_be_behind: false,
            checkpoint,
            anchored: false,
            earlier_checkpoint: None,
            least_checkpoint: None,
            certificates_checked: 0,
            transfers_checked: 0,
            unchecked: Vec::new(),
            eras: vec![era],
            era_times: vec![DatedEra { era, from_time: time, to_time: time }],
            changes: executes.then(Vec::new),
            claims: executes.then(Vec::new),
            holdings: None,
            assets: None,
            range: None,
            seconds: 0.0,
            failure: None,
        }
    }

    /// Takes in `least`, and withdraws `anchored` if the checkpoint is too old.
    pub(crate) fn judge_checkpoint(&mut self, least: Option<Height>) {
        self.least_checkpoint = self.least_checkpoint.max(least);
        self.anchored &= self.checkpoint_status().is_anchored();
    }

    /// Blocks up to the checkpoint rest on hashes alone, so it is never too old for those.
    fn checkpoint_status(&self) -> CheckpointStatus {
        let goes_beyond = self.checkpoint.is_some_and(|it| it.height < self.blocks);
        CheckpointStatus::of(self.checkpoint, self.least_checkpoint.filter(|_| goes_beyond))
    }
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
        let Self { network_name, network, tool_version, .. } = self;
        writeln!(f, "Network {network_name:?}, genesis {network}. Keyturn {tool_version}.")?;
        let mut count = blocks.0;
        if let Some(Seam { from, .. }) = self.range {
            writeln!(
                f,
                "Only the range from height {from}. `keyturn audit-join` ties it to the rest."
            )?;
            count = blocks.next().since(from);
        }
        write!(f, "Proved {count} blocks with {certificates_checked} certificates")?;
        if depth.includes(Depth::Transfers) {
            write!(f, " and {} transfers", self.transfers_checked)?;
        }
        writeln!(f, " in {seconds:.2} s. Head: {blocks}:{head_hash}")?;
        for DatedEra { era: Era { from_height, suite }, from_time, to_time } in &self.era_times {
            let (from, to) = (date(*from_time), date(*to_time));
            writeln!(f, "  from height {from_height}: {suite}, {from} to {to}")?;
        }
        if self.assets.is_none() {
            writeln!(f, "Supply: {} at genesis", self.supply)?;
        }
        for AssetRecord { code, issuer, supply, suites, .. } in self.assets.iter().flatten() {
            match code.zip(*issuer) {
                Some((code, issuer)) => {
                    writeln!(f, "Supply: {supply} of {code}, issued by {issuer}")?
                }
                None => writeln!(f, "Supply: {supply}")?,
            }
            for Holding { suite, accounts, balance } in suites {
                writeln!(f, "  {balance} in {accounts} accounts with keys of {suite}")?;
            }
        }
        self.changes.iter().flatten().try_for_each(|change| describe(f, change))?;
        for Claim { height, time, holder, keys, grants_root } in self.claims.iter().flatten() {
            write!(f, "Grant claimed at height {height}, {}: ", date(*time))?;
            match holder {
                Claimant::Account(id) => writeln!(f, "account {id}")?,
                Claimant::Validator(id) => writeln!(f, "validator {id}")?,
            }
            writeln!(f, "  new keys {keys}, from the list with the root {grants_root}")?;
        }
        for &left_out in &self.unchecked {
            let what = match left_out {
                Depth::Certificates => "blocks' own certificates",
                _ => "transfers, approvals and their execution",
            };
            writeln!(
                f,
                "NOT checked: the {what}. --depth {left_out} does, if the source has kept them all."
            )?;
        }
        if self.may_be_behind {
            writeln!(
                f,
                "There may be later blocks: the node sees none, and hears too few to know."
            )?;
        }
        if let Some(warning) = self.checkpoint_status().warning() {
            return write!(f, "Not anchored: {warning}.");
        }
        match self.checkpoint {
            Some(block) if self.anchored => {
                write!(f, "Anchored: the history includes the checkpoint {block}.")
            }
            Some(block) => write!(f, "Not anchored: the proved blocks do not include {block}."),
            None => f.write_str(
                "Not anchored: without a checkpoint, whoever breaks the first era's keys can forge \
                 all of it.",
            ),
        }
    }
}

fn describe(f: &mut fmt::Formatter<'_>, change: &ApprovedChange) -> fmt::Result {
    let ApprovedChange { action, height, time, approved_weight, total_weight, .. } = change;
    writeln!(f, "Change at height {height}, {}: {action}", date(*time))?;
    writeln!(f, "  proposal {} by validator {}", change.proposal, change.proposer)?;
    let approvers = change.approvers.iter().map(|by| format!("{} {:?}", by.validator, by.operator));
    let approvers = approvers.collect::<Vec<_>>().join(", ");
    writeln!(f, "  approved by weight {approved_weight} of {total_weight}: {approvers}")?;
    change.cancellers.iter().try_for_each(|by| {
        let unknown =
            if by.may_have_approved { ", and may have approved it before this range" } else { "" };
        writeln!(
            f,
            "  {} {:?}, of weight {}, asked to cancel it{unknown}",
            by.validator, by.operator, by.weight
        )
    })
}

/// In UTC. Validators choose a block's time, so it may lie outside any calendar.
fn date(time_ms: u64) -> String {
    match jiff::Timestamp::from_second((time_ms / 1000) as i64) {
        Ok(time) => time.to_string(),
        Err(_) => format!("{time_ms} ms after 1970"),
    }
}
