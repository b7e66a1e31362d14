//! An account that can sign.

use keyturn_chain::{AccountId, Order, Transfer};
use keyturn_crypto::{Hash, Keyring, Keys, Owner, Signer, try_signing};

use crate::light::off_thread;
use crate::{Error, Result};

/// An account, with its current keys.
#[derive(Debug, Clone)]
pub struct Payer {
    pub account: AccountId,
    /// For a joint account, that of the first holder who signs.
    pub signer: Signer,
    /// A joint account's owner, and as many further holders as its threshold takes.
    joint: Option<(Owner, Vec<Signer>)>,
}

/// Payers of one account with the same of these make the same signatures.
pub(crate) type Signatories = (Option<Owner>, Vec<Keys>);

impl Payer {
    /// For an account with one holder.
    pub fn new(account: AccountId, signer: Signer) -> Self {
        Self { account, signer, joint: None }
    }

    /// With the first holders of `owner` whose keys are in `keyring`. The error is how many more it takes.
    pub(crate) fn of_holders(
        account: AccountId,
        owner: &Owner,
        keyring: &Keyring,
    ) -> Result<Self, usize> {
        let held = owner.holders().iter().filter_map(|keys| keyring.signer(keys).ok());
        let mut signers = Vec::from_iter(held.take(owner.threshold()));
        if signers.len() < owner.threshold() {
            return Err(owner.threshold() - signers.len());
        }
        let signer = signers.remove(0);
        Ok(Self {
            account,
            signer,
            joint: owner.sole().is_none().then(|| (owner.clone(), signers)),
        })
    }

    /// Signs on another thread, since a token can take long.
    pub async fn sign(&self, network: Hash, orders: Vec<Order>) -> Result<Vec<Transfer>> {
        let payer = self.clone();
        let sign = move || orders.into_iter().map(|it| payer.sign_one(&network, it)).collect();
        off_thread(|| try_signing(sign)).await.map_err(|cause| Error::Unsigned(cause.to_string()))
    }

    fn sign_one(&self, network: &Hash, order: Order) -> Transfer {
        let Some((owner, _)) = &self.joint else { return order.sign(network, &self.signer) };
        let approve = |it: &Signer| it.approve(owner, network, &order).expect("it is a holder");
        let approvals = Vec::from_iter(self.signers().map(approve));
        Transfer { signatures: owner.join(&approvals).expect("they meet the threshold"), order }
    }

    fn signers(&self) -> impl Iterator<Item = &Signer> {
        [&self.signer].into_iter().chain(self.joint.iter().flat_map(|(_, others)| others))
    }

    pub(crate) fn signatories(&self) -> Signatories {
        let owner = self.joint.as_ref().map(|(owner, _)| owner.clone());
        (owner, self.signers().map(Signer::keys).collect())
    }
}
