//! Writes a large frame ahead of the decision to keep it, on a thread of its own.
//!
//! It goes to the end of its file behind a [provisional](crate::frame::Framing::provisional) head,
//! so it counts as a torn tail until the real head replaces that. A crash leaves nothing of it.

use std::io::{self, Write};
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use borsh::BorshSerialize;
use fs_err::File;

use crate::frame::{Framing, Head, Payload};
use crate::uncached;

/// The end of a file, to which nothing else is appended while a frame is staged there.
#[derive(Debug, Clone)]
pub(crate) struct Stage {
    pub file: Arc<File>,
    pub start: u64,
    pub framing: Framing,
}

/// A frame that is being staged. Dropping it waits for the thread.
#[derive(Debug)]
pub(crate) struct Staging<T> {
    pub key: u64,
    pub value: Arc<T>,
    stage: Stage,
    thread: Option<JoinHandle<io::Result<Head>>>,
}

impl Stage {
    pub fn begin<T>(self, key: u64, value: Arc<T>) -> io::Result<Staging<T>>
    where
        T: BorshSerialize + Send + Sync + 'static,
    {
        let (stage, written) = (self.clone(), Arc::clone(&value));
        let thread = thread::Builder::new().name("stage".to_owned());
        let thread = Some(thread.spawn(move || stage.write(key, &*written))?);
        Ok(Staging { key, value, stage: self, thread })
    }

    /// Makes all but the frame's head durable, and returns that.
    pub fn write(&self, key: u64, value: &impl BorshSerialize) -> io::Result<Head> {
        let (mut payload, mut head_bytes) = (Payload::default(), Head::BYTES);
        let inspect = |step: &[u8]| payload.add(&step[std::mem::take(&mut head_bytes)..]);
        let mut writer = uncached::Writer::new(&self.file, self.start, inspect);
        // A provisional head only marks the place, so it need not wait for the payload.
        writer.write_all(&self.framing.provisional().head_bytes(Payload::default().head(key)?))?;
        value.serialize(&mut writer)?;
        writer.finish().and_then(|()| payload.head(key))
    }
}

impl<T> Staging<T> {
    /// Waits until all but the frame's head is durable.
    pub fn finish(mut self) -> io::Result<(Stage, Head)> {
        let thread = self.thread.take().expect("only this and the drop take the thread");
        let head = thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
        Ok((self.stage.clone(), head))
    }
}

impl<T> Drop for Staging<T> {
    fn drop(&mut self) {
        self.thread.take().map(JoinHandle::join);
    }
}
