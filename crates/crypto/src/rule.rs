//! The one table of what each protocol version brings.

use crate::ProtocolVersion;

/// A rule that holds from some protocol version on. Code asks [`ProtocolVersion::has`] for a rule,
/// and never compares a version's number.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Rule {
    /// ML-DSA keys for which anyone can sign are refused.
    NoBlankKeys,
    /// One signature can cover many payments.
    Bulks,
    /// A body lists its transfers' signatures apart from them.
    WitnessesApart,
    /// Long keys stand in the tree of accounts as their fingerprints.
    ShortLeaves,
    /// Proposals set the size of blocks and the rules for accounts, and quotas divide the openings.
    Parameters,
    /// A block has a bounded number of outcomes, openings, control messages and applicants.
    BoundedBlocks,
    /// An account's new keys are at least as strong as its old ones.
    AccountRatchet,
    /// A proposal can grant new keys, which their holder then claims.
    Grants,
    /// Committees have terms, which end the time in which a validator can register late.
    LateKeyWindow,
    /// New keys go before other proposals and void none, and no proposer can take back what a
    /// quorum has approved.
    UrgentRenewals,

    /// An account can belong to any M of N holders.
    JointAccounts,
    /// A transfer may be twice as long, so that holders with long signatures can replace their keys.
    WideTransfers,
    /// Transfers and control messages can be signed by their digest.
    SignedDigests,
    /// The state commits to the orders that each account has sent.
    SentRecords,
    /// An order that names its sender's sent record can wait for many windows.
    LongOrders,
    /// Beside a post-quantum scheme, a validator's classical key need not be unique.
    ClassicalKeysRepeat,
    /// A weight of 1 can always move, and the total never falls below 4.
    NoDeadEnds,

    /// Execution refuses a repeated reference for ever, and an account is lasting or dated.
    LastingReferences,
    /// The state names the process that may sign for each validator.
    Seats,
    /// Every node can be asked for bodies without their long signatures.
    LeanBodies,
    /// A committee takes over only once a quorum of it has accepted.
    AcceptedHandovers,
    /// Committees list the retired schemes, and the heights at which the time was set back.
    Lineage,
    /// A proposal can retire a scheme, and then close or freeze its accounts.
    Retirement,
    /// A block's time is its proposer's clock, or its parent's time if that is later.
    ProposerTime,
    /// There are several assets with issuers, and suspensions, holds and atomic bulks.
    Clearing,
    /// A transfer may be three times as long, so that every holder can add a hash-based key.
    WiderTransfers,
    /// A block opens sixteen times as many accounts.
    ManyOpenings,
    /// A block has twice as many outcomes for its bytes.
    ManyOutcomes,

    /// Keys that a proposal replaces cannot take back its approval.
    FirmApprovals,
    /// A member that declines a candidate keeps its working keys.
    DeclinedKeys,
    /// Rotations that have failed with a proposal get the next epoch to themselves.
    LoneRotations,
    /// No limit on accounts takes force whose quotas would promise more room than is left.
    HonouredQuotas,
    /// Half of the holds are kept for accounts that have none, and for those of genesis.
    ReservedHolds,
    /// An atomic bulk is held to the limits on the log if any of its members is lasting.
    BoundedLog,
    /// A block has only so many outcomes that a window's references fit in memory.
    BoundedReferences,
    /// Every node can be asked for its clock, so that a late message does not pass for a slow clock.
    TimedClocks,

    /// An issuer keeps a register of its banks and can lock an account, and a bank publishes a message key.
    Registers,
    /// Orders carry sealed messages and deadlines, holds and their ends travel in bulks, and the log has
    /// the ends of lasting holds.
    CreditTransfers,
    /// A committee says whether the network is closed, and lists its readers.
    Closure,
}

impl Rule {
    #[inline]
    pub const fn since(self) -> ProtocolVersion {
        match self {
            Self::NoBlankKeys
            | Self::Bulks
            | Self::WitnessesApart
            | Self::ShortLeaves
            | Self::Parameters
            | Self::BoundedBlocks
            | Self::AccountRatchet
            | Self::Grants
            | Self::LateKeyWindow
            | Self::UrgentRenewals => ProtocolVersion::V3,
            Self::JointAccounts
            | Self::WideTransfers
            | Self::SignedDigests
            | Self::SentRecords
            | Self::LongOrders
            | Self::ClassicalKeysRepeat
            | Self::NoDeadEnds => ProtocolVersion::V4,
            Self::LastingReferences
            | Self::Seats
            | Self::WiderTransfers
            | Self::LeanBodies
            | Self::AcceptedHandovers
            | Self::Lineage
            | Self::Retirement
            | Self::Clearing
            | Self::ManyOpenings
            | Self::ManyOutcomes
            | Self::ProposerTime => ProtocolVersion::V5,
            Self::FirmApprovals
            | Self::DeclinedKeys
            | Self::LoneRotations
            | Self::HonouredQuotas
            | Self::ReservedHolds
            | Self::BoundedLog
            | Self::BoundedReferences
            | Self::TimedClocks => ProtocolVersion::V6,
            Self::Registers | Self::CreditTransfers | Self::Closure => ProtocolVersion::V7,
        }
    }
}

impl ProtocolVersion {
    #[inline]
    pub const fn has(self, rule: Rule) -> bool {
        self.0 >= rule.since().0
    }
}
