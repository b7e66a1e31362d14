//! Wallets: an account's id and private keys in one directory.

use std::path::{Path, PathBuf};

use keyturn_chain::{AccountId, Action, Format, Height, Reference, Rekeying};
use keyturn_crypto::{Hash, KeyError, Keyring, Keys, ProtocolVersion, SecretKey, Signer, Suite};
use keyturn_files::{FileError, KeyDir, files};
use serde::{Deserialize, Serialize};

use crate::{Error, Light, Payer, Result, Search};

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
            return Err(FileError::at(path)("the id is not that of the keys").into());
        }
        // Before protocol version 3 the chain would open such an account, for anyone to empty.
        if let Err(weak @ KeyError::Weak(_)) = file.keys.check(ProtocolVersion::V3) {
            return Err(FileError::at(path)(weak).into());
        }
        Ok(file)
    }
}

/// A directory with `account.json`, the private keys in `keys/`, and the caches `sent/` and
/// `last-payment`. Keys are under the passphrase that the environment gives, if any.
#[derive(Debug, Clone)]
pub struct Wallet {
    pub id: AccountId,
    directory: PathBuf,
}

impl Wallet {
    /// Makes a wallet with new keys.
    pub fn create(directory: &Path, suite: Suite) -> Result<Self> {
        Self::create_with(directory, || Ok(new_keys(directory, suite)?.keys()))
    }

    /// Makes a wallet for the keys that `make` stores elsewhere, such as in a token.
    pub fn create_with<E: From<FileError>>(
        directory: &Path,
        make: impl FnOnce() -> Result<Keys, E>,
    ) -> Result<Self, E> {
        let path = directory.join(ACCOUNT_FILE);
        if path.exists() {
            return Err(FileError::at(directory)("it already holds a wallet").into());
        }
        let keys = make()?;
        let id = AccountId::of(&keys);
        let file = AccountFile { format: Format, id, keys };
        files::write_json(&path, &file).map_err(FileError::at(&path))?;
        Ok(Self { id, directory: directory.to_owned() })
    }

    /// Reads no private key yet.
    pub fn open(directory: &Path) -> Result<Self> {
        let id = AccountFile::read(&directory.join(ACCOUNT_FILE))?.id;
        Ok(Self { id, directory: directory.to_owned() })
    }

    /// The path of its [`AccountFile`].
    pub fn account_file(&self) -> PathBuf {
        self.directory.join(ACCOUNT_FILE)
    }

    /// Every private key that it holds.
    pub fn keyring(&self) -> Result<Keyring> {
        Ok(key_dir(&self.directory)?.keyring()?)
    }

    pub async fn payer(&self, light: &Light) -> Result<Payer> {
        Payer::with_current_keys(light, self.id, &self.keyring()?).await
    }

    /// A search from the height `since` that reads only what is new since this wallet's last.
    pub fn search(&self, since: Height) -> Search {
        Search { since, cache: Some(self.directory.join("sent")) }
    }

    pub(crate) fn last_payment_file(&self) -> PathBuf {
        self.directory.join("last-payment")
    }

    /// Makes new keys beside those that it has. They are on disk before it returns.
    pub fn add_keys(&self, suite: Suite) -> Result<Signer> {
        new_keys(&self.directory, suite)
    }

    /// The action that gives the account new keys of `suite`, in an order with `reference`. The keys
    /// are on disk before it returns, since the account is lost if it settles and they are not.
    pub fn rekey(&self, network: &Hash, reference: Reference, suite: Suite) -> Result<Action> {
        let signer = self.add_keys(suite)?;
        let keys = signer.keys();
        let proof = signer.sign(network, &Rekeying { account: self.id, reference, keys: &keys });
        Ok(Action::Rekey { keys, proof })
    }
}

impl Payer {
    /// The chain says which keys are current, so a change of keys that was cut short is harmless.
    pub async fn with_current_keys(
        light: &Light,
        id: AccountId,
        keyring: &Keyring,
    ) -> Result<Self> {
        let (account, _) = light.account(id).await?;
        let signer = keyring.signer(&account.keys);
        Ok(Self {
            account: id,
            signer: signer.map_err(|cause| Error::MissingKey(cause.to_string()))?,
        })
    }
}

fn key_dir(wallet: &Path) -> Result<KeyDir> {
    Ok(KeyDir::from_environment(wallet.join("keys"))?)
}

/// The signer is made of what was read back, so a key that cannot be read again gets no account.
fn new_keys(wallet: &Path, suite: Suite) -> Result<Signer> {
    let directory = key_dir(wallet)?;
    let stored =
        |&scheme| Ok(directory.read(&directory.add(SecretKey::generate(scheme))?.path)?.secret);
    let secrets = suite.schemes().iter().map(stored).collect::<Result<Vec<_>>>()?;
    Ok(Signer::new(secrets).expect("a suite has one key of each scheme"))
}
