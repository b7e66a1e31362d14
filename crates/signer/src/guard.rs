//! The signer's guard, by which it never equivocates whatever a node asks, and what that vouches for.

use std::io;
use std::path::Path;

use anyhow::{Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::control::Word;
use keyturn_chain::{Height, Statement, ValidatorId, Vote};
use keyturn_consensus::{SeatIds, Warrant};
use keyturn_crypto::registry::Claim;
use keyturn_crypto::{Hash, PublicKey, Signatures, Signer, Unsigned};
use keyturn_storage::{Denied, Log, Recovered};
use keyturn_store::{Coverage, Label, SigningRecord};

use crate::Mirrored;
use crate::refusal::Reason;

/// Where a guard keeps its votes.
pub trait GuardLog: Log {
    /// Durably.
    fn set_label(&mut self, label: &Label) -> io::Result<()>;

    /// The same, but a failure that has left the log as it was is no error.
    fn try_label(&mut self, label: &Label) -> io::Result<()> {
        self.set_label(label)
    }
}

/// One validator's votes of the two newest heights, under any keys.
pub struct Guard<L = Mirrored> {
    record: L,
    /// Its votes' `signer` means nothing, since earlier releases were not told whose keys they held.
    held: keyturn_storage::Guard,
    /// Whose votes these are. Only a vote settles that, since any node can name a validator, but
    /// asks for votes only under the keys that the chain has for it.
    validator: Option<ValidatorId>,
    /// The validator that the node which is served has named.
    pub(crate) serving: Option<ValidatorId>,
    coverage: Coverage,
    /// While it has no vote: the keys that its signer has made. If there are any, it covers no others.
    fresh_keys: Vec<Hash>,
    /// The height of the first vote that this process has signed.
    began_at: Option<Height>,
    /// No earlier process of the signer has signed at this height or above.
    whole_from: Option<Height>,
    /// After a failed write, what the file holds is unknown.
    is_broken: bool,
}

/// What a guard gives to a node that it begins to serve.
#[derive(Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Guarded {
    pub votes: Vec<Vote>,
    /// What its files say.
    pub coverage: Coverage,
    /// Whether the signer's process has itself seen all that was signed at their heights or above.
    pub is_whole: bool,
    /// Or else the height from which it has, if a node has found that out.
    pub whole_from: Option<Height>,
    /// If there are any, `coverage` holds only for a validator that votes with one of these keys.
    pub fresh_keys: Vec<Hash>,
    /// They travel apart, since release 0.3 knows none.
    #[borsh(skip)]
    pub ids: Option<SeatIds>,
}

impl Guarded {
    /// Whether it lacks the validator's `vote`, though it says that it has all of that height.
    pub fn wrongly_lacks(&self, vote: Statement) -> bool {
        let lowest = self.votes.iter().map(|it| it.statement.height).min();
        // Beside an empty guard, a vote is by older keys than those that it names.
        self.coverage == Coverage::All
            && self.fresh_keys.is_empty()
            && Some(vote.height) >= lowest
            && self.votes.iter().all(|it| it.statement != vote)
    }

    /// The same, with `signer` named in each vote.
    pub fn by(self, signer: ValidatorId) -> Self {
        Self { votes: self.votes.into_iter().map(|vote| Vote { signer, ..vote }).collect(), ..self }
    }
}

impl Guard {
    pub fn init(dir: &Path, coverage: Coverage) -> io::Result<()> {
        SigningRecord::init_as(
            dir,
            &Label { coverage, signer: Mirrored::signer_in(dir), ..Label::default() },
        )
    }

    pub fn open(dir: &Path) -> Result<Self> {
        let (record, recovered, label) = Mirrored::open(dir)?;
        Ok(Self::new(record, &recovered, label))
    }
}

impl<L: GuardLog> Guard<L> {
    /// `recovered` and `label` are all that `record` holds.
    pub fn new(record: L, recovered: &Recovered, label: Label) -> Self {
        let Label { coverage, fresh_keys, validator, .. } = label;
        Self {
            record,
            held: keyturn_storage::Guard::new(recovered),
            validator,
            serving: None,
            coverage,
            fresh_keys,
            began_at: None,
            whole_from: None,
            is_broken: false,
        }
    }

    pub fn record(&self) -> &L {
        &self.record
    }

    pub fn votes(&self) -> &[Vote] {
        self.held.votes()
    }

    pub fn newest(&self) -> Height {
        self.held.newest()
    }

    pub fn ids(&self) -> Option<&SeatIds> {
        self.held.ids()
    }

    pub fn guarded(&self) -> Guarded {
        Guarded {
            votes: self.votes().to_vec(),
            ids: self.ids().cloned(),
            coverage: self.coverage,
            is_whole: self.is_whole(),
            whole_from: self.whole_from,
            fresh_keys: self.fresh_keys.clone(),
        }
    }

    /// A snapshot of the disk that was put back leaves no trace. So the guard answers only for heights
    /// that this process has seen from their beginning.
    fn is_whole(&self) -> bool {
        self.began_at.is_some_and(|began_at| began_at < self.newest().back(1))
    }

    /// A node that started after this process has found that nothing had been signed at `height` or above.
    pub fn on_settled(&mut self, height: Height) {
        self.whole_from.get_or_insert(height);
    }

    /// A node has seen a vote that the guard lacks, so it counts as reset.
    pub fn on_lacking_vote(&mut self) -> io::Result<()> {
        (self.began_at, self.whole_from) = (None, None);
        let was_broken = std::mem::replace(&mut self.is_broken, true);
        self.held.forget_earlier_ids(&mut self.record)?;
        self.is_broken = was_broken;
        self.cover(Coverage::Unknown)
    }

    /// Another validator's node would take these votes for its own, and for all that it has signed.
    pub fn require_validator(&self, named: ValidatorId) -> Result<()> {
        let own = self.validator.unwrap_or(named);
        ensure!(
            own == named,
            Reason::WrongValidator.because(format_args!(
                "it has voted for validator {own}, and this node is validator {named}. Correct \
                 signer.json or config.toml. If validator {own} has left, stop its nodes and run \
                 `keyturn signer reset-guard`"
            ))
        );
        Ok(())
    }

    /// The signer has made `key`, which so has never signed. It `is_first` if there is no other.
    pub fn on_new_key(&mut self, key: &PublicKey, is_first: bool) -> io::Result<()> {
        if !self.votes().is_empty() || (!is_first && self.fresh_keys.is_empty()) {
            return Ok(());
        }
        self.relabel(Coverage::All, [&self.fresh_keys[..], &[key.fingerprint()]].concat())
    }

    fn cover(&mut self, coverage: Coverage) -> io::Result<()> {
        self.relabel(coverage, Vec::new())
    }

    fn relabel(&mut self, coverage: Coverage, fresh_keys: Vec<Hash>) -> io::Result<()> {
        let label = Label { coverage, fresh_keys, ..self.label() };
        if label != self.label() {
            let was_broken = std::mem::replace(&mut self.is_broken, true);
            self.record.set_label(&label)?;
            (self.coverage, self.fresh_keys, self.is_broken) =
                (coverage, label.fresh_keys, was_broken);
        }
        Ok(())
    }

    fn label(&self) -> Label {
        let Self { coverage, validator, .. } = *self;
        Label { coverage, validator, fresh_keys: self.fresh_keys.clone(), ..Label::default() }
    }

    pub fn require_working(&self) -> Result<()> {
        ensure!(
            !self.is_broken,
            Reason::Disk.because("the guard could not be written; restart the signer")
        );
        Ok(())
    }

    /// See [`keyturn_storage::Guard::allow_notice`].
    pub fn allow_notice(&mut self, word: Word) -> Result<()> {
        // A guard that cannot be written may still decline.
        if !matches!(word, Word::Decline { .. }) {
            self.require_working()?;
        }
        let allowed = self.held.allow_notice(&mut self.record, word);
        self.is_broken |= allowed.is_err();
        Ok(allowed??)
    }

    /// Signs `message`, which is the vote on `statement`, once that is on disk.
    pub fn sign(
        &mut self,
        (statement, warrant): (Statement, Warrant),
        message: &[u8],
        keys: &Signer,
    ) -> Result<Signatures> {
        self.require_working()?;
        self.held.check(&statement, warrant)?;
        let height = statement.height;
        if !self.fresh_keys.is_empty()
            && keys.keys().iter().all(|key| !self.fresh_keys.contains(&key.fingerprint()))
        {
            // Rule R12: these keys came from elsewhere, and may have signed there.
            self.cover(Coverage::Unknown)?;
        }
        self.is_broken = true;
        if self.validator.is_none() && self.serving.is_some() {
            self.validator = self.serving;
            self.record.try_label(&self.label())?;
        }
        let mut is_new = false;
        let sign = |held: &[Vote]| -> Result<Vote, Unsigned> {
            let is_it =
                |it: &&Vote| it.statement == statement && is_by(keys, message, &it.signatures);
            if let Some(repeated) = held.iter().find(is_it) {
                return Ok(repeated.clone());
            }
            is_new = true;
            Ok(Vote { signer: ValidatorId(0), statement, signatures: keys.sign_encoded(message)? })
        };
        let mut outcomes =
            self.held.sign(&mut self.record, Vec::new(), [(statement, warrant, sign)])?;
        self.is_broken = false;
        let vote = match outcomes.remove(0) {
            Ok(vote) => vote,
            Err(Denied::Refused(refusal)) => return Err(refusal.into()),
            Err(Denied::Unsigned(failure)) => return Err(failure.into()),
        };
        if is_new {
            self.began_at.get_or_insert(height);
            self.fresh_keys.clear();
        }
        if self.is_whole() {
            self.cover(Coverage::All)?;
        }
        Ok(vote.signatures)
    }
}

/// Whether stored `signatures` answer this request, and not one for other keys or another committee.
fn is_by(keys: &Signer, message: &[u8], signatures: &Signatures) -> bool {
    let mut rest = &signatures.0[..];
    let all_verify = keys.keys().parts().all(|(scheme, key)| {
        let algorithm = scheme.algorithm().expect("the signer holds this key");
        let signature = rest.split_off(..algorithm.signature_len());
        signature.is_some_and(|signature| algorithm.verify(Claim { key, message, signature }))
    });
    all_verify && rest.is_empty()
}
