//! Wallets: an account's id and private keys in one directory. Also how users name accounts.

use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::Context;
use keyturn_chain::{AccountId, Format, Reference};
use keyturn_client::{Light, Payer};
use keyturn_crypto::{Hash, Keyring, Keys, SecretKey, Signer, Suite};
use keyturn_node::home::KeyDir;
use serde::{Deserialize, Serialize};

use crate::failure::{BAD_INPUT, Result, WithCode, failure};
use crate::files;
use crate::source::Roots;

const ACCOUNT_FILE: &str = "account.json";

/// The public file `account.json`: all that someone needs to open the account or to pay it.
#[derive(Debug, Serialize, Deserialize)]
#[serde(tag = "kind", rename = "keyturn-account")]
pub struct AccountFile {
    format: Format,
    pub id: AccountId,
    /// The account's first keys, which its id comes from.
    pub keys: Keys,
}

impl AccountFile {
    /// Reads the file `path`, or the one in the wallet `path`.
    pub fn read(path: &Path) -> Result<Self> {
        let path = if path.is_dir() { &path.join(ACCOUNT_FILE) } else { path };
        let file: Self = files::read_json(path, "an account file")?;
        if file.id != AccountId::of(&file.keys) {
            return Err(failure(
                BAD_INPUT,
                format!("{}: the id is not that of the keys", path.display()),
            ));
        }
        Ok(file)
    }
}

/// A directory with `account.json` and `keys/`.
pub struct Wallet {
    pub id: AccountId,
    keys: KeyDir,
}

impl Wallet {
    /// Makes a wallet with new keys, and returns its public file's path.
    pub fn create(directory: &Path, suite: Suite) -> Result<(AccountId, PathBuf)> {
        let path = directory.join(ACCOUNT_FILE);
        if path.exists() {
            return Err(failure(
                BAD_INPUT,
                format!("{} already holds a wallet", directory.display()),
            ));
        }
        let keys = new_keys(&key_dir(directory)?, suite)?.keys();
        let id = AccountId::of(&keys);
        files::write_json(&path, &AccountFile { format: Format, id, keys })?;
        Ok((id, path))
    }

    pub fn open(directory: &Path) -> Result<Self> {
        Ok(Self {
            id: AccountFile::read(&directory.join(ACCOUNT_FILE))?.id,
            keys: key_dir(directory)?,
        })
    }

    /// Makes keys of `suite`, and has them on disk before it returns.
    pub fn new_keys(&self, suite: Suite) -> Result<Signer> {
        new_keys(&self.keys, suite)
    }

    pub async fn payer(&self, light: &Light) -> Result<Payer> {
        payer(light, self.id, &self.keys.keyring().code(BAD_INPUT)?).await
    }
}

fn key_dir(wallet: &Path) -> Result<KeyDir> {
    KeyDir::from_environment(wallet.join("keys")).code(BAD_INPUT)
}

fn new_keys(directory: &KeyDir, suite: Suite) -> Result<Signer> {
    let files = suite.schemes().iter().map(|&scheme| directory.add(SecretKey::generate(scheme)));
    let secrets = files.map(|file| Ok(file?.secret)).collect::<Result<Vec<_>>>()?;
    Ok(Signer::new(secrets)?)
}

/// The chain says which of the keys are current, so a change of keys that was cut short is harmless.
async fn payer(light: &Light, id: AccountId, keyring: &Keyring) -> Result<Payer> {
    let (account, _) = light.account(id).await.context("cannot look up the sender")?;
    let signer = keyring.signer(&account.keys).context("cannot sign for the sender");
    Ok(Payer { account: id, signer: signer.code("missing_key")? })
}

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
    pub fn id(&self, roots: &Roots) -> Result<AccountId> {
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

    /// The account with its private keys.
    pub async fn payer(&self, roots: &Roots, light: &Light) -> Result<Payer> {
        match self {
            Self::Id(_) => Err(failure(BAD_INPUT, "an id cannot sign; give the sender's wallet")),
            Self::Test(index) => {
                let keyring = Keyring(test_signer(roots, *index)?.secrets().to_vec());
                payer(light, self.id(roots)?, &keyring).await
            }
            Self::Path(wallet) => Wallet::open(wallet)?.payer(light).await,
        }
    }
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

/// A reference as a user writes it: 32 hex digits, or other ASCII text, which stands for the first
/// 16 bytes of its SHA-256.
pub fn reference(text: &str) -> Result<Reference, &'static str> {
    let text = Some(text.trim()).filter(|text| !text.is_empty()).ok_or("it is empty")?;
    // Other letters have several spellings in bytes, so a file that was saved again could pay twice.
    if !text.bytes().all(|byte| byte == b' ' || byte.is_ascii_graphic()) {
        return Err("a reference may hold only ASCII letters, digits, punctuation and spaces");
    }
    let hashed = |_| Reference(*Hash::raw(text.as_bytes()).0.first_chunk().expect("32 bytes"));
    Ok(text.parse().unwrap_or_else(hashed))
}
