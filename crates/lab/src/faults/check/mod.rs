//! Holds a record against each promise. It needs nothing but the record.
//!
//! The [`Judge`] first replays the chain that the nodes held in the end. Then all that they
//! answered on the way must fit that chain.

mod chain;
mod payments;
mod reads;
mod timing;

use keyturn::failure::{BAD_INPUT, Result, WithCode};
use keyturn_ledger::State;

pub(super) use self::timing::longest_halt;
use super::record::{Preface, Record};
use crate::sim::judge::{Finding, Judge, Verdict};

/// The first violation of each rule.
pub fn check(record: &Record) -> Result<Vec<Finding>> {
    let Preface { genesis, accounts, .. } = &record.preface;
    genesis.check().code(BAD_INPUT)?;
    let state = State::genesis(genesis, accounts.clone()).code(BAD_INPUT)?;
    let mut judge = Judge::new(genesis, state, accounts.iter().cloned());
    let mut verdicts = vec![timing::blocks_keep_coming(record), timing::nodes_catch_up(record)];
    verdicts.push(reads::answers_are_sound(record));
    let replayed = timing::run_ends(record).and_then(|()| chain::replay(record, &mut judge));
    if replayed.is_ok() {
        let rules: [fn(&Record, &Judge) -> Verdict; _] = [
            chain::every_node_holds_it,
            chain::blocks_are_certified,
            chain::audits_pass,
            chain::both_migrations_activate,
            payments::receipts_are_on_the_chain,
            payments::refusals_are_final,
            payments::all_get_an_outcome,
            reads::tips_are_on_the_chain,
            reads::suites_follow_the_chain,
            reads::balances_add_up,
        ];
        verdicts.extend(rules.map(|rule| rule(record, &judge)));
    }
    Ok(verdicts.into_iter().chain([replayed]).filter_map(Verdict::err).collect())
}
