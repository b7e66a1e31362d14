//! What a gateway needs to speak ISO 20022.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use keyturn_chain::{AccountId, AssetId, AssetTerms, Height};
use keyturn_client::Light;
use keyturn_iso20022::{Currency, Directory};
use keyturn_payments::csv::table::{self, Columns};

use crate::asset_terms::KnownTerms;
use crate::members::{Members, Roll};
use crate::refusal::{Answer, Refusal};
use crate::{Secret, in_time};

pub struct Messaging {
    pub(crate) secret: Secret,
    terms: Arc<KnownTerms>,
    /// The currency that the operator has named.
    given: Option<String>,
    pub(crate) members: Arc<Members>,
    /// How long another bank has to accept a credit transfer.
    pub(crate) answer_within: Duration,
}

impl Messaging {
    /// `asset` is the account's, and `directory` a CSV file.
    pub fn new(
        (account, asset, terms): (AccountId, AssetId, Option<AssetTerms>),
        secret: Secret,
        given: Option<&str>,
        directory: Option<&Path>,
        answer_within: Duration,
    ) -> Result<Self> {
        if given.is_some() || directory.is_some() {
            currency(terms, given)?;
        }
        Ok(Self {
            secret,
            terms: KnownTerms::new(asset, terms),
            given: given.map(str::to_owned),
            members: Members::new(
                account,
                asset,
                directory.map(read).transpose()?.unwrap_or_default(),
            ),
            answer_within,
        })
    }

    /// Reads the register for the first time, if the chain has one.
    pub async fn read_register(&self, light: &Light) -> keyturn_client::Result<()> {
        self.members.start(light).await
    }

    /// A file beside the register would look as if it counted.
    pub fn require_one_directory(&self) -> Result<()> {
        if self.members.has_file() && self.members.last().roll.directory.is_register() {
            bail!(
                "the issuer has switched the register on, so start the gateway with no --directory"
            );
        }
        Ok(())
    }

    pub(crate) async fn currency(&self, light: &Light) -> Answer<Currency> {
        self.currency_of(self.terms.get(light).await?)
    }

    /// As [`Self::currency`], for what has happened up to the verified `height`. It works in a halt.
    pub(crate) async fn currency_since(
        &self,
        light: &Light,
        id: AccountId,
        height: Height,
    ) -> Answer<Currency> {
        self.currency_of(match self.terms.known() {
            None => in_time(async { Ok(light.terms_since(id, height).await?) }).await?,
            known => known,
        })
    }

    fn currency_of(&self, terms: Option<AssetTerms>) -> Answer<Currency> {
        currency(terms, self.given.as_deref())
            .map_err(|cause| Refusal::new(501, "not_configured", cause))
    }
}

/// With no directory, every transaction would be rejected for good.
pub(crate) fn require_directory(Roll { directory, .. }: &Roll) -> Answer<()> {
    match directory.is_empty() && !directory.is_register() {
        true => Err(Refusal::new(
            501,
            "not_configured",
            "the gateway needs --directory, unless the issuer has switched the register on",
        )),
        false => Ok(()),
    }
}

fn currency(terms: Option<AssetTerms>, given: Option<&str>) -> Result<Currency> {
    match (terms, given) {
        (Some(AssetTerms { code, .. }), Some(given)) if code.as_str() != given => {
            bail!("--currency is {given}, but the account holds {code}")
        }
        (Some(terms), _) => Ok(Currency::new(terms.code.as_str(), Some(terms.decimals))?),
        (None, Some(given)) => Ok(Currency::new(given, None)?),
        (None, None) => bail!("the account's asset has no code, so the gateway needs --currency"),
    }
}

fn read(path: &Path) -> Result<Directory> {
    let mut directory = Directory::default();
    table::read(path, Columns { required: &["agent", "account"], quantity: None }, |row| {
        row.require_only(&["agent", "account", "clearing_system", "name", "comment"])?;
        let (agent, system) =
            (row.get::<String>("agent")?, row.optional::<String>("clearing_system")?);
        let added = directory.insert(&agent, system.as_deref(), row.get("account")?);
        added.map_err(|cause| row.error(cause))
    })?;
    if directory.is_empty() {
        bail!("{} lists no agent", path.display());
    }
    Ok(directory)
}
