//! Why a request failed.

use itertools::Itertools;
use keyturn_api::{ApiError, ErrorCode, OR_ANOTHERS};
use keyturn_chain::{AccountId, Checkpoint, Distrust, Height, Reference, Rejection, format_time};
use keyturn_crypto::ProtocolVersion;
use keyturn_files::FileError;

use crate::{Dating, Record};

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("{0:?} is not a node's URL; write it like http://127.0.0.1:7000")]
    BadUrl(String),
    #[error("no node was given")]
    NoNodes,
    #[error("cannot reach {node}: {cause}")]
    Unreachable { node: String, cause: String },
    #[error("{node} refuses access with status {status}; check the user and password in its URL")]
    Unauthorized { node: String, status: u16 },
    #[error(
        "the network is closed, and no pass is sent to {0}, since anyone on the way could use it. Give \
         the node's https URL"
    )]
    PassInTheClear(String),
    /// The node's own word, which proves nothing.
    #[error("{node} answered: {error}")]
    Api { node: String, error: ApiError },
    /// Every node has said that it has pruned what is wanted. This is the answer of one.
    #[error("{node} answered: {error}")]
    Gone { node: String, error: ApiError },
    #[error("{node} gave a wrong answer: {cause}")]
    BadAnswer { node: String, cause: String },
    /// One node gave a wrong answer or a refusal, and another, which may be honest, could not answer
    /// for now. It `is_lone` if only one node lacks what is wanted, and several could not answer. That
    /// node's word then decides nothing.
    #[error("{wrong}; and {transient}")]
    Mixed { wrong: Box<Self>, transient: Box<Self>, is_lone: bool },
    /// Absence has no proof, so one node of two does not speak for the other.
    #[error(
        "only one node says that {account} has no account, so its keys may have been replaced. Try \
         again, or name a further node: {cause}"
    )]
    LoneDenial { account: AccountId, cause: Box<Self> },
    #[error("two certified histories disagree: {node} has {block}, which contradicts {rival}")]
    Disagreement { node: String, block: Checkpoint, rival: String },
    /// The order `first` holds the reference for a while. `created` is `Some` if it differs from this
    /// payment in its creation time, and then has that of `first`.
    #[error(
        "another payment used the reference at height {used}; this attempt may still take effect \
         once that hold lapses, up to height {last_valid}{}",
        created.map(advice_on_created).unwrap_or_default()
    )]
    Reused { used: Height, last_valid: Height, first: Record, created: Option<Dating> },
    /// A dated account has paid under the reference before. `created` is that payment's, if a node shows it.
    #[error(
        "a payment with another `created` has the reference {reference}, so this one is not sent{}. \
         Repeat the first as it was, or give a new payment a new reference",
        created.map(advice_on_created).unwrap_or_default()
    )]
    Redated { reference: Reference, created: Option<Dating> },
    #[error(
        "the nodes have pruned blocks up to height {through} that may hold unread payments of this \
         dated account, so a retry with another `created` could pay twice, and nothing is sent. Name a \
         node that keeps all bodies or has an archive, or start with --allow-pruned-references"
    )]
    Unindexed { through: Height },
    #[error(
        "the search for earlier attempts cannot start at height {since}, since the newest block is \
         {tip}. Give a block's height, not a date"
    )]
    SinceAboveTip { since: Height, tip: Height },
    #[error(
        "the network runs protocol version {0}, and this release pays only from version 6 on, so \
         nothing is signed or sent. Use release 0.4.1 until its operators have raised the version"
    )]
    OldVersion(ProtocolVersion),
    #[error(
        "the newest block that any node proves is {height}, from {age_s} s ago, and its node sees no \
         commits: the chain has halted, or the nodes are cut off from it"
    )]
    Stale { height: Height, age_s: u64 },
    #[error(
        "its signature is of no more use, and its last valid height is {last_valid}; sign it anew"
    )]
    Expired { last_valid: Height },
    #[error(
        "it is void, since the account has sent another order, an earlier payment of its file did \
         not settle, or protocol version 5 has come. Draft the same references anew"
    )]
    Voided,
    #[error(
        "no node shows an outcome, but it may still take effect up to height {last_valid}, or \
         have done so in a pruned block. Submit the same file again, to a node with all bodies"
    )]
    NotYet { last_valid: Height },
    #[error(
        "its bulk was not sent, since that would repeat an earlier payment. Draft the same \
         references anew, which leaves that one out"
    )]
    Repeats,
    #[error(
        "it has had no outcome, and is by now too old to get one: its creation time is at or below \
         the account's floor. A new payment needs a later one"
    )]
    TooOld,
    #[error(
        "its deadline has come, so it is not signed any more. An earlier attempt may have paid"
    )]
    Late,
    /// The network's version or the sender's kind does not take such a payment, so it was not signed.
    #[error("{0}")]
    Unfit(&'static str),
    #[error("no node has the statement that would prove these payments to be unpaid")]
    NoStatement,
    #[error("the transfer {} has had its outcome, but no node has its block", .0.id)]
    NoReceipt(Record),
    /// Its text is in quotes, or is another spelling of a transaction's name.
    #[error(
        "the reference has had no outcome, and makes no new payment as it is spelt, since a retry \
         could pay again. Give it as {right}. Only to finish an attempt that may be under way, or \
         for a payment that means no such name, give it as {given}"
    )]
    Misspelt { given: Reference, right: String },
    #[error(
        "a pacs.008 transaction has taken this reference, and may be under way. Send the same again. \
         If this answer stays, send that message again"
    )]
    Claimed,
    /// A transaction's own reference is free, so it has no final status.
    #[error("the order {} has another spelling of this transaction's name, and may be it", .first.id)]
    Respelt { reference: Reference, first: Record },
    #[error("the nodes were too busy to take it, and it is no longer sent")]
    Withdrawn,
    #[error("too many payments are waiting, so this one was not taken; send it again")]
    Busy,
    #[error(
        "the proof would be longer than 1 GiB, which no verifier reads; give a recent checkpoint"
    )]
    ProofTooLong,
    #[error("the cursor is of another network, account or history")]
    OtherCursor,
    /// The remembered anchor is damaged. The message names its file.
    #[error("{0}")]
    BadAnchor(String),
    /// A certified history contradicts the remembered anchor. The message names its file.
    #[error("{0}")]
    AnchorConflict(String),
    #[error(transparent)]
    File(#[from] FileError),
    #[error("cannot sign for the sender: {0}")]
    MissingKey(String),
    /// A token has failed to sign.
    #[error("{0}")]
    Unsigned(String),
    #[error(transparent)]
    Distrust(#[from] Distrust),
}

fn advice_on_created(other: Dating) -> String {
    let other = match other {
        Dating::At(time) => format!("the creation time {}", format_time(time)),
        Dating::Lasting | Dating::Any => "no creation time".to_owned(),
    };
    format!(
        ". That payment has {other}, so a retry of it must have the same. A repeat of this one would \
         be a second payment"
    )
}

impl From<Rejection> for Error {
    fn from(rejection: Rejection) -> Self {
        Self::Distrust(rejection.into())
    }
}

impl Error {
    /// The code of the node's answer, if the node answered.
    pub fn api_code(&self) -> Option<ErrorCode> {
        match self {
            Self::Api { error, .. } | Self::Gone { error, .. } => Some(error.code),
            Self::PassInTheClear(_) => Some(ErrorCode::NotPermitted),
            Self::Mixed { transient, is_lone: true, .. } => transient.api_code(),
            Self::Mixed { wrong, .. } => wrong.api_code(),
            _ => None,
        }
    }

    /// Whether the same request may succeed later or elsewhere.
    pub fn is_transient(&self) -> bool {
        matches!(self, Self::Unreachable { .. } | Self::Mixed { .. } | Self::Withdrawn | Self::Busy)
            || self.api_code().is_some_and(ErrorCode::is_transient)
    }

    /// Whether it rests only on what nodes have said, or on their silence.
    pub fn is_unproved(&self) -> bool {
        matches!(self, Self::Unreachable { .. } | Self::Unauthorized { .. } | Self::Api { .. })
            || matches!(self, Self::BadAnswer { .. } | Self::Mixed { .. } | Self::Stale { .. })
            || matches!(self, Self::PassInTheClear(_) | Self::Gone { .. })
    }

    /// Whether a payment that was refused with it is proved never to take effect as it was signed.
    /// After any other refusal it is in doubt, and safe to repeat under the same reference.
    pub fn is_proved_end(&self) -> bool {
        matches!(self, Self::Expired { .. } | Self::Voided | Self::TooOld)
    }

    /// Whether a closed network does not show this to the caller.
    pub fn is_not_permitted(&self) -> bool {
        self.api_code() == Some(ErrorCode::NotPermitted)
    }

    /// Whether every node has pruned what is wanted. Only then may anything be skipped for good.
    pub fn is_gone(&self) -> bool {
        matches!(self, Self::Gone { .. })
    }

    /// Whether some nodes have pruned what is wanted, and no other has given it. One that has not answered may
    /// still have it.
    pub fn is_pruned(&self) -> bool {
        self.api_code() == Some(ErrorCode::Pruned)
            || matches!(self, Self::NoStatement | Self::NoReceipt(_) | Self::Unindexed { .. })
    }

    /// Whether nodes lack what is wanted. Callers go on after that, so it wins a tie.
    pub(crate) fn is_absent(&self) -> bool {
        matches!(self.api_code(), Some(ErrorCode::Pruned | ErrorCode::NotFound))
    }

    /// Whether two histories are both certified, so that nothing more can be believed.
    pub(crate) fn is_conflict(&self) -> bool {
        matches!(self, Self::AnchorConflict(_) | Self::Distrust(Distrust::Conflict { .. }))
    }

    /// Whether asking another node cannot change it.
    pub(crate) fn is_final(&self) -> bool {
        self.is_conflict() || *self == Self::ProofTooLong
    }

    /// For a read of something that is known to be committed: a node that lacks it is behind.
    pub(crate) fn if_absent_behind(mut self) -> Self {
        if let Self::Mixed { wrong, transient, is_lone: false } = self {
            return Self::of_all([wrong.if_absent_behind(), *transient]);
        }
        if let Self::Api { error, .. } = &mut self
            && error.code == ErrorCode::NotFound
        {
            error.code = ErrorCode::CatchingUp;
        }
        self
    }

    /// Whether the node will soon be able to answer.
    pub(crate) fn is_passing(&self) -> bool {
        if let Self::Mixed { wrong, transient, .. } = self {
            // A halted node would otherwise delay every refusal.
            let is_halted = transient.api_code() == Some(ErrorCode::Stalled);
            // The one node that keeps old blocks may be restarting.
            return wrong.is_pruned()
                || (transient.is_passing() && !(is_halted && wrong.api_code().is_some()));
        }
        matches!(
            self.api_code(),
            Some(ErrorCode::Busy | ErrorCode::CatchingUp | ErrorCode::Stalled)
        )
    }

    /// While another node is silent. After a power cut, some connections break and others only fall silent.
    pub(crate) fn is_worth_asking_again(&self) -> bool {
        self.is_passing() || matches!(self, Self::Unreachable { .. })
    }

    /// The failure of a read that nodes have failed with `errors`. No node's answer hides that the
    /// read is worth another try, nor what most others say.
    pub(crate) fn of_all(errors: impl IntoIterator<Item = Self>) -> Self {
        let parts = errors.into_iter().flat_map(|error| match error {
            Self::Mixed { transient, is_lone: true, .. } => vec![*transient],
            Self::Mixed { wrong, transient, .. } => vec![*wrong, *transient],
            error => vec![error],
        });
        let (transient, lasting): (Vec<_>, Vec<_>) =
            parts.partition(|error| error.is_transient() && !error.is_pruned());
        let unheard = transient.len();
        let transient =
            transient.into_iter().rev().max_by_key(|it| (it.is_passing(), it.gravity()));
        let counts = lasting.iter().counts_by(Self::code);
        let rank = |it: &Self| {
            let agreeing = if it.is_unproved() { counts[&it.code()] } else { usize::MAX };
            (agreeing, it.is_absent(), it.gravity())
        };
        match (lasting.into_iter().rev().max_by_key(rank), transient) {
            (Some(wrong), Some(transient)) if wrong.is_unproved() => {
                let is_lone = wrong.is_absent() && counts[&wrong.code()] == 1 && unheard > 1;
                Self::Mixed { wrong: wrong.into(), transient: transient.into(), is_lone }
            }
            (lasting, transient) => lasting.or(transient).unwrap_or(Self::NoNodes),
        }
    }

    /// As [`Self::of_all`], where `errors` has the failure of every node.
    pub(crate) fn of_every_node(errors: Vec<Self>) -> Self {
        let is_gone = errors.iter().all(|it| it.is_pruned() && !matches!(it, Self::Mixed { .. }));
        match Self::of_all(errors) {
            Self::Api { node, error } if is_gone => Self::Gone { node, error },
            error => error,
        }
    }

    /// For a caller that is shown only what concerns it. Its "not found" may be another's transfer, and a
    /// program might pay again on that word.
    pub(crate) fn if_absent_hidden(mut self) -> Self {
        if let Self::Mixed { wrong, transient, is_lone } = self {
            return Self::Mixed { wrong: wrong.if_absent_hidden().into(), transient, is_lone };
        }
        if let Self::Api { error, .. } = &mut self
            && error.code == ErrorCode::NotFound
        {
            error.code = ErrorCode::NotPermitted;
        }
        self
    }

    /// Whether a node has said that it lacks something or does not show it to the caller.
    pub(crate) fn may_be_anothers(&self) -> bool {
        match self {
            Self::Mixed { wrong, .. } => wrong.may_be_anothers(),
            Self::Api { error, .. } => {
                error.code == ErrorCode::NotFound && error.message.contains(OR_ANOTHERS)
            }
            _ => false,
        }
    }

    /// Of several nodes' failures, the user sees the one that says most.
    pub(crate) fn gravity(&self) -> u8 {
        match self {
            Self::BadUrl(_) | Self::NoNodes => 0,
            Self::Unreachable { .. } => 1,
            Self::Unauthorized { .. } | Self::PassInTheClear(_) => 2,
            Self::Api { error, .. } if error.code.status() >= 500 => 2,
            Self::Api { error, .. } if error.code == ErrorCode::NotFound => 3,
            Self::Api { .. } | Self::Gone { .. } | Self::Reused { .. } | Self::Stale { .. } => 4,
            Self::SinceAboveTip { .. } | Self::File(_) | Self::MissingKey(_) => 4,
            Self::Expired { .. } | Self::OldVersion(_) | Self::OtherCursor => 4,
            Self::Voided | Self::NotYet { .. } | Self::Repeats | Self::Withdrawn => 4,
            Self::TooOld | Self::Unfit(_) | Self::NoStatement | Self::Busy | Self::Unsigned(_) => 4,
            Self::NoReceipt(_)
            | Self::Late
            | Self::Misspelt { .. }
            | Self::Claimed
            | Self::Respelt { .. }
            | Self::Redated { .. }
            | Self::Unindexed { .. } => 4,
            Self::BadAnswer { .. } | Self::Distrust(_) => 5,
            Self::Mixed { wrong, .. } => wrong.gravity(),
            Self::LoneDenial { cause, .. } => cause.gravity(),
            Self::Disagreement { .. } | Self::BadAnchor(_) | Self::AnchorConflict(_) => 6,
            Self::ProofTooLong => 6,
        }
    }

    /// A `snake_case` name of the cause, for scripts.
    pub fn code(&self) -> String {
        use ErrorCode::{Conflict, Expired, TooOld};
        match self {
            Self::BadUrl(_) | Self::NoNodes | Self::SinceAboveTip { .. } => "bad_input",
            Self::BadAnchor(_) | Self::File(_) | Self::OtherCursor | Self::Unfit(_) => "bad_input",
            Self::ProofTooLong => "too_large",
            Self::MissingKey(_) => "missing_key",
            Self::Stale { .. } => "stalled",
            Self::Expired { .. } => "expired",
            Self::Voided => "voided",
            Self::OldVersion(_) => "old_version",
            Self::TooOld => "too_old",
            Self::NoStatement | Self::NoReceipt(_) | Self::Unindexed { .. } => "pruned",
            Self::Gone { .. } => "pruned",
            Self::Misspelt { .. } => "bad_input",
            Self::Claimed => "undecided",
            Self::Unreachable { .. } | Self::LoneDenial { .. } => "unreachable",
            Self::Unauthorized { .. } => "unauthorized",
            Self::PassInTheClear(_) => "not_permitted",
            Self::Repeats | Self::Respelt { .. } => "conflict",
            Self::Withdrawn | Self::Busy => "busy",
            Self::Late => "undecided",
            Self::Unsigned(_) => "unsigned",
            Self::BadAnswer { .. } => "bad_answer",
            Self::Mixed { transient, is_lone: true, .. } => return transient.code(),
            Self::Mixed { wrong, .. } => return wrong.code(),
            Self::Disagreement { .. }
            | Self::AnchorConflict(_)
            | Self::Distrust(Distrust::Conflict { .. }) => "nodes_disagree",
            Self::Distrust(_) => "invalid",
            Self::Reused { created: Some(_), .. } | Self::Redated { .. } => "reused",
            // Scripts take these codes for final, and a node's word is no proof.
            Self::Api { error: ApiError { code: Conflict | TooOld | Expired, .. }, .. } => {
                "undecided"
            }
            Self::Reused { .. } | Self::NotYet { .. } => "undecided",
            Self::Api { error, .. } => {
                return serde_json::json!(error.code).as_str().unwrap_or_default().to_owned();
            }
        }
        .to_owned()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Node;

    #[test]
    fn a_wrong_answer_is_named_and_hides_no_failure_that_may_pass() {
        let node = Node::new("http://127.0.0.1:1").unwrap();
        let (wrong, busy) = (node.bad_answer("a lie"), node.lacks(ErrorCode::Busy, "busy"));
        let errors = [wrong.clone(), wrong.clone(), busy, node.unreachable("down")];
        for order in errors.into_iter().permutations(4) {
            let error = Error::of_all(order);
            assert!(error.code() == "bad_answer" && error.is_transient(), "{error}");
        }
    }

    #[test]
    fn one_node_outranks_neither_most_others_nor_one_that_lacks_what_is_wanted() {
        let node = Node::new("http://127.0.0.1:1").unwrap();
        let (absent, pruned) =
            (node.lacks(ErrorCode::NotFound, "no"), node.lacks(ErrorCode::Pruned, "old"));
        assert_eq!(Error::of_all([node.bad_answer("a lie"), absent.clone()]), absent);
        assert_eq!(Error::of_all([node.bad_answer("a lie"), pruned.clone()]), pruned);
        assert_eq!(Error::of_all([pruned, absent.clone(), absent.clone()]), absent);
    }

    #[test]
    fn one_node_that_lacks_something_does_not_speak_for_two_that_cannot_answer() {
        let node = Node::new("http://127.0.0.1:1").unwrap();
        let troubles = [node.lacks(ErrorCode::Busy, "busy"), node.unreachable("down")];
        for (code, trouble) in
            [ErrorCode::NotFound, ErrorCode::Pruned].iter().cartesian_product(troubles)
        {
            let said_by = |nodes| {
                Error::of_all(
                    [vec![node.lacks(*code, "no"); nodes], vec![trouble.clone(); 2]].concat(),
                )
            };
            let lone = said_by(1);
            assert!(!lone.is_absent() && lone.is_transient(), "{lone}");
            assert!(!Error::of_all([lone.clone(), lone.if_absent_behind()]).is_absent());
            assert_eq!(said_by(2).api_code(), Some(*code));
        }
    }

    #[test]
    fn nothing_is_gone_unless_every_node_says_so() {
        let node = Node::new("http://127.0.0.1:1").unwrap();
        let pruned = node.lacks(ErrorCode::Pruned, "old");
        let refusal = node.lacks(ErrorCode::NotPermitted, "closed");
        for other in [node.unreachable("down"), node.bad_answer("a lie"), refusal] {
            let error = Error::of_every_node(vec![pruned.clone(), pruned.clone(), other]);
            assert!(error.is_pruned() && !error.is_gone(), "{error}");
        }
        let error = Error::of_every_node(vec![pruned.clone(), pruned]);
        assert!(error.is_pruned() && error.is_gone() && error.code() == "pruned", "{error}");
    }

    #[test]
    fn a_nodes_word_never_gets_a_code_that_is_final() {
        let node = Node::new("http://127.0.0.1:1").unwrap();
        for code in [ErrorCode::Conflict, ErrorCode::TooOld, ErrorCode::Expired] {
            let said = node.lacks(code, "no");
            for error in [said.clone(), Error::of_all([said, node.unreachable("down")])] {
                assert!(error.code() == "undecided" && !error.is_proved_end(), "{error}");
            }
        }
    }

    #[test]
    fn a_refusal_keeps_its_code_and_hides_no_node_that_is_down() {
        let node = Node::new("http://127.0.0.1:1").unwrap();
        for code in [ErrorCode::NotFound, ErrorCode::Malformed, ErrorCode::Pruned] {
            let errors = [node.lacks(code, "no"), node.unreachable("down")];
            for order in errors.into_iter().permutations(2) {
                let error = Error::of_all(order);
                assert!(matches!(error, Error::Mixed { .. }), "{error}");
                assert_eq!(error.api_code(), Some(code));
            }
        }
    }
}
