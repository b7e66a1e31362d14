//! Lean bodies: those that are [mostly signatures](Body::is_mostly_signatures) come without them, and
//! all others as they are. That is all that it takes to bring a state forward.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::{Body, Height, Tree, Witnesses, decode, encode};

use crate::ChainReader;

/// What it takes to read a stored body without reading its witnesses.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WitnessNote {
    tree: Tree,
    /// Where they end in the body's encoding.
    end: u64,
}

impl WitnessNote {
    /// `tree` is that of the body's contents. Only a body that is mostly signatures gets a note.
    pub fn of(body: &Body, tree: Option<Tree>) -> Option<Self> {
        let tree = tree.filter(|_| body.is_mostly_signatures())?;
        Some(Self { tree, end: body.witnesses_end() as u64 })
    }
}

/// The lean body of `height`, by the store's note. Damage may go unnoticed.
pub fn unchecked_lean_body<R: ChainReader + ?Sized>(chain: &R, height: Height) -> Option<Body> {
    decode(&lean_part(chain, height, 0..usize::MAX)?).ok()
}

/// The encoding of the lean body of `height`, if the store's note gives the one that its header names.
pub fn lean_bytes<R: ChainReader + ?Sized>(chain: &R, height: Height) -> Option<Vec<u8>> {
    let (bytes, header) = (lean_part(chain, height, 0..usize::MAX)?, chain.header(height).ok()??);
    decode::<Body>(&bytes).ok()?.contents().check(&header).is_ok().then_some(bytes)
}

/// Some of [`lean_bytes`], unchecked. It reads no more than those.
pub fn lean_part<R: ChainReader + ?Sized>(
    chain: &R,
    height: Height,
    range: Range<usize>,
) -> Option<Vec<u8>> {
    /// Enough of an encoding for its clock, its batches and the form of its witnesses.
    const START_BYTES: usize = 64;
    let WitnessNote { tree, end } = chain.witness_note(height)?;
    let part = |range| chain.body_part(height, range).ok().flatten();
    let start = part(0..START_BYTES).filter(|start| !Body::is_pruned_encoding(start))?;
    let (clock_ms, batches) = BorshDeserialize::deserialize(&mut &start[..]).ok()?;
    let start = Body { clock_ms, batches, witnesses: Witnesses::Pruned(tree), ..Body::default() };
    let start = &encode(&start)[..start.witnesses_end()];
    let stored = |at: usize| at.saturating_sub(start.len()).saturating_add(end as usize);
    let rest = part(stored(range.start)..stored(range.end))?;
    Some([&start[range.start.min(start.len())..range.end.min(start.len())], &rest].concat())
}
