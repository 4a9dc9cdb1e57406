"""Pays with the generated Python client, signing as the OpenAPI document describes.

Usage: TOKEN=... check_python_client.py URL PARTICIPANT ACCOUNT ML_DSA_KEY_FILE
It also writes the batches that the Java client submits, to `final.json` and `conflict.json`.
"""

import hashlib
import os
import sys
from pathlib import Path
from uuid import UUID, uuid4

import openapi_client as api
from dilithium_py.ml_dsa import ML_DSA_44

WAIT_MS = 60_000
PAYEE = 700


def encode_varint(value: int) -> bytes:
    if value < 0x80:
        return bytes([value])
    return bytes([value & 0x7F | 0x80]) + encode_varint(value >> 7)


class Signer:
    def __init__(self, client: api.DefaultApi, participant: int, account: int, key_file: Path):
        self.client, self.participant, self.account = client, participant, account
        seed = bytes.fromhex(key_file.read_text().strip().rpartition(":")[2])
        _, self.secret_key = ML_DSA_44.key_derive(seed)

    def generate_id(self, offset_ms: int = 0) -> UUID:
        timestamp_ms = self.client.get_block("latest").header.timestamp_ms + offset_ms
        random_bits = int.from_bytes(os.urandom(7), "big")
        return UUID(int=timestamp_ms << 80 | 7 << 76 | 2 << 62 | random_bits)

    def sign_batch(self, batch_id: UUID, amounts: list[int]) -> api.BatchJson:
        """Only the first transfer has a reference."""
        body = self.participant.to_bytes(4, "big") + batch_id.bytes + b"\0"
        body += encode_varint(len(amounts))
        transfers = []
        for index, amount in enumerate(amounts):
            reference = None if index else uuid4()
            body += b"".join(map(encode_varint, [self.account, PAYEE, amount]))
            body += b"\1" + reference.bytes if reference else b"\0"
            transfers.append(
                api.TransferJson(
                    payer=self.account, payee=PAYEE, amount=str(amount), reference=reference
                )
            )
        network_id = bytes.fromhex(self.client.get_network().network_id)
        message = b"SM1:BTCH" + network_id + hashlib.sha256(b"SM1:BODY" + body).digest()
        return api.BatchJson(
            participant=self.participant,
            batch_id=batch_id,
            transfers=transfers,
            signature=ML_DSA_44.sign(self.secret_key, message).hex(),
        )


def check_payments(client: api.DefaultApi, signer: Signer) -> None:
    def submit_batch(batch: api.BatchJson) -> object:
        return client.submit_batch(batch, wait_ms=WAIT_MS, include_claims=True).actual_instance

    batch = signer.sign_batch(signer.generate_id(), [1250, 2**64 - 1])
    status = client.get_batch(batch.participant, batch.batch_id).actual_instance
    assert isinstance(status, api.UnknownBatchResponse), status
    final = submit_batch(batch)
    assert isinstance(final, api.FinalBatchResponse), final
    assert final.outcomes == [api.Outcome.SETTLED, api.Outcome.INSUFFICIENT_FUNDS]
    status = submit_batch(signer.sign_batch(batch.batch_id, [1]))
    assert isinstance(status, api.ConflictBatchResponse), status
    status = submit_batch(signer.sign_batch(signer.generate_id(-(10**9)), [1]))
    assert isinstance(status, api.ExpiredBatchResponse), status
    try:
        submit_batch(batch.model_copy(update={"batch_id": signer.generate_id()}))
        raise AssertionError("expected an error for the invalid signature")
    except api.ApiException as error:
        assert api.ErrorResponse.from_json(error.body).code == api.ErrorCode.INVALID_SIGNATURE

    (entry,) = client.get_feed_page(cursor=f"{final.height}:0", account=signer.account).entries
    assert (entry.amount, entry.reference) == ("1250", batch.transfers[0].reference)
    assert client.get_statement(signer.account).total_debits == "1250"
    claim = api.BatchClaimRequest(
        kind="batch", participant=batch.participant, batch_id=batch.batch_id
    )
    proof = client.build_bundle_proof(api.BundleRequest(claims=[api.ClaimRequest(claim)]))
    Path("python-proof.bin").write_bytes(proof)


def check_reads(client: api.DefaultApi, signer: Signer) -> None:
    """Decodes every JSON response, and the operations that created the signer's account."""
    headers = client.list_headers(1, limit=1000).headers
    heights = [entry.header.height for entry in headers if entry.header.receipt_count]
    blocks = [client.get_block(str(height), include_batches=True) for height in heights]
    operations = [executed.batch.operation for block in blocks for executed in block.batches]
    kinds = [operation.actual_instance.kind for operation in operations if operation]
    assert kinds == ["register_participant", "open_accounts"], kinds
    assert client.get_account(signer.account).owner == signer.participant
    assert client.get_participant(signer.participant).public_key.startswith("ml-dsa-44:")
    for read in [
        client.get_supply,
        client.get_status,
        client.get_participation,
        client.list_recent_blocks,
        client.get_genesis,
        client.get_validators,
        client.list_evidence,
        client.get_liveness,
    ]:
        assert read().finalized_height >= heights[-1]


def main() -> None:
    url, participant, account, key_file = sys.argv[1:]
    configuration = api.Configuration(host=url, access_token=os.environ["TOKEN"])
    client = api.DefaultApi(api.ApiClient(configuration))
    signer = Signer(client, int(participant), int(account), Path(key_file))
    check_payments(client, signer)
    check_reads(client, signer)
    batch_id = signer.generate_id()
    for name, amounts in [("final", [5, 2**64 - 1]), ("conflict", [6])]:
        batch = signer.sign_batch(batch_id, amounts)
        Path(f"{name}.json").write_text(batch.to_json())


if __name__ == "__main__":
    main()
