//! Admission takes clients' transfers, offers them to the replica until each has an outcome, and
//! answers with receipts.
//!
//! It reads no clock, ledger or disk. Its shell gives it the time, runs each [`Check`] against the
//! ledger, and acts on [`Admission::take_outputs`] after every call.

mod block_share;
mod census;
mod committed;
mod delivery;
mod gathering;
mod holders;
mod lookups;
mod reply;
mod shares;
#[cfg(test)]
mod tests;
mod waiting;
mod window;

use std::time::Duration;

use keyturn_api::limits::COMMIT_TIMEOUT;
use keyturn_api::{ApiError, ErrorCode};
use keyturn_chain::{Action, Genesis, Order, Transfer};
use keyturn_crypto::Hash;
use keyturn_ledger::{Admissibility, Place, Refusal, cost};

pub use self::census::Census;
pub use self::committed::Committed;
use self::delivery::{Delivery, Moment};
use self::gathering::Gathering;
pub use self::lookups::{Lookups, Repeats, Unproved};
pub use self::reply::Reply;
pub use self::shares::{Client, Places};
use self::waiting::Waiting;
pub use self::waiting::{Member, RequestId, Ticket};
use crate::OfferName;
use crate::credit::Grant;

#[derive(Debug)]
pub enum Output {
    /// Results for some of a request's payments. Each payment gets exactly one.
    Reply(RequestId, Reply),
    /// Every payment of the request has had its result.
    Finished(RequestId),
    /// For the replica to put in its lane.
    Offer { transfers: Vec<Transfer>, again: bool },
    /// For the replica to take out of its lane.
    Withdraw(Vec<OfferName>),
    /// The reference of this payment is held by the transfer at that place. Give its block to
    /// [`Admission::repeat`], or the reason why it cannot be had to [`Admission::refuse`].
    Repeat(Member, Place),
    /// The ledger denies this payment, but may have forgotten its outcome, and a client that believed
    /// it would pay again. Search the chain for an attempt at it, and give that block to
    /// [`Admission::answer`]. The denial stands if there is none.
    Search(Member, Order, Denial),
    /// The ledger refuses these attempts, but a later state may have taken them. Call
    /// [`Admission::confirmed`] once it has every block that is committed anywhere by now.
    Confirm(Vec<Ticket>),
}

/// Why the ledger would not make a payment.
#[derive(Debug)]
pub enum Denial {
    Refused(ApiError),
    /// Another payment holds its reference, or another attempt that was rejected.
    Held(Place),
}

/// Transfers that wait for the ledger's verdicts, which go to [`Admission::checked`].
#[derive(Debug)]
pub struct Check {
    tickets: Vec<Ticket>,
    pub transfers: Vec<Transfer>,
}

pub struct Admission {
    waiting: Waiting,
    delivery: Delivery,
    gathering: Gathering,
    statuses: Option<Hash>,
    /// Why the replica is in no state to take transfers.
    unfit: Option<ApiError>,
}

impl Admission {
    pub fn new(genesis: &Genesis) -> Self {
        Self {
            waiting: Waiting::new(genesis.window_blocks),
            delivery: Delivery::default(),
            gathering: Gathering::default(),
            statuses: None,
            unfit: Some(catching_up()),
        }
    }

    pub fn take_outputs(&mut self) -> Vec<Output> {
        let ended = std::mem::take(&mut self.waiting.ended);
        self.waiting.outputs.extend((!ended.is_empty()).then_some(Output::Withdraw(ended)));
        let doubted = std::mem::take(&mut self.waiting.doubted);
        self.waiting.outputs.extend((!doubted.is_empty()).then_some(Output::Confirm(doubted)));
        std::mem::take(&mut self.waiting.outputs)
    }

    /// The payments that are outstanding, and how many may be.
    pub fn occupancy(&self) -> (usize, usize) {
        (self.waiting.window.outstanding().transfers, self.waiting.window.size())
    }

    /// Fails if this node cannot get transfers into blocks, whoever sends them.
    pub fn require_fit(&self) -> Result<(), ApiError> {
        let unheard = || ErrorCode::Stalled.because(delivery::UNHEARD);
        self.unfit.clone().or_else(|| self.delivery.is_failing().then(unheard)).map_or(Ok(()), Err)
    }

    /// The cheap test that comes before a request is decoded.
    pub fn require_room(&mut self, client: Client) -> Result<(), ApiError> {
        self.require_fit()?;
        if self.waiting.window.refuses(client) { Err(waiting::busy()) } else { Ok(()) }
    }

    /// Takes as many of `transfers` as fit. Each comes with the index of its first payment's result.
    pub fn submit(
        &mut self,
        now: Duration,
        client: Client,
        transfers: Vec<(u32, Transfer)>,
    ) -> RequestId {
        let refusal = self.require_fit().err();
        self.gathering.add(now, transfers.iter().map(|(_, it)| cost::of_transfer(it)).sum());
        self.waiting.register(client, now + COMMIT_TIMEOUT, transfers, refusal)
    }

    /// When to call [`Self::take_check`], if anything needs a verdict. Sooner is only dearer.
    /// `collects_at` is the replica's.
    pub fn check_due(&self, collects_at: Duration) -> Option<Duration> {
        self.waiting.has_unchecked().then(|| self.gathering.due(collects_at))
    }

    /// The oldest transfers that need a verdict, if any do.
    pub fn take_check(&mut self, most: usize) -> Option<Check> {
        let (tickets, transfers) = self.waiting.take_unchecked(most);
        if !self.waiting.has_unchecked() {
            self.gathering = Gathering::default();
        }
        (!tickets.is_empty()).then_some(Check { tickets, transfers })
    }

    /// Takes one verdict for each payment of `check`, as `verify_members` gives them, or the reason why the ledger gave none.
    pub fn checked(
        &mut self,
        now: Duration,
        Check { tickets, transfers }: Check,
        verdicts: Result<Vec<Admissibility>, ApiError>,
    ) {
        let verdicts = match verdicts {
            Ok(verdicts) => verdicts,
            Err(error) => {
                return self
                    .waiting
                    .refuse_whole(tickets.into_iter().map(|it| (it, error.clone())));
            }
        };
        let (mut fit, refused, mut verdicts) = (Vec::new(), Vec::new(), &verdicts[..]);
        let mut denied = Vec::new();
        for (ticket, transfer) in tickets.into_iter().zip(transfers) {
            let own = verdicts
                .split_off(..transfer.order.member_count())
                .expect("each payment has a verdict");
            let Some(was_offered) = self.waiting.was_offered(ticket) else { continue };
            for (place, verdict) in (0..).zip(own) {
                let member = Member { ticket, place };
                match verdict {
                    Admissibility::Fit => {}
                    Admissibility::Repeat(held) => {
                        self.waiting.outputs.push(Output::Repeat(member, *held))
                    }
                    Admissibility::Refused(Refusal::Expired { open, .. }) if was_offered => {
                        let cause = "the transfer expired with no outcome: the chain is at";
                        let cause = format!("{cause} {}", open.back(1));
                        denied.push((member, ErrorCode::Expired.because(cause)));
                    }
                    Admissibility::Refused(refusal) => denied.push((member, explain(refusal))),
                }
            }
            if !own.contains(&Admissibility::Fit) || self.waiting.is_on_offer(ticket) {
                continue;
            }
            self.waiting.admit(ticket, own, now);
            fit.push(transfer);
        }
        self.waiting.offer(fit, false);
        self.waiting.refuse(refused);
        self.waiting.deny(denied);
    }

    /// Answers [`Output::Confirm`]. The attempts are judged again, or get the reason why the node
    /// cannot tell that its ledger is current.
    pub fn confirmed(&mut self, tickets: Vec<Ticket>, confirmation: Result<(), ApiError>) {
        self.waiting.confirmed(tickets, confirmation);
    }

    /// Answers payments whose references are held by the transfers at these positions of `block`.
    pub fn repeat(&mut self, block: &Committed, repeats: Vec<(Member, u32)>) {
        self.waiting.repeat(block, repeats);
    }

    /// Ends an [`Output::Search`] with the transfers at these positions of `block`.
    pub fn answer(&mut self, block: &Committed, mut found: Vec<(Member, u32)>) {
        found.retain(|(member, _)| self.waiting.takes_result(*member));
        self.waiting.answer(block, found);
    }

    /// The oldest request that waits for this payment's result. With none, its look-ups can stop.
    pub fn request_of(&self, member: Member) -> Option<RequestId> {
        self.waiting.request_of(member)
    }

    pub fn refuse(&mut self, refusals: Vec<(Member, ApiError)>) {
        self.waiting.refuse(refusals);
    }

    /// Takes in the next block. `census` is of the ledger at that block or later, if it is loaded.
    pub fn commit(&mut self, now: Duration, block: &Committed, census: Option<Census>) {
        let held = self.waiting.window.outstanding();
        let has_new_rules = census
            .is_some_and(|now| std::mem::replace(&mut self.statuses, now.statuses) != now.statuses);
        let front = self.waiting.commit(block, has_new_rules);
        let mut is_excused = false;
        if let Some(census) = census {
            let window = &mut self.waiting.window;
            let answered = held - window.outstanding();
            window.note_block();
            is_excused = window.block_share.adapt(block, census, held, answered)
                || window.grant.is_working_off
                || self.delivery.has_halted(now, census.block_time);
            self.waiting.logs_since = census.logs_since;
        }
        let moment = Moment { time: now, height: block.header.height };
        self.delivery.note_block(moment, front, is_excused);
        if self.waiting.hand_back(|offer| self.delivery.is_stuck(offer), delivery::UNHEARD) {
            self.delivery.note_stuck();
        }
        if self.delivery.is_failing() {
            self.waiting.give_up(Duration::MAX, delivery::UNHEARD);
        }
        self.waiting.offer_again(front.filter(|_| self.waiting.window.is_backlogged));
    }

    /// Takes the node's condition whenever that changes. A node that is `unfit` sends every
    /// waiting client on its way, since another node will. In a plain halt it keeps them: no node
    /// can do better, and what it holds goes into the first block after.
    pub fn set_condition(&mut self, is_backlogged: bool, unfit: Option<ApiError>) {
        self.waiting.window.is_backlogged = is_backlogged;
        self.unfit = unfit;
        if let Some(error) = &self.unfit {
            self.waiting.give_up(Duration::MAX, &error.message);
        }
    }

    /// Takes the replica's word on how much this node may hold, whenever that changes.
    pub fn set_credit(&mut self, grant: Grant) {
        self.waiting.window.grant = grant;
    }

    /// Call it every second or two. It ends the requests that have waited too long.
    pub fn tick(&mut self, now: Duration) {
        self.waiting.give_up(now, "no commit came in time");
    }
}

pub fn catching_up() -> ApiError {
    ErrorCode::CatchingUp.because("the node is catching up")
}

fn is_opening(transfer: &Transfer) -> bool {
    matches!(transfer.order.action, Action::Open { .. })
}

fn explain(refusal: &Refusal) -> ApiError {
    let code = match refusal {
        Refusal::TooLarge(_) | Refusal::TooManyPayments(_) | Refusal::NoBlockHasRoom { .. } => {
            ErrorCode::TooLarge
        }
        Refusal::NeedsVersion3 => ErrorCode::NeedsVersion3,
        Refusal::NeedsVersion4 => ErrorCode::NeedsVersion4,
        Refusal::NeedsVersion5 => ErrorCode::NeedsVersion5,
        Refusal::NeedsVersion7 => ErrorCode::NeedsVersion7,
        Refusal::StaleMessageKey => ErrorCode::StaleMessageKey,
        Refusal::NoRoomForHold => ErrorCode::NoRoomForHold,
        Refusal::MessageLength => ErrorCode::TooLarge,
        Refusal::BadEnd | Refusal::ReferenceOfEnds | Refusal::UnsealedMessage => {
            ErrorCode::Malformed
        }
        Refusal::AfterRetired => ErrorCode::AfterRetired,
        Refusal::NotDated => ErrorCode::NotDated,
        Refusal::TooOld { .. } => ErrorCode::TooOld,
        Refusal::CreatedAhead { .. } => ErrorCode::CreatedAhead,
        Refusal::LastingLimit => ErrorCode::LastingLimit,
        Refusal::OutOfTurn => ErrorCode::OutOfTurn,
        Refusal::Suspended => ErrorCode::Suspended,
        Refusal::BrokenBulk => ErrorCode::BrokenBulk,
        Refusal::RepeatsItself | Refusal::MemoOnAnEnd | Refusal::DatedBeforeLasting => {
            ErrorCode::Malformed
        }
        Refusal::Frozen | Refusal::Locked => ErrorCode::Frozen,
        Refusal::NotGranted => ErrorCode::NotGranted,
        Refusal::OutlivesHold { .. } => ErrorCode::Stale,
        Refusal::UnknownSender => ErrorCode::UnknownSender,
        Refusal::Expired { .. } => ErrorCode::Expired,
        Refusal::TooFarAhead { .. } => ErrorCode::BeyondWindow,
        Refusal::Signature(_) => ErrorCode::Forged,
    };
    code.because(refusal)
}
