//! When blocks are due and when rounds time out, from monotonic time alone.

use std::collections::VecDeque;
use std::time::Duration;

use keyturn_chain::{Height, ValidatorId};

use super::tuning::{
    COMMIT_SLACK, FIRST_GUESS, LATE_LEADERS, MAX_BACKOFF, MAX_CARRIED_BACKOFF, MAX_MEASURE,
    PROPOSAL_SLACK, RECENT_MEASURES, ROUND_SLACK, UNSEEN_DELAY, max_arrears, max_pace_correction,
};

/// The last few measures of one delay.
#[derive(Debug)]
pub struct Recent {
    measures: VecDeque<Duration>,
    median: Duration,
}

/// Until two delays have been measured, the estimate is [`FIRST_GUESS`], since a node takes its first
/// measure before it is in step. Keeping the guess for longer makes a restarted node slow to skip a
/// dead leader (journal/separate-machines.md).
impl Default for Recent {
    fn default() -> Self {
        Self { measures: [FIRST_GUESS].into(), median: FIRST_GUESS }
    }
}

impl Recent {
    /// An outage is not a delay, and after a start it could be the only measure. So none counts for
    /// much more than the typical one.
    pub fn push(&mut self, delay: Duration) {
        let delay = delay.min(self.typical() * 2 + FIRST_GUESS).min(MAX_MEASURE);
        if self.measures.len() == RECENT_MEASURES {
            self.measures.pop_front();
        }
        self.measures.push_back(delay);
        let mut sorted = Vec::from(self.measures.clone());
        sorted.sort();
        self.median = sorted[sorted.len() / 2];
    }

    /// The median, which slow or lying leaders in the minority cannot move.
    pub fn typical(&self) -> Duration {
        self.median
    }
}

#[derive(Debug)]
pub struct Pacemaker {
    pub block: Duration,
    /// When the open height's block is due. Lanes tick by it, and it is past if blocks are in arrears.
    pub due: Duration,
    /// When its commit certificate formed here.
    pub decided: Option<Duration>,
    /// When the open height's leader held it to be due.
    leader_due: Option<Duration>,
    /// The height and due time of the latest proposal that came, verified or not.
    glimpse: Option<(Height, Duration)>,
    /// Whether `due` has been in step with the leaders since the last jump.
    in_step: bool,
    /// How much later than this node the last few leaders were.
    lags: VecDeque<Duration>,
    backoff: u32,
    timed_out: bool,
    /// The last leader that got no timeout because it seemed to have fallen with many lanes.
    pub presumed_fallen: Option<(ValidatorId, Height)>,
    /// From a round's start to its proposal, and to its prepare certificate.
    pub to_proposal: Recent,
    pub to_prepared: Recent,
}

impl Pacemaker {
    pub fn new(block: Duration) -> Self {
        Self {
            block,
            due: Duration::ZERO,
            decided: None,
            leader_due: None,
            glimpse: None,
            in_step: false,
            lags: VecDeque::new(),
            backoff: 0,
            timed_out: false,
            presumed_fallen: None,
            to_proposal: Recent::default(),
            to_prepared: Recent::default(),
        }
    }

    pub fn late_us(&self, now: Duration) -> u32 {
        now.saturating_sub(self.due).as_micros().try_into().unwrap_or(u32::MAX)
    }

    pub fn observe_leader(&mut self, due: Duration) {
        self.leader_due.get_or_insert(due);
    }

    /// Notes any proposal, so that a node that catches up is in step for its first block.
    pub fn glimpse(&mut self, height: Height, due: Duration) {
        self.glimpse = Some((height, due));
    }

    /// Moves on by `blocks` heights, to `open`. After a late block the next is due a `lead` from now, so that
    /// lanes can cut anew, and that delays all later ones. But if the chain `may_owe` and is only a little
    /// late, lanes keep their ticks, and the next leader drafts at once from what they have cut.
    pub fn advance(
        &mut self,
        now: Duration,
        (open, blocks): (Height, u64),
        lead: Duration,
        may_owe: bool,
    ) {
        // A node that sees a block commit before it is due runs far too late for small corrections.
        self.in_step &= now > self.due;
        match self.leader_due.take().filter(|_| blocks == 1) {
            Some(leader_due) => self.follow(leader_due),
            // On a thin link, the proposal can come after the votes on it.
            None => self.in_step &= blocks == 1,
        }
        let last_due = match self.glimpse {
            _ if self.in_step => self.due,
            Some((height, due)) if height.next() == open => due,
            Some((height, due)) if height == open => due.saturating_sub(self.block),
            _ => now,
        };
        let on_time = last_due + self.block;
        // Nodes see a certificate at nearly the same time, however slowly they then apply its block. One way
        // fades into the other, so that they still agree.
        let decided = self.decided.take().filter(|_| blocks == 1).unwrap_or(now);
        let excess = decided.saturating_sub(on_time + max_arrears(self.block));
        let earliest = (now + lead).min(if may_owe { on_time + 2 * excess } else { Duration::MAX });
        self.due = on_time.clamp(earliest, now + lead.max(self.block));
        // The block may have been late for this node alone, so it takes its cue from the next leader.
        self.in_step &= self.due == on_time;
        let worn = self.backoff.saturating_sub(u32::from(!self.timed_out));
        self.backoff = worn.min(MAX_CARRIED_BACKOFF);
        self.timed_out = false;
    }

    /// Delays only ever make a leader look late. So an early leader is believed at once, and late
    /// ones only when several in a row agree; otherwise every block would slow the pace a little.
    fn follow(&mut self, leader_due: Duration) {
        if !std::mem::replace(&mut self.in_step, true) {
            self.due = self.due.min(leader_due);
            self.lags.clear();
            return;
        }
        let most = max_pace_correction(self.block);
        self.lags.push_back(leader_due.saturating_sub(self.due + UNSEEN_DELAY));
        if self.lags.len() > LATE_LEADERS {
            self.lags.pop_front();
            let lag = self.lags.iter().min().map_or(Duration::ZERO, |&least| least.min(most));
            self.lags.iter_mut().for_each(|held| *held -= lag);
            self.due += lag;
        }
        self.due -= (self.due.saturating_sub(leader_due) / 2).min(most);
    }

    pub fn time_out(&mut self) {
        self.backoff = (self.backoff + 1).min(MAX_BACKOFF);
        self.timed_out = true;
    }

    /// How long after a round's start its proposal may take.
    pub fn proposal_timeout(&self) -> Duration {
        self.backed_off(self.to_proposal.typical() * 2 + PROPOSAL_SLACK)
    }

    /// The same, for a block that took this node until `work` after that start to execute. A block
    /// far larger than the last few would otherwise time out, and make the next one larger still.
    pub fn timeout_with_work(&self, work: Duration) -> Duration {
        work.saturating_add(PROPOSAL_SLACK).clamp(self.proposal_timeout(), self.round_timeout())
    }

    /// How long after its start a round may take in all.
    pub fn round_timeout(&self) -> Duration {
        self.backed_off(self.loss_timeout()).max(self.proposal_timeout())
    }

    /// The same once a peer has skipped the round. Its leader may have died with the proposal half
    /// sent, and then neither side is a quorum.
    pub fn contested_timeout(&self) -> Duration {
        self.backed_off(self.to_prepared.typical() * 2 + PROPOSAL_SLACK)
            .max(self.proposal_timeout())
    }

    /// How long after it was due a block may stay undecided before messages count as lost.
    pub fn loss_timeout(&self) -> Duration {
        self.to_prepared.typical() * 3 + ROUND_SLACK
    }

    /// How long the round after a prepare certificate waits for the commit that usually follows.
    pub fn commit_wait(&self) -> Duration {
        self.to_prepared.typical() + COMMIT_SLACK
    }

    fn backed_off(&self, timeout: Duration) -> Duration {
        timeout + timeout / 2 * self.backoff
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replica::tuning::ms;

    /// Runs `blocks` heights whose leaders look `late` by that much, and gives the time that passed.
    fn run(pacemaker: &mut Pacemaker, blocks: u32, late: impl Fn(u32) -> Duration) -> Duration {
        let start = pacemaker.due;
        for block in 0..blocks {
            pacemaker.observe_leader(start + pacemaker.block * block + late(block));
            pacemaker.advance(pacemaker.due + ms(160), (Height(block.into()), 1), ms(50), false);
        }
        pacemaker.due - start
    }

    fn in_step() -> Pacemaker {
        let mut pacemaker = Pacemaker::new(ms(500));
        run(&mut pacemaker, 1, |_| ms(0));
        pacemaker
    }

    #[test]
    fn delayed_proposals_do_not_slow_the_pace() {
        let late = |block| if block % 3 == 0 { ms(5) } else { ms(90) };
        assert_eq!(run(&mut in_step(), 100, late), ms(50_000));
    }

    #[test]
    fn a_node_that_commits_one_block_late_is_back_in_step_after_the_next() {
        let mut pacemaker = in_step();
        let start = pacemaker.due;
        pacemaker.observe_leader(start);
        pacemaker.advance(start + ms(700), (Height(3), 1), ms(50), false);
        pacemaker.observe_leader(start + ms(500));
        pacemaker.advance(start + ms(760), (Height(4), 1), ms(50), false);
        assert_eq!(pacemaker.due, start + ms(1000));
    }

    #[test]
    fn quick_blocks_keep_their_pace_if_each_commits_before_the_next_is_due() {
        let mut pacemaker = in_step();
        let start = pacemaker.due;
        pacemaker.block = ms(250);
        for block in 0..10 {
            pacemaker.observe_leader(pacemaker.due);
            pacemaker.advance(pacemaker.due + ms(230), (Height(block), 1), ms(55), true);
        }
        assert_eq!(pacemaker.due - start, ms(2500));
    }

    #[test]
    fn quick_blocks_make_up_for_arrears_but_not_for_a_halt() {
        for (late, lost) in [(ms(650), ms(0)), (ms(9500), ms(9055))] {
            let mut pacemaker = in_step();
            let (start, mut now) = (pacemaker.due, pacemaker.due);
            for (block, takes) in (0..).zip([late, ms(400), ms(400), ms(400)]) {
                pacemaker.observe_leader(pacemaker.due);
                now = now.max(pacemaker.due) + takes;
                pacemaker.advance(now, (Height(block), 1), ms(55), true);
            }
            assert!(now < pacemaker.due && pacemaker.due == start + ms(2000) + lost, "{late:?}");
        }
    }

    #[test]
    fn a_node_that_runs_early_falls_back_in_step() {
        assert_eq!(run(&mut in_step(), 20, |_| ms(200)), ms(10_200) - UNSEEN_DELAY);
    }

    #[test]
    fn two_measures_replace_the_first_guess() {
        let mut pacemaker = in_step();
        pacemaker.to_proposal.push(ms(0));
        assert_eq!(pacemaker.to_proposal.typical(), FIRST_GUESS);
        pacemaker.to_proposal.push(ms(60));
        assert_eq!(pacemaker.to_proposal.typical(), ms(60));
    }

    #[test]
    fn an_outage_does_not_become_the_typical_delay() {
        let mut pacemaker = in_step();
        pacemaker.to_prepared.push(ms(60_000));
        assert!(pacemaker.round_timeout() < ms(4_000));
    }

    #[test]
    fn a_leader_gets_the_time_that_its_block_takes_but_no_more_than_a_round() {
        let pacemaker = in_step();
        assert_eq!(pacemaker.timeout_with_work(ms(20)), pacemaker.proposal_timeout());
        assert_eq!(pacemaker.timeout_with_work(ms(900)), ms(900) + PROPOSAL_SLACK);
        assert_eq!(pacemaker.timeout_with_work(Duration::MAX), pacemaker.round_timeout());
    }

    #[test]
    fn timeouts_grow_within_a_height_and_wear_off_after_it() {
        let mut pacemaker = in_step();
        let first = pacemaker.round_timeout();
        (0..6).for_each(|_| pacemaker.time_out());
        assert_eq!(pacemaker.round_timeout(), first * 4);
        run(&mut pacemaker, 4, |_| ms(0));
        assert_eq!(pacemaker.round_timeout(), first);
    }
}
