//! `saltmarsh participant`: shows, registers, suspends and resumes participants, and sets their keys and guard policy.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use saltmarsh_client::{Client, Participant, Signer};
use saltmarsh_crypto::{PublicKey, hash_bytes};
use saltmarsh_types::{Height, ParticipantId};
use serde_json::json;

use crate::connection::ConnectionArguments;
use crate::keys::{open_signer, read_public_key};
use crate::output::{OutputArguments, format_signer, print_field};
use crate::parsers::parse_signer;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Show a participant's name, keys, status and accounts
    Show { participant: ParticipantId },
    /// Register a participant under the next unused number (authority only)
    Register {
        /// The institution's name
        #[arg(long)]
        name: String,
        /// The FILE.pub of `saltmarsh key generate`
        #[arg(long, value_name = "FILE")]
        public_key: PathBuf,
    },
    /// Replace a participant's key, signed with its current key or by the authority
    RotateKey {
        /// A number, or `authority` for the authority's own key [default: the configured participant]
        #[arg(long, value_parser = parse_signer)]
        participant: Option<ParticipantId>,
        /// The FILE.pub of the new key
        #[arg(long, value_name = "FILE")]
        public_key: PathBuf,
        /// The new secret key, which replacing your own key requires [default: --public-key without `.pub`]
        #[arg(long, value_name = "FILE_OR_URI")]
        secret_key: Option<PathBuf>,
    },
    /// Make the chain reject your transfers unless it can check that their references are paid once
    RequireGuards {
        /// Permit unchecked transfers again
        #[arg(long)]
        off: bool,
    },
    /// Set the key with which a participant can suspend itself. Only the authority can replace it
    SetOfflineKey {
        /// [default: the configured participant]
        #[arg(long)]
        participant: Option<ParticipantId>,
        /// The FILE.pub of the offline key
        #[arg(long, value_name = "FILE")]
        public_key: PathBuf,
    },
    /// Reject everything that a participant signs, from the next block until the authority resumes it
    Suspend {
        /// [default: the configured participant]
        #[arg(long)]
        participant: Option<ParticipantId>,
        /// The participant's secret offline key. The authority needs none
        #[arg(long, value_name = "FILE_OR_URI")]
        offline_key: Option<PathBuf>,
    },
    /// End a participant's suspension (authority only)
    Resume {
        #[arg(long)]
        participant: ParticipantId,
    },
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let result = run_action(arguments).await;
    result.map_err(super::batch::explain_unresolved_operation)
}

async fn run_action(arguments: Arguments) -> Result<()> {
    let connection = &arguments.connection;
    let (summary, (participant, receipt)) = match &arguments.action {
        Action::Show { participant } => return show_participant(&arguments, *participant).await,
        Action::Register { name, public_key } => (
            "Registered",
            connection
                .build_participant()?
                .register_participant(name, &read_public_key(public_key)?)
                .await?,
        ),
        Action::SetOfflineKey {
            participant,
            public_key,
        } => {
            let participant = resolve_participant(connection, *participant)?;
            let (signer, public_key) = (
                connection.build_participant()?,
                read_public_key(public_key)?,
            );
            let receipt = signer.set_offline_key(participant, &public_key).await.context(
                "cannot set the offline key, which must differ from the signing key and which only the authority can replace",
            )?;
            ("Set the offline key of", (participant, receipt))
        }
        Action::Suspend {
            participant,
            offline_key,
        } => {
            let participant = resolve_participant(connection, *participant)?;
            let signer = match offline_key {
                Some(location) => Participant::new(
                    connection.build_keyless_client()?,
                    participant.get_offline_signer(),
                    open_signer(location)?,
                ),
                None => {
                    ensure!(
                        connection.get_signer()? == ParticipantId::AUTHORITY,
                        "a participant needs --offline-key to suspend itself"
                    );
                    connection.build_participant()?
                }
            };
            (
                "Suspended",
                (participant, signer.suspend_participant(participant).await?),
            )
        }
        &Action::Resume { participant } => {
            let signer = connection.build_participant()?;
            let height = get_suspension_height(signer.client(), participant).await?;
            (
                "Resumed",
                (
                    participant,
                    signer.resume_participant(participant, height).await?,
                ),
            )
        }
        Action::RequireGuards { off } => {
            let signer = connection.build_participant()?;
            let summary = if *off {
                "Permitted unguarded batches of"
            } else {
                "Forbade unguarded batches of"
            };
            (
                summary,
                (signer.id(), signer.set_guard_required(!off).await?),
            )
        }
        Action::RotateKey {
            participant,
            public_key,
            secret_key,
        } => {
            let signer = connection.build_participant()?;
            let is_explicit = participant.is_some();
            let participant = participant.unwrap_or(signer.id());
            ensure!(
                participant != ParticipantId::AUTHORITY || is_explicit,
                "the authority must pass --participant NUMBER, or --participant authority for its own key"
            );
            let new_key = read_public_key(public_key)?;
            let receipt = if participant == signer.id() {
                let path = secret_key
                    .clone()
                    .unwrap_or_else(|| public_key.with_extension(""));
                signer
                    .rotate_own_key(&read_new_secret_key(&path, &new_key)?)
                    .await?
            } else {
                signer.rotate_key(participant, &new_key).await?
            };
            ("Replaced the key of", (participant, receipt))
        }
    };
    let height = receipt.cursor.height;
    let report =
        json!({ "participant": participant, "batch_id": receipt.batch_key.id, "height": height });
    arguments.output.print_settlement(&report, || {
        print_line!(
            "{summary} {} at height {height}, in batch {}",
            format_signer(participant),
            receipt.batch_key.id
        )
    })
}

/// Returns the value of `--participant`, or else the configured participant.
fn resolve_participant(
    connection: &ConnectionArguments,
    argument: Option<ParticipantId>,
) -> Result<ParticipantId> {
    let participant = argument.map_or_else(|| connection.get_signer(), Ok)?;
    ensure!(
        participant != ParticipantId::AUTHORITY,
        "the authority must pass --participant NUMBER"
    );
    Ok(participant)
}

pub async fn get_suspension_height(client: &Client, participant: ParticipantId) -> Result<Height> {
    let response = client.get_participant(participant).await?;
    response.suspension_height.with_context(|| {
        format!(
            "participant {participant} is not suspended at height {}",
            response.finalized_height
        )
    })
}

fn format_key(public_key: &PublicKey) -> String {
    format!(
        "{}, SHA-256 {}",
        public_key.scheme(),
        hash_bytes(public_key.as_bytes())
    )
}

fn read_new_secret_key(path: &Path, expected: &PublicKey) -> Result<impl Signer + Clone> {
    let key = open_signer(path).context(
        "replacing your own key requires a signature of the new key; pass its file or URI as --secret-key",
    )?;
    ensure!(
        key.public_key() == expected,
        "{} is not the secret key of --public-key",
        path.display()
    );
    Ok(key)
}

async fn show_participant(arguments: &Arguments, id: ParticipantId) -> Result<()> {
    let participant = arguments
        .connection
        .build_client()?
        .get_participant(id)
        .await?;
    arguments.output.print_result(&participant, || {
        print_field("participant", participant.participant)?;
        print_field("name", &participant.name)?;
        print_field("public key", format_key(&participant.public_key))?;
        print_field(
            "offline key",
            participant
                .offline_key
                .as_ref()
                .map_or("none".into(), format_key),
        )?;
        match participant.suspension_height {
            Some(height) => print_field("status", format!("SUSPENDED at height {height}"))?,
            None => print_field("status", "active")?,
        }
        for range in &participant.accounts {
            print_field(
                "accounts",
                format!(
                    "{} starting at account {}",
                    range.account_count, range.first_account
                ),
            )?;
        }
        print_field("finalized height", participant.finalized_height)
    })
}
