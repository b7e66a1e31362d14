//! An answer on its way out, which counts against its connection until it is written.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use hyper::body::{Frame, SizeHint};

use super::connections::{Connection, OpenRequest};

/// The server takes the next piece once it has written the last, which shows that a slow reader of
/// a long answer is not idle.
const PIECE_BYTES: usize = 256 << 10;

pub struct HeldBody {
    body: Body,
    /// What the server has yet to take of the last part of `body`.
    rest: Bytes,
    connection: Arc<Connection>,
    _request: OpenRequest,
}

impl HeldBody {
    pub fn new(body: Body, connection: Arc<Connection>, request: OpenRequest) -> Self {
        Self { body, rest: Bytes::new(), connection, _request: request }
    }
}

impl HttpBody for HeldBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Self::Error>>> {
        if self.rest.is_empty() {
            match ready!(Pin::new(&mut self.body).poll_frame(context)?).map(Frame::into_data) {
                Some(Ok(part)) => self.rest = self.connection.hold(part),
                Some(Err(trailers)) => return Poll::Ready(Some(Ok(trailers))),
                None => return Poll::Ready(None),
            }
        }
        self.connection.note_progress();
        let length = self.rest.len().min(PIECE_BYTES);
        Poll::Ready(Some(Ok(Frame::data(self.rest.split_to(length)))))
    }

    fn is_end_stream(&self) -> bool {
        self.rest.is_empty() && self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        let exact = self.body.size_hint().exact();
        exact.map_or_else(SizeHint::new, |it| SizeHint::with_exact(it + self.rest.len() as u64))
    }
}

#[cfg(test)]
mod tests {
    use http_body_util::BodyExt;
    use keyturn_api::limits::IDLE_TIMEOUT;

    use super::super::connections::Connections;
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_slow_reader_gets_a_long_answer_whole_and_holds_it_until_the_end() {
        const LENGTH: usize = 16 << 20;
        let all = Connections::new(1);
        let connection = all.accept([192, 0, 2, 1].into());
        let request = connection.open_request(0);
        let mut body = HeldBody::new(vec![7; LENGTH].into(), connection.clone(), request);
        assert_eq!(body.size_hint().exact(), Some(LENGTH as u64));
        let mut read = 0;
        let read_slowly = async {
            while let Some(frame) = body.frame().await {
                let piece = frame.unwrap().into_data().unwrap();
                assert!(all.held_bytes() > LENGTH);
                tokio::time::sleep(IDLE_TIMEOUT * (piece.len() as u32 >> 10) / 1024).await;
                read += piece.len();
            }
        };
        connection.supervise(read_slowly).await;
        assert_eq!(read, LENGTH);
        assert!(all.held_bytes() < PIECE_BYTES);
    }
}
