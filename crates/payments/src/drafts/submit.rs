//! Sends a draft that is signed.

use keyturn_chain::{Account, Height, Transfer};
use keyturn_client::{
    Client, Light, OnResult, Paid, PayOptions, Payment, Search, Teller, Together,
};
use keyturn_crypto::Owner;

use super::document::Document;
use crate::{Error, Result, require_claimable};

impl Document {
    /// The search that finds the outcomes of its `transfers`, on a network with this `window`.
    pub fn search(&self, transfers: &[Transfer], window: u64) -> Search {
        // Where nodes have pruned, a search of the orders' lives will do, unless the drafter's own
        // search was short. No signature covers `unpaid_through`, so it may only lengthen that.
        let first_valid = |it: &Transfer| it.order.id().first_valid(window);
        let since = transfers.iter().map(first_valid).fold(self.unpaid_through.next(), Height::min);
        match self.since {
            Height::GENESIS => {
                Search { after: self.start(), ..Search::since(since.max(Height(1))) }
            }
            _ => Search::default(),
        }
    }

    /// Sends the `transfers` of a change of keys, and waits for the outcome.
    pub async fn change_keys(&self, light: &Light, transfers: Vec<Transfer>) -> Result<Paid> {
        let change =
            self.change_of_keys()?.ok_or_else(|| Error::bad_input("it changes no keys"))?;
        self.send_one(light, change, transfers).await
    }

    /// Sends the `transfers` of a draft that has only this `order`, and waits for the outcome.
    pub async fn send_one(
        &self,
        light: &Light,
        order: Payment,
        transfers: Vec<Transfer>,
    ) -> Result<Paid> {
        self.check_new_holders(light).await?;
        Ok(self.send(light, &[order], transfers, &mut |_, _| ()).await?.remove(0))
    }

    pub(super) async fn send(
        &self,
        light: &Light,
        payments: &[Payment],
        transfers: Vec<Transfer>,
        on_result: OnResult<'_>,
    ) -> Result<Vec<Paid>> {
        let search = Some(&self.search(&transfers, light.genesis().window_blocks));
        let teller = Teller::without_keys(&Client::start_briefly(light.clone()), self.sender);
        let options =
            PayOptions { search, on_result: Some(on_result), ..Together::Signed(transfers).into() };
        teller.pay(payments, options).await.map_err(Error::of_search)
    }

    /// A holder may have replaced its keys since it signed. A change that is past gives them nothing new.
    pub(super) async fn check_new_holders(&self, light: &Light) -> Result<()> {
        if let Some((account, keys)) = self.opening() {
            return Ok(light.require_fit_to_open(account, keys).await?);
        }
        let Some(new) = self.new_keys() else { return Ok(()) };
        let (account, is_claim) = (light.account(self.sender).await?.0, self.claim.is_some());
        if account.keys != *new && (is_claim || account.keys == self.keys) {
            require_fit(light, &account, new, is_claim).await?;
        }
        Ok(())
    }
}

/// Fails if giving `account` these `keys` could leave a thief something. A claim gives every holder
/// new power.
pub(super) async fn require_fit(
    light: &Light,
    account: &Account,
    keys: &Owner,
    is_claim: bool,
) -> Result<()> {
    if is_claim {
        require_claimable(account)?;
    }
    let present = (!is_claim).then_some(&account.keys);
    Ok(light.require_fit_to_hold(keys, present).await?)
}
