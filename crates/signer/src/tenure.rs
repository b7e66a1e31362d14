//! What a node's process does with its signer's answers.

use std::io;

use keyturn_chain::{Statement, Vote};
use keyturn_consensus::{Guarding, PastVotes};
use keyturn_crypto::{Keyring, PublicKey};
use keyturn_storage::{Log, Record, Recovered};

use crate::{Claim, Coverage, Guarded, Renewal};

/// Whether one process of a node is served, and with which keys.
#[derive(Debug, Default)]
pub struct Tenure {
    /// Whether this process was served at its start, when it held its record against the guard.
    may_sign: bool,
    guarding: Guarding,
    /// Empty while it is not served.
    keyring: Keyring,
    finding: Finding,
    /// Its record's last vote, until the signer has first answered.
    untold_vote: Option<Statement>,
}

/// What a process knows of a guard that takes itself to be intact. The next node must know it too.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
enum Finding {
    SeemsIntact,
    LacksVotes,
    #[default]
    NothingToTell,
}

/// A process that starts or stops being the one that is served restarts. A standby so reads the
/// guard and asks its peers, and the one that it replaces gives up the links on which it proved the
/// validator's keys.
#[derive(Debug, PartialEq, Eq)]
pub struct Restart {
    pub why: &'static str,
}

impl Tenure {
    /// Takes the first answer, which is `None` if the signer gave none. `record` gets the guard's
    /// votes and `recovered` its ids too, and the guard says whether it is lost: a standby's own record proves nothing.
    pub fn start(
        renewal: Option<Renewal>,
        record: &mut impl Log,
        recovered: &mut Recovered,
    ) -> io::Result<Self> {
        let own_ids = recovered.ids.take();
        let untold_vote = recovered.last_vote().filter(|_| renewal.is_none());
        let Some(Renewal::Taken(keyring, guarded)) = renewal else {
            return Ok(Self { untold_vote, ..Self::default() });
        };
        let coverage = coverage_beside(&guarded, recovered);
        let finding = match (guarded.coverage, coverage) {
            (_, Coverage::All) => Finding::SeemsIntact,
            (Coverage::All, _) => Finding::LacksVotes,
            // Whatever it covers, it speaks for its ids.
            _ if guarded.ids.is_some() => Finding::SeemsIntact,
            _ => Finding::NothingToTell,
        };
        recovered.ids = guarded.ids.map(|ids| ids.beside(own_ids));
        let (guarding, lost) = match coverage {
            Coverage::All if guarded.is_whole => (Guarding::Whole, false),
            Coverage::All => {
                (guarded.whole_from.map_or(Guarding::Intact, Guarding::WholeFrom), false)
            }
            Coverage::SinceMade => (Guarding::Partial, recovered.lost),
            Coverage::UnusedCopy | Coverage::Unknown => (Guarding::Partial, true),
        };
        if coverage != Coverage::SinceMade {
            recovered.fresh_keys = guarded.fresh_keys;
        }
        let is_held = |vote: &Vote| recovered.votes().any(|own| own.statement == vote.statement);
        let lacking = guarded.votes.into_iter().filter(|vote| !is_held(vote));
        let lacking = Vec::from_iter(lacking.map(Record::Signed));
        if !lacking.is_empty() {
            tracing::info!(
                votes = lacking.len(),
                "the signer holds votes that this node's record lacks"
            );
            record.append_and_sync(&lacking)?;
            recovered.records.extend(lacking);
        }
        if std::mem::replace(&mut recovered.lost, lost) != lost {
            record.set_lost(lost)?;
        }
        Ok(Self { may_sign: true, guarding, keyring, finding, untold_vote })
    }

    /// What this process says of itself after its start.
    pub fn claim(&mut self, is_stuck: bool, could_take_over: bool, past: PastVotes) -> Claim {
        if self.finding == Finding::SeemsIntact && past.were_lacking {
            self.finding = Finding::LacksVotes;
        }
        if let Some(last_vote) = self.untold_vote {
            Claim::Unanswered { last_vote }
        } else if self.finding == Finding::LacksVotes {
            Claim::Doubting
        } else if self.may_sign {
            Claim::Serving { is_stuck, settled_from: past.settled_from }
        } else {
            Claim::Waiting { could_take_over }
        }
    }

    /// Takes a later answer, and says whether [`Self::keyring`] has changed.
    pub fn renew(&mut self, renewal: Option<Renewal>) -> Result<bool, Restart> {
        self.untold_vote.take_if(|_| renewal.is_some());
        let keyring = match (renewal, self.may_sign) {
            (Some(Renewal::Kept(keyring)), true) => {
                if self.finding == Finding::LacksVotes {
                    self.finding = Finding::NothingToTell;
                }
                keyring
            }
            (None, _) | (Some(Renewal::Busy), false) => Keyring::default(),
            (Some(Renewal::Busy), true) => {
                return Err(Restart { why: "another node has taken over" });
            }
            (Some(Renewal::Kept(_) | Renewal::Taken(..)), _) => {
                return Err(Restart { why: "taking over" });
            }
        };
        let has_changed = public_keys(&keyring).ne(public_keys(&self.keyring));
        self.keyring = keyring;
        Ok(has_changed)
    }

    pub fn keyring(&self) -> &Keyring {
        &self.keyring
    }

    /// As of this process's start.
    pub fn guarding(&self) -> Guarding {
        self.guarding
    }
}

/// What the guard covers, given what the node's own `record` shows of it.
fn coverage_beside(guarded: &Guarded, record: &Recovered) -> Coverage {
    let lacks_votes = record.votes().any(|own| guarded.wrongly_lacks(own.statement));
    if lacks_votes { Coverage::Unknown } else { guarded.coverage }
}

fn public_keys(keyring: &Keyring) -> impl Iterator<Item = &PublicKey> {
    keyring.0.iter().map(|secret| secret.public())
}
