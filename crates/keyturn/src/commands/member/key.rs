//! `keyturn member key`.

use std::path::PathBuf;

use keyturn_client::Wallet;
use keyturn_crypto::MemberSecret;
use serde_json::json;

use crate::failure::{BAD_INPUT, Result, failure};
use crate::output::Report;
use crate::party::Party;
use crate::source::Source;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The bank's account: a wallet, or test:N
    #[arg(long, value_name = "WALLET")]
    from: Party,
    /// Only make the file, and ask no node. Protocol version 6 has no place for the key
    #[arg(long)]
    no_publish: bool,
    #[command(flatten)]
    source: Source,
}

/// An account's secret on this machine.
struct Held {
    secret: MemberSecret,
    /// `None` for a test account.
    file: Option<PathBuf>,
    is_new: bool,
}

impl Args {
    pub fn run(self) -> Result<Report> {
        if !self.no_publish {
            let cause = "publishing a message key needs protocol version 7; give --no-publish";
            return Err(failure("refused", cause));
        }
        let account = self.from.id(&self.source.roots)?;
        let Held { secret, file, is_new } = self.hold()?;
        let (fingerprint, key) = (secret.fingerprint(), secret.message_key());
        let place = match (&file, is_new) {
            (Some(file), true) => format!(
                "Made {}. Back it up, and copy it to each machine that runs this account's gateway",
                file.display()
            ),
            (Some(file), false) => format!("{} was there, and is kept", file.display()),
            (None, _) => "A test account's secret derives from its public seed".to_owned(),
        };
        let fields = json!({
            "account": account, "file": file.map(|it| it.display().to_string()), "made": is_new,
            "fingerprint": fingerprint, "message_key": key, "published": false,
        });
        Ok(Report::new(&fields, format!("{place}\nIts fingerprint is {fingerprint}")))
    }

    /// Makes the secret, unless the account has one here.
    fn hold(&self) -> Result<Held> {
        if let Some(secret) = self.from.test_secret(&self.source.roots)? {
            return Ok(Held { secret, file: None, is_new: false });
        }
        let wallet = self.from.wallet();
        let wallet = Wallet::open(wallet.ok_or_else(|| failure(BAD_INPUT, "give a wallet"))?)?;
        let (secret, is_new) = match wallet.member_secret()? {
            Some(secret) => (secret, false),
            None => (wallet.create_member_secret()?, true),
        };
        Ok(Held { secret, file: Some(wallet.member_secret_file()), is_new })
    }
}
