//! Opens test accounts of another suite or kind, each funded by the classical one of its index.

use std::collections::VecDeque;
use std::time::Duration;

use anyhow::bail;
use keyturn_chain::{AccountId, AccountKind, Action, Amount, Order, Outcome, Reason, Reference};
use keyturn_client::{Answer, Client};
use keyturn_crypto::Suite;
use rayon::prelude::*;

use crate::failure::Result;
use crate::test_accounts::TestAccounts;
use crate::timeout::Timeout;

/// Few enough that their keys fit in a block or two.
const ACCOUNTS_AT_ONCE: u64 = 2000;
/// One in this many of the openings so far may be unanswered, so that only a long run fills the blocks.
const OPENED_AN_UNANSWERED: u64 = 8;
/// Those of two full blocks.
const MOST_UNANSWERED: u64 = 32_768;

pub(super) async fn open(
    client: &Client,
    accounts: &TestAccounts,
    (suite, kind): (Suite, AccountKind),
    timeout: Duration,
) -> Result<()> {
    let (light, allocation) = (client.light(), client.light().genesis().accounts);
    let amount = Amount(allocation.supply.0 / allocation.count.max(1) / 4);
    let mut unanswered = VecDeque::new();
    for first in (0..accounts.count).step_by(ACCOUNTS_AT_ONCE as usize) {
        let (network, last_valid) = (light.network(), light.last_valid(light.height()));
        let sign = |index| {
            let (funder, keys) =
                (accounts.signer(index), accounts.signer_of_suite(index, suite).keys().into());
            let (sender, reference) = (AccountId::of(&funder.keys()), Reference(rand::random()));
            Order::new(
                sender,
                reference,
                last_valid,
                Action::Open { keys, amount, kind, asset: None },
            )
            .sign(&network, &funder)
        };
        let indexes = first..accounts.count.min(first + ACCOUNTS_AT_ONCE);
        let submit = |index| client.submit(sign(index), None);
        let is_last = indexes.end == accounts.count;
        let left = if is_last { 0 } else { MOST_UNANSWERED.min(first / OPENED_AN_UNANSWERED) };
        unanswered.extend(indexes.into_par_iter().map(submit).collect::<Vec<_>>());
        for mut pending in unanswered.drain(..unanswered.len().saturating_sub(left as usize)) {
            let answer = async { Ok(pending.answer().await) };
            let outcome = match (Timeout { timeout })
                .wait_for("test accounts to open", answer)
                .await?
            {
                Answer::Committed(receipt) => receipt.outcome,
                Answer::Logged(proof) => proof.entry.outcome,
                Answer::Conflict(_) => bail!("cannot open a test account: its reference is taken"),
                Answer::Refused(error) => return Err(error.into()),
            };
            if let Outcome::Rejected(reason) = outcome
                && reason != Reason::AccountExists
            {
                bail!("cannot open a test account: {reason}");
            }
        }
    }
    Ok(())
}
