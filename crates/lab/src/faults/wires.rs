//! Relays between the nodes, which can hold back what one sends to another.

use std::collections::BTreeSet;
use std::io;
use std::net::Ipv4Addr;

use keyturn::failure::Result;
use keyturn::localnet::Localnet;
use keyturn_node::Config;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;

/// A sender and a receiver.
pub type Direction = (usize, usize);

type Cuts = watch::Receiver<BTreeSet<Direction>>;

pub struct Wires {
    cuts: watch::Sender<BTreeSet<Direction>>,
    _relays: JoinSet<()>,
}

impl Wires {
    /// Makes each node, from its next start on, dial every other through a relay of its own.
    pub async fn lay(localnet: &Localnet) -> Result<Self> {
        let (cuts, mut relays) = (watch::Sender::default(), JoinSet::new());
        for from in localnet.all() {
            let mut peers = Vec::new();
            for to in localnet.network.validators.iter().filter(|to| to.index != from) {
                let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
                peers.push(listener.local_addr()?.into());
                relays.spawn(accept(listener, to.p2p.clone(), (from, to.index), cuts.subscribe()));
            }
            let home = localnet.home(from);
            home.write_config(&Config { peers, discover: false, ..home.config()? })?;
        }
        Ok(Self { cuts, _relays: relays })
    }

    /// From now on exactly these are cut. As in a real partition, no connection is closed.
    pub fn cut(&self, directions: BTreeSet<Direction>) {
        self.cuts.send_replace(directions);
    }
}

async fn accept(listener: TcpListener, target: String, direction: Direction, cuts: Cuts) {
    while let Ok((caller, _)) = listener.accept().await {
        tokio::spawn(relay(caller, target.clone(), direction, cuts.clone()));
    }
}

async fn relay(
    mut caller: TcpStream,
    target: String,
    (from, to): Direction,
    cuts: Cuts,
) -> io::Result<()> {
    let mut called = TcpStream::connect(target).await?;
    caller.set_nodelay(true)?;
    called.set_nodelay(true)?;
    let ((from_caller, to_caller), (from_called, to_called)) = (caller.split(), called.split());
    tokio::select! {
        ended = forward(from_caller, to_called, (from, to), cuts.clone()) => ended,
        ended = forward(from_called, to_caller, (to, from), cuts) => ended,
    }
}

async fn forward(
    mut source: ReadHalf<'_>,
    mut sink: WriteHalf<'_>,
    direction: Direction,
    mut cuts: Cuts,
) -> io::Result<()> {
    let mut buffer = vec![0; 64 << 10];
    loop {
        let read = source.read(&mut buffer).await;
        cuts.wait_for(|cuts| !cuts.contains(&direction))
            .await
            .map(drop)
            .map_err(io::Error::other)?;
        match read? {
            0 => return Ok(()),
            bytes => sink.write_all(&buffer[..bytes]).await?,
        }
    }
}
