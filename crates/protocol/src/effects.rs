//! Collects what the replica wants done, and when it wants to run next.

use std::time::Duration;

use keyturn_chain::ValidatorId;

use crate::gated::Waiting;
use crate::{Consensus, Event, Gated, Input, Message, Outgoing, Peer, Ready, Record, Task, To};

pub const EVERYONE: To = To::Validators { first: None };

pub fn to(validator: ValidatorId) -> To {
    To::One(Peer::Validator(validator))
}

#[derive(Debug, Default)]
pub struct Effects {
    pub now: Duration,
    pub wake_at: Duration,
    pub ready: Ready,
}

impl Effects {
    /// Whether `time` has come. If not, the replica is woken then.
    pub fn reached(&mut self, time: Duration) -> bool {
        if self.now < time {
            self.wake_at = self.wake_at.min(time);
        }
        self.now >= time
    }

    /// Whether `next` has come. If so, it moves `period` into the future.
    pub fn every(&mut self, next: &mut Duration, period: Duration) -> bool {
        let due = self.reached(*next);
        if due {
            *next = self.now + period;
            self.reached(*next);
        }
        due
    }

    pub fn send(&mut self, to: To, message: Consensus) {
        self.ready.outbox.push(Outgoing { to, message: Message::Consensus(message) });
    }

    /// Sends once all that was recorded so far is on disk.
    pub fn send_after_sync(&mut self, to: To, message: Consensus) {
        self.after_sync(Waiting::Send(to, message));
    }

    pub(crate) fn after_sync(&mut self, waiting: Waiting) {
        self.gated().waiting.push(waiting);
    }

    /// Sends a recorded statement of `me` to `hearers`. This node too counts it only once it is on
    /// disk, or it could leave inside a certificate before that.
    pub fn publish(&mut self, me: ValidatorId, hearers: Vec<To>, statement: Consensus) {
        for to in hearers {
            self.send_after_sync(to, statement.clone());
        }
        self.after_sync(Waiting::Input(Input::Message(Peer::Validator(me), statement)));
    }

    pub fn record(&mut self, record: Record) {
        self.gated().records.push(record);
    }

    pub fn gated(&mut self) -> &mut Gated {
        self.ready.gated.get_or_insert_default()
    }

    pub fn task(&mut self, task: Task) {
        self.ready.tasks.push(task);
    }

    pub fn event(&mut self, event: Event) {
        self.ready.events.push(event);
    }
}
