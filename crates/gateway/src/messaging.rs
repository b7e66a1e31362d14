//! What a gateway needs to speak ISO 20022.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use keyturn_chain::{AccountId, AssetId, AssetTerms, Height};
use keyturn_client::Light;
use keyturn_iso20022::{Currency, Directory};
use keyturn_payments::csv::table::{self, Columns};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::refusal::{Answer, Refusal};
use crate::{Secret, in_time};

/// The least time between two reads of the asset's terms, since a proxy limits the rate of requests.
const TERMS_PERIOD: Duration = Duration::from_millis(25);

pub struct Messaging {
    pub(crate) secret: Secret,
    asset: AssetId,
    /// What the last read of the asset's terms gave, and when it began.
    terms: Mutex<(Answer<Option<AssetTerms>>, Instant)>,
    /// The currency that the operator has named.
    given: Option<String>,
    pub(crate) directory: Arc<Directory>,
}

impl Messaging {
    /// `asset` is the account's, and `directory` a CSV file.
    pub fn new(
        (asset, terms): (AssetId, Option<AssetTerms>),
        secret: Secret,
        given: Option<&str>,
        directory: Option<&Path>,
    ) -> Result<Self> {
        if given.is_some() || directory.is_some() {
            currency(terms, given)?;
        }
        Ok(Self {
            secret,
            asset,
            terms: Mutex::new((Ok(terms), Instant::now())),
            given: given.map(str::to_owned),
            directory: directory.map(read).transpose()?.unwrap_or_default().into(),
        })
    }

    pub(crate) async fn currency(&self, light: &Light) -> Answer<Currency> {
        self.currency_of(self.terms(light).await?)
    }

    /// An asset's code and decimals never change, but the first asset can get them at any block. Until
    /// it has, each call takes a read that began after it. Calls that wait together share one.
    async fn terms(&self, light: &Light) -> Answer<Option<AssetTerms>> {
        let asked = Instant::now();
        let terms = in_time(async {
            let mut known = self.terms.lock().await;
            if !matches!(known.0, Ok(Some(_))) && known.1 <= asked {
                sleep_until(known.1 + TERMS_PERIOD).await;
                let began = Instant::now();
                let read = async {
                    light.quick_tip().await?;
                    Ok(light.asset_terms(self.asset).await?)
                };
                *known = (read.await, began);
            }
            known.0.clone()
        });
        terms.await
    }

    /// As [`Self::currency`], for what has happened up to the verified `height`. It works in a halt.
    pub(crate) async fn currency_since(
        &self,
        light: &Light,
        id: AccountId,
        height: Height,
    ) -> Answer<Currency> {
        let known = self.terms.try_lock().ok().and_then(|it| *it.0.as_ref().ok()?);
        self.currency_of(match known {
            None => in_time(async { Ok(light.terms_since(id, height).await?) }).await?,
            known => known,
        })
    }

    fn currency_of(&self, terms: Option<AssetTerms>) -> Answer<Currency> {
        currency(terms, self.given.as_deref())
            .map_err(|cause| Refusal::new(501, "not_configured", cause))
    }

    /// With no directory, every transaction would be rejected for good.
    pub(crate) fn require_directory(&self) -> Answer<()> {
        match self.directory.is_empty() {
            true => Err(Refusal::new(501, "not_configured", "the gateway needs --directory")),
            false => Ok(()),
        }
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
