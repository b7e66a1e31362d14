//! Logs when each step of a block happened here, to find where its time goes.
//!
//! With `--log info,timeline=debug` there is a line for each block, in milliseconds after it was due.

use std::fmt::Write;
use std::time::Duration;

use keyturn_chain::Ballot;
use keyturn_protocol::{Consensus, Done, Event, Feed, Input, Item, Message, Peer, Want};
use tracing::Level;

#[derive(Default)]
pub struct Timeline {
    steps: Vec<(&'static str, Duration)>,
    due: Option<Duration>,
}

impl Timeline {
    /// Notes an input from a peer, or from one of this node's threads if it is `own`.
    pub fn input(&mut self, now: Duration, input: &Input, own: bool) {
        if !tracing::enabled!(target: "timeline", Level::DEBUG) {
            return;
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
            Input::Done(Done::Advanced(tip)) => return self.log(now, tip.height.0),
            _ => return,
        };
        self.note(step, now);
    }

    pub fn sent(&mut self, now: Duration, message: &Message) {
        let step = match message {
            Message::Consensus(Consensus::Batch(_)) => "sent_batch",
            Message::Consensus(Consensus::Feed(Feed::Column { .. })) => "new_relay",
            Message::Consensus(Consensus::Feed(Feed::Own)) => "no_relay",
            Message::Consensus(Consensus::Feed(Feed::Votes)) => "asked_signer",
            Message::Consensus(Consensus::Want(Want::Drafted(_))) => "asked_stand_in",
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

    /// The last time counts.
    fn note(&mut self, step: &'static str, now: Duration) {
        self.steps.retain(|(earlier, _)| *earlier != step);
        self.steps.push((step, now));
    }

    fn log(&mut self, now: Duration, height: u64) {
        self.note("stored", now);
        let Self { steps, due: Some(due) } = std::mem::take(self) else { return };
        let mut line = String::new();
        for (step, at) in steps {
            let _ = write!(line, " {step}={:.1}", 1e3 * (at.as_secs_f64() - due.as_secs_f64()));
        }
        tracing::debug!(target: "timeline", "height={height}{line}");
    }
}
