//! Keeps the mesh's addresses and the home's files in step while the node runs.

use std::sync::Arc;

use keyturn_files::{Stamp, stamp};
use keyturn_mesh::Board;
use keyturn_store::ChainStore;

use crate::{Config, Home};

pub struct Reload {
    home: Home,
    board: Arc<Board>,
    store: ChainStore,
    /// The settings that are in force.
    config: Config,
    /// Of `config.toml`, as it was last read.
    stamp: Stamp,
}

impl Reload {
    pub fn new(home: Home, config: Config, board: Arc<Board>, store: ChainStore) -> Self {
        board.keepers.lock().clone_from(&config.keepers);
        Self { home, board, store, config, stamp: None }
    }

    pub fn in_force(&self) -> &Config {
        &self.config
    }

    /// The same for the validator that `config.toml` names, whose record a command has just written.
    pub fn for_new_record(&self) -> Config {
        let validator = self.home.config().map_or(self.config.validator, |it| it.validator);
        Config { validator, ..self.config.clone() }
    }

    pub fn look(&mut self) {
        let stamp = stamp(&self.home.config_path());
        if std::mem::replace(&mut self.stamp, stamp) != stamp {
            self.read_config();
        }
        let learned = self.board.learned.lock().take();
        if let Some(Err(error)) = learned.map(|it| self.home.write_learned_addresses(&it)) {
            tracing::warn!(%error, "cannot keep the addresses that validators announced");
        }
    }

    fn read_config(&mut self) {
        let mut config = match self.home.config() {
            Ok(config) => config,
            Err(error) => return tracing::warn!(%error, "keeping the settings that are in force"),
        };
        self.home.note_keepers(&config);
        // A file that is being written names none either, and the node would at once delete what they lack.
        if config.keepers.is_empty() && !self.config.keepers.is_empty() {
            tracing::warn!(
                "config.toml names no `keepers`, so the earlier ones stay in force. To do without \
                 them, run `keyturn node --accept-retention` and restart the node"
            );
            config.keepers.clone_from(&self.config.keepers);
        }
        if (&config.peers, &config.keepers) != (&self.config.peers, &self.config.keepers) {
            tracing::info!(peers = config.peers.len(), "the list of peers changed");
            self.config.peers.clone_from(&config.peers);
            self.config.keepers.clone_from(&config.keepers);
            self.store.set_keepers(config.keeper_count());
            self.board.keepers.lock().clone_from(&config.keepers);
            *self.board.configured.lock() = Some(config.dialled());
        }
        if config != self.config {
            tracing::warn!(
                "config.toml has changes that take a restart; only `peers` and `keepers` do not"
            );
        }
    }
}
