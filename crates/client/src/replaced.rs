//! Keys that were replaced get no new power, since they may have been stolen. A check that cannot be
//! made refuses.

use std::path::Path;

use futures_util::{StreamExt, TryStreamExt, stream};
use itertools::iproduct;
use keyturn_api::ErrorCode;
use keyturn_chain::{Account, AccountId, AccountKind, Action, Height, Outcome, Role};
use keyturn_crypto::{Keys, Owner};
use keyturn_files::FileError;
use tokio::time::{Duration, Instant, sleep};

use crate::wallet::{ACCOUNT_FILE, NEW_WALLET};
use crate::{Error, Light, Result};

/// How long a node that cannot answer is waited for.
pub const RESTART: Duration = Duration::from_secs(10);
/// Those of eight holders and their joint account, of both kinds, in four assets.
const ACCOUNTS_AT_ONCE: usize = 72;
/// The longest statement that is searched for former holders.
const MOST_ENTRIES: u64 = 100_000;

/// Refuses an `owner` with a holder whom its own account, or that of `owner`, has since replaced. A copy
/// of `account.json` does not show that, and the keys may have been replaced since they were stolen.
pub async fn require_unreplaced(light: &Light, owner: &Owner) -> Result<()> {
    light.require_unreplaced_beside(owner, &[], None).await
}

impl Light {
    /// As [`require_unreplaced`], for an account that the `present` owner hands over. Its holders gain
    /// nothing unless fewer must sign, so a closed network then need not show their own accounts.
    pub async fn require_fit_to_hold(&self, owner: &Owner, present: Option<&Owner>) -> Result<()> {
        let spared = present.filter(|it| it.threshold() <= owner.threshold());
        self.require_unreplaced_beside(owner, spared.map_or(&[], Owner::holders), None).await
    }

    /// As [`require_unreplaced`], for the opening of `account` with `keys`.
    pub async fn require_fit_to_open(&self, account: AccountId, keys: &Owner) -> Result<()> {
        // Sole keys that were replaced on this network have their account already.
        if keys.sole().is_some() {
            return Ok(());
        }
        match self.require_unreplaced_beside(keys, &[], Some(account)).await {
            // An account that exists gets nothing new by an opening, which may be a repeat.
            Err(_) if self.is_surely_open(account).await => Ok(()),
            checked => checked,
        }
    }

    /// Whether `account` is proved to exist. A closed network proves that to no opener, so there the
    /// nodes must agree on it.
    pub async fn is_surely_open(&self, account: AccountId) -> bool {
        self.account(account).await.is_ok()
            || self.is_closed() && self.is_agreed_to_exist(account).await
    }

    async fn require_unreplaced_beside(
        &self,
        owner: &Owner,
        present: &[Keys],
        opened: Option<AccountId>,
    ) -> Result<()> {
        let joint = owner.sole().is_none().then(|| owner.clone());
        let holders = owner.holders().iter().cloned().map(Owner::from);
        let mut accounts = self.accounts_of(holders.chain(joint)).await?;
        accounts.retain(|(_, id)| Some(*id) != opened);
        if self.is_closed() {
            let existing =
                self.said_to_exist(&Vec::from_iter(accounts.iter().map(|it| it.1))).await?;
            accounts.retain(|(_, id)| existing.contains(id));
        }
        let check = async |(first, id): (Owner, AccountId)| {
            let are_all_in = |others: &[Keys]| first.holders().iter().all(|it| others.contains(it));
            match patiently(self, id).await {
                Ok((account, _)) if are_all_in(account.keys.holders()) => Ok(()),
                Ok(_) => Err(replaced_by(id)),
                // A holder needs no account of its own.
                Err(error) if error.api_code() == Some(ErrorCode::NotFound) => Ok(()),
                Err(error) if !(self.is_closed() && error.is_not_permitted()) => Err(error),
                Err(_) if are_all_in(present) => Ok(()),
                Err(_) => Err(refusal(format!(
                    "a holder who gains power has the account {id}, and the closed network hides whether \
                     that has replaced these keys. Have the holder make a new wallet, or add its pass with --as"
                ))),
            }
        };
        stream::iter(accounts).map(Ok).try_for_each_concurrent(ACCOUNTS_AT_ONCE, check).await
    }

    /// Every account that each of `owners` can have opened on this network.
    async fn accounts_of(
        &self,
        owners: impl Iterator<Item = Owner>,
    ) -> Result<Vec<(Owner, AccountId)>> {
        let kinds = [AccountKind::Lasting, AccountKind::Dated];
        let codes =
            self.assets().await?.into_iter().skip(1).map(|it| it.terms.map(|terms| terms.code));
        let account = |(owner, kind, asset)| {
            let id = AccountId::in_asset(asset, kind, &owner);
            (owner, id)
        };
        Ok(iproduct!(owners, kinds, codes.chain([None])).map(account).collect())
    }

    /// Refuses to give `account` back to a holder that it has replaced. Only its statement shows those.
    /// Where that does not, it takes the caller's word that the new holders have `never_held` it.
    pub async fn require_no_former_holder(
        &self,
        account: &Account,
        new: &Owner,
        never_held: bool,
    ) -> Result<()> {
        let mut joining = new.holders().to_vec();
        joining.retain(|it| !account.keys.holders().contains(it));
        if joining.is_empty() {
            return Ok(());
        }
        let former = match self.owners(account).await {
            Err(error) if error.is_pruned() => None,
            owners => owners?,
        };
        match former {
            Some(former) if former.iter().flat_map(Owner::holders).any(|it| joining.contains(it)) => {
                Err(replaced_by(account.posting.account))
            }
            None if !never_held => Err(refusal(
                "the statement is too long or pruned to show which holders the account has replaced. If \
                 each new holder's wallet is new, say so with --never-held"
                    .to_owned(),
            )),
            _ => Ok(()),
        }
    }

    /// All that orders have given `account`. `None` if its statement is too long to read.
    async fn owners(&self, account: &Account) -> Result<Option<Vec<Owner>>> {
        if account.posting.entries > MOST_ENTRIES {
            return Ok(None);
        }
        let (id, mut owners) = (account.posting.account, Vec::new());
        let entries = self.statement(id, Height::GENESIS, self.height()).await?.entries;
        // The first entry is its opening, unless it is in the genesis.
        for (place, entry) in entries.iter().enumerate() {
            if entry.outcome == Outcome::Settled && (place == 0 || entry.role == Role::Rekeyer) {
                match self.receipt(entry.transfer).await?.transfer.order.action {
                    Action::Rekey { keys, .. } | Action::Claim { keys, .. } => owners.push(keys),
                    Action::Open { keys, .. } if entry.role != Role::Opener => owners.push(keys),
                    _ => {}
                }
            }
        }
        Ok(Some(owners))
    }
}

fn replaced_by(id: AccountId) -> Error {
    refusal(format!("the account {id} has replaced these keys. {NEW_WALLET}"))
}

fn refusal(cause: String) -> Error {
    FileError::at(Path::new(ACCOUNT_FILE))(cause).into()
}

/// The account `id`. One node of two is not believed on its absence, and the other gets time to
/// come back.
async fn patiently(light: &Light, id: AccountId) -> Result<(Account, Height)> {
    let give_up = Instant::now() + RESTART;
    loop {
        match light.account(id).await {
            Err(cause @ Error::Mixed { .. }) if light.pool().nodes.len() == 2 => {
                if Instant::now() < give_up {
                    sleep(RESTART / 100).await;
                } else if cause.api_code() == Some(ErrorCode::NotFound) {
                    return Err(Error::LoneDenial { account: id, cause: cause.into() });
                } else {
                    return Err(cause);
                }
            }
            read => return read,
        }
    }
}
