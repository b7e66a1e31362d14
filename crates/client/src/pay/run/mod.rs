//! The rules of paying, as a machine with no I/O and no clock (journal/one-way-to-pay.md).
//!
//! A [`Run`] holds the payments of one bulk or list. Each passes the [checks](Check) that its name and its
//! account call for, and only one that has passed them all is [`State::Cleared`] to be signed. The run asks
//! [`Question`]s and orders [`Attempt`]s. Its shell answers with what it has verified, and says whether
//! silence was proof.

mod attempts;
mod judging;
mod questions;
#[cfg(test)]
mod sim;

use std::collections::{HashMap, VecDeque};
use std::ops::Range;

use keyturn_chain::{Action, Height, Life, Order, Reference, TransferId};
use keyturn_crypto::ProtocolVersion;
use keyturn_names::is_of_terms;

pub(super) use self::attempts::{Attempt, Ending, Member, Signing, slots};
use self::judging::Evidence;
pub(super) use self::judging::Seen;
pub(super) use self::questions::{Asked, Coverage, Payers, Question, Reply};
use super::{Paid, Payment};
use crate::fate::Proof;
use crate::log::Sender;
use crate::{Absence, Error, Fate, Names, Result};

/// What a run is for.
#[derive(Debug, Clone)]
pub(super) enum Goal {
    /// Paying for several callers. None waits for another's checks, or fails with it. Payments that are signed
    /// together make one atomic bulk if it `joins` them.
    Share {
        joins: bool,
    },
    List,
    /// Every attempt is one atomic bulk of them all.
    Whole,
    /// Sending these orders, which were signed elsewhere. They need no search if it `is_new`.
    Submit {
        orders: Vec<SignedOrder>,
        is_new: bool,
    },
    /// Making all checks, and sending nothing.
    LookUp {
        proof: Proof,
        is_signed: bool,
    },
}

#[derive(Debug, Clone)]
pub(super) struct SignedOrder {
    /// Those of its members.
    pub places: Range<usize>,
    pub last_valid: Height,
    pub life: Life,
}

/// What does not change during a run.
#[derive(Debug, Clone)]
pub(super) struct Setup {
    pub goal: Goal,
    pub window: u64,
    /// The protocol version of genesis.
    pub first_version: ProtocolVersion,
    /// Whether a client that pays under any spelling of a BIC can still have an order take effect.
    pub has_old_clients: bool,
    /// The remainder that all its last valid heights leave, which tells its orders from other runs'.
    pub slot: u64,
    /// A height that was verified before it began. No outcome up to there is its own.
    pub began: Height,
}

/// The newest verified block, and the shell's clock.
#[derive(Debug, Clone, Copy)]
pub(super) struct View {
    pub height: Height,
    pub time_ms: u64,
    pub block_ms: u64,
    pub version: ProtocolVersion,
    pub now_ms: u64,
}

/// What comes before a signature, in order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Check {
    /// A name with a BIC has too many spellings to ask for, so this finds those that the account has used. Every
    /// later check takes them, and so none can end the payment in ignorance of one.
    Names,
    /// The orders from before protocol version 5, which the chain would pay again.
    Earlier,
    /// Its outcome so far. Sending finds that too, so this is only for a run that may not send.
    Fate,
    /// No node answers for a payment that is at or below a dated account's floor.
    Floor,
    /// The chain would pay a retry that has another `created` (journal/bugs/dated-retry-paid-twice.md).
    Reuse,
    /// A transaction takes the spelling of its own message (journal/claims-of-transactions.md). The next checks
    /// are made while that claim is under way, so that the transaction can make the block after it.
    Claim,
    /// To the chain each spelling of a name is a reference of its own (journal/one-name-for-a-payment.md).
    Spellings,
    /// The claim has had its outcome.
    Claimed,
    /// A misspelt text makes no new payment.
    Misspelt,
}

const CHECKS: [Check; 9] = [
    Check::Names,
    Check::Earlier,
    Check::Fate,
    Check::Floor,
    Check::Reuse,
    Check::Claim,
    Check::Spellings,
    Check::Claimed,
    Check::Misspelt,
];

#[derive(Debug)]
enum State {
    /// It waits for the answer to a question.
    Waiting(Wait),
    /// Orders have its names, and it waits for what tells whether they are this payment.
    Seen(Box<Evidence>),
    /// It will not be sent, and waits for the statement, which may still show its outcome.
    Doubted(Box<Doubt>),
    /// Its claim is to be signed.
    Claimable,
    /// It waits only for its claim, or for the other claims that are under way.
    Claiming,
    /// It has passed every check.
    Cleared,
    Sent {
        last_valid: Height,
    },
    Ended(Paid),
}

/// What a payment can wait for. A run that asks one question at a time takes them in this order.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Wait {
    /// Further entries of the log, and orders, for its [`Evidence`].
    Log,
    Orders,
    /// A dated account's present floor.
    Sender,
    Names,
    Earlier,
    Fate,
    Reuse,
    Spellings,
    /// The statement, for its [`Doubt`].
    Proof,
    /// It is too old. That advises a new payment, so it takes a reference that has paid under no other time.
    LastUse,
    /// The creation time of the payment that has its reference.
    Holder,
    /// A block's time, after which its hold may find room.
    Room,
}

const WAITS: [Wait; 12] = [
    Wait::Log,
    Wait::Orders,
    Wait::Sender,
    Wait::Names,
    Wait::Earlier,
    Wait::Fate,
    Wait::Reuse,
    Wait::Spellings,
    Wait::Proof,
    Wait::LastUse,
    Wait::Holder,
    Wait::Room,
];

/// Why a payment will not be sent. It is looked up first, since the refusal of one that is paid would have
/// its caller mend it, and perhaps pay again.
#[derive(Debug, Clone)]
enum Doubt {
    /// Nodes have pruned the account's earlier orders, its index has a gap, or only the index
    /// shows the payment.
    Unlisted(Error),
    Unindexed(Error),
    BelowFloor,
    Redated,
    Misspelt(String),
    /// Another member of its atomic bulk has had an outcome without it.
    Apart,
    /// Its signature, which was made elsewhere, is of no more use.
    Lapsed {
        last_valid: Height,
        was_sent: bool,
    },
    /// Its order follows another, which no version from 5 on takes.
    Void,
}

/// What is known of a payment in any state.
#[derive(Debug, Clone, Copy, Default)]
struct Marks {
    /// A height up to which a dated account had not used its reference.
    checked: Height,
    /// When that was asked. A slow answer ages the check, though it brings no newer block.
    checked_ms: Option<u64>,
    /// The proof that it has had no outcome under protocol version 5 or later.
    absent: Option<Absence>,
    /// Whether it has passed all checks once, or its caller has just looked it up.
    has_passed: bool,
    is_looked_up: bool,
    was_sent: bool,
    claim: ClaimStage,
    /// Whether its outcome is under another spelling, which does not hold its own reference.
    is_under_former: bool,
}

impl Marks {
    fn note_check(&mut self, height: Height, at_ms: u64) {
        (self.checked, self.checked_ms) = (height, Some(at_ms));
    }

    /// How many blocks may have passed since its check.
    fn age_of_check(&self, view: &View) -> u64 {
        let passed_ms = self.checked_ms.map_or(0, |it| view.now_ms.saturating_sub(it));
        view.height.since(self.checked).max(passed_ms / view.block_ms.max(1))
    }
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
enum ClaimStage {
    #[default]
    Unsent,
    Sent,
    Weighed,
}

pub(super) struct Run<'a> {
    setup: Setup,
    /// As last proved.
    sender: Sender,
    payments: &'a [Payment],
    states: Vec<State>,
    marks: Vec<Marks>,
    /// For each kind of question, the places that wait for the next, and whether one is under way.
    queues: [(Vec<usize>, bool); WAITS.len()],
    /// The places that are claimable or cleared, in the order of their signing.
    ready: VecDeque<usize>,
    coverage: Coverage,
    /// The orders that have been read, or why they cannot be.
    orders: HashMap<TransferId, Result<Order>>,
    /// By place, the rare spellings of a name that the account has used.
    rare: HashMap<usize, Vec<Reference>>,
    /// Why it may have used more of them. No such name is then signed, or called unpaid.
    rare_gap: Option<Error>,
    sending: attempts::Sending,
    /// The places that have ended since the shell last asked, and how many have not.
    ended: Vec<usize>,
    open: usize,
    failure: Option<Error>,
}

impl<'a> Run<'a> {
    /// The payments must fit the sender's kind. Those that have a result in `known` keep it.
    pub fn new(
        setup: Setup,
        sender: Sender,
        payments: &'a [Payment],
        known: Option<Vec<Option<Paid>>>,
    ) -> Self {
        let (count, is_looked_up) = (payments.len(), known.is_some());
        let known = known.unwrap_or_else(|| vec![None; count]);
        assert_eq!(known.len(), count, "each payment has a place for its result");
        let state = |paid: Option<Paid>| paid.map_or(State::Cleared, State::Ended);
        let mut run = Self {
            marks: vec![Marks { checked: setup.began, is_looked_up, ..Marks::default() }; count],
            open: known.iter().filter(|it| it.is_none()).count(),
            states: known.into_iter().map(state).collect(),
            coverage: match sender.account.sent().count {
                0 => Coverage::Whole,
                _ => Coverage::Lives,
            },
            queues: Default::default(),
            ready: VecDeque::new(),
            orders: HashMap::new(),
            rare: HashMap::new(),
            rare_gap: None,
            sending: attempts::Sending::default(),
            ended: Vec::new(),
            failure: None,
            setup,
            sender,
            payments,
        };
        for place in 0..count {
            if run.result(place).is_none() {
                run.check_from(place, Check::Names);
            }
        }
        run
    }

    /// Has the payment at `place` wait for the first check from `first` on that it needs.
    fn check_from(&mut self, place: usize, first: Check) {
        let mut due = CHECKS.into_iter().filter(|&it| it >= first);
        let state = due.find_map(|check| self.state_for(place, check)).unwrap_or(State::Cleared);
        self.marks[place].has_passed |= matches!(state, State::Cleared);
        self.set(place, state);
        self.weigh_claim(place);
    }

    fn check_after(&mut self, place: usize, passed: Check) {
        let next = CHECKS.into_iter().find(|&it| it > passed);
        self.check_from(place, next.expect("the last check ends a payment"));
    }

    /// `None` if the payment needs no such check.
    fn state_for(&self, place: usize, check: Check) -> Option<State> {
        let (payment, marks, goal) = (&self.payments[place], self.marks[place], &self.setup.goal);
        let (name, waits) =
            (&payment.name, |wait, is_due: bool| is_due.then_some(State::Waiting(wait)));
        match check {
            Check::Floor => {
                self.is_below_floor(place).then(|| State::Doubted(Doubt::BelowFloor.into()))
            }
            _ if name.is_drawn() || matches!(goal, Goal::Submit { is_new: true, .. }) => None,
            Check::Reuse => waits(Wait::Reuse, self.is_dated() && self.can_be_redated(place)),
            _ if marks.has_passed => None,
            Check::Names => waits(Wait::Names, !marks.is_looked_up && self.names(place).has_rare()),
            Check::Earlier => waits(Wait::Earlier, self.sender.account.sent().count > 0),
            Check::Fate => waits(Wait::Fate, !matches!(goal, Goal::Share { .. } | Goal::List)),
            Check::Claim if let Some(gap) = self.rare_gap(place) => {
                Some(State::Doubted(Doubt::Unindexed(gap.clone()).into()))
            }
            Check::Claim if marks.claim != ClaimStage::Unsent => None,
            Check::Claim => self.claim(place).map(|_| State::Claimable),
            Check::Spellings => {
                waits(Wait::Spellings, !marks.is_looked_up && self.has_spellings(place))
            }
            Check::Claimed => (marks.claim == ClaimStage::Sent).then_some(State::Claiming),
            Check::Misspelt => {
                let right = name.text().filter(|_| !self.is_signed())?.right_spelling()?;
                Some(State::Doubted(Doubt::Misspelt(right).into()))
            }
        }
    }

    fn set(&mut self, place: usize, state: State) {
        let wait = match &state {
            State::Waiting(wait) => Some(*wait),
            State::Seen(evidence) => Some(evidence.wait()),
            State::Doubted(_) => Some(Wait::Proof),
            _ => None,
        };
        match (wait, &state) {
            (Some(wait), _) => self.queues[wait as usize].0.push(place),
            (_, State::Claimable | State::Cleared) => self.ready.push_back(place),
            (_, State::Ended(_)) => {
                self.ended.push(place);
                self.open -= 1;
            }
            _ => {}
        }
        self.states[place] = state;
    }

    fn end(&mut self, place: usize, paid: Paid) {
        self.set(place, State::Ended(paid));
    }

    fn refuse(&mut self, place: usize, cause: Error) {
        self.end(place, Paid::Refused(cause));
    }

    fn doubt(&mut self, place: usize, doubt: Doubt) {
        self.set(place, State::Doubted(doubt.into()));
    }

    /// Something that the payment at `place` needs cannot be had.
    fn fail(&mut self, place: usize, cause: Error) {
        match self.is_shared() {
            true => self.refuse(place, cause),
            false => _ = self.failure.get_or_insert(cause),
        }
    }

    fn names(&self, place: usize) -> Names<'a> {
        self.payments[place].name.names(self.setup.first_version)
    }

    fn rare_gap(&self, place: usize) -> Option<&Error> {
        self.rare_gap.as_ref().filter(|_| self.names(place).has_rare())
    }

    /// Whether its payments were signed elsewhere, after the checks of that signer.
    fn is_signed(&self) -> bool {
        matches!(self.setup.goal, Goal::Submit { .. } | Goal::LookUp { is_signed: true, .. })
    }

    fn is_shared(&self) -> bool {
        matches!(self.setup.goal, Goal::Share { .. })
    }

    fn is_dated(&self) -> bool {
        self.sender.floor().is_some()
    }

    fn is_below_floor(&self, place: usize) -> bool {
        self.payments[place].details.created.is_some_and(|it| self.sender.is_below_floor(it))
    }

    /// Whether the chain would take a retry with another `created` for a new order, where that matters.
    fn can_be_redated(&self, place: usize) -> bool {
        let payment = &self.payments[place];
        let is_timed = payment.details.created.is_some();
        let matters = match &payment.action {
            Action::Message(message) => message.purpose.amount().is_some(),
            Action::Pay { .. } | Action::Hold { terms: None, .. } => true,
            // A drafted one has the time of the order that it withdraws, which may be that very retry.
            Action::Cancel => is_timed && !self.is_signed(),
            // A hold ends only once.
            Action::Accept(_) | Action::Decline(_) => false,
            _ => is_timed,
        };
        matters && !is_of_terms(payment.reference())
    }

    fn is_logged(&self, height: Height) -> bool {
        self.sender.log_since <= height
    }

    /// Whether no payment waits for an answer.
    fn is_quiet(&self) -> bool {
        self.queues.iter().all(|(places, is_asked)| places.is_empty() && !is_asked)
    }

    /// The reference that the payment at `place` must claim. Any client pays under a member id.
    fn claim(&self, place: usize) -> Option<Reference> {
        let name = &self.payments[place].name;
        let is_needed = self.setup.has_old_clients || !name.has_bic();
        name.as_transaction().filter(|_| is_needed)?.claim
    }

    pub fn result(&self, place: usize) -> Option<&Paid> {
        if let State::Ended(paid) = &self.states[place] { Some(paid) } else { None }
    }

    /// The places that have ended since the last call. Those of an atomic bulk are final only with the run.
    pub fn take_ended(&mut self) -> Vec<usize> {
        match matches!(self.setup.goal, Goal::Whole) && self.open > 0 {
            true => Vec::new(),
            false => std::mem::take(&mut self.ended),
        }
    }

    /// Whether it has reached its goal. It fails if it cannot.
    pub fn is_over(&self) -> Result<bool> {
        let is_looked_up = matches!(self.setup.goal, Goal::LookUp { .. }) && self.is_quiet();
        self.failure.clone().map_or(Ok(self.open == 0 || is_looked_up), Err)
    }

    pub fn into_results(self) -> Vec<Paid> {
        let paid = |state| if let State::Ended(paid) = state { paid } else { panic!("it is open") };
        self.states.into_iter().map(paid).collect()
    }

    /// The proof that the payment at `place` has had no outcome in what the search of the account's earlier
    /// orders must have `covered`, or since.
    fn absence(&self, place: usize, covered: Coverage) -> Option<Absence> {
        let is_dated = self.payments[place].details.created.is_some();
        let is_whole = (is_dated || self.coverage >= covered) && self.rare_gap(place).is_none();
        self.marks[place].absent.filter(|_| is_whole)
    }

    /// What a look-up has shown of each payment.
    pub fn fates(&self) -> Vec<Fate> {
        let fate = |place| match (self.result(place), self.absence(place, Coverage::Whole)) {
            (Some(Paid::Now(record) | Paid::Before(record)), _) => Fate::Made(*record),
            (Some(Paid::Conflict(record)), _) => Fate::Taken(*record),
            (Some(Paid::Refused(Error::TooOld)), Some(absence)) => Fate::TooOld(absence),
            (Some(Paid::Refused(cause)), _) => Fate::Hidden(cause.clone()),
            (None, Some(absence)) => Fate::Unpaid(absence),
            (None, None) => Fate::Unshown,
        };
        (0..self.states.len()).map(fate).collect()
    }
}
