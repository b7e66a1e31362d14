//! `keyturn account follow`.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use keyturn_chain::{AccountId, Height};
use keyturn_client::{Cursor, Error, Incoming, Light};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::statement::describe_entry;
use crate::commands::interruptible;
use crate::failure::{BAD_INPUT, Result, failure};
use crate::files;
use crate::output::{Report, progress};
use crate::party::Party;
use crate::source::{Source, verified_report};

const RETRY_PAUSE: Duration = Duration::from_secs(2);

#[derive(Debug, clap::Args)]
pub struct Args {
    /// An account id, a wallet, an account file, or test:N
    account: Party,
    /// The file that says how far it has got. It is made if it is missing
    #[arg(long, value_name = "FILE")]
    cursor: PathBuf,
    /// Append one JSON line a payment to this file, each exactly once [default: print them]
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    /// Where a new cursor starts
    #[arg(long, value_name = "HEIGHT", default_value = "0")]
    from: Height,
    /// End at the newest block, and do not wait for more
    #[arg(long)]
    once: bool,
    #[command(flatten)]
    source: Source,
}

#[derive(Serialize, Deserialize)]
struct Saved {
    cursor: Cursor,
    /// The length of `--out` up to the cursor. Any more was written by a run that then crashed.
    out_bytes: u64,
}

impl Args {
    pub fn run(self) -> Result<Report> {
        let id = self.account.id(&self.source.roots)?;
        // The cursor's own file is replaced by each write, so the lock is on one beside it.
        let lock = open(&self.cursor.with_added_extension("lock"))?;
        let is_taken = |_| failure(BAD_INPUT, "another process is following from this cursor");
        lock.try_lock().map_err(is_taken)?;
        self.source.run("the account", async |light| interruptible(self.follow(&light, id)).await)
    }

    async fn follow(&self, light: &Light, id: AccountId) -> Result<Report> {
        let out = self.out.as_deref().map(open).transpose()?;
        let mut saved = self.resume(light, id, out.as_ref())?;
        let mut count = 0;
        loop {
            let caught_up = self.catch_up(light, &mut saved, out.as_ref(), &mut count).await;
            self.source.note_progress();
            match caught_up {
                Ok(()) if self.once => break,
                Ok(()) => light.await_entries(saved.cursor).await,
                Err(error) if !self.once && is_outage(&error) => {
                    progress(format_args!("warning: {error:#}"));
                    tokio::time::sleep(RETRY_PAUSE).await;
                }
                Err(error) => return Err(error),
            }
        }
        let through = saved.cursor.next.back(1);
        let fields = json!({"id": id, "count": count, "through": through});
        let text = format!("{count} new payments through height {through}");
        Ok(verified_report(light.checkpoint(), fields, text))
    }

    fn resume(&self, light: &Light, id: AccountId, out: Option<&File>) -> Result<Saved> {
        let length = out.map(File::metadata).transpose()?.map(|metadata| metadata.len());
        if !self.cursor.exists() {
            if length > Some(0) {
                let cause =
                    "--out already has lines and the cursor is missing, so they would repeat";
                return Err(failure(BAD_INPUT, cause));
            }
            let saved = Saved { cursor: light.cursor(id, self.from), out_bytes: 0 };
            return files::write_versioned(&self.cursor, &saved).map(|()| saved);
        }
        let mut saved: Saved = files::read_versioned(&self.cursor, "a cursor")?;
        if saved.cursor.account != id {
            return Err(Error::OtherCursor.into());
        }
        match length {
            // The reader has taken the old file away.
            Some(0) if saved.out_bytes > 0 => {
                saved.out_bytes = 0;
                files::write_versioned(&self.cursor, &saved)?;
            }
            Some(length) if length < saved.out_bytes => {
                return Err(failure(BAD_INPUT, "--out is shorter than when the cursor was saved"));
            }
            _ => {}
        }
        Ok(saved)
    }

    async fn catch_up(
        &self,
        light: &Light,
        saved: &mut Saved,
        out: Option<&File>,
        count: &mut usize,
    ) -> Result<()> {
        let tip = light.tip().await?.height;
        if saved.cursor.entries_hash.is_none() && saved.cursor.next > tip.next() {
            std::fs::remove_file(&self.cursor)?;
            return Err(failure(BAD_INPUT, format!("--from is above the newest height, {tip}")));
        }
        while let Some(Incoming { payments, cursor }) = light.incoming(saved.cursor, tip).await? {
            let line =
                |(entry, time): &(_, u64)| format!("{}\n", describe_entry(entry, json!(time)));
            let lines: String = payments.iter().map(line).collect();
            match out {
                Some(file) => append(file, &mut saved.out_bytes, lines.as_bytes())?,
                None => io::stdout().write_all(lines.as_bytes()).context("cannot print")?,
            }
            (saved.cursor, *count) = (cursor, *count + payments.len());
            files::write_versioned(&self.cursor, saved)?;
        }
        Ok(())
    }
}

/// Writes `lines` at `end`. What a crashed run left there must be the same lines, so a program that
/// is reading the file sees each once, and a file with other contents is never overwritten.
fn append(file: &File, end: &mut u64, lines: &[u8]) -> Result<()> {
    let left_over = file.metadata()?.len().saturating_sub(*end).min(lines.len() as u64) as usize;
    let mut there = vec![0; left_over];
    file.read_exact_at(&mut there, *end)?;
    // A loss of power can leave zeros in place of what was being written.
    if there.iter().zip(lines).any(|(&old, &new)| old != new && old != 0) {
        return Err(failure(BAD_INPUT, "--out has other lines than this cursor has written"));
    }
    file.write_all_at(lines, *end).and_then(|()| file.sync_data()).context("cannot write --out")?;
    *end += lines.len() as u64;
    Ok(())
}

fn open(path: &Path) -> Result<File> {
    let opened = File::options().read(true).write(true).create(true).truncate(false).open(path);
    let synced =
        opened.and_then(|file| File::open(files::directory_of(path))?.sync_all().map(|()| file));
    synced.with_context(|| format!("cannot write {}", path.display()))
}

fn is_outage(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(|error: &Error| {
        let is_pruned = error.api_code() == Some(keyturn_api::ErrorCode::Pruned);
        (error.is_transient() && !is_pruned) || matches!(error, Error::Stale { .. })
    })
}
