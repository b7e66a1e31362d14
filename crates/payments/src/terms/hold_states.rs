//! What has become of the holds of terms that no node shows as settled
//! (journal/bugs/terms-checked-at-pruned-nodes.md).

use std::collections::BTreeMap;

use futures_util::{StreamExt, TryStreamExt, stream};
use keyturn_chain::{AccountId, Outcome, Reference, TransferId};
use keyturn_client::{Dating, Error, Light, Lookup, Search};

use super::{LEGS_AT_ONCE, Part, Terms};
use crate::Result;

/// What an account has made of a reference, by an order with no `created`.
enum Use {
    Order(TransferId, Outcome),
    Unused,
    /// No node shows an order, and the statement that would prove that there is none is pruned.
    NotShown,
}

/// The state of one hold, by what proves it.
#[derive(Clone, Copy)]
enum Finding {
    /// Its order, or the lack of one, is proved.
    Whole(&'static str),
    /// Its payer holds less than its amount, so it is not open. It may have been accepted.
    NotOpen(&'static str),
    Unproved,
}

impl Terms {
    /// The state of each hold, by the number of its leg. No node shows the attempt `next`, which is
    /// `None` if their name is taken.
    pub(super) async fn hold_states(
        &self,
        light: &Light,
        next: Option<u32>,
        on_leg: &impl Fn(),
    ) -> Result<BTreeMap<u64, &'static str>> {
        let each = Vec::from_iter(self.holds().map(|leg| async move {
            let finding = self.find(light, leg).await?;
            on_leg();
            Result::<_>::Ok((leg, finding))
        }));
        let mut found: Vec<_> = stream::iter(each).buffered(LEGS_AT_ONCE).try_collect().await?;
        // Nodes may hide a settlement, or it may have come just now. So this proof comes last.
        let mut is_unsettled = false;
        if found.iter().any(|it| matches!(it.1, Finding::NotOpen(_))) {
            if let Some((leg, finding)) = found.iter_mut().find(|it| it.1.rules_out_settlement()) {
                *finding = self.find(light, *leg).await?;
                is_unsettled = finding.rules_out_settlement();
            } else if let Some(next) = next {
                let last = self.member_reference(1, next).reference();
                is_unsettled = matches!(use_of(light, self.settler, last).await?, Use::Unused);
            }
        }
        let state = |finding| match finding {
            Finding::Whole(state) => state,
            Finding::NotOpen(state) if is_unsettled => state,
            _ => "unproved",
        };
        Ok(found.into_iter().map(|((number, _), finding)| (number, state(finding))).collect())
    }

    async fn find(&self, light: &Light, (number, part): (u64, Part)) -> Result<Finding> {
        let pledge = self.pledge(number, part);
        let id = match use_of(light, part.from, pledge.reference).await? {
            Use::Order(id, Outcome::Held) => id,
            Use::Order(_, Outcome::Rejected(_)) => return Ok(Finding::Whole("rejected")),
            Use::Order(..) => return Ok(Finding::Whole("conflict")),
            Use::Unused => return Ok(Finding::Whole("missing")),
            Use::NotShown => return Finding::by_held_money(light, part, "missing").await,
        };
        let (hold, state) = match light.hold(id).await {
            Err(it) if it.is_pruned() => return Finding::by_held_money(light, part, "ended").await,
            shown => shown?,
        };
        Ok(Finding::Whole(match (hold.terms, state.name()) {
            (Some(digest), _) if digest != self.digest() => "conflict",
            _ if hold.pledge != pledge => "conflict",
            // A settler can also accept an ordinary hold.
            (None, "held" | "accepted") => "unbound",
            (_, state) => state,
        }))
    }
}

impl Finding {
    async fn by_held_money(light: &Light, part: Part, state: &'static str) -> Result<Self> {
        let held = light.account(part.from).await?.0.profile().held;
        Ok(if held < part.amount { Self::NotOpen(state) } else { Self::Unproved })
    }

    fn rules_out_settlement(self) -> bool {
        matches!(self, Self::Whole(state) if !["accepted", "unbound"].contains(&state))
    }
}

async fn use_of(light: &Light, sender: AccountId, reference: Reference) -> Result<Use> {
    match light.look_up(sender, &[reference], Dating::Lasting, &Search::default()).await {
        Ok((Lookup::Found(it), _)) => Ok(Use::Order(it.transfer.order.id(), it.outcome)),
        Ok((Lookup::Logged(it), _)) => {
            Ok(Use::Order(it.proof.entry.transfer, it.proof.entry.outcome))
        }
        Ok((Lookup::Absent { .. }, _)) => Ok(Use::Unused),
        Err(Error::NoReceipt(record)) => Ok(Use::Order(record.id, record.outcome)),
        Err(error) if error.is_pruned() => Ok(Use::NotShown),
        Err(error) => Err(error.into()),
    }
}
