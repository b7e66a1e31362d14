//! The check of P5: blocks keep committing while a quorum is up, connected and holds its keys.

use std::time::Duration;

use keyturn_chain::{Committee, Height};
use keyturn_protocol::Standing;
use keyturn_storage::ChainReader;

use super::{Simulation, trace};
use crate::sim::Group;
use crate::sim::judge::{is_quorum, is_under_a_third, require};
use crate::sim::machine::Machine;

/// The longest that a fit quorum may go without a new block. It covers new links, catching up, a
/// restart's wait for the stall, and a timeout for each lying leader in a row.
pub(in crate::sim) const PATIENCE: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Watch {
    /// The machines that have been fit all the time since `since`, when the chain was at `height`.
    steady: Group,
    since: Duration,
    height: Height,
}

impl Simulation {
    /// The honest machines that are up and hold their keys of `committee`, with nothing between
    /// any two of them.
    pub(in crate::sim) fn fit_in(&self, committee: &Committee) -> Group {
        let is_fit = |machine: &Machine| {
            machine.is_honest()
                && machine.running().is_some()
                && machine.slow.is_none()
                && machine.binary >= committee.version
                && machine.signer_in(committee).is_some()
        };
        self.rules.iter().fold(self.machines_that(is_fit) - self.unserved(), |fit, rule| {
            let sides = [fit - rule.from, fit - rule.to].into_iter();
            sides.max_by_key(|&side| self.weight_of(side, committee)).unwrap_or_default()
        })
    }

    pub(super) fn watch_progress(&mut self) {
        let (height, committee) = (self.judge.height(), self.judge.committee().clone());
        let fit = self.fit_in(&committee) - self.held_back();
        let mut steady = self.watch.steady & fit;
        // The block that only others hold may have to be decided again, by its own committee.
        let best = steady.filter_map(|machine| Some(self.process(machine)?.height)).max();
        let open = best.unwrap_or(height).next();
        let earlier = self.judge.committee_at(open).clone();
        steady = (steady & self.fit_in(&earlier)) - self.stranded_standbys(open, &earlier);
        let is_promised = [committee, earlier]
            .iter()
            .all(|committee| is_quorum(self.weight_of(steady, committee), committee));
        self.operators_resume();
        if height > self.watch.height || !is_promised {
            self.watch = Watch { steady: fit, since: self.now, height };
            return;
        }
        self.watch.steady = steady;
        let verdict = require!(
            self.now < self.watch.since + PATIENCE,
            Progress,
            "{steady:?} were fit for {PATIENCE:?} and committed nothing after height {height}: {}",
            self.standings()
        );
        self.check(verdict);
    }

    /// A halt that the guarantees leave: standbys cannot go back to the `open` height, which their signers
    /// have left behind. They count as down only if they weigh a third by themselves.
    fn stranded_standbys(&self, open: Height, committee: &Committee) -> Group {
        let ahead = self.machines_that(|it| {
            it.disk.log.merged.last().is_some_and(|last| last.height > open.next())
        });
        if is_under_a_third(self.weight_of(ahead, committee), committee) {
            Group::default()
        } else {
            ahead
        }
    }

    /// The liars, and the machines that have lost records or certificates, or forgotten statements.
    pub(in crate::sim) fn doubtful(&self) -> Group {
        self.machines_that(|it| {
            let lacks_certificates =
                it.disk.log.merged.last().is_some_and(|it| it.height >= self.judge.height());
            !it.is_honest()
                || it.disk.log.is_lost()
                || lacks_certificates
                || self.judge.has_forgotten(it.validator)
        })
    }

    fn held_back(&self) -> Group {
        self.machines_that(|machine| {
            machine.running().is_some_and(|process| process.status.standing == Standing::HeldBack)
        })
    }

    fn operators_resume(&mut self) {
        let held = self.held_back();
        if self.agenda.resumes && !held.is_empty() && self.rng.percent(2) {
            trace!(self, Story, "operators resume {held:?}");
            self.overrule(held);
        }
    }

    /// Where each machine stands, for the report of a violation.
    pub(in crate::sim) fn standings(&self) -> String {
        let standing = |machine| match self.process(machine).map(|process| &process.status) {
            None => format!("m{machine} down"),
            Some(at) => {
                let host = &self.machines[machine];
                let lacks_bodies =
                    host.body_blocks.is_none() && !host.holds_bodies(at.open_height.back(3));
                let marks = [
                    (at.record_lost, " (lost record)"),
                    (!at.caught_up, " (not caught up)"),
                    (host.disk.chain.gap().is_some(), " (unchecked past)"),
                    (lacks_bodies, " (lacks bodies)"),
                ];
                let marks: String = marks.iter().filter(|it| it.0).map(|it| it.1).collect();
                format!("m{machine} {}/{} {:?}{marks}", at.open_height, at.round, at.standing)
            }
        };
        self.everyone().map(standing).collect::<Vec<_>>().join(", ")
    }
}
