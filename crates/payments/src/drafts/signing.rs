//! Signs a draft that has been checked.

use keyturn_api::Encoded;
use keyturn_chain::{Order, Rekeying};
use keyturn_crypto::Keyring;
use rayon::prelude::*;

use super::check::Cleared;
use super::document::{Document, Rekey};
use super::holders::{Signing, signed};
use crate::{Error, Payroll, Result};

impl Document {
    /// Adds all the signatures that `keyring` can give by now.
    pub fn sign(&mut self, payroll: &Payroll, keyring: &Keyring, _: Cleared) -> Result<()> {
        let (network, mut has_signed) = (self.network, false);
        if let Some(Rekey { reference, keys, proofs }) = &mut self.rekey
            && proofs.lacking(keys) > 0
        {
            // The orders cover the proof, so it takes no further holder once it is whole.
            let statements = &[Rekeying { account: self.sender, reference: *reference, keys }];
            has_signed = Signing { owner: keys, network, statements }.sign(proofs, keyring)?;
            if !has_signed {
                let cause = "the new holders sign first, and this wallet is none of them";
                return Err(Error::MissingKey(cause.into()));
            } else if proofs.lacking(keys) > 0 {
                return Ok(());
            }
        }
        let statements = &self.orders(payroll)?;
        match self.keys.sole().map(|keys| keyring.signer(keys)) {
            Some(Err(_)) if has_signed => {}
            Some(signer) => {
                let signer = signer.map_err(|error| Error::MissingKey(error.to_string()))?;
                let sign =
                    |it: &Order| signed(|| Encoded(it.clone().sign(&network, &signer).signatures));
                self.signatures = statements.par_iter().map(sign).collect::<Result<_>>()?;
            }
            None => {
                let signing = Signing { owner: &self.keys, network, statements };
                if !signing.sign(&mut self.approvals, keyring)? && !has_signed {
                    return Err(Error::MissingKey(
                        "this wallet is no holder of the account".into(),
                    ));
                }
            }
        }
        Ok(())
    }
}
