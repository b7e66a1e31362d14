//! `keyturn reader`: those who may read all of a closed network.

use std::path::PathBuf;

use keyturn_crypto::Suite;
use keyturn_files::ReaderDir;
use serde_json::json;

use crate::failure::{BAD_INPUT, Result, WithCode, failure};
use crate::operator::ceremony;
use crate::output::Report;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Make a reader's keys, and the public DIR/reader.json for `schedule propose --add-reader`
    New {
        dir: PathBuf,
        /// What the validators see it as [default: the directory's name]
        #[arg(long, value_parser = ceremony::name)]
        name: Option<String>,
        /// The suite of its keys
        #[arg(long, default_value = "hybrid")]
        suite: Suite,
    },
}

impl Command {
    pub fn run(self) -> Result<Report> {
        let Self::New { dir, name, suite } = self;
        let own = || ceremony::name(std::path::absolute(&dir).ok()?.file_name()?.to_str()?).ok();
        let unfit = || failure(BAD_INPUT, "the directory's name is none for a reader; give --name");
        let (name, dir) = (name.or_else(own).ok_or_else(unfit)?, ReaderDir::new(&dir));
        let (reader, file) = (dir.create(name, suite).code(BAD_INPUT)?.listed(), dir.file());
        let text = format!(
            "The reader {:?} has the keys {}\nGive the validators {}",
            reader.name,
            reader.keys,
            file.display()
        );
        Ok(Report::new(&json!({"name": reader.name, "keys": reader.keys, "file": file}), text))
    }
}
