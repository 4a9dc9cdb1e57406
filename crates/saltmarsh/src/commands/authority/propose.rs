//! `saltmarsh authority propose`: reads the state that an action depends on, and writes its proposal.

use std::fs;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use saltmarsh_api::OperationJson;
use saltmarsh_client::Client;
use saltmarsh_crypto::generate_seed;
use saltmarsh_types::{AccountId, Authority, ParticipantId, ProposalContext, Reference, Transfer};

use super::proposal::{Proposal, ProposedAction};
use super::read_authority;
use crate::commands::export::fetch_approval_incarnation;
use crate::commands::participant::get_suspension_height;
use crate::connection::ConnectionArguments;
use crate::keys::read_public_key;
use crate::output_file::write_proposal_output;
use crate::parsers::parse_amount;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
    /// How long the proposal can execute, at most a year
    #[arg(long, global = true, default_value_t = 24, value_name = "HOURS", value_parser = clap::value_parser!(u64).range(1..=8784))]
    valid_hours: u64,
    /// The file to write, which must not exist
    #[arg(
        long,
        short,
        global = true,
        default_value = "proposal.json",
        value_name = "FILE"
    )]
    output: PathBuf,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Create funds in an account
    Issue(SupplyArguments),
    /// Destroy funds of an account
    Redeem(SupplyArguments),
    /// Register a participant under the number that is next now
    Register {
        /// The institution's name
        #[arg(long)]
        name: String,
        /// The FILE.pub of `saltmarsh key generate`
        #[arg(long, value_name = "FILE")]
        public_key: PathBuf,
    },
    /// Open accounts, from the number that is next now
    OpenAccounts {
        /// The participant that owns the new accounts
        #[arg(long, value_name = "PARTICIPANT")]
        owner: ParticipantId,
        /// Number of accounts
        #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
        count: u32,
    },
    /// Replace a participant's signing key
    RotateKey(KeyArguments),
    /// Replace the key with which a participant can suspend itself
    SetOfflineKey(KeyArguments),
    /// Reject everything that a participant signs
    Suspend {
        #[arg(long)]
        participant: ParticipantId,
    },
    /// End a participant's current suspension
    Resume {
        #[arg(long)]
        participant: ParticipantId,
    },
    /// Reject payments from and to an account (protocol version 5)
    Freeze {
        #[arg(long)]
        account: AccountId,
    },
    /// End the freeze of an account
    Unfreeze {
        #[arg(long)]
        account: AccountId,
    },
    /// Replace the authority's own keys and threshold
    SetKeys {
        /// The number of approvals that an action needs
        #[arg(long)]
        threshold: u8,
        /// The FILE.pub of every key, including those that stay
        #[arg(long, required = true, num_args = 1.., value_name = "FILE")]
        public_keys: Vec<PathBuf>,
    },
}

#[derive(clap::Args)]
struct SupplyArguments {
    /// The account whose balance changes
    #[arg(long)]
    account: AccountId,
    /// Minor units, such as 1250 for 12.50
    #[arg(long, value_parser = parse_amount)]
    amount: u64,
    /// A UUID that the account's owner sees, or a text from which one is derived, as in `transfer`
    #[arg(long, value_parser = crate::commands::transfer::parse_reference_argument)]
    reference: Option<Reference>,
}

impl SupplyArguments {
    fn build_action(&self, payer: AccountId, payee: AccountId) -> ProposedAction {
        let transfer = Transfer {
            reference: self.reference,
            ..Transfer::new(payer, payee, self.amount)
        };
        ProposedAction::Transfer(transfer.into())
    }
}

#[derive(clap::Args)]
struct KeyArguments {
    #[arg(long)]
    participant: ParticipantId,
    /// The FILE.pub of the new key
    #[arg(long, value_name = "FILE")]
    public_key: PathBuf,
}

pub async fn write_proposal(arguments: Arguments) -> Result<()> {
    let output = &arguments.output;
    // Only the original file can repeat a submission without executing its action twice.
    ensure!(
        !fs::exists(output)?,
        "{} exists; delete it once its outcome is known, or choose another --output",
        output.display()
    );
    let client = arguments.connection.build_client()?;
    let version = client
        .sync_transitions()
        .await?
        .latest_validator_set()
        .protocol_version();
    ensure!(
        version.rules().has_authority_quorum,
        "proposals of the authority need protocol_version 3; the network has {version}"
    );
    let action = build_action(&client, arguments.action).await?;
    let current = client.get_authority(None).await?;
    let incarnation = fetch_approval_incarnation(&client).await?;
    let chain_time_ms = client.generate_batch_id().await?.timestamp_ms();
    let proposal = Proposal {
        context: ProposalContext {
            network_id: *client.genesis().network_id(),
            authority_revision: current.authority_revision,
            valid_until_ms: chain_time_ms + arguments.valid_hours * 3_600_000,
            nonce: ProposalContext::build_nonce(incarnation, generate_seed()),
        },
        action,
        authority: Authority::new(current.threshold, current.keys)?,
    };
    proposal.check_contents(client.genesis())?;
    write_proposal_output(output, &proposal)?;
    proposal.print_summary(client.genesis())?;
    print_line!(
        "Wrote {}. {} of the authority's keys must sign it with `saltmarsh authority approve`.",
        output.display(),
        current.threshold
    )
}

async fn build_action(client: &Client, action: Action) -> Result<ProposedAction> {
    Ok(ProposedAction::Operation(match action {
        Action::Issue(supply) => {
            return Ok(supply.build_action(AccountId::ISSUANCE, supply.account));
        }
        Action::Redeem(supply) => {
            return Ok(supply.build_action(supply.account, AccountId::ISSUANCE));
        }
        Action::Register { name, public_key } => OperationJson::RegisterParticipant {
            participant: ParticipantId(client.get_supply().await?.participant_count),
            name,
            public_key: read_public_key(&public_key)?,
        },
        Action::OpenAccounts { owner, count } => OperationJson::OpenAccounts {
            owner,
            first_account: AccountId(client.get_supply().await?.account_count),
            account_count: count,
        },
        Action::RotateKey(key) => OperationJson::RotateParticipantKey {
            participant: key.participant,
            public_key: read_public_key(&key.public_key)?,
            possession_proof: None,
        },
        Action::SetOfflineKey(key) => OperationJson::SetOfflineKey {
            participant: key.participant,
            public_key: read_public_key(&key.public_key)?,
        },
        Action::Suspend { participant } => OperationJson::SuspendParticipant { participant },
        Action::Freeze { account } => OperationJson::SetAccountFrozen {
            account,
            is_frozen: true,
        },
        Action::Unfreeze { account } => OperationJson::SetAccountFrozen {
            account,
            is_frozen: false,
        },
        Action::Resume { participant } => OperationJson::ResumeParticipant {
            participant,
            suspension_height: get_suspension_height(client, participant).await?,
        },
        Action::SetKeys {
            threshold,
            public_keys,
        } => OperationJson::SetAuthority {
            authority: read_authority(threshold, &public_keys)?,
        },
    }))
}
