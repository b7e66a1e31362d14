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
                let cause = probe(key).err()?;
                if !self.includes(key) {
                    tracing::error!(key = %key.path.display(), "{cause}");
                }
                Some((key.secret.public().clone(), cause))
            };
            self.failing = keys.iter().filter_map(fault).collect();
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
