//! `keyturn demo`: a network settles transfers through both migrations, freezes the accounts
//! that keep classical keys, and is audited.

mod accounts;
mod upgrade;

use std::time::Duration;

use anyhow::Context;
use futures_util::{StreamExt, TryStreamExt, stream};
use keyturn_audit::{NodeSource, Options};
use keyturn_chain::control::Change;
use keyturn_chain::{Era, Height, encode};
use keyturn_client::Node;
use keyturn_crypto::{Scheme, Suite};
use serde::Serialize;

use super::{block_on, interruptible};
use crate::failure::Result;
use crate::load::{Load, Monitor, Plan, Row, Summary, nearest_rank};
use crate::localnet::{Builds, Init, Localnet, Owned};
use crate::operator::Terms;
use crate::output::{Report, progress};
use crate::timeout::Timeout;

const TRANSFERS_A_SECOND: f64 = 100.0;
/// The shortest epoch that genesis allows, so that a migration takes seconds.
const EPOCH_BLOCKS: u64 = 10;
/// How many blocks of an era are watched before its wait is shown.
const SAMPLE_BLOCKS: u64 = 3;
const POLL: Duration = Duration::from_millis(50);

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The number of validators, each a process of its own
    #[arg(long, value_name = "N", default_value_t = 4)]
    validators: usize,
    /// Also leave lattices behind: add SLH-DSA, retire ML-DSA-65, and drop it
    #[arg(long)]
    five_eras: bool,
    /// Leave the network running afterwards, and its files in place
    #[arg(long)]
    keep: bool,
    #[command(flatten)]
    builds: Builds,
    #[command(flatten)]
    timeout: Timeout,
}

#[derive(Serialize)]
struct Story {
    eras: Vec<Era>,
    /// The validators that ran another build until after both migrations.
    upgraded: Vec<usize>,
    acknowledged: usize,
    /// Acknowledged, but not on the chain.
    lost: usize,
    load: Summary,
    accounts: accounts::Accounts,
    audit: keyturn_audit::Report,
}

impl Args {
    pub fn run(self) -> Result<Report> {
        let dir = tempfile::Builder::new().prefix("keyturn-demo-").tempdir()?;
        let init = Init {
            validators: Some(self.validators),
            epoch_blocks: Some(EPOCH_BLOCKS),
            accounts: Some(1000),
            ..Init::default()
        };
        let (binary, timeout) = (std::env::current_exe()?, self.timeout.timeout);
        let localnet = Owned(Localnet { binary, timeout, ..self.builds.init(dir.path(), &init)? });
        let story = block_on(interruptible(
            self.timeout.wait_for("the demo to end", tell(&localnet, &self.builds, self.five_eras)),
        ))?;

        let Story { eras, acknowledged, lost, load, accounts, audit, .. } = &story;
        let is_ok = audit.ok && *lost == 0 && *acknowledged > 0 && load.bad_receipts == 0;
        let (eras, accounts::Accounts { lattice, hash_based, frozen }) = (eras.len(), accounts);
        let (moved, kind) = hash_based.map_or((*lattice, "lattice"), |count| (count, "hash-based"));
        let mut text = format!(
            "{acknowledged} transfers acknowledged in {eras} eras, {lost} lost\n{moved} accounts have {kind} keys, and {frozen} are frozen\n{audit}"
        );
        let mut fields = serde_json::to_value(&story)?;
        if self.keep {
            let (dir, page) = (dir.keep(), &localnet.network.validators[0].api);
            let stop = format!("keyturn localnet down --dir {}", dir.display());
            text += &format!("\nThe network runs on: see {page}/, and stop it with\n  {stop}");
            fields["dir"] = dir.to_string_lossy().into();
            std::mem::forget(localnet);
        }
        Ok(Report::new(&fields, text).ok_if(is_ok))
    }
}

async fn tell(localnet: &Localnet, builds: &Builds, five_eras: bool) -> Result<Story> {
    let validators = &localnet.network.validators;
    progress(format_args!("Starting {} validators", validators.len()));
    let others = upgrade::start_other_build(localnet, builds)?;
    localnet.up().await?;
    progress(format_args!("All vote. Watch them at {}/", validators[0].api));

    let seconds = localnet.timeout.as_secs_f64();
    let plan = Plan::Rate { rate: TRANSFERS_A_SECOND, seconds, seed: rand::random() };
    let (load, watched) = (Load::new(&localnet.network_file(), plan)?, Monitor::default());
    let (outcome, ()) = tokio::try_join!(load.run(&watched), async {
        show_era(localnet, &watched, Suite::CLASSICAL, Height::GENESIS).await?;
        for suite in [Suite::HYBRID, Suite::LATTICE] {
            migrate(localnet, &watched, suite).await?;
        }
        upgrade::to_this_build(localnet, &others).await?;
        if five_eras {
            migrate(localnet, &watched, Suite::LATTICE_AND_HASH).await?;
            progress(format_args!("The operators agree to retire {}", Scheme::ML_DSA_65));
            localnet.enact(Change::Retire([Scheme::ML_DSA_65].into()), Terms::default()).await?;
            migrate(localnet, &watched, Suite::HASH_BASED).await?;
        }
        watched.stop();
        Ok(())
    })?;

    let accounts = accounts::move_and_freeze(localnet, five_eras).await?;

    let node = localnet.node(validators.len() - 1)?;
    let acknowledged: Vec<_> = outcome.rows.iter().filter(|row| row.height.is_some()).collect();
    progress(format_args!("Looking up all {} acknowledged transfers", acknowledged.len()));
    let lost = count_lost(&node, &acknowledged).await?;
    progress("Auditing from genesis");
    let (genesis, url, timeout) =
        (localnet.genesis()?, validators[0].api.clone(), localnet.timeout);
    let audit = tokio::task::spawn_blocking(move || {
        let source = NodeSource::connect(&url, timeout)?;
        let options = Options { depth: keyturn_audit::Depth::Transfers, ..Options::default() };
        anyhow::Ok(keyturn_audit::audit(&genesis, &source, options, &|_| ()))
    });
    let (eras, audit) = (node.schedule().await?.eras, audit.await??);
    Ok(Story {
        eras,
        upgraded: others,
        acknowledged: acknowledged.len(),
        lost,
        load: outcome.summary,
        accounts,
        audit,
    })
}

async fn migrate(localnet: &Localnet, watched: &Monitor, suite: Suite) -> Result<()> {
    progress(format_args!("The operators agree to move to {suite}"));
    let from = tokio::select! {
        from = localnet.migrate(suite, Terms::default()) => from?,
        never = show_counts(watched) => match never {},
    };
    show_era(localnet, watched, suite, from).await
}

async fn show_era(localnet: &Localnet, load: &Monitor, suite: Suite, from: Height) -> Result<()> {
    load.take_waits();
    let mut waits = Vec::new();
    while waits.is_empty() || load.height() < from + SAMPLE_BLOCKS {
        tokio::time::sleep(POLL).await;
        waits.extend(load.take_waits());
    }
    let certificate = localnet.node(0)?.evidence(from.next()).await?.certificate;
    let (bytes, signers) = (encode(&certificate).len(), certificate.signers.len());
    let mut wait = |percent| nearest_rank(&mut waits, percent).unwrap_or(f64::INFINITY);
    let (median, p99) = (wait(50), wait(99));
    progress(format_args!(
        "Era {suite} from height {from}: a certificate of {signers} signers has {bytes} bytes; \
         the wait is {median:.0} ms (p99 {p99:.0} ms)"
    ));
    Ok(())
}

async fn show_counts(load: &Monitor) -> std::convert::Infallible {
    loop {
        tokio::time::sleep(Duration::from_secs(2)).await;
        progress(format_args!("  height {}: {} settled", load.height(), load.counts().settled));
    }
}

/// Asks a node for each transfer, and counts those that it does not have where the receipt said.
async fn count_lost(node: &Node, acknowledged: &[&Row]) -> Result<usize> {
    const AT_ONCE: usize = 8;
    let last = acknowledged.iter().filter_map(|row| row.height).max().unwrap_or_default();
    while node.status().await?.height < last {
        tokio::time::sleep(POLL).await;
    }
    let is_lost = async |row: &&Row| loop {
        match node.transfer(row.id).await {
            Ok(found) => return Ok(Some(found.height) != row.height),
            Err(error) if error.is_transient() => tokio::time::sleep(POLL).await,
            Err(error) if error.api_code() == Some(keyturn_api::ErrorCode::NotFound) => {
                return Ok(true);
            }
            Err(error) => return Err(error).context("cannot look up a transfer"),
        }
    };
    let verdicts = stream::iter(acknowledged).map(is_lost).buffer_unordered(AT_ONCE);
    verdicts.try_fold(0, async |lost, is_lost| Ok(lost + usize::from(is_lost))).await
}
