//! Whose keys a client shows to the nodes of a closed network.

use std::fmt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use itertools::Itertools;
use keyturn_api::{Encoded, MAX_PASS_SIGNERS, MAX_TOKENS, TokenRequest};
use keyturn_chain::AccountId;
use keyturn_chain::control::GrantPath;
use keyturn_chain::pass::{KeyProofs, Pass, SignedPass};
use keyturn_crypto::{Hash, Keyring, Owner, Signer, try_signing};
use keyturn_files::{ReaderDir, read_private_json};
use parking_lot::{Mutex, RwLock};

use crate::{Error, Result};

/// An account, a validator or a reader, with the means to make its passes.
#[derive(Clone)]
pub struct Passholder {
    /// `None` for a validator or a reader.
    pub(crate) account: Option<AccountId>,
    means: Means,
    /// Whether its keys are a copy, which a change of keys leaves behind.
    is_copy: bool,
}

#[derive(Clone)]
enum Means {
    Keys { source: Arc<KeySource>, grant: Option<Box<(Owner, GrantPath)>> },
    Signed(Arc<SignedPass>),
}

/// Keys are read only once a node asks for a pass, and again if it refuses one.
struct KeySource {
    read: Box<dyn Fn() -> Result<Vec<Signer>> + Send + Sync>,
    /// The signers of the last pass that a node took, or else the first to try.
    chosen: Mutex<Option<Vec<Signer>>>,
}

impl KeySource {
    fn chosen(&self) -> Result<Vec<Signer>> {
        let mut chosen = self.chosen.lock();
        let first = || Ok(selections((self.read)()?).next().unwrap_or_default());
        let signers = chosen.take().map_or_else(first, Ok::<_, Error>)?;
        Ok(chosen.insert(signers).clone())
    }
}

impl Passholder {
    /// Each signer that `read` gives signs by itself.
    pub fn with_signers(
        account: Option<AccountId>,
        read: impl Fn() -> Result<Vec<Signer>> + Send + Sync + 'static,
    ) -> Self {
        let source = Arc::new(KeySource { read: Box::new(read), chosen: Mutex::default() });
        Self { account, means: Means::Keys { source, grant: None }, is_copy: false }
    }

    /// An account, or with `None` a validator. `keyring` lists its keys, or those of one of its holders.
    pub fn with_keys(
        account: Option<AccountId>,
        keyring: impl Fn() -> Result<Keyring> + Send + Sync + 'static,
    ) -> Self {
        Self::with_signers(account, move || Ok(each_alone(keyring()?)))
    }

    /// The reader whose keys `keyturn reader new` has put in `directory`.
    pub fn reader(directory: &Path) -> Self {
        let directory = ReaderDir::new(directory);
        Self::with_signers(None, move || Ok(vec![directory.signer()?]))
    }

    /// The bearer of the pass that `keyturn pass new` has written to `file`.
    pub fn from_file(file: &Path) -> Result<Self> {
        let TokenRequest { pass } = read_private_json(file, "a file from `keyturn pass new`")?;
        Ok(Self {
            account: pass.0.pass.account,
            means: Means::Signed(pass.0.into()),
            is_copy: false,
        })
    }

    /// For a frozen account, whose keys here are among the `new` ones that a proposal has granted it.
    pub fn claiming(mut self, new: Owner, path: GrantPath) -> Self {
        if let Means::Keys { grant, .. } = &mut self.means {
            *grant = Some((new, path).into());
        }
        self
    }

    /// The same keys, as those of a holder of the joint `account`. `None` unless they are an account's.
    pub fn holding(&self, account: AccountId) -> Option<Self> {
        let can = self.account.is_some() && matches!(self.means, Means::Keys { .. });
        can.then(|| Self { account: Some(account), ..self.clone() })
    }

    /// Whether its keys are too many for one pass. [`Self::sign`] then has the right ones only once
    /// [`Node::fetch_token`](crate::Node::fetch_token) has found out which those are.
    pub fn needs_a_node(&self) -> Result<bool> {
        let Means::Keys { source, .. } = &self.means else { return Ok(false) };
        Ok((source.read)()?.len() > MAX_PASS_SIGNERS)
    }

    /// A pass for `nodes`, which are base URLs. One from a file stays as it is. This may wait for a token
    /// or a signer.
    pub fn sign(&self, network: &Hash, nodes: Vec<String>, until_ms: u64) -> Result<TokenRequest> {
        let (source, grant) = match &self.means {
            Means::Signed(signed) => return Ok(TokenRequest { pass: Encoded((**signed).clone()) }),
            Means::Keys { source, grant } => (source, grant.as_deref().cloned()),
        };
        let signers = source.chosen()?;
        let pass = Pass { account: self.account, nodes, until_ms };
        // An old key that fails must not stop those that count.
        let sign = |it| try_signing(|| KeyProofs::sign(std::slice::from_ref(it), network, &pass));
        let (proofs, failures): (Vec<_>, Vec<_>) = signers.iter().map(sign).partition_result();
        if proofs.is_empty() {
            let cause =
                failures.first().map_or("there are no keys".to_owned(), ToString::to_string);
            return Err(Error::Unsigned(cause));
        }
        let proofs = KeyProofs(proofs.into_iter().flat_map(|it| it.0).collect());
        Ok(TokenRequest { pass: Encoded(SignedPass { pass, proofs, grant }) })
    }

    /// Reads its keys again, which may take a while. It gives itself with each selection of them that
    /// the `refused` pass did not cover.
    pub(crate) fn alternatives(&self, refused: &TokenRequest) -> Vec<Self> {
        let Means::Keys { source, grant } = &self.means else { return Vec::new() };
        let signed = &refused.pass.0.proofs.0;
        let is_new = |it: &Signer| signed.iter().all(|proof| proof.keys != it.keys());
        let with = |signers: Vec<Signer>| {
            let source =
                KeySource { read: Box::new(move || Ok(signers.clone())), chosen: None.into() };
            Self { means: Means::Keys { source: source.into(), grant: grant.clone() }, ..*self }
        };
        let all = selections((source.read)().unwrap_or_default());
        all.filter(|signers| signers.iter().any(is_new)).map(with).collect()
    }

    /// From now on it signs with the keys of that one of its [alternatives](Self::alternatives).
    pub(crate) fn settle_on(&self, taken: &Self) {
        if let (Means::Keys { source, .. }, Means::Keys { source: taken, .. }) =
            (&self.means, &taken.means)
        {
            *source.chosen.lock() = taken.chosen().ok();
        }
    }
}

/// Every key of `keyring` as a signer of its own, from the last.
pub fn each_alone(Keyring(keys): Keyring) -> Vec<Signer> {
    keys.into_iter().rev().map(Signer::from).collect()
}

/// The signers of one pass after another. Only the chain knows which keys count, and it may name any one of
/// each scheme. So each such choice is whole in one selection. Usually all keys fit in the first.
fn selections(signers: Vec<Signer>) -> impl Iterator<Item = Vec<Signer>> {
    let by_suite = signers.into_iter().into_group_map_by(Signer::suite).into_iter();
    let groups = Vec::from_iter(by_suite.sorted_by_key(|it| it.0).map(|it| it.1));
    let mut shares = Vec::from_iter(groups.iter().map(Vec::len));
    while shares.iter().sum::<usize>() > MAX_PASS_SIGNERS.max(shares.len()) {
        *shares.iter_mut().max().expect("there are some") -= 1;
    }
    let parts = groups
        .iter()
        .zip(shares)
        .map(|(group, share)| Vec::from_iter(group.chunks(share).map(<[Signer]>::to_vec)));
    Vec::from_iter(parts).into_iter().multi_cartesian_product().map(|parts| parts.concat())
}

/// The passholders that a client speaks for. Clones share them.
#[derive(Clone, Default)]
pub struct Passes(Arc<Holders>);

#[derive(Default)]
struct Holders {
    all: RwLock<Vec<Passholder>>,
    /// Whether [`Passes::only`] has named one.
    is_fixed: AtomicBool,
    /// Whether a verified committee is closed.
    is_closed: AtomicBool,
}

impl Passes {
    /// Speaks for `holder` alone, and for the joint accounts that it holds. From now on [`Self::add`] does
    /// nothing.
    pub fn only(&self, holder: Passholder) {
        self.only_these(vec![holder]);
    }

    /// As [`Self::only`], for several. The first speaks for joint accounts.
    pub fn only_these(&self, holders: Vec<Passholder>) {
        *self.0.all.write() = holders;
        self.0.is_fixed.store(true, Relaxed);
    }

    /// Also speaks for `holder`, in place of any other of that account. A wallet that pays adds itself.
    pub fn add(&self, holder: Passholder) {
        if !self.0.is_fixed.load(Relaxed) {
            self.insert(holder);
        }
    }

    /// As [`Self::add`], unless it can already read that account's keys where they are kept.
    pub(crate) fn add_copy(&self, account: AccountId, keyring: Keyring) {
        if !self.0.all.read().iter().any(|it| it.account == Some(account) && !it.is_copy) {
            let holder = Passholder::with_keys(Some(account), move || Ok(keyring.clone()));
            self.add(Passholder { is_copy: true, ..holder });
        }
    }

    pub(crate) fn insert(&self, holder: Passholder) {
        let mut all = self.0.all.write();
        all.retain(|it| it.account != holder.account);
        all.push(holder);
    }

    pub(crate) fn has(&self, account: Option<AccountId>) -> bool {
        self.0.all.read().iter().any(|it| it.account == account)
    }

    pub(crate) fn note_closed(&self) {
        self.0.is_closed.store(true, Relaxed);
    }

    pub(crate) fn is_closed(&self) -> bool {
        self.0.is_closed.load(Relaxed)
    }

    /// The accounts whose tokens do not fit in a request about anything, newest first.
    pub(crate) fn left_out(&self) -> Vec<AccountId> {
        self.0.all.read().iter().rev().skip(MAX_TOKENS).filter_map(|it| it.account).collect()
    }

    /// Whose tokens go with a request about these accounts, or with none about anything.
    pub(crate) fn for_request(&self, about: &[AccountId], may_guess: bool) -> Vec<Passholder> {
        let all = self.0.all.read();
        if let Some(overseer) = all.iter().find(|it| it.account.is_none()) {
            return vec![overseer.clone()];
        }
        let newest = all.iter().rev().take(MAX_TOKENS).cloned();
        let holder_of = |id: &AccountId| {
            let own = all.iter().find(|it| it.account == Some(*id)).cloned();
            // It may be a joint account, which only its node can tell.
            own.or_else(|| all.first()?.holding(*id).filter(|_| may_guess))
        };
        let holders = Vec::from_iter(about.iter().filter_map(holder_of).take(MAX_TOKENS));
        if about.is_empty() { newest.collect() } else { holders }
    }
}

impl fmt::Debug for Passes {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.0.all.read().iter()).finish()
    }
}

impl fmt::Debug for Passholder {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Passholder").field(&self.account).finish()
    }
}

#[cfg(test)]
mod tests {
    use keyturn_crypto::{Scheme, SecretKey};

    use super::*;

    #[test]
    fn every_choice_of_one_key_a_scheme_is_whole_in_some_pass() {
        let schemes = [Scheme::ED25519, Scheme::ML_DSA_65, "ml-dsa-87".parse().unwrap()];
        for (counts, passes) in [([9, 9, 6], 1), ([1, 30, 0], 2), ([25, 13, 9], 16)] {
            let of_scheme = |(scheme, count)| {
                Vec::from_iter((0..count).map(|it| SecretKey::from_seed(scheme, &[it; 32])))
            };
            let keys = schemes.into_iter().zip(counts).filter(|it| it.1 > 0).map(of_scheme);
            let keys = Vec::from_iter(keys);
            let all = Vec::from_iter(selections(each_alone(Keyring(keys.concat()))));
            assert_eq!(all.len(), passes);
            assert!(all.iter().all(|it| it.len() <= MAX_PASS_SIGNERS));
            for choice in keys.iter().multi_cartesian_product() {
                let has = |signers: &[Signer], key: &SecretKey| {
                    signers.iter().any(|it| it.secrets()[0].public() == key.public())
                };
                assert!(all.iter().any(|it| choice.iter().all(|key| has(it, key))));
            }
        }
    }
}
