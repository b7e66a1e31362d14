//! Whether a test's network is closed, and how the test looks on where its parties may not.

use keyturn::localnet::{Init, Localnet};
use keyturn::test_accounts::TestAccounts;
use keyturn_api::paths;
use keyturn_client::{Light, Node, Passes};
use keyturn_node::{Config, Home};
use serde_json::Value;

use crate::support::{Sandbox, ask};

/// These read all accounts, so no bank or wallet runs them.
const AUDITORS_COMMANDS: [&str; 3] = ["audit ", "export ", "account supply"];
/// These read an account's business, and take no wallet but that of `--as` or `--from`.
const PARTYS_COMMANDS: [&str; 6] =
    ["payment submit", "payment cancel", "hold show", "receipt get", "member list", "terms check"];

/// Why a test needs an open network. One before protocol version 7 is open with no reason given.
///
/// The reasons after the first two are bugs, each with a test in `closed_limits.rs`. Whoever fixes one
/// removes its reason, and so closes its tests.
pub enum Why {
    /// It is about what only an open network shows to anyone, or needs that for its checks.
    AnyoneReads,
    /// It closes the network itself.
    ClosesLater,
    /// No party can check its terms.
    TermsCheck,
    /// A newcomer cannot name its wallet's asset.
    NewcomersAsset,
    /// A new holder cannot check the change of keys that it signs.
    NewHolder,
    /// A wallet whose keys do not count is not told what it lacks.
    MissingKeys,
    /// A change of keys that has settled is called a timeout if the sender's pass has ended with it.
    SettledRekey,
    /// The holders of a frozen joint account cannot claim it.
    JointClaim,
    /// One node's word decides whether a receiver exists.
    Receivers,
    /// A client whose clock is far from its node's gets no token.
    WrongClock,
    /// A node that has the default settings shows its metrics to no scraper.
    Scraper,
    /// A validator's new machine cannot follow, or ask for its seat, before it has keys that count.
    NewMachine,
    /// A validator that has missed a late-key window cannot claim its grant at its own node.
    Laggard,
    /// A node of another network is not named as the cause of a refused pass.
    OtherNetwork,
}

/// Who runs the commands of an account that name no wallet with keys.
pub struct Party {
    wallet: String,
    /// A joint account that it holds.
    joint: Option<String>,
}

impl Default for Party {
    fn default() -> Self {
        Self { wallet: "bank".to_owned(), joint: None }
    }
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

pub fn scrape(node: &Node) -> Option<String> {
    ask(async { Ok(node.get_text(paths::METRICS).await?) }).ok()
}

impl Sandbox {
    /// Whom a closed network's command is run `--as`, if `words` name nobody: the reader for an
    /// auditor's command, and the sandbox's party for one of an account.
    pub fn runner_of(&self, words: &str) -> Option<String> {
        let is_among = |commands: &[&str]| commands.iter().any(|it| words.starts_with(it));
        let Party { wallet, joint } = &*self.party.lock();
        let is_for_joint = |(before, account)| {
            ["--from", "show", "statement"].contains(&before) && joint.as_deref() == Some(account)
        };
        let is_partys = (is_among(&PARTYS_COMMANDS) && !words.contains("--from "))
            || words.split_whitespace().zip(words.split_whitespace().skip(1)).any(is_for_joint);
        if !self.path("net/reader").exists() || words.contains("--as ") {
            None
        } else if is_among(&AUDITORS_COMMANDS) {
            Some("net/reader".to_owned())
        } else {
            let exists = wallet.starts_with("test:") || self.path(wallet).exists();
            (is_partys && exists).then(|| wallet.clone())
        }
    }

    /// Makes `wallet` the sandbox's party, in place of `bank`.
    pub fn speak_for(&self, wallet: &str) {
        *self.party.lock() = Party { wallet: wallet.to_owned(), joint: None };
    }

    /// The same, and `holder` also runs the commands for the account `joint`.
    pub fn speak_for_holder(&self, holder: &str, joint: &str) {
        *self.party.lock() = Party { wallet: holder.to_owned(), joint: Some(joint.to_owned()) };
    }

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
        TestAccounts::read(&self.path("net")).map(|it| it.passes()).unwrap_or_default()
    }

    /// Gives the follower in the home `name` the reader's keys, if the network has a reader.
    pub fn let_follow(&self, name: &str) {
        let (home, reader) = (Home::new(self.path(name)), self.path("net/reader"));
        if reader.exists() {
            home.write_config(&Config { reader: Some(reader), ..home.config().unwrap() }).unwrap();
        }
    }
}
