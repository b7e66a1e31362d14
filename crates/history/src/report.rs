//! What the reconciler's knowledge means for operators, clients and peers.

use keyturn_chain::Height;
use keyturn_storage::{Stock, within, without};
use rangemap::RangeSet;

use crate::reconciler::Contact;
use crate::{Job, Lack, Reconciler, Root, Span, Survey, Suspicion};

/// The archive's part of the status and the metrics.
#[derive(Debug, Default)]
pub struct ArchiveHealth {
    /// Up to this height, each epoch is safe in the archive, or is shown as a gap or as cold.
    pub archived: Height,
    pub trouble: Option<String>,
    pub is_failing: bool,
    pub is_forked: bool,
    pub gaps: u64,
    pub cold_epochs: u64,
    /// Those of them that stay on the disk, since they cannot be read back.
    pub unpruned_cold_epochs: u64,
    /// How often damage was found, mended or not.
    pub damage_found: u64,
}

impl Reconciler {
    pub fn root(&self, span: Span) -> Option<Root> {
        self.roots.get(&span).copied()
    }

    /// What the archive lacks, by epoch. A shell saves it, so that a restart hides no gap.
    pub fn lacks(&self) -> impl DoubleEndedIterator<Item = (u64, &Lack)> {
        self.lacks.iter().map(|(&epoch, (lack, _))| (epoch, lack))
    }

    pub fn lack(&self, span: Span) -> Option<&Lack> {
        self.lacks.get(&span.number).filter(|_| span.tier == 0).map(|(lack, _)| lack)
    }

    pub(crate) fn lacks_bodies(&self, span: Span) -> bool {
        self.lack(span).is_some_and(|lack| lack.bodies.is_some())
    }

    /// What the operator has to see to, with the cause.
    pub(crate) fn gaps(&self) -> impl DoubleEndedIterator<Item = (Span, &str)> {
        self.lacks().filter_map(|(epoch, lack)| {
            Some((Span::epoch(epoch), lack.cause(self.settings.forgoes_signatures)?))
        })
    }

    /// What is known to be damaged, and may yet be mended.
    pub fn damaged(&self) -> Vec<Span> {
        let damaged = self.suspects.iter().filter(|(_, why)| **why > Suspicion::Doubt);
        damaged.map(|(&span, _)| span).collect()
    }

    /// Whether every copy has been tried for bodies that `span` lacks.
    pub fn is_beyond_mending(&self, span: Span) -> bool {
        self.lacks_bodies(span) && self.suspects.get(&span) != Some(&Suspicion::Inherited)
    }

    /// The last survey, unless the archive has been away since.
    pub fn survey(&self) -> Option<&Survey> {
        match &self.contact {
            Contact::Surveyed { survey, .. } => Some(survey),
            Contact::Unsurveyed => None,
        }
    }

    /// A merge fails for as long as an epoch is lost with its index. That shows as the epoch's gap.
    pub fn failure(&self) -> Option<&str> {
        let has_holes = |span: Span| {
            self.lacks.range(span.epochs()).any(|(_, (lack, _))| lack.bodies.is_some())
        };
        self.retries.cause(|job| !matches!(job, Job::Merge(span) if has_holes(span)))
    }

    fn cold_epochs(&self) -> RangeSet<u64> {
        self.cold.range(..=Span::epoch(u64::MAX)).map(|span| span.epochs()).collect()
    }

    /// The bodies that the node can read from its archive, and so offers to peers.
    pub fn stock(&self) -> Stock {
        if self.survey().is_none() {
            return Stock::default();
        }
        let epochs = self.settings.epochs;
        let heights = |set: &RangeSet<u64>| {
            set.iter()
                .map(|run| epochs.first_header(run.start).0..epochs.start(run.end).0)
                .collect()
        };
        let readable = without(self.whole.clone(), self.cold_epochs().iter());
        let unsigned = self.lacks().filter(|(_, lack)| lack.signatures.is_some());
        let unsigned = Vec::from_iter(unsigned.map(|(epoch, _)| epoch..epoch + 1));
        Stock { bodies: heights(&readable), signed: heights(&without(readable, &unsigned)) }
    }

    /// The height from which on the node can serve every body, if its disk has them from `local` on.
    pub fn earliest_body(&self, local: Height) -> Height {
        let epochs = self.settings.epochs;
        let run = self.whole.get(&epochs.of(local.back(1)));
        run.map_or(local, |run| epochs.first_header(run.start))
    }

    /// `due` has the epochs that the retention would prune.
    pub fn health(&self, due: &RangeSet<u64>) -> ArchiveHealth {
        let (epochs, gaps) = (self.settings.epochs, self.gaps().count() as u64);
        let lacks = self.gaps().next().map(|(Span { number, .. }, cause)| {
            let (first, last) = (epochs.first_header(number), epochs.last(number));
            format!("the archive has {gaps} gaps, the first in heights {first} to {last}: {cause}")
        });
        let fork = self.survey().and_then(|survey| survey.fork).map(|epoch| {
            format!(
                "the archive holds two histories of epoch {epoch}, so the chain has forked or has \
                 gone on without blocks that it had committed. The archive keeps both"
            )
        });
        let unpruned =
            due.iter().flat_map(|it| self.cold.range(Span::epoch(it.start)..Span::epoch(it.end)));
        let unpruned_cold_epochs = unpruned.count() as u64;
        let cold = Some(unpruned_cold_epochs).filter(|&count| count > 0).map(|count| {
            format!(
                "the node cannot prune {count} epochs, since they are in cold storage and it cannot \
                 read them back. Restore them, and restart the node"
            )
        });
        let tried = self.tried.get(&0).cloned().unwrap_or_default();
        let whole = within(&self.whole, tried.clone()).last().map(|run| run.end - 1);
        let last_cold = self.cold.range(..Span::epoch(tried.end)).next_back();
        let archived = whole.max(last_cold.map(|span| span.number));
        ArchiveHealth {
            archived: archived.map_or(Height::GENESIS, |epoch| epochs.last(epoch)),
            is_failing: self.failure().is_some(),
            is_forked: fork.is_some(),
            trouble: self.failure().map(str::to_owned).or(lacks).or(fork).or(cold),
            gaps,
            cold_epochs: self.cold.range(..=Span::epoch(u64::MAX)).count() as u64,
            unpruned_cold_epochs,
            damage_found: self.damage_found,
        }
    }
}
