//! A validator whose keys are in a signer, with an active node and a standby.
//!
//! The signer's guard and lease, and what a node does with their answers, are the product's. A
//! request is answered or fails at once, and a slow signer then holds up the thread that asked.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use keyturn_chain::SeatId;
use keyturn_crypto::{Custodian, Keyring, PublicKey, SecretKey, Signer, Unsigned};
use keyturn_protocol::Recovered;
use keyturn_signer::{
    Arbiter, Claim, Coverage, GuardLog, Label, ProcessId, Renewal, Served, Tenure, Verdict,
};
use parking_lot::Mutex;

use super::{Simulation, trace};
use crate::sim::Group;
use crate::sim::disk::MemoryLog;
use crate::sim::machine::{Process, Standstill};

/// The signer of one validator. Its restart takes no time.
pub struct RemoteSigner {
    arbiter: Arbiter<MemoryLog>,
    keys: Keyring,
    /// The life of the process that it last took on.
    served: u64,
    /// The process that is restarting by itself.
    restarting: Option<ProcessId>,
    /// The machines that cannot reach it.
    cut_off: Group,
    /// Those that are cut off as soon as it has signed their next vote, so that its reply is lost.
    loses_reply: Group,
    /// Those that do not get its next answer that gives them the lease.
    loses_lease: Group,
    /// Whether it has been started from a copy. Nothing else gives its guard a reason for doubt.
    was_copied: bool,
    /// How often it has been asked to sign.
    requests: u32,
}

pub struct SignerBackup {
    record: MemoryLog,
    served: u64,
}

pub type SharedSigner = Arc<Mutex<RemoteSigner>>;

/// What one process has of its signer.
pub struct Remote {
    connection: Arc<Connection>,
    pub tenure: Tenure,
}

struct Connection {
    signer: SharedSigner,
    machine: usize,
    life: u64,
    has_failed: AtomicBool,
    /// Whether the signer has signed a new vote for this process.
    has_voted: AtomicBool,
}

fn process_of(life: u64) -> ProcessId {
    u128::from(life).to_le_bytes()
}

impl Custodian for Connection {
    fn sign(&self, keys: &[&PublicKey], message: &[u8]) -> Result<Vec<u8>, Unsigned> {
        self.sign_shown(keys, message, &[])
    }

    fn sign_shown(
        &self,
        keys: &[&PublicKey],
        message: &[u8],
        grounds: &[u8],
    ) -> Result<Vec<u8>, Unsigned> {
        let signer = &mut *self.signer.lock();
        signer.requests += 1;
        let mut sign = || {
            anyhow::ensure!(!signer.cut_off.contains(self.machine), "it is cut off");
            let last_vote = signer.arbiter.votes().last().cloned();
            let held = signer.keys.0.iter().filter(|secret| keys.contains(&secret.public()));
            let secrets = Signer::new(held.cloned())?;
            let signatures = signer.arbiter.sign(self.life, &secrets, message, grounds)?;
            let is_new_vote = signer.arbiter.votes().last() != last_vote.as_ref();
            self.has_voted.fetch_or(is_new_vote, Relaxed);
            if is_new_vote && signer.loses_reply.contains(self.machine) {
                signer.cut_off = signer.cut_off | self.machine.into();
                anyhow::bail!("the reply is lost");
            }
            Ok(signatures.0.to_vec())
        };
        sign().map_err(|error| {
            self.has_failed.store(true, Relaxed);
            Unsigned(error.to_string())
        })
    }
}

impl Simulation {
    /// Moves the keys of `machine`, which must be down, into a signer, and adds a standby for it.
    pub fn add_standby(&mut self, machine: usize) -> usize {
        assert!(self.process(machine).is_none(), "a node takes its keys at its start");
        let first = &self.machines[machine];
        let (validator, keys, disk) = (first.validator, first.keyring.clone(), first.disk.backup());
        let standby = self.add_machine(validator, keys.clone());
        trace!(self, Story, "m{standby} stands by for m{machine}");
        self.machines[standby].disk = disk;
        let mut record = MemoryLog::unused();
        if self.machines[machine].disk.log.held.votes().next().is_some() {
            let label = Label { coverage: Coverage::SinceMade, ..Label::default() };
            record.set_label(&label).expect("memory can be written");
        }
        let guard = record.open_for_signer(self.new_id(machine));
        let (arbiter, none) = (Arbiter::new(self.now, guard, None), Group::default());
        let signer = RemoteSigner {
            arbiter,
            keys,
            served: 0,
            restarting: None,
            cut_off: none,
            loses_reply: none,
            loses_lease: none,
            was_copied: false,
            requests: 0,
        };
        let signer = Arc::new(Mutex::new(signer));
        [machine, standby]
            .into_iter()
            .for_each(|it| self.machines[it].signer = Some(signer.clone()));
        self.judge.count_as_guarded(validator);
        standby
    }

    /// Cuts `machine` off from its signer, at once or, if it `loses_reply`, during its next vote.
    pub fn cut_from_signer(&mut self, machine: usize, loses_reply: bool) {
        let Some(signer) = &self.machines[machine].signer else { return };
        trace!(self, Story, "m{machine} loses its signer");
        let signer = &mut *signer.lock();
        let group = if loses_reply { &mut signer.loses_reply } else { &mut signer.cut_off };
        *group = *group | machine.into();
    }

    pub fn reconnect_to_signer(&mut self, machine: usize) {
        let Some(signer) = &self.machines[machine].signer else { return };
        trace!(self, Story, "m{machine} reaches its signer");
        let signer = &mut *signer.lock();
        (signer.cut_off, signer.loses_reply) =
            (signer.cut_off - machine.into(), signer.loses_reply - machine.into());
    }

    /// Loses the next answer that tells the running process of `machine` to take over.
    pub fn lose_takeover_reply(&mut self, machine: usize) {
        let Some(signer) = &self.machines[machine].signer else { return };
        let signer = &mut *signer.lock();
        signer.loses_lease = signer.loses_lease | machine.into();
    }

    /// What the signer of `machine` has on its disk.
    pub fn back_up_signer(&self, machine: usize) -> SignerBackup {
        let mut signer = self.machines[machine].signer.as_ref().expect("it has a signer").lock();
        SignerBackup { record: signer.arbiter.guard().record().clone(), served: signer.served }
    }

    /// Starts the signer of `machine` again, with its disk or else with a `copy`, which it notices.
    pub fn restart_signer(&mut self, machine: usize, copy: Option<SignerBackup>) {
        trace!(self, Story, "the signer of m{machine} restarts");
        let (is_copy, id) = (copy.is_some(), self.new_id(machine));
        let SignerBackup { mut record, served } =
            copy.unwrap_or_else(|| self.back_up_signer(machine));
        let signer = &mut *self.machines[machine].signer.as_ref().expect("it has a signer").lock();
        let held = signer.arbiter.guard().guarded().coverage;
        signer.was_copied = is_copy || (signer.was_copied && held != Coverage::All);
        record.is_copy = is_copy;
        let guard = record.open_for_signer(id);
        let last = Served { network: *self.judge.network(), process: process_of(served) };
        (signer.arbiter, signer.served) = (Arbiter::new(self.now, guard, Some(last)), served);
    }

    /// The starts of `machine` and then those of any signer of it, since each record was made or copied.
    pub(super) fn starts_of(&self, machine: usize) -> Vec<SeatId> {
        let host = &self.machines[machine];
        let signers =
            host.signer.iter().flat_map(|it| it.lock().arbiter.guard().record().starts.clone());
        host.disk.log.starts.iter().copied().chain(signers).collect()
    }

    /// Whether the signer of `machine` was started from a copy, and has not yet signed beyond it.
    pub(super) fn has_copied_guard(&self, machine: usize) -> bool {
        let signer = self.machines[machine].signer.as_ref().map(|signer| signer.lock());
        signer.is_some_and(|mut it| {
            it.was_copied && it.arbiter.guard().guarded().coverage != Coverage::All
        })
    }

    /// Whether `machine` is still served, and will be cut off during its next vote. In a stall the signer
    /// may turn to the standby first, and then that vote never comes.
    pub fn is_yet_to_lose_reply(&self, machine: usize) -> bool {
        let is_served = !self.is_displaced(machine);
        let signer = self.machines[machine].signer.as_ref().map(|signer| signer.lock());
        is_served && signer.is_some_and(|it| (it.loses_reply - it.cut_off).contains(machine))
    }

    /// Whether the signer has signed a new vote for a process that now runs in `group`.
    pub(in crate::sim) fn has_been_given_a_vote(&self, group: Group) -> bool {
        let mut remotes = group.filter_map(|machine| self.process(machine)?.remote.as_ref());
        remotes.any(|remote| remote.connection.has_voted.load(Relaxed))
    }

    pub(super) fn requests_to_signer(&self, machine: usize) -> u32 {
        self.machines[machine].signer.as_ref().map_or(0, |signer| signer.lock().requests)
    }

    /// The machines whose keys are in a signer.
    pub(in crate::sim) fn guarded(&self) -> Group {
        self.machines_that(|machine| machine.signer.is_some())
    }

    /// Those of them that it does not serve now.
    pub(in crate::sim) fn unserved(&self) -> Group {
        let is_unserved = |machine: &usize| {
            let remote = self.process(*machine).and_then(|process| process.remote.as_ref());
            remote.is_none_or(|remote| remote.tenure.keyring().0.is_empty())
        };
        self.guarded().filter(is_unserved).collect()
    }

    /// Whether the signer of `machine` has turned to the other node. Until this one learns of it, it
    /// rightly takes that for a twin.
    pub(in crate::sim) fn is_displaced(&self, machine: usize) -> bool {
        let remote = self.process(machine).and_then(|process| process.remote.as_ref());
        remote.is_some_and(|Remote { connection, .. }| {
            connection.signer.lock().served != connection.life
        })
    }

    /// Has a starting process ask to be served, if its machine has a signer.
    pub(super) fn connect_signer(
        &mut self,
        machine: usize,
        life: u64,
        recovered: &mut Recovered,
    ) -> Option<Remote> {
        let signer = self.machines[machine].signer.clone()?;
        let (has_failed, has_voted) = Default::default();
        let last_vote = recovered.last_vote();
        let claim = Claim::Starting { after: signer.lock().restarting.take(), last_vote };
        let connection = Arc::new(Connection { signer, machine, life, has_failed, has_voted });
        let (renewal, host) = (self.ask_signer(&connection, claim), &mut self.machines[machine]);
        let tear_after = host.disk.log.tear_after.take();
        let before = recovered.votes().count();
        let tenure = Tenure::start(renewal, &mut host.disk.log, recovered);
        host.disk.log.merged.extend(recovered.votes().skip(before).map(|vote| vote.statement));
        host.disk.log.tear_after = tear_after;
        Some(Remote { connection, tenure: tenure.expect("this write does not fail") })
    }

    fn ask_signer(&self, connection: &Arc<Connection>, claim: Claim) -> Option<Renewal> {
        let Connection { machine, life, .. } = **connection;
        let (host, signer) = (&self.machines[machine], &mut *connection.signer.lock());
        if signer.cut_off.contains(machine) {
            return None;
        }
        signer.keys = host.keyring.clone();
        let in_custody =
            |key: &SecretKey| SecretKey::in_custody(key.public().clone(), connection.clone());
        let keyring = Keyring(host.keyring.0.iter().map(in_custody).collect());
        let asker = Served { network: *self.judge.network(), process: process_of(life) };
        Some(match signer.arbiter.acquire(self.now, (life, asker), claim, || Ok(())).ok()? {
            Verdict::Kept => Renewal::Kept(keyring),
            Verdict::Taken(guarded) => {
                signer.served = life;
                if signer.loses_lease.contains(machine) && !matches!(claim, Claim::Starting { .. })
                {
                    signer.loses_lease = signer.loses_lease - machine.into();
                    return None;
                }
                Renewal::Taken(keyring, guarded.by(host.validator))
            }
            Verdict::Busy => Renewal::Busy,
        })
    }

    /// Renews the leases, as often as a node does.
    pub(super) fn tend_signers(&mut self) {
        const RENEW_EVERY: Duration = Duration::from_millis(200);
        if !self.now.as_millis().is_multiple_of(RENEW_EVERY.as_millis()) {
            return;
        }
        for machine in self.guarded() {
            if self.machines[machine].running().is_none() {
                continue;
            }
            let process = self.live(machine);
            let Some(Remote { connection, tenure }) = &mut process.remote else { continue };
            let status = &process.status;
            let claim =
                tenure.claim(status.is_stuck(), status.could_take_over(), status.past_votes);
            let connection = connection.clone();
            let (has_failed, renewal) =
                (connection.has_failed.swap(false, Relaxed), self.ask_signer(&connection, claim));
            let tenure = &mut self.live(machine).remote.as_mut().expect("it had one above").tenure;
            match tenure.renew(renewal) {
                Ok(has_changed) if has_changed || has_failed => {
                    let keyring = tenure.keyring().clone();
                    self.give_keys(machine, keyring);
                }
                Ok(_) => {}
                Err(restart) => {
                    let &mut Process { started, height, advanced_at: since, .. } =
                        self.live(machine);
                    self.stop_for(machine, restart.why);
                    connection.signer.lock().restarting = Some(process_of(connection.life));
                    self.start_process(machine, Some(Standstill { started, height, since }));
                }
            }
        }
    }

    /// A process ends. Unless it goes `silently`, its signer sees the connection close.
    pub(super) fn disconnect_signer(&mut self, machine: usize, silently: bool) {
        let Some(remote) = self.process(machine).and_then(|it| it.remote.as_ref()) else { return };
        let signer = &mut *remote.connection.signer.lock();
        if !silently && !signer.cut_off.contains(machine) {
            signer.arbiter.on_closed(self.now, remote.connection.life);
        }
    }

    /// Shows the judge all that the signer of `machine` has signed, whether or not a node got it.
    pub(super) fn note_guarded_votes(&mut self, machine: usize) {
        let host = &self.machines[machine];
        let (validator, Some(signer)) = (host.validator, host.signer.clone()) else { return };
        for vote in signer.lock().arbiter.votes() {
            let verdict = self.judge.signed_by_guard(validator, vote.statement);
            self.check(verdict);
        }
    }
}
