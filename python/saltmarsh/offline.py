"""Signed batches, keys and proof verification. Nothing here uses the network."""

from collections.abc import Sequence
from typing import Literal
from uuid import UUID

from . import _native
from ._decode import decode_json
from .models import FilePath, ProofContents, Transfer


class Batch:
    """A signed batch. Store `bytes(batch)`, and restore it with `Batch(encoding)`."""

    def __init__(self, encoding: bytes | bytearray | memoryview) -> None:
        self._encoding = bytes(encoding)
        self.participant, batch_id, self.digest = _native.describe_batch(self._encoding)
        self.batch_id = UUID(batch_id)

    @property
    def transfers(self) -> list[Transfer]:
        """The signed transfers, to sign again after an expiry or a key rotation."""
        return decode_json(list[Transfer], _native.list_transfers(self._encoding))

    def __bytes__(self) -> bytes:
        return self._encoding

    def __repr__(self) -> str:
        return f"<Batch {self.batch_id} of participant {self.participant}>"


def compute_message_digest(message: bytes, salt: bytes) -> str:
    """Return the `message_digest` that binds `message`. `salt` has 32 bytes, and hides it."""
    return _native.compute_message_digest(message, salt)


def derive_message_salt(reference: UUID | str, message: bytes) -> bytes:
    """Return the salt that the program uses by default. It does not hide a guessable message."""
    return _native.derive_message_salt(reference, message)


def generate_batch_id() -> UUID:
    """Return a UUIDv7 with the local time. `Client.generate_batch_id` tolerates a wrong clock."""
    return UUID(_native.generate_batch_id())


def generate_key(
    key_file: FilePath,
    scheme: Literal["falcon-512", "falcon-1024", "ml-dsa-44"] = "falcon-512",
    *,
    passphrase: str | None = None,
) -> str:
    """Write a secret key to the new file `key_file`, and return the public key.

    With a `passphrase`, the file is encrypted.
    """
    return _native.generate_key(key_file, scheme, passphrase)


def verify_proof(
    encoding: bytes,
    *,
    genesis_file: FilePath | None = None,
    validators_file: FilePath | None = None,
    network_id: str | None = None,
    chain: bytes | None = None,
    pin: str | None = None,
    restarts: bytes | None = None,
    links: Sequence[bytes] = (),
) -> ProofContents:
    """Verify a proof file against one trust anchor, or raise `InvalidProofError`.

    `validators_file` covers its own epoch and `genesis_file` epoch 0. With the untrusted `chain`
    from `Client.export_chain`, `genesis_file` or `network_id` covers every epoch. `pin`
    ("HEIGHT:DIGEST") rejects each history without that block. `restarts`, the contents of a file of
    `saltmarsh export restarts`, rejects the blocks that a restart has reversed. `links` connect the
    proof to the pin and to the restart block.
    """
    anchor = (genesis_file, validators_file, network_id, chain)
    contents = _native.verify_proof(encoding, anchor, pin, restarts, links)
    return decode_json(ProofContents, contents)
