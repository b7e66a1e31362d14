//! `keyturn light`.

use std::fmt::Write;
use std::path::PathBuf;
use std::time::Instant;

use keyturn_chain::{Distrust, Header};
use keyturn_client::{Light, Survey};
use serde_json::{Value, json};

use crate::destination::Destination;
use crate::failure::Result;
use crate::files;
use crate::output::{Report, progress};
use crate::period::format_time;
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
        if let Some(state) = &self.state {
            for checkpoint in self.source.roots.checkpoint_files()? {
                Destination::new(state)?.apart_from(&checkpoint)?;
            }
        }
        self.source.run("the nodes", async |light| {
            let started = Instant::now();
            let saved = self.state.as_ref().filter(|path| path.exists());
            let saved = match saved.map(|path| files::read_proof(path)).transpose()? {
                Some(file) if file.network != light.network() => {
                    return Err(Distrust::OtherNetwork(file.network).into());
                }
                Some(file) => {
                    // Release 0.1 kept its handovers there, in place of an anchor.
                    light.learn_handovers(file.handovers).await?;
                    Some(file.subject.header().clone())
                }
                None => None,
            };
            let mut survey = light.survey(saved.as_ref()).await?;
            let (last, mut commits) = (
                survey.newest.height + self.follow,
                light.commits(survey.newest.height.next(), false),
            );
            while survey.newest.height < last {
                (survey.newest, _) = commits.next().await?;
                progress(format_args!("block {}: {}", survey.newest.height, survey.newest.hash()));
                self.source.note_progress();
            }
            if let Some(path) = &self.state {
                files::write_block(path, light.network(), survey.newest.clone())?;
            }
            report(&light, &survey, started.elapsed().as_secs_f64()).await
        })
    }
}

async fn report(light: &Light, survey: &Survey, seconds: f64) -> Result<Report> {
    let (header, schedule) = (&survey.newest, light.schedule());
    let (height, hash, eras) = (header.height, header.hash(), schedule.eras(header.height));
    // A schedule that starts right after this block holds only the committee that follows its own.
    let committee = schedule.committee_at(height).number - u32::from(!schedule.covers(height));
    let mut text = format!("block {height}: {hash}, of {}\n", format_time(header.time_ms));
    for era in &eras {
        writeln!(text, "  from height {}: {}", era.from_height, era.suite)?;
    }
    let (nodes, agreement) = describe_nodes(survey);
    let fields = json!({
        "height": height, "hash": hash, "time": header.time_ms, "suite": light.suite_of(header).await?, "committee": committee,
        "eras": eras, "nodes": nodes, "seconds": seconds,
    });
    Ok(verified_report(light.checkpoint_status(), fields, text + &agreement))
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
