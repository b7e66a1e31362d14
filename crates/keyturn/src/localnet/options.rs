//! What a test network is made with.

use keyturn_archive::Location;
use keyturn_chain::Amount;
use keyturn_crypto::ProtocolVersion;
use std::num::NonZeroUsize;
use std::path::PathBuf;

use crate::operator::ceremony;

/// What a new test network is like. Every field has a default.
#[derive(Debug, Clone, Default, clap::Args)]
pub struct Init {
    /// The number of validators [default: 4, or as many as --weights or --hosts list]
    #[arg(long, value_name = "N")]
    pub validators: Option<usize>,
    /// The number of operators that share them [default: one each]
    #[arg(long, value_name = "K")]
    pub operators: Option<usize>,
    /// A CSV file with the columns validator, operator and weight
    #[arg(long, value_name = "FILE")]
    pub weights: Option<PathBuf>,
    /// The blocks in an epoch [default: 20]
    #[arg(long, value_name = "E")]
    pub epoch_blocks: Option<u64>,
    /// The time between blocks [default: 500]
    #[arg(long, value_name = "MS")]
    pub block_ms: Option<u32>,
    /// How many blocks ahead a transfer may expire [default: 1200]
    #[arg(long, value_name = "W")]
    pub window_blocks: Option<u64>,
    /// The most bytes of a block [default: 67108864, which is the limit]
    #[arg(long, value_name = "BYTES")]
    pub max_block_bytes: Option<u32>,
    /// The network's first protocol version, which is 6 or later [default: the newest]
    #[arg(long, value_name = "VERSION", value_parser = ceremony::protocol_version)]
    pub protocol_version: Option<ProtocolVersion>,
    /// Make a closed network, on protocol version 7, with a reader in D/reader
    #[arg(long)]
    pub closed: bool,
    /// The number of funded test accounts [default: 10000]
    #[arg(long, value_name = "A")]
    pub accounts: Option<u64>,
    /// Each account's first balance [default: 1000000000]
    #[arg(long, value_name = "B")]
    pub balance: Option<Amount>,
    /// Validator i listens on P+2i for peers and P+2i+1 for HTTP [default: free ports, or 7600
    /// with --hosts]
    #[arg(long, value_name = "P")]
    pub base_port: Option<u16>,
    /// A file with one host a validator, for homes that will run on separate machines and listen
    /// on all interfaces
    #[arg(long, value_name = "FILE")]
    pub hosts: Option<PathBuf>,
    /// The archive that all nodes share: a directory, or s3://BUCKET/PREFIX. With --body-blocks
    /// they prune what it has, and serve that from it
    #[arg(long, value_name = "URL")]
    pub archive: Option<Location>,
    /// Keep every block's own certificate
    #[arg(long)]
    pub keep_certificates: bool,
    /// Keep only this many of the newest bodies [default: all]
    #[arg(long, value_name = "BLOCKS")]
    pub body_blocks: Option<u64>,
    /// Keep the transfers' signatures of only this many of the newest bodies [default: all]
    #[arg(long, value_name = "BLOCKS")]
    pub signature_blocks: Option<u64>,
    /// Each node's threads for verifying and hashing transfers [default: 1]
    #[arg(long, value_name = "THREADS")]
    pub workers: Option<NonZeroUsize>,
}
