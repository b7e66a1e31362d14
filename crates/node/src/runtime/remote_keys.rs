//! A validator's keys in a remote signer, which serves one node at a time.

use std::convert::Infallible;
use std::env;
use std::ffi::CString;
use std::os::unix::ffi::OsStringExt;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use anyhow::Result;
use keyturn_signer::{Lease, Renewal, Restart, Tenure};
use keyturn_storage::{Log, Recovered};

use crate::signals;

pub struct RemoteKeys {
    lease: Lease,
    pub tenure: Tenure,
    /// Why it is not served, as last logged.
    pub trouble: Option<String>,
    /// Whether the signer last said that it serves another node.
    pub stands_by: bool,
}

impl RemoteKeys {
    /// Asks to be served, and merges the guard's votes into `record`.
    pub fn start(lease: Lease, record: &mut impl Log, recovered: &mut Recovered) -> Result<Self> {
        let mut keys = Self { lease, tenure: Tenure::default(), trouble: None, stands_by: false };
        keys.tenure = Tenure::start(keys.renew(), record, recovered)?;
        Ok(keys)
    }

    /// Renews the lease, and says whether the replica must be given the keys anew: since they have
    /// changed, or so that it tries again after a signature that failed.
    pub fn look(&mut self, is_stopping: &AtomicBool) -> Result<bool> {
        let (has_failed, renewal) = (self.lease.take_failure(), self.renew());
        match self.tenure.renew(renewal) {
            Ok(has_changed) => Ok(has_changed || has_failed),
            Err(cause) => restart(cause, is_stopping).map(|()| false),
        }
    }

    fn renew(&mut self) -> Option<Renewal> {
        let renewal = self.lease.renew();
        let trouble = match &renewal {
            // Without the signer's address, since anyone can read a node's status.
            Err(error) => Some(format!("its signer: {}", error.root_cause())),
            Ok(Renewal::Busy) => Some("it serves another node, so this one stands by".to_owned()),
            Ok(_) => None,
        };
        match &trouble {
            same if *same == self.trouble => {}
            Some(why) => {
                let error = renewal.as_ref().err().map(|error| format!("{error:#}"));
                tracing::warn!(error, "no keys from the signer: {why}");
            }
            None => tracing::info!("the signer serves this node"),
        }
        self.trouble = trouble;
        self.stands_by = matches!(renewal, Ok(Renewal::Busy));
        renewal.ok()
    }
}

/// Runs this program anew in this process, which to its files is a kill. It returns only on failure,
/// or if the node has been told to stop: the new program would know nothing of that.
pub fn restart(Restart { why }: Restart, is_stopping: &AtomicBool) -> Result<()> {
    if !is_stopping.load(SeqCst) {
        signals::exit_when_stopped()?;
    }
    if is_stopping.load(SeqCst) {
        return Ok(());
    }
    tracing::warn!("restarting: {why}");
    let Err(error) = run_anew();
    Err(error.context("cannot restart by itself; start the node again"))
}

/// Not by `Command::exec`, which first makes SIGPIPE deadly again. Other threads are still writing
/// then, perhaps to a peer that has gone.
fn run_anew() -> Result<Infallible> {
    let words = env::args_os().map(|word| CString::new(word.into_vec()));
    let words = words.collect::<Result<Vec<_>, _>>()?;
    // By the name that started it, since an upgrade may have replaced the file that is running.
    let by_name = nix::unistd::execvp(&words[0], &words);
    Ok(by_name.or_else(|_| nix::unistd::execv(c"/proc/self/exe", &words))?)
}
