//! The thread that owns the sockets, the timers and the replica.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::Result;
use keyturn_protocol::{
    Consensus, Event, Input, Message, Peer, Ready, Replica, Standing, executor,
};
use tokio::sync::{broadcast, watch};

use super::inbox::{Command, Inbox};
use super::timeline::Timeline;
use super::workers::Workers;
use crate::mesh::{Encoded, Mesh, News};
use crate::{Counters, View};

/// After a goodbye, votes that are on their way to the disk get this long to leave.
const LINGER: Duration = Duration::from_millis(50);
/// The longest that a peer which does not read can hold up a clean stop.
const MAX_FAREWELL: Duration = Duration::from_millis(500);

pub struct Net {
    pub mesh: Mesh,
    pub replica: Replica,
    pub inbox: Inbox,
    pub workers: Workers,
    pub view: watch::Sender<View>,
    pub events: broadcast::Sender<Event>,
    pub counters: Arc<Counters>,
    pub origin: Instant,
    /// For admission: [`Replica::collects_at`], in microseconds.
    pub collects_at: Arc<AtomicU64>,
    pub timeline: Timeline,
    pub stopping_since: Option<Instant>,
}

impl Net {
    /// Returns after a clean stop, or with the first failure of any thread.
    pub fn run(mut self) -> Result<()> {
        let mut news = Vec::new();
        self.mesh.begin_loading();
        loop {
            let mut patience = self.replica.wake_at().saturating_sub(self.origin.elapsed());
            if let Some(since) = self.stopping_since.map(|since| since.elapsed()) {
                if since > MAX_FAREWELL || (since > LINGER && self.mesh.is_flushed()) {
                    return Ok(());
                }
                patience = patience.min(LINGER / 5);
            }
            self.mesh.poll(patience, &mut news)?;
            let now = self.origin.elapsed();
            news.drain(..).for_each(|news| self.hear(now, news));
            self.inbox.take().into_iter().try_for_each(|command| self.obey(now, command))?;
            // Votes that the signing record has released leave before the replica does more work.
            self.mesh.flush();
            let ready = self.replica.ready(self.origin.elapsed());
            self.dispatch(ready);
            self.publish();
        }
    }

    fn hear(&mut self, now: Duration, news: News) {
        let input = match news {
            News::Linked(peer, round_trip) => Input::Linked(peer, round_trip),
            News::Unlinked(peer) => Input::Unlinked(peer),
            News::Message(peer, Message::Consensus(message), _) => {
                if let (Peer::Validator(_), Consensus::Relayed(items)) = (peer, &message) {
                    items.iter().for_each(|item| self.mesh.hear_of(item.origin()));
                }
                Input::Message(peer, message)
            }
            News::Message(peer, Message::Request(request), _) => {
                return self.workers.serve(peer, request);
            }
            News::Message(peer, Message::Response(response), bytes) => {
                let is_taken =
                    self.workers.offer_executor(executor::Input::Response(peer, response), bytes);
                self.counters.dropped_messages.fetch_add((!is_taken).into(), Relaxed);
                return;
            }
        };
        self.timeline.input(now, &input, false);
        self.replica.handle(now, input);
    }

    fn obey(&mut self, now: Duration, command: Command) -> Result<()> {
        match command {
            Command::Input(input) => {
                if let Input::Keys(keyring) = &input {
                    self.mesh.set_keyring(keyring.clone());
                    self.workers.tell_executor(executor::Input::Keys(keyring.clone()));
                }
                self.timeline.input(now, &input, true);
                self.replica.handle(now, input);
            }
            Command::Send(to, message) => self.mesh.send(to, &message),
            Command::Committees(committees) => self.mesh.extend_schedule(committees),
            Command::Loaded => self.mesh.end_loading(),
            Command::Stop => {
                self.stopping_since.get_or_insert_with(Instant::now);
                self.replica.handle(now, Input::Goodbye);
            }
            Command::Fail(error) => return Err(error),
        }
        Ok(())
    }

    fn dispatch(&mut self, ready: Ready) {
        let Ready { gated, outbox, checks, tasks, events } = ready;
        let now = self.origin.elapsed();
        for alike in outbox.chunk_by(|a, b| is_same_cargo(&a.message, &b.message)) {
            self.timeline.sent(now, &alike[0].message);
            let encoded = Encoded::new(&alike[0].message);
            alike.iter().for_each(|outgoing| self.mesh.send(outgoing.to, &encoded));
        }
        self.mesh.flush();
        self.workers.dispatch(gated, checks, tasks);
        for event in events {
            log(&event);
            self.timeline.event(now, &event);
            match event {
                Event::Misbehaved(peer, cause) => self.mesh.disconnect(peer, cause),
                Event::Wasteful(validator) => self.mesh.throttle(validator),
                _ => {}
            }
            // Nobody need be listening.
            let _ = self.events.send(event);
        }
    }

    fn publish(&mut self) {
        self.collects_at.store(self.replica.collects_at().as_micros() as u64, Relaxed);
        self.mesh.set_ration(self.replica.ration());
        let status = self.replica.status();
        if status.caught_up {
            self.workers.begin_upkeep();
        }
        self.view.send_if_modified(|view| {
            if view.status == status {
                return false;
            }
            let (standing, height) = (&status.standing, status.open_height.0);
            match standing {
                _ if *standing == view.status.standing => {}
                Standing::HeldBack
                | Standing::Twin
                | Standing::Unregistered(_)
                | Standing::MissingKey(_) => tracing::warn!(height, "{standing}"),
                _ => tracing::info!(height, "{standing}"),
            }
            *view = View { status };
            true
        });
    }
}

/// A lane sends one batch to each member of its column in turn, and a relay one bundle to each of its
/// subscribers.
fn is_same_cargo(a: &Message, b: &Message) -> bool {
    use Consensus::{Batch, Relayed};
    match (a, b) {
        (Message::Consensus(Batch(a)), Message::Consensus(Batch(b))) => Arc::ptr_eq(a, b),
        (Message::Consensus(Relayed(a)), Message::Consensus(Relayed(b))) => Arc::ptr_eq(a, b),
        _ => false,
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
