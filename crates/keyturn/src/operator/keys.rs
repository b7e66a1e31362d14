//! The life of a validator's keys: registration, rotation and replacement.

use keyturn_chain::Height;
use keyturn_chain::control::view::{
    GovernanceView, KeyState, KeyView, PendingView, Stage, ValidatorView,
};
use keyturn_chain::control::{Refusal, Replacement};
use keyturn_crypto::{Keyring, PublicKey, Rule, Scheme, Signer, Suite};
use keyturn_node::home::KeyFile;
use keyturn_store::KnownKeys;

use super::link::PAUSE;
use super::{OperatorClient, Outcome, REFUSED, proposals, signed};
use crate::failure::{BAD_INPUT, Result, WithCode, failure};

/// More than a node that has its keys takes to vote, even just after a restart.
const VOTES_WITHIN_BLOCKS: u64 = 20;

const NOT_REGISTERED: &str = "the key is no longer registered";

impl OperatorClient {
    /// Registers a new key of `scheme`, unless one that this home holds is registered.
    pub async fn register(&self, scheme: Scheme) -> Result<(KeyFile, Outcome)> {
        match self.registered(scheme).await? {
            (Some(file), view) => Ok((file, self.unchanged(&view))),
            // A key that the chain has never seen may have been stolen, and no replacement voids it.
            (None, _) => self.rotate(scheme).await,
        }
    }

    /// As [`Self::register`], but it takes a key that was made beforehand, if there is one. This is
    /// for test networks, whose nodes may run in copies of the homes and would lack any later key.
    pub async fn register_prepared(&self, scheme: Scheme) -> Result<(KeyFile, Outcome)> {
        // A key of a scheme that was once dropped has had its day.
        let in_force =
            Vec::from_iter(self.link.eras().await?.iter().map(|era| era.suite.contains(scheme)));
        let was_dropped = in_force.windows(2).any(|step| step == [true, false]);
        match (self.registered(scheme).await?, self.files(scheme)?.pop().filter(|_| !was_dropped)) {
            ((Some(file), view), _) => Ok((file, self.unchanged(&view))),
            ((None, view), Some(file)) => {
                self.send_registration(view, &file).await.map(|outcome| (file, outcome))
            }
            ((None, _), None) => self.rotate(scheme).await,
        }
    }

    /// The home's key of `scheme` that is registered, if any, and the view that says so.
    async fn registered(&self, scheme: Scheme) -> Result<(Option<KeyFile>, GovernanceView)> {
        let view = self.fit_to_register(self.view().await?)?;
        let files = self.files(scheme)?;
        let registered =
            |view: &GovernanceView| files.iter().rfind(|it| self.state(view, it).is_some());
        let view =
            self.fit_to_register(self.confirm(view, |view| registered(view).is_some()).await?)?;
        Ok((registered(&view).cloned(), view))
    }

    pub fn has_key_of(&self, scheme: Scheme) -> Result<bool> {
        Ok(!self.files(scheme)?.is_empty())
    }

    /// Makes a key for [`Self::register_prepared`], unless the home has one of `scheme`.
    pub fn prepare_key(&self, scheme: Scheme) -> Result<()> {
        if !self.has_key_of(scheme)? {
            self.keys.generate(scheme)?;
        }
        Ok(())
    }

    /// Registers a new key of `scheme`. It replaces the present one once the node reports ready.
    pub async fn rotate(&self, scheme: Scheme) -> Result<(KeyFile, Outcome)> {
        let view = self.fit_to_register(self.view().await?)?;
        require_use_for(&view, scheme)?;
        // A node reports ready for no new key while a present one is only in its signer's memory.
        let stored = self.keys.list().code(BAD_INPUT)?.into_iter().map(|file| file.secret);
        self.author_from(&view, &Keyring(stored.collect()))?;
        // On disk first: the chain must never hold a key that a crash could have lost.
        let file = self.generate(&view, scheme)?;
        // The operator may have no right to data/. Only a vacant seat needs the list.
        let _ = KnownKeys::beside(&self.home.data_dir()).add(&[file.secret.public().fingerprint()]);
        // The key stays whatever the answer: whoever has the signed registration can still submit it.
        let outcome = self.send_registration(view, &file).await?;
        Ok((file, outcome))
    }

    async fn send_registration(&self, view: GovernanceView, file: &KeyFile) -> Result<Outcome> {
        let sent = self.submit(view, |author| author.registration(&file.secret)).await;
        // If the answer to an attempt was lost, the next one may be refused because that one worked.
        if sent.is_err()
            && let Ok(view) = self.view().await
            && self.state(&view, file).is_some()
        {
            return Ok(Outcome { changed: true, ..self.unchanged(&view) });
        }
        sent
    }

    /// Fails if the pending proposal would erase the key that was registered by the height `since`, or a
    /// lost one would take force. A registration is still worth making then, since it counts if that
    /// change is postponed or cancelled.
    pub async fn require_to_last(&self, file: &KeyFile, since: Height) -> Result<()> {
        let view = self.link.watch(|view| Ok((view.height >= since).then(|| view.clone()))).await?;
        let own = self.standing(&view)?;
        if own.state_of(file.secret.public()).is_none() {
            return Err(failure(REFUSED, NOT_REGISTERED));
        }
        self.require_scheduled_key(&view, own, file.secret.public()).await?;
        let Some(pending) = view.pending.as_ref().filter(|it| erases_keys(&view, it, own)) else {
            return Ok(());
        };
        let cause = format!(
            "the key is registered, but the proposal {} erases it if it activates at height {}. Have \
             it cancelled, or else ask for a grant of new keys afterwards",
            pending.terms.proposal, pending.terms.activation_height
        );
        Err(failure(REFUSED, cause))
    }

    /// Fails if a lost key of the scheme of `key` is scheduled, and no decline or registration keeps it out.
    async fn require_scheduled_key(
        &self,
        view: &GovernanceView,
        own: &ValidatorView,
        key: &PublicKey,
    ) -> Result<()> {
        let (scheme, files) = (key.scheme, self.files(key.scheme)?);
        let lost = |state| {
            own.keys
                .iter()
                .find(|it| (it.scheme, it.state) == (scheme, state) && is_missing(it, &files))
        };
        let can_decline = own.keyed && view.version.has(Rule::DeclinedKeys);
        if can_decline && lost(KeyState::Registered).is_some() {
            self.require_node_to_decline(scheme).await?;
        }
        // A registration in an epoch's last block comes too late, and is first seen after the switch.
        let is_late = can_decline && own.state_of(key) == Some(KeyState::Registered);
        let in_force = lost(KeyState::Active).filter(|_| is_late);
        let Some(lost) = lost(KeyState::Scheduled).or(in_force) else { return Ok(()) };
        if can_decline {
            return self.await_turning_from(lost, view.height).await;
        }
        let cause = format!(
            "the next committee has a key of {scheme} that this home lacks, and no other can take its \
             place. Put its file back, or ask for new keys with `key replace`"
        );
        Err(failure(REFUSED, cause))
    }

    /// Before the cut-off there is nothing to decline yet, and the node may have reported the lost key.
    async fn require_node_to_decline(&self, scheme: Scheme) -> Result<()> {
        let members = self.link.validators().await?.validators;
        if members.iter().any(|it| it.validator == self.validator && (it.voting || it.unknown)) {
            return Ok(());
        }
        let cause = format!(
            "a key of {scheme} that this home lacks is registered, and can take force unless its node \
             declines that. Start the node, or put the file back"
        );
        Err(failure(REFUSED, cause))
    }

    /// Waits until the validator has declined the candidate that has the `lost` key, or has registered
    /// over that key with no acceptance. A node that runs declines within a few blocks of `since`.
    async fn await_turning_from(&self, lost: &KeyView, since: Height) -> Result<()> {
        let has_turned = |view: &GovernanceView| {
            let keys = &self.standing(view)?.keys;
            let state =
                keys.iter().find(|it| it.fingerprint == lost.fingerprint).map(|it| it.state);
            let is_overwritten =
                keys.iter().any(|it| (it.scheme, it.state) == (lost.scheme, KeyState::Registered));
            let is_kept_out = view.candidate.as_ref().is_some_and(|it| {
                it.declined.contains(&self.validator)
                    || (is_overwritten && !it.accepted.contains(&self.validator))
            });
            let remedy = match state {
                Some(KeyState::Active) => {
                    "has taken force. Put its file back, or ask for new keys with `key replace`"
                }
                Some(KeyState::Scheduled) if !is_kept_out => {
                    if view.height.since(since) <= VOTES_WITHIN_BLOCKS {
                        return Ok(None);
                    }
                    "takes force with the next committee, unless its node declines that. Start the node, or put the file back"
                }
                _ => return Ok(Some(())),
            };
            Err(failure(REFUSED, format!("a key of {} that this home lacks {remedy}", lost.scheme)))
        };
        self.link.watch(has_turned).await
    }

    /// Waits until the committee holds `file`'s key, and the validator's own node votes with it.
    pub async fn until_active(&self, file: &KeyFile) -> Result<()> {
        let is_active = |view: &GovernanceView| match self.state(view, file) {
            Some(state) => Ok((state == KeyState::Active).then_some(view.height)),
            None => Err(failure(REFUSED, NOT_REGISTERED)),
        };
        let since = self.link.watch(is_active).await?;
        // A late key enters the committee with no report that its node can use it.
        loop {
            let status = self.link.status().await?;
            let absence = if status.validator == Some(self.validator) {
                // A standby shares its signer, which has just signed with the key, with the node that votes.
                if status.standby {
                    return Ok(());
                }
                (!status.voting).then(|| status.reason.unwrap_or_default())
            } else {
                self.absence().await?
            };
            // Until a later block, the node may speak of a height that had the old keys.
            if absence.is_none() && status.height > since {
                return Ok(());
            }
            if let Some(why) = absence
                && status.caught_up
                && status.height.since(since) > VOTES_WITHIN_BLOCKS
            {
                let hint =
                    "it must run, and be able to read the key's file, under the same passphrase";
                let message = format!(
                    "the key is in the committee, but the node does not vote: {why}; {hint}"
                );
                return Err(failure("missing_key", message));
            }
            tokio::time::sleep(PAUSE).await;
        }
    }

    /// Why another's node does not see the validator vote, unless it does.
    async fn absence(&self) -> Result<Option<String>> {
        let (committee, url) = (self.link.validators().await?, self.link.node().url());
        match committee.validators.iter().find(|it| it.validator == self.validator) {
            Some(own) if own.voting => Ok(None),
            Some(own) if own.unknown => {
                let message = format!(
                    "the key is in the committee, but {url} cannot see whether the node votes with it: ask a validator's node"
                );
                Err(failure(BAD_INPUT, message))
            }
            _ => Ok(Some(format!("{url} sees no votes of it"))),
        }
    }

    /// Makes a whole set of new keys, for another validator to propose.
    pub async fn replacement(&self) -> Result<Replacement> {
        // These keys take the seat with no report that its node can open them.
        if let Some(dir) = self.keys.key_dir() {
            dir.require_all_under_passphrase().code(BAD_INPUT)?;
        }
        let view = self.view().await?;
        self.standing(&view)?;
        let make = |&scheme| Ok(self.generate(&view, scheme)?.secret);
        let secrets = view.suite.schemes().iter().map(make).collect::<Result<Vec<_>>>()?;
        let signer = Signer::new(secrets)?;
        signed(|| Replacement::sign(&self.network, self.validator, &signer))
    }

    /// If a key that the chain knows is lost, the new one is numbered by the height. It would
    /// otherwise get the lost file's name, and that file's backup could replace it.
    fn generate(&self, view: &GovernanceView, scheme: Scheme) -> Result<KeyFile> {
        // A damaged file is no reason to make no new key.
        let files = self.keys.list().unwrap_or_default();
        let is_lost = |key: &KeyView| key.scheme == scheme && is_missing(key, &files);
        // The chain lists no keys of a validator that missed a migration, so any may be lost.
        let listed = &self.standing(view)?.keys;
        let has_lost = listed.is_empty() || listed.iter().any(is_lost);
        let height = u32::try_from(view.height.next().0).unwrap_or(u32::MAX);
        self.keys.generate_from(scheme, if has_lost { height } else { 0 })
    }

    /// Gives `view` back, unless a registration would not outlast its pending proposal.
    fn fit_to_register(&self, view: GovernanceView) -> Result<GovernanceView> {
        if proposals::replaced_next(&view).contains(&self.validator) {
            let cause = "the pending proposal replaces this validator's keys, and voids those that it \
                         has registered. Register after its activation";
            return Err(failure(REFUSED, cause));
        }
        Ok(view)
    }

    /// The validator's keys of `scheme`, to register or to erase.
    pub(super) fn files(&self, scheme: Scheme) -> Result<Vec<KeyFile>> {
        keyturn_files::require_no_wallet(self.home.dir()).code(BAD_INPUT)?;
        let mut files = self.keys.list().code(BAD_INPUT)?;
        files.retain(|file| file.secret.public().scheme == scheme);
        Ok(files)
    }

    fn state(&self, view: &GovernanceView, file: &KeyFile) -> Option<KeyState> {
        self.registration(view, file.secret.public())
    }

    /// The state of `key`, if the validator has it. A proposal that names it may never pass.
    pub(super) fn registration(&self, view: &GovernanceView, key: &PublicKey) -> Option<KeyState> {
        view.validator(self.validator)?.state_of(key).filter(|state| *state != KeyState::Proposed)
    }
}

fn is_missing(key: &KeyView, files: &[KeyFile]) -> bool {
    files.iter().all(|file| file.secret.public().fingerprint() != key.fingerprint)
}

/// Whether the committee that `pending` plans has no keys for `own`, and no registration can mend that.
fn erases_keys(view: &GovernanceView, pending: &PendingView, own: &ValidatorView) -> bool {
    let lagging = pending.not_ready.iter().find(|it| it.validator == own.validator);
    let (Some(lagging), Some(parameters), false) = (lagging, &view.parameters, own.registered)
    else {
        return false;
    };
    let mut schemes = pending.terms.suite.schemes().iter();
    let is_locked = pending.state == Stage::Locked;
    if own.keyed {
        let is_whole = schemes.all(|scheme| own.keys.iter().any(|key| key.scheme == *scheme));
        return is_locked && is_whole && !lagging.done;
    }
    let ends_window =
        parameters.late_keys_until.is_none_or(|end| end <= pending.terms.activation_height);
    // A late validator can register no key of a further scheme.
    let comes_first = pending.cut_off <= view.next_cut_off;
    ends_window && (is_locked || (comes_first && schemes.any(|it| !view.suite.contains(*it))))
}

/// The chain takes a key of a scheme that cannot vote, and its operator would count on that key.
fn require_use_for(view: &GovernanceView, scheme: Scheme) -> Result<()> {
    if view.retired.contains(&scheme) {
        return Err(failure(REFUSED, Refusal::RetiredScheme.to_string()));
    }
    if scheme.entry().is_some() && !Suite::single(scheme).can_vote() {
        let voting = Scheme::known().filter(|it| Suite::single(it.scheme).can_vote());
        let names = Vec::from_iter(voting.map(|it| it.name)).join(", ");
        let cause = format!("{scheme} signs too slowly for votes. A validator can use {names}");
        return Err(failure(REFUSED, cause));
    }
    Ok(())
}
