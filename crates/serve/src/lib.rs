//! The HTTP server of a node, a gateway or a signer. It bounds what callers can make the process hold,
//! and gives every error one form.

mod connections;
pub mod extract;
mod held_body;
pub mod process;
pub mod routes;
pub mod server;
mod sharing;
pub mod tls;

pub use connections::{Charge, Connection, Connections, Owed};
pub use sharing::{Class, Sharing};
