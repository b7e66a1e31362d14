//! A validator's keys in a remote signer, which serves one node at a time.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::env;
use std::ffi::{CString, OsString};
use std::io::Write;
use std::os::fd::IntoRawFd;
use std::os::unix::ffi::OsStringExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use hex::FromHex;
use keyturn_chain::{Height, ValidatorId};
use keyturn_crypto::{Hash, Keyring};
use keyturn_files::{PASSPHRASE_FILE_VARIABLE, Stamp, piped_passphrase, stamp};
use keyturn_mesh::{PeerAddress, Standbys};
use keyturn_protocol::Status;
use keyturn_protocol::wiring::Waited;
use keyturn_signer::{
    Claim, FIRST_PATIENCE, Guarding, LEASE, Lease, ProcessId, Renewal, Restart, Tenure,
};
use keyturn_storage::{Log, Recovered};
use parking_lot::Mutex;

use crate::{Config, Home, signals};

/// Holds the [`RestartHandoff`] of the process that restarted to become this one.
const RESTARTED_FROM: &str = "KEYTURN_RESTARTED_FROM";
/// Holds the settings that were in force in that process.
const RESTARTED_WITH: &str = "KEYTURN_RESTARTED_WITH";
/// A node whose signatures have failed for this long, with no pause as long, does not vote.
const FAILING: Duration = Duration::from_secs(5);

pub struct RemoteKeys {
    home: Home,
    lease: Lease,
    pub tenure: Tenure,
    pub term: LeaseTerm,
    /// Why it is not served, or gets no signatures, as last logged.
    pub trouble: Option<String>,
    /// Whether the signer last said that it serves another node.
    pub stands_by: bool,
    failures: Failures,
    /// The file of learned addresses, as it was last read.
    addresses: (Stamp, BTreeMap<ValidatorId, PeerAddress>),
    /// Those of other validators, which the next node must find if they take over too.
    pub standbys: Standbys,
    /// The open height, and when this thread first saw it.
    opened: (Height, Instant),
    /// By the process before this one.
    pub waited: Waited,
}

/// For how long the signer is sure to serve no other node. Other threads go by this, since the one
/// that renews may hang on the disk while a standby takes over.
#[derive(Clone, Default)]
pub struct LeaseTerm(Arc<Mutex<Term>>);

#[derive(Default)]
struct Term {
    ends: Option<Instant>,
    /// Since when the signer may take the node for stuck.
    stuck_since: Option<Instant>,
}

impl LeaseTerm {
    pub fn is_running(&self) -> bool {
        self.covers(Instant::now())
    }

    fn covers(&self, time: Instant) -> bool {
        self.0.lock().ends.is_some_and(|ends| time < ends)
    }

    fn note(&self, asked: Instant, claim: Claim, is_kept: bool) {
        let term = &mut *self.0.lock();
        if matches!(claim, Claim::Serving { is_stuck: true, .. }) {
            term.stuck_since.get_or_insert(asked);
        } else if is_kept {
            term.stuck_since = None;
        }
        let displaced = term.stuck_since.map(|since| since + FIRST_PATIENCE);
        term.ends = displaced.into_iter().chain([asked + LEASE]).min().filter(|_| is_kept);
    }
}

/// What a process leaves to the one that it restarts into.
pub struct RestartHandoff {
    /// The signer keeps the lease for its heir.
    process: ProcessId,
    waited: Waited,
}

impl RestartHandoff {
    fn to_text(&self) -> String {
        let Waited { height, time } = self.waited;
        format!("{} {} {}", hex::encode(self.process), height.0, time.as_millis())
    }

    fn parse(text: &str) -> Option<Self> {
        let mut words = text.split(' ');
        let process = ProcessId::from_hex(words.next()?).ok()?;
        let mut number = || words.next()?.parse().ok();
        let waited = Waited { height: Height(number()?), time: Duration::from_millis(number()?) };
        Some(Self { process, waited })
    }
}

/// When the first and the last of the signatures failed that have lately done so.
#[derive(Default)]
struct Failures(Option<(Instant, Instant)>);

impl Failures {
    fn note(&mut self, now: Instant, has_failed: bool) {
        self.0.take_if(|(_, last)| now > *last + FAILING);
        if has_failed {
            self.0 = Some((self.0.map_or(now, |(first, _)| first), now));
        }
    }

    fn persist(&self) -> bool {
        self.0.is_some_and(|(first, last)| last >= first + FAILING)
    }
}

impl RemoteKeys {
    /// Asks to be served. It merges the guard's votes into `record`, and the addresses that the
    /// last node had learned into the home's.
    pub fn start(
        home: &Home,
        lease: Lease,
        record: &mut impl Log,
        recovered: &mut Recovered,
    ) -> Result<Self> {
        let (tenure, trouble, stands_by, failures, addresses) = Default::default();
        let handoff = env::var(RESTARTED_FROM).ok().and_then(|text| RestartHandoff::parse(&text));
        let (after, waited) = handoff.map(|it| (it.process, it.waited)).unzip();
        let mut keys = Self {
            home: home.clone(),
            lease,
            tenure,
            term: LeaseTerm::default(),
            trouble,
            stands_by,
            failures,
            addresses,
            standbys: Standbys::new(),
            opened: (Height::GENESIS, Instant::now()),
            waited: waited.unwrap_or_default(),
        };
        let claim = Claim::Starting { after, last_vote: recovered.last_vote() };
        keys.tenure = Tenure::start(keys.renew(claim), record, recovered)
            .context("cannot write the signing record")?;
        if keys.tenure.guarding() != Guarding::None && recovered.ids.is_none() {
            tracing::warn!(
                "upgrade the signer: until then this validator is not ready for protocol version 5"
            );
        }
        keys.inherit_addresses();
        Ok(keys)
    }

    /// The keys that the signer would have after its restart too.
    pub fn lasting(&self) -> Keyring {
        let mut keyring = self.tenure.keyring().clone();
        keyring.0.retain(|key| !self.lease.lost().contains(&key.public().fingerprint()));
        keyring
    }

    pub fn strange(&self) -> Vec<Hash> {
        self.lease.strange().to_vec()
    }

    /// A validator's last address in the list is where it has voted, and any others are its standbys'.
    fn inherit_addresses(&mut self) {
        let own = self.home.learned_addresses();
        let mut merged = own.clone();
        let left = self.lease.addresses.iter();
        let mut last = BTreeMap::new();
        for (id, address) in left.filter_map(|(id, address)| Some((*id, address.parse().ok()?))) {
            if let Some(standby) = last.insert(id, address) {
                self.standbys.entry(id).or_default().insert(standby);
            }
        }
        merged.extend(last);
        if let Some(Err(error)) =
            (merged != own).then(|| self.home.write_learned_addresses(&merged))
        {
            tracing::warn!(%error, "cannot keep the addresses that the last node had learned");
        }
    }

    fn leave_addresses(&mut self) {
        let now = stamp(&self.home.addresses_path());
        if self.addresses.0 != now {
            self.addresses = (now, self.home.learned_addresses());
        }
        let standbys =
            self.standbys.iter().flat_map(|(id, all)| all.iter().map(move |it| (id, it)));
        let all = standbys.chain(&self.addresses.1);
        self.lease.addresses = all.map(|(id, address)| (*id, address.to_string())).collect();
    }

    /// Renews the lease, and says whether the replica must be given the keys anew: since they have
    /// changed, or so that it tries again after a signature that failed.
    pub fn look(
        &mut self,
        status: &Status,
        config: &Config,
        is_stopping: &AtomicBool,
    ) -> Result<bool> {
        if status.open_height != self.opened.0 {
            self.opened = (status.open_height, Instant::now());
        }
        let waited = Waited { height: self.opened.0, time: self.opened.1.elapsed() };
        let has_failed = self.lease.take_failure();
        self.failures.note(Instant::now(), has_failed);
        let is_stuck = status.is_stuck() || self.failures.0.is_some();
        let claim = self.tenure.claim(is_stuck, status.could_take_over(), status.past_votes);
        // The signer would keep the lease for a restart that never comes.
        if matches!(claim, Claim::Waiting { .. }) && is_stopping.load(SeqCst) {
            return Ok(false);
        }
        self.leave_addresses();
        let renewal = self.renew(claim);
        match self.tenure.renew(renewal) {
            Ok(has_changed) => Ok(has_changed || has_failed),
            Err(cause) => {
                let handoff = RestartHandoff { process: self.lease.process(), waited };
                restart(cause, Some(handoff), config, is_stopping).map(|()| false)
            }
        }
    }

    fn renew(&mut self, claim: Claim) -> Option<Renewal> {
        let asked = Instant::now();
        let renewal = self.lease.renew(claim);
        // Any other answer, or a broken connection, may mean that another node has been served.
        self.term.note(asked, claim, matches!(renewal, Ok(Renewal::Kept(_))));
        let trouble = match &renewal {
            // Without the signer's address, since anyone can read a node's status.
            Err(error) => Some(format!("its signer: {}", error.root_cause())),
            Ok(Renewal::Busy) => Some("it serves another node, so this one stands by".to_owned()),
            Ok(_) if self.failures.persist() => {
                Some("its signer takes over a second to sign, or refuses to".to_owned())
            }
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
pub fn restart(
    Restart { why }: Restart,
    handoff: Option<RestartHandoff>,
    config: &Config,
    is_stopping: &AtomicBool,
) -> Result<()> {
    if !is_stopping.load(SeqCst) {
        signals::exit_when_stopped()?;
    }
    if is_stopping.load(SeqCst) {
        return Ok(());
    }
    tracing::warn!("restarting: {why}");
    let Err(error) = run_anew(handoff, config);
    Err(error.context("cannot restart by itself; start the node again"))
}

/// The settings of the process that restarted to become this one. They come before `config.toml`,
/// which may have been edited for a restart that the operator has yet to make.
pub fn inherited_config() -> Option<Config> {
    toml::from_str(&env::var(RESTARTED_WITH).ok()?).ok()
}

/// Not by `Command::exec`, which first makes SIGPIPE deadly again. Other threads are still writing
/// then, perhaps to a peer that has gone.
fn run_anew(handoff: Option<RestartHandoff>, config: &Config) -> Result<Infallible> {
    let words = c_strings(env::args_os())?;
    let mut variables = BTreeMap::from_iter(env::vars_os().filter(|it| it.0 != RESTARTED_FROM));
    variables.extend(handoff.map(|it| (RESTARTED_FROM.into(), it.to_text().into())));
    variables.insert(RESTARTED_WITH.into(), toml::to_string(config)?.into());
    if let Some(passphrase) = piped_passphrase() {
        variables.insert(PASSPHRASE_FILE_VARIABLE.into(), pipe_to_heir(&passphrase)?.into());
    }
    let variables =
        c_strings(variables.into_iter().map(|(name, value)| [name, value].join("=".as_ref())))?;
    // By the name that started it, since an upgrade may have replaced the file that is running.
    let by_name = nix::unistd::execvpe(&words[0], &words, &variables);
    Ok(by_name.or_else(|_| nix::unistd::execve(c"/proc/self/exe", &words, &variables))?)
}

/// The path of a pipe that holds `secret`, and stays open in the new program.
fn pipe_to_heir(secret: &str) -> Result<String> {
    let (reader, mut writer) = std::io::pipe()?;
    writer.write_all(secret.as_bytes())?;
    Ok(format!("/dev/fd/{}", rustix::io::dup(reader)?.into_raw_fd()))
}

fn c_strings(words: impl Iterator<Item = OsString>) -> Result<Vec<CString>> {
    words.map(|word| Ok(CString::new(word.into_vec())?)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_heir_reads_what_its_process_left() {
        let waited = Waited { height: Height(7), time: Duration::from_millis(2100) };
        let read =
            RestartHandoff::parse(&RestartHandoff { process: [3; 16], waited }.to_text()).unwrap();
        assert_eq!(read.process, [3; 16]);
        assert_eq!((read.waited.height, read.waited.time), (waited.height, waited.time));
    }

    #[test]
    fn a_term_ends_once_a_stuck_node_can_have_been_displaced() {
        let (term, origin) = (LeaseTerm::default(), Instant::now());
        let at = |second| origin + Duration::from_secs(second);
        let lapses = |second: &u64| {
            // The signer never hears that it was well for a moment.
            let is_stuck = (2..15).contains(second) && *second != 5;
            term.note(at(*second), Claim::Serving { is_stuck, settled_from: None }, *second != 5);
            !term.covers(at(second + 1))
        };
        assert_eq!(Vec::from_iter((0..20).filter(lapses)), [5, 11, 12, 13, 14]);
    }

    #[test]
    fn signatures_that_keep_failing_count_between_the_failures_too_and_a_few_do_not() {
        let (mut failures, origin) = (Failures::default(), Instant::now());
        let persists = |second: &u64| {
            let has_failed = [0, 1, 10, 12, 14, 16, 18].contains(second);
            failures.note(origin + Duration::from_secs(*second), has_failed);
            failures.persist()
        };
        assert_eq!(Vec::from_iter((0..30).filter(persists)), Vec::from_iter(16..=23));
    }
}
