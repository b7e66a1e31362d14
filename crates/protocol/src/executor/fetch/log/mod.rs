//! Fetches the segments of the log of references that this node lacks, or has found damaged.
//!
//! Each is checked by itself against the tree of the node's own state, and stored in order. So any
//! peer will do, and a restart goes on where the log ends.

mod rebuild;

use std::collections::BTreeMap;
use std::time::Duration;

use keyturn_chain::LogEntry;
use keyturn_storage::{LogSegment, ReferenceLog};

use self::rebuild::{Rebuild, Step};
use super::peers::{Peers, Worth};
use crate::executor::logging::{LogTip, Logging};
use crate::executor::{AppliedState, Chain, Failure, Stop};
use crate::replica::REMIND_BLOCKS;
use crate::sync::Ask;

/// How many segments may be on their way, or wait for an earlier one.
const SEGMENTS_AHEAD: usize = 16;
/// When no peer has given the next segment for this long, the node tries its own bodies.
const STUCK: Duration = Duration::from_secs(3);

/// It is `None` while nothing is lacking.
#[derive(Default)]
pub(super) struct LogFetch(Option<Fetching>);

struct Fetching {
    /// It stays as the state moves on, so that answers which are on their way remain of use.
    target: LogTip,
    verified: BTreeMap<u64, Vec<LogEntry>>,
    stuck_at: Duration,
    rebuild: Option<Rebuild>,
}

/// The segments of the first `size` entries that `log` needs, in the order in which it takes them.
fn wanted(log: &dyn ReferenceLog, size: u64) -> impl Iterator<Item = u64> + use<> {
    let (held, count) = (log.size(), LogSegment::count(size));
    let lacking = if held < size { held / LogSegment::ENTRIES..count } else { 0..0 };
    log.damaged_segment().filter(|number| *number < count).into_iter().chain(lacking)
}

impl LogFetch {
    /// Stores a segment if one is at hand, and asks for the next ones.
    pub fn step(
        &mut self,
        chain: &Chain,
        applied_state: &mut AppliedState,
        peers: &mut Peers,
    ) -> Result<(), Stop> {
        let Logging { log, tip, .. } = &applied_state.logging;
        let next = |tip: &LogTip| wanted(&**log, tip.tree.size()).next();
        self.0.take_if(|fetching| next(&fetching.target).is_none());
        let Some(number) = next(self.0.as_ref().map_or(tip, |it| &it.target)) else {
            return Ok(());
        };
        let fetching = self.0.get_or_insert_with(|| {
            tracing::info!(
                held = log.size(),
                of = tip.tree.size(),
                "fetching the log of references"
            );
            let (target, stuck_at) = (tip.clone(), peers.now() + STUCK);
            Fetching { target, verified: BTreeMap::new(), stuck_at, rebuild: None }
        });
        let size = fetching.target.tree.size();
        let ahead = Vec::from_iter(wanted(&**log, size).take(SEGMENTS_AHEAD));
        fetching.verified.retain(|number, _| ahead.contains(number));
        let mut unseen = ahead.iter().filter(|number| !fetching.verified.contains_key(number));
        // A peer that keeps in step seems a little behind, and most likely has what was damaged.
        let lag = if log.damaged_segment().is_some() { REMIND_BLOCKS } else { 0 };
        let height = fetching.target.height.back(lag);
        unseen.all(|&number| peers.ask_once(Ask::LogSegment { number, size }, height));
        fetching.store(number, chain, applied_state, peers)
    }

    pub fn on_segment(
        &mut self,
        (number, size): (u64, u64),
        segment: LogSegment,
    ) -> Result<Worth, Failure> {
        let fetching = self.0.as_mut().filter(|it| it.target.tree.size() == size);
        let Some(Fetching { target, verified, .. }) = fetching else { return Ok(Worth::Stale) };
        segment.check(number, &target.tree)?;
        Ok(verified.insert(number, segment.entries).map_or(Worth::Useful, |_| Worth::Stale))
    }
}

impl Fetching {
    /// Stores the segment with this number if a peer has given it, or else if the node's bodies do.
    fn store(
        &mut self,
        number: u64,
        chain: &Chain,
        applied_state: &mut AppliedState,
        peers: &mut Peers,
    ) -> Result<(), Stop> {
        let log = applied_state.logging.log.clone();
        let mut indexes = LogSegment::indexes(number, self.target.tree.size());
        let is_damaged = log.damaged_segment() == Some(number);
        let step = match (self.verified.remove(&number), applied_state.state()) {
            (Some(entries), _) => {
                self.stuck_at = peers.now() + STUCK;
                Step::Done(entries)
            }
            (None, Some(state)) if peers.now() >= self.stuck_at => {
                indexes.start = if is_damaged { indexes.start } else { log.size() };
                let begun = self.rebuild.take().filter(|it| it.indexes == indexes);
                let rebuild = begun.or_else(|| Rebuild::new(&*log, &state, indexes.clone()));
                rebuild.map_or(Step::Failed, |rebuild| rebuild.step(chain, &state))
            }
            (None, _) => Step::Failed,
        };
        match step {
            Step::Done(entries) => {
                if is_damaged {
                    log.mend(number, &entries).map_err(Stop::References)?;
                    tracing::info!(segment = number, "mended the log of references");
                }
                log.append(indexes.start, &entries).map_err(Stop::References)?;
                applied_state.logging.catch_up()?;
                if indexes.end == self.target.tree.size() {
                    // A start makes again only the entries after its snapshot.
                    log.sync().map_err(Stop::References)?;
                }
                peers.wake_by(peers.now());
            }
            Step::Going(rebuild) => {
                self.rebuild = Some(rebuild);
                peers.wake_by(peers.now());
            }
            Step::Failed => {
                if peers.now() >= self.stuck_at {
                    self.stuck_at = peers.now() + STUCK;
                }
                peers.wake_by(self.stuck_at);
            }
        }
        Ok(())
    }
}
