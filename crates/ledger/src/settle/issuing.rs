//! What an issuer does, and how an asset begins.

use keyturn_chain::{
    AccountId, Amount, AssetId, Outcome, Profile, Reason, Role, Standing, Suspension,
};

use super::members::Member;
use super::settlement::{Decision, Settlement, require};
use crate::accounts::{AccountKeys, Record};

impl Settlement<'_> {
    pub fn issue(&mut self, member: &Member<'_>, amount: Amount) -> Decision {
        let asset = self.issued_by(member)?;
        self.payee(member, &member.whole.sender, amount)?;
        let Amount(supply) = &mut self.supplies[asset.index()];
        *supply = supply.checked_add(amount.0).ok_or(Reason::SupplyOverflow)?;
        self.credit(member.sender, Role::Issuer, amount);
        Ok(Outcome::Settled)
    }

    pub fn redeem(&mut self, member: &Member<'_>, amount: Amount) -> Decision {
        let asset = self.issued_by(member)?;
        require(amount.0 > 0, Reason::ZeroAmount)?;
        self.debit(member.sender, Role::Redeemer, amount)?;
        self.supplies[asset.index()].0 -= amount.0;
        Ok(Outcome::Settled)
    }

    pub fn suspend(
        &mut self,
        member: &Member<'_>,
        account: &AccountId,
        suspension: Suspension,
    ) -> Decision {
        let slot = self.account_in(self.issued_by(member)?, account)?;
        self.touched.record_mut(slot).start_profile().suspension = suspension;
        self.note(member.sender, Role::Suspender);
        self.note(slot, suspension.role());
        Ok(Outcome::Settled)
    }

    /// The slot of `account`, if that is of `asset`.
    pub fn account_in(&mut self, asset: AssetId, account: &AccountId) -> Result<u32, Reason> {
        let slot = self.find(account).ok_or(Reason::UnknownReceiver)?;
        require(self.touched.tally(slot).asset == asset, Reason::WrongAsset).map(|()| slot)
    }

    /// The asset of the member's sender, if that is its issuer.
    pub fn issued_by(&self, member: &Member<'_>) -> Result<AssetId, Reason> {
        let asset = self.touched.tally(member.sender).asset;
        let issuer = self.governance.asset_terms(asset).map(|terms| terms.issuer);
        require(issuer == Some(member.whole.sender), Reason::NotTheIssuer).map(|()| asset)
    }

    /// Adds the asset whose proposal activates in this block, and its issuer's account. That cannot
    /// exist yet, since its id covers the asset.
    pub fn add_new_asset(&mut self) {
        let Some(new) = self.governance.new_asset() else { return };
        let keys = AccountKeys::new(&new.keys).expect("governance has checked the keys");
        let standing = Standing::V5(Profile::new(new.kind, AssetId(self.supplies.len() as u16)));
        self.touched.open(Record { standing, ..Record::new(new.terms().issuer, keys, Amount(0)) });
        self.supplies.push(Amount(0));
    }
}
