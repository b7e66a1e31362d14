//! Giving an account new keys: by a rekey, or, once it is frozen, by a grant. The keys are made and
//! used wherever the wallet keeps them, in files or in a token.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use crate::party::Party;
use futures_util::FutureExt;
use keyturn_api::ErrorCode;
use keyturn_chain::control::Holder;
use keyturn_chain::{AccountId, Action, Reference, Rekeying};
use keyturn_client::{
    AccountFile, Client, Error, Light, Paid, Passholder, PayOptions, Payer, Payment, Teller,
    Together, Wallet,
};
use keyturn_crypto::{Hash, Keyring, Owner, Signer, Suite};
use keyturn_payments::{may_be_frozen, require_claimable};
use keyturn_signer::{KeyStore, local_store};
use serde_json::json;

use super::prepared::{Prepared, await_backup, second_step};
use crate::commands::interruptible;
use crate::commands::member::SPREAD;
use crate::commands::rekeyed::report_change_of_keys;
use crate::failure::{BAD_INPUT, Result, USAGE, WithCode, failure};
use crate::operator::{grants, signed};
use crate::output::{Report, can_ask, progress};
use crate::source::Source;

#[derive(Debug, clap::Args)]
pub struct Rekey {
    /// The account's wallet, which gets the new keys
    wallet: PathBuf,
    /// The suite of the new keys. At a terminal, the command waits until you have backed them up
    #[arg(long, required_unless_present = "keys")]
    suite: Option<Suite>,
    /// Only make the new keys, so that the wallet can be backed up before the account gets them
    #[arg(long)]
    prepare: bool,
    /// Make no keys, and give the account those for which --prepare printed this fingerprint
    #[arg(long, value_name = "FINGERPRINT", conflicts_with_all = ["suite", "prepare"])]
    keys: Option<Hash>,
    /// Make the keys and send them at once. Until the next backup, the money is lost with this wallet
    #[arg(long, conflicts_with_all = ["keys", "prepare"])]
    without_backup: bool,
    #[command(flatten)]
    source: Source,
}

#[derive(Debug, clap::Args)]
pub struct Replace {
    /// The account's wallet, which gets the new keys. It need not hold the old ones
    wallet: PathBuf,
    /// The suite of the new keys, which has a post-quantum scheme
    #[arg(long, default_value = "lattice")]
    suite: Suite,
    /// Make no keys, and ask for those or the holders of this account.json
    #[arg(long, value_name = "FILE", conflicts_with = "suite")]
    new_keys: Option<PathBuf>,
    /// In a closed network, if the wallet lacks the account's keys: their fingerprint, as a validator's
    /// operator reads it
    #[arg(long, value_name = "FINGERPRINT")]
    old_keys: Option<Hash>,
    #[command(flatten)]
    source: Source,
}

#[derive(Debug, clap::Args)]
pub struct Claim {
    /// The wallet in which `account replace` made the keys
    wallet: PathBuf,
    /// The list that the proposal was made from
    #[arg(long, value_name = "FILE")]
    grant_keys: PathBuf,
    /// Do not wait for open holds to end, if the issuer has stopped the account's debits. Those holds
    /// can be accepted once it reinstates the account
    #[arg(long)]
    with_open_holds: bool,
    #[command(flatten)]
    source: Source,
}

impl Rekey {
    pub fn run(self) -> Result<Report> {
        let (wallet, store) = (Wallet::open(&self.wallet)?, store(&self.wallet)?);
        Party::Path(self.wallet.clone()).id(&self.source.roots)?;
        let (prepared, mut keys) = (Prepared::of(&self.wallet), self.keys);
        if let Some(suite) = self.suite.filter(|_| !self.without_backup) {
            if !self.prepare && !can_ask() {
                let cause = "no backup would have the new keys. Make them with --prepare, back up the \
                             wallet, and send them with --keys. Or else give --without-backup";
                return Err(failure("refused", cause));
            }
            let older = store.keyring().code(BAD_INPUT)?;
            if !self.prepare {
                let present = async |light| present_signer(&light, wallet.id, &older).await;
                prepared.require(&self.source.run("the account", present)?.keys(), None)?;
            }
            let made = add_keys(&*store, &self.wallet, suite)?.keys().fingerprint();
            prepared.note(made, &older)?;
            if self.prepare {
                let fields = json!({"id": wallet.id, "suite": suite, "keys": made});
                return Ok(Report::new(&fields, second_step(made)));
            }
            await_backup(made)?;
            keys = Some(made);
        }
        let report = self.send(&wallet, &*store, keys)?;
        if let Some(Err(error)) = keys.filter(|_| report.is_ok()).map(|keys| prepared.end(keys)) {
            progress(format_args!("warning: {error:#}"));
        }
        Ok(report)
    }

    /// Gives the account the prepared `keys`, or else new ones.
    fn send(&self, wallet: &Wallet, store: &dyn KeyStore, keys: Option<Hash>) -> Result<Report> {
        let (account, keyring) = (wallet.id, store.keyring().code(BAD_INPUT)?);
        let prepared = keys.map(|keys| grants::signer_of(&keyring, keys)).transpose()?;
        self.source.run("a receipt", async |light| {
            let old = present_signer(&light, account, &keyring).await?;
            light.require_live().await?;
            if keys == Some(old.keys().fingerprint()) {
                return Ok(unchanged(account));
            }
            Prepared::of(&self.wallet).require(&old.keys(), keys)?;
            let new = match prepared {
                Some(new) => new,
                None => add_keys(store, &self.wallet, self.suite.expect("clap requires one"))?,
            };
            let (reference, keys) = (Reference(rand::random()), new.keys().into());
            let rekeying = Rekeying { account, reference, keys: &keys };
            let proof = signed(|| new.sign(&light.network(), &rekeying))?;
            send(&light, wallet, &old, Payment::new(reference, Action::Rekey { keys, proof })).await
        })
    }
}

impl Replace {
    pub fn run(self) -> Result<Report> {
        let given = self.new_keys.as_deref().map(AccountFile::read_for_new_use).transpose()?;
        let given = given.map(|file| file.keys);
        if given.as_ref().and_then(Owner::suite).unwrap_or(self.suite).strength() == 0 {
            return Err(failure(USAGE, "the new keys of every holder need a post-quantum scheme"));
        }
        let id = Party::Path(self.wallet.clone()).id(&self.source.roots)?;
        let old = self.source.run("the account", async |light| {
            // A closed network shows a frozen account's keys only that they are frozen.
            let (account, old) = match (self.old_keys, light.account(id).await) {
                (_, Ok((account, _))) => (Some(account.clone()), account.keys.fingerprint()),
                (_, Err(Error::Api { error, .. })) if let Some(old) = error.frozen_keys() => {
                    (None, old)
                }
                (Some(old), Err(error)) if error.is_not_permitted() => (None, old),
                (_, Err(error)) => return Err(error.into()),
            };
            let retired = light.retired();
            let strength = given.as_ref().map(|keys| keys.strength_without(&retired));
            if strength.unwrap_or(self.suite.strength_without(&retired)) == 0 {
                let cause = "the new keys of every holder need a post-quantum scheme that is not \
                             retired: name one with --suite";
                return Err(failure("refused", cause));
            }
            if let Some(account) = &account
                && !may_be_frozen(&light, account).await?
            {
                let cause = "the account is not frozen, so no grant could be claimed for it; \
                             `account rekey` replaces its keys";
                return Err(failure("refused", cause));
            }
            if account.is_some_and(|it| it.keys.sole().is_none()) && given.is_none() {
                return Err(failure(
                    USAGE,
                    "the account has several holders; name the new ones with --new-keys",
                ));
            }
            if let Some(keys) = &given {
                match keyturn_client::require_unreplaced(&light, keys).await {
                    // A frozen account has no pass. A row gives no power, and the claim checks again.
                    Err(error) if light.is_closed() && is_shut_out(&error) => {}
                    checked => checked?,
                }
            }
            Ok(old)
        })?;
        // Whoever had the wallet has its message keys, also those that the register has never had.
        let wallet = self.wallet.is_dir().then(|| Wallet::open(&self.wallet)).transpose()?;
        if let Some(wallet) = wallet.filter(|it| it.member_secret_file().exists()) {
            wallet.rotate_message_key()?;
            let file = wallet.member_secret_file();
            progress(format_args!("warning: {} has a new message key. {SPREAD}", file.display()));
        }
        let new = match given {
            Some(keys) => keys.fingerprint(),
            None => {
                add_keys(&*store(&self.wallet)?, &self.wallet, self.suite)?.keys().fingerprint()
            }
        };
        let text = format!(
            "Give the operators this row for their list, over a channel on which they know you:\n\
             holder,old_keys,new_keys\n{id},{old},{new}"
        );
        Ok(Report::new(&json!({"holder": id, "old_keys": old, "new_keys": new}), text))
    }
}

impl Claim {
    pub fn run(self) -> Result<Report> {
        let (wallet, list) = (Wallet::open(&self.wallet)?, grants::read(&self.grant_keys)?);
        let (grant, path) = grants::find(&list, Holder::Account(wallet.id))?;
        let signer =
            grants::signer_of(&store(&self.wallet)?.keyring().code(BAD_INPUT)?, grant.new)?;
        let own = signer.clone();
        let holder = Passholder::with_signers(Some(wallet.id), move || Ok(vec![own.clone()]));
        self.source.roots.passes.add(holder.claiming(signer.keys().into(), path.clone()));
        let claim = Payment::new(
            Reference(rand::random()),
            Action::Claim { keys: signer.keys().into(), grant: path },
        );
        self.source.run("a receipt", async |light| {
            let (account, _) = light.account(wallet.id).await?;
            if account.keys == signer.keys() {
                return Ok(unchanged(wallet.id));
            }
            if !(self.with_open_holds && account.standing.suspension().stops_debits()) {
                require_claimable(&account)?;
            }
            light.require_live().await?;
            send(&light, &wallet, &signer, claim).await
        })
    }
}

async fn present_signer(light: &Light, account: AccountId, keyring: &Keyring) -> Result<Signer> {
    let payer = Payer::with_current_keys(light, account, keyring).await;
    Ok(payer.map_err(keyturn_payments::Error::of_sender)?.signer)
}

fn is_shut_out(error: &Error) -> bool {
    matches!(error.api_code(), Some(ErrorCode::NotPermitted | ErrorCode::Frozen))
}

fn unchanged(account: AccountId) -> Report {
    Report::new(
        &json!({"account": account, "changed": false}),
        "The account has these keys already",
    )
}

fn store(wallet: &Path) -> Result<Arc<dyn KeyStore>> {
    local_store(wallet).code(BAD_INPUT)
}

/// The signer is made of what was read back, so a key that cannot be read again gets no account.
fn add_keys(store: &dyn KeyStore, wallet: &Path, suite: Suite) -> Result<Signer> {
    Wallet::open(wallet)?.require_no_stray_passphrase()?;
    let made = suite.schemes().iter().map(|&scheme| Ok(store.generate(scheme)?.secret));
    let keys = Signer::new(made.collect::<Result<Vec<_>>>().code(BAD_INPUT)?)?.keys();
    Wallet::open(wallet)?.note_later_keys()?;
    progress(format_args!(
        "warning: back up {} now. It has new keys, and once the account has them, no older backup \
         can reach the money. A joint account that it holds keeps the old keys, until its holders \
         change them",
        wallet.display()
    ));
    store.keyring()?.signer(&keys).code("missing_key")
}

/// Sends a change of keys. It is signed here, since a token can fail to sign.
async fn send(light: &Light, wallet: &Wallet, signer: &Signer, change: Payment) -> Result<Report> {
    let teller = Teller::without_keys(&Client::start_briefly(light.clone()), wallet.id);
    let (list, search) = (std::slice::from_ref(&change), wallet.search(Default::default()));
    let send = async {
        loop {
            let height = light.height();
            let order = change.order(wallet.id, light.last_valid(height));
            let transfer = signed(|| order.sign(&light.network(), signer))?;
            let signed = Together::Signed(vec![transfer]).into();
            match teller.pay(list, PayOptions { search: Some(&search), ..signed }).await?.remove(0)
            {
                Paid::Refused(Error::Expired { .. }) if light.tip().await?.height > height => {}
                paid => return report_change_of_keys(light, wallet.id, &change, paid).await,
            }
        }
    };
    let doubt =
        "interrupted; the change may still commit, and the wallet has the keys for either case";
    interruptible(send.map(Ok)).await.map_err(|_| failure("interrupted", doubt))?
}
