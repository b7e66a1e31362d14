//! `keyturn-lab history`: a long history with real signatures on every seal.
//!
//! Its blocks have arbitrary roots in place of bodies, so it passes only depth `seals`.

mod chain;
mod signers;

use std::path::PathBuf;
use std::sync::mpsc;
use std::thread;
use std::time::Instant;

use keyturn::failure::{BAD_INPUT, Result, USAGE, WithCode, failure};
use keyturn::files;
use keyturn::output::{Report, progress};
use keyturn_audit::Meter;
use keyturn_chain::{Genesis, Handover, HeaderRun, Height};
use keyturn_protocol::storage::{Append, ChainReader, ChainWriter, EpochStart};
use keyturn_store::{Archive, ArchiveWriter, ChainStore};
use rayon::iter::{IntoParallelIterator, ParallelIterator};
use serde_json::json;

use self::chain::{Chain, Plan, Unsealed};
pub use self::signers::Corruption;

/// The epochs that are sealed and written together, while the next ones are hashed.
const GROUP_EPOCHS: usize = 64;

#[derive(Debug, Clone, clap::Args)]
#[command(group = clap::ArgGroup::new("output").required(true))]
pub struct Args {
    /// Write an archive here, with its genesis.json
    #[arg(long, value_name = "DIR", group = "output")]
    archive: Option<PathBuf>,
    /// Write a node's data directory here instead, with genesis.json in it
    #[arg(long, value_name = "DIR", group = "output")]
    data: Option<PathBuf>,
    /// The height of the last block: at least two epochs, so that a third era starts
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..1 << 40))]
    blocks: u64,
    #[arg(long, value_name = "N", default_value_t = 150)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=1024))]
    validators: u32,
    #[arg(long, value_name = "E", default_value_t = 7200)]
    #[arg(value_parser = clap::value_parser!(u64).range(10..=100_000))]
    epoch_blocks: u64,
    /// Spoil the seal of that height's epoch: wrong-scheme, stripped-half or short-quorum
    #[arg(long, value_name = "KIND@HEIGHT")]
    corrupt: Option<Corruption>,
    /// Gives the keys and the roots. Anyone can work out the keys from it
    #[arg(long, value_name = "K", default_value_t = 0)]
    seed: u64,
}

impl Args {
    pub fn run(self) -> Result<Report> {
        let (start, head) = (Instant::now(), Height(self.blocks));
        if self.blocks < 2 * self.epoch_blocks {
            let least = 2 * self.epoch_blocks;
            let cause =
                format_args!("three eras take at least {least} blocks; lower --epoch-blocks");
            return Err(failure(USAGE, cause));
        }
        if self.corrupt.is_some_and(|corrupt| corrupt.height > head) {
            return Err(failure(USAGE, "the height of --corrupt is above --blocks"));
        }
        let (plan, accounts) = Plan::new(self.validators, self.epoch_blocks, head, self.seed)?;
        let (mut sink, dir) = self.open_sink(&plan.genesis, accounts)?;
        files::write_json(&Archive::genesis_path(&dir), &plan.genesis)?;

        let (meter, mut head_hash) = (Meter::new(self.blocks, &progress), plan.genesis.hash());
        thread::scope(|scope| {
            let (sender, groups) = mpsc::sync_channel::<Vec<_>>(1);
            let mut chain = Chain::new(&plan, self.seed);
            scope.spawn(move || {
                let mut group = || chain.by_ref().take(GROUP_EPOCHS).collect::<Vec<_>>();
                let mut groups =
                    std::iter::from_fn(|| Some(group()).filter(|next| !next.is_empty()));
                groups.try_for_each(|group| sender.send(group))
            });
            groups.into_iter().try_for_each(|group: Vec<Unsealed>| {
                meter.count(group.iter().map(|epoch| epoch.headers.len() as u64).sum());
                head_hash = group.last().map_or(head_hash, |epoch| epoch.last.hash());
                sink.write(group.into_par_iter().map(|epoch| plan.seal(epoch, self.corrupt)))
            })
        })?;

        let (seconds, eras) = (start.elapsed().as_secs_f64(), plan.eras());
        let fields =
            json!({"blocks": head, "head_hash": head_hash, "eras": eras, "seconds": seconds});
        let text = format!("Wrote {head} blocks to {} in {seconds:.1} s.", dir.display());
        Ok(Report::new(&fields, text))
    }

    fn open_sink(&self, genesis: &Genesis, accounts: Vec<Vec<u8>>) -> Result<(Sink, PathBuf)> {
        let dir = self.archive.clone().or(self.data.clone()).expect("the command line names one");
        if Archive::genesis_path(&dir).exists() {
            return Err(failure(
                BAD_INPUT,
                format_args!("{} holds a history already", dir.display()),
            ));
        }
        if self.archive.is_some() {
            return Ok((
                Sink::Archive(ArchiveWriter::open(&dir, genesis).code(BAD_INPUT)?.into()),
                dir,
            ));
        }
        let mut store = ChainStore::open(&dir, genesis).code(BAD_INPUT)?;
        if store.extent().headers > Height::GENESIS {
            return Err(failure(BAD_INPUT, format_args!("{} holds blocks already", dir.display())));
        }
        let mut draft = store.draft_snapshot(Height::GENESIS)?;
        accounts.iter().try_for_each(|part| draft.append(part))?;
        draft.finish()?;
        Ok((Sink::Store(store), dir))
    }
}

/// An epoch that is ready to be written.
struct Sealed {
    run: HeaderRun,
    last: keyturn_chain::Header,
    root: Option<keyturn_crypto::Hash>,
    handover: Option<Handover>,
}

enum Sink {
    Archive(Box<ArchiveWriter>),
    Store(ChainStore),
}

impl Sink {
    fn write(&mut self, epochs: impl ParallelIterator<Item = Sealed>) -> std::io::Result<()> {
        let store = match self {
            Self::Store(store) => store,
            Self::Archive(archive) => {
                return epochs.try_for_each(|Sealed { run, handover, .. }| {
                    archive.put_run(run)?;
                    handover.map_or(Ok(()), |handover| archive.put_handover(&handover))
                });
            }
        };
        for Sealed { run, last, root, handover } in epochs.collect::<Vec<_>>() {
            handover.map_or(Ok(()), |handover| store.append_handover(&handover))?;
            store.append_headers(Append {
                start: EpochStart { parent: run.parent, earlier_epochs: run.earlier_epochs },
                headers: &run.headers,
                last: &last,
                certificate: &run.certificate,
                epoch_root: root,
            })?;
        }
        store.sync()
    }
}
