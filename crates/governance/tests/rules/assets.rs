//! Proposals that name and add assets.

use keyturn_chain::control::{AccountStatus, Change, Parameter, Refusal};
use keyturn_chain::{AccountId, AccountKind, AssetId, AssetTerms, NewAsset};
use keyturn_crypto::{Keys, Scheme, SecretKey, Signer};

use crate::chain::Chain;

fn name(code: &str, decimals: u8, issuer: u8) -> Change {
    Change::NameAsset(AssetTerms {
        code: code.parse().unwrap(),
        decimals,
        issuer: AccountId([issuer; 32]),
    })
}

fn add(code: &str, decimals: u8, keys: &Keys) -> Change {
    let (keys, kind) = (keys.clone().into(), AccountKind::Lasting);
    Change::NewAsset(NewAsset { code: code.parse().unwrap(), decimals, keys, kind })
}

fn enact(chain: &mut Chain, change: Change) {
    let id = chain.pass(chain.terms(change));
    while chain.ending(id).is_none() {
        chain.run_for(1);
    }
}

#[test]
fn a_code_and_its_decimals_are_for_good_and_only_an_issuer_can_be_replaced() {
    let keys = Signer::new([SecretKey::from_seed(Scheme::ED25519, &[9; 32])]).unwrap().keys();
    let mut chain = Chain::new(4);
    let closed = Change::Parameters(vec![Parameter::ClassicalAccounts(AccountStatus::Closed)]);
    for change in [add("USD", 2, &keys), name("USD", 2, 7), name("EUR", 2, 1), closed] {
        enact(&mut chain, change);
    }
    let terms =
        [0, 1].map(|id| Change::NameAsset(*chain.governance.asset_terms(AssetId(id)).unwrap()));
    assert_eq!(terms, [name("EUR", 2, 1), name("USD", 2, 7)]);
    for (change, refusal) in [
        (name("CHF", 2, 1), Refusal::UnknownAsset),
        (name("EUR", 3, 2), Refusal::BadAsset),
        (name("EUR", 2, 1), Refusal::NoChange),
        (add("EUR", 2, &keys), Refusal::AssetExists),
        (add("CHF", 19, &keys), Refusal::BadAsset),
        (add("CHF", 2, &keys), Refusal::BadAsset),
        (add("CHF", 2, &Keys::default()), Refusal::BadAsset),
    ] {
        assert_eq!(chain.propose(0, chain.terms(change.clone())), Err(refusal), "{change:?}");
    }
}

#[test]
fn approvers_are_told_whose_money_gets_an_issuer_and_whom_that_replaces() {
    let mut chain = Chain::new(4);
    let replaced = format!("the issuer of EUR is {}", AccountId([1; 32]));
    for (issuer, words) in [(1, "the network's first asset has no issuer"), (2, &replaced)] {
        let id = chain.pass(chain.terms(name("EUR", 2, issuer)));
        let present = chain.view().pending.unwrap().terms.present.concat();
        assert!(present.contains(words), "{present}");
        while chain.ending(id).is_none() {
            chain.run_for(1);
        }
    }
}
