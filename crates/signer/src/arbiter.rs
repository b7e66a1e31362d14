//! Which node a signer serves, and what it signs for it. It has no clock or socket of its own, so the
//! simulator runs this very code.

use std::io;
use std::time::Duration;

use anyhow::{Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::{Height, Statement, Vote};
use keyturn_crypto::{Hash, PublicKey, Signatures, Signer};
use serde::{Deserialize, Serialize};

use crate::link::ProcessId;
use crate::policy::Subject;
use crate::refusal::Reason;
use crate::{Guard, GuardLog, Guarded, Role, policy};

/// A node asks five times a second. One that is silent for this long gives way to a standby.
pub const LEASE: Duration = Duration::from_secs(2);

/// How long a node may be silent while it restarts to take over, and again while it starts.
const FIRST_START_TIME: Duration = Duration::from_secs(4);
/// How long a node may be stuck while another asks that could take over.
pub const FIRST_PATIENCE: Duration = Duration::from_secs(10);

pub type ConnectionId = u64;

/// Times are monotonic, from any fixed origin.
pub struct Arbiter<L> {
    guard: Guard<L>,
    last_served: Option<Served>,
    /// Whether that process took the guard's votes at its start, from this run of the signer. If not,
    /// it signs nothing, and is told to restart each time that it asks: an answer can be lost.
    has_guard: bool,
    /// The connection of the node that is served now.
    holder: Option<ConnectionId>,
    /// Until when no other process may take its place.
    reserved_until: Duration,
    /// What it last said of itself, unless its connection has closed since.
    claim: Option<Claim>,
    /// Whether it has had something signed since anyone last asked. Then its start is over.
    has_signed: bool,
    /// While it is stuck: when a node that could take over first asked, and when it last did.
    contested: Option<(Duration, Duration)>,
    /// Each of these doubles when it runs out, so two slow nodes do not unseat each other for ever.
    /// They go back once a node has voted at new heights.
    start_time: Duration,
    patience: Duration,
    /// The newest height of a vote when the last process was taken on.
    taken_at: Height,
    /// Only the home of that process has votes above this height in its record.
    home_since: Height,
    /// The process that has waited longest to take over, and when it last asked.
    next_in_line: Option<(ProcessId, Duration)>,
}

/// What a process says of itself when it asks to be served. Only the guard keeps votes from
/// conflicting, so a false claim costs no more than time, unless the guard was rolled back too.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Claim {
    /// It can take the guard's votes now. `after` is the process that restarted to become this one.
    /// `last_vote` is from its own record.
    Starting { after: Option<ProcessId>, last_vote: Option<Statement> } = 0,
    /// It took them at its start. By rule R3, nothing was signed at `settled_from` or above before then.
    Serving { is_stuck: bool, settled_from: Option<Height> } = 1,
    /// It would have to restart to take them.
    Waiting { could_take_over: bool } = 2,
    /// It took them at its start, and has seen a vote that they lack. It says so until it is answered.
    Doubting = 4,
    /// It got no answer at its start, so it names its record's last vote again.
    Unanswered { last_vote: Statement } = 5,
}

/// One process of a node.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Served {
    pub network: Hash,
    #[serde(with = "hex")]
    pub process: ProcessId,
}

/// The answer to a process that asks to be served.
pub enum Verdict {
    Kept,
    /// It must take these votes, which only a process that is starting can.
    Taken(Guarded),
    Busy,
}

impl<L: GuardLog> Arbiter<L> {
    /// The node that was served before a restart gets the first chance. It must restart too, since the
    /// guard and `last_served` may be from a backup.
    pub fn new(now: Duration, guard: Guard<L>, last_served: Option<Served>) -> Self {
        Self {
            home_since: guard.newest(),
            guard,
            last_served,
            has_guard: false,
            holder: None,
            reserved_until: now + LEASE,
            claim: None,
            has_signed: false,
            contested: None,
            start_time: FIRST_START_TIME,
            patience: FIRST_PATIENCE,
            taken_at: Height::GENESIS,
            next_in_line: None,
        }
    }

    /// Gives or renews the lease. `store` makes a change of the process that is served durable.
    pub fn acquire(
        &mut self,
        now: Duration,
        (id, asker): (ConnectionId, Served),
        mut claim: Claim,
        store: impl FnOnce() -> Result<()>,
    ) -> Result<Verdict> {
        ensure!(
            self.last_served.is_none_or(|last| last.network == asker.network),
            Reason::WrongValidator.because("this signer serves a validator of another network")
        );
        if std::mem::take(&mut self.has_signed)
            && matches!(self.claim, Some(Claim::Starting { .. }))
        {
            self.reserved_until = self.reserved_until.min(now + LEASE);
        }
        // A node that is served says that it votes.
        self.guard.require_working()?;
        if let Claim::Starting { last_vote: Some(vote), .. } | Claim::Unanswered { last_vote: vote } =
            claim
            && self.guard.guarded().wrongly_lacks(vote)
        {
            self.has_guard = false;
            self.guard.on_lacking_vote()?;
        }
        if matches!(claim, Claim::Unanswered { .. }) {
            claim = Claim::Waiting { could_take_over: false };
        }
        let is_last = self.last_served == Some(asker);
        let is_kept = is_last && self.has_guard;
        if claim == Claim::Doubting {
            // Any other process may have seen the votes of the one that took over from it.
            is_kept.then(|| self.guard.on_lacking_vote()).transpose()?;
            claim = Claim::Serving { is_stuck: false, settled_from: None };
        }
        if !is_last {
            let is_heir = |last: Served| matches!(claim, Claim::Starting { after, .. } if after == Some(last.process));
            let has_rival = self.last_served.is_some_and(|last| !is_heir(last));
            let is_restart = self.is_restart(claim);
            // A node that keeps crashing would otherwise keep its standby out.
            self.next_in_line.take_if(|(_, asked)| now >= *asked + LEASE / 2);
            let is_next = self.next_in_line.is_none_or(|(next, _)| next == asker.process);
            let is_free = is_restart || now >= self.reserved_until;
            let is_contest = has_rival && !(is_free && is_next);
            if is_contest && !self.wins_contest(now, claim) {
                if is_next && claim == (Claim::Waiting { could_take_over: true }) {
                    self.next_in_line = Some((asker.process, now));
                }
                return Ok(Verdict::Busy);
            }
            store()?;
            if is_contest {
                self.patience = self.patience.saturating_mul(2);
            } else if has_rival && self.is_starting() {
                self.start_time = self.start_time.saturating_mul(2);
            }
            (self.last_served, self.contested, self.next_in_line) = (Some(asker), None, None);
            self.taken_at = self.guard.newest();
            if has_rival && !is_restart {
                self.home_since = self.taken_at;
            }
        }
        self.has_guard = is_kept || matches!(claim, Claim::Starting { .. });
        self.claim = Some(match claim {
            Claim::Serving { .. } if !is_kept => Claim::Waiting { could_take_over: true },
            claim => claim,
        });
        if let Some(Claim::Serving { settled_from: Some(height), .. }) = self.claim {
            self.guard.on_settled(height);
        }
        if matches!(self.claim, Some(Claim::Serving { is_stuck: false, .. })) {
            self.contested = None;
            if self.guard.newest() > self.taken_at.next() {
                (self.start_time, self.patience) = (FIRST_START_TIME, FIRST_PATIENCE);
            }
        }
        // The lease of a process that must restart outlasts its connection.
        self.holder = (!matches!(self.claim, Some(Claim::Waiting { .. }))).then_some(id);
        self.reserved_until =
            now.saturating_add(if self.is_starting() { self.start_time } else { LEASE });
        Ok(if is_kept { Verdict::Kept } else { Verdict::Taken(self.guard.guarded()) })
    }

    /// Whether a process starts in the home of one whose connection has closed. A home is locked, so
    /// that one has ended.
    fn is_restart(&self, claim: Claim) -> bool {
        let Claim::Starting { last_vote: Some(vote), .. } = claim else { return false };
        self.has_guard && self.holder.is_none() && vote.height > self.home_since
    }

    fn is_starting(&self) -> bool {
        matches!(self.claim, Some(Claim::Starting { .. } | Claim::Waiting { .. }))
    }

    /// Whether the node that is served must give way to one that asks with `claim`.
    fn wins_contest(&mut self, now: Duration, claim: Claim) -> bool {
        if !matches!(self.claim, Some(Claim::Serving { is_stuck: true, .. }))
            || claim != (Claim::Waiting { could_take_over: true })
        {
            return false;
        }
        let unbroken = self.contested.filter(|&(_, last)| now < last + LEASE);
        let since = unbroken.map_or(now, |(since, _)| since);
        self.contested = Some((since, now));
        now - since >= self.patience
    }

    /// Says whether the connection held the lease. A node may not see it close, and confirms reads
    /// until its last renewal runs out. So only a lease that promised no such time ends at once.
    pub fn on_closed(&mut self, now: Duration, id: ConnectionId) -> bool {
        let was_holder = self.holder.take_if(|holder| *holder == id).is_some();
        if was_holder {
            if !matches!(self.claim, Some(Claim::Serving { .. })) {
                self.reserved_until = now;
            }
            self.claim = None;
        }
        was_holder
    }

    pub fn require_holder(&self, id: ConnectionId) -> Result<()> {
        ensure!(
            self.holder == Some(id),
            Reason::NoLease.because("this is not the node that is served")
        );
        Ok(())
    }

    /// Signs `message` for the node on the connection `id`. `grounds` are what it has shown with it.
    pub fn sign(
        &mut self,
        id: ConnectionId,
        keys: &Signer,
        message: &[u8],
        grounds: &[u8],
    ) -> Result<Signatures> {
        let allowed = policy::check(Role::Node, keys.suite(), message, grounds)?;
        if allowed.subject != Subject::Reading {
            self.require_holder(id)?;
        }
        let is_own_network = self.last_served.is_some_and(|last| last.network == allowed.network);
        ensure!(
            is_own_network,
            Reason::WrongValidator.because("the statement is for another network")
        );
        self.has_signed |= allowed.subject != Subject::Reading;
        match allowed.subject {
            Subject::Vote(statement, warrant) => {
                return self.guard.sign((statement, warrant), message, keys);
            }
            Subject::Notice(word) => self.guard.allow_notice(word)?,
            Subject::Reading | Subject::Other => {}
        }
        Ok(keys.sign_encoded(message)?)
    }

    /// See [`Guard::on_new_key`]. If that changes what the guard vouches for, its node must read it again.
    pub fn on_new_key(&mut self, key: &PublicKey, is_first: bool) -> io::Result<()> {
        let before = self.guard.guarded();
        self.guard.on_new_key(key, is_first)?;
        self.has_guard &= self.guard.guarded() == before;
        Ok(())
    }

    pub fn guard(&mut self) -> &mut Guard<L> {
        &mut self.guard
    }

    /// The guard's.
    pub fn votes(&self) -> &[Vote] {
        self.guard.votes()
    }
}
