//! The signer's process: a thread for each connection, around the keys, the guard and the lease.

pub(crate) mod addresses;
mod metrics;
mod watch;

use std::collections::VecDeque;
use std::net::{Shutdown, TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use keyturn_chain::{ValidatorId, encode};
use keyturn_crypto::{Hash, Scheme, SecretKey, Signer, Unsigned};
use keyturn_files::{DirectoryLock, KeyFile, Purpose, files};
use keyturn_store::{KnownKeys, Reserve};
use parking_lot::{Mutex, RwLock};

use self::metrics::Metrics;
use crate::arbiter::{Arbiter, Claim, ConnectionId, LEASE, Served, Verdict};
use crate::faults::Faults;
use crate::fingerprints::{Fingerprints, RESTORE, last_served, note_served, served_path};
use crate::guard::Guard;
use crate::link::{self, Addresses, Doubts, KEPT_PADDING, LINK_TO, Link, Listed, Reply, Request};
use crate::mirror::Mirrored;
use crate::refusal::Reason;
use crate::store::store_of_signer;
use crate::strange_keys::StrangeKeys;
use crate::token::Token;
use crate::{Coverage, Credential, Erased, KeyStore, Role, TokenSettings, policy};

/// Frees the thread of a connection whose far end has vanished.
const IDLE: Duration = Duration::from_secs(600);
/// A further stranger takes the place of the oldest, so strangers cannot keep a node out.
const MAX_STRANGERS: usize = 64;

pub struct Server {
    dir: PathBuf,
    credentials: [Credential; 2],
    /// Locked while its keys change.
    store: Mutex<Arc<dyn KeyStore>>,
    keys: RwLock<Vec<KeyFile>>,
    /// The fingerprints of those of `keys` that the next start would not have.
    lost: RwLock<Vec<Hash>>,
    faults: Mutex<Faults>,
    strange: StrangeKeys,
    /// Locked while anything is signed for a node, so that no two are ever served at once.
    arbiter: Mutex<Arbiter<Mirrored>>,
    /// What the last node that was served has left for the next.
    addresses: Mutex<Addresses>,
    started: Instant,
    /// The connections that have proved nothing yet.
    strangers: Mutex<VecDeque<(ConnectionId, TcpStream)>>,
    metrics: Arc<Metrics>,
    _lock: DirectoryLock,
}

impl Server {
    /// Makes a signer's directory, with a credential for each role that names `address`.
    pub fn init(dir: &Path, address: &str, token: Option<&TokenSettings>) -> Result<()> {
        Purpose::Signer.require_no_other(dir)?;
        let (name, roles) = (dir.display(), [Role::Node, Role::Operator]);
        ensure!(
            !Purpose::Signer.is_of(dir) && roles.iter().all(|role| !role.file_in(dir).exists()),
            "{name} is a signer's already. If its credentials are lost for good, make another \
             directory, and move keys/ or token.json there"
        );
        ensure!(
            token.is_none() || !keyturn_files::holds_keys(dir)?,
            "{name} has keys already, in keys/ or by its token.json; to use those, name no token"
        );
        // First, so that a wrong module, label or PIN leaves nothing behind.
        token.map(|token| Token::open(token, dir, None)).transpose()?;
        files::create_directory(dir, 0o700)?;
        let create = || {
            token.map(|token| token.create(dir)).transpose()?;
            roles.iter().try_for_each(|&role| Credential::create(dir, role, address))?;
            Guard::init(dir, Coverage::SinceMade)?;
            Fingerprints::of(dir, &[])?.write(dir)
        };
        // None of these was there before, and any would make a repeat take this for a signer.
        let made = [roles.map(|role| role.file_in(dir)), Mirrored::paths(dir)].concat();
        let made = made.into_iter().chain(token.map(|_| TokenSettings::path(dir)));
        create().inspect_err(|_| made.for_each(|path| _ = std::fs::remove_file(path)))?;
        drop(Reserve::lend(dir));
        Ok(())
    }

    pub fn open(dir: &Path) -> Result<Self> {
        let [node, operator] = [Role::Node, Role::Operator]
            .map(|role| Credential::read(&role.file_in(dir)).context(RESTORE));
        let credentials = [node?, operator?];
        let lock = DirectoryLock::try_lock(dir)
            .with_context(|| format!("a signer already runs in {}", dir.display()))?;
        // Before a PIN is tried on a token that damaged settings name, and again with the keys.
        Fingerprints::of(dir, &[])?.check(dir)?;
        let store = store_of_signer(dir, &credentials[1])?;
        let keys = store.list_readable().context(
            "cannot read the keys; give their passphrase, or restore the file from a backup",
        )?;
        let fingerprints = Fingerprints::of(dir, &keys)?;
        fingerprints.check(dir)?;
        let _room = Reserve::lend(dir);
        let arbiter = Arbiter::new(Duration::ZERO, Guard::open(dir)?, last_served(dir)?);
        fingerprints.write(dir)?;
        Ok(Self {
            strange: StrangeKeys::open(dir),
            dir: dir.to_owned(),
            credentials,
            keys: keys.into(),
            lost: RwLock::default(),
            faults: Mutex::default(),
            store: store.into(),
            arbiter: arbiter.into(),
            addresses: addresses::stored(dir).into(),
            started: Instant::now(),
            strangers: Mutex::default(),
            metrics: Arc::new(Metrics::new()),
            _lock: lock,
        })
    }

    /// Empties the guard of a signer that is not running, and frees it for any network and validator.
    pub fn reset_guard(dir: &Path) -> Result<()> {
        let _lock = Self::keep_stopped(dir)?;
        for path in
            Mirrored::paths(dir).into_iter().chain([served_path(dir), KnownKeys::beside(dir).0])
        {
            path.exists().then(|| std::fs::remove_file(&path)).transpose()?;
        }
        Ok(Guard::init(dir, Coverage::Unknown)?)
    }

    /// Fails unless `dir` is a stopped signer's. That cannot start until the result is dropped.
    pub fn keep_stopped(dir: &Path) -> Result<DirectoryLock> {
        Credential::read(&Role::Operator.file_in(dir))?;
        DirectoryLock::try_lock(dir).context("stop the signer first")
    }

    /// The address that its credentials name.
    pub fn address(&self) -> &str {
        &self.credentials[0].address
    }

    /// Answers `/metrics` on `listener` from now on.
    pub fn start_metrics(&self, listener: TcpListener) -> std::io::Result<()> {
        self.metrics.clone().start_serving(listener)
    }

    /// Serves until the process ends.
    pub fn serve(self, listener: &TcpListener) -> Result<std::convert::Infallible> {
        let (server, tls) = (Arc::new(self), link::tls()?);
        server.start_watching()?;
        let keeper = server.clone();
        thread::Builder::new().spawn(move || keeper.keep_addresses())?;
        tracing::info!(address = %listener.local_addr()?, keys = server.keys.read().len(), "signing");
        for id in 0.. {
            let accepted = listener.accept().and_then(|(socket, from)| {
                socket.set_read_timeout(Some(IDLE))?;
                socket.set_write_timeout(Some(IDLE))?;
                server.admit(id, socket.try_clone()?);
                let (server, tls) = (server.clone(), tls.clone());
                thread::Builder::new().spawn(move || {
                    let greeted = Link::accept(&tls, socket, &server.credentials);
                    server.strangers.lock().retain(|(stranger, _)| *stranger != id);
                    match greeted {
                        Ok((link, role)) => server.converse(id, link, role),
                        Err(error) => tracing::debug!(%from, "refused a connection: {error:#}"),
                    }
                })
            });
            if let Err(error) = accepted {
                tracing::warn!(%error, "cannot take a connection");
                thread::sleep(LEASE / 20);
            }
        }
        unreachable!("no signer takes 2^64 connections")
    }

    fn admit(&self, id: ConnectionId, socket: TcpStream) {
        let mut strangers = self.strangers.lock();
        strangers.push_back((id, socket));
        if strangers.len() > MAX_STRANGERS
            && let Some((_, oldest)) = strangers.pop_front()
        {
            // It may have closed already.
            let _ = oldest.shutdown(Shutdown::Both);
        }
    }

    fn converse(&self, id: ConnectionId, mut link: Link, role: Role) {
        while let Ok(request) = link.receive() {
            let is_claim = matches!(request, Request::Claim { .. });
            let reply = self.reply(id, role, request).unwrap_or_else(|error| {
                let reason = Reason::of(&error);
                // A node claims its lease several times a second, and `Faults` has logged this cause.
                if !(is_claim && reason == Reason::Token) {
                    tracing::warn!(?role, "refused a request: {error:#}");
                }
                self.metrics.count_refusal(reason);
                Reply::Refused(format!("{error:#}"))
            });
            let reply = reply.with_ids();
            if link.send(&reply).is_err() {
                break;
            }
        }
        if self.arbiter.lock().on_closed(self.started.elapsed(), id) {
            tracing::warn!("the node's connection has closed");
        }
    }

    fn reply(&self, id: ConnectionId, role: Role, request: Request) -> Result<Reply> {
        match request {
            Request::Claim { network, validator, process, claim, addresses } => {
                policy::require(role, Role::Node)?;
                self.acquire((id, Served { network, process }), validator, claim, addresses)
            }
            Request::List if role == Role::Operator => {
                // Commands act on what the files or the token hold, which is what a restart would have.
                let store = self.store.lock();
                Ok(Reply::Keys(self.take_in(store.as_ref())?.iter().map(listed).collect()))
            }
            Request::List => Ok(Reply::Keys(self.list(role))),
            Request::ListWithLost => Ok(Reply::KeysWithLost(self.list(role), self.doubts())),
            Request::Sign { keys, message } => self.sign(id, role, &keys, (&message, &[])),
            Request::SignShown { keys, message, grounds } => {
                self.sign(id, role, &keys, (&message, &grounds))
            }
            Request::VouchFor(keys) => {
                self.arbiter.lock().require_holder(id)?;
                let mut strange = self.doubts().strange;
                strange.retain(|key| keys.contains(key));
                self.strange.on_vouched(strange)?;
                Ok(Reply::Noted)
            }
            Request::GenerateFrom(scheme, least) => {
                scheme.entry().context("this signer's build does not know the scheme")?;
                self.change_keys(role, |store| {
                    let (is_first, key) =
                        (store.list()?.is_empty(), store.generate_from(scheme, least)?);
                    self.strange.on_made(key.secret.public().fingerprint())?;
                    self.arbiter.lock().on_new_key(key.secret.public(), is_first)?;
                    Ok(Reply::Added(listed(&key)))
                })
            }
            Request::Import(scheme, seed) => self.import(role, scheme, &seed),
            Request::ImportLong(scheme, seed) => self.import(role, scheme, &seed),
            Request::Erase(key) => self.change_keys(role, |store| {
                let found = self.find(key)?;
                let is_stored =
                    store.list()?.iter().any(|it| it.secret.public() == found.secret.public());
                let erased = if is_stored { store.erase(&found)? } else { Erased::Wholly };
                self.keys.write().retain(|it| it.secret.public().fingerprint() != key);
                Ok(match erased {
                    Erased::Wholly => Reply::Erased,
                    Erased::OneName => Reply::ErasedOneName,
                })
            }),
        }
    }

    fn acquire(
        &self,
        (id, asker): (ConnectionId, Served),
        validator: ValidatorId,
        claim: Claim,
        addresses: Addresses,
    ) -> Result<Reply> {
        self.check_keys()?;
        let store = || {
            let is_first = !served_path(&self.dir).exists();
            note_served(&self.dir, asker)?;
            if is_first {
                Fingerprints::of(&self.dir, &self.keys.read())?.write(&self.dir)?;
            }
            tracing::info!(process = hex::encode(asker.process), "serving another node");
            Ok(())
        };
        let mut arbiter = self.arbiter.lock();
        arbiter.guard().require_validator(validator)?;
        let verdict = arbiter.acquire(self.started.elapsed(), (id, asker), claim, store)?;
        if !matches!(verdict, Verdict::Busy) {
            arbiter.guard().serving = Some(validator);
        }
        drop(arbiter);
        let keys = Hash::raw(&encode(&(self.list(Role::Node), self.doubts())));
        Ok(match verdict {
            Verdict::Kept => {
                self.metrics.note_renewal();
                if !addresses.is_empty() {
                    *self.addresses.lock() = addresses;
                }
                Reply::Kept { padding: KEPT_PADDING, keys }
            }
            Verdict::Taken(guarded) => {
                Reply::Taken { guarded, keys, addresses: self.addresses.lock().clone() }
            }
            Verdict::Busy => Reply::Busy,
        })
    }

    fn check_keys(&self) -> Result<(), Unsigned> {
        let keys = self.keys.read().clone();
        let mut faults = self.faults.lock();
        let checked = faults.check(&keys);
        let failing = keys.iter().filter(|key| faults.includes(key)).count();
        self.metrics.failing_keys.store(failing as u64, Relaxed);
        checked
    }

    fn sign(
        &self,
        id: ConnectionId,
        role: Role,
        keys: &[Hash],
        (message, grounds): (&[u8], &[u8]),
    ) -> Result<Reply> {
        let asked = Instant::now();
        let secrets = keys.iter().map(|&key| Ok(self.find(key)?.secret));
        let keys = Signer::new(secrets.collect::<Result<Vec<_>>>()?)?;
        let signatures = match role {
            Role::Node => {
                let signed = self.arbiter.lock().sign(id, &keys, message, grounds);
                if signed.as_ref().is_err_and(anyhow::Error::is::<Unsigned>) {
                    self.faults.lock().suspect();
                }
                signed?
            }
            Role::Operator => {
                policy::check(role, keys.suite(), message, grounds)?;
                keys.sign_encoded(message)?
            }
        };
        self.metrics.count_signature(role, asked.elapsed());
        Ok(Reply::Signed(signatures.0.to_vec()))
    }

    fn doubts(&self) -> Doubts {
        let keys = self.keys.read().clone();
        Doubts { lost: self.lost_keys(), strange: self.strange.among(&keys) }
    }

    /// A node is shown only the keys that sign, so that it knows when it cannot vote.
    fn list(&self, role: Role) -> Vec<Listed> {
        let (faults, keys) = (self.faults.lock(), self.keys.read());
        let shown = keys.iter().filter(|key| role == Role::Operator || !faults.includes(key));
        shown.map(listed).collect()
    }

    fn find(&self, fingerprint: Hash) -> Result<KeyFile> {
        let keys = self.keys.read();
        let found = keys.iter().find(|key| key.secret.public().fingerprint() == fingerprint);
        let unknown = || format!("the signer has no key {fingerprint:.16}");
        Ok(found.cloned().ok_or_else(|| Reason::UnknownKey.because(unknown()))?)
    }

    /// Reads the keys of the locked `store`, and from now on signs with them. A key that it no longer
    /// has stays, since this may be the last copy.
    fn take_in(&self, store: &dyn KeyStore) -> Result<Vec<KeyFile>> {
        let stored = store.list().context(
            "cannot read its keys. Move a damaged file away; after a new passphrase, restart it",
        )?;
        self.sign_with(&stored);
        Ok(stored)
    }

    fn sign_with(&self, stored: &[KeyFile]) {
        let mut keys = self.keys.write();
        keys.retain(|key| stored.iter().all(|it| it.secret.public() != key.secret.public()));
        keys.extend_from_slice(stored);
    }

    fn import(&self, role: Role, scheme: Scheme, seed: &[u8]) -> Result<Reply> {
        scheme.entry().context("this signer's build does not know the scheme")?;
        let secret =
            SecretKey::from_own_seed(scheme, seed).context("that is no seed of the scheme")?;
        self.change_keys(role, |store| Ok(Reply::Added(listed(&store.import(secret)?))))
    }

    fn change_keys(
        &self,
        role: Role,
        change: impl FnOnce(&dyn KeyStore) -> Result<Reply>,
    ) -> Result<Reply> {
        policy::require(role, Role::Operator)?;
        let store = self.store.lock();
        // Whatever keeps the keys from being read must stop the change, and not follow it.
        self.take_in(store.as_ref())?;
        let reply = change(store.as_ref())?;
        let keys = self.take_in(store.as_ref())?;
        tracing::info!(keys = keys.len(), "the keys have changed");
        // The arbiter's lock keeps out the other writer of this file.
        let _arbiter = self.arbiter.lock();
        Fingerprints::of(&self.dir, &keys)?.write(&self.dir)?;
        Ok(reply)
    }
}

fn listed(key: &KeyFile) -> Listed {
    let link = std::fs::read_link(&key.path).map(|to| format!("{LINK_TO}{}", to.display()));
    Listed {
        name: format!("{}{}", key.path.display(), link.unwrap_or_default()),
        number: key.number,
        key: key.secret.public().clone(),
    }
}
