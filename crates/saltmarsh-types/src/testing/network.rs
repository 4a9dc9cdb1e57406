//! A genesis with all its secret keys.

use std::collections::BTreeMap;
use std::sync::Mutex;

use saltmarsh_crypto::{Scheme, SecretKey, hash_parts};

use crate::{
    AccountId, AccountRange, Approval, Batch, BatchContent, BatchId, BatchKey, Certificate,
    DescriptorContext, DescriptorFields, Finalization, Genesis, GenesisFields, Header, Height,
    MembershipProposal, Operation, Parameters, Participant, ParticipantId, Protocol,
    ProtocolVersion, Reference, Replacement, SignedVote, Transfer, TransferOptions, Validator,
    ValidatorChange, ValidatorDescriptor, ValidatorId, ValidatorIndex, ValidatorKeys, ValidatorSet,
    Vote,
};

/// Number of key generations that [`find_validator_keys`] searches.
pub const MAX_KEY_GENERATIONS: u32 = 256;

/// Returns the key named `label`. Keys are cached for the process, because Falcon key generation
/// takes milliseconds.
pub fn derive_key(scheme: Scheme, label: &str) -> SecretKey {
    static CACHE: Mutex<BTreeMap<[u8; 32], SecretKey>> = Mutex::new(BTreeMap::new());
    let seed = hash_parts(&[&[scheme.id()], scheme.name().as_bytes(), label.as_bytes()]).0;
    let lock_cache = || {
        CACHE
            .lock()
            .expect("no thread panics while it holds the lock")
    };
    let cached_key = lock_cache().get(&seed).cloned();
    cached_key.unwrap_or_else(|| {
        let key = SecretKey::from_seed(scheme, &seed);
        lock_cache().insert(seed, key.clone());
        key
    })
}

/// Returns the keys of validator `id`. Genesis and added validators use `generation` 0.
pub fn derive_validator_keys(scheme: Scheme, id: ValidatorId, generation: u32) -> ValidatorKeys {
    let derive = |scheme, role| derive_key(scheme, &format!("{role}/{id}/{generation}"));
    ValidatorKeys {
        administration_key: derive(scheme, "administration"),
        voting_key: derive(scheme, "voting"),
        transport_key: derive(Scheme::ml_dsa44(), "transport"),
    }
}

/// Returns the secret keys of `member`, an entry of any generation that these fixtures created.
pub fn find_validator_keys(member: &Validator) -> ValidatorKeys {
    (0..MAX_KEY_GENERATIONS)
        .map(|generation| derive_validator_keys(member.voting_key.scheme(), member.id, generation))
        .find(|keys| *keys.voting_key.public_key() == member.voting_key)
        .expect("the member's keys come from derive_validator_keys")
}

/// Returns the entry of validator `id`. Its addresses are placeholders.
pub fn build_descriptor_fields(id: ValidatorId, keys: &ValidatorKeys) -> DescriptorFields {
    DescriptorFields::new(
        &format!("validator-{id}"),
        "127.0.0.1:0",
        "http://127.0.0.1:0",
        keys,
    )
}

/// Returns the descriptor of validator `id` with the keys of `scheme` and `generation`.
pub fn sign_descriptor(
    context: DescriptorContext,
    scheme: Scheme,
    id: ValidatorId,
    generation: u32,
) -> ValidatorDescriptor {
    let keys = derive_validator_keys(scheme, id, generation);
    ValidatorDescriptor::sign(context, build_descriptor_fields(id, &keys), &keys)
}

/// Returns the replacement of `member`, an entry of `current`, with the keys of `scheme` and `generation`.
pub fn sign_replacement(
    current: &ValidatorSet,
    member: &Validator,
    scheme: Scheme,
    generation: u32,
) -> Replacement {
    let key = derive_validator_keys(scheme, member.id, generation).administration_key;
    let context = DescriptorContext::for_replacement(current, member, key.public_key());
    Replacement {
        validator: member.id,
        descriptor: sign_descriptor(context, scheme, member.id, generation),
    }
}

/// Returns the update that replaces all three keys of validator `id` with those of `generation`.
pub fn build_key_rotation(
    current: &ValidatorSet,
    id: ValidatorId,
    generation: u32,
) -> ValidatorChange {
    let member = current.find_member(id).expect("id is a member");
    let keys = derive_validator_keys(current.scheme(), id, generation);
    let fields = DescriptorFields::new(&member.name, &member.peer_address, &member.api_url, &keys);
    let descriptor = ValidatorDescriptor::sign(
        DescriptorContext::for_update(current, member),
        fields,
        &keys,
    );
    ValidatorChange::sign_update(descriptor, &find_validator_keys(member).administration_key)
}

/// Returns an approved change that removes `remove`, adds `added_count` validators and, with
/// `new_scheme`, gives every remaining member its generation 0 keys of that scheme.
pub fn build_membership_change(
    current: &ValidatorSet,
    remove: &[ValidatorId],
    added_count: u32,
    new_scheme: Option<Scheme>,
) -> ValidatorChange {
    let scheme = new_scheme.unwrap_or(current.scheme());
    let sign = |id| sign_descriptor(DescriptorContext::for_membership(current), scheme, id, 0);
    let first_id = current.fields().next_validator_id.0;
    let proposal = MembershipProposal {
        scheme: new_scheme,
        remove: remove.to_vec(),
        replace: current
            .members()
            .iter()
            .filter(|member| new_scheme.is_some() && !remove.contains(&member.id))
            .map(|member| sign_replacement(current, member, scheme, 0))
            .collect(),
        add: (first_id..first_id + added_count)
            .map(ValidatorId)
            .map(sign)
            .collect(),
        ..MembershipProposal::new(current)
    };
    approve_proposal(current, proposal)
}

/// Returns an approved change to protocol `version`, with the current parameters after
/// `edit_parameters`.
pub fn build_protocol_change(
    current: &ValidatorSet,
    version: ProtocolVersion,
    edit_parameters: impl FnOnce(&mut Parameters),
) -> ValidatorChange {
    let mut parameters = *current.parameters();
    edit_parameters(&mut parameters);
    let proposal = MembershipProposal {
        protocol: Some(Protocol {
            version,
            parameters,
        }),
        ..MembershipProposal::new(current)
    };
    approve_proposal(current, proposal)
}

/// Adds the approvals of the first quorum of `current` to `proposal`.
pub fn approve_proposal(current: &ValidatorSet, proposal: MembershipProposal) -> ValidatorChange {
    let approvals = current.members()[..current.quorum()]
        .iter()
        .map(|member| {
            Approval::sign(
                &proposal,
                member.id,
                &find_validator_keys(member).administration_key,
            )
        })
        .collect();
    ValidatorChange::assemble_membership(proposal, approvals)
}

pub fn sign_vote(validators: &ValidatorSet, vote: Vote, signer: ValidatorIndex) -> SignedVote {
    let keys = find_validator_keys(&validators.members()[signer.as_usize()]);
    vote.sign(validators.network_id(), signer, &keys.voting_key)
}

/// Returns the certificate of `signers` over `vote`, whether or not they are a quorum.
pub fn certify_vote(
    validators: &ValidatorSet,
    vote: Vote,
    signers: impl IntoIterator<Item = ValidatorIndex>,
) -> Certificate {
    let votes: Vec<_> = signers
        .into_iter()
        .map(|signer| sign_vote(validators, vote, signer))
        .collect();
    let signatures = votes
        .iter()
        .map(|vote| (vote.signer, vote.signature.as_ref()));
    Certificate::assemble(vote, validators.scheme(), signatures)
}

/// Finalizes `header` with the first quorum of `validators`.
pub fn certify_header(validators: &ValidatorSet, header: &Header) -> Finalization {
    let vote = Vote::finalize(header.epoch, header.view, header.compute_digest());
    let signers = validators.list_indexes().take(validators.quorum());
    Finalization {
        header: header.clone(),
        certificate: certify_vote(validators, vote, signers),
    }
}

/// Returns a batch ID that is distinct for each `timestamp_ms` and each `sequence` below 2^56.
pub fn build_batch_id(timestamp_ms: u64, sequence: u64) -> BatchId {
    let mut random_bytes = [0; 10];
    random_bytes[2..].copy_from_slice(&sequence.to_be_bytes());
    BatchId::new(timestamp_ms, random_bytes)
}

/// Returns a transfer without a reference.
/// Returns a hold whose reference is `deadline_ms`.
pub fn build_hold(payer: u32, payee: u32, amount: u64, deadline_ms: u64) -> Transfer {
    let options = TransferOptions {
        deadline_ms: Some(deadline_ms),
        is_hold: true,
        ..TransferOptions::NONE
    };
    build_transfer(payer, payee, amount)
        .with_reference(Reference(uuid::Uuid::from_u128(deadline_ms.into())))
        .with_options(options)
}

pub fn build_transfer(payer: u32, payee: u32, amount: u64) -> Transfer {
    Transfer {
        payer: AccountId(payer),
        payee: AccountId(payee),
        amount,
        reference: None,
        options: Default::default(),
    }
}

#[derive(Debug, Clone)]
pub struct TestConfig {
    pub network_name: String,
    pub timestamp_ms: u64,
    /// The scheme of all keys except transport keys.
    pub scheme: Scheme,
    pub protocol_version: ProtocolVersion,
    pub parameters: Parameters,
    pub validator_count: u32,
    pub participant_count: u32,
    /// The participants own consecutive ranges of accounts, whose sizes differ by at most 1.
    pub account_count: u32,
    pub initial_balance: u64,
}

impl Default for TestConfig {
    fn default() -> Self {
        Self {
            network_name: "test".to_owned(),
            timestamp_ms: 1_700_000_000_000,
            scheme: Scheme::falcon512(),
            // The network ID depends on it and determines the leaders, so it is part of each simulation's seed.
            protocol_version: ProtocolVersion::V3,
            parameters: Parameters::default(),
            validator_count: 4,
            participant_count: 2,
            account_count: 20,
            initial_balance: 1_000_000,
        }
    }
}

/// A genesis and the secret keys that it names.
#[derive(Debug, Clone)]
pub struct TestNetwork {
    pub genesis: Genesis,
    pub authority_key: SecretKey,
    pub participant_keys: Vec<SecretKey>,
    /// The keys of epoch 0. Use [`find_validator_keys`] for later epochs.
    pub validator_keys: Vec<ValidatorKeys>,
}

impl TestNetwork {
    pub fn new(config: &TestConfig) -> Self {
        let scheme = config.scheme;
        let authority_key = derive_key(scheme, "authority");
        let participant_keys: Vec<_> = (0..config.participant_count)
            .map(|id| derive_key(scheme, &format!("participant/{id}")))
            .collect();
        let validator_ids = (0..config.validator_count).map(ValidatorId);
        let validator_keys: Vec<_> = validator_ids
            .clone()
            .map(|id| derive_validator_keys(scheme, id, 0))
            .collect();
        let genesis = Genesis::new(GenesisFields {
            network_name: config.network_name.clone(),
            timestamp_ms: config.timestamp_ms,
            currency: "EUR".to_owned(),
            currency_scale: 2,
            protocol_version: config.protocol_version,
            parameters: config.parameters,
            authority: authority_key.public_key().clone().into(),
            scheme,
            validators: validator_ids
                .zip(&validator_keys)
                .map(|(id, keys)| build_descriptor_fields(id, keys).into_validator(id, Height(0)))
                .collect(),
            participants: participant_keys
                .iter()
                .enumerate()
                .map(|(id, key)| Participant {
                    name: format!("participant-{id}"),
                    public_key: key.public_key().clone(),
                })
                .collect(),
            accounts: (0..config.participant_count)
                .map(|id| AccountRange {
                    owner: ParticipantId(id),
                    account_count: config.account_count / config.participant_count
                        + u32::from(id < config.account_count % config.participant_count),
                    initial_balance: config.initial_balance,
                })
                .collect(),
        })
        .expect("config is within the limits of genesis");
        Self {
            genesis,
            authority_key,
            participant_keys,
            validator_keys,
        }
    }

    /// The validator set of epoch 0.
    pub fn validators(&self) -> &ValidatorSet {
        self.genesis.validator_set()
    }

    /// Returns the owner of each genesis account, in order of account ID.
    pub fn list_owners(&self) -> impl Iterator<Item = ParticipantId> {
        let ranges = self.genesis.fields().accounts.iter();
        ranges.flat_map(|range| std::iter::repeat_n(range.owner, range.account_count as usize))
    }

    pub fn get_owner(&self, account: AccountId) -> ParticipantId {
        self.list_owners()
            .nth(account.0 as usize)
            .expect("account exists at genesis")
    }

    /// Signs with the genesis key of `participant`, which may be [`ParticipantId::AUTHORITY`].
    pub fn sign_batch(
        &self,
        participant: ParticipantId,
        id: BatchId,
        content: &BatchContent,
    ) -> Batch {
        let secret_key = match participant {
            ParticipantId::AUTHORITY => &self.authority_key,
            ParticipantId(index) => &self.participant_keys[index as usize],
        };
        Batch::sign(
            self.genesis.network_id(),
            BatchKey { id, participant },
            content,
            secret_key,
        )
        .expect("content is within the limits of a batch")
    }

    pub fn sign_transfers(
        &self,
        participant: ParticipantId,
        id: BatchId,
        transfers: Vec<Transfer>,
    ) -> Batch {
        self.sign_batch(participant, id, &BatchContent::Transfers(transfers))
    }

    pub fn sign_operation(
        &self,
        participant: ParticipantId,
        id: BatchId,
        operation: Operation,
    ) -> Batch {
        self.sign_batch(
            participant,
            id,
            &BatchContent::Operation(Box::new(operation)),
        )
    }
}
