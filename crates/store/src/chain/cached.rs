//! Which bodies are left in the system's [cache](crate::cache).

use std::collections::VecDeque;

use keyturn_chain::Height;

/// The newest stay, for the index, for peers that catch up and for a restart.
const CACHED_BYTES: u64 = 64 << 20;
/// Smaller ones are not counted, and are evicted only with a later one of their file.
const COUNTED_BYTES: u64 = 64 << 10;
/// A node is busy if the bodies of this many blocks fill half of the cache.
const BUSY_BLOCKS: u64 = 32;

#[derive(Debug, Default)]
pub(super) struct Cached {
    /// With their sizes, in order of writing.
    bodies: VecDeque<(Height, u64)>,
    bytes: u64,
    newest: Height,
}

impl Cached {
    pub fn push(&mut self, height: Height, bytes: u64) {
        self.newest = height;
        if bytes >= COUNTED_BYTES {
            self.bodies.push_back((height, bytes));
            self.bytes += bytes;
        }
    }

    /// The oldest body, if it is to be evicted.
    pub fn pop_excess(&mut self) -> Option<Height> {
        let (height, bytes) = self.bodies.pop_front_if(|_| self.bytes > CACHED_BYTES)?;
        self.bytes -= bytes;
        Some(height)
    }

    pub fn is_busy(&self) -> bool {
        let recent = self.bodies.iter().filter(|(height, _)| *height + BUSY_BLOCKS > self.newest);
        recent.map(|(_, bytes)| bytes).sum::<u64>() >= CACHED_BYTES / 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_newest_bodies_stay_and_only_large_ones_make_a_node_busy() {
        let mut cached = Cached::default();
        let mut write = |heights: std::ops::Range<u64>, bytes| {
            let mut evicted = None;
            for height in heights {
                cached.push(Height(height), bytes);
                evicted = std::iter::from_fn(|| cached.pop_excess()).last().or(evicted);
            }
            (evicted, cached.is_busy())
        };
        assert_eq!(write(1..129, 512 << 10), (None, false));
        assert_eq!(write(129..200, 512 << 10), (Some(Height(71)), false));
        assert_eq!(write(200..300, 4 << 20), (Some(Height(283)), true));
        assert_eq!(write(300..400, 100), (None, false));
    }
}
