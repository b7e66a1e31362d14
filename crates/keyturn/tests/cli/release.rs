//! Networks that began on release 0.4.1, which is the last that runs protocol versions before 6.

use std::sync::atomic::Ordering;

use keyturn::commands::block_on;
use keyturn::localnet::Localnet;
use keyturn_crypto::ProtocolVersion;

use crate::operators::{activation, get, pass};
pub use crate::programs::release;
use crate::support::{BINARY, Sandbox, until};

/// The folder of a sandbox in which `keyturn` is that release.
pub const RELEASE_FOLDER: &str = "release-bin";

impl Sandbox {
    /// One in which release 0.4.1 makes the network, and runs its nodes and every command.
    pub fn of_release() -> Self {
        let sandbox = Self::new();
        let folder = sandbox.path(RELEASE_FOLDER);
        std::fs::create_dir(&folder).unwrap();
        std::os::unix::fs::symlink(release(), folder.join("keyturn")).unwrap();
        sandbox.runs_release.store(true, Ordering::Relaxed);
        sandbox
    }

    /// From now on this build runs the commands. The nodes stay as they are.
    pub fn upgrade_commands(&self) {
        self.runs_release.store(false, Ordering::Relaxed);
    }

    /// Has the running validators raise the protocol version, and returns its first height.
    pub fn raise(&self, net: &Localnet, version: u16) -> u64 {
        let id = pass(self, 0..net.all().len(), &format!("--protocol-version {version}"));
        activation(self, net, &id)
    }

    /// Raises the version to 6 if it is lower, and waits until every validator has claimed its seat.
    pub fn raise_to_live(&self, net: &Localnet) {
        let mut version = None;
        until("a node tells the version", || {
            version = get(net, 0, "/v1/schedule")["version"].as_u64();
            version.is_some()
        });
        if version < Some(ProtocolVersion::OLDEST_LIVE.0.into()) {
            let first = self.raise(net, ProtocolVersion::OLDEST_LIVE.0);
            until("every validator has its seat", || {
                let mut statuses = net.all().into_iter().map(|it| get(net, it, "/v1/status"));
                statuses.all(|it| it["seat"]["own"] == true && it["height"].as_u64() > Some(first))
            });
        }
    }

    /// Raises the version to 6 if it is lower. This build then runs all nodes and commands.
    pub fn upgrade(&self, net: &Localnet) -> Localnet {
        self.raise_to_live(net);
        self.upgrade_commands();
        let mut new = net.clone();
        block_on(new.restart_with(BINARY)).unwrap();
        new
    }
}
