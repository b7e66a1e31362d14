//! The thread that serves clients: it admits their transfers and answers with receipts.

use std::collections::BTreeMap;
use std::mem::take;
use std::time::Duration;

use keyturn_chain::{Height, Transfer};
use keyturn_ledger::{Admissibility, Bundle};
use keyturn_protocol::executor::Committed;
use keyturn_protocol::{Input, REOFFER_BLOCKS};

use super::{Effect, Moment, Node};
use crate::sim::costs;
use crate::sim::timed::client::{Call, Passage, Reply, row_of};
use crate::sim::timed::cpu::Thread;
use crate::sim::timed::wire::{Payload, length};

/// A node that has seen no commit for this long takes no more transfers.
const STALE: Duration = Duration::from_secs(10);
const RECEIPT_BYTES: usize = 400;

#[derive(Default)]
pub struct Admission {
    /// By the client's row: the transfer, when it was admitted, and the height at its last offer.
    waiting: BTreeMap<usize, (Transfer, Duration, Height)>,
    height: Height,
    committed_at: Duration,
    is_followed: bool,
}

impl Node<'_> {
    fn reply(&mut self, reply: Reply, bytes: usize) {
        let write = Effect::Write(self.stage.client(), Payload::Reply(reply), bytes);
        self.work_outside(Thread::Api, costs::TUNNEL.of(bytes), None);
        self.work(Thread::Api, costs::WRITE.of(bytes), Some(write));
    }

    fn offer(&mut self, transfers: Vec<Transfer>, again: bool) {
        let bundle = Bundle { transfers, ..Bundle::default() };
        let offer = (!bundle.transfers.is_empty()).then(|| vec![Input::Offer { bundle, again }]);
        self.work(
            Thread::Api,
            Duration::ZERO,
            offer.map(|inputs| Effect::Post(Vec::new(), inputs)),
        );
    }

    pub(super) fn run_api(&mut self) {
        take(&mut self.live().queues.commits).iter().for_each(|block| self.answer(block));
        let (now, process) = (self.now, self.live());
        let is_ready = process.status.caught_up && now < process.admission.committed_at + STALE;
        let mut unchecked = Vec::new();
        for (call, bytes) in take(&mut process.queues.calls) {
            costs::charge(costs::REQUEST + costs::READ.of(bytes));
            match call {
                Call::Probe | Call::Submit(..) if !is_ready => self.reply(Reply::Gone, 100),
                Call::Probe => self.reply(Reply::Ready, 100),
                Call::Follow(follows) => self.live().admission.is_followed = follows,
                Call::Submit(request, transfers) => {
                    self.reply(Reply::Taken(request), 50);
                    unchecked.extend(transfers);
                }
            }
        }
        if !unchecked.is_empty() {
            self.admit(unchecked);
        }
    }

    fn admit(&mut self, transfers: Vec<Transfer>) {
        costs::charge(costs::ADMISSION * transfers.len() as u32);
        let ledger = self.live().executor.ledger();
        let admitting = ledger.read().as_ref().map(|it| it.state.admit_many(&transfers));
        let Some(admitting) = admitting else { return self.reply(Reply::Gone, 100) };
        let (verdicts, now) = (admitting.verify(&transfers), self.now);
        let mut fit = Vec::new();
        for (transfer, verdict) in transfers.into_iter().zip(verdicts) {
            let admission = &mut self.live().admission;
            match verdict {
                Admissibility::Fit => {
                    let entry = (transfer.clone(), now, admission.height);
                    admission.waiting.insert(row_of(&transfer), entry);
                    fit.push(transfer);
                }
                Admissibility::Repeat(place) => {
                    let receipts = vec![(row_of(&transfer), None)];
                    self.reply(Reply::Receipts(place.height, receipts), RECEIPT_BYTES);
                }
                Admissibility::Refused(_) => {}
            }
        }
        self.offer(fit, false);
    }

    fn answer(&mut self, block: &Committed) {
        let (height, now) = (block.header.height, self.now);
        if self.live().admission.is_followed
            && let Some(certificate) = &block.certificate
        {
            self.reply(Reply::Commit(height, certificate.signers.len()), length(&***certificate));
        }
        let [due, decided] =
            [Moment::Due, Moment::Decided].map(|it| self.diary.moments.get(&(height, it)).copied());
        let admission = &mut self.live().admission;
        (admission.height, admission.committed_at) = (height, now);
        let receipt = |(transfer, _): &(Transfer, _)| {
            let (row, (_, admitted, _)) = admission.waiting.remove_entry(&row_of(transfer))?;
            let passage = |(due, decided)| Passage { admitted, due, decided, durable: now };
            Some((row, due.zip(decided).map(passage)))
        };
        let receipts: Vec<_> = block.body.transfers.iter().filter_map(receipt).collect();
        admission.waiting.retain(|_, (transfer, ..)| transfer.order.last_valid > height);
        let mut lost = Vec::new();
        for (transfer, _, offered) in admission.waiting.values_mut() {
            if height >= *offered + REOFFER_BLOCKS {
                *offered = height;
                lost.push(transfer.clone());
            }
        }
        if !receipts.is_empty() {
            let bytes = receipts.len() * RECEIPT_BYTES;
            costs::charge(costs::WRITE.0 * receipts.len().min(50) as u32);
            self.reply(Reply::Receipts(height, receipts), bytes);
        }
        self.offer(lost, true);
    }
}
