//! `bench archive`: what an archive in an S3 server on this machine costs its nodes and clients.

mod lookups;

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::ensure;
use futures_util::future::try_join_all;
use keyturn::commands::block_on;
use keyturn::failure::Result;
use keyturn::load::{Load, Monitor, Plan, Step, Summary};
use keyturn::localnet::{Init, Localnet, Owned};
use keyturn::network::NETWORK_FILE;
use keyturn::output::Report;
use keyturn_archive::Location;
use keyturn_chain::Height;
use serde::Serialize;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use super::{scratch, table};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The port on 127.0.0.1 of a server such as `scripts/minio` starts. Its keys are in
    /// AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY
    #[arg(long, value_name = "PORT")]
    store_port: u16,
    /// What is added to each request to the store
    #[arg(long, value_name = "MS", default_value_t = 30)]
    delay_ms: u64,
    #[arg(long, value_name = "K", default_value_t = 0)]
    seed: u64,
    /// Where to make the temporary directory [default: the system's]
    #[arg(long, value_name = "DIR")]
    dir: Option<PathBuf>,
    #[command(flatten)]
    network: Init,
    #[command(subcommand)]
    measure: Measure,
}

#[derive(Debug, clap::Subcommand)]
enum Measure {
    /// Fills the archive with real payments, and times a pruning node's answers from it.
    Lookups(lookups::Args),
    /// Compares the waits of three networks that run side by side: one with no archive, one that
    /// uploads, and one whose store is away.
    Waits {
        /// Transfers a second
        #[arg(long, value_name = "R", default_value_t = 3000.0)]
        rate: f64,
        #[arg(long, value_name = "S", default_value_t = 120)]
        seconds: u64,
    },
}

#[derive(Serialize)]
struct Waits {
    no_archive: Summary,
    uploading: Summary,
    store_away: Summary,
    /// Of the network that uploads, at the end.
    archived: Option<Height>,
}

impl Args {
    pub fn run(self) -> Result<Report> {
        ensure!(std::env::var_os("AWS_ACCESS_KEY_ID").is_some(), "set AWS_ACCESS_KEY_ID");
        let dir = scratch(self.dir.as_deref())?;
        match &self.measure {
            Measure::Lookups(args) => {
                let localnet = self.init(args.keep.as_deref().unwrap_or(dir.path()), true)?;
                block_on(args.run(&self, &localnet))
            }
            &Measure::Waits { rate, seconds } => block_on(self.waits(dir.path(), rate, seconds)),
        }
    }

    /// Unless `--archive` names one, it takes a new prefix of the bucket `history`.
    fn init(&self, dir: &Path, has_archive: bool) -> Result<Owned> {
        let new: Location = format!("s3://history/{:016x}", rand::random::<u64>()).parse()?;
        let archive = has_archive.then(|| self.network.archive.clone().unwrap_or(new));
        let body_blocks = self.network.body_blocks.or(Some(1));
        let localnet = match dir.join(NETWORK_FILE).exists() {
            true => Localnet::open_or_init(dir, &self.network)?,
            false => Localnet::init(dir, &Init { archive, body_blocks, ..self.network.clone() })?,
        };
        Ok(Owned(Localnet { timeout: Duration::from_secs(600), ..localnet }))
    }

    fn load(&self, localnet: &Localnet, step: Step, seed: u64) -> Result<Load> {
        let plan = Plan::Steps { steps: vec![step], seed: self.seed + seed };
        Ok(Load { keep_rows: false, ..Load::new(&localnet.network_file(), plan)? })
    }

    async fn waits(&self, dir: &Path, rate: f64, seconds: u64) -> Result<Report> {
        let (store, delay) = (self.store_port, Duration::from_millis(self.delay_ms));
        let (slow, away) = (proxy(Some(store), delay).await?, proxy(None, delay).await?);
        let mut networks = Vec::new();
        for (name, port) in [("none", None), ("uploading", Some(slow)), ("away", Some(away))] {
            networks.push(self.init(&dir.join(name), port.is_some())?);
            start(&networks[networks.len() - 1], port.unwrap_or(away)).await?;
        }
        let step = Step { rate, seconds: seconds as f64 };
        let run =
            async |localnet: &Owned| self.load(localnet, step, 0)?.run(&Monitor::default()).await;
        let mut each =
            try_join_all(networks.iter().map(run)).await?.into_iter().map(|it| it.summary);
        let [no_archive, uploading, store_away] = [(); 3].map(|()| each.next().expect("three ran"));
        let archived = networks[1].node(0)?.status().await?.archived;
        table(&Waits { no_archive, uploading, store_away, archived })
    }
}

/// Starts every node with the store at `port`, whatever endpoint the user's settings name.
async fn start(localnet: &Localnet, port: u16) -> Result<()> {
    let endpoint = format!("http://127.0.0.1:{port}");
    let mut command = Command::new(&localnet.binary);
    command.args(["localnet", "up", "--timeout", "600", "--dir"]).arg(&localnet.dir);
    command.env_remove("AWS_ENDPOINT").env("AWS_ENDPOINT_URL", &endpoint);
    command.env("AWS_ENDPOINT_URL_S3", &endpoint).stdout(Stdio::null());
    let status = tokio::process::Command::from(command).status().await?;
    ensure!(status.success(), "the network did not start");
    Ok(())
}

/// A port that passes each request on to `store` after `delay`, or with none closes each connection.
async fn proxy(store: Option<u16>, delay: Duration) -> Result<u16> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
    let port = listener.local_addr()?.port();
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            if let Some(store) = store {
                tokio::spawn(pass(client, (Ipv4Addr::LOCALHOST, store).into(), delay));
            }
        }
    });
    Ok(port)
}

async fn pass(mut client: TcpStream, store: SocketAddr, delay: Duration) -> std::io::Result<()> {
    let mut store = TcpStream::connect(store).await?;
    client.set_nodelay(true).and(store.set_nodelay(true))?;
    let ((mut requests, mut back), (answers, mut forth)) = (client.split(), store.split());
    let forward = async {
        let mut buffer = vec![0; 1 << 18];
        while let len @ 1.. = requests.read(&mut buffer).await? {
            if [&b"GET /"[..], b"PUT /", b"HEAD /"].iter().any(|it| buffer[..len].starts_with(it)) {
                tokio::time::sleep(delay).await;
            }
            forth.write_all(&buffer[..len]).await?;
        }
        Ok(())
    };
    let mut answers = tokio::io::BufReader::with_capacity(1 << 18, answers);
    tokio::select! {
        ended = forward => ended,
        ended = tokio::io::copy_buf(&mut answers, &mut back) => ended.map(drop),
    }
}
