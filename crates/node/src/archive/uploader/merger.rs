//! Merges indexes into a tier on a thread of its own, since that can take hours.

use std::io;
use std::thread::{self, JoinHandle};

use keyturn_archive::Archive;
use keyturn_archive::index::{Root, Span};

/// It runs one merge at a time.
pub(super) struct Merger {
    /// Its writes do not count as the uploader's.
    archive: Archive,
    running: Option<Running>,
}

struct Running {
    thread: JoinHandle<Merged>,
    /// The archive has been away meanwhile, so what was written may have gone elsewhere.
    is_void: bool,
}

pub(super) struct Merged {
    pub span: Span,
    pub root: io::Result<Root>,
    pub has_written: bool,
}

impl Merger {
    pub fn new(archive: Archive) -> Self {
        Self { archive, running: None }
    }

    pub fn is_busy(&self) -> bool {
        self.running.is_some()
    }

    pub fn begin(&mut self, span: Span, children: Vec<Root>) -> io::Result<()> {
        assert!(!self.is_busy(), "no tier is chosen during a merge");
        let archive = self.archive.clone();
        let thread = thread::Builder::new().name("merge".to_owned()).spawn(move || {
            let before = archive.bucket().written_bytes();
            let root = archive.put_tier(span, &children);
            Merged { span, root, has_written: archive.bucket().written_bytes() > before }
        })?;
        self.running = Some(Running { thread, is_void: false });
        Ok(())
    }

    /// Drops the outcome of the running merge, which is then due again.
    pub fn void(&mut self) {
        self.running.iter_mut().for_each(|running| running.is_void = true);
    }

    pub fn take_finished(&mut self) -> Option<Merged> {
        let Running { thread, is_void } = self.running.take_if(|it| it.thread.is_finished())?;
        let merged = thread.join().expect("a panic ends the node");
        (!is_void).then_some(merged)
    }
}
