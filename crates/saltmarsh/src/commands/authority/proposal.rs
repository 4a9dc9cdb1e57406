//! The file of a proposal of the authority.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use saltmarsh_api::files::read_json_document;
use saltmarsh_api::{OperationJson, TransferJson};
use saltmarsh_types::{Authority, BatchContent, Decode, Digest, Encode, Genesis, ProposalContext};
use serde::{Deserialize, Serialize};

use super::print_authority;
use crate::commands::validator::descriptor::format_fingerprint;
use crate::output::{
    describe_operation, format_amount, format_route, format_timestamp, print_field,
};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Proposal {
    pub context: ProposalContext,
    pub action: ProposedAction,
    /// Tells an offline approver the index of its key. Approvals do not cover it.
    pub authority: Authority,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ProposedAction {
    Transfer(TransferJson),
    Operation(OperationJson),
}

impl Proposal {
    pub fn read_file(path: &Path, genesis: &Genesis) -> Result<Self> {
        let proposal: Self = read_json_document(path)?;
        proposal
            .check_contents(genesis)
            .with_context(|| format!("{} is invalid", path.display()))?;
        Ok(proposal)
    }

    /// Fails unless the proposal is for the network of `genesis`, and within the limits of a batch.
    pub fn check_contents(&self, genesis: &Genesis) -> Result<()> {
        let (actual, expected) = (self.context.network_id, *genesis.network_id());
        ensure!(
            actual == expected,
            "the proposal is for network {actual}; expected {expected}"
        );
        BatchContent::from_bytes(self.build_content().to_bytes())?;
        Ok(())
    }

    pub fn build_content(&self) -> BatchContent {
        match &self.action {
            ProposedAction::Transfer(transfer) => BatchContent::Transfers(vec![(*transfer).into()]),
            ProposedAction::Operation(operation) => {
                BatchContent::Operation(Box::new(operation.clone().into()))
            }
        }
    }

    pub fn compute_digest(&self) -> Digest {
        self.context.compute_proposal_digest(&self.build_content())
    }

    /// Prints everything that an approval authorizes.
    pub fn print_summary(&self, genesis: &Genesis) -> Result<()> {
        match &self.action {
            ProposedAction::Transfer(transfer) => {
                let amount = format_amount(genesis, transfer.amount);
                print_field(
                    "action",
                    format!("{amount} {}", format_route(&(*transfer).into())),
                )?;
            }
            ProposedAction::Operation(operation) => {
                print_field("action", describe_operation(operation))?;
                match operation {
                    OperationJson::RegisterParticipant { public_key, .. }
                    | OperationJson::RotateParticipantKey { public_key, .. }
                    | OperationJson::SetOfflineKey { public_key, .. } => {
                        print_field("new key", format_fingerprint(public_key))?;
                    }
                    OperationJson::SetAuthority { authority } => print_authority(authority)?,
                    _ => {}
                }
            }
        }
        print_field("network ID", self.context.network_id)?;
        print_field("revision", self.context.authority_revision)?;
        print_field("valid until", format_timestamp(self.context.valid_until_ms))?;
        print_field("proposal digest", self.compute_digest())
    }
}
