//! The mesh's periodic work.

use std::collections::BTreeSet;
use std::time::Instant;

use keyturn_api::Absence;
use keyturn_crypto::Suite;
use keyturn_protocol::Peer;

use super::accepting::Backlog;
use super::fault::Fault;
use super::frame::Signal;
use super::limits::{Allowance, GREETING_BURST, GUESTS_HELD_BYTES, TICK, greetings_a_tick};
use super::link::LinkId;
use super::{Mesh, News};

impl Mesh {
    pub(super) fn tick(&mut self) {
        self.next_tick = Instant::now() + TICK;
        let suite = self.credentials.committees.front().map_or(Suite::CLASSICAL, |it| it.suite);
        self.door.greetings_left =
            (self.door.greetings_left + greetings_a_tick(suite)).min(GREETING_BURST);
        if self.door.backlog == Backlog::Stuck {
            self.door.backlog = Backlog::Waiting;
        }
        if self.routes.are_stale {
            self.reroute();
        }
        self.gossip();
        self.keep_clearances();
        let condition = self.board.condition();
        // A standby says so even while it has another trouble, since its peers must know it before it takes over.
        let lacks_key =
            self.credentials.keyring.0.is_empty() || condition.trouble() == Some(Absence::NoKey);
        let (mut keyless, mut unpaired) = (BTreeSet::new(), Vec::new());
        let address = self.discovery.as_ref().and_then(|discovery| discovery.own.as_ref());
        // With hundreds of links each visit misses the cache, so one visit does all that is usual.
        let (mut failed, mut unrouted, mut has_changed, mut held_bytes) =
            (vec![], vec![], false, 0);
        for (&id, link) in &mut self.links {
            let (peer, could_write) = (link.peer(), link.channel.can_write());
            if !self.is_loading {
                link.tell_loaded();
            }
            let traffic = link.channel.take_traffic();
            if traffic.has_read && link.is_routed && link.channel.deframer.is_amid_history() {
                self.news.extend(peer.map(News::Arriving));
            }
            failed.extend(
                link.tick(&self.credentials, traffic, self.rations.unasked)
                    .err()
                    .map(|fault| (id, fault)),
            );
            unpaired.extend((self.pairs.is_some() && link.is_due_to_pair()).then_some(id));
            link.exchange_clearance(&self.credentials);
            link.tell(condition, address, &self.dialer);
            link.tell_keyless(self.credentials.validator.filter(|_| lacks_key));
            keyless.extend(link.keyless_validator(&self.dialer));
            has_changed |= link.peer() != peer;
            held_bytes += link.channel.held_bytes();
            unrouted.extend((!link.is_routed).then_some(id));
            self.due.read.extend(link.can_read().then_some(id));
            self.due.write.extend((link.channel.can_write() && !could_write).then_some(id));
        }
        *self.board.keyless.lock() = keyless;
        for (id, fault) in failed {
            has_changed |= self.remove(id, fault).is_some();
        }
        self.rations.throttled.retain(|_, ticks_left| {
            *ticks_left -= 1;
            has_changed |= *ticks_left == 0;
            *ticks_left > 0
        });
        if has_changed {
            self.reroute();
        }
        self.queue_proofs();
        unrouted.into_iter().for_each(|id| self.step(id, Self::retire));
        self.pair(unpaired);
        self.shed_memory(held_bytes);
        self.dialer.set_keepers(&self.board.keepers.lock());
        self.dialer.tick(self.poll.registry(), &self.routes.linked);
    }

    /// Winds down a link that another link to the same process has replaced.
    ///
    /// The two ends may see two links come up in different orders, so the end with the lower
    /// TLS key chooses and the other follows. Each reads on until the other is done.
    fn retire(&mut self, id: LinkId) -> Result<(), Fault> {
        let own = self.tls.key;
        let link = self.link(id)?;
        let is_drained = link.channel.is_flushed();
        let Some(session) = link.session.as_ref().filter(|it| it.greeting.is_some()) else {
            return Ok(());
        };
        if link.is_routed || !is_drained {
            return Ok(());
        }
        if session.done_sent {
            return if session.done_received { Err(Fault::Replaced) } else { Ok(()) };
        }
        if session.done_received || own < session.instance.tls {
            link.signal(&Signal::Done);
            link.session.iter_mut().for_each(|session| session.done_sent = true);
        }
        Ok(())
    }

    /// Closes the links that hold most, until all together hold no more than they may. Anyone can be a
    /// guest, so guests must not fill that room and have a validator pay for it.
    fn shed_memory(&mut self, held_bytes: usize) {
        let most = Allowance::known(&self.genesis, &self.credentials).held_bytes();
        if held_bytes <= most {
            return;
        }
        let (mut validators, mut guests) = (Vec::new(), Vec::new());
        for (&id, link) in &self.links {
            let is_validator = matches!(link.peer(), Some(Peer::Validator(_)));
            let kind = if is_validator { &mut validators } else { &mut guests };
            kind.push((link.channel.held_bytes(), id));
        }
        validators.sort_unstable();
        guests.sort_unstable();
        let sum = |links: &[(usize, LinkId)]| links.iter().map(|(bytes, _)| bytes).sum::<usize>();
        while sum(&validators) + sum(&guests) > most {
            let kind = if sum(&guests) > GUESTS_HELD_BYTES { &mut guests } else { &mut validators };
            let (_, id) = kind.pop().expect("some link holds those bytes");
            self.close(id, Fault::Full("large message"));
        }
    }
}
