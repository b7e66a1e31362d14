//! The share of a busy core that a thread gets beside the threads of consensus.

#[derive(Clone, Copy)]
pub enum Priority {
    Normal,
    /// About a quarter.
    Reduced,
    /// About a tenth.
    Low,
}

impl Priority {
    /// Only on Linux has a thread a priority of its own. Elsewhere this would slow the whole node.
    pub fn apply_to_this_thread(self) {
        let niceness = match self {
            Self::Normal => return,
            Self::Reduced => 5,
            Self::Low => 10,
        };
        if cfg!(target_os = "linux")
            && let Err(error) = rustix::process::nice(niceness)
        {
            tracing::debug!(%error, "cannot lower the priority of a thread");
        }
    }
}
