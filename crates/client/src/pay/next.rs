//! One payment from a wallet, for the price of one certificate (journal/paying-once.md).
//!
//! A payment may be signed at any verified height up to which its reference is unused, however old:
//! an old height only makes it expire sooner. So the block of the wallet's last payment will do, and
//! saves fetching the tip's certificate before the receipt's. That does not hold while release 0.1
//! can pay under a former spelling.

use std::fs;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_api::StatementQuery;
use keyturn_chain::{AccountId, Action, Details, Format, Header, Height, Reference, Role};
use keyturn_crypto::{Hash, Keys};
use keyturn_files::files;

use super::tally::Tally;
use super::turn::Slot;
use crate::{Client, Light, Paid, Payer, Payment, Payments, Result, Search, Wallet, checksummed};

/// More entries than this since the last payment cost more to read twice than a certificate does.
const MAX_NEW_ENTRIES: u32 = 256;

/// A sender that is ready to make one payment.
#[derive(Debug)]
pub struct NextPayment {
    light: Light,
    payer: Payer,
    height: Height,
    wallet: Option<Wallet>,
}

/// A reference that has just been drawn at random, so that no order can have it. It serves once.
#[derive(Debug)]
pub struct Drawn(Reference);

impl Drawn {
    pub fn random() -> Self {
        Self(Reference(rand::random()))
    }

    /// Keep it before sending: an attempt that is in doubt is finished under this reference.
    pub fn reference(&self) -> Reference {
        self.0
    }
}

/// The wallet's file `last-payment`, which the Python client shares.
#[derive(BorshSerialize, BorshDeserialize)]
struct LastPayment {
    format: Format,
    network: Hash,
    account: AccountId,
    /// Of the block that holds the payment.
    header: Header,
    /// The keys that signed it.
    keys: Keys,
}

impl Wallet {
    /// Finds the account's current keys, and a verified height to sign at.
    pub async fn next_payment(&self, light: &Light) -> Result<NextPayment> {
        let (keyring, wallet) = (self.keyring()?, Some(self.clone()));
        if let Some(last) = LastPayment::take(&self.last_payment_file())
            && !light.has_log()
            && (last.network, last.account) == (light.network(), self.id)
            && let Ok(signer) = keyring.signer(&last.keys)
            && last.header.height >= light.end_of_early_orders()
            && last.is_said_to_be_recent(light).await
            && light.recall(&last.header)?
        {
            let (payer, height) = (Payer { account: self.id, signer }, last.header.height);
            return Ok(NextPayment { light: light.clone(), payer, height, wallet });
        }
        let payer = self.payer_from(light, &keyring).await?;
        Ok(NextPayment { wallet, ..NextPayment::new(light, payer) })
    }
}

impl NextPayment {
    /// For a payer that has no wallet, and whose keys `light` has just looked up.
    pub fn new(light: &Light, payer: Payer) -> Self {
        Self { light: light.clone(), payer, height: light.height(), wallet: None }
    }

    /// A verified height before this attempt.
    pub fn height(&self) -> Height {
        self.height
    }

    /// As [`Light::require_fit`]. Sending checks that too.
    pub async fn require_fit(&self, payment: &Payment) -> Result<()> {
        let payments = Payments { list: std::slice::from_ref(payment), former: &[], search: None };
        let mut tally = Tally::new(&self.light, self.payer.account, payments);
        tally.learn_state().await?;
        tally.require_fit()
    }

    /// Makes `payment` take effect at most once, as [`Client::pay`] does.
    /// `former` is from [`Light::former`].
    pub async fn send(
        self,
        payment: Payment,
        former: &[Reference],
        since: Option<Height>,
    ) -> Result<Paid> {
        let former: Vec<_> = former.iter().map(|&reference| (reference, 0)).collect();
        let (list, search) = (&[payment], self.search(since.unwrap_or_default()));
        let payments = Payments { list, former: &former, search: Some(&search) };
        let client = Client::start_briefly(self.light.clone());
        let tally = Tally::new(&self.light, self.payer.account, payments);
        let paid = client.pay_at(Some(self.height), &self.payer, tally, |_, _| ()).await?;
        Ok(self.remember(&list[0], paid).await)
    }

    /// Makes a new payment. This needs none of the account's earlier orders, so an account whose
    /// orders no node has any more can still move its money.
    pub async fn send_new(self, reference: Drawn, action: Action) -> Result<Paid> {
        self.send_new_with(reference, action, Details::NONE).await
    }

    /// As [`Self::send_new`], with a memo or a creation time.
    pub async fn send_new_with(
        self,
        reference: Drawn,
        action: Action,
        details: Details,
    ) -> Result<Paid> {
        let list = &[Payment { reference: reference.reference(), action, details }];
        let search = self.search(Height::GENESIS);
        let payments = Payments { list, former: &[], search: Some(&search) };
        let mut tally = Tally::new(&self.light, self.payer.account, payments);
        let unused = tally.skip_search(reference, self.height).await?;
        let client = Client::start_briefly(self.light.clone());
        let slot = Slot::take(&self.light);
        let paid = client.sign_and_send(&self.payer, tally, unused, slot, |_, _| ()).await?;
        Ok(self.remember(&list[0], paid).await)
    }

    fn search(&self, since: Height) -> Search {
        self.wallet.as_ref().map_or(Search::since(since), |wallet| wallet.search(since))
    }

    /// Leaves the block of `payment` for the next one to sign at, and returns its result.
    async fn remember(&self, payment: &Payment, mut results: Vec<Paid>) -> Paid {
        let (Self { light, payer, wallet, .. }, paid) = (self, results.remove(0));
        let keeps_keys = matches!(payment.action, Action::Pay { .. } | Action::Open { .. });
        if let (Paid::Now(record), Some(wallet), true) = (&paid, wallet, keeps_keys)
            && !light.has_log()
            && let Ok(header) = light.header(record.height).await
        {
            let (network, account, keys) = (light.network(), payer.account, payer.signer.keys());
            let last = LastPayment { format: Format, network, account, header, keys };
            // Without the file, the next payment only fetches one more certificate.
            let _ = files::replace(&wallet.last_payment_file(), &checksummed::encode(&last));
        }
        paid
    }
}

impl LastPayment {
    /// Removes the file, so that an attempt that fails for any reason is followed by one that asks
    /// for proof of everything.
    fn take(path: &Path) -> Option<Self> {
        let last = checksummed::decode(&files::read(path).ok()?);
        fs::remove_file(path).ok().and(last)
    }

    /// Whether a node says that the account has sent nothing since, so that its keys are the same,
    /// and that an order signed at this height has time to commit. A lie costs one refused attempt.
    async fn is_said_to_be_recent(&self, light: &Light) -> bool {
        let (height, most_blocks) = (self.header.height, light.genesis().window_blocks / 2);
        let query = StatementQuery {
            hash_before: None,
            from: Some(height),
            limit: Some(MAX_NEW_ENTRIES),
            ..Default::default()
        };
        let said = light.pool().ask(async |node| {
            let tip = node.status().await?.height;
            // The page may be long, so it is fetched only if it can help.
            if tip.since(height) > most_blocks {
                return Ok(None);
            }
            Ok(Some((tip, node.statement_page(self.account, &query).await?)))
        });
        said.await.ok().flatten().is_some_and(|(tip, page)| {
            let mut sent = page.entries.iter().filter(|entry| entry.role != Role::Receiver);
            sent.next_back().is_some_and(|newest| newest.height == height)
                && page.header.height >= tip
                && page.header.height.since(height) <= most_blocks
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_file_that_release_0_2_wrote_is_read_whole() {
        let bytes = include_bytes!("../../../../golden/release-0.2/bank/last-payment");
        let last: LastPayment = checksummed::decode(bytes).unwrap();
        assert_eq!(last.header.height, Height(83));
        assert_eq!(checksummed::encode(&last), bytes);
    }
}
