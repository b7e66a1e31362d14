//! Fetches history from peers, and serves it to them.

use borsh::{BorshDeserialize, BorshSerialize};

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub enum Request {
    Status,
}

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub enum Response {
    Unavailable,
}
