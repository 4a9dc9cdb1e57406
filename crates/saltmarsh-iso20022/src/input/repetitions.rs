//! Refuses a transaction that its message lists twice.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};

use anyhow::{Result, bail};
use saltmarsh_payment_file::input::{Row, is_missing_value};
use saltmarsh_types::Reference;

use super::transaction::list_ids;
use super::xml::Element;

#[derive(Default)]
pub struct RepetitionChecker {
    uetr_lines: HashMap<Reference, usize>,
    /// By the hash of an ID. A collision causes only a refusal, which the next command does not repeat.
    id_lines: HashMap<u64, usize>,
    hasher: RandomState,
}

impl RepetitionChecker {
    pub fn add_transaction(&mut self, transaction: &Element, row: &Row) -> Result<()> {
        let (transfer, line_number) = (&row.transfer, row.line_number);
        // A return has no UETR of its own, so the original one reveals its repetition.
        if let Some(uetr) = transfer.reference.or(transfer.options.original_reference) {
            return match self.uetr_lines.insert(uetr, line_number) {
                Some(other_line) => {
                    bail!("UETR {uetr} is also in the transaction on line {other_line}")
                }
                None => Ok(()),
            };
        }
        let mut has_unique_id = false;
        // Each of these is unique only among those of the bank that has assigned it.
        for (path, account) in [
            ("PmtId/TxId", transfer.payer),
            ("RtrId", transfer.payer),
            ("OrgnlTxId", transfer.payee),
        ] {
            if let Some(id) = transaction
                .find_text(path)?
                .filter(|id| !is_missing_value(id))
            {
                has_unique_id = true;
                let key = self.hasher.hash_one((path, id, account));
                if let Some(other_line) = self.id_lines.insert(key, line_number) {
                    bail!("{path} {id:?} is also in the transaction on line {other_line}");
                }
            }
        }
        // Customers reuse the other IDs, so those identify a transaction only with all of its content.
        if !has_unique_id && !list_ids(transaction).into_iter().all(is_missing_value) {
            let key = (self.hasher).hash_one((transaction, transfer.payer, row.execution_time));
            if let Some(other_line) = self.id_lines.insert(key, line_number) {
                bail!(
                    "its IDs and all other values are also in the transaction on line {other_line}; give each payment its own EndToEndId"
                );
            }
        }
        Ok(())
    }
}
