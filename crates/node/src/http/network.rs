//! What this node can tell of the whole network: whether it has halted, and who is missing and why.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use keyturn_api::{Absence, Missing, NetworkStatus, Slow};
use keyturn_chain::{Committee, Member, Weight};
use keyturn_mesh::Contact;
use keyturn_protocol::{Attendance, Standing};
use keyturn_storage::{ChainReader, Proofs};

use super::App;
use crate::View;
use crate::runtime::DiskTrouble;

/// So many of the slowest voters are named, if their votes trail the median by this much on average.
const SLOWEST: (usize, Duration) = (10, Duration::from_millis(20));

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
        let is_witnessed = reached.height.0 == 0 || seen.has_decided;
        let age = (SystemTime::UNIX_EPOCH + Duration::from_millis(reached.time_ms)).elapsed().ok();
        let age = age.filter(|age| !is_witnessed && *age > self.started.elapsed());
        age.unwrap_or_else(|| seen.last_commit.unwrap_or(self.started).elapsed())
    }

    /// The state of the disk, if that is what keeps the node from its work.
    pub fn disk_trouble(&self) -> Option<DiskTrouble> {
        // A quicker disk would not help a node that is held back, and `resume` must see that it is.
        let is_held = self.handle.view.borrow().status.standing == Standing::HeldBack;
        let lags = !is_held && !self.is_caught_up();
        self.handle.disk.trouble().filter(|it| lags || matches!(it, DiskTrouble::Hung(_)))
    }

    pub fn network_status(&self) -> NetworkStatus {
        let committee = self.committee();
        let View { status, latest_attendance, lateness } = self.handle.view.borrow().clone();
        let contacts = self.handle.board.contacts.lock().clone();
        let keyless = self.handle.board.keyless.lock().clone();
        let me = self.handle.config.validator.filter(|_| !self.stands_by());
        let follows = status.follows || me.is_none();
        let (mut missing, mut unknown, mut slowest) = (Vec::new(), Vec::new(), Vec::new());
        for member in &committee.members {
            let (validator, weight) = (member.id, member.weight);
            let seen = match Some(validator) == me {
                true => self.own_absence().map_or(Sight::Voting, Sight::Missing),
                false => {
                    let attendance = latest_attendance.get(&validator).copied();
                    let contact = contacts.get(&validator).copied();
                    let is_keyless = keyless.contains(&validator);
                    sight(&committee, member, follows, attendance, contact, is_keyless)
                }
            };
            match seen {
                Sight::Voting => {
                    let Some(late) = lateness.get(&validator).filter(|it| it.mean >= SLOWEST.1)
                    else {
                        continue;
                    };
                    let [late_ms, worst_ms] =
                        [late.mean, late.worst].map(|it| it.as_millis() as u64);
                    let operator = member.operator.clone();
                    slowest.push(Slow { validator, operator, weight, late_ms, worst_ms });
                }
                Sight::Unknown => unknown.push(validator),
                Sight::Missing(reason) => {
                    let operator = member.operator.clone();
                    missing.push(Missing { validator, operator, weight, reason });
                }
            }
        }
        missing.sort_by_key(|it| std::cmp::Reverse(it.weight));
        slowest.sort_by_key(|it| std::cmp::Reverse(it.late_ms));
        slowest.truncate(SLOWEST.0);
        let total_weight = committee.total_weight();
        let unknown_weight = committee.weight_of(unknown.iter().copied());
        let may_vote = Weight(total_weight.0 - missing.iter().map(|it| it.weight.0).sum::<u64>());
        // A node that loads a snapshot, or waits for its disk, commits nothing while others do.
        let has_own_cause = !self.is_caught_up() || self.disk_trouble().is_some();
        // In a field, the guard would last while `quiet` locks again, behind a commit that waits for it.
        let height = self.handle.reached.read().height;
        NetworkStatus {
            height,
            halted: status.stalled && !(has_own_cause && committee.is_quorum(may_vote)),
            quiet_ms: self.quiet().as_millis() as u64,
            cut_off: status.cut_off,
            follower: follows,
            stranded: status.stranded,
            time_is_behind: false,
            total_weight,
            needed_weight: total_weight.least_quorum(),
            voting_weight: Weight(may_vote.0 - unknown_weight.0),
            spare_weight: Weight::default(),
            missing,
            slowest,
            unknown,
            unknown_weight,
        }
        .with_spare_weight()
    }
}

/// What a node can tell of one validator.
enum Sight {
    Voting,
    Missing(Absence),
    Unknown,
}

/// What this node has seen decides whether a peer is missing. The peer's own word only says why.
/// A node that `follows` links to a few validators, and those tell it nothing of their builds.
fn sight(
    committee: &Committee,
    member: &Member,
    follows: bool,
    attendance: Option<Attendance>,
    contact: Option<Contact>,
    is_keyless: bool,
) -> Sight {
    let is_linked = contact.is_some_and(|contact| contact.is_linked);
    let condition = contact.and_then(|contact| contact.condition);
    let is_old = !follows && condition.is_some_and(|it| it.newest_version < committee.version);
    let said = condition.filter(|_| !follows).and_then(|condition| condition.trouble());
    Sight::Missing(match attendance {
        _ if !committee.is_keyed(member) => Absence::NoKey,
        // Votes come from a node that cannot store blocks, and from one that cannot judge payments.
        Some(Attendance::Voting) => match said {
            Some(cause @ (Absence::SlowDisk | Absence::Behind)) => cause,
            _ => return Sight::Voting,
        },
        // A node with no ledger yet takes no attendance.
        None if is_linked => return said.map_or(Sight::Unknown, Sight::Missing),
        None | Some(Attendance::Unlinked) if follows => return Sight::Unknown,
        None | Some(Attendance::Unlinked) if is_keyless => Absence::NoKey,
        _ if is_old => Absence::OldBuild,
        None | Some(Attendance::Unlinked) => Absence::NoLink,
        Some(Attendance::Behind(_)) => said.unwrap_or(Absence::Behind),
        Some(Attendance::Silent | Attendance::Abstaining | Attendance::NoVotes) => {
            said.unwrap_or(Absence::Silent)
        }
    })
}
