//! Finds when a signing record or guard may speak for keys that were not made beside it.

use std::path::Path;

use keyturn_chain::Height;
use keyturn_crypto::Hash;
use keyturn_protocol::{Standing, Status};
use keyturn_store::KnownKeys;
use tokio::sync::oneshot;

use super::inbox::{Command, Inbox};

/// A node that was cut off still says that it votes, though its seat may have moved. So a key counts
/// only if the node still has the seat after a barrier that began once the key was here.
pub struct Vouching {
    pub list: KnownKeys,
    attempt: Option<Attempt>,
}

struct Attempt {
    keys: Vec<Hash>,
    barrier: oneshot::Receiver<Height>,
    tip: Option<Height>,
}

impl Vouching {
    pub fn new(data: &Path) -> Self {
        Self { list: KnownKeys::beside(data), attempt: None }
    }

    /// Those of the `held` keys that the list lacks. One that cannot be read lacks all.
    pub fn strange(&self, mut held: Vec<Hash>) -> Vec<Hash> {
        let known = self.list.read().unwrap_or_default();
        held.retain(|key| !known.contains(key));
        held
    }

    /// Gives those of the `strange` keys that may be listed now.
    pub fn look(&mut self, strange: &[Hash], status: &Status, inbox: &Inbox) -> Option<Vec<Hash>> {
        if strange.is_empty() || !matches!(status.standing, Standing::Voting | Standing::Waiting(_))
        {
            self.attempt = None;
            return None;
        }
        let attempt = self.attempt.get_or_insert_with(|| {
            let (passed, barrier) = oneshot::channel();
            inbox.push(Command::Read(passed));
            Attempt { keys: strange.to_vec(), barrier, tip: None }
        });
        attempt.tip = attempt.tip.or_else(|| attempt.barrier.try_recv().ok());
        let is_done = |it: &mut Attempt| it.tip.is_some_and(|tip| status.open_height > tip);
        self.attempt.take_if(is_done).map(|it| it.keys)
    }
}
