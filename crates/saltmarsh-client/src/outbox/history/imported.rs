//! Keeps the imported payments in the record, also after that was replaced.

use std::collections::BTreeSet;
use std::path::Path;

use saltmarsh_api::Cursor;
use saltmarsh_api::files::{FileError, replace_private_file};
use saltmarsh_types::Height;

use super::{History, PAYMENTS_EXTENSION};
use crate::outbox::anchor::Anchor;
use crate::outbox::error::OutboxError;
use crate::outbox::payment::PaymentReceipt;
use crate::outbox::record::{BlockListing, Snapshot};

fn derive_import_id(path: &Path) -> u64 {
    let name = path.file_name().unwrap_or_default();
    let digest = saltmarsh_crypto::hash_bytes(name.as_encoded_bytes());
    u64::from_be_bytes(std::array::from_fn(|index| digest.0[index]))
}

impl History {
    pub fn import_payments(&self, payments: &[PaymentReceipt]) -> Result<(), OutboxError> {
        if !payments.is_empty() {
            let result = self.imports.write_items(PAYMENTS_EXTENSION, payments);
            result.map_err(|error| error.add_path(&self.imports.path))?;
        }
        self.load_imports()
    }

    /// Lists the imported transfers above `start_height`. A file is written before the record has its
    /// payments, so during a transaction of the record this covers all of the record's imports.
    pub fn list_import_cursors(
        &self,
        start_height: Height,
    ) -> Result<BTreeSet<Cursor>, OutboxError> {
        let mut cursors = BTreeSet::new();
        for path in self.imports.list_files(PAYMENTS_EXTENSION)? {
            let payments: Vec<PaymentReceipt> = self.imports.read_items(&path)?;
            let payments = payments
                .iter()
                .filter(|payment| payment.height() > start_height);
            cursors.extend(payments.map(|payment| payment.receipt.cursor));
        }
        Ok(cursors)
    }

    /// Adds the imported payments that the record lacks.
    pub(super) fn load_imports(&self) -> Result<(), OutboxError> {
        let mut writer = self.writer.lock();
        // A record has no lasting salt before its first write.
        writer.add_payments(&[], |_, _| {})?;
        loop {
            let Snapshot { metadata, salt, .. } = writer.find_payments(&[])?;
            let mut paths = self.imports.list_files(PAYMENTS_EXTENSION)?;
            paths.retain(|path| !metadata.import_ids.contains(&derive_import_id(path)));
            if paths.is_empty() {
                self.view.lock().complete_imports = Some((salt, metadata.import_ids.len()));
                return Ok(());
            }
            for path in paths {
                let payments: Vec<PaymentReceipt> = self.imports.read_items(&path)?;
                writer.add_payments(&payments, |_, metadata| {
                    metadata.import_ids.insert(derive_import_id(&path));
                    // The payments can be of two chains, so the highest block does not cover the others.
                    metadata.tips.extend(payments.iter().map(Anchor::from));
                })?;
            }
        }
    }

    /// Returns every block that the record names.
    ///
    /// The first call also saves the imports that release 0.3.0 kept only in the record, beside
    /// links to their directories. They are among the payments below `log_start`.
    pub fn list_blocks(&self, log_start: Height) -> Result<BlockListing, OutboxError> {
        let exists = |path: &Path| {
            path.try_exists()
                .map_err(|error| FileError::io("read", path, error))
        };
        let marker_path = self.imports.path.join("saved-from-record");
        let should_save =
            exists(&self.imports.path.with_extension("imports"))? && !exists(&marker_path)?;
        let blocks = self.writer.lock().list_blocks(|mut payments| {
            if should_save {
                payments.retain(|payment| payment.height() < log_start);
                self.imports.write_items(PAYMENTS_EXTENSION, &payments)?;
            }
            Ok(())
        })?;
        if should_save && exists(&self.imports.path)? {
            replace_private_file(&marker_path, &[])?;
        }
        Ok(blocks)
    }
}
