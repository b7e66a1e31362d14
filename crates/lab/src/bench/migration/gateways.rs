//! The gateways that a run's payments go through.

use std::fs::File;
use std::process::Stdio;
use std::thread;

use anyhow::ensure;
use keyturn::failure::Result;
use keyturn::load::{Endpoint, Endpoints};
use keyturn::localnet::{Killed, Localnet, free_ports};

use super::clients::Traffic;
use super::testbed::Testbed;

/// Half of what a test account has.
const BALANCE: u64 = 500_000_000;

#[derive(Debug, Clone, clap::Args)]
pub struct Gateways {
    /// Start this many gateways on the clients' machine, each with an account of its own, and send
    /// each payment as one request to one of them
    #[arg(long = "gateways", value_name = "N", conflicts_with = "urls")]
    count: Option<u16>,
    #[command(flatten)]
    others: Endpoints,
}

/// The processes are killed when this is dropped.
pub struct Running {
    pub endpoints: Vec<Endpoint>,
    processes: Vec<Killed>,
}

impl Gateways {
    pub fn new(count: u16, is_http1: bool) -> Self {
        let mut others = Endpoints::default();
        others.http1 = is_http1;
        Self { count: Some(count), others }
    }

    /// Their wallets are `bank0` and so on, in the network's directory. They get this thread's cores.
    pub fn start(
        &self,
        (testbed, region): (&Testbed, usize),
        localnet: &Localnet,
        traffic: Traffic,
    ) -> Result<Running> {
        let mut running = Running { endpoints: self.others.read()?, processes: Vec::new() };
        let start = || {
            for index in 0..self.count.unwrap_or_default() {
                testbed.enter_bank(region)?;
                running.add(index, localnet, traffic, self.others.http1)?;
            }
            Ok(running)
        };
        thread::scope(|scope| scope.spawn(start).join()).expect("a start does not panic")
    }
}

impl Running {
    fn add(
        &mut self,
        index: u16,
        localnet: &Localnet,
        traffic: Traffic,
        is_http1: bool,
    ) -> Result<()> {
        let keyturn = |words: String| {
            let mut command = localnet.command(&Vec::from_iter(words.split_whitespace()));
            command.env("XDG_STATE_HOME", localnet.dir.join(format!("state{index}")));
            command
        };
        let dated = if traffic.dated { "--dated" } else { "" };
        for step in [
            format!("account new bank{index} --suite {} {dated}", traffic.suite),
            format!("account open bank{index} --from test:{index} --amount {BALANCE}"),
        ] {
            let done = keyturn(step).output()?;
            ensure!(done.status.success(), "{}", String::from_utf8_lossy(&done.stderr));
        }
        let (address, token) =
            (format!("127.0.0.1:{}", free_ports(1)?), format!("{:032x}", rand::random::<u128>()));
        keyturn::files::create_private(
            &localnet.dir.join(format!("token{index}")),
            token.as_bytes(),
        )?;
        let mut gateway = keyturn(format!(
            "gateway --from bank{index} --listen {address} --token-file token{index}"
        ));
        let log = File::create(localnet.dir.join(format!("gateway{index}.log")))?;
        self.processes.push(Killed::spawn(gateway.stdout(Stdio::null()).stderr(log))?);
        self.endpoints.push(Endpoint {
            url: format!("http://{address}").parse()?,
            token,
            is_http1,
        });
        Ok(())
    }
}
