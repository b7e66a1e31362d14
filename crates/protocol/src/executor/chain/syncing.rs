//! A sync of the chain that another thread does, while the executor goes on with the next height.

use std::sync::Arc;
use std::{fmt, io, mem};

use keyturn_storage::Syncer;
use parking_lot::Mutex;

use crate::executor::Output;

/// Whoever needs it first does it, and any other waits. So the executor can write again only once it is over.
#[derive(Clone)]
pub struct Syncing(Arc<Mutex<Shared>>);

struct Shared {
    stage: Stage,
    /// What may be told once it has succeeded. No receipt then waits for an executor that is busy again.
    news: Vec<Output>,
}

enum Stage {
    Due(Syncer),
    Synced,
    Failed(io::Error),
}

impl Syncing {
    pub(super) fn new(syncer: Syncer, news: Vec<Output>) -> Self {
        Self(Arc::new(Shared { stage: Stage::Due(syncer), news }.into()))
    }

    /// It waits for the disk. Once it has returned on any thread, the news is out or the sync has failed.
    pub fn run(&self, out: &mut dyn FnMut(Output)) {
        let mut shared = self.0.lock();
        if shared.sync().is_ok() {
            shared.news.drain(..).for_each(out);
        }
    }

    pub(crate) fn has_ended(&self) -> bool {
        self.0.try_lock().is_some_and(|shared| !matches!(shared.stage, Stage::Due(_)))
    }

    pub(super) fn finish(self) -> io::Result<()> {
        self.0.lock().sync()
    }
}

impl Shared {
    fn sync(&mut self) -> io::Result<()> {
        self.stage = match mem::replace(&mut self.stage, Stage::Synced) {
            Stage::Due(sync) => sync().map_or_else(Stage::Failed, |()| Stage::Synced),
            ended => ended,
        };
        match &self.stage {
            Stage::Failed(error) => Err(io::Error::new(error.kind(), error.to_string())),
            _ => Ok(()),
        }
    }
}

impl fmt::Debug for Syncing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Syncing")
    }
}
