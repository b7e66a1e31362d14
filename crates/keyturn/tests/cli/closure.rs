//! Whether a test's network is closed, and how the test looks on where its parties may not.

use keyturn::localnet::{Init, Localnet};
use keyturn::test_accounts::TestAccounts;
use keyturn_client::{Light, Node, Passes};
use keyturn_node::{Config, Home};
use serde_json::Value;

use crate::support::Sandbox;

/// Why a test needs an open network. One before protocol version 7 is open with no reason given.
#[allow(dead_code)]
pub enum Why {
    /// It is about what only an open network shows to anyone.
    AnyoneReads,
    /// It closes the network itself.
    ClosesLater,
    /// The product fails it on a closed network, as a `known_limit_` test shows.
    KnownLimit,
}

pub fn open(_: Why, init: Init) -> Init {
    Init { closed: false, ..init }
}

pub fn closed(init: Init) -> Init {
    Init { closed: true, ..init }
}

/// Validator `index`, as the test's own observer reads it.
pub fn observed(net: &Localnet, index: usize) -> Node {
    net.overseen_nodes().unwrap().swap_remove(index)
}

#[allow(dead_code)]
impl Sandbox {
    /// The option with which a command reads everything, for an auditor or the test's own observer.
    pub fn as_reader(&self) -> &'static str {
        if self.path("net/reader").exists() { "--as net/reader" } else { "" }
    }

    /// As [`Self::ok`], with a reader's rights. It is never for a command of a bank or a wallet.
    #[track_caller]
    pub fn observe(&self, words: &str) -> Value {
        self.ok(&format!("{words} {}", self.as_reader()))
    }

    /// As [`Self::light`], with a reader's rights.
    pub fn observer(&self, net: &Localnet) -> Light {
        self.light_with(net, self.observers_passes())
    }

    pub fn observers_passes(&self) -> Passes {
        TestAccounts::read(&self.path("net")).unwrap().passes()
    }

    /// Gives the follower in the home `name` the reader's keys, if the network has a reader.
    pub fn let_follow(&self, name: &str) {
        let (home, reader) = (Home::new(self.path(name)), self.path("net/reader"));
        if reader.exists() {
            home.write_config(&Config { reader: Some(reader), ..home.config().unwrap() }).unwrap();
        }
    }
}
