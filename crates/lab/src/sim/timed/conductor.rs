//! The rolling restart of a timed run.

use std::collections::BTreeSet;
use std::time::Duration;

use keyturn_chain::Height;

use super::stage::{FAR, Stage};
use super::wire::{Payload, Wire};
use crate::bench::migration::topology::WAVES;

/// A wave stays down for an activation that is due within this many blocks, and for a few after it.
const BLOCKS_AHEAD: u64 = 16;
const BLOCKS_PAST: u64 = 3;
/// A loss of power reaches its machines one by one within this time, so some die in mid-vote.
const CREEP: Duration = Duration::from_secs(1);

#[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Cue {
    Start,
    Stop,
    Kill,
    CutPower,
    /// From a node that has begun to vote.
    Voting,
}

#[derive(Debug)]
pub struct Wave {
    pub cue: Cue,
    pub down_at: Duration,
    pub started_at: Option<Duration>,
    /// How long after the start each of its validators voted, rising.
    pub returns: Vec<Duration>,
    absent: BTreeSet<usize>,
}

#[derive(Default)]
pub struct Conductor {
    pub waves: Vec<Wave>,
}

impl Conductor {
    pub fn note_voting(&mut self, validator: usize, now: Duration) {
        if let Some(wave) = self.waves.last_mut()
            && let Some(started_at) = wave.started_at
            && wave.absent.remove(&validator)
        {
            wave.returns.push((now - FAR).saturating_sub(started_at));
        }
    }

    /// Takes waves down in turn, from a sixth of the run to five sixths.
    pub fn tick(&mut self, stage: &Stage, wire: &mut Wire, now: Duration, height: Height) {
        let scenario = stage.scenario;
        let Some(down_for) = scenario.wave_down else { return };
        let mut tell = |validators: &BTreeSet<usize>, cue| {
            for (&to, place) in validators.iter().zip(0..) {
                let lag = CREEP * place / validators.len() as u32;
                let time = if cue == Cue::CutPower { now + lag } else { now };
                wire.send_aside(time, to, Payload::Cue(cue));
            }
        };
        if let Some(wave) = self.waves.last_mut().filter(|wave| !wave.absent.is_empty()) {
            let mut activations = scenario.migrations.iter().map(|it| stage.epoch_start_near(it.0));
            let is_near = |at: Height| (at.back(BLOCKS_AHEAD)..at + BLOCKS_PAST).contains(&height);
            if wave.started_at.is_none()
                && now >= wave.down_at + down_for
                && !activations.any(is_near)
            {
                wave.started_at = Some(now + FAR);
                tell(&wave.absent, Cue::Start);
            }
        } else if (scenario.length / 6..scenario.length * 5 / 6)
            .contains(&now.saturating_sub(scenario.warm_up()))
        {
            let count = self.waves.len();
            // Shifting by one each time round gives each wave every kind of failure.
            let turn = count + count / WAVES + 2 * usize::from(scenario.begins_with_power_cut);
            let cue = [Cue::Stop, Cue::Kill, Cue::CutPower][turn % 3];
            let absent = scenario.topology.wave(count % WAVES).into_iter().collect();
            tell(&absent, cue);
            let (down_at, returns) = (now + FAR, Vec::new());
            self.waves.push(Wave { cue, down_at, started_at: None, returns, absent });
        }
    }
}
