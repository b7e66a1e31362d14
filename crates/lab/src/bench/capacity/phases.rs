//! The phases of a capacity run. Each starts on an idle network, whose connections and admission
//! windows are small, so all but the storm first rise to their rate.

use std::ops::Range;
use std::time::Duration;

use keyturn::failure::Result;
use keyturn::load::{Endpoint, Load, Monitor, Outcome, Plan, Resends, Step, Summary};
use keyturn::localnet::Localnet;
use keyturn::output::progress;
use serde::Serialize;
use tokio::time::sleep;

use super::figures::Stretch;
use crate::bench::migration::clients::Traffic;
use crate::bench::migration::meter::{self, Usage};
use crate::bench::migration::record::Record;

/// Each step of the climb, and how much higher it is than the one before.
const CLIMB_SECONDS: u64 = 8;
const CLIMB_FACTOR: f64 = 1.15;
const RISE_SECONDS: u64 = 5;
const OVERLOAD_SECONDS: u64 = 20;
const RECOVERY_SECONDS: u64 = 15;
const STORM_SECONDS: u64 = 10;

#[derive(Serialize)]
pub struct Hold {
    held: Stretch,
    /// With the rise.
    whole: Summary,
    #[serde(flatten)]
    usage: Usage,
}

#[derive(Serialize)]
pub struct Climb {
    /// The highest rate whose p99 was under 1.5 s.
    pub saturation: Option<f64>,
    /// The highest rate of receipts, which the last step may have reached with longer waits.
    pub peak: f64,
    steps: Vec<ClimbStep>,
}

#[derive(Serialize)]
struct ClimbStep {
    #[serde(flatten)]
    held: Stretch,
    /// If this is large, the limit was the load's and not the network's.
    max_send_lag_ms: f64,
}

#[derive(Serialize)]
pub struct Overload {
    during: Stretch,
    /// The rate of receipts during the overload, over the peak.
    share_kept: f64,
    after: Stretch,
    max_commit_gap_ms: Option<f64>,
    max_send_lag_ms: f64,
}

#[derive(Serialize)]
pub struct Storm {
    originals: Summary,
    resends: Resends,
}

pub struct Phases<'a> {
    localnet: &'a Localnet,
    traffic: Traffic,
    pub gateways: Vec<Endpoint>,
    seed: u64,
    /// How long a sender goes on against "busy".
    busy_patience: Duration,
    /// All that was sent, to be held against the chain.
    pub records: Vec<Record>,
}

impl<'a> Phases<'a> {
    pub fn new(
        localnet: &'a Localnet,
        traffic: Traffic,
        seed: u64,
        busy_patience: Duration,
    ) -> Self {
        Self { localnet, traffic, gateways: Vec::new(), seed, busy_patience, records: Vec::new() }
    }

    pub async fn hold(&mut self, rate: f64, seconds: u64) -> Result<Hold> {
        let (apis, held) = (self.localnet.overseen_nodes()?, after_rise(seconds));
        let usage = async {
            sleep(Duration::from_secs(held.start)).await;
            meter::measure(&apis, Duration::from_secs(seconds)).await
        };
        let plan = self.rise_to(rate, [(rate, seconds)]);
        let (outcome, usage) = tokio::try_join!(self.offer(plan), usage)?;
        let held = Stretch::of(&outcome.rows, held);
        progress(format_args!("Hold: {held}"));
        Ok(Hold { held, whole: self.keep(outcome), usage })
    }

    /// Raises the rate from `rate` until it no longer holds.
    pub async fn climb(&mut self, mut rate: f64) -> Result<Climb> {
        let mut climb = Climb { saturation: None, peak: 0.0, steps: Vec::new() };
        while climb.steps.last().is_none_or(|step| step.held.holds()) {
            let outcome = self.offer(self.rise_to(rate, [(rate, CLIMB_SECONDS)])).await?;
            let step = Stretch::of(&outcome.rows, after_rise(CLIMB_SECONDS));
            let Summary { max_send_lag_ms, .. } = self.keep(outcome);
            progress(format_args!("Climb: {step}, sent up to {max_send_lag_ms:.0} ms late"));
            climb.saturation = step.holds().then_some(rate).or(climb.saturation);
            climb.peak = climb.peak.max(step.receipts_per_s);
            climb.steps.push(ClimbStep { held: step, max_send_lag_ms });
            rate = (rate * CLIMB_FACTOR).ceil();
        }
        Ok(climb)
    }

    /// Offers twice the rate of `saturation`, and straight after that `rate`.
    pub async fn overload(&mut self, saturation: f64, peak: f64, rate: f64) -> Result<Overload> {
        let steps = [(2.0 * saturation, OVERLOAD_SECONDS), (rate, RECOVERY_SECONDS)];
        let outcome = self.offer(self.rise_to(rate, steps)).await?;
        let overload = after_rise(OVERLOAD_SECONDS);
        let recovery = overload.end..overload.end + RECOVERY_SECONDS;
        let during = Stretch::of(&outcome.rows, overload);
        let after = Stretch::of(&outcome.rows, recovery);
        progress(format_args!("Overload: {during}\nAfterwards: {after}"));
        let Summary { max_commit_gap_ms, max_send_lag_ms, .. } = self.keep(outcome);
        let share_kept = (1e3 * during.receipts_per_s / peak).round() / 1e3;
        Ok(Overload { during, share_kept, after, max_commit_gap_ms, max_send_lag_ms })
    }

    /// Offers `rate`, and resends every transfer four times.
    pub async fn storm(&mut self, rate: f64) -> Result<Storm> {
        let steps = vec![Step { rate, seconds: STORM_SECONDS as f64 }];
        let outcome = self.offer(Plan::Storm { steps, seed: self.seed }).await?;
        progress(format_args!("Storm: {}", Stretch::of(&outcome.rows, 0..STORM_SECONDS)));
        Ok(Storm { resends: outcome.resends, originals: self.keep(outcome) })
    }

    /// Rises evenly to `rate`, and then takes `steps` of a rate and its seconds.
    fn rise_to(&self, rate: f64, steps: impl IntoIterator<Item = (f64, u64)>) -> Plan {
        let rise = (1..=RISE_SECONDS).map(|second| (rate * second as f64 / RISE_SECONDS as f64, 1));
        let step =
            |(rate, seconds): (f64, u64)| Step { rate: rate.ceil(), seconds: seconds as f64 };
        Plan::Steps { steps: rise.chain(steps).map(step).collect(), seed: self.seed }
    }

    async fn offer(&self, plan: Plan) -> Result<Outcome> {
        let load = self.traffic.load(self.localnet, plan, &self.gateways)?;
        Load { busy_patience: Some(self.busy_patience), ..load }.run(&Monitor::default()).await
    }

    fn keep(&mut self, outcome: Outcome) -> Summary {
        for cause in outcome.warning.iter().chain(&outcome.first_bad) {
            progress(format_args!("warning: {cause}"));
        }
        self.records.push(Record::of(&outcome.rows, outcome.summary.clone()));
        outcome.summary
    }
}

fn after_rise(seconds: u64) -> Range<u64> {
    RISE_SECONDS..RISE_SECONDS + seconds
}
