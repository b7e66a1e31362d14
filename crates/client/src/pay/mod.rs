//! Paying exactly once, however long ago an earlier attempt was.

mod deadline;
mod flow;
mod logged;
mod name;
mod packing;
mod payment;
mod redated;
mod signed;
mod spellings;
mod tally;
mod teller;
mod turn;

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use keyturn_api::ErrorCode;
use keyturn_chain::{AccountId, Action, Height, Order, Outcome, Receipt, Transfer};
use keyturn_crypto::Rule;
use tokio::time::sleep;

use self::flow::Flow;
pub(crate) use self::logged::ONLY_DATED;
pub use self::name::Name;
use self::packing::Packing;
pub use self::payment::{Form, Letter, Payment};
use self::tally::{Grouping, Tally, Unused};
pub use self::teller::{Counts, Teller};
use self::turn::Slot;
use crate::fate::Proof;
use crate::light::off_thread;
use crate::record::Sent;
use crate::{Answer, Client, Dating, Error, Fate, Light, Payer, Pending, Record, Result, Search};

/// The most payments that wait for receipts at one time.
const IN_FLIGHT: usize = 16_384;

/// Gets each payment's place and result as that ends.
pub type OnResult<'a> = &'a mut (dyn FnMut(usize, &Paid) + Send);

/// How [`Teller::pay`] sends its payments.
#[derive(Default)]
pub struct PayOptions<'a> {
    pub together: Together,
    pub on_result: Option<OnResult<'a>>,
    /// For a list that is sent alone or signed, in place of the search with the teller's own wallet.
    pub search: Option<&'a Search>,
    /// For a list that is sent alone, what [`Light::attempts_before_signing`] has just found. The payments
    /// that have a result there, by [`Fate::paid`], keep it and are not sent.
    pub known: Option<Vec<Option<Paid>>>,
}

impl From<Together> for PayOptions<'_> {
    fn from(together: Together) -> Self {
        Self { together, ..Self::default() }
    }
}

/// What the payments of one call share a signature with.
#[derive(Debug, Clone, Default)]
pub enum Together {
    /// With those of other calls that come at about the same time. Of calls that wait for the same payment,
    /// at most one gets [`Paid::Now`]. A payment gets [`Error::Busy`] while 32,768 others are waiting.
    #[default]
    Shared,
    /// Only with each other, for a list of any length or a program that pays and ends. Dropping the future
    /// sends nothing more.
    Alone,
    /// They are one atomic bulk, of up to 256 of `Pay` and `Accept`.
    Whole,
    /// They are the members of these transfers, in order, which were signed elsewhere. One that expires is
    /// refused. A bulk that would repeat an earlier payment is not sent.
    Signed(Vec<Transfer>),
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Paid {
    /// An order that this run sent has had this outcome since the run began. Another program may
    /// have sent the same order and get the same answer, so book payments by their references.
    Now(Record),
    /// An earlier attempt made it.
    Before(Record),
    /// This other payment has its reference, so it was not made.
    Conflict(Record),
    /// It has no outcome, and may still get one unless [`Error::is_proved_end`].
    Refused(Error),
}

/// What earlier attempts have made of some payments.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Attempts {
    pub fates: Vec<Fate>,
    /// The height for [`Light::last_valid`]. It is no proof that any payment is unpaid.
    pub through: Height,
}

impl Light {
    /// What has become of each of `payments` since the account was opened, and the height up to which
    /// that is proved. A program that signs by itself takes [`Self::last_valid`] of that height.
    pub async fn earlier_attempts(
        &self,
        sender: AccountId,
        payments: &[Payment],
        search: &Search,
    ) -> Result<(Vec<Option<Paid>>, Height)> {
        let Attempts { fates, through } =
            self.attempts(sender, payments, search, Proof::AtAnyCost).await?;
        if fates.contains(&Fate::Unshown) {
            return Err(Error::NoStatement);
        }
        let through = fates.iter().filter_map(Fate::unpaid_through).fold(through, Height::min);
        Ok((fates.iter().map(Fate::paid).collect(), through))
    }

    /// As [`Self::earlier_attempts`], with only as much proof as makes the other payments safe to sign.
    /// From protocol version 5 that needs no statement.
    pub async fn attempts_before_signing(
        &self,
        sender: AccountId,
        payments: &[Payment],
        search: &Search,
    ) -> Result<Attempts> {
        self.attempts(sender, payments, search, Proof::IfCheap).await
    }

    async fn attempts(
        &self,
        sender: AccountId,
        payments: &[Payment],
        search: &Search,
        proof: Proof,
    ) -> Result<Attempts> {
        let mut tally = Tally::of_list(self, sender, payments, search);
        let through = tally.search_all(None, &mut |_, _| ()).await?.through();
        tally.look_up_logged(proof, &mut |_, _| ()).await?;
        Box::pin(tally.look_up_namesakes(&mut |_, _| ())).await?;
        Box::pin(tally.refuse_redated(&mut |_, _| ())).await?;
        Box::pin(tally.refuse_misspelt(&mut |_, _| ())).await?;
        Ok(Attempts { fates: tally.fates(), through })
    }

    /// The most payments that one signature can cover under the newest committee that it knows.
    pub fn bulk_size(&self) -> usize {
        if self.version().has(Rule::Bulks) { Order::MAX_MEMBERS } else { 1 }
    }
}

impl Client {
    /// Signs and sends the payments that `tally` has open, until each has an outcome.
    async fn sign_and_send(
        &self,
        payer: &Payer,
        tally: &mut Tally<'_>,
        mut unused: Unused,
        slot: &Slot,
        on_result: &mut impl FnMut(usize, &Paid),
    ) -> Result<()> {
        let (light, window) = (self.light(), self.light().genesis().window_blocks);
        let payments = tally.payments;
        if let Some(signed) = tally.search.signed(light.network())
            && tally.state.is_none()
        {
            light.require_none_dormant(&signed, Vec::from_iter(tally.open_references())).await?;
        }
        Box::pin(tally.refuse_redated(on_result)).await?;
        Box::pin(tally.refuse_misspelt(on_result)).await?;
        let mut claimed = Vec::new();
        let mut unsent: VecDeque<_> = (0..payments.len()).collect();
        unsent.retain(|&place| tally.is_open(place));
        let (mut attempts, mut flow) = (FuturesUnordered::new(), Flow::new(self.copied()));
        let (mut may_be_too_old, said_before) = (false, self.said_blocks());
        loop {
            // New attempts need most of a window to live in, and so a newer proof of absence.
            let is_old = light.height().since(unused.through()) > window / 4;
            if std::mem::take(&mut may_be_too_old) || (is_old && !unsent.is_empty()) {
                unused = tally.search_on(unused, light.height(), on_result).await?;
                Box::pin(tally.refuse_redated(on_result)).await?;
            }
            while attempts.len() + Order::MAX_MEMBERS <= IN_FLIGHT
                && flow.has_room()
                && !unsent.is_empty()
                && (tally.grouping != Grouping::Whole
                    || (attempts.is_empty() && tally.results.iter().all(Option::is_none)))
            {
                let open =
                    std::iter::from_fn(|| unsent.pop_front()).filter(|&at| tally.is_open(at));
                let mut places: Vec<_> = open.take(light.bulk_size()).collect();
                if tally.grouping == Grouping::Whole {
                    // They come back in any order, and theirs is a part of their terms.
                    places.sort_unstable();
                }
                let timely = tally.refuse_late(&mut places, on_result);
                let open = places.iter().map(|&at| &payments[at]);
                let last_valid = slot.last_valid(light.last_valid(unused.through())).min(timely);
                let orders = match (tally.grouping, places.len()) {
                    (Grouping::Whole, _) | (Grouping::Joined, 2..) => {
                        Vec::from_iter(Payment::atomic_order(open, payer.account, last_valid))
                    }
                    _ => {
                        let (network, version) = (light.network(), light.version());
                        let packing =
                            Packing { network, version, sender: payer.account, last_valid };
                        let open = Vec::from_iter(open.cloned());
                        off_thread(move || packing.orders(&open)).await?
                    }
                };
                let signed = payer.sign(light.network(), orders).await?;
                let mut pending = Vec::new();
                for transfer in signed {
                    tally.keeper().into_iter().for_each(|it| it.note_sending(&transfer.order));
                    let bytes = flow.open(&transfer);
                    pending
                        .extend(self.submit_bulk(transfer, None).into_iter().map(|it| (it, bytes)));
                }
                let deadline = tally.first_deadline(&places);
                for (place, (pending, bytes)) in places.into_iter().zip(pending) {
                    tally.note_sending(place, last_valid);
                    let valid = last_valid.back(window)..=last_valid;
                    let pause = payments[place].deadline.map(|_| light.block_time());
                    attempts.push(async move {
                        let attempt = conclude(pending, valid, pause);
                        (place, bytes, deadline::until(deadline, attempt).await)
                    });
                }
            }
            let Some((place, bytes, ending)) = attempts.next().await else { break };
            flow.close(bytes, self.copied());
            if let Ending::Committed(receipt) = &ending {
                tally.note_if_among(&said_before, &receipt.header);
            }
            match tally.paid(place, ending) {
                Some(Paid::Conflict(record))
                    if tally.is_claimed_by(
                        place,
                        &Sent { reference: payments[place].reference(), record },
                    ) =>
                {
                    claimed.push(place);
                }
                Some(paid) => tally.note(place, paid, on_result),
                None => {
                    may_be_too_old = tally.is_dated() && tally.is_open(place);
                    unsent.push_back(place);
                }
            }
        }
        Box::pin(tally.follow_claims(claimed, on_result)).await
    }
}

/// How one attempt at a payment ended.
enum Ending {
    Committed(Box<Receipt>),
    /// Another payment has its reference. Only one at a height at which the attempt is `valid` holds that
    /// for as long as the attempt lives.
    Rival {
        receipt: Box<Receipt>,
        valid: RangeInclusive<Height>,
    },
    /// The log has this order under its reference.
    Logged(Sent),
    /// Nodes say that it needs a new signature, or is too old for any.
    Outdated,
    /// Nodes say that it must wait for another order, or that one has voided it. Those that prune
    /// cannot tell that from its having had an outcome.
    OutOfTurn(Error),
    Refused(Error),
}

impl Tally<'_> {
    /// What `ending` makes of the payment at `place`. `None` if it says only that the signature is
    /// of no use at present, which is the nodes' word.
    fn paid(&mut self, place: usize, ending: Ending) -> Option<Paid> {
        if let Ending::Committed(receipt) | Ending::Rival { receipt, .. } = &ending {
            self.keeper().into_iter().for_each(|it| it.note_receipt(receipt));
        }
        match ending {
            Ending::Committed(receipt) => Some(self.own(place, Record::of(&receipt))),
            Ending::Rival { receipt, .. }
                if self.payments[place].is_made_by(&receipt.transfer.order) =>
            {
                Some(Paid::Before(Record::of(&receipt)))
            }
            Ending::Rival { receipt, valid } => {
                let (used, created) =
                    (receipt.header.height, receipt.transfer.order.details.created);
                let own = self.payments[place].details.created;
                let (first, last_valid) = (Record::of(&receipt), *valid.end());
                // The chain takes a payment with another creation time once the rival's hold has lapsed.
                let created = (created != own).then(|| Dating::of(created));
                Some(match created.is_none() && (self.is_logged(used) || valid.contains(&used)) {
                    true => Paid::Conflict(first),
                    false => Paid::Refused(Error::Reused { used, last_valid, first, created }),
                })
            }
            Ending::Logged(sent) => {
                Some(match (self.judge(place, &sent, None), &self.payments[place].action) {
                    // Only its receipt tells another hold from this one with another count of blocks.
                    (Paid::Conflict(first), Action::Hold { .. })
                        if first.outcome == Outcome::Held =>
                    {
                        Paid::Refused(Error::NoReceipt(first))
                    }
                    (paid, _) => paid,
                })
            }
            // A new signature would get the same answer for a whole window.
            Ending::OutOfTurn(error) if self.is_dated() => Some(Paid::Refused(error)),
            Ending::Outdated | Ending::OutOfTurn(_) => None,
            Ending::Refused(error) => Some(Paid::Refused(error)),
        }
    }
}

/// A hold that finds no room is signed again after any `pause`.
async fn conclude(
    mut pending: Pending,
    valid: RangeInclusive<Height>,
    pause: Option<Duration>,
) -> Ending {
    match pending.answer().await {
        Answer::Committed(receipt) => Ending::Committed(receipt),
        Answer::Conflict(receipt) => Ending::Rival { receipt, valid },
        Answer::Logged(proof) => match pending.rival_hold(&proof).await {
            Some(receipt) => Ending::Rival { receipt, valid },
            None => Ending::Logged(Sent::logged(&proof.entry)),
        },
        Answer::Refused(error) => match error.api_code() {
            // A bulk is stale if it would outlive the hold on another member's reference. That member
            // has its answer by now, and is left out of the next.
            Some(ErrorCode::Expired | ErrorCode::Stale | ErrorCode::NeedsVersion3) => {
                Ending::Outdated
            }
            Some(ErrorCode::TooOld) => Ending::Outdated,
            Some(ErrorCode::NoRoomForHold) if let Some(pause) = pause => {
                sleep(pause).await;
                Ending::Outdated
            }
            Some(ErrorCode::OutOfTurn | ErrorCode::AfterRetired | ErrorCode::Pruned) => {
                Ending::OutOfTurn(error)
            }
            _ => Ending::Refused(error),
        },
    }
}
