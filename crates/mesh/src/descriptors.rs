//! Divides the process's open files, so that callers can never use up those that the disk needs.

use rustix::process::{Resource, getrlimit};

/// Enough for the disk, for the links of the largest committee, and for all callers but clients.
const RESERVED: usize = 5000;

/// The most sockets that each kind of caller may hold. Together they get at most half of a low limit.
/// The rest is for the disk and for links to peers. Of a high limit, clients get all that is not reserved.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Descriptors {
    pub clients: usize,
    pub operators: usize,
    /// Callers on the mesh's port that have not said hello.
    pub handshakes: usize,
    pub guests: usize,
    /// For the look-ups in an archive, and again for the uploads to it.
    pub archive_requests: usize,
}

impl Descriptors {
    pub fn of_this_process() -> Self {
        Self::within(limit())
    }

    fn within(limit: usize) -> Self {
        let part = |whole: usize, most| (limit / whole).clamp(1, most);
        Self {
            clients: part(4, usize::MAX).max(limit.saturating_sub(RESERVED)),
            operators: part(32, 64),
            handshakes: part(8, 512),
            guests: part(16, 64),
            archive_requests: part(64, 512),
        }
    }
}

pub fn limit() -> usize {
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize)
}

/// The least limit that is safe in a committee of `members`. Each peer may have a link from either
/// end and a dial under way, and the disk needs a few dozen files.
pub fn needed(members: usize) -> usize {
    2 * (3 * members + 48)
}
