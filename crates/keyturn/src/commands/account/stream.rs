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
const SHORTEST_PAUSE: Duration = Duration::from_millis(1);
const LONGEST_PAUSE: Duration = Duration::from_millis(50);

pub struct Stream(File);

impl Stream {
    pub fn new(file: File) -> Self {
        Self(file)
    }

    /// Whether another program takes the lines. Only that one knows which of them it has used.
    pub fn has_reader(&self) -> io::Result<bool> {
        let kind = self.0.metadata()?.file_type();
        Ok(kind.is_fifo() || kind.is_socket())
    }

    /// Returns once the lines are on disk, or a pipe's reader has taken them. It calls `waiting`
    /// for as long as the reader keeps it waiting. A full pipe would hold up a signal.
    pub async fn deliver(&mut self, lines: &[String], waiting: impl Fn()) -> io::Result<()> {
        if lines.is_empty() {
            return Ok(());
        }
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
        for some in lines.chunks((PIPE_BYTES / longest).max(1)) {
            self.hand_over(&some.concat(), &waiting).await?;
        }
        Ok(())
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
