//! The schedule for people: whom to chase, and when it happens.

use std::collections::BTreeMap;
use std::fmt::{self, Write};

use keyturn_api::ScheduleReport;
use keyturn_chain::control::view::{GovernanceView, PendingView, ProposalView};
use keyturn_chain::{Era, Height, Weight};

use crate::failure::Result;

pub fn text(report: &ScheduleReport, block_ms: u32) -> Result<String> {
    let mut out = String::new();
    Shown { view: &report.governance, block_ms }.write(&mut out, &report.eras)?;
    // Operators choose their own names, which must not steer a terminal.
    Ok(out.replace(|letter: char| letter.is_control() && letter != '\n', "\u{fffd}"))
}

struct Shown<'a> {
    view: &'a GovernanceView,
    block_ms: u32,
}

impl Shown<'_> {
    fn write(&self, out: &mut String, eras: &[Era]) -> fmt::Result {
        let view = self.view;
        let GovernanceView { height, version, epoch_blocks, .. } = view;
        writeln!(
            out,
            "Height {height}, protocol version {version}, epochs of {epoch_blocks} blocks"
        )?;
        for Era { from_height, suite } in eras {
            writeln!(out, "  from height {from_height}: {suite}")?;
        }
        match &view.pending {
            Some(pending) => self.write_pending(out, pending)?,
            None => {
                let earliest = self.when(view.earliest_activation);
                writeln!(out, "\nNothing is pending. The earliest activation is at {earliest}.")?;
            }
        }
        for open in &view.open {
            self.write_open(out, open)?;
        }
        write_operators(out, view)?;
        if !view.past.is_empty() {
            writeln!(out, "\nPast proposals")?;
        }
        view.past.iter().try_for_each(|past| {
            let (ending, height) = (past.ending, past.height);
            writeln!(out, "  {:.16}  {ending} at height {height}: {}", past.proposal, past.action)
        })
    }

    fn write_pending(&self, out: &mut String, pending: &PendingView) -> fmt::Result {
        let view = self.view;
        let terms = &pending.terms;
        let share = |weight| share(weight, pending.total_weight);
        writeln!(out, "\nPending, {}: {}", pending.state, terms.action)?;
        writeln!(out, "  proposal    {}", terms.proposal)?;
        writeln!(out, "  cut-off     {}", self.when(pending.cut_off))?;
        writeln!(out, "  activation  {}", self.when(terms.activation_height))?;
        writeln!(out, "  deadline    {}", self.when(terms.deadline))?;
        writeln!(out, "  registered  {}", share(pending.registered_weight))?;
        let (ready, needed) = (share(pending.ready_weight), share(pending.needed_weight));
        writeln!(out, "  ready       {ready}; it takes {needed}")?;
        match pending.spare_weight {
            spare @ 0.. => {
                writeln!(out, "  spare       weight {spare} could fail after the switch")?
            }
            short => writeln!(out, "  spare       none: weight {} short of a quorum", -short)?,
        }
        if !terms.cancellations.is_empty() {
            writeln!(
                out,
                "  cancelling  {}",
                self::share(terms.cancelled_weight, view.total_weight)
            )?;
        }
        if let Some(why) = &pending.postponed_because {
            writeln!(out, "  postponed   {} time(s); last because {why}", pending.postponements)?;
        }
        let mut chased: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for late in &pending.not_ready {
            chased
                .entry((&late.operator, &late.reason))
                .or_default()
                .push(late.validator.to_string());
        }
        chased.iter().try_for_each(|((operator, reason), ids)| {
            writeln!(out, "  not ready   {operator} (validator {}): {reason}", ids.join(", "))
        })
    }

    fn write_open(&self, out: &mut String, open: &ProposalView) -> fmt::Result {
        let view = self.view;
        writeln!(out, "\nOpen, from validator {}: {}", open.proposer, open.action)?;
        writeln!(out, "  proposal    {}", open.proposal)?;
        let activation = self.when(open.activation_height);
        writeln!(out, "  activation  {activation}, with min_ready {}", open.min_ready)?;
        let share = |weight| share(weight, view.total_weight);
        let (approved, needed) =
            (share(open.approved_weight), share(view.total_weight.least_quorum()));
        writeln!(out, "  approved    {approved}; it takes {needed}")?;
        let silent =
            view.validators.iter().filter(|each| !open.approvals.contains(&each.validator));
        let mut operators: Vec<_> = silent.map(|each| each.operator.as_str()).collect();
        operators.sort_unstable();
        operators.dedup();
        if operators.is_empty() {
            return Ok(());
        }
        writeln!(out, "  waits for   {}", operators.join(", "))
    }

    fn when(&self, height: Height) -> String {
        let seconds =
            height.since(self.view.height).saturating_mul(self.block_ms.into()).div_ceil(1000);
        match seconds {
            0 => format!("height {height}"),
            1..120 => format!("height {height} (in about {seconds} s)"),
            120..7_200 => format!("height {height} (in about {} min)", seconds / 60),
            _ => format!("height {height} (in about {} h)", seconds / 3_600),
        }
    }
}

fn write_operators(out: &mut String, view: &GovernanceView) -> fmt::Result {
    let names = view.operators.iter().map(|each| each.operator.chars().count());
    let width = names.fold("operator".len(), usize::max);
    let more = if view.pending.is_some() { "  approved  registered  ready" } else { "" };
    writeln!(out, "\n{:<width$}  {:>8}  validators  keyed{more}", "operator", "weight")?;
    for each in &view.operators {
        let (name, weight) = (&each.operator, each.weight);
        write!(out, "{name:<width$}  {weight:>8}  {:>10}  {:>5}", each.validators, each.keyed)?;
        if view.pending.is_some() {
            write!(out, "  {:>8}  {:>10}  {:>5}", each.approved, each.registered, each.ready)?;
        }
        writeln!(out)?;
    }
    Ok(())
}

fn share(weight: Weight, total: Weight) -> String {
    format!("{weight} of {total} ({:.1}%)", 100.0 * weight.0 as f64 / total.0 as f64)
}
