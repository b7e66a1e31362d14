//! One machine of the validator: its core, its record, and what the model itself knows of them.

use std::sync::Arc;

use keyturn_chain::{Height, Occupant, Round, SeatId, Statement};
use keyturn_consensus::{
    Action, Core, Guarding, Input, Proposal, SeatIds, Standing, Start, Warrant, keeps_from, verdict,
};
use keyturn_crypto::Keyring;

use super::chain::{Prepares, id_of};
use crate::model::node::Verdict;
use crate::model::statements::{Statements, block};
use crate::model::world::{HANDOVER, LIAR, Reply, World};

/// The model's own reading of rules S5 and S6, apart from the product's.
const SILENCE: u64 = 3;
pub const PATIENCE: u64 = 20;

/// What a process finds of its signing record.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Found {
    Intact,
    Missing,
    Copied,
    /// The guard of a signer that has started again.
    Guard,
    /// The guard of a signer that runs on, and so keeps its id.
    RunningGuard,
}

/// What one machine sees of a step.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Sight {
    Start {
        number: u8,
        found: Found,
        open: Height,
        occupant: Option<Occupant>,
    },
    Block(Option<Occupant>),
    /// This many peers say that they vote at its height, and show these votes.
    Answers(u8, Prepares),
    /// It stalls, and two peers that do not vote answer from its height.
    Stall(Prepares),
    /// Its validator's other process says that it votes at this height.
    Twin(Height),
    Proposal(u8),
    Overrule,
    LeftBehind,
    KeyReturns,
}

/// What the model knows of a process without asking its core.
#[derive(Debug, Clone, Default)]
struct Witness {
    has_stalled: bool,
    is_overruled: bool,
    has_held: bool,
    /// Whether it was shown a vote under the named id that its record lacks.
    saw_lacking: bool,
    first_claim: Option<Height>,
    /// The last height at which it was shown such a vote, beyond its own.
    saw_rival: Option<Height>,
}

#[derive(Debug, Clone)]
pub struct Machine {
    pub core: Core,
    votes: Prepares,
    pub is_lost: bool,
    ids: SeatIds,
    /// The starts all of whose votes the record holds, but for what a clone has signed. The last one runs.
    starts: Vec<u8>,
    occupant: Option<Occupant>,
    witness: Witness,
}

impl Machine {
    /// The validator's first process.
    pub fn first(open: Height, occupant: Option<Occupant>, world: &World) -> Verdict<Self> {
        let off = Self {
            core: Core::new(world.start(Statements::default(), false)),
            votes: Prepares::default(),
            is_lost: false,
            ids: SeatIds::start(None, id_of(0).0),
            starts: Vec::new(),
            occupant,
            witness: Witness::default(),
        };
        let start = Sight::Start { number: 1, found: Found::Intact, open, occupant };
        let none = Prepares::default();
        let sights = [start, Sight::Stall(none), Sight::Answers(2, none)];
        sights.into_iter().try_fold(off, |machine, sight| machine.after(sight, world))
    }

    pub fn start_number(&self) -> u8 {
        *self.starts.last().expect("it has started")
    }

    pub fn has_all_votes_of(&self, start: u8) -> bool {
        self.starts.contains(&start)
    }

    pub fn has_prepared(&self, number: u8) -> bool {
        self.votes.has(self.core.height(), number)
    }

    fn named(&self) -> Option<SeatId> {
        self.occupant.map(|it| it.id)
    }

    pub fn holds(&self) -> bool {
        self.named() == Some(id_of(self.start_number()))
    }

    /// Whether its validator counts as faulty for its operator's decision.
    pub fn is_overruled(&self) -> bool {
        self.witness.is_overruled && !self.witness.has_held
    }

    pub fn after(&self, sight: Sight, world: &World) -> Verdict<Self> {
        let (mut next, open) = (self.clone(), self.core.height());
        let keys = || world.start(Statements::default(), false).signer;
        match sight {
            Sight::Start { number, found, open, occupant } => {
                next.start(number, found, world);
                next.open(open, occupant, world)?;
            }
            Sight::Block(occupant) => next.open(open.next(), occupant, world)?,
            Sight::Answers(peers, shown) => next.hear(peers, true, shown, world)?,
            Sight::Stall(shown) => {
                next.witness.has_stalled = true;
                next.step(Input::Stalled)?;
                next.hear(2, false, shown, world)?;
            }
            Sight::Twin(height) => {
                let reply = Reply { from: 0, ..Reply::lie(height) };
                next.step(Input::Answer(world.answer_showing(&self.core, reply, Vec::new())))?;
            }
            Sight::Proposal(number) => {
                let proposal = Proposal { round: Round(0), block: block(number), prepared: None };
                next.step(Input::Proposed(proposal))?;
                next.step(Input::Valid(proposal.block))?;
            }
            Sight::Overrule => {
                next.witness.is_overruled |= self.core.standing() == Standing::HeldBack;
                next.step(Input::Resume)?;
            }
            Sight::LeftBehind => next.step(Input::LeftBehind)?,
            Sight::KeyReturns => {
                next.step(Input::Keys(Arc::new(Keyring::default())))?;
                next.step(Input::Keys(keys()))?;
            }
        }
        next.check_standing().map(|()| next)
    }

    fn start(&mut self, number: u8, found: Found, world: &World) {
        let is_whole = !matches!(found, Found::Missing | Found::Copied);
        if !is_whole {
            (self.is_lost, self.starts) = (true, Vec::new());
        }
        if found == Found::Missing {
            self.votes = Prepares::default();
        }
        if found != Found::RunningGuard {
            self.ids = SeatIds::start(is_whole.then(|| self.ids.clone()), id_of(number).0);
            self.starts.push(number);
        }
        self.witness = Witness::default();
        self.core = Core::new(Start {
            signed: self.votes.iter().map(|statement| world.vote(0, statement)).collect(),
            ids: Some(self.ids.clone()),
            guarding: match found {
                Found::Guard => Guarding::Intact,
                Found::RunningGuard => Guarding::Whole,
                Found::Intact | Found::Missing | Found::Copied => Guarding::None,
            },
            ..world.start(Statements::default(), self.is_lost)
        });
    }

    fn open(&mut self, open: Height, occupant: Option<Occupant>, world: &World) -> Verdict {
        if open == HANDOVER.next() && world.replaces_keys() {
            self.witness.is_overruled = self.is_overruled();
            (self.witness.has_held, self.witness.saw_rival) = (false, None);
        }
        if std::mem::replace(&mut self.occupant, occupant) != occupant {
            (self.witness.saw_lacking, self.witness.saw_rival) = (false, None);
        }
        self.witness.has_held |= self.holds();
        self.step(Input::Open(open, world.schedule(open).clone(), occupant))
    }

    fn hear(&mut self, peers: u8, voting: bool, shown: Prepares, world: &World) -> Verdict {
        let open = self.core.height();
        let first = world.schedule(open).newest().first_height;
        let since = self.occupant.map_or(open.next(), |it| it.since.max(first));
        self.witness.saw_lacking |=
            shown.since(since).iter().any(|it| self.votes.iter().all(|own| own != it));
        let is_anothers =
            |it: &Statement| self.votes.iter().all(|own| own.height <= it.height && own != *it);
        let heights = shown.since(since).iter().filter(is_anothers).map(|it| it.height);
        let last = heights.filter(|height| *height <= open).max();
        self.witness.saw_rival = self.witness.saw_rival.max(last);
        let shown = Vec::from_iter(shown.iter().map(|statement| world.vote(0, statement)));
        (LIAR + 1 - peers..=LIAR).try_for_each(|from| {
            let reply = Reply { from, voting, ..Reply::lie(open) };
            self.step(Input::Answer(world.answer_showing(&self.core, reply, shown.clone())))
        })
    }

    fn step(&mut self, input: Input) -> Verdict {
        for action in self.core.step(input) {
            match action {
                Action::Sign(request) => {
                    self.sign(request.statement(), request.warrant())?;
                    self.step(Input::Signed(request.sign().expect("it has its key")))?;
                }
                Action::Adopt(vote) => self.votes.insert(vote.statement),
                Action::MarkLost(is_lost) => self.is_lost = is_lost,
                Action::ForgetEarlierIds => self.ids.forget_earlier(),
                Action::Store(_) | Action::Enter { .. } => {}
            }
        }
        Ok(())
    }

    fn sign(&mut self, statement: Statement, warrant: Warrant) -> Verdict {
        let Witness { has_stalled, first_claim, .. } = self.witness;
        let is_overdue = first_claim.is_some_and(|first| statement.height >= first + PATIENCE);
        let is_inherited = self.starts.iter().any(|start| self.named() == Some(id_of(*start)));
        let may_sign = self.occupant.is_none()
            || self.holds()
            || (is_inherited && (has_stalled || is_overdue))
            || self.is_overruled();
        if !may_sign {
            return Err(format!("it signs at {}, which is not its height", statement.height));
        }
        let signed = Vec::from_iter(self.votes.iter());
        verdict(&self.ids, signed.iter(), &statement, warrant)
            .map_err(|refusal| format!("its guard refuses it: {refusal}"))?;
        self.votes.insert(statement);
        self.votes = self.votes.since(keeps_from(statement.height));
        Ok(())
    }

    fn check_standing(&mut self) -> Verdict {
        let open = self.core.height();
        let is_too_low = self.votes.since(open.next()) != Prepares::default();
        if self.holds() && !self.core.is_voting() && !self.witness.saw_lacking && !is_too_low {
            return Err(format!("it has the seat, and says: {}", self.core.standing()));
        }
        if self.core.claim().is_none() {
            return Ok(());
        }
        self.witness.first_claim.get_or_insert(open);
        let is_strange = self.starts.iter().all(|start| self.named() != Some(id_of(*start)));
        if self.witness.has_held && is_strange {
            return Err("it claims a seat from which a stranger has displaced it".into());
        }
        if self.witness.saw_rival.is_some_and(|at| open <= at + SILENCE) && !self.is_overruled() {
            return Err("it claims while it sees another process vote".into());
        }
        Ok(())
    }
}
