//! Registering and rotating keys.

use keyturn_chain::ValidatorId;
use keyturn_chain::control::{Refusal, Registration, Ruling};
use keyturn_crypto::{Hash, KeyError, PublicKey, Rule};

use crate::{Governance, Judgement, require};

impl Governance {
    pub(crate) fn register(
        &mut self,
        validator: ValidatorId,
        sequence: u64,
        registration: &Registration,
    ) -> Judgement {
        let key = &registration.key;
        require(
            !(self.has(Rule::LateKeyWindow) && self.is_keyless(validator)),
            Refusal::WindowClosed,
        )?;
        if self.keys_of(validator).any(|own| own == key) {
            return Ok(Ruling::Unchanged);
        }
        self.check_new_key(key)?;
        registration.verify(&self.network, validator, sequence).map_err(|_| Refusal::BadProof)?;
        if self.keys_of(validator).any(|own| own.scheme == key.scheme) {
            let epoch = self.epochs.of(self.height);
            let last = self.record_mut(validator).rotated.insert(key.scheme, epoch);
            require(last != Some(epoch), Refusal::RotatedThisEpoch)?;
        }
        self.record_mut(validator).registered.insert(key.scheme, key.clone());
        self.used_keys.insert(key.fingerprint());
        Ok(Ruling::Applied)
    }

    /// Whether `validator` has keys of a scheme, scheduled or registered, of which its node can use
    /// none, or a scheduled key that it cannot use, and so cannot sign a report with. `usable` has the
    /// fingerprints of those that it can.
    pub fn has_unusable_key(&self, validator: ValidatorId, usable: &[Hash]) -> bool {
        let can_use = |scheme| {
            self.keys_of(validator)
                .any(|it| it.scheme == scheme && usable.contains(&it.fingerprint()))
        };
        let committees = self.candidate().into_iter().chain([self.upcoming()]);
        let mut scheduled =
            committees.filter_map(|it| it.member(validator)).flat_map(|it| it.keys.iter());
        scheduled.any(|key| !usable.contains(&key.fingerprint()))
            || self.keys_of(validator).any(|key| !can_use(key.scheme))
    }

    pub(crate) fn check_new_key(&self, key: &PublicKey) -> Result<(), Refusal> {
        key.check(self.committee.version).map_err(|error| match error {
            KeyError::OutsideVersion(..) => Refusal::OutsideVersion,
            KeyError::Weak(_) => Refusal::WeakKey,
        })?;
        let upcoming = self.upcoming();
        let is_gone =
            upcoming.retired().contains(&key.scheme) && !upcoming.suite.contains(key.scheme);
        require(!is_gone, Refusal::RetiredScheme)?;
        let may_repeat = upcoming.may_repeat(key, self.committee.version);
        require(may_repeat || !self.is_taken(key), Refusal::DuplicateKey)
    }

    /// A candidate's keys count as used only once it takes over, but nobody else may get them before.
    fn is_taken(&self, key: &PublicKey) -> bool {
        let mut coming = self.candidate().into_iter().flat_map(|candidate| &candidate.members);
        self.used_keys.contains(&key.fingerprint())
            || coming.any(|member| member.keys.get(key.scheme) == Some(key))
    }

    /// `validator`'s keys in the upcoming committee, then those that wait to enter one.
    pub(crate) fn keys_of(&self, validator: ValidatorId) -> impl Iterator<Item = &PublicKey> {
        let scheduled = self.upcoming().member(validator).into_iter();
        let registered = self.records.get(&validator).into_iter();
        let registered = registered.flat_map(|record| record.registered.values());
        scheduled.flat_map(|member| member.keys.iter()).chain(registered)
    }
}
