//! A bank whose agent the issuer has moved. Its references have stayed with its former account, so the chain
//! would pay its resends again.
//!
//! Its own gateway looks in that account's log. A closed network hides that log, so the paid bank looks too.

use futures_util::future::try_join_all;
use keyturn_chain::{AccountId, Action, Entry, Outcome, Pledge, ReasonCode, Reference, Verdict};
use keyturn_client::Record;
use keyturn_iso20022::{Directory, HoldEnd, Instruction, Status};

use crate::App;
use crate::post::{Reader, pledge};
use crate::refusal::{Answer, Refusal};

/// How a paid bank declines a transaction that it has had from the former account.
const DUPLICATE: &str = "AM05";
const WAY_OUT: &str =
    "Once none of its transactions is in doubt, the issuer can run `member forget`";

impl App {
    /// Whether this bank has had an account whose log it may not read.
    fn has_hidden_past(&self, directory: &Directory) -> bool {
        directory.predecessors(&self.teller().account()).into_iter().any(|it| !self.may_read(it))
    }

    fn may_read(&self, account: AccountId) -> bool {
        self.light().own_party(account, self.teller().account()) == account
    }

    /// Fails if a former account may have sent one of `unsent`, unless the paid bank can tell that.
    pub(super) async fn require_none_former(
        &self,
        unsent: &[&Instruction],
        reader: &Reader,
    ) -> Answer<()> {
        if self.has_hidden_past(&reader.known.roll.directory)
            && unsent.iter().any(|it| matches!(it.action, Action::Pay { .. }))
        {
            return Err(Refusal::malformed(format_args!(
                "the paid bank has no message key, and the network hides whether this bank's former \
                 account has paid it. {WAY_OUT}"
            )));
        }
        let names = |it: &&Instruction| {
            let others =
                it.spellings.iter().copied().chain(it.claim.as_ref().map(|it| it.reference));
            Vec::from_iter([(it.reference, true)].into_iter().chain(others.map(|it| (it, false))))
        };
        let (names, account) =
            (Vec::from_iter(unsent.iter().flat_map(names)), self.teller().account());
        let former = reader.known.roll.directory.predecessors(&account);
        for former in former.into_iter().filter(|it| self.may_read(*it)) {
            let logged = self.logged_of(former, names.iter().map(|it| it.0).collect()).await?;
            for &(reference, is_own) in &names {
                // A rejected order under another spelling only blocks that.
                let first = logged.get(&reference).filter(|it| is_own || !it.outcome.is_rejected());
                if let Some(&first) = first
                    && !self.pays_this_account(first).await
                {
                    let cause = format!(
                        "of this bank's former account {former} has a transaction's reference, and may be \
                         that transaction. Send the others again without that one"
                    );
                    return Err(self.conflict(first, reference, &cause).await);
                }
            }
        }
        Ok(())
    }

    /// The former account may still be a bank's, whose payments this one passes on under their UETR.
    async fn pays_this_account(&self, first: Record) -> bool {
        let receipt =
            self.queued_read(async { Ok(Box::pin(self.light().receipt_of(&first)).await?) });
        receipt.await.is_ok_and(|it| it.transfer.order.effect().1 == self.teller().account())
    }

    /// Fails if a status rejects a transaction that a hidden account may have paid. Each comes with the
    /// first order under its reference.
    pub(super) async fn require_final(
        &self,
        statuses: impl IntoIterator<Item = (&Status, (Reference, Record))>,
        directory: &Directory,
    ) -> Answer<()> {
        let is_unchecked = |status: &Status| match status {
            Status::Rejected(..) | Status::Ended(HoldEnd { outcome: Outcome::Expired, .. }, _) => {
                true
            }
            Status::Ended(HoldEnd { code, .. }, _) => code.as_str() == DUPLICATE,
            _ => false,
        };
        let unchecked = statuses.into_iter().find(|it| is_unchecked(it.0));
        let Some((_, (reference, first))) = unchecked.filter(|_| self.has_hidden_past(directory))
        else {
            return Ok(());
        };
        let cause = format!(
            "has not paid a transaction, but this bank's former account may have, and the network hides \
             that. Ask the paid bank. {WAY_OUT}"
        );
        Err(Box::pin(self.conflict(first, reference, &cause)).await)
    }

    /// How to decline `hold`, if its sender's former account has had an end of the same transaction.
    pub(super) async fn verdict_on_resend(
        &self,
        hold: &Entry,
        reader: &Reader,
    ) -> Answer<Option<Verdict>> {
        let former = reader.known.roll.directory.predecessors(&hold.counterparty);
        let first = |sender| Pledge { sender, ..pledge(self.teller().account(), hold) };
        let pledges = Vec::from_iter(former.into_iter().map(first));
        let ends = try_join_all(pledges.iter().map(|it| self.post.end_so_far(it))).await?;
        let end = ends.into_iter().flatten().max_by_key(|it| it.outcome == Outcome::Settled);
        let code = |text: &str| text.parse::<ReasonCode>().expect("it is one");
        Ok(end.map(|end| {
            Verdict::Decline(match end.outcome {
                Outcome::Settled => code(DUPLICATE),
                Outcome::Declined => end.code,
                _ => code("AB05"),
            })
        }))
    }
}
