//! The places where keys are kept, behind one interface.

use std::env;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use keyturn_crypto::{Domain, Hash, Keyring, Scheme, SecretKey, Signer, Unsigned};
use keyturn_files::{KeyDir, KeyFile, has_other_name};

use crate::client::Client;
use crate::token::Token;
use crate::{Credential, OPERATOR_CREDENTIAL_VARIABLE, Ownership, TokenSettings};

/// While a directory has this file, no PIN is tried on its token.
const PIN_REFUSED: &str = "pin-refused";

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Erased {
    Wholly,
    /// The key's file was a link, so a copy remains.
    OneName,
}

/// Key files, a token or a signer. Sign with its keys through
/// [`try_signing`](keyturn_crypto::try_signing).
pub trait KeyStore: Send + Sync {
    /// Every key that it stores, by scheme and number.
    fn list(&self) -> Result<Vec<KeyFile>>;

    /// The same, but a key that cannot be read is an error only if none can.
    fn list_readable(&self) -> Result<Vec<KeyFile>> {
        self.list()
    }

    /// Whether it still has a key that it has listed.
    fn holds(&self, key: &KeyFile) -> Result<bool> {
        Ok(self.list()?.iter().any(|it| it.secret.public() == key.secret.public()))
    }

    /// Makes a key, which is durable when this returns.
    fn generate(&self, scheme: Scheme) -> Result<KeyFile> {
        self.generate_from(scheme, 0)
    }

    /// The same, with a number of at least `least`.
    fn generate_from(&self, scheme: Scheme, least: u32) -> Result<KeyFile>;

    fn import(&self, secret: SecretKey) -> Result<KeyFile>;

    /// Imports `secret`, unless the store is seen to have it just now.
    fn import_once(&self, secret: SecretKey) -> Result<KeyFile> {
        self.require_writable()?;
        let held = self.list()?.into_iter().find(|held| held.secret.public() == secret.public());
        let Some(held) = held else { return self.import(secret) };
        // A signer's link may lead to the imported file, and only its machine could tell.
        let name = held.path.display().to_string();
        anyhow::ensure!(
            !name.contains(crate::link::LINK_TO),
            "{name} is a link, so the signer has no copy of its own. Remove the link, and import again"
        );
        Ok(held)
    }

    /// Fails unless this process may change the keys. Another's list can be some seconds old.
    fn require_writable(&self) -> Result<()> {
        Ok(())
    }

    fn erase(&self, key: &KeyFile) -> Result<Erased>;

    /// The directory, if the keys are files on this machine.
    fn key_dir(&self) -> Option<KeyDir> {
        None
    }

    /// The keys that sign now, also those that are only in a signer's memory.
    fn list_usable(&self) -> Result<Vec<KeyFile>> {
        self.list()
    }

    fn keyring(&self) -> Result<Keyring> {
        Ok(Keyring(self.list_usable()?.into_iter().map(|key| key.secret).collect()))
    }

    /// The keys that will also sign after a restart.
    fn stored_keyring(&self) -> Result<Keyring> {
        Ok(Keyring(self.list()?.into_iter().map(|key| key.secret).collect()))
    }
}

impl KeyStore for KeyDir {
    fn list(&self) -> Result<Vec<KeyFile>> {
        Ok(Self::list(self)?)
    }

    fn list_readable(&self) -> Result<Vec<KeyFile>> {
        let mut keys = Vec::from_iter(self.paths()?.iter().filter_map(|it| self.read(it).ok()));
        keys.sort_by_key(|key| (key.secret.public().scheme, key.number));
        if keys.is_empty() { KeyStore::list(self) } else { Ok(keys) }
    }

    fn generate_from(&self, scheme: Scheme, least: u32) -> Result<KeyFile> {
        Ok(self.add_from(SecretKey::generate(scheme), least)?)
    }

    fn import(&self, secret: SecretKey) -> Result<KeyFile> {
        Ok(self.add(secret)?)
    }

    fn erase(&self, key: &KeyFile) -> Result<Erased> {
        let erased = if has_other_name(&key.path) { Erased::OneName } else { Erased::Wholly };
        Self::erase(self, key)?;
        Ok(erased)
    }

    fn key_dir(&self) -> Option<KeyDir> {
        Some(self.clone())
    }
}

/// Checks that `key` signs now.
pub(crate) fn probe(key: &KeyFile) -> Result<(), Unsigned> {
    Signer::from(key.secret.clone()).sign_encoded(b"not a statement").map(drop)
}

/// The keys of a signer's directory, whose operator's credential is `operator`.
pub(crate) fn store_of_signer(dir: &Path, operator: &Credential) -> Result<Arc<dyn KeyStore>> {
    let Some(mut settings) = TokenSettings::read(dir)? else { return files_of(dir) };
    // Derived, so that the keys are found again if settings of release 0.2 are put back.
    let owner = Hash::of(Domain::new("keyturn/1/token-owner"), &operator.secret).0;
    settings.keys.get_or_insert(Ownership::inherited(*owner.first_chunk().expect("it is longer")));
    let token = Token::open(&settings, dir, Some(dir.join(PIN_REFUSED)));
    let named =
        || format!("cannot use the token that {} names", TokenSettings::path(dir).display());
    Ok(Arc::new(token.with_context(named)?))
}

/// The keys of a wallet: in the token that it names, or else in its `keys/`.
pub fn local_store(dir: &Path) -> Result<Arc<dyn KeyStore>> {
    match TokenSettings::read(dir)? {
        Some(settings) => Ok(Arc::new(Token::open(&settings, dir, Some(dir.join(PIN_REFUSED)))?)),
        None => files_of(dir),
    }
}

/// The keys of a validator's home: in the signer that it names, or else in its `keys/`.
pub fn store_of_home(home: &Path) -> Result<Arc<dyn KeyStore>> {
    let Some(own) = Credential::of_home(home)? else { return files_of(home) };
    let named = env::var_os(OPERATOR_CREDENTIAL_VARIABLE).filter(|paths| !paths.is_empty());
    let Some(paths) = named else { return Ok(Arc::new(Client::for_commands(own))) };
    // An operator with several validators names several files, and each home takes its own signer's.
    let named = env::split_paths(&paths).map(|path: PathBuf| Credential::read(&path));
    let named = named.collect::<Result<Vec<_>, _>>()?;
    let address = &own.address;
    let credential = named.into_iter().find(|named| named.address == *address);
    let other = || {
        anyhow::anyhow!(
            "{OPERATOR_CREDENTIAL_VARIABLE} names no credential for the signer at {address}"
        )
    };
    Ok(Arc::new(Client::for_commands(credential.ok_or_else(other)?)))
}

fn files_of(dir: &Path) -> Result<Arc<dyn KeyStore>> {
    Ok(Arc::new(KeyDir::from_environment(dir.join("keys"))?))
}
