//! Whatever submits a draft has no wallet, so its orders go into this machine's record. A wallet takes
//! them from there once nodes have pruned them (journal/bug-records-that-did-not-join.md).

use std::io;
use std::path::Path;

use itertools::Itertools;
use keyturn_chain::AccountId;

use super::Sent;
use super::cache::Range;
use crate::Light;

impl Light {
    /// Carries the record in `top` as far as this machine's, and says whether that is further.
    pub(super) fn adopt_machines_record(&self, top: &Path, sender: AccountId) -> io::Result<bool> {
        let Some(machine) = self.sent_dir(sender).filter(|it| it != top && it.exists()) else {
            return Ok(false);
        };
        let (mut own, _) = self.open_record(top, sender)?;
        let (other, recent) = self.open_record(&machine, sender)?;
        let through = own.range().filter(Range::is_from_genesis).map(|it| it.through);
        let is_further = |it: &Range| it.is_from_genesis() && Some(it.through) > through;
        let Some(range) = other.range().filter(is_further) else { return Ok(false) };
        let is_new = |it: &Sent| it.record.proved_height().is_none_or(|it| Some(it) > through);
        let new = other.orders().filter_ok(is_new).collect::<io::Result<_>>()?;
        let between = recent.orders().filter(|it| it.record.height <= range.through);
        let end = recent.point.beyond(between).map_or(recent.point, |(end, _)| end);
        if through.is_none() {
            own.clear();
        }
        // The hash counts only once it leads to a proved one.
        Ok(own.extend(range, new, Some(end.hash))?.is_some())
    }
}
