//! Times old receipts, sure misses and statements, one at a time, on a node that has just started.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use keyturn::failure::Result;
use keyturn::load::{Load, Monitor, Step, nearest_rank};
use keyturn::localnet::Localnet;
use keyturn::output::{Report, progress};
use keyturn_api::{ErrorCode, Span, StatementQuery, Status, paths};
use keyturn_chain::{AccountId, Body, Height, Order, Reference};
use keyturn_client::Node;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde::Serialize;

use super::{proxy, start, table};
use crate::probe::{Reading, peak_rss_mb};

const SLICE_SECONDS: f64 = 20.0;
/// A statement is read until its entries are in this many blocks, since each block is one read. One
/// of 100 entries takes no longer.
const STATEMENT_BLOCKS: usize = 100;

#[derive(Debug, clap::Args)]
pub struct Args {
    #[arg(long, value_name = "N", default_value_t = 10_000_000)]
    payments: u64,
    /// Payments a second while it fills. With --block-ms 50, this gives blocks of the size that
    /// 3,000 a second give at the usual pace. A new network's log takes at most 40,000
    #[arg(long, value_name = "R", default_value_t = 30_000.0)]
    rate: f64,
    /// The payments under one signature
    #[arg(long, value_name = "N", default_value_t = 16)]
    bulk: usize,
    /// How many look-ups of each kind
    #[arg(long, value_name = "N", default_value_t = 100)]
    samples: usize,
    /// Keep the network in this directory. A later run goes on with it, and need not fill it again
    #[arg(long, value_name = "DIR")]
    pub keep: Option<PathBuf>,
}

#[derive(Serialize)]
struct Figures {
    payments: u64,
    archived: Option<Height>,
    local_bodies: Height,
    /// After the filling, by the name in the node's data directory.
    local_bytes: BTreeMap<String, u64>,
    /// In this run.
    uploaded_bytes: f64,
    peak_rss_mb: u64,
    /// The mean of the blocks that were looked up.
    payments_a_block: usize,
    #[serde(flatten)]
    times: BTreeMap<&'static str, Times>,
}

#[derive(Serialize)]
struct Times {
    count: usize,
    p50_ms: Option<f64>,
    p99_ms: Option<f64>,
}

struct Sample {
    height: Height,
    order: Order,
    account: AccountId,
    payments: usize,
}

impl Args {
    pub async fn run(&self, bench: &super::Args, localnet: &Localnet) -> Result<Report> {
        start(localnet, bench.store_port).await?;
        let (node, tally) = (localnet.node(0)?, localnet.dir.join("payments"));
        let earlier = tally.exists().then(|| fs_err::read_to_string(&tally)).transpose()?;
        let mut payments: u64 = earlier.map_or(Ok(0), |text| text.trim().parse())?;
        while payments < self.payments {
            let step = Step { rate: self.rate, seconds: SLICE_SECONDS };
            let load = bench.load(localnet, step, payments)?;
            let load = Load { bulk: self.bulk, ..load };
            payments += load.run(&Monitor::default()).await?.summary.settled;
            fs_err::write(&tally, payments.to_string())?;
            let Status { height, archived, .. } = node.status().await?;
            progress(format_args!("{payments} payments, height {height}, archived {archived:?}"));
        }
        let filled = node.status().await?.height;
        let status = loop {
            let status = node.status().await?;
            if status.archived >= Some(filled) {
                break status;
            }
            ensure!(status.archive_trouble.is_none(), "{:?}", status.archive_trouble);
            tokio::time::sleep(Duration::from_secs(1)).await;
        };
        let old = Height(1)..status.earliest.local_bodies;
        ensure!(!old.is_empty(), "nothing was pruned; give more --payments");
        let reading = Reading::take(&Reading::client()?, node.url()).await?;
        let (mut rng, mut samples) = (StdRng::seed_from_u64(bench.seed), Vec::new());
        while samples.len() < 6 * self.samples {
            let height = Height(rng.random_range(old.start.0..old.end.0));
            samples.extend(sample(&node, height, &mut rng).await?);
        }
        let (peak_rss_mb, local_bytes) =
            (peak_rss_mb(localnet, 0).await?, sizes(&localnet.home(0).data_dir())?);
        localnet.down()?;
        let delay = Duration::from_millis(bench.delay_ms);
        start(localnet, proxy(Some(bench.store_port), delay).await?).await?;
        progress("looking up");
        table(&Figures {
            payments,
            archived: status.archived,
            local_bodies: old.end,
            local_bytes,
            uploaded_bytes: reading.get("archive_written_bytes_total"),
            peak_rss_mb,
            payments_a_block: samples.iter().map(|it| it.payments).sum::<usize>() / samples.len(),
            times: self.look_up(&node, &samples, old.end.back(1)).await?,
        })
    }

    async fn look_up(
        &self,
        node: &Node,
        samples: &[Sample],
        last: Height,
    ) -> Result<BTreeMap<&'static str, Times>> {
        let mut waits = BTreeMap::<_, Vec<f64>>::new();
        let mut note = |kind, began: Instant| {
            waits.entry(kind).or_default().push(began.elapsed().as_secs_f64() * 1e3);
        };
        for (at, Sample { height, order, .. }) in samples[..4 * self.samples].iter().enumerate() {
            let other = Order { reference: Reference([0xee; 16]), ..order.clone() };
            let began = Instant::now();
            let (kind, expected, answer) = match at % 4 {
                0 => ("by_id", Some(*height), node.transfer(order.id()).await),
                1 => ("missing_id", None, node.transfer(other.id()).await),
                2 => (
                    "by_reference",
                    Some(*height),
                    node.reference(order.sender, order.reference).await,
                ),
                _ => {
                    ("missing_reference", None, node.reference(other.sender, other.reference).await)
                }
            };
            note(kind, began);
            let is_absent =
                answer.as_ref().is_err_and(|it| it.api_code() == Some(ErrorCode::NotFound));
            let found = (!is_absent).then_some(answer).transpose()?.map(|record| record.height);
            ensure!(found == expected, "{kind} gave {found:?}, not {expected:?}");
        }
        for Sample { height, account, .. } in &samples[4 * self.samples..] {
            let began = Instant::now();
            if read_statement(node, *account, *height..=last).await? {
                note("statement", began);
            }
        }
        let times = |(kind, mut waits): (_, Vec<f64>)| {
            let [p50_ms, p99_ms] = [50, 99].map(|percent| nearest_rank(&mut waits, percent));
            (kind, Times { count: waits.len(), p50_ms, p99_ms })
        };
        Ok(waits.into_iter().map(times).collect())
    }
}

/// Whether the account has entries in [`STATEMENT_BLOCKS`] blocks of `heights`, within a few pages.
async fn read_statement(
    node: &Node,
    account: AccountId,
    heights: RangeInclusive<Height>,
) -> Result<bool> {
    const MOST_PAGES: usize = 4;
    let ((mut from, to), mut blocks) = (heights.into_inner(), BTreeSet::new());
    for _ in 0..MOST_PAGES {
        // A bulk gives its sender many entries in one block.
        let limit = Some(2 * (STATEMENT_BLOCKS - blocks.len()) as u32 + 16);
        let query = StatementQuery { from: Some(from), to: Some(to), limit, ..Default::default() };
        let page = node.statement_page(account, &query).await?;
        let proved = page.check(&account, from, to)?;
        blocks.extend(proved.entries.iter().map(|entry| entry.height));
        if blocks.len() >= STATEMENT_BLOCKS || proved.through == to {
            break;
        }
        from = proved.through.next();
    }
    Ok(blocks.len() >= STATEMENT_BLOCKS)
}

/// A payment and an account of that block, unless it is empty.
async fn sample(node: &Node, height: Height, rng: &mut StdRng) -> Result<Option<Sample>> {
    let mut frames = node.get_frames(paths::BODIES, &Span { from: height.0, to: height.0 }).await?;
    let body: Body = frames.next().await?.context("the node sent no body")?;
    let picked = body.transfers.choose(rng).zip(body.postings.choose(rng));
    Ok(picked.map(|((transfer, _), posting)| Sample {
        height,
        order: transfer.order.clone(),
        account: posting.account,
        payments: body.transfers.len(),
    }))
}

/// The bytes under each name in `dir`. A file that is pruned meanwhile counts for nothing.
fn sizes(dir: &Path) -> Result<BTreeMap<String, u64>> {
    let size = |entry: fs_err::DirEntry| {
        let bytes = match entry.path().is_dir() {
            true => sizes(&entry.path())?.values().sum(),
            false => entry.metadata().map_or(0, |file| file.len()),
        };
        Ok((entry.file_name().to_string_lossy().into_owned(), bytes))
    };
    fs_err::read_dir(dir)?.map(|entry| size(entry?)).collect()
}
