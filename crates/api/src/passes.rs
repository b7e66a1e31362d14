//! Passes and tokens, by which a closed network's nodes know their callers.

use keyturn_chain::pass::SignedPass;
use keyturn_crypto::Hash;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{ApiError, Encoded, ErrorCode};

/// The header that has a request's tokens, with commas between them. A proxy may need `Authorization`.
pub const TOKEN_HEADER: &str = "keyturn-token";
/// The most tokens in one request. It gets what any of them permits.
pub const MAX_TOKENS: usize = 8;
/// The most signers of one pass: a joint account's eight holders, with three keys each.
pub const MAX_PASS_SIGNERS: usize = 24;
/// Ends a "not found" that a closed network also gives for what is another's.
pub const OR_ANOTHERS: &str = ", or it does not concern the caller";

/// A file from `keyturn pass new` has this form too.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TokenRequest {
    /// A signed pass that names this node.
    #[schema(value_type = String)]
    pub pass: Encoded<SignedPass>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Token {
    /// For the header `Keyturn-Token`, at this node alone. It ends early if the node restarts.
    pub token: String,
    /// For how long it lasts.
    pub seconds: u64,
}

const FROZEN: &str = "the account is frozen or locked, so no token is given for its keys, ";

impl ApiError {
    /// Answers a pass that a frozen account's keys have signed. Its owner needs their fingerprint, `keys`, to
    /// ask for a grant.
    pub fn of_frozen(keys: Hash) -> Self {
        ErrorCode::Frozen.because(format_args!("{FROZEN}{keys}"))
    }

    /// What [`Self::of_frozen`] was given.
    pub fn frozen_keys(&self) -> Option<Hash> {
        self.message.strip_prefix(FROZEN)?.parse().ok()
    }
}
