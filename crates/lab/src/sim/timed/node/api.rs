//! The thread that serves clients: their requests, their probes and their stream of commits.

use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use keyturn_api::Progress;
use keyturn_protocol::executor::Committed;
use keyturn_protocol::wiring::Mail;
use keyturn_protocol::wiring::admission::TICK;

use super::{Effect, Moment, Node};
use crate::sim::admission::{Outcome, client};
use crate::sim::costs;
use crate::sim::timed::client::{Call, Passage, Reply};
use crate::sim::timed::cpu::Thread;
use crate::sim::timed::wire::{Payload, length};

/// A receipt, and the header, contents and joint proof of its frame.
const RECEIPT_BYTES: usize = 10;
const FRAME_BYTES: usize = 900;

impl Node<'_> {
    /// All of `replies` share one write.
    fn reply(&mut self, replies: Vec<Reply>, bytes: usize) {
        if !replies.is_empty() {
            let write = Effect::Write(self.stage.client(), Payload::Replies(replies), bytes);
            self.work_outside(Thread::Api, costs::TUNNEL.of(bytes), None);
            self.work(Thread::Api, costs::WRITE.of(bytes), Some(write));
        }
    }

    pub(super) fn run_api(&mut self) {
        take(&mut self.live().queues.commits).into_iter().for_each(|block| self.answer(block));
        let (arrived, now) = (self.now, self.monotonic());
        let (process, mut replies) = (self.live(), Vec::new());
        let shell = &mut process.admission;
        shell.admission.tick(now);
        for (call, bytes) in take(&mut process.queues.submitted) {
            costs::charge(costs::REQUEST + costs::READ.of(bytes));
            match call {
                Call::Probe => {
                    replies
                        .push(Reply::Probed(shell.admission.require_fit().map_err(|it| it.code)));
                }
                Call::Follow(follows) => process.is_followed = follows,
                Call::Submit(request, transfers) => match shell.admission.require_room(client()) {
                    Err(error) => replies.push(Reply::Refused(request, error.code)),
                    Ok(()) => {
                        let payments = transfers.iter().map(|it| it.order.member_count() as u32);
                        costs::charge(costs::ADMISSION * payments.sum::<u32>());
                        shell.submit(now, (request, arrived), transfers);
                        replies.push(Reply::Taken(request));
                    }
                },
            }
        }
        let bytes = 50 * replies.len();
        self.reply(replies, bytes);
        let process = self.live();
        let due = process.admission.admission.check_due(process.replica.collects_at());
        if due.is_some_and(|due| due <= now) {
            process.admission.check_some(now);
        }
        let time = process.started + due.unwrap_or(now + TICK);
        self.core.wake_at(Thread::Api, time);
        self.send_outcomes();
    }

    fn answer(&mut self, block: Arc<Committed>) {
        let (height, now) = (block.header.height, self.monotonic());
        if self.live().is_followed
            && let Some(certificate) = &block.certificate
        {
            let commit = Reply::Commit(height, certificate.signers.len());
            self.reply(vec![commit], length(&***certificate));
        }
        self.live().admission.commit(now, block);
        self.send_outcomes();
    }

    fn send_outcomes(&mut self) {
        let (mut replies, mut bytes) = (Vec::new(), 0);
        for outcome in self.live().admission.take_outcomes() {
            match outcome {
                Outcome::Offer(input) => {
                    let post = Effect::Post(vec![Mail::Replica(input)]);
                    self.work(Thread::Api, Duration::ZERO, Some(post));
                }
                Outcome::Reply((request, admitted), Progress::Committed(receipts)) => {
                    let height = receipts.header.height;
                    let moment = |moment| self.diary.moments.get(&(height, moment)).copied();
                    let passage = || {
                        let (due, decided) = (moment(Moment::Due)?, moment(Moment::Decided)?);
                        Some(Passage { admitted, due, decided, durable: moment(Moment::Durable)? })
                    };
                    let places: Vec<_> = receipts.inclusions.iter().map(|(at, _)| *at).collect();
                    bytes += FRAME_BYTES + RECEIPT_BYTES * places.len();
                    costs::charge(costs::WRITE.0);
                    replies.push(Reply::Receipts(request, height, places, passage()));
                }
                Outcome::Reply((request, _), Progress::Failed(errors)) => {
                    bytes += FRAME_BYTES;
                    let codes = errors.into_iter().map(|(at, error)| (at, error.code));
                    replies.push(Reply::Returned(request, codes.collect()));
                }
                Outcome::Reply((request, _), Progress::Logged(proofs)) => {
                    bytes += FRAME_BYTES + RECEIPT_BYTES * proofs.inclusions.len();
                    for (at, inclusion) in proofs.inclusions {
                        replies.push(Reply::Receipts(
                            request,
                            inclusion.entry.height,
                            vec![at],
                            None,
                        ));
                    }
                }
                Outcome::Finished((request, _)) => replies.push(Reply::Finished(request)),
            }
        }
        self.reply(replies, bytes);
        self.work(Thread::Api, Duration::ZERO, None);
    }
}
