//! One honest validator: its core, its disk, and the checks on all that it signs.

use keyturn_chain::{Ballot, Height, Statement};
use keyturn_consensus::{Action, Core, Guarding, Input, Proposal, Standing, Start, keeps_from};
use keyturn_crypto::Keyring;
use keyturn_protocol::{Record, Recovered};
use keyturn_signer::{Coverage, Guard, Guarded, Label, Renewal, Tenure};

use super::event::{Event, GuardFate, RecordFate};
use super::statements::{Id, Statements, block};
use super::world::{HANDOVER, LIAR, Reply, Shown, World};
use crate::sim::MemoryLog;

pub type Verdict<T = ()> = Result<T, String>;

/// Why a process counts as faulty where it has forgotten votes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Excuse {
    /// It has met a stall after a rollback of which it has found no trace.
    NoTrace,
    /// Its operator has resumed it.
    Overruled,
}

#[derive(Debug, Clone, Copy, Default)]
pub struct Disk {
    pub votes: Statements,
    pub certificates: Statements,
    pub lost: bool,
}

#[derive(Debug, Clone)]
pub struct Node {
    pub core: Core,
    pub disk: Disk,
    /// The certificates of the open height that this process holds.
    pub held: Statements,
    /// The prepare votes on the blocks that it has found unrivalled there.
    pub unrivalled: Statements,
    /// All that any process of this validator has signed.
    pub sent: Statements,
    /// The highest height at which it signed something that its disk has since lost.
    pub forgotten: Height,
    pub lost_disks: u8,
    /// What became of its record when it last lost its disk.
    pub fate: Option<RecordFate>,
    /// What its signer's guard has lost with no trace.
    guard_lacks: Statements,
    pub has_taken_over: bool,
    excuse: Option<Excuse>,
    /// Whether it has signed where it had forgotten votes, with no excuse.
    pub has_lapsed: bool,
    /// Whether this process knows a later committee than that of its open height.
    pub is_superseded: bool,
    /// Whether any process of this validator has been told that it was left behind.
    pub was_left_behind: bool,
}

/// The model's own reading of the rule, apart from the product's.
fn contradicts(a: Statement, b: Statement) -> bool {
    let is_prepare = |it: Statement| matches!(it.ballot, Ballot::Prepare(_));
    a.round == b.round && a.ballot != b.ballot && is_prepare(a) == is_prepare(b)
}

/// The guard of a signer that has just started.
fn guard_with(votes: Statements, coverage: Coverage, world: &World) -> Guard<MemoryLog> {
    let records = votes.iter().map(|id| Record::Signed(world.vote(0, id.statement()))).collect();
    let held = Recovered { records, ..Recovered::default() };
    Guard::new(MemoryLog::default(), &held, Label { coverage, ..Label::default() })
}

impl Node {
    /// A validator that has just begun to vote at `height`.
    pub fn new(height: Height, world: &World) -> Verdict<Self> {
        let none = Statements::default();
        let mut node = Self {
            core: Core::new(world.start(none, false)),
            disk: Disk::default(),
            held: none,
            unrivalled: none,
            sent: none,
            forgotten: Height::GENESIS,
            lost_disks: 0,
            fate: None,
            guard_lacks: none,
            has_taken_over: false,
            excuse: None,
            has_lapsed: false,
            is_superseded: false,
            was_left_behind: false,
        };
        node.reboot(height, world)?;
        Ok(node)
    }

    pub fn after(&self, event: Event, world: &World) -> Verdict<Self> {
        let (mut next, open) = (self.clone(), self.core.height());
        match event {
            Event::Reboot => next.reboot(open, world)?,
            Event::LoseDisk(open, fate) => next.lose_disk(open, fate, world)?,
            Event::TakeOver(open) => next.take_over(open, world)?,
            Event::Resume(reply) => {
                let steps = [Event::Stall, Event::Answer(reply), Event::Answer(Reply::lie(open))];
                next = steps.into_iter().try_fold(next, |node, step| node.after(step, world))?;
            }
            _ => {
                let is_traceless =
                    self.fate.is_some_and(RecordFate::leaves_no_trace) && !self.disk.lost;
                next.was_left_behind |= event == Event::LeftBehind;
                // A stall on the word of a superseded committee excuses nothing beyond it.
                if event == Event::Commit && open == HANDOVER && self.is_superseded {
                    (next.excuse, next.is_superseded) = (None, false);
                }
                match event {
                    Event::Certificate(id) => next.held.insert(id),
                    Event::Unrivalled(id) => next.unrivalled.insert(id),
                    Event::Commit => (next.held, next.unrivalled) = Default::default(),
                    Event::LaterCommittee => next.is_superseded = true,
                    Event::Stall if is_traceless => {
                        next.excuse = next.excuse.or(Some(Excuse::NoTrace))
                    }
                    Event::Overrule if self.core.standing() == Standing::HeldBack => {
                        next.excuse = Some(Excuse::Overruled)
                    }
                    _ => {}
                }
                self.inputs(event, world)
                    .into_iter()
                    .try_for_each(|input| next.step(input, world))?;
                match event {
                    Event::Commit => next.restore_certificates(world)?,
                    Event::GiveUp => next.check_no_round_is_left_open()?,
                    Event::Answer(_) if self.is_superseded => next.check_not_misled(self)?,
                    _ => {}
                }
            }
        }
        Ok(next)
    }

    /// What becomes of it if it crashes with only the first few writes of `event` on disk.
    pub fn after_torn_writes(&self, event: Event, world: &World) -> Verdict<Vec<Self>> {
        let mut core = self.core.clone();
        let mut actions: Vec<_> =
            self.inputs(event, world).into_iter().flat_map(|input| core.step(input)).collect();
        actions.retain(|action| matches!(action, Action::Sign(_) | Action::Store(_)));
        let torn = |count: usize| {
            let mut next = self.clone();
            actions[..count].iter().try_for_each(|action| next.obey(action, world))?;
            next.reboot(self.core.height(), world).map(|()| next)
        };
        (1..actions.len()).map(torn).collect()
    }

    fn inputs(&self, event: Event, world: &World) -> Vec<Input> {
        match event {
            Event::Certificate(id) => vec![Input::Certificate(world.certificate(id))],
            Event::Proposal { block: number, prepared } => {
                let proposal =
                    Proposal { round: self.core.round(), block: block(number), prepared };
                vec![Input::Proposed(proposal), Input::Valid(proposal.block)]
            }
            Event::Valid(number) => vec![Input::Valid(block(number))],
            Event::Echo(id) => vec![Input::Echo(world.partly_prepared(id))],
            Event::Unrivalled(id) => vec![Input::Unrivalled(world.unrivalled(id))],
            Event::GiveUp => vec![Input::GiveUp],
            Event::Commit => {
                let open = self.core.height().next();
                vec![Input::Open(open, world.schedule(open).clone(), None)]
            }
            Event::LaterCommittee => vec![Input::LaterCommittee(HANDOVER.next())],
            Event::Stall => vec![Input::Stalled],
            Event::Overrule => vec![Input::Resume],
            Event::LeftBehind => vec![Input::LeftBehind],
            Event::Answer(reply) => {
                vec![Input::Answer(world.answer(&self.core, reply, self.sent))]
            }
            Event::Reboot | Event::LoseDisk(..) | Event::TakeOver(_) | Event::Resume(_) => {
                Vec::new()
            }
        }
    }

    /// With a signer, the product's code says what its guard's answer means for a node with no record.
    fn start(&mut self, open: Height, guarded: Option<Guarded>, world: &World) -> Verdict {
        let (mut guarding, mut fresh_keys) = (Guarding::None, Vec::new());
        if let Some(guarded) = guarded {
            let (renewal, mut log) =
                (Renewal::Taken(Keyring::default(), guarded), MemoryLog::lost());
            let mut recovered = log.held.clone();
            let tenure = Tenure::start(Some(renewal), &mut log, &mut recovered);
            guarding = tenure.expect("memory can be written").guarding();
            (self.disk.lost, fresh_keys) = (recovered.lost, recovered.fresh_keys);
        }
        self.core = Core::new(Start {
            guarding,
            fresh_keys,
            ..world.start(self.disk.votes, self.disk.lost)
        });
        (self.held, self.unrivalled, self.excuse, self.is_superseded) = Default::default();
        self.step(Input::Open(open, world.schedule(open).clone(), None), world)?;
        self.restore_certificates(world)
    }

    fn restore_certificates(&mut self, world: &World) -> Verdict {
        self.disk.certificates.at(self.core.height()).try_for_each(|id| {
            self.held.insert(id);
            self.step(Input::StoredCertificate(world.certificate(id)), world)
        })
    }

    /// An intact record holds all that peers could show, so it does not matter which of them answer.
    fn reboot(&mut self, height: Height, world: &World) -> Verdict {
        self.start(height, None, world)?;
        self.step(Input::Stalled, world)?;
        [1, LIAR].into_iter().try_for_each(|from| {
            let reply =
                Reply { from, height, voting: false, record_lost: false, shown: Shown::Nothing };
            self.step(Input::Answer(world.answer(&self.core, reply, self.sent)), world)
        })
    }

    fn lose_disk(&mut self, open: Height, fate: RecordFate, world: &World) -> Verdict {
        let (before, mut guarded) = (self.disk.votes, None);
        let old = self.sent.since(open.back(2)) - self.sent.since(open);
        self.disk = match fate {
            RecordFate::Kept => self.disk,
            RecordFate::Missing => Disk { lost: true, ..Disk::default() },
            RecordFate::RolledBack => Disk { votes: old, ..Disk::default() },
            RecordFate::Copied => Disk { votes: old, lost: true, ..Disk::default() },
            RecordFate::Guarded(fate) => {
                let (votes, coverage) = match fate {
                    GuardFate::Whole | GuardFate::Intact => (self.guard(), Coverage::All),
                    GuardFate::New => {
                        (self.sent.iter().last().into_iter().collect(), Coverage::SinceMade)
                    }
                    GuardFate::Restored => (old, Coverage::Unknown),
                    GuardFate::RolledBack => {
                        self.guard_lacks = self.sent.since(open);
                        (old, Coverage::All)
                    }
                    GuardFate::OfOtherKey | GuardFate::OfOwnKey => {
                        (Statements::default(), Coverage::SinceMade)
                    }
                };
                let mut guard = guard_with(votes, coverage, world);
                if matches!(fate, GuardFate::OfOtherKey | GuardFate::OfOwnKey) {
                    let made = world.public_key((fate == GuardFate::OfOtherKey).into());
                    guard.on_new_key(made, true).expect("memory can be written");
                }
                guarded = Some(Guarded { is_whole: fate == GuardFate::Whole, ..guard.guarded() });
                Disk { votes, ..Disk::default() }
            }
        };
        let forgotten = (before - self.disk.votes).iter().last().map(|id| id.statement().height);
        self.forgotten = self.forgotten.max(forgotten.unwrap_or_default());
        (self.lost_disks, self.fate) = (self.lost_disks + 1, Some(fate));
        self.start(open, guarded, world)
    }

    fn take_over(&mut self, open: Height, world: &World) -> Verdict {
        let mut guard = guard_with(self.guard(), Coverage::All, world);
        guard.on_settled(
            self.core.past_votes().settled_from.expect("only a settled node tells its height"),
        );
        (self.disk, self.has_taken_over) = (Disk { votes: self.guard(), ..Disk::default() }, true);
        self.start(open, Some(guard.guarded()), world)
    }

    /// Whether it has lost its disk, but none of its votes.
    pub fn has_kept_its_votes(&self) -> bool {
        self.fate.is_some_and(|fate| fate == RecordFate::Kept || fate.has_sound_guard())
    }

    /// What a signer's guard holds: all that it has signed at the two newest heights.
    fn guard(&self) -> Statements {
        let known = self.sent - self.guard_lacks;
        let newest = known.iter().last().map(|id| id.statement().height);
        known.since(newest.unwrap_or_default().back(1))
    }

    fn step(&mut self, input: Input, world: &World) -> Verdict {
        let actions = self.core.step(input);
        actions.iter().try_for_each(|action| self.obey(action, world))?;
        for action in actions {
            if let Action::Sign(request) = action {
                self.step(Input::Signed(request.sign().expect("it has its key")), world)?;
            }
        }
        if self.core.standing() == Standing::Twin {
            return Err("it stops for a twin that it lacks".into());
        }
        if self.core.standing() == Standing::HeldBack
            && self.fate.is_none_or(RecordFate::has_sound_guard)
        {
            return Err("it is held back with all its votes".into());
        }
        if self.core.is_record_lost() != self.disk.lost {
            return Err("its disk does not say whether its record is lost".into());
        }
        Ok(())
    }

    fn obey(&mut self, action: &Action, world: &World) -> Verdict {
        let id = |statement| Id::of(statement).ok_or(format!("it records {statement:?}"));
        match action {
            Action::Sign(request) => {
                let statement = request.statement();
                self.cast(id(statement)?, world)?;
                self.disk.votes = self.disk.votes.since(keeps_from(statement.height));
                self.disk.certificates = self.disk.certificates.since(keeps_from(statement.height));
            }
            Action::Adopt(vote) => self.disk.votes.insert(id(vote.statement)?),
            Action::Store(held) => self.disk.certificates.insert(id(held.statement)?),
            Action::MarkLost(lost) => {
                self.disk.lost = *lost;
                self.excuse.take_if(|excuse| *lost && *excuse == Excuse::NoTrace);
            }
            Action::Enter { .. } | Action::ForgetEarlierIds => {}
        }
        Ok(())
    }

    /// Rule R8: an answer under a superseded committee can at most make it vote at the handover.
    fn check_not_misled(&self, before: &Self) -> Verdict {
        let begins = |is_so: fn(&Core) -> bool| is_so(&self.core) && !is_so(&before.core);
        let what = if !self.disk.votes.is_within(self.sent) {
            "adopts a forged vote"
        } else if begins(Core::is_caught_up) {
            "takes itself for caught up"
        } else if begins(Core::is_voting) && self.core.height() != HANDOVER {
            "votes below the handover"
        } else if before.disk.lost && !self.disk.lost {
            "clears its mark"
        } else {
            return Ok(());
        };
        Err(format!("it {what} on the word of a superseded committee"))
    }

    /// Rule 4. A round that it leaves open is a dead end only once the last holder of its certificate
    /// is gone too, which takes more validators than the model has.
    fn check_no_round_is_left_open(&self) -> Verdict {
        let own = || self.disk.votes.at(self.core.height()).map(Id::statement);
        let ends = |it: Statement| !matches!(it.ballot, Ballot::Prepare(_));
        let is_open = |round: &u32| !own().any(|it| it.round.0 == *round && ends(it));
        let left = (0..=self.core.round().0).find(is_open);
        left.map_or(Ok(()), |round| Err(format!("it neither commits nor skips round {round}")))
    }

    fn cast(&mut self, id: Id, world: &World) -> Verdict {
        let statement = id.statement();
        let has_forgotten = statement.height <= self.forgotten;
        self.has_lapsed |= has_forgotten && self.excuse.is_none();
        if self.has_lapsed && !world.follows_lapses {
            return Err(format!("it signs {id:?} by itself, and has forgotten votes there"));
        }
        let guard = self.guard().iter().last().map(|newest| newest.statement().height.back(1));
        if self.fate.is_some_and(RecordFate::has_sound_guard) && Some(statement.height) < guard {
            return Err(format!("it asks its signer for {id:?}, below all that the guard holds"));
        }
        let known = if has_forgotten { self.disk.votes } else { self.sent };
        if let Some(old) =
            known.at(statement.height).find(|it| contradicts(it.statement(), statement))
        {
            return Err(format!("it signs {id:?} after {old:?}"));
        }
        self.sent.insert(id);
        self.guard_lacks = self.guard_lacks - Statements::from_iter([id]);
        self.disk.votes.insert(id);
        Ok(())
    }
}
