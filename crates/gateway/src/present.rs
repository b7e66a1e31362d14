//! The newest height, from a read that began after its caller asked. Callers that wait together share one.

use keyturn_chain::Height;
use keyturn_client::Light;
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout};

use crate::READ_TIMEOUT;

/// When the last read began, and what it gave.
#[derive(Default)]
pub struct Present(Mutex<Option<(Instant, Option<Height>)>>);

impl Present {
    /// It is not below any receipt that was given before the call. `None` if no node proves one.
    pub async fn height(&self, light: &Light) -> Option<Height> {
        let asked = Instant::now();
        let mut last = self.0.lock().await;
        if last.is_none_or(|(began, _)| began <= asked) {
            let began = Instant::now();
            let header = timeout(READ_TIMEOUT, Box::pin(light.present())).await;
            *last = Some((began, header.ok().and_then(Result::ok).map(|it| it.height)));
        }
        last.and_then(|(_, height)| height)
    }
}
