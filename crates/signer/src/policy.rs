//! Which statements each credential obtains.

use anyhow::{Context, Result, bail, ensure};
use borsh::BorshDeserialize;
use keyturn_chain::control::Request;
use keyturn_chain::{Statement, ValidatorId, decode};
use keyturn_crypto::{Domain, Hash, Suite};

use crate::{OPERATOR_CREDENTIAL_VARIABLE, Role};

const CONTROL: Domain = Domain::new("keyturn/1/control");

/// A statement that may be signed.
#[derive(Debug, PartialEq, Eq)]
pub struct Allowed {
    pub network: Hash,
    /// If it is a vote or a proposal, which the guard must see.
    pub vote: Option<Statement>,
}

/// Decodes `message`, which keys of `suite` are to sign, and checks that `role` may ask for it.
/// Every signed message starts with the name of its kind, so none passes for one of another.
/// If `message` is a digest, `fields` may show the statement behind it.
pub fn check(role: Role, suite: Suite, message: &[u8], fields: &[u8]) -> Result<Allowed> {
    let named =
        message.split_first().and_then(|(&length, rest)| rest.split_at_checked(length.into()));
    let named = named.and_then(|(name, rest)| Some((name.strip_prefix(b"keyturn/1/")?, rest)));
    let (kind, mut body) = named.context("it is not a statement of Keyturn")?;
    let (network, signed_suite) = <(Hash, Suite)>::deserialize(&mut body)?;
    ensure!(signed_suite == suite, "the statement names another suite than the keys'");
    let mut vote = None;
    let needed = match kind {
        b"vote" => {
            let (_committee, statement): (Hash, _) = decode(body)?;
            vote = Some(statement);
            Role::Node
        }
        b"answer" | b"link" | b"address" | b"ready" | b"notice" => Role::Node,
        b"control" => role_for(&decode(body)?),
        b"digest" => {
            let (kind, _owner, digest): (String, Hash, Hash) = decode(body)?;
            ensure!(kind == CONTROL.name(), "a validator signs no such statement");
            // The operator gains nothing by hiding a report of readiness, which needs the node's proof.
            let shown = decode(fields).ok().filter(|it| Hash::of(CONTROL, it) == digest);
            shown.as_ref().map_or(Role::Operator, role_for)
        }
        b"possession" | b"founder" | b"applicant" | b"replacement" => Role::Operator,
        _ => bail!("a validator signs no such statement"),
    };
    require(role, needed)?;
    Ok(Allowed { network, vote })
}

fn role_for((.., request): &(ValidatorId, u64, Suite, Request)) -> Role {
    if matches!(request, Request::Ready(_)) { Role::Node } else { Role::Operator }
}

pub fn require(role: Role, needed: Role) -> Result<()> {
    match needed {
        _ if role == needed => Ok(()),
        Role::Node => bail!("that takes the node's credential"),
        Role::Operator => {
            bail!(
                "that takes the operator's credential: name its file in {OPERATOR_CREDENTIAL_VARIABLE}"
            )
        }
    }
}
