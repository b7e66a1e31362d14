//! Which payments an account's kind takes.

use keyturn_chain::{Account, AccountKind, Action, Dispatch, Floor};
use keyturn_names::{KEPT_FOR_MESSAGES, KEPT_FOR_TERMS, is_of_terms};

use super::Payment;
use crate::log::Sender;
use crate::{Error, Light, Result};

pub(crate) const ONLY_DATED: &str = "only a dated account's payment takes `created`";

/// Sealing adds a tag.
const MAX_LETTER_BYTES: usize = Dispatch::MAX_CIPHERTEXT_BYTES - 16;

impl Light {
    /// Fails if the kind of `sender` does not take one of `payments`.
    pub fn require_fit(&self, sender: &Account, payments: &[Payment]) -> Result<()> {
        require_fit(sender.standing.kind(), payments)
    }

    /// Whether a dated account may have to make `payments` with no `created`.
    pub(super) fn may_go_undated(&self, payments: &[Payment]) -> bool {
        require_fit(AccountKind::Lasting, payments).is_ok()
            && self.schedule().newest().lineage().is_some_and(|it| !it.time_set_backs.is_empty())
    }

    /// As [`Self::require_fit`]. But setting the blocks' time back can leave a dated account's floor above
    /// every time that a block takes. It then makes lasting payments, and may repeat those for ever.
    pub(super) async fn require_fit_for(
        &self,
        sender: &Sender,
        payments: &[Payment],
    ) -> Result<()> {
        let strict = self.require_fit(&sender.account, payments);
        let floor = sender.floor().filter(|_| strict.is_err() && self.may_go_undated(payments));
        let Some(floor) = floor else { return strict };
        let ahead = Floor::most_ahead_ms(
            self.genesis().window_blocks,
            self.block_time().as_millis() as u32,
        );
        let mut is_fit = self.newest().is_some_and(|block| floor >= block.time_ms + ahead);
        if !is_fit {
            let references = Vec::from_iter(payments.iter().map(Payment::reference));
            Box::pin(self.log_entries(sender.id(), &references, |_| is_fit = true)).await?;
        }
        if is_fit { Ok(()) } else { strict }
    }
}

fn require_fit(kind: AccountKind, payments: &[Payment]) -> Result<()> {
    let settles_terms = payments.iter().all(|it| it.details.created.is_none())
        && payments.iter().any(|it| matches!(it.action, Action::Accept(_)));
    let misfit = |Payment { name, action, details, letter, .. }: &Payment| {
        let reference = &name.reference();
        let is_dated = kind == AccountKind::Dated && !name.is_lasting();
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
            _ if reference.is_reserved() && !name.is_lasting() => Some(KEPT_FOR_MESSAGES),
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
