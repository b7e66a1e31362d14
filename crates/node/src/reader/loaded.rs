//! Old blocks that were lately read from disk.
//!
//! A receipt costs hashing its whole block, and whoever reconciles or resends asks for many of one
//! block in a row.

use std::sync::Arc;

use keyturn_chain::{Body, Header, Height, TransferId};
use keyturn_protocol::executor::Committed;

use super::newest::{Newest, bytes_in_memory};

const MAX_BLOCKS: usize = 32;
const MAX_BYTES: usize = 16 << 20;

pub struct LoadedBlock {
    pub block: Arc<Committed>,
    ids: Vec<TransferId>,
}

pub struct Loaded(Newest<LoadedBlock>);

impl Default for Loaded {
    fn default() -> Self {
        Self(Newest::new(MAX_BLOCKS, MAX_BYTES))
    }
}

impl LoadedBlock {
    pub fn new(header: Header, body: Body) -> Self {
        let transfers = body.transfers.iter().map(|(transfer, _)| transfer);
        let ids = transfers.map(|transfer| transfer.order.id()).collect();
        Self { block: Arc::new(Committed::of(header, body)), ids }
    }
}

impl Loaded {
    pub fn push(&mut self, loaded: LoadedBlock) {
        let bytes = bytes_in_memory(&loaded.block.body, loaded.block.overview.bytes);
        self.0.push(loaded, bytes);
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
