//! How long after the others' each validator's votes come. It is for people: nothing rests on it, and
//! the votes are not verified.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keyturn_chain::{Ballot, Height, Statement, ValidatorId};

/// The figures cover about so many heights.
const HEIGHTS: u32 = 64;

/// By how much a validator's votes have lately trailed those of the median one.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Lateness {
    pub mean: Duration,
    pub worst: Duration,
    worst_at: Height,
}

/// When each validator's first vote of a kind came.
type Arrivals = BTreeMap<ValidatorId, Duration>;

#[derive(Debug, Default)]
pub struct Stopwatch {
    /// For each height that is not judged yet: the prepare or skip votes, and the commit votes.
    heights: BTreeMap<Height, [Arrivals; 2]>,
    open: Height,
    pub figures: Arc<BTreeMap<ValidatorId, Lateness>>,
}

impl Stopwatch {
    pub fn saw_vote(&mut self, signer: ValidatorId, vote: &Statement, now: Duration) {
        let kind = match vote.ballot {
            Ballot::Propose { .. } => return,
            Ballot::Prepare(_) | Ballot::Skip => 0,
            Ballot::Commit(_) => 1,
        };
        if (self.open.back(1)..=self.open.next()).contains(&vote.height) {
            self.heights.entry(vote.height).or_default()[kind].entry(signer).or_insert(now);
        }
    }

    /// Judges the heights before the last. One of the `voters` that has sent no vote is late until `now`.
    pub fn advance(
        &mut self,
        open: Height,
        voters: impl Iterator<Item = ValidatorId>,
        now: Duration,
    ) {
        if std::mem::replace(&mut self.open, open) == open {
            return;
        }
        let kept = self.heights.split_off(&open.back(1));
        let Some((height, kinds)) = std::mem::replace(&mut self.heights, kept).pop_last() else {
            return;
        };
        let usual = kinds.each_ref().map(|arrivals| {
            let mut times = Vec::from_iter(arrivals.values().copied());
            times.sort_unstable();
            times.get(times.len().saturating_sub(1) / 2).copied().unwrap_or(now)
        });
        let judge = |id| {
            let each = kinds.iter().zip(usual);
            let each = each.filter_map(|(came, usual)| Some(came.get(&id)?.saturating_sub(usual)));
            let late = each.max().unwrap_or(now.saturating_sub(usual[0]));
            let mut figure = self.figures.get(&id).copied().unwrap_or_default();
            figure.mean = (figure.mean * (HEIGHTS / 2 - 1) + late) / (HEIGHTS / 2);
            if late >= figure.worst || figure.worst_at + u64::from(HEIGHTS) < height {
                (figure.worst, figure.worst_at) = (late, height);
            }
            (id, figure)
        };
        self.figures = Arc::new(voters.map(judge).collect());
    }
}

#[cfg(test)]
mod tests {
    use keyturn_chain::Round;
    use keyturn_crypto::Hash;

    use super::*;

    #[test]
    fn a_late_commit_or_no_vote_counts_and_is_forgotten_once_votes_are_prompt() {
        let (mut watch, ms) = (Stopwatch::default(), Duration::from_millis);
        let ballots = [Ballot::Prepare(Hash::default()), Ballot::Commit(Hash::default())];
        let mut worst_after = |heights: std::ops::Range<u64>, is_faulty: bool| {
            for height in heights.map(Height) {
                let start = ms(500 * height.0);
                watch.advance(height, (0..5).map(ValidatorId), start);
                for (id, kind) in (0..5).flat_map(|id| [(id, 0), (id, 1)]) {
                    let late = match (id, kind) {
                        (3, 1) if is_faulty => 300,
                        (4, _) if is_faulty => continue,
                        _ => 0,
                    };
                    let vote = Statement { height, round: Round(0), ballot: ballots[kind] };
                    watch.saw_vote(ValidatorId(id), &vote, start + ms(50 * kind as u64 + late));
                }
            }
            Vec::from_iter(
                watch.figures.values().map(|it| (it.worst.as_millis(), it.mean > ms(20))),
            )
        };
        let prompt = (0, false);
        assert_eq!(worst_after(1..20, true), [prompt, prompt, prompt, (300, true), (1000, true)]);
        assert_eq!(worst_after(20..150, false), [prompt; 5]);
    }
}
