//! Every route. All are `GET` unless they say otherwise.

use std::fmt::Display;

/// [`Status`](crate::Status). It answers in every state.
pub const STATUS: &str = "/v1/status";
/// [`NetworkStatus`](crate::NetworkStatus). It answers in every state.
pub const NETWORK: &str = "/v1/network";
/// [`Genesis`](keyturn_chain::Genesis), as in `genesis.json`. It answers in every state.
pub const GENESIS: &str = "/v1/genesis";

/// `POST` a [`TokenRequest`](crate::TokenRequest) for a [`Token`](crate::Token).
pub const TOKENS: &str = "/v1/tokens";

/// `POST` a [`Submission`](crate::Submission) in JSON. Or `POST` a `Vec<Transfer>` in binary, and
/// read frames of [`Progress`](crate::Progress).
pub const TRANSFERS: &str = "/v1/transfers";
/// [`TransferRecord`](crate::TransferRecord).
pub const TRANSFER: &str = "/v1/transfers/{id}";

/// [`AccountRecord`](crate::AccountRecord).
pub const ACCOUNT: &str = "/v1/accounts/{id}";
/// [`StandingsQuery`](crate::StandingsQuery) gives [`Standings`](crate::Standings).
pub const STANDINGS: &str = "/v1/accounts";
/// [`TransferRecord`](crate::TransferRecord) of the sender's newest transfer with this
/// reference. It takes a [`ReferenceQuery`](crate::ReferenceQuery).
pub const REFERENCE: &str = "/v1/accounts/{id}/references/{reference}";
/// [`LogRecord`](crate::LogRecord) of a lasting reference. It needs no body.
pub const LOG_ENTRY: &str = "/v1/accounts/{id}/references/{reference}/entry";
/// `POST` a [`LogQuery`](crate::LogQuery) for [`LogRecords`](crate::LogRecords), or in binary for an
/// optional [`LogProofs`](crate::LogProofs).
pub const LOG_ENTRIES: &str = "/v1/accounts/{id}/references";
/// [`StatementQuery`](crate::StatementQuery) gives a [`StatementRecord`](crate::StatementRecord).
pub const STATEMENT: &str = "/v1/accounts/{id}/statement";
/// [`FollowQuery`](crate::FollowQuery) gives an endless stream: lines of
/// [`StatementRecord`](crate::StatementRecord), or in binary frames of an optional `StatementPage`.
pub const FOLLOW: &str = "/v1/accounts/{id}/statement/follow";
/// [`SentQuery`](crate::SentQuery) gives a [`SentPage`](crate::SentPage), in either form.
pub const SENT: &str = "/v1/accounts/{id}/sent";
/// [`HoldRecord`](crate::HoldRecord).
pub const HOLD: &str = "/v1/holds/{id}";
/// `POST` a `Vec<TransferId>` for an optional [`HoldProofs`](crate::HoldProofs), both in binary.
pub const HOLDS: &str = "/v1/holds";
/// [`RegisterQuery`](crate::RegisterQuery) gives a [`RegisterRecord`](crate::RegisterRecord).
pub const REGISTER: &str = "/v1/register";
/// [`EnvelopeQuery`](crate::EnvelopeQuery) gives [`Envelopes`](crate::Envelopes), in binary.
pub const ENVELOPES: &str = "/v1/accounts/{id}/envelopes";
/// `POST` a `Vec<Fact>` for an optional [`FactProofs`](crate::FactProofs), both in binary.
pub const FACTS: &str = "/v1/facts";
/// [`Assets`](crate::Assets).
pub const ASSETS: &str = "/v1/assets";
/// [`Supply`](crate::Supply).
pub const SUPPLY: &str = "/v1/supply";

/// [`BlockRecord`](crate::BlockRecord).
pub const BLOCK: &str = "/v1/blocks/{height}";
/// [`EvidenceRecord`](crate::EvidenceRecord), or `Evidence` in binary.
pub const EVIDENCE: &str = "/v1/blocks/{height}/evidence";
/// [`AncestryQuery`](crate::AncestryQuery) gives an [`AncestryRecord`](crate::AncestryRecord).
pub const ANCESTRY: &str = "/v1/blocks/{height}/ancestry";
/// [`HandoverQuery`](crate::HandoverQuery) gives [`Handovers`](crate::Handovers), in either form.
pub const HANDOVERS: &str = "/v1/handovers";
/// The same query gives [`HandoverDiffs`](crate::HandoverDiffs), in either form.
pub const HANDOVER_DIFFS: &str = "/v1/handovers/diffs";
/// [`NextCommittee`](crate::NextCommittee), in either form.
pub const NEXT_COMMITTEE: &str = "/v1/blocks/{height}/next-committee";
/// [`CommitQuery`](crate::CommitQuery) gives an endless stream: lines of
/// [`CommitRecord`](crate::CommitRecord), or in binary frames of [`Commit`](crate::Commit).
pub const COMMITS: &str = "/v1/commits";

/// [`ScheduleReport`](crate::ScheduleReport).
pub const SCHEDULE: &str = "/v1/schedule";
/// `POST` a [`ControlSubmission`](crate::ControlSubmission), and wait for its
/// [`ControlRecord`](crate::ControlRecord).
pub const CONTROLS: &str = "/v1/controls";
/// [`Validators`](crate::Validators).
pub const VALIDATORS: &str = "/v1/validators";
/// [`Equivocations`](crate::Equivocations).
pub const EQUIVOCATIONS: &str = "/v1/equivocations";

/// A [`Span`](crate::Span) of epochs gives frames of `HeaderRun`. The open epoch's ends at the tip.
pub const RUNS: &str = "/v1/archive/runs";
/// A [`Span`](crate::Span) of heights gives frames of `Certificate`: each block's own.
pub const CERTIFICATES: &str = "/v1/archive/certificates";
/// A [`Span`](crate::Span) of heights gives frames of `Body`.
pub const BODIES: &str = "/v1/archive/bodies";
/// Frames of `Vec<u8>`: the parts of the snapshot at height 0, in order.
pub const GENESIS_SNAPSHOT: &str = "/v1/archive/genesis-snapshot";

pub const METRICS: &str = "/metrics";
pub const HEALTH: &str = "/healthz";
pub const READY: &str = "/readyz";
pub const OPENAPI: &str = "/openapi.json";
pub const PAGE: &str = "/";

/// The routes that a node with an `admin` address serves only there.
pub const FOR_OPERATORS: [&str; 5] = [METRICS, PAGE, NETWORK, CONTROLS, EQUIVOCATIONS];

/// Replaces the first `{parameter}` of `route` with `value`.
pub fn fill(route: &str, value: impl Display) -> String {
    let (before, rest) = route.split_once('{').expect("the route has a parameter");
    let (_, after) = rest.split_once('}').expect("a parameter ends");
    format!("{before}{value}{after}")
}
