//! The trial of P7: on timely links, honest nodes are given payments and control messages, while the liars
//! try to keep it off the chain.

use std::time::Duration;

use keyturn_chain::control::{Control, ProposalId, Request};
use keyturn_ledger::Bundle;
use keyturn_mempool::REOFFER_BLOCKS;
use keyturn_protocol::Input;

use super::judge::{Accepted, Finding, Inclusion, require};
use super::world::trace;
use super::{Simulation, Tactic};

/// The check of P5 ends a run long before this.
const BLOCK_PATIENCE: Duration = Duration::from_secs(120);
/// One seed in this many runs for long enough that the honest share of the leaders is judged.
const LONG_TRIAL_EVERY: usize = 10;
const SHORT_TRIAL_BLOCKS: u64 = 8;
const LONG_TRIAL_BLOCKS: u64 = 120;

/// A control message that its node offers again until it has a ruling, as the node's API does.
struct Submitted {
    machine: usize,
    control: Control,
    at_block: u64,
}

impl Simulation {
    /// Gives a seed's liars further tactics, and runs the trial.
    pub(super) fn draw_trial(&mut self) -> Result<Inclusion, Finding> {
        for liar in self.liars() {
            let held = self.machines[liar].liar.iter().flat_map(|it| &it.tactics);
            let mut tactics: Vec<_> = held.copied().collect();
            tactics.extend(Tactic::SHUTTING_OUT.into_iter().filter(|_| self.rng.percent(70)));
            tactics.retain(|it| *it != Tactic::FillBlocks || self.has_full_blocks);
            self.corrupt(liar, tactics);
        }
        let is_long = self.rng.index(LONG_TRIAL_EVERY) == 0;
        self.trial(if is_long { LONG_TRIAL_BLOCKS } else { SHORT_TRIAL_BLOCKS })
    }

    /// Submits a payment and a control message for each of `blocks`, and waits for their outcomes.
    pub(super) fn trial(&mut self, blocks: u64) -> Result<Inclusion, Finding> {
        trace!(self, Story, "the trial of P7 begins");
        self.judge.inclusion = Some(Inclusion::default());
        let block_time = self.judge.state.governance().block_settings().block_time();
        let mut controls = Vec::new();
        for block in 0.. {
            if block >= blocks && self.judge.inclusion.iter().all(|it| it.open.is_empty()) {
                break;
            }
            let height = self.judge.height();
            // The liars strike once most nodes have the last block, and so have room for more.
            self.advance(block_time / 10, |world| world.judge.height() > height)?;
            self.liars().for_each(|liar| self.shut_out(liar));
            self.offer_controls_again(&mut controls, block);
            let pause = self.rng.up_to(block_time);
            self.advance(pause, |world| world.judge.height() > height)?;
            if block < blocks
                && let Some(machine) = self.rng.choose(self.honest() & self.voters())
            {
                self.pay_once_at(machine);
                if controls.iter().all(|it| it.machine != machine) {
                    controls.extend(self.submit_control(machine, block));
                }
            }
            let has_block = self.advance(BLOCK_PATIENCE, |world| world.judge.height() > height)?;
            require!(has_block, Progress, "no block follows {height}: {}", self.standings())?;
        }
        Ok(self.judge.inclusion.take().expect("the trial has set it"))
    }

    /// Gives `machine` a control message once, and returns how many blocks its ruling takes.
    pub fn blocks_until_ruling(&mut self, machine: usize) -> u64 {
        let began = self.height();
        let Submitted { control, .. } = self.submit_control(machine, 0).expect("it has its keys");
        self.wait_for(|it| it.judge.state.governance().dry_run(&control).is_err());
        self.height().since(began)
    }

    /// Has an operator approve a proposal that does not exist. That gets a ruling and changes nothing.
    fn submit_control(&mut self, machine: usize, at_block: u64) -> Option<Submitted> {
        let request = Request::Approve(ProposalId(self.rng.bytes()));
        let control = self.author_at(machine)?.sign(request);
        let Control { validator, sequence, .. } = control;
        let signed_at = self.judge.height().next();
        self.judge.accepted(Accepted::Control { validator, sequence, signed_at });
        self.offer_control(machine, control.clone(), false);
        Some(Submitted { machine, control, at_block })
    }

    fn offer_controls_again(&mut self, controls: &mut Vec<Submitted>, block: u64) {
        let governance = self.judge.state.governance();
        controls.retain(|it| governance.dry_run(&it.control).is_ok());
        for due in controls.iter().filter(|it| (block - it.at_block).is_multiple_of(REOFFER_BLOCKS))
        {
            self.offer_control(due.machine, due.control.clone(), true);
        }
    }

    fn offer_control(&mut self, machine: usize, control: Control, again: bool) {
        let bundle = Bundle { controls: vec![control], transfers: Vec::new() };
        self.tell_replica(machine, Input::Offer { bundle, again });
    }
}
