//! Adds the payments in journals of releases 0.1.0 and 0.2.0 to the outbox's record.
//!
//! Those releases ignored many reference columns, so the chain lacks such references. Their results
//! files have the values. A UUID or an `EndToEndId` is imported as the payment's reference. Any other
//! value can become a reference through a later mapping, so it is imported as an *alias*, which
//! matches only a row with the same payer, payee and amount.
//!
//! The outbox replaces a damaged record silently, and the chain cannot restore imports. So a symbolic
//! link beside the record names each imported directory, from which every run imports what is missing.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use saltmarsh_api::files::sync_parent_directory;
use saltmarsh_client::outbox::{Outbox, Payment, PaymentReceipt};
use saltmarsh_client::{Participant, TransferReceipt, parse_reference};
use saltmarsh_types::{Reference, Transfer};

use super::file::PaymentFile;
use super::history::{History, find_state_path};
use super::journal::{JournalReader, get_journal_path, list_journals, list_own_journals};
use super::mapping::normalize_name;
use super::old_results::OldResults;
use super::row::{check_reference, is_absent_reference};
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
    find_state_path(participant, "imports")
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
    History::load_directory(directory, None, participant)?.copy_all_files()?;
    import
        .failures
        .into_iter()
        .next()
        .map_or(Ok(import.journal_count), Err)
}

/// Returns `input_directory`, and the linked directories that still exist.
pub fn list_directories(
    input_directory: &Path,
    participant: &Participant,
) -> Result<BTreeSet<PathBuf>> {
    let mut directories = BTreeSet::from([input_directory.canonicalize()?]);
    let link_directory = find_link_directory(participant)?;
    if !link_directory.try_exists()? {
        return Ok(directories);
    }
    for link in link_directory.read_dir()? {
        let path = link?.path();
        match path.canonicalize() {
            // The state directory has what was imported from it.
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            result => directories.extend([result.with_context(|| {
                format!(
                    "cannot follow {}, the link to an imported directory",
                    path.display()
                )
            })?]),
        }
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
    // The record has this key if it has all payments of the journal. Release 0.3.0, which omitted
    // some, used the bare digest.
    let derive_marker =
        |reader: JournalReader| derive_key(&format!("all {}", reader.compute_digest()));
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
        let mut ignored = None;
        if batches
            .list_transfers()
            .any(|transfer| transfer.reference.is_none())
        {
            match OldResults::find_ordered_file(input_path, reader.identity().payments_digest) {
                Ok(results) => ignored = Some(IgnoredColumns::new(results.file)),
                Err(error) => self.failures.push(error.context(format!(
                    "the references in columns that were ignored are unknown; once any edited results file is renamed, `saltmarsh transfer --file {}` restores the results that have them",
                    input_path.display()
                ))),
            }
        }

        let (mut receipts, mut markers) = (Vec::new(), None);
        for row in batches.list_sent_rows() {
            let transfer = row.get_transfer();
            let outcome = row
                .execution
                .map(|execution| execution.outcomes[usize::from(row.index)]);
            if outcome.is_some_and(|outcome| !outcome.is_settled()) {
                continue;
            }
            let keys = ignored
                .iter_mut()
                .filter(|_| transfer.reference.is_none())
                .flat_map(|columns| columns.derive_keys(row.row_index, transfer))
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
            receipts.extend(keys.map(build_receipt));
            markers.get_or_insert_with(|| [derive_key("aliases"), marker].map(build_receipt));
            if receipts.len() >= MAX_RECEIPTS_PER_IMPORT {
                outbox
                    .import_payments(std::mem::take(&mut receipts))
                    .await?;
            }
        }
        if let Some([alias_marker, journal_marker]) = markers {
            receipts.extend(ignored.is_some().then_some(alias_marker));
            receipts
                .extend((self.failures.len() == previous_failure_count).then_some(journal_marker));
            outbox.import_payments(receipts).await?;
        }
        Ok(())
    }
}

/// The columns of a results file, any of which can hold references.
struct IgnoredColumns {
    file: PaymentFile,
    end_to_end_column: Option<usize>,
    /// The keys that were returned.
    keys: HashSet<Reference>,
}

impl IgnoredColumns {
    fn new(file: PaymentFile) -> Self {
        let mut names = file.get_detail_names().iter();
        Self {
            end_to_end_column: names.position(|name| normalize_name(name) == "ENDTOENDID"),
            file,
            keys: HashSet::new(),
        }
    }

    /// Returns the references and aliases of a row. A reference that an earlier row had becomes an alias.
    fn derive_keys(&mut self, row_index: usize, transfer: &Transfer) -> Vec<Reference> {
        // Results that a later release restored have an ignored UUID under `reference`.
        let Some(Transfer { reference, .. }) = self.file.transfers.get(row_index) else {
            return Vec::new();
        };
        let values = self.file.list_details(row_index).enumerate();
        let values = values.filter(|(_, value)| !is_absent_reference(value));
        values
            .map(|(column, value)| {
                let is_reference = value.parse::<Reference>().is_ok()
                    || (Some(column) == self.end_to_end_column
                        && !value.contains(char::REPLACEMENT_CHARACTER));
                (parse_reference(value), is_reference)
            })
            .chain(reference.map(|reference| (reference, true)))
            .filter(|&(reference, _)| check_reference(reference).is_ok())
            .filter_map(|(reference, is_reference)| {
                let keys = is_reference.then_some(reference).into_iter();
                keys.chain([derive_alias(transfer, reference)])
                    .find(|&key| self.keys.insert(key))
            })
            .collect()
    }
}
