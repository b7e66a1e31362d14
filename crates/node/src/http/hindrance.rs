//! The one list of what keeps this node from voting on payments. Its status, its place among the
//! missing, and what it tells its peers all come from here.

use std::fmt;

use keyturn_api::{Absence, STRANDED};
use keyturn_chain::Height;
use keyturn_protocol::wiring::admission::lacks_references;
use keyturn_protocol::{Standing, Status};
use keyturn_storage::ChainReader;

use super::App;
use crate::runtime::DiskTrouble;

pub enum Hindrance {
    Disk(DiskTrouble),
    /// It never signs, and no validator takes its clients' requests.
    Stranded,
    StandsBy,
    /// Its signer gives it no keys or no signatures, for this cause.
    Signer(Standing, String),
    /// It votes for empty blocks, but cannot judge a lasting payment.
    LacksReferences,
    /// It has voted at this height, and nobody gives it the blocks before.
    LacksVotedBlocks(Height),
    /// It has started in a halt, and lacks nothing but a quorum to confirm its height.
    AwaitsQuorum,
    /// Any standing but that of a voter.
    Standing(Standing),
}

impl App {
    /// The gravest one, given the status of the `replica`.
    pub fn hindrance(&self, replica: &Status) -> Option<Hindrance> {
        if let Some(disk) = self.disk_trouble() {
            return Some(Hindrance::Disk(disk));
        }
        let never_signs = self.stands_by() || replica.standing == Standing::NotAMember;
        let signer_trouble = self.handle.signer_trouble.read().clone();
        Some(match (replica.standing.clone(), signer_trouble) {
            _ if never_signs && replica.stranded => Hindrance::Stranded,
            _ if self.stands_by() => Hindrance::StandsBy,
            (standing, Some(cause)) => Hindrance::Signer(standing, cause),
            (Standing::Voting, None) if self.lacks_references() => Hindrance::LacksReferences,
            (Standing::Voting, None) => return None,
            (_, None) if self.waits_for_voted_blocks(replica) => {
                Hindrance::LacksVotedBlocks(self.handle.voted_at)
            }
            (Standing::CatchingUp, None) if self.waits_with_its_record() => {
                match self.lacks_references() {
                    true => Hindrance::LacksReferences,
                    false => Hindrance::AwaitsQuorum,
                }
            }
            (standing, None) => Hindrance::Standing(standing),
        })
    }

    /// How this node counts among the missing, if it does.
    pub fn own_absence(&self) -> Option<Absence> {
        let replica = self.handle.view.borrow().status.clone();
        let standing = match self.hindrance(&replica)? {
            Hindrance::Disk(_) => return Some(Absence::SlowDisk),
            Hindrance::LacksReferences | Hindrance::LacksVotedBlocks(_) => Standing::CatchingUp,
            Hindrance::AwaitsQuorum => return Some(Absence::Restarting),
            Hindrance::Stranded | Hindrance::StandsBy => replica.standing,
            Hindrance::Signer(standing, _) | Hindrance::Standing(standing) => standing,
        };
        Some(match standing {
            // A replica says that it votes between one failed signature and the next.
            Standing::Voting | Standing::Unregistered(_) | Standing::MissingKey(_) => {
                Absence::NoKey
            }
            Standing::CatchingUp => Absence::Behind,
            Standing::Waiting(_) | Standing::Claiming => Absence::Restarting,
            Standing::HeldBack => Absence::HeldBack,
            Standing::CutOff => Absence::CutOff,
            Standing::Twin => Absence::Twin,
            Standing::OldVersion(_) => Absence::OldBuild,
            Standing::NotAMember => Absence::Silent,
            Standing::Stopping => Absence::Stopping,
        })
    }

    /// Whether its standing promises a vote that no wait brings, in a halt below its own last vote.
    fn waits_for_voted_blocks(&self, replica: &Status) -> bool {
        replica.stalled
            && match replica.standing {
                Standing::CatchingUp => self.lacks_voted_blocks(replica),
                // Its peers have answered, so it does not wait for them to bring even the last block.
                Standing::Claiming | Standing::Waiting(_) => {
                    replica.open_height < self.handle.voted_at
                }
                _ => false,
            }
    }

    pub fn lacks_voted_blocks(&self, replica: &Status) -> bool {
        replica.open_height > Height::GENESIS
            && self.handle.store.extent().headers.next() < self.handle.voted_at.back(1)
    }
}

impl Hindrance {
    pub fn is_held_back(&self) -> bool {
        matches!(self, Self::Standing(Standing::HeldBack) | Self::Signer(Standing::HeldBack, _))
    }
}

/// Programs may go by the words before the first colon, so those never change.
impl fmt::Display for Hindrance {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Disk(disk) => disk.fmt(f),
            Self::Stranded => f.write_str(STRANDED),
            Self::StandsBy => f.write_str("standing by: its signer serves another node"),
            Self::Signer(Standing::Voting, cause) => write!(f, "missing key: {cause}"),
            Self::Signer(standing, cause) => write!(f, "{standing}: {cause}"),
            Self::LacksReferences => f.write_str(&lacks_references().message),
            Self::LacksVotedBlocks(height) => write!(
                f,
                "catching up: it has voted at height {height}, and waits for a node that has the \
                 blocks before that"
            ),
            Self::AwaitsQuorum => f.write_str(
                "catching up: it knows of no block that it lacks, and signs once a quorum is up",
            ),
            Self::Standing(standing) => standing.fmt(f),
        }
    }
}
