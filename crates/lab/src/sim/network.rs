//! What the network does to messages.

use std::collections::BTreeMap;
use std::fmt;
use std::rc::Rc;
use std::time::Duration;

use keyturn_chain::{Ballot, Statement};
use keyturn_protocol::sync::{Reply, Response};
use keyturn_protocol::{Consensus, Item, Message};

use super::Group;
use super::rng::SimRng;

/// A fault of the network, from some machines to others.
#[derive(Clone)]
pub struct Rule {
    pub from: Group,
    pub to: Group,
    effect: Effect,
    both_ways: bool,
    only: Option<Filter>,
}

#[derive(Clone)]
enum Filter {
    Kinds(Vec<Kind>),
    Custom(Rc<dyn Fn(&Message) -> bool>),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Effect {
    /// Loses every message, and so the link times out.
    Sever,
    /// Loses this percentage of messages, while the link seems sound.
    Lose(u64),
    /// Holds each message for up to this long, which reorders them.
    Delay(Duration),
    /// Holds each message for exactly this long.
    Lag(Duration),
    /// Delivers each message again, up to this much later.
    Repeat(Duration),
}

/// The kinds of message that faults tell apart.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Proposal,
    Prepare,
    Commit,
    Skip,
    Certificate,
    Batch,
    Recovery,
    Sync,
    Clock,
    Other,
}

/// Names a rule that is in force.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct RuleId(u64);

#[derive(Default)]
pub struct Rules {
    in_force: BTreeMap<RuleId, Rule>,
    imposed: u64,
}

impl Kind {
    pub fn of(message: &Message) -> Self {
        let Message::Consensus(message) = message else { return Self::Sync };
        match message {
            Consensus::Vote(vote) => Self::of_ballot(vote.statement),
            Consensus::Proposal(_) | Consensus::Block(_) => Self::Proposal,
            Consensus::Relayed(items) => match items.first() {
                Some(Item::Batch(_)) => Self::Batch,
                Some(Item::Proposal(_)) => Self::Proposal,
                _ => Self::Other,
            },
            Consensus::Certificate(_) => Self::Certificate,
            Consensus::Batch(_) => Self::Batch,
            Consensus::Inquiry(_) | Consensus::Answer(_) => Self::Recovery,
            Consensus::Clock { .. } | Consensus::AskClock { .. } | Consensus::TimedClock { .. } => {
                Self::Clock
            }
            _ => Self::Other,
        }
    }

    pub fn of_ballot(statement: Statement) -> Self {
        match statement.ballot {
            Ballot::Propose { .. } => Self::Proposal,
            Ballot::Prepare(_) => Self::Prepare,
            Ballot::Commit(_) => Self::Commit,
            Ballot::Skip => Self::Skip,
        }
    }
}

impl Rule {
    pub fn new(from: impl Into<Group>, to: impl Into<Group>, effect: Effect) -> Self {
        Self { from: from.into(), to: to.into(), effect, both_ways: false, only: None }
    }

    /// Loses all messages one way, while the links seem sound.
    pub fn lose(from: impl Into<Group>, to: impl Into<Group>) -> Self {
        Self::new(from, to, Effect::Lose(100))
    }

    /// Cuts `side` off from all other machines.
    pub fn partition(side: impl Into<Group>) -> Self {
        let side = side.into();
        Self::new(side, !side, Effect::Sever).both_ways()
    }

    pub fn both_ways(self) -> Self {
        Self { both_ways: true, ..self }
    }

    pub fn of_kinds(self, kinds: impl Into<Vec<Kind>>) -> Self {
        Self { only: Some(Filter::Kinds(kinds.into())), ..self }
    }

    /// Only what takes a link's data connection, so that votes and drafts run ahead of it.
    pub fn of_data(self) -> Self {
        self.only(|message| !message.goes_with_votes())
    }

    /// Only the replies of sync that carry bodies or a snapshot, so that headers run ahead of them.
    pub fn of_state(self) -> Self {
        self.only(|message| match message {
            Message::Response(Response { reply, .. }) => match reply {
                Reply::Next { pieces, .. } | Reply::Bodies(pieces) => !pieces.is_empty(),
                Reply::PackedBodies(_) => true,
                other => matches!(other, Reply::Part(_)),
            },
            _ => false,
        })
    }

    /// Only the replies of sync that carry the log of references.
    pub fn of_log(self) -> Self {
        self.only(|it| {
            matches!(it, Message::Response(Response { reply: Reply::LogSegment(_), .. }))
        })
    }

    pub fn only(self, matches: impl Fn(&Message) -> bool + 'static) -> Self {
        Self { only: Some(Filter::Custom(Rc::new(matches))), ..self }
    }

    fn covers(&self, from: usize, to: usize) -> bool {
        let one_way = |from, to| self.from.contains(from) && self.to.contains(to);
        one_way(from, to) || (self.both_ways && one_way(to, from))
    }

    fn matches(&self, message: &Message) -> bool {
        match &self.only {
            None => true,
            Some(Filter::Kinds(kinds)) => kinds.contains(&Kind::of(message)),
            Some(Filter::Custom(matches)) => matches(message),
        }
    }
}

impl fmt::Display for Rule {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let arrow = if self.both_ways { "<->" } else { "->" };
        write!(f, "{:?} {:?} {arrow} {:?}", self.effect, self.from, self.to)?;
        match &self.only {
            None => Ok(()),
            Some(Filter::Kinds(kinds)) => write!(f, " for {kinds:?}"),
            Some(Filter::Custom(_)) => f.write_str(" for some messages"),
        }
    }
}

impl Rules {
    pub fn impose(&mut self, rule: Rule) -> RuleId {
        self.imposed += 1;
        self.in_force.insert(RuleId(self.imposed), rule);
        RuleId(self.imposed)
    }

    pub fn lift(&mut self, id: RuleId) -> Option<Rule> {
        self.in_force.remove(&id)
    }

    pub fn ids(&self) -> Vec<RuleId> {
        self.in_force.keys().copied().collect()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Rule> {
        self.in_force.values()
    }

    pub fn severs(&self, a: usize, b: usize) -> bool {
        let mut severing = self.iter().filter(|rule| rule.effect == Effect::Sever);
        severing.any(|rule| rule.covers(a, b) || rule.covers(b, a))
    }

    /// The extra delay of each copy of `message` that arrives.
    pub fn fate(
        &self,
        (from, to): (usize, usize),
        message: &Message,
        rng: &mut SimRng,
    ) -> [Option<Duration>; 2] {
        let (mut delay, mut repeat) = (Duration::ZERO, None);
        for rule in self.iter().filter(|rule| rule.covers(from, to) && rule.matches(message)) {
            match rule.effect {
                Effect::Lose(chance) if !rng.percent(chance) => {}
                Effect::Sever | Effect::Lose(_) => return [None, None],
                Effect::Delay(most) => delay += rng.up_to(most),
                Effect::Lag(extra) => delay += extra,
                Effect::Repeat(most) => repeat = Some(rng.up_to(most)),
            }
        }
        [Some(delay), repeat]
    }
}
