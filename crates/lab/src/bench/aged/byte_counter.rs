//! Counts the bytes that nodes send to a client.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use keyturn::failure::Result;
use tokio::io::{self, AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;

/// A TCP relay in front of each node, until it is dropped.
pub struct ByteCounter {
    pub urls: Vec<String>,
    bytes: Arc<AtomicU64>,
    _relays: JoinSet<io::Result<()>>,
}

impl ByteCounter {
    pub async fn start(nodes: &[SocketAddr]) -> Result<Self> {
        let (mut urls, bytes, mut relays) =
            (Vec::new(), Arc::<AtomicU64>::default(), JoinSet::new());
        for &node in nodes {
            let (listener, bytes) =
                (TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?, bytes.clone());
            urls.push(format!("http://{}", listener.local_addr()?));
            relays.spawn(async move {
                let mut connections = JoinSet::new();
                loop {
                    connections.spawn(relay(listener.accept().await?.0, node, bytes.clone()));
                }
            });
        }
        Ok(Self { urls, bytes, _relays: relays })
    }

    pub fn bytes(&self) -> u64 {
        self.bytes.load(Relaxed)
    }
}

async fn relay(mut client: TcpStream, node: SocketAddr, bytes: Arc<AtomicU64>) -> io::Result<()> {
    let mut node = TcpStream::connect(node).await?;
    client.set_nodelay(true).and(node.set_nodelay(true))?;
    let ((mut from_client, mut to_client), (mut from_node, mut to_node)) =
        (client.split(), node.split());
    let down = async {
        let mut buffer = vec![0; 1 << 16];
        while let length @ 1.. = from_node.read(&mut buffer).await? {
            bytes.fetch_add(length as u64, Relaxed);
            to_client.write_all(&buffer[..length]).await?;
        }
        Ok(())
    };
    tokio::select! {
        ended = down => ended,
        ended = io::copy(&mut from_client, &mut to_node) => ended.map(drop),
    }
}
