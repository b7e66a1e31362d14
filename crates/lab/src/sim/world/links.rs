//! Links between processes, and the messages on them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keyturn_chain::encode;
use keyturn_crypto::Keys;
use keyturn_ledger::Batch;
use keyturn_protocol::wiring::{self, LinkNotice};
use keyturn_protocol::{Consensus, Dialect, Input, Message, Outgoing, Peer, To};

use super::dates::is_clock;
use super::{Event, Simulation, trace};
use crate::sim::describe::describe;
use crate::sim::machine::{Machine, Thread};
use crate::sim::{Group, Kind, Schemes, queues};

/// As in the node's mesh: a silent link is closed, and an identity outlives its keys for a while.
const DEAD_AFTER: Duration = Duration::from_secs(5);
const GRACE: Duration = Duration::from_secs(30);

/// Each link's two ends, by (the machine at this end, the machine at the far end).
#[derive(Default)]
pub struct Mesh {
    ends: BTreeMap<(usize, usize), End>,
    opened: u64,
    /// The last batch that was sent, as a peer decodes it.
    decoded: Option<Arc<Batch>>,
}

#[derive(Debug, Clone, Copy)]
struct End {
    link: u64,
    far_life: u64,
    /// Who the far end is, to this one.
    peer: Peer,
    dialect: Dialect,
    opened_at: Duration,
    heard_at: Duration,
    proved_at: Option<Duration>,
    /// When the last of the batches that this end has sent arrives.
    data_arrives_at: Duration,
}

impl Mesh {
    /// Peers get what the node's own decoder makes of a batch, though it runs only once for all of them.
    fn as_decoded(&mut self, batch: &Batch) -> Arc<Batch> {
        self.decoded.take_if(|last| last.hash() != batch.hash());
        let decode = || Batch::decode_first(&mut &batch.encoding()[..]).expect("a batch decodes");
        self.decoded.get_or_insert_with(|| decode().into()).clone()
    }

    fn ends_at(&self, machine: usize) -> impl Iterator<Item = (usize, &End)> {
        self.ends.range((machine, 0)..(machine + 1, 0)).map(|(&(_, far), end)| (far, end))
    }
}

impl Simulation {
    pub(super) fn tend_links(&mut self) {
        let running = self.machines_that(|machine| machine.running().is_some());
        let proofs: Vec<_> = self.everyone().map(|machine| self.proof(machine)).collect();
        for near in running {
            for far in self.everyone() - near.into() {
                let is_open = running.contains(far) && !self.rules.severs(near, far);
                let is_proved =
                    proofs[far].as_ref().is_some_and(|keys| self.accepts(near, far, keys));
                if self.mesh.ends.contains_key(&(near, far)) {
                    self.tend_end(near, far, is_open, is_proved);
                } else if is_open && self.rng.percent(25) {
                    let proof = proofs[near].as_ref();
                    let is_proved_back = proof.is_some_and(|keys| self.accepts(far, near, keys));
                    self.mesh.opened += 1;
                    self.open_end(near, far, is_proved);
                    self.open_end(far, near, is_proved_back);
                }
            }
        }
    }

    pub(super) fn learn_committees(&mut self, machine: usize) {
        if let Machine { disk, process: Some(process), .. } = &mut self.machines[machine] {
            queues::learn_committees(&mut process.committees, &disk.chain);
        }
    }

    pub(super) fn tell_links(&mut self, near: usize, notice: LinkNotice) {
        match notice {
            LinkNotice::Disconnect(peer, _) => {
                self.receivers(near, To::One(peer)).for_each(|far| self.relink(near, far));
            }
            // These links need no pings, have no rate, and read a machine's keys at each proof.
            LinkNotice::HeardOf(_) | LinkNotice::Throttle(_) | LinkNotice::Keys(_) => {}
        }
    }

    /// A node proves its keys of the newest committee for which it holds them all.
    fn proof(&self, machine: usize) -> Option<Keys> {
        let newcomer = self.newcomer_keys(machine, machine);
        let (committees, machine) = (&self.process(machine)?.committees, &self.machines[machine]);
        let members = committees.iter().rev().filter_map(|each| each.member(machine.validator));
        let is_held = |keys: &&Keys| machine.usable_keys().signer(keys).is_ok();
        members.map(|member| &member.keys).chain(&newcomer).find(is_held).cloned()
    }

    fn accepts(&self, near: usize, far: usize, keys: &Keys) -> bool {
        let newest = self.process(near).and_then(|process| process.committees.last());
        let member = newest.and_then(|newest| newest.member(self.machines[far].validator));
        member.is_some_and(|it| it.keys == *keys || self.forges_proof(far, &it.keys))
            || self.newcomer_keys(near, far).is_some_and(|coming| coming == *keys)
    }

    /// The keys of the validator of `far`, if `near` knows of an approved proposal that adds it.
    fn newcomer_keys(&self, near: usize, far: usize) -> Option<Keys> {
        let (process, validator) = (self.process(near)?, self.machines[far].validator);
        if process.committees.iter().any(|each| each.member(validator).is_some()) {
            return None;
        }
        let ledger = process.executor.ledger();
        let ledger = ledger.read();
        let mut seats = ledger.as_ref()?.state.governance().new_seats();
        seats.find(|(id, _)| *id == validator).map(|(_, keys)| keys.clone())
    }

    fn open_end(&mut self, near: usize, far: usize, is_proved: bool) {
        let link = self.mesh.opened;
        let end = End {
            link,
            far_life: self.process(far).expect("links open between processes").life,
            peer: self.peer(far, link, is_proved),
            dialect: self.machines[near].dialect.min(self.machines[far].dialect),
            opened_at: self.now,
            heard_at: self.now,
            proved_at: is_proved.then_some(self.now),
            data_arrives_at: self.now,
        };
        self.add_end(near, far, end);
    }

    fn peer(&self, far: usize, link: u64, is_proved: bool) -> Peer {
        if is_proved { Peer::Validator(self.machines[far].validator) } else { Peer::Guest(link) }
    }

    fn tend_end(&mut self, near: usize, far: usize, is_open: bool, is_proved: bool) {
        let mut end = self.mesh.ends[&(near, far)];
        let is_sound = is_open && self.process(far).is_some_and(|far| far.life == end.far_life);
        let far_link = self.mesh.ends.get(&(far, near)).map(|end| end.link);
        let is_reset = is_open && far_link != Some(end.link) && self.rng.percent(30);
        if is_reset || self.now > end.heard_at + DEAD_AFTER {
            return self.close_end(near, far);
        }
        if is_sound && far_link == Some(end.link) {
            end.heard_at = self.now;
            end.proved_at = if is_proved { Some(self.now) } else { end.proved_at };
        }
        let peer = self.peer(far, end.link, end.proved_at.is_some_and(|at| self.now < at + GRACE));
        if peer == end.peer {
            self.mesh.ends.insert((near, far), end);
        } else {
            self.add_end(near, far, End { peer, ..end });
        }
    }

    fn add_end(&mut self, near: usize, far: usize, end: End) {
        trace!(self, Votes, "m{near} links to m{far} as {:?}", end.peer);
        // A link to an earlier life may still seem alive. Then the replica sees no break.
        if self.mesh.ends.get(&(near, far)).is_some_and(|old| old.peer != end.peer) {
            self.close_end(near, far);
        }
        self.mesh.ends.insert((near, far), end);
        self.tell_of_links(near, end.peer);
    }

    /// Tells the replica of `near` what its links to `peer` have become.
    fn tell_of_links(&mut self, near: usize, peer: Peer) {
        let ends = self.mesh.ends_at(near).filter(|(_, end)| end.peer == peer);
        let input = match ends.map(|(_, end)| end.dialect).min() {
            Some(dialect) => Input::Linked(peer, self.setup.latency * 3 / 2, dialect),
            None => Input::Unlinked(peer),
        };
        self.tell_replica(near, input);
    }

    fn close_end(&mut self, near: usize, far: usize) {
        let Some(End { peer, dialect, .. }) = self.mesh.ends.remove(&(near, far)) else { return };
        trace!(self, Votes, "m{near} loses its link to m{far}");
        if self.mesh.ends_at(near).all(|(_, end)| end.peer != peer || end.dialect > dialect) {
            self.tell_of_links(near, peer);
        }
    }

    /// Closes a link, and loses what is on its way. A liar dials again at once, and so does this.
    fn relink(&mut self, near: usize, far: usize) {
        let ends = [(near, far), (far, near)].map(|pair| self.mesh.ends.get(&pair).copied());
        // Nothing has come over so young a link, so the notice is for the one before. Each new link
        // brings a liar's votes again, and a link for each of them would multiply without end.
        if ends[0].is_some_and(|own| self.now < own.opened_at + self.setup.latency / 2) {
            return;
        }
        self.close_end(near, far);
        let [Some(own), Some(other)] = ends else { return };
        if own.link == other.link {
            self.close_end(far, near);
            self.mesh.opened += 1;
            self.open_end(near, far, matches!(own.peer, Peer::Validator(_)));
            self.open_end(far, near, matches!(other.peer, Peer::Validator(_)));
        }
    }

    /// Forgets a dead process's links. Unless it went `silently`, its peers soon see them close.
    pub(super) fn drop_links(&mut self, machine: usize, silently: bool) {
        for far in self.everyone() {
            let Some(End { link, .. }) = self.mesh.ends.remove(&(machine, far)) else { continue };
            if !silently && !self.rules.severs(machine, far) {
                let delay = self.setup.latency + self.rng.up_to(self.setup.latency);
                self.after(delay, move |world| {
                    if world.mesh.ends.get(&(far, machine)).is_some_and(|end| end.link == link) {
                        world.close_end(far, machine);
                    }
                });
            }
        }
    }

    /// The machines that `to` names, over the links of `from`.
    pub(in crate::sim) fn receivers(&self, from: usize, to: To) -> Group {
        let is_named = |peer| match to {
            To::One(named) => peer == named,
            To::Validators { .. } => matches!(peer, Peer::Validator(_)),
            To::Guests => matches!(peer, Peer::Guest(_)),
        };
        self.mesh.ends_at(from).filter(|(_, end)| is_named(end.peer)).map(|(far, _)| far).collect()
    }

    /// Sends what a process asks to send.
    pub(super) fn send(&mut self, from: usize, Outgoing { to, mut message }: Outgoing) {
        if let Message::Consensus(Consensus::Batch(batch)) = &mut message {
            *batch = self.mesh.as_decoded(batch);
        }
        let receivers = self.receivers(from, to);
        if self.machines[from].is_honest() {
            let machine = &self.machines[from];
            self.check(self.judge.sent(machine.validator, &machine.disk.log, &message));
            self.transmit(from, receivers, &message);
        } else if let Message::Consensus(Consensus::Clock { wall_ms }) = message {
            self.tell_clock_as_liar(from, receivers, (None, wall_ms));
        } else if let Message::Consensus(Consensus::TimedClock { asked_ms, wall_ms }) = message {
            self.tell_clock_as_liar(from, receivers, (Some(asked_ms), wall_ms));
        } else {
            self.send_as_liar(from, receivers, message);
        }
    }

    /// Puts `message` on the links from `from` to `receivers`.
    pub fn transmit(&mut self, from: usize, receivers: impl Into<Group>, message: &Message) {
        for to in receivers.into() {
            let end = self.mesh.ends.get(&(from, to));
            let Some(&End { link, .. }) = end.filter(|end| end.dialect >= message.dialect()) else {
                continue;
            };
            let rng = if is_clock(message) { &mut self.dates.rng } else { &mut self.rng };
            let fate = self.rules.fate((from, to), message, rng);
            if fate[0].is_none() {
                trace!(self, Messages, "m{from} -> m{to} is lost: {}", describe(message));
            }
            for extra in fate.into_iter().flatten() {
                let rng = if is_clock(message) { &mut self.dates.rng } else { &mut self.rng };
                let half = self.setup.latency / 2;
                let is_outlier = self.setup.outliers && rng.percent(1);
                let outlier = if is_outlier { rng.up_to(6 * half) } else { extra };
                let arrival = self.now + half + rng.up_to(half) + extra.max(outlier);
                let arrival = arrival + self.wait_for_data_threads([from, to], message);
                let arrival = self.keep_marks_behind_batches((from, to), message, arrival);
                let message = match self.setup.schemes {
                    Schemes::StandIn | Schemes::FullSize => message.clone(),
                    Schemes::Real => Message::decode(&encode(message)).expect("a message decodes"),
                };
                self.timeline.plan(arrival, Event::Deliver { from, to, link, message });
            }
        }
    }

    fn wait_for_data_threads(&mut self, ends: [usize; 2], message: &Message) -> Duration {
        let slow = ends.into_iter().filter_map(|machine| self.machines[machine].slow);
        let slow = slow.filter(|(thread, _)| *thread == Thread::Data && !message.goes_with_votes());
        slow.map(|(_, most)| self.rng.up_to(most)).sum()
    }

    /// Any message may overtake any other here, which covers all that a link's two connections can do.
    /// But a mark says something only because it comes after the batches before it.
    fn keep_marks_behind_batches(
        &mut self,
        link: (usize, usize),
        message: &Message,
        arrival: Duration,
    ) -> Duration {
        let last = &mut self.mesh.ends.get_mut(&link).expect("it was just used").data_arrives_at;
        match message {
            Message::Consensus(Consensus::Mark(_)) => return arrival.max(*last),
            _ if Kind::of(message) == Kind::Batch => *last = arrival.max(*last),
            _ => {}
        }
        arrival
    }

    pub(super) fn deliver(&mut self, from: usize, to: usize, link: u64, message: Message) {
        let end = self.mesh.ends.get(&(to, from)).filter(|end| end.link == link);
        let Some(&End { peer, .. }) = end else { return };
        trace!(self, Messages, "m{from} -> m{to}: {}", describe(&message));
        if is_clock(&message) {
            return wiring::route_message(peer, message, |mail| self.post_quietly(to, mail));
        }
        if self.hear_as_liar(from, to, &message) {
            return;
        }
        let Some(message) = self.hide_twin(from, to, message) else { return };
        self.note_answer(from, to, &message);
        wiring::route_message(peer, message, |mail| self.post(to, mail));
    }
}
