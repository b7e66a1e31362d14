//! The one path from a request to sign, through the guard and the disk, to the network.

use std::io;
use std::sync::Arc;

use keyturn_chain::Vote;
use keyturn_consensus::{AnswerRequest, Input as CoreInput, NoticeRequest, VoteRequest};
use keyturn_ledger::Bundle;
use keyturn_storage::{Denied, Guard, Log, Record};

use crate::replica::PROCESSES_ANSWERED;
use crate::{Block, Consensus, Done, Draft, Input, Message, Outgoing, Peer, Proposal, To};

/// Records, and the messages that may leave only once those are on disk.
#[derive(Debug, Default)]
pub struct Gated {
    pub(crate) lost: Option<bool>,
    pub(crate) forgets_earlier_ids: bool,
    pub(crate) records: Vec<Record>,
    pub(crate) waiting: Vec<Waiting>,
}

#[derive(Debug)]
pub(crate) enum Waiting {
    Send(To, Consensus),
    /// For the replica.
    Input(Input),
    Vote(Casting),
    Answer(To, AnswerRequest),
    /// For this node's lane.
    Notice(NoticeRequest),
}

/// A vote or a proposal that is yet to be signed, and where it then goes.
#[derive(Debug)]
pub(crate) struct Casting {
    pub request: VoteRequest,
    /// What a [`Proposal`] has besides its vote.
    pub block: Option<(Arc<Block>, u32)>,
    pub hearers: Vec<To>,
    /// These get it last, each after the `draft`.
    pub backups: Vec<To>,
    pub draft: Option<Draft>,
}

/// What has become of a request to sign. Only [`Gated::persist`] makes one.
#[derive(Debug)]
pub struct Signing(pub(crate) CoreInput);

/// What a synced write lets go: messages to send, and then inputs for the replica.
#[derive(Debug, Default)]
pub struct Released {
    pub outbox: Vec<Outgoing>,
    pub inputs: Vec<Input>,
}

impl Gated {
    /// The votes by this validator's keys that peers have shown, which are only written down.
    pub fn adopted(&self) -> impl Iterator<Item = &Vote> {
        self.records.iter().filter_map(Record::vote)
    }

    /// Adds a later request, so that one sync serves both.
    pub fn merge(&mut self, later: Self) {
        self.lost = later.lost.or(self.lost);
        self.forgets_earlier_ids |= later.forgets_earlier_ids;
        self.records.extend(later.records);
        self.waiting.extend(later.waiting);
    }

    /// Takes out the answers that should wait for a later [`Self::persist`], since their keys sign
    /// slowly. Such answers go one at a time, validators' first, and only while nothing else waits.
    pub fn defer_slow_answers(&mut self) -> Option<Self> {
        let is_slow =
            |it: &mut Waiting| matches!(it, Waiting::Answer(_, request) if request.signs_slowly());
        let mut slow: Vec<(To, AnswerRequest)> = Vec::new();
        for waiting in self.waiting.extract_if(.., is_slow) {
            let Waiting::Answer(to, request) = waiting else { unreachable!("it was picked") };
            // A process's newest answer takes the place of its last, so the queue has a bound.
            let is_full =
                slow.iter().filter(|it| it.0 == to).count() >= PROCESSES_ANSWERED as usize;
            let process = |it: &AnswerRequest| it.report().inquiry.nonce;
            let own = slow.iter().position(|it| it.0 == to && process(&it.1) == process(&request));
            match own.or_else(|| slow.iter().rposition(|it| is_full && it.0 == to)) {
                Some(at) => slow[at].1 = request,
                None => slow.push((to, request)),
            }
        }
        slow.sort_by_key(|(to, _)| matches!(to, To::One(Peer::Guest(_))));
        let mut slow = slow.into_iter().map(|(to, request)| Waiting::Answer(to, request));
        if self.waiting.is_empty() {
            self.waiting.extend(slow.next());
        }
        (slow.len() > 0).then(|| Self { waiting: slow.collect(), ..Self::default() })
    }

    /// A signer that is slower than the blocks would otherwise fall ever further behind. Peers still
    /// take a vote of the height before as a sign of life.
    fn drop_outdated_votes(&mut self) -> Released {
        let request = |waiting: &Waiting| match waiting {
            Waiting::Vote(it) => Some((it.request.statement(), it.request.warrant())),
            _ => None,
        };
        let newest = self.waiting.iter().filter_map(request).map(|(it, _)| it.height).max();
        let mut released = Released::default();
        self.waiting.retain(|waiting| {
            let outdated = request(waiting).filter(|(it, _)| Some(it.height.next()) < newest);
            outdated.map(|(it, warrant)| released.tell(CoreInput::Refused(it, warrant))).is_none()
        });
        released
    }

    /// Signs and writes. It waits for the disk, and for a signer.
    pub fn persist(mut self, guard: &mut Guard, log: &mut impl Log) -> io::Result<Released> {
        if self.forgets_earlier_ids {
            guard.forget_earlier_ids(log)?;
        }
        if let Some(lost) = self.lost {
            log.set_lost(lost)?;
        }
        let mut released = self.drop_outdated_votes();
        // A signer keeps a vote even if this node then crashes, so its block cannot share the vote's sync.
        let is_slow = |it: &Waiting| matches!(it, Waiting::Vote(it) if it.request.signs_slowly());
        if self.waiting.iter().any(is_slow) {
            let is_content = |it: &mut Record| matches!(it, Record::Block(_) | Record::Batch(..));
            let contents = Vec::from_iter(self.records.extract_if(.., is_content));
            if !contents.is_empty() {
                log.append_and_sync(&contents)?;
            }
        }
        let requests = self.waiting.iter().filter_map(|waiting| match waiting {
            Waiting::Vote(Casting { request, .. }) => {
                Some((request.statement(), request.warrant(), |_: &[Vote]| request.sign()))
            }
            _ => None,
        });
        let mut outcomes = guard.sign(log, self.records, requests)?.into_iter();
        for waiting in self.waiting {
            match waiting {
                Waiting::Send(to, message) => released.send(to, message),
                Waiting::Input(input) => released.inputs.push(input),
                Waiting::Vote(casting) => {
                    let (statement, warrant) =
                        (casting.request.statement(), casting.request.warrant());
                    match outcomes.next().expect("each request has an outcome") {
                        Ok(vote) => released.cast(vote, casting),
                        Err(Denied::Unsigned(_)) => released.tell(CoreInput::Unsigned(statement)),
                        Err(Denied::Refused(why)) => {
                            tracing::warn!(?statement, "the guard refuses a vote: {why}");
                            released.tell(CoreInput::Refused(statement, warrant));
                        }
                    }
                }
                // Whoever waits for an answer or a notice asks again.
                Waiting::Answer(to, request) => {
                    if let Ok(answer) = request.sign() {
                        released.send(to, Consensus::Answer(Box::new(answer)));
                    }
                }
                Waiting::Notice(request) => {
                    if guard.allow_notice(log, request.notice().notice.word)?.is_ok()
                        && let Ok(control) = request.sign()
                    {
                        let bundle = Bundle { controls: vec![control], transfers: Vec::new() };
                        released.inputs.push(Input::Done(Done::Carry(bundle)));
                    }
                }
            }
        }
        Ok(released)
    }
}

impl Released {
    fn send(&mut self, to: To, message: Consensus) {
        self.outbox.push(Outgoing { to, message: Message::Consensus(message) });
    }

    fn tell(&mut self, outcome: CoreInput) {
        self.inputs.push(Input::Signing(Signing(outcome)));
    }

    fn cast(&mut self, vote: Vote, Casting { block, hearers, backups, draft, .. }: Casting) {
        let me = Peer::Validator(vote.signer);
        self.tell(CoreInput::Signed(vote.clone()));
        let message = match block {
            Some((block, late_us)) => Consensus::Proposal(Proposal { vote, block, late_us }),
            None => Consensus::Vote(vote),
        };
        hearers.into_iter().for_each(|to| self.send(to, message.clone()));
        for to in backups {
            let both = draft.iter().cloned().map(Consensus::Draft).chain([message.clone()]);
            both.for_each(|message| self.send(to, message));
        }
        self.inputs.push(Input::Message(me, message));
    }
}

#[cfg(test)]
mod tests;
