//! An answer on its way out, which counts against its connection until it is written.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use hyper::body::{Frame, SizeHint};
use tokio::task::JoinSet;

use super::connections::{Connection, OpenRequest};
use super::sharing::{Class, Queue};

/// The server takes the next piece once it has written the last, which shows that a slow reader of
/// a long answer is not idle.
const PIECE_BYTES: usize = 64 << 10;

pub struct HeldBody {
    body: Body,
    /// What the server has yet to take of the last part of `body`.
    rest: Bytes,
    class: Class,
    /// Where the pieces of that part wait.
    queue: Option<Queue>,
    /// A task waits for the next, since the server stops polling for a client that does not read.
    waiting: Option<JoinSet<()>>,
    connection: Arc<Connection>,
    _request: OpenRequest,
}

impl HeldBody {
    pub fn new(
        body: Body,
        class: Class,
        connection: Arc<Connection>,
        request: OpenRequest,
    ) -> Self {
        Self {
            body,
            rest: Bytes::new(),
            class,
            queue: None,
            waiting: None,
            connection,
            _request: request,
        }
    }

    /// Ready once the link has room for the next `bytes`.
    fn poll_link(&mut self, bytes: usize, context: &mut Context<'_>) -> Poll<()> {
        let (all, Some(queue)) = (&self.connection.all, self.queue) else { return Poll::Ready(()) };
        if self.waiting.is_none() && !all.pace.try_send(queue, bytes) {
            let connection = self.connection.clone();
            self.waiting = Some(JoinSet::from_iter([async move {
                let _turn = connection.in_queue[queue as usize].lock().await;
                connection.all.pace.send(queue, bytes).await;
            }]));
        }
        if let Some(waiting) = &mut self.waiting {
            ready!(waiting.poll_join_next(context));
        }
        self.waiting = None;
        Poll::Ready(())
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
            self.queue = Queue::of(self.class, self.rest.len());
        }
        self.connection.note_progress();
        let length = self.rest.len().min(PIECE_BYTES);
        ready!(self.poll_link(length, context));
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
    async fn a_connection_with_many_answers_holds_another_up_for_one_piece() {
        let sharing = crate::Sharing { mbit_s: 8.try_into().unwrap(), ..Default::default() };
        let all = Connections::shared(2, sharing);
        let [greedy, modest] = [(); 2].map(|()| all.accept([192, 0, 2, 1].into()));
        let answer = |to: &Arc<Connection>| {
            let body =
                HeldBody::new(vec![7; 10_000].into(), Class::Read, to.clone(), to.open_request(0));
            tokio::spawn(body.collect())
        };
        let (start, _many) = (tokio::time::Instant::now(), [&greedy; 1000].map(answer));
        answer(&modest).await.unwrap().unwrap();
        assert!(start.elapsed().as_millis() < 100, "{:?}", start.elapsed());
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_reader_gets_a_long_answer_whole_and_holds_it_until_the_end() {
        const LENGTH: usize = 16 << 20;
        let all = Connections::new(1);
        let connection = all.accept([192, 0, 2, 1].into());
        let request = connection.open_request(0);
        let mut body =
            HeldBody::new(vec![7; LENGTH].into(), Class::Read, connection.clone(), request);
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
