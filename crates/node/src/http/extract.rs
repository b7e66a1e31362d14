//! What a route takes from a request, beside what every server's routes do.

use std::convert::Infallible;
use std::sync::Arc;

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use keyturn_chain::Height;
pub use keyturn_serve::extract::*;

use super::App;
use crate::reader::Reader;

/// A route that takes one answers 503 until the node has caught up.
impl FromRequestParts<Arc<App>> for Reader {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, app: &Arc<App>) -> Answer<Self> {
        let Ok(blocks) = HeldBlocks::from_request_parts(parts, app).await;
        blocks.if_held(|_| false).await
    }
}

/// For a route that gives a part of the chain's history. A block that the node holds is final, so it
/// is served even by a node that cannot know whether it has caught up, as after a start in a halt.
/// Only a node that has caught up may say that there is no such block.
pub struct HeldBlocks {
    reader: Reader,
    app: Arc<App>,
}

impl HeldBlocks {
    pub async fn up_to(self, last: Height) -> Answer<Reader> {
        self.if_held(|reader| reader.tip().is_ok_and(|tip| last <= tip)).await
    }

    /// For an answer that `needs_no_present` state. A validator that has started in a halt gives it too.
    pub async fn in_a_halt(self, needs_no_present: impl FnOnce(&Reader) -> bool) -> Answer<Reader> {
        let waits = self.app.waits_with_its_record();
        self.if_held(|reader| waits && needs_no_present(reader)).await
    }

    /// For a route that takes `stale`.
    pub async fn accepting(self, stale: Option<bool>) -> Answer<Reader> {
        self.in_a_halt(|_| stale == Some(true)).await
    }

    pub async fn if_held(self, is_held: impl FnOnce(&Reader) -> bool) -> Answer<Reader> {
        if !is_held(&self.reader) {
            self.app.await_known_blocks().await?;
        }
        Ok(self.reader)
    }

    /// For a search whose height is not known beforehand.
    pub async fn find<T>(self, search: impl AsyncFnOnce(Reader) -> Answer<T>) -> Answer<T> {
        let behind = self.app.await_known_blocks().await.err();
        search(self.reader).await.map_err(|error| behind.map_or(error, Failure))
    }
}

impl FromRequestParts<Arc<App>> for HeldBlocks {
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, app: &Arc<App>) -> Result<Self, Infallible> {
        let reader = app.reader.taking(connection(parts).state());
        Ok(Self { reader, app: app.clone() })
    }
}
