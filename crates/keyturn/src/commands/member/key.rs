//! `keyturn member key`.

use std::path::PathBuf;

use keyturn_chain::{Action, Mailbox, Publication};
use keyturn_client::Wallet;
use keyturn_crypto::{MemberSecret, Rule};
use keyturn_iso20022::secret_changes;
use serde_json::json;

use super::SPREAD;
use super::register::register_of;
use crate::commands::payment::Acting;
use crate::failure::{BAD_INPUT, Result, failure};
use crate::output::{Report, progress};
use crate::party::Party;
use crate::source::Source;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The bank's account: a wallet, or test:N
    #[arg(long, value_name = "WALLET")]
    from: Party,
    /// Only make or change the file, and ask no node. Protocol version 6 has no place for the key
    #[arg(long, conflicts_with_all = ["lost", "draft", "receipt"])]
    no_publish: bool,
    /// Add a new message key. The earlier ones stay in the file, and open the messages of their time
    #[arg(long)]
    rotate: bool,
    /// Replace what the register has of a file that is lost. Its messages can no longer be read, and a
    /// transaction that was sent with it gets a conflict if it is sent again
    #[arg(long)]
    lost: bool,
    #[command(flatten)]
    acting: Acting,
    #[command(flatten)]
    source: Source,
}

/// An account's secret on this machine.
struct Held {
    secret: MemberSecret,
    /// `None` for a test account.
    file: Option<PathBuf>,
    change: Change,
}

/// What this run has done to the file.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Change {
    None,
    Made,
    Rotated,
}

impl Args {
    pub fn run(mut self) -> Result<Report> {
        let account = self.from.id(&self.source.roots)?;
        let mailbox = if self.no_publish { None } else { self.mailbox()? };
        let Held { secret, file, change } = self.hold(mailbox.as_ref())?;
        let (fingerprint, key) = (secret.fingerprint(), secret.message_key());
        let place = match (file.as_ref().map(|it| it.display()), change) {
            (Some(file), Change::Made) => format!("Made {file}. {SPREAD}"),
            (Some(file), Change::Rotated) => format!("{file} has a new message key. {SPREAD}"),
            (Some(file), Change::None) => format!("{file} was there, and is kept"),
            (None, _) => "A test account's secret derives from its public seed".to_owned(),
        };
        let said = format!("{place}\nIts fingerprint is {fingerprint}");
        let is_known = mailbox
            .as_ref()
            .is_some_and(|it| (it.secret, it.key.as_ref()) == (fingerprint, Some(&key)));
        let sends = !self.no_publish && !is_known;
        let report = if sends {
            // An earlier secret may have been in use, though the register has none.
            let is_made = change == Change::Made && self.acting.sending.reference.is_none();
            let may_replace = mailbox.is_none() && (self.lost || is_made);
            let replaces = mailbox.map(|it| it.secret).filter(|it| *it != fingerprint);
            let publication = Publication { secret: fingerprint, key: key.clone(), replaces };
            if replaces.is_some() || may_replace {
                self.name_change()?;
            }
            let sent =
                self.acting.run(&self.source, &self.from, Action::Publish(publication.into()));
            sent.inspect_err(|_| progress(&said))?.headed(&said)
        } else {
            let known = if is_known { "\nThe register has its newest key" } else { "" };
            Report::new(&json!({}), format!("{said}{known}"))
        };
        let is_published = sends && report.is_ok() && !self.acting.is_draft();
        Ok(report
            .with_field("account", json!(account))
            .with_field("file", file.map(|it| it.display().to_string()))
            .with_field("made", change == Change::Made)
            .with_field("fingerprint", json!(fingerprint))
            .with_field("message_key", json!(key))
            .with_field("published", is_published))
    }

    /// Gives the order the reference by which gateways learn when the secret was replaced.
    fn name_change(&mut self) -> Result<()> {
        let (account, all) = (self.from.id(&self.source.roots)?, secret_changes());
        let used = self.source.run("the log", async |light| {
            let (references, mut used) =
                (Vec::from_iter(all.iter().map(|it| it.reference())), Vec::new());
            light.log_entries(account, &references, |it| used.push(it.entry.key.reference)).await?;
            Ok(used)
        })?;
        let free = all.into_iter().find(|it| !used.contains(&it.reference()));
        let free =
            free.ok_or_else(|| failure("refused", "an account can replace its secret 64 times"))?;
        let sending = &mut self.acting.sending;
        if sending.reference.as_ref().is_some_and(|it| *it != free) {
            return Err(failure(
                BAD_INPUT,
                "--lost chooses its own reference, so give no --reference",
            ));
        }
        (sending.reference, sending.again) = (Some(free), false);
        Ok(())
    }

    /// What the register has of the account.
    fn mailbox(&self) -> Result<Option<Mailbox>> {
        let account = self.from.id(&self.source.roots)?;
        self.source.run("the register", async |light| {
            light.present().await?;
            if !light.version().has(Rule::Registers) {
                let cause = "publishing a message key needs protocol version 7; give --no-publish";
                return Err(failure("refused", cause));
            }
            Ok(register_of(&light, account).await?.mailbox(&account).cloned())
        })
    }

    /// Makes the secret, unless the account has one here or the register names one.
    fn hold(&self, mailbox: Option<&Mailbox>) -> Result<Held> {
        if let Some(secret) = self.from.test_secret(&self.source.roots)? {
            if self.rotate {
                return Err(failure(
                    BAD_INPUT,
                    "a test account has no file, so it has only one key",
                ));
            }
            self.require_fit(Some(&secret), mailbox)?;
            return Ok(Held { secret, file: None, change: Change::None });
        }
        let wallet = self.from.wallet();
        let wallet = Wallet::open(wallet.ok_or_else(|| failure(BAD_INPUT, "give a wallet"))?)?;
        let found = wallet.member_secret()?;
        self.require_fit(found.as_ref(), mailbox)?;
        // A lock or a claim has shut it, so whoever had the wallet has the keys that were in this file.
        let is_shut = mailbox.is_some_and(|it| it.key.is_none());
        let (secret, change) = match found {
            None => (wallet.create_member_secret()?, Change::Made),
            Some(_) if self.rotate || is_shut => (wallet.rotate_message_key()?, Change::Rotated),
            Some(secret) => (secret, Change::None),
        };
        Ok(Held { secret, file: Some(wallet.member_secret_file()), change })
    }

    /// Fails if publishing from this file would take the place of another, unless that is lost.
    fn require_fit(&self, found: Option<&MemberSecret>, mailbox: Option<&Mailbox>) -> Result<()> {
        let Some(Mailbox { secret: named, key, .. }) = mailbox.filter(|_| !self.lost) else {
            return Ok(());
        };
        let flaw = match found {
            None => "this wallet lacks its file",
            Some(secret) if secret.fingerprint() != *named => "this wallet's file has another",
            Some(secret) if key.as_ref().is_some_and(|key| !secret.has(key)) => {
                "this copy of its file lacks the published message key"
            }
            Some(_) => return Ok(()),
        };
        let remedy = "Copy member.secret from a gateway's machine or a backup. If no copy is left, give --lost";
        Err(failure(
            "missing_key",
            format_args!("the register names the secret {named}, and {flaw}. {remedy}"),
        ))
    }
}
