//! The thread that keeps the node's link keys warranted by the keys that the chain names, so that a closed
//! network lets it in across changes of keys, as a standby, and while its signer is down.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result};
use keyturn_api::SHUT_OUT;
use keyturn_chain::Committee;
use keyturn_client::each_alone;
use keyturn_crypto::{Hash, Keyring, Keys, Rule, SecretKey, Signer};
use keyturn_files::{ReaderDir, Stamp, stamp};
use keyturn_mesh::{Board, LinkKeys};
use keyturn_signer::{Credential, KeyLister};
use keyturn_storage::ChainReader;
use parking_lot::RwLock;

use crate::home::Warrantors;
use crate::{Config, Handle, Home};

const PERIOD: Duration = Duration::from_millis(200);
/// A signer is asked only in every so many periods.
const SIGNER_PERIODS: u64 = 5;
/// A start takes a moment to show its keys, which is no cause for a warning.
const SHUT_OUT_PERIODS: u32 = 25;

/// All the keys that may let this node read a closed network.
#[derive(Clone)]
pub struct OwnKeys {
    files: Arc<RwLock<Keyring>>,
    signer: Option<KeyLister>,
    reader: Option<Signer>,
}

impl OwnKeys {
    /// `files` has the home's key files, as they come and go.
    pub fn new(home: &Home, config: &Config, files: Arc<RwLock<Keyring>>) -> Result<Self> {
        let reader =
            config.reader.as_ref().map(|dir| ReaderDir::new(&home.dir().join(dir)).signer());
        let signer = Credential::of_home(home.dir())?.map(KeyLister::new);
        Ok(Self { files, signer, reader: reader.transpose()? })
    }

    /// It asks the signer, if there is one.
    pub fn signers(&self) -> Result<Vec<Signer>> {
        let keyring = match &self.signer {
            Some(signer) => signer.keyring()?,
            None => self.files.read().clone(),
        };
        Ok(self.reader.iter().cloned().chain(each_alone(keyring)).collect())
    }
}

pub struct LinkKeeper {
    home: Home,
    network: Hash,
    board: Arc<Board>,
    own: Option<LinkKeys>,
    /// The keys that were asked to warrant those, of which some may have had no room.
    asked: [Vec<Keys>; 2],
    /// Those that another validator warrants, and their file as it was read.
    certified: (Option<LinkKeys>, Stamp),
    /// The last two of the store, from the newest.
    stored: Vec<Arc<Committee>>,
    /// The last that was logged.
    trouble: Option<String>,
}

impl LinkKeeper {
    /// Gives the mesh what is on disk, before its first link.
    pub fn new(home: &Home, network: Hash, board: Arc<Board>) -> Self {
        let own = home.link_keys(&home.own_link_file(), &network);
        let own = own.inspect_err(|error| tracing::warn!(%error, "making new link keys"));
        let mut keeper = Self {
            home: home.clone(),
            network,
            board,
            own: own.ok().flatten(),
            asked: Default::default(),
            certified: (None, None),
            stored: Vec::new(),
            trouble: None,
        };
        keeper.read_certificate();
        keeper.publish();
        keeper
    }

    pub fn run(mut self, node: &Handle) -> Result<()> {
        let mut shut_out_for = 0;
        for period in 0.. {
            self.read_certificate();
            if node.own_keys.signer.is_none() || period % SIGNER_PERIODS == 0 {
                let trouble = self.renew(node).err().map(|error| format!("{error:#}"));
                if let Some(error) = trouble.as_ref().filter(|_| trouble != self.trouble) {
                    tracing::warn!(error, "cannot renew the link keys");
                }
                self.trouble = trouble;
            }
            shut_out_for = if self.board.is_shut_out.load(Relaxed) { shut_out_for + 1 } else { 0 };
            if shut_out_for == SHUT_OUT_PERIODS {
                tracing::warn!("{SHUT_OUT}");
            }
            std::thread::sleep(PERIOD);
        }
        Ok(())
    }

    fn read_certificate(&mut self) {
        let file = self.home.link_certificate_file();
        if std::mem::replace(&mut self.certified.1, stamp(&file)) != self.certified.1 {
            let read = self.home.link_keys(&file, &self.network);
            let read = read.inspect_err(|error| tracing::warn!(%error, "ignoring a certificate"));
            self.certified.0 = read.ok().flatten();
            self.publish();
        }
    }

    /// Those by which peers may judge, from the newest. Peers go by a handover as soon as they have its
    /// block, which this node may need from them. So it counts here before the mesh hears of it.
    fn committees(&mut self, node: &Handle) -> Vec<Arc<Committee>> {
        let newest = node.store.newest_committee();
        if self.stored.first().is_none_or(|it| it.number != newest) {
            let read = |number| Some(Arc::new(node.store.committee(number).ok()??));
            self.stored = (0..=newest).rev().take(2).filter_map(read).collect();
        }
        let linked = self.board.committee.read().clone();
        let mut all = Vec::from_iter(self.stored.iter().cloned().chain(linked));
        all.sort_by_key(|it| std::cmp::Reverse(it.number));
        all
    }

    /// A new key warrants new link keys. Warrants are public, so a thief who has the old link keys would
    /// otherwise outlast the change.
    fn renew(&mut self, node: &Handle) -> Result<()> {
        let committees = self.committees(node);
        let Some(newest) = committees.first().filter(|it| it.version.has(Rule::Closure)) else {
            return Ok(());
        };
        let signers = Warrantors::new(node.own_keys.signers()?, &named_keys(node, &committees));
        let wanted = signers.keys();
        let is_current = |own: &LinkKeys| {
            let has_signed = |keys: &Keys| own.warrants.0.iter().any(|by| by.keys == *keys);
            newest.takes_link_keys(own.signer.suite())
                && LinkKeys::have_room_for(own.warrants.0.iter())
                && (wanted == self.asked || wanted.iter().flatten().all(has_signed))
        };
        if wanted.iter().all(Vec::is_empty) || self.own.as_ref().is_some_and(is_current) {
            return Ok(());
        }
        let scheme = newest.link_scheme().context("this build knows no scheme for link keys")?;
        let signer = Signer::from(SecretKey::generate(scheme));
        let own = LinkKeys { warrants: signers.warrant(&self.network, &signer.keys())?, signer };
        (self.own, self.asked) = (Some(own.clone()), wanted);
        self.publish();
        Ok(self.home.write_link_keys(&self.home.own_link_file(), &own)?)
    }

    fn publish(&self) {
        let all = self.own.iter().chain(&self.certified.0).cloned().collect();
        *self.board.link_keys.lock() = Some(all);
    }
}

/// The fingerprints of the node's reader's keys, of its validator's in `committees`, and of those that its
/// ledger has for later ones.
fn named_keys(node: &Handle, committees: &[Arc<Committee>]) -> Vec<Hash> {
    let (reader, validator) =
        (node.own_keys.reader.as_ref().map(Signer::keys), node.config.validator);
    let seated = committees.iter().filter_map(|it| Some(&it.member(validator?)?.keys));
    let known = reader.iter().chain(seated).flat_map(Keys::iter).map(|it| it.fingerprint());
    let coming = validator
        .zip(node.ledger.read().as_ref())
        .map(|(id, at)| at.state.governance().key_views(id));
    known.chain(coming.into_iter().flatten().map(|it| it.fingerprint)).collect()
}
