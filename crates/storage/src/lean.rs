//! Lean bodies: those that are [mostly signatures](Body::is_mostly_signatures) come without them, and
//! all others as they are. That is all that it takes to bring a state forward.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::{Body, Height, Tree, Witnesses};

use crate::{ChainReader, Proofs};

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

/// The lean body of `height`, as its header has it.
pub fn lean_body<R: ChainReader + ?Sized>(chain: &R, height: Height) -> io::Result<Option<Body>> {
    if let Some(body) = unchecked_lean_body(chain, height)
        && chain.header(height)?.is_some_and(|header| body.contents().check(&header).is_ok())
    {
        return Ok(Some(body));
    }
    // Reading all of it tells a wrong note from damage, and has that mended.
    let mut body = chain.body(height)?;
    body.iter_mut().filter(|it| it.is_mostly_signatures()).for_each(Body::prune_witnesses);
    Ok(body)
}

/// The same by the store's note, if it has one. Damage may go unnoticed.
pub fn unchecked_lean_body<R: ChainReader + ?Sized>(chain: &R, height: Height) -> Option<Body> {
    /// Enough of an encoding for its clock, its batches and the form of its witnesses.
    const START_BYTES: usize = 64;
    let WitnessNote { tree, end } = chain.witness_note(height)?;
    let part = |range| chain.body_part(height, range).ok().flatten();
    let start = part(0..START_BYTES).filter(|start| !Body::is_pruned_encoding(start))?;
    let start = BorshDeserialize::deserialize(&mut &start[..]).ok()?;
    let rest = part(end as usize..usize::MAX)?;
    let (next, mut rest) = rest.split_first_chunk()?;
    let body = Body::read_after_witnesses(start, Witnesses::Pruned(tree), *next, &mut rest);
    body.ok().filter(|_| rest.is_empty())
}
