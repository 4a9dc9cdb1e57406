"""Payments that are made once per reference, for `asyncio`."""

import asyncio
import itertools
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager
from uuid import UUID

from . import _native
from .errors import OutboxError
from .models import FilePath, PaymentReceipt, Signer, Transfer
from .participant import Participant


@asynccontextmanager
async def open_outbox(
    participant: Participant,
    state_directory: FilePath | None = None,
    *,
    accepted_pruned_height: int | None = None,
) -> AsyncIterator["Outbox"]:
    """Open the outbox of `participant`.

    `state_directory` is on a local disk, and defaults to that of the `saltmarsh` program.
    `accepted_pruned_height` declares that the references of this outbox's calls were unused up to
    that height. It permits payments although the validators have pruned earlier ones.
    """
    native = await asyncio.to_thread(
        _native.Outbox, participant._native, state_directory, accepted_pruned_height
    )
    outbox = Outbox(native)
    try:
        yield outbox
    finally:
        await outbox._close()


class Outbox:
    """Batches, signs and sends payments. It belongs to the loop of `open_outbox`."""

    def __init__(self, native: _native.Outbox) -> None:
        self._native = native
        self._loop = asyncio.get_running_loop()
        self._is_closed = False
        self._futures: dict[int, asyncio.Future[PaymentReceipt]] = {}
        self._request_ids = itertools.count()
        self._loop.add_reader(native.fileno(), self._complete_futures)

    async def send_payment(
        self,
        transfer: Transfer,
        *,
        payee_institution: str | int | None = None,
        allow_duplicate: bool = False,
    ) -> PaymentReceipt:
        """Send `transfer` if its reference has no result, and return the verified result.

        A reference's result is its settled attempt, or else its latest rejection. Repeating a call
        is safe after every error. Cancelling it does not cancel the payment.
        While the reference has an open hold, the call waits for its outcome.
        With `payee_institution`, `Client.confirm_payee` must succeed first. `allow_duplicate` pays
        although an equal transfer without a reference precedes protocol version 3.
        """
        return await self._start_payment(transfer, None, allow_duplicate, payee_institution)

    async def retry_payment(
        self,
        transfer: Transfer,
        rejected_batch_id: UUID | str,
        *,
        payee_institution: str | int | None = None,
        allow_duplicate: bool = False,
    ) -> PaymentReceipt:
        """Like `send_payment`, but also send if the result is the rejection of that batch.

        Repeating the call therefore makes no further attempt.
        """
        batch_id = str(rejected_batch_id)
        return await self._start_payment(transfer, batch_id, allow_duplicate, payee_institution)

    async def send_linked_payments(
        self,
        transfers: Sequence[Transfer],
        *,
        rejected_batch_ids: Sequence[UUID | str | None] | None = None,
    ) -> list[PaymentReceipt]:
        """Like `send_payment` for 1 to 1,000 transfers that settle together or not at all.

        Each needs its own reference. A retry passes `rejected_batch_ids`: for each transfer, the
        batch of its rejection, or `None` if it has no result.
        """
        self._check_usable()
        if not transfers:
            raise ValueError("transfers is empty")
        if rejected_batch_ids is None:
            rejected_batch_ids = [None] * len(transfers)
        if len(rejected_batch_ids) != len(transfers):
            raise ValueError("rejected_batch_ids needs one item for each of transfers")
        request_ids = [next(self._request_ids) for _ in transfers]
        batch_ids = [None if item is None else str(item) for item in rejected_batch_ids]
        self._native.start_linked_payments(request_ids[0], transfers, batch_ids)
        return await asyncio.gather(*map(self._create_future, request_ids))

    def _check_usable(self) -> None:
        if self._is_closed:
            raise OutboxError("the outbox is closed", "closed")
        if asyncio.get_running_loop() is not self._loop:
            raise RuntimeError("the outbox belongs to another event loop")

    def _create_future(self, request_id: int) -> asyncio.Future[PaymentReceipt]:
        self._futures[request_id] = self._loop.create_future()
        return self._futures[request_id]

    def _start_payment(
        self,
        transfer: Transfer,
        rejected_batch_id: str | None,
        allow_duplicate: bool,
        payee_institution: str | int | None,
    ) -> asyncio.Future[PaymentReceipt]:
        self._check_usable()
        request_id = next(self._request_ids)
        institution = None if payee_institution is None else str(payee_institution)
        self._native.start_payment(
            request_id, transfer, rejected_batch_id, allow_duplicate, institution
        )
        return self._create_future(request_id)

    async def find_payment(self, reference: UUID | str) -> PaymentReceipt | None:
        """Return the settled payment of `reference`, or else its latest rejection. Pay nothing."""
        return await asyncio.to_thread(self._native.find_payment, reference)

    async def rotate_key(self, new_key: FilePath | Signer) -> None:
        """Replace the participant's key, and sign the unfinished payments with the new one."""
        await asyncio.to_thread(self._native.rotate_key, new_key)

    def _complete_futures(self) -> int:
        """Deliver some of the available results, and return their number."""
        results = self._native.take_results()
        for request_id, result in results:
            future = self._futures.pop(request_id)
            if future.cancelled():
                continue
            if isinstance(result, tuple):
                future.set_result(result)
            else:
                future.set_exception(result)
        return len(results)

    async def _close(self) -> None:
        self._is_closed = True
        try:
            await asyncio.to_thread(self._native.close)
        finally:
            self._loop.remove_reader(self._native.fileno())
            while self._complete_futures():
                pass
            for future in self._futures.values():
                if not future.cancelled():
                    message = "the outbox was closed before the payment was final"
                    future.set_exception(OutboxError(message, "closed"))
