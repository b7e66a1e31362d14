//! What a run learns from protocol version 5 on. The chain then refuses a repeat, so these look-ups
//! only say what has happened, and no signature waits for them (journal/paying-without-state.md).

use keyturn_chain::{Account, AccountId, AccountKind, Action, Dispatch, Floor, Height};
use keyturn_crypto::Rule;
use keyturn_names::{KEPT_FOR_TERMS, is_of_terms};

use super::tally::Tally;
use super::{Paid, Payment};
use crate::fate::{Inquiry, Proof, Sought};
use crate::log::Sender;
use crate::{Dating, Error, Light, Result};

pub(crate) const ONLY_DATED: &str = "only a dated account's payment takes `created`";

/// Sealing adds a tag.
const MAX_LETTER_BYTES: usize = Dispatch::MAX_CIPHERTEXT_BYTES - 16;

impl Light {
    /// Fails if the network's version or the kind of `sender` does not take one of `payments`.
    pub fn require_fit(&self, sender: &Account, payments: &[Payment]) -> Result<()> {
        require_fit(self.has_log().then(|| sender.standing.kind()), payments)
    }

    /// Whether a dated account may have to make `payments` with no `created`. See [`Tally::require_fit`].
    pub(super) fn may_go_undated(&self, payments: &[Payment]) -> bool {
        require_fit(Some(AccountKind::Lasting), payments).is_ok()
            && self.schedule().newest().lineage().is_some_and(|it| !it.time_set_backs.is_empty())
    }
}

/// The sender has no `kind` before protocol version 5.
pub(super) fn require_fit(kind: Option<AccountKind>, payments: &[Payment]) -> Result<()> {
    let settles_terms = payments.iter().all(|it| it.details.created.is_none())
        && payments.iter().any(|it| matches!(it.action, Action::Accept(_)));
    let misfit = |payment @ Payment { name, action, details, letter, .. }: &Payment| {
        let reference = &name.reference();
        let is_dated = kind == Some(AccountKind::Dated) && !name.is_lasting();
        let is_new = || {
            payment
                .order(AccountId::default(), Height::GENESIS)
                .since()
                .has(Rule::LastingReferences)
        };
        match (details.created, is_dated && !action.is_always_lasting()) {
            _ if matches!(action, Action::Message(_)) != letter.is_some() => {
                Some("a message has a letter, and no other order has")
            }
            _ if letter.as_ref().is_some_and(|it| it.plaintext.len() > MAX_LETTER_BYTES) => {
                Some("the message is too long")
            }
            _ if action.is_bulk() => Some("a payment cannot be a bulk"),
            _ if matches!(action, Action::Accept(_) | Action::Decline(_))
                && !details.memo.is_empty() =>
            {
                Some("an order that ends a hold can have no memo")
            }
            _ if kind.is_none() && is_new() => Some(
                "a memo, a creation time, a cancellation, a hold, an asset or a dated account needs \
                 protocol version 5, which is not in force",
            ),
            // It withdraws a drafted attempt.
            (None, _) if is_of_terms(*reference) && *action == Action::Cancel => None,
            _ if is_of_terms(*reference) && !settles_terms => Some(KEPT_FOR_TERMS),
            // Its terms say whether it has one.
            (None, true) if matches!(action, Action::Hold { terms: Some(_), .. }) => None,
            // The log must keep what became of them.
            (None, true) if settles_terms => None,
            (None, true) => Some("a dated account's payment needs its creation time, `created`"),
            (Some(_), false) => Some(ONLY_DATED),
            _ => None,
        }
    };
    payments.iter().find_map(misfit).map_or(Ok(()), |cause| Err(Error::Unfit(cause)))
}

impl Tally<'_> {
    /// Reads the sender's state anew, if protocol version 5 is in force.
    pub async fn learn_state(&mut self) -> Result<()> {
        self.state = self.light.sender(self.sender).await?;
        Ok(())
    }

    pub fn is_dated(&self) -> bool {
        self.state.as_ref().is_some_and(|state| state.floor().is_some())
    }

    /// Whether the block at `height` is known to be of protocol version 5.
    pub fn is_logged(&self, height: Height) -> bool {
        self.state.as_ref().is_some_and(|state| state.log_since <= height)
    }

    /// As [`Light::require_fit`]. But setting the blocks' time back can leave a dated account's floor above
    /// every time that a block takes. It then makes lasting payments, and may repeat those for ever.
    pub async fn require_fit(&self) -> Result<()> {
        let (light, list) = (self.light, self.payments);
        let strict = require_fit(self.state.as_ref().map(|it| it.account.standing.kind()), list);
        let floor = self.state.as_ref().and_then(Sender::floor).filter(|_| strict.is_err());
        let Some(floor) = floor else { return strict };
        if !light.may_go_undated(list) {
            return strict;
        }
        let ahead = Floor::most_ahead_ms(
            light.genesis().window_blocks,
            light.block_time().as_millis() as u32,
        );
        let mut is_fit = light.newest().is_some_and(|block| floor >= block.time_ms + ahead);
        if !is_fit {
            let references = Vec::from_iter(list.iter().map(Payment::reference));
            light.log_entries(self.sender, &references, |_| is_fit = true).await?;
        }
        if is_fit { Ok(()) } else { strict }
    }

    /// Finds the outcomes that the open payments have had under protocol version 5.
    pub async fn look_up_logged(
        &mut self,
        proof: Proof,
        on_result: &mut impl FnMut(usize, &Paid),
    ) -> Result<()> {
        self.inquire(self.open_places().collect(), proof, on_result).await
    }

    /// Ends the open payments that are at or below a dated sender's floor. No node answers for those.
    pub async fn end_below_floor(
        &mut self,
        on_result: &mut impl FnMut(usize, &Paid),
    ) -> Result<()> {
        let old = self.open_places().filter(|&place| self.is_below_floor(place)).collect();
        self.inquire(old, Proof::AtAnyCost, on_result).await
    }

    fn is_below_floor(&self, place: usize) -> bool {
        let dated = self.state.as_ref().zip(self.created(place));
        dated.is_some_and(|(state, created)| state.is_below_floor(created))
    }

    /// Searches for the payments at the sorted `places`, and ends those that are at or below the floor.
    pub async fn inquire(
        &mut self,
        places: Vec<usize>,
        proof: Proof,
        on_result: &mut impl FnMut(usize, &Paid),
    ) -> Result<()> {
        let Some(state) = self.state.as_ref().filter(|_| !places.is_empty()) else { return Ok(()) };
        let sought = places.iter().map(|&place| Sought {
            place,
            reference: self.payments[place].reference(),
            dating: Dating::of(self.created(place)),
        });
        let inquiry = Inquiry::new(self.light, state, &self.wanted, sought.collect());
        let findings = Box::pin(inquiry.run(proof)).await?;
        self.judge_all(findings.found, on_result).await?;
        self.unlogged.extend(findings.absent);
        let old = places.into_iter().filter(|&it| self.is_open(it) && self.is_below_floor(it));
        let (too_old, unproved): (Vec<_>, Vec<_>) = old.partition(|&it| self.is_too_old(it));
        if let Some(gap) = findings.gap {
            unproved
                .into_iter()
                .for_each(|it| self.note(it, Paid::Refused(gap.clone()), on_result));
        }
        Box::pin(self.end_too_old(too_old, on_result)).await
    }

    /// The proof must reach the state whose floor it is, or the payment could lie between the two.
    fn is_too_old(&self, place: usize) -> bool {
        let height = self.state.as_ref().map(|state| state.height);
        self.is_below_floor(place) && self.unlogged.get(&place).map(|it| it.through()) >= height
    }
}
