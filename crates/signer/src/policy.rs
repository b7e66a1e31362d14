//! Which statements each credential obtains.

use anyhow::{Context, Result, bail, ensure};
use borsh::BorshDeserialize;
use keyturn_chain::control::{Request, UnsignedNotice, Word};
use keyturn_chain::{Statement, ValidatorId, decode};
use keyturn_consensus::Warrant;
use keyturn_crypto::{Domain, Hash, Suite};

use crate::refusal::Reason;
use crate::{OPERATOR_CREDENTIAL_VARIABLE, Role};

const CONTROL: Domain = Domain::new("keyturn/1/control");

/// A statement that may be signed.
#[derive(Debug, PartialEq, Eq)]
pub struct Allowed {
    pub network: Hash,
    pub subject: Subject,
}

/// What the guard must see of a statement.
#[derive(Debug, PartialEq, Eq)]
pub enum Subject {
    Vote(Statement, Warrant),
    Notice(Word),
    /// It lets someone read a closed network, which any node of the validator may, served or not.
    Reading,
    Other,
}

/// Decodes `message`, which keys of `suite` are to sign, and checks that `role` may ask for it.
/// Every signed message starts with the name of its kind, so none passes for one of another.
/// `grounds` may show the statement behind a digest, or a vote's warrant.
pub fn check(role: Role, suite: Suite, message: &[u8], grounds: &[u8]) -> Result<Allowed> {
    allow(role, suite, message, grounds).map_err(|cause| Reason::NotAllowed.because(cause).into())
}

fn allow(role: Role, suite: Suite, message: &[u8], grounds: &[u8]) -> Result<Allowed> {
    let named =
        message.split_first().and_then(|(&length, rest)| rest.split_at_checked(length.into()));
    let named = named.and_then(|(name, rest)| Some((name.strip_prefix(b"keyturn/1/")?, rest)));
    let (kind, mut body) = named.context("it is not a statement of Keyturn")?;
    let (network, signed_suite) = <(Hash, Suite)>::deserialize(&mut body)?;
    ensure!(signed_suite == suite, "the statement names another suite than the keys'");
    let mut subject = Subject::Other;
    let needed = match kind {
        b"vote" => {
            let (_committee, statement): (Hash, _) = decode(body)?;
            // A node of release 0.3 shows none, and runs only where every seat is vacant.
            let warrant = if grounds.is_empty() { Warrant::Vacant } else { decode(grounds)? };
            subject = Subject::Vote(statement, warrant);
            Role::Node
        }
        b"notice" => {
            subject = Subject::Notice(decode::<UnsignedNotice>(body)?.notice.word);
            Role::Node
        }
        b"answer" | b"link" | b"address" | b"ready" => Role::Node,
        b"pass" | b"link-keys" => {
            subject = Subject::Reading;
            role
        }
        b"control" => role_for(&decode(body)?),
        b"digest" => {
            let (kind, _owner, digest): (String, Hash, Hash) = decode(body)?;
            ensure!(kind == CONTROL.name(), "a validator signs no such statement");
            // The operator gains nothing by hiding a report of readiness, which needs the node's proof.
            let shown = decode(grounds).ok().filter(|it| Hash::of(CONTROL, it) == digest);
            shown.as_ref().map_or(Role::Operator, role_for)
        }
        b"possession" | b"founder" | b"applicant" | b"replacement" => Role::Operator,
        _ => bail!("a validator signs no such statement"),
    };
    require(role, needed)?;
    Ok(Allowed { network, subject })
}

fn role_for((.., request): &(ValidatorId, u64, Suite, Request)) -> Role {
    if matches!(request, Request::Ready(_)) { Role::Node } else { Role::Operator }
}

pub fn require(role: Role, needed: Role) -> Result<()> {
    match needed {
        _ if role == needed => Ok(()),
        Role::Node => bail!(Reason::NotAllowed.because("that takes the node's credential")),
        Role::Operator => {
            bail!(Reason::NotAllowed.because(format_args!(
                "that takes the operator's credential: name its file in {OPERATOR_CREDENTIAL_VARIABLE}"
            )))
        }
    }
}
