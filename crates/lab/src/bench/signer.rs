//! What remote signers add to the wait. Two networks stand side by side, one with its keys in
//! signers, and take the same load in turns.

use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, Shutdown, SocketAddr, TcpListener, TcpStream};
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::thread;
use std::time::Duration;

use keyturn::commands::block_on;
use keyturn::failure::Result;
use keyturn::load::{Load, Monitor, Plan, Step};
use keyturn::localnet::{Init, Killed, Localnet, Owned, free_ports};
use keyturn::operator::Terms;
use keyturn::output::{Report, progress};
use keyturn_crypto::Suite;
use keyturn_signer::{Role, Server};
use serde::Serialize;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// In each network. Each is a process of its own, in the hybrid era
    #[arg(long, value_name = "N", default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..=1024))]
    validators: u16,
    /// The least round trip between a node and its signer
    #[arg(long, value_name = "MS", default_value_t = 2, value_parser = clap::value_parser!(u64).range(0..=200))]
    signer_ms: u64,
    /// Transfers a second
    #[arg(long, value_name = "R", default_value = "1000")]
    rate: NonZeroU32,
    /// The length of each turn
    #[arg(long, value_name = "S", default_value_t = 20, value_parser = clap::value_parser!(u64).range(1..=3600))]
    seconds: u64,
    /// The turns of each network
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..))]
    turns: u16,
    /// Write the files under this directory, and remove them afterwards [default: the system's
    /// temporary directory]
    #[arg(long, value_name = "D")]
    dir: Option<PathBuf>,
}

/// One figure for each turn.
#[derive(Default, Serialize)]
struct Waits {
    p50_ms: Vec<Option<f64>>,
    p99_ms: Vec<Option<f64>>,
    unanswered: u64,
}

#[derive(Default, Serialize)]
struct Figures {
    with_files: Waits,
    with_signers: Waits,
}

impl Args {
    pub fn run(self) -> Result<Report> {
        let scratch = super::scratch(self.dir.as_deref())?;
        let with_files = self.hybrid_network(&scratch.path().join("files"))?;
        let with_signers = self.hybrid_network(&scratch.path().join("signers"))?;
        with_signers.down()?;
        let each = with_signers.all().into_iter().map(|index| self.move_keys(&with_signers, index));
        let _signers = each.collect::<Result<Vec<_>>>()?;
        block_on(with_signers.start_until_voting())?;

        let mut figures = Figures::default();
        for turn in 1..=self.turns {
            progress(format_args!("Turn {turn} of {}", self.turns));
            self.offer(&with_files, turn, &mut figures.with_files)?;
            self.offer(&with_signers, turn, &mut figures.with_signers)?;
        }
        super::table(&figures)
    }

    fn hybrid_network(&self, dir: &Path) -> Result<Owned> {
        let validators = Some(self.validators.into());
        let init = Init { validators, epoch_blocks: Some(10), ..Init::default() };
        let localnet = Owned(Localnet::init(dir, &init)?);
        block_on(async {
            localnet.start_until_voting().await?;
            localnet.migrate(Suite::HYBRID, Terms::default()).await
        })?;
        Ok(localnet)
    }

    /// Moves a stopped validator's keys into a new signer, which it reaches through a delay.
    fn move_keys(&self, localnet: &Localnet, index: usize) -> Result<Killed> {
        let (home, dir) = (localnet.home(index), localnet.dir.join(format!("signer{index}")));
        let near = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        let far = SocketAddr::from((Ipv4Addr::LOCALHOST, free_ports(1)?));
        Server::init(&dir, &near.local_addr()?.to_string(), None)?;
        fs_err::rename(home.dir().join("keys"), dir.join("keys"))?;
        fs_err::copy(Role::Node.file_in(&dir), home.dir().join("signer.json"))?;
        let one_way = Duration::from_millis(self.signer_ms) / 2;
        thread::spawn(move || {
            // A node dials again if its signer is not there yet.
            near.incoming().flatten().for_each(|caller| _ = connect(caller, far, one_way));
        });
        let mut command = localnet.command(&["signer", "--listen", &far.to_string(), "--dir"]);
        Killed::spawn(command.arg(dir).stderr(Stdio::null()))
    }

    fn offer(&self, localnet: &Localnet, turn: u16, waits: &mut Waits) -> Result<()> {
        let step = Step { rate: self.rate.get().into(), seconds: self.seconds as f64 };
        let plan = Plan::Steps { steps: vec![step], seed: turn.into() };
        let load = Load::new(&localnet.network_file(), plan)?;
        let summary = block_on(load.run(&Monitor::default()))?.summary;
        waits.p50_ms.push(summary.p50_ms);
        waits.p99_ms.push(summary.p99_ms);
        waits.unanswered += summary.unanswered + summary.refused;
        Ok(())
    }
}

/// Joins `caller` to `far`. Requests and replies alternate, so holding each read delays each once.
fn connect(caller: TcpStream, far: SocketAddr, one_way: Duration) -> io::Result<()> {
    let called = TcpStream::connect(far)?;
    for (from, to) in [(&caller, &called), (&called, &caller)] {
        let (mut from, mut to) = (from.try_clone()?, to.try_clone()?);
        to.set_nodelay(true)?;
        thread::spawn(move || {
            let mut buffer = vec![0; 64 << 10];
            while let Ok(bytes @ 1..) = from.read(&mut buffer) {
                thread::sleep(one_way);
                if to.write_all(&buffer[..bytes]).is_err() {
                    break;
                }
            }
            to.shutdown(Shutdown::Both)
        });
    }
    Ok(())
}
