//! What a shell gives the replica, and what it can learn from it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keyturn_chain::{Height, Occupant, Round, SeatId, ValidatorId, Vote};
use keyturn_consensus::{Guarding, PastVotes, Standing};
use keyturn_crypto::Keyring;
use keyturn_ledger::Bundle;
use keyturn_mempool::Tally;
use keyturn_mempool::credit::Grant;

use super::tuning::FAR_BEHIND_BLOCKS;
use super::{Attendance, Checked, Written};
use crate::{Consensus, Dialect, Done, OfferName, Peer, Signing};

#[derive(Debug, Clone)]
pub struct Settings {
    /// The validator that this node runs, or `None` for one that only follows.
    pub validator: Option<ValidatorId>,
    pub keyring: Keyring,
    /// Fresh random bytes for each start.
    pub nonce: [u8; 16],
    pub guarding: Guarding,
}

#[derive(Debug)]
pub enum Input {
    Message(Peer, Consensus),
    /// A link is up, or its round trip or dialect has changed. A peer with several processes has the
    /// oldest of their dialects.
    Linked(Peer, Duration, Dialect),
    /// The last link to this peer is closed.
    Unlinked(Peer),
    /// Every link whose queue holds transfers, with their bytes. A shell that has such queues gives
    /// this before each [`Replica::ready`](super::Replica::ready).
    Unsent(Vec<(Peer, usize)>),
    Checked(Checked),
    Signing(Signing),
    Written(Written),
    Done(Done),
    /// Clients' transfers and control messages. Lanes may lose them, so whoever waits for an outcome
    /// offers them `again` after [`REOFFER_BLOCKS`](keyturn_mempool::REOFFER_BLOCKS). This node's own lane prefers those.
    Offer {
        bundle: Bundle,
        again: bool,
    },
    /// No client waits for these offers any longer.
    Withdraw(Vec<OfferName>),
    /// The key files changed.
    Keys(Keyring),
    /// The keys that may have signed on another machine. It comes before the keys themselves.
    StrangeKeys(Vec<keyturn_crypto::Hash>),
    /// The node has an archive, which may show that its disk was rolled back. It comes first.
    ArchiveUnread,
    /// The archive's last block.
    Archived(Height),
    /// The operator's decision to resume a node that is [`Standing::HeldBack`].
    Resume,
    /// A clean stop: sign nothing more, and say goodbye.
    Goodbye,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Status {
    pub standing: Standing,
    /// Whether more than two thirds of the weight has vouched for its height. Until then, clients are
    /// told "catching up".
    pub caught_up: bool,
    /// The highest block that its peers credibly claim to have committed, or else its own last.
    pub claimed: Height,
    /// Whether it lacks a validator's keys, as a follower or a standby does. Peers send it no votes.
    pub follows: bool,
    /// Whether it follows, and has no link to a validator that votes. Nobody then takes its clients'
    /// transfers, or can say how far the chain has got.
    pub stranded: bool,
    /// Whether no block has committed here for two seconds and two block times.
    pub stalled: bool,
    /// Whether it has stalled, and the validators that it does not hear are a quorum. They may be
    /// committing without it, so its state may be out of date.
    pub cut_off: bool,
    /// Every member of the open height's committee, at most half a second old.
    pub attendance: Arc<BTreeMap<ValidatorId, Attendance>>,
    /// Whether batches have lately waited here for two block times, in a third of the weight's lanes.
    /// Blocks are then full or late, or this node is slow.
    pub backlogged: bool,
    /// How much admission may hold.
    pub credit: Grant,
    /// Whether this release votes and takes payments under the open height's protocol version.
    pub is_live: bool,
    pub record_lost: bool,
    /// The id of its guard's present start, and what the chain has for its validator's seat.
    pub seat_id: Option<SeatId>,
    pub occupant: Option<Occupant>,
    pub past_votes: PastVotes,
    pub open_height: Height,
    pub round: Round,
}

impl Status {
    /// Whether a node whose last block is `own` is too far behind the block `known` to serve clients.
    pub fn is_left_behind(own: Height, known: Height) -> bool {
        known > own + FAR_BEHIND_BLOCKS
    }
}

#[derive(Debug, Clone)]
pub enum Event {
    /// Two conflicting statements of one validator, both verified.
    Equivocation(Box<[Vote; 2]>),
    /// This node saw the height's commit certificate form, `delay` after the block was due.
    Decided { height: Height, round: Round, delay: Duration },
    /// This node gave up on a round: by its timeout, or early since its leader was gone.
    Skipped { height: Height, round: Round, leader: ValidatorId, timed_out: bool },
    /// This many batches of a proposal had to be asked for.
    Pulled(usize),
    /// What has become of this node's clients' payments at a height.
    Paid(Tally),
    /// A height has ended in an overload, so this node takes only what it has earned.
    Overloaded,
    /// A peer sent something that no honest node sends. The shell may close the link.
    Misbehaved(Peer, &'static str),
    /// A validator sends garbage, which costs time to read even if it is never verified. The shell
    /// should read its links slowly for a while. A change of keys can make an honest lane's
    /// transfers look forged, so the links stay open.
    Wasteful(ValidatorId),
}
