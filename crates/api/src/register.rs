//! An asset's register of banks.

use keyturn_chain::{AccountId, Agent, AssetId, Header, Height, Listing, Register, RegisterProof};
use keyturn_crypto::Hash;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::Encoded;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct RegisterQuery {
    /// The asset's place in the list of `/v1/supply`. The default is 0.
    #[serde(default)]
    #[param(value_type = Option<u16>)]
    pub asset: AssetId,
    /// Answer also if the node cannot confirm that it has the newest block, as in a halt.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub stale: Option<bool>,
}

/// All of a register, as the block at `height` left it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RegisterRecord {
    pub height: Height,
    /// Whether its issuer has switched it on.
    pub started: bool,
    pub members: Vec<MemberRecord>,
    /// It also has the former listings, and the message keys themselves.
    #[schema(value_type = String)]
    pub proof: Encoded<RegisterProof>,
    /// The header that the proof leads to.
    #[schema(value_type = String)]
    pub header: Encoded<Header>,
}

/// An agent with its present account.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MemberRecord {
    /// A BIC of eleven letters, or `SYSTEM:ID`.
    #[schema(value_type = String)]
    pub agent: Agent,
    #[schema(value_type = String)]
    pub account: AccountId,
    /// The fingerprint of the account's message key. Null if it has none.
    #[schema(value_type = Option<String>)]
    pub message_key: Option<Hash>,
}

impl MemberRecord {
    pub fn new(register: &Register, Listing { agent, account, .. }: &Listing) -> Self {
        let key = register.mailbox(account).and_then(|mailbox| mailbox.key.as_ref());
        Self {
            agent: agent.clone(),
            account: *account,
            message_key: key.map(|it| it.fingerprint()),
        }
    }

    /// In order of agent.
    pub fn all(register: &Register) -> Vec<Self> {
        register.listings().filter(|it| it.is_current).map(|it| Self::new(register, it)).collect()
    }
}

impl RegisterRecord {
    pub fn new(proof: RegisterProof, header: Header) -> Self {
        let (started, members) = (proof.register.is_on, MemberRecord::all(&proof.register));
        Self {
            height: header.height,
            started,
            members,
            proof: Encoded(proof),
            header: Encoded(header),
        }
    }
}
