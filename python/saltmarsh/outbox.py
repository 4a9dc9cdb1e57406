"""Payments that are made once per reference, for `asyncio`."""

import asyncio
import itertools
from collections.abc import AsyncIterator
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
    accept_pruned_history: bool = False,
) -> AsyncIterator["Outbox"]:
    """Open the outbox of `participant`, and resume the payments that it has not finished.

    `state_directory` is on a local disk, and defaults to that of the `saltmarsh` program.
    """
    native = await asyncio.to_thread(
        _native.Outbox, participant._native, state_directory, accept_pruned_history
    )
    outbox = Outbox(native)
    try:
        yield outbox
    finally:
        await outbox._close()


class Outbox:
    """Stores, batches, signs and retries payments. It belongs to the loop of `open_outbox`."""

    resumed_payments: list[tuple[Transfer, asyncio.Future[PaymentReceipt]]]
    """The payments that an earlier process left unfinished, each with its future result."""

    def __init__(self, native: _native.Outbox) -> None:
        self._native = native
        self._loop = asyncio.get_running_loop()
        self._is_closed = False
        self.resumed_payments = [
            (Transfer(payer, payee, amount, UUID(int=reference)), self._loop.create_future())
            for payer, payee, amount, reference in native.take_resumed_payments()
        ]
        self._futures = {index: future for index, (_, future) in enumerate(self.resumed_payments)}
        self._request_ids = itertools.count(len(self._futures))
        self._loop.add_reader(native.fileno(), self._complete_futures)

    async def send_payment(
        self, transfer: Transfer, *, payee_institution: str | int | None = None
    ) -> PaymentReceipt:
        """Pay `transfer` unless its reference is paid, and return the verified result.

        Repeating a call is safe after every error. Cancelling it does not cancel the payment.
        With `payee_institution`, `Client.confirm_payee` must succeed first.
        """
        if self._is_closed:
            raise OutboxError("the outbox is closed", "closed")
        if asyncio.get_running_loop() is not self._loop:
            raise RuntimeError("the outbox belongs to another event loop")
        request_id = next(self._request_ids)
        institution = None if payee_institution is None else str(payee_institution)
        self._native.start_payment(request_id, transfer, institution)
        self._futures[request_id] = self._loop.create_future()
        return await self._futures[request_id]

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
