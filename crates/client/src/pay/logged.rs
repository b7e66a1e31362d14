//! What a run learns from protocol version 5 on. The chain then refuses a repeat, so these look-ups
//! only say what has happened, and no signature waits for them (journal/paying-without-state.md).

use keyturn_chain::{Account, AccountId, AccountKind, Action, Entry, Height, LogProof, Reference};
use keyturn_crypto::Rule;

use super::tally::{Proof, Spellings, Tally};
use super::{Paid, Payment, Payments};
use crate::log::Sender;
use crate::record::Sent;
use crate::reference::{KEPT_FOR_TERMS, is_of_terms};
use crate::{Error, Light, Result};

/// A statement of this many entries, and so many more for each payment, costs no more to read than a
/// request for each payment does.
const FEW_ENTRIES: u64 = 4096;
const ENTRIES_PER_PAYMENT: u64 = 32;

impl Light {
    /// Fails if the network's version or the kind of `sender` does not take one of `payments`.
    pub fn require_fit(&self, sender: &Account, payments: &[Payment]) -> Result<()> {
        require_fit(self.has_log().then(|| sender.standing.kind()), payments)
    }
}

/// The sender has no `kind` before protocol version 5.
pub(super) fn require_fit(kind: Option<AccountKind>, payments: &[Payment]) -> Result<()> {
    let settles_terms = payments.iter().all(|it| it.details.created.is_none())
        && payments.iter().any(|it| matches!(it.action, Action::Accept(_)));
    let misfit = |payment @ Payment { reference, action, details }: &Payment| {
        let is_new = || {
            payment
                .order(AccountId::default(), Height::GENESIS)
                .since()
                .has(Rule::LastingReferences)
        };
        match (details.created, kind == Some(AccountKind::Dated) && !action.is_always_lasting()) {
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
            (Some(_), false) => Some("only a dated account's payment takes `created`"),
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

    /// As [`Light::require_fit`].
    pub fn require_fit(&self) -> Result<()> {
        require_fit(self.state.as_ref().map(|it| it.account.standing.kind()), self.payments.list)
    }

    /// Finds the outcomes that the open payments have had under protocol version 5, and says whether
    /// the others are proved to have had none.
    pub async fn look_up_logged(
        &mut self,
        proof: Proof,
        on_result: &mut impl FnMut(usize, &Paid),
    ) -> Result<bool> {
        let open = Vec::from_iter((0..self.results.len()).filter(|&place| self.is_open(place)));
        let Some(state) = self.state.clone().filter(|_| !open.is_empty()) else { return Ok(true) };
        let is_cheap =
            state.account.posting.entries <= FEW_ENTRIES + ENTRIES_PER_PAYMENT * open.len() as u64;
        if is_cheap || proof == Proof::AtAnyCost || self.is_dated() || state.has_been_silent() {
            match self.read_statement(&state, &open, on_result).await {
                Err(error) if error.is_pruned() => {}
                read => return read.map(|()| true),
            }
        }
        self.ask_the_log(Spellings::All, on_result).await?;
        Ok(!self.results.contains(&None))
    }

    /// Notes the outcomes that a node proves from the log.
    pub async fn ask_the_log(
        &mut self,
        spellings: Spellings,
        on_result: &mut impl FnMut(usize, &Paid),
    ) -> Result<()> {
        if self.state.as_ref().is_none_or(Sender::has_been_silent) {
            return Ok(());
        }
        let Payments { list, former, .. } = self.payments;
        // No release that spelt references otherwise can pay on a network that began with the log.
        let former = if self.light.has_log_at(Height::GENESIS.next()) { &[] } else { former };
        let own = list.iter().map(|it| it.reference).zip(0..);
        let may_be_logged = |&(_, place): &(Reference, u32)| {
            self.is_open(place as usize) && list[place as usize].details.created.is_none()
        };
        let own = Vec::from_iter(own.filter(may_be_logged).map(|it| it.0));
        let former = Vec::from_iter(former.iter().copied().filter(may_be_logged).map(|it| it.0));
        let mut found = Vec::new();
        let (light, sent) = (self.light, |proof: LogProof| Sent::logged(&proof.entry));
        if spellings == Spellings::All {
            light.log_entries(self.sender, &own, |it| found.push(sent(it))).await?;
        }
        light.log_entries_from_two(self.sender, &former, |it| found.push(sent(it))).await?;
        // Another payment under a former spelling must not hide this one's own outcome.
        if spellings == Spellings::Former && !found.is_empty() {
            light.log_entries(self.sender, &own, |it| found.push(sent(it))).await?;
        }
        self.judge_all(found, on_result).await
    }

    /// Ends the open payments that are at or below a dated sender's floor. No node answers for those.
    pub async fn end_below_floor(
        &mut self,
        on_result: &mut impl FnMut(usize, &Paid),
    ) -> Result<()> {
        let is_due = |&place: &usize| self.is_open(place) && self.is_below_floor(place);
        let old = Vec::from_iter((0..self.results.len()).filter(is_due));
        let Some(state) = self.state.clone().filter(|_| !old.is_empty()) else { return Ok(()) };
        match self.read_statement(&state, &old, on_result).await {
            Err(error) if error.is_pruned() => {
                old.iter().for_each(|&at| self.note(at, Paid::Refused(error.clone()), on_result));
                Ok(())
            }
            read => read,
        }
    }

    fn is_below_floor(&self, place: usize) -> bool {
        let floor = self.state.as_ref().and_then(Sender::floor);
        self.payments.list[place].details.created.is_some_and(|created| Some(created) <= floor)
    }

    /// Reads as much of the statement as can hold the payments at the sorted `places`. Those that it lacks are
    /// too old if they are at or below the floor.
    async fn read_statement(
        &mut self,
        state: &Sender,
        places: &[usize],
        on_result: &mut impl FnMut(usize, &Paid),
    ) -> Result<()> {
        let (light, list, wanted) = (self.light, self.payments.list, &self.wanted);
        let oldest = places.iter().map(|&at| list[at].details.created).min().flatten();
        let from = match oldest {
            Some(created) => light.first_height_for(created, state.height).await?,
            None => Height::GENESIS,
        };
        let is_wanted = |entry: &Entry| {
            wanted.places(entry.reference).any(|at| {
                places.binary_search(&at).is_ok()
                    && list[at].details.created == entry.details.created
            })
        };
        let dated: Option<Vec<_>> = places.iter().map(|&at| list[at].details.created).collect();
        let found = light
            .stated_orders(state, (from, None), &dated.unwrap_or_default(), &is_wanted)
            .await?;
        self.judge_all(found, on_result).await?;
        for &place in places {
            if self.is_below_floor(place) {
                self.note(place, Paid::Refused(Error::TooOld), on_result);
            }
        }
        Ok(())
    }
}
