//! The transfers whose signatures this node has lately found valid.

use std::sync::{Mutex, MutexGuard, PoisonError};

use hashbrown::HashMap;
use keyturn_chain::{LogKey, Transfer};
use keyturn_crypto::{Domain, Hash};

use crate::gate::Sender;

/// A node remembers the last this many, or up to twice as many. A copy comes within a few blocks.
const REMEMBERED: usize = 32_768;

/// A transfer, with all else that a verdict on it rests on.
#[derive(Clone, Copy)]
pub(crate) struct Signed<'a> {
    pub transfer: &'a Transfer,
    pub sender: &'a Sender,
    /// The leaf of its witness, which stands for its signatures.
    pub witness: Hash,
}

#[derive(Debug, Default)]
pub(crate) struct Remembered(Mutex<Digests>);

/// The [digest](digests) of each, by its sender and first reference. That key makes a miss cheap, as most
/// look-ups are.
#[derive(Debug, Default)]
struct Digests {
    newer: HashMap<LogKey, Hash>,
    older: HashMap<LogKey, Hash>,
}

fn digests<'a>(each: impl Iterator<Item = &'a Signed<'a>>) -> Vec<Hash> {
    let each = each.map(|it| (it.sender.keys.identity(), &it.transfer.order, it.witness));
    Hash::of_each(Domain::new("keyturn/1/verified"), each)
}

impl Remembered {
    fn lock(&self) -> MutexGuard<'_, Digests> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn add<'a>(&self, valid: impl Iterator<Item = &'a Signed<'a>> + Clone) {
        let digests = digests(valid.clone());
        let Digests { newer, older } = &mut *self.lock();
        for (signed, digest) in valid.zip(digests) {
            if newer.len() == REMEMBERED {
                std::mem::swap(newer, older);
                newer.clear();
            }
            newer.insert(signed.sender.first_held(signed.transfer), digest);
        }
    }

    /// Whether each was added with these very bytes and keys.
    pub fn has_each(&self, each: &[Signed<'_>]) -> Vec<bool> {
        let found: Vec<_> = {
            let Digests { newer, older } = &*self.lock();
            let digest = |held| newer.get(&held).or_else(|| older.get(&held)).copied();
            each.iter().map(|it| digest(it.sender.first_held(it.transfer))).collect()
        };
        let candidates = each.iter().zip(&found).filter_map(|(one, digest)| digest.map(|_| one));
        let mut actual = digests(candidates).into_iter();
        found.into_iter().map(|digest| digest.is_some() && digest == actual.next()).collect()
    }
}
