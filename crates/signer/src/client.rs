//! Requests to a signer, and the keys that stand for those in it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use keyturn_crypto::{Custodian, Hash, Keyring, PublicKey, Scheme, SecretKey, Unsigned};
use keyturn_files::KeyFile;
use parking_lot::Mutex;

use crate::link::{Doubts, Link, Listed, Reply, Request};
use crate::{Credential, Erased, KeyStore, Role, policy};

/// Clones share one connection.
#[derive(Clone)]
pub struct Client(Arc<Connection>);

struct Connection {
    credential: Credential,
    timeout: Duration,
    link: Mutex<Option<Link>>,
    /// Whether a signature is worth a wait for a new connection. A node's thread cannot wait.
    dials_to_sign: bool,
    has_failed_to_sign: AtomicBool,
}

/// A connection of its own, on which a node that need not be served gets the keys for its passes and its
/// link keys.
#[derive(Clone)]
pub struct KeyLister(Client);

impl KeyLister {
    pub fn new(credential: Credential) -> Self {
        Self(Client::for_commands(credential))
    }

    pub fn keyring(&self) -> Result<Keyring> {
        self.0.keyring_and_doubts().map(|(keyring, _)| keyring)
    }
}

impl Client {
    pub fn for_commands(credential: Credential) -> Self {
        Self::new(credential, Duration::from_secs(30), true)
    }

    /// A signer that falls silent holds up the node's consensus once, for this timeout.
    pub fn for_a_node(credential: Credential) -> Self {
        Self::new(credential, Duration::from_secs(1), false)
    }

    fn new(credential: Credential, timeout: Duration, dials_to_sign: bool) -> Self {
        let (link, has_failed_to_sign) = Default::default();
        Self(Arc::new(Connection { credential, timeout, link, dials_to_sign, has_failed_to_sign }))
    }

    pub fn take_failure(&self) -> bool {
        self.0.has_failed_to_sign.swap(false, Relaxed)
    }

    pub fn ask(&self, request: &Request) -> Result<Reply> {
        self.ask_within(request, self.0.timeout)
    }

    pub fn ask_within(&self, request: &Request, timeout: Duration) -> Result<Reply> {
        let reply = self.0.dial().and_then(|()| self.0.exchange(request, timeout));
        reply.with_context(|| self.0.name())
    }

    pub fn keyring_and_doubts(&self) -> Result<(Keyring, Doubts)> {
        let (keys, doubts) = self.keys_and_doubts()?;
        Ok((Keyring(keys.into_iter().map(|key| key.secret).collect()), doubts))
    }

    pub(crate) fn keys_and_doubts(&self) -> Result<(Vec<KeyFile>, Doubts)> {
        let Reply::KeysWithLost(keys, doubts) = self.ask(&Request::ListWithLost)? else {
            return Err(unexpected());
        };
        Ok((self.known(keys).collect(), doubts))
    }

    fn known(&self, keys: Vec<Listed>) -> impl Iterator<Item = KeyFile> {
        let known = keys.into_iter().filter(|listed| listed.key.scheme.entry().is_some());
        known.map(|key| self.key_of(key))
    }

    fn key_of(&self, Listed { name, number, key }: Listed) -> KeyFile {
        let path = format!("{}:{name}", self.0.credential.address).into();
        KeyFile { path, number, secret: SecretKey::in_custody(key, self.0.clone()) }
    }

    fn add(&self, request: &Request) -> Result<KeyFile> {
        let Reply::Added(key) = self.ask(request)? else { return Err(unexpected()) };
        Ok(self.key_of(key))
    }
}

impl Connection {
    fn name(&self) -> String {
        format!("the signer at {}", self.credential.address)
    }

    /// It holds no lock meanwhile, so that a request to sign fails at once.
    fn dial(&self) -> Result<()> {
        if self.link.lock().is_none() {
            let link = Link::dial(&self.credential, self.timeout)?;
            self.link.lock().get_or_insert(link);
        }
        Ok(())
    }

    fn exchange(&self, request: &Request, timeout: Duration) -> Result<Reply> {
        let mut held = self.link.lock();
        // After a failure the link is dropped, since its reply could still come.
        let mut link = held.take().context("it is not connected")?;
        let reply = link.ask(request, timeout).context("it does not answer")?;
        *held = Some(link);
        match reply {
            Reply::Refused(why) => bail!(why),
            reply => Ok(reply),
        }
    }

    fn ask_to_sign(&self, request: &Request) -> Result<Vec<u8>, Unsigned> {
        let sign = || {
            self.dials_to_sign.then(|| self.dial()).transpose()?;
            match self.exchange(request, self.timeout)? {
                Reply::Signed(signatures) => Ok(signatures),
                _ => Err(unexpected()),
            }
        };
        sign().map_err(|error| {
            self.has_failed_to_sign.store(true, Relaxed);
            Unsigned(format!("{}: {error:#}", self.name()))
        })
    }
}

impl Custodian for Connection {
    fn sign(&self, keys: &[&PublicKey], message: &[u8]) -> Result<Vec<u8>, Unsigned> {
        self.ask_to_sign(&Request::Sign { keys: fingerprints(keys), message: message.to_vec() })
    }

    fn sign_shown(
        &self,
        keys: &[&PublicKey],
        message: &[u8],
        grounds: &[u8],
    ) -> Result<Vec<u8>, Unsigned> {
        let (keys, message, grounds) = (fingerprints(keys), message.to_vec(), grounds.to_vec());
        self.ask_to_sign(&Request::SignShown { keys, message, grounds })
    }
}

fn fingerprints(keys: &[&PublicKey]) -> Vec<Hash> {
    keys.iter().map(|key| key.fingerprint()).collect()
}

impl KeyStore for Client {
    fn list(&self) -> Result<Vec<KeyFile>> {
        if self.0.credential.role == Role::Node {
            // The signer shows this role all that it has in memory.
            let (mut keys, doubts) = self.keys_and_doubts()?;
            keys.retain(|it| !doubts.lost.contains(&it.secret.public().fingerprint()));
            return Ok(keys);
        }
        let Reply::Keys(keys) = self.ask(&Request::List)? else { return Err(unexpected()) };
        Ok(self.known(keys).collect())
    }

    fn generate_from(&self, scheme: Scheme, least: u32) -> Result<KeyFile> {
        self.add(&Request::GenerateFrom(scheme, least))
    }

    fn import(&self, secret: SecretKey) -> Result<KeyFile> {
        let (scheme, seed) = (secret.public().scheme, secret.seed());
        self.add(&match seed.try_into() {
            Ok(short) => Request::Import(scheme, short),
            Err(_) => Request::ImportLong(scheme, seed.to_vec()),
        })
    }

    fn require_writable(&self) -> Result<()> {
        policy::require(self.0.credential.role, Role::Operator).with_context(|| self.0.name())
    }

    fn erase(&self, key: &KeyFile) -> Result<Erased> {
        match self.ask(&Request::Erase(key.secret.public().fingerprint()))? {
            Reply::Erased => Ok(Erased::Wholly),
            Reply::ErasedOneName => Ok(Erased::OneName),
            _ => Err(unexpected()),
        }
    }

    fn list_usable(&self) -> Result<Vec<KeyFile>> {
        Ok(self.keys_and_doubts()?.0)
    }
}

pub fn unexpected() -> anyhow::Error {
    anyhow!("the signer gave the reply to another request")
}
