//! Reports a change of keys, once it is known whether the account has kept them.

use keyturn_chain::{AccountId, Action, Entry, Height, Outcome, Role};
use keyturn_client::{Light, Paid, Payment, RESTART, Record};
use keyturn_crypto::Owner;
use tokio::time::{Instant, sleep};

use super::sending::report_paid;
use crate::failure::{Result, failure};
use crate::output::Report;

/// Two rekeys can settle in one block, and the account keeps the later keys. The first is no success.
pub async fn report_change_of_keys(
    light: &Light,
    sender: AccountId,
    change: &Payment,
    paid: Paid,
) -> Result<Report> {
    if let (Action::Rekey { keys, .. }, Paid::Now(record) | Paid::Before(record)) =
        (&change.action, &paid)
        && record.outcome == Outcome::Settled
        && keys_after(light, sender, record).await? != *keys
        && (matches!(paid, Paid::Now(_)) || !has_outlasted_its_block(light, sender, record).await)
    {
        let cause = "the rekey has settled, but another one has replaced its keys since. Keep \
                     every copy of the wallet: only the one that made that rekey reaches the money";
        return Err(failure("missing_key", cause));
    }
    report_paid(light, change.order(sender, Height::GENESIS), paid, None).await
}

/// The account's keys as of the block of `rekey`, or of a later one.
async fn keys_after(light: &Light, sender: AccountId, rekey: &Record) -> Result<Owner> {
    let give_up = Instant::now() + RESTART;
    loop {
        let cause = match light.account(sender).await {
            Ok((account, height)) if height >= rekey.height => return Ok(account.keys),
            Ok((_, height)) => format!("the newest state is of block {height}"),
            Err(error) if error.is_unproved() => error.to_string(),
            Err(error) => return Err(error.into()),
        };
        if Instant::now() >= give_up {
            let doubt = "the rekey has settled, but no node shows whether another one has replaced \
                         its keys. Keep every copy of the wallet";
            return Err(failure("timeout", format!("{doubt}: {cause}")));
        }
        sleep(RESTART / 50).await;
    }
}

/// Whether the statement shows that no change of keys followed `rekey` in its block.
async fn has_outlasted_its_block(light: &Light, sender: AccountId, rekey: &Record) -> bool {
    let is_rekey = |it: &&Entry| it.outcome == Outcome::Settled && it.role == Role::Rekeyer;
    light.statement(sender, rekey.height, rekey.height).await.is_ok_and(|block| {
        block.entries.iter().rfind(is_rekey).is_some_and(|last| last.transfer == rekey.id)
    })
}
