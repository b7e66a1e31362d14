//! How much disk a run takes. Its validators all share one.

use std::path::Path;

use keyturn::failure::{Result, failure};
use keyturn_crypto::Suite;

use super::clients::Traffic;

/// With `--prune`. A node keeps every body of the transfer window, whose usual length is a whole run.
pub const PRUNED_WINDOW_BLOCKS: u64 = 120;
/// Measured: a transfer's share of a body, and an account's of a snapshot.
const TRANSFER_BYTES: f64 = 240.0;
const ACCOUNT_BYTES: f64 = 120.0;
/// What ML-DSA-65 adds to those. An opened account's key is also in a body.
const LATTICE_SIGNATURE_BYTES: f64 = 3309.0;
const LATTICE_KEY_BYTES: f64 = 1952.0;
const TRANSFERS_A_SNAPSHOT: f64 = 200_000.0;
/// A node also keeps the bodies since the older one, and writes a third before it drops that.
const KEPT_SNAPSHOTS: f64 = 2.0;

pub struct DiskNeed {
    pub validators: usize,
    pub accounts: u64,
    pub transfers: f64,
    pub traffic: Traffic,
    pub is_pruned: bool,
}

impl DiskNeed {
    /// Refuses a run that would fill the disk of `dir` before its end, and advises `remedy`.
    pub fn require_room(&self, dir: &Path, remedy: &str) -> Result<()> {
        require_free(dir, self.least_gb(), remedy)
    }

    /// Bodies and snapshots at their peak.
    fn least_gb(&self) -> f64 {
        let snapshots = (self.transfers / TRANSFERS_A_SNAPSHOT).floor().min(KEPT_SNAPSHOTS + 1.0);
        let most = if self.is_pruned { KEPT_SNAPSHOTS * TRANSFERS_A_SNAPSHOT } else { f64::MAX };
        let lattice = f64::from(self.traffic.suite != Suite::CLASSICAL);
        let bodies = self.transfers.min(most)
            * (TRANSFER_BYTES + lattice * LATTICE_SIGNATURE_BYTES / f64::from(self.traffic.bulk));
        let account = snapshots * ACCOUNT_BYTES + (snapshots + 1.0) * lattice * LATTICE_KEY_BYTES;
        self.validators as f64 * (bodies + self.accounts as f64 * account) / 1e9
    }
}

/// Refuses a run that needs more than the disk of `dir` has free, and advises `remedy`.
pub fn require_free(dir: &Path, needed_gb: f64, remedy: &str) -> Result<()> {
    let disk = rustix::fs::statvfs(dir)?;
    let free = disk.f_bavail as f64 * disk.f_frsize as f64 / 1e9;
    if needed_gb <= free {
        return Ok(());
    }
    let sizes = format!("at least {needed_gb:.0} GB, and {} has {free:.0}", dir.display());
    Err(failure("disk_full", format_args!("this run needs {sizes}: {remedy}")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_endless_run_fits_only_if_it_prunes() {
        let dir = std::env::temp_dir();
        let traffic = Traffic { suite: Suite::CLASSICAL, bulk: 1, dated: false };
        let run = |is_pruned| DiskNeed {
            validators: 1,
            accounts: 2,
            transfers: 1e15,
            traffic,
            is_pruned,
        };
        let error = run(false).require_room(&dir, "use --prune").unwrap_err().to_string();
        assert!(error.contains("use --prune"), "{error}");
        run(true).require_room(&dir, "use --prune").unwrap();
    }
}
