//! The accounts' owners: what they decide to do, and how they sign it.

use keyturn_chain::control::{Grant, Holder};
use keyturn_chain::{
    AccountId, AccountKind, Action, Amount, LastingLimits, Order, Reference, Rekeying, Transfer,
};
use keyturn_crypto::{Keyring, Keys, Owner, SecretKey, Signer, Suite};

use super::treasury::TREASURER;
use crate::sim::Simulation;
use crate::sim::judge::Worth;
use crate::sim::setup::BALANCE;

/// Owners stop opening accounts for themselves at this many.
const MAX_OWNERS: usize = 9;

/// Whoever is behind an account. All the holders of a joint one count as one person.
pub struct Person {
    pub account: AccountId,
    kind: AccountKind,
    pub first_keys: Owner,
    /// Every key that it has ever made.
    keyring: Keyring,
}

impl Person {
    pub fn new(keys: NewKeys) -> Self {
        Self::of_kind(AccountKind::Lasting, keys)
    }

    pub fn of_kind(kind: AccountKind, (first_keys, secrets): NewKeys) -> Self {
        Self {
            account: AccountId::of_kind(kind, &first_keys),
            kind,
            first_keys,
            keyring: Keyring(secrets),
        }
    }

    pub fn signer(&self, holder: &Keys) -> Signer {
        self.keyring.signer(holder).expect("it made those keys")
    }
}

/// Keys for an account, with their secrets.
pub type NewKeys = (Owner, Vec<SecretKey>);

pub fn sole(signer: &Signer) -> NewKeys {
    (signer.keys().into(), signer.secrets().to_vec())
}

impl Simulation {
    pub(in crate::sim) fn new_signer(&mut self, suite: Suite) -> Signer {
        let key = |&scheme| SecretKey::from_seed(scheme, &self.rng.bytes());
        Signer::new(suite.schemes().iter().map(key)).expect("they are one for each scheme")
    }

    pub(in crate::sim) fn is_frozen(&self, account: &AccountId) -> bool {
        let worth = Worth::of(self.judge.state.governance());
        self.judge.books.keys_of(account).is_some_and(|keys| worth.is_frozen(keys))
    }

    /// Whether a freeze or tight limits on the log may drop what `account` sends.
    pub(super) fn is_held_up(&self, account: &AccountId) -> bool {
        self.is_frozen(account)
            || self.judge.state.governance().lasting_limits() != LastingLimits::FIRST
    }

    /// An owner whose lasting account is open. It is seldom the treasurer, whose long orders that would void.
    pub(super) fn draw_owner(&mut self) -> usize {
        let is_left_alone = self.clients.treasury.is_some() && self.clients.rng.percent(85);
        let owners = self
            .clients
            .owners
            .iter()
            .enumerate()
            .filter(|(_, it)| it.kind == AccountKind::Lasting);
        let owners = owners.filter(|(owner, _)| !(is_left_alone && *owner == TREASURER));
        let open = owners.filter(|(_, it)| self.judge.books.keys_of(&it.account).is_some());
        self.rng.choose(open).expect("the first accounts are open").0
    }

    pub(super) fn draw_pay(&mut self) -> Action {
        let receiver = match self.rng.choose(&self.clients.owners) {
            Some(known) if self.rng.percent(97) => known.account,
            _ => AccountId(self.rng.bytes()),
        };
        Action::Pay { receiver, amount: Amount(self.rng.number(0..=BALANCE.0 / 2)) }
    }

    /// Mostly a payment. Otherwise new keys or a new account, of any suite.
    pub(super) fn draw_action(&mut self, owner: usize, reference: Reference) -> Action {
        if let Some(claim) = self.claim_for(owner) {
            return claim;
        } else if !self.rng.percent(self.clients.key_percent.max(self.clients.joint_percent / 8)) {
            return self.draw_pay();
        }
        let suite = self.rng.one_of([Suite::CLASSICAL, Suite::CLASSICAL, Suite::HYBRID]);
        let suite = if self.rng.percent(15) { Suite::LATTICE } else { suite };
        let suite = self.account_suite(suite);
        let signer = self.new_signer(suite);
        let new = if self.wants_joint() { self.draw_joint(owner) } else { sole(&signer) };
        if self.rng.percent(50) {
            let keys = new.0.clone();
            if self.clients.owners.len() < MAX_OWNERS {
                self.clients.owners.push(Person::new(new));
            }
            return Action::open(keys, Amount(self.rng.number(0..=BALANCE.0 / 4)));
        }
        self.rekeying(owner, reference, new)
    }

    pub(super) fn rekeying(
        &mut self,
        owner: usize,
        reference: Reference,
        (keys, secrets): NewKeys,
    ) -> Action {
        let account = self.clients.owners[owner].account;
        self.clients.owners[owner].keyring.0.extend(secrets);
        let proof = self.sign_for(owner, &keys, &Rekeying { account, reference, keys: &keys });
        Action::Rekey { keys, proof }
    }

    /// New keys for each account that has classical or retired ones, for the operators to grant. They are hybrid,
    /// or a policy that may be too weak to be claimed.
    pub(in crate::sim) fn ask_for_grants(&mut self) -> Vec<Grant> {
        let (mut grants, worth) = (Vec::new(), Worth::of(self.judge.state.governance()));
        for owner in 0..self.clients.owners.len() {
            let account = self.clients.owners[owner].account;
            let keys = self.judge.books.keys_of(&account).filter(|keys| worth.strength(keys) == 0);
            let Some(old) = keys.map(|keys| keys.fingerprint()) else { continue };
            let suite = self.account_suite(Suite::HYBRID);
            let signer = self.new_signer(suite);
            let (keys, secrets) =
                if self.wants_joint() { self.draw_joint(owner) } else { sole(&signer) };
            self.clients.owners[owner].keyring.0.extend(secrets);
            let new = keys.fingerprint();
            self.agenda.granted_keys.insert(new, keys);
            grants.push(Grant { holder: Holder::Account(account), old, new });
        }
        grants
    }

    /// Owners also claim keys that are granted for an account which is not frozen, or not yet.
    fn claim_for(&mut self, owner: usize) -> Option<Action> {
        let account = self.clients.owners[owner].account;
        let grants = self.agenda.grants.as_ref()?;
        let grant = grants.iter().find(|grant| grant.holder == Holder::Account(account))?;
        let keys = self.agenda.granted_keys[&grant.new].clone();
        let chance = if self.is_frozen(&account) { 30 } else { 3 };
        self.rng.percent(chance).then_some(Action::Claim { keys, grant: grants.path_of(grant)? })
    }

    /// Signs with the keys that the account has now.
    pub(super) fn sign_order(&mut self, owner: usize, order: Order) -> Transfer {
        self.judge.books.authorize(&order);
        let keys = self.judge.books.signer_of(&order).expect("the account is open").clone();
        Transfer { signatures: self.sign_for(owner, &keys, &order), order }
    }
}
