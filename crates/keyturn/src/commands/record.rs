//! `keyturn record`: brings a signing record to another disk, so that it counts as intact there.

use std::io;
use std::path::{Path, PathBuf};

use keyturn_crypto::Hash;
use keyturn_files::files;
use keyturn_node::Home;
use keyturn_signer::Server;
use keyturn_store::SigningRecord;
use serde_json::json;

use crate::destination::Destination;
use crate::failure::{BAD_INPUT, Result, WithCode};
use crate::output::Report;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Say that a copy's keys have never voted, and that no other copy will run. If that is untrue, the chain can fork
    DeclareUnused(Keeper),
    /// On the new machine, first: print the code to which the old one sends its record
    Expect(Keeper),
    /// On the old machine: write the record to a file for the new one, and make it void here
    Send {
        #[command(flatten)]
        keeper: Keeper,
        /// What `record expect` printed on the new machine
        #[arg(long, value_name = "CODE", value_parser = parse_code)]
        to: Hash,
        /// The file to carry there
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// On the new machine, last: take the record that was sent
    Receive {
        #[command(flatten)]
        keeper: Keeper,
        /// What `record send` wrote
        file: PathBuf,
    },
}

#[derive(Debug, clap::Args)]
#[group(required = true, multiple = false)]
pub struct Keeper {
    /// The home of a node that is stopped
    #[arg(long, value_name = "H")]
    home: Option<PathBuf>,
    /// The directory of a signer that is stopped
    #[arg(long, value_name = "DIR")]
    signer: Option<PathBuf>,
}

impl Keeper {
    /// Gives `change` the record's directory, while nothing can start there.
    fn with_record<T>(self, change: impl FnOnce(&Path) -> io::Result<T>) -> Result<T> {
        if let Some(dir) = self.signer {
            let _lock = Server::keep_stopped(&dir).code(BAD_INPUT)?;
            return change(&dir).code("refused");
        }
        let home = Home::new(self.home.expect("one of the two is required"));
        home.config().code(BAD_INPUT)?;
        let _lock = home.lock().code(BAD_INPUT)?;
        change(&home.data_dir()).code("refused")
    }
}

/// It ends in a checksum, since a record that is sent to a mistyped place is lost.
fn code_of(place: Hash) -> String {
    format!("{place}-{:.8}", Hash::raw(&place.0).to_string())
}

fn parse_code(code: &str) -> std::result::Result<Hash, &'static str> {
    let place = code.split_once('-').and_then(|(place, _)| place.parse().ok());
    place.filter(|it| code_of(*it) == code).ok_or("it is not as `keyturn record expect` printed it")
}

impl Command {
    pub fn run(self) -> Result<Report> {
        match self {
            Self::DeclareUnused(keeper) => keeper.with_record(SigningRecord::declare_unused)?,
            Self::Expect(keeper) => {
                let code = code_of(keeper.with_record(SigningRecord::place)?);
                return Ok(Report::new(&json!({"code": code}), code));
            }
            Self::Send { keeper, to, out } => {
                let destination = Destination::new(&out)?;
                let mut parcel = destination.start()?;
                keeper.with_record(|data| SigningRecord::send(data, to, &mut parcel))?;
                parcel.finish().map_err(|it| {
                    it.context("the record is void here; repeat the command before a start")
                })?;
                let text = "The record is void here. Give the file to `record receive`";
                return Ok(Report::new(&json!({"out": out.display().to_string()}), text));
            }
            Self::Receive { keeper, file } => {
                let parcel = files::read(&file).code(BAD_INPUT)?;
                keeper.with_record(|data| SigningRecord::receive(data, &parcel))?;
            }
        }
        Ok(Report::new(&json!({"intact": true}), "The signing record counts as intact here"))
    }
}
