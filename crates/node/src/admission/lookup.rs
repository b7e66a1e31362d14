//! Finds the first receipts of resent transfers.

use std::collections::BTreeMap;
use std::sync::Arc;

use keyturn_api::{ApiError, ErrorCode};
use keyturn_chain::{Height, TransferId};

use super::Admission;
use super::waiting::Ticket;

#[derive(Default)]
pub struct Lookups {
    /// By block, so that each is loaded once.
    repeats: BTreeMap<Height, Vec<(Ticket, u32)>>,
    expired: Vec<(Ticket, TransferId, ApiError)>,
}

impl Lookups {
    pub fn repeat(&mut self, ticket: Ticket, height: Height, position: u32) {
        self.repeats.entry(height).or_default().push((ticket, position));
    }

    /// The ledger forgets a reference in time, and then calls a committed transfer expired too. A
    /// client that believed it would pay again, so `error` is given only once the index agrees.
    pub fn expired(&mut self, ticket: Ticket, id: TransferId, error: ApiError) {
        self.expired.push((ticket, id, error));
    }

    pub fn is_empty(&self) -> bool {
        self.repeats.is_empty() && self.expired.is_empty()
    }

    pub async fn run(mut self, admission: Arc<Admission>) {
        let mut refused = Vec::new();
        for (ticket, id, expired) in std::mem::take(&mut self.expired) {
            match admission.reader.find_transfer(id).await {
                Ok((height, position)) => self.repeat(ticket, height, position),
                Err(error) if error.code == ErrorCode::NotFound => refused.push((ticket, expired)),
                Err(error) => refused.push((ticket, error)),
            }
        }
        admission.waiting.lock().refuse(refused);
        // The newest blocks come first, since they are in memory.
        for (height, repeats) in self.repeats.into_iter().rev() {
            match admission.reader.block(height).await {
                Ok(block) => admission.waiting.lock().repeat(&block, repeats),
                Err(error) => {
                    let held = format!("a transfer at height {height} holds this reference");
                    let tickets: Vec<_> = repeats.into_iter().map(|(ticket, _)| ticket).collect();
                    admission.refuse(&tickets, &error.code.because(format!("{held}, but {error}")));
                }
            }
        }
    }
}
