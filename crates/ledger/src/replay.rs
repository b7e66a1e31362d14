//! Executes committed blocks again: to catch up, or to audit.

use std::sync::Arc;

use keyturn_chain::merkle::Levels;
use keyturn_chain::{Body, Contents, Header, Outcome, Reason};
use keyturn_crypto::Hash;

use crate::execute::{Authority, Inputs, Results};
use crate::pre_verify::{self, Sender, Verdict};
use crate::{Execution, State};

/// Why a body does not give its header.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Mismatch {
    #[error("transfer {0} is badly signed, outside its window or a repeat")]
    Dropped(usize),
    #[error("transfer {0} has another outcome than the block records")]
    Outcome(usize),
    #[error("the control messages have other rulings than the block records")]
    Controls,
    #[error("the transfers give other postings than the block records")]
    Postings,
    #[error("execution gives another {0} than the header has")]
    Header(&'static str),
}

/// A body and its senders' keys: all that the costly part of an audit needs.
#[derive(Debug)]
pub struct Unaudited {
    network: Hash,
    body: Arc<Body>,
    senders: Vec<Option<Sender>>,
}

/// A body that is hashed, with verdicts on its signatures.
#[derive(Debug)]
pub struct Audited {
    body: Hashed,
    verdicts: Vec<Option<Verdict>>,
}

#[derive(Debug)]
struct Hashed {
    body: Arc<Body>,
    contents: Contents,
    paths: Levels,
}

impl Hashed {
    fn new(body: Arc<Body>) -> Self {
        let (contents, paths) = body.contents_and_paths();
        Self { body, contents, paths }
    }
}

impl Unaudited {
    /// Verifies the signatures and hashes the body. Blocks can take this step in any order.
    pub fn verify(self) -> Audited {
        let transfers = self.body.transfers.iter().map(|(transfer, _)| transfer);
        let verdicts = pre_verify::verify(&self.network, transfers.zip(self.senders));
        Audited { body: Hashed::new(self.body), verdicts }
    }
}

impl State {
    /// Executes the body of the open height's committed `header`, and trusts its transfers'
    /// signatures.
    pub fn replay(
        &self,
        header: &Header,
        body: impl Into<Arc<Body>>,
    ) -> Result<Execution, Mismatch> {
        self.rerun(header, Hashed::new(body.into()), None)
    }

    /// The first step of an audit of any later block. [`Self::audit`] itself verifies the transfers
    /// of senders that are opened or rekeyed before that block, so a nearer state is faster.
    pub fn prepare_audit(&self, body: impl Into<Arc<Body>>) -> Unaudited {
        let body = body.into();
        let senders = self.senders(body.transfers.iter().map(|(transfer, _)| transfer));
        Unaudited { network: self.network, body, senders }
    }

    /// As [`Self::replay`], but trusts nothing.
    pub fn audit(&self, header: &Header, audited: Audited) -> Result<Execution, Mismatch> {
        self.rerun(header, audited.body, Some(&audited.verdicts))
    }

    fn rerun(
        &self,
        header: &Header,
        Hashed { body, contents, paths }: Hashed,
        verdicts: Option<&[Option<Verdict>]>,
    ) -> Result<Execution, Mismatch> {
        contents.check(header).map_err(|_| Mismatch::Header("contents"))?;
        let authority = |position: usize, outcome: Outcome| match verdicts {
            Some(verdicts) => Authority::PreVerified(verdicts[position].as_ref()),
            None => Authority::Certified { proved: outcome != Outcome::Rejected(Reason::BadProof) },
        };
        let recorded = || body.transfers.iter().enumerate();
        let Results { controls, outcomes, postings, transition } = self.run(Inputs {
            round: header.round,
            clock_ms: body.clock_ms,
            controls: body.controls.iter().map(|(control, _)| control).collect(),
            transfers: recorded().map(|(at, (sent, end))| (sent, authority(at, *end))).collect(),
        });
        for ((position, (_, recorded)), outcome) in recorded().zip(outcomes) {
            if outcome.ok_or(Mismatch::Dropped(position))? != *recorded {
                return Err(Mismatch::Outcome(position));
            }
        }
        if controls != body.controls {
            return Err(Mismatch::Controls);
        }
        if postings != body.postings {
            return Err(Mismatch::Postings);
        }
        let execution = Execution { body, contents, paths: Arc::new(paths), transition };
        execution.check(header).map(|()| execution)
    }
}
