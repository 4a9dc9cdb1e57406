"""Payments and administration: the calls that sign."""

from collections.abc import Iterable
from itertools import count, repeat
from typing import cast
from uuid import UUID

from . import _native
from .client import Client
from .errors import IncompleteError, SaltmarshError
from .models import (
    AUTHORITY,
    ISSUANCE_ACCOUNT,
    AccountStatus,
    FeedEntry,
    FilePath,
    HoldOutcome,
    Receipt,
    Signer,
    Transfer,
)
from .offline import Batch


class Participant:
    """A client with `signer`, or else with the key that its configuration file names.

    Each method that submits uses new batch IDs, so calling it twice pays twice. To survive a crash
    or Ctrl-C, pay through `open_outbox`.
    """

    def __init__(self, config: FilePath | Client, *, signer: Signer | None = None) -> None:
        self.client = config if isinstance(config, Client) else Client(config)
        self._native = _native.Participant(self.client._native, self.client.config_file, signer)
        self.id = self._native.get_id()

    def sign_transfers(
        self, transfers: Iterable[Transfer], batch_id: UUID | str | None = None
    ) -> Batch:
        """Sign 1 to 4,000 transfers, which execute in order and at most once per `batch_id`.

        Without a `batch_id`, this uses `Client.generate_batch_id`, which may need the network.
        """
        batch_id = self.client.generate_batch_id() if batch_id is None else batch_id
        return Batch(self._native.sign_transfers(str(batch_id), transfers))

    def send_transfer(
        self, transfer: Transfer, *, payee_institution: str | int | None = None
    ) -> Receipt:
        """Submit one transfer and wait until it is final. Check the receipt's outcome.

        With `payee_institution`, `Client.confirm_payee` must succeed first.
        """
        if payee_institution is not None:
            self.client.confirm_payee(transfer.payee, payee_institution)
        try:
            return self.send_transfers([transfer])[0]
        except IncompleteError as error:
            raise cast(SaltmarshError, error.results[0]) from None

    def send_transfers(self, transfers: Iterable[Transfer]) -> list[Receipt]:
        """Submit `transfers` in batches of 1,000, and return their receipts in the same order.

        No batch splits a linked group.
        Batches execute in any order. If one is not final, raise `IncompleteError`.
        """
        results: list[Receipt | SaltmarshError] = []
        first_error = None
        for group in self._native.send_transfers(transfers):
            if len(group) == 2:
                error, transfer_count = group
                first_error = first_error or error
                results += [error] * transfer_count
            else:
                batch_id_text, height, timestamp_ms, outcomes = group
                rows = zip(
                    outcomes,
                    repeat(self.id),
                    repeat(UUID(batch_id_text)),
                    count(),
                    repeat(height),
                    repeat(timestamp_ms),
                )
                # Unlike `Receipt(...)`, this calls no Python function per transfer.
                results += map(tuple.__new__, repeat(Receipt), rows)
        if first_error:
            incomplete = IncompleteError(
                f"not all transfers are final; see `results`: {first_error}", "incomplete"
            )
            incomplete.results = results
            raise incomplete from first_error
        return cast(list[Receipt], results)

    def send_hold(self, transfer: Transfer, timeout_s: float) -> tuple[Receipt, str]:
        """Reserve the amount of `transfer`, which needs a reference, for `timeout_s`.

        Return the receipt and its cursor. If the outcome is "held", `wait_for_hold` takes that.
        """
        return self._native.send_hold(transfer, timeout_s)

    def wait_for_hold(self, cursor: str) -> HoldOutcome:
        """Wait until this participant's feed proves how the hold at `cursor` has ended."""
        return self._native.wait_for_hold(cursor)

    def list_incoming_holds(self) -> tuple[list[FeedEntry], str]:
        """Return the open holds that other participants have sent to this one, and a cursor.

        From that cursor, a feed with `include_holds` has the later ones.
        """
        return self._native.list_incoming_holds()

    def accept_hold(self, hold: FeedEntry) -> HoldOutcome:
        """Accept `hold`, and return how it has ended. It may have expired, so check the outcome.

        Repeating the call is safe. After `OperationRejectedError`, it has not closed the hold.
        """
        return self._resolve_hold(hold, None)

    def reject_hold(self, hold: FeedEntry, reason: str) -> HoldOutcome:
        """Like `accept_hold`. `reason` has four capital letters or digits, such as "AC04"."""
        if not isinstance(reason, str):
            raise TypeError(f"reason must be a str, not {reason!r}")
        return self._resolve_hold(hold, reason)

    def _resolve_hold(self, hold: FeedEntry, reason: str | None) -> HoldOutcome:
        transfer = Transfer(*(getattr(hold, name) for name in Transfer._fields))
        return self._native.resolve_hold(hold.cursor, transfer, reason)

    def issue_funds(self, account: int, amount: int, reference: UUID | None = None) -> Receipt:
        """Create `amount` minor units in `account`. Only the authority may do this."""
        return self.send_transfer(Transfer(ISSUANCE_ACCOUNT, account, amount, reference))

    def redeem_funds(self, account: int, amount: int, reference: UUID | None = None) -> Receipt:
        """Destroy `amount` minor units of `account`. Only the authority may do this."""
        return self.send_transfer(Transfer(account, ISSUANCE_ACCOUNT, amount, reference))

    def register_participant(self, name: str, public_key: str) -> int:
        """Return the new participant's number. Only the authority may do this."""
        return self._native.register_participant(name, public_key)

    def open_accounts(self, owner: int, account_count: int) -> range:
        """Return the new account numbers. Only the authority may do this."""
        first_account = self._native.open_accounts(owner, account_count)
        return range(first_account, first_account + account_count)

    def rotate_own_key(self, key_file: FilePath | Signer) -> None:
        """Replace this participant's key with an unencrypted key file, or with a signer."""
        self._native.rotate_own_key(key_file)

    def rotate_key(self, participant: int, public_key: str) -> None:
        """Replace the key of another `participant`. Only the authority may do this."""
        self._native.rotate_key(participant, public_key)

    def set_offline_key(self, public_key: str, *, participant: int | None = None) -> None:
        """Set the key for `Client.suspend_with_offline_key`.

        A participant may set its own first one. Only the authority may pass another `participant`.
        """
        if participant is None and self.id == AUTHORITY:
            raise ValueError("participant is required, because the authority has no offline key")
        self._native.set_offline_key(self.id if participant is None else participant, public_key)

    def suspend_participant(self, participant: int) -> int:
        """Return the height after which `participant` is suspended. Only the authority may call."""
        return self._native.suspend_participant(participant)

    def resume_participant(self, participant: int, suspension_height: int) -> None:
        """End the suspension at `suspension_height`, unless a later one exists. Authority only."""
        self._native.resume_participant(participant, suspension_height)

    def set_account_status(self, account: int, status: AccountStatus) -> None:
        """Set which payments `account` receives. Only its owner may do this."""
        self._native.set_account_status(account, status)

    def set_account_frozen(self, account: int, *, is_frozen: bool) -> None:
        """Freeze or unfreeze `account`. Only the authority may do this."""
        self._native.set_account_frozen(account, is_frozen)
