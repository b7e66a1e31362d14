//! The thread that notices what the operator does: signals, edited files, a request to resume.

use std::io::{ErrorKind, Read};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::Result;
use keyturn_chain::ValidatorId;
use keyturn_crypto::{Hash, Keyring};
use keyturn_files::KeyFiles;
use keyturn_protocol::{Input, Standing, wiring};
use keyturn_signer::{Credential, Guarding, Lease, Restart};
use keyturn_storage::{Log, Recovered};
use keyturn_store::KnownKeys;
use parking_lot::RwLock;
use signal_hook::consts::{SIGINT, SIGTERM};

use super::inbox::Command;
use super::post::Post;
use super::record::SharedRecord;
use super::reload::Reload;
use super::remote_keys::{LeaseTerm, RemoteKeys, restart};
use crate::{Handle, Home, HomeError};

/// Listing a small directory this often costs microseconds, and unlike change notifications it
/// works on every file system, and when the directory itself is replaced.
const PERIOD: Duration = Duration::from_millis(200);

pub struct Watch {
    home: Home,
    signals: UnixStream,
    is_stopping: Arc<AtomicBool>,
    files: KeyFiles,
    known: KnownKeys,
    /// Takes the place of the files, if the home names a signer.
    remote: Option<RemoteKeys>,
    usable: Arc<RwLock<Vec<Hash>>>,
    key_files: Arc<RwLock<Keyring>>,
    stands_by: Arc<AtomicBool>,
    signer_trouble: Arc<RwLock<Option<String>>>,
}

impl Watch {
    /// Catches signals from now on, and reads the keys. A bad key file is an error only if no key
    /// can be read, since the node may not need it.
    pub fn new(home: &Home) -> Result<Self> {
        let (signals, handler) = UnixStream::pair()?;
        signals.set_read_timeout(Some(PERIOD))?;
        let is_stopping = Arc::default();
        for signal in [SIGINT, SIGTERM] {
            signal_hook::low_level::pipe::register(signal, handler.try_clone()?)?;
            signal_hook::flag::register(signal, Arc::clone(&is_stopping))?;
        }
        crate::signals::ignore_reloads()?;
        // A request that an earlier run left behind was about another situation.
        home.remove_resume_request();
        let mut watch = Self {
            home: home.clone(),
            signals,
            is_stopping,
            files: KeyFiles::new(home.keys()?),
            known: KnownKeys::beside(&home.data_dir()),
            remote: None,
            usable: Arc::default(),
            key_files: Arc::default(),
            stands_by: Arc::default(),
            signer_trouble: Arc::default(),
        };
        let (_, errors) = watch.files.scan(Instant::now());
        watch.publish_usable();
        for error in errors {
            if watch.keyring().0.is_empty() {
                return Err(error.into());
            }
            tracing::warn!(%error, "ignoring a key file");
        }
        Ok(watch)
    }

    /// The way to the home's signer, if it names one.
    pub fn lease(&self, network: Hash, validator: Option<ValidatorId>) -> Result<Option<Lease>> {
        let Some(credential) = Credential::of_home(self.home.dir())? else { return Ok(None) };
        let refusal = |cause| HomeError::at(&Credential::file_in_home(self.home.dir()))(cause);
        if !self.files.is_empty() {
            return Err(
                refusal("the home also has key files; import them, and erase them here").into()
            );
        }
        let validator = validator.ok_or_else(|| refusal("config.toml names no validator"))?;
        Ok(Some(Lease::new(credential, network, validator)))
    }

    /// Turns to the signer, and holds the signing record against its guard.
    pub fn connect_signer(
        &mut self,
        lease: Lease,
        record: &mut impl Log,
        recovered: &mut Recovered,
    ) -> Result<()> {
        self.remote = Some(RemoteKeys::start(&self.home, lease, record, recovered)?);
        self.publish_usable();
        Ok(())
    }

    pub fn guarding(&self) -> Guarding {
        self.remote.as_ref().map(|remote| remote.tenure.guarding()).unwrap_or_default()
    }

    pub fn waited(&self) -> wiring::Waited {
        self.remote.as_ref().map(|remote| remote.waited).unwrap_or_default()
    }

    pub fn standbys(&self) -> keyturn_mesh::Standbys {
        self.remote.as_ref().map(|remote| remote.standbys.clone()).unwrap_or_default()
    }

    pub fn lease_term(&self) -> Option<LeaseTerm> {
        self.remote.as_ref().map(|remote| remote.term.clone())
    }

    fn publish_usable(&self) {
        *self.usable.write() = fingerprints(&self.lasting());
        *self.key_files.write() = self.files.keyring();
    }

    /// The keys in the home's own files, kept current.
    pub fn key_files(&self) -> Arc<RwLock<Keyring>> {
        self.key_files.clone()
    }

    pub fn keyring(&self) -> Keyring {
        match &self.remote {
            Some(remote) => remote.tenure.keyring().clone(),
            None => self.files.keyring(),
        }
    }

    /// The keys that the record or the guard is not known to speak for.
    pub fn strange_keys(&self) -> Vec<Hash> {
        match &self.remote {
            Some(remote) => remote.strange(),
            None => self.known.strange(fingerprints(&self.keyring())),
        }
    }

    fn log_strange(&self, keys: &[Hash]) {
        let list = match self.remote {
            Some(_) => "its signer's signing.keys".to_owned(),
            None => self.known.0.display().to_string(),
        };
        for key in keys {
            tracing::warn!("{list} lacks the key {key}, so that may have signed elsewhere");
        }
    }

    /// The keys that sign now, and would after a restart.
    fn lasting(&self) -> Keyring {
        match &self.remote {
            Some(remote) if remote.trouble.is_some() => Keyring::default(),
            Some(remote) => remote.lasting(),
            None => self.files.lasting(),
        }
    }

    /// The fingerprints of the keys that the node can rely on, kept current.
    pub fn usable_keys(&self) -> Arc<RwLock<Vec<Hash>>> {
        self.usable.clone()
    }

    /// Whether the node's signer serves another node, kept current.
    pub fn stands_by(&self) -> Arc<AtomicBool> {
        self.stands_by.clone()
    }

    /// Why the node's signer gives it no keys or no signatures, kept current.
    pub fn signer_trouble(&self) -> Arc<RwLock<Option<String>>> {
        self.signer_trouble.clone()
    }

    pub fn run(
        mut self,
        mut reload: Reload,
        record: &SharedRecord,
        node: &Handle,
        post: &Post,
    ) -> Result<()> {
        let Handle { store, view, archive, inbox, .. } = node;
        let (mut last_error, mut last_pledged) = (None, fingerprints(&self.keyring()));
        let (mut was_held_back, mut strange) = (false, self.strange_keys());
        loop {
            self.stands_by.store(self.remote.as_ref().is_some_and(|it| it.stands_by), Relaxed);
            match self.signals.read(&mut [0]) {
                Ok(_) => inbox.push(Command::Stop),
                Err(error)
                    if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => {}
                Err(error) => return Err(error.into()),
            }
            match archive {
                _ if !self.home.has_resume_request() => {}
                Some(archive) => archive.ask_to_resume(),
                None => node.resume_if_asked(),
            }
            // A command that makes a validator's new keys writes a record for them.
            if record.is_replaced(&self.home.data_dir()) {
                restart(
                    Restart { why: "its signing record was replaced" },
                    None,
                    &reload.for_new_record(),
                    &self.is_stopping,
                )?;
            }
            reload.look();
            let status = view.borrow().status.clone();
            let (has_changed, errors) = match &mut self.remote {
                Some(remote) => {
                    remote.standbys.clone_from(&node.board.standbys.lock());
                    (remote.look(&status, reload.in_force(), &self.is_stopping)?, Vec::new())
                }
                None => self.files.scan(Instant::now()),
            };
            *self.signer_trouble.write() = self.remote.as_ref().and_then(|it| it.trouble.clone());
            for error in errors.iter().map(|error| Some(error.to_string())) {
                if error != last_error {
                    tracing::warn!(error, "ignoring a key file");
                    last_error = error;
                }
            }
            let is_held_back = status.standing == Standing::HeldBack;
            if !std::mem::replace(&mut was_held_back, is_held_back) && is_held_back {
                self.log_strange(&strange);
            }
            if has_changed || !strange.is_empty() {
                let before = std::mem::replace(&mut strange, self.strange_keys());
                if strange != before {
                    inbox.push(Command::Input(Input::StrangeKeys(strange.clone())));
                }
            }
            self.publish_usable();
            // To report ready is to say that it will sign, and store the handover.
            let pledged =
                if store.is_home_unwritable() { Keyring::default() } else { self.lasting() };
            let before = std::mem::replace(&mut last_pledged, fingerprints(&pledged));
            if has_changed || before != last_pledged {
                let keyring = self.keyring();
                if has_changed {
                    tracing::info!(keys = keyring.0.len(), "the keys changed");
                }
                post.batch(|post| wiring::route_keys(keyring, pledged, post));
            }
        }
    }
}

fn fingerprints(keyring: &Keyring) -> Vec<Hash> {
    keyring.0.iter().map(|key| key.public().fingerprint()).collect()
}
