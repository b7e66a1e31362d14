//! The gateway's one present, which is tied to the chain's (journal/one-present.md).
//!
//! The chain judges a deadline by its blocks' times. A block's time is no later than the moment at which
//! it is seen here, so with the monotonic time since then it gives a least value of the chain's present,
//! also in a halt.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::time::Duration;

use jiff::tz::TimeZone;
use jiff::{Timestamp, ZonedDateTime};
use keyturn_chain::Height;
use keyturn_client::Light;
use keyturn_payments::period::now_ms;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::refusal::{Answer, Refusal};

/// One of so many blocks has been seen soon after its making.
const SIGHTS: usize = 16;
/// How far the machine's clock may be ahead, beyond a block's time. A transfer gets that much longer.
const MOST_AHEAD: Duration = Duration::from_secs(3);
/// More than any leader can put the time ahead. Beyond it, the chain's time may be the wrong one.
const MOST_BEHIND: Duration = Duration::from_secs(30);

/// A verified block, and when it was first seen to be the newest.
#[derive(Clone, Copy)]
struct Sight {
    height: Height,
    time_ms: u64,
    at: Instant,
}

impl Sight {
    fn present_ms(&self) -> i64 {
        (self.time_ms as i64).saturating_add(self.at.elapsed().as_millis() as i64)
    }
}

/// The newest sight is last.
#[derive(Default)]
pub struct Clock(Mutex<VecDeque<Sight>>);

impl Clock {
    /// Sees each block as soon as it is verified.
    pub async fn watch(&self, light: &Light) -> Infallible {
        let mut heights = light.heights();
        loop {
            self.offset_ms(light);
            heights.changed().await.expect("the client lives");
        }
    }

    /// The later of the machine's present and the chain's.
    pub fn now(&self, light: &Light) -> ZonedDateTime {
        let time = Timestamp::from_millisecond(now_ms() as i64 - self.offset_ms(light).min(0));
        time.unwrap_or(Timestamp::MAX).to_zoned_datetime(TimeZone::system())
    }

    /// How far the machine's clock is ahead of the chain's. It is negative if that is behind.
    pub fn offset_ms(&self, light: &Light) -> i64 {
        let mut sights = self.0.lock();
        let is_new = |height| sights.back().is_none_or(|last| last.height < height);
        if let Some(block) = is_new(light.height()).then(|| light.newest()).flatten() {
            sights.push_back(Sight {
                height: block.height,
                time_ms: block.time_ms,
                at: Instant::now(),
            });
            if sights.len() > SIGHTS {
                sights.pop_front();
            }
        }
        // An earlier block excuses one that is seen late, but a time that was ahead lasts no longer than its block.
        let now_ms = now_ms() as i64;
        let mut leads = sights.iter().rev().map(|it| now_ms - it.present_ms());
        leads.next().map_or(0, |newest| leads.fold(newest, i64::min).max(newest.min(0)))
    }

    /// Fails while the two disagree so far that a date or a deadline could be judged wrongly.
    pub fn require_right(&self, light: &Light) -> Answer<()> {
        let offset_ms = self.offset_ms(light);
        let (most, side) = match offset_ms > 0 {
            true => (light.block_time() + MOST_AHEAD, "ahead of"),
            false => (MOST_BEHIND, "behind"),
        };
        let offset = Duration::from_millis(offset_ms.unsigned_abs());
        if offset <= most {
            return Ok(());
        }
        let cause = format_args!(
            "this machine's clock is {} s {side} the time of the newest block that its nodes give",
            offset.as_secs()
        );
        Err(Refusal::new(503, "wrong_clock", cause))
    }
}
