//! One payment from a wallet.

use keyturn_chain::{Action, Details, Height, Reference};

use super::Drawn;
use super::tally::Tally;
use super::turn::Slot;
use crate::{Client, Light, Paid, Payer, Payment, Payments, ReferenceText, Result, Search, Wallet};

/// A sender that is ready to make one payment.
#[derive(Debug)]
pub struct NextPayment {
    light: Light,
    payer: Payer,
    height: Height,
    wallet: Option<Wallet>,
}

impl Wallet {
    /// Finds the account's current keys, and a verified height to sign at.
    pub async fn next_payment(&self, light: &Light) -> Result<NextPayment> {
        let payer = self.payer(light).await?;
        Ok(NextPayment { wallet: Some(self.clone()), ..NextPayment::new(light, payer) })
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
        let payments =
            Payments { list: std::slice::from_ref(payment), former: &[], texts: &[], search: None };
        let mut tally = Tally::new(&self.light, self.payer.account, payments);
        tally.learn_state().await?;
        tally.require_fit().await
    }

    /// Makes `payment`, whose reference is that of `text`, take effect at most once. It is also found
    /// under the other spellings of `text`, and refused if it is unpaid and that is misspelt.
    pub async fn send_as(self, payment: Payment, text: &ReferenceText) -> Result<Paid> {
        let former = self.light.former(text);
        self.send_under(payment, (&former, &[(text.clone(), 0)]), None).await
    }

    /// Makes `payment` take effect at most once, as [`Client::pay`] does. It may have been made under
    /// the references `former`.
    pub async fn send(
        self,
        payment: Payment,
        former: &[Reference],
        since: Option<Height>,
    ) -> Result<Paid> {
        self.send_under(payment, (former, &[]), since).await
    }

    async fn send_under(
        self,
        payment: Payment,
        (former, texts): (&[Reference], &[(ReferenceText, u32)]),
        since: Option<Height>,
    ) -> Result<Paid> {
        let former: Vec<_> = former.iter().map(|&reference| (reference, 0)).collect();
        let (list, search) = (&[payment], self.search(since.unwrap_or_default()));
        let payments = Payments { list, former: &former, texts, search: Some(&search) };
        let client = Client::start_briefly(self.light.clone());
        let tally = Tally::new(&self.light, self.payer.account, payments);
        let mut paid = client.pay_at(Some(self.height), &self.payer, tally, |_, _| ()).await?;
        Ok(paid.remove(0))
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
        let payments = Payments { list, former: &[], texts: &[], search: Some(&search) };
        let mut tally = Tally::new(&self.light, self.payer.account, payments);
        let unused = tally.skip_search(reference, self.height).await?;
        let client = Client::start_briefly(self.light.clone());
        let slot = Slot::take(&self.light);
        client.sign_and_send(&self.payer, &mut tally, unused, &slot, &mut |_, _| ()).await?;
        tally.keep_names().await;
        Ok(tally.finish().remove(0))
    }

    fn search(&self, since: Height) -> Search {
        self.wallet.as_ref().map_or(Search::since(since), |wallet| wallet.search(since))
    }
}
