//! The vote thread, which owns the replica, its timers and the vote connections.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::Sender;
use std::time::{Duration, Instant};

use anyhow::Result;
use keyturn_mesh::{Bound, Encoded, HeightNews, News, Order, VoteLinks};
use keyturn_protocol::wiring::{self, Mail};
use keyturn_protocol::{Event, Input, Outgoing, Peer, Replica, Standing, To, executor};
use tokio::sync::watch;

use super::barrier::{Barrier, Word, are_believed};
use super::inbox::{Command, Inbox};
use super::post::Post;
use super::remote_keys::LeaseTerm;
use super::timeline::Timeline;
use crate::{View, clock};

/// After a goodbye, votes that are on their way to the disk get this long to leave.
const LINGER: Duration = Duration::from_millis(50);
/// The longest that a peer which does not read can hold up a clean stop.
const MAX_FAREWELL: Duration = Duration::from_millis(500);

pub struct Net {
    pub links: VoteLinks,
    pub replica: Replica,
    pub inbox: Inbox,
    pub post: Post,
    /// Upkeep begins when this is dropped. Indexing and writing snapshots would take the core and
    /// the disk from a node that catches up.
    pub head_start: Option<Sender<()>>,
    pub view: watch::Sender<View>,
    pub origin: Instant,
    /// For admission: [`Replica::collects_at`], in microseconds.
    pub collects_at: Arc<AtomicU64>,
    pub barrier: Barrier,
    /// If the node has a signer.
    pub lease: Option<LeaseTerm>,
    pub timeline: Timeline,
    pub stopping_since: Option<Instant>,
}

impl Net {
    /// Returns after a clean stop, or with the first failure of any thread.
    pub fn run(mut self) -> Result<()> {
        let mut news = Vec::new();
        loop {
            let wake_at =
                self.replica.wake_at().min(self.barrier.wake_at().unwrap_or(Duration::MAX));
            let mut patience = wake_at.saturating_sub(self.origin.elapsed());
            if let Some(since) = self.stopping_since.map(|since| since.elapsed()) {
                if since > MAX_FAREWELL || (since > LINGER && self.links.is_flushed()) {
                    return Ok(());
                }
                patience = patience.min(LINGER / 5);
            }
            self.links.poll(patience, &mut news)?;
            let now = self.origin.elapsed();
            news.drain(..).for_each(|news| self.hear(now, news));
            self.inbox.take().into_iter().try_for_each(|command| self.obey(now, command))?;
            // Votes that the signing record has released leave before the replica does more work.
            self.links.flush();
            self.replica.handle(now, Input::Unsent(self.links.unsent()));
            let ready = self.replica.ready(clock::now(self.origin));
            let now = self.origin.elapsed();
            wiring::route_ready(ready, |mail| self.carry(now, mail));
            self.publish();
            self.run_barrier(now);
        }
    }

    fn hear(&mut self, now: Duration, news: News) {
        match news {
            News::Linked(peer, trip, dialect) => {
                self.carry(now, Mail::Replica(Input::Linked(peer, trip, dialect)))
            }
            News::Unlinked(peer) => self.carry(now, Mail::Replica(Input::Unlinked(peer))),
            News::Height(news) => self.hear_of_height(now, news),
            News::Message(peer, message, _) => {
                wiring::route_message(peer, message, |mail| self.carry(now, mail));
            }
            News::Arriving(_) | News::Votes(_) => unreachable!("the links take these themselves"),
        }
    }

    fn hear_of_height(&mut self, now: Duration, news: HeightNews) {
        match news {
            HeightNews::Asked(peer, question) => match question.wanted {
                Bound::Chain => self.barrier.add_peer(peer, question.nonce, now),
                Bound::OwnCommits => {
                    if let Some(bound) = self.replica.commit_bound().filter(|_| self.may_vouch()) {
                        self.signal(peer, Encoded::tell_height(question.nonce, bound));
                    }
                }
            },
            HeightNews::Answered(from, nonce, bound) => {
                self.barrier.note_answer(from, nonce, bound)
            }
        }
    }

    /// The replica knows its validator's commits only while no standby can have signed any.
    fn may_vouch(&self) -> bool {
        self.lease.as_ref().is_none_or(LeaseTerm::is_running)
    }

    fn run_barrier(&mut self, now: Duration) {
        if self.barrier.wake_at().is_none() {
            return;
        }
        let Some(mut outlook) = self.replica.outlook() else {
            // A node with no ledger can vouch for nothing.
            self.barrier = Barrier::default();
            return;
        };
        outlook.commit_bound = outlook.commit_bound.filter(|_| self.may_vouch());
        for word in self.barrier.act(now, &outlook, self.links.listed_validators()) {
            match word {
                Word::Ask(validator, question) => {
                    self.signal(Peer::Validator(validator), Encoded::ask_height(question))
                }
                Word::Tell(peer, nonce, height) => {
                    self.signal(peer, Encoded::tell_height(nonce, height))
                }
            }
        }
    }

    /// Whether no read of a follower could pass its barrier, whatever the linked validators answer.
    fn lacks_peers_to_believe(&self) -> bool {
        self.replica.outlook().is_some_and(|it| {
            !are_believed(it.linked.iter().copied(), it.committee, self.links.listed_validators())
        })
    }

    fn obey(&mut self, now: Duration, command: Command) -> Result<()> {
        match command {
            Command::Input(input) => {
                self.timeline.input(now, &input, true);
                self.replica.handle(now, input);
            }
            Command::Links(notice) => self.links.obey(Order::Notice(notice)),
            Command::Send(to, message) => self.links.obey(Order::SendEncoded(to, message)),
            Command::Committees(committees) => {
                self.links.obey(Order::Committees(committees));
                if self.replica.outlook().is_none() {
                    self.links.obey(Order::EndGrace);
                }
            }
            Command::Loaded => self.links.obey(Order::EndLoading),
            Command::Read(passed) => self.barrier.add_read(passed),
            Command::Stop => {
                self.stopping_since.get_or_insert_with(Instant::now);
                self.replica.handle(now, Input::Goodbye);
            }
            Command::Fail(error) => return Err(error),
        }
        Ok(())
    }

    /// Mail for the replica and the links takes no queue, since they are on this thread.
    fn carry(&mut self, now: Duration, mail: Mail) {
        if let Mail::Event(event) = &mail {
            log(event);
            self.timeline.event(now, event);
        }
        if let Mail::Executor(executor::Input::Task(task)) = &mail {
            self.timeline.task(now, task);
        }
        match mail {
            Mail::Replica(input) => {
                self.timeline.input(now, &input, false);
                self.replica.handle(now, input);
            }
            Mail::Send(outbox) => self.send(now, outbox),
            Mail::Links(notice) => self.links.obey(Order::Notice(notice)),
            mail => self.post.batch(|post| post(mail)),
        }
    }

    fn send(&mut self, now: Duration, outbox: Vec<Outgoing>) {
        outbox.chunks(1).for_each(|outgoing| self.timeline.sent(now, outgoing));
        self.links.obey(Order::Send(outbox));
        self.links.flush();
    }

    fn signal(&mut self, peer: Peer, signal: Encoded) {
        self.links.obey(Order::SendEncoded(To::One(peer), signal));
    }

    fn publish(&mut self) {
        self.collects_at.store(self.replica.collects_at().as_micros() as u64, Relaxed);
        self.links.obey(Order::Ration(self.replica.ration()));
        let mut status = self.replica.status();
        status.stranded |= status.follows && self.lacks_peers_to_believe();
        if status.caught_up {
            self.head_start = None;
        }
        self.view.send_if_modified(|view| {
            view.latest_attendance = self.replica.latest_attendance();
            view.lateness = self.replica.lateness();
            if view.status == status {
                return false;
            }
            let (standing, height) = (&status.standing, status.open_height.0);
            match standing {
                _ if *standing == view.status.standing => {}
                Standing::HeldBack
                | Standing::Twin
                | Standing::OldVersion(_)
                | Standing::Unregistered(_)
                | Standing::MissingKey(_) => tracing::warn!(height, "{standing}"),
                _ => tracing::info!(height, "{standing}"),
            }
            view.status = status;
            true
        });
    }
}

fn log(event: &Event) {
    match event {
        Event::Equivocation(votes) => {
            let (validator, [first, second]) = (votes[0].signer.0, votes.as_ref());
            let (first, second) = (first.statement, second.statement);
            tracing::warn!(validator, ?first, ?second, "a validator signed conflicting votes");
        }
        _ => tracing::debug!(?event),
    }
}
