//! The spellings of a reference that earlier releases can have paid under on one network.

use itertools::Itertools;
use keyturn_chain::{Height, Reference};
use keyturn_crypto::ProtocolVersion;

use crate::{Light, Names, ReferenceText};

impl Light {
    /// The names of the payment `text` on this network.
    pub fn names<'a>(&self, text: &'a ReferenceText) -> Names<'a> {
        Names::of(text, self.genesis().version)
    }

    /// Whether the Python client of release 0.1 can have paid here. It knows no protocol version above 2.
    pub fn may_have_columns(&self) -> bool {
        self.genesis().version < ProtocolVersion::V3
    }

    /// A height by which all orders of release 0.1 have expired. They may have a former spelling, and
    /// the chain does not hold today's reference for those.
    pub(crate) fn end_of_early_orders(&self) -> Height {
        if !self.may_have_columns() {
            return Height::GENESIS;
        }
        let schedule = self.schedule();
        let too_new = schedule.committees().iter().find(|it| it.version >= ProtocolVersion::V3);
        too_new.map_or(Height(u64::MAX), |it| it.first_height + self.genesis().window_blocks)
    }

    /// The reference of `text`, and then its [former](Self::former) ones.
    pub fn spellings(&self, text: &ReferenceText) -> Vec<Reference> {
        [vec![text.reference()], self.former(text)].concat()
    }

    /// The one [former](Self::former) reference that a release can have paid under with protocol version
    /// 5 in force: 0.4.0 took a text in quotes. It cannot run a network that began with a later version.
    pub fn quoted(&self, text: &ReferenceText) -> Option<Reference> {
        (self.genesis().version <= ProtocolVersion::V5).then(|| text.in_quotes())
    }

    /// The height by which all short orders had expired that were signed before `version`, once that is past.
    pub(crate) fn end_of_orders_before(&self, version: ProtocolVersion) -> Option<Height> {
        if self.genesis().version >= version {
            return Some(Height::GENESIS);
        }
        let schedule = self.schedule();
        let first = schedule.committees().iter().find(|it| it.version >= version)?;
        Some(first.first_height + self.genesis().window_blocks).filter(|&it| it <= self.height())
    }

    /// All other references under which the payment `text` may have been made on this network.
    pub fn former(&self, text: &ReferenceText) -> Vec<Reference> {
        let columns = self.may_have_columns().then(|| text.in_columns());
        text.former().into_iter().chain(columns.into_iter().flatten()).unique().collect()
    }
}
