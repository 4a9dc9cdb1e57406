//! Adds the payments in journals of releases 0.1.0 and 0.2.0 to the outbox's record.
//!
//! Those releases ignored many reference columns, so the chain lacks such references. Their results
//! files have the values. A UUID or an `EndToEndId` is imported as the payment's reference. Any other
//! value can become a reference through a later mapping, so it is imported as an *alias*, which
//! matches only a row with the same payer, payee and amount.
//!
//! A symbolic link beside the record names each imported directory, from which every run imports
//! what is missing, such as a batch that had no result.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use saltmarsh_api::files::sync_parent_directory;
use saltmarsh_client::outbox::{Outbox, Payment, PaymentReceipt};
use saltmarsh_client::{Participant, TransferReceipt, parse_reference};
use saltmarsh_types::{BatchId, Reference, Transfer};

use super::file::PaymentFile;
use super::history::{History, find_state_path};
use super::journal::{JournalReader, get_journal_path, list_journals, list_own_journals};
use super::mapping::normalize_name;
use super::old_batches::OldBatches;
use super::old_results::{OldResults, describe_missing_results};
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
    build_payment(transfer, reference).derive_alias()
}

async fn has_key(outbox: &Outbox, key: Reference) -> Result<bool> {
    Ok(outbox.find_payments(&[key]).await?[0].is_some())
}

pub async fn has_aliases(outbox: &Outbox) -> Result<bool> {
    has_key(outbox, derive_key("aliases")).await
}

/// Fails if release 0.1.0 or 0.2.0 may have paid `payment` from a row that had its reference only
/// as an alias, or in a batch without a result. The outbox recognizes neither.
pub async fn check_imported_aliases(
    outbox: &Outbox,
    participant: &Participant,
    payment: Payment,
) -> Result<()> {
    if !find_link_directory(participant)?.try_exists()? {
        return Ok(());
    }
    let directories = list_linked_directories(participant)?;
    let import = import_journals(outbox, participant, &directories).await?;
    let transfer = Transfer::from(payment);
    let keys = [
        payment.reference,
        derive_alias(&transfer, payment.reference),
    ];
    let receipts = outbox.find_payments(&keys).await?;
    let find_settled =
        |index: usize| receipts[index].filter(|paid| paid.receipt.outcome.is_settled());
    let blocked = keys
        .iter()
        .find_map(|key| import.blocked_references.get(key)?.get_position());
    let batch_id = find_settled(1).map(|paid| paid.receipt.batch_key.id);
    match batch_id.or(blocked.map(|(batch_id, _)| batch_id)) {
        Some(batch_id) if find_settled(0).is_none() => bail!(
            "batch {batch_id} of an earlier release's payment file has this payer, payee and amount, from a row with this reference in one of its columns; see `saltmarsh batch {batch_id}`. Another payment needs another reference"
        ),
        _ => Ok(()),
    }
}

/// Fails if the chain no longer has a result in `batches`, which can be those of two chains. The outbox
/// discards an imported receipt whose block was reversed.
pub async fn check_executions(
    outbox: &Outbox,
    file: &PaymentFile,
    batches: &OldBatches,
) -> Result<()> {
    let mut receipts = BTreeMap::new();
    for row in batches.list_sent_rows() {
        let receipt = row
            .get_receipt()
            .map(|receipt| (receipt, row.get_transfer().to_owned()));
        receipts.extend(receipt.map(|receipt| (row.batch.key().id, receipt)));
    }
    let mut receipts = Vec::from_iter(receipts.into_iter().map(|(id, (receipt, transfer))| {
        build_receipt(&transfer, derive_key(&format!("executed {id}")), receipt)
    }));
    retain_unknown_receipts(outbox, &mut receipts).await?;
    if !receipts.is_empty() {
        outbox.import_payments(receipts.clone()).await?;
        retain_unknown_receipts(outbox, &mut receipts).await?;
    }
    let reversed_id = match receipts.first() {
        Some(paid) => Some(paid.receipt.batch_key.id),
        None => find_reversed_first_payment(outbox, file, batches).await?,
    };
    match reversed_id {
        Some(batch_id) => bail!(
            "a restart of the network has reversed batch {batch_id}, which the journal lists as final. Compare the rows with `saltmarsh statement`, and pay only the unpaid ones from another file, with --allow-duplicate"
        ),
        None => Ok(()),
    }
}

async fn retain_unknown_receipts(
    outbox: &Outbox,
    receipts: &mut Vec<PaymentReceipt>,
) -> Result<()> {
    if !receipts.is_empty() {
        let keys = Vec::from_iter(receipts.iter().map(|paid| paid.payment.reference));
        let mut results = outbox.find_payments(&keys).await?.into_iter();
        receipts.retain(|_| results.next().flatten().is_none());
    }
    Ok(())
}

/// Returns a batch of another file that paid a row of `file` first, if the chain lacks its reference.
async fn find_reversed_first_payment(
    outbox: &Outbox,
    file: &PaymentFile,
    batches: &OldBatches,
) -> Result<Option<BatchId>> {
    let rows = batches.list_states().filter_map(|(index, state)| {
        let receipt = state.get_receipt().filter(|receipt| receipt.is_repeated)?;
        let position = (receipt.batch_id, receipt.height);
        Some((file.transfers.get(index)?.reference?, position))
    });
    let (references, positions): (Vec<_>, Vec<_>) = rows.unzip();
    if references.is_empty() {
        return Ok(None);
    }
    let results = outbox.find_payments(&references).await?;
    let gap_end = outbox.get_gap_end().await?;
    let mut rows = positions.into_iter().zip(results);
    Ok(rows.find_map(|((batch_id, height), found)| {
        let is_settled = found.is_some_and(|paid| paid.receipt.outcome.is_settled());
        (!is_settled && height > gap_end).then_some(batch_id)
    }))
}

fn build_receipt(transfer: &Transfer, key: Reference, receipt: TransferReceipt) -> PaymentReceipt {
    PaymentReceipt {
        payment: build_payment(transfer, key),
        receipt,
        is_repeated: true,
    }
}

pub fn build_payment(transfer: &Transfer, reference: Reference) -> Payment {
    Payment {
        reference,
        payer: transfer.payer,
        payee: transfer.payee,
        amount: transfer.amount,
    }
}

/// The directory exists if the record can have aliases.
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
    let mut history = History::load_directory(directory, None, participant)?;
    history.recover_generated_rows(outbox, participant).await?;
    let unknown_files = history
        .files
        .values()
        .filter(|file| file.entry.manifest.is_none());
    let (mut unknown_names, directory) = (
        unknown_files.map(|file| file.get_name()),
        directory.canonicalize()?,
    );
    let unknown_name = unknown_names.find(|name| Path::new(name).parent() == Some(&directory));
    history.copy_all_files()?;
    if let Some(name) = unknown_name {
        bail!("{}", describe_missing_results(&name));
    }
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
    let mut directories = list_linked_directories(participant)?;
    directories.insert(input_directory.canonicalize()?);
    Ok(directories)
}

fn list_linked_directories(participant: &Participant) -> Result<BTreeSet<PathBuf>> {
    let mut directories = BTreeSet::new();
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
        for batch_id in batches.list_expired_ids() {
            outbox.release_old_batch(batch_id).await?;
        }
        let mut ignored = None;
        if batches
            .list_transfers()
            .any(|transfer| transfer.reference.is_none())
        {
            std::fs::create_dir_all(find_link_directory(participant)?)?;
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
            let receipt = row.get_receipt();
            if receipt.is_some_and(|receipt| !receipt.outcome.is_settled()) {
                continue;
            }
            let keys = ignored
                .iter_mut()
                .filter(|_| transfer.reference.is_none())
                .flat_map(|columns| columns.derive_keys(row.row_index, transfer))
                .chain(transfer.reference);
            let Some(receipt) = receipt else {
                let state = RowState::Blocked(row.batch.key().id, row.index);
                self.blocked_references.extend(keys.map(|key| (key, state)));
                continue;
            };
            let build_receipt = |key| build_receipt(transfer, key, receipt);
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
