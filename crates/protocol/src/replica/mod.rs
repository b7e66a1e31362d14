//! Consensus for one node.

mod interface;

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
pub use interface::{Event, Input, REOFFER_BLOCKS, Settings, Standing, Status};
use keyturn_chain::{Genesis, Height, Round, ValidatorId};

use crate::{Ready, Recovered};

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct Inquiry;
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct Answer;
#[derive(Debug)]
pub struct Check;
#[derive(Debug)]
pub struct Checked;

impl Check {
    /// Verifies signatures, many at once.
    pub fn run_all(_checks: Vec<Self>) -> Vec<Input> {
        Vec::new()
    }
}

/// Times are monotonic, from any fixed origin. It waits for the keeper's first `Done::Advanced`.
pub struct Replica;

impl Replica {
    pub fn new(_genesis: &Genesis, _settings: Settings, _record: Recovered) -> Self {
        Self
    }

    pub fn handle(&mut self, _now: Duration, _input: Input) {}

    /// Acts on all inputs so far. Call it after each group of inputs.
    pub fn ready(&mut self, _now: Duration) -> Ready {
        Ready::default()
    }

    /// When [`Self::ready`] is next due, if no input comes first.
    pub fn wake_at(&self) -> Duration {
        Duration::MAX
    }

    pub fn status(&self) -> Status {
        let (open_height, round) = (Height(1), Round(0));
        let standing = Standing::CatchingUp;
        Status { standing, caught_up: false, record_lost: false, open_height, round }
    }

    /// The validators whose votes this node has seen lately, itself included.
    pub fn voters(&self) -> Vec<ValidatorId> {
        Vec::new()
    }
}
