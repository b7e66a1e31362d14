//! The judge of a run on separate machines.

use std::ops::Range;
use std::path::PathBuf;

use keyturn::failure::{Result, USAGE, failure};
use keyturn::files;
use keyturn::output::Report;
use keyturn::test_accounts::TestAccounts;
use keyturn_audit::Depth;
use keyturn_client::Node;
use rayon::prelude::*;
use serde::Serialize;

use super::books::Size;
use super::plot;
use super::record::Record;
use super::scenario::Phases;
use super::verdict::{Audited, Verdict};
use super::waves::Wave;
use crate::bench::capacity::{Stretch, Stretches};
use crate::bench::table;

#[derive(Debug, clap::Args)]
pub struct Args {
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// The nodes to read the chain from, in turn
    #[arg(long, value_name = "URL", value_delimiter = ',', required = true)]
    node: Vec<String>,
    /// The test network's directory, whose accounts' seed gives a closed network's reader
    #[arg(long, value_name = "D")]
    closed: Option<PathBuf>,
    /// What one `load --json` printed, and its `--history`
    #[arg(long, num_args = 2, value_names = ["SUMMARY", "HISTORY"])]
    #[arg(required_unless_present = "packed")]
    load: Vec<PathBuf>,
    /// The same, as `pack` has written it
    #[arg(long, value_name = "FILE")]
    packed: Vec<PathBuf>,
    /// Audit the chain as it grows, until all those files exist
    #[arg(long, requires = "packed")]
    follow: bool,
    /// Draw the wait over the run into this SVG file
    #[arg(long, value_name = "FILE")]
    plot: Option<PathBuf>,
    /// A JSON list of the waves to mark on it, as `bench migration` prints them
    #[arg(long, value_name = "FILE", requires = "plot")]
    waves: Option<PathBuf>,
    /// Also give the figures of each stretch between these seconds of the run
    #[arg(long, value_name = "S", value_delimiter = ',')]
    stretches: Vec<u64>,
    /// And those of these spans of seconds, which may overlap
    #[arg(long, value_name = "FROM-UNTIL", value_delimiter = ',', value_parser = span)]
    spans: Vec<Range<u64>>,
    /// Also give the figures before, during and after a fault between these seconds
    #[arg(long, num_args = 2, value_names = ["FROM", "UNTIL"])]
    fault: Vec<u64>,
}

#[derive(Serialize)]
struct Judged {
    #[serde(flatten)]
    verdict: Verdict,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    stretches: Vec<Stretch>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    spans: Vec<Span>,
    #[serde(flatten)]
    phases: Option<Phases>,
    /// Of each block, from height 1 on.
    bytes: Vec<Size>,
}

#[derive(Serialize)]
struct Span {
    from_s: u64,
    until_s: u64,
    #[serde(flatten)]
    figures: Stretch,
}

fn span(text: &str) -> Result<Range<u64>, &'static str> {
    let ends = text.split_once('-').and_then(|(a, b)| Some(a.parse().ok()?..b.parse().ok()?));
    ends.filter(|span| !span.is_empty()).ok_or("expected two rising numbers, such as 10-50")
}

impl Args {
    pub fn run(self) -> Result<Report> {
        if ![&self.stretches, &self.fault].iter().all(|list| list.is_sorted_by(|a, b| a < b)) {
            return Err(failure(USAGE, "the seconds of --stretches and --fault must rise"));
        }
        let genesis = files::read_genesis(&self.genesis)?;
        let is_over = || !self.follow || self.packed.iter().all(|file| file.exists());
        let accounts = self.closed.as_deref().map(TestAccounts::read).transpose()?;
        let passes = accounts.map(|accounts| accounts.passes()).unwrap_or_default();
        let node = |url: &String| Node::with_passes(url, passes.clone(), None);
        let nodes = self.node.iter().map(node).collect::<Result<_, _>>()?;
        let mut chain = Audited::read(&genesis, nodes, Depth::Transfers, &is_over)?;
        // An audit that fails has not waited.
        while !is_over() {
            std::thread::sleep(std::time::Duration::from_secs(1));
        }
        let loads = self.load.par_chunks(2).map(|pair| Record::of_load(&pair[0], &pair[1]));
        let records = loads.chain(self.packed.par_iter().map(|file| Record::read(file)));
        let mut record = Record::merge(records.collect::<Result<_>>()?);
        let bytes = std::mem::take(&mut chain.books.sizes);
        let verdict = chain.judge(&mut record);

        let rows = &record.rows;
        if let Some(path) = self.plot {
            let waves = self.waves.map(|file| files::read_json::<Vec<Wave>>(&file, "waves"));
            plot::draw(&path, rows, &verdict.audit.eras, &waves.transpose()?.unwrap_or_default())?;
        }
        let all = Stretches::new(rows);
        let stretches = self.stretches.par_windows(2).map(|it| all.of(it[0]..it[1])).collect();
        let span = |it: Range<_>| Span { from_s: it.start, until_s: it.end, figures: all.of(it) };
        let spans = self.spans.into_par_iter().map(span).collect();
        let phases =
            self.fault.first_chunk().map(|&[from, until]| Phases::of(rows, from..until, None));
        let is_ok = verdict.is_ok();
        Ok(table(&Judged { verdict, stretches, spans, phases, bytes })?.ok_if(is_ok))
    }
}
