//! Checks forwarded bundles a slice at a time, since anyone may send them and forgeries are dear.

use std::collections::VecDeque;

use keyturn_chain::Genesis;
use keyturn_chain::control::Ruling;
use keyturn_ledger::{Admissibility, Bundle, State};

/// How long a proposal may have to wait behind vetting.
const SLICE_TRANSFERS: usize = 256;
const SLICE_CONTROLS: usize = 8;

pub(super) struct Vetting {
    max_bytes: usize,
    bytes: usize,
    /// They take turns, so a long one holds up no other.
    waiting: VecDeque<(Bundle, usize)>,
}

impl Vetting {
    pub fn new(genesis: &Genesis) -> Self {
        Self { max_bytes: genesis.max_block_bytes as usize / 2, bytes: 0, waiting: VecDeque::new() }
    }

    /// Queues a bundle, if there is room. Its sender offers again what is lost.
    pub fn push(&mut self, bundle: Bundle) {
        if self.bytes < self.max_bytes {
            let bytes =
                size_of::<Bundle>() + borsh::object_length(&bundle).expect("it has a length");
            self.bytes += bytes;
            self.waiting.push_back((bundle, bytes));
        }
    }

    pub fn has_work(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Takes the next slice, and returns what of it the open height would accept, if anything.
    pub fn vet_some(&mut self, state: Option<&State>) -> Option<Bundle> {
        let (mut rest, bytes) = self.waiting.pop_front()?;
        let slice = Bundle {
            controls: rest.controls.drain(..rest.controls.len().min(SLICE_CONTROLS)).collect(),
            transfers: rest.transfers.drain(..rest.transfers.len().min(SLICE_TRANSFERS)).collect(),
        };
        let offered = count(&slice);
        let fit = state.map(|state| vet(state, slice)).unwrap_or_default();
        // An honest node forwards only what it has checked itself.
        if count(&rest) > 0 && 2 * count(&fit) >= offered {
            self.waiting.push_back((rest, bytes));
        } else {
            self.bytes -= bytes;
        }
        (count(&fit) > 0).then_some(fit)
    }
}

fn count(bundle: &Bundle) -> usize {
    bundle.controls.len() + bundle.transfers.len()
}

/// Drops from `bundle` all that the open height would drop or refuse.
fn vet(state: &State, mut bundle: Bundle) -> Bundle {
    let mut admissions = state.admit_many(&bundle.transfers).verify(&bundle.transfers).into_iter();
    bundle.transfers.retain(|_| admissions.next() == Some(Admissibility::Fit));
    let governance = state.governance();
    bundle.controls.retain(|control| {
        matches!(governance.dry_run(control), Ok(Ruling::Applied | Ruling::Unchanged))
    });
    bundle
}
