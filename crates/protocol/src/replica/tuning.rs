//! Every tuning constant of the replica, with its reason. They choose when something is done, and
//! never what is signed.

use std::num::NonZeroU32;
use std::time::Duration;

use crate::broadcast::Columns;
use keyturn_mempool::GUEST_BYTES_A_SECOND;

/// How long a start in a halt waits for a silent archive, which the same power cut may have hit.
pub const ARCHIVE_PATIENCE: Duration = Duration::from_secs(10);

/// The values that follow from the committee and the links. A simulator sets them, so that a network
/// of a few validators meets the paths of a large one, and a benchmark sets them to compare designs.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, serde::Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    pub columns: Option<u32>,
    /// The batches that a lane sends a block, from 1 to 4.
    pub ticks: Option<u32>,
    /// The bytes of its clients' transfers that a lane sends itself in one tick.
    pub keeps: Option<usize>,
    /// The longest round trip to a near peer.
    pub reach: Option<Duration>,
    /// The fewest bytes of batches that are put on disk before a draft names them.
    pub recorded_ahead: Option<usize>,
    /// Whether blocks count as heavy, whatever they cost.
    pub heavy: Option<bool>,
    /// The cores that verify transfers. It is no switch: a node sets it to its own.
    #[serde(skip)]
    pub cores: Option<NonZeroU32>,
}

impl Tuning {
    /// More than four shorten no wait further, since peers may have fewer.
    pub(super) fn cores(self) -> u32 {
        self.cores.map_or(1, u32::from).min(4)
    }

    /// A node exchanges a message an item with its own column, and about three a phase with a relay
    /// of each other one. Their sum is least with this many columns. The number is odd, since ids are
    /// often dealt to two or four regions in turn.
    pub(super) fn columns(self, members: usize) -> Columns {
        let best = if members < LEAST_TO_RELAY { 1 } else { (members / 3).isqrt() as u32 | 1 };
        Columns::new(self.columns.unwrap_or(best), members)
    }

    /// How long before the cut each tick is, in parts of a block time, earliest first. What the cut
    /// brings is verified while the block waits, so ticks come closer as it nears. But each costs as
    /// many messages as a phase of votes, so with relays a block that `is_brief` has only its cut.
    pub(super) fn ticks(self, columns: Columns, is_brief: bool) -> &'static [f64] {
        match self.ticks.unwrap_or(if columns.has_relays() { 2 - u32::from(is_brief) } else { 4 }) {
            1 => &[0.0],
            2 => &[0.45, 0.0],
            3 => &[0.5, 0.2, 0.0],
            _ => &[0.6, 0.3, 0.1, 0.0],
        }
    }

    /// As much as its link soon carries to a column. If most lanes have more than half of that,
    /// passing would only move transfers around, so it is at least twice the mean: that of the last
    /// block, for the `part` of a block time that the tick covers.
    pub(super) fn keeps(self, columns: Columns, last_block_bytes: usize, part: f64) -> usize {
        let mean = (last_block_bytes as f64 * part) as usize / columns.members();
        self.keeps.unwrap_or(quick_batch(columns).max(2 * mean))
    }

    /// A far relay would add a second long hop to each item.
    pub(super) fn reach(self, one_way: Duration) -> Duration {
        self.reach.unwrap_or((one_way / 2).max(ms(10)))
    }
}

pub const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

// Stalls and attendance

/// The chain has stalled once no block commits for this long. It outlasts a round that times out
/// and the round after it, so one dead leader is no stall.
pub fn stall_after(block: Duration) -> Duration {
    ms(2000) + 2 * block
}
/// Attendance takes a pass over the committee, so it is not worked out on each wake-up.
pub const ROLL_CALL_EVERY: Duration = ms(500);
/// A validator that voted this many heights ago still counts as voting, since one that is a little
/// slow sees some blocks commit before it has voted.
pub const VOTED_LATELY_BLOCKS: u64 = 2;

// Inquiries after a start

/// Answers are lost with their links, and peers that did not vote may do so by now.
pub const INQUIRE_EVERY: Duration = ms(500);
/// What each peer that is asked adds to the wait, if that is longer. An answer is signed, sent and
/// verified, so 500 validators that start together would otherwise do little else.
pub fn inquiry_time(signing: Duration) -> Duration {
    ms(4).max(3 * signing)
}
/// A node that already votes with an intact record asks more rarely: it only watches for twins.
pub const INQUIRE_WHILE_VOTING_EVERY: Duration = ms(3000);
/// Answers are dear to verify, so a peer may send one for each inquiry, and save up only this many.
pub const MAX_ANSWERS_OWED: u32 = 4;
/// A settled node only looks for a twin, which is not worth verifying a long answer for.
pub const MAX_SHOWN_ONCE_SETTLED: usize = 32;

// Opening a height

/// A voter asks one peer this often whether another process signs with its keys.
pub const TWIN_PROBE_BLOCKS: u64 = 4;
/// How often the executor hears of the peers that are not ahead.
pub const REMIND_BLOCKS: u64 = 16;

// Falling behind

/// A node that a third of the weight has left this far behind is catching up again.
pub const FAR_BEHIND_BLOCKS: u64 = 4;
/// A node that gets batches again spares itself copies by sync for this long. With a link that the
/// load fills to four fifths, it has by then made up for the blocks that it had missed.
pub const REJOINING_BLOCKS: u64 = 24;
/// Lanes have a backlog once their batches wait for this many block times. One is the usual wait.
pub const BACKLOG_BLOCK_TIMES: u64 = 2;
/// A backlog is remembered for this long, since an overload would come back as soon as it is forgotten.
pub const BACKLOG_MEMORY_BLOCKS: u64 = 8;

// Pace and timeouts

/// A leader's disk and the queues on the way make its due time look this much later than it was.
pub const UNSEEN_DELAY: Duration = ms(15);
/// What a timeout allows on top of the multiple of recent delays.
pub const PROPOSAL_SLACK: Duration = ms(170);
/// The same for a whole round, which may include a pull.
pub const ROUND_SLACK: Duration = ms(500);
/// The same for the commit certificate that follows a prepare certificate.
pub const COMMIT_SLACK: Duration = ms(100);
/// What a timeout allows for batches whose estimated cost is `cost`. They share the core with
/// messages and clients.
pub fn work_allowance(cost: Duration) -> Duration {
    (3 * cost).min(MAX_MEASURE)
}
/// A typical delay is the median of this many.
pub const RECENT_MEASURES: usize = 9;
/// Stands in for recent delays until some are measured.
pub const FIRST_GUESS: Duration = ms(300);
/// No measure counts for more than this. Beyond it, timeouts grow by themselves.
pub const MAX_MEASURE: Duration = ms(2000);
/// Each timeout adds half of the first to the next, up to a minute or two. If they grew by a
/// factor, the wait for a dead leader after a bad spell would be as long as the spell.
pub const MAX_BACKOFF: u32 = 200;
/// How much of that growth outlasts its height. It wears off by one step a height.
pub const MAX_CARRIED_BACKOFF: u32 = 3;
/// A node moves its due time later once this many leaders in a row were later than it.
pub const LATE_LEADERS: usize = 3;
/// The most that one leader moves a node's due time, so that a liar cannot upset the pace.
pub fn max_pace_correction(block: Duration) -> Duration {
    block / 8
}
/// How far blocks may run behind the lanes' ticks before those move. Heavy cuts take about so long to reach
/// and be verified by the slowest, so until then a late block only lets the next one be quicker.
pub fn max_arrears(block: Duration) -> Duration {
    block / 3
}

// Wall clocks

/// How often a validator tells its peers its clock, besides on each new link and when that has been
/// set by more than the step.
pub const TELL_CLOCK_EVERY: Duration = ms(30_000);
pub const CLOCK_STEP: Duration = ms(1000);
/// How often it does so while it has no common time. Its peers may then lack its clock too, and
/// together they would take any leader's.
pub const RETELL_CLOCK_EVERY: Duration = ms(1000);
/// Clocks that are this close agree. It covers a message's way, and a machine with no time service.
pub const CLOCK_SPREAD: Duration = ms(10_000);
/// How far above the common time a leader proposes. The time never falls, so one fast leader would
/// otherwise pass every credit transfer's deadline. It covers a message's way.
pub const CLOCK_LEAD: Duration = ms(1000);
/// How far off a voter lets a leader's clock be: twice what an honest leader allows itself.
pub const CLOCK_SLACK: Duration = CLOCK_SPREAD.saturating_mul(2);

// Leading

/// The longest that a leader waits past the due time for the lanes' cuts, when blocks cost little.
pub const LANE_PATIENCE: Duration = ms(35);
/// How long it waits for the `awaited` part of a block. Waiting delays the whole block, and going on
/// delays that part by a block time. Its `cores` are busy for most of a block's `cost` anyway.
pub fn lane_patience(awaited: f64, block: Duration, cost: Duration, cores: u32) -> Duration {
    let free = if awaited > 0.0 { cost * 3 / 4 / cores } else { Duration::ZERO };
    (free + block.mul_f64(awaited / 2.0)).min(LANE_PATIENCE + cost.min(block / 4))
}

// Skipping

/// How long a live leader's last vote may trail those of the quorum, beyond the way from there.
/// Votes spread more where rounds are slow.
pub fn silence(to_prepared: Duration) -> Duration {
    LEAST_SILENCE.max(to_prepared / 4)
}
const LEAST_SILENCE: Duration = ms(30);
/// How long a draft may take while many lanes are silent. It is more than the usual time, which half
/// of all leaders exceed, and covers the leader's own wait for those lanes.
pub fn draft_patience(to_proposal: Duration, lead: Duration) -> Duration {
    (to_proposal * 3 / 2).max(LANE_PATIENCE + lead + LEAST_SILENCE)
}
/// The same for the leader's cut, which leaves by the `lead` before its draft can.
pub fn cut_patience(to_proposal: Duration, lead: Duration) -> Duration {
    (to_proposal * 3 / 2).saturating_sub(lead).max(LANE_PATIENCE)
}
/// For this many blocks after it has wrongly taken a leader for fallen, a node gives each its whole timeout.
pub const PATIENT_BLOCKS: u64 = 32;

// Taking in votes

/// Votes further ahead than this are dropped. A node so far behind asks for certificates.
pub const ROUNDS_AHEAD: u32 = 8;
/// A link that is younger than this may have missed a batch through no fault of its lane.
pub const STEADY_LINK: Duration = ms(2000);
/// What is held of one validator for heights that are not open yet: the votes of a few heights or
/// rounds, and the blocks of its last proposals. It bounds the memory that a liar can take.
pub const MAX_EARLY_VOTES: usize = 24;
pub const MAX_EARLY_BLOCKS: usize = 4;
/// The votes of this many heights are kept to find a late equivocation, and of each signer and height
/// those of a few rounds. With 150 validators and lattice keys, the usual two take 10 MB.
pub const RECENT_VOTE_BLOCKS: u64 = 10;
pub const MAX_RECENT_VOTES: usize = 8;

// Verifying votes in groups

/// A group goes at this size, so that little is left to do when the last vote of a quorum comes.
pub const VOTE_GROUP: usize = 24;
/// A smaller group waits no longer than this, so that skips and stragglers count soon.
pub const MAX_GROUP_WAIT: Duration = ms(25);
/// Beyond this a signer's votes are verified, and so come under the limit on its checks.
pub const MAX_WAITING_A_SIGNER: usize = 8;
/// Only a flood makes this many. Forgetting the counts then costs a few checks and no vote.
pub const MAX_STATEMENTS: usize = 4096;

// Relays

/// From here on relays at least halve the messages of a phase (journal/broadcast.md).
const LEAST_TO_RELAY: usize = 32;
/// The longest that a relay gathers for one message. It grows with the load, or a slow network would
/// send each vote by itself, and get slower still. A relay divides it by its cores.
pub fn relay_wait(to_prepared: Duration) -> Duration {
    (to_prepared / 12).clamp(ms(4), ms(50))
}
/// How long a relay may stay silent once a third of the weight's votes have come through others. A
/// relay's core is busy for longer at a time when blocks `cost` each core more.
pub fn relay_silence(to_prepared: Duration, cost: Duration) -> Duration {
    (to_prepared / 5 + cost / 2).max(ms(10))
}
/// How long after its own vote a node waits for relays. Preparing takes two hops and this only one,
/// so it is ample, and it grows with the load.
pub fn relay_patience(to_prepared: Duration) -> Duration {
    to_prepared * 3 / 2 + ms(20)
}
/// How much longer it waits before it asks signers for their votes. Most often the missing vote is only
/// late, and then all `members` ask the slowest of them at once. It may need this long to answer.
pub fn asking_time(members: usize) -> Duration {
    Duration::from_micros(1500) * members as u32
}

// Making up for lost messages

/// A stalled node repeats its votes after this long for each of them. Each goes to every peer, so
/// at a fixed period a network that is slow for want of bandwidth or CPU would get ever slower.
pub const REPEAT_EVERY: Duration = ms(1000);
/// It bounds how long a halt outlasts the loss that caused it.
pub const MAX_REPEAT_PERIOD: Duration = ms(5000);
/// A single peer that is sent this node's votes again gets them anew only after this long for each. A usual
/// height has so few that the pause is over before an honest peer has dialled again.
pub const PAUSE_PER_REPEATED_VOTE: Duration = ms(5);
/// How often a stalled node asks one peer for certificates.
pub const ASK_CERTIFICATES_EVERY: Duration = ms(300);
/// Faulty validators could put off the repair for no longer than this, by sending votes slowly.
pub const MAX_TRICKLE: Duration = ms(3000);
/// Certificates are large, so an answer holds only the latest that the asker lacks: four with 150 validators.
pub fn max_certificates(signers_of_each: usize) -> usize {
    (400 / signers_of_each).clamp(4, MAX_CHECKS as usize / 2)
}

// Pulling blocks

/// How long a batch may trail its proposal, at the least, before it is pulled.
pub const PULL_GRACE: Duration = ms(30);
/// How long a pull may take, beyond the way there and back, before another peer is asked.
pub fn pull_retry(last_block_cost: Duration) -> Duration {
    ms(100) + 2 * last_block_cost
}
/// How long the `bytes` of a pull may take on top. A link that carries the load may need a whole
/// `block` time for the `usual` bytes of a block, and any link brings a megabyte in that time.
pub fn pull_arrival(bytes: usize, usual: usize, block: Duration) -> Duration {
    block.mul_f64((bytes as f64 / usual.max(1 << 20) as f64).min(1.0))
}

// Recording batches

/// Fewer bytes than this are not worth a sync of their own, and are written while their block executes.
pub const RECORDED_AHEAD_BYTES: usize = 2 << 20;

// Sending batches

/// How long before it is needed a cut should arrive. It covers the nodes' differing due times.
pub const BATCH_MARGIN: Duration = ms(12);
/// While the block before is undecided, a tick keeps only this part of its distance from the cut.
pub const PUT_OFF: f64 = 2.0 / 3.0;
/// Blocks that `cost` so much are *heavy*: their batches keep links and verifiers busy for longer than
/// their votes do.
pub fn is_heavy(cost: Duration, block: Duration) -> bool {
    cost > block / 4
}
/// The ticks of heavy blocks in a committee with no relays. They leave links and verifiers no gap, and
/// little for the cut to bring.
pub const HEAVY_TICKS: &[f64] = &[0.75, 0.45, 0.15, 0.0];
/// The bytes of a batch that delays nothing. All its copies take 8 ms at 1 Gbit/s.
pub fn quick_batch(columns: Columns) -> usize {
    (1 << 20) / columns.length()
}
/// A link is swamped once its queue has not been empty for this long.
pub fn swamped_after(block: Duration) -> Duration {
    2 * overdue_after(block)
}
/// What distance alone adds to a block's way by sync: a round trip for its header, and one for its body.
pub fn sync_delay(one_way: Duration) -> Duration {
    4 * one_way
}
/// A node with no lane is falling behind if it waits this many block times for a block.
pub const FALLING_BEHIND: f64 = 1.25;
/// A block is overdue this long after it was due.
pub fn overdue_after(block: Duration) -> Duration {
    block.max(ms(500))
}
/// What a node with no lane passes to one peer. The rest of a guest's rate is for its requests.
pub const FOLLOWER_BYTES_A_SECOND: usize = GUEST_BYTES_A_SECOND / 4 * 3;
/// How far it may be ahead of that rate, and the most that it passes in one message.
pub const FOLLOWER_BURST: Duration = ms(200);
pub const FOLLOWER_PORTION_BYTES: usize = 256 << 10;
/// How soon a node looks again for room to pass transfers.
pub const PASS_RETRY: Duration = ms(10);
/// A node passes this part of what it keeps to one peer at a time.
pub const PORTIONS_A_BATCH: usize = 3;

// Health

/// A vote is late this long after the quorum's, at the least. Healthy votes trail it by up to 20 ms.
pub fn lateness(block: Duration, to_prepared: Duration) -> Duration {
    ms(25).max(block / 20).max(to_prepared / 4)
}
/// A validator is slow if it was late at this many of the last so many heights.
pub const LATE_OF_LAST: (u32, u32) = (3, 4);
/// Two pulls within this many blocks make a lane distrusted for as many more.
pub const WITHHOLDING_BLOCKS: u64 = 32;
/// A node misses batches for up to this many blocks after it has caught up or lost a relay.
pub const EXCUSED_BLOCKS: u64 = 6;

// Peers

/// The most of one peer's messages that may wait for a signature check.
pub const MAX_CHECKS: u32 = 64;
/// The least time between two costly answers of one kind to one peer.
pub const ANSWER_GAP: Duration = ms(100);
/// So many of a validator's processes may ask at once, since a machine that it has left may still run.
pub const PROCESSES_ANSWERED: u32 = 3;
/// A node that is no more than this many blocks behind holds their batches.
pub const NEAR_BLOCKS: u64 = 2;
/// Keeps a wild measure from upsetting the pace.
pub const MAX_ROUND_TRIP: Duration = ms(2000);
