//! Has the disk read the heads of a long file many at a time.
//!
//! Each head says where the next is, so opening a file waits for the disk once a frame. That took seconds
//! for a large state (journal/large-state.md). Scouts start at even steps, each at the first bytes that
//! look like a head. They only fill the system's cache, so a wrong guess or a failed read changes nothing.

use std::ops::Range;
use std::thread;

use fs_err::File;
use fs_err::os::unix::fs::FileExt;

use crate::frame::{Framing, Head};

/// How many frames show whether the rest are many and long.
pub(crate) const SAMPLE_FRAMES: usize = 32;
const SCOUTS: u64 = 16;
/// The system's own reading ahead finds the heads of shorter frames.
const LEAST_FRAME_BYTES: u64 = 32 << 10;

/// Visits the heads in the `rest` of a file, whose frames so far had this `mean` length.
pub(crate) fn send(file: &File, framing: Framing, rest: Range<u64>, mean: u64) {
    let step = (rest.end - rest.start) / SCOUTS;
    if mean < LEAST_FRAME_BYTES || step / mean < SAMPLE_FRAMES as u64 {
        return;
    }
    thread::scope(|scope| {
        for start in (0..SCOUTS).map(|scout| rest.start + scout * step) {
            let scout = move || visit(file, framing, start..start + step, 3 * mean);
            thread::Builder::new().name("scout".to_owned()).spawn_scoped(scope, scout).ok();
        }
    });
}

/// Follows the heads in `bytes` from one in the first `sought` of them, and counts them.
fn visit(file: &File, framing: Framing, bytes: Range<u64>, sought: u64) -> Option<usize> {
    let mut first = vec![0; sought as usize];
    file.read_exact_at(&mut first, bytes.start).ok()?;
    let found = (0..first.len()).find(|&at| framing.starts_whole_frame(&first[at..]))?;
    let after = |&start: &u64| {
        let mut head = [0; Head::BYTES];
        file.read_exact_at(&mut head, start).ok()?;
        Some(start + framing.head(&head)?.frame_bytes()).filter(|next| *next < bytes.end)
    };
    Some(std::iter::successors(Some(bytes.start + found as u64), after).count())
}

#[cfg(test)]
mod tests {
    use keyturn_crypto::Hash;

    use super::*;
    use crate::frame::Preamble;
    use crate::frame_file::FrameFile;

    #[test]
    fn scouts_find_the_heads_from_any_byte_and_a_long_file_opens_with_just_its_frames() {
        let (dir, preamble) =
            (tempfile::tempdir().unwrap(), Preamble::new(*b"test", Hash([1; 32])));
        let (path, mut payload) = (dir.path().join("file"), vec![0xaa; 40_000]);
        let mut file = FrameFile::open(&path, preamble, true).unwrap();
        (0..300).for_each(|key| file.append(key, &payload[..]).unwrap());
        // Payloads may look like frames.
        payload.clear();
        preamble.framing().push(&mut payload, 9999, &[0xaa_u8; 40_000][..]).unwrap();
        (300..600).for_each(|key| file.append(key, &payload[..]).unwrap());

        let (read, frame) = (File::open(&path).unwrap(), 40_024);
        for start in [51, 777, frame + 50] {
            let heads = visit(&read, preamble.framing(), start..100 * frame, 2 * frame);
            assert_eq!(heads, Some(99));
        }
        assert_eq!(FrameFile::open(&path, preamble, false).unwrap().keys(), Vec::from_iter(0..600));
    }
}
