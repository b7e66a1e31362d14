//! Old blocks that were lately read from disk.
//!
//! A receipt costs hashing its whole block, and whoever reconciles or resends asks for many of one
//! block in a row.

use std::collections::VecDeque;
use std::sync::Arc;

use keyturn_chain::{Body, Header, Height, TransferId};
use keyturn_protocol::keeper::Committed;

const MAX_BLOCKS: usize = 32;
const MAX_BYTES: usize = 16 << 20;
/// About what a transfer takes in memory beyond its encoding, with its id and its part of the tree.
const TRANSFER_BYTES: usize = 200;

pub struct LoadedBlock {
    pub block: Arc<Committed>,
    ids: Vec<TransferId>,
    bytes: usize,
}

/// Newest first.
#[derive(Default)]
pub struct Loaded(VecDeque<LoadedBlock>);

impl LoadedBlock {
    pub fn new(header: Header, body: Body) -> Self {
        let transfers = body.transfers.iter().map(|(transfer, _)| transfer);
        let ids = transfers.clone().map(|transfer| transfer.order.id()).collect();
        let encoded = borsh::object_length(&body).expect("counting takes every write");
        let bytes = encoded + transfers.len() * TRANSFER_BYTES;
        let (contents, levels) = body.contents_and_paths();
        let (body, levels) = (body.into(), levels.into());
        let block = Arc::new(Committed { header, body, contents, levels, certificate: None });
        Self { block, ids, bytes }
    }
}

impl Loaded {
    /// The newest block is kept whatever its size.
    pub fn push(&mut self, block: LoadedBlock) {
        let mut bytes = block.bytes;
        let fits = |older: &&LoadedBlock| {
            bytes += older.bytes;
            bytes <= MAX_BYTES
        };
        self.0.truncate(self.0.iter().take(MAX_BLOCKS - 1).take_while(fits).count());
        self.0.push_front(block);
    }

    pub fn get(&self, height: Height) -> Option<Arc<Committed>> {
        let mut blocks = self.0.iter().map(|loaded| &loaded.block);
        blocks.find(|block| block.header.height == height).cloned()
    }

    pub fn find(&self, id: &TransferId) -> Option<(Height, u32)> {
        self.0.iter().find_map(|loaded| {
            let position = loaded.ids.iter().position(|held| held == id)?;
            Some((loaded.block.header.height, position as u32))
        })
    }
}
