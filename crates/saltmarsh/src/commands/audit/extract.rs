//! Builds a proof from the history files under their latest certificate. The proof is verified from
//! genesis before it is written.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, ensure};
use saltmarsh_api::ClaimRequest;
use saltmarsh_ledger::SnapshotManifest;
use saltmarsh_storage::{FoundBatch, Lookup};
use saltmarsh_types::{
    AccountId, BatchKey, ClaimsBuilder, Decode, Digest, Encode, Header, Height,
    MAX_PROOF_FILE_BYTES, Proof, Reference, TransitionChain, TrustAnchor,
};
use serde_json::json;

use super::report::classify_lookup;
use super::{DataDirectory, start_progress_bar};
use crate::commands::proof::BundleArguments;
use crate::commands::transfer::parse_reference_argument;
use crate::output::OutputArguments;
use crate::output_file::{write_chain_output, write_proof_output};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    claims: BundleArguments,
    /// Search all blocks for the transfers with this UUID or text reference, and prove them (repeatable)
    #[arg(long, value_parser = parse_reference_argument, group = "BundleArguments")]
    reference: Vec<Reference>,
    /// The proof file to write
    #[arg(long, short, default_value = "proof.bin", value_name = "FILE")]
    output: PathBuf,
    /// Also write the transition chain, for `verify --chain`
    #[arg(long, value_name = "FILE")]
    chain_output: Option<PathBuf>,
}

pub(super) fn extract_proof(
    history: &DataDirectory,
    chain: TransitionChain,
    arguments: Arguments,
    output: OutputArguments,
) -> Result<()> {
    let finalization = history
        .blocks
        .get_latest_finalization()
        .context("the history has no certificate")?;
    let certified = &finalization.header;
    let mut extractor = Extractor {
        history,
        certified,
        builder: ClaimsBuilder::new(certified),
    };
    for claim in arguments.claims.into_claims()? {
        extractor.add_claim(claim)?;
    }
    if !arguments.reference.is_empty() {
        extractor.add_referenced_transfers(&BTreeSet::from_iter(arguments.reference))?;
    }
    let proof = Proof {
        finalization: (*finalization).clone(),
        claims: extractor.builder.build(),
    };
    TrustAnchor::from_chain(history.genesis.network_id(), chain.clone())?
        .verify_proof(&proof)
        .context("the extracted proof is invalid; audit the history to find the damage")?;
    let file = proof.to_bytes();
    let (size_bytes, height, epoch) = (file.len(), certified.height, certified.epoch);
    ensure!(
        size_bytes <= MAX_PROOF_FILE_BYTES,
        "the proof has {size_bytes} bytes; the limit is {MAX_PROOF_FILE_BYTES}"
    );
    write_proof_output(&arguments.output, &file)?;
    if let Some(path) = &arguments.chain_output {
        write_chain_output(path, &chain)?;
    }
    let summary = json!({ "size_bytes": size_bytes, "certified_height": height, "epoch": epoch });
    output.print_result(&summary, || {
        let path = arguments.output.display();
        print_line!(
            "Wrote {path} ({size_bytes} bytes), certified at height {height} in epoch {epoch}"
        )
    })
}

fn require_stored<T>(lookup: Lookup<T>, subject: impl Display) -> Result<T> {
    classify_lookup(lookup).map_err(|kind| anyhow!("{subject} is {kind}"))
}

struct Extractor<'a> {
    history: &'a DataDirectory,
    certified: &'a Header,
    builder: ClaimsBuilder,
}

impl Extractor<'_> {
    fn add_claim(&mut self, claim: ClaimRequest) -> Result<()> {
        match claim {
            ClaimRequest::Transfer {
                participant,
                batch_id: id,
                index,
            } => {
                let found = self.find_batch(BatchKey { id, participant })?;
                let (executed, index) = (found.get_executed_batch(), usize::from(index));
                let receipt_count = executed.outcomes.len();
                ensure!(
                    index < receipt_count,
                    "index {index} is not below the transfer count {receipt_count} of batch {id}"
                );
                let path = self.get_history_path(found.block.header.height)?;
                self.builder.add_receipt(
                    &found.block,
                    &path,
                    executed.first_receipt_index + index,
                    None,
                )?;
            }
            ClaimRequest::Batch {
                participant,
                batch_id: id,
            } => {
                let key = BatchKey { id, participant };
                let block = self.find_batch(key)?.block;
                let path = self.get_history_path(block.header.height)?;
                self.builder.add_batch(&block, &path, &key, None)?;
            }
            ClaimRequest::Block { height } => {
                let path = self.get_history_path(height)?;
                let header = require_stored(
                    self.history.blocks.get_header(height)?,
                    format_args!("header {height}"),
                )?;
                self.builder.add_block(&header, &path)?;
            }
            ClaimRequest::Balance { account } => self.add_balance(account)?,
        }
        Ok(())
    }

    /// Fails unless every block is readable, because a reference need not be unique.
    fn add_referenced_transfers(&mut self, references: &BTreeSet<Reference>) -> Result<()> {
        let mut unmatched = references.clone();
        let last_height = self.certified.height.0;
        for height in start_progress_bar("search", last_height, "blocks")
            .wrap_iter(1..=last_height)
            .map(Height)
        {
            let block = require_stored(
                self.history.blocks.get_block(height)?,
                format_args!("block {height}"),
            )?;
            for executed in block.list_batches() {
                for (position, transfer) in
                    (executed.first_receipt_index..).zip(executed.batch.transfers())
                {
                    if let Some(reference) = transfer
                        .reference
                        .filter(|reference| references.contains(reference))
                    {
                        unmatched.remove(&reference);
                        let path = self.get_history_path(height)?;
                        self.builder.add_receipt(&block, &path, position, None)?;
                    }
                }
            }
        }
        unmatched.first().map_or(Ok(()), |reference| {
            Err(anyhow!(
                "no stored transfer up to height {last_height} has the reference {reference}"
            ))
        })
    }

    /// Proves `account` at the latest certified checkpoint that has a snapshot.
    fn add_balance(&mut self, account: AccountId) -> Result<()> {
        let snapshots = &self.history.snapshots;
        let height = snapshots
            .list_heights()
            .into_iter()
            .rfind(|&height| height <= self.certified.checkpoint_height);
        let snapshot = height
            .and_then(|height| snapshots.pin_snapshot(height))
            .context("the history has no snapshot of a certified checkpoint")?;
        let header = self
            .history
            .blocks
            .find_state_root_header(snapshot.height())?
            .into_option();
        let header = header.with_context(|| {
            format!(
                "the header with the state root of checkpoint {} is missing or corrupt",
                snapshot.height()
            )
        })?;
        let manifest = SnapshotManifest::from_bytes(snapshot.manifest().clone())?;
        let chunk = snapshot.read_chunk(manifest.find_account_chunk(account)? as u32)?;
        let inclusion = manifest.build_account_path(account, chunk)?;
        let history_path = self.get_history_path(header.height)?;
        Ok(self.builder.add_balance(
            &header,
            &history_path,
            &inclusion.summary,
            inclusion.record,
            &inclusion.path,
        )?)
    }

    /// Searches the certified blocks whose timestamps are in the validity range of `key`.
    fn find_batch(&self, key: BatchKey) -> Result<FoundBatch> {
        let batch_name = format!("batch {} of participant {}", key.id, key.participant);
        let subject = format!("a block that may contain {batch_name}");
        let end_height = self.certified.height.next();
        let limit_height = |lookup: Lookup<Height>| match lookup {
            Lookup::AboveTip => Ok(end_height),
            lookup => require_stored(lookup, &subject).map(|height| height.min(end_height)),
        };
        let validity = self
            .history
            .genesis
            .parameters()
            .get_validity_range(&key.id);
        let blocks = &self.history.blocks;
        // The validity can start in a pruned window although the batch is in a stored block.
        let first_height = limit_height(blocks.find_min_height_by_time(*validity.start())?)?;
        let heights = first_height
            ..=limit_height(blocks.find_height_by_time(validity.end() + 1)?)?.previous();
        require_stored(self.history.blocks.find_batch(key, heights)?, &subject)?.with_context(
            || {
                format!(
                    "no stored block up to height {} contains {batch_name}",
                    self.certified.height
                )
            },
        )
    }

    fn get_history_path(&self, height: Height) -> Result<Vec<Digest>> {
        let tree_size = self.certified.height;
        ensure!(
            height <= tree_size,
            "block {height} is above the last certified height {tree_size}"
        );
        if height == tree_size {
            return Ok(Vec::new());
        }
        let lookup = self.history.blocks.get_history_path(height, tree_size.0)?;
        require_stored(lookup, format_args!("the history path of block {height}"))
    }
}
