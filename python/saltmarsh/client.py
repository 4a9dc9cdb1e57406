"""Reads, proofs, the feed, and submissions of signed batches."""

import copy
import json
import logging
from collections import deque
from collections.abc import Iterable, Iterator
from typing import TYPE_CHECKING, TypedDict
from uuid import UUID

from . import _native
from ._decode import decode_json
from .errors import RequestError
from .models import (
    Account,
    BatchStatus,
    Execution,
    FeedEntry,
    FilePath,
    FoundTransfers,
    Institution,
    ParticipantRecord,
    Proof,
    ProofContents,
    Receipt,
    Signer,
    Statement,
    Supply,
    ValidatorStatus,
)
from .offline import Batch

if TYPE_CHECKING:
    from typing_extensions import Unpack

_logger = logging.getLogger("saltmarsh")


class StatementRange(TypedDict, total=False):
    """Each end is a height or a Unix time. Only `to_time_ms` is exclusive."""

    from_height: int
    to_height: int
    from_time_ms: int
    to_time_ms: int


class Feed(Iterator[FeedEntry]):
    """An endless iterator of final transfers in ledger order, for use by one thread.

    Iteration waits through outages. An exception loses no entry: iteration continues at `cursor`.
    """

    def __init__(self, cursor: str, native: _native.Feed) -> None:
        self._native = native
        self._next_cursor = cursor
        self._entries: deque[FeedEntry] = deque()

    @property
    def cursor(self) -> str:
        """The cursor at which a new feed continues after the entries returned so far.

        Unlike `FeedEntry.cursor`, it names its chain. Save the whole text.
        """
        if self._entries:
            return self._native.format_cursor(self._entries[0].cursor)
        return self._next_cursor

    def __next__(self) -> FeedEntry:
        self._discard_reversed_entries()
        while not self._entries:
            try:
                self._fill_buffer(should_wait=True)
            except RequestError as error:
                if error.code != "timeout":
                    raise
                _logger.warning("retrying the feed at cursor %s: %s", self.cursor, error)
        return self._entries.popleft()

    def read_page(self, *, should_wait: bool = False) -> list[FeedEntry]:
        """Return the next entries, possibly none. `should_wait` waits up to 2 s for new ones."""
        self._discard_reversed_entries()
        if not self._entries:
            self._fill_buffer(should_wait)
        entries, self._entries = list(self._entries), deque()
        return entries

    def _discard_reversed_entries(self) -> None:
        if self._entries and self._native.is_chain_replaced():
            self._entries, self._next_cursor = deque(), self.cursor

    def _fill_buffer(self, should_wait: bool) -> None:
        entries, next_cursor = self._native.read_page(self._next_cursor, should_wait)
        self._entries, self._next_cursor = deque(entries), next_cursor


def _build_claim(subject: Receipt | FeedEntry | Execution | Batch) -> dict[str, object]:
    if not isinstance(subject, Receipt | FeedEntry | Execution | Batch):
        raise TypeError(f"expected a Receipt, FeedEntry, Execution or Batch, not {subject!r}")
    claim = {"kind": "batch", "participant": subject.participant, "batch_id": subject.batch_id}
    if isinstance(subject, Receipt | FeedEntry):
        claim |= {"kind": "transfer", "index": subject.transfer_index}
    return claim


class Client:
    """A connection to a network that trusts only the genesis file. Threads can share it.

    Calls block, release the GIL and retry across validators. Reads are monotonic.
    Once a restart has reversed a block that it has seen, every call fails with "chain_replaced".
    """

    def __init__(
        self,
        config_file: FilePath,
        *,
        verify_proofs: bool = True,
        read_timeout_s: float = 15,
        submit_timeout_s: float = 120,
    ) -> None:
        self.config_file = config_file
        self._native = _native.Client(config_file, verify_proofs, read_timeout_s, submit_timeout_s)
        self.network_id, self.currency, self.currency_scale = self._native.describe_network()

    @property
    def min_height(self) -> int:
        """The height below which no later read is answered."""
        return self._native.get_min_height()

    def raise_min_height(self, height: int) -> None:
        """Raise `min_height`, for example to the value saved before a restart."""
        self._native.raise_min_height(height)

    def pin_validator(self, validator: int) -> "Client":
        """Return a client whose reads trust `validator` alone, and ignore `min_height`.

        It works while too few validators answer for a confirmed read.
        """
        client = copy.copy(self)
        client._native = self._native.pin_validator(validator)
        return client

    def generate_batch_id(self) -> UUID:
        """Return a new UUIDv7 that follows the chain's time. Only the first call reads it."""
        return UUID(self._native.generate_batch_id())

    def compute_deadline_ms(self, timeout_s: float) -> int:
        """Return the `deadline_ms` of a transfer that must execute within `timeout_s`.

        Block time can lag, so only the transfer's result shows whether the deadline has passed.
        """
        return self._native.compute_deadline_ms(timeout_s)

    def get_account(self, account: int) -> Account:
        return decode_json(Account, self._native.get_account(account))

    def get_balance(self, account: int) -> int:
        return self.get_account(account).balance

    def get_owner(self, account: int) -> Institution:
        """Return the owner of any participant's account, as genesis or f + 1 validators state."""
        return decode_json(Institution, self._native.get_owner(account))

    def confirm_payee(self, account: int, institution: str | int) -> None:
        """Raise `PayeeError` unless `institution` is the name or number of the account's owner."""
        self._native.confirm_payee(account, str(institution))

    def find_payment(self, signer: int, reference: UUID | str) -> FoundTransfers:
        """Return the final transfers that participant `signer` has signed with `reference`."""
        return self._search_ledger(reference, signer)

    def find_transfers(self, reference: UUID | str) -> FoundTransfers:
        """Return the final transfers with a UUID or text `reference` that the token may see.

        A result with one signer's settled transfer can lack another's. Only `find_payment` shows
        that a payment is unpaid.
        """
        return self._search_ledger(reference, None)

    def _search_ledger(self, reference: UUID | str, signer: int | None) -> FoundTransfers:
        entries, fields, from_height, to_height = self._native.find_transfers(reference, signer)
        proof = Proof(fields[0], decode_json(ProofContents, fields[1])) if fields else None
        return FoundTransfers(entries, proof, from_height, to_height)

    def get_participant(self, participant: int) -> ParticipantRecord:
        return decode_json(ParticipantRecord, self._native.get_participant(participant))

    def get_supply(self) -> Supply:
        return decode_json(Supply, self._native.get_supply())

    def get_status(self) -> ValidatorStatus:
        """Return the status of the validator that answers."""
        return decode_json(ValidatorStatus, self._native.get_status())

    def get_statement(self, account: int, **bounds: "Unpack[StatementRange]") -> Statement:
        """Return a reconciled statement, by default of the whole ledger."""
        return decode_json(
            Statement, self._native.get_statement(account, json.dumps(bounds), as_csv=False)
        )

    def get_statement_csv(self, account: int, **bounds: "Unpack[StatementRange]") -> str:
        return self._native.get_statement(account, json.dumps(bounds), as_csv=True)

    def submit_batch(self, batch: Batch) -> Execution:
        """Submit `batch` and wait until it is final. A repeat returns the original result."""
        text = self._native.submit_batch(bytes(batch))
        return decode_json(
            Execution, text, participant=batch.participant, batch_id=str(batch.batch_id)
        )

    def wait_for_batch(self, participant: int, batch_id: UUID | str) -> Execution:
        """Wait until the batch is final or raise `ExpiredError`, without submitting anything."""
        text = self._native.wait_for_batch(participant, str(batch_id))
        return decode_json(Execution, text, participant=participant, batch_id=str(batch_id))

    def suspend_with_offline_key(self, participant: int, offline_key: FilePath | Signer) -> int:
        """Suspend `participant` from the next block, and return the height of the suspension.

        This needs no signing key. Only the authority can resume the participant.
        """
        return self._native.suspend_with_offline_key(participant, offline_key)

    def get_batch_status(self, participant: int, batch_id: UUID | str) -> BatchStatus:
        return decode_json(BatchStatus, self._native.get_batch_status(participant, str(batch_id)))

    def get_proof(
        self,
        *transfers: Receipt | FeedEntry | Execution | Batch,
        batches: Iterable[tuple[int, UUID | str]] = (),
        heights: Iterable[int] = (),
        accounts: Iterable[int] = (),
    ) -> Proof:
        """Return one verified proof of up to 10,000 transfers, batches, blocks and balances.

        An `Execution` or `Batch` stands for all its transfers, like `(participant, batch_id)` in
        `batches`. Balances are those of the last certified checkpoint.
        """
        claims = [
            *map(_build_claim, transfers),
            *(
                {"kind": "batch", "participant": participant, "batch_id": batch_id}
                for participant, batch_id in batches
            ),
            *({"kind": "block", "height": height} for height in heights),
            *({"kind": "balance", "account": account} for account in accounts),
        ]
        encoding, contents = self._native.get_proof(json.dumps(claims, default=str))
        return Proof(encoding, decode_json(ProofContents, contents))

    def get_range_proof(
        self,
        *,
        account: int | None = None,
        participant: int | None = None,
        **bounds: "Unpack[StatementRange]",
    ) -> Proof:
        """Prove all settled transfers of `account`, or all receipts of `participant`, in a range.

        The range needs an end, and protocol version 5. An account's range needs a later transfer or
        certified checkpoint; until then, this raises `RequestError` with `checkpoint_not_found`.
        """
        encoding, contents = self._native.get_range_proof(account, participant, json.dumps(bounds))
        return Proof(encoding, decode_json(ProofContents, contents))

    def export_chain(self) -> bytes:
        """Return the chain of validator set transitions, for `verify_proof`."""
        return self._native.export_chain()

    def open_feed(
        self,
        *,
        cursor: str = "0:0",
        participant: int | None = None,
        account: int | None = None,
        reference: UUID | str | None = None,
        original_reference: UUID | str | None = None,
        include_rejected: bool = False,
        include_holds: bool = False,
        confirm_completeness: bool = False,
    ) -> Feed:
        """Return the transfers from `cursor` that match all the given filters.

        `cursor` is a saved `Feed.cursor`, or a height. If a restart has reversed a block before a
        saved cursor, reading raises `ReversedCursorError`.

        `include_holds` adds the outcomes "held" and "hold_rejected", which move no funds.
        It merges the feeds of f + 1 validators, so that none can omit an entry. If fewer are
        configured or running, it merges those, or with `confirm_completeness` raises an error.
        """
        options = (participant, account, include_rejected, include_holds, confirm_completeness)
        return Feed(cursor, self._native.open_feed(options, reference, original_reference))
