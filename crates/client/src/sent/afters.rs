//! The directory `sent/afters`: the `after` of each long order that was sent from here. An id covers
//! it, so once the receipt is pruned, only this shows which payment the order was.
//!
//! Each is the name of an empty file, in a directory for its last valid height.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use keyturn_chain::{Height, Order};
use keyturn_crypto::Hash;
use keyturn_files::files;

const DIR: &str = "afters";

/// Adds that of `order`, if it has one, to the record in `top`.
pub(crate) fn keep(top: &Path, order: &Order) -> io::Result<()> {
    let Some(after) = order.after() else { return Ok(()) };
    let dir = top.join(DIR).join(order.last_valid.to_string());
    files::create_directory(&dir, 0o700)?;
    File::create(dir.join(after.to_string()))?;
    File::open(dir)?.sync_all()
}

/// Those that an order with `last_valid` may have. Its id shows which it is.
pub(crate) fn candidates(top: &Path, last_valid: Height) -> impl Iterator<Item = Hash> + use<> {
    let entries = fs::read_dir(top.join(DIR).join(last_valid.to_string()));
    entries.into_iter().flatten().flatten().filter_map(|it| it.file_name().to_str()?.parse().ok())
}
