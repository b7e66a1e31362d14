//! The status request, pacs.028. It orders nothing, so a transaction that no node shows is only pending.

use std::collections::HashMap;

use futures_util::future::try_join_all;
use itertools::Itertools;
use keyturn_chain::{AccountId, Action, Amount, Details, Hold, Outcome, Pledge, Reference};
use keyturn_client::Record;
use keyturn_iso20022::{Asked, Enquiry, HoldEnd, Kind, Original, Reported, Status};

use super::answers::Named;
use super::{USUAL_TRANSFER, proved};
use crate::post::{self, Reader};
use crate::refusal::{Answer, Refusal};
use crate::routes::pay::DIFFERS;
use crate::{App, in_time};

/// One of them can take a look-up for each bank.
const AT_ONCE: usize = 256;
const UNKNOWN: Status = Status::Pending("no node shows an outcome of it, and it may still get one");
const UNKNOWN_ID: Status = Status::Pending(
    "no node shows an outcome under its TxId. If it has a UETR, only that finds it",
);
const OPEN: Status = Status::Pending("its money was held, and no node shows an end of that hold");
const UNNAMED: &str = "it needs OrgnlUETR, OrgnlTxId, or the inbox's id in OrgnlMsgId";
const BOTH: &str = "this bank has an order of its own under that reference, so name the paying bank in \
                    InstgAgt and the paid one in InstdAgt, or give the inbox's id";

impl App {
    pub(super) async fn enquire(&self, asked: &[Enquiry], reader: &Reader) -> Answer<String> {
        let (account, directory) = (self.teller().account(), &reader.known.roll.directory);
        let own = asked.iter().flat_map(|it| it.original.references(directory, &account));
        let logged = self.logged(own.collect()).await?;
        let mut statuses = Vec::new();
        let read = async {
            for some in asked.chunks(AT_ONCE) {
                statuses.extend(
                    try_join_all(some.iter().map(|it| self.status_of(it, &logged, reader))).await?,
                );
            }
            Ok(())
        };
        in_time(read).await?;
        Ok(super::report(asked.iter().map(|it| &it.original).zip(&statuses).map(|(it, status)| {
            Reported {
                message: (
                    it.message.as_deref().unwrap_or("NOTPROVIDED"),
                    it.definition.as_deref().unwrap_or(USUAL_TRANSFER),
                ),
                ids: it.ids.clone(),
                reference: None,
                status,
            }
        })))
    }

    async fn status_of(
        &self,
        enquiry: &Enquiry,
        logged: &HashMap<Reference, Record>,
        reader: &Reader,
    ) -> Answer<Status> {
        let (account, directory) = (self.teller().account(), &reader.known.roll.directory);
        let (asked, other_kind) = (&enquiry.original, enquiry.other_kind());
        let not_told = |kind| {
            let cause = format!(
                "it gives the status of no {kind} that this bank has sent. Send that again"
            );
            Err(Refusal::malformed(cause))
        };
        if let Some(id) = asked.message.as_deref().and_then(|it| self.post.read_id(it)) {
            let Named { entry, gist } = self.named(id, asked, reader).await?;
            let is_of = |kind: &Kind| {
                gist.iter().flatten().any(|it| it.definition.starts_with(kind.name()))
            };
            if let Some(kind) = other_kind.filter(|it| !is_of(it)) {
                return not_told(kind);
            } else if entry.outcome == Outcome::Settled || entry.outcome == Outcome::Delivered {
                return Ok(Status::of_order(post::proved(&entry)).expect("it is not held"));
            }
            let end = self.post.end_so_far(&post::pledge(account, &entry)).await?;
            let hold = Some(post::proved(&entry)).filter(|it| it.outcome == Outcome::Held);
            return Ok(end.map_or(OPEN, |end| Status::Ended(end, hold)));
        } else if let Some(kind) = other_kind {
            return not_told(kind);
        }
        let (references, amount) =
            (asked.references(directory, &account), asked.amount(&reader.currency));
        let own = Vec::from_iter(references.iter().filter_map(|it| Some((*it, *logged.get(it)?))));
        let unknown = if asked.reference().is_some() { UNKNOWN } else { UNKNOWN_ID };
        match (enquiry.asked(&account, directory).map_err(Refusal::malformed)?, &own[..]) {
            (Asked::Either(_), [_, ..]) => Err(Refusal::malformed(BOTH)),
            (Asked::From(_) | Asked::Either(_), _) if amount.is_none() => Err(Refusal::malformed(
                "another bank's payment needs its IntrBkSttlmAmt, in this account's currency",
            )),
            (Asked::From(payers) | Asked::Either(payers), _) => {
                let found = self.incoming_end(asked, &payers, amount, reader).await?;
                Ok(found.map_or(unknown, |(_, end)| Status::Ended(end, None)))
            }
            (Asked::Own, _) if references.is_empty() => Err(Refusal::malformed(UNNAMED)),
            (Asked::Own, []) => Ok(unknown),
            // No order can have paid the amount that it quotes.
            (Asked::Own, &[(reference, first)])
                if asked.has_amount() && amount.is_none() && !first.outcome.is_rejected() =>
            {
                Err(self.conflict(first, reference, DIFFERS).await)
            }
            (Asked::Own, &[(reference, first)]) => {
                self.own_status(reference, first, amount, reader).await
            }
            (Asked::Own, _) => {
                Err(Refusal::malformed("several agents have used its TxId, so give DbtrAgt"))
            }
        }
    }

    /// That of the order `first`, unless that has another `amount`.
    async fn own_status(
        &self,
        reference: Reference,
        first: Record,
        amount: Option<Amount>,
        reader: &Reader,
    ) -> Answer<Status> {
        let status = Status::of_order(proved(first));
        if let Some(status) =
            status.clone().filter(|_| amount.is_none() || first.outcome.is_rejected())
        {
            return Ok(status);
        }
        let receipt =
            self.queued_read(async { Ok(Box::pin(self.light().receipt_of(&first)).await) });
        let ended = |(_, end): (Pledge, HoldEnd)| Status::Ended(end, Some(proved(first)));
        let order = match (receipt.await?, amount) {
            (Ok(receipt), _) => receipt.transfer.order,
            // The log proves a credit transfer's end to whoever guesses its receiver. Nothing else proves the amount.
            (Err(error), Some(amount)) if error.is_pruned() && status.is_none() => {
                let (sender, details) = (self.teller().account(), Details::NONE);
                let pledge = |receiver| Pledge {
                    sender,
                    reference,
                    receiver,
                    amount,
                    details: details.clone(),
                };
                let pledges = reader.known.roll.directory.accounts().map(pledge).collect();
                return self.first_end(pledges).await?.map(ended).ok_or_else(|| error.into());
            }
            (Err(error), _) => return Err(error.into()),
        };
        match status {
            _ if amount.is_some_and(|it| it != order.effect().2) => {
                Err(self.conflict(first, reference, DIFFERS).await)
            }
            Some(status) => Ok(status),
            None => {
                let pledge = Hold::of(&order, first.height, 0).map(|it| it.pledge);
                Ok(match self.first_end(Vec::from_iter(pledge)).await? {
                    Some(end) => ended(end),
                    // The log has no end from before protocol version 7.
                    None if matches!(order.action, Action::Hold { .. }) => {
                        Status::of_order(proved(self.up_to_date(first).await?)).unwrap_or(OPEN)
                    }
                    None => OPEN,
                })
            }
        }
    }

    /// The ended credit transfer of `amount` that one of `payers` has made to this account, if `original`
    /// names one. The log keeps that for ever.
    pub(super) async fn incoming_end(
        &self,
        original: &Original,
        payers: &[AccountId],
        amount: Option<Amount>,
        reader: &Reader,
    ) -> Answer<Option<(Pledge, HoldEnd)>> {
        let (receiver, mut pledges) = (self.teller().account(), Vec::new());
        for (&sender, amount) in payers.iter().unique().cartesian_product(amount) {
            let references = original.references(&reader.known.roll.directory, &sender);
            let pledge =
                |reference| Pledge { sender, reference, receiver, amount, details: Details::NONE };
            pledges.extend(references.into_iter().map(pledge));
        }
        self.first_end(pledges).await
    }

    /// It fails if several have ended, since the caller may mean either.
    async fn first_end(&self, pledges: Vec<Pledge>) -> Answer<Option<(Pledge, HoldEnd)>> {
        let ends = try_join_all(pledges.iter().map(|it| self.post.end_so_far(it))).await?;
        let ended = pledges.into_iter().zip(ends).filter_map(|(pledge, end)| Some((pledge, end?)));
        ended
            .at_most_one()
            .map_err(|_| Refusal::malformed("it fits several payments, so give the inbox's id"))
    }
}
