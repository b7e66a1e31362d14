//! How every route names a payment. It does no I/O (journal/one-name-for-a-payment.md).
//!
//! A [`ReferenceText`] gives the reference that an order has, and the right spelling of a text that may make no
//! new payment. [`Names`] has all references under which that payment may have been made, and [`Rank`] says
//! which outcome counts. A [`TransactionName`] gives the text of an ISO 20022 transaction with no UETR.

mod claim;
mod names;
mod text;
mod transaction;

use keyturn_chain::Reference;
use keyturn_crypto::Hash;

pub use claim::Claim;
pub use names::{Names, Rank};
pub use text::{KEPT_FOR_MESSAGES, KEPT_FOR_TERMS, ReferenceText, is_of_terms, require_ordinary};
pub use transaction::{
    TransactionName, has_mark, has_shape_of_bic, is_entry_of_transaction, is_of_transaction,
    normal_agent,
};

fn hashed(text: impl AsRef<[u8]>) -> Reference {
    Reference(*Hash::raw(text.as_ref()).0.first_chunk().expect("a hash has 32 bytes"))
}
