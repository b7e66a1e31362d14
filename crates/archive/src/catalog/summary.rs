//! How far an archive reaches, by its names.

use std::io;

use keyturn_chain::Height;
use keyturn_history::Survey;
use rangemap::RangeSet;

use super::Catalog;
use crate::{Kind, RunId, names};

/// What an audit goes by.
#[derive(Debug, Clone)]
pub struct Inventory {
    /// The highest epoch that any object shows to have blocks, unless a node is still uploading it.
    pub last_epoch: Option<u64>,
    /// A block of an export whose parts are there, and whose manifest is not.
    pub unfinished: Option<Height>,
    /// The epochs that have a handover, rising, up to the one after `last_epoch`.
    pub handover_epochs: Vec<u64>,
    pub has_certificates: bool,
    pub has_bodies: bool,
}

impl Catalog {
    fn last_old(&self, kind: Kind) -> io::Result<Option<u64>> {
        let mut each = self.copies.iter().map(|copy| copy.old_numbers(kind));
        each.try_fold(None, |last, numbers| Ok(last.max(numbers?.pop_last())))
    }

    pub fn inventory(&self) -> io::Result<Inventory> {
        let (epochs, listed) = (self.epochs(), self.listed_epochs());
        let (certificates, bodies) =
            (self.last_old(Kind::Certificates)?, self.last_old(Kind::Bodies)?);
        let mut handover_epochs = self.handover_epochs();
        // Nodes are always in the middle of an upload. In an export, anything past the last headers
        // shows that those are lost, or that it has not ended.
        let (mut last_epoch, mut unfinished) = (listed.last().copied(), None);
        if !self.is_of_nodes {
            let ends_below = |height: &Height| match self.runs.get(&epochs.of(*height)) {
                Some(ids) => ids.first().is_some_and(|id| id.last.height < *height),
                None => *height > Height::GENESIS,
            };
            unfinished = self.folders()?.pop_last().filter(ends_below);
            let handed_over = handover_epochs.last().map(|epoch| epoch.saturating_sub(1));
            let shown = [certificates, bodies, handed_over, unfinished.map(|it| epochs.of(it))];
            last_epoch = shown.into_iter().fold(last_epoch, Option::max);
        }
        handover_epochs.retain(|epoch| epoch.checked_sub(1) <= last_epoch);
        let mut sample = Vec::new();
        for ids in [self.runs.values().next(), self.runs.values().last()].into_iter().flatten() {
            let listed =
                ids.first().map(|id| self.archive().bucket().list(&names::folder(id.last)));
            sample.extend(listed.transpose()?.into_iter().flatten());
        }
        let has = |kind: Kind| sample.iter().any(|name| kind.stem(name).is_some());
        Ok(Inventory {
            last_epoch,
            unfinished,
            handover_epochs,
            has_certificates: certificates.is_some() || has(Kind::Certificates),
            has_bodies: bodies.is_some() || has(Kind::Bodies),
        })
    }

    /// What a node goes by.
    pub(crate) fn survey(&self) -> io::Result<Survey> {
        let epochs = self.epochs();
        let end = self.runs.last_key_value().map_or(Height::GENESIS, |(&epoch, ids)| {
            // Old headers that cannot be read count as a whole epoch's.
            let old = || Some(RunId::of(epochs, &self.run(epoch).ok()?));
            ids.first().copied().or_else(old).map_or(epochs.last(epoch), |id| id.last.height)
        });
        let mut filled = self.archive().old_numbers(Kind::Bodies)?;
        filled.extend(
            self.folders()?.iter().filter(|&&it| epochs.is_last(it)).map(|&it| epochs.of(it)),
        );
        let filled = filled.into_iter().filter(|epoch| self.runs.contains_key(epoch));
        let epochs = RangeSet::from_iter(filled.map(|epoch| epoch..epoch + 1));
        Ok(Survey { end, epochs, fork: self.fork() })
    }
}
