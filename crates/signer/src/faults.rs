//! The keys that a token does not sign with at present.

use std::time::{Duration, Instant};

use keyturn_crypto::{PublicKey, Unsigned};
use keyturn_files::KeyFile;

use crate::store::probe;

/// A try may take a new login, during which the keys that work have to wait.
const RETRY_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Faults {
    failing: Vec<(PublicKey, Unsigned)>,
    /// What has been logged since all keys last signed. A token may give several causes by turns.
    logged: Vec<(PublicKey, Unsigned)>,
    /// When to try the keys. `None` while there is no reason to.
    next_try: Option<Instant>,
}

impl Faults {
    /// Notes that a signature has failed.
    pub fn suspect(&mut self) {
        self.next_try.get_or_insert_with(Instant::now);
    }

    /// Tries `keys` if that is due. If none of them signs, it gives the cause.
    pub fn check(&mut self, keys: &[KeyFile]) -> Result<(), Unsigned> {
        if self.next_try.is_some_and(|due| due <= Instant::now()) {
            let fault = |key: &KeyFile| {
                let fault = (key.secret.public().clone(), probe(key).err()?);
                if !self.logged.contains(&fault) {
                    tracing::error!(key = %key.path.display(), "{}", fault.1);
                    self.logged.push(fault.clone());
                }
                Some(fault)
            };
            self.failing = keys.iter().filter_map(fault).collect();
            if self.failing.is_empty() && !std::mem::take(&mut self.logged).is_empty() {
                tracing::info!("the token signs again");
            }
            self.next_try = (!self.failing.is_empty()).then(|| Instant::now() + RETRY_EVERY);
        }
        match self.failing.first() {
            Some((_, cause)) if keys.iter().all(|key| self.includes(key)) => Err(cause.clone()),
            _ => Ok(()),
        }
    }

    pub fn includes(&self, key: &KeyFile) -> bool {
        self.failing.iter().any(|(failing, _)| failing == key.secret.public())
    }
}
