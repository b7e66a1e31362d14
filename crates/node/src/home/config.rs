//! `config.toml`: a node's local settings. Nothing in it affects validity.

use std::net::{Ipv4Addr, SocketAddr};
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::PathBuf;
use std::thread::available_parallelism;

use keyturn_archive::Location;
use keyturn_chain::{Checkpoint, ValidatorId};
use keyturn_mesh::PeerAddress;
use serde::{Deserialize, Serialize};

use crate::Mirror;

/// The default, on a machine with at least as many cores.
const USUAL_WORKERS: NonZeroUsize = NonZeroUsize::new(4).unwrap();
const USUAL_API_MBIT_S: NonZeroU32 = NonZeroU32::new(400).unwrap();

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// The id of the validator that this node runs. Without it the node is a follower, and needs no
    /// keys.
    pub validator: Option<ValidatorId>,
    /// A directory from `keyturn reader new`, whose keys let a follower read a closed network. A relative
    /// one is inside the home.
    pub reader: Option<PathBuf>,
    /// A block that the node's history must include, as `HEIGHT:HASH`. The node trusts no committee
    /// from before it.
    pub checkpoint: Option<Checkpoint>,
    /// Where the node listens for other nodes.
    pub p2p: SocketAddr,
    /// Where the node listens for HTTP.
    pub api: SocketAddr,
    /// The base URLs at which callers reach `api`, if a proxy stands before it. In a closed network, the
    /// node takes only passes that name it. [default: `api` itself, or its certificate's names]
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub api_urls: Vec<String>,
    /// A chain of certificates in PEM, with which `api` speaks TLS. A relative path is inside the home.
    pub tls_certificate: Option<PathBuf>,
    /// Its private key in PEM.
    pub tls_key: Option<PathBuf>,
    /// A second HTTP address, for the operator. Metrics, the page and control messages are then served
    /// only there.
    pub admin: Option<SocketAddr>,
    /// The `HOST:PORT` addresses that the node dials. The list may name this node too. A follower needs
    /// a voting validator among them. A change takes no restart.
    pub peers: Vec<PeerAddress>,
    /// The addresses of the nodes that this one trusts to keep history for good. It prunes bodies
    /// once two of them have those, or one and its archive. It drops certificates once none of them needs
    /// those. It dials them as it does `peers`. A change takes no restart, unless it leaves none.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub keepers: Vec<PeerAddress>,
    /// The address that a validator announces to the others. Set it behind NAT. [default: where it
    /// listens]
    pub advertise: Option<PeerAddress>,
    /// Whether a validator announces its address, and dials those that others announce. With `false` it
    /// dials only `peers`, which must then list all the others.
    #[serde(skip_serializing_if = "Clone::clone")]
    pub discover: bool,
    /// The threads that verify and hash transfers, and headers during a catch-up. As many execute
    /// blocks, and as many serve HTTP. [default: the cores, up to 4]
    pub workers: NonZeroUsize,
    /// The most that the node sends to all peers that are catching up, in Mbit/s. A third of
    /// `uplink_mbit_s` applies if that is less.
    pub sync_mbit_s: NonZeroU32,
    /// The most that the API sends, apart from receipts, in Mbit/s. Raise it on a node that does not
    /// vote. [default: 400, or a third of `uplink_mbit_s` if that is less]
    pub api_mbit_s: Option<NonZeroU32>,
    /// The rate of the machine's link, in Mbit/s. The node paces what it sends to peers to this rate,
    /// so that a thin link does not drop the end of each broadcast. It is off because the node cannot
    /// know its link's rate, and too low a rate delays votes. Set it where the link drops bursts
    /// (journal/thin-links.md).
    pub uplink_mbit_s: Option<NonZeroU32>,
    /// A directory or a bucket, such as `s3://BUCKET/PREFIX`, to which the node uploads its history. It
    /// prunes only what it has read back from there, and serves old blocks from there. A relative
    /// directory is inside the home (docs/history.md#nodes-with-an-archive).
    pub archive: Option<Location>,
    /// Other archives, or the APIs of other nodes, from which the node takes what its archive has lost
    /// (docs/history.md#mending).
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub mend_from: Vec<Mirror>,
    /// What the node prunes.
    pub retention: Retention,
}

/// What a node keeps beyond headers, seals and committees, which it never prunes.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Retention {
    /// Keep every block's own certificate, not only those of the last two epochs.
    pub keep_certificates: bool,
    /// Keep only this many of the newest block bodies. [default: all]
    pub body_blocks: Option<u64>,
    /// Keep the transfers' signatures of only this many of the newest bodies. That saves 95% of the
    /// disk where lattice accounts sign singly. It is off because an audit at depth `transfers` needs
    /// them: set it where another node keeps them (journal/bulks.md). [default: all]
    pub signature_blocks: Option<u64>,
    /// With no keeper, prune what the archive has. It is off because the node cannot see whether the
    /// store keeps a second copy: set it once the store does (journal/keepers-word.md).
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub archive_is_replicated: bool,
    /// Prune what only the archive or one keeper has, or what nobody has if neither is named. It is off
    /// because history can then be lost to everyone: set it on test networks (journal/keepers-word.md).
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub discard_last_copy: bool,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            validator: None,
            reader: None,
            checkpoint: None,
            p2p: (Ipv4Addr::LOCALHOST, 7600).into(),
            api: (Ipv4Addr::LOCALHOST, 7601).into(),
            api_urls: Vec::new(),
            tls_certificate: None,
            tls_key: None,
            admin: None,
            peers: Vec::new(),
            keepers: Vec::new(),
            advertise: None,
            discover: true,
            workers: available_parallelism().unwrap_or(NonZeroUsize::MIN).min(USUAL_WORKERS),
            sync_mbit_s: const { NonZeroU32::new(400).unwrap() },
            api_mbit_s: None,
            uplink_mbit_s: None,
            archive: None,
            mend_from: Vec::new(),
            retention: Retention::default(),
        }
    }
}

impl Config {
    /// Every address that the operator has it dial.
    pub fn dialled(&self) -> Vec<PeerAddress> {
        [&self.peers[..], &self.keepers].concat()
    }

    /// The rate of sync, which leaves most of the uplink to consensus.
    pub fn sync_rate(&self) -> NonZeroU32 {
        self.sync_mbit_s.min(self.third_of_uplink())
    }

    /// The rate of the API, which by default does so too.
    pub fn api_rate(&self) -> NonZeroU32 {
        self.api_mbit_s.unwrap_or(USUAL_API_MBIT_S.min(self.third_of_uplink()))
    }

    fn third_of_uplink(&self) -> NonZeroU32 {
        let third = |uplink: NonZeroU32| uplink.div_ceil(const { NonZeroU32::new(3).unwrap() });
        self.uplink_mbit_s.map_or(NonZeroU32::MAX, third)
    }

    /// The base URL at which this machine reaches every route of the node.
    pub fn api_url(&self) -> String {
        let mut address = self.admin.unwrap_or(self.api);
        if address.ip().is_unspecified() {
            address.set_ip(Ipv4Addr::LOCALHOST.into());
        }
        match (self.admin, &self.tls_certificate, self.api_urls.first()) {
            (None, Some(_), Some(url)) => url.clone(),
            (None, Some(_), None) => format!("https://{address}"),
            _ => format!("http://{address}"),
        }
    }
}
