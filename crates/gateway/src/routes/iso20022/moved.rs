//! A bank whose agent the issuer has moved. Its references have stayed with its former account, so the chain
//! would pay its resends again.
//!
//! Only that account's log shows all of them. In a closed network, the gateway reads it with that account's
//! pass, and sends nothing without.

use keyturn_chain::{AccountId, Reference};
use keyturn_client::Record;
use keyturn_iso20022::Instruction;

use crate::App;
use crate::post::Reader;
use crate::refusal::{Answer, Refusal};

impl App {
    fn may_read(&self, account: AccountId) -> bool {
        let light = self.light();
        light.own_party(account, self.teller().account()) == account
    }

    /// Fails if a former account may have sent one of `unsent`.
    pub(super) async fn require_none_former(
        &self,
        unsent: &[&Instruction],
        reader: &Reader,
    ) -> Answer<()> {
        let former = reader.known.roll.directory.predecessors(&self.teller().account());
        if let Some(hidden) = former.iter().find(|it| !unsent.is_empty() && !self.may_read(**it)) {
            return Err(Refusal::malformed(format_args!(
                "the network hides whether this bank's former account {hidden} has sent it. Give the \
                 gateway --as twice: with its own wallet, and with that account's wallet or pass. Or, \
                 once the bank will resend none of that account's transactions, have the issuer run \
                 `member forget`"
            )));
        }
        let names = |it: &&Instruction| {
            let others =
                it.spellings.iter().copied().chain(it.claim.as_ref().map(|it| it.reference));
            Vec::from_iter([(it.reference, true)].into_iter().chain(others.map(|it| (it, false))))
        };
        let names: Vec<(Reference, bool)> = unsent.iter().flat_map(names).collect();
        for former in former {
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
}
