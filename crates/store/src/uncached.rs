//! Durable writes, and reads, that bypass the system's [page cache](crate::cache).

use std::io::{self, Write};
use std::ops::Range;

use fs_err::os::unix::fs::FileExt;
use fs_err::{File, OpenOptions};

use crate::durable::MAX_UNSYNCED_BYTES;
use crate::frame::Head;

/// Direct writes are aligned to this, in memory and in the file.
const PAGE_BYTES: usize = 4096;
const STEP_BYTES: usize = MAX_UNSYNCED_BYTES as usize;

/// Writes `bytes` at `offset` as a [`Writer`] does, and syncs after each step.
pub(crate) fn write(file: &File, bytes: &[u8], offset: u64) -> io::Result<()> {
    let mut writer = Writer { steps_to_sync: usize::MAX, ..Writer::new(file, offset, |_| {}) };
    writer.write_all(bytes).and_then(|()| writer.finish())
}

/// Shows `see` these `bytes` of the file as the disk has them, a step at a time. It is `None` if any
/// could not be read in this way.
pub(crate) fn read(file: &File, bytes: Range<u64>, mut see: impl FnMut(&[u8])) -> Option<()> {
    /// So few that they are still in the processor's cache when they are seen.
    const READ_BYTES: usize = 1 << 20;
    let direct = open_direct(file, OpenOptions::new().read(true))?;
    let mut buffer = vec![0; READ_BYTES + PAGE_BYTES];
    let start = buffer.as_ptr().addr().wrapping_neg() % PAGE_BYTES;
    let mut next = bytes.start;
    while next < bytes.end {
        let lead = next as usize % PAGE_BYTES;
        let wanted = READ_BYTES.min(lead + (bytes.end - next) as usize);
        let pages = &mut buffer[start..][..wanted.next_multiple_of(PAGE_BYTES)];
        direct.read_at(pages, next - lead as u64).ok().filter(|read| *read >= wanted)?;
        see(&pages[lead..wanted]);
        next += (wanted - lead) as u64;
    }
    Some(())
}

/// Writes in rising order, and syncs after the first step and the last. Whole pages go straight to the disk where the
/// file system can, since the cache would need a fresh page and a copy for each. All steps pass
/// through one buffer, so a long value takes no fresh memory either.
pub(crate) struct Writer<'a, F> {
    file: &'a File,
    direct: Option<File>,
    /// Is shown each step's bytes, while the processor's cache still has them.
    inspect: F,
    buffer: Vec<u8>,
    /// Where the step's bytes start in the buffer, and in the file.
    start: usize,
    offset: u64,
    /// Where its whole pages start in the buffer.
    pages_start: usize,
    /// How many of the next steps are synced. With no direct writes all are, or they would hold up a vote's sync.
    steps_to_sync: usize,
}

impl<'a, F: FnMut(&[u8])> Writer<'a, F> {
    pub fn new(file: &'a File, offset: u64, inspect: F) -> Self {
        // A frame's head is never split between two writes.
        let lead = (offset + Head::BYTES as u64).next_multiple_of(PAGE_BYTES as u64) - offset;
        let mut buffer: Vec<u8> = Vec::with_capacity(STEP_BYTES + 3 * PAGE_BYTES);
        let start = (buffer.as_ptr().addr() + lead as usize).wrapping_neg() % PAGE_BYTES;
        buffer.resize(start, 0);
        let direct = open_direct(file, OpenOptions::new().write(true));
        let pages_start = start + lead as usize;
        let steps_to_sync = if direct.is_some() { 1 } else { usize::MAX };
        Self { file, direct, inspect, buffer, start, offset, pages_start, steps_to_sync }
    }

    pub fn finish(mut self) -> io::Result<()> {
        self.write_step().and_then(|()| self.file.sync_data())
    }

    #[inline]
    fn room(&self) -> usize {
        self.pages_start + STEP_BYTES - self.buffer.len()
    }

    #[cold]
    fn write_in_steps(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        while bytes.len() > self.room() {
            let fitting = bytes.split_off(..self.room()).expect("there are more");
            self.buffer.extend_from_slice(fitting);
            self.write_step()?;
            if self.steps_to_sync > 0 {
                self.steps_to_sync -= 1;
                self.file.sync_data()?;
            }
        }
        self.buffer.extend_from_slice(bytes);
        Ok(())
    }

    fn write_step(&mut self) -> io::Result<()> {
        let (file, step) = (self.file, &self.buffer[self.start..]);
        (self.inspect)(step);
        let (lead, rest) = step.split_at(step.len().min(self.pages_start - self.start));
        let (pages, last) = rest.split_at(rest.len() / PAGE_BYTES * PAGE_BYTES);
        file.write_all_at(lead, self.offset)?;
        let at = self.offset + lead.len() as u64;
        match self.direct.as_ref().unwrap_or(file).write_all_at(pages, at) {
            // The disk's blocks are larger than a page.
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => {
                file.write_all_at(pages, at)?
            }
            written => written?,
        }
        file.write_all_at(last, at + pages.len() as u64)?;
        self.offset += step.len() as u64;
        self.start = self.pages_start;
        self.buffer.truncate(self.start);
        Ok(())
    }
}

impl<F: FnMut(&[u8])> Write for Writer<'_, F> {
    #[inline]
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_all(bytes).map(|()| bytes.len())
    }

    #[inline]
    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        if bytes.len() > self.room() {
            return self.write_in_steps(bytes);
        }
        self.buffer.extend_from_slice(bytes);
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// A second handle on `file`, for direct reads or writes. `None` if the file system has none, or if the
/// file's name has passed to another file, which must not get a part of this one's bytes.
#[cfg(target_os = "linux")]
fn open_direct(file: &File, options: &mut OpenOptions) -> Option<File> {
    use std::os::unix::fs::MetadataExt;

    use fs_err::os::unix::fs::OpenOptionsExt;

    let flag = rustix::fs::OFlags::DIRECT.bits().cast_signed();
    let direct = options.custom_flags(flag).open(file.path()).ok()?;
    let inode = |file: &File| file.metadata().ok().map(|it| (it.dev(), it.ino()));
    (inode(&direct)? == inode(file)?).then_some(direct)
}

#[cfg(not(target_os = "linux"))]
fn open_direct(_: &File, _: &mut OpenOptions) -> Option<File> {
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pieces_of_any_length_land_in_order_from_any_offset() {
        let dir =
            tempfile::tempdir_in(std::env::current_exe().unwrap().with_file_name("")).unwrap();
        let all = Vec::from_iter((0..2 * STEP_BYTES + 9000).map(|at| (at % 251) as u8));
        for offset in [0, 50, 4076, 4090] {
            let lead = (offset + Head::BYTES).next_multiple_of(PAGE_BYTES) - offset;
            for len in [0, 30, lead, lead + STEP_BYTES, lead + STEP_BYTES + 1, all.len()] {
                let (file, mut seen) = (File::create(dir.path().join("file")).unwrap(), Vec::new());
                let mut writer =
                    Writer::new(&file, offset as u64, |step| seen.extend_from_slice(step));
                all[..len].chunks(1 + 7 * offset).for_each(|some| writer.write_all(some).unwrap());
                writer.finish().unwrap();
                let stored = fs_err::read(file.path()).unwrap();
                assert!(seen == all[..len] && stored[offset.min(stored.len())..] == seen);
            }
        }
    }

    #[test]
    fn a_read_shows_just_the_bytes_that_were_asked_for_or_fails() {
        let dir =
            tempfile::tempdir_in(std::env::current_exe().unwrap().with_file_name("")).unwrap();
        let all = Vec::from_iter((0..2_200_000).map(|at| (at % 251) as u8));
        fs_err::write(dir.path().join("file"), &all).unwrap();
        let file = File::open(dir.path().join("file")).unwrap();
        let can_read = open_direct(&file, OpenOptions::new().read(true)).is_some();
        for start in [0, 50, 4096, 8191] {
            for end in [start + 1, 8192, 1 << 20, start + (1 << 20), all.len(), all.len() + 1] {
                let mut seen = Vec::new();
                let done = read(&file, start as u64..end as u64, |it| seen.extend_from_slice(it));
                assert!(done.map(|()| &seen[..]) == all.get(start..end).filter(|_| can_read));
            }
        }
    }

    #[test]
    fn all_bytes_go_to_the_open_file_even_if_its_name_is_gone_or_has_passed_to_another() {
        // The temporary directory may be in memory, where no write is direct.
        let beside_the_test = std::env::current_exe().unwrap().with_file_name("");
        for is_replaced in [false, true] {
            let dir = tempfile::tempdir_in(&beside_the_test).unwrap();
            let [name, moved] = ["name", "moved"].map(|name| dir.path().join(name));
            let file = File::create(&name).unwrap();
            fs_err::rename(&name, &moved).unwrap();
            if is_replaced {
                fs_err::write(&name, "another").unwrap();
            }
            let bytes = Vec::from_iter((0..5_000_000).map(|at| (at % 251) as u8));
            write(&file, &bytes, 0).unwrap();
            assert!(fs_err::read(&moved).unwrap() == bytes);
            assert!(!is_replaced || fs_err::read(&name).unwrap() == b"another");
        }
    }
}
