//! The blocks from which admission takes its receipts.

use std::sync::Arc;

use keyturn_chain::merkle::Levels;
use keyturn_chain::{Body, Certificate, Contents, Header, Verified};

/// A block that is durable here.
#[derive(Debug)]
pub struct Committed {
    pub header: Header,
    pub body: Arc<Body>,
    pub contents: Contents,
    /// The tree from which receipts take their paths.
    pub levels: Arc<Levels>,
    /// The block's own certificate. A block that was synced may have none.
    pub certificate: Option<Arc<Verified<Certificate>>>,
}
