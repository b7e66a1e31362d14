//! `bench sync`: how fast a fresh node checks a long history's headers, fetched from real peers.

use std::net::{Ipv4Addr, SocketAddr};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, io};

use clap::Parser;
use keyturn::commands::block_on;
use keyturn::failure::Result;
use keyturn::files;
use keyturn::localnet::{Localnet, Owned, free_ports};
use keyturn::network::{GENESIS_FILE, Network, Validator};
use keyturn::output::{Report, progress};
use keyturn_api::Status;
use keyturn_chain::{Height, Weight};
use keyturn_node::Config;
use serde::Serialize;

use super::{scratch, table};
use crate::probe::{await_status, peak_rss_mb};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The length of the history, which spans three eras. It takes about 110 bytes a block, twice
    #[arg(long, value_name = "N", default_value_t = 30_000_000)]
    blocks: u64,
    #[arg(long, value_name = "N", default_value_t = 150)]
    validators: u32,
    #[arg(long, value_name = "E", default_value_t = 7200)]
    epoch_blocks: u64,
    /// The nodes that serve it, each at the rate that it allows a guest by default
    #[arg(long, value_name = "N", default_value_t = 8)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=64))]
    peers: u16,
    /// The fresh node's threads for checking epochs [default: a node's own default]
    #[arg(long, value_name = "THREADS")]
    workers: Option<NonZeroUsize>,
    /// Where to make the temporary directory [default: the system's]
    #[arg(long, value_name = "DIR")]
    dir: Option<PathBuf>,
}

#[derive(Debug, Serialize)]
struct Figures {
    blocks: u64,
    /// From the start of the fresh node's process until it has stored the last header.
    seconds: f64,
    blocks_per_s: u64,
    peak_rss_mb: u64,
}

impl Args {
    pub fn run(self) -> Result<Report> {
        let dir = scratch(self.dir.as_deref())?;
        let nodes = Owned(self.lay_out(dir.path())?);
        let (servers, fresh) = (Vec::from_iter(0..self.peers.into()), self.peers.into());
        nodes.start(&servers)?;
        block_on(async {
            for &server in &servers {
                self.await_headers(&nodes, server).await?;
            }
            progress(format_args!("syncing from {} peers", self.peers));
            let start = Instant::now();
            nodes.start(&[fresh])?;
            self.await_headers(&nodes, fresh).await?;
            let seconds = start.elapsed().as_secs_f64();
            table(&Figures {
                blocks: self.blocks,
                seconds,
                blocks_per_s: (self.blocks as f64 / seconds) as u64,
                peak_rss_mb: peak_rss_mb(&nodes, fresh).await?,
            })
        })
    }

    /// Homes of nodes that only follow. All but the last hold the history.
    fn lay_out(&self, dir: &Path) -> Result<Localnet> {
        let base_port = free_ports(2 * (self.peers + 1))?;
        let address =
            |port: usize| SocketAddr::from((Ipv4Addr::LOCALHOST, base_port + port as u16));
        let node = |index| Validator {
            index,
            operator: "follower".to_owned(),
            weight: Weight(1),
            home: PathBuf::new(),
            api: format!("http://{}", address(2 * index + 1)),
            p2p: address(2 * index).to_string(),
        };
        let (history, fresh) = (dir.join("history"), usize::from(self.peers));
        self.generate(&history)?;
        fs::rename(history.join(GENESIS_FILE), dir.join(GENESIS_FILE))?;
        let validators = (0..=fresh).map(node).collect();
        Network { genesis: dir.join(GENESIS_FILE), validators }.write(dir)?;

        let (nodes, genesis) =
            (Localnet::open(dir)?, files::read_genesis(&dir.join(GENESIS_FILE))?);
        for index in 0..=fresh {
            let (home, p2p, api) = (nodes.home(index), address(2 * index), address(2 * index + 1));
            let mut config = Config { p2p, api, ..Config::default() };
            if index == fresh {
                config.workers = self.workers.unwrap_or(config.workers);
                config.peers = (0..fresh).map(|server| address(2 * server).into()).collect();
            } else {
                link_tree(&history, &home.data_dir())?;
            }
            home.write_config(&config)?;
            home.write_genesis(&genesis)?;
        }
        // A run that is slower than a thousand blocks a second has failed.
        Ok(Localnet { timeout: nodes.timeout + Duration::from_millis(self.blocks), ..nodes })
    }

    fn generate(&self, data: &Path) -> Result<()> {
        progress(format_args!("generating {} blocks", self.blocks));
        let numbers = [
            format!("--blocks={}", self.blocks),
            format!("--validators={}", self.validators),
            format!("--epoch-blocks={}", self.epoch_blocks),
        ];
        let words = ["keyturn-lab", "history", "--data"].map(Into::into).into_iter();
        let words = words.chain([data.as_os_str().to_owned()]).chain(numbers.map(Into::into));
        crate::Command::try_parse_from(words)?.run().map(drop)
    }

    async fn await_headers(&self, nodes: &Localnet, index: usize) -> Result<()> {
        let has_all = |status: &Status| status.headers == Height(self.blocks);
        await_status(nodes, index, "got the last header", has_all).await.map(drop)
    }
}

/// Shares the files of a data directory. That is safe here, since the chain never grows.
fn link_tree(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            link_tree(&entry.path(), &to.join(entry.file_name()))?;
        } else if entry.file_name() != "lock" {
            fs::hard_link(entry.path(), to.join(entry.file_name()))?;
        }
    }
    Ok(())
}
