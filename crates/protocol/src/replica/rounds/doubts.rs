//! How a voter that cannot trust its own clock comes to take a block's date
//! (journal/bugs/slow-clock-beside-a-lost-link.md).

use std::time::Duration;

use keyturn_chain::{Ballot, Statement, ValidatorId};
use keyturn_consensus::Proposal;

use super::{Offered, Rounds};
use crate::broadcast::{Item, Phase, Step, send_bundled};
use crate::replica::Context;
use crate::replica::dating::Date;
use crate::replica::tuning::silence;

impl Rounds {
    /// Takes a date that is in doubt once a third of the weight has prepared its block, since one of
    /// those has a right clock. Until then it is judged again, as more clocks may have come.
    pub(super) fn settle_doubt(&mut self, cx: &Context) {
        let Some(offered @ Offered { date: Date::InDoubt(stamp), .. }) = self.justified() else {
            return;
        };
        let is_vouched_for = self.is_vouched_for(offered.proposal);
        let date = if is_vouched_for { Date::Taken } else { self.calendar(cx).judge(stamp) };
        self.proposals.insert(self.round, Offered { date, ..offered });
    }

    /// How long after a round's start a voter waits for that third. If it is linked to a quorum whose other
    /// clocks are too few, only the leader can show it one, a hop after they have voted. The wait does not
    /// grow with timeouts, or clocks that all differ would make each height slower than the last.
    pub(super) fn doubt_patience(&self, cx: &Context) -> Duration {
        let (committee, to_prepared) =
            (&self.vote_set.committee, cx.pacemaker.to_prepared.typical());
        let others = cx.peers.validators().map(|(id, _)| id).filter(|id| !cx.clocks.agrees(*id));
        let are_few = committee.weight_of(others).is_under_a_third_of(committee.total_weight());
        match are_few && self.is_linked_to_a_quorum {
            true => to_prepared * 3 / 2 + 2 * silence(to_prepared),
            false => cx.pacemaker.loss_timeout(),
        }
    }

    /// Such a voter may have no link to that third. So a leader whose round stands still passes their
    /// prepares to the peers that have not prepared, and whose clocks differ from its own. It does so again
    /// after ever longer waits, since such a peer may have yet to enter the round.
    pub(super) fn reassure(&mut self, cx: &mut Context) {
        let leads = Some(self.leader(self.round)) == cx.me;
        let Some(Offered { proposal, .. }) = self.justified().filter(|_| leads) else { return };
        if cx.clocks.dissenters().next().is_none()
            || !self.is_vouched_for(proposal)
            || !cx.fx.reached(
                self.heard_at
                    + silence(cx.pacemaker.to_prepared.typical()) * (1 << self.reassurances),
            )
        {
            return;
        }
        self.reassurances += 1;
        let (committee, prepare) = (&self.vote_set.committee, self.prepare_of(proposal));
        let preparers = self.vote_set.preparers(proposal.block);
        let votes = preparers.iter().flat_map(|id| self.vote_set.statements_of(*id));
        let mut third = Vec::new();
        for vote in votes.filter(|vote| vote.statement == prepare) {
            let weight = committee.weight_of(third.iter().map(Item::origin));
            if weight.is_under_a_third_of(committee.total_weight()) {
                third.push(Item::Vote(vote));
            }
        }
        let doubters = cx.clocks.dissenters().filter(|id| !preparers.contains(id));
        send_bundled(third, &Vec::from_iter(doubters), &mut cx.fx);
    }

    /// Whether `item` is such a prepare from the round's leader. It may come before the proposal is verified.
    pub fn is_reassurance(&self, sender: ValidatorId, item: &Item, cx: &Context) -> bool {
        let preparing =
            Phase { height: self.vote_set.height, round: self.round, step: Step::Prepare };
        sender == self.leader(self.round)
            && item.phase() == preparing
            && Some(item.origin()) != cx.me
            && !cx.clocks.is_confirmed(&self.vote_set.committee)
    }

    fn is_vouched_for(&self, Proposal { round, block, .. }: Proposal) -> bool {
        let prepares = self.vote_set.weight_on(round, Ballot::Prepare(block));
        !prepares.is_under_a_third_of(self.vote_set.committee.total_weight())
    }

    fn prepare_of(&self, Proposal { round, block, .. }: Proposal) -> Statement {
        Statement { height: self.vote_set.height, round, ballot: Ballot::Prepare(block) }
    }
}
