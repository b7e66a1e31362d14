//! A session with a token, which is opened again when the token has dropped it.

use std::collections::HashMap;
use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use cryptoki::context::{CInitializeArgs, CInitializeFlags, Pkcs11};
use cryptoki::error::{Error, RvError};
use cryptoki::mechanism::Mechanism;
use cryptoki::object::{Attribute, ObjectClass, ObjectHandle};
use cryptoki::session::{Session, SessionState, UserType};
use cryptoki::types::AuthPin;
use keyturn_files::PASSPHRASE_FILE_VARIABLE;
use parking_lot::Mutex;
use zeroize::Zeroizing;

use super::TokenSettings;

const TURN_PATIENCE: Duration = Duration::from_secs(30);
/// A library that has done nothing but fail for this long is initialized again.
const FAILURE_PATIENCE: Duration = Duration::from_millis(500);

static HAS_LOADED_A_LIBRARY: AtomicBool = AtomicBool::new(false);

/// Whether this process has used a token. Its library's clean-up at exit can then crash, if a thread
/// that has called it is ending too.
pub fn has_used_a_token() -> bool {
    HAS_LOADED_A_LIBRARY.load(Relaxed)
}

/// The PIN with which this process has last logged in.
static TAKEN_PIN: Mutex<Option<Zeroizing<String>>> = Mutex::new(None);

/// Only a try could tell of any other PIN, and a token has few of those.
pub fn is_known_to_open(pin: Option<&Zeroizing<String>>) -> bool {
    TAKEN_PIN.lock().as_ref() == pin
}

pub struct Login {
    library: Pkcs11,
    settings: TokenSettings,
    /// Written when the token refuses the PIN. No PIN is tried while it exists, since a service
    /// that is restarted again and again would use up every try.
    refusal_note: Option<PathBuf>,
    /// It is not tried again even once that note is gone: a service's copy of a PIN never changes.
    refused_pin: Option<Zeroizing<String>>,
    session: Option<Session>,
    /// Private objects by label. A handle may name another object in the next session.
    handles: HashMap<String, ObjectHandle>,
    /// The first failure since the token last signed, or since the library was initialized.
    failing_since: Option<Instant>,
}

impl Login {
    /// Logs in, with the environment's passphrase as the user's PIN.
    pub fn new(settings: &TokenSettings, refusal_note: Option<PathBuf>) -> Result<Self> {
        let module = &settings.module;
        HAS_LOADED_A_LIBRARY.store(true, Relaxed);
        let library =
            Pkcs11::new(module).with_context(|| format!("cannot load {}", module.display()))?;
        let (settings, handles) = (settings.clone(), HashMap::new());
        let mut login = Self {
            library,
            settings,
            refusal_note,
            refused_pin: None,
            session: None,
            handles,
            failing_since: None,
        };
        login.session()?;
        Ok(login)
    }

    /// A session in which the user is logged in now. A token that has logged the user out reports
    /// no error to a search: it only hides the private keys.
    pub fn session(&mut self) -> Result<&Session> {
        if self.live_session().is_none() {
            self.close();
            self.session = Some(self.log_in().inspect_err(|_| self.on_failure())?);
        }
        Ok(self.session.as_ref().expect("it was opened above"))
    }

    /// The present session, if the user is still logged in there.
    pub fn live_session(&self) -> Option<&Session> {
        let state = self.session.as_ref()?.get_session_info().ok()?.session_state();
        self.session.as_ref().filter(|_| state == SessionState::RwUser)
    }

    /// Signs with the private object `label`, in a new session if the present one fails.
    pub fn sign(&mut self, label: &str, mechanism: &Mechanism, message: &[u8]) -> Result<Vec<u8>> {
        let signed = self.try_to_sign(label, mechanism, message);
        match signed {
            Ok(_) => self.failing_since = None,
            Err(_) => self.on_failure(),
        }
        signed
    }

    /// Many libraries find a token that has been away only once they are initialized again, which the
    /// next login does. That can take seconds, so one bad key beside others that sign is no cause.
    fn on_failure(&mut self) {
        if self.failing_since.get_or_insert_with(Instant::now).elapsed() >= FAILURE_PATIENCE {
            self.close();
            self.failing_since = None;
            if let Err(error) = self.library.clone().finalize() {
                tracing::debug!("cannot finalize the token's library: {}", brief(&error));
            }
        }
    }

    fn try_to_sign(
        &mut self,
        label: &str,
        mechanism: &Mechanism,
        message: &[u8],
    ) -> Result<Vec<u8>> {
        let mut dropped = None;
        if let (Some(session), Some(&key)) = (&self.session, self.handles.get(label)) {
            match session.sign(mechanism, key, message) {
                Err(error) if !is_too_long(&error) => {
                    dropped = Some(error);
                    self.close();
                }
                signed => return explain_length(signed, message),
            }
        }
        let session = self.session()?;
        let template = [Attribute::Class(ObjectClass::PRIVATE_KEY), Attribute::Label(label.into())];
        let found = session.find_objects(&template)?;
        let [key] = found[..] else { bail!("it has {} keys with the label {label}", found.len()) };
        let signed = session.sign(mechanism, key, message);
        self.handles.insert(label.to_owned(), key);
        if let Some(error) = dropped.filter(|_| signed.is_ok()) {
            tracing::warn!("opened a new session with the token: {}", brief(&error));
        }
        explain_length(signed, message)
    }

    /// Call this before objects are destroyed, since their labels and handles may be used again.
    pub fn forget_handles(&mut self) {
        self.handles.clear();
    }

    fn close(&mut self) {
        self.session = None;
        self.forget_handles();
    }

    fn log_in(&mut self) -> Result<Session> {
        let (library, TokenSettings { module, label, .. }) = (&self.library, &self.settings);
        let _turn = take_turn(module);
        if let Some(note) = self.refusal_note.as_ref().filter(|note| note.exists()) {
            bail!("the token has refused the PIN; correct the PIN, then delete {}", note.display());
        }
        let pin = keyturn_files::passphrase_from_environment(module)?;
        let pin =
            pin.with_context(|| format!("give the token's PIN in {PASSPHRASE_FILE_VARIABLE}"))?;
        ensure!(
            self.refused_pin.as_ref() != Some(&pin),
            "the PIN is still the one that the token has refused; correct it, and start the signer again"
        );
        match library.initialize(CInitializeArgs::new(CInitializeFlags::OS_LOCKING_OK)) {
            Err(Error::Pkcs11(RvError::CryptokiAlreadyInitialized, _)) => {}
            result => result?,
        }
        let mut slots = library.get_slots_with_initialized_token()?;
        slots.retain(|&slot| library.get_token_info(slot).is_ok_and(|info| info.label() == label));
        let [slot] = slots[..] else { bail!("{} tokens have the label {label:?}", slots.len()) };
        let info = library.get_token_info(slot)?;
        if let Some(note) = self.refusal_note.as_ref().filter(|_| info.user_pin_count_low()) {
            // The PIN that it refused may be this one.
            fs::write(note, "").and_then(|()| fs::remove_file(note)).with_context(|| {
                format!(
                    "the token has refused a PIN, and {} cannot be written; check the PIN, and log in \
                     once with the token's own tool",
                    note.display()
                )
            })?;
        }
        ensure!(
            !info.user_pin_final_try(),
            "one more wrong PIN would lock the token; log in once with the token's own tool"
        );
        let session = library.open_rw_session(slot)?;
        match session.login(UserType::User, Some(&AuthPin::new(pin.as_str().into()))) {
            Ok(()) => {
                *TAKEN_PIN.lock() = Some(pin);
                Ok(session)
            }
            Err(Error::Pkcs11(RvError::UserAlreadyLoggedIn, _)) => {
                TAKEN_PIN.lock().get_or_insert(pin);
                Ok(session)
            }
            Err(Error::Pkcs11(RvError::PinIncorrect, _)) => {
                let Some(note) = &self.refusal_note else { bail!("the token refuses the PIN") };
                self.refused_pin = Some(pin);
                let name = note.display();
                fs::write(note, "")
                    .with_context(|| format!("the token refuses the PIN: {name}"))?;
                bail!("the token refuses the PIN; correct the PIN, then delete {name}")
            }
            Err(error) => Err(error).context("cannot log in to the token"),
        }
    }
}

/// Keeps this machine's other logins out between the look at the tries that are left and the try.
/// The library is the one file that all users of a token share. Anyone can lock it, so the wait ends.
fn take_turn(module: &Path) -> Option<File> {
    let (file, started) = (File::open(module).ok()?, Instant::now());
    while matches!(file.try_lock(), Err(TryLockError::WouldBlock))
        && started.elapsed() < TURN_PATIENCE
    {
        thread::sleep(Duration::from_millis(10));
    }
    Some(file)
}

fn is_too_long(error: &Error) -> bool {
    matches!(error, Error::Pkcs11(RvError::DataLenRange, _))
}

fn explain_length(signed: Result<Vec<u8>, Error>, message: &[u8]) -> Result<Vec<u8>> {
    match signed {
        Err(error) if is_too_long(&error) => {
            bail!("{} bytes are more than it signs at once", message.len())
        }
        signed => signed.map_err(|error| anyhow!(brief(&error))),
    }
}

/// The library's own text for a return value is a paragraph of the standard.
fn brief(error: &Error) -> String {
    match error {
        Error::Pkcs11(value, function) => format!("C_{function:?} gave {value:?}"),
        other => other.to_string(),
    }
}
