//! The signing record, which the log's thread writes and a clean stop closes.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::{Context, Result};
use keyturn_chain::{Height, SeatId};
use keyturn_crypto::ProtocolVersion;
use keyturn_protocol::Warrant;
use keyturn_storage::{Log, Record, Recovered};
use keyturn_store::{BatchFiles, Keeper, SigningRecord};
use parking_lot::Mutex;

use crate::Home;

/// The longest that a disk which hangs can hold up a clean stop.
const CLOSING_PATIENCE: Duration = Duration::from_secs(5);

/// Each call takes the lock by itself, so a signer that hangs does not keep the record from closing.
#[derive(Clone)]
pub struct SharedRecord(Arc<Mutex<SigningRecord>>);

impl SharedRecord {
    /// A follower writes no batches.
    pub fn open(
        home: &Home,
        keeper: Keeper,
        first_version: ProtocolVersion,
    ) -> Result<(Self, Recovered, Option<BatchFiles>)> {
        let data = home.data_dir();
        let opened = if keeper.validator.is_some() {
            let open = match first_version.is_live() {
                true => SigningRecord::open_with_batch_files,
                false => SigningRecord::open_for_old_chain,
            };
            open(&data, keeper).map(|it| (it.0, it.1, Some(it.2)))
        } else {
            SigningRecord::open(&data, keeper).map(|it| (it.0, it.1, None))
        };
        let (record, recovered, files) = opened.context("cannot open the signing record")?;
        Ok((Self(Arc::new(record.into())), recovered, files))
    }

    /// As [`SigningRecord::is_replaced`]. It waits for no write, and says no during one.
    pub fn is_replaced(&self, data: &Path) -> bool {
        self.0.try_lock().is_some_and(|record| record.is_replaced(data))
    }

    /// As [`SigningRecord::close`]. No later write returns, so no further vote leaves.
    pub fn close(self, data: PathBuf) {
        let (done, outcome) = mpsc::channel();
        let close = move || {
            let record = self.0.lock();
            done.send(record.close(&data)).ok();
            std::mem::forget(record);
        };
        let closed =
            std::thread::Builder::new().name("close".to_owned()).spawn(close).and_then(|_| {
                outcome.recv_timeout(CLOSING_PATIENCE).map_err(|_| io::ErrorKind::TimedOut)?
            });
        if let Err(error) = closed {
            tracing::warn!(%error, "cannot close the signing record, so no earlier release opens it");
        }
    }
}

impl Log for SharedRecord {
    fn append_and_sync(&mut self, records: &[Record]) -> io::Result<()> {
        self.0.lock().append_and_sync(records)
    }

    fn set_lost(&mut self, lost: bool) -> io::Result<()> {
        self.0.lock().set_lost(lost)
    }

    fn forget_earlier_ids(&mut self) -> io::Result<()> {
        self.0.lock().forget_earlier_ids()
    }

    fn note_use(&mut self, warrant: Warrant) {
        self.0.lock().note_use(warrant);
    }

    fn note_offer(&mut self, named: Option<SeatId>) -> io::Result<()> {
        self.0.lock().note_offer(named)
    }

    fn discard_below(&mut self, height: Height) -> io::Result<()> {
        self.0.lock().discard_below(height)
    }
}
