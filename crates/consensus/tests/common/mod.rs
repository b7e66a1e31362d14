//! A committee of equal weights, whose cores the tests drive by hand.

use std::sync::Arc;

use keyturn_chain::{Allocation, Amount, Founder, Genesis, Schedule, Weight};
use keyturn_crypto::{Hash, Scheme, SecretKey};

pub fn key(id: u32) -> SecretKey {
    SecretKey::from_seed(Scheme::ED25519, &[id as u8 + 1; 32])
}

pub fn schedule(validators: u32) -> Arc<Schedule> {
    let founder = |id| Founder::sign("test", format!("operator-{id}"), Weight(1), &key(id).into());
    let accounts = Allocation { count: 0, supply: Amount(0), root: Hash::default() };
    let founders = (0..validators).map(founder).collect();
    Arc::new(Schedule::new(&Genesis::new("test".to_owned(), 0, founders, accounts)).unwrap())
}
