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
    /// By the hash of an ID: its line, and whether that transaction has a UETR.
    /// A collision causes only a refusal, which the next command does not repeat.
    id_lines: HashMap<u64, (usize, bool)>,
    hasher: RandomState,
}

impl RepetitionChecker {
    pub fn add_transaction(&mut self, transaction: &Element, row: &Row) -> Result<()> {
        let (transfer, line_number) = (&row.transfer, row.line_number);
        // A return has no UETR of its own, so the original one reveals its repetition.
        let uetr = transfer.reference.or(transfer.options.original_reference);
        if let Some(uetr) = uetr
            && let Some(other_line) = self.uetr_lines.insert(uetr, line_number)
        {
            bail!("UETR {uetr} is also in the transaction on line {other_line}");
        }
        let (has_uetr, mut has_unique_id) = (uetr.is_some(), uetr.is_some());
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
                // Two different UETRs are better evidence than an equal ID.
                if let Some((other_line, has_other_uetr)) =
                    self.id_lines.insert(key, (line_number, has_uetr))
                    && !(has_uetr && has_other_uetr)
                {
                    bail!("{path} {id:?} is also in the transaction on line {other_line}");
                }
            }
        }
        // Customers reuse the other IDs, so those identify a transaction only with all of its content.
        if !has_unique_id && !list_ids(transaction).into_iter().all(is_missing_value) {
            let key = (self.hasher).hash_one((transaction, transfer.payer, row.execution_time));
            if let Some((other_line, _)) = self.id_lines.insert(key, (line_number, false)) {
                bail!(
                    "its IDs and all other values are also in the transaction on line {other_line}; give each payment its own EndToEndId"
                );
            }
        }
        Ok(())
    }
}
