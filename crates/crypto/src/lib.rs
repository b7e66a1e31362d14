//! Keyturn's signature schemes, suites and keys.
//!
//! Schemes are run-time values in one [registry]. Everything is signed through a [`Signer`] and
//! verified through [`Checks`], which bind the kind of statement, the network and the suite.

mod accelerator;
mod approval;
mod checks;
mod custody;
mod hash;
mod keys;
mod member;
mod owner;
mod pem;
pub mod registry;
mod rule;
mod schemes;
mod sealing;
mod secret;
mod shared;
mod statement;
mod suite;
mod text;

pub use accelerator::{Accelerator, BatchCheck};
pub use approval::{Approval, Digest};
pub use checks::{Checks, SignatureError};
pub use custody::{Custodian, Unsigned, try_signing};
pub use hash::{Domain, Hash};
pub use keys::{KeyError, Keys, PublicKey};
pub use member::{MemberSecret, MessageKey, MessageScheme, Salt};
pub use owner::{Joint, JointError, Owner};
pub use pem::PemError;
pub use registry::{ProtocolVersion, Scheme};
pub use rule::Rule;
pub use sealing::{OpeningContext, OpeningKey, SealingContext};
pub use secret::{Keyring, MissingKey, SecretKey, Seed, Signer};
pub use shared::SharedBytes;
pub use statement::{Signable, Signatures, signed_bytes};
pub use suite::{Retired, Suite, SuiteError};
pub use text::{HexError, parse_hex};

#[doc(hidden)]
pub use {hex, serde};
