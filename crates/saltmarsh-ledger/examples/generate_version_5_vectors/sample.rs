//! The history that the vectors prove. Participant p owns the accounts 10p to 10p + 9.

use saltmarsh_crypto::Scheme;
use saltmarsh_types::testing::{
    TestChain, TestConfig, approve_proposal, build_hold, build_protocol_change, build_transfer,
    certify_header, derive_key,
};
use saltmarsh_types::{
    AccountId, AccountStatus, BatchContent, Decode, Digest, Guard, MembershipProposal, Operation,
    Outcome, ProtocolVersion, Reference, Resolution, Transfer, TransferOptions, Transition,
    ValidatorChange, compute_message_digest, derive_message_salt, link_transfers,
};

use crate::fixture::{AUTHORITY, ISSUANCE, build_checkpoint_config};
use crate::history::{History, build_cursor};

pub const MESSAGE: &[u8] = b"<Document>Invoice 2041</Document>\n";
pub const MESSAGE_SALT: Digest = Digest([0x5a; 32]);

/// The last block of version 4. Its child is the first to contain the root of checkpoint 4.
pub const UPGRADE_HEIGHT: u64 = 5;
/// Participant 0 pays with each option, and then in a linked group.
pub const OPTIONS_HEIGHT: u64 = 8;
/// Account 11 is closed, 12 and 13 require acceptance, and 1 and 12 are frozen.
pub const RESTRICTIONS_HEIGHT: u64 = 9;
/// Participant 0 gets each new rejection.
pub const REJECTIONS_HEIGHT: u64 = 10;
/// Participant 2 has 4,001 receipts.
pub const LARGE_HEIGHT: u64 = 11;
/// An issuance to account 0, a payment from 10 to 0, and a guarded one from 0 to 2.
pub const CREDITS_HEIGHT: u64 = 13;
/// Participant 2 holds three amounts for account 13.
pub const HOLDS_HEIGHT: u64 = 15;
/// At their deadline, the first hold is accepted, and the second rejected and then accepted in vain.
pub const RESOLUTIONS_HEIGHT: u64 = 16;
/// It follows an idle period that is longer than any batch's validity.
pub const TIP_HEIGHT: u64 = 22;

pub struct Sample {
    pub history: History,
    /// The same blocks, with their transitions.
    pub chain: TestChain,
    /// The name of each epoch's last change.
    pub changes: Vec<(&'static str, ValidatorChange)>,
}

fn build_reference(byte: u8) -> Reference {
    Reference::from_slice(&[byte; 16]).expect("a reference has 16 bytes")
}

fn build_payment(
    payer: u32,
    payee: u32,
    amount: u64,
    edit: impl FnOnce(&mut TransferOptions),
) -> Transfer {
    let mut options = TransferOptions::default();
    edit(&mut options);
    build_transfer(payer, payee, amount).with_options(options)
}

impl Sample {
    pub fn new(protocol_version: ProtocolVersion, max_block_transfers: u64) -> Self {
        let mut config = TestConfig {
            scheme: Scheme::falcon512(),
            protocol_version,
            participant_count: 4,
            account_count: 40,
            initial_balance: 100_000_000,
            ..build_checkpoint_config(4, 2)
        };
        config.parameters.max_block_transfers = max_block_transfers;
        let history = History::new(&config);
        Self {
            chain: TestChain::new(&history.fixture.network.genesis),
            changes: Vec::new(),
            history,
        }
    }

    pub fn build() -> Self {
        let mut sample = Self::new(ProtocolVersion::V4, 4000);
        sample.append_transfers(0, vec![build_transfer(0, 10, 1000)]);
        sample.append_empty_blocks(UPGRADE_HEIGHT - 1);
        sample.change_protocol("upgrade", 4000);
        sample.append_empty_blocks(UPGRADE_HEIGHT + 1);
        sample.change_protocol("block-limit", 8000);
        sample.append_options();
        sample.append_restrictions();
        sample.append_rejections();
        let contents =
            [4000, 1].map(|count| BatchContent::Transfers(vec![build_transfer(20, 21, 1); count]));
        sample.append_block(&contents.map(|content| (2, content)));
        sample.append_empty_blocks(CREDITS_HEIGHT - 1);
        sample.append_credits();
        sample.replace_authority();
        sample.append_holds();
        sample.history.fixture.now_ms += 100_000;
        sample.append_empty_blocks(TIP_HEIGHT);
        sample
    }

    /// Each batch is its signer and its content. Returns the outcomes.
    fn append_block(&mut self, batches: &[(u32, BatchContent)]) -> Vec<Outcome> {
        let sign =
            |(signer, content): &(u32, _)| self.history.fixture.sign_content(*signer, content);
        let batches = Vec::from_iter(batches.iter().map(sign));
        let block = self.history.append_block(&batches);
        self.chain.blocks.push((*block).clone());
        block.outcomes.clone()
    }

    pub fn append_transfers(&mut self, signer: u32, transfers: Vec<Transfer>) -> Vec<Outcome> {
        self.append_block(&[(signer, BatchContent::Transfers(transfers))])
    }

    /// Appends blocks until the last one has `height`.
    pub fn append_empty_blocks(&mut self, height: u64) {
        while self.chain.last_block().header.height.0 < height {
            self.append_block(&[]);
        }
    }

    fn append_change(&mut self, name: &'static str, change: ValidatorChange) {
        let batch = self.history.fixture.build_change_batch(&change);
        let block = self.history.append_block(&[batch]);
        let transition = Transition {
            finalization: certify_header(self.chain.validators(), &block.header),
            next_validators: self.history.fixture.ledger.get_validator_set().clone(),
        };
        self.chain
            .transitions
            .push(transition)
            .expect("the block ends its epoch");
        self.chain.blocks.push((*block).clone());
        self.changes.push((name, change));
    }

    fn change_protocol(&mut self, name: &'static str, max_block_transfers: u64) {
        let change =
            build_protocol_change(self.chain.validators(), ProtocolVersion::V5, |parameters| {
                parameters.max_block_transfers = max_block_transfers;
            });
        self.append_change(name, change);
    }

    /// One proposal changes both the block limit and the authority.
    fn replace_authority(&mut self) {
        let validators = self.chain.validators();
        let mut protocol = validators.fields().protocol;
        protocol.parameters.max_block_transfers = 32_000;
        let key = derive_key(validators.scheme(), "second authority");
        let proposal = MembershipProposal {
            protocol: Some(protocol),
            authority: Some(key.public_key().clone().into()),
            ..MembershipProposal::new(validators)
        };
        self.append_change(
            "block-limit-and-authority",
            approve_proposal(validators, proposal),
        );
    }

    fn append_options(&mut self) {
        let (now_ms, reference) = (self.history.fixture.now_ms, build_reference(1));
        let digest = compute_message_digest(&derive_message_salt(reference, MESSAGE), MESSAGE);
        let mut transfers = vec![
            build_payment(0, 10, 100, |options| options.deadline_ms = Some(now_ms)),
            build_payment(0, 10, 200, |options| options.message_digest = Some(digest))
                .with_reference(reference),
            build_payment(0, 10, 300, |options| {
                options.original_reference = Some(build_reference(2))
            }),
        ];
        let first_leg = build_payment(0, 10, 400, |options| {
            options.deadline_ms = Some(u64::MAX);
            options.message_digest = Some(compute_message_digest(&MESSAGE_SALT, MESSAGE));
            options.original_reference = Some(build_reference(3));
        });
        let first_leg = first_leg.with_reference(build_reference(4));
        transfers.extend(link_transfers(vec![first_leg, build_transfer(3, 10, 20)]));
        assert_eq!(self.append_transfers(0, transfers), [Outcome::Settled; 5]);
    }

    fn append_restrictions(&mut self) {
        let set_status = |account, status| {
            let account = AccountId(account);
            (1, Operation::SetAccountStatus { account, status })
        };
        let freeze = |account| {
            let (account, is_frozen) = (AccountId(account), true);
            (
                AUTHORITY,
                Operation::SetAccountFrozen { account, is_frozen },
            )
        };
        let operations = [
            set_status(11, AccountStatus::Closed),
            set_status(12, AccountStatus::AcceptanceRequired),
            set_status(13, AccountStatus::AcceptanceRequired),
            freeze(1),
            freeze(12),
        ];
        let batches = operations
            .map(|(signer, operation)| (signer, BatchContent::Operation(operation.into())));
        assert_eq!(self.append_block(&batches), [Outcome::Settled; 5]);
    }

    fn append_rejections(&mut self) {
        let deadline_ms = Some(self.history.fixture.now_ms - 1);
        let mut transfers = vec![build_payment(0, 10, 1, |options| {
            options.deadline_ms = deadline_ms
        })];
        let pairs = [(1, 10), (0, 12), (0, 11), (0, 13)];
        transfers.extend(pairs.map(|(payer, payee)| build_transfer(payer, payee, 1)));
        let group = [1, 100_000_000].map(|amount| build_transfer(0, 10, amount));
        transfers.extend(link_transfers(group.to_vec()));
        let expected = [
            Outcome::DeadlinePassed,
            Outcome::PayerBlocked,
            Outcome::PayeeBlocked,
            Outcome::PayeeClosed,
            Outcome::AcceptanceRequired,
            Outcome::LinkedFailed,
            Outcome::InsufficientFunds,
        ];
        assert_eq!(self.append_transfers(0, transfers), expected);
    }

    fn append_credits(&mut self) {
        let guarded = BatchContent::GuardedTransfers {
            guard: Guard::default(),
            transfers: vec![build_transfer(0, 2, 70).with_reference(build_reference(5))],
        };
        let build_content =
            |payer, amount| BatchContent::Transfers(vec![build_transfer(payer, 0, amount)]);
        let batches = [
            (AUTHORITY, build_content(ISSUANCE, 5000)),
            (1, build_content(10, 600)),
            (0, guarded),
        ];
        assert_eq!(self.append_block(&batches), [Outcome::Settled; 3]);
    }

    fn append_holds(&mut self) {
        let deadline_ms = self.history.fixture.now_ms + 1000;
        let holds = [10, 20, 30].map(|amount| {
            build_hold(20, 13, amount.into(), deadline_ms).with_reference(build_reference(amount))
        });
        assert_eq!(self.append_transfers(2, holds.to_vec()), [Outcome::Held; 3]);
        let decisions = [(0, None), (1, "AC04".parse().ok()), (1, None)];
        let resolutions = decisions.into_iter().map(|(index, reason)| {
            let hold = holds[usize::from(index)].clone();
            Resolution::new(build_cursor(HOLDS_HEIGHT, index), hold, reason)
        });
        assert_eq!(
            self.append_block(&[(1, BatchContent::Resolutions(resolutions.collect()))]),
            [
                Outcome::Settled,
                Outcome::HoldRejected,
                Outcome::HoldNotOpen
            ]
        );
    }
}
