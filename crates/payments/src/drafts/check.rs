//! What a signer must have seen before it signs a draft. Nothing in the file is taken on trust that
//! can be checked, and a check that fails for any reason signs nothing.

use std::collections::{HashMap, HashSet};
use std::fmt::Display;

use keyturn_chain::{Account, Genesis, Height, Order, Reference, Trust};
use keyturn_client::{Attempts, Fate, Light, Paid, ProvedState, Search, Wallet};
use keyturn_crypto::{ProtocolVersion, Rule};
use rayon::prelude::*;

use super::document::{Document, Form};
use crate::{Error, Payroll, Result, Row};

/// Why a draft may be signed. Only the checks of this module make one.
#[derive(Clone, Copy)]
pub struct Cleared(Ground);

#[derive(Clone, Copy)]
enum Ground {
    /// The chain proves that it is live for this many seconds more, and unpaid.
    Chain(u64),
    /// It repeats no payment that the chain would make again.
    History,
    /// The chain forgets a dated reference, so only nodes can tell whether it has paid with another time.
    Dated,
    NoPayments,
}

pub struct Check<'a> {
    pub document: &'a Document,
    pub payroll: &'a Payroll,
    pub genesis: &'a Genesis,
    /// The signer's wallet, which may be that of one of the sender's holders.
    pub wallet: Option<&'a Wallet>,
}

impl Cleared {
    pub fn is_proved(self) -> bool {
        matches!(self.0, Ground::Chain(_) | Ground::History)
    }

    pub fn seconds_left(self) -> Option<u64> {
        if let Ground::Chain(seconds) = self.0 { Some(seconds) } else { None }
    }
}

impl Check<'_> {
    /// Has the chain prove that the draft is live and unpaid.
    pub async fn online(&self, light: &Light) -> Result<Cleared> {
        let own = self.wallet.filter(|wallet| wallet.id == self.document.sender);
        let search = &own.map_or_else(Search::default, |it| it.search(Height::GENESIS));
        let (document, payroll) = (self.document, self.payroll);
        let height = self.require_live(light).await?;
        let (frozen, mut is_unpaid) = (light.frozen_record(document.sender).await?, true);
        document.check_new_holders(light).await?;
        if document.is_fresh(payroll, frozen) && !self.is_dated() {
            // A draft stays live once it is paid.
            is_unpaid = false;
        } else if self.pays() {
            let attempts =
                light.attempts_before_signing(document.sender, &payroll.payments, search);
            let Attempts { fates, .. } = attempts.await.map_err(Error::of_search)?;
            let is_made = |it: &Fate| matches!(it, Fate::Made(it) if !it.outcome.is_rejected());
            self.refuse_used(fates.iter().position(is_made), Error::Made)?;
            let ended = fates.iter().position(|fate| !fate.is_open());
            if let Some(Paid::Refused(cause)) = ended.and_then(|at| fates[at].paid()) {
                return Err(cause.into());
            }
            self.refuse_used(ended, Error::Conflict)?;
            is_unpaid = !fates.contains(&Fate::Unshown);
        }
        let blocks = document.last_valid.since(height);
        let seconds = light.block_time().mul_f64(blocks as f64).as_secs();
        Ok(Cleared(if is_unpaid { Ground::Chain(seconds) } else { Ground::History }))
    }

    /// Has the draft itself prove that it is unpaid.
    pub fn offline(&self, trust: &mut Trust) -> Result<Cleared> {
        self.require_todays_form()?;
        if !self.pays() {
            return Ok(Cleared(Ground::NoPayments));
        }
        let misspelt = |row: &Row| Some((row.line, row.reference.right_spelling()?));
        if let Some((line, right)) = self.payroll.rows.iter().find_map(misspelt) {
            return Err(Error::Unchecked(format!(
                "the payment on line {line} may have been made as {right}, which only nodes can tell. \
                 Draft it anew under that spelling"
            )));
        }
        self.search_before_log(trust)?;
        Ok(Cleared(if self.is_dated() { Ground::Dated } else { Ground::History }))
    }

    fn is_dated(&self) -> bool {
        self.payroll.payments.iter().any(|it| it.details.created.is_some())
    }

    fn require_todays_form(&self) -> Result<()> {
        let cause = "it was drafted before protocol version 5, and may have been paid. This release signs \
                     no such draft";
        match self.document.format {
            Form::Early => Err(self.to_draft_anew(Error::Voided, cause)),
            Form::Version5 | Form::Act | Form::Atomic => Ok(()),
        }
    }

    fn pays(&self) -> bool {
        !self.payroll.rows.is_empty() && !self.document.cancel
    }

    /// Fails unless the references were unused before version 5. The chain refuses any other repeat.
    fn search_before_log(&self, trust: &mut Trust) -> Result<()> {
        let Self { document, payroll, genesis, .. } = self;
        if genesis.version.has(Rule::LastingReferences) {
            // Nothing rests on this proof but the version.
            let proof = document.proof.as_ref().filter(|_| !genesis.version.is_live());
            let height = proof.and_then(|it| it.0.verify(trust).ok()).map(|it| it.1);
            return height.map_or(Ok(()), |height| require_live_at(trust, height));
        }
        let Some(proof) = document.proof.as_ref().filter(|proof| proof.0.has_log()) else {
            let cause =
                "it does not prove the sender's state under version 5. Name nodes that check it";
            return Err(Error::Unchecked(cause.into()));
        };
        let (account, height) = self.proved_sender(&proof.0, trust)?;
        require_live_at(trust, height)?;
        let frozen = account.sent();
        if frozen.count == 0 || document.is_fresh(payroll, frozen.hash) {
            return Ok(());
        }
        let list = self.wallet.map(|wallet| wallet.earlier_orders(frozen.hash)).transpose()?;
        let Some(list) = list.flatten() else {
            let cause = "this wallet lacks the list of the account's references from before version 5. \
                         Name nodes that check the draft, or copy earlier/ from a wallet of the \
                         account that has drafted or paid since";
            return Err(Error::Unchecked(cause.into()));
        };
        let places = self.references();
        let first = list.used(places.keys().copied())?.iter().map(|it| places[it]).min();
        // The list does not show whether that order was this very payment.
        self.refuse_used(first, Error::Unchecked)?;
        match genesis.version < ProtocolVersion::V3 {
            true => self.refuse_columns(list.all()?.into_iter()),
            false => Ok(()),
        }
    }

    fn proved_sender<'p>(
        &self,
        proof: &'p ProvedState,
        trust: &mut Trust,
    ) -> Result<(&'p Account, Height)> {
        let (account, height) = proof.verify(trust).map_err(|error| {
            let remedy = "Give the drafter's --checkpoint";
            self.to_draft_anew(
                Error::Unchecked,
                format_args!("its history is not proved: {error}. {remedy}"),
            )
        })?;
        if account.posting.account != self.document.sender {
            return Err(Error::bad_input("the file was changed: its history is not the sender's"));
        }
        Ok((account, height))
    }

    /// Returns a proved height at which the draft can take effect.
    async fn require_live(&self, light: &Light) -> Result<Height> {
        let document @ &Document { last_valid, .. } = self.document;
        let (mut account, mut height) = light.account(document.sender).await?;
        if height < document.unpaid_through {
            // The drafter's node may be a moment ahead of these.
            tokio::time::sleep(2 * light.block_time()).await;
            (account, height) = light.account(document.sender).await?;
        }
        light.require_live().await?;
        self.require_todays_form()?;
        if document.claim.is_none() && document.keys != account.keys {
            return Err(Error::bad_input("the account has other keys or holders than it names"));
        }
        if last_valid <= height {
            let cause = format!("it was valid through height {last_valid}, and may have been paid");
            return Err(self.to_draft_anew(Error::Expired, cause));
        }
        if last_valid > height + Order::LONG_WINDOWS * self.genesis.window_blocks {
            let cause = "it is dated so far ahead that it would lie dormant, and wake later";
            return Err(Error::bad_input(cause));
        }
        Ok(height)
    }

    fn refuse_columns(&self, early: impl Iterator<Item = Reference>) -> Result<()> {
        let used = HashSet::<_>::from_iter(early);
        let is_used =
            |row: &Row| !used.is_empty() && row.reference.in_columns().any(|it| used.contains(&it));
        self.refuse_used(self.payroll.rows.par_iter().position_first(is_used), Error::Unchecked)
    }

    fn refuse_used(&self, place: Option<usize>, kind: fn(String) -> Error) -> Result<()> {
        let Some(place) = place else { return Ok(()) };
        let reference = self.payroll.rows[place].reference.as_str();
        Err(kind(format!(
            "the account has used the reference {reference:?} already. Draft the same references anew, \
             which leaves out what is paid"
        )))
    }

    /// A refusal that leads to a new draft. The command that made this one may have drawn its
    /// reference, and would then draw another.
    fn to_draft_anew(&self, kind: fn(String) -> Error, cause: impl Display) -> Error {
        let same = match &self.payroll.rows[..] {
            [] => return kind(cause.to_string()),
            [only] if only.reference.as_str().parse::<Reference>().is_ok() => {
                format!("--reference {}", only.reference.as_str())
            }
            _ => "the same references".to_owned(),
        };
        kind(format!("{cause}. A new draft leaves out what is paid only with {same}"))
    }

    /// The row of each reference, former spellings included.
    fn references(&self) -> HashMap<Reference, usize> {
        self.payroll.references().collect()
    }
}

/// `trust` has verified the block at `height`. The block after it may begin a later version.
fn require_live_at(trust: &Trust, height: Height) -> Result<()> {
    let committees = trust.schedule().committees().iter();
    let version = committees.rev().find(|it| it.first_height <= height.next()).map(|it| it.version);
    let old = version.filter(|it| !it.is_live());
    old.map_or(Ok(()), |it| Err(keyturn_client::Error::OldVersion(it).into()))
}

#[cfg(test)]
mod tests {
    use std::fs::{self, Permissions};
    use std::os::unix::fs::PermissionsExt;
    use std::path::Path;

    use super::*;

    #[test]
    fn the_draft_of_release_0_2_is_signed_to_the_same_bytes() {
        let golden = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../golden/release-0.2");
        let copy = tempfile::tempdir().unwrap();
        fs::create_dir(copy.path().join("keys")).unwrap();
        for name in ["account.json", "keys/ed25519.0.key"] {
            fs::copy(golden.join("bank").join(name), copy.path().join(name)).unwrap();
            fs::set_permissions(copy.path().join(name), Permissions::from_mode(0o600)).unwrap();
        }
        let keyring = Wallet::open(copy.path()).unwrap().keyring().unwrap();
        let (mut document, payroll) = Document::read(&golden.join("draft.json")).unwrap();
        document.sign(&payroll, &keyring, Cleared(Ground::History)).unwrap();
        let again = copy.path().join("again.json");
        keyturn_files::files::write_json(&again, &document).unwrap();
        assert_eq!(fs::read(again).unwrap(), fs::read(golden.join("signed.json")).unwrap());
    }
}
