//! Keys in a PKCS#11 token. ML-DSA and SLH-DSA take a token of version 3.2.
//!
//! A key is a private and a public object with one label. Private ones are sensitive and cannot be
//! extracted.

mod login;
mod settings;

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use cryptoki::mechanism::Mechanism;
use cryptoki::mechanism::dsa::{HedgeType, SignAdditionalContext};
use cryptoki::mechanism::eddsa::{EddsaParams, EddsaSignatureScheme};
use cryptoki::object::{
    Attribute, AttributeType, KeyType, ObjectClass, ObjectHandle, ParameterSetType,
};
use cryptoki::session::Session;
use cryptoki::types::Ulong;
use keyturn_crypto::registry::{Claim, TokenForm};
use keyturn_crypto::{Custodian, PublicKey, Scheme, SecretKey, Unsigned};
use keyturn_files::KeyFile;
use parking_lot::Mutex;

use self::login::Login;
pub use self::login::{has_used_a_token, is_known_to_open};
pub use self::settings::{Ownership, TokenSettings, has_known_owner};
use crate::store::probe;
use crate::{Erased, KeyStore};

/// The DER of the curve's identifier, 1.3.101.112.
const ED25519_CURVE: [u8; 5] = [0x06, 0x03, 0x2b, 0x65, 0x70];

/// Held while keys are listed or sign. A gateway has a login for each holder, and one that fails
/// finalizes the library, which no other thread may be in then.
static LIBRARY: Mutex<()> = Mutex::new(());

/// The keys that one directory has in a token.
pub struct Token {
    login: Arc<Mutex<Login>>,
    keys: Ownership,
    settings: TokenSettings,
    dir: PathBuf,
}

/// One private object, by its label.
struct Private(Arc<Mutex<Login>>, String);

/// Half of a key.
struct Object {
    scheme: Scheme,
    number: u32,
    label: String,
    handle: ObjectHandle,
}

impl Token {
    /// Logs in. With a `refusal_note`, a wrong PIN is tried once, however often a job is run.
    pub fn open(
        settings: &TokenSettings,
        dir: &Path,
        refusal_note: Option<PathBuf>,
    ) -> Result<Self> {
        let login = Arc::new(Login::new(settings, refusal_note)?.into());
        let keys = settings.keys.unwrap_or_else(|| Ownership::inherited(rand::random()));
        let settings = TokenSettings { keys: Some(keys), ..settings.clone() };
        Ok(Self { login, keys, settings, dir: dir.to_owned() })
    }

    /// Makes a key's two objects from their common attributes, and checks that they work together.
    fn add(
        &self,
        scheme: Scheme,
        least: u32,
        create: impl FnOnce(&Session, Vec<Attribute>, Vec<Attribute>) -> Result<()>,
    ) -> Result<KeyFile> {
        let _turn = self.take_turn()?;
        // Half a key, which a crash may have left, also uses up its number.
        let halves = self.objects(self.login.lock().session()?, &[])?;
        let numbers =
            halves.iter().filter(|half| half.scheme == scheme).map(|half| half.number + 1);
        let label = self.keys.label(scheme, numbers.fold(least, u32::max));
        // A copy of the directory on another machine may pick the same label. The id tells this
        // call's objects from those, which the other may already have put to use.
        let id = Attribute::Id(rand::random::<[u8; 16]>().into());
        let own = [Attribute::Label(label.clone().into()), id];
        let both = [&[Attribute::Token(true)], &own[..]].concat();
        let secrecy =
            [Attribute::Private(true), Attribute::Sensitive(true), Attribute::Extractable(false)];
        let public = [&both[..], &[Attribute::Verify(true)]].concat();
        let private = [&both[..], &secrecy, &[Attribute::Sign(true)]].concat();
        self.login.lock().forget_handles();
        let created = create(self.login.lock().session()?, public, private);
        let made = created.and_then(|()| {
            let key = self.list()?.into_iter().find(|key| key.path == Path::new(&label));
            let key = key.context("the token does not list it")?;
            // A token that reads the standard differently must not be found out by a failed vote.
            // This also fails if another private key has the label.
            probe(&key)?;
            Ok(key)
        });
        made.or_else(|error| self.destroy(&own).and(Err(error)))
            .with_context(|| format!("cannot put a key of {scheme} in the token"))
    }

    /// Waits until no other process changes the directory's keys, and has its file name their owner.
    fn take_turn(&self) -> Result<Option<File>> {
        // A directory that is being made has an owner that no other process knows.
        if TokenSettings::read(&self.dir)?.is_none() {
            return Ok(None);
        }
        let path = self.dir.join("token.lock");
        let opened = File::options().append(true).create(true).open(&path);
        let lock = opened.and_then(|file| file.lock().map(|()| file));
        let lock = lock.with_context(|| format!("cannot lock {}", path.display()))?;
        match TokenSettings::read(&self.dir)?.and_then(|stored| stored.keys) {
            // Not sooner, since release 0.2 cannot read settings that name an owner.
            None => self.settings.write(&self.dir)?,
            Some(stored) => ensure!(
                stored.owner == self.keys.owner,
                "{} has changed since this process read it; start it again",
                TokenSettings::path(&self.dir).display()
            ),
        }
        Ok(Some(lock))
    }

    /// The directory's objects that match `template`, by scheme and number.
    fn objects(&self, session: &Session, template: &[Attribute]) -> Result<Vec<Object>> {
        let mut objects = Vec::new();
        for handle in session.find_objects(template)? {
            if let Some(Attribute::Label(label)) =
                session.get_attributes(handle, &[AttributeType::Label])?.pop()
                && let Ok(label) = String::from_utf8(label)
                && let Some((scheme, number)) = self.keys.parse(&label)
            {
                objects.push(Object { scheme, number, label, handle });
            }
        }
        objects.sort_by_key(|object| (object.scheme, object.number));
        Ok(objects)
    }

    /// The private half goes first, since no command could name it once the public one is gone.
    fn destroy(&self, template: &[Attribute]) -> Result<()> {
        let mut login = self.login.lock();
        login.forget_handles();
        let session = login.session()?;
        let mut objects = session.find_objects(template)?;
        ensure!(objects.len() <= 2, "several keys have its label; use the token's own tool");
        let private = [template, &[Attribute::Class(ObjectClass::PRIVATE_KEY)]].concat();
        let private = session.find_objects(&private)?;
        objects.sort_by_key(|object| !private.contains(object));
        Ok(objects.into_iter().try_for_each(|object| session.destroy_object(object))?)
    }
}

impl KeyStore for Token {
    fn list(&self) -> Result<Vec<KeyFile>> {
        let (_turn, mut login) = (LIBRARY.lock(), self.login.lock());
        let session = login.session()?;
        let of_class = |class| self.objects(session, &[Attribute::Class(class)]);
        let (publics, mut keys) = (of_class(ObjectClass::PUBLIC_KEY)?, Vec::new());
        for Object { number, label, .. } in of_class(ObjectClass::PRIVATE_KEY)? {
            let Some(public) = publics.iter().find(|public| public.label == label) else {
                tracing::warn!(
                    "the private key {label} has no public half; erase it with the token's own tool"
                );
                continue;
            };
            let custodian = Arc::new(Private(self.login.clone(), label.clone()));
            let secret = SecretKey::in_custody(public_key(session, public)?, custodian);
            keys.push(KeyFile { path: label.into(), number, secret });
        }
        Ok(keys)
    }

    /// It never logs in, so that asking again and again uses up no try of the PIN.
    fn holds(&self, key: &KeyFile) -> Result<bool> {
        let label = Attribute::Label(key.path.to_string_lossy().as_bytes().into());
        let login = self.login.lock();
        let halves = login.live_session().context("it is logged out")?.find_objects(&[label])?;
        Ok(halves.len() >= 2)
    }

    fn generate_from(&self, scheme: Scheme, least: u32) -> Result<KeyFile> {
        let (_, parameters) = kind(scheme)?;
        let mechanism = match form(scheme)? {
            TokenForm::Ed25519 => Mechanism::EccEdwardsKeyPairGen,
            TokenForm::MlDsa(_) => Mechanism::MlDsaKeyPairGen,
            TokenForm::SlhDsa(_) => Mechanism::SlhDsaKeyPairGen,
        };
        self.add(scheme, least, |session, mut public, private| {
            public.push(parameters);
            Ok(session.generate_key_pair(&mechanism, &public, &private).map(drop)?)
        })
    }

    fn import(&self, secret: SecretKey) -> Result<KeyFile> {
        let (PublicKey { scheme, bytes }, seed) = (secret.public().clone(), secret.seed().to_vec());
        let (key_type, parameters) = kind(scheme)?;
        let values = match form(scheme)? {
            TokenForm::Ed25519 => [Attribute::EcPoint(bytes), Attribute::Value(seed)],
            TokenForm::MlDsa(_) => [Attribute::Value(bytes), Attribute::Seed(seed)],
            TokenForm::SlhDsa(_) => {
                [Attribute::Value(bytes), Attribute::Value(secret.private_bytes().to_vec())]
            }
        };
        self.add(scheme, 0, |session, public, private| {
            let halves = [(ObjectClass::PUBLIC_KEY, public), (ObjectClass::PRIVATE_KEY, private)];
            for ((class, mut template), value) in halves.into_iter().zip(values) {
                template.extend([
                    Attribute::Class(class),
                    Attribute::KeyType(key_type),
                    parameters.clone(),
                    value,
                ]);
                session.create_object(&template)?;
            }
            Ok(())
        })
    }

    fn erase(&self, key: &KeyFile) -> Result<Erased> {
        let label = key.path.to_string_lossy();
        ensure!(has_known_owner(key), "{label} names no owner, so it may be another's");
        keyturn_files::require_no_wallet(&self.dir)?;
        let _turn = self.take_turn()?;
        // Its label may have been given to another key since it was listed.
        let is_it =
            |held: &KeyFile| held.path == key.path && held.secret.public() == key.secret.public();
        ensure!(self.list()?.iter().any(is_it), "{label} no longer holds this key");
        self.destroy(&[Attribute::Label(label.as_bytes().into())]).map(|()| Erased::Wholly)
    }
}

impl Custodian for Private {
    fn sign(&self, keys: &[&PublicKey], message: &[u8]) -> Result<Vec<u8>, Unsigned> {
        let [key] = keys else { unreachable!("each key has a custodian of its own") };
        let sign = || {
            let hedged = SignAdditionalContext::new(HedgeType::Preferred, None);
            let mechanism = match form(key.scheme)? {
                TokenForm::Ed25519 => {
                    Mechanism::Eddsa(EddsaParams::new(EddsaSignatureScheme::Pure))
                }
                TokenForm::MlDsa(_) => Mechanism::MlDsa(hedged),
                TokenForm::SlhDsa(_) => Mechanism::SlhDsa(hedged),
            };
            let signature = {
                let _turn = LIBRARY.lock();
                self.0.lock().sign(&self.1, &mechanism, message)?
            };
            // A node does not verify its own votes, so a wrong one would spoil its certificates.
            let claim = Claim { key: &key.bytes, message, signature: &signature };
            let is_valid = key.scheme.algorithm().is_some_and(|algorithm| algorithm.verify(claim));
            if !is_valid {
                // If another login has finalized the library, a handle may name another key by now.
                self.0.lock().forget_handles();
                bail!("its signature does not verify");
            }
            Ok(signature)
        };
        sign().map_err(|error| Unsigned(format!("the token did not sign: {error:#}")))
    }
}

fn public_key(session: &Session, &Object { scheme, handle, .. }: &Object) -> Result<PublicKey> {
    let field =
        if scheme == Scheme::ED25519 { AttributeType::EcPoint } else { AttributeType::Value };
    let bytes = match session.get_attributes(handle, &[field])?.pop() {
        // Tokens from before version 3.1 wrap the point in a DER octet string.
        Some(Attribute::EcPoint(point)) if point.len() == 34 => point[2..].to_vec(),
        Some(Attribute::EcPoint(bytes) | Attribute::Value(bytes)) => bytes,
        _ => bail!("the token does not show a public key of {scheme}"),
    };
    Ok(PublicKey { scheme, bytes })
}

/// A key's type, and the attribute that names its curve or parameter set.
fn kind(scheme: Scheme) -> Result<(KeyType, Attribute)> {
    let set = |number: u8| {
        ParameterSetType::try_from(Ulong::new(number.into())).map(Attribute::ParameterSet)
    };
    Ok(match form(scheme)? {
        TokenForm::Ed25519 => (KeyType::EC_EDWARDS, Attribute::EcParams(ED25519_CURVE.to_vec())),
        TokenForm::MlDsa(number) => (KeyType::ML_DSA, set(number)?),
        TokenForm::SlhDsa(number) => (KeyType::SLH_DSA, set(number)?),
    })
}

fn form(scheme: Scheme) -> Result<TokenForm> {
    Ok(scheme.entry().with_context(|| format!("this build does not know {scheme}"))?.token_form)
}
