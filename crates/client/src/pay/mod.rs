//! Paying exactly once, however long ago an earlier attempt was.

mod deadline;
mod drawn;
mod flow;
mod logged;
mod next;
mod redated;
mod signed;
mod spellings;
mod tally;
mod teller;
mod turn;

use std::collections::{HashSet, VecDeque};
use std::ops::RangeInclusive;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use keyturn_api::ErrorCode;
use keyturn_chain::{AccountId, Action, Details, Height, Order, Outcome, Receipt, Reference};
use keyturn_crypto::Rule;

pub use self::drawn::Drawn;
use self::flow::Flow;
pub(crate) use self::logged::ONLY_DATED;
pub use self::next::NextPayment;
use self::tally::{Grouping, Tally, Unused};
pub(crate) use self::teller::Tellers;
pub use self::teller::{Counts, Teller, Transaction};
use self::turn::Slot;
use crate::fate::Proof;
use crate::record::Sent;
use crate::{
    Answer, Client, Dating, Error, Fate, Light, Payer, Pending, Record, ReferenceText, Result,
    Search,
};

/// The most payments that wait for receipts at one time.
const IN_FLIGHT: usize = 16_384;

/// What an account orders. All attempts at it have the same reference.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Payment {
    pub reference: Reference,
    pub action: Action,
    /// Its memo, and from a dated account its creation time. Every attempt must have the same.
    pub details: Details,
}

/// Payments of one sender whose references differ, and how to find earlier attempts at them.
#[derive(Debug, Clone, Copy)]
pub struct Payments<'a> {
    pub list: &'a [Payment],
    /// Other references that a payment may have been made under, each with its place in the list.
    /// See [`ReferenceText::former`](crate::ReferenceText::former).
    pub former: &'a [(Reference, u32)],
    /// The texts that name payments and [are special](ReferenceText::is_special), in order of their
    /// places. No new payment is made under one that is misspelt.
    pub texts: &'a [(ReferenceText, u32)],
    /// `None` if the sender has no wallet here.
    pub search: Option<&'a Search>,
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
        payments: Payments<'_>,
    ) -> Result<(Vec<Option<Paid>>, Height)> {
        let Attempts { fates, through } = self.attempts(sender, payments, Proof::AtAnyCost).await?;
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
        payments: Payments<'_>,
    ) -> Result<Attempts> {
        self.attempts(sender, payments, Proof::IfCheap).await
    }

    async fn attempts(
        &self,
        sender: AccountId,
        payments: Payments<'_>,
        proof: Proof,
    ) -> Result<Attempts> {
        let mut tally = Tally::new(self, sender, payments);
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
    /// Makes each of `payments`, whose references differ, take effect at most once, and returns
    /// what became of each. `on_result` sees each as it ends.
    ///
    /// From protocol version 5 the chain refuses a repeat, and proves its first outcome. It does not
    /// know the account's orders from before that version, so those are searched first, whatever
    /// `since` is. If nobody has them, nothing is signed. A payment that expires with no outcome is
    /// signed again. From protocol version 3, one signature covers many payments.
    ///
    /// Dropping the future sends nothing more. Each payment that `on_result` has not seen is then in
    /// doubt, and the same call finishes it.
    ///
    /// From protocol version 5, calls with one payment and no `since` share a [`Teller`]. Their bulk is
    /// sent for as long as any of them waits.
    pub async fn pay(
        &self,
        payer: &Payer,
        payments: &[Payment],
        since: Option<Height>,
        mut on_result: impl FnMut(&Paid),
    ) -> Result<Vec<Paid>> {
        if let ([payment], None, true) = (payments, since, self.light().has_log()) {
            match self.teller_of(payer).pay(payment.clone()).await {
                // With no list of earlier orders, the log may still have its outcome.
                Err(error) if error.is_pruned() => {}
                paid => return paid.inspect(on_result).map(|paid| vec![paid]),
            }
        }
        let search = since.map(Search::since);
        let payments =
            Payments { list: payments, former: &[], texts: &[], search: search.as_ref() };
        self.pay_all(payer, payments, |_, paid| on_result(paid)).await
    }

    /// As [`Self::pay`], with a wallet and former references. `on_result` also gets the
    /// payment's place.
    pub async fn pay_all(
        &self,
        payer: &Payer,
        payments: Payments<'_>,
        on_result: impl FnMut(usize, &Paid),
    ) -> Result<Vec<Paid>> {
        self.pay_at(None, payer, Tally::new(self.light(), payer.account, payments), on_result).await
    }

    /// As [`Self::pay_all`], for payments whose [columns](crate::ReferenceText::in_columns) are too
    /// many for [`Payments::former`]. Before a search, `columns` gets [`Light::early_references`], and
    /// gives those that are spellings of a payment, each with that payment's place. The payments that
    /// have a result in `known`, which is from [`Fate::paid`], keep it and are not sent.
    pub async fn pay_rest(
        &self,
        payer: &Payer,
        payments: Payments<'_>,
        known: Vec<Option<Paid>>,
        columns: impl Fn(HashSet<Reference>) -> Vec<(Reference, u32)> + Sync,
        on_result: impl FnMut(usize, &Paid),
    ) -> Result<Vec<Paid>> {
        assert_eq!(known.len(), payments.list.len(), "each payment has a place for its result");
        let mut tally = Tally::new(self.light(), payer.account, payments).with_columns(&columns);
        (tally.results, tally.is_looked_up) = (known, true);
        self.pay_at(None, payer, tally, on_result).await
    }

    /// As [`Self::pay_all`]. The first attempts are signed at the verified `height`, or at the tip.
    async fn pay_at(
        &self,
        height: Option<Height>,
        payer: &Payer,
        mut tally: Tally<'_>,
        mut on_result: impl FnMut(usize, &Paid),
    ) -> Result<Vec<Paid>> {
        // The run that had this slot before may have paid these very orders, so the search must
        // reach its receipts.
        let (light, slot) = (self.light(), Slot::take(self.light()));
        let floor = light.floor();
        light.recall_acknowledged();
        let height = height.filter(|_| light.floor() == floor);

        let unused = tally.search_all(height, &mut on_result).await?;
        if !tally.is_looked_up {
            tally.look_up_former(&mut on_result).await?;
        }
        self.sign_and_send(payer, &mut tally, unused, &slot, &mut on_result).await?;
        tally.keep_names().await;
        Ok(tally.finish())
    }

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
        if let Some(signed) = payments.search.and_then(|search| search.signed(light.network()))
            && tally.state.is_none()
        {
            light.require_none_dormant(&signed, Vec::from_iter(tally.open_references())).await?;
        }
        Box::pin(tally.refuse_redated(on_result)).await?;
        Box::pin(tally.refuse_misspelt(on_result)).await?;
        let mut claimed = Vec::new();
        let mut unsent: VecDeque<_> = (0..payments.list.len()).collect();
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
                let open = places.iter().map(|&at| &payments.list[at]);
                let last_valid = slot.last_valid(light.last_valid(unused.through())).min(timely);
                let orders = match (tally.grouping, places.len()) {
                    (Grouping::Whole, _) | (Grouping::Joined, 2..) => {
                        Vec::from_iter(Payment::atomic_order(open, payer.account, last_valid))
                    }
                    _ => Payment::orders(open, payer.account, last_valid, light.bulk_size()),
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
                    attempts.push(async move {
                        (place, bytes, deadline::until(deadline, conclude(pending, valid)).await)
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
                        &Sent { reference: payments.list[place].reference, record },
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
            Ending::Rival { receipt, .. } if self.payments.list[place].is_hold_of(&receipt) => {
                Some(Paid::Before(Record::of(&receipt)))
            }
            Ending::Rival { receipt, valid } => {
                let (used, created) =
                    (receipt.header.height, receipt.transfer.order.details.created);
                let own = self.payments.list[place].details.created;
                let (first, last_valid) = (Record::of(&receipt), *valid.end());
                // The chain takes a payment with another creation time once the rival's hold has lapsed.
                let created = (created != own).then(|| Dating::of(created));
                Some(match created.is_none() && (self.is_logged(used) || valid.contains(&used)) {
                    true => Paid::Conflict(first),
                    false => Paid::Refused(Error::Reused { used, last_valid, first, created }),
                })
            }
            Ending::Logged(sent) => {
                Some(match (self.judge(place, &sent, None), &self.payments.list[place].action) {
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

async fn conclude(mut pending: Pending, valid: RangeInclusive<Height>) -> Ending {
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
            Some(ErrorCode::OutOfTurn | ErrorCode::AfterRetired | ErrorCode::Pruned) => {
                Ending::OutOfTurn(error)
            }
            _ => Ending::Refused(error),
        },
    }
}

impl Payment {
    /// A payment with no memo, from a lasting account.
    pub fn new(reference: Reference, action: Action) -> Self {
        Self { reference, action, details: Details::NONE }
    }

    /// Orders whose members are `payments`, in bulks of up to `bulk_size`. `last_valid` must come
    /// from [`Light::last_valid`] of a height up to which none of them had an outcome.
    pub fn orders<'a>(
        payments: impl IntoIterator<Item = &'a Self>,
        sender: AccountId,
        last_valid: Height,
        bulk_size: usize,
    ) -> Vec<Order> {
        let singles: Vec<_> = payments.into_iter().map(|it| it.order(sender, last_valid)).collect();
        let alike =
            singles.chunk_by(|one, next| one.payment().is_some() && next.payment().is_some());
        let join = |orders: &[Order]| {
            let members: Vec<_> = orders.iter().filter_map(Order::payment).collect();
            Order::bulk(sender, last_valid, &members).unwrap_or_else(|| orders[0].clone())
        };
        alike.flat_map(|orders| orders.chunks(bulk_size)).map(join).collect()
    }

    /// The atomic bulk whose members are `payments`. `None` if there are none.
    ///
    /// # Panics
    /// Unless each is a `Pay` or an `Accept`.
    pub fn atomic_order<'a>(
        payments: impl IntoIterator<Item = &'a Self>,
        sender: AccountId,
        last_valid: Height,
    ) -> Option<Order> {
        let step = |it: &Self| it.order(sender, last_valid).step().expect("each is a leg");
        Order::atomic(sender, last_valid, &Vec::from_iter(payments.into_iter().map(step)))
    }

    /// Whether `receipt` is of this hold, but for its count of blocks. People give a hold a time, so
    /// that count changes with the block time.
    fn is_hold_of(&self, receipt: &Receipt) -> bool {
        let Order { mut action, details, .. } = receipt.transfer.order.clone();
        let (Action::Hold { blocks, .. }, Action::Hold { blocks: own, .. }) =
            (&mut action, &self.action)
        else {
            return false;
        };
        *blocks = *own;
        (&action, &details) == (&self.action, &self.details)
    }

    /// The order that makes this payment alone.
    pub fn order(&self, sender: AccountId, last_valid: Height) -> Order {
        let Self { reference, action, details } = self.clone();
        Order { details, ..Order::new(sender, reference, last_valid, action) }
    }
}
