//! Recovers the rows of runs of releases up to 0.3.0, which only their results files have. The first
//! run that sees them stores them as manifests in the state directory.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use jiff::Timestamp;
use saltmarsh_client::Participant;
use saltmarsh_client::outbox::{Outbox, PAYMENTS_PER_BATCH};
use saltmarsh_types::{Digest, Height, Reference};

use super::admission::build_identity;
use super::date::find_latest_reading;
use super::file::{PaymentFile, TimeRange, compute_unordered_digest};
use super::history::History;
use super::instruction::{Instruction, derive_first_reference};
use super::journal::{Contents, Entry, Identity, get_journal_path};
use super::manifest::{Claim, encode_rows};
use super::results::{find_results_path, get_results_path, read_results};
use super::state::{RowReceipt, RowState};

#[derive(Default)]
pub struct OldResults {
    pub file: PaymentFile,
    claims: Vec<Claim>,
}

impl OldResults {
    fn read_file(path: &Path) -> Result<Self> {
        let (mut file, mut claims) = (PaymentFile::default(), Vec::new());
        read_results(path, |row| {
            if claims.is_empty() {
                file.set_extra_names(row.list_extra_names().map(Into::into).collect());
            }
            let transfer = row.get_transfer();
            file.transfers
                .push(transfer.with_context(|| format!("{} was edited", path.display()))?);
            file.extra_fields.extend(row.list_extra_fields());
            claims.push(match (row.get_field("status"), row.get_position()) {
                ("rejected", _) => row.get_rejection().map_or(Claim::Unpaid, Claim::Rejected),
                ("unconfirmed", _) => Claim::Unpaid,
                (_, Some((batch_id, index))) => Claim::Position(batch_id, index),
                _ => Claim::Open,
            });
            Ok(())
        })?;
        Ok(Self { file, claims })
    }

    /// Returns the results of `input_path` for which `is_expected` holds, under any of their names.
    fn find_file(input_path: &Path, is_expected: impl Fn(&PaymentFile) -> bool) -> Result<Self> {
        let read_expected = |path: PathBuf| {
            let results = Self::read_file(&path)?;
            ensure!(
                is_expected(&results.file),
                "the rows of {} were edited or sorted",
                path.display()
            );
            Ok(results)
        };
        read_expected(get_results_path(input_path)).or_else(|error| {
            ["results.csv", "previous-results.csv"]
                .into_iter()
                .find_map(|extension| read_expected(input_path.with_extension(extension)).ok())
                .ok_or(error)
        })
    }

    /// Returns the results that have the payments with `digest` in their original order.
    pub fn find_ordered_file(input_path: &Path, digest: Digest) -> Result<Self> {
        Self::find_file(input_path, |file| {
            [file.compute_digest(), file.compute_unreferenced_digest()].contains(&digest)
        })
    }
}

/// Whether `file` has the details with which release 0.1.0 or 0.2.0 paid it. Its journals lack them,
/// and its results lack the titles, so where those matter the file must be older than the journal.
pub fn matches_old_run(input_path: &Path, file: &PaymentFile) -> Result<bool> {
    let results_path = find_results_path(input_path)?;
    let (mut row_count, mut is_equal) = (0, true);
    if results_path.try_exists()? {
        read_results(&results_path, |row| {
            // The release can have ignored the column of a reference, and then copied it.
            let has_reference = |reference| {
                file.has_text_reference[row_count]
                    || row.get_reference() == Some(reference)
                    || row
                        .list_extra_fields()
                        .any(|value| value.parse() == Ok(reference))
            };
            is_equal &= row_count < file.transfers.len()
                && file.transfers[row_count]
                    .reference
                    .is_none_or(has_reference)
                && file.has_equal_details(
                    row_count,
                    row.list_extra_fields().skip(file.results_column_count),
                );
            row_count += 1;
            Ok(())
        })?;
    }
    let has_details = !file.extra_names.is_empty() || file.count_references() > 0;
    if !file.titles.is_empty() || (has_details && row_count < file.transfers.len()) {
        is_equal &= input_path.metadata()?.modified()?
            <= get_journal_path(input_path).metadata()?.modified()?;
    }
    Ok(is_equal)
}

pub fn describe_missing_results(input_name: &str) -> String {
    format!(
        "the rows that an earlier release paid from {input_name} are unknown, because its results file is missing or edited. Restore that, run the unchanged file again, or move its journal to another directory"
    )
}

impl History {
    /// Adds manifests without details for the finished runs of release 0.3.0 that have neither results
    /// nor references. The record has their rows, under consecutive references.
    pub async fn recover_generated_rows(
        &mut self,
        outbox: &Outbox,
        participant: &Participant,
    ) -> Result<()> {
        let unknown_files: Vec<_> = self
            .files
            .values()
            .filter(|file| {
                file.entry.manifest.is_none() && file.entry.instruction.has_generated_references
            })
            .map(|file| (PathBuf::from(file.get_name()), file.entry.instruction))
            .collect();
        for (input_path, instruction) in unknown_files {
            let mut results = OldResults::default();
            for start_index in (0..).step_by(PAYMENTS_PER_BATCH) {
                if results.claims.len() < start_index {
                    break;
                }
                let references = (start_index..)
                    .take(PAYMENTS_PER_BATCH)
                    .map(|index| instruction.generate_reference(index));
                for paid in outbox
                    .find_payments(&Vec::from_iter(references))
                    .await?
                    .into_iter()
                    .flatten()
                {
                    results.file.transfers.push(paid.payment.into());
                    results.claims.push(
                        RowState::Final(RowReceipt::new(&paid.receipt, false)).get_claim(|_| false),
                    );
                }
            }
            if compute_unordered_digest(&results.file.transfers) == instruction.unordered_digest {
                let identity = build_identity(participant, &results.file);
                self.store_results(&input_path, identity, instruction, &mut results, None)?;
            }
        }
        Ok(())
    }

    /// Adds the manifests that the journal of `input_path` lacks, as far as its results allow.
    pub(super) fn convert_old_runs(
        &mut self,
        input_path: &Path,
        contents: &Contents,
    ) -> Result<()> {
        match (contents.entries.first(), contents.derive_old_id()) {
            (None, Some(id)) => self.convert_batches(input_path, contents, id),
            (Some(entry), _) if entry.manifest.is_none() => {
                self.convert_instruction(input_path, contents, entry.instruction)
            }
            _ => Ok(()),
        }
    }

    fn get_revision(&self, id: Reference) -> Option<u64> {
        self.files.get(&id)?.entry.get_revision()
    }

    /// Converts a run of release 0.1.0 or 0.2.0. Without results, its signed transfers are known.
    fn convert_batches(
        &mut self,
        input_path: &Path,
        contents: &Contents,
        id: Reference,
    ) -> Result<()> {
        let (batches, digest) = (&contents.old_batches, contents.identity.payments_digest);
        let complete_revision = batches.batch_ids.len() as u64;
        if self.get_revision(id) >= Some(complete_revision) {
            return Ok(());
        }
        let get_claim = |state: RowState| state.get_claim(|_| false);
        let (mut results, revision) = match OldResults::find_ordered_file(input_path, digest) {
            Ok(mut results) => {
                for (index, state) in batches.list_states() {
                    let claim = results.claims.get_mut(index);
                    *claim.context("the journal has more rows than its results")? =
                        get_claim(state);
                }
                (results, Some(complete_revision))
            }
            Err(_) if self.get_revision(id).is_some() => return Ok(()),
            Err(_) => {
                let mut results = OldResults::default();
                for (transfer, (_, state)) in batches.list_transfers().zip(batches.list_states()) {
                    results.file.transfers.push(*transfer);
                    results.claims.push(get_claim(state));
                }
                (results, None)
            }
        };
        let signing_times = batches.batch_ids.iter().map(|id| id.timestamp_ms());
        let instruction = Instruction {
            first_reference: id,
            payments_digest: digest,
            max_execution_time_ms: signing_times.max().unwrap_or(0),
            ..Instruction::new(&results.file, Height(0))
        };
        self.store_results(
            input_path,
            contents.identity,
            instruction,
            &mut results,
            revision,
        )
    }

    /// Converts a run of release 0.3.0, and the version of the file that preceded it.
    fn convert_instruction(
        &mut self,
        input_path: &Path,
        contents: &Contents,
        mut instruction: Instruction,
    ) -> Result<()> {
        let id = instruction.first_reference;
        if self.get_revision(id).is_some() {
            return Ok(());
        }
        // That release stored the earliest reading of a date, all of whose readings had begun.
        if instruction.max_execution_time_ms > 0 {
            let time = Timestamp::from_millisecond(instruction.max_execution_time_ms.try_into()?)?;
            let modified_at = get_journal_path(input_path).metadata()?.modified()?;
            let latest_time = find_latest_reading(time, modified_at.try_into()?);
            instruction.max_execution_time_ms = latest_time.as_millisecond().try_into()?;
        }
        let file = self.files.entry(id);
        file.and_modify(|file| file.entry.instruction = instruction);
        let is_expected = |file: &PaymentFile| {
            compute_unordered_digest(&file.transfers) == instruction.unordered_digest
        };
        // Without results, the instruction has no manifest, which marks its rows as unknown.
        let results = OldResults::read_file(&input_path.with_extension("results.csv"));
        if let Some(mut results) = results.ok().filter(|results| is_expected(&results.file)) {
            self.store_results(
                input_path,
                contents.identity,
                instruction,
                &mut results,
                Some(0),
            )?;
        }
        let previous_id = derive_first_reference(id.0.as_bytes());
        let previous_path = input_path.with_extension("previous-results.csv");
        if self.get_revision(previous_id).is_none()
            && let Ok(mut results) = OldResults::read_file(&previous_path)
        {
            let previous = Instruction {
                first_reference: previous_id,
                max_execution_time_ms: instruction.max_execution_time_ms,
                records_batches: false,
                ..Instruction::new(&results.file, Height(0))
            };
            self.store_results(
                &previous_path,
                contents.identity,
                previous,
                &mut results,
                Some(0),
            )?;
        }
        Ok(())
    }

    /// `revision` is `None` if `results` lack the details.
    fn store_results(
        &mut self,
        input_path: &Path,
        identity: Identity,
        instruction: Instruction,
        OldResults { file, claims }: &mut OldResults,
        revision: Option<u64>,
    ) -> Result<()> {
        let time = TimeRange::from_time(instruction.max_execution_time_ms);
        file.execution_times = vec![time; claims.len()];
        let references = (0..claims.len()).map(|index| instruction.get_reference(file, index));
        let encoding = encode_rows(file, references.zip(claims.iter().copied()))?;
        let mut manifest = identity.build_manifest(input_path, file, &encoding);
        (manifest.revision, manifest.titles) = (revision.unwrap_or(0), None);
        manifest.detail_names.take_if(|_| revision.is_none());
        let entry = Entry::new(instruction, Some(manifest));
        self.store_copy(identity, &entry, &encoding).map(drop)
    }
}
