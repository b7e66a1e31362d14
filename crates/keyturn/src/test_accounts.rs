//! A test network's funded accounts, whose keys all derive from one seed file.

use std::path::{Path, PathBuf};

use keyturn_chain::{AccountId, Format};
use keyturn_client::{Passes, Passholder, each_alone};
use keyturn_crypto::{Domain, Hash, MemberSecret, Scheme, SecretKey, Signer, Suite};
use serde::{Deserialize, Serialize};

use crate::failure::Result;
use crate::files;

/// The seed file's name, beside `network.json`.
pub const SEED_FILE: &str = "test-accounts.json";

/// Account `index` of genesis has the classical keys of that index.
#[derive(Clone, Serialize, Deserialize)]
#[serde(tag = "kind", rename = "keyturn-test-accounts")]
pub struct TestAccounts {
    format: Format,
    seed: Hash,
    pub count: u64,
    /// That of its network, if it was read from there.
    #[serde(skip)]
    directory: Option<PathBuf>,
}

impl TestAccounts {
    pub fn new(seed: [u8; 32], count: u64) -> Self {
        Self { format: Format, seed: Hash(seed), count, directory: None }
    }

    /// Accounts from a fresh random seed.
    pub fn generate(count: u64) -> Self {
        Self::new(rand::random(), count)
    }

    pub fn read(directory: &Path) -> Result<Self> {
        let read = files::read_json(&directory.join(SEED_FILE), "a seed file of test accounts")?;
        Ok(Self { directory: Some(directory.to_owned()), ..read })
    }

    pub fn write(&self, directory: &Path) -> Result<()> {
        files::create_private(&directory.join(SEED_FILE), &serde_json::to_vec_pretty(self)?)
    }

    /// The keys of the funded account `index`.
    pub fn signer(&self, index: u64) -> Signer {
        self.signer_of_suite(index, Suite::CLASSICAL)
    }

    pub fn id(&self, index: u64) -> AccountId {
        AccountId::of(&self.signer(index).keys())
    }

    /// The keys of the reader that a closed test network begins with.
    pub fn reader(&self) -> Signer {
        let seed = Hash::of(Domain::new("keyturn/1/test-reader"), &self.seed);
        SecretKey::from_seed(Scheme::ML_DSA_65, &seed.0).into()
    }

    /// For a client that speaks for all the accounts: those of that reader, and of the first validator,
    /// since a network that was closed later has no such reader.
    pub fn passes(&self) -> Passes {
        let (own, passes) = (self.clone(), Passes::default());
        passes.only(Passholder::with_signers(None, move || {
            let home = own.directory.as_ref().map(|dir| crate::localnet::home_in(dir, 0));
            let keyring = home.and_then(|home| home.keys().ok()?.keyring().ok());
            Ok([vec![own.reader()], each_alone(keyring.unwrap_or_default())].concat())
        }));
        passes
    }

    pub fn member_secret(&self, index: u64) -> MemberSecret {
        MemberSecret::from_seed(
            &Hash::of(Domain::new("keyturn/1/test-secret"), &(self.seed, index)).0,
        )
    }

    /// Keys of any suite. Only the classical ones have an account in genesis.
    pub fn signer_of_suite(&self, index: u64, suite: Suite) -> Signer {
        let secret = |&scheme: &Scheme| {
            let path = (self.seed, index, suite, scheme);
            SecretKey::from_seed(scheme, &Hash::of(Domain::new("keyturn/1/test-key"), &path).0)
        };
        Signer::new(suite.schemes().iter().map(secret)).expect("one key for each scheme")
    }
}
