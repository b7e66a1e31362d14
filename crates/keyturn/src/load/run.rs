//! Sends signed rows on time, and records how each ends.

use std::future::poll_fn;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use keyturn_chain::{Height, Order, Outcome as Verdict};
use keyturn_client::{Answer, Client, Pending};
use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};
use tokio::time::{sleep, sleep_until, timeout_at};

use super::plan::{Planned, Rows};
use super::signing::{Chunk, Signed, Signing};
use super::{Fate, Monitor, Outcome, Row, Summary};

/// Signed chunks that may wait for their time. The lead holds fewer.
const MAX_CHUNKS: usize = 64;
/// At the end of a run, a send that is on its way gets this long to be answered with "busy".
const LAST_SEND: Duration = Duration::from_millis(500);

pub(super) struct Run {
    pub monitor: Monitor,
    keep_rows: bool,
    pub busy_patience: Option<Duration>,
    pub start: Instant,
}

struct Sent {
    planned: Planned,
    /// Its place in its bulk.
    member: usize,
    order: Order,
    pending: Pending,
}

impl Run {
    /// A run whose first row is due after `lead`.
    pub fn new(
        monitor: Monitor,
        keep_rows: bool,
        busy_patience: Option<Duration>,
        lead: Duration,
    ) -> Arc<Self> {
        let start = *monitor.0.start.get_or_init(|| Instant::now() + lead);
        let since_1970 = (SystemTime::now() + lead).duration_since(SystemTime::UNIX_EPOCH);
        monitor.0.log.lock().tally.summary.started_ms =
            since_1970.unwrap_or_default().as_millis() as u64;
        Arc::new(Self { monitor, keep_rows, busy_patience, start })
    }

    pub async fn offer(
        self: Arc<Self>,
        client: &Client,
        signing: Signing,
        rows: Rows,
        patience: Duration,
    ) -> Outcome {
        let (sender, chunks) = mpsc::channel(MAX_CHUNKS);
        let start = self.start;
        std::thread::spawn(move || signing.run(rows, start, sender));
        let send = async |give_up: &watch::Sender<()>, last_due: &mut Duration| {
            self.send_on_time(client, chunks, give_up, last_due).await;
        };
        self.drive(client, patience, send).await
    }

    /// Has `send` start each row and note when the last was due, and then waits for the rows to end.
    pub async fn drive(
        self: &Arc<Self>,
        client: &Client,
        patience: Duration,
        send: impl AsyncFnOnce(&watch::Sender<()>, &mut Duration),
    ) -> Outcome {
        // Each task with open rows holds a receiver, so the channel closes when the last row ends.
        let give_up = watch::Sender::new(());
        let work = async {
            let mut last_due = Duration::ZERO;
            tokio::select! {
                () = send(&give_up, &mut last_due) => {}
                () = self.monitor.stopped() => {}
            }
            if timeout_at((self.start + last_due + patience).into(), give_up.closed())
                .await
                .is_err()
            {
                give_up.send_replace(());
                give_up.closed().await;
            }
        };
        // In a task of its own, or a run that is behind with sending would report a halt.
        let recording = tokio::spawn(self.clone().record_commits(client.said_heights()));
        work.await;
        recording.abort();
        self.outcome(client)
    }

    async fn send_on_time(
        self: &Arc<Self>,
        client: &Client,
        mut chunks: mpsc::Receiver<Chunk>,
        give_up: &watch::Sender<()>,
        last_due: &mut Duration,
    ) {
        while let Some(chunk) = chunks.recv().await {
            let mut chunk = chunk.into_iter().peekable();
            while let Some(first_due) = chunk.peek().map(|next| self.start + next.rows[0].due) {
                if Instant::now() < first_due {
                    sleep_until(first_due.into()).await;
                }
                let now = self.start.elapsed();
                let due = std::iter::from_fn(|| chunk.next_if(|next| next.rows[0].due <= now));
                let send = |Signed { rows, transfer }| {
                    *last_due = rows[0].due;
                    let order = transfer.order.clone();
                    let pending = client.submit_bulk(transfer, rows[0].entry);
                    rows.into_iter().zip(pending).enumerate().map(
                        move |(member, (planned, pending))| Sent {
                            planned,
                            member,
                            order: order.member(member),
                            pending,
                        },
                    )
                };
                let sent: Vec<_> = due.flat_map(send).collect();
                let summary = &mut self.monitor.0.log.lock().tally.summary;
                summary.offered +=
                    sent.iter().filter(|row| row.planned.is_original()).count() as u64;
                summary.max_send_lag_ms = summary.max_send_lag_ms.max(millis(first_due.elapsed()));
                tokio::spawn(self.clone().await_rows(sent, give_up.subscribe()));
            }
        }
    }

    /// Rows that left together share a task, which saves most wake-ups at high rates.
    async fn await_rows(self: Arc<Self>, mut rows: Vec<Sent>, mut give_up: watch::Receiver<()>) {
        while !rows.is_empty() {
            let mut is_open = vec![true; rows.len()];
            // A bulk's payments are answered together, so they wait in turn and wake it once.
            let mut flags = &mut is_open[..];
            let bulks = rows.chunk_by_mut(|_, next| next.member > 0).map(|bulk| {
                let flags = flags.split_off_mut(..bulk.len()).expect("each row has a flag");
                bulk.iter_mut().zip(flags)
            });
            let ended = Mutex::new(Vec::new());
            let answers = bulks.map(async |bulk| {
                for (row, is_open) in bulk {
                    let answer = row.pending.answer().await;
                    *is_open = false;
                    ended.lock().push((row.planned, self.end(row, Ok(answer))));
                }
            });
            let mut answers = FuturesUnordered::from_iter(answers).collect::<()>();
            let recorded = poll_fn(|context| {
                let progress = answers.poll_unpin(context);
                self.record(ended.lock().drain(..));
                progress
            });
            let is_over = tokio::select! {
                () = recorded => return,
                () = sleep(self.busy_patience.unwrap_or(Duration::MAX)) => false,
                _ = give_up.changed() => true,
            };
            drop(answers);
            let mut is_open = is_open.into_iter();
            rows.retain(|_| is_open.next() == Some(true));
            let deadline = Instant::now() + LAST_SEND;
            // At the end, rows that a network's outage has kept from being sent are unanswered.
            let withdraw =
                if is_over { Pending::withdraw_if_busy } else { Pending::withdraw_if_untaken };
            self.withdraw(&mut rows, withdraw);
            while is_over && !rows.is_empty() && Instant::now() < deadline {
                sleep(LAST_SEND / 25).await;
                self.withdraw(&mut rows, withdraw);
            }
            if is_over {
                return self.end_all(&rows, Fate::Unanswered);
            }
        }
    }

    /// Ends those of `rows` that can be withdrawn. It asks once for each bulk, since every send
    /// waits for the lock that the question takes (journal/overload.md).
    fn withdraw(&self, rows: &mut Vec<Sent>, withdraw: fn(&Pending) -> bool) {
        let mut last: Option<(u64, bool)> = None;
        let is_withdrawn = |row: &mut Sent| {
            let bulk = row.planned.row - row.member as u64;
            last.take_if(|(earlier, _)| *earlier != bulk);
            last.get_or_insert_with(|| (bulk, withdraw(&row.pending))).1
        };
        self.end_all(&Vec::from_iter(rows.extract_if(.., is_withdrawn)), Fate::Busy);
    }

    fn end_all(&self, rows: &[Sent], fate: Fate) {
        self.record(Vec::from_iter(rows.iter().map(|row| (row.planned, self.end(row, Err(fate))))));
    }

    /// Ends a row with its answer, or with the fate of one that got none.
    fn end(&self, Sent { planned, order, .. }: &Sent, answer: Result<Answer, Fate>) -> Row {
        let (done_ms, id, (_, to, amount)) =
            (millis(self.start.elapsed()), order.id(), order.effect());
        let log = &self.monitor.0.log;
        let ended = |verdict, height| {
            (if verdict == Verdict::Settled { Fate::Settled } else { Fate::Rejected }, Some(height))
        };
        let (outcome, height) = match answer {
            Ok(Answer::Committed(receipt)) => ended(receipt.outcome, receipt.header.height),
            Ok(Answer::Logged(proof)) if proof.entry.is_of(order) => {
                ended(proof.entry.outcome, proof.entry.height)
            }
            Ok(Answer::Conflict(_) | Answer::Logged(_)) => {
                log.lock()
                    .note_bad(format_args!("another payment holds the fresh reference of {id}"));
                (Fate::Unanswered, None)
            }
            Ok(Answer::Refused(error)) => {
                log.lock().first_refusal.get_or_insert_with(|| error.to_string());
                (Fate::Refused, None)
            }
            Err(fate) => (fate, None),
        };
        let (due_ms, done_ms) = (millis(planned.due), height.map(|_| done_ms));
        Row {
            row: planned.row,
            id,
            from: order.sender,
            to,
            amount,
            due_ms,
            done_ms,
            outcome,
            height,
        }
    }

    /// A block's receipts come to all threads at once. If each row took the lock by itself, the queue for
    /// that would count as the network's delay.
    fn record(&self, ended: impl IntoIterator<Item = (Planned, Row)>) {
        let mut log = self.monitor.0.log.lock();
        for (planned, row @ Row { id, height, .. }) in ended {
            if let Some((original, height)) = planned.original.zip(height)
                && log.shared.insert(original, height).is_some_and(|other| other != height)
            {
                log.note_bad(format_args!("{id} has receipts from two blocks"));
            }
            if planned.is_original() {
                log.tally.add(&row);
                if self.keep_rows {
                    log.rows.push(row);
                }
            } else {
                log.resends.sent += 1;
                log.resends.answered += u64::from(height.is_some());
            }
        }
    }

    async fn record_commits(self: Arc<Self>, mut heights: watch::Receiver<Height>) {
        let mut known = Height::GENESIS;
        while let Ok(height) = heights.wait_for(|&height| height > known).await.map(|h| *h) {
            known = height;
            self.monitor.0.log.lock().commits.push((height, millis(self.start.elapsed())));
        }
    }

    fn outcome(&self, client: &Client) -> Outcome {
        let (statistics, mut log) = (client.statistics(), self.monitor.0.log.lock());
        // The time since the last commit counts too, or a halt at the end would not show.
        let times = log.commits.iter().map(|&(_, at)| at).chain([millis(self.start.elapsed())]);
        let times: Vec<_> = times.collect();
        let gaps = times.windows(2).map(|pair| ((pair[1] - pair[0]) * 1e3).round() / 1e3);
        let summary = Summary {
            max_commit_gap_ms: gaps.reduce(f64::max),
            resent: log.tally.summary.resent + statistics.resent,
            copied: log.tally.summary.copied + statistics.copied,
            bad_receipts: log.tally.summary.bad_receipts + statistics.lies,
            ..log.tally.summarize()
        };
        let mut rows = std::mem::take(&mut log.rows).into_vec();
        rows.sort_unstable_by_key(|row| row.row);
        let outage = client.outage().filter(|_| summary.unanswered > 0);
        Outcome {
            summary,
            rows,
            resends: log.resends,
            commits: log.commits.clone(),
            first_bad: log.first_bad.take().or(statistics.first_lie.map(|lie| lie.to_string())),
            warning: log.first_refusal.take().or(outage.map(|error| error.to_string())),
        }
    }
}

pub(super) fn millis(time: Duration) -> f64 {
    time.as_micros() as f64 / 1e3
}
