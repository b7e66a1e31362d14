//! The queue from which the verifier's threads, one for each core, take their slices.

use std::sync::Arc;

use keyturn_protocol::executor::Slice;
use parking_lot::{Condvar, Mutex};

/// The executor bounds it.
#[derive(Clone, Default)]
pub struct SliceQueue(Arc<(Mutex<Vec<Slice>>, Condvar)>);

impl SliceQueue {
    pub fn push(&self, slice: Slice) {
        let (slices, has_work) = &*self.0;
        slices.lock().push(slice);
        has_work.notify_one();
    }

    /// Waits for a slice, and takes the one that is needed first.
    pub fn take(&self) -> Slice {
        let (slices, has_work) = &*self.0;
        let mut slices = slices.lock();
        loop {
            match (0..slices.len()).min_by_key(|&at| slices[at].rank()) {
                Some(first) => return slices.swap_remove(first),
                None => has_work.wait(&mut slices),
            }
        }
    }
}
