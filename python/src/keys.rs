//! Keys that Rust opens, and signers that Python implements.

use std::cell::Cell;
use std::path::PathBuf;
use std::sync::Arc;

use pyo3::exceptions::{PyException, PyTypeError};
use pyo3::prelude::*;
use saltmarsh_client::keys::{Passphrase, SignerError, load_signer, sign_and_verify};
use saltmarsh_client::types::json::format_public_key;
use saltmarsh_client::{ConfigError, PublicKey, Signer};

use crate::convert::parse_public_key;
use crate::error::{IntoException, build_config_error};
use crate::interpreter_exit::attach_before_exit;

/// A key file or a PKCS#11 URI, opened with its passphrase or PIN.
#[pyclass(frozen, module = "saltmarsh._native")]
pub struct Key(Arc<dyn Signer>);

#[pymethods]
impl Key {
    #[new]
    #[pyo3(signature = (location, passphrase=None))]
    fn new(py: Python<'_>, location: PathBuf, passphrase: Option<String>) -> PyResult<Self> {
        let passphrase = passphrase.map(Passphrase::new).ok_or_else(|| {
            ConfigError::Key(
                "the key needs a passphrase or PIN; use Key(location, passphrase)".into(),
            )
        });
        py.detach(|| load_signer(&location, || passphrase))
            .map(Self)
            .map_err(build_config_error)
    }

    #[getter]
    fn get_public_key(&self) -> String {
        format_public_key(self.0.public_key())
    }

    fn sign_message(&self, py: Python<'_>, message: &[u8]) -> PyResult<Vec<u8>> {
        let result = py.detach(|| sign_and_verify(&self.0, message));
        result.map(Vec::from).map_err(IntoException::into_exception)
    }
}

thread_local! {
    /// The `KeyboardInterrupt` or `SystemExit` that ended this thread's last call of a Python signer.
    pub static SIGNER_INTERRUPT: Cell<Option<PyErr>> = const { Cell::new(None) };
}

struct PythonSigner {
    public_key: PublicKey,
    sign_message: Py<PyAny>,
}

impl Signer for PythonSigner {
    fn public_key(&self) -> &PublicKey {
        &self.public_key
    }

    fn sign_message(&self, message: &[u8]) -> Result<Vec<u8>, SignerError> {
        let result = attach_before_exit(|py| {
            let signature = self.sign_message.bind(py).call1((message,));
            signature
                .and_then(|value| value.extract::<Vec<u8>>())
                .map_err(|error| {
                    let message = error.to_string();
                    SIGNER_INTERRUPT
                        .set((!error.is_instance_of::<PyException>(py)).then_some(error));
                    message
                })
        });
        Ok(result.ok_or("the interpreter is shutting down")??)
    }
}

/// Converts a `saltmarsh.Signer`, or the path of an unencrypted key file.
pub fn extract_signer(value: &Bound<'_, PyAny>) -> PyResult<Arc<dyn Signer>> {
    if let Ok(key) = value.cast::<Key>() {
        return Ok(key.get().0.clone());
    }
    if let Ok(path) = value.extract() {
        return Ok(Key::new(value.py(), path, None)?.0);
    }
    let public_key = value
        .getattr("public_key")
        .and_then(|text| text.extract::<String>());
    let (Ok(public_key), Ok(sign_message)) = (public_key, value.getattr("sign_message")) else {
        return Err(PyTypeError::new_err(
            "a Signer needs the str attribute public_key and the method sign_message",
        ));
    };
    Ok(Arc::new(PythonSigner {
        public_key: parse_public_key(&public_key)?,
        sign_message: sign_message.unbind(),
    }))
}
