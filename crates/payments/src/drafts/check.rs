//! What a signer must have seen before it signs a draft. Nothing in the file is taken on trust that
//! can be checked, and a check that fails for any reason signs nothing.

use std::collections::HashMap;
use std::fmt::Display;

use keyturn_chain::{Height, Order, Reference, Trust};
use keyturn_client::{History, Light, Search, Signed, Wallet, require_unreplaced};

use super::document::Document;
use crate::{Error, Payroll, Result, spellings};

/// Why a draft may be signed. Only the checks of this module make one.
#[derive(Clone, Copy)]
pub struct Cleared(Ground);

#[derive(Clone, Copy)]
enum Ground {
    /// The chain proves that it is live for this many seconds more, and unpaid.
    Chain(u64),
    /// Its own history proves that it is unpaid.
    History,
    NoPayments,
}

pub struct Check<'a> {
    pub document: &'a Document,
    pub payroll: &'a Payroll,
    pub window: u64,
    /// What the signer's wallet has signed for the sender. A test account has no wallet.
    pub signed: Option<&'a Signed>,
    /// The signer's wallet, if it is the sender's own.
    pub own: Option<&'a Wallet>,
}

impl Cleared {
    pub fn is_proved(self) -> bool {
        !matches!(self.0, Ground::NoPayments)
    }

    pub fn seconds_left(self) -> Option<u64> {
        if let Ground::Chain(seconds) = self.0 { Some(seconds) } else { None }
    }
}

impl Check<'_> {
    /// Has the chain prove that the draft is live and unpaid.
    pub async fn online(&self, light: &Light) -> Result<Cleared> {
        let search = &self.own.map_or_else(Search::default, |it| it.search(Height::GENESIS));
        let (document, payroll) = (self.document, self.payroll);
        document.require_safe_life(self.window)?;
        light.recall_record(document.sender, search);
        let height = self.require_live(light).await?;
        if let Some(keys) = document.new_keys() {
            require_unreplaced(light, keys).await?;
        }
        if !payroll.rows.is_empty() && !document.is_fresh(payroll) {
            match payroll.earlier_attempts(light, document.sender, search).await {
                Ok((earlier, _)) => self.refuse_used(earlier.iter().position(Option::is_some))?,
                Err(error) if error.is_pruned() && document.has_own_history() => {
                    self.search_history()?;
                }
                Err(error) => return Err(Error::of_search(error)),
            }
        }
        if let Some(signed) = self.signed_alone() {
            light.require_none_dormant(signed, self.references().into_keys()).await?;
        }
        let blocks = document.last_valid.since(height);
        Ok(Cleared(Ground::Chain(light.block_time().mul_f64(blocks as f64).as_secs())))
    }

    /// Has the draft itself prove that it is unpaid.
    pub fn offline(&self, trust: &mut Trust) -> Result<Cleared> {
        let Self { document, payroll, window, .. } = *self;
        document.require_safe_life(window)?;
        if payroll.rows.is_empty() {
            return Ok(Cleared(Ground::NoPayments));
        }
        let earliest = if document.has_own_history() || document.is_fresh(payroll) {
            document.last_valid.back(Order::LONG_WINDOWS * window)
        } else {
            self.end_of_history(trust)?
        };
        self.search_history()?;
        // The history shows what has taken effect. A short signature may still be waiting to.
        self.refuse_signed_above(earliest)?;
        Ok(Cleared(Ground::History))
    }

    /// The proved height of a short draft's history. A payment that is made after it holds its
    /// reference for as long as the draft lives.
    fn end_of_history(&self, trust: &mut Trust) -> Result<Height> {
        let document = self.document;
        let (None, Some(history), Some(proof)) =
            (document.after, &document.history, &document.proof)
        else {
            let cause = "it has no history, so its payments may have been made. Name nodes that \
                         check it, or draft it anew through nodes that keep all bodies";
            return Err(self.to_draft_anew(Error::Unchecked, cause));
        };
        let (account, height) = proof.0.verify(trust).map_err(|error| {
            let remedy = "Give the drafter's --checkpoint, or draft it with --valid-hours";
            self.to_draft_anew(
                Error::Unchecked,
                format_args!("its history is not proved: {error}. {remedy}"),
            )
        })?;
        if (account.posting.account, account.sent().hash) != (document.sender, history.0.hash()) {
            return Err(Error::bad_input("the file was changed: its history is not the sender's"));
        }
        if document.last_valid > height + self.window {
            let cause = format!("its history ends at height {height}, which is too early for it");
            return Err(self.to_draft_anew(Error::Unchecked, cause));
        }
        Ok(height)
    }

    /// Notes the draft's references in the wallet. A draft that is [`Cleared`] is proved not to lie
    /// dormant, so no later signature has a height to wait for.
    pub fn record(&self) -> Result<()> {
        let Some(signed) = self.signed else { return Ok(()) };
        let references = self.payroll.payments.iter().map(|payment| payment.reference);
        signed.add(references, Height::GENESIS).map(drop).map_err(Error::bad_input)
    }

    /// Returns a proved height at which the draft can take effect.
    async fn require_live(&self, light: &Light) -> Result<Height> {
        let document @ &Document { after, last_valid, .. } = self.document;
        let (mut account, mut height) = light.account(document.sender).await?;
        if height < document.unpaid_through {
            // The drafter's node may be a moment ahead of these.
            tokio::time::sleep(2 * light.block_time()).await;
            (account, height) = light.account(document.sender).await?;
        }
        // A hash that is still to come could follow another draft of the same payments.
        if let Some(start) = document.start().filter(|it| it.hash != account.sent().hash) {
            return Err(if light.has_sent_after(&account, start).await? {
                let cause = "it is void or paid: the account has sent another order since this \
                             draft, or this very one";
                self.to_draft_anew(Error::Voided, cause)
            } else {
                let cause = format!(
                    "it does not follow the account's orders as of height {height}, so it may have \
                     been paid in a pruned block, or may still take effect. Sign it again later"
                );
                self.to_draft_anew(Error::Undecided, cause)
            });
        }
        if document.claim.is_none() && document.keys != account.keys {
            return Err(Error::bad_input("the account has other keys or holders than it names"));
        }
        if last_valid <= height {
            let cause = format!("it was valid through height {last_valid}, and may have been paid");
            return Err(self.to_draft_anew(Error::Expired, cause));
        }
        let windows = if after.is_some() { Order::LONG_WINDOWS } else { 1 };
        if last_valid > height + windows * self.window {
            let cause = "it is dated so far ahead that it would lie dormant, and wake later";
            return Err(Error::bad_input(cause));
        }
        Ok(height)
    }

    /// The history must be known to be whole. [`Document::read`] sees to that for a long draft.
    fn search_history(&self) -> Result<()> {
        let places = self.references();
        let used = self.document.history.iter().flat_map(|it| History::references(&it.0));
        self.refuse_used(used.filter_map(|reference| places.get(&reference).copied()).min())?;
        let early = self.document.history.iter().flat_map(|it| it.0.early_references()).collect();
        self.refuse_used(spellings::used_by(&self.payroll.rows, &early).first().map(|it| it.1))
    }

    fn refuse_used(&self, place: Option<usize>) -> Result<()> {
        let Some(place) = place else { return Ok(()) };
        let reference = self.payroll.rows[place].reference.as_str();
        let cause = format!("the account has used the reference {reference:?} already");
        Err(Error::Conflict(format!("{cause}, so it would be paid twice")))
    }

    /// Fails if a sole owner has given a signature for one of the references that wakes above `height`.
    fn refuse_signed_above(&self, height: Height) -> Result<()> {
        let Some(signed) = self.signed_alone() else { return Ok(()) };
        let places = self.references();
        let attempts = signed.attempts(places.keys().copied()).map_err(Error::bad_input)?;
        let Some(attempt) = attempts.into_iter().find(|it| it.after > height) else {
            return Ok(());
        };
        let reference = self.payroll.rows[places[&attempt.reference]].reference.as_str();
        let cause = format!(
            "this wallet has signed the reference {reference:?} in a draft that may still take \
             effect. Name nodes that check this one, or draft it anew once that one has expired"
        );
        Err(self.to_draft_anew(Error::Unchecked, cause))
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

    /// Holders of a joint account sign only long orders that are checked, and those never lie dormant.
    fn signed_alone(&self) -> Option<&Signed> {
        self.signed.filter(|_| self.document.keys.sole().is_some())
    }

    /// The row of each reference, former spellings included.
    fn references(&self) -> HashMap<Reference, usize> {
        let own = self.payroll.payments.iter().map(|payment| payment.reference).zip(0..);
        let former = self.payroll.former.iter().map(|&(former, place)| (former, place as usize));
        former.chain(own).collect()
    }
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
