//! What a gateway needs to speak ISO 20022.

use std::path::Path;

use anyhow::{Result, bail};
use keyturn_chain::AssetTerms;
use keyturn_iso20022::{Currency, Directory};
use keyturn_payments::csv::table::{self, Columns};

use crate::refusal::{Answer, Refusal};

pub struct Messaging {
    /// Or why the account has none.
    currency: Result<Currency, String>,
    pub(crate) directory: Directory,
}

impl Messaging {
    /// `asset` is the account's, and `directory` a CSV file.
    pub fn new(
        asset: Option<AssetTerms>,
        currency: Option<&str>,
        directory: Option<&Path>,
    ) -> Result<Self> {
        let found = match (asset, currency) {
            (Some(AssetTerms { code, .. }), Some(given)) if code.as_str() != given => {
                bail!("--currency is {given}, but the account holds {code}")
            }
            (Some(asset), _) => Currency::new(asset.code.as_str(), Some(asset.decimals))
                .map_err(|it| it.to_string()),
            (None, Some(given)) => Ok(Currency::new(given, None)?),
            (None, None) => {
                Err("the account's asset has no code, so the gateway needs --currency".into())
            }
        };
        if let (Err(cause), true) = (&found, currency.is_some() || directory.is_some()) {
            bail!("{cause}");
        }
        Ok(Self {
            currency: found,
            directory: directory.map(read).transpose()?.unwrap_or_default(),
        })
    }

    pub(crate) fn currency(&self) -> Answer<&Currency> {
        self.currency.as_ref().map_err(|cause| Refusal::new(501, "not_configured", cause))
    }

    /// With no directory, every transaction would be rejected for good.
    pub(crate) fn require_directory(&self) -> Answer<()> {
        match self.directory.is_empty() {
            true => Err(Refusal::new(501, "not_configured", "the gateway needs --directory")),
            false => Ok(()),
        }
    }
}

fn read(path: &Path) -> Result<Directory> {
    let mut directory = Directory::default();
    table::read(path, Columns { required: &["agent", "account"], quantity: None }, |row| {
        let added = directory.insert(&row.get::<String>("agent")?, row.get("account")?);
        added.map_err(|cause| row.error(cause))
    })?;
    if directory.is_empty() {
        bail!("{} lists no agent", path.display());
    }
    Ok(directory)
}
