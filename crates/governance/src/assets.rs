//! The terms of the assets. Their supplies and accounts are the ledger's.

use keyturn_chain::control::{AccountStatus, Change, Refusal};
use keyturn_chain::{AssetCode, AssetId, AssetTerms, NewAsset, Transfer};

use crate::agenda::Slot;
use crate::{Governance, require};

impl Governance {
    /// The terms of `asset` in the next block.
    pub fn asset_terms(&self, asset: AssetId) -> Option<&AssetTerms> {
        self.assets.get(asset.index())?.as_ref()
    }

    /// The asset that the next block adds.
    pub fn new_asset(&self) -> Option<&NewAsset> {
        let due = self.agenda.locked().filter(|slot| slot.motion.activation == self.height.next());
        if let Some(Change::NewAsset(new)) = due.map(Slot::change) { Some(new) } else { None }
    }

    pub(crate) fn place_of(&self, code: AssetCode) -> Option<usize> {
        self.assets.iter().position(|terms| terms.is_some_and(|terms| terms.code == code))
    }

    pub(crate) fn check_naming(&self, new: &AssetTerms) -> Result<(), Refusal> {
        require(new.decimals <= AssetTerms::MAX_DECIMALS, Refusal::BadAsset)?;
        let Some(old) = &self.assets[self.place_of(new.code).unwrap_or(0)] else { return Ok(()) };
        require(old.code == new.code, Refusal::UnknownAsset)?;
        require(old.decimals == new.decimals, Refusal::BadAsset)?;
        require(old.issuer != new.issuer, Refusal::NoChange)
    }

    pub(crate) fn check_new_asset(&self, new: &NewAsset) -> Result<(), Refusal> {
        let NewAsset { code, decimals, keys, .. } = new;
        let has_room = self.assets.len() < AssetTerms::MAX_ASSETS;
        require(*decimals <= AssetTerms::MAX_DECIMALS && has_room, Refusal::BadAsset)?;
        require(self.place_of(*code).is_none(), Refusal::AssetExists)?;
        let is_open = self.statuses().of(keys.suites()) == AccountStatus::Open;
        let is_good = keys.check(self.committee.version).is_ok()
            && Transfer::has_room_for(keys, self.committee.version);
        require(is_open && is_good, Refusal::BadAsset)
    }

    /// Takes in the terms that `change` sets, if any.
    pub(crate) fn set_assets(&mut self, change: &Change) {
        match change {
            Change::NameAsset(terms) => {
                let place = self.place_of(terms.code).unwrap_or(0);
                self.assets.edit()[place] = Some(*terms);
            }
            Change::NewAsset(new) => self.assets.edit().push(Some(new.terms())),
            _ => {}
        }
    }
}
