//! The commands. Each module has `Arguments` and `run_command`.

mod account;
mod accounts;
mod audit;
mod authority;
mod balance;
mod batch;
mod block;
mod demo;
mod devnet;
mod export;
mod feed;
mod find;
mod genesis;
mod governance;
mod hold;
mod issuance;
mod key;
mod migrate;
mod node;
mod owner;
mod participant;
mod proof;
mod statement;
mod status;
mod supply;
mod transfer;
mod transfer_file;
mod transfer_options;
mod validator;
mod verify;

use std::process::{ExitCode, Termination};

use anyhow::Result;

use crate::connection::block_on;

pub use self::authority::proposal::Proposal as AuthorityProposal;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start a small network, settle transfers, and verify a proof offline
    Demo(demo::Arguments),
    /// Run a local network, each validator in its own process, until interrupted
    Devnet(devnet::Arguments),
    /// Run one validator
    Node(node::Arguments),
    /// Run a follower, which verifies and serves the chain without voting
    Follow(node::Arguments),
    /// Sign and submit a transfer, and wait until it is final
    Transfer(transfer::Arguments),
    /// List, accept or reject the holds that other banks have sent, or wait for a hold's outcome
    Hold(hold::Arguments),
    /// Export the unfinished payments of releases before 0.5.0, from their journals and the outbox's queue
    Migrate(migrate::Arguments),
    /// Show an account's balance
    Balance(balance::Arguments),
    /// Show the institution that owns an account
    Owner(owner::Arguments),
    /// Show the status and outcomes of a batch
    Batch(batch::Arguments),
    /// Find the transfers with a reference, and prove them
    Find(find::Arguments),
    /// List finalized transfers from a cursor
    Feed(feed::Arguments),
    /// Show an account's statement for a height or time range
    Statement(statement::Arguments),
    /// Show the finalized height and readiness of validators
    Status(status::Arguments),
    /// Show a finalized block
    Block(block::Arguments),
    /// Show the funds issued and redeemed
    Supply(supply::Arguments),
    /// Download a proof of finality
    Proof(proof::Arguments),
    /// Verify a proof or evidence file offline
    Verify(verify::Arguments),
    /// Download a validator set, the transition chain or evidence
    Export(export::Arguments),
    /// Generate a signing key for a participant or the authority
    Key(key::Arguments),
    /// Show, register, suspend or resume a participant, or change its keys
    Participant(participant::Arguments),
    /// Close, open, freeze or unfreeze an account (protocol version 5)
    Account(account::Arguments),
    /// Open accounts for a participant (authority only)
    OpenAccounts(accounts::Arguments),
    /// Create funds in an account (authority only)
    Issue(issuance::Arguments),
    /// Destroy funds of an account (authority only)
    Redeem(issuance::Arguments),
    /// Propose, approve and submit actions of an authority with several keys
    Authority(authority::Arguments),
    /// Check a copy of a validator's history offline, or extract proofs from it
    Audit(audit::Arguments),
    /// Generate a validator's keys, and request and sign changes of its entry
    Validator(validator::Arguments),
    /// Assemble or verify the genesis of a new network
    Genesis(genesis::Arguments),
    /// Propose, approve and submit changes of the validator set
    Governance(governance::Arguments),
}

impl Command {
    pub fn run_command(self) -> Result<ExitCode> {
        match self {
            Self::Demo(arguments) => run_async(demo::run_command(arguments)),
            Self::Devnet(arguments) => run_async(devnet::run_command(arguments)),
            Self::Node(arguments) => Ok(node::run_command(arguments, node::Role::Validator)),
            Self::Follow(arguments) => Ok(node::run_command(arguments, node::Role::Follower)),
            Self::Transfer(arguments) => run_async(transfer::run_command(arguments)),
            Self::Hold(arguments) => run_async(hold::run_command(arguments)),
            Self::Migrate(arguments) => run_async(migrate::run_command(arguments)),
            Self::Balance(arguments) => run_async(balance::run_command(arguments)),
            Self::Owner(arguments) => run_async(owner::run_command(arguments)),
            Self::Batch(arguments) => run_async(batch::run_command(arguments)),
            Self::Find(arguments) => run_async(find::run_command(arguments)),
            Self::Feed(arguments) => run_async(feed::run_command(arguments)),
            Self::Statement(arguments) => run_async(statement::run_command(arguments)),
            Self::Status(arguments) => run_async(status::run_command(arguments)),
            Self::Block(arguments) => run_async(block::run_command(arguments)),
            Self::Supply(arguments) => run_async(supply::run_command(arguments)),
            Self::Proof(arguments) => run_async(proof::run_command(arguments)),
            Self::Verify(arguments) => verify::run_command(arguments),
            Self::Export(arguments) => run_async(export::run_command(arguments)),
            Self::Key(arguments) => key::run_command(arguments).map(Termination::report),
            Self::Participant(arguments) => run_async(participant::run_command(arguments)),
            Self::Account(arguments) => run_async(account::run_command(arguments)),
            Self::OpenAccounts(arguments) => run_async(accounts::run_command(arguments)),
            Self::Audit(arguments) => audit::run_command(arguments).map(Termination::report),
            Self::Validator(arguments) => {
                validator::run_command(arguments).map(Termination::report)
            }
            Self::Authority(arguments) => {
                authority::run_command(arguments).map(Termination::report)
            }
            Self::Genesis(arguments) => genesis::run_command(arguments).map(Termination::report),
            Self::Governance(arguments) => {
                governance::run_command(arguments).map(Termination::report)
            }
            Self::Issue(arguments) => {
                run_async(issuance::run_command(arguments, issuance::Direction::Issue))
            }
            Self::Redeem(arguments) => run_async(issuance::run_command(
                arguments,
                issuance::Direction::Redeem,
            )),
        }
    }
}

fn run_async(command: impl Future<Output = Result<impl Termination>>) -> Result<ExitCode> {
    block_on(command).map(Termination::report)
}
