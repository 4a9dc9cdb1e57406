//! ML-DSA-44 keys in a token that implements PKCS#11 3.2, such as a hardware security module.

use std::panic::resume_unwind;
use std::sync::{Arc, Once};
use std::time::Duration;

use cryptoki::context::{CInitializeArgs, CInitializeFlags, Pkcs11};
use cryptoki::error::{Error, RvError};
use cryptoki::mechanism::Mechanism;
use cryptoki::mechanism::dsa::{HedgeType, SignAdditionalContext};
use cryptoki::object::{
    Attribute, AttributeType, KeyType, MlDsaParameterSetType, ObjectClass, ObjectHandle,
};
use cryptoki::session::{Session, UserType};
use cryptoki::slot::Slot;
use cryptoki::types::AuthPin;
use parking_lot::Mutex;
use saltmarsh_crypto::{PublicKey, Scheme};

use super::exit_guard::{register_exit_handler, run_before_exit};
use super::{Pkcs11Uri, REJECTED_PIN, Signer, SignerError};
use crate::ConfigError;

type Result<T, E = SignerError> = std::result::Result<T, E>;

/// How long a signature waits for the session. A call of the module cannot be cancelled.
const SESSION_TIMEOUT: Duration = Duration::from_secs(10);

/// Signs through one session, which it opens again after a failure or while a call blocks.
pub struct Pkcs11Signer {
    public_key: PublicKey,
    token: Replaceable<Token>,
    /// It never has a session.
    template: Mutex<Token>,
    /// A module can register its exit handler as late as in the first signature.
    exit_handler: Once,
}

/// A value that is used by one thread at a time, and replaced if a thread blocks while using it.
struct Replaceable<T>(Mutex<Arc<Mutex<T>>>);

impl<T> Replaceable<T> {
    fn new(value: T) -> Self {
        Self(Mutex::new(Arc::new(Mutex::new(value))))
    }

    fn use_value<R>(
        &self,
        timeout: Duration,
        create_value: impl Fn() -> T,
        operation: impl FnOnce(&mut T) -> R,
    ) -> R {
        loop {
            let value = self.0.lock().clone();
            if let Some(mut guard) = value.try_lock_for(timeout) {
                return operation(&mut guard);
            }
            let mut current = self.0.lock();
            if Arc::ptr_eq(&current, &value) {
                *current = Arc::new(Mutex::new(create_value()));
            }
        }
    }
}

impl Pkcs11Signer {
    pub fn open(uri: Pkcs11Uri, pin: &str) -> Result<Self, ConfigError> {
        Self::from_token(|| Token::new(uri, pin))
    }

    /// Generates the key pair that `uri` names. The token never exports its secret key.
    pub fn generate(uri: Pkcs11Uri, pin: &str) -> Result<Self, ConfigError> {
        Self::from_token(|| {
            Token::new(uri, pin).and_then(|mut token| token.generate_key_pair().map(|()| token))
        })
    }

    fn from_token(open_token: impl FnOnce() -> Result<Token> + Send) -> Result<Self, ConfigError> {
        let signer = run_on_temporary_thread(|| {
            let mut token = open_token()?;
            Ok(Self {
                public_key: token.read_public_key()?,
                template: Mutex::new(token.clone_without_session()),
                token: Replaceable::new(token),
                exit_handler: Once::new(),
            })
        });
        register_exit_handler();
        signer.map_err(|reason| ConfigError::Key(format!("cannot use the PKCS#11 key: {reason}")))
    }
}

impl Signer for Pkcs11Signer {
    fn public_key(&self) -> &PublicKey {
        &self.public_key
    }

    fn sign_message(&self, message: &[u8]) -> Result<Vec<u8>> {
        let create_token = || self.template.lock().clone_without_session();
        let signature = run_on_temporary_thread(|| {
            self.token
                .use_value(SESSION_TIMEOUT, create_token, |token| {
                    let had_session = token.session.is_some();
                    match token.sign_message(message) {
                        Err(_) if had_session => token.sign_message(message),
                        result => result,
                    }
                })
        })?;
        self.exit_handler.call_once(register_exit_handler);
        Ok(signature)
    }
}

/// Returns the result of `operation` after its thread has run all thread-local destructors.
///
/// A module may register such destructors, as OpenSSL does. On a pool's thread they can run during
/// the exit of the process, after the module's exit handler has freed their data.
fn run_on_temporary_thread<T: Send>(operation: impl FnOnce() -> Result<T> + Send) -> Result<T> {
    let result = run_before_exit(|| {
        std::thread::scope(|scope| {
            let thread = std::thread::Builder::new().spawn_scoped(scope, operation)?;
            // Unlike the end of the scope, `join` waits for the destructors.
            thread.join().unwrap_or_else(|panic| resume_unwind(panic))
        })
    });
    result.ok_or("the process exits")?
}

struct Token {
    module: Pkcs11,
    uri: Arc<Pkcs11Uri>,
    /// `None` once the token has rejected it, because further attempts would lock the token.
    pin: Arc<Mutex<Option<AuthPin>>>,
    /// With the handle of the secret key.
    session: Option<(Session, ObjectHandle)>,
}

impl Drop for Token {
    /// Closing the session calls the module.
    fn drop(&mut self) {
        run_before_exit(|| self.session = None);
        std::mem::forget(self.session.take());
    }
}

impl Token {
    fn new(uri: Pkcs11Uri, pin: &str) -> Result<Self> {
        let path = str::from_utf8(uri.get_attribute("module-path").unwrap_or_default())?;
        let module =
            Pkcs11::new(path).map_err(|error| format!("cannot load the module {path}: {error}"))?;
        match module.initialize(CInitializeArgs::new(CInitializeFlags::OS_LOCKING_OK)) {
            // Other code of the process may share the module, so it is never finalized or unloaded.
            Ok(()) => std::mem::forget(module.clone()),
            Err(Error::Pkcs11(RvError::CryptokiAlreadyInitialized, _)) => {}
            Err(error) => return Err(error.into()),
        }
        Ok(Self {
            module,
            uri: Arc::new(uri),
            pin: Arc::new(Mutex::new(Some(pin.into()))),
            session: None,
        })
    }

    fn clone_without_session(&self) -> Self {
        Self {
            module: self.module.clone(),
            uri: self.uri.clone(),
            pin: self.pin.clone(),
            session: None,
        }
    }

    fn find_slot(&self) -> Result<Slot> {
        let (mut slots, mut labels) = (Vec::new(), Vec::new());
        for slot in self.module.get_slots_with_initialized_token()? {
            let info = self.module.get_token_info(slot)?;
            let fields = [
                ("token", info.label()),
                ("manufacturer", info.manufacturer_id()),
                ("model", info.model()),
                ("serial", info.serial_number()),
            ];
            let is_match = fields.iter().all(|(name, actual)| {
                self.uri
                    .get_attribute(name)
                    .is_none_or(|expected| expected == actual.as_bytes())
            });
            slots.extend(is_match.then_some(slot));
            labels.push(info.label().to_owned());
        }
        match slots[..] {
            [slot] => Ok(slot),
            _ => Err(format!(
                "{} of the tokens {labels:?} match the URI, expected 1",
                slots.len()
            )
            .into()),
        }
    }

    fn log_in(&mut self, session: &Session) -> Result<()> {
        // The lock keeps other sessions from sending the PIN while its result is pending.
        let mut pin = self.pin.lock();
        match session.login(UserType::User, Some(pin.as_ref().ok_or(REJECTED_PIN)?)) {
            Ok(()) | Err(Error::Pkcs11(RvError::UserAlreadyLoggedIn, _)) => Ok(()),
            Err(Error::Pkcs11(
                RvError::PinIncorrect | RvError::PinInvalid | RvError::PinLenRange,
                _,
            )) => {
                *pin = None;
                Err(REJECTED_PIN.into())
            }
            Err(error) => Err(error.into()),
        }
    }

    /// Returns `attributes` with the label and the ID that the URI has.
    fn build_template(&self, attributes: &[Attribute]) -> Vec<Attribute> {
        let label = self
            .uri
            .get_attribute("object")
            .map(|label| Attribute::Label(label.into()));
        let id = self
            .uri
            .get_attribute("id")
            .map(|id| Attribute::Id(id.into()));
        attributes.iter().cloned().chain(label).chain(id).collect()
    }

    fn find_key(&self, session: &Session, class: ObjectClass) -> Result<ObjectHandle> {
        let template =
            self.build_template(&[Attribute::Class(class), Attribute::KeyType(KeyType::ML_DSA)]);
        match session.find_objects(&template)?[..] {
            [key] => Ok(key),
            ref keys => Err(format!(
                "{} ML-DSA objects of class {class} match the URI, expected 1",
                keys.len()
            )
            .into()),
        }
    }

    fn take_session(&mut self) -> Result<(Session, ObjectHandle)> {
        if let Some(session) = self.session.take() {
            return Ok(session);
        }
        let session = self.module.open_ro_session(self.find_slot()?)?;
        self.log_in(&session)?;
        let secret_key = self.find_key(&session, ObjectClass::PRIVATE_KEY)?;
        Ok((session, secret_key))
    }

    fn read_public_key(&mut self) -> Result<PublicKey> {
        let (session, secret_key) = self.take_session()?;
        let public_key = self.find_key(&session, ObjectClass::PUBLIC_KEY)?;
        let attributes = session.get_attributes(public_key, &[AttributeType::Value])?;
        self.session = Some((session, secret_key));
        match &attributes[..] {
            [Attribute::Value(bytes)] => Ok(PublicKey::decode(Scheme::ml_dsa44(), bytes)?),
            _ => Err("the public key has no CKA_VALUE".into()),
        }
    }

    fn sign_message(&mut self, message: &[u8]) -> Result<Vec<u8>> {
        let (session, secret_key) = self.take_session()?;
        let mechanism = Mechanism::MlDsa(SignAdditionalContext::new(HedgeType::Preferred, None));
        let signature = session.sign(&mechanism, secret_key, message)?;
        self.session = Some((session, secret_key));
        Ok(signature)
    }

    fn generate_key_pair(&mut self) -> Result<()> {
        let session = self.module.open_rw_session(self.find_slot()?)?;
        self.log_in(&session)?;
        if !session.find_objects(&self.build_template(&[]))?.is_empty() {
            return Err("an object that matches the URI exists".into());
        }
        let public_template = self.build_template(&[
            Attribute::Token(true),
            Attribute::Verify(true),
            Attribute::ParameterSet(MlDsaParameterSetType::ML_DSA_44.into()),
        ]);
        let secret_template = self.build_template(&[
            Attribute::Token(true),
            Attribute::Sign(true),
            Attribute::Private(true),
            Attribute::Sensitive(true),
            Attribute::Extractable(false),
        ]);
        session.generate_key_pair(
            &Mechanism::MlDsaKeyPairGen,
            &public_template,
            &secret_template,
        )?;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn temporary_thread_runs_its_destructors_before_the_result_is_returned() {
        static IS_DESTROYED: Mutex<bool> = Mutex::new(false);
        struct ModuleState;
        impl Drop for ModuleState {
            fn drop(&mut self) {
                std::thread::sleep(Duration::from_millis(50));
                *IS_DESTROYED.lock() = true;
            }
        }
        thread_local!(static MODULE_STATE: ModuleState = const { ModuleState });
        let result = run_on_temporary_thread(|| MODULE_STATE.with(|_| Ok(7)));
        assert_eq!((result.unwrap(), *IS_DESTROYED.lock()), (7, true));
    }

    #[test]
    fn replaces_a_value_once_while_its_user_blocks() {
        let (value, timeout) = (Replaceable::new(0), Duration::from_millis(1));
        let read_value = |replacement| value.use_value(timeout, || replacement, |actual| *actual);
        assert_eq!(read_value(1), 0);
        let results = value.use_value(timeout, || 2, |_| [read_value(3), read_value(4)]);
        assert_eq!((results, read_value(5)), ([3, 3], 3));
    }
}
