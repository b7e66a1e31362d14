//! `keyturn restore`.

use std::path::PathBuf;

use keyturn_archive::Location;
use keyturn_node::{Home, Restored};

use crate::failure::{BAD_INPUT, Result, USAGE, WithCode, failure};
use crate::output::{Report, progress};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The home of a node that is stopped
    #[arg(long, value_name = "H")]
    home: PathBuf,
    /// A directory, or s3://BUCKET/PREFIX. Repeat it to read several copies as one
    /// [default: `archive` in config.toml]
    #[arg(long, value_name = "URL")]
    archive: Vec<Location>,
}

impl Args {
    pub fn run(self) -> Result<Report> {
        let home = Home::new(self.home);
        let own = home.config().code(BAD_INPUT)?.archive.map(|it| it.within(home.dir()));
        let unnamed = || failure(USAGE, "give --archive URL, or set `archive` in config.toml");
        let copies =
            if self.archive.is_empty() { vec![own.ok_or_else(unnamed)?] } else { self.archive };
        let tell = |what| progress(format_args!("Restoring {what}"));
        let restored = keyturn_node::restore(&home, &copies, &tell).code(BAD_INPUT)?;
        let Restored { height, snapshot, bodies_from, signatures_from, left_out } = restored;
        if left_out > 0 {
            progress(format_args!(
                "warning: {left_out} later blocks are left out, since the archive lacks the handover after them"
            ));
        }
        if signatures_from > bodies_from {
            progress(format_args!(
                "warning: some bodies below height {signatures_from} lack their signatures, which only audits need"
            ));
        }
        let text = format!(
            "Restored {height} blocks, with the state at height {snapshot} and the bodies from height {bodies_from} on."
        );
        Ok(Report::new(&restored, text))
    }
}
