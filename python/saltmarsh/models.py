"""Arguments and results. Every amount is an `int` of minor units."""

from dataclasses import dataclass, field
from os import PathLike
from typing import Final, Literal, NamedTuple, Protocol, TypeAlias
from uuid import UUID

AUTHORITY: Final = 2**32 - 1
"""The participant number with which the authority signs."""
ISSUANCE_ACCOUNT: Final = 2**32 - 1
"""The payer of an issuance, and the payee of a redemption."""

FilePath: TypeAlias = str | PathLike[str]
Outcome: TypeAlias = Literal[
    "settled",
    "payer_not_owned",
    "unknown_account",
    "insufficient_funds",
    "overflow",
    "not_authorized",
    "unknown_participant",
    "number_mismatch",
    "duplicate_reference",
    "stale_guard",
    "guard_mismatch",
    "guard_required",
    "participant_suspended",
    "suspension_mismatch",
    "deadline_passed",
    "payer_blocked",
    "payee_blocked",
    "payee_closed",
    "acceptance_required",
    "linked_failed",
    "held",
    "hold_not_open",
    "hold_rejected",
]
AccountStatus: TypeAlias = Literal["open", "closed", "acceptance_required"]


class Signer(Protocol):
    """A key whose secret part need not be in this process. `Key` is one."""

    @property
    def public_key(self) -> str:
        """`SCHEME:HEXADECIMAL`, or PEM for ML-DSA-44."""

    def sign_message(self, message: bytes) -> bytes:
        """Return the signature. Several of the SDK's threads may call it at once."""


class Transfer(NamedTuple):
    """An instruction to move `amount` minor units. The payee sees `reference`.

    The fields after `reference` need protocol version 5.
    """

    payer: int
    payee: int
    amount: int
    reference: UUID | str | None = None
    deadline_ms: int | None = None
    """The last block time at which it can execute. See `Client.compute_deadline_ms`."""
    message_digest: str | None = None
    """The result of `compute_message_digest`."""
    original_reference: UUID | str | None = None
    """The reference of the payment that this one returns."""
    is_linked: bool = False
    """Whether it settles only together with the next transfer."""
    is_hold: bool = False
    """Whether it only reserves the amount, until the payee's bank accepts it."""


class Receipt(NamedTuple):
    """The final result of one transfer. Funds moved only if `outcome` is "settled"."""

    outcome: Outcome
    participant: int
    batch_id: UUID
    transfer_index: int
    height: int
    timestamp_ms: int


class HoldOutcome(NamedTuple):
    """How a hold has ended: "settled", "hold_rejected" or, after its expiry, "deadline_passed"."""

    outcome: Outcome
    resolution: Receipt | None
    """The receipt of the payee's bank. An expired hold has none."""
    rejection_reason: str | None


class PaymentReceipt(NamedTuple):
    """The final result of a payment through the outbox. `transfer.reference` is a UUID."""

    transfer: Transfer
    receipt: Receipt
    is_repeated: bool
    """Whether an earlier call, process or host made the attempt."""
    hold_outcome: HoldOutcome | None = None
    """Only after a hold. `receipt` is then that of the hold, with the final outcome."""

    @property
    def outcome(self) -> Outcome:
        return self.receipt.outcome


@dataclass(slots=True)
class Execution:
    """The final result of a batch, with one outcome per transfer."""

    digest: str
    height: int
    timestamp_ms: int
    outcomes: list[Outcome]
    participant: int
    batch_id: UUID


@dataclass(slots=True)
class BatchStatus:
    """One validator's unverified statement. Only `wait_for_batch` confirms a result."""

    status: Literal[
        "final", "expired", "pending", "unknown", "history_pruned", "history_unavailable"
    ]
    height: int | None
    outcomes: list[Outcome] | None
    finalized_height: int


@dataclass(slots=True)
class Account:
    account: int
    owner: int
    balance: int
    finalized_height: int
    status: AccountStatus = "open"
    is_frozen: bool = False
    held_amount: int = 0
    """The part of `balance` that open holds reserve."""


@dataclass(slots=True)
class Institution:
    """The participant that owns an account."""

    participant: int
    name: str


@dataclass(slots=True)
class AccountRange:
    first_account: int
    account_count: int


@dataclass(slots=True)
class ParticipantRecord:
    participant: int
    name: str
    public_key: str
    accounts: list[AccountRange]
    finalized_height: int
    offline_key: str | None = None
    suspension_height: int | None = None

    @property
    def is_suspended(self) -> bool:
        return self.suspension_height is not None


@dataclass(slots=True)
class Supply:
    issued: int
    redeemed: int
    total: int
    account_count: int
    participant_count: int
    finalized_height: int


@dataclass(slots=True)
class ValidatorStatus:
    validator: int
    readiness: str
    reason: str | None
    epoch: int
    validator_count: int
    finalized_height: int
    finalized_timestamp_ms: int
    first_available_height: int


@dataclass(slots=True)
class FeedEntry:
    """A final transfer. `cursor` is its own position; to resume after it, save `Feed.cursor`.

    A hold's `cursor` also names its chain, so `wait_for_hold` refuses it once the hold is reversed.
    """

    cursor: str
    timestamp_ms: int
    participant: int
    batch_id: UUID
    transfer_index: int
    payer: int
    payee: int
    amount: int
    reference: UUID | None
    outcome: Outcome
    deadline_ms: int | None = field(default=None, kw_only=True)
    message_digest: str | None = field(default=None, kw_only=True)
    original_reference: UUID | None = field(default=None, kw_only=True)
    is_linked: bool = field(default=False, kw_only=True)
    is_hold: bool = field(default=False, kw_only=True)
    hold_cursor: str | None = field(default=None, kw_only=True)
    """Only in a resolution, which repeats that hold's transfer. The payee's bank has signed it."""
    rejection_reason: str | None = field(default=None, kw_only=True)


@dataclass(slots=True)
class StatementEntry(FeedEntry):
    """A settled transfer, and the account's balance after it."""

    balance: int


@dataclass(slots=True)
class Statement:
    """`opening_balance + total_credits - total_debits` equals `closing_balance`."""

    account: int
    from_height: int
    to_height: int
    opening_balance: int
    closing_balance: int
    total_credits: int
    total_debits: int
    entries: list[StatementEntry]


@dataclass(slots=True)
class ProvenBlock:
    height: int
    digest: str
    timestamp_ms: int


@dataclass(slots=True)
class ProvenReceipt:
    """`transfer` is None for an administrative operation, and `batch_digest` for a transfer."""

    outcome: Outcome
    height: int
    participant: int
    batch_id: UUID
    batch_digest: str | None
    index: int
    transfer: Transfer | None
    hold_cursor: str | None = None
    rejection_reason: str | None = None


@dataclass(slots=True)
class ProvenBalance:
    checkpoint_height: int
    account: int
    owner: int
    balance: int
    status: AccountStatus = "open"
    is_frozen: bool = False


@dataclass(slots=True)
class ProvenRange:
    """The proof has all receipts of `account`, or else of `participant`, between the two cursors.

    Earlier receipts are older than `from_time_ms`, and later ones not older than `to_time_ms`.
    """

    participant: int | None
    account: int | None
    first_cursor: str
    next_cursor: str
    from_time_ms: int | None
    to_time_ms: int | None
    opening_balance: int | None
    closing_balance: int | None


@dataclass(slots=True)
class ProofContents:
    """What a valid proof authenticates. A receipt in it can show a rejection."""

    network_id: str
    epoch: int
    certified_height: int
    certified_digest: str
    settled_count: int
    rejected_count: int
    blocks: list[ProvenBlock]
    receipts: list[ProvenReceipt]
    balances: list[ProvenBalance]
    range: ProvenRange | None = None


@dataclass(slots=True)
class Proof:
    """`encoding` is the proof file, which `verify_proof` and `saltmarsh verify` accept."""

    encoding: bytes
    contents: ProofContents


@dataclass(slots=True)
class FoundTransfers:
    """The settled and rejected transfers with one reference in a range of blocks, and their proof.

    Any participant can use any reference, so check the signer, the accounts and the amount.
    """

    entries: list[FeedEntry]
    proof: Proof | None
    from_height: int
    to_height: int
