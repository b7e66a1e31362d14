//! The bank's secret, without which no transaction can be told from another, and its message keys.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use keyturn_chain::Mailbox;
use keyturn_client::Wallet;
use keyturn_crypto::{Hash, MemberSecret, OpeningKey};
use parking_lot::Mutex;

use crate::refusal::{Answer, Refusal};

/// How often a file that is missing, unreadable or not the register's is tried again.
const PERIOD: Duration = Duration::from_secs(1);

/// A gateway never makes the secret, since each copy would then have its own.
pub struct Secret {
    known: Mutex<Option<Arc<Keys>>>,
    /// `None` if it was given.
    wallet: Option<Wallet>,
    /// Held while the file is read. It has the last failure, with its time.
    failure: tokio::sync::Mutex<Option<(Refusal, Instant)>>,
}

/// What the file holds.
pub struct Keys {
    pub secret: MemberSecret,
    fingerprint: Hash,
    opening: Vec<(Hash, OpeningKey)>,
}

impl Keys {
    fn new(secret: MemberSecret) -> Arc<Self> {
        let opening = secret.opening_keys().map(|key| (key.fingerprint(), key)).collect();
        Arc::new(Self { fingerprint: secret.fingerprint(), secret, opening })
    }

    /// The message key with this fingerprint.
    pub fn opening(&self, fingerprint: Hash) -> Option<&OpeningKey> {
        self.opening.iter().find(|it| it.0 == fingerprint).map(|it| &it.1)
    }

    fn fit(&self, mailbox: Option<&Mailbox>) -> bool {
        mailbox.is_none_or(|Mailbox { secret, key, .. }| {
            let is_own = |key| self.opening.iter().any(|it| it.1.public() == key);
            *secret == self.fingerprint && key.as_ref().is_none_or(is_own)
        })
    }
}

impl Secret {
    pub fn given(secret: MemberSecret) -> Self {
        Self { known: Some(Keys::new(secret)).into(), wallet: None, failure: Default::default() }
    }

    /// The file may come, or be replaced, while the gateway runs.
    pub fn of_wallet(wallet: Wallet) -> Self {
        Self { known: None.into(), wallet: Some(wallet), failure: Default::default() }
    }

    /// It fails unless the file has what the account's `mailbox` names.
    pub(crate) async fn get(&self, mailbox: Option<&Mailbox>) -> Answer<Arc<Keys>> {
        let known = || self.known.lock().clone().filter(|it| it.fit(mailbox));
        if let Some(keys) = known() {
            return Ok(keys);
        }
        let failure = &mut *self.failure.lock().await;
        match (known(), &failure) {
            (Some(keys), _) => return Ok(keys),
            (None, Some((refusal, at))) if at.elapsed() < PERIOD => return Err(refusal.clone()),
            (None, _) => {}
        }
        let wallet = self.wallet.clone();
        let read = tokio::task::spawn_blocking(move || read(wallet)).await;
        let cause = match read.expect("a panic ends the process") {
            Ok((keys, _)) if keys.fit(mailbox) => {
                tracing::info!(fingerprint = %keys.fingerprint, "read the bank's secret");
                *self.known.lock() = Some(keys.clone());
                return Ok(keys);
            }
            Ok((_, file)) => format!(
                "{} lacks the secret or the message key that the register names. Copy that file from \
                 where `keyturn member key` last ran",
                file.display()
            ),
            Err(cause) => cause,
        };
        let refusal = Refusal::new(503, "missing_key", cause);
        *failure = Some((refusal.clone(), Instant::now()));
        Err(refusal)
    }
}

fn read(wallet: Option<Wallet>) -> Result<(Arc<Keys>, PathBuf), String> {
    let wallet = wallet.ok_or("the register names another secret than this test account has")?;
    let file = wallet.member_secret_file();
    match wallet.member_secret().map_err(|error| error.to_string())? {
        Some(secret) => Ok((Keys::new(secret), file)),
        None => Err(format!(
            "ISO 20022 needs the bank's secret in {}. Copy that file from another copy of this gateway. \
             Only if none has it, run `keyturn member key`",
            file.display()
        )),
    }
}
