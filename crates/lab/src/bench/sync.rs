//! `bench sync`: how fast a fresh node checks a long history's headers, fetched from real peers.

use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::Instant;

use clap::Parser;
use keyturn::commands::block_on;
use keyturn::failure::Result;
use keyturn::files;
use keyturn::localnet::{Localnet, Owned};
use keyturn::network::GENESIS_FILE;
use keyturn::output::{Report, progress};
use keyturn_api::Status;
use keyturn_chain::Height;
use serde::Serialize;

use super::{homes, scratch, table};
use crate::probe::peak_rss_mb;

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
    /// From the start of the fresh node's process until it has checked every header.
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
        let (history, fresh) = (dir.join("history"), usize::from(self.peers));
        self.generate(&history)?;
        let genesis = files::read_genesis(&history.join(GENESIS_FILE))?;
        let nodes = homes::lay_out(dir, &genesis, fresh + 1, |index, network, mut config| {
            if index == fresh {
                config.workers = self.workers.unwrap_or(config.workers);
                let servers = network.validators[..fresh].iter().map(|server| server.p2p.parse());
                config.peers = servers.collect::<Result<_, _>>()?;
            }
            Ok(config)
        })?;
        (0..fresh)
            .try_for_each(|index| homes::share_data(&history, &nodes.home(index).data_dir()))?;
        Ok(homes::with_time_for(nodes, Height(self.blocks)))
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
        let has_all = |status: &Status| {
            status.headers == Height(self.blocks) && status.earliest.headers <= Height(1)
        };
        nodes.await_status(index, "got every header", has_all).await.map(drop)
    }
}
