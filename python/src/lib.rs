//! `saltmarsh._native`: bindings to `saltmarsh-client`. Results are the JSON of the HTTP
//! API, which the Python package turns into typed values.

mod client;
mod convert;
mod error;
mod executor;
mod feed;
mod interpreter_exit;
mod keys;
mod offline;
mod outbox;
mod participant;
mod receipts;

#[pyo3::pymodule]
mod _native {
    #[pymodule_export]
    use crate::client::Client;
    #[pymodule_export]
    use crate::feed::Feed;
    #[pymodule_export]
    use crate::keys::Key;
    #[pymodule_export]
    use crate::offline::{
        compute_message_digest, derive_message_salt, describe_batch, generate_batch_id,
        generate_key, list_transfers, verify_proof,
    };
    #[pymodule_export]
    use crate::outbox::Outbox;
    #[pymodule_export]
    use crate::participant::Participant;

    #[pymodule_init]
    fn initialize_module(module: &pyo3::Bound<'_, pyo3::types::PyModule>) -> pyo3::PyResult<()> {
        crate::interpreter_exit::register_exit_callback(module.py())
    }
}
