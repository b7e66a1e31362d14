//! What a shell could tell a run. Each answer is as old as its question allows.

use std::collections::HashSet;

use keyturn_api::ErrorCode;
use keyturn_chain::{Height, Order, Reference, Transfer};
use keyturn_ledger::{Admissibility, Refusal};
use rand::RngExt;

use super::chain::WINDOW;
use super::{Call, World};
use crate::fate::{Findings, Proof};
use crate::past::UsedSpellings;
use crate::pay::run::{Coverage, Ending, Goal, Payers, Question, Reply};
use crate::record::Sent;
use crate::{Absence, Dating, Error, Record, Result};

fn said(code: ErrorCode) -> Error {
    Error::Api { node: "a node".to_owned(), error: code.because("it says so") }
}

impl World {
    /// The payer's orders under protocol version 5 or later, up to the height `through`.
    fn since_log(&self, through: Height) -> impl Iterator<Item = (&Order, Sent)> {
        let heights = self.chain.sender(0).log_since..=through;
        let orders = self.chain.orders.iter().filter(move |it| heights.contains(&it.1.height));
        orders
            .map(|(order, record, _)| (order, Sent { reference: order.reference, record: *record }))
    }

    fn logged(&self, references: &[Reference], through: Height) -> Vec<Sent> {
        let lasting = self.since_log(through).filter(|it| it.0.details.created.is_none());
        lasting.map(|it| it.1).filter(|it| references.contains(&it.reference)).collect()
    }

    /// `question` was asked at the height `asked`.
    pub fn answer(&mut self, call: &mut Call, question: Question, asked: Height) -> Result<Reply> {
        let (now, is_pruned, age) = (self.chain.height(), self.fault(0.05), self.lag());
        if self.fault(0.02) && !matches!(question, Question::Pause) {
            return Err(said(ErrorCode::Busy));
        }
        Ok(match question {
            Question::Sender => Reply::Sender(self.chain.sender(age)),
            Question::Earlier(..) | Question::Uses { .. } if is_pruned => {
                return Err(said(ErrorCode::Pruned));
            }
            Question::Earlier(places, more) => {
                let mut found = Vec::new();
                for (order, record, _) in &self.chain.orders {
                    let sent = Sent { reference: order.reference, record: *record };
                    let has_it = |&place: &usize| {
                        let name = &call.payments[place].name;
                        name.reference() == sent.reference
                            || name.former().contains(&sent.reference)
                            || more.contains(&(sent.reference, place as u32))
                    };
                    let is_earlier = record.height < call.sender.log_since;
                    let places = places.iter().copied().filter(|it| is_earlier && has_it(it));
                    found.extend(places.map(|place| (place, Ok(sent.into()))));
                }
                Reply::Earlier(found, Coverage::Whole)
            }
            // A node can hide an entry. Only sending finds a payment's own in any case.
            Question::Log(_) if self.fault(0.05) => {
                call.was_deceived = true;
                Reply::Entries(Vec::new())
            }
            Question::Log(references) => Reply::Entries(self.logged(&references, asked)),
            Question::Spellings { others, payers, .. } => {
                let end = if let Payers::Before(it) = payers {
                    self.chain.end_of_orders_before(it)
                } else {
                    None
                };
                Reply::Entries(self.logged(&others, end.unwrap_or(call.asked)))
            }
            Question::Names(places) => {
                let orders = self.chain.orders.iter().filter(|it| it.1.height <= call.asked);
                let all = HashSet::<_>::from_iter(orders.map(|it| it.0.reference));
                let used = |place: usize| {
                    let names = call.payments[place].name.names(self.chain.genesis.version);
                    names.rare().filter(|it| !is_pruned && all.contains(it)).collect()
                };
                // A signed order's signer has searched.
                let gap = is_pruned.then(|| said(ErrorCode::Pruned));
                if let Some(gap) = gap.clone().filter(|_| matches!(call.goal, Goal::Submit { .. }))
                {
                    return Err(gap);
                }
                Reply::Names(UsedSpellings { each: places.into_iter().map(used).collect(), gap })
            }
            Question::Fates { sought, wanted, proof, is_new } => {
                let sender = match is_new {
                    Some(is_new) => self.chain.sender(if is_new { 0 } else { age }),
                    None => call.sender.clone(),
                };
                let reads = proof != Proof::Unneeded && !is_pruned;
                let (mut found, mut absent) = (Vec::new(), Vec::new());
                for it in sought {
                    let is_sought = |(order, sent): &(&Order, Sent)| {
                        let created = order.details.created;
                        wanted.places(sent.reference).any(|place| place == it.place)
                            && it.dating.takes(created)
                            && (sent.reference == it.reference || !sent.is_claim(sender.id()))
                            && (created.is_none() || (reads && sent.record.height <= sender.height))
                    };
                    let before = found.len();
                    found.extend(self.since_log(now).filter(is_sought).map(|it| it.1));
                    let is_absent = reads && found.len() == before;
                    absent.extend(is_absent.then_some((it.place, Absence::up_to(sender.height))));
                }
                let gap = (proof != Proof::Unneeded && is_pruned).then(|| said(ErrorCode::Pruned));
                Reply::Fates(sender, Findings { found, absent, gap })
            }
            Question::Uses { names, is_present } => {
                let through = if is_present { asked } else { asked.back(WINDOW / 4) };
                let uses = |(reference, created)| {
                    let under =
                        || self.since_log(through).filter(move |it| it.1.reference == reference);
                    [under().next().is_some(), under().any(|it| it.0.details.created == created)]
                };
                Reply::Uses(names.into_iter().map(uses).collect())
            }
            Question::Orders(records) => {
                let order = |it| {
                    if is_pruned {
                        Err(said(ErrorCode::Pruned))
                    } else {
                        Ok(self.order_of(it).clone())
                    }
                };
                Reply::Orders(records.into_iter().map(order).collect())
            }
            Question::Holders(references) => {
                let holder =
                    |it| self.since_log(now).filter(|(order, _)| order.reference == it).last();
                let created = |it| holder(it).map(|(order, _)| Dating::of(order.details.created));
                Reply::Holders(references.into_iter().map(created).collect())
            }
            Question::Pause => Reply::Paused,
        })
    }

    pub fn order_of(&self, record: Record) -> &Order {
        &self
            .chain
            .orders
            .iter()
            .find(|it| it.1 == record)
            .expect("no order has had this outcome")
            .0
    }

    /// How each member of `transfer` ends now, if it does. One that is fit is on its way to a block.
    pub fn endings(&mut self, transfer: &Transfer) -> Vec<Option<Ending>> {
        if self.fault(0.03) {
            let lie = [ErrorCode::Expired, ErrorCode::TooOld, ErrorCode::Refused]
                [self.random.random_range(0..3)];
            return transfer.order.members().map(|_| Some(Ending::Refused(said(lie)))).collect();
        }
        let has_pruned = self.fault(0.3);
        let ending = |(own, verdict): (Order, Admissibility)| match verdict {
            Admissibility::Fit => None,
            Admissibility::Repeat(place) => {
                let (first, record, _) = self.chain.orders.iter().find(|it| it.2 == place).unwrap();
                Some(match first.details.created {
                    None if has_pruned && own.details.created.is_none() => {
                        Ending::Logged(Sent { reference: own.reference, record: *record })
                    }
                    _ if own.is_same_payment(first) => Ending::Committed(*record),
                    _ => Ending::Rival(*record, first.clone().into()),
                })
            }
            Admissibility::Refused(refusal) => Some(Ending::Refused(said(match refusal {
                Refusal::Expired { .. } => ErrorCode::Expired,
                Refusal::TooOld { .. } => ErrorCode::TooOld,
                Refusal::OutlivesHold { .. } => ErrorCode::Stale,
                Refusal::BrokenBulk => ErrorCode::BrokenBulk,
                Refusal::StaleMessageKey => ErrorCode::StaleMessageKey,
                other => panic!("no block takes what the run has signed: {other}"),
            }))),
        };
        transfer.order.members().zip(self.chain.admit(transfer)).map(ending).collect()
    }
}
