//! The accounts' owners: what they decide to do, and how they sign it.

use keyturn_chain::control::{ClassicalAccounts, Grant, Holder};
use keyturn_chain::{AccountId, Action, Amount, Order, Reference, Rekeying, Transfer};
use keyturn_crypto::{Keyring, Keys, SecretKey, Signer, Suite};

use crate::sim::Simulation;
use crate::sim::judge::is_classical;
use crate::sim::setup::BALANCE;

/// Owners stop opening accounts for themselves at this many.
const MAX_OWNERS: usize = 9;

pub struct Owner {
    pub account: AccountId,
    pub first_keys: Keys,
    /// Every key that it has ever made.
    keyring: Keyring,
}

impl Owner {
    pub fn of(signer: &Signer) -> Self {
        let (first_keys, keyring) = (signer.keys(), Keyring(signer.secrets().to_vec()));
        Self { account: AccountId::of(&first_keys), first_keys, keyring }
    }
}

impl Simulation {
    pub(in crate::sim) fn new_signer(&mut self, suite: Suite) -> Signer {
        let key = |&scheme| SecretKey::from_seed(scheme, &self.rng.bytes());
        Signer::new(suite.schemes().iter().map(key)).expect("they are one for each scheme")
    }

    pub(in crate::sim) fn is_frozen(&self, account: &AccountId) -> bool {
        self.judge.state.governance().account_rules().classical == ClassicalAccounts::Frozen
            && self.judge.books.keys_of(account).is_some_and(is_classical)
    }

    /// An owner whose account is open.
    pub(super) fn draw_owner(&mut self) -> usize {
        let owners = self.clients.owners.iter().enumerate();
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
        } else if !self.rng.percent(self.clients.key_percent) {
            return self.draw_pay();
        }
        let suite = self.rng.one_of([Suite::CLASSICAL, Suite::CLASSICAL, Suite::HYBRID]);
        let suite = if self.rng.percent(15) { Suite::LATTICE } else { suite };
        let signer = self.new_signer(suite);
        let keys = signer.keys();
        if self.rng.percent(50) {
            if self.clients.owners.len() < MAX_OWNERS {
                self.clients.owners.push(Owner::of(&signer));
            }
            return Action::Open {
                keys: keys.into(),
                amount: Amount(self.rng.number(0..=BALANCE.0 / 4)),
            };
        }
        self.rekeying(owner, reference, &signer)
    }

    pub(super) fn rekeying(
        &mut self,
        owner: usize,
        reference: Reference,
        signer: &Signer,
    ) -> Action {
        let (account, keys) = (self.clients.owners[owner].account, signer.keys().into());
        self.clients.owners[owner].keyring.0.extend_from_slice(signer.secrets());
        let proof =
            signer.sign(self.judge.network(), &Rekeying { account, reference, keys: &keys });
        Action::Rekey { keys, proof }
    }

    /// New hybrid keys for each account that has classical ones, for the operators to grant.
    pub(in crate::sim) fn ask_for_grants(&mut self) -> Vec<Grant> {
        let mut grants = Vec::new();
        for owner in 0..self.clients.owners.len() {
            let account = self.clients.owners[owner].account;
            let keys = self.judge.books.keys_of(&account).filter(|keys| is_classical(keys));
            let Some(old) = keys.map(|keys| keys.fingerprint()) else { continue };
            let signer = self.new_signer(Suite::HYBRID);
            self.clients.owners[owner].keyring.0.extend_from_slice(signer.secrets());
            let new = signer.keys().fingerprint();
            self.agenda.granted_keys.insert(new, signer.keys());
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
        self.rng
            .percent(chance)
            .then_some(Action::Claim { keys: keys.into(), grant: grants.path_of(grant)? })
    }

    /// Signs with the keys that the account has now.
    pub(super) fn sign_order(&mut self, owner: usize, order: Order) -> Transfer {
        self.judge.books.authorize(&order);
        let keys = match &order.action {
            Action::Claim { keys, .. } => keys,
            _ => self.judge.books.keys_of(&order.sender).expect("the account is open"),
        };
        let keys = keys.sole().expect("owners make no joint accounts");
        let signer = self.clients.owners[owner].keyring.signer(keys).expect("it made those keys");
        order.sign(self.judge.network(), &signer)
    }
}
