//! What the core wants signed. Only it makes these, and another thread carries them out, since a signer
//! may be slow.

use std::sync::Arc;

use keyturn_chain::control::{Control, UnsignedNotice};
use keyturn_chain::{Height, Schedule, Statement, ValidatorId, Vote};
use keyturn_crypto::{Keys, MissingKey};

use super::{Seat, Signer, Warrant};
use crate::{Answer, Report};

/// A process's keys, and the committees that say which of them to use.
#[derive(Debug, Clone)]
pub(crate) struct Signatory {
    pub signer: Arc<dyn Signer>,
    pub schedule: Arc<Schedule>,
    pub validator: ValidatorId,
}

impl Signatory {
    pub fn seat(&self, height: Height) -> Option<Seat<'_>> {
        let committee = self.schedule.committee_at(height);
        let member = committee.member(self.validator)?;
        Some(Seat { network: self.schedule.network(), committee: committee.hash(), member })
    }

    fn signs_slowly(&self, height: Height) -> bool {
        self.seat(height).is_some_and(|it| self.signer.is_slow(&it.member.keys))
    }
}

/// A vote or a proposal.
#[derive(Debug, Clone)]
pub struct VoteRequest {
    pub(crate) by: Signatory,
    pub(crate) statement: Statement,
    pub(crate) warrant: Warrant,
}

impl VoteRequest {
    pub fn statement(&self) -> Statement {
        self.statement
    }

    pub fn warrant(&self) -> Warrant {
        self.warrant
    }

    /// As it does whenever a signer has the keys.
    pub fn signs_slowly(&self) -> bool {
        self.by.signs_slowly(self.statement.height)
    }

    /// Only a guard calls this, once its [`verdict`](super::verdict) allows it.
    pub fn sign(&self) -> Result<Vote, MissingKey> {
        let seat = self.by.seat(self.statement.height).expect("a voter is a member");
        self.by.signer.vote(seat, self.statement, self.warrant)
    }
}

#[derive(Debug, Clone)]
pub struct AnswerRequest {
    pub(crate) by: Signatory,
    pub(crate) report: Report,
}

impl AnswerRequest {
    pub fn signs_slowly(&self) -> bool {
        self.by.signs_slowly(self.report.open_height)
    }

    pub fn report(&self) -> &Report {
        &self.report
    }

    pub fn sign(self) -> Result<Answer, MissingKey> {
        let seat = self.by.seat(self.report.open_height).expect("only a member answers");
        self.by.signer.answer(seat, self.report)
    }
}

#[derive(Debug, Clone)]
pub struct NoticeRequest {
    pub(crate) by: Signatory,
    pub(crate) keys: Keys,
    pub(crate) notice: UnsignedNotice,
}

impl NoticeRequest {
    pub fn notice(&self) -> &UnsignedNotice {
        &self.notice
    }

    /// Only a guard calls this, once its [`notice_verdict`](super::notice_verdict) allows it.
    pub fn sign(self) -> Result<Control, MissingKey> {
        self.by.signer.notice(self.by.schedule.network(), &self.keys, self.notice)
    }
}
