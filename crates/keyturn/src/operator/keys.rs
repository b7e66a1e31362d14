//! The life of a validator's keys: registration, rotation, replacement and erasure.

use keyturn_chain::Committee;
use keyturn_chain::control::view::{GovernanceView, KeyState};
use keyturn_chain::control::{Refusal, Replacement};
use keyturn_crypto::{Scheme, Signer};
use keyturn_node::home::KeyFile;
use keyturn_signer::has_known_owner;

use super::link::PAUSE;
use super::{OperatorClient, Outcome, REFUSED, signed};
use crate::failure::{BAD_INPUT, Result, WithCode, code_of, failure};
use crate::output::progress;

/// More than a node that has its keys takes to vote, even just after a restart.
const VOTES_WITHIN_BLOCKS: u64 = 20;

impl OperatorClient {
    /// Registers a key of `scheme`, unless one that this home holds is registered.
    pub async fn register(&self, scheme: Scheme) -> Result<(KeyFile, Outcome)> {
        let view = self.view().await?;
        let mut files = self.files(scheme)?;
        if let Some(file) = files.iter().rfind(|file| self.state(&view, file).is_some()) {
            return Ok((file.clone(), self.unchanged(&view)));
        }
        // Where a key may repeat, the chain would not refuse one that has been retired.
        let may_be_spent =
            |file: &KeyFile| Committee::may_repeat(file.secret.public(), view.version, view.suite);
        files.retain(|file| has_known_owner(file) && !may_be_spent(file));
        if let Some(file) = files.pop() {
            let registered = self.submit(view, |author| author.register(&file.secret)).await;
            // The key of a scheme that was once dropped never counts again.
            let spent = Refusal::DuplicateKey.to_string();
            if !registered.as_ref().is_err_and(|error| error.to_string().contains(&spent)) {
                return Ok((file, registered?));
            }
        }
        self.rotate(scheme).await
    }

    /// Registers a new key of `scheme`. It replaces the present one once the node reports ready.
    pub async fn rotate(&self, scheme: Scheme) -> Result<(KeyFile, Outcome)> {
        let view = self.view().await?;
        self.author(&view)?;
        // On disk first: the chain must never hold a key that a crash could have lost.
        let file = self.keys.generate(scheme)?;
        let registered = self.submit(view, |author| author.register(&file.secret)).await;
        if registered.as_ref().is_err_and(|error| code_of(error) == REFUSED)
            && has_known_owner(&file)
            && self.state(&self.view().await?, &file).is_none()
        {
            self.keys.erase(&file)?;
        }
        Ok((file, registered?))
    }

    /// Waits until the committee holds `file`'s key, and the validator's own node votes with it.
    pub async fn until_active(&self, file: &KeyFile) -> Result<()> {
        let is_active = |view: &GovernanceView| match self.state(view, file) {
            Some(state) => Ok((state == KeyState::Active).then_some(view.height)),
            None => Err(failure(REFUSED, "the key is no longer registered")),
        };
        let since = self.link.watch(is_active).await?;
        // A late key enters the committee with no report that its node can use it.
        loop {
            let status = self.link.status().await?;
            if status.voting || status.validator != Some(self.validator) {
                return Ok(());
            }
            if status.caught_up && status.height.since(since) > VOTES_WITHIN_BLOCKS {
                let why = status.reason.unwrap_or_default();
                let hint = "it must be able to read the key's file, under the same passphrase";
                let message = format!(
                    "the key is in the committee, but the node does not vote: {why}; {hint}"
                );
                return Err(failure("missing_key", message));
            }
            tokio::time::sleep(PAUSE).await;
        }
    }

    /// Makes a whole set of new keys, for another validator to propose.
    pub async fn replacement(&self) -> Result<Replacement> {
        let view = self.view().await?;
        self.standing(&view)?;
        let make = |&scheme| Ok(self.keys.generate(scheme)?.secret);
        let secrets = view.suite.schemes().iter().map(make).collect::<Result<Vec<_>>>()?;
        let signer = Signer::new(secrets)?;
        signed(|| Replacement::sign(&self.network, self.validator, &signer))
    }

    /// Erases the key of `scheme` with this `number`, or else all that have had their day.
    pub async fn retire(&self, scheme: Scheme, number: Option<u32>) -> Result<Vec<KeyFile>> {
        // A node that is cut off would speak of a schedule that has since moved on.
        self.link.until_current().await?;
        let view = self.view().await?;
        let mut files = self.files(scheme)?;
        let needed = files.iter().filter_map(|file| Some((file, self.state(&view, file)?)));
        let needed: Vec<_> = needed.map(|(file, state)| (file.number, state)).collect();
        let obstacle = |file: &KeyFile| match needed.iter().find(|(n, _)| *n == file.number) {
            Some((_, state)) => Some(format!("is still needed: it is {state}")),
            None if !has_known_owner(file) => Some(
                "names no owner, so it may be another signer's or a wallet's; if it is not, \
                 erase it with the token's own tool"
                    .to_owned(),
            ),
            // It may be on its way into a registration or a proposal.
            None if number.is_none()
                && view.suite.contains(scheme)
                && view.validator(self.validator).is_some()
                && needed.iter().all(|(n, _)| *n < file.number) =>
            {
                Some("is newer than any in use; to erase it, name it with --number".to_owned())
            }
            None => None,
        };
        files.retain(|file| number.is_none_or(|number| number == file.number));
        let (spent, kept): (Vec<_>, Vec<_>) =
            files.into_iter().partition(|f| obstacle(f).is_none());
        if let (true, Some(file)) = (spent.is_empty(), kept.first()) {
            let why = obstacle(file).unwrap_or_default();
            return Err(failure(REFUSED, format_args!("{} {why}", file.path.display())));
        }
        for file in kept.iter().filter(|file| !has_known_owner(file)) {
            progress(format_args!(
                "{} {}",
                file.path.display(),
                obstacle(file).unwrap_or_default()
            ));
        }
        spent.iter().try_for_each(|file| self.keys.erase(file))?;
        Ok(spent)
    }

    fn files(&self, scheme: Scheme) -> Result<Vec<KeyFile>> {
        let mut files = self.keys.list().code(BAD_INPUT)?;
        files.retain(|file| file.secret.public().scheme == scheme);
        Ok(files)
    }

    fn state(&self, view: &GovernanceView, file: &KeyFile) -> Option<KeyState> {
        view.validator(self.validator)?.state_of(file.secret.public())
    }
}
