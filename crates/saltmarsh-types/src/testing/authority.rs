//! An authority of several keys, with its secret keys.

use saltmarsh_crypto::{Scheme, SecretKey};

use super::derive_key;
use crate::{Approval, Authority, Batch, BatchContent, BatchId, ProposalContext, ValidatorId};

/// Two of three keys.
pub struct TestAuthority {
    pub authority: Authority,
    pub secret_keys: Vec<SecretKey>,
}

impl TestAuthority {
    /// Different values of `label` give different keys.
    pub fn new(scheme: Scheme, label: &str) -> Self {
        let secret_keys = Vec::from_iter(
            (0..3).map(|index| derive_key(scheme, &format!("authority/{label}/{index}"))),
        );
        let keys = secret_keys.iter().map(|key| key.public_key().clone());
        Self {
            authority: Authority::new(2, keys.collect()).expect("the keys are distinct"),
            secret_keys,
        }
    }

    pub fn sign_approval(
        &self,
        context: &ProposalContext,
        content: &BatchContent,
        key_index: u32,
    ) -> Approval {
        let proposal_digest = context.compute_proposal_digest(content);
        Approval {
            proposal_digest,
            validator: ValidatorId(key_index),
            signature: self.secret_keys[key_index as usize]
                .sign(&Approval::build_message(&proposal_digest)),
        }
    }

    /// Returns a batch with the approvals of keys 0 and 2.
    pub fn approve_batch(
        &self,
        id: BatchId,
        context: ProposalContext,
        content: &BatchContent,
    ) -> Batch {
        let approvals = [0, 2].map(|key_index| self.sign_approval(&context, content, key_index));
        Batch::assemble_approved(id, context, content, approvals.into())
            .expect("content is within the limits of a batch")
    }
}
