//! Checks what peers forward to this node's lane, since anyone may send it and forgeries are dear.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use keyturn_chain::control::{Control, Dropped, Ruling};
use keyturn_chain::{AccountId, Genesis, Height, Transfer};
use keyturn_ledger::{Admissibility, Admitting, Bundle, Refusal, State, cost};
use keyturn_storage::ReferenceLog;

use super::key_changes::KeyChanges;
use super::pre_verifier::MANY_FORGERIES;
use crate::{Done, Peer};

/// How long a core is busy with these checks at a time, if the transfers are genuine. All of a slice is
/// verified together, which halves the cost of each signature.
const SLICE: Duration = Duration::from_millis(8);
/// One peer's part of a slice. Its forgeries take seven times as long.
const PEER_SLICE: Duration = Duration::from_millis(2);
/// A peer's forgeries and old repeats may cost this much a height, and so may its control messages. No
/// more of that kind is checked then. An honest node forwards only what it has checked itself.
const PEER_WASTE: Duration = Duration::from_millis(10);
/// What a repeat costs that only the log shows: two reads from the disk.
const LOGGED_REPEAT: Duration = Duration::from_micros(50);

pub(super) struct Forwarded {
    /// Long orders are public and stay validly signed, so anyone could fill a lane with old ones.
    log: Arc<dyn ReferenceLog>,
    /// Each core may have one slice, so a peer's forgeries cost no core much more than their allowance.
    idle_cores: usize,
    window_blocks: u64,
    max_block_bytes: usize,
    /// They take turns, so a long one holds up no other.
    waiting: VecDeque<Parcel>,
    waiting_bytes: usize,
    /// What may be fit at the next height, since its sender may be a block ahead.
    early: Vec<Parcel>,
    early_bytes: usize,
    /// Second tries count apart, so that they take nothing from what their peer sends now.
    spent: BTreeMap<(Peer, bool), Spent>,
}

/// Forwarded transfers that have passed the gate, for any thread to verify.
#[derive(Debug)]
pub struct PassedSlice {
    /// That of the state whose gate they have passed.
    height: Height,
    turns: Vec<Parcel>,
    admitting: Admitting,
    log: Arc<dyn ReferenceLog>,
}

#[derive(Debug)]
pub struct VerifiedPasses {
    height: Height,
    turns: Vec<Parcel>,
    /// One for each member of each transfer.
    answers: Vec<Admissibility>,
}

impl PassedSlice {
    pub(super) fn run(self) -> VerifiedPasses {
        let Self { height, turns, mut admitting, log } = self;
        // While the index lags, the lane carries old repeats too, and execution drops them.
        if let Some(answer) = admitting.query().and_then(|query| log.answer(query)) {
            admitting.take_answer(answer);
        }
        let answers = admitting.verify_members(transfers_of(&turns));
        VerifiedPasses { height, turns, answers }
    }
}

fn transfers_of(turns: &[Parcel]) -> impl Iterator<Item = &Transfer> {
    turns.iter().flat_map(|turn| &turn.rest.transfers)
}

/// What is left of one forwarded bundle.
#[derive(Debug)]
struct Parcel {
    from: Peer,
    rest: Bundle,
    /// What it took when it was whole.
    bytes: usize,
    is_last_try: bool,
}

/// What one peer has cost at this height, beyond valid transfers.
#[derive(Default)]
struct Spent {
    forgeries: Duration,
    reads: Duration,
    /// The sender of each forged transfer.
    forged: Vec<AccountId>,
    controls: Duration,
    forged_controls: usize,
}

impl Parcel {
    fn new(from: Peer, rest: Bundle, is_last_try: bool) -> Self {
        let bytes = size_of::<Self>() + borsh::object_length(&rest).expect("it has a length");
        Self { from, rest, bytes, is_last_try }
    }
}

impl Forwarded {
    pub fn new(genesis: &Genesis, cores: usize, log: Arc<dyn ReferenceLog>) -> Self {
        Self {
            log,
            idle_cores: cores,
            window_blocks: genesis.window_blocks,
            max_block_bytes: genesis.max_block_bytes as usize,
            waiting: VecDeque::new(),
            waiting_bytes: 0,
            early: Vec::new(),
            early_bytes: 0,
            spent: BTreeMap::new(),
        }
    }

    pub fn push(&mut self, from: Peer, bundle: Bundle) {
        self.queue(Parcel::new(from, bundle, false));
    }

    /// Only if there is room. Its sender offers again what is lost.
    fn queue(&mut self, parcel: Parcel) {
        if self.waiting_bytes < self.max_block_bytes / 2 {
            self.waiting_bytes += parcel.bytes;
            self.waiting.push_back(parcel);
        }
    }

    pub fn has_work(&self) -> bool {
        !self.waiting.is_empty() && self.idle_cores > 0
    }

    /// Gives every peer a new allowance, and what came early its second try.
    pub fn advance(&mut self, max_block_bytes: u32) {
        self.max_block_bytes = max_block_bytes as usize;
        self.spent.clear();
        self.waiting.extend(self.early.drain(..));
        self.waiting_bytes += std::mem::take(&mut self.early_bytes);
    }

    /// The next slice, if there is work and a core for it. [`Self::on_verified`] must get its outcome.
    pub fn next_slice(&mut self, state: Option<&State>) -> Option<PassedSlice> {
        let Some(state) = state else {
            (self.waiting, self.waiting_bytes) = Default::default();
            return None;
        };
        let turns = self.has_work().then(|| self.take_turns())?;
        self.idle_cores -= 1;
        let admitting = state.admit_many(transfers_of(&turns));
        Some(PassedSlice { height: state.height(), turns, admitting, log: self.log.clone() })
    }

    /// Tells what of a slice the open height would accept, if anything.
    pub fn on_verified(
        &mut self,
        VerifiedPasses { height, turns, answers }: VerifiedPasses,
        state: Option<&State>,
        key_changes: &KeyChanges,
        out: &mut dyn FnMut(Done),
    ) {
        self.idle_cores += 1;
        let Some(state) = state else { return };
        let (mut answers, mut fit) = (answers.into_iter(), Bundle::default());
        let released = height.back(self.window_blocks);
        for Parcel { from, rest, is_last_try, .. } in turns {
            let spent = self.spent.entry((from, is_last_try)).or_default();
            let was_suspect = spent.suspicion(from, key_changes).is_some();
            fit.controls.extend(spent.check_controls(state, rest.controls));
            let judged = Vec::from_iter(rest.transfers.into_iter().map(|transfer| {
                let members = answers.by_ref().take(transfer.order.member_count());
                (transfer, spent.count_reads(members, released))
            }));
            let early = spent.sort(judged.into_iter(), key_changes, &mut fit.transfers);
            if let Some(suspicion) = spent.suspicion(from, key_changes).filter(|_| !was_suspect) {
                out(suspicion);
            }
            match is_last_try {
                false if height == state.height() => self.keep_for_next_height(from, early),
                // The next height has come while they were being verified.
                false if !early.is_empty() => {
                    let bundle = Bundle { controls: Vec::new(), transfers: early };
                    self.queue(Parcel::new(from, bundle, true));
                }
                _ => {}
            }
        }
        if fit != Bundle::default() {
            out(Done::Carry(fit));
        }
    }

    /// The first items of the oldest parcels, as many as make a slice.
    fn take_turns(&mut self) -> Vec<Parcel> {
        let (mut turns, mut left, mut peers_left) = (Vec::new(), SLICE, BTreeMap::new());
        for _ in 0..self.waiting.len() {
            let Some(mut parcel) = self.waiting.pop_front_if(|_| !left.is_zero()) else { break };
            let Parcel { from, is_last_try, .. } = parcel;
            let spent = self.spent.entry((from, is_last_try)).or_default();
            if spent.controls >= PEER_WASTE {
                parcel.rest.controls.clear();
            }
            if spent.forgeries + spent.reads >= PEER_WASTE {
                let unchecked = std::mem::take(&mut parcel.rest.transfers);
                (!is_last_try).then(|| self.keep_for_next_height(from, unchecked));
            }
            let budget = peers_left.entry((from, is_last_try)).or_insert(PEER_SLICE);
            let (before, rest) = (*budget, take(&mut parcel.rest, budget));
            left = left.saturating_sub(before - *budget);
            turns.push(Parcel { rest, ..parcel });
            if parcel.rest == Bundle::default() {
                self.waiting_bytes -= parcel.bytes;
            } else {
                self.waiting.push_back(parcel);
            }
        }
        turns
    }

    fn keep_for_next_height(&mut self, from: Peer, transfers: Vec<Transfer>) {
        if !transfers.is_empty() && self.early_bytes < self.max_block_bytes / 8 {
            let parcel = Parcel::new(from, Bundle { controls: Vec::new(), transfers }, true);
            self.early_bytes += parcel.bytes;
            self.early.push(parcel);
        }
    }
}

impl Spent {
    /// Those of `controls` that the open height would neither drop nor refuse.
    fn check_controls(&mut self, state: &State, mut controls: Vec<Control>) -> Vec<Control> {
        controls.retain(|control| {
            let ruling = state.governance().dry_run(control);
            self.controls += cost::of_control(control);
            self.forged_controls += usize::from(ruling == Err(Dropped::BadSignature));
            matches!(ruling, Ok(Ruling::Applied | Ruling::Unchanged))
        });
        controls
    }

    /// Counts the `members` of one transfer that repeat a block up to `released`, and returns the verdict
    /// on the whole: fit if any is, and a repeat only if all are.
    fn count_reads(
        &mut self,
        members: impl Iterator<Item = Admissibility>,
        released: Height,
    ) -> Admissibility {
        let rank = |member: &Admissibility| match member {
            Admissibility::Fit => 0,
            Admissibility::Refused(_) => 1,
            Admissibility::Repeat(first) => {
                self.reads += LOGGED_REPEAT * u32::from(first.height <= released);
                2
            }
        };
        members.min_by_key(rank).expect("a transfer has a member")
    }

    /// Moves the transfers that are fit to `fit`, and returns those that the next block may make so.
    fn sort(
        &mut self,
        judged: impl Iterator<Item = (Transfer, Admissibility)>,
        key_changes: &KeyChanges,
        fit: &mut Vec<Transfer>,
    ) -> Vec<Transfer> {
        let mut early = Vec::new();
        for (transfer, answer) in judged {
            match answer {
                Admissibility::Fit => fit.push(transfer),
                Admissibility::Refused(Refusal::Signature(_)) => {
                    if !key_changes.includes(&transfer.order.sender) {
                        self.forgeries += cost::of_forgery(&transfer);
                        self.forged.push(transfer.order.sender);
                    }
                    early.push(transfer);
                }
                Admissibility::Refused(
                    Refusal::UnknownSender
                    | Refusal::TooFarAhead { .. }
                    | Refusal::NeedsVersion3
                    | Refusal::NeedsVersion4
                    | Refusal::NeedsVersion5
                    | Refusal::CreatedAhead { .. }
                    | Refusal::LastingLimit
                    | Refusal::OutOfTurn
                    | Refusal::Frozen
                    | Refusal::BrokenBulk
                    | Refusal::Suspended
                    | Refusal::NotGranted,
                ) => early.push(transfer),
                Admissibility::Refused(_) | Admissibility::Repeat(_) => {}
            }
        }
        early
    }

    fn suspicion(&self, from: Peer, key_changes: &KeyChanges) -> Option<Done> {
        let Peer::Validator(id) = from else { return None };
        if self.forged_controls >= MANY_FORGERIES {
            return Some(Done::ControlFlood(id));
        }
        let senders = self.forged.get(..MANY_FORGERIES).filter(|_| key_changes.is_complete())?;
        Some(Done::Forgeries(id, senders.to_vec()))
    }
}

/// The first items of `bundle`, until they have used up `budget`.
fn take(bundle: &mut Bundle, budget: &mut Duration) -> Bundle {
    let mut fits = |cost| {
        let had_room = !budget.is_zero();
        *budget = budget.saturating_sub(cost);
        had_room
    };
    let controls = bundle.controls.iter().take_while(|it| fits(cost::of_control(it))).count();
    let transfers = bundle.transfers.iter().take_while(|it| fits(cost::of_transfer(it))).count();
    Bundle {
        controls: bundle.controls.drain(..controls).collect(),
        transfers: bundle.transfers.drain(..transfers).collect(),
    }
}
