//! How a body records the transfers that got outcomes.

use keyturn_chain::{Order, Outcome, Transfer, Witness, Witnesses};
use keyturn_crypto::ProtocolVersion;

pub(crate) struct Listing {
    pub transfers: Vec<(Transfer, Outcome)>,
    pub witnesses: Witnesses,
}

impl Listing {
    /// `outcomes` has one for each member of each of `offered`, or `None` if it was dropped.
    pub fn new<'a>(
        version: ProtocolVersion,
        offered: impl Iterator<Item = &'a Transfer>,
        mut outcomes: &[Option<Outcome>],
    ) -> Self {
        let mut transfers = Vec::with_capacity(outcomes.iter().flatten().count());
        let kept = offered.filter_map(|transfer| {
            let own = outcomes.split_off(..transfer.order.member_count()).expect("each has one");
            own.iter().any(Option::is_some).then_some((transfer, own))
        });
        if version < ProtocolVersion::V3 {
            transfers.extend(kept.filter_map(|(transfer, own)| Some((transfer.clone(), own[0]?))));
            return Self { transfers, witnesses: Witnesses::Inline };
        }
        let witness = |(transfer, own): (&Transfer, &[_])| {
            let mut dropped = Vec::new();
            for ((place, member), outcome) in (0..).zip(Order::members(&transfer.order)).zip(own) {
                match *outcome {
                    Some(outcome) => transfers.push((Transfer::bare(member), outcome)),
                    None => dropped.extend(member.payment().map(|payment| (place, payment))),
                }
            }
            Witness::of(transfer, dropped)
        };
        let witnesses = Witnesses::Kept(kept.map(witness).collect());
        Self { transfers, witnesses }
    }
}
