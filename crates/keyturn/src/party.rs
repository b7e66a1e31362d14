//! How users name accounts.

use std::convert::Infallible;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use keyturn_chain::{AccountId, Height};
use keyturn_client::{AccountFile, Client, Light, Passholder, Payer, Search, Teller, Wallet};
use keyturn_crypto::{Keyring, MemberSecret, Signer};
use keyturn_files::Purpose;
use keyturn_files::files::directory_of;
use keyturn_payments::Error;

use crate::failure::{BAD_INPUT, Result, WithCode, failure};
use crate::source::Roots;

/// A directory with one of these is a wallet.
const WALLET_PARTS: [&str; 3] = ["keys", "earlier", "sent"];

/// An account, as a user names it.
#[derive(Debug, Clone)]
pub enum Party {
    Id(AccountId),
    /// `test:N`.
    Test(u64),
    /// A wallet, or a copy of its `account.json`.
    Path(PathBuf),
}

impl FromStr for Party {
    type Err = Infallible;

    fn from_str(text: &str) -> Result<Self, Infallible> {
        let test = text.strip_prefix("test:").and_then(|index| index.parse().ok()).map(Self::Test);
        Ok(text.parse().ok().map(Self::Id).or(test).unwrap_or_else(|| Self::Path(text.into())))
    }
}

impl Party {
    /// For an account that the command acts for or asks about, and so speaks for in a closed network.
    pub fn id(&self, roots: &Roots) -> Result<AccountId> {
        let id = self.id_alone(roots)?;
        self.passholder(roots)?.into_iter().for_each(|holder| roots.passes.add(holder));
        Ok(id)
    }

    /// `None` unless it is a wallet or a test account. It reads no keys yet.
    pub fn passholder(&self, roots: &Roots) -> Result<Option<Passholder>> {
        if let Self::Test(index) = self {
            let signer = test_signer(roots, *index)?;
            let id = AccountId::of(&signer.keys());
            return Ok(Some(Passholder::with_signers(Some(id), move || Ok(vec![signer.clone()]))));
        }
        let Some(dir) = self.wallet().filter(|dir| Purpose::Wallet.is_of(dir)) else {
            return Ok(None);
        };
        let (id, dir) = (Wallet::open(dir)?.id, dir.to_owned());
        Ok(Some(Passholder::with_keys(Some(id), move || {
            let unsigned = |error| keyturn_client::Error::Unsigned(format!("{error:#}"));
            open_wallet(&dir).map_err(unsigned)?.keyring().map_err(|error| match error {
                keyturn_client::Error::MissingKey(_) => keyturn_client::Error::MissingKey(format!(
                    "the network is closed, and {} has no keys that could sign a pass. Give `--as` \
                     a holder's wallet, or a file from `pass new`",
                    dir.display()
                )),
                error => error,
            })
        })))
    }

    /// For anyone else, such as a receiver.
    pub fn id_alone(&self, roots: &Roots) -> Result<AccountId> {
        match self {
            Self::Id(id) => Ok(*id),
            Self::Test(index) => Ok(AccountId::of(&test_signer(roots, *index)?.keys())),
            Self::Path(path) if path.exists() => Ok(AccountFile::read(path)?.id),
            Self::Path(path) => {
                let forms = "an id of 64 hex digits, a wallet, an account file, or test:N";
                Err(failure(BAD_INPUT, format!("{path:?} names no account; expected {forms}")))
            }
        }
    }

    pub fn is_wallet(&self) -> bool {
        matches!(self, Self::Path(path) if path.is_dir())
    }

    /// Every private key that it has.
    pub fn keyring(&self, roots: &Roots) -> Result<Keyring> {
        match self {
            Self::Id(_) => Err(failure(BAD_INPUT, "an id cannot sign; give the sender's wallet")),
            Self::Test(index) => Ok(Keyring(test_signer(roots, *index)?.secrets().to_vec())),
            Self::Path(wallet) => Ok(open_wallet(wallet)?.keyring()?),
        }
    }

    /// The account with its current keys.
    pub async fn payer(&self, roots: &Roots, light: &Light) -> Result<Payer> {
        if let Self::Path(wallet) = self {
            return Ok(open_wallet(wallet)?.payer(light).await.map_err(Error::of_sender)?);
        }
        let keyring = self.keyring(roots)?;
        let payer = Payer::with_current_keys(light, self.id(roots)?, &keyring).await;
        Ok(payer.map_err(Error::of_sender)?)
    }

    /// As [`Self::payer`], for many payments that come singly. It also signs with the wallets `holders`.
    pub async fn teller(
        &self,
        roots: &Roots,
        client: &Client,
        holders: Vec<Wallet>,
    ) -> Result<Teller> {
        let teller = match self {
            Self::Path(wallet) => {
                Teller::open(client, open_wallet(wallet)?.with_holders(holders)).await
            }
            _ if !holders.is_empty() => {
                return Err(failure(BAD_INPUT, "with holders, name the account by its wallet"));
            }
            _ => Ok(Teller::of_payer(client, self.payer(roots, client.light()).await?)),
        };
        Ok(teller.map_err(Error::of_sender)?)
    }

    /// `None` unless it is a test account, which needs no file for its secret.
    pub fn test_secret(&self, roots: &Roots) -> Result<Option<MemberSecret>> {
        let Self::Test(index) = self else { return Ok(None) };
        Ok(Some(roots.test_accounts()?.member_secret(*index)))
    }

    /// A search of what it has sent.
    pub fn search(&self, since: Height) -> Result<Search> {
        match self.wallet() {
            Some(wallet) => Ok(Wallet::open(wallet)?.search(since)),
            None => Ok(Search::since(since)),
        }
    }

    /// Its wallet: the one that is named, or whose `account.json` is.
    pub fn wallet(&self) -> Option<&Path> {
        match self {
            Self::Path(wallet) if self.is_wallet() => Some(wallet),
            Self::Path(file)
                if file.ends_with("account.json")
                    && WALLET_PARTS
                        .iter()
                        .any(|name| is_own_directory(&file.with_file_name(name))) =>
            {
                Some(directory_of(file))
            }
            _ => None,
        }
    }
}

/// The wallet at `path`, with the keys of its token if it has one.
pub fn open_wallet(path: &Path) -> Result<Wallet> {
    let wallet = Wallet::open(path)?;
    if !path.join("token.json").exists() {
        return Ok(wallet);
    }
    let token = keyturn_signer::local_store(path).code(BAD_INPUT)?;
    // Otherwise a leftover task may unload the token's library while the process's exit cleans that up too.
    let token = &*Box::leak(Box::new(token));
    Ok(wallet.with_keys(move || token.keyring().map_err(|error| format!("{error:#}"))))
}

/// Another user's record may be closed to this one, and what this one writes there to its owner.
fn is_own_directory(path: &Path) -> bool {
    path.metadata().is_ok_and(|it| it.is_dir() && it.uid() == rustix::process::geteuid().as_raw())
}

fn test_signer(roots: &Roots, index: u64) -> Result<Signer> {
    let accounts = roots.test_accounts()?;
    if index >= accounts.count {
        return Err(failure(
            BAD_INPUT,
            format!("the test accounts count from 0 to below {}", accounts.count),
        ));
    }
    Ok(accounts.signer(index))
}
