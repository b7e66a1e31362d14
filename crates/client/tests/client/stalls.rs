//! A balancer that keeps a connection open, and passes nothing more on it.

use keyturn_client::Node;
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::broadcast;

#[tokio::test]
async fn a_reader_replaces_a_connection_that_has_stalled() {
    let server = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let balancer = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let node = Node::new(&format!("http://{}", balancer.local_addr().unwrap())).unwrap();
    let (behind, (stall, stalls)) = (server.local_addr().unwrap(), broadcast::channel::<()>(1));
    tokio::spawn(axum::serve(server, axum::Router::new().fallback(async || [7])).into_future());
    tokio::spawn(async move {
        while let Ok((mut front, _)) = balancer.accept().await {
            let (mut back, mut stalls) =
                (TcpStream::connect(behind).await.unwrap(), stalls.resubscribe());
            tokio::spawn(async move {
                tokio::select! {
                    biased;
                    _ = stalls.recv() => std::future::pending().await,
                    _ = copy_bidirectional(&mut front, &mut back) => {}
                }
            });
        }
    });
    let read = || node.get_binary::<u8>("/", &());
    assert_eq!(read().await, Ok(7));
    stall.send(()).unwrap();
    let mut failures = 0;
    while read().await.is_err() {
        failures += 1;
        assert!(failures < 10, "every read goes to the stalled connection");
    }
    assert!(failures > 0, "the connection did not stall");
}
