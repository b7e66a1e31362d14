//! Keys in a PKCS#11 token. ML-DSA takes a token of version 3.2.
//!
//! A key is a private and a public object with the label `keyturn/SCHEME.N`. Private ones are
//! sensitive and cannot be extracted.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use cryptoki::context::{CInitializeArgs, CInitializeFlags, Pkcs11};
use cryptoki::error::{Error, RvError};
use cryptoki::mechanism::Mechanism;
use cryptoki::mechanism::dsa::{HedgeType, SignAdditionalContext};
use cryptoki::mechanism::eddsa::{EddsaParams, EddsaSignatureScheme};
use cryptoki::object::{
    Attribute, AttributeType, KeyType, MlDsaParameterSetType, ObjectClass, ObjectHandle,
};
use cryptoki::session::{Session, UserType};
use cryptoki::types::AuthPin;
use keyturn_crypto::registry::Claim;
use keyturn_crypto::{Custodian, Keys, PublicKey, Scheme, SecretKey, Signer, Suite, Unsigned};
use keyturn_files::{KeyFile, PASSPHRASE_FILE_VARIABLE, files};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::KeyStore;

const LABEL_PREFIX: &str = "keyturn/";
/// The DER of the curve's identifier, 1.3.101.112.
const ED25519_CURVE: [u8; 5] = [0x06, 0x03, 0x2b, 0x65, 0x70];

/// `token.json`, which says that a directory's keys are in a token.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TokenSettings {
    /// The vendor's library.
    pub module: PathBuf,
    pub label: String,
}

impl TokenSettings {
    pub(crate) fn read(dir: &Path) -> Result<Option<Self>> {
        let path = dir.join("token.json");
        let read = || files::read_json(&path, "a token's settings");
        Ok(path.symlink_metadata().is_ok().then(read).transpose()?)
    }

    pub(crate) fn write(&self, dir: &Path) -> Result<()> {
        Ok(files::write_json(&dir.join("token.json"), self)?)
    }

    /// Makes keys of `suite` in the token, and notes in `dir` that its keys are there.
    pub fn generate(&self, dir: &Path, suite: Suite) -> Result<Keys> {
        let token = Token::open(self)?;
        let make = |&scheme| Ok(token.generate(scheme)?.secret.public().clone());
        let keys = Keys::new(suite.schemes().iter().map(make).collect::<Result<Vec<_>>>()?)?;
        self.write(dir).map(|()| keys)
    }

    /// Logs in, and out again.
    pub(crate) fn check(&self) -> Result<()> {
        Token::open(self).map(drop)
    }
}

pub struct Token(Arc<Mutex<Session>>);

/// One private object.
struct Private(Arc<Mutex<Session>>, ObjectHandle);

impl Token {
    /// Logs in, with the environment's passphrase as the user's PIN.
    pub fn open(TokenSettings { module, label }: &TokenSettings) -> Result<Self> {
        let pin = keyturn_files::passphrase_from_environment(module)?;
        let pin =
            pin.with_context(|| format!("give the token's PIN in {PASSPHRASE_FILE_VARIABLE}"))?;
        let library =
            Pkcs11::new(module).with_context(|| format!("cannot load {}", module.display()))?;
        match library.initialize(CInitializeArgs::new(CInitializeFlags::OS_LOCKING_OK)) {
            Err(Error::Pkcs11(RvError::CryptokiAlreadyInitialized, _)) => {}
            result => result?,
        }
        let mut slots = library.get_slots_with_initialized_token()?;
        slots.retain(|&slot| library.get_token_info(slot).is_ok_and(|info| info.label() == label));
        let [slot] = slots[..] else { bail!("{} tokens have the label {label:?}", slots.len()) };
        let session = library.open_rw_session(slot)?;
        match session.login(UserType::User, Some(&AuthPin::new(pin.as_str().into()))) {
            Err(Error::Pkcs11(RvError::UserAlreadyLoggedIn, _)) => {}
            result => result.context("cannot log in to the token")?,
        }
        Ok(Self(Arc::new(session.into())))
    }

    /// Makes a key's two objects from their common attributes, and checks that they work together.
    fn add(
        &self,
        scheme: Scheme,
        create: impl FnOnce(&Session, Vec<Attribute>, Vec<Attribute>) -> Result<()>,
    ) -> Result<KeyFile> {
        // Half a key, which a crash may have left, also uses up its number.
        let mut names = self.names(ObjectClass::PRIVATE_KEY)?;
        names.extend(self.names(ObjectClass::PUBLIC_KEY)?);
        let numbers =
            names.iter().filter(|(of, ..)| *of == scheme).map(|(_, number, _)| number + 1);
        let number = numbers.max().unwrap_or(0);
        let name = label(scheme, number).into_bytes();
        let both = [Attribute::Token(true), Attribute::Label(name.clone()), Attribute::Id(name)];
        let secrecy =
            [Attribute::Private(true), Attribute::Sensitive(true), Attribute::Extractable(false)];
        let public = [&both[..], &[Attribute::Verify(true)]].concat();
        let private = [&both[..], &secrecy, &[Attribute::Sign(true)]].concat();
        let created = create(&self.0.lock(), public, private);
        let made = created.and_then(|()| {
            let mut keys = self.list()?.into_iter();
            let key = keys.find(|key| (key.secret.public().scheme, key.number) == (scheme, number));
            let key = key.context("the token does not list it")?;
            require_working(&key.secret).map(|()| key)
        });
        made.or_else(|error| self.destroy(scheme, number).and(Err(error)))
            .with_context(|| format!("cannot put a key of {scheme} in the token"))
    }

    fn names(&self, class: ObjectClass) -> Result<Vec<(Scheme, u32, ObjectHandle)>> {
        let (session, mut names) = (self.0.lock(), Vec::new());
        for object in session.find_objects(&[Attribute::Class(class)])? {
            if let [Attribute::Label(label)] =
                &session.get_attributes(object, &[AttributeType::Label])?[..]
            {
                names.extend(parse_label(label).map(|(scheme, number)| (scheme, number, object)));
            }
        }
        names.sort_by_key(|&(scheme, number, _)| (scheme, number));
        Ok(names)
    }

    fn public_key(&self, scheme: Scheme, object: ObjectHandle) -> Result<PublicKey> {
        let field =
            if scheme == Scheme::ED25519 { AttributeType::EcPoint } else { AttributeType::Value };
        let bytes = match self.0.lock().get_attributes(object, &[field])?.pop() {
            // Tokens from before version 3.1 wrap the point in a DER octet string.
            Some(Attribute::EcPoint(point)) if point.len() == 34 => point[2..].to_vec(),
            Some(Attribute::EcPoint(bytes) | Attribute::Value(bytes)) => bytes,
            _ => bail!("the token does not show a public key of {scheme}"),
        };
        Ok(PublicKey { scheme, bytes })
    }

    fn destroy(&self, scheme: Scheme, number: u32) -> Result<()> {
        let (session, label) =
            (self.0.lock(), Attribute::Label(label(scheme, number).into_bytes()));
        let objects = session.find_objects(&[label])?;
        Ok(objects.into_iter().try_for_each(|object| session.destroy_object(object))?)
    }
}

impl KeyStore for Token {
    fn list(&self) -> Result<Vec<KeyFile>> {
        let (publics, mut keys) = (self.names(ObjectClass::PUBLIC_KEY)?, Vec::new());
        for (scheme, number, private) in self.names(ObjectClass::PRIVATE_KEY)? {
            let mut halves =
                publics.iter().filter(|public| (public.0, public.1) == (scheme, number));
            let Some(&(.., public)) = halves.next() else { continue };
            let custodian = Arc::new(Private(self.0.clone(), private));
            let secret = SecretKey::in_custody(self.public_key(scheme, public)?, custodian);
            keys.push(KeyFile { path: label(scheme, number).into(), number, secret });
        }
        Ok(keys)
    }

    fn generate(&self, scheme: Scheme) -> Result<KeyFile> {
        let (_, parameters) = kind(scheme)?;
        let mechanism = match scheme {
            Scheme::ED25519 => Mechanism::EccEdwardsKeyPairGen,
            _ => Mechanism::MlDsaKeyPairGen,
        };
        self.add(scheme, |session, mut public, private| {
            public.push(parameters);
            Ok(session.generate_key_pair(&mechanism, &public, &private).map(drop)?)
        })
    }

    fn import(&self, secret: SecretKey) -> Result<KeyFile> {
        let (PublicKey { scheme, bytes }, seed) = (secret.public().clone(), secret.seed().to_vec());
        let (key_type, parameters) = kind(scheme)?;
        let values = match scheme {
            Scheme::ED25519 => [Attribute::EcPoint(bytes), Attribute::Value(seed)],
            _ => [Attribute::Value(bytes), Attribute::Seed(seed)],
        };
        self.add(scheme, |session, public, private| {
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

    fn erase(&self, key: &KeyFile) -> Result<()> {
        self.destroy(key.secret.public().scheme, key.number)
    }
}

impl Custodian for Private {
    fn sign(&self, keys: &[&PublicKey], message: &[u8]) -> Result<Vec<u8>, Unsigned> {
        let [key] = keys else { unreachable!("each key has a custodian of its own") };
        let mechanism = match key.scheme {
            Scheme::ED25519 => Mechanism::Eddsa(EddsaParams::new(EddsaSignatureScheme::Pure)),
            _ => Mechanism::MlDsa(SignAdditionalContext::new(HedgeType::Preferred, None)),
        };
        let signed = self.0.lock().sign(&mechanism, self.1, message);
        signed.map_err(|error| Unsigned(format!("the token did not sign: {error}")))
    }
}

/// A key's type, and the attribute that names its curve or parameter set.
fn kind(scheme: Scheme) -> Result<(KeyType, Attribute)> {
    let ml_dsa =
        |set: MlDsaParameterSetType| (KeyType::ML_DSA, Attribute::ParameterSet(set.into()));
    match scheme.to_string().as_str() {
        "ed25519" => Ok((KeyType::EC_EDWARDS, Attribute::EcParams(ED25519_CURVE.to_vec()))),
        "ml-dsa-65" => Ok(ml_dsa(MlDsaParameterSetType::ML_DSA_65)),
        "ml-dsa-87" => Ok(ml_dsa(MlDsaParameterSetType::ML_DSA_87)),
        other => bail!("{other} has no form in a token"),
    }
}

/// A token that reads the standard differently must not be found out by a failed vote.
fn require_working(secret: &SecretKey) -> Result<()> {
    let (PublicKey { scheme, bytes: key }, message) = (secret.public(), b"not a statement");
    let signature = &Signer::from(secret.clone()).sign_encoded(message)?.0;
    let is_valid =
        scheme.algorithm().is_some_and(|of| of.verify(Claim { key, message, signature }));
    ensure!(is_valid, "its signatures do not verify");
    Ok(())
}

fn label(scheme: Scheme, number: u32) -> String {
    format!("{LABEL_PREFIX}{scheme}.{number}")
}

fn parse_label(label: &[u8]) -> Option<(Scheme, u32)> {
    keyturn_files::parse_key_name(str::from_utf8(label).ok()?.strip_prefix(LABEL_PREFIX)?)
}
