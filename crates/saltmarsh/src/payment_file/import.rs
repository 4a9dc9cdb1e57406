//! Adds the payments in journals of releases 0.1.0 and 0.2.0 to the outbox's record.
//!
//! Those releases ignored many reference columns, so the chain lacks such references. Their results
//! files have the values. A UUID or an `EndToEndId` is imported as the payment's reference. Any other
//! unique value can become a reference through a later mapping, so it is imported as an *alias*, which
//! matches only a row with the same payer, payee and amount.
//!
//! The outbox replaces a damaged record silently, and the chain cannot restore imports. So a symbolic
//! link beside the record names each imported directory, from which every run imports what is missing.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use saltmarsh_api::files::sync_parent_directory;
use saltmarsh_client::outbox::{Outbox, Payment, PaymentReceipt, find_state_directory};
use saltmarsh_client::{Participant, TransferReceipt, parse_reference};
use saltmarsh_types::{Digest, Reference, Transfer};

use super::file::PaymentFile;
use super::journal::{JournalReader, get_journal_path, list_journals, list_own_journals};
use super::mapping::normalize_name;
use super::results::{get_results_path, read_results};
use super::row::{check_reference, is_absent_reference, normalize_reference};
use super::state::RowState;

/// Bounds the memory and the lock time of one import into the record.
const MAX_RECEIPTS_PER_IMPORT: usize = 100_000;

/// What could not be imported.
#[derive(Default)]
pub struct Import {
    journal_count: usize,
    /// The references and aliases of rows whose batches may have executed.
    pub blocked_references: HashMap<Reference, RowState>,
    pub failures: Vec<anyhow::Error>,
}

/// Returns a key for the record that no reference from a file has, because of the NUL character.
fn derive_key(text: &str) -> Reference {
    parse_reference(&format!("\0{text}"))
}

pub fn derive_alias(transfer: &Transfer, reference: Reference) -> Reference {
    let Transfer {
        payer,
        payee,
        amount,
        ..
    } = transfer;
    derive_key(&format!("{reference} {payer} {payee} {amount}"))
}

async fn has_key(outbox: &Outbox, key: Reference) -> Result<bool> {
    Ok(outbox.find_payments(&[key]).await?[0].is_some())
}

pub async fn has_aliases(outbox: &Outbox) -> Result<bool> {
    has_key(outbox, derive_key("aliases")).await
}

pub fn build_payment(transfer: &Transfer, reference: Reference) -> Payment {
    Payment {
        reference,
        payer: transfer.payer,
        payee: transfer.payee,
        amount: transfer.amount,
    }
}

fn find_link_directory(participant: &Participant) -> Result<PathBuf> {
    let network_id = participant.client().genesis().network_id();
    let name = format!("{network_id}/participant-{}.imports", participant.id());
    Ok(find_state_directory()?.join(name))
}

fn link_directory(participant: &Participant, directory: &Path) -> Result<()> {
    let (link_directory, target) = (find_link_directory(participant)?, directory.canonicalize()?);
    let name = saltmarsh_crypto::hash_bytes(target.as_os_str().as_encoded_bytes());
    let link_path = link_directory.join(name.to_string());
    if !link_path.exists() {
        std::fs::create_dir_all(&link_directory)?;
        std::os::unix::fs::symlink(target, &link_path)?;
    }
    Ok(link_path
        .ancestors()
        .take(2)
        .try_for_each(sync_parent_directory)?)
}

/// Imports the journals of `participant` in `directory` completely or fails, and returns their number.
pub async fn import_directory(
    outbox: &Outbox,
    participant: &Participant,
    directory: &Path,
) -> Result<usize> {
    let journals = list_own_journals(directory, participant)?;
    link_directory(participant, directory)
        .with_context(|| format!("cannot link {} in the state directory", directory.display()))?;
    let import = import_missing_journals(outbox, participant, journals).await?;
    for (path, reader) in list_journals(directory)? {
        reader.with_context(|| {
            format!("cannot import {}, whose references may be paid already; make it readable, restore it, or move it to another directory", path.display())
        })?;
    }
    import
        .failures
        .into_iter()
        .next()
        .map_or(Ok(import.journal_count), Err)
}

/// Returns the directory of `input_path`, and the linked directories that still exist.
pub fn list_directories(input_path: &Path, participant: &Participant) -> Result<BTreeSet<PathBuf>> {
    let mut directories = BTreeSet::from([input_path.with_file_name(".").canonicalize()?]);
    for link in find_link_directory(participant)?
        .read_dir()
        .into_iter()
        .flatten()
    {
        directories.extend(link?.path().canonicalize());
    }
    Ok(directories)
}

pub async fn import_journals(
    outbox: &Outbox,
    participant: &Participant,
    directories: &BTreeSet<PathBuf>,
) -> Result<Import> {
    let journals = directories
        .iter()
        .map(|directory| list_own_journals(directory, participant))
        .collect::<Result<Vec<_>>>()?;
    import_missing_journals(outbox, participant, journals.into_iter().flatten()).await
}

async fn import_missing_journals(
    outbox: &Outbox,
    participant: &Participant,
    journals: impl Iterator<Item = (PathBuf, JournalReader)>,
) -> Result<Import> {
    // The record has this key if it has all payments of the journal.
    let derive_marker = |reader: JournalReader| derive_key(&reader.compute_digest().to_string());
    let (paths, markers): (Vec<_>, Vec<_>) = journals
        .map(|(path, reader)| (path, derive_marker(reader)))
        .unzip();
    let mut import = Import {
        journal_count: paths.len(),
        ..Import::default()
    };
    let receipts = outbox.find_payments(&markers).await?;
    for (index, path) in paths
        .iter()
        .enumerate()
        .filter(|&(index, _)| receipts[index].is_none())
    {
        import.import_journal(outbox, participant, path, markers[index]).await.with_context(|| {
            format!("cannot import the payments of {}, whose references may be paid already; restore its journal and results, or move them to another directory", path.display())
        })?;
    }
    Ok(import)
}

impl Import {
    async fn import_journal(
        &mut self,
        outbox: &Outbox,
        participant: &Participant,
        input_path: &Path,
        marker: Reference,
    ) -> Result<()> {
        let mut reader = JournalReader::open(&get_journal_path(input_path))?;
        let mut batches = reader.read_contents()?.old_batches;
        let previous_failure_count = self.failures.len();
        for result in batches.resolve_batches(participant).await {
            match result {
                Ok(record) => batches.apply_record(record)?,
                Err(error) => self.failures.push(error),
            }
        }
        let mut columns = Vec::new();
        if batches
            .list_transfers()
            .any(|transfer| transfer.reference.is_none())
        {
            let results_path = get_results_path(input_path);
            match read_unique_columns(&results_path, reader.identity().payments_digest) {
                Ok(unique_columns) => columns = unique_columns,
                Err(error) => self.failures.push(error.context(format!(
                    "the references in columns that were ignored are unknown; once any edited results file is renamed, `saltmarsh transfer --file {}` restores the results that have them",
                    input_path.display()
                ))),
            }
        }

        let (mut receipts, mut markers) = (Vec::new(), None);
        for row in batches.list_sent_rows() {
            let transfer = &row.batch.transfers()[usize::from(row.index)];
            let keys = columns
                .iter()
                .filter_map(|column| column.derive_key(row.row_index, transfer))
                .chain(transfer.reference);
            let Some(execution) = row.execution else {
                let state = RowState::Blocked(row.batch.key().id, row.index);
                self.blocked_references.extend(keys.map(|key| (key, state)));
                continue;
            };
            let receipt = TransferReceipt::new(row.batch.key(), execution, row.index.into());
            let build_receipt = |key| PaymentReceipt {
                payment: build_payment(transfer, key),
                receipt,
                is_repeated: true,
            };
            if receipt.outcome.is_settled() {
                receipts.extend(keys.map(build_receipt));
                markers.get_or_insert_with(|| [derive_key("aliases"), marker].map(build_receipt));
            }
            if receipts.len() >= MAX_RECEIPTS_PER_IMPORT {
                outbox
                    .import_payments(std::mem::take(&mut receipts))
                    .await?;
            }
        }
        if let Some([alias_marker, journal_marker]) = markers {
            receipts.extend((!columns.is_empty()).then_some(alias_marker));
            receipts
                .extend((self.failures.len() == previous_failure_count).then_some(journal_marker));
            outbox.import_payments(receipts).await?;
        }
        Ok(())
    }
}

/// A column of a results file that can hold references.
#[derive(Default)]
struct UniqueColumn {
    /// By row index: the reference, and whether it is only an alias.
    references: Vec<Option<(Reference, bool)>>,
}

impl UniqueColumn {
    fn derive_key(&self, row_index: usize, transfer: &Transfer) -> Option<Reference> {
        let (reference, is_alias) = self
            .references
            .get(row_index)?
            .filter(|_| transfer.reference.is_none())?;
        Some(if is_alias {
            derive_alias(transfer, reference)
        } else {
            reference
        })
    }
}

/// Fails unless the results have the payments with `expected_digest`, because rows match by index.
fn read_unique_columns(results_path: &Path, expected_digest: Digest) -> Result<Vec<UniqueColumn>> {
    // Each column with its references so far, or `None` after a repeated one.
    let mut columns = Vec::<Option<(UniqueColumn, HashSet<Reference>)>>::new();
    let mut file = PaymentFile::default();
    read_results(results_path, |row| {
        file.transfers.extend(row.get_transfer());
        // Results that this release restored have an ignored UUID under `reference`.
        let list_fields = || {
            row.list_extra_names()
                .zip(row.list_extra_fields())
                .chain([("reference", row.get_field("reference"))])
        };
        columns.resize_with(list_fields().count(), || Some(Default::default()));
        for (entry, (name, value)) in columns.iter_mut().zip(list_fields()) {
            let Some((column, references)) = entry else {
                continue;
            };
            let text = normalize_reference(value)
                .ok()
                .filter(|text| !is_absent_reference(text));
            let reference = text
                .map(parse_reference)
                .filter(|&reference| check_reference(reference).is_ok());
            let is_alias =
                value.parse::<Reference>().is_err() && normalize_name(name) != "ENDTOENDID";
            column
                .references
                .push(reference.map(|reference| (reference, is_alias)));
            if reference.is_some_and(|reference| !references.insert(reference)) {
                *entry = None;
            }
        }
        Ok(())
    })?;
    ensure!(
        [file.compute_digest(), file.compute_unreferenced_digest()].contains(&expected_digest),
        "the rows of {} were edited or sorted",
        results_path.display()
    );
    Ok(columns
        .into_iter()
        .flatten()
        .map(|(column, _)| column)
        .collect())
}
