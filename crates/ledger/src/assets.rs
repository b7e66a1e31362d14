//! The assets: governance has their terms, and the ledger their supplies.

use std::collections::{BTreeMap, BTreeSet};

use keyturn_chain::{Amount, Asset, AssetId, AssetsProof, BooksSummary, RegistersSummary, Tree};
use keyturn_crypto::Suite;
use keyturn_governance::Governance;

use crate::{Holding, State};

fn list(governance: &Governance, supplies: &[Amount]) -> Vec<Asset> {
    let asset = |(at, &supply)| {
        let terms = u16::try_from(at).ok().and_then(|id| governance.asset_terms(AssetId(id)));
        Asset { terms: terms.copied(), supply }
    };
    supplies.iter().enumerate().map(asset).collect()
}

pub(crate) fn books(
    governance: &Governance,
    supplies: &[Amount],
    holds: Tree,
    registers: Option<RegistersSummary>,
) -> BooksSummary {
    BooksSummary { assets: Asset::digest(&list(governance, supplies)), holds, registers }
}

impl State {
    /// In order of id.
    pub fn assets(&self) -> Vec<Asset> {
        list(&self.governance, &self.supplies)
    }

    /// `None` until a block of protocol version 5 has been applied.
    pub fn prove_assets(&self) -> Option<AssetsProof> {
        self.summary.books.map(|_| AssetsProof { assets: self.assets(), state: self.summary })
    }

    /// The accounts and money of `asset`, on each suite that has any of its accounts.
    pub fn holdings_of(&self, asset: AssetId) -> BTreeMap<Suite, Holding> {
        self.accounts.holdings.by_suite(asset)
    }

    /// The accounts and money of each asset, by the suites that an account's holders have.
    pub fn holdings_by_holders(&self) -> BTreeMap<(AssetId, BTreeSet<Suite>), Holding> {
        self.accounts.holdings.by_holders()
    }

    /// The accounts of all assets on each suite that has any, and their money of the first asset.
    pub fn holdings(&self) -> BTreeMap<Suite, Holding> {
        let mut all = BTreeMap::<_, Holding>::new();
        for ((asset, suite), own) in self.accounts.holdings.each().filter(|(_, it)| it.accounts > 0)
        {
            let money = if asset == AssetId::FIRST { own.money } else { Amount(0) };
            all.entry(suite).or_default().add(Holding { money, ..own });
        }
        all
    }
}
