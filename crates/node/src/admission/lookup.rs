//! Finds the first receipts of resent transfers.

use std::collections::BTreeMap;
use std::sync::Arc;

use keyturn_api::{ApiError, ErrorCode};
use keyturn_chain::{Height, TransferId};
use keyturn_protocol::admission::Member;

use super::AdmissionShell;

#[derive(Default)]
pub struct Lookups {
    /// By block, so that each is loaded once.
    repeats: BTreeMap<Height, Vec<(Member, u32)>>,
    expired: Vec<(Member, TransferId, ApiError)>,
}

impl Lookups {
    pub fn repeat(&mut self, member: Member, height: Height, position: u32) {
        self.repeats.entry(height).or_default().push((member, position));
    }

    /// `error` is given only once the index agrees.
    pub fn expired(&mut self, member: Member, id: TransferId, error: ApiError) {
        self.expired.push((member, id, error));
    }

    pub fn is_empty(&self) -> bool {
        self.repeats.is_empty() && self.expired.is_empty()
    }

    pub async fn run(mut self, shell: Arc<AdmissionShell>) {
        let mut refused = Vec::new();
        for (member, id, expired) in std::mem::take(&mut self.expired) {
            match shell.reader.find_transfer(id).await {
                Ok((height, position)) => self.repeat(member, height, position),
                Err(error) if error.code == ErrorCode::NotFound => refused.push((member, expired)),
                Err(error) => refused.push((member, error)),
            }
        }
        shell.drive(|admission, _| admission.refuse(refused));
        // The newest blocks come first, since they are in memory.
        for (height, repeats) in self.repeats.into_iter().rev() {
            match shell.reader.block(height).await {
                Ok(block) => shell.drive(|admission, _| admission.repeat(&block, repeats)),
                Err(error) => {
                    let held = format!("a transfer at height {height} holds this reference");
                    let error = error.code.because(format!("{held}, but {error}"));
                    let refused = repeats.into_iter().map(|(member, _)| (member, error.clone()));
                    shell.drive(|admission, _| admission.refuse(refused.collect()));
                }
            }
        }
    }
}
