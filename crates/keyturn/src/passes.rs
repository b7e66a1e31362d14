//! Whose pass a command shows in a closed network.

use std::path::Path;

use keyturn_client::{Error, Passes, Passholder};
use keyturn_files::Purpose;
use keyturn_node::Home;
use keyturn_signer::store_of_home;

use crate::commands::account::prepared::Prepared;
use crate::failure::{BAD_INPUT, Result, USAGE, failure};
use crate::operator::grants;
use crate::output::progress;
use crate::party::Party;
use crate::source::Roots;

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

    /// As [`Self::holder`], for a pass in a file. Only a change of keys ends that, so no prepared keys
    /// sign it, and a validator's sign together.
    pub fn holder_for_a_file(&self, roots: &Roots) -> Result<Option<Passholder>> {
        let [who @ Party::Path(wallet)] = &self.who[..] else { return self.holder(roots) };
        let home = Home::new(wallet);
        if Purpose::Home.is_of(wallet) && home.config().is_ok_and(|it| it.reader.is_none()) {
            let signers = home.lending_signers(&store_of_home(wallet)?.keyring()?)?;
            return Ok(Some(Passholder::with_signers(None, move || Ok(signers.clone()))));
        }
        let Some(keys) = Prepared::of(wallet).keys()? else { return self.holder(roots) };
        let mut keyring = who.keyring(roots)?;
        if let Ok(prepared) = grants::signer_of(&keyring, keys).map(|it| it.keys()) {
            keyring.0.retain(|key| prepared.iter().all(|it| it != key.public()));
            progress(format_args!(
                "The prepared keys do not sign it, so it ends once the account has those. If it has \
                 them already, first run `account rekey` with --keys {keys}"
            ));
        }
        Ok(Some(Passholder::with_keys(Some(who.id_alone(roots)?), move || Ok(keyring.clone()))))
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
