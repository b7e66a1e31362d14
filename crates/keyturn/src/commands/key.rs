//! `keyturn key`: a validator's keys.

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use keyturn_chain::control::view::KeyState;
use keyturn_client::Wallet;
use keyturn_crypto::{Hash, Scheme, SecretKey};
use keyturn_files::{KeyDir, Purpose, has_other_name, passphrase_from_environment, read_private};
use keyturn_node::Home;
use keyturn_node::home::KeyFile;
use keyturn_signer::{Credential, store_of_home};
use keyturn_store::SigningRecord;
use serde::Serialize;
use serde_json::json;

use super::block_on;
use super::homes::{Homes, Via};
use crate::destination::Destination;
use crate::failure::{BAD_INPUT, Result, WithCode};
use crate::files::directory_of;
use crate::operator::{
    Descriptor, NodeAccess, OperatorClient, Outcome, ceremony, grants, last_schedule,
};
use crate::output::{Report, progress};

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Make a key of a scheme and register it with its proof of possession, unless one is registered
    Register(Enrol),
    /// Register a new key, which replaces the present one once the running node has shown it
    Rotate(Enrol),
    /// Show a home's keys, and what the chain needs each for
    List {
        /// The validator's home
        #[arg(long, value_name = "DIR")]
        home: PathBuf,
        #[command(flatten)]
        via: Via,
    },
    /// Make new keys in place of lost or stolen ones, and a request for others to propose
    Replace {
        /// The validator's home
        #[arg(long, value_name = "DIR")]
        home: PathBuf,
        /// Where to write the request, which is public
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
        #[command(flatten)]
        via: Via,
    },
    /// Take up the keys that a proposal of `--grant-keys` has granted a validator with none
    Claim {
        #[command(flatten)]
        homes: Homes,
        /// The list that the proposal was made from
        #[arg(long, value_name = "FILE")]
        grant_keys: PathBuf,
    },
    /// Let a follower read a closed network in this validator's name
    Certify(super::certify::Args),
    /// Copy existing key files into a home, or into its signer
    Import {
        /// The validator's home
        #[arg(long, value_name = "DIR")]
        home: PathBuf,
        /// PKCS#8 files, which stay where they are
        #[arg(required = true, value_name = "FILE")]
        files: Vec<PathBuf>,
    },
    /// Put key files under the passphrase that the environment gives
    Encrypt {
        /// A home, a wallet or a signer's directory
        #[arg(value_name = "DIR")]
        dir: PathBuf,
    },
    /// Erase the keys of a scheme that a committee held, and that the chain no longer needs
    Retire {
        #[command(flatten)]
        homes: Homes,
        /// Such as ed25519
        #[arg(long)]
        scheme: Scheme,
        /// Erase only the file SCHEME.N.key
        #[arg(long, value_name = "N")]
        number: Option<u32>,
    },
}

#[derive(Debug, clap::Args)]
pub struct Enrol {
    #[command(flatten)]
    homes: Homes,
    /// Such as ml-dsa-65
    #[arg(long)]
    scheme: Scheme,
    /// Also wait until the key is in the committee, and the home's node votes with it
    #[arg(long)]
    wait: bool,
}

#[derive(Serialize)]
struct Listed {
    scheme: Scheme,
    fingerprint: Hash,
    file: String,
}

impl Listed {
    fn new(file: &KeyFile) -> Self {
        let key = file.secret.public();
        let file = file.path.display().to_string();
        Self { scheme: key.scheme, fingerprint: key.fingerprint(), file }
    }
}

#[derive(Serialize)]
struct With<T> {
    #[serde(flatten)]
    key: Listed,
    #[serde(flatten)]
    more: T,
}

impl Command {
    pub fn run(self) -> Result<Report> {
        match self {
            Self::Certify(args) => args.run(),
            Self::Register(enrol) => enrol.run(OperatorClient::register),
            Self::Rotate(enrol) => enrol.run(OperatorClient::rotate),
            Self::List { home, via } => list(&Home::new(home), &via),
            Self::Replace { home, out, via } => {
                let operator_client = OperatorClient::open(&home, via.node.as_deref())?;
                Destination::new(&out)?;
                let new =
                    block_on(via.timeout.wait_for("the node", operator_client.replacement()))?;
                ceremony::note_new_keys(&Home::new(home), new.keys.iter())?;
                Descriptor::Replacement(new).publish(&out)
            }
            Self::Claim { homes, grant_keys } => {
                let list = grants::read(&grant_keys)?;
                let outcomes =
                    homes.each("the commit", async |client| client.claim(&list).await)?;
                let lines = outcomes.iter().map(|Outcome { validator, height, .. }| {
                    format!("validator {validator} has its new keys at height {height}\n")
                });
                Ok(Report::new(&json!({"validators": outcomes}), lines.collect::<String>()))
            }
            Self::Import { home, files } => import(&home, &files).code(BAD_INPUT),
            Self::Encrypt { dir } => encrypt(&dir).code(BAD_INPUT),
            Self::Retire { homes, scheme, number } => {
                homes.require_one_each()?;
                let erased = homes.each("the node", async |s| s.retire(scheme, number).await)?;
                let erased: Vec<_> = erased.iter().flatten().map(Listed::new).collect();
                let lines = erased.iter().map(|key| format!("erased {}\n", key.file));
                let text = lines.reduce(|all, line| all + &line);
                let text = text.unwrap_or_else(|| format!("no such {scheme} key is left"));
                Ok(Report::new(&json!({"erased": erased}), text))
            }
        }
    }
}

impl Enrol {
    fn run(
        self,
        step: impl AsyncFn(&OperatorClient, Scheme) -> Result<(KeyFile, Outcome)>,
    ) -> Result<Report> {
        let awaited = if self.wait { "the key to enter the committee" } else { "the commit" };
        let keys = self.homes.each(awaited, async |operator_client| {
            let (file, outcome) = step(operator_client, self.scheme).await?;
            operator_client.require_to_last(&file, outcome.height).await?;
            if self.wait {
                progress(format_args!(
                    "{} is registered. If this wait ends early, `keyturn key register --wait` takes it up again",
                    file.path.display()
                ));
                operator_client.until_active(&file).await?;
            }
            Ok(With { key: Listed::new(&file), more: outcome })
        })?;
        let lines =
            keys.iter().map(|With { key, more: Outcome { validator, height, changed } }| {
                let when =
                    if *changed { format!("at height {height}") } else { "before".to_owned() };
                format!("validator {validator}: {} was registered {when}\n", key.file)
            });
        Ok(Report::new(&json!({"keys": keys}), lines.collect::<String>()))
    }
}

fn import(home: &Path, paths: &[PathBuf]) -> Result<Report> {
    Purpose::Home.require_no_other(home)?;
    let (store, passphrase) = (store_of_home(home)?, passphrase_from_environment(home)?);
    let read = |path: &PathBuf| {
        let secret =
            SecretKey::from_pem(&*read_private(path)?, passphrase.as_deref().map(String::as_str));
        secret.with_context(|| path.display().to_string())
    };
    let mut imported = Vec::new();
    for (path, secret) in paths.iter().zip(paths.iter().map(read).collect::<Result<Vec<_>>>()?) {
        let stored = store.import_once(secret)?;
        if store.key_dir().is_some() {
            require_own_copy(&stored.path, path)?;
        }
        imported.push(Listed::new(&stored));
    }
    hand_record_to_signer(&Home::new(home))?;
    let lines = imported.iter().map(|key| format!("{:.16} is {}\n", key.fingerprint, key.file));
    Ok(Report::new(&json!({"keys": imported}), lines.collect::<String>()))
}

/// Fails unless the key file `stored` outlasts the erasure of `source`, and a power cut.
fn require_own_copy(stored: &Path, source: &Path) -> Result<()> {
    let name = stored.display();
    ensure!(
        stored.canonicalize()? != source.canonicalize()?,
        "{name} is that very file or a link to it, so the home has no copy of its own"
    );
    let sync = |path| File::open(path)?.sync_all();
    sync(stored).and(sync(directory_of(stored))).with_context(|| format!("cannot sync {name}"))
}

/// A node that runs has named its signer itself.
fn hand_record_to_signer(home: &Home) -> Result<()> {
    let data = home.data_dir();
    if let Some(signer) = Credential::signer_of(home.dir())?
        && SigningRecord::path(&data).exists()
        && !home.is_running()?
    {
        let _lock = home.lock()?;
        SigningRecord::hand_to(&data, signer).context("cannot write the signing record")?;
    }
    Ok(())
}

fn encrypt(dir: &Path) -> Result<Report> {
    // The Python client keeps the wallets of accounts that it has opened inside the opener's.
    let (mut dirs, mut stores) = (vec![dir.to_owned()], Vec::new());
    while let Some(dir) = dirs.pop() {
        stores.push(KeyDir::from_environment(dir.join("keys"))?);
        let opened = dir.join("opened");
        if opened.is_dir() {
            for entry in opened.read_dir().with_context(|| opened.display().to_string())? {
                dirs.extend(Some(entry?.path()).filter(|path| path.is_dir()));
            }
        }
    }
    // All are read first, so that a wrong passphrase leaves no mix of two.
    let mut files = Vec::new();
    for keys in &stores {
        files.extend(keys.list()?.into_iter().map(|file| (keys, file)));
    }
    ensure!(!files.is_empty(), "{} has no key files", dir.display());
    stores.iter().try_for_each(KeyDir::erase_leftovers)?;
    let mut encrypted = Vec::new();
    for (keys, file) in &files {
        let is_shared = has_other_name(&file.path.canonicalize()?);
        if keys.encrypt(file)? {
            encrypted.push(Listed::new(file));
            if is_shared {
                let name = file.path.display();
                progress(format_args!("warning: {name} had a hard link, which stays in the clear"));
            }
        }
    }
    if Purpose::Wallet.is_of(dir) && Wallet::open(dir)?.encrypt_member_secret()? {
        progress("the bank's secret is now under the passphrase too");
    }
    let (now, all) = (encrypted.len(), files.len());
    let text = format!("All {all} key files are under the passphrase; {now} were not before");
    Ok(Report::new(&json!({"encrypted": encrypted}), text))
}

fn list(home: &Home, via: &Via) -> Result<Report> {
    let config = home.config().code(BAD_INPUT)?;
    let files = store_of_home(home.dir()).and_then(|keys| keys.list()).code(BAD_INPUT)?;
    let link = NodeAccess::new(via.node.as_deref().unwrap_or(&config.api_url()))?;
    // The files are worth listing most of all when the node is down.
    let view = async {
        let has_caught_up = link.node().status().await?.caught_up;
        let view = last_schedule(link.node()).await?.governance;
        link.require_network(&view, home.genesis()?.hash()).map(|()| (view, has_caught_up))
    };
    let (view, has_caught_up) = block_on(link.warning_if_old(via.timeout, view))
        .inspect_err(|error| progress(format_args!("the keys' states are unknown: {error:#}")))
        .ok()
        .unzip();
    let standing = view.as_ref().zip(config.validator).and_then(|(view, id)| view.validator(id));
    let holder = |file: &KeyFile| {
        let own =
            standing.and_then(|own| Some((own.validator, own.state_of(file.secret.public())?)));
        own.or_else(|| view.as_ref()?.holder_of(file.secret.public()))
    };
    for file in &files {
        if let Some((other, _)) = holder(file).filter(|(id, _)| Some(*id) != config.validator) {
            let (key, settings) = (file.path.display(), home.config_path());
            progress(format_args!(
                "warning: {key} is a key of validator {other}, which {} does not name",
                settings.display()
            ));
        }
    }
    let state = |file: &KeyFile| match holder(file) {
        Some((_, state)) => state.to_string(),
        // A block that the node lacks may have registered it.
        None => if has_caught_up == Some(true) { "unused" } else { "unknown" }.to_owned(),
    };
    let keys = files
        .iter()
        .map(|file| With { key: Listed::new(file), more: json!({"state": state(file)}) });
    let is_held = |print| files.iter().any(|file| file.secret.public().fingerprint() == print);
    let missing = standing.into_iter().flat_map(|own| &own.keys);
    let missing: Vec<_> = missing.filter(|key| !is_held(key.fingerprint)).collect();

    let line = |state: &str, print: Hash, what: &str| format!("{state:<10}  {print:.16}  {what}\n");
    let held = files.iter().map(|file| {
        line(&state(file), file.secret.public().fingerprint(), &file.path.display().to_string())
    });
    // A signer hides from a node's credential the keys of a token that fails.
    let has_signer = Credential::signer_of(home.dir())?.is_some();
    let absent = missing.iter().map(|key| {
        let cost = match key.state {
            KeyState::Active => ", so the node cannot vote unless the key is still in memory",
            _ => "",
        };
        let what = if has_signer {
            format!(
                "the signer could not load this {} key at a restart, or its token fails",
                key.scheme
            )
        } else {
            format!("no file holds this {} key{cost}", key.scheme)
        };
        line(&key.state.to_string(), key.fingerprint, &what)
    });
    let fields = json!({"keys": keys.collect::<Vec<_>>(), "missing": missing});
    Ok(Report::new(&fields, held.chain(absent).collect::<String>()))
}
