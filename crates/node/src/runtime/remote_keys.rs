//! A validator's keys in a remote signer, which serves one node at a time.

use std::convert::Infallible;
use std::env;
use std::ffi::CString;
use std::os::unix::ffi::OsStringExt;

use anyhow::Result;
use keyturn_signer::{Lease, Renewal, Restart, Tenure};
use keyturn_storage::{Log, Recovered};

pub struct RemoteKeys {
    lease: Lease,
    pub tenure: Tenure,
    /// Why it is not served, as last logged.
    trouble: Option<String>,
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
    pub fn look(&mut self) -> Result<bool> {
        let (has_failed, renewal) = (self.lease.take_failure(), self.renew());
        Ok(self.tenure.renew(renewal).map_err(restart)? || has_failed)
    }

    fn renew(&mut self) -> Option<Renewal> {
        let renewal = self.lease.renew();
        let trouble = match &renewal {
            Err(error) => Some(format!("{error:#}")),
            Ok(Renewal::Busy) => Some("it serves another node, so this one stands by".to_owned()),
            Ok(_) => None,
        };
        match &trouble {
            same if *same == self.trouble => {}
            Some(why) => tracing::warn!("no keys from the signer: {why}"),
            None => tracing::info!("the signer serves this node"),
        }
        self.trouble = trouble;
        self.stands_by = matches!(renewal, Ok(Renewal::Busy));
        renewal.ok()
    }
}

/// Runs this program anew in this process, which to its files is a kill. It returns only on failure.
fn restart(Restart { why }: Restart) -> anyhow::Error {
    tracing::warn!("restarting: {why}");
    let Err(error) = run_anew();
    error.context("cannot restart by itself; start the node again")
}

/// Not by `Command::exec`, which first makes SIGPIPE deadly again. Other threads are still writing
/// then, perhaps to a peer that has gone.
fn run_anew() -> Result<Infallible> {
    let words = [env::current_exe()?.into()].into_iter().chain(env::args_os().skip(1));
    let words = words.map(|word| CString::new(word.into_vec())).collect::<Result<Vec<_>, _>>()?;
    Ok(nix::unistd::execv(&words[0], &words)?)
}
