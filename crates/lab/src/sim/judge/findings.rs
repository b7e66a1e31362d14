//! What the judge can find.

use keyturn_chain::Height;

/// What ends a run early.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Finding {
    #[error("{0}: {1}")]
    Violation(Promise, String),
    /// Liars weigh a third or more, together with the nodes that resumed in a stall with statements
    /// forgotten.
    #[error("the faulty weight at height {0} is a third or more, so nothing more is promised")]
    BeyondBound(Height),
    /// The honest validators that hold their keys are no quorum, and liars have halted the chain.
    #[error("height {0} cannot be decided without liars, so no progress is promised")]
    NoHonestQuorum(Height),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Promise {
    #[error("P1")]
    Agreement,
    #[error("P2")]
    Durability,
    #[error("P3")]
    Replay,
    #[error("P4")]
    Activation,
    #[error("P5")]
    Progress,
    #[error("P6")]
    Migration,
    #[error("P7")]
    Inclusion,
    #[error("exactly once")]
    ExactlyOnce,
    #[error("money")]
    Money,
    #[error("dates")]
    Dates,
    #[error("voting rules")]
    Voting,
    #[error("restarts")]
    Restarts,
    /// No node panics, spins, stops without cause or accuses an honest peer.
    #[error("soundness")]
    Soundness,
}

pub type Verdict = Result<(), Finding>;

/// A violation of the promise, unless the condition holds.
macro_rules! require {
    ($holds:expr, $promise:ident, $($words:tt)*) => {
        if $holds {
            Ok(())
        } else {
            let promise = $crate::sim::Promise::$promise;
            Err($crate::sim::Finding::Violation(promise, format!($($words)*)))
        }
    };
}
pub(crate) use require;
