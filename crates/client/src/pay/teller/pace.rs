//! When a bulk leaves that is not full. Holding a payment costs nothing unless it then misses its
//! block, so bulks leave often around the moment at which blocks close, and seldom in between.
//!
//! No node says when that is. It lies between the last bulk that made one block and the first that
//! did not (journal/gathering-payments.md).

use std::collections::BTreeMap;
use std::time::Duration;

use keyturn_chain::Height;

/// How far one block's close may be from where the last one's was, in block times.
const MARGIN: f64 = 0.03;

/// What a payment waits for. Letters to one receiver share a capsule of over a kilobyte if they leave
/// together, so they leave less often (journal/bytes-of-a-credit-transfer.md).
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Queue {
    Plain,
    Letters,
}

impl Queue {
    pub const ALL: [Self; 2] = [Self::Letters, Self::Plain];

    /// In block times: the pause between bulks around a block's close, and the longest elsewhere. The
    /// latter is the most that a wrong guess adds to a wait.
    fn pauses(self) -> (f64, f64) {
        match self {
            Self::Plain => (0.02, 0.15),
            Self::Letters => (0.2, 0.5),
        }
    }

    /// Slow entry nodes blur the close: a bulk makes a block that an earlier one has missed. Only this many
    /// leave within that stretch, since more signatures would slow those nodes further.
    fn bulks_in_a_blur(self) -> f64 {
        match self {
            Self::Plain => 4.0,
            Self::Letters => 1.0,
        }
    }
}

/// Times count from any fixed moment.
#[derive(Debug, Default)]
pub(super) struct Pace {
    /// For each [`Queue`].
    last_left: [Option<Duration>; 2],
    /// When the first and the last bulk left that each of the two newest blocks has taken.
    blocks: BTreeMap<Height, (Duration, Duration)>,
}

impl Pace {
    pub fn note_leaving(&mut self, queue: Queue, now: Duration) {
        self.last_left[queue as usize] = Some(now);
    }

    /// The block at `height` has taken the bulk that `left` then.
    pub fn note_block(&mut self, left: Duration, height: Height) {
        let (first, last) = self.blocks.entry(height).or_insert((left, left));
        (*first, *last) = (left.min(*first), left.max(*last));
        if self.blocks.len() > 2 {
            self.blocks.pop_first();
        }
    }

    /// The earliest time for the next bulk. So a payment that comes alone leaves at once.
    pub fn next(&self, queue: Queue, block_time: Duration) -> Duration {
        let Some(left) = self.last_left[queue as usize] else { return Duration::ZERO };
        let (mut blocks, blocks_in) =
            (self.blocks.values(), |time: Duration| time.div_duration_f64(block_time));
        let pause = blocks.next().zip(blocks.next()).map_or(0.0, |(&(_, made), &(missed, _))| {
            let since_start =
                (blocks_in(left) - blocks_in(made.min(missed)) + MARGIN).rem_euclid(1.0);
            let is_near = since_start < blocks_in(made.abs_diff(missed)) + 2.0 * MARGIN;
            let blur = blocks_in(made.saturating_sub(missed));
            if is_near { blur / queue.bulks_in_a_blur() } else { 1.0 - since_start }
        });
        let (least, most) = queue.pauses();
        left + block_time.mul_f64(pause.clamp(least, most))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// A payment comes each millisecond. Blocks close 500 ms apart, give or take 10, and are answered
    /// 300 ms later. The 100th is `late`. Returns the bulks, and the payments that missed each block.
    fn run(queue: Queue, late: u64) -> (usize, Vec<u64>) {
        let (mut pace, mut random) = (Pace::default(), StdRng::seed_from_u64(late));
        let (mut open, mut answers) = (Vec::new(), VecDeque::new());
        let (mut bulks, mut missed, mut close, ms) = (0, Vec::new(), 137, Duration::from_millis);
        for now in 0..100_000 {
            while let Some((_, left, height)) = answers.pop_front_if(|(due, _, _)| *due <= now) {
                pace.note_block(ms(left), height);
            }
            if pace.next(queue, ms(500)) <= ms(now) {
                pace.note_leaving(queue, ms(now));
                open.push(now);
                bulks += 1;
            }
            if now == close {
                missed.push(now - open.last().unwrap());
                let height = Height(missed.len() as u64);
                answers.extend(open.drain(..).map(|left| (now + 300, left, height)));
                close += random.random_range(490..=510) + if height.0 == 100 { late } else { 0 };
            }
        }
        (bulks, missed)
    }

    #[test]
    fn few_bulks_leave_and_few_payments_miss_their_block_wherever_its_close_moves() {
        for late in (0..500).step_by(35) {
            let (bulks, missed) = run(Queue::Plain, late);
            assert!(bulks < 13 * missed.len(), "{bulks}");
            assert!(missed.iter().all(|&count| count <= 75), "{missed:?}");
            assert!(missed.iter().filter(|&&count| count > 10).count() <= 10, "{late}: {missed:?}");
        }
    }

    #[test]
    fn letters_leave_under_four_times_a_block_and_most_make_theirs() {
        for late in (0..500).step_by(35) {
            let (bulks, missed) = run(Queue::Letters, late);
            assert!(bulks < 4 * missed.len(), "{bulks}");
            assert!(missed.iter().all(|&count| count <= 250), "{missed:?}");
            assert!(missed.iter().sum::<u64>() < 80 * missed.len() as u64, "{late}: {missed:?}");
        }
    }

    #[test]
    fn few_bulks_leave_if_slow_entry_nodes_put_some_into_a_later_block() {
        for slowness in (100..=900).step_by(200) {
            let (mut pace, mut answers, mut bulks) = (Pace::default(), Vec::new(), 0);
            for now in 0..100_000 {
                let is_due = |&mut (_, block): &mut (_, u64)| 500 * block + 300 <= now;
                for (left, block) in answers.extract_if(.., is_due) {
                    pace.note_block(Duration::from_millis(left), Height(block));
                }
                if pace.next(Queue::Plain, Duration::from_millis(500)) <= Duration::from_millis(now)
                {
                    pace.note_leaving(Queue::Plain, Duration::from_millis(now));
                    bulks += 1;
                    let arrives = now + if bulks % 3 == 0 { slowness } else { 0 };
                    answers.push((now, arrives.div_ceil(500)));
                }
            }
            assert!(bulks < 14 * 200, "{slowness} ms: {bulks}");
        }
    }
}
