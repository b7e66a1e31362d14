//! Durable writes that bypass the system's [page cache](crate::cache).

use std::io;

use fs_err::File;
use fs_err::os::unix::fs::FileExt;

use crate::durable::MAX_UNSYNCED_BYTES;
use crate::frame::Head;

/// Direct writes are aligned to this, in memory and in the file.
const PAGE_BYTES: usize = 4096;

/// Writes and syncs `bytes` at `offset`, in rising order and a little at a time. Whole pages go
/// straight to the disk where the file system can, since the cache would need a fresh page and a
/// copy for each.
pub(crate) fn write(file: &File, mut bytes: Vec<u8>, offset: u64) -> io::Result<()> {
    let len = bytes.len();
    // A frame's head is never split between two writes.
    let start =
        ((offset + Head::BYTES as u64).next_multiple_of(PAGE_BYTES as u64) - offset) as usize;
    let start = start.min(len);
    bytes.resize(len + PAGE_BYTES, 0);
    let shift = bytes[start..].as_ptr().addr().wrapping_neg() % PAGE_BYTES;
    bytes.copy_within(..len, shift);
    let (first, rest) = bytes[shift..][..len].split_at(start);
    let (pages, last) = rest.split_at(rest.len() / PAGE_BYTES * PAGE_BYTES);
    file.write_all_at(first, offset)?;
    let (direct, mut at) = (open_direct(file), offset + start as u64);
    for (index, step) in pages.chunks(MAX_UNSYNCED_BYTES as usize).enumerate() {
        if index > 0 {
            file.sync_data()?;
        }
        match direct.as_ref().unwrap_or(file).write_all_at(step, at) {
            // The disk's blocks are larger than a page.
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => {
                file.write_all_at(step, at)?
            }
            written => written?,
        }
        at += step.len() as u64;
    }
    file.write_all_at(last, at)?;
    file.sync_data()
}

/// A second handle on `file`, for direct writes. `None` if the file system has none, or if the
/// file's name has passed to another file, which must not get a part of this one's bytes.
#[cfg(target_os = "linux")]
fn open_direct(file: &File) -> Option<File> {
    use std::os::unix::fs::MetadataExt;

    use fs_err::os::unix::fs::OpenOptionsExt;

    let flag = rustix::fs::OFlags::DIRECT.bits().cast_signed();
    let direct =
        fs_err::OpenOptions::new().write(true).custom_flags(flag).open(file.path()).ok()?;
    let inode = |file: &File| file.metadata().ok().map(|it| (it.dev(), it.ino()));
    (inode(&direct)? == inode(file)?).then_some(direct)
}

#[cfg(not(target_os = "linux"))]
fn open_direct(_: &File) -> Option<File> {
    None
}

#[cfg(test)]
mod tests {
    use super::*;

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
            write(&file, bytes.clone(), 0).unwrap();
            assert!(fs_err::read(&moved).unwrap() == bytes);
            assert!(!is_replaced || fs_err::read(&name).unwrap() == b"another");
        }
    }
}
