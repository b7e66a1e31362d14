//! A payment's names on one network, and how long earlier releases can pay under those.

use keyturn_chain::{Height, Order};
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
        let too_new = self.start_of(ProtocolVersion::V3);
        too_new.map_or(Height(u64::MAX), |it| it + self.genesis().window_blocks)
    }

    /// The height of the first block of `version` or a later one, once that is known.
    pub(crate) fn start_of(&self, version: ProtocolVersion) -> Option<Height> {
        let schedule = self.schedule();
        schedule.committees().iter().find(|it| it.version >= version).map(|it| it.first_height)
    }

    /// The height by which all orders had expired that were signed before `version`, once that is past. A
    /// draft's are long ones, and any release submits those.
    pub(crate) fn end_of_orders_before(&self, version: ProtocolVersion) -> Option<Height> {
        if self.genesis().version >= version {
            return Some(Height::GENESIS);
        }
        let life = Order::LONG_WINDOWS * self.genesis().window_blocks;
        Some(self.start_of(version)? + life).filter(|&it| it <= self.height())
    }
}
