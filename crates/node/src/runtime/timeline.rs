//! Logs when each step of a block happened here, to find where its time goes.
//!
//! With `--log info,timeline=debug` there is a line for each block, in milliseconds after it was due.

use std::collections::BTreeSet;
use std::fmt::Write;
use std::time::Duration;

use keyturn_chain::{Ballot, Height, ValidatorId, Vote};
use keyturn_protocol::{
    Consensus, Done, Event, Feed, Input, Item, Message, Outgoing, Peer, Task, To, Want,
};
use tracing::Level;

#[derive(Default)]
pub struct Timeline {
    steps: Vec<(&'static str, Duration)>,
    due: Option<Duration>,
    /// The peer that has brought the newest batch, and the one that brought the last before all were here.
    newest_link: Option<ValidatorId>,
    last_link: Option<ValidatorId>,
    /// The lanes of those batches.
    newest_lane: Option<ValidatorId>,
    last_lane: Option<ValidatorId>,
    /// The signer of the last prepare vote that came before this node's commit vote.
    last_voter: Option<ValidatorId>,
    /// The peers that have relayed batches to this node, and those to which it has.
    relays: BTreeSet<u32>,
    subscribers: BTreeSet<u32>,
    /// That of the block before, with its height, until that is stored.
    unstored: Option<(u64, Box<Self>)>,
}

fn is_on() -> bool {
    tracing::enabled!(target: "timeline", Level::DEBUG)
}

fn holds_batches(items: &[Item]) -> bool {
    matches!(items.first(), Some(Item::Batch(_)))
}

impl Timeline {
    /// Notes an input from a peer, or from one of this node's threads if it is `own`.
    pub fn input(&mut self, now: Duration, input: &Input, own: bool) {
        if !is_on() {
            return;
        }
        if let (Input::Message(Peer::Validator(from), message), false) = (input, own) {
            self.note_sender(*from, message);
        }
        let step = match input {
            Input::Message(Peer::Validator(_), Consensus::Vote(vote)) => {
                match (vote.statement.ballot, own) {
                    (Ballot::Prepare(_), true) => "sent_prepare",
                    (Ballot::Commit(_), true) => "sent_commit",
                    (Ballot::Skip, true) => "sent_skip",
                    _ => return,
                }
            }
            Input::Message(_, Consensus::Batch(_)) => "last_batch",
            Input::Message(_, Consensus::Relayed(items)) => match items.first() {
                Some(Item::Batch(_)) => "last_batch",
                Some(Item::Draft(..)) => "draft",
                Some(Item::Proposal(_)) => "proposal",
                _ => return,
            },
            Input::Message(_, Consensus::Draft(_)) => "draft",
            Input::Message(_, Consensus::Proposal(_)) if own => "sent_proposal",
            Input::Message(_, Consensus::Proposal(_)) => "proposal",
            Input::Done(Done::Drafted { .. }) => "sent_draft",
            Input::Done(Done::Speculated { .. }) => "speculated",
            Input::Done(Done::Executed { .. }) => "executed",
            Input::Done(Done::Advanced(tip)) if !tip.is_stored => {
                self.note("opened_next", now);
                return self.unstored = Some((tip.height.0, std::mem::take(self).into()));
            }
            Input::Done(Done::Advanced(tip)) => return self.log(now, tip.height.0),
            Input::Done(Done::Stored) => {
                let unstored = self.unstored.take().into_iter();
                return unstored.for_each(|(height, mut block)| block.log(now, height));
            }
            _ => return,
        };
        self.note(step, now);
    }

    fn note_sender(&mut self, from: ValidatorId, message: &Consensus) {
        match message {
            Consensus::Batch(batch) => {
                (self.newest_link, self.newest_lane) = (Some(from), Some(batch.lane()));
            }
            Consensus::Relayed(items) if holds_batches(items) => {
                (self.newest_link, self.newest_lane) = (Some(from), items.last().map(Item::origin));
                self.relays.insert(from.0);
            }
            Consensus::Relayed(items) => {
                if let Some(Item::Vote(vote)) = items.last() {
                    self.note_voter(vote);
                }
            }
            Consensus::Vote(vote) => self.note_voter(vote),
            _ => {}
        }
    }

    fn note_voter(&mut self, vote: &Vote) {
        if matches!(vote.statement.ballot, Ballot::Prepare(_)) && !self.has("sent_commit") {
            self.last_voter = Some(vote.signer);
        }
    }

    /// Notes a task for the executor.
    pub fn task(&mut self, now: Duration, task: &Task) {
        if matches!(task, Task::Build { .. }) && is_on() {
            self.note("build", now);
        }
        if task.gathered().is_some() && is_on() && !self.has("gathered") {
            (self.last_link, self.last_lane) = (self.newest_link, self.newest_lane);
            self.note("gathered", now);
        }
    }

    /// Notes messages that are `alike`, but for where they go.
    pub fn sent(&mut self, now: Duration, alike: &[Outgoing]) {
        let Some(first) = alike.first().filter(|_| is_on()) else { return };
        let step = match &first.message {
            Message::Consensus(Consensus::Relayed(items)) if holds_batches(items) => {
                return self.subscribers.extend(alike.iter().filter_map(|it| match it.to {
                    To::One(Peer::Validator(id)) => Some(id.0),
                    _ => None,
                }));
            }
            Message::Consensus(Consensus::Batch(_)) => "sent_batch",
            Message::Consensus(Consensus::Feed(Feed::Column { .. })) => "new_relay",
            Message::Consensus(Consensus::Feed(Feed::Own)) => "no_relay",
            Message::Consensus(Consensus::Feed(Feed::Votes)) => "asked_signer",
            Message::Consensus(Consensus::Want(Want::Drafted(_))) => "asked_stand_in",
            Message::Consensus(Consensus::Crowded) => "crowded",
            Message::Consensus(Consensus::Want(Want::Certificates {
                height: Height::GENESIS,
                ..
            })) => "pinged",
            Message::Consensus(Consensus::Want(Want::Certificates { .. })) => "asked_certificate",
            _ => return,
        };
        self.note(step, now);
    }

    pub fn event(&mut self, now: Duration, event: &Event) {
        match event {
            Event::Decided { delay, .. } => {
                self.due = Some(now.saturating_sub(*delay));
                self.note("decided", now);
            }
            Event::Pulled(_) => self.note("pulled", now),
            _ => {}
        }
    }

    fn has(&self, step: &str) -> bool {
        self.steps.iter().any(|(noted, _)| *noted == step)
    }

    /// The last time counts.
    fn note(&mut self, step: &'static str, now: Duration) {
        self.steps.retain(|(earlier, _)| *earlier != step);
        self.steps.push((step, now));
    }

    fn log(&mut self, now: Duration, height: u64) {
        self.note("stored", now);
        let block = std::mem::take(self);
        let Some(due) = block.due else { return };
        let mut line = String::new();
        for (step, at) in block.steps {
            let _ = write!(line, " {step}={:.1}", 1e3 * (at.as_secs_f64() - due.as_secs_f64()));
        }
        let named = [
            ("last_link", block.last_link),
            ("last_lane", block.last_lane),
            ("last_voter", block.last_voter),
        ];
        for (name, id) in named {
            line.extend(id.map(|id| format!(" {name}={}", id.0)));
        }
        let (relays, subscribers) = (block.relays.len(), block.subscribers.len());
        let _ = write!(line, " relays={relays} subscribers={subscribers}");
        tracing::debug!(target: "timeline", "height={height}{line}");
    }
}
