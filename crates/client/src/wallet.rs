//! Wallets: an account's id and private keys in one directory.

use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use itertools::Itertools;
use keyturn_chain::{
    AccountId, AccountKind, Action, AssetCode, Format, Height, Reference, Rekeying,
};
use keyturn_crypto::{Hash, KeyError, Keyring, Keys, Owner, Rule, SecretKey, Signer, Suite};
use keyturn_files::{FileError, KeyDir, Purpose, files, holds_keys, parse_key_name};
use serde::{Deserialize, Serialize};

use crate::light::off_thread;
use crate::{EarlierOrders, Error, Light, Passholder, Payer, Result, Search};

pub(crate) const ACCOUNT_FILE: &str = "account.json";
/// An empty file. It shows that the wallet has made later keys, also if those are in a token.
const REKEYED: &str = "rekeyed";
pub(crate) const NEW_WALLET: &str =
    "Replaced keys get no new power: make a new wallet, and name that";
const RESTORE: &str = "If it is damaged, restore it from a backup";

/// The public file `account.json`: all that someone needs to open the account or to pay it.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AccountFile {
    kind: FileKind,
    format: Format,
    pub id: AccountId,
    /// The account's first keys, which its id comes from.
    pub keys: Owner,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    dated: bool,
    /// `None` for the network's first asset, whether or not that has a code.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub asset: Option<AssetCode>,
    /// Whether the wallet has made later keys. No other network's chain shows that.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    replaced: bool,
}

#[derive(Debug, Serialize, Deserialize)]
enum FileKind {
    #[serde(rename = "keyturn-account")]
    Account,
}

impl AccountFile {
    pub fn kind(&self) -> AccountKind {
        if self.dated { AccountKind::Dated } else { AccountKind::Lasting }
    }

    /// Reads the file `path`, or the one in the wallet `path`.
    pub fn read(path: &Path) -> Result<Self> {
        let path = if path.is_dir() { &path.join(ACCOUNT_FILE) } else { path };
        let damaged = |error: FileError| match path.exists() {
            true => FileError { cause: format!("{}. {RESTORE}", error.cause), ..error },
            false => error,
        };
        let file: Self = files::read_json(path, "an account file").map_err(damaged)?;
        if file.id != AccountId::in_asset(file.asset, file.kind(), &file.keys) {
            return Err(damaged(FileError::at(path)("the id is not that of the keys")).into());
        }
        // Before protocol version 3 the chain would open such an account, for anyone to empty.
        if let Err(weak @ KeyError::Weak(_)) = file.keys.check(Rule::NoBlankKeys.since()) {
            return Err(FileError::at(path)(weak).into());
        }
        Ok(file)
    }

    /// As [`Self::read`], for keys that are to get power over an account. The file has a wallet's
    /// first keys, so this refuses a wallet that has made later ones. See also [`crate::require_unreplaced`].
    pub fn read_for_new_use(path: &Path) -> Result<Self> {
        let file = Self::read(path)?;
        let real = path.canonicalize().map_err(FileError::at(path))?;
        let wallet = if real.ends_with(ACCOUNT_FILE) { files::directory_of(&real) } else { &real };
        let Some(first) = file.keys.sole() else { return Ok(file) };
        let is_later = |key: &PathBuf| {
            let name = key.file_stem().and_then(|stem| parse_key_name(stem.to_str()?));
            name.is_some_and(|(scheme, number)| number > 0 || first.get(scheme).is_none())
        };
        // Whoever may not look into `keys/` has in effect only a copy of the public file.
        let keys = KeyDir::new(wallet.join("keys"), None).paths().unwrap_or_default();
        if file.replaced || wallet.join(REKEYED).exists() || keys.iter().any(is_later) {
            let cause =
                format!("the wallet has made keys to replace those in this file. {NEW_WALLET}");
            return Err(FileError::at(path)(cause).into());
        }
        Ok(file)
    }
}

/// A directory with `account.json` and the private keys in `keys/`, which are under the passphrase
/// that the environment gives, if any. An account from before protocol version 5 also has the list
/// of its earlier orders there, in `earlier/`.
#[derive(Debug, Clone)]
pub struct Wallet {
    pub id: AccountId,
    directory: PathBuf,
    custody: Option<Custody>,
    /// `None` unless it may sign for several holders.
    holders: Option<Arc<[Self]>>,
}

/// Lists a wallet's keys that are not in files.
#[derive(Clone)]
struct Custody(Arc<dyn Fn() -> Result<Keyring, String> + Send + Sync>);

impl fmt::Debug for Custody {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Custody")
    }
}

impl Wallet {
    /// Makes a wallet with new keys.
    pub fn create(directory: &Path, suite: Suite) -> Result<Self> {
        Self::create_of_kind(directory, (AccountKind::Lasting, None), suite)
    }

    /// As [`Self::create`], for an account of either kind, in any asset.
    pub fn create_of_kind(
        directory: &Path,
        kind: (AccountKind, Option<AssetCode>),
        suite: Suite,
    ) -> Result<Self> {
        Self::create_with(directory, kind, || Ok(new_keys(directory, suite)?.keys()))
    }

    /// Makes a wallet for the keys that `make` stores elsewhere, such as in a token, or for
    /// several holders, who keep their own.
    pub fn create_with<K: Into<Owner>, E: From<FileError>>(
        directory: &Path,
        (kind, asset): (AccountKind, Option<AssetCode>),
        make: impl FnOnce() -> Result<K, E>,
    ) -> Result<Self, E> {
        let path = directory.join(ACCOUNT_FILE);
        if path.exists() {
            return Err(FileError::at(directory)("it already holds a wallet").into());
        }
        Purpose::Wallet.require_no_other(directory)?;
        if holds_keys(directory)? {
            let cause = "it already holds keys, perhaps of a node or a signer";
            return Err(FileError::at(directory)(cause).into());
        }
        let keys = make()?.into();
        let id = AccountId::in_asset(asset, kind, &keys);
        let dated = kind == AccountKind::Dated;
        let file = AccountFile {
            kind: FileKind::Account,
            format: Format,
            id,
            keys,
            dated,
            asset,
            replaced: false,
        };
        files::create_json(&path, &file).map_err(FileError::at(&path))?;
        Ok(Self { id, directory: directory.to_owned(), custody: None, holders: None })
    }

    /// Reads no private key yet.
    pub fn open(directory: &Path) -> Result<Self> {
        let id = AccountFile::read(&directory.join(ACCOUNT_FILE))?.id;
        Ok(Self { id, directory: directory.to_owned(), custody: None, holders: None })
    }

    /// Takes its keys from `list`, as for those in a PKCS#11 token.
    pub fn with_keys(
        self,
        list: impl Fn() -> Result<Keyring, String> + Send + Sync + 'static,
    ) -> Self {
        Self { custody: Some(Custody(Arc::new(list))), ..self }
    }

    /// Also signs with the keys of `holders`, and so for a joint account if they meet its threshold.
    /// This process can then spend the money alone. A wallet that is no holder now is used once it is one.
    pub fn with_holders(self, holders: impl IntoIterator<Item = Self>) -> Self {
        Self { holders: Some(holders.into_iter().collect()), ..self }
    }

    /// The path of its [`AccountFile`].
    pub fn account_file(&self) -> PathBuf {
        self.directory.join(ACCOUNT_FILE)
    }

    /// Every private key that it holds.
    pub fn keyring(&self) -> Result<Keyring> {
        if let Some(Custody(list)) = &self.custody {
            return list().map_err(Error::Unsigned);
        }
        if !self.directory.join("keys").exists() {
            require_sole(&AccountFile::read(&self.directory)?.keys)?;
        }
        let damaged = |it: FileError| FileError { cause: format!("{}. {RESTORE}", it.cause), ..it };
        Ok(key_dir(&self.directory)?.keyring().map_err(damaged)?)
    }

    /// Its list for the frozen record with this hash. Its first payment or draft under protocol
    /// version 5 makes that list.
    pub fn earlier_orders(&self, frozen: Hash) -> Result<Option<EarlierOrders>> {
        EarlierOrders::of_wallet(self.directory(), frozen)
    }

    /// The account with its current keys. A key file with a flipped bit may read as another key, so
    /// the error names every file.
    pub async fn payer(&self, light: &Light) -> Result<Payer> {
        light.passes().add(self.passholder());
        let wallet = self.clone();
        if let Some(holders) = self.holders.clone() {
            let owner = light.paying_account(self.id).await?.0.account.keys;
            if owner.sole().is_none() || !holders.is_empty() {
                return off_thread(move || wallet.payer_among(&holders, &owner)).await;
            }
        }
        let keyring = off_thread(move || wallet.keyring()).await?;
        let payer = Payer::with_current_keys(light, self.id, &keyring).await;
        let (Err(Error::MissingKey(cause)), None) = (&payer, &self.custody) else { return payer };
        let paths = key_dir(&self.directory)?.paths()?;
        let held = paths.iter().map(|path| path.display()).join(", ");
        Err(Error::MissingKey(format!("{cause}. These files hold other keys: [{held}]")))
    }

    /// Its account, for [`Light::passes`]. Its keys are read only if a node asks for a pass.
    pub fn passholder(&self) -> Passholder {
        let wallet = self.clone();
        Passholder::with_keys(Some(self.id), move || {
            let holders = wallet.holders.iter().flat_map(|all| all.iter());
            let others =
                Vec::from_iter(holders.filter_map(|it| it.keyring().ok()).flat_map(|it| it.0));
            match wallet.keyring() {
                Ok(Keyring(own)) => Ok(Keyring([others, own].concat())),
                Err(error) if others.is_empty() => Err(error),
                Err(_) => Ok(Keyring(others)),
            }
        })
    }

    /// A wallet that cannot be read is left out, since the others may be enough.
    fn payer_among(&self, holders: &[Self], owner: &Owner) -> Result<Payer> {
        let has_keys = self.custody.is_some() || self.directory.join("keys").exists();
        let (mut keyring, mut failures) = (Keyring::default(), String::new());
        for wallet in holders.iter().chain(has_keys.then_some(self)) {
            match wallet.keyring() {
                Ok(Keyring(keys)) => keyring.0.extend(keys),
                Err(error) => failures += &format!(". {}: {error}", wallet.directory.display()),
            }
        }
        Payer::of_holders(self.id, owner, &keyring).map_err(|lacking| {
            let absent = owner.holders().iter().filter(|keys| keyring.signer(keys).is_err());
            Error::MissingKey(format!(
                "{} of the account's holders must sign, and the keys of {lacking} more are needed; \
                 add wallets from among the holders {}{failures}",
                owner.threshold(),
                absent.map(AccountId::of).join(", ")
            ))
        })
    }

    /// A search of its orders from the height `since`.
    pub fn search(&self, since: Height) -> Search {
        Search { since, wallet: Some(self.directory.clone()), after: None }
    }

    pub(crate) fn directory(&self) -> &Path {
        &self.directory
    }

    /// Makes new keys beside those that it has. They are on disk before it returns.
    pub fn add_keys(&self, suite: Suite) -> Result<Signer> {
        self.require_no_stray_passphrase()?;
        let signer = new_keys(&self.directory, suite)?;
        self.note_later_keys().map(|()| signer)
    }

    /// Fails if the environment gives a passphrase and no key file is under one. It may be meant for
    /// something else, and the account would be lost with it.
    pub fn require_no_stray_passphrase(&self) -> Result<()> {
        if !self.directory.join("token.json").exists() {
            KeyDir::from_environment(self.directory.join("keys"))?.require_no_stray_passphrase()?;
        }
        Ok(())
    }

    /// Notes that it has made new keys, so that its first ones get no further account.
    pub fn note_later_keys(&self) -> Result<()> {
        let (path, file) = (self.account_file(), AccountFile::read(&self.directory)?);
        if !file.replaced && file.keys.sole().is_some() {
            let marked = AccountFile { replaced: true, ..file };
            files::write_json(&path, &marked).map_err(FileError::at(&path))?;
        }
        let path = self.directory.join(REKEYED);
        Ok(files::replace(&path, &[]).map_err(FileError::at(&path))?)
    }

    /// The action that gives the account new keys of `suite`, in an order with `reference`. The keys
    /// are on disk before it returns, since the account is lost if it settles and they are not.
    pub fn rekey(&self, network: &Hash, reference: Reference, suite: Suite) -> Result<Action> {
        let signer = self.add_keys(suite)?;
        let keys = signer.keys().into();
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
        light.passes().add_copy(id, keyring.clone());
        let account = light.paying_account(id).await?.0.account;
        let signer = keyring.signer(require_sole(&account.keys)?);
        let remedy = "restore the wallet's keys/ from a backup that is newer than its last rekey";
        let missing = |cause| Error::MissingKey(format!("{cause}; {remedy}"));
        Ok(Self::new(id, signer.map_err(missing)?))
    }
}

fn require_sole(owner: &Owner) -> Result<&Keys> {
    let cause = "the account has several holders, who sign with `keyturn payment`";
    owner.sole().ok_or_else(|| Error::MissingKey(cause.to_owned()))
}

fn key_dir(wallet: &Path) -> Result<KeyDir> {
    if wallet.join("token.json").exists() && !wallet.join("keys").exists() {
        let cause = "the wallet's keys are in a token, which `Wallet::with_keys` must list";
        return Err(Error::MissingKey(cause.to_owned()));
    }
    Ok(KeyDir::from_environment(wallet.join("keys"))?)
}

/// The signer is made of what was read back, so a key that cannot be read again gets no account.
fn new_keys(wallet: &Path, suite: Suite) -> Result<Signer> {
    if wallet.join("token.json").exists() {
        return Err(FileError::at(wallet)("its keys belong in its token, not in files").into());
    }
    let directory = key_dir(wallet)?;
    let stored =
        |&scheme| Ok(directory.read(&directory.add(SecretKey::generate(scheme))?.path)?.secret);
    let secrets = suite.schemes().iter().map(stored).collect::<Result<Vec<_>>>()?;
    Ok(Signer::new(secrets).expect("a suite has one key of each scheme"))
}
