"""Exceptions. The class and `code` are stable; the message is not."""

from uuid import UUID

from .models import Receipt


class SaltmarshError(Exception):
    """The base class. `batch_id` is set if the error concerns one batch."""

    def __init__(self, message: str, code: str, batch_id: str | None = None) -> None:
        super().__init__(message, code, batch_id)
        self.code = code
        self.batch_id = UUID(batch_id) if batch_id else None

    def __str__(self) -> str:
        return str(self.args[0])


class ConfigError(SaltmarshError):
    """A configuration, genesis or key file is inaccessible or invalid."""


class RequestError(SaltmarshError):
    """A read failed. No batch was sent."""


class PayeeError(RequestError):
    """The account does not exist, or another institution owns it. Nothing was sent."""


class ReversedCursorError(RequestError):
    """A restart has reversed blocks before a feed's cursor.

    Discard the entries from `restart_height` on, and open a feed at `resume_cursor`.
    """

    def __init__(self, message: str, code: str, resume_cursor: str) -> None:
        super().__init__(message, code)
        self.args = (message, code, resume_cursor)
        self.resume_cursor = resume_cursor
        self.restart_height = int(resume_cursor.partition(":")[0])


class SignerError(SaltmarshError):
    """The signer returned no valid signature. The batch was not sent."""


class InvalidProofError(SaltmarshError):
    """A proof or transition chain does not verify against the trust anchor."""


class ExpiredError(SaltmarshError):
    """The batch did not execute and never will. Sign its transfers under a new ID."""


class ConflictError(SaltmarshError):
    """Different content executed under this batch ID."""


class UnresolvedError(SaltmarshError):
    """The batch may have executed or may still execute. Retry with the same batch ID.

    With the code `chain_replaced`, that needs a new client.
    """


class RefusedError(UnresolvedError):
    """Validators refuse the signature, signer or token. Correct it and use the same batch ID.

    The batch can still execute if the cause ends before it expires, as a suspension can.
    """


class OperationRejectedError(SaltmarshError):
    """An administrative operation is final and changed nothing. `code` is its outcome."""


class IncompleteError(SaltmarshError):
    """Not all transfers are final. `results` has a receipt or an error for each transfer."""

    results: list[Receipt | SaltmarshError]


class ReferenceConflictError(SaltmarshError):
    """The reference's result has other content, or an earlier transfer can be this payment."""


class OutboxError(SaltmarshError):
    """The outbox has no result for the payment. Correct the cause, and repeat the call."""
