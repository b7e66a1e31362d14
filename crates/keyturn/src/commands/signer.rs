//! `keyturn signer`: a validator's keys in a process of their own.

use std::net::{SocketAddr, ToSocketAddrs};
use std::path::PathBuf;

use anyhow::Context;
use keyturn_mesh::PeerAddress;
use keyturn_node::signals;
use keyturn_signer::{OPERATOR_CREDENTIAL_VARIABLE, Role, Server, TokenSettings};
use serde_json::json;

use super::logs::Logs;
use crate::failure::{BAD_INPUT, Result, WithCode};
use crate::output::Report;

#[derive(Debug, clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Args {
    #[command(subcommand)]
    command: Option<Command>,
    /// The directory that `signer init` made
    #[arg(long, value_name = "DIR", required = true)]
    dir: Option<PathBuf>,
    /// Where to listen [default: the address in its credentials]
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<String>,
    /// Where to serve /metrics to Prometheus, with no TLS and no credential [default: nowhere]
    #[arg(long, value_name = "IP:PORT")]
    metrics: Option<SocketAddr>,
    #[command(flatten)]
    logs: Logs,
}

#[derive(Debug, clap::Subcommand)]
enum Command {
    /// Make a signer's directory, with one credential for the node and one for the operator
    Init {
        /// The directory to make
        #[arg(long, value_name = "DIR")]
        dir: PathBuf,
        /// Where the node and the operator reach the signer
        #[arg(long, value_name = "HOST:PORT")]
        address: PeerAddress,
        #[command(flatten)]
        token: Token,
    },
    /// Give a stopped signer an empty guard, in place of one that is lost
    ResetGuard {
        /// The signer's directory
        #[arg(long, value_name = "DIR")]
        dir: PathBuf,
    },
}

#[derive(Debug, clap::Args)]
pub struct Token {
    /// Keep the keys in a token, through this PKCS#11 library. The passphrase is the user's PIN
    #[arg(long, value_name = "FILE", requires = "token")]
    pkcs11: Option<PathBuf>,
    /// The token's label
    #[arg(long, value_name = "LABEL", requires = "pkcs11")]
    token: Option<String>,
}

impl Token {
    pub fn settings(self) -> Result<Option<TokenSettings>> {
        let Some((module, label)) = self.pkcs11.zip(self.token) else { return Ok(None) };
        Ok(Some(TokenSettings::new(std::path::absolute(module)?, label)))
    }
}

impl Args {
    pub fn run(self) -> Result<Report> {
        match self.command {
            Some(Command::Init { dir, address, token }) => {
                Server::init(&dir, address.as_str(), token.settings()?.as_ref()).code(BAD_INPUT)?;
                let [node, operator] = [Role::Node, Role::Operator]
                    .map(|role| role.file_in(&dir).display().to_string());
                let text = format!(
                    "Copy {node} into the validator's home as signer.json.\nKeep {operator} off the \
                     node's machine, and name it in {OPERATOR_CREDENTIAL_VARIABLE} for commands."
                );
                Ok(Report::new(
                    &json!({"node_credential": node, "operator_credential": operator}),
                    text,
                ))
            }
            Some(Command::ResetGuard { dir }) => {
                Server::reset_guard(&dir).code(BAD_INPUT)?;
                Ok(Report::new(&json!({"reset": true}), "The guard is empty"))
            }
            None => {
                self.logs.start()?;
                signals::ignore_reloads().and_then(|()| signals::exit_when_stopped())?;
                let server = Server::open(&self.dir.expect("it is required")).code(BAD_INPUT)?;
                let address = self.listen.as_deref().unwrap_or(server.address());
                let listener = address
                    .to_socket_addrs()
                    .and_then(|found| keyturn_node::listen(found.as_slice()))
                    .with_context(|| format!("cannot listen on {address}"))?;
                if let Some(address) = self.metrics {
                    keyturn_node::listen(&[address])
                        .and_then(|listener| server.start_metrics(listener))
                        .with_context(|| format!("cannot listen for metrics on {address}"))?;
                }
                match server.serve(&listener)? {}
            }
        }
    }
}
