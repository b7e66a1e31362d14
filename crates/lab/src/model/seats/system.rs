//! The chain and both machines together, and the adversary's steps.

use hashbrown::HashMap;
use keyturn_chain::{Ballot, Height, Round, Statement, ValidatorId};
use keyturn_consensus::{NextSeat, Standing};
use keyturn_crypto::Hash;

use super::chain::{Chain, Prepares};
use super::machine::{Found, Machine, Sight};
use super::scenario::{Fault, SeatScenario};
use crate::model::node::Verdict;
use crate::model::statements::block;
use crate::model::world::{Committees, HANDOVER, LIAR, World};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct State {
    pub chain: Chain,
    /// All that any process of the validator has signed.
    signed: Prepares,
    /// The number of each machine's local state. The second is unused at first.
    pub machines: [Option<u32>; 2],
    /// The heights at which the guarantees count the validator as faulty, as bits.
    excused: u64,
    starts: u8,
    /// The starts up to this one came before a clone was made.
    cloned: u8,
    pub faults: u8,
}

impl State {
    /// Whether no clone and no operator has let a second process sign under the id of `start`.
    pub fn is_sound(&self, start: u8) -> bool {
        let is_its = |height: &u64| self.chain.named_at(Height(*height)) == Some(start);
        self.cloned == 0
            && (0..=self.chain.open.0).filter(is_its).all(|it| self.excused >> it & 1 == 0)
    }
}

/// What happens to one machine.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Move {
    Sync,
    /// It gets a proposal that conflicts with the validator's vote there, if there is one.
    Vote,
    /// Three peers answer only from a height that an honest voter can have. Two may be a liar and a laggard.
    Hear {
        peers: u8,
        shows: bool,
    },
    Stall {
        shows: bool,
    },
    HearTwin,
    Overrule,
    Accept,
    /// A process that starts has the chain below this height.
    Suffer(Fault, Height),
}

#[derive(Debug, Clone, Copy)]
pub enum Step {
    /// A block commits, with the claim of this start.
    Block(Option<u8>),
    Machine(usize, Move),
}

/// Every local state so far. A core runs each of its steps once.
pub struct System {
    pub scenario: SeatScenario,
    world: World,
    locals: Vec<Machine>,
    numbers: HashMap<Hash, u32>,
    outcomes: HashMap<(u32, Sight), u32>,
}

impl System {
    pub fn new(scenario: SeatScenario) -> Self {
        let (locals, numbers, outcomes) = Default::default();
        let world = World::on_this_thread(scenario.committees);
        Self { scenario, world, locals, numbers, outcomes }
    }

    pub fn first_state(&mut self) -> Verdict<State> {
        let is_named = matches!(self.scenario.committees, Committees::Seated | Committees::Rekeyed);
        let chain = Chain::new(self.scenario.first_height(), is_named.then_some(1));
        let first = Machine::first(chain.open, chain.occupant(chain.open), &self.world)?;
        let (machines, signed) = ([Some(self.number(first)), None], Prepares::default());
        Ok(State { chain, signed, machines, excused: 0, starts: 1, cloned: 0, faults: 0 })
    }

    pub fn local_states(&self) -> usize {
        self.locals.len()
    }

    pub fn machine(&self, state: &State, place: usize) -> &Machine {
        &self.locals[state.machines[place].expect("the machine is in use") as usize]
    }

    fn number(&mut self, machine: Machine) -> u32 {
        *self.numbers.entry(Hash::raw(format!("{machine:?}").as_bytes())).or_insert_with(|| {
            self.locals.push(machine);
            self.locals.len() as u32 - 1
        })
    }

    pub fn steps(&self, state: &State) -> Vec<Step> {
        let mut steps = Vec::new();
        if state.chain.open < self.scenario.last_height() {
            steps.extend(state.chain.claimants().map(Some).chain([None]).map(Step::Block));
        }
        for place in (0..2).filter(|place| state.machines[*place].is_some()) {
            let moves = self.moves(state, place).into_iter().chain(self.faults(state, place));
            steps.extend(moves.map(|it| Step::Machine(place, it)));
        }
        steps
    }

    pub fn moves(&self, state: &State, place: usize) -> Vec<Move> {
        let core = &self.machine(state, place).core;
        let (open, is_voting) = (core.height(), core.is_voting());
        let twin = state.machines[1 - place].map(|_| &self.machine(state, 1 - place).core);
        let hears_twin = twin.is_some_and(|it| it.is_voting() && it.height() <= open);
        let asks = (1..=LIAR).any(|peer| core.awaits(ValidatorId(peer.into())));
        let is_near = open.next() >= state.chain.open;
        let may_accept = self.world.replaces_keys() && state.chain.open <= HANDOVER;
        let possible = [
            (Move::Sync, open < state.chain.open),
            (
                Move::Vote,
                is_voting && state.signed.heights_with(open) <= self.scenario.voted_heights,
            ),
            (Move::Hear { peers: 2, shows: false }, asks),
            (Move::Hear { peers: 3, shows: false }, asks && is_near),
            // A voter now and then asks a peer, to find a twin.
            (Move::Hear { peers: 3, shows: true }, (asks || state.excused != 0) && is_near),
            (Move::Stall { shows: false }, !is_voting),
            (Move::Stall { shows: true }, !is_voting),
            (Move::HearTwin, !is_voting && hears_twin),
            (
                Move::Overrule,
                core.standing() == Standing::HeldBack && state.faults < self.scenario.faults,
            ),
            (Move::Accept, may_accept && core.can_pledge(NextSeat::New, &[])),
        ];
        possible.into_iter().filter_map(|(it, is_possible)| is_possible.then_some(it)).collect()
    }

    fn faults(&self, state: &State, place: usize) -> Vec<Move> {
        let (first, open) =
            (self.scenario.first_height(), self.machine(state, place).core.height());
        let mut moves = Vec::new();
        let has_moved = state.starts == 2 && state.chain.named_at(state.chain.open) == Some(2);
        for &fault in self.scenario.kinds {
            let lowest = match fault {
                Fault::Return if place == 0 && has_moved => open,
                Fault::Return => continue,
                _ if state.faults >= self.scenario.faults => continue,
                Fault::Copy | Fault::Clone if state.machines[1].is_some() => continue,
                Fault::Wipe | Fault::Takeover => first,
                _ => open,
            };
            moves.extend((lowest.0..=open.0).map(|height| Move::Suffer(fault, Height(height))));
        }
        moves
    }

    pub fn take(&mut self, state: &mut State, step: Step) -> Verdict {
        match step {
            Step::Block(claimant) => state.chain.grow(claimant, &self.world),
            Step::Machine(place, it) => self.make(state, place, it)?,
        }
        Ok(())
    }

    pub fn make(&mut self, state: &mut State, place: usize, it: Move) -> Verdict {
        let machine = self.machine(state, place);
        let (open, signed) = (machine.core.height(), state.signed);
        let shown = |shows| if shows { signed.since(open.back(3)) } else { Prepares::default() };
        let sight = match it {
            Move::Sync => Sight::Block(state.chain.occupant(open.next())),
            Move::Vote => return self.vote(state, place),
            Move::Hear { peers, shows } => Sight::Answers(peers, shown(shows)),
            Move::Stall { shows } => Sight::Stall(shown(shows)),
            Move::HearTwin => Sight::Twin(self.machine(state, 1 - place).core.height()),
            Move::Overrule => {
                state.excused |= u64::from(machine.core.standing() == Standing::HeldBack) << open.0;
                state.faults += 1;
                Sight::Overrule
            }
            Move::Accept => {
                state.chain.accepted = Some(machine.start_number());
                return Ok(());
            }
            Move::Suffer(fault, open) => return self.suffer(state, place, fault, open),
        };
        self.show(state, place, sight)
    }

    fn suffer(&mut self, state: &mut State, place: usize, fault: Fault, open: Height) -> Verdict {
        state.faults += 1;
        let (target, found) = match fault {
            Fault::Pause => return self.show(state, place, Sight::LeftBehind),
            Fault::KeyReturns => return self.show(state, place, Sight::KeyReturns),
            Fault::Restart | Fault::Return => (place, Found::Intact),
            Fault::Wipe => (place, Found::Missing),
            Fault::Takeover => (place, Found::RunningGuard),
            Fault::SignerRestart => (place, Found::Guard),
            Fault::Copy => (1, Found::Copied),
            Fault::Clone => {
                state.cloned = state.starts;
                (1, Found::Intact)
            }
        };
        (state.machines[target], state.starts) = (state.machines[place], state.starts + 1);
        let (number, occupant) = (state.starts, state.chain.occupant(open));
        self.show(state, target, Sight::Start { number, found, open, occupant })
    }

    fn vote(&mut self, state: &mut State, place: usize) -> Verdict {
        let (before, height) = (*state, self.machine(state, place).core.height());
        let number = u8::from(state.signed.has(height, 0));
        self.show(state, place, Sight::Proposal(number))?;
        let machine = self.machine(state, place);
        if !machine.has_prepared(number) || self.machine(&before, place).has_prepared(number) {
            *state = before;
            return Ok(());
        }
        let is_excused = match state.chain.named_at(height) {
            _ if machine.is_overruled() => true,
            // A clone that starts in a stall cannot be told from a power cut.
            Some(start) => start <= state.cloned && !machine.holds(),
            // Until its first claim, a validator must keep its keys on one machine.
            None => state.machines[1].is_some() && self.scenario.committees == Committees::Raised,
        };
        state.excused |= u64::from(is_excused) << height.0;
        let ballot = Ballot::Prepare(block(number));
        state.signed.insert(Statement { height, round: Round(0), ballot });
        if number == 1 && state.excused >> height.0 & 1 == 0 {
            return Err(format!("the validator prepares two blocks at {height}"));
        }
        Ok(())
    }

    fn show(&mut self, state: &mut State, place: usize, sight: Sight) -> Verdict {
        let from = state.machines[place].expect("the machine is in use");
        let next = match self.outcomes.get(&(from, sight)) {
            Some(known) => *known,
            None => {
                let next = self.locals[from as usize].after(sight, &self.world)?;
                let next = self.number(next);
                self.outcomes.insert((from, sight), next);
                next
            }
        };
        state.machines[place] = Some(next);
        self.machine(state, place).core.claim().into_iter().for_each(|it| state.chain.send(it));
        Ok(())
    }
}
