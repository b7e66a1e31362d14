//! `keyturn node`.

use std::path::PathBuf;

use keyturn_chain::Height;
use keyturn_node::{Home, HomeError};
use keyturn_store::ChainStore;
use serde_json::json;

use super::logs::Logs;
use crate::failure::{BAD_INPUT, Result, WithCode};
use crate::memory;
use crate::output::Report;

#[derive(Debug, clap::Args)]
pub struct Run {
    /// The directory with config.toml, genesis.json, keys/ and data/
    #[arg(long, value_name = "H")]
    home: PathBuf,
    /// Do not run the node, but let its next start delete what config.toml no longer keeps
    #[arg(long)]
    accept_retention: bool,
    /// Do not run the node, but make HEIGHT its last block. Later blocks are then replaced, and their payments undone
    #[arg(long, value_name = "HEIGHT", conflicts_with = "accept_retention")]
    give_up_above: Option<u64>,
    #[command(flatten)]
    logs: Logs,
}

impl Run {
    pub fn run(self) -> Result<Report> {
        if self.accept_retention {
            let retention = Home::new(self.home).accept_retention().code(BAD_INPUT)?;
            let text = "From its next start, the node keeps only what config.toml says";
            return Ok(Report::new(&json!({"retention": retention}), text));
        }
        if let Some(last) = self.give_up_above {
            return give_up_above(&Home::new(self.home), Height(last)).code(BAD_INPUT);
        }
        self.logs.start()?;
        memory::keep_freed();
        memory::allow_huge_pages();
        match keyturn_node::run(&Home::new(self.home)) {
            Ok(()) => Ok(Report::new(&json!({"stopped": true}), "Stopped")),
            Err(error) if error.is::<HomeError>() => Err(error).code(BAD_INPUT),
            Err(error) => Err(error),
        }
    }
}

fn give_up_above(home: &Home, last: Height) -> Result<Report> {
    let (genesis, _lock) = (home.genesis()?, home.lock()?);
    if let Some(pinned) = home.config()?.checkpoint.filter(|it| it.height > last) {
        anyhow::bail!("config.toml has the later checkpoint {pinned}, so remove that first");
    }
    let checkpoint = home.checkpoint_file(&genesis);
    let is_later = checkpoint.read()?.is_some_and(|it| it.height > last);
    let aside = ChainStore::give_up_above(home.dir(), &home.data_dir(), &genesis, last)?;
    if is_later {
        std::fs::rename(checkpoint.path(), checkpoint.path().with_added_extension("given-up"))?;
    }
    let text = format!(
        "The node has no block above {last}. What it had of them is in {}",
        aside.display()
    );
    Ok(Report::new(&json!({"height": last, "set_aside": aside.display().to_string()}), text))
}
