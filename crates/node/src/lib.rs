//! A Keyturn node: the sockets, disks, timers and HTTP API around the protocol's state machines.

mod admission;
mod archive;
mod clock;
mod damage;
mod handle;
pub mod home;
pub mod http;
mod listen;
mod priority;
mod reader;
mod runtime;
pub mod signals;

pub use archive::{ARCHIVE_IS_AHEAD, ARCHIVE_IS_UNREAD, Mirror, Restored, restore};
pub use handle::{Counters, Handle, View};
pub use home::{Config, Home, HomeError};
pub use keyturn_protocol::Standing;
pub use keyturn_serve::process::{Memory, reserve_log_until_exit};
pub use listen::listen;
pub use runtime::{parse_tuning, run};
