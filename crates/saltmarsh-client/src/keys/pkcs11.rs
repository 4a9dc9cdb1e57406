//! ML-DSA-44 keys in a token that implements PKCS#11 3.2, such as a hardware security module.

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

use super::{Pkcs11Uri, Signer, SignerError};
use crate::ConfigError;

type Result<T, E = SignerError> = std::result::Result<T, E>;

/// Signs through one session, which it opens again after a failure.
pub struct Pkcs11Signer {
    public_key: PublicKey,
    token: Mutex<Token>,
}

impl Pkcs11Signer {
    pub fn open(uri: Pkcs11Uri, pin: &str) -> Result<Self, ConfigError> {
        Self::from_token(Token::new(uri, pin))
    }

    /// Generates the key pair that `uri` names. The token never exports its secret key.
    pub fn generate(uri: Pkcs11Uri, pin: &str) -> Result<Self, ConfigError> {
        Self::from_token(
            Token::new(uri, pin).and_then(|mut token| token.generate_key_pair().map(|()| token)),
        )
    }

    fn from_token(token: Result<Token>) -> Result<Self, ConfigError> {
        let signer = token.and_then(|mut token| {
            Ok(Self {
                public_key: token.read_public_key()?,
                token: Mutex::new(token),
            })
        });
        signer.map_err(|reason| ConfigError::Key(format!("cannot use the PKCS#11 key: {reason}")))
    }
}

impl Signer for Pkcs11Signer {
    fn public_key(&self) -> &PublicKey {
        &self.public_key
    }

    fn sign_message(&self, message: &[u8]) -> Result<Vec<u8>> {
        let mut token = self.token.lock();
        let had_session = token.session.is_some();
        match token.sign_message(message) {
            Err(_) if had_session => token.sign_message(message),
            result => result,
        }
    }
}

struct Token {
    module: Pkcs11,
    uri: Pkcs11Uri,
    /// `None` once the token has rejected it, because further attempts would lock the token.
    pin: Option<AuthPin>,
    /// With the handle of the secret key.
    session: Option<(Session, ObjectHandle)>,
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
            uri,
            pin: Some(pin.into()),
            session: None,
        })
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
        const REJECTED_PIN: &str = "the token has rejected the PIN";
        match session.login(UserType::User, Some(self.pin.as_ref().ok_or(REJECTED_PIN)?)) {
            Ok(()) | Err(Error::Pkcs11(RvError::UserAlreadyLoggedIn, _)) => Ok(()),
            Err(Error::Pkcs11(
                RvError::PinIncorrect | RvError::PinInvalid | RvError::PinLenRange,
                _,
            )) => {
                self.pin = None;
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
