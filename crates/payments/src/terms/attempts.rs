//! The settler's attempts, and what its log proves of them (journal/bugs/terms-told-by-their-legs.md).

use std::collections::HashMap;

use keyturn_chain::{Action, Details, LogEntry, Outcome, Reference};
use keyturn_client::{Light, ReferenceText};

use super::{Part, Terms};
use crate::{Error, Payroll, Result, Row};

/// What has become of the name of some terms. Clients let at most one attempt under a name
/// settle. The chain does not know that rule, so only their holds can show that terms never will.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Fate {
    /// Exactly these terms have settled.
    Settled { attempt: u32 },
    /// Other terms, or another order of the settler's, have settled under their name.
    Taken,
    /// Each attempt before `next` is proved to be rejected. That `next` is unused is the nodes' word.
    Open { next: u32 },
}

impl Fate {
    pub const TAKEN: &str = "other terms have settled under this name, so clients send no attempt at \
        these. A settler's own program can still settle them while their holds are open. So see that \
        those have ended unpaid before you draw up new terms, and leave out what is paid";
}

impl Terms {
    /// The bulk to send for `attempt`. Once these terms have settled, it is the bulk that did so.
    ///
    /// # Errors
    /// [`Error::Conflict`] if other terms have settled under their name, and [`Error::BadInput`]
    /// unless every earlier attempt is proved to be rejected.
    pub async fn settlement(&self, light: &Light, attempt: u32) -> Result<Payroll> {
        match self.fate(light).await? {
            Fate::Settled { attempt } => Ok(self.bulk(attempt)),
            Fate::Taken => Err(Error::Conflict(Fate::TAKEN.into())),
            Fate::Open { next } if (1..=next).contains(&attempt) => Ok(self.bulk(attempt)),
            Fate::Open { next } => Err(Error::BadInput(format!(
                "attempts go in order from 1, and no node shows an outcome of attempt {next}; send that"
            ))),
        }
    }

    /// The settler's bulk. One that is rejected uses up its references, so each `attempt` has its own.
    /// It has no `created`, so the log keeps its outcome for a dated settler too.
    pub fn bulk(&self, attempt: u32) -> Payroll {
        let mut payroll = Payroll::default();
        let from_the_end = (1..=self.legs.len()).rev();
        for (leg @ (line, Part { to, amount, .. }), back) in self.legs().zip(from_the_end) {
            let reference = self.member_reference(back, attempt);
            let row = Row { line, reference, to, amount, padded: Vec::new() };
            payroll.push_action(row, Action::from(self.leg(leg)), Details::NONE);
        }
        payroll.make_atomic().expect("the legs are checked");
        payroll
    }

    /// Members count `back` from the last, while a hold's reference counts from the first. So terms
    /// with more or fewer legs never have the same acceptance under the same reference.
    pub(super) fn member_reference(&self, back: usize, attempt: u32) -> ReferenceText {
        self.reference(&format!("{attempt}/-{back}")).kept_for_terms()
    }

    pub(super) async fn fate(&self, light: &Light) -> Result<Fate> {
        let mut attempt = 1;
        loop {
            // All terms of one name share the reference of their last member.
            let last = self.member_reference(1, attempt).reference();
            match self.logged(light, &[last]).await?.get(&last) {
                None => return Ok(Fate::Open { next: attempt }),
                Some(entry) if entry.outcome.is_rejected() => attempt += 1,
                Some(entry) => return self.compare(light, attempt, entry).await,
            }
        }
    }

    /// Tells whose `attempt` it was whose `last` member has taken effect.
    async fn compare(&self, light: &Light, attempt: u32, last: &LogEntry) -> Result<Fate> {
        let members = self.bulk(attempt).payments;
        let references = Vec::from_iter(members.iter().map(|it| it.reference()));
        let entries = self.logged(light, &references).await?;
        let are_own = members.iter().all(|member| {
            entries.get(&member.reference()).is_none_or(|entry| {
                entry.is_of(&member.order(self.settler, last.height))
                    && (entry.outcome, entry.height) == (Outcome::Settled, last.height)
            })
        });
        match are_own {
            false => Ok(Fate::Taken),
            true if entries.len() == members.len() => Ok(Fate::Settled { attempt }),
            true => Err(Error::Undecided(format!(
                "attempt {attempt} has settled, but nodes do not show all its legs"
            ))),
        }
    }

    async fn logged(
        &self,
        light: &Light,
        references: &[Reference],
    ) -> Result<HashMap<Reference, LogEntry>> {
        let mut entries = HashMap::new();
        light
            .log_entries(self.settler, references, |it| {
                entries.insert(it.entry.key.reference, it.entry);
            })
            .await?;
        Ok(entries)
    }
}
