//! `keyturn gateway`.

use std::mem::ManuallyDrop;
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use keyturn_chain::Height;
use keyturn_client::{Client, Wallet};
use keyturn_gateway::{Gateway, Messaging, Secret, Tokens, read_tls};
use keyturn_node::signals;
use serde_json::json;

use super::logs::Logs;
use crate::failure::{BAD_INPUT, Result, USAGE, WithCode, failure};
use crate::output::Report;
use crate::party::{Party, open_wallet};
use crate::running::stop_signal;
use crate::source::Source;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The account that it pays from: a wallet, or test:N
    #[arg(long, value_name = "WALLET")]
    from: Party,
    /// For a joint account: the wallets of as many holders as must sign. The gateway can then spend alone
    #[arg(long, value_name = "WALLET", num_args = 1..)]
    holder: Vec<PathBuf>,
    /// The host and port that callers reach it at
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:7650")]
    listen: String,
    /// The file with the token that callers must show. It is made if it is missing
    #[arg(long, value_name = "FILE")]
    token_file: PathBuf,
    /// The file with a second token, which can read and cannot spend. It is made if it is missing
    #[arg(long, value_name = "FILE")]
    read_token_file: Option<PathBuf>,
    /// Speak TLS, with this chain of certificates in PEM
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_certificate: Option<PathBuf>,
    /// The certificate's private key, in PEM
    #[arg(long, value_name = "FILE", requires = "tls_certificate")]
    tls_key: Option<PathBuf>,
    /// Take only callers whose certificate one of these authorities has issued, in PEM
    #[arg(long, value_name = "FILE", requires = "tls_certificate")]
    client_ca: Option<PathBuf>,
    /// Listen beyond this machine with no TLS. Whoever can read that traffic can take the money
    #[arg(long, conflicts_with = "tls_certificate")]
    allow_plain_http: bool,
    /// For ISO 20022: the currency, such as EUR, unless the account's asset has a code
    #[arg(long, value_name = "CODE")]
    currency: Option<String>,
    /// For ISO 20022, until the register is on: CSV with the columns agent,account
    #[arg(long, value_name = "FILE")]
    directory: Option<PathBuf>,
    /// For ISO 20022: how long another bank has to accept a credit transfer
    #[arg(long, value_name = "SECONDS", default_value = "7", value_parser = answer_within)]
    answer_within: Duration,
    #[command(flatten)]
    logs: Logs,
    #[command(flatten)]
    source: Source,
}

impl Args {
    pub fn run(self) -> Result<Report> {
        let addresses = self.addresses()?;
        let files = self.tls_certificate.as_deref().zip(self.tls_key.as_deref());
        let tls = files
            .map(|(chain, key)| read_tls(chain, key, self.client_ca.as_deref()))
            .transpose()
            .code(BAD_INPUT)?;
        let tokens =
            Tokens::open(&self.token_file, self.read_token_file.as_deref()).code(BAD_INPUT)?;
        self.logs.start()?;
        signals::ignore_reloads()?;
        exit_on_panic();
        crate::memory::keep_freed();
        let (source, search) = (&self.source, self.from.search(Height::GENESIS)?);
        let light = source.light(source.notice_logger())?;
        let (holders, published) = (self.holders()?, Box::new(source.roots.checkpoint_reader()?));
        let secret = match (self.from.test_secret(&source.roots)?, self.from.wallet()) {
            (Some(secret), _) => Secret::given(secret),
            (None, Some(wallet)) => Secret::of_wallet(Wallet::open(wallet)?),
            (None, None) => return Err(failure(BAD_INPUT, "name the account by its wallet")),
        };
        // It runs until the exit. To shut it down would cancel tasks that others still await, and
        // those would panic.
        let runtime = ManuallyDrop::new(tokio::runtime::Runtime::new()?);
        runtime.block_on(async {
            let client = Client::start(light.clone());
            let teller = self.from.teller(&source.roots, &client, holders);
            let teller = source.wait_for("the account", &light, teller).await?;
            let standing = async {
                let asset = light.account(teller.account()).await?.0.standing.asset();
                Ok((teller.account(), asset, light.asset_terms(asset).await?))
            };
            let asset = source.wait_for("its asset", &light, standing).await?;
            let (currency, directory) = (self.currency.as_deref(), self.directory.as_deref());
            let messaging = Messaging::new(asset, secret, currency, directory, self.answer_within);
            let messaging = messaging.code(BAD_INPUT)?;
            let register = async { Ok(messaging.read_register(&light).await?) };
            source.wait_for("the register", &light, register).await?;
            messaging.require_one_directory().code(BAD_INPUT)?;
            let is_dated = async { Ok(light.is_dated(teller.account()).await?) };
            let is_dated = source.wait_for("its kind", &light, is_dated).await?;
            let names = is_dated.then(|| light.used_names(teller.account()));
            // Not sooner, so that a caller is refused at once, and tries another copy.
            let listener = keyturn_node::listen(&addresses);
            let listener = listener.with_context(|| format!("cannot listen on {}", self.listen))?;
            let stop = stop_signal();
            Gateway { teller, names, search, published, messaging, tokens, tls }
                .serve(listener, stop)
                .await?;
            Ok(Report::new(&json!({"stopped": true}), "Stopped"))
        })
    }

    /// Reads each one's keys, so that a spare one is not first found broken when it is needed.
    fn holders(&self) -> Result<Vec<Wallet>> {
        let open = |path: &PathBuf| {
            let wallet = open_wallet(path)?;
            wallet.keyring()?;
            Ok(wallet)
        };
        self.holder.iter().map(open).collect()
    }

    fn addresses(&self) -> Result<Vec<SocketAddr>> {
        let found =
            self.listen.to_socket_addrs().with_context(|| format!("--listen {}", self.listen));
        let addresses = Vec::from_iter(found.code(BAD_INPUT)?);
        let is_local = addresses.iter().all(|it| it.ip().to_canonical().is_loopback());
        if is_local || self.tls_certificate.is_some() || self.allow_plain_http {
            return Ok(addresses);
        }
        let remedy = "Give --tls-certificate and --tls-key, or --allow-plain-http if something else encrypts it";
        Err(failure(
            USAGE,
            format!("on {}, the token would cross the network in the clear. {remedy}", self.listen),
        ))
    }
}

fn answer_within(text: &str) -> Result<Duration, &'static str> {
    let seconds = text.parse().ok().filter(|it| (0.1..=86_400.0).contains(it));
    seconds.map(Duration::from_secs_f64).ok_or("expected 0.1 to 86400 seconds")
}

/// A broken invariant in one task must not leave a gateway that takes payments and sends none.
fn exit_on_panic() {
    std::panic::set_hook(Box::new(|panic| {
        keyturn_node::reserve_log_until_exit();
        tracing::error!("stopping: {panic}");
        std::process::exit(1);
    }));
}
