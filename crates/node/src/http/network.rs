//! What this node can tell of the whole network: whether it has halted, and who is missing and why.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use keyturn_api::{Absence, Missing, NetworkStatus};
use keyturn_chain::{Committee, Member, Weight};
use keyturn_crypto::ProtocolVersion;
use keyturn_protocol::{Attendance, Standing};
use keyturn_storage::{ChainReader, Proofs};

use super::App;
use crate::mesh::Contact;
use crate::runtime::DiskTrouble;

/// The newest protocol version of the builds that tell their peers nothing about themselves.
const VERSION_OF_SILENT_BUILDS: ProtocolVersion = ProtocolVersion(2);

impl App {
    /// That of the open height, or the newest that the node knows while it has no ledger.
    pub fn committee(&self) -> Arc<Committee> {
        self.reader.ledger(|ledger| ledger.state.committee().clone()).unwrap_or_else(|_| {
            let store = &self.handle.store;
            let stored = store.link_committees(store.newest_committee()).unwrap_or_default();
            Arc::new(stored.into_iter().last().unwrap_or_else(|| self.handle.genesis.committee()))
        })
    }

    pub fn block_time(&self) -> Duration {
        self.handle.genesis.block_settings(&self.committee()).block_time()
    }

    /// The time since the last commit. For a block from before this process, its own time tells.
    pub fn quiet(&self) -> Duration {
        let (reached, seen) = (*self.handle.reached.read(), self.seen.lock());
        let is_witnessed = reached.height.0 == 0 || seen.decided.is_some();
        let age = (SystemTime::UNIX_EPOCH + Duration::from_millis(reached.time_ms)).elapsed().ok();
        let age = age.filter(|age| !is_witnessed && *age > self.started.elapsed());
        age.unwrap_or_else(|| seen.last_commit.unwrap_or(self.started).elapsed())
    }

    /// The state of the disk, if that is what keeps the node from its work.
    pub fn disk_trouble(&self) -> Option<DiskTrouble> {
        let lags = !self.handle.view.borrow().status.caught_up;
        self.handle.disk.trouble().filter(|it| lags || matches!(it, DiskTrouble::Hung(_)))
    }

    /// Why this node casts no votes, if it casts none.
    pub fn own_absence(&self) -> Option<Absence> {
        if self.disk_trouble().is_some() {
            return Some(Absence::SlowDisk);
        }
        Some(match self.handle.view.borrow().status.standing {
            Standing::Voting => return None,
            Standing::CatchingUp => Absence::Behind,
            Standing::Waiting(_) => Absence::Restarting,
            Standing::HeldBack => Absence::HeldBack,
            Standing::CutOff => Absence::CutOff,
            Standing::Twin => Absence::Twin,
            Standing::Unregistered(_) | Standing::MissingKey(_) => Absence::NoKey,
            Standing::NotAMember => Absence::Silent,
            Standing::Stopping => Absence::Stopping,
        })
    }

    pub fn network_status(&self) -> NetworkStatus {
        let (committee, status) = (self.committee(), self.handle.view.borrow().status.clone());
        let contacts = self.handle.board.contacts.lock().clone();
        let me = self.handle.config.validator.filter(|id| committee.member(*id).is_some());
        let missing = |member: &Member| {
            let reason = match Some(member.id) == me {
                true => self.own_absence(),
                false => {
                    let attendance = status.attendance.get(&member.id).copied();
                    absence(&committee, member, attendance, contacts.get(&member.id).copied())
                }
            };
            let (validator, operator, weight) = (member.id, member.operator.clone(), member.weight);
            Some(Missing { validator, operator, weight, reason: reason? })
        };
        let mut missing: Vec<_> = committee.members.iter().filter_map(missing).collect();
        // A follower links to a few validators. While blocks come, the others are not its concern.
        missing.retain(|it| me.is_some() || status.stalled || it.reason != Absence::NoLink);
        missing.sort_by_key(|it| std::cmp::Reverse(it.weight));
        let total_weight = committee.total_weight();
        let voting_weight =
            Weight(total_weight.0 - missing.iter().map(|it| it.weight.0).sum::<u64>());
        // A node that loads a snapshot, or waits for its disk, commits nothing while others do.
        let has_own_cause = !status.caught_up || self.disk_trouble().is_some();
        NetworkStatus {
            height: self.handle.reached.read().height,
            halted: status.stalled && !(has_own_cause && committee.is_quorum(voting_weight)),
            quiet_ms: self.quiet().as_millis() as u64,
            cut_off: status.cut_off,
            follower: me.is_none(),
            total_weight,
            needed_weight: total_weight.least_quorum(),
            voting_weight,
            missing,
        }
    }
}

/// What this node has seen decides whether a peer is missing. The peer's own word only says why.
fn absence(
    committee: &Committee,
    member: &Member,
    attendance: Option<Attendance>,
    contact: Option<Contact>,
) -> Option<Absence> {
    let is_linked = contact.is_some_and(|contact| contact.is_linked);
    // A node with no ledger yet takes no attendance, and has only its links to go by.
    let attendance =
        attendance.unwrap_or(if is_linked { Attendance::Voting } else { Attendance::Unlinked });
    let condition = contact.and_then(|contact| contact.condition);
    let version =
        contact.map(|_| condition.map_or(VERSION_OF_SILENT_BUILDS, |it| it.newest_version));
    let said = condition.and_then(|condition| condition.trouble());
    Some(match attendance {
        _ if !committee.is_keyed(member) => Absence::NoKey,
        Attendance::Voting => return said.filter(|said| *said == Absence::SlowDisk),
        _ if version.is_some_and(|version| version < committee.version) => Absence::OldBuild,
        Attendance::Unlinked => Absence::NoLink,
        Attendance::Behind(_) => said.unwrap_or(Absence::Behind),
        Attendance::Silent | Attendance::Abstaining | Attendance::NoVotes => {
            said.unwrap_or(Absence::Silent)
        }
    })
}
