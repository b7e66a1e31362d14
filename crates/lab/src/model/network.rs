//! The states of the whole network, and the steps between them.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;

use hashbrown::HashMap;
use keyturn_chain::{Ballot, Height, Round, Statement, ValidatorId};
use keyturn_consensus::Inquiry;
use keyturn_crypto::Hash;

use super::event::{Event, GuardFate, RecordFate};
use super::node::{Node, Verdict};
use super::scenario::{Faults, Scenario};
use super::statements::{Id, MAX_HEIGHT, Statements, block};
use super::world::{HANDOVER, LIAR, Reply, Shown, World};

/// The number of each honest validator's local state. No message is in it: the network may bring
/// anything that was ever signed, at any time or never.
pub type State = [u32; 3];

/// A state and its rotations behave alike, so the least stands for all.
pub fn canonical([a, b, c]: State) -> State {
    [a, b, c].min([b, c, a]).min([c, a, b])
}

/// The statements that have a certificate, given what each honest validator has signed.
pub fn certifiable([a, b, c]: [Statements; 3], with_fourth: bool) -> Statements {
    if with_fourth { (a & b) | (a & c) | (b & c) } else { a & b & c }
}

/// What the votes so far can show a validator, with or without those of the fourth.
#[derive(Clone, Copy, Default)]
pub struct Evidence {
    pub certificates: Statements,
    /// The statements that a third of the weight has signed.
    pub vouched: Statements,
    /// The prepare votes whose block is unrivalled in their round.
    pub unrivalled: Statements,
}

impl Evidence {
    pub fn of(sent @ [a, b, c]: [Statements; 3], with_fourth: bool) -> Self {
        let vouched = if with_fourth { a | b | c } else { certifiable(sent, true) };
        let unrivalled = vouched & certifiable(sent.map(Statements::without_rivals), with_fourth);
        Self { certificates: certifiable(sent, with_fourth), vouched, unrivalled }
    }

    pub fn is_within(self, other: Self) -> bool {
        self.certificates.is_within(other.certificates)
            && self.vouched.is_within(other.vouched)
            && self.unrivalled.is_within(other.unrivalled)
    }
}

pub fn check_agreement(certificates: Statements, height: Height) -> Verdict {
    let mut commits = certificates.at(height).filter(|id| id.is_commit());
    let Some(first) = commits.next() else { return Ok(()) };
    let other = commits.find(|it| it.statement().ballot != first.statement().ballot);
    other.map_or(Ok(()), |other| Err(format!("a fork: {first:?} and {other:?} have certificates")))
}

/// A local state, with what is often asked of it.
pub struct Local {
    pub node: Node,
    pub height: Height,
    pub round: Round,
    pub is_voting: bool,
    /// What its core answers to an inquiry.
    reply: Reply,
}

/// Every local state so far. A core runs each of its steps once, however many networks take it.
pub struct Network {
    pub scenario: Scenario,
    /// Certificates that exist whatever has been signed. On a moving chain only heights matter, so
    /// each height's first round is taken as prepared, which gives the adversary more than it has.
    pub granted: Statements,
    world: World,
    locals: Vec<Local>,
    /// By a hash of all their fields, so that a new field of the core cannot be overlooked.
    numbers: HashMap<Hash, u32>,
    /// The first outcome is the usual one, and the rest follow torn writes.
    outcomes: HashMap<(u32, Event), Rc<[u32]>>,
}

impl Network {
    pub fn new(scenario: Scenario) -> Self {
        let (numbers, outcomes) = Default::default();
        let prepared = |height| Statement {
            height: Height(height),
            round: Round(0),
            ballot: Ballot::Prepare(block(0)),
        };
        let heights = (1..=MAX_HEIGHT.0).filter(|_| scenario.chain_moves());
        let granted = heights.map(prepared).filter_map(Id::of).collect();
        let mut world = World::on_this_thread(scenario.committees());
        world.follows_lapses = scenario.faults == Faults::LiarInStall;
        Self { scenario, granted, world, locals: Vec::new(), numbers, outcomes }
    }

    pub fn first_state(&mut self) -> Verdict<State> {
        Ok([self.number(Node::new(self.scenario.first_height(), &self.world)?); 3])
    }

    pub fn locals(&self, state: State) -> [&Local; 3] {
        state.map(|number| self.local(number))
    }

    pub fn local(&self, number: u32) -> &Local {
        &self.locals[number as usize]
    }

    /// `state`, with the validator at `place` in another local state. A lone quorum is in all three places.
    pub fn with(&self, mut state: State, place: usize, local: u32) -> State {
        state[place] = local;
        if self.scenario.faults == Faults::LoneQuorum { [local; 3] } else { state }
    }

    pub fn local_states(&self) -> usize {
        self.locals.len()
    }

    fn number(&mut self, node: Node) -> u32 {
        *self.numbers.entry(Hash::raw(format!("{node:?}").as_bytes())).or_insert_with(|| {
            let core = &node.core;
            let inquiry = Inquiry { nonce: [1; 16], attempt: 0, about: Some(ValidatorId(1)) };
            let report = core.answer(inquiry, Vec::new()).expect("it has its key").report().clone();
            let (height, voting, record_lost) =
                (report.open_height, report.voting, report.record_lost);
            let reply = Reply { from: 0, height, voting, record_lost, shown: Shown::Nothing };
            let (height, round, is_voting) = (core.height(), core.round(), core.is_voting());
            self.locals.push(Local { node, height, round, is_voting, reply });
            self.locals.len() as u32 - 1
        })
    }

    /// The local states that `event` may take the one numbered `from` to.
    pub fn outcomes(&mut self, from: u32, event: Event) -> Verdict<Rc<[u32]>> {
        if let Some(known) = self.outcomes.get(&(from, event)) {
            return Ok(known.clone());
        }
        let (node, world) = (&self.locals[from as usize].node, &self.world);
        let tears =
            self.scenario.faults == Faults::LiarAndCrashes && node.core.height() == Height(1);
        let run = || -> Verdict<Vec<Node>> {
            let next = node.after(event, world)?;
            // A proposal that gets no vote now is left for later, when it may get one.
            if matches!(event, Event::Proposal { .. } | Event::Valid(_) | Event::Echo(_))
                && next.sent == node.sent
                && next.disk.votes == node.disk.votes
            {
                return Ok(vec![node.clone()]);
            }
            if matches!(event, Event::Resume(_)) && !next.core.is_voting() {
                return Ok(vec![node.clone()]);
            }
            let torn = if tears { node.after_torn_writes(event, world)? } else { Vec::new() };
            Ok([next].into_iter().chain(torn).collect())
        };
        let nodes = catch_unwind(AssertUnwindSafe(run)).map_err(|_| "its core panics")??;
        let numbers: Rc<[u32]> = nodes.into_iter().map(|node| self.number(node)).collect();
        self.outcomes.insert((from, event), numbers.clone());
        Ok(numbers)
    }

    /// What the other honest validators would answer to `asker` now.
    pub fn replies(&self, state: State, asker: usize) -> impl Iterator<Item = Reply> {
        let others = (1..=2).filter(|_| self.scenario.faults != Faults::LoneQuorum);
        others.map(move |from| Reply {
            from,
            ..self.local(state[(asker + usize::from(from)) % state.len()]).reply
        })
    }

    fn evidence(&self, state: State) -> Evidence {
        let sent = self.locals(state).map(|it| it.node.sent);
        let evidence = Evidence::of(sent, self.scenario.fourth_votes());
        Evidence { certificates: evidence.certificates | self.granted, ..evidence }
    }

    pub fn check_agreement(&self, state: State) -> Verdict {
        let certificates = self.evidence(state).certificates;
        let mut heights = self.scenario.first_height().0..=self.scenario.last_height().0;
        heights.try_for_each(|at| check_agreement(certificates, Height(at)))
    }

    pub fn lost_disks(&self, state: State) -> u8 {
        let each = self.locals(state).map(|it| it.node.lost_disks);
        if self.scenario.faults == Faults::LoneQuorum { each[0] } else { each.iter().sum() }
    }

    /// All that can happen to the validator at `place`.
    pub fn events(&self, state: State, place: usize, events: &mut Vec<Event>) {
        let mut evidence = self.evidence(state);
        let has_found = self.locals(state).map(|it| it.node.unrivalled != Statements::default());
        let others = (0..state.len()).filter(|other| *other != place && has_found[*other]);
        if others.count() >= self.scenario.unrivalled_at {
            evidence.unrivalled = Statements::default();
        }
        self.voting_events(state[place], evidence, events);
        if self.lost_disks(state) < self.scenario.lost_disks {
            self.losses(state, place, events);
        }
        let Local { node, height, .. } = self.local(state[place]);
        let Node { lost_disks, was_left_behind, .. } = *node;
        if lost_disks > 0 {
            events
                .extend((self.scenario.has_pause && !was_left_behind).then_some(Event::LeftBehind));
            self.recovery_events(state, place, events);
            if self.scenario.has_handover() && *height <= HANDOVER {
                let has_committed = evidence.certificates.at(HANDOVER).any(Id::is_commit);
                events.extend(has_committed.then_some(Event::LaterCommittee));
                events.extend(node.is_superseded.then(|| forgeries(*height)).into_iter().flatten());
            }
        }
    }

    /// The ways in which the validator at `place` can lose its disk.
    fn losses(&self, state: State, place: usize, events: &mut Vec<Event>) {
        use GuardFate::{Intact, New, OfOtherKey, OfOwnKey, Restored, Whole};
        use RecordFate::{Copied, Guarded, Kept, Missing, RolledBack};
        let (locals, first) = (self.locals(state), self.scenario.first_height());
        let heights = (first.0..=locals[place].height.0).map(Height);
        let with = |fate| heights.clone().map(move |at| Event::LoseDisk(at, fate));
        let wipe = Event::LoseDisk(first, Missing);
        if self.scenario.faults == Faults::LiarAndStandby {
            let fates = locals.map(|it| it.node.fate);
            if fates[place].is_none() && !fates.contains(&Some(Missing)) {
                events.push(wipe);
            }
            if fates[place].is_none() && !locals.iter().any(|it| it.node.has_kept_its_votes()) {
                events.extend([Guarded(Whole), Guarded(Intact), Kept].into_iter().flat_map(with));
            }
        } else if self.scenario.faults == Faults::LiarInStall {
            let unused = (locals[place].node.sent == Statements::default()).then_some(OfOwnKey);
            let guards = [Whole, Intact, New, Restored, OfOtherKey].into_iter().chain(unused);
            let fates = [Kept, Missing, Copied].into_iter().chain(guards.map(Guarded));
            events.extend(fates.filter(|_| locals[place].node.fate.is_none()).flat_map(with));
        } else if self.scenario.faults == Faults::LiarAndSignersStart {
            events.extend([Intact, GuardFate::RolledBack].map(Guarded).into_iter().flat_map(with));
        } else if self.scenario.faults == Faults::LoneQuorum {
            // Nobody else holds its blocks, and it can decide only the last one again.
            let Local { node, height, .. } = locals[place];
            let newest = node.sent.iter().last().map(|id| id.statement().height);
            for open in heights.clone().filter(|open| Some(open.next()) >= newest) {
                // A chain that goes back to votes which were forgotten earlier leaves no trace of that.
                let kept = (open == *height || open > node.forgotten).then_some(Kept);
                events.extend(
                    [Missing, Copied].into_iter().chain(kept).map(|it| Event::LoseDisk(open, it)),
                );
            }
        } else if self.scenario.is_plain() {
            events.push(wipe);
        } else {
            events.extend(
                [Kept, Missing, RolledBack, Guarded(Whole), Guarded(Intact)]
                    .into_iter()
                    .flat_map(with),
            );
        }
    }

    /// What can happen to a validator whose disk is whole, given this `evidence`.
    pub fn voting_events(&self, number: u32, evidence: Evidence, events: &mut Vec<Event>) {
        let Scenario { faults, rounds, blocks, .. } = self.scenario;
        let Local { node, height, round, is_voting, .. } = self.local(number);
        let only_commits = self.scenario.chain_moves();
        for id in evidence.certificates.at(*height) {
            if id.is_commit() {
                events.extend((*height < self.scenario.last_height()).then_some(Event::Commit));
            } else if !node.held.at(*height).any(|held| held.is_like(id))
                && (*is_voting || !only_commits)
            {
                events.push(Event::Certificate(id));
            }
        }
        if *is_voting && round.0 < rounds && !only_commits {
            let earlier = (0..round.0).map(|it| Some(Round(it))).chain([None]);
            let proposals =
                |prepared| (0..blocks).map(move |block| Event::Proposal { block, prepared });
            events.extend(earlier.flat_map(proposals).chain([Event::GiveUp]));
        }
        if *is_voting && !only_commits {
            let prepares = evidence.vouched.at(*height).filter(|id| id.is_prepare());
            // Rules 8 and 9 apply only in a round of which it holds no certificate.
            let is_open = |id: &Id| !node.held.at(*height).any(|it| it.round() == id.round());
            events.extend(prepares.filter(is_open).map(Event::Echo));
            let unrivalled = (evidence.unrivalled - node.unrivalled).at(*height).filter(is_open);
            events.extend(unrivalled.filter(|id| id.round().0 + 1 < rounds).map(Event::Unrivalled));
        }
        events.extend((faults == Faults::LiarAndCrashes).then_some(Event::Reboot));
    }

    fn recovery_events(&self, state: State, place: usize, events: &mut Vec<Event>) {
        let Local { node, height, is_voting, .. } = self.locals(state)[place];
        let honest = || self.replies(state, place).filter(|reply| reply.height <= *height);
        let showing = |reply, shown| Event::Answer(Reply { shown, ..reply });
        let is_standby =
            self.scenario.faults == Faults::LiarAndStandby && node.has_kept_its_votes();
        if self.scenario.faults == Faults::LiarAndSignersStart {
            events.extend(honest().filter(|_| !is_voting).map(Event::Resume));
            if node.core.past_votes().settled_from.is_some() && !node.has_taken_over {
                events.extend((1..=height.0).map(|open| Event::TakeOver(Height(open))));
            }
        }
        if self.scenario.faults == Faults::LoneQuorum {
            events.extend([Height(1), *height].map(|at| Event::Answer(Reply::lie(at))));
        }
        if is_standby || self.scenario.faults == Faults::LiarInStall {
            // With two validators taking single answers in any order, it would not finish.
            events.extend(honest().filter(|_| !is_voting).map(Event::Resume));
        } else if self.scenario.has_liar() {
            events.extend(honest().map(Event::Answer));
            for height in [self.scenario.first_height(), *height] {
                let lie = Reply::lie(height);
                let shown = [Shown::Nothing, Shown::All, Shown::SignedAnew, Shown::FarOff];
                let kinds = if self.scenario.is_plain() { 1 } else { shown.len() };
                events.extend(shown[..kinds].iter().map(|shown| showing(lie, *shown)));
            }
        } else {
            events.extend([Event::Stall, Event::Overrule]);
            events.extend((0..self.scenario.blocks).map(Event::Valid));
            for reply in honest() {
                let each = node.sent.since(reply.height.back(1)).iter().map(Shown::One);
                events
                    .extend(each.chain([Shown::Nothing, Shown::All]).map(|it| showing(reply, it)));
            }
        }
    }
}

/// What a forger of the old committee's keys can do to a node at `height`: it stalls the node, and
/// answers for any validator, the node's own included.
fn forgeries(height: Height) -> impl Iterator<Item = Event> {
    let forged =
        move |from| Event::Answer(Reply { from, shown: Shown::Forged, ..Reply::lie(height) });
    (0..=LIAR).map(forged).chain([Event::Stall])
}
