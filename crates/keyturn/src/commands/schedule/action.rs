//! The options that say what a proposal changes.

use std::path::{Path, PathBuf};

use keyturn_api::ErrorCode;
use keyturn_chain::control::{AccountStatus, Change, Membership, Parameter};
use keyturn_chain::{
    AccessChange, AccountId, AssetCode, AssetTerms, NewAsset, ValidatorId, Weight,
};
use keyturn_client::{AccountFile, Node};
use keyturn_crypto::{ProtocolVersion, Scheme, Suite};
use keyturn_files::ReaderFile;

use crate::failure::{BAD_INPUT, Result, USAGE, WithCode, failure};
use crate::operator::{Descriptor, NodeAccess, REFUSED, ceremony, grants};
use crate::party::Party;
use crate::period::now_ms;
use crate::source::Roots;

#[derive(Debug, clap::Args)]
#[group(required = true, multiple = true)]
pub struct Action {
    /// Change the suite, such as to hybrid or ml-dsa-65
    #[arg(long)]
    suite: Option<Suite>,
    /// With a suite that adds a scheme: for how many epochs a validator that misses the change may
    /// still register with its old keys alone [default: 24]
    #[arg(long, value_name = "N", requires = "suite")]
    late_key_epochs: Option<u16>,
    /// Retire a scheme for good, so that the suite and accounts can leave it; may be repeated. If
    /// it is in the suite, this also ends the time for late keys
    #[arg(long, value_name = "SCHEME")]
    retire: Vec<Scheme>,
    /// Raise the protocol version
    #[arg(long, value_name = "VERSION", value_parser = ceremony::protocol_version)]
    protocol_version: Option<ProtocolVersion>,
    /// Add the validator whose descriptor this is; may be repeated
    #[arg(long, value_name = "FILE")]
    add: Vec<PathBuf>,
    /// Remove a validator; may be repeated
    #[arg(long, value_name = "VALIDATOR")]
    remove: Vec<ValidatorId>,
    /// Give a validator a new weight; may be repeated
    #[arg(long, value_name = "VALIDATOR=WEIGHT", value_parser = new_weight)]
    reweigh: Vec<(ValidatorId, Weight)>,
    /// Replace a validator's keys, as this file from `key replace` asks
    #[arg(long, value_name = "FILE")]
    replace_keys: Option<PathBuf>,
    /// Let keyless validators and frozen accounts claim the new keys that this CSV file lists, in
    /// the columns holder, old_keys and new_keys. It takes the place of any earlier list
    #[arg(long, value_name = "FILE")]
    grant_keys: Option<PathBuf>,
    /// Close the network for good: only validators and readers then see what is not their own
    #[arg(long)]
    close: bool,
    /// Let the reader whose reader.json this is see everything; may be repeated
    #[arg(long, value_name = "FILE")]
    add_reader: Vec<PathBuf>,
    /// Remove a reader, by its reader.json or the fingerprint of its keys; may be repeated
    #[arg(long, value_name = "FILE")]
    remove_reader: Vec<PathBuf>,
    /// Let the blocks' time fall back to the present, after wrong clocks have run it ahead
    #[arg(long)]
    set_time_back: bool,
    /// What accounts with no post-quantum key may do
    #[arg(long, value_name = "open|closed|frozen")]
    classical_accounts: Option<AccountStatus>,
    /// What the accounts that rest on a classical or retired scheme may do; may be repeated
    #[arg(long, value_name = "SCHEME=open|closed|frozen", value_parser = scheme_status)]
    scheme_accounts: Vec<Parameter>,
    /// Limit the number of accounts. The common room and the quotas for new ones follow it
    #[arg(long, value_name = "N")]
    max_accounts: Option<u32>,
    /// Let only these accounts, separated by commas, open others, with no quotas
    #[arg(long, value_name = "ACCOUNT", value_delimiter = ',', conflicts_with = "any_opener")]
    openers: Option<Vec<AccountId>>,
    /// Let any account open others
    #[arg(long)]
    any_opener: bool,
    /// Change the time between blocks, to at most double or half
    #[arg(long, value_name = "MS")]
    block_ms: Option<u32>,
    /// Change the most bytes of a block, to at most double or half
    #[arg(long, value_name = "BYTES")]
    max_block_bytes: Option<u32>,
    /// Limit the lasting references that all accounts add in a second. Every node keeps them for ever
    #[arg(long, value_name = "N")]
    lasting_per_second: Option<u32>,
    /// Limit the lasting references that one account adds in an epoch
    #[arg(long, value_name = "N")]
    lasting_per_account: Option<u32>,
    /// Give the asset of the issuer's account this code for good, or give the asset with this code
    /// another issuer
    #[arg(long, value_name = "CODE", requires_all = ["decimals", "issuer"])]
    asset: Option<AssetCode>,
    /// How many decimals its amounts have when people write them. That never changes
    #[arg(long, value_name = "N", requires = "asset")]
    decimals: Option<u8>,
    /// The account that issues and redeems it, and suspends its accounts
    #[arg(long, value_name = "ACCOUNT", requires = "asset")]
    issuer: Option<Party>,
    /// Add the asset. The issuer is a file from `account new --asset`, and becomes its first account
    #[arg(long, requires = "asset")]
    new: bool,
}

impl Action {
    fn asset_change(&self, roots: &Roots) -> Result<Option<Change>> {
        let (Some(code), Some(decimals), Some(issuer)) = (self.asset, self.decimals, &self.issuer)
        else {
            return Ok(None);
        };
        match issuer {
            _ if !self.new => Ok(Some(Change::NameAsset(AssetTerms {
                code,
                decimals,
                issuer: issuer.id_alone(roots)?,
            }))),
            Party::Path(path)
                if let file = AccountFile::read_for_new_use(path)?
                    && file.asset == Some(code) =>
            {
                Ok(Some(Change::NewAsset(NewAsset {
                    code,
                    decimals,
                    kind: file.kind(),
                    keys: file.keys,
                })))
            }
            _ => {
                let cause = format!(
                    "an account's id covers its asset, so give a file from `account new --asset {code}`"
                );
                Err(failure(BAD_INPUT, cause))
            }
        }
    }

    pub fn new_readers(&self) -> Result<Vec<ReaderFile>> {
        self.add_reader.iter().map(|it| ReaderFile::read(it).code(BAD_INPUT)).collect()
    }

    fn access_change(&self) -> Result<Option<Change>> {
        let keys = |named: &PathBuf| match named.to_str().and_then(|it| it.parse().ok()) {
            Some(fingerprint) => Ok(fingerprint),
            None => ceremony::read_reader(named).map(|it| it.keys),
        };
        let change = AccessChange {
            close: self.close,
            add: self
                .add_reader
                .iter()
                .map(|it| ceremony::read_reader(it))
                .collect::<Result<_>>()?,
            remove: self.remove_reader.iter().map(keys).collect::<Result<_>>()?,
        };
        Ok((change != AccessChange::default()).then_some(Change::Access(change)))
    }

    pub fn change(self, roots: &Roots) -> Result<Change> {
        let (asset, access) = (self.asset_change(roots)?, self.access_change()?);
        let applicant = |path: &PathBuf| match Descriptor::read(path)? {
            Descriptor::Applicant(applicant) => Ok(applicant),
            other => Err(other.misplaced(path)),
        };
        let replacement = |path: &Path| match Descriptor::read(path)? {
            Descriptor::Replacement(replacement) => Ok(Change::Keys(replacement)),
            other => Err(other.misplaced(path)),
        };
        let add = self.add.iter().map(applicant).collect::<Result<_>>()?;
        let members = Membership { add, remove: self.remove, reweigh: self.reweigh };
        let grants = self.grant_keys.as_deref().map(grants::read).transpose()?;
        let openers = self.openers.map(|ids| Some(ids.into_iter().collect()));
        let parameters = [
            self.classical_accounts.map(Parameter::ClassicalAccounts),
            self.max_accounts.map(Parameter::MaxAccounts),
            openers.or(self.any_opener.then_some(None)).map(Parameter::Openers),
            self.block_ms.map(Parameter::BlockMs),
            self.max_block_bytes.map(Parameter::MaxBlockBytes),
            self.lasting_per_second.map(Parameter::LastingPerSecond),
            self.lasting_per_account.map(Parameter::LastingPerAccount),
        ];
        let parameters: Vec<_> =
            parameters.into_iter().flatten().chain(self.scheme_accounts).collect();
        let changes = [
            self.suite.map(|suite| match self.late_key_epochs {
                Some(epochs) => Change::SuiteWithWindow(suite, epochs),
                None => Change::Suite(suite),
            }),
            asset,
            access,
            (!self.retire.is_empty()).then(|| Change::Retire(self.retire.into_iter().collect())),
            self.protocol_version.map(Change::Version),
            (members != Membership::default()).then_some(Change::Members(members)),
            self.replace_keys.as_deref().map(replacement).transpose()?,
            self.set_time_back.then(|| Change::SetTimeBack(now_ms())),
            grants.map(|grants| Change::Grants(grants.tree())),
            (!parameters.is_empty()).then_some(Change::Parameters(parameters)),
        ];
        let changes: Vec<_> = changes.into_iter().flatten().collect();
        let [change] = changes.try_into().map_err(|_| {
            failure(
                USAGE,
                "a proposal has one action; only --add, --remove and --reweigh go together, and \
                 so do the options for accounts and blocks, and those for closing and readers",
            )
        })?;
        Ok(change)
    }
}

/// Governance knows no accounts, and would give the first asset a mistyped code for good.
pub async fn check_issuer(node: &Node, change: &Change) -> Result<()> {
    let Change::NameAsset(AssetTerms { code, issuer, .. }) = change else { return Ok(()) };
    let cause = match node.account(*issuer).await.map(|account| account.asset) {
        Ok(Some(other)) if other != *code => {
            format!("the issuer's account is of the asset {other}, and a code never changes")
        }
        Err(error) if error.api_code() == Some(ErrorCode::NotFound) => {
            "the issuer has no account. Open it first, or add its asset with --new".to_owned()
        }
        read => return Ok(read.map(drop)?),
    };
    Err(failure(BAD_INPUT, cause))
}

/// The chain has only a reader's fingerprint, so it would list keys that no node takes.
pub async fn check_readers(link: &NodeAccess, readers: &[ReaderFile]) -> Result<()> {
    if readers.is_empty() {
        return Ok(());
    }
    let view = link.view().await?;
    for ReaderFile { name, keys, .. } in readers {
        if view.statuses().is_some_and(|it| it.of(keys.suite()) == AccountStatus::Frozen) {
            let cause = format!(
                "the keys of {name:?} are of a suite that is frozen, so they would read nothing. \
                 Have others made with `reader new --suite`"
            );
            return Err(failure(REFUSED, cause));
        }
    }
    Ok(())
}

fn scheme_status(text: &str) -> Result<Parameter, Box<dyn std::error::Error + Send + Sync>> {
    let (scheme, status) =
        text.split_once('=').ok_or("expected a scheme and a status, such as ml-dsa-65=closed")?;
    let (scheme, status) = (scheme.parse()?, status.parse()?);
    Ok(match Suite::single(scheme).strength() {
        0 => Parameter::ClassicalAccounts(status),
        _ => Parameter::RetiredAccounts(scheme, status),
    })
}

fn new_weight(text: &str) -> Result<(ValidatorId, Weight), &'static str> {
    let pair =
        text.split_once('=').and_then(|(id, weight)| id.parse().ok().zip(weight.parse().ok()));
    pair.ok_or("expected a validator's id and a weight, such as 3=20")
}
