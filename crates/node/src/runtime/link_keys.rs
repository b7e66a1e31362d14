//! The thread that keeps the node's link keys warranted by all its other keys, so that a closed network
//! lets it in across changes of keys, as a standby, and while its signer is down.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;
use keyturn_api::SHUT_OUT;
use keyturn_chain::Committee;
use keyturn_chain::pass::{KeyProofs, LinkWarrant};
use keyturn_client::each_alone;
use keyturn_crypto::{Hash, Keyring, Rule, Scheme, SecretKey, Signer, Suite, try_signing};
use keyturn_files::{ReaderDir, Stamp, stamp};
use keyturn_mesh::{Board, LinkKeys};
use keyturn_signer::{Credential, KeyLister};
use parking_lot::RwLock;

use crate::{Config, Home};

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
    keys: OwnKeys,
    board: Arc<Board>,
    own: Option<LinkKeys>,
    /// Those that another validator warrants, and their file as it was read.
    certified: (Option<LinkKeys>, Stamp),
    /// The last that was logged.
    trouble: Option<String>,
}

impl LinkKeeper {
    /// Gives the mesh what is on disk, before its first link.
    pub fn new(home: &Home, network: Hash, keys: OwnKeys, board: Arc<Board>) -> Self {
        let own = home.link_keys(&home.own_link_file()).ok().flatten();
        let (home, certified) = (home.clone(), (None, None));
        let mut keeper = Self { home, network, keys, board, own, certified, trouble: None };
        keeper.read_certificate();
        keeper.publish();
        keeper
    }

    pub fn run(mut self) -> Result<()> {
        let mut shut_out_for = 0;
        for period in 0.. {
            self.read_certificate();
            let committee = self.board.committee.read().clone();
            let is_due = self.keys.signer.is_none() || period % SIGNER_PERIODS == 0;
            if let Some(it) = committee.filter(|it| is_due && it.version.has(Rule::Closure)) {
                let trouble = self.renew(&it).err().map(|error| format!("{error:#}"));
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
            let read = self.home.link_keys(&file);
            let read = read.inspect_err(|error| tracing::warn!(%error, "ignoring a certificate"));
            self.certified.0 = read.ok().flatten();
            self.publish();
        }
    }

    /// A new key warrants new link keys. Warrants are public, so a thief who has the old link keys would
    /// otherwise outlast the change.
    fn renew(&mut self, committee: &Committee) -> Result<()> {
        let signers = self.keys.signers()?;
        let is_sound = |suite: Suite| suite.strength_without(committee.retired()) > 0;
        let is_current = |own: &LinkKeys| {
            let has_signed = |it: &Signer| own.warrants.0.iter().any(|by| by.keys == it.keys());
            is_sound(own.signer.suite()) && signers.iter().all(has_signed)
        };
        if signers.is_empty() || self.own.as_ref().is_some_and(is_current) {
            return Ok(());
        }
        let signer = Signer::from(SecretKey::generate(link_scheme(committee)));
        let warrant = LinkWarrant(signer.keys().fingerprint());
        let warrants = try_signing(|| KeyProofs::sign(&signers, &self.network, &warrant))?;
        let own = LinkKeys { signer, warrants };
        self.own = Some(own.clone());
        self.publish();
        Ok(self.home.write_link_keys(&self.home.own_link_file(), &own)?)
    }

    fn publish(&self) {
        let all = self.own.iter().chain(&self.certified.0).cloned().collect();
        *self.board.link_keys.lock() = Some(all);
    }
}

/// A post-quantum scheme that `committee` has not retired, if its suite has one.
fn link_scheme(committee: &Committee) -> Scheme {
    let mut schemes = [Scheme::ML_DSA_65].into_iter().chain(committee.suite.schemes().to_vec());
    let is_sound = |it: &Scheme| Suite::single(*it).strength_without(committee.retired()) > 0;
    schemes.find(is_sound).unwrap_or(Scheme::ML_DSA_65)
}
