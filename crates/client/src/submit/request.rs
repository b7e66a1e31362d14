//! One request to one node, and the deadlines after which its transfers also go elsewhere.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use keyturn_api::{ErrorCode, Progress, Receipts};
use keyturn_chain::Distrust;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::Router;
use super::ticket::{Answer, Setback, Ticket};
use crate::member::Member;
use crate::{Error, Node, Result};

/// How long a receipt waits for the commit stream's certificate before that is asked for.
const CERTIFICATE_GRACE: Duration = Duration::from_millis(100);
/// A node that answers other requests gets this long to take this one.
const MAX_ADMISSION: Duration = Duration::from_secs(3);
/// A transfer that just misses a proposal is in the block after it.
const USUAL_BLOCKS: u64 = 2;
/// A node that delivers other receipts gets this many blocks, doubled with each earlier try.
const MAX_BLOCKS: u64 = 6;
/// A node may lie or lag, so its word that a transfer is invalid is not enough alone.
const REFUSALS: u32 = 3;

pub(super) struct Request {
    router: Arc<Router>,
    index: usize,
    node: Node,
    slots: Vec<Slot>,
    admitted: watch::Sender<bool>,
}

struct Slot {
    ticket: Arc<Ticket>,
    /// Whether another request now sees to the transfer. This one may still bring its receipt.
    handed_on: AtomicBool,
}

impl Request {
    pub fn new(
        router: Arc<Router>,
        index: usize,
        tickets: impl Iterator<Item = Arc<Ticket>>,
    ) -> Self {
        let slots = tickets.map(|ticket| Slot { ticket, handed_on: false.into() }).collect();
        let node = router.light.pool().members[index].node();
        router.open_requests[index].fetch_add(1, Relaxed);
        Self { router, index, node, slots, admitted: watch::Sender::new(false) }
    }

    pub async fn run(self) {
        let mut exchange = pin!(self.exchange());
        let ended = tokio::select! {
            biased;
            ended = &mut exchange => Some(ended),
            () = self.hedge() => None,
        };
        if let Some(Err(error)) = &ended {
            self.fail(&self.slots, error);
        }
        self.slots.iter().for_each(|slot| self.hand_on(slot, Setback::Silence, Duration::ZERO));
        self.router.open_requests[self.index].fetch_sub(1, Relaxed);
        // The node may only be slow, and its receipts are as good as any.
        while ended.is_none() && self.slots.iter().any(|slot| slot.ticket.is_open()) {
            if let Ok(late) = timeout(self.router.light.block_time(), &mut exchange).await {
                return late.unwrap_or_else(|error| self.router.note_if_lie(&error));
            }
        }
    }

    fn member(&self) -> &Member {
        &self.router.light.pool().members[self.index]
    }

    async fn exchange(&self) -> Result<()> {
        let transfers: Vec<_> = self.slots.iter().map(|slot| &slot.ticket.transfer).collect();
        let sent = Instant::now();
        let mut frames = self.node.submit(&transfers).await?;
        self.member().note_answer(sent);
        self.slots.iter().for_each(|slot| slot.ticket.note_taken());
        self.admitted.send_replace(true);
        while let Some(progress) = frames.next().await? {
            match progress {
                Progress::Committed(receipts) => self.verify(*receipts).await?,
                Progress::Failed(failures) => {
                    for (place, error) in failures {
                        let slot = self.slot(place)?;
                        slot.ticket.note_returned();
                        let error = Error::Api { node: self.node.url().to_owned(), error };
                        self.fail(std::slice::from_ref(slot), &error);
                    }
                }
            }
        }
        Ok(())
    }

    fn slot(&self, place: u32) -> Result<&Slot> {
        self.slots
            .get(place as usize)
            .ok_or_else(|| self.node.bad_answer("a result for no transfer"))
    }

    async fn verify(&self, Receipts { header, contents, inclusions }: Receipts) -> Result<()> {
        self.member().note_receipts(header.height);
        self.router.light.confirm(&self.node, &header, CERTIFICATE_GRACE).await?;
        for (place, inclusion) in inclusions {
            let ticket = &self.slot(place)?.ticket;
            let receipt = Box::new(inclusion.receipt(&ticket.transfer, &header, &contents));
            receipt.check_inclusion().map_err(|rejection| self.node.bad_answer(rejection))?;
            let (own, held) = (&ticket.transfer.order, &receipt.transfer.order);
            if (own.sender, own.reference) != (held.sender, held.reference) {
                return Err(self.node.bad_answer("a receipt is of another reference"));
            }
            let is_own = own.is_same_payment(held);
            ticket.close(if is_own {
                Answer::Committed(receipt)
            } else {
                Answer::Conflict(receipt)
            });
        }
        self.member().note_verified();
        Ok(())
    }

    fn fail(&self, slots: &[Slot], error: &Error) {
        self.router.note_if_lie(error);
        if matches!(error, Error::Distrust(Distrust::Conflict { .. })) {
            return slots.iter().for_each(|slot| slot.ticket.close(Answer::Refused(error.clone())));
        }
        let setback = match error.api_code() {
            Some(ErrorCode::Busy) => {
                self.member().note_busy();
                Setback::Busy
            }
            // These are about the transfer, and say nothing against the node.
            Some(ErrorCode::Undecided | ErrorCode::Pruned) => Setback::Failure,
            Some(code) if !code.is_transient() && code != ErrorCode::NotFound => {
                return slots.iter().for_each(|slot| self.refused(slot, error));
            }
            code => {
                self.member().mark_down(error.clone());
                code.map_or(Setback::Silence, |_| Setback::Failure)
            }
        };
        slots.iter().for_each(|slot| self.hand_on(slot, setback, Duration::ZERO));
    }

    /// Asks elsewhere, and then again after a block, in which a lagging node catches up.
    fn refused(&self, slot: &Slot, error: &Error) {
        let refusals = slot.ticket.note_refusal();
        if refusals >= REFUSALS {
            slot.ticket.close(Answer::Refused(error.clone()));
        }
        self.hand_on(slot, Setback::Failure, self.router.light.block_time() * (refusals - 1));
    }

    fn hand_on(&self, slot: &Slot, setback: Setback, least_pause: Duration) {
        if !slot.handed_on.swap(true, Relaxed) && slot.ticket.is_open() {
            self.router.resent.fetch_add(1, Relaxed);
            let pause = slot.ticket.note_setback(setback).max(least_pause);
            self.router.route_after(pause, slot.ticket.clone(), Some(self.index));
        }
    }

    /// Returns once the transfers should be sent elsewhere too, and the budget allows it.
    async fn hedge(&self) {
        loop {
            tokio::select! {
                () = self.member().fallen() => {}
                () = self.overdue() => {}
            }
            let open = self.slots.iter().filter(|slot| slot.ticket.is_open()).count();
            if open == 0 || self.router.budget.lock().spend(open, Instant::now()) {
                return;
            }
            sleep(self.router.light.block_time()).await;
        }
    }

    /// Returns once the node has missed a deadline.
    async fn overdue(&self) {
        let (light, member, sent) = (&self.router.light, self.member(), Instant::now());
        let patience = member.patience();
        let mut admitted = self.admitted.subscribe();
        while timeout(patience, admitted.wait_for(|&admitted| admitted)).await.is_err() {
            let silent = !member.heard_within(patience) && light.pool().suspect(member);
            if silent || sent.elapsed() > MAX_ADMISSION {
                return;
            }
        }
        let (mut heights, admitted_at) = (light.heights(), light.height());
        let tries = self.slots.iter().map(|slot| slot.ticket.tries()).min().unwrap_or(0);
        for blocks in USUAL_BLOCKS..=MAX_BLOCKS << tries.min(3) {
            let due = admitted_at + blocks;
            let _ = heights.wait_for(|&height| height >= due).await.map(drop);
            sleep(patience).await;
            // One block may go by without a lane, so at first a sign of life makes up for that one.
            // It makes up for no more, since a node that is cut off from its peers still answers.
            let is_excused = blocks > USUAL_BLOCKS || member.heard_within(patience);
            let working = member.delivered() >= due.back(is_excused.into());
            if !working && light.pool().suspect(member) {
                return;
            }
        }
    }
}
