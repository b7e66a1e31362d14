//! Checks what peers forward to this node's lane, since anyone may send it and forgeries are dear.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use keyturn_chain::Genesis;
use keyturn_chain::control::Ruling;
use keyturn_ledger::{Admissibility, Bundle, Refusal, State, cost};

use crate::admission::{Census, OpeningRation};
use crate::{Done, Peer};

/// How long a proposal may have to wait behind these checks, if the transfers are genuine.
const SLICE: Duration = Duration::from_millis(2);
/// A peer's forgeries and control messages may cost this much a height. The rest of what it
/// forwards then is dropped. An honest node forwards only what it has checked itself.
const PEER_WASTE: Duration = Duration::from_millis(10);

pub(super) struct Forwarded {
    max_block_bytes: u32,
    bytes: usize,
    /// They take turns, so a long one holds up no other.
    waiting: VecDeque<(Peer, Bundle, usize)>,
    wasted: BTreeMap<Peer, Duration>,
    /// A guest can forward openings, and so would get round the ration of admission.
    openings: OpeningRation,
}

impl Forwarded {
    pub fn new(genesis: &Genesis) -> Self {
        let max_block_bytes = genesis.max_block_bytes;
        let (waiting, wasted) = Default::default();
        Self { max_block_bytes, bytes: 0, waiting, wasted, openings: OpeningRation::new(genesis) }
    }

    /// Queues a bundle, if there is room. Its sender offers again what is lost.
    pub fn push(&mut self, from: Peer, bundle: Bundle) {
        if self.bytes < self.max_block_bytes as usize / 2 {
            let bytes =
                size_of::<Bundle>() + borsh::object_length(&bundle).expect("it has a length");
            self.bytes += bytes;
            self.waiting.push_back((from, bundle, bytes));
        }
    }

    pub fn has_work(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Gives every peer a new allowance.
    pub fn advance(&mut self, max_block_bytes: u32) {
        self.max_block_bytes = max_block_bytes;
        self.wasted.clear();
    }

    /// Checks the next slice, and tells what of it the open height would accept, if anything.
    pub fn check_some(&mut self, state: Option<&State>, out: &mut dyn FnMut(Done)) {
        let (mut budget, mut fit) = (SLICE, Bundle::default());
        while !budget.is_zero()
            && let Some((from, mut rest, bytes)) = self.waiting.pop_front()
        {
            let wasted = self.wasted.entry(from).or_default();
            match state.filter(|_| *wasted < PEER_WASTE) {
                Some(state) => {
                    *wasted += check(state, take(&mut rest, &mut budget), &mut fit);
                    if let (Peer::Validator(id), true) = (from, *wasted >= PEER_WASTE) {
                        out(Done::WastefulForwards(id));
                    }
                }
                None => rest = Bundle::default(),
            }
            if rest == Bundle::default() {
                self.bytes -= bytes;
            } else {
                self.waiting.push_back((from, rest, bytes));
            }
        }
        state.into_iter().for_each(|state| self.openings.observe(Census::of(state)));
        fit.transfers.retain(|transfer| self.openings.allows(transfer));
        if fit != Bundle::default() {
            out(Done::Carry(fit));
        }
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

/// Adds to `fit` what of `slice` the open height would neither drop nor refuse. Returns the waste.
fn check(state: &State, slice: Bundle, fit: &mut Bundle) -> Duration {
    let mut waste: Duration = slice.controls.iter().map(cost::of_control).sum();
    let answers = state.admit_many(&slice.transfers).verify(&slice.transfers);
    for (transfer, answer) in slice.transfers.into_iter().zip(answers) {
        match answer {
            Admissibility::Fit => fit.transfers.push(transfer),
            Admissibility::Refused(Refusal::Signature(_)) => waste += cost::of_forgery(&transfer),
            _ => {}
        }
    }
    fit.controls.extend(slice.controls.into_iter().filter(|control| {
        matches!(state.governance().dry_run(control), Ok(Ruling::Applied | Ruling::Unchanged))
    }));
    waste
}
