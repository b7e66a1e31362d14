//! Accounts and their statements.

use keyturn_chain::{
    AccountId, AccountKind, AccountProof, Amount, Asset, AssetCode, AssetId, AssetsProof, Entry,
    Header, Height, Reason, Reference, Role, StatementPage, Suspension, TransferId,
};
use keyturn_crypto::{Hash, Suite};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{AnnexRecord, DetailsRecord, Encoded, OutcomeKind};

/// An account, as the block at `height` left it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AccountRecord {
    #[schema(value_type = String)]
    pub id: AccountId,
    #[schema(value_type = String)]
    pub balance: Amount,
    pub height: Height,
    /// That block's time, in milliseconds since 1970.
    pub time: u64,
    /// The suite of its current keys.
    #[schema(value_type = String)]
    pub suite: Suite,
    /// Whether the chain drops what those keys sign, since none is post-quantum or it is locked. It still
    /// receives.
    pub frozen: bool,
    /// Whether its asset's issuer has locked it.
    #[serde(default)]
    pub locked: bool,
    /// How the chain refuses a repeat from protocol version 5 on.
    #[serde(default)]
    pub kind: AccountKind,
    /// For a dated account: the next block drops each payment that was created at or before this
    /// time, in milliseconds since 1970.
    #[serde(default)]
    pub floor: Option<u64>,
    /// The code of its asset. Null while the first asset has none.
    #[serde(default)]
    #[schema(value_type = Option<String>)]
    pub asset: Option<AssetCode>,
    /// What its asset's issuer keeps it from.
    #[serde(default)]
    pub suspension: Suspension,
    /// The money in its open holds, which `balance` leaves out.
    #[serde(default)]
    #[schema(value_type = String)]
    pub held: Amount,
    /// The number of entries in its statement.
    pub entries: u64,
    #[schema(value_type = String)]
    pub proof: Encoded<AccountProof>,
    /// The header that the proof leads to. Null at height 0.
    #[schema(value_type = Option<String>)]
    pub header: Option<Encoded<Header>>,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct StatementQuery {
    /// The first height of the range. The default is 0.
    pub from: Option<Height>,
    /// The last height of the range, which must be committed. The default is the node's newest.
    pub to: Option<Height>,
    /// The page ends with the block in which it reaches this many entries. At most 1,000.
    pub limit: Option<u32>,
    /// The account's running hash before `from`. With it, the node needs no block from before then.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[param(value_type = Option<String>)]
    pub hash_before: Option<Hash>,
    /// Answer also if the node cannot confirm that it has the newest block, as in a halt.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub stale: Option<bool>,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct FollowQuery {
    /// The first height, which may be the next to commit. The default is 0.
    pub from: Option<Height>,
    /// The account's running hash before `from`. With it, the node needs no block from before then.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[param(value_type = Option<String>)]
    pub hash_before: Option<Hash>,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct StateQuery {
    /// Answer also if the node cannot confirm that it has the newest block, as in a halt.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub stale: Option<bool>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct StandingsQuery {
    /// Up to 100 accounts' ids, with commas between them.
    pub ids: String,
}

impl StandingsQuery {
    /// So many fit the 8 KB that proxies usually allow a request's first line.
    pub const MAX_IDS: usize = 100;

    /// No keys give its one id, so anyone may ask this. The answer shows only that the node is current.
    pub fn of_nobody() -> Self {
        Self { ids: AccountId::default().to_string() }
    }
}

/// Those of some receivers that a payer should know about. It is the node's word, with no proof.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Standings {
    /// These have no account.
    #[schema(value_type = Vec<String>)]
    pub unknown: Vec<AccountId>,
    /// These can only receive.
    #[schema(value_type = Vec<String>)]
    pub frozen: Vec<AccountId>,
    /// For each id in turn, the asset in which it can be paid now. It is null if the account does not
    /// exist, or if its issuer has stopped credits to it.
    #[serde(default)]
    #[schema(value_type = Vec<Option<u16>>)]
    pub takes: Vec<Option<AssetId>>,
}

/// All of an account's entries from the height `from` through the height `through`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StatementRecord {
    pub from: Height,
    pub through: Height,
    /// The `from` of the next page, or null if this page ends the range.
    pub next: Option<Height>,
    #[schema(value_type = String)]
    pub opening_balance: Amount,
    #[schema(value_type = String)]
    pub closing_balance: Amount,
    pub entries: Vec<EntryRecord>,
    /// Evidence for its header completes this proof.
    #[schema(value_type = String)]
    pub page: Encoded<StatementPage>,
}

/// What one transfer did to one account.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct EntryRecord {
    pub height: Height,
    #[schema(value_type = String)]
    pub transfer: TransferId,
    #[schema(value_type = String)]
    pub reference: Reference,
    pub role: Role,
    #[schema(value_type = String)]
    pub counterparty: AccountId,
    /// As ordered. It moved only if the transfer settled.
    #[schema(value_type = String)]
    pub amount: Amount,
    pub outcome: OutcomeKind,
    pub reason: Option<Reason>,
    /// The balance after this entry.
    #[schema(value_type = String)]
    pub balance: Amount,
    #[serde(flatten)]
    pub details: DetailsRecord,
    #[serde(flatten)]
    pub annex: AnnexRecord,
}

impl From<&Entry> for EntryRecord {
    fn from(entry: &Entry) -> Self {
        let Entry { height, transfer, reference, role, counterparty, amount, balance, .. } = *entry;
        let (outcome, reason) = OutcomeKind::split(entry.outcome);
        let details = (&entry.details).into();
        Self {
            height,
            transfer,
            reference,
            role,
            counterparty,
            amount,
            outcome,
            reason,
            balance,
            details,
            annex: entry.annex.as_deref().copied().into(),
        }
    }
}

/// All money, by the suite of the keys that hold it. Outside `assets`, the money is that of the first asset.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Supply {
    pub height: Height,
    #[schema(value_type = String)]
    pub total: Amount,
    /// The part that rests on keys with no post-quantum strength.
    #[schema(value_type = String)]
    pub classical: Amount,
    /// A joint account counts under its holder of the lowest NIST category.
    pub suites: Vec<Holding>,
    /// The same accounts by the suites of all their holders, which decide what a freeze stops.
    #[serde(default)]
    pub holders: Vec<HoldersGroup>,
    #[serde(default)]
    pub assets: Vec<AssetRecord>,
    /// From protocol version 5: the proof of each asset's terms and supply, and the header that it leads to.
    #[schema(value_type = Option<String>)]
    pub proof: Option<Encoded<AssetsProof>>,
    #[schema(value_type = Option<String>)]
    pub header: Option<Encoded<Header>>,
}

/// Each asset's terms and supply, which tell nothing about any account.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Assets {
    /// Their `suites` are empty.
    pub assets: Vec<AssetRecord>,
    /// As in [`Supply`].
    #[schema(value_type = Option<String>)]
    pub proof: Option<Encoded<AssetsProof>>,
    #[schema(value_type = Option<String>)]
    pub header: Option<Encoded<Header>>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AssetRecord {
    pub id: AssetId,
    /// Null until a proposal names the first asset, as are `decimals` and `issuer`.
    #[schema(value_type = Option<String>)]
    pub code: Option<AssetCode>,
    pub decimals: Option<u8>,
    #[schema(value_type = Option<String>)]
    pub issuer: Option<AccountId>,
    #[schema(value_type = String)]
    pub supply: Amount,
    /// Their balances include what is held, and add up to the supply.
    pub suites: Vec<Holding>,
}

impl AssetRecord {
    /// One for each of `assets`. `suites` gives each suite of an asset, with its accounts and money.
    pub fn all<Suites: Iterator<Item = (Suite, u64, Amount)>>(
        assets: Vec<Asset>,
        suites: impl Fn(AssetId) -> Suites,
    ) -> Vec<Self> {
        let holding = |(suite, accounts, balance)| Holding { suite, accounts, balance };
        let record = |(id, Asset { terms, supply })| Self {
            id,
            code: terms.map(|it| it.code),
            decimals: terms.map(|it| it.decimals),
            issuer: terms.map(|it| it.issuer),
            supply,
            suites: suites(id).map(holding).collect(),
        };
        (0..).map(AssetId).zip(assets).map(record).collect()
    }
}

/// The accounts of one asset whose holders have these suites, or those with further schemes, and their money.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HoldersGroup {
    pub asset: AssetId,
    #[schema(value_type = Vec<String>)]
    pub suites: Vec<Suite>,
    pub accounts: u64,
    #[schema(value_type = String)]
    pub balance: Amount,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Holding {
    #[schema(value_type = String)]
    pub suite: Suite,
    pub accounts: u64,
    #[schema(value_type = String)]
    pub balance: Amount,
}
