//! `keyturn account follow`.

mod booked;

use std::io;
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::Duration;

use anyhow::Context;
use keyturn_chain::{AccountId, Height, Role};
use keyturn_client::{Cursor, Error, Following, Incoming, Light};
use keyturn_crypto::Hash;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use self::booked::Booked;
use super::lines::{Lines, Lock};
use super::statement::describe_entry;
use super::stream::Stream;
use crate::commands::interruptible;
use crate::destination::Destination;
use crate::failure::{BAD_INPUT, Result, USAGE, failure};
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
    /// Where a new cursor starts: at a height, or `now`, which needs no history
    #[arg(long, value_name = "HEIGHT", default_value = "0")]
    from: Start,
    /// Go on after the printed line that had this `cursor`, whatever the file says. If it is empty,
    /// begin at --from. Output into a pipe or a socket needs it
    #[arg(long, value_name = "CURSOR")]
    after: Option<String>,
    /// End at the newest block, and do not wait for more
    #[arg(long)]
    once: bool,
    /// Also list the holds for the account, and their ends. Only the `outcome` `settled` is then a payment
    #[arg(long)]
    holds: bool,
    #[command(flatten)]
    source: Source,
}

#[derive(Debug, Clone, Copy)]
enum Start {
    At(Height),
    /// After the newest block.
    Now,
}

impl FromStr for Start {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "now" => Ok(Self::Now),
            _ => text.parse().map(Self::At).or(Err("expected a height, or `now`")),
        }
    }
}

#[derive(Serialize, Deserialize)]
struct Saved {
    cursor: Cursor,
    /// The length of `--out` up to the cursor. Any more was written by a run that then crashed.
    out_bytes: u64,
    /// The lines that release 0.4 printed last, and would have printed again.
    #[serde(default, skip_serializing)]
    in_doubt: Option<String>,
}

/// Where the lines go.
enum Out<'a> {
    File(Lines<'a>),
    /// Nothing can be read back from it, so a crash may repeat the last lines. Its reader may have
    /// said what it has booked.
    Stream(Stream, Option<Booked>),
}

impl Saved {
    /// A cursor of release 0.2 has no checksum.
    fn read(path: &Path) -> Result<Self> {
        let read = || {
            let mut fields: Value = files::read_versioned(path, "a cursor")?;
            let sum = fields.as_object_mut().and_then(|fields| fields.remove("checksum"));
            anyhow::ensure!(
                sum.is_none_or(|sum| sum == checksum(&fields)),
                "its checksum is wrong"
            );
            Ok(Self::deserialize(fields)?)
        };
        read().map_err(|error: anyhow::Error| {
            let remedy =
                "Put back an older copy, or start a new cursor and a new --out with --from";
            failure(BAD_INPUT, format_args!("cannot use {}: {error:#}. {remedy}", path.display()))
        })
    }

    fn write(&self, to: &Destination) -> Result<()> {
        let mut fields = json!(self);
        fields["checksum"] = checksum(&fields);
        to.replace_json(&files::versioned(fields))
    }

    /// Follows a rotation of `--out`, before any line goes to the new file.
    fn find_place(&mut self, lines: &mut Lines, cursor: &Destination) -> Result<()> {
        let place = lines.place(self.cursor.next, self.out_bytes)?;
        if place != std::mem::replace(&mut self.out_bytes, place) {
            self.write(cursor)?;
        }
        Ok(())
    }
}

fn checksum(fields: &Value) -> Value {
    let mut sorted = fields.clone();
    sorted.sort_all_objects();
    json!(Hash::raw(sorted.to_string().as_bytes()))
}

impl Args {
    pub fn run(self) -> Result<Report> {
        let id = self.account.id(&self.source.roots)?;
        let cursor = Destination::new(&self.cursor)?;
        let (to, lock) = (Destination::optional(self.out.as_deref())?, Lock::take(&self.cursor)?);
        let mut out = match &to {
            Some(to) if to.is_stream() => Out::Stream(Stream::new(to.open_stream()?), None),
            Some(_) if self.after.is_some() => {
                return Err(failure(
                    BAD_INPUT,
                    "a file gets each line once, so it takes no --after",
                ));
            }
            Some(to) => Out::File(Lines::open(to, &lock)?),
            None => {
                Out::Stream(Stream::new(io::stdout().as_fd().try_clone_to_owned()?.into()), None)
            }
        };
        if let (Out::Stream(stream, _), None) = (&out, &self.after)
            && stream.has_reader()?
        {
            let cause = "only the program that reads these lines knows which it has booked. Give \
                         --after with the `cursor` of its last line, or --after '' if it has none. \
                         Or write to a file with --out";
            return Err(failure(USAGE, cause));
        }
        to.clone().map(|to| to.apart_from(&self.cursor)).transpose()?;
        self.source.run("the account", async |light| {
            let saved = self.resume(&light, id, &cursor, &lock, &mut out).await?;
            interruptible(self.follow(&light, saved, &cursor, out)).await
        })
    }

    async fn follow(
        &self,
        light: &Light,
        mut saved: Saved,
        cursor: &Destination,
        mut out: Out<'_>,
    ) -> Result<Report> {
        if let Out::File(lines) = &mut out {
            saved.find_place(lines, cursor)?;
        }
        let (mut count, mut following) = (0, None::<Following>);
        loop {
            let result = match &mut following {
                None => self.catch_up(light, &mut saved, cursor, &mut out, &mut count).await,
                Some(following) => match following.next().await {
                    Ok(incoming) => self.book(incoming, &mut saved, cursor, &mut out).await,
                    Err(error) => Err(error.into()),
                },
            };
            self.source.note_progress();
            match result {
                Ok(()) if self.once => break,
                Ok(()) => {
                    following
                        .get_or_insert_with(|| light.follow_entries(saved.cursor, self.roles()));
                }
                // Once it has worked, a refusal is no slip of the user's. A node that has lost its disk,
                // say, answers `pruned` until it has the blocks again.
                Err(error)
                    if (!self.once && is_outage(&error))
                        || (following.is_some()
                            && error.downcast_ref().is_some_and(Error::is_unproved)) =>
                {
                    progress(format_args!("warning: {error:#}"));
                    tokio::time::sleep(RETRY_PAUSE).await;
                }
                Err(error) if is_pruned(&error) && saved.cursor.entries_hash.is_none() => {
                    return Err(error.context(format!(
                        "name a node that keeps all bodies; or, to leave out every payment so \
                         far, delete {cursor} and give --from now"
                    )));
                }
                Err(error) => return Err(error),
            }
        }
        let through = saved.cursor.next.back(1);
        let fields = json!({"id": saved.cursor.account, "count": count, "through": through});
        let text = format!("{count} new payments through height {through}");
        Ok(verified_report(light.checkpoint_status(), fields, text))
    }

    fn roles(&self) -> &'static [Role] {
        if self.holds { &[Role::Receiver, Role::Creditor] } else { &[Role::Receiver] }
    }

    async fn resume(
        &self,
        light: &Light,
        id: AccountId,
        cursor: &Destination,
        lock: &Lock,
        out: &mut Out<'_>,
    ) -> Result<Saved> {
        if self.cursor.exists() {
            let saved = Saved::read(&self.cursor)?;
            if saved.cursor.account != id {
                return Err(Error::OtherCursor).context(cursor.to_string());
            }
            match (&self.after, &saved.in_doubt) {
                (None, None) => return Ok(saved),
                (None, Some(_)) => {
                    let cause = format!(
                        "an earlier release printed the lines in the field `in_doubt` of {cursor}, and \
                         their reader may not have booked them. Book those that it lacks, and then \
                         start a new cursor with --from {}",
                        saved.cursor.next
                    );
                    return Err(failure(BAD_INPUT, cause));
                }
                (Some(_), _) => {}
            }
        }
        if let Out::File(lines) = out
            && lines.length()? > 0
        {
            let cause = "--out already has lines and the cursor is missing, so they would repeat";
            return Err(failure(BAD_INPUT, cause));
        }
        let read = |text| Booked::read(text, light.network(), id).ok_or(Error::OtherCursor);
        let after = self.after.as_deref().map(str::trim).filter(|it| !it.is_empty());
        let after = after.map(read).transpose().context("--after")?;
        if let Out::Stream(_, booked) = out {
            *booked = after;
        }
        let start = match (after, self.from) {
            (Some(Booked(before, _)), _) => before,
            (None, Start::At(height)) => light.cursor(id, height),
            (None, Start::Now) if self.after.is_some() => {
                let cause =
                    "a second run would skip payments, so give --from a height with --after";
                return Err(failure(BAD_INPUT, cause));
            }
            (None, Start::Now) => light.cursor_now(id).await?,
        };
        lock.clear()?;
        let saved = Saved { cursor: start, out_bytes: 0, in_doubt: None };
        saved.write(cursor).map(|()| saved)
    }

    async fn catch_up(
        &self,
        light: &Light,
        saved: &mut Saved,
        cursor_file: &Destination,
        out: &mut Out<'_>,
        count: &mut usize,
    ) -> Result<()> {
        let tip = light.tip().await?.height;
        if saved.cursor.entries_hash.is_none() && saved.cursor.next > tip.next() {
            std::fs::remove_file(&self.cursor)?;
            return Err(failure(BAD_INPUT, format!("--from is above the newest height, {tip}")));
        }
        while let Some(incoming) = light.entries_after(saved.cursor, tip, self.roles()).await? {
            *count += incoming.payments.len();
            self.book(incoming, saved, cursor_file, out).await?;
        }
        Ok(())
    }

    async fn book(
        &self,
        Incoming { payments, cursor, places }: Incoming,
        saved: &mut Saved,
        cursor_file: &Destination,
        out: &mut Out<'_>,
    ) -> Result<()> {
        let entries = payments.iter().map(|(entry, time)| describe_entry(entry, json!(time)));
        match out {
            Out::File(file) => {
                saved.find_place(file, cursor_file)?;
                if let Some((last, _)) = payments.last() {
                    let lines = String::from_iter(entries.map(line));
                    file.append(saved.out_bytes, lines.as_bytes(), saved.cursor.next, last.height)?;
                    saved.out_bytes += lines.len() as u64;
                }
            }
            Out::Stream(stream, booked) => {
                let mut lines = Vec::new();
                for (mut fields, (before, number)) in entries.zip(places) {
                    let place = Booked(before, number);
                    if !booked.is_some_and(|it| it.covers(place)) {
                        fields["cursor"] = place.to_string().into();
                        lines.push(line(fields));
                    }
                }
                // A slow reader is no reason to give up.
                let waiting = || self.source.note_progress();
                stream.deliver(&lines, waiting).await.context("cannot print")?;
            }
        }
        saved.cursor = cursor;
        saved.write(cursor_file)
    }
}

/// JSON lets these characters stand as they are, but some readers end a line at them.
fn line(fields: Value) -> String {
    let escape = |text: String, end: char| text.replace(end, &format!("\\u{:04x}", u32::from(end)));
    ['\u{85}', '\u{2028}', '\u{2029}'].into_iter().fold(format!("{fields}\n"), escape)
}

/// Whether every node has said so.
fn is_pruned(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(Error::is_pruned) && !is_outage(error)
}

fn is_outage(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(|error: &Error| match error {
        Error::Stale { .. } | Error::Mixed { .. } => true,
        _ => error.is_transient() && !error.is_pruned(),
    })
}
