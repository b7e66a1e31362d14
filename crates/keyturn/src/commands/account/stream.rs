//! The output of `account follow`, if that is a pipe, a device or standard output.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, FileTypeExt};
use std::time::Duration;

use tokio::io::Interest;
use tokio::net::unix::pipe;

/// An empty pipe takes this much at once, without blocking.
const PIPE_BYTES: usize = 4096;
/// What a local socket and its reader's buffer hold by default. Its writer cannot see how full it is.
const SOCKET_BYTES: usize = 320 << 10;
const SHORTEST_PAUSE: Duration = Duration::from_millis(1);
const LONGEST_PAUSE: Duration = Duration::from_millis(50);

pub struct Stream(File);

impl Stream {
    pub fn new(file: File) -> Self {
        Self(file)
    }

    /// Of the lines that were in doubt `before` and the new ones, those that a reader may not have used.
    pub fn in_doubt(&self, before: Option<String>, lines: &[String]) -> io::Result<Option<String>> {
        let kind = self.0.metadata()?.file_type();
        if kind.is_fifo() {
            return Ok(lines.last().cloned().or(before));
        }
        let all = before.unwrap_or_default() + &lines.concat();
        let older = &all.as_bytes()[..all.len().saturating_sub(SOCKET_BYTES)];
        let start = older.iter().rposition(|&byte| byte == b'\n').map_or(0, |end| end + 1);
        Ok((kind.is_socket() && !all.is_empty()).then(|| all[start..].to_owned()))
    }

    /// Returns once the lines are on disk, or a pipe's reader has taken them. It calls `waiting`
    /// for as long as the reader keeps it waiting.
    ///
    /// The last line goes by itself. A reader that comes for it has used up the others, whatever
    /// buffer it has.
    pub async fn deliver(&mut self, lines: &[String], waiting: impl Fn()) -> io::Result<()> {
        let Some((last, others)) = lines.split_last() else { return Ok(()) };
        let kind = self.0.metadata()?.file_type();
        if kind.is_file() && self.last_byte().is_some_and(|byte| byte != b'\n') {
            // A full disk or a kill has torn a line. The cursor is still before it.
            self.0.write_all(b"\n")?;
        }
        if !kind.is_fifo() {
            self.0.write_all(lines.concat().as_bytes())?;
            return if kind.is_file() { self.0.sync_data() } else { Ok(()) };
        }
        let longest = lines.iter().map(String::len).fold(1, usize::max);
        for some in others.chunks((PIPE_BYTES / longest).max(1)) {
            self.hand_over(&some.concat(), &waiting).await?;
        }
        self.hand_over(last, &waiting).await
    }

    /// `None` if the file is empty or cannot be read. A shell opens it only for writing.
    fn last_byte(&self) -> Option<u8> {
        let (file, mut byte) = (File::open(format!("/dev/fd/{}", self.0.as_raw_fd())).ok()?, [0]);
        file.read_exact_at(&mut byte, file.metadata().ok()?.len().checked_sub(1)?).ok()?;
        Some(byte[0])
    }

    async fn hand_over(&mut self, text: &str, waiting: &impl Fn()) -> io::Result<()> {
        self.0.write_all(text.as_bytes())?;
        // The kernel reports when a pipe has lost its reader, but not when it is empty.
        let pipe = pipe::Sender::from_file_unchecked(self.0.try_clone()?)?;
        let is_empty = || rustix::io::ioctl_fionread(&self.0).map(|unread| unread == 0);
        let mut pause = SHORTEST_PAUSE;
        while !is_empty()? {
            let is_closed = tokio::time::timeout(pause, pipe.ready(Interest::ERROR)).await.is_ok();
            if is_closed && !is_empty()? {
                return Err(io::ErrorKind::BrokenPipe.into());
            }
            pause = (pause * 2).min(LONGEST_PAUSE);
            waiting();
        }
        Ok(())
    }
}
