//! Verification of a finalization under one validator set, and of claims under its header.

use std::collections::BTreeMap;

use saltmarsh_crypto::{Digest, generate_salts, merkle};

use super::multiproof::compute_root;
use crate::certificate::CertificateVerifier;
use crate::{
    BalanceClaims, BlockClaim, Certificate, ClaimedHeader, ClaimedReceipts, Claims, Finalization,
    Header, HeaderSummary, NetworkId, Proof, ProofError, StateSummary, ValidatorSet,
    VerifiedBalance, VerifiedBlock, VerifiedProof, hash_account_leaves, hash_history_leaf,
    hash_receipt_leaves, list_receipts,
};

impl Proof {
    /// Verifies the proof under `validators`, the trusted set of the certified header's epoch.
    pub fn verify(&self, validators: &ValidatorSet) -> Result<VerifiedProof, ProofError> {
        VerifiedFinalization::new(&self.finalization, validators)?.verify_claims(&self.claims)
    }
}

/// A header whose certificate was verified. It does not retain the signatures.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct VerifiedFinalization {
    network_id: NetworkId,
    header: Header,
    digest: Digest,
}

impl VerifiedFinalization {
    /// Verifies `finalization` under the trusted `validators`.
    pub fn new(finalization: &Finalization, validators: &ValidatorSet) -> Result<Self, ProofError> {
        Self::verify_with(finalization, validators, Certificate::verify)
    }

    /// Gives the verdict of [`Self::new`] through the scheme's batch verifier, as validators do.
    pub fn new_batched(
        finalization: &Finalization,
        validators: &ValidatorSet,
    ) -> Result<Self, ProofError> {
        Self::verify_with(finalization, validators, Certificate::verify_batched)
    }

    fn verify_with(
        finalization: &Finalization,
        validators: &ValidatorSet,
        verify_certificate: CertificateVerifier,
    ) -> Result<Self, ProofError> {
        let header = &finalization.header;
        if header.epoch != validators.epoch() {
            return Err(ProofError::UnknownEpoch(header.epoch));
        }
        if header.validator_set != validators.digest() {
            return Err(ProofError::WrongValidatorSet {
                actual: header.validator_set,
                expected: validators.digest(),
            });
        }
        finalization.verify_with(validators, verify_certificate)?;
        Ok(Self {
            network_id: *validators.network_id(),
            header: header.clone(),
            digest: finalization.certificate.vote.digest,
        })
    }

    pub fn network_id(&self) -> &NetworkId {
        &self.network_id
    }

    pub fn header(&self) -> &Header {
        &self.header
    }

    pub fn digest(&self) -> Digest {
        self.digest
    }

    /// Verifies `claims` by hashing alone.
    pub fn verify_claims(&self, claims: &Claims) -> Result<VerifiedProof, ProofError> {
        Ok(VerifiedProof {
            blocks: verify_blocks(&self.header, claims)?,
            finalization: self.clone(),
        })
    }
}

/// Checks that `certified` commits to `claims`. The result is as trustworthy as `certified`.
pub(super) fn verify_blocks(
    certified: &Header,
    claims: &Claims,
) -> Result<Vec<VerifiedBlock>, ProofError> {
    if claims.certified_height != certified.height {
        return Err(ProofError::WrongCertifiedHeight {
            actual: claims.certified_height,
            expected: certified.height,
        });
    }
    let mut blocks: Vec<VerifiedBlock> = Vec::new();
    for claim in &claims.blocks {
        let block = evaluate_block(certified, claim)?;
        let height = block.height;
        if claim.header != ClaimedHeader::Certified && height >= certified.height {
            return Err(ProofError::MalformedClaim {
                height,
                reason: "an ancestor's height must be below the certified height",
            });
        }
        if blocks
            .last()
            .is_some_and(|previous| previous.height >= height)
        {
            return Err(ProofError::MalformedClaim {
                height,
                reason: "heights must be strictly ascending",
            });
        }
        blocks.push(block);
    }
    let ancestor_count = blocks.partition_point(|block| block.height < certified.height);
    verify_history(
        certified,
        &blocks[..ancestor_count],
        &claims.history_siblings,
    )?;
    Ok(blocks)
}

/// Derives the block's digest, and checks the claimed receipts and balances against its header.
fn evaluate_block(certified: &Header, claim: &BlockClaim) -> Result<VerifiedBlock, ProofError> {
    let (summary, header) = match &claim.header {
        ClaimedHeader::Certified => (certified.compute_summary(), Some(certified)),
        ClaimedHeader::Full(header) => (header.compute_summary(), Some(&**header)),
        ClaimedHeader::Summary(summary) => (*summary, None),
    };
    let height = summary.height;
    let stated_root = header.map(|header| header.receipts_root);
    let receipts_root = derive_receipts_root(&summary, claim)?
        .or(stated_root)
        .ok_or(ProofError::MalformedClaim {
            height,
            reason: "a header summary requires a receipt",
        })?;
    if stated_root.is_some_and(|root| root != receipts_root) {
        return Err(ProofError::ReceiptsMismatch(height));
    }
    let balances = match (&claim.balances, header) {
        (None, _) => Vec::new(),
        (Some(balances), Some(header)) => verify_balances(header, balances)?,
        (Some(_), None) => {
            return Err(ProofError::MalformedClaim {
                height,
                reason: "balances require the full header",
            });
        }
    };
    Ok(VerifiedBlock {
        height,
        digest: summary.compute_block_digest(&receipts_root),
        timestamp_ms: summary.timestamp_ms,
        header: header.cloned().map(Box::new),
        receipts: claim.receipts.clone(),
        balances,
    })
}

/// Returns `None` if `claim` has neither receipts nor receipt siblings.
fn derive_receipts_root(
    summary: &HeaderSummary,
    claim: &BlockClaim,
) -> Result<Option<Digest>, ProofError> {
    if claim.receipts.is_empty() && claim.receipt_siblings.is_empty() {
        return Ok(None);
    }
    let height = summary.height;
    // Hashing the single receipts together uses the multi-buffer backend.
    let singles = claim
        .receipts
        .iter()
        .filter_map(|claim| match &claim.content {
            ClaimedReceipts::Single { receipt, salt } => Some((receipt, *salt)),
            ClaimedReceipts::Batch { .. } => None,
        });
    let salts = Vec::from_iter(singles.clone().map(|(_, salt)| salt));
    let mut single_hashes =
        hash_receipt_leaves(singles.map(|(receipt, _)| receipt.clone()), &salts).into_iter();
    let mut leaves = Vec::with_capacity(claim.receipts.len());
    for receipts in &claim.receipts {
        let positions = receipts.list_positions();
        match &receipts.content {
            ClaimedReceipts::Single { .. } => {
                let leaf_hash = single_hashes
                    .next()
                    .expect("each single receipt has a hash");
                leaves.push((positions.start, leaf_hash));
            }
            ClaimedReceipts::Batch {
                batch,
                salt_key,
                outcomes,
            } => {
                if !batch.signature().is_empty() || outcomes.len() != batch.receipt_count() {
                    let reason = "a batch requires an empty signature and one outcome per receipt";
                    return Err(ProofError::MalformedClaim { height, reason });
                }
                let salts: Vec<_> = generate_salts(*salt_key, 0).take(outcomes.len()).collect();
                let receipts = list_receipts(std::slice::from_ref(batch), outcomes);
                leaves.extend(positions.zip(hash_receipt_leaves(receipts, &salts)));
            }
        }
    }
    compute_root(
        leaves,
        summary.receipt_count.into(),
        &claim.receipt_siblings,
        |_, _| {},
    )
    .map(Some)
    .ok_or(ProofError::ReceiptsMismatch(height))
}

fn verify_balances(
    header: &Header,
    claims: &BalanceClaims,
) -> Result<Vec<VerifiedBalance>, ProofError> {
    let checkpoint_height = header.checkpoint_height;
    let indexes = claims
        .records
        .iter()
        .map(|record| u64::from(record.account.0));
    let leaves = indexes.zip(hash_account_leaves(&claims.records)).collect();
    let state_root = compute_root(leaves, claims.account_count, &claims.siblings, |_, _| {}).map(
        |accounts_root| {
            StateSummary {
                checkpoint_height,
                account_count: claims.account_count,
                accounts_root,
                metadata_digest: claims.metadata_digest,
            }
            .compute_root()
        },
    );
    if state_root != Some(header.state_root) {
        return Err(ProofError::StateMismatch(header.height));
    }
    Ok(claims
        .records
        .iter()
        .map(|&record| VerifiedBalance {
            checkpoint_height,
            record,
        })
        .collect())
}

/// Checks that the history of `certified` contains `ancestors`, and that it extends the history of
/// each one that has a full header. A pinned checkpoint relies on the second property.
fn verify_history(
    certified: &Header,
    ancestors: &[VerifiedBlock],
    siblings: &[Digest],
) -> Result<(), ProofError> {
    if ancestors.is_empty() && siblings.is_empty() {
        return Ok(());
    }
    let leaves = ancestors
        .iter()
        .map(|block| (block.height.0, hash_history_leaf(&block.digest)))
        .collect();
    let mut left_children = BTreeMap::new();
    let root = compute_root(leaves, certified.height.0, siblings, |id, node| {
        left_children.insert(id, *node);
    });
    if root != Some(certified.history_root) {
        return Err(ProofError::HistoryMismatch(certified.height));
    }
    for header in ancestors.iter().filter_map(VerifiedBlock::header) {
        // The left siblings on the path of leaf `height` are the peaks of the tree before it.
        let height = header.height.0;
        let peaks = (0..u64::BITS)
            .rev()
            .filter(|level| (height >> level) & 1 == 1)
            .map(|level| left_children[&(level, (height >> level) - 1)])
            .collect();
        let prefix_root = merkle::Frontier::from_peaks(height, peaks).map(|prefix| prefix.root());
        if prefix_root != Some(header.history_root) {
            return Err(ProofError::HistoryMismatch(header.height));
        }
    }
    Ok(())
}
