use keyturn_chain::{AccountId, Amount};
use keyturn_crypto::{KeyError, Keys, PublicKey, Scheme};
use keyturn_ledger::{AllocationError, State, allocation};

use crate::bank::{Bank, funded, genesis, id, signer};

#[test]
fn a_bad_list_of_accounts_is_refused_by_name() {
    let weak = Keys::from(PublicKey { scheme: Scheme::ED25519, bytes: vec![0; 32] });
    let weakness = AllocationError::Key(AccountId::of(&weak), KeyError::Weak(Scheme::ED25519));
    for (keys, amount, error) in [
        (signer(1).keys(), 0, AllocationError::Repeated(id(1))),
        (signer(2).keys(), u64::MAX - 199, AllocationError::Supply),
        (Keys::default(), 0, AllocationError::NoKeys),
        (weak, 0, weakness),
    ] {
        assert_eq!(allocation(funded(2).into_iter().chain([(keys, Amount(amount))])), Err(error));
    }
}

#[test]
fn the_first_state_takes_only_the_accounts_that_genesis_names() {
    let mut accounts = funded(3);
    let genesis = genesis(&accounts);
    accounts.swap(0, 1);
    assert_eq!(State::genesis(&genesis, accounts).unwrap_err(), AllocationError::NotOfGenesis);
}

#[test]
fn a_chain_with_no_accounts_runs() {
    let mut bank = Bank::new(0);
    bank.idle(2);
    assert!(bank.state.holdings().is_empty());
}
