//! Whose pass a command shows in a closed network.

use std::path::Path;
use std::time::Duration;

use keyturn_chain::AccountId;
use keyturn_client::{AccountFile, Error, Node, Passes, Passholder};
use keyturn_crypto::{Keyring, Owner, SecretKey};
use keyturn_files::Purpose;
use keyturn_node::Home;
use keyturn_signer::store_of_home;
use tokio::time::timeout;

use crate::commands::account::prepared::Prepared;
use crate::commands::block_on;
use crate::failure::{BAD_INPUT, Result, USAGE, failure};
use crate::output::progress;
use crate::party::Party;
use crate::source::Roots;

const NODE_PATIENCE: Duration = Duration::from_secs(10);

#[derive(Debug, clap::Args)]
pub struct As {
    /// In a closed network, whose pass to use: a wallet, a reader's directory, a validator's home, or a
    /// file from `pass new`. Repeat it to add a new holder's own [default: the wallet that the command acts for or asks about]
    #[arg(long = "as", id = "as", value_name = "WHO")]
    who: Vec<Party>,
}

impl As {
    pub fn holder(&self, roots: &Roots) -> Result<Option<Passholder>> {
        match &self.who[..] {
            [_, _, ..] => Err(failure(USAGE, "this command takes only one --as")),
            who => who.first().map(|who| named(who, roots)).transpose(),
        }
    }

    /// As [`Self::holder`], for a pass in a file, of its own or of the `joint` account. Only a change of
    /// keys ends that. So a validator's keys sign together, and of a wallet's only those that `node` names.
    pub fn holder_for_a_file(
        &self,
        roots: &Roots,
        joint: Option<AccountId>,
        node: &str,
    ) -> Result<Option<Passholder>> {
        let [who @ Party::Path(wallet)] = &self.who[..] else { return self.holder(roots) };
        let home = Home::new(wallet);
        if Purpose::Home.is_of(wallet) && home.config().is_ok_and(|it| it.reader.is_none()) {
            let signers = home.lending_signers(&store_of_home(wallet)?.keyring()?)?;
            return Ok(Some(Passholder::with_signers(None, move || Ok(signers.clone()))));
        }
        if !(who.is_wallet() && Purpose::Wallet.is_of(wallet)) {
            return self.holder(roots);
        }
        let (file, mut keyring) = (AccountFile::read(wallet)?, who.keyring(roots)?);
        if keyring.0.iter().any(|key| !has_key(&file.keys, key)) {
            match present_owner(roots, joint.unwrap_or(file.id), keyring.clone(), node) {
                Ok(owner) => keyring.0.retain(|key| has_key(&owner, key)),
                Err(error) => do_without_a_node(wallet, &error)?,
            }
        }
        Ok(Some(Passholder::with_keys(Some(file.id), move || Ok(keyring.clone()))))
    }

    /// Those that are named, or else those that the command's parties have left in `roots`.
    pub fn passes(&self, roots: &Roots) -> Result<Passes> {
        let holders = self.who.iter().map(|who| named(who, roots)).collect::<Result<Vec<_>>>()?;
        if !holders.is_empty() {
            roots.passes.only_these(holders);
        }
        Ok(roots.passes.clone())
    }
}

fn has_key(owner: &Owner, key: &SecretKey) -> bool {
    owner.holders().iter().any(|keys| keys.iter().any(|it| it == key.public()))
}

/// By the word of the node at `url`, which the pass will trust with more.
fn present_owner(roots: &Roots, id: AccountId, keyring: Keyring, url: &str) -> Result<Owner> {
    let passes = Passes::default();
    passes.only(Passholder::with_keys(Some(id), move || Ok(keyring.clone())));
    let node = Node::with_passes(url, passes, Some(roots.genesis()?.hash()))?;
    block_on(async { Ok(timeout(NODE_PATIENCE, node.account(id)).await??.proof.0.account.keys) })
}

/// A wallet that is kept offline signs with all its keys, unless it notes that some are prepared.
fn do_without_a_node(wallet: &Path, error: &anyhow::Error) -> Result<()> {
    let unknown = format!("the node does not show which of the wallet's keys count ({error:#})");
    if Prepared::of(wallet).keys()?.is_some() {
        let remedy = "If that rekey has settled, remove the wallet's file `prepared`";
        let cause = format!("{unknown}, and some were prepared for a rekey. {remedy}");
        return Err(failure("refused", cause));
    }
    progress(format_args!(
        "warning: {unknown}. All of them sign, so a rekey to any of them will not end the pass"
    ));
    Ok(())
}

fn named(who: &Party, roots: &Roots) -> Result<Passholder> {
    match (who.passholder(roots)?, who) {
        (Some(wallet), _) => Ok(wallet),
        (None, Party::Path(dir)) if Purpose::Reader.is_of(dir) => Ok(Passholder::reader(dir)),
        (None, Party::Path(dir)) if Purpose::Home.is_of(dir) => {
            let reader = Home::new(dir).config().ok().and_then(|config| config.reader);
            Ok(reader.map_or_else(|| of_validator(dir), |it| Passholder::reader(&dir.join(it))))
        }
        (None, Party::Path(file)) if file.exists() && !file.is_dir() => {
            Ok(Passholder::from_file(file)?)
        }
        _ => Err(failure(
            BAD_INPUT,
            "--as takes a wallet, test:N, a reader's directory, a validator's home, or a file from \
             `keyturn pass new`",
        )),
    }
}

/// The validator whose keys are in `home`, or in the signer that it names.
pub fn of_validator(home: &Path) -> Passholder {
    let home = home.to_owned();
    Passholder::with_keys(None, move || {
        let keyring = store_of_home(&home).and_then(|store| store.keyring());
        keyring.map_err(|error| Error::Unsigned(format!("{error:#}")))
    })
}
