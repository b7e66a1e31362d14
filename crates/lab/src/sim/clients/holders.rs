//! Accounts with several holders: how owners make their policies, and how holders sign.

use keyturn_chain::{AccountId, Action, Amount, Reference, encode};
use keyturn_crypto::{Joint, Keys, Owner, SecretKey, Signable, Signatures, Signer, Suite};

use super::owners::{NewKeys, Person};
use crate::sim::Simulation;
use crate::sim::schemes::ML_DSA_87;

/// The first byte of a joint policy's encoding.
const JOINT_TAG: u8 = 0xfd;

impl Simulation {
    /// Has `owner` ask `machine` to open a joint account with new holders of these `suites`.
    pub fn open_joint(
        &mut self,
        (owner, machine): (usize, usize),
        threshold: u8,
        suites: &[Suite],
    ) -> Reference {
        let (keys, secrets) = self.new_joint(threshold, suites);
        self.clients.owners.push(Person::new((keys.clone(), secrets)));
        let (reference, amount) = (Reference(self.clients.rng.bytes()), Amount(100));
        self.order_at(machine, owner, reference, Action::open(keys, amount))
    }

    /// Has `owner` ask `machine` to hand its account to new holders of these `suites`.
    pub fn rekey_to_joint(
        &mut self,
        (owner, machine): (usize, usize),
        threshold: u8,
        suites: &[Suite],
    ) -> Reference {
        let (keys, reference) = (self.new_joint(threshold, suites), self.clients.rng.bytes());
        let action = self.rekeying(owner, Reference(reference), keys);
        self.order_at(machine, owner, Reference(reference), action)
    }

    fn new_joint(&mut self, threshold: u8, suites: &[Suite]) -> NewKeys {
        let holders: Vec<_> = suites.iter().map(|&suite| self.new_holder(suite)).collect();
        let joint = Joint::new(threshold, holders.iter().map(Signer::keys));
        (joint.expect("the policy is sound").into(), secrets_of(&holders))
    }

    pub(in crate::sim) fn new_holder(&mut self, suite: Suite) -> Signer {
        let key = |&scheme| SecretKey::from_seed(scheme, &self.clients.rng.bytes());
        Signer::new(suite.schemes().iter().map(key)).expect("they are one for each scheme")
    }

    /// Whether the next new keys are a joint policy.
    pub(super) fn wants_joint(&mut self) -> bool {
        self.clients.rng.percent(self.clients.joint_percent)
    }

    /// A policy of mixed suites, with its secrets. It may keep some of the holders of `owner`.
    pub(super) fn draw_joint(&mut self, owner: usize) -> NewKeys {
        let person = &self.clients.owners[owner];
        let present = self.judge.books.keys_of(&person.account).expect("the account is open");
        let rng = &mut self.clients.rng;
        let (count, weak_percent) = (rng.one_of([2, 2, 3, 3, 3, 4, 5, 8]), rng.one_of([0, 30, 70]));
        let kept = present.holders().iter().filter(|_| rng.percent(50)).take(count - 1);
        let mut holders: Vec<_> = kept.map(|keys| person.signer(keys)).collect();
        while holders.len() < count {
            let rng = &mut self.clients.rng;
            let strong = [Suite::HYBRID, Suite::HYBRID, Suite::LATTICE, Suite::single(ML_DSA_87)];
            let suite =
                if rng.percent(weak_percent) { Suite::CLASSICAL } else { rng.one_of(strong) };
            let suite = self.account_suite(suite);
            holders.push(self.new_holder(suite));
        }
        let threshold = self.clients.rng.number(1..=count as u64) as u8;
        let keys: Vec<_> = holders.iter().map(Signer::keys).collect();
        let joint = Joint::new(threshold, keys).expect("the policy is sound").into();
        (self.garble(&joint).unwrap_or(joint), secrets_of(&holders))
    }

    /// Now and then a careless tool lists a holder twice, or two in the wrong order. Gives that
    /// policy if it decodes, which it never should.
    fn garble(&mut self, joint: &Owner) -> Option<Owner> {
        let mut holders: Vec<Keys> = joint.holders().to_vec();
        match self.clients.rng.index(10) {
            0 => holders[1] = holders[0].clone(),
            1 => holders.swap(0, 1),
            _ => return None,
        }
        borsh::from_slice(&encode(&(JOINT_TAG, joint.threshold() as u8, holders))).ok()
    }

    /// The signatures of `keys`, which `owner` has made. Any of a policy's holders may be the ones.
    pub(super) fn sign_for(
        &mut self,
        owner: usize,
        keys: &Owner,
        statement: &impl Signable,
    ) -> Signatures {
        if let Some(keys) = keys.sole() {
            return self.clients.owners[owner].signer(keys).sign(self.judge.network(), statement);
        }
        let mut holders = self.clients.rng.shuffled(keys.holders());
        holders.truncate(keys.threshold());
        let approve = |holder| {
            let signer = self.clients.owners[owner].signer(holder);
            signer.approve(keys, self.judge.network(), statement)
        };
        let approvals: Vec<_> = holders.into_iter().filter_map(approve).collect();
        keys.join(&approvals).unwrap_or_default()
    }

    /// The true secrets of one of the holders that `account` has or had.
    pub(in crate::sim) fn holder_of(&self, account: &AccountId, keys: &Keys) -> Signer {
        let person = self.clients.owners.iter().find(|person| person.account == *account);
        person.expect("a client owns the account").signer(keys)
    }
}

fn secrets_of(holders: &[Signer]) -> Vec<SecretKey> {
    holders.iter().flat_map(Signer::secrets).cloned().collect()
}
