//! Writes what an index has read to its directory.

use tokio::time::Instant;

use super::UsedNames;
use crate::light::off_thread;
use crate::past::used::{MAX_UNSTORED, STORE_PERIOD};

impl UsedNames {
    pub(super) async fn store_if_due(&self) {
        if let Ok(mut stored_at) = self.shared.storing.try_lock() {
            let is_full = self.shared.known.lock().recent.len() >= MAX_UNSTORED;
            let pause = STORE_PERIOD / if is_full { 10 } else { 1 };
            if stored_at.is_none_or(|at| at.elapsed() >= pause) {
                self.store(&mut stored_at).await;
            }
        }
    }

    pub(super) async fn store_now(&self) {
        self.store(&mut *self.shared.storing.lock().await).await;
    }

    /// What cannot be stored now stays in memory. The statement may be read on meanwhile.
    async fn store(&self, stored_at: &mut Option<Instant>) {
        let (index, base, new, mark) = {
            let known = self.shared.known.lock();
            let (Some(index), Some(mark)) = (self.index.clone(), known.mark) else { return };
            if known.stored.as_ref().is_some_and(|it| it.mark.hash == mark.hash) {
                return;
            }
            (index, known.stored.clone(), Vec::from_iter(known.recent.iter().copied()), mark)
        };
        let (before, written) = (base.as_ref().map(|it| it.mark), new.clone());
        let stored = off_thread(move || index.store(base, new, mark)).await;
        *stored_at = Some(Instant::now());
        let mut known = self.shared.known.lock();
        // It may have started anew meanwhile.
        let goes_on = known.stored.as_ref().map(|it| it.mark) == before
            && known.mark.is_some_and(|it| it.through >= mark.through);
        if let (Ok(stored), true) = (stored, goes_on) {
            written.iter().for_each(|it| _ = known.recent.remove(it));
            known.mark =
                known.mark.filter(|it| it.through > stored.mark.through).or(Some(stored.mark));
            known.stored = Some(stored);
        }
    }
}
