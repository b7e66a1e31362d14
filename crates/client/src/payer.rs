//! An account that can sign.

use keyturn_chain::{AccountId, Order, Transfer};
use keyturn_crypto::{Hash, Signer, try_signing};

use crate::light::off_thread;
use crate::{Error, Result};

/// An account, with its current keys.
#[derive(Debug, Clone)]
pub struct Payer {
    pub account: AccountId,
    pub signer: Signer,
}

impl Payer {
    /// Signs on another thread, since a token can take long.
    pub async fn sign(&self, network: Hash, orders: Vec<Order>) -> Result<Vec<Transfer>> {
        let signer = self.signer.clone();
        let sign = move || orders.into_iter().map(|order| order.sign(&network, &signer)).collect();
        off_thread(|| try_signing(sign)).await.map_err(|cause| Error::Unsigned(cause.to_string()))
    }
}
