//! The bank's secret, without which no transaction can be told from another.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use keyturn_client::Wallet;
use keyturn_crypto::MemberSecret;
use tokio::sync::Mutex;

use crate::refusal::{Answer, Refusal};

/// How often a file that is missing or unreadable is tried again.
const PERIOD: Duration = Duration::from_secs(1);

/// A gateway never makes the secret, since each copy would then have its own.
pub struct Secret {
    known: OnceLock<Arc<MemberSecret>>,
    /// `None` if it was given.
    wallet: Option<Wallet>,
    /// Held while the file is read. It has the last failure, with its time.
    failure: Mutex<Option<(Refusal, Instant)>>,
}

impl Secret {
    pub fn given(secret: MemberSecret) -> Self {
        Self { known: Arc::new(secret).into(), wallet: None, failure: Mutex::default() }
    }

    /// The file may come while the gateway runs.
    pub fn of_wallet(wallet: Wallet) -> Self {
        Self { known: OnceLock::new(), wallet: Some(wallet), failure: Mutex::default() }
    }

    pub(crate) async fn get(&self) -> Answer<Arc<MemberSecret>> {
        if let Some(secret) = self.known.get() {
            return Ok(secret.clone());
        }
        let failure = &mut *self.failure.lock().await;
        match (self.known.get(), &failure) {
            (Some(secret), _) => return Ok(secret.clone()),
            (None, Some((refusal, at))) if at.elapsed() < PERIOD => return Err(refusal.clone()),
            (None, _) => {}
        }
        let wallet = self.wallet.clone().expect("one that is not given has a wallet");
        let secret = tokio::task::spawn_blocking(move || read(&wallet)).await;
        match secret.expect("a panic ends the process") {
            Ok(secret) => {
                tracing::info!(fingerprint = %secret.fingerprint(), "read the bank's secret");
                Ok(self.known.get_or_init(|| secret.into()).clone())
            }
            Err(cause) => {
                let refusal = Refusal::new(503, "missing_key", cause);
                *failure = Some((refusal.clone(), Instant::now()));
                Err(refusal)
            }
        }
    }
}

fn read(wallet: &Wallet) -> Result<MemberSecret, String> {
    wallet.member_secret().map_err(|error| error.to_string())?.ok_or_else(|| {
        format!(
            "ISO 20022 needs the bank's secret in {}. Copy that file from another copy of this gateway. \
             Only if none has it, run `keyturn member key`",
            wallet.member_secret_file().display()
        )
    })
}
