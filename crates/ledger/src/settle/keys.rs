//! The orders that open an account, or give one new keys.

use keyturn_chain::{
    AccountId, AccountKind, Amount, AssetCode, AssetId, Outcome, Profile, Reason, Role, Standing,
};
use keyturn_crypto::{Owner, Rule};

use super::members::Member;
use super::settlement::{Decision, Settlement, require};
use crate::accounts::{AccountKeys, Record};

impl Settlement<'_> {
    pub fn open(
        &mut self,
        member: &Member<'_>,
        (keys, kind, code): (&Owner, AccountKind, Option<AssetCode>),
        amount: Amount,
    ) -> Decision {
        let asset = self.touched.tally(member.sender).asset;
        let terms = self.governance.asset_terms(asset).filter(|_| asset != AssetId::FIRST);
        require(code == terms.map(|terms| terms.code), Reason::WrongAsset)?;
        require(self.rules.lets_open(&member.whole.sender), Reason::NotAnOpener)?;
        let (id, keys) = (AccountId::in_asset(code, kind, keys), self.usable(keys)?);
        require(self.rules.is_open_to(&keys), Reason::ClassicalClosed)?;
        require(self.find(&id).is_none(), Reason::AccountExists)?;
        let (opener, number) = (member.number, self.touched.accounts);
        require(self.rules.has_room_after(number), Reason::TooManyAccounts)?;
        require(self.quotas.allows(opener, number), Reason::NoQuota)?;
        self.debit(member.sender, Role::Opener, amount)?;

        self.quotas.charge(opener, number);
        self.opened.insert(id, number);
        let mut record = Record::new(id, keys, Amount(0));
        if self.rules.has(Rule::LastingReferences) {
            record.standing = Standing::V5(Profile::new(kind, asset));
        }
        let slot = self.touched.open(record);
        self.credit(slot, Role::Receiver, amount);
        Ok(Outcome::Settled)
    }

    pub fn rekey(&mut self, member: &Member<'_>, keys: &Owner) -> Decision {
        let keys = self.usable(keys)?;
        require(member.proved, Reason::BadProof)?;
        let present = &self.touched.record_mut(member.sender).keys;
        require(self.rules.allows_rekey(present, &keys), Reason::WeakerKeys)?;
        self.replace_keys(member.sender, keys)
    }

    pub fn claim(&mut self, member: &Member<'_>, keys: &Owner) -> Decision {
        self.claimed.insert(member.sender);
        if self.rules.has(Rule::Registers) {
            self.touched.record_mut(member.sender).start_profile().is_locked = false;
            self.shut_mailbox(member.sender);
        }
        let keys = AccountKeys::new(keys).expect("the gate lets no empty keys through");
        self.replace_keys(member.sender, keys)
    }

    fn replace_keys(&mut self, slot: u32, keys: AccountKeys) -> Decision {
        self.touched.record_mut(slot).keys = keys;
        self.note(slot, Role::Rekeyer);
        Ok(Outcome::Settled)
    }

    fn usable(&self, keys: &Owner) -> Result<AccountKeys, Reason> {
        self.rules.accept(keys).ok_or(Reason::BadKeys)
    }
}
