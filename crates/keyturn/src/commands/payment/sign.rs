//! `keyturn payment sign`.

use std::path::{Path, PathBuf};

use keyturn_chain::{AccountId, AccountKind};
use keyturn_client::{AccountFile, Wallet};
use keyturn_crypto::Keyring;
use keyturn_files::KeyFile;
use keyturn_payments::drafts::{Check, Document};
use keyturn_signer::{has_known_owner, local_store};

use super::summary::Summary;
use crate::destination::Destination;
use crate::failure::{BAD_INPUT, Result, WithCode, failure};
use crate::output::Report;
use crate::party::Party;
use crate::paying::{Expected, LISTED_ROWS};
use crate::source::Source;

#[derive(Debug, clap::Args)]
pub struct Sign {
    /// A file from `payment draft`
    file: PathBuf,
    /// The wallet of the sender or of one of its holders, or test:N
    #[arg(long, value_name = "WALLET")]
    from: Party,
    /// The file to write
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// Ask no node, and sign only a draft that proves itself unpaid
    #[arg(long)]
    offline: bool,
    #[command(flatten)]
    expected: Expected,
    #[command(flatten)]
    source: Source,
}

impl Sign {
    pub fn run(self) -> Result<Report> {
        let (out, roots) = (Destination::new(&self.out)?, &self.source.roots);
        let (mut document, payroll) = Document::read(&self.file)?;
        document.check_expected(&self.expected.figures(), &payroll)?;
        let (genesis, sender) = (roots.genesis()?, document.sender);
        document.require_network(genesis.hash())?;
        let is_sole = document.keys.sole().is_some() && document.new_keys().is_none();
        // An account that was given another wallet's keys has an id of its own.
        let is_given = |path| AccountFile::read(path).is_ok_and(|it| it.keys == document.keys);
        self.from.passholder(roots)?.into_iter().for_each(|holder| roots.passes.add(holder));
        let has_its_keys = matches!(&self.from, Party::Path(path) if is_given(path));
        let ids = [sender, AccountId::of_kind(AccountKind::Lasting, &document.keys)];
        if is_sole && !has_its_keys && !ids.contains(&self.from.id(roots)?) {
            let cause = format!("the payments are from another account, {sender}");
            return Err(failure(BAD_INPUT, cause));
        }
        let keyring = match &self.from {
            Party::Path(file) if !file.is_dir() => {
                let cause =
                    format!("{} is no wallet; give the directory with the keys", file.display());
                return Err(failure(BAD_INPUT, cause));
            }
            Party::Path(wallet) => own_keys(wallet, &document)?,
            other => other.keyring(roots)?,
        };
        let wallet = match &self.from {
            Party::Path(wallet) => Some(Wallet::open(wallet)?),
            _ => None,
        };
        let (payroll, genesis, wallet) = (&payroll, &genesis, wallet.as_ref());
        let check = Check { document: &document, payroll, genesis, wallet };
        let cleared = if self.offline || !self.source.has_nodes() {
            check.offline(&mut roots.trust()?)?
        } else {
            self.source.run("the account", async |light| Ok(check.online(&light).await?))?
        };
        document.sign(payroll, &keyring, cleared)?;
        out.write_json(&document)?;
        Summary { document: &document, payroll, cleared: Some(cleared) }
            .report("signed", LISTED_ROWS)
    }
}

/// The keys with which `wallet` may sign `document`.
fn own_keys(wallet: &Path, document: &Document) -> Result<Keyring> {
    let first = AccountFile::read(wallet)?.keys;
    let new = document.new_keys().or(document.opening().map(|(_, keys)| keys));
    if first.sole().zip(new).is_some_and(|(own, new)| new.holders().contains(own)) {
        AccountFile::read_for_new_use(wallet)?;
    }
    // A key that release 0.2 put in a token may be another holder's.
    let is_own = |key: &KeyFile| {
        has_known_owner(key)
            || first.sole().is_some_and(|own| own.iter().any(|it| it == key.secret.public()))
    };
    let keys = local_store(wallet).and_then(|store| store.list()).code(BAD_INPUT)?;
    Ok(Keyring(keys.into_iter().filter(is_own).map(|key| key.secret).collect()))
}
