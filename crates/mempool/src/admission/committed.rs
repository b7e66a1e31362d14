//! The blocks from which admission takes its receipts.

use std::sync::Arc;

use keyturn_chain::merkle::Levels;
use keyturn_chain::{Body, Certificate, Contents, Header, Verified};
use keyturn_ledger::Overview;

/// A block that is durable here.
#[derive(Debug)]
pub struct Committed {
    pub header: Header,
    pub body: Arc<Body>,
    pub contents: Contents,
    /// The tree from which receipts take their paths.
    pub levels: Arc<Levels>,
    /// Of the body's transfers.
    pub overview: Arc<Overview>,
    /// The block's own certificate. A block that was synced may have none.
    pub certificate: Option<Arc<Verified<Certificate>>>,
}

impl Committed {
    /// A block that was read from the store, with no certificate.
    pub fn of(header: Header, body: Body) -> Self {
        let ((contents, levels), overview) =
            (body.contents_and_paths(), Overview::of(&body.transfers));
        let (body, levels, overview) = (body.into(), levels.into(), overview.into());
        Self { header, body, contents, levels, overview, certificate: None }
    }
}
