//! The schedule for people: whom to chase, and when it happens.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{self, Write};

use keyturn_api::{StateQuery, Supply, paths};
use keyturn_chain::control::view::{
    CandidateView, ClassicalEffect, GovernanceView, NotReady, ParametersView, PendingView,
    ProposalView, QuotasView,
};
use keyturn_chain::control::{AccountRules, ProposalId};
use keyturn_chain::{Epochs, Era, Height, LastingLimits, Reader, ValidatorId, Weight};
use keyturn_client::Node;
use keyturn_crypto::Suite;
use serde_json::Value;

use crate::exposure::{self, Exposure};
use crate::failure::{Result, failure};
use crate::operator::{last_schedule, obstacles, proposals};
use crate::output::Report;

pub async fn report(node: &Node, has_pass: bool) -> Result<Report> {
    // Like the schedule, the supply is as of the node's height, so that both are there in a halt.
    let query = StateQuery { stale: Some(true) };
    let supply = async {
        match node.get::<Supply>(paths::SUPPLY, &query).await {
            Err(error) if error.is_not_permitted() && !has_pass => Ok(None),
            supply => supply.map(Some),
        }
    };
    let (mut report, genesis, supply) =
        tokio::try_join!(last_schedule(node), node.genesis(), supply)?;
    proposals::correct(&mut report.governance);
    let view = &report.governance;
    let blocks = view.parameters.as_ref().map_or(genesis.first_block_settings(), |set| set.blocks);
    let is_classical = |suite: Suite| suite.strength() == 0;
    let classical = supply.as_ref().map(|it| Exposure::with_a_holder(it, is_classical));
    let mut text = String::new();
    let declined = &report.declined;
    Shown {
        view,
        declined,
        hides_accounts: report.hides_accounts,
        block_ms: blocks.block_ms,
        classical: classical.as_ref(),
        supply: supply.as_ref(),
    }
    .write(&mut text, &report.eras)?;
    let mut fields = serde_json::to_value(&report)?;
    if has_line_break(&fields) {
        let cause =
            format!("{} has line breaks in its text, which could forge a proposal", node.url());
        return Err(failure("bad_answer", cause));
    }
    fields["classical"] = serde_json::to_value(classical)?;
    Ok(Report::new(&fields, text))
}

fn has_line_break(value: &Value) -> bool {
    match value {
        Value::String(text) => text.contains('\n'),
        Value::Array(items) => items.iter().any(has_line_break),
        Value::Object(fields) => fields.values().any(has_line_break),
        _ => false,
    }
}

/// What the proposal `id` does, and a sentence that has its terms too.
pub fn subject(view: &GovernanceView, id: ProposalId) -> (String, String) {
    let (action, terms) = match (view.live(id), view.closed(id)) {
        (Some(live), _) => {
            let ProposalView { min_ready, deadline, .. } = live;
            let at = live.earliest.unwrap_or_default().max(live.activation_height);
            let terms = format!("with min_ready {min_ready} and the deadline {deadline}");
            match obstacles::obstacle(live) {
                Some(why) => (&*live.action, format!("{terms}, but {why}")),
                None => (&*live.action, format!("at height {at}, {terms}")),
            }
        }
        (None, Some(past)) => (&*past.action, past.fate()),
        (None, None) => ("", String::new()),
    };
    (action.to_owned(), format!("The proposal is to {action} ({terms})"))
}

struct Shown<'a> {
    view: &'a GovernanceView,
    /// Those whose declines have postponed the pending proposal.
    declined: &'a [ValidatorId],
    hides_accounts: bool,
    block_ms: u32,
    classical: Option<&'a Exposure>,
    /// `None` if a closed network does not show it.
    supply: Option<&'a Supply>,
}

fn or_hidden(exposure: Option<&Exposure>) -> String {
    exposure
        .map_or("a validator or a reader sees how much, with --as".to_owned(), Exposure::to_string)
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
        view.parameters.iter().try_for_each(|set| self.write_parameters(out, set))?;
        if view.access.is_closed {
            writeln!(out, "  access      closed")?;
        }
        for Reader { name, keys } in &view.access.readers {
            writeln!(out, "  reader      {name:?}, with the keys {keys}")?;
        }
        match &view.pending {
            Some(pending) => self.write_pending(out, pending)?,
            None => {
                let earliest = self.when(view.earliest_activation);
                writeln!(out, "\nNothing is pending. The earliest activation is at {earliest}.")?;
            }
        }
        view.candidate.iter().try_for_each(|candidate| self.write_candidate(out, candidate))?;
        for open in &view.open {
            self.write_open(out, open)?;
        }
        write_operators(out, view)?;
        if !view.past.is_empty() {
            writeln!(out, "\nPast proposals")?;
        }
        view.past.iter().try_for_each(|past| {
            writeln!(out, "  {:.16}  {}: {}", past.proposal, past.fate(), past.action)
        })
    }

    fn write_pending(&self, out: &mut String, pending: &PendingView) -> fmt::Result {
        let view = self.view;
        let terms = &pending.terms;
        let share = |weight| share(weight, pending.total_weight);
        writeln!(out, "\nPending, {}: {}", pending.state, terms.action)?;
        writeln!(out, "  proposal    {}", terms.proposal)?;
        let is_early = self.view.height < pending.reports_from;
        if is_early {
            writeln!(out, "  reports     from {}", self.when(pending.reports_from))?;
        }
        writeln!(out, "  cut-off     {}", self.when(pending.cut_off))?;
        match &terms.obstacle {
            Some(why) => writeln!(out, "  activation  none: {why}")?,
            None => writeln!(out, "  activation  {}", self.when(terms.activation_height))?,
        }
        self.write_deadline(out, terms)?;
        if terms.prospect.lacks_approvals {
            self.write_approved(out, terms)?;
            writeln!(out, "  waits for   approvals, and is postponed until it has them again")?;
        }
        writeln!(out, "  registered  {}", share(pending.registered_weight))?;
        let (ready, needed) = (share(pending.ready_weight), share(pending.needed_weight));
        writeln!(out, "  ready       {ready}; it takes {needed}")?;
        match pending.spare_weight {
            spare @ 0.. => {
                writeln!(out, "  spare       weight {spare} could fail after the switch")?
            }
            _ if is_early && pending.postponements == 0 => {}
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
        if !self.declined.is_empty() {
            writeln!(out, "  declined    {}", operators(view, self.declined))?;
        }
        self.write_catch(out, terms)?;
        write_not_ready(out, &pending.not_ready)
    }

    fn write_parameters(&self, out: &mut String, set: &ParametersView) -> fmt::Result {
        let ParametersView { blocks, accounts, quotas, grants, grants_root, .. } = set;
        let AccountRules { classical, max_accounts, openers } = accounts;
        let (block_ms, bytes) = (blocks.block_ms, blocks.max_block_bytes);
        writeln!(out, "  blocks      every {block_ms} ms, of at most {bytes} bytes")?;
        let openers = match openers {
            None => "any account".to_owned(),
            Some(ids) if self.hides_accounts && !ids.is_empty() => "listed accounts".to_owned(),
            Some(ids) => format!("{} listed accounts", ids.len()),
        };
        writeln!(out, "  accounts    at most {max_accounts}, opened by {openers}")?;
        if let Some(QuotasView { common_until, count, each, used_up }) = quotas {
            writeln!(
                out,
                "  quotas      beyond {common_until} accounts only those of genesis open others, \
                 by {count} quotas of {each}, of which {used_up} are used up"
            )?;
        }
        if let Some(LastingLimits { per_second, per_account }) = set.lasting {
            writeln!(
                out,
                "  references  at most {per_second} lasting ones a second, and {per_account} an epoch \
                 from one account"
            )?;
        }
        writeln!(out, "  classical   {classical}: {}", or_hidden(self.classical))?;
        for &scheme in &self.view.retired {
            let status = self.view.statuses().map_or(*classical, |all| all.of_scheme(scheme));
            let exposed = self.supply.map(|supply| {
                Exposure::with_a_holder(supply, |suite| {
                    suite.contains(scheme) && suite.strength_without(&self.view.retired) == 0
                })
            });
            let exposed = or_hidden(exposed.as_ref());
            writeln!(out, "  retired     {scheme}, {status}: {exposed}")?;
        }
        if *grants > 0 {
            writeln!(out, "  grants      {grants}, with the root {grants_root}")?;
        }
        let last = set.late_keys_until.map(|it| Epochs(self.view.epoch_blocks).cut_off_for(it));
        match last.filter(|last| *last > self.view.height) {
            Some(last) => {
                writeln!(out, "  late keys   may be registered until {}", self.when(last))
            }
            None => writeln!(out, "  late keys   need a proposal"),
        }
    }

    fn write_approved(&self, out: &mut String, proposal: &ProposalView) -> fmt::Result {
        let total = self.view.total_weight;
        let [approved, needed] =
            [proposal.approved_weight, total.least_quorum()].map(|it| share(it, total));
        writeln!(out, "  approved    {approved}; it takes {needed}")
    }

    fn write_catch(&self, out: &mut String, proposal: &ProposalView) -> fmt::Result {
        let Some(supply) = self.supply else {
            let moves =
                proposal.classical_accounts.is_some() || !proposal.retired_accounts.is_empty();
            return if moves { writeln!(out, "  concerns    {}", or_hidden(None)) } else { Ok(()) };
        };
        let (caught, freed) = exposure::effects(self.view, proposal, supply);
        caught.iter().try_for_each(|caught| writeln!(out, "  freezes     {caught}"))?;
        freed.iter().try_for_each(|freed| {
            let is_classical = proposal.prospect.classical == Some(ClassicalEffect::Unfreezes);
            let keys = if is_classical { "Ed25519" } else { "retired" };
            writeln!(out, "  unfreezes   {freed}: their {keys} keys can pay again")
        })
    }

    fn write_deadline(&self, out: &mut String, proposal: &ProposalView) -> fmt::Result {
        writeln!(out, "  deadline    height {}", proposal.deadline)?;
        match proposal.prospect.lapses_at {
            Some(at) => {
                writeln!(out, "  lapses      at {}, unless it gets through by then", self.when(at))
            }
            None => Ok(()),
        }
    }

    fn write_candidate(&self, out: &mut String, candidate: &CandidateView) -> fmt::Result {
        let CandidateView { accepts_from, declined, silent, .. } = candidate;
        writeln!(
            out,
            "\nThe next committee takes over at {} if it accepts",
            self.when(candidate.first_height)
        )?;
        if self.view.height < *accepts_from {
            writeln!(out, "  accepts     from {}", self.when(*accepts_from))?;
        } else {
            let [accepted, needed] = [candidate.accepted_weight, candidate.needed_weight]
                .map(|it| share(it, candidate.total_weight));
            writeln!(out, "  accepted    {accepted}; it takes {needed}")?;
            if !silent.is_empty() {
                writeln!(out, "  silent      {}", operators(self.view, silent))?;
            }
        }
        if !declined.is_empty() {
            writeln!(out, "  declined    {}", operators(self.view, declined))?;
        }
        candidate.obstacle.iter().try_for_each(|why| writeln!(out, "  would fail  {why}"))
    }

    fn write_open(&self, out: &mut String, open: &ProposalView) -> fmt::Result {
        let view = self.view;
        writeln!(out, "\nOpen, from validator {}: {}", open.proposer, open.action)?;
        writeln!(out, "  proposal    {}", open.proposal)?;
        let obstacle = obstacles::obstacle(open);
        if let Some(why) = &obstacle {
            writeln!(out, "  activation  none: {why}")?;
        } else if let Some(earliest) = open.earliest {
            let epochs = Epochs(view.epoch_blocks);
            writeln!(out, "  cut-off     {}", self.when(epochs.cut_off_for(earliest)))?;
            let activation = self.when(earliest);
            writeln!(
                out,
                "  activation  {activation} at the earliest, with min_ready {}",
                open.min_ready
            )?;
        }
        self.write_deadline(out, open)?;
        open.dead_end.iter().try_for_each(|why| writeln!(out, "  refuse it   {why}"))?;
        if !open.unregistered.is_empty() {
            let keyless = operators(view, &open.unregistered);
            writeln!(out, "  lack a key  {keyless}")?;
        }
        self.write_approved(out, open)?;
        self.write_catch(out, open)?;
        if !open.prospect.awaited.is_empty() {
            writeln!(out, "  waits for   {}", operators(view, &open.prospect.awaited))?;
        }
        match &open.prospect.behind {
            _ if open.has_quorum && open.voided_by.is_some() => {
                writeln!(out, "  waits for   the pending proposal to be cancelled, or to lapse")
            }
            Some(action) => writeln!(out, "  comes after the proposal to {action}"),
            None => Ok(()),
        }
    }

    fn when(&self, height: Height) -> String {
        let seconds =
            height.since(self.view.height).saturating_mul(self.block_ms.into()).div_ceil(1000);
        match seconds {
            0 => format!("height {height}"),
            1..120 => format!("height {height} (in about {seconds} s)"),
            120..7_200 => format!("height {height} (in about {} min)", (seconds + 30) / 60),
            _ => format!("height {height} (in about {} h)", (seconds + 1_800) / 3_600),
        }
    }
}

/// The names of the operators of these validators.
fn operators(view: &GovernanceView, ids: &[ValidatorId]) -> String {
    let picked = view.validators.iter().filter(|each| ids.contains(&each.validator));
    Vec::from_iter(BTreeSet::from_iter(picked.map(|each| each.operator.as_str()))).join(", ")
}

pub fn write_not_ready(out: &mut String, not_ready: &[NotReady]) -> fmt::Result {
    let mut chased: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for late in not_ready {
        chased.entry((&late.operator, &late.reason)).or_default().push(late.validator.to_string());
    }
    chased.iter().try_for_each(|((operator, reason), ids)| {
        writeln!(out, "  not ready   {operator} (validator {}): {reason}", ids.join(", "))
    })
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

pub fn share(weight: Weight, total: Weight) -> String {
    // Rounded down, as on the page, so that a share that falls short never looks enough.
    format!(
        "{weight} of {total} ({:.1}%)",
        (1000.0 * weight.0 as f64 / total.0 as f64).floor() / 10.0
    )
}
