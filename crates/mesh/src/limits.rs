//! Every bound of the mesh.

use std::time::Duration;

use keyturn_chain::Genesis;
use keyturn_crypto::{Signatures, Suite};
use keyturn_ledger::Manifest;
pub use keyturn_mempool::MESSAGE_COST_BYTES;
use keyturn_mempool::{GUEST_BYTES_A_SECOND, Limits};
use keyturn_protocol::{Cargo, Report};

use super::fault::Fault;
use super::identity::Credentials;

/// The period of upkeep. Patience is counted in ticks, so that a pause of this process does not
/// look like silence of its peers.
pub const TICK: Duration = Duration::from_millis(100);
pub const TICKS_A_SECOND: u32 = 10;

pub const CONNECT_TICKS: u32 = 25;
/// How long an address of a name may be silent before the next is tried too.
pub const HEAD_START_TICKS: u32 = 3;
/// A peer can announce a name with any number of addresses, and open files are limited.
pub const SOCKETS_A_DIAL: usize = 2;
pub const HANDSHAKE_TICKS: u32 = 80;
/// A link that is silent for this long is pinged, and for [`DEAD_TICKS`] closed.
pub const QUIET_TICKS: u32 = 20;
pub const DEAD_TICKS: u32 = 50;
/// The gaps between a link's pings grow by this factor, up to the limit. At a factor of 2, pings were
/// most of the messages that a new link cost.
pub const PING_GAP_FACTOR: u32 = 4;
pub const MAX_PING_GAP_TICKS: u32 = 320;
/// A peer that talks but does not read is closed when a ping has waited this long, not counting
/// the time for which long messages were moving ahead of the ping or its pong.
pub const PONG_PATIENCE: Duration = Duration::from_secs(20);
pub const MAX_REDIAL_TICKS: u32 = 20;
/// A node that starts, or whose network has healed, calls about this many peers in a tick. When many do so
/// together, their handshakes would otherwise all fall on one moment of the other nodes.
pub const PEERS_A_FIRST_TICK: u32 = 16;
/// An announced address waits this long, since a configured one may lead to the same validator.
pub const LEARNED_DIAL_TICKS: u32 = 8;
/// While a validator is missing: how often one peer is asked for its address, and how often one
/// address that seems to need no link is dialled to see who answers. No name is looked up more often.
pub const ASK_TICKS: u32 = 10;
pub const CHECK_TICKS: u32 = 30;
/// How often a validator repeats its address and condition. A peer that was an epoch behind, or took
/// it for a guest, has ignored them.
pub const RETELL_TICKS: u32 = 600;
/// How long an identity outlives the keys that proved it.
pub const GRACE_TICKS: u32 = 300;
/// The committees whose keys still earn a guest a slot of its own.
pub const RECENT_COMMITTEES: usize = 16;

pub const MAX_GUESTS_A_HOST: usize = 16;
/// A validator's processes that may be linked at once: twins, and earlier runs whose links still seem alive.
pub const MAX_INSTANCES: usize = 3;
/// How many callers are answered. Each is greeted with a signature of `suite`, and those may take half
/// of one thread's time. The hosts that wait have equal shares.
pub fn greetings_a_tick(suite: Suite) -> usize {
    ((TICK / 2).div_duration_f64(suite.signing_time()) as usize).clamp(1, 20)
}
pub const GREETING_BURST: usize = 512;
/// Handshakes and proofs are costly, so votes are handled between every few.
pub const COSTLY_STEPS_A_TURN: usize = 4;

/// After a change of keys, validators' links that are older than this are proved anew over once or
/// twice this many ticks, far within [`GRACE_TICKS`]. All at once, they made the first
/// block of an era late.
pub const REPROOF_TICKS: u32 = 50;

/// How fast, and for how long, a validator is read whose transfers have proved to be garbage. Its
/// votes still fit.
pub const THROTTLED_BYTES_A_SECOND: usize = 1 << 20;
pub const THROTTLE_TICKS: u32 = 6000;

pub const READ_BYTES: usize = 128 << 10;
/// Long messages wait for the next turn once this one has brought so many bytes of messages. Decoded they can
/// take several times as much, and many links may finish their longest at once.
pub const MESSAGE_BYTES_A_TURN: usize = 2 << 20;
/// The most that one link writes before the others get a turn.
pub const WRITE_BYTES: usize = 256 << 10;
/// The most of a long message that a vote waits for, besides [`UNSENT_BYTES`] in the kernel.
pub const PIECE_BYTES: usize = 32 << 10;
pub const UNSENT_BYTES: u32 = 64 << 10;
/// A validator's signatures, beside a process's proof or a request for every member's address.
pub const MAX_SIGNAL_BYTES: usize = Suite::LONGEST_VOTE + (16 << 10);

/// What an announcement costs of a link's rate besides, for its signatures. A second's rate covers
/// those of the largest committee.
pub const SIGNATURE_COST_BYTES: usize = 32 << 10;

/// That is the price of 100 µs, and slower signatures cost in proportion.
pub fn verifying_cost_bytes(signatures: &Signatures) -> usize {
    SIGNATURE_COST_BYTES * (signatures.verifying_time().as_micros() as usize).max(100) / 100
}

/// What the connections of one thread may hold of unfinished messages, beyond one of the longest.
pub const HELD_BYTES: usize = 64 << 20;
/// When links hold too much memory, guests lose theirs first unless together they hold less than this.
pub const GUESTS_HELD_BYTES: usize = 16 << 20;

/// More than a stored header, or a vote without its signatures.
const ITEM_BYTES: usize = 128;

/// What one link may take.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Allowance {
    /// The longest message, unless its cargo has a longer limit below.
    pub message_bytes: usize,
    transfers_bytes: usize,
    signatures_bytes: usize,
    history_bytes: usize,
    /// Each of its two queues takes no more once it holds this much.
    pub queue_bytes: usize,
    /// Past this rate, with a second's worth as the burst, its socket is not read.
    pub bytes_a_second: usize,
}

impl Allowance {
    /// For a link that has not said hello.
    pub const STRANGER: Self = Self { message_bytes: MAX_SIGNAL_BYTES, ..Self::GUEST };
    pub const GUEST: Self = Self {
        message_bytes: 4 << 20,
        transfers_bytes: 0,
        signatures_bytes: 0,
        history_bytes: 0,
        // A guest asks for four pieces of history at once.
        queue_bytes: 8 << 20,
        bytes_a_second: GUEST_BYTES_A_SECOND,
    };

    /// For validators and configured peers.
    pub fn known(genesis: &Genesis, credentials: &Credentials) -> Self {
        let vote_bytes = ITEM_BYTES + Suite::LONGEST_VOTE;
        // The newest committee may not have begun, and a smaller one has larger batches.
        let lanes = credentials
            .committees
            .iter()
            .map(|of| Limits::new(genesis.block_settings(of).max_block_bytes, of));
        // A snapshot may be of a larger committee than the newest.
        let members = credentials.committees.iter().map(|of| of.members.len()).fold(0, usize::max);
        Self {
            transfers_bytes: ITEM_BYTES + lanes.map(Limits::batch).fold(0, usize::max),
            // No committee has more members than an answer has votes.
            signatures_bytes: (Report::MAX_SHOWN + 2) * vote_bytes,
            // A manifest's room also holds the seals and committees beside an epoch's headers.
            history_bytes: Manifest::max_bytes(genesis, members)
                + genesis.epoch_blocks as usize * ITEM_BYTES,
            queue_bytes: 16 << 20,
            bytes_a_second: 64 << 20,
            ..Self::GUEST
        }
    }

    pub fn longest(&self, cargo: Cargo) -> usize {
        self.message_bytes.max(match cargo {
            Cargo::Transfers => self.transfers_bytes,
            Cargo::Signatures => self.signatures_bytes,
            Cargo::History => self.history_bytes,
            Cargo::Other => 0,
        })
    }

    pub(super) fn check(&self, cargo: Cargo, bytes: usize) -> Result<(), Fault> {
        let limit = self.longest(cargo);
        if bytes > limit { Err(Fault::TooLong { bytes, limit }) } else { Ok(()) }
    }

    /// The most that all links together may hold of messages half read and bulk ones unsent.
    pub fn held_bytes(&self) -> usize {
        self.transfers_bytes.max(self.history_bytes) + HELD_BYTES
    }
}
