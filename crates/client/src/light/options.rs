//! What a program may choose about a light client, and what it is told.

use std::path::PathBuf;
use std::sync::Arc;
use std::{env, fmt};

use keyturn_chain::Height;

/// News of long work, or of something that failed without stopping it.
#[derive(Debug, Clone, PartialEq, Eq)]
#[non_exhaustive]
pub enum Notice {
    /// The committees up to the number `done` are verified, of the node's `newest`.
    Committees { done: u32, newest: u32 },
    /// A statement is read through this height.
    Statement { through: Height, to: Height },
    /// So many references have been looked up in the log.
    References { done: usize, all: usize },
    /// An anchor or a cache cannot be kept, or the checkpoint is too old.
    Warning(String),
}

#[derive(Clone)]
pub struct Options {
    /// Where it remembers the newest committee that it has verified, by default
    /// `$XDG_STATE_HOME/keyturn`, and the orders that it has sent for absent wallets. With `None`, each run trusts the keys of genesis again.
    pub anchors: Option<PathBuf>,
    /// Whether the newest state that any node proves will do, although that node sees no commits.
    /// It is off because a node that is cut off looks just like a halted chain, and its balances are
    /// old. Turn it on to read during a known halt (journal/current-state.md).
    pub allow_stale: bool,
    /// Whether a dated account pays although the nodes have pruned payments that this machine has not
    /// read. It is off because a retry of one of those with another `created` would pay again. Turn it
    /// on once if no node has them (journal/bugs/dated-retry-paid-twice.md).
    pub allow_pruned_references: bool,
    /// Further blocks that the history must include. None is above the client's checkpoint.
    pub earlier_checkpoints: Vec<keyturn_chain::Checkpoint>,
    /// Whom it speaks for in a closed network. A wallet that pays through it adds itself.
    pub passes: crate::Passes,
    /// By default, warnings go to standard error.
    pub on_notice: Arc<dyn Fn(Notice) + Send + Sync>,
}

impl Default for Options {
    fn default() -> Self {
        let given =
            env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|dir| dir.is_absolute());
        let state = given.or_else(|| Some(env::home_dir()?.join(".local/state")));
        let warn = |notice| {
            if let Notice::Warning(warning) = notice {
                eprintln!("warning: {warning}");
            }
        };
        // With no home, the attempt to write there gives the warning.
        let anchors = state.unwrap_or_else(|| "/nonexistent".into()).join("keyturn");
        Self {
            anchors: Some(anchors),
            allow_stale: false,
            allow_pruned_references: false,
            earlier_checkpoints: Vec::new(),
            passes: Default::default(),
            on_notice: Arc::new(warn),
        }
    }
}

impl fmt::Debug for Options {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut fields = f.debug_struct("Options");
        fields.field("anchors", &self.anchors).field("allow_stale", &self.allow_stale);
        fields.finish_non_exhaustive()
    }
}
