//! One account's single payments through one gateway on cores of its own, beside other traffic.

mod holds;

use std::num::NonZeroUsize;
use std::path::PathBuf;

use keyturn::commands::{block_on, interruptible};
use keyturn::failure::Result;
use keyturn::load::{Endpoint, Load, Monitor, Plan, Step};
use keyturn::localnet::{Init, Localnet, Owned};
use keyturn::operator::Terms;
use keyturn::output::{Report, progress};
use keyturn::test_accounts::TestAccounts;
use keyturn_chain::control::{Change, Parameter};
use keyturn_chain::{Action, Amount, Details, Outcome, Reference};
use keyturn_client::{Client, Light, Options, Paid, Payment, Teller, Together, Wallet};
use keyturn_crypto::Suite;
use serde::Serialize;

use super::capacity::{Cores, Stretch};
use super::migration::clients::Traffic;
use super::migration::disk::require_free;
use super::migration::gateways::Gateways;
use super::migration::testbed::Testbed;
use super::migration::topology::Topology;
use super::regions::Links;
use crate::probe::Reading;

/// The rate rises for this long before it is measured.
const RISE_SECONDS: u64 = 3;
/// A payment's share of a body, of the indexes and of the log.
const PAYMENT_GB: f64 = 300e-9;
const EARLIER_AT_ONCE: usize = 500_000;
/// Under a new network's limits, a day's 43 million earlier payments would take 18 minutes.
const EARLIER_LIMITS: [Parameter; 2] =
    [Parameter::LastingPerSecond(250_000), Parameter::LastingPerAccount(u32::MAX)];

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Each has a core of its own, in the hybrid era
    #[arg(long, value_name = "N", default_value_t = 4, value_parser = clap::value_parser!(u16).range(4..=1024))]
    validators: u16,
    /// The gateway's cores
    #[arg(long, value_name = "C", default_value = "2")]
    cores: NonZeroUsize,
    /// Requests a second. Each of several rates, separated by commas, is measured by itself
    #[arg(long, value_name = "R", default_value = "10000", value_delimiter = ',')]
    rate: Vec<f64>,
    /// Transfers a second that other clients sign and send meanwhile
    #[arg(long, value_name = "R", default_value_t = 3000.0)]
    other_rate: f64,
    /// For how long to measure each rate
    #[arg(long, value_name = "S", default_value_t = 30, value_parser = clap::value_parser!(u64).range(1..=3600))]
    seconds: u64,
    /// Then have the account make this many payments, and measure the first rate again
    #[arg(long, value_name = "N", default_value_t = 0)]
    earlier: usize,
    /// The gateway's account is dated
    #[arg(long)]
    dated: bool,
    /// Call it over HTTP/1.1, with a connection for each waiting payment [default: HTTP/2]
    #[arg(long)]
    http1: bool,
    /// Each request is a hold, which a second gateway then accepts. There is no other traffic
    #[arg(long, conflicts_with_all = ["earlier", "other_rate"])]
    holds: bool,
    /// The time between blocks [default: that of a new network]
    #[arg(long, value_name = "MS")]
    block_ms: Option<u32>,
    /// Close the network. The links cannot be emulated then, since no pass is sent there in the clear
    #[arg(long)]
    closed: bool,
    /// Write the network's files under this directory [default: the system's temporary directory]
    #[arg(long, value_name = "D")]
    dir: Option<PathBuf>,
    #[command(flatten)]
    links: Links,
}

#[derive(Serialize)]
struct Figures {
    turns: Vec<Turn>,
    after_earlier: Option<Turn>,
}

#[derive(Serialize)]
struct Turn {
    callers: Stretch,
    others: Stretch,
    /// Answers that the verified statement contradicts, and receipts that failed.
    wrong: u64,
    max_send_lag_ms: f64,
    cpu_us_per_payment: f64,
    payments_per_bulk: f64,
    peak_rss_mb: f64,
}

impl Args {
    pub fn run(self) -> Result<Report> {
        let mut cores = Cores::deal(self.validators.into(), 1)?;
        cores.make_way()?;
        let topology = Topology::draw(self.validators.into(), rand::random())?;
        let (testbed, scratch) =
            (Testbed::set(self.links, &topology)?, super::scratch(self.dir.as_deref())?);
        let payments = self.earlier as f64 + self.rate.iter().sum::<f64>() * self.seconds as f64;
        let needed_gb = f64::from(self.validators) * payments * PAYMENT_GB;
        require_free(scratch.path(), needed_gb, "use --dir, or fewer payments")?;
        let weights = scratch.path().join("weights.csv");
        topology.write(&weights)?;
        let init = Init {
            weights: Some(weights),
            hosts: testbed.hosts(scratch.path())?,
            closed: testbed.may_close(self.closed)?,
            accounts: Some(100_000),
            block_ms: self.block_ms,
            epoch_blocks: Some(10),
            ..Init::default()
        };
        let localnet = Owned(Localnet::init(scratch.path(), &init)?);
        cores.start(|index| testbed.start(&localnet, &[index]))?;
        testbed.enter_client(0)?;
        block_on(interruptible(async {
            localnet.wait_until_voting(&localnet.all()).await?;
            localnet.migrate(Suite::HYBRID, Terms::default()).await
        }))?;
        let traffic = Traffic { suite: Suite::LATTICE, bulk: 1, dated: self.dated };
        let count = 1 + u16::from(self.holds);
        let start = || Gateways::new(count, self.http1).start((&testbed, 0), &localnet, traffic);
        let running = cores.start_apart(self.cores.get() * usize::from(count), start)?;
        if self.holds {
            let waits = holds::measure(&running.endpoints, self.rate[0], self.seconds);
            let waits = block_on(interruptible(waits))?;
            return Ok(Report::new(&waits, serde_json::to_string(&waits)?));
        }
        let figures = block_on(interruptible(self.measure(&localnet, &running.endpoints[0])))?;
        let is_right = figures.turns.iter().chain(&figures.after_earlier).all(|it| it.wrong == 0);
        Ok(Report::new(&figures, serde_json::to_string_pretty(&figures)?).ok_if(is_right))
    }

    async fn measure(&self, localnet: &Localnet, gateway: &Endpoint) -> Result<Figures> {
        let mut figures = Figures { turns: Vec::new(), after_earlier: None };
        for &rate in &self.rate {
            figures.turns.push(self.turn(localnet, gateway, rate).await?);
        }
        if self.earlier > 0 {
            self.pay_earlier(localnet).await?;
            figures.after_earlier = Some(self.turn(localnet, gateway, self.rate[0]).await?);
        }
        Ok(figures)
    }

    async fn turn(&self, localnet: &Localnet, gateway: &Endpoint, rate: f64) -> Result<Turn> {
        let load = |rate: f64, gateways| {
            let rise =
                (1..=RISE_SECONDS).map(|second| (rate * second as f64 / RISE_SECONDS as f64, 1));
            let step =
                |(rate, seconds): (f64, u64)| Step { rate: rate.ceil(), seconds: seconds as f64 };
            let steps = rise.chain([(rate, self.seconds)]).map(step).collect();
            let plan = Plan::Steps { steps, seed: rand::random() };
            let load = Load { gateways, ..Load::new(&localnet.network_file(), plan)? };
            // Each has threads of its own, so that neither waits for the other's tasks.
            anyhow::Ok(tokio::task::spawn_blocking(|| block_on(load.run(&Monitor::default()))))
        };
        let (http, url) = (Reading::client()?, gateway.url.as_str().trim_end_matches('/'));
        // One that does not answer yet has spent next to nothing.
        let before = Reading::take(&http, url).await.unwrap_or_default();
        let (callers, others) =
            (load(rate, vec![gateway.clone()])?, load(self.other_rate, Vec::new())?);
        let (callers, others) = (callers.await??, others.await??);
        let after = Reading::take(&http, url).await?;
        for cause in
            [&callers, &others].iter().flat_map(|it| it.warning.iter().chain(&it.first_bad))
        {
            progress(format_args!("warning: {cause}"));
        }
        let (grown, paid) =
            (|series| after.get(series) - before.get(series), callers.summary.settled as f64);
        let measured = RISE_SECONDS..RISE_SECONDS + self.seconds;
        let turn = Turn {
            callers: Stretch::of(&callers.rows, measured.clone()),
            others: Stretch::of(&others.rows, measured),
            wrong: callers.summary.bad_receipts + others.summary.bad_receipts,
            max_send_lag_ms: callers.summary.max_send_lag_ms,
            cpu_us_per_payment: (grown("gateway_cpu_seconds_total") * 1e7 / paid).round() / 10.0,
            payments_per_bulk: (paid / grown("gateway_bulks_total")).round(),
            peak_rss_mb: (after.get("gateway_peak_resident_bytes") / 1e6).round(),
        };
        let Turn { callers, others, cpu_us_per_payment: cpu, peak_rss_mb, .. } = &turn;
        progress(format_args!(
            "Gateway: {callers}, {cpu} µs each, {peak_rss_mb} MB\nOthers: {others}"
        ));
        Ok(turn)
    }

    async fn pay_earlier(&self, localnet: &Localnet) -> Result<()> {
        localnet.enact(Change::Parameters(EARLIER_LIMITS.into()), Terms::default()).await?;
        let options = Options { anchors: None, ..Options::default() };
        let light =
            Light::with_options(localnet.genesis()?, None, &localnet.network.apis(), options)?;
        let payer = Wallet::open(&localnet.dir.join("bank0"))?.payer(&light).await?;
        let (client, receiver) = (Client::start(light), TestAccounts::read(&localnet.dir)?.id(1));
        let teller = Teller::of_payer(&client, payer);
        for made in (0..self.earlier).step_by(EARLIER_AT_ONCE) {
            let created = Some(client.light().tip().await?.time_ms).filter(|_| self.dated);
            let payment = |_| Payment {
                details: Details { created, ..Details::NONE },
                ..Payment::new(
                    Reference(rand::random()),
                    Action::Pay { receiver, amount: Amount(1) },
                )
            };
            let list = Vec::from_iter((made..self.earlier).take(EARLIER_AT_ONCE).map(payment));
            for paid in teller.pay(&list, Together::Alone.into()).await? {
                let is_settled = matches!(paid, Paid::Now(it) if it.outcome == Outcome::Settled);
                anyhow::ensure!(is_settled, "an earlier payment ended as {paid:?}");
            }
            progress(format_args!("Made {} earlier payments", made + list.len()));
        }
        Ok(())
    }
}
