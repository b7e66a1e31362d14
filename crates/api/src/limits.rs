//! The limits that every node applies.

use std::time::Duration;

/// The most bytes in the body of a request.
pub const MAX_REQUEST_BYTES: usize = 4 << 20;
/// The most transfers in one request.
pub const MAX_TRANSFERS: usize = 1024;
/// The most payments in one request in JSON, where each member of a bulk gets a whole receipt.
pub const MAX_JSON_PAYMENTS: usize = 4096;
/// The most references in one look-up in the log.
pub const MAX_REFERENCES: usize = 1024;
/// The most holds in one look-up.
pub const MAX_HOLDS: usize = 256;
/// The most handovers in one answer.
pub const MAX_HANDOVERS: usize = 16;
/// The most entries on one page of a statement.
pub const MAX_STATEMENT_ENTRIES: u32 = 1000;
/// The most bytes in one frame: the largest body with its postings, and a certificate.
pub const MAX_FRAME_BYTES: usize = 256 << 20;

/// The time that a client has to send a request's head, and again its body.
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a node waits for a commit before it answers `undecided`.
pub const COMMIT_TIMEOUT: Duration = Duration::from_secs(30);
/// A connection that moves no bytes for this long is closed.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// The follower of an account gets a page at least this often while blocks commit.
pub const FOLLOW_PAGE_PAUSE: Duration = Duration::from_secs(8);
/// It gets a sign of life at least this often.
pub const FOLLOW_SILENCE: Duration = Duration::from_secs(2);
