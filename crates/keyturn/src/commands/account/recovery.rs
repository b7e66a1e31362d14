//! How the owner of a frozen account gets it back: new keys, which a proposal grants.

use std::path::PathBuf;

use keyturn_chain::control::Holder;
use keyturn_chain::{Action, Reference};
use keyturn_client::{NextPayment, Payer, Payment, Wallet};
use keyturn_crypto::Suite;
use serde_json::json;

use crate::commands::transfer::report_paid;
use crate::failure::{Result, USAGE, failure};
use crate::operator::grants;
use crate::output::Report;
use crate::source::Source;

#[derive(Debug, clap::Args)]
pub struct Replace {
    /// The account's wallet, which gets the new keys. It need not hold the old ones
    wallet: PathBuf,
    /// The suite of the new keys, which has a post-quantum scheme
    #[arg(long, default_value = "lattice")]
    suite: Suite,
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
    #[command(flatten)]
    source: Source,
}

impl Replace {
    pub fn run(self) -> Result<Report> {
        if self.suite.strength() == 0 {
            return Err(failure(USAGE, "the new keys need a post-quantum scheme"));
        }
        let wallet = Wallet::open(&self.wallet)?;
        let id = wallet.id;
        let (account, _) =
            self.source.run("the account", async |light| Ok(light.account(id).await?))?;
        let (old, new) =
            (account.keys.fingerprint(), wallet.add_keys(self.suite)?.keys().fingerprint());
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
        let signer = grants::signer_of(&wallet.keyring()?, grant.new)?;
        let claim = Payment {
            reference: Reference(rand::random()),
            action: Action::Claim { keys: signer.keys(), grant: path },
        };
        self.source.run("a receipt", async |light| {
            if light.account(wallet.id).await?.0.keys == signer.keys() {
                let fields = json!({"account": wallet.id, "changed": false});
                return Ok(Report::new(&fields, "The account has these keys already"));
            }
            let payer = Payer { account: wallet.id, signer: signer.clone() };
            let paid = NextPayment::new(&light, payer).send(claim, &[], None).await?;
            report_paid(&light, paid, None).await
        })
    }
}
