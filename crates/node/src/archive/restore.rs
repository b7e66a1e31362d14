//! Opens a stopped node's files, and has a [`Restorer`] fill them.

use anyhow::{Result, bail, ensure};
use keyturn_archive::{Archive, Location, Restorer};
use keyturn_chain::Checkpoints;
use keyturn_history::Restored;
use keyturn_storage::ChainReader;
use keyturn_store::{ChainStore, Salvage};

use crate::Home;

/// Takes every header of the archive, its newest snapshot, and the bodies and
/// certificates that the node's retention keeps. All is verified, as sync does. What the node
/// already holds is read back, and taken again if it is damaged. The `copies` are read as one archive.
pub fn restore(home: &Home, copies: &[Location], progress: &dyn Fn(String)) -> Result<Restored> {
    let (config, genesis, _lock) = (home.config()?, home.genesis()?, home.lock()?);
    let copies = copies.iter().map(|it| Archive::open(it, &genesis)).collect::<Result<_, _>>()?;
    let (dir, data) = (home.dir(), &home.data_dir());
    let mut restorer = Restorer::new(copies, Salvage::new(data, &genesis), &genesis, progress)?;
    let checkpoints = Checkpoints::of(config.checkpoint, home.published_checkpoint(&genesis)?);
    restorer.follow(checkpoints.iter())?;
    let mut store =
        ChainStore::open_to_mend(dir, data, &genesis, &mut |it| restorer.committee(it))?;
    ensure!(
        store.gap().is_none(),
        "{} holds a chain whose past is not checked yet; restore once the node has done that",
        data.display()
    );
    // Its first start would take the bodies of a short chain for a sign that it has kept all.
    home.require_retention(&store, &config)?;
    let lost_epochs = store.lost_epochs();
    let headers = restorer.take_headers(&mut store, checkpoints, lost_epochs)?;
    // The rest goes by what a start will find, which includes the open epoch above a mended seal.
    drop(store);
    let mut store = match headers.unmended.is_empty() {
        true => ChainStore::open_in_home(dir, data, &genesis)?,
        false => ChainStore::open_to_mend(dir, data, &genesis, &mut |_| Ok(None))?,
    };
    let restored = restorer.take_rest(&mut store, headers, config.store_retention())?;
    if let Some(file) = store.file_that_lost_headers() {
        bail!(
            "all up to block {} is restored, but {} has lost later headers that the archive lacks \
             too, so the node needs a peer or a good copy of that file",
            restored.height,
            file.display()
        );
    }
    Ok(restored)
}
