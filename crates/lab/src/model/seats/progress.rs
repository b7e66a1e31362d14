//! The check for dead ends: from every state, either machine gets the seat once the other is silent.

use hashbrown::HashSet;
use keyturn_consensus::Standing;

use super::machine::{Machine, PATIENCE};
use super::scenario::Fault;
use super::system::{Move, State, Step, System};
use crate::model::node::Verdict;
use crate::model::world::Committees;

/// A process with any record has its seat, and no mark, within this many blocks.
const BLOCKS_TO_RETURN: u64 = 10;

/// The states of one machine and the chain that have been checked.
#[derive(Default)]
pub struct Progress(HashSet<State>);

/// One way on from a state in which only the first machine runs.
struct Run<'a> {
    system: &'a mut System,
    state: State,
}

impl Progress {
    pub fn check(&mut self, system: &mut System, whole: &State) -> Verdict {
        let has_seats = system.scenario.committees != Committees::One;
        for machine in whole.machines.into_iter().flatten().filter(|_| has_seats) {
            let mut state = *whole;
            (state.machines, state.faults) = ([Some(machine), None], 0);
            if self.0.insert(state) {
                Run { system, state }.after_a_power_cut()?;
                Run { system, state }.on_a_moving_chain()?;
                Run { system, state }.where_every_quorum_needs_it()?;
                if system.scenario.is_censored {
                    Run { system, state }.with_its_claims_left_out()?;
                }
            }
        }
        Ok(())
    }
}

impl Run<'_> {
    /// The machine that has the seat votes again with no operator, beside peers that have just started too.
    fn after_a_power_cut(mut self) -> Verdict {
        if !self.has_the_named_record() {
            return Ok(());
        }
        self.restart()?;
        self.catch_up()?;
        self.make(Move::Stall { shows: true })?;
        self.require(self.machine().core.is_voting(), "after a power cut")
    }

    fn on_a_moving_chain(mut self) -> Verdict {
        for _ in 0..BLOCKS_TO_RETURN {
            self.catch_up()?;
            self.ask(Move::Hear { peers: 3, shows: true })?;
            if self.is_back() {
                return Ok(());
            }
            self.commit(true)?;
        }
        self.require(false, "on a moving chain")
    }

    /// Its operator resumes it once for each stranger's id, and never again for a handover or a key.
    fn where_every_quorum_needs_it(mut self) -> Verdict {
        let mut adopted = None;
        for _ in 0..BLOCKS_TO_RETURN {
            self.catch_up()?;
            if self.is_back() {
                return Ok(());
            }
            // The first answers may end a resumption.
            (0..2).try_for_each(|_| self.ask(Move::Stall { shows: true }))?;
            let named = self.state.chain.named_at(self.state.chain.open);
            if adopted.replace(named) != Some(named) {
                self.make(Move::Overrule)?;
            }
            self.require(self.machine().core.is_voting(), "in a halt")?;
            self.commit(true)?;
        }
        self.require(false, "after a halt")
    }

    fn with_its_claims_left_out(mut self) -> Verdict {
        for _ in 0..PATIENCE + BLOCKS_TO_RETURN {
            self.catch_up()?;
            self.ask(Move::Hear { peers: 3, shows: true })?;
            if !self.has_the_named_record() {
                self.make(Move::Overrule)?;
            }
            if self.machine().core.is_voting() {
                return self.make(Move::Vote);
            }
            self.commit(false)?;
        }
        self.require(false, "while liars keep its claims out")
    }

    fn machine(&self) -> &Machine {
        self.system.machine(&self.state, 0)
    }

    fn has_the_named_record(&self) -> bool {
        let named = self.state.chain.named_at(self.state.chain.open);
        named.is_some_and(|start| {
            self.machine().has_all_votes_of(start) && self.state.is_sound(start)
        })
    }

    fn is_back(&self) -> bool {
        let machine = self.machine();
        machine.holds() && machine.core.is_voting() && !machine.is_lost
    }

    fn make(&mut self, it: Move) -> Verdict {
        self.system.make(&mut self.state, 0, it)
    }

    fn restart(&mut self) -> Verdict {
        self.make(Move::Suffer(Fault::Restart, self.machine().core.height()))
    }

    /// A process that has stopped for a twin is restarted, now that the twin is gone.
    fn ask(&mut self, it: Move) -> Verdict {
        self.make(it)?;
        if self.machine().core.standing() == Standing::Twin {
            self.restart()?;
            self.make(it)?;
        }
        Ok(())
    }

    fn catch_up(&mut self) -> Verdict {
        while self.machine().core.height() < self.state.chain.open {
            self.make(Move::Sync)?;
        }
        Ok(())
    }

    fn commit(&mut self, with_claim: bool) -> Verdict {
        if self.machine().core.is_voting() {
            self.make(Move::Vote)?;
        }
        if with_claim && self.system.moves(&self.state, 0).contains(&Move::Accept) {
            self.make(Move::Accept)?;
        }
        let own = self.machine().start_number();
        let claimant = self.state.chain.claimants().find(|start| with_claim && *start == own);
        self.system.take(&mut self.state, Step::Block(claimant))
    }

    fn require(&self, holds: bool, when: &str) -> Verdict {
        let core = &self.machine().core;
        let (open, standing) = (core.height(), core.standing());
        holds.then_some(()).ok_or_else(|| format!("a dead end {when}: {standing:?} at {open}"))
    }
}
