//! What a node does with a home that is damaged, or that would lose history.

mod damage;
mod formats;
mod keeping;

use std::fs;
use std::path::Path;
use std::process::Stdio;

use keyturn::localnet::{Killed, free_ports};
use keyturn_api::Status;
use keyturn_chain::Height;
use keyturn_client::Node;
use keyturn_node::{Config, Home};

use crate::support::{Sandbox, status, until};

/// A node's process, which ends when this is dropped.
struct Running {
    child: Killed,
    home: Home,
    api: Node,
}

/// Gives a home free ports, and `peer` as its only peer.
fn place(home: &Home, peer: Option<&Home>) {
    let port = free_ports(2).unwrap();
    let [p2p, api] = [port, port + 1].map(|port| ([127, 0, 0, 1], port).into());
    let peers = peer.iter().map(|peer| peer.config().unwrap().p2p.into()).collect();
    let config = Config { p2p, api, peers, discover: false, ..home.config().unwrap() };
    home.write_config(&config).unwrap();
}

fn copy(sandbox: &Sandbox, from: &Path, to: &Path) {
    sandbox.snapshot(from, to);
}

impl Running {
    fn start(sandbox: &Sandbox, home: &Home) -> Self {
        let log = fs::File::create(home.dir().with_extension("log")).unwrap();
        let mut command = sandbox.command("keyturn");
        command.args(["node", "--home"]).arg(home.dir()).stdout(Stdio::null()).stderr(log);
        let api = Node::new(&home.config().unwrap_or_default().api_url()).unwrap();
        Self { child: Killed::spawn(&mut command).unwrap(), home: home.clone(), api }
    }

    fn log(&self) -> String {
        fs::read_to_string(self.home.dir().with_extension("log")).unwrap()
    }

    /// Only a node that has said that it listens is asked.
    fn status(&self) -> Option<Status> {
        self.log().contains("starting").then(|| status(&self.api))?
    }

    /// Its error, if it has stopped.
    fn error(&mut self) -> Option<String> {
        assert_eq!(self.child.try_wait().unwrap()?.code(), Some(1));
        let log = self.log();
        Some(log.split_once("error: ").unwrap_or_else(|| panic!("{log}")).1.to_owned())
    }

    fn until(&mut self, what: &str, holds: impl Fn(&Status) -> bool) {
        until(what, || {
            assert_eq!(self.error(), None);
            self.status().is_some_and(|status| holds(&status))
        });
    }

    fn until_height(&mut self, height: Height) {
        self.until("it gets there", |status| status.height >= height);
    }

    /// The error of a node that must stop before it has a block above `height`.
    fn stops_by(mut self, height: Height) -> String {
        until("it stops", || {
            assert!(self.status().is_none_or(|status| status.height <= height), "it went on");
            self.error().is_some()
        });
        self.error().unwrap()
    }
}
