//! `keyturn light`.

use std::fmt::Write;
use std::path::PathBuf;
use std::time::Instant;

use keyturn_chain::{Header, Subject};
use keyturn_client::{Light, Survey};
use serde_json::{Value, json};

use crate::failure::Result;
use crate::files;
use crate::output::{Report, progress};
use crate::source::{Source, verified_report};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Remember the newest trusted block in this file, and refuse a history without it
    #[arg(long, value_name = "FILE")]
    state: Option<PathBuf>,
    /// Then verify this many more blocks as they commit
    #[arg(long, value_name = "BLOCKS", default_value = "0")]
    follow: u64,
    #[command(flatten)]
    source: Source,
}

impl Args {
    pub fn run(self) -> Result<Report> {
        self.source.run("the nodes", async |light| {
            let started = Instant::now();
            if let Some(path) = self.state.as_ref().filter(|path| path.exists()) {
                light.resume(&files::read_proof(path)?).await?;
            }
            let mut survey = light.survey().await?;
            if self.follow > 0 {
                let last = follow(&light, survey.newest.subject.header(), self.follow).await?;
                survey.newest = light.prove(Subject::Block(last.into())).await?;
            }
            if let Some(path) = &self.state {
                files::replace(path, &survey.newest.to_bytes())?;
            }
            report(&light, &survey, started.elapsed().as_secs_f64())
        })
    }
}

async fn follow(light: &Light, tip: &Header, blocks: u64) -> Result<Header> {
    let mut commits = light.commits(tip.height.next(), false);
    loop {
        let (header, _) = commits.next().await?;
        progress(format_args!("block {}: {}", header.height, header.hash()));
        if header.height >= tip.height + blocks {
            return Ok(header);
        }
    }
}

fn report(light: &Light, survey: &Survey, seconds: f64) -> Result<Report> {
    let (header, schedule) = (survey.newest.subject.header(), light.schedule());
    let (height, hash, eras) = (header.height, header.hash(), schedule.eras(header.height));
    let committee = schedule.committee_at(height);
    let mut text = format!("block {height}: {hash}\n");
    for era in &eras {
        writeln!(text, "  from height {}: {}", era.from_height, era.suite)?;
    }
    let (nodes, agreement) = describe_nodes(survey);
    let fields = json!({
        "height": height, "hash": hash, "suite": committee.suite, "committee": committee.number,
        "eras": eras, "nodes": nodes, "seconds": seconds,
    });
    Ok(verified_report(light.checkpoint(), fields, text + &agreement))
}

/// Each node's tip or error, and a sentence about them. The errors also go to standard error.
pub fn describe_nodes(survey: &Survey) -> (Vec<Value>, String) {
    let describe = |(url, tip): &(String, keyturn_client::Result<Header>)| match tip {
        Ok(header) => json!({"node": url, "height": header.height}),
        Err(error) => {
            progress(format_args!("warning: {error}"));
            json!({"node": url, "error": {"code": error.code(), "message": error.to_string()}})
        }
    };
    let agreeing = survey.tips.iter().filter(|(_, tip)| tip.is_ok()).count();
    let sentence = format!(
        "{agreeing} of {} nodes gave a verified tip, all of one history",
        survey.tips.len()
    );
    (survey.tips.iter().map(describe).collect(), sentence)
}
