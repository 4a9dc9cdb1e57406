#!/usr/bin/env python3
"""Verify a Saltmarsh proof or evidence file offline, with the standard library only.

This program shares no code with the validators. It follows docs/reference/proof-format.md, whose
section numbers it cites, the Falcon specification 1.2 and FIPS 204. It reads no clock and opens no
socket.

Exit status: 0 verified; 1 not verified; 2 wrong usage; 3 verified, but a requirement failed.
"""

from __future__ import annotations

import argparse
import hashlib
import json
import re
import struct
import sys
import unicodedata
import uuid
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from itertools import islice, pairwise
from pathlib import Path
from typing import Any, TypeVar

T = TypeVar("T")
JsonObject = dict[str, Any]

EXIT_NOT_VERIFIED = 1
EXIT_NOT_SETTLED = 3


class VerificationError(Exception):
    """The input is malformed, or the trust anchor does not authenticate it."""


def require(condition: object, reason: str) -> None:
    """Raise `VerificationError` with `reason` unless `condition` is true."""
    if not condition:
        raise VerificationError(reason)


def hash_parts(*parts: bytes) -> bytes:
    """Return the SHA-256 digest of the concatenation of `parts`."""
    return hashlib.sha256(b"".join(parts)).digest()


def is_ascending(values: Sequence[int]) -> bool:
    """Return whether `values` is strictly ascending."""
    return all(first < second for first, second in pairwise(values))


def squeeze_words(squeeze: Callable[[int], bytes], word_size: int) -> Iterator[bytes]:
    """Yield the unbounded output of the SHAKE digest method `squeeze` in `word_size` bytes."""
    start, end = 0, 640 * word_size
    while True:
        output = squeeze(end)
        yield from (output[offset : offset + word_size] for offset in range(start, end, word_size))
        start, end = end, 2 * end


# Section 2: Falcon

FALCON_Q = 12289
FALCON_MAX_COEFFICIENT = 2047
# By the degree n
FALCON_SIGNATURE_SIZES = {512: 666, 1024: 1280}
FALCON_MAX_SQUARED_NORMS = {512: 34_034_726, 1024: 70_265_242}


def format_bits(data: bytes) -> str:
    """Return the bits of `data` as text, most significant bit first."""
    return f"{int.from_bytes(data, 'big'):0{8 * len(data)}b}"


def decode_falcon_key(public_key: bytes) -> list[int] | None:
    """Return the coefficients of h, or None if `public_key` is malformed."""
    if (len(public_key), public_key[:1]) not in ((897, b"\x09"), (1793, b"\x0a")):
        return None
    bits = format_bits(public_key[1:])
    coefficients = [int(bits[offset : offset + 14], 2) for offset in range(0, len(bits), 14)]
    return coefficients if max(coefficients) < FALCON_Q else None


def decompress_falcon_signature(compressed: bytes, degree: int) -> list[int] | None:
    """Return the coefficients of s2, or None if `compressed` is not their canonical encoding."""
    bits = format_bits(compressed)
    coefficients = []
    offset = 0
    for _ in range(degree):
        terminator = bits.find("1", offset + 8)
        if terminator < 0:
            return None
        is_negative = bits[offset] == "1"
        magnitude = int(bits[offset + 1 : offset + 8], 2) + 128 * (terminator - offset - 8)
        if magnitude > FALCON_MAX_COEFFICIENT or (is_negative and magnitude == 0):
            return None
        coefficients.append(-magnitude if is_negative else magnitude)
        offset = terminator + 1
    return None if "1" in bits[offset:] else coefficients


def multiply_falcon_polynomials(first: Sequence[int], second: Sequence[int]) -> list[int]:
    """Return a polynomial that is congruent to the product modulo q and x^n + 1.

    Kronecker substitution: no coefficient of the integer product exceeds n q^2 < 2^64.
    """
    degree = len(first)

    def evaluate_polynomial(coefficients: Sequence[int]) -> int:
        words = struct.pack(f"<{degree}Q", *(value % FALCON_Q for value in coefficients))
        return int.from_bytes(words, "little")

    product = evaluate_polynomial(first) * evaluate_polynomial(second)
    terms = struct.unpack(f"<{2 * degree}Q", product.to_bytes(16 * degree, "little"))
    return [terms[index] - terms[index + degree] for index in range(degree)]


def verify_falcon(public_key: bytes, message: bytes, signature: bytes) -> bool:
    """Return whether `signature` is a padded round-3 Falcon signature of `message`."""
    h = decode_falcon_key(public_key)
    if h is None or len(signature) != FALCON_SIGNATURE_SIZES[len(h)]:
        return False
    s2 = decompress_falcon_signature(signature[41:], len(h))
    if s2 is None or signature[0] != 0x30 + public_key[0]:
        return False
    words = squeeze_words(hashlib.shake_256(signature[1:41] + message).digest, 2)
    samples = (int.from_bytes(word, "big") for word in words)
    point = islice((sample for sample in samples if sample < 5 * FALCON_Q), len(h))
    s1 = [
        (sample - term + FALCON_Q // 2) % FALCON_Q - FALCON_Q // 2
        for sample, term in zip(point, multiply_falcon_polynomials(s2, h), strict=True)
    ]
    return sum(value * value for value in s1 + s2) <= FALCON_MAX_SQUARED_NORMS[len(h)]


# Section 2: ML-DSA-44. Algorithm numbers are those of FIPS 204.

ML_DSA_Q = 8_380_417
ML_DSA_RANK = 4  # k and l
ML_DSA_D = 13
ML_DSA_TAU = 39
ML_DSA_GAMMA1 = 1 << 17
ML_DSA_GAMMA2 = (ML_DSA_Q - 1) // 88
ML_DSA_BETA = 78
ML_DSA_OMEGA = 80
ML_DSA_ZETAS = [pow(1753, int(f"{index:08b}"[::-1], 2), ML_DSA_Q) for index in range(256)]


def compute_ntt(polynomial: Sequence[int]) -> list[int]:
    """Algorithm 41."""
    values = list(polynomial)
    zetas = iter(ML_DSA_ZETAS[1:])
    for length in (128, 64, 32, 16, 8, 4, 2, 1):
        for start in range(0, 256, 2 * length):
            zeta = next(zetas)
            for index in range(start, start + length):
                term = zeta * values[index + length]
                values[index + length] = (values[index] - term) % ML_DSA_Q
                values[index] = (values[index] + term) % ML_DSA_Q
    return values


def invert_ntt(transformed: Sequence[int]) -> list[int]:
    """Algorithm 42."""
    values = list(transformed)
    zetas = reversed(ML_DSA_ZETAS)
    for length in (1, 2, 4, 8, 16, 32, 64, 128):
        for start in range(0, 256, 2 * length):
            zeta = -next(zetas)
            for index in range(start, start + length):
                low, high = values[index], values[index + length]
                values[index] = (low + high) % ML_DSA_Q
                values[index + length] = zeta * (low - high) % ML_DSA_Q
    scale = pow(256, -1, ML_DSA_Q)
    return [value * scale % ML_DSA_Q for value in values]


def unpack_polynomials(data: bytes, bit_width: int) -> list[list[int]]:
    """Split `data` into polynomials of 256 little-endian coefficients of `bit_width` bits."""
    size, mask = 32 * bit_width, (1 << bit_width) - 1
    packed = (int.from_bytes(data[i : i + size], "little") for i in range(0, len(data), size))
    return [[value >> (bit_width * index) & mask for index in range(256)] for value in packed]


def unpack_hints(data: bytes) -> list[bytes] | None:
    """Algorithm 21: return the hinted indexes of each polynomial, or None if malformed."""
    hints = []
    start = 0
    for end in data[ML_DSA_OMEGA:]:
        if not start <= end <= ML_DSA_OMEGA or not is_ascending(data[start:end]):
            return None
        hints.append(data[start:end])
        start = end
    return None if any(data[start:ML_DSA_OMEGA]) else hints


def sample_challenge(seed: bytes) -> list[int]:
    """Algorithm 29."""
    stream = (word[0] for word in squeeze_words(hashlib.shake_256(seed).digest, 1))
    signs = int.from_bytes(bytes(islice(stream, 8)), "little")
    challenge = [0] * 256
    for index in range(256 - ML_DSA_TAU, 256):
        target = next(value for value in stream if value <= index)
        challenge[index] = challenge[target]
        challenge[target] = -1 if signs & 1 else 1
        signs >>= 1
    return challenge


def sample_matrix_entry(rho: bytes, row: int, column: int) -> Iterator[int]:
    """Algorithms 30 and 32."""
    words = squeeze_words(hashlib.shake_128(rho + bytes([column, row])).digest, 3)
    samples = (int.from_bytes(word, "little") & 0x7FFFFF for word in words)
    return islice((sample for sample in samples if sample < ML_DSA_Q), 256)


def use_hint(value: int, *, is_hinted: bool) -> int:
    """Algorithms 36 and 40."""
    low = value % (2 * ML_DSA_GAMMA2)
    if low > ML_DSA_GAMMA2:
        low -= 2 * ML_DSA_GAMMA2
    high = (value - low) // (2 * ML_DSA_GAMMA2)
    if value - low == ML_DSA_Q - 1:
        high, low = 0, low - 1
    return (high + (1 if low > 0 else -1)) % 44 if is_hinted else high


def verify_ml_dsa(public_key: bytes, message: bytes, signature: bytes) -> bool:
    """Algorithms 3 and 8, with an empty context."""
    if len(public_key) != 1312 or len(signature) != 2420:
        return False
    commitment = signature[:32]
    z = [[ML_DSA_GAMMA1 - v for v in row] for row in unpack_polynomials(signature[32:2336], 18)]
    hints = unpack_hints(signature[2336:])
    if hints is None or max(abs(v) for row in z for v in row) >= ML_DSA_GAMMA1 - ML_DSA_BETA:
        return False
    z_ntt = [compute_ntt(polynomial) for polynomial in z]
    challenge_ntt = compute_ntt(sample_challenge(commitment))
    key_hash = hashlib.shake_256(public_key).digest(64)
    transcript = hashlib.shake_256(hashlib.shake_256(key_hash + b"\0\0" + message).digest(64))
    for row, t1 in enumerate(unpack_polynomials(public_key[32:], 10)):
        w_ntt = [-c * (t << ML_DSA_D) for c, t in zip(challenge_ntt, compute_ntt(t1), strict=True)]
        for column in range(ML_DSA_RANK):
            for index, entry in enumerate(sample_matrix_entry(public_key[:32], row, column)):
                w_ntt[index] += entry * z_ntt[column][index]
        w1 = sum(
            use_hint(value, is_hinted=index in hints[row]) << (6 * index)
            for index, value in enumerate(invert_ntt(w_ntt))
        )
        transcript.update(w1.to_bytes(192, "little"))
    return transcript.digest(32) == commitment


@dataclass(frozen=True)
class Scheme:
    """A row of the table in section 2."""

    code: int
    name: str
    key_size: int
    signature_size: int
    verify_signature: Callable[[bytes, bytes, bytes], bool]


ML_DSA = Scheme(2, "ml-dsa-44", 1312, 2420, verify_ml_dsa)
SCHEMES = (
    Scheme(1, "falcon-512", 897, 666, verify_falcon),
    ML_DSA,
    Scheme(3, "falcon-1024", 1793, 1280, verify_falcon),
)


# Section 1: encoding


class Reader:
    """A cursor that decodes the primitive types and rejects every noncanonical form."""

    def __init__(self, data: bytes) -> None:
        self.data = data
        self.offset = 0

    def read_raw(self, size: int) -> bytes:
        require(self.offset + size <= len(self.data), f"truncated after {len(self.data)} bytes")
        self.offset += size
        return self.data[self.offset - size : self.offset]

    def get_bytes_since(self, start: int) -> bytes:
        return self.data[start : self.offset]

    def read_integer(self, size: int) -> int:
        return int.from_bytes(self.read_raw(size), "big")

    def read_bounded(self, size: int, name: str, minimum: int, maximum: int) -> int:
        value = self.read_integer(size)
        require(minimum <= value <= maximum, f"{name} {value} is outside {minimum}..={maximum}")
        return value

    def read_kind(self, name: str, kind_count: int) -> int:
        return self.read_bounded(1, name, 0, kind_count - 1)

    def read_varint(self, maximum: int = 2**64 - 1) -> int:
        start, value = self.offset, 0
        for shift in range(0, 70, 7):
            byte = self.read_integer(1)
            value |= (byte & 0x7F) << shift
            if byte < 0x80:
                require(byte or not shift, f"varint at offset {start} is not minimal")
                require(value <= maximum, f"varint {value} at offset {start} exceeds {maximum}")
                return value
        raise VerificationError(f"varint at offset {start} exceeds 10 bytes")

    def read_digest(self) -> bytes:
        return self.read_raw(32)

    def read_version(self, latest: int) -> int:
        return self.read_bounded(1, "version", 1, latest)

    def read_preamble(self, tag: bytes, latest_version: int = 1) -> int:
        require(self.read_raw(8) == tag, f"the file does not start with {tag.decode()}")
        return self.read_version(latest_version)

    def read_option(self, read_value: Callable[[Reader], T]) -> T | None:
        return read_value(self) if self.read_kind("option flag", 2) else None

    def read_bytes(self, max_size: int) -> bytes:
        return self.read_raw(self.read_varint(max_size))

    def read_string(self) -> str:
        try:
            return self.read_bytes(255).decode()
        except UnicodeDecodeError as error:
            raise VerificationError(f"string before offset {self.offset}: {error}") from error

    def read_list(self, read_item: Callable[[Reader], T], max_count: int) -> list[T]:
        return [read_item(self) for _ in range(self.read_varint(max_count))]

    def read_siblings(self) -> list[bytes]:
        return self.read_list(Reader.read_digest, 2**23)

    def read_scheme(self) -> Scheme:
        return SCHEMES[self.read_bounded(1, "scheme", 1, len(SCHEMES)) - 1]

    def read_public_key(self) -> tuple[Scheme, bytes]:
        scheme = self.read_scheme()
        key = self.read_raw(scheme.key_size)
        is_well_formed = scheme is ML_DSA or decode_falcon_key(key) is not None
        require(is_well_formed, f"malformed {scheme.name} key before offset {self.offset}")
        return scheme, key

    def require_end(self) -> None:
        require(self.offset == len(self.data), f"{len(self.data) - self.offset} trailing bytes")


def encode_varint(value: int) -> bytes:
    """Return the unsigned LEB128 encoding of `value`."""
    if value < 0x80:
        return bytes([value])
    return bytes([value & 0x7F | 0x80]) + encode_varint(value >> 7)


# Section 3: Merkle trees


def compute_root(
    name: str, leaves: Sequence[tuple[int, bytes]], leaf_count: int, siblings: Sequence[bytes]
) -> tuple[bytes, dict[tuple[int, int], bytes]]:
    """Return the root for (index, leaf) pairs, and every left child by (level, index).

    `name` identifies the tree in error messages.
    """
    indexes = [index for index, _ in leaves]
    require(
        indexes and is_ascending([*indexes, leaf_count]),
        f"{name} indexes must be nonempty, strictly ascending and below {leaf_count}",
    )
    unused_siblings = list(reversed(siblings))

    def take_sibling() -> bytes:
        require(unused_siblings, f"the {name} path of {len(siblings)} digests is too short")
        return unused_siblings.pop()

    nodes = {index: hash_parts(b"\0", leaf) for index, leaf in leaves}
    left_children = {}
    level, width = 0, leaf_count
    while width > 1:
        parents = {}
        for left_index in sorted({index & ~1 for index in nodes}):
            node = left_children[level, left_index] = nodes.get(left_index) or take_sibling()
            if left_index + 1 < width:
                node = hash_parts(b"\1", node, nodes.get(left_index + 1) or take_sibling())
            parents[left_index // 2] = node
        nodes, level, width = parents, level + 1, (width + 1) // 2
    require(not unused_siblings, f"the {name} path has {len(unused_siblings)} unused digests")
    return nodes[0], left_children


# Section 4: genesis and validator sets

MAX_VALIDATOR_COUNT = 1000
MAX_TRANSFER_COUNT = 4000  # of a batch
MAX_RECEIPT_COUNT = 32_000  # of a block


@dataclass(frozen=True)
class Validator:
    """A member of a validator set. `keys` are the administration, voting and transport keys."""

    encoded: bytes
    validator_id: int
    voting_scheme: Scheme
    keys: tuple[bytes, bytes, bytes]


def read_validator(reader: Reader) -> Validator:
    start = reader.offset
    validator_id = reader.read_integer(4)
    reader.read_string()  # name
    _, administration_key = reader.read_public_key()
    voting_scheme, voting_key = reader.read_public_key()
    keys = (administration_key, voting_key, reader.read_bytes(1312))
    reader.read_string()  # peer_address
    reader.read_string()  # api_url
    reader.read_integer(8)  # changed_height
    return Validator(reader.get_bytes_since(start), validator_id, voting_scheme, keys)


# The default and the range of each parameter. A version 1 genesis has the first five.
PARAMETERS = {
    "block_interval_ms": (400, 0, 60_000),
    "batch_ttl_ms": (60_000, 1, 3_600_000),
    "max_clock_skew_ms": (5000, 0, 600_000),
    "checkpoint_interval_blocks": (1024, 2, 2**20),
    "checkpoint_delay_blocks": (256, 1, 2**20),
    "view_timeout_ms": (600, 10, 60_000),
    "term_duration_ms": (4000, 1, 600_000),
    "max_block_bytes": (4 * 2**20, 160_000, 12 * 2**20),
    "max_payload_bytes_per_s": (10_000_000, 160_000, 2**30),
    "max_accounts": (25_000_000, 0, 2**28),
}
VERSION_1_PARAMETERS = list(PARAMETERS)[:5]
# This parameter follows the others unless it has its default, which is `MAX_TRANSFER_COUNT`.
BLOCK_LIMIT = "max_block_transfers"


@dataclass(frozen=True)
class Protocol:
    """A protocol version and its parameters. A set of version 1 encodes neither."""

    encoded: bytes = b""
    version: int = 1
    parameters: dict[str, int] = field(default_factory=dict)


def read_parameters(reader: Reader, names: Iterable[str]) -> dict[str, int]:
    values = {name: reader.read_bounded(8, name, *PARAMETERS[name][1:]) for name in names}
    delay, interval = values["checkpoint_delay_blocks"], values["checkpoint_interval_blocks"]
    require(delay <= interval, f"checkpoint_delay_blocks {delay} is outside 1..={interval}")
    return values


def read_protocol(reader: Reader, *, has_block_limit: bool) -> Protocol:
    start = reader.offset
    version = reader.read_bounded(2, "protocol version", 5 if has_block_limit else 2, 2**16 - 1)
    parameters = read_parameters(reader, PARAMETERS)
    if has_block_limit:
        limit = reader.read_bounded(8, BLOCK_LIMIT, MAX_TRANSFER_COUNT + 1, MAX_RECEIPT_COUNT)
        parameters[BLOCK_LIMIT] = limit
    return Protocol(reader.get_bytes_since(start), version, parameters)


def compute_quorum(member_count: int) -> int:
    return member_count - (member_count - 1) // 3


@dataclass(frozen=True)
class ValidatorSet:
    """A valid validator set."""

    digest: bytes
    network_id: bytes
    epoch: int
    protocol: Protocol
    scheme: Scheme
    members: list[Validator]


def decode_validator_set(encoded: bytes) -> ValidatorSet:
    """Decode a `ValidatorSet` and require that it is valid."""
    reader = Reader(encoded)
    version = reader.read_version(3)
    network_id, epoch = reader.read_digest(), reader.read_integer(8)
    protocol = Protocol() if version == 1 else read_protocol(reader, has_block_limit=version == 3)
    scheme, revision, next_id = reader.read_scheme(), reader.read_integer(4), reader.read_integer(4)
    members = reader.read_list(read_validator, MAX_VALIDATOR_COUNT)
    reader.require_end()
    return build_validator_set(network_id, epoch, protocol, scheme, (revision, next_id), members)


def build_validator_set(
    network_id: bytes,
    epoch: int,
    protocol: Protocol,
    scheme: Scheme,
    counters: tuple[int, int],
    members: list[Validator],
) -> ValidatorSet:
    """Require that the fields form a valid set, and compute its digest."""
    membership_revision, next_validator_id = counters
    min_block_bytes = 160_000 + 2500 * compute_quorum(len(members))
    require(
        protocol.version == 1 or protocol.parameters["max_block_bytes"] >= min_block_bytes,
        f"set {epoch} has max_block_bytes below {min_block_bytes}",
    )
    require(
        members and is_ascending([*(member.validator_id for member in members), next_validator_id]),
        f"set {epoch}: IDs must be nonempty, strictly ascending and below {next_validator_id}",
    )
    require(
        all(member.voting_scheme is scheme for member in members),
        f"set {epoch} has a voting key that is not {scheme.name}",
    )
    keys = {key for member in members for key in member.keys}
    require(len(keys) == 3 * len(members), f"set {epoch} has a duplicate key")
    digest = hash_parts(
        b"SM1:VSET",
        bytes([1 if protocol.version == 1 else 3 if BLOCK_LIMIT in protocol.parameters else 2]),
        network_id,
        struct.pack(">Q", epoch),
        protocol.encoded,
        struct.pack(">BII", scheme.code, membership_revision, next_validator_id),
        encode_varint(len(members)),
        *(member.encoded for member in members),
    )
    return ValidatorSet(digest, network_id, epoch, protocol, scheme, members)


def read_key_text(reader: Reader) -> str:
    scheme, key = reader.read_public_key()
    return f"{scheme.name}:{key.hex()}"


def read_authority(reader: Reader) -> JsonObject:
    """Decode an `Authority` and require that it is valid."""
    if reader.read_integer(1) != 0:
        reader.offset -= 1  # The byte is the scheme of a single key.
        return {"threshold": 1, "keys": [read_key_text(reader)]}
    threshold, keys = reader.read_integer(1), reader.read_list(read_key_text, 32)
    require(len(set(keys)) == len(keys) > 1, "the authority's list needs several distinct keys")
    require(1 <= threshold <= len(keys), f"threshold {threshold} is outside 1..={len(keys)}")
    return {"threshold": threshold, "keys": keys}


def read_genesis(reader: Reader) -> ValidatorSet:
    """Decode a `Genesis`, require that it is valid, and return the set of epoch 0."""
    start = reader.offset
    version = reader.read_version(3)
    reader.read_string()  # network_name
    reader.read_bounded(8, "timestamp_ms", 0, 2**48 - 1)
    reader.read_string()  # currency
    reader.read_bounded(1, "currency_scale", 0, 18)
    if version == 1:
        protocol = Protocol(parameters=read_parameters(reader, VERSION_1_PARAMETERS))
    else:
        protocol = read_protocol(reader, has_block_limit=version == 3)
    require(
        len(read_authority(reader)["keys"]) == 1 or protocol.version >= 3,
        "an authority of several keys needs protocol version 3",
    )
    scheme = reader.read_scheme()
    members = reader.read_list(read_validator, MAX_VALIDATOR_COUNT)
    participant_count = reader.read_varint(100_000)
    for _ in range(participant_count):
        reader.read_string()
        reader.read_public_key()
    account_count = 0
    for _ in range(reader.read_varint(2**22)):
        reader.read_bounded(4, "owner", 0, participant_count - 1)
        account_count += reader.read_integer(4)
        reader.read_integer(8)  # initial_balance
    max_accounts = protocol.parameters.get("max_accounts", 2**28)
    require(account_count <= max_accounts, f"account count {account_count} exceeds {max_accounts}")
    network_id = hash_parts(b"SM1:GENS", reader.get_bytes_since(start))
    return build_validator_set(network_id, 0, protocol, scheme, (0, len(members)), members)


# Section 4: JSON forms. A schema is a type name, a list of one schema, or a structure.

VALIDATOR_SCHEMA = {
    "id": "u32",
    "name": "string",
    "administration_key": "public_key",
    "voting_key": "public_key",
    "transport_key": "bytes",
    "peer_address": "string",
    "api_url": "string",
    "changed_height": "u64",
}
INTEGER_SIZES = {"u8": 1, "u16": 2, "u32": 4, "u64": 8}


def build_parameters_schema(version: object) -> JsonObject:
    """Return the schema of the parameters in a genesis or validator set of that format version."""
    names = VERSION_1_PARAMETERS if version == 1 else list(PARAMETERS)
    return dict.fromkeys([*names, BLOCK_LIMIT] if version == 3 else names, "u64")


def build_validator_set_schema(version: object) -> JsonObject:
    protocol = {"version": "u16", "parameters": build_parameters_schema(version)}
    return {
        "version": "u8",
        "network_id": "digest",
        "epoch": "u64",
        **({} if version == 1 else {"protocol": protocol}),
        "scheme": "scheme",
        "membership_revision": "u32",
        "next_validator_id": "u32",
        "members": [VALIDATOR_SCHEMA],
    }


def build_genesis_schema(version: object, *, has_key_list: bool) -> JsonObject:
    return {
        "version": "u8",
        "network_name": "string",
        "timestamp_ms": "u64",
        "currency": "string",
        "currency_scale": "u8",
        **({} if version == 1 else {"protocol_version": "u16"}),
        "parameters": build_parameters_schema(version),
        **({"authority": "authority"} if has_key_list else {"authority_key": "public_key"}),
        "scheme": "scheme",
        "validators": [VALIDATOR_SCHEMA],
        "participants": [{"name": "string", "public_key": "public_key"}],
        "accounts": [{"owner": "u32", "account_count": "u32", "initial_balance": "amount"}],
    }


def parse_hexadecimal(text: str, name: str, size: int | None = None) -> bytes:
    """Decode the value `name`, which must have `size` bytes if that is given."""
    require(len(text) % 2 == 0 and re.fullmatch("[0-9a-fA-F]*", text), f"{name} is not hexadecimal")
    require(size in (None, len(text) // 2), f"{name} has {len(text) // 2} bytes, expected {size}")
    return bytes.fromhex(text)


def find_scheme(name: str, path: str) -> Scheme:
    for scheme in SCHEMES:
        if name.isascii() and name.lower() == scheme.name:
            return scheme
    raise VerificationError(f"{path} has the unknown scheme {name!r}")


def encode_json_string(text: str, type_name: str, path: str) -> bytes:
    """Return the binary encoding of the JSON string `text` at `path`."""
    if type_name == "amount":
        require(re.fullmatch("0|[1-9][0-9]{0,19}", text), f"{path} is not a decimal amount")
        return encode_json(int(text), "u64", path)
    if type_name == "digest":
        return parse_hexadecimal(text, path, 32)
    if type_name == "scheme":
        return bytes([find_scheme(text, path).code])
    if type_name == "public_key":
        scheme_name, _, key = text.partition(":")
        scheme = find_scheme(scheme_name, path)
        return bytes([scheme.code]) + parse_hexadecimal(key, path, scheme.key_size)
    # `Reader.read_string` rejects an unpaired surrogate.
    is_string = type_name == "string"
    data = text.encode(errors="surrogatepass") if is_string else parse_hexadecimal(text, path)
    return encode_varint(len(data)) + data


def encode_json(value: Any, schema: Any, path: str) -> bytes:
    """Return the binary encoding of the JSON `value` at `path`, which must match `schema`."""
    if schema == "authority":
        return b"\0" + encode_json(value, {"threshold": "u8", "keys": ["public_key"]}, path)
    if isinstance(schema, dict):
        require(isinstance(value, dict), f"{path} is not an object")
        wrong_keys = sorted(value.keys() ^ schema.keys())
        require(not wrong_keys, f"{path} has unknown or missing keys: {wrong_keys}")
        return b"".join(encode_json(value[key], schema[key], f"{path}.{key}") for key in schema)
    if isinstance(schema, list):
        require(isinstance(value, list), f"{path} is not an array")
        items = (encode_json(item, schema[0], f"{path}[{i}]") for i, item in enumerate(value))
        return encode_varint(len(value)) + b"".join(items)
    if size := INTEGER_SIZES.get(schema):
        require(type(value) is int and 0 <= value < 256**size, f"{path} is not a {schema}")
        return int(value).to_bytes(size, "big")
    require(isinstance(value, str), f"{path} is not a string")
    return encode_json_string(value, schema, path)


def parse_json_object(data: bytes) -> JsonObject:
    """Parse a UTF-8 JSON object without repeated keys."""

    def build_object(pairs: list[tuple[str, Any]]) -> JsonObject:
        require(len(dict(pairs)) == len(pairs), "a JSON object has a repeated key")
        return dict(pairs)

    def parse_integer(text: str) -> int:
        require(not text.startswith("-"), f"the JSON number {text} has a sign")
        return int(text)

    try:
        document = json.loads(
            data.decode(), object_pairs_hook=build_object, parse_int=parse_integer
        )
    except (ValueError, RecursionError) as error:
        raise VerificationError(f"malformed JSON: {error}") from error
    require(isinstance(document, dict), "the JSON document is not an object")
    return dict(document)


def check_stated_digest(stated: object, computed: bytes, name: str) -> None:
    require(
        stated is None or encode_json(stated, "digest", name) == computed,
        f"{name} is {stated}, but the content has the hash {computed.hex()}",
    )


def insert_default_parameters(document: JsonObject, names: Iterable[str]) -> None:
    if isinstance(document.get("parameters"), dict):
        defaults = {name: PARAMETERS[name][0] for name in names if name in PARAMETERS}
        parameters = document["parameters"] = defaults | document["parameters"]
        if repr(parameters.get(BLOCK_LIMIT)) == repr(MAX_TRANSFER_COUNT):
            del parameters[BLOCK_LIMIT]


def parse_validators_json(data: bytes) -> ValidatorSet:
    document = parse_json_object(data)
    stated_digest = document.pop("digest", None)
    if "incarnation" in document:
        encode_json(document.pop("incarnation"), "digest", "incarnation")
    if isinstance(document.get("protocol"), dict):
        insert_default_parameters(document["protocol"], PARAMETERS)
    schema = build_validator_set_schema(document.get("version"))
    validator_set = decode_validator_set(encode_json(document, schema, "set"))
    check_stated_digest(stated_digest, validator_set.digest, "digest")
    return validator_set


def parse_genesis_json(data: bytes) -> ValidatorSet:
    document = parse_json_object(data)
    stated_network_id = document.pop("network_id", None)
    schema = build_genesis_schema(document.get("version"), has_key_list="authority" in document)
    insert_default_parameters(document, schema["parameters"])
    validator_set = read_genesis(Reader(encode_json(document, schema, "genesis")))
    check_stated_digest(stated_network_id, validator_set.network_id, "network_id")
    return validator_set


# Section 4: batches and receipts

OUTCOMES = (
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
)
ACCOUNT_STATUSES = ("open", "closed", "acceptance_required")


@dataclass(frozen=True)
class Transfer:
    """A transfer or a resolution: its encoding, and its fields as they are reported."""

    encoded: bytes
    fields: JsonObject
    decision: JsonObject = field(default_factory=dict)  # Empty unless it is a resolution.


@dataclass(frozen=True)
class Receipt:
    """A receipt and its position in its block."""

    position: int
    participant: int
    batch_id: uuid.UUID
    index: int
    is_last: bool
    subject: Transfer | bytes  # The batch digest for an operation.
    outcome: int
    salt: bytes

    @property
    def transfer(self) -> Transfer | None:
        return self.subject if isinstance(self.subject, Transfer) else None

    @property
    def batch_digest(self) -> bytes | None:
        return self.subject if isinstance(self.subject, bytes) else None

    def encode(self) -> bytes:
        """Return the `ReceiptLeaf`."""
        identity = (self.participant, self.batch_id.bytes, self.index, self.is_last)
        subject = self.subject
        if isinstance(subject, Transfer):
            encoded = (b"\2" if subject.decision else b"\1") + subject.encoded
        else:
            encoded = b"\0" + subject
        return struct.pack(">I16sH?", *identity) + encoded + bytes([self.outcome]) + self.salt


SALT_BYTES = 16
WORD_MASK = 2**32 - 1
CHACHA_COLUMNS = ((0, 4, 8, 12), (1, 5, 9, 13), (2, 6, 10, 14), (3, 7, 11, 15))
CHACHA_DIAGONALS = ((0, 5, 10, 15), (1, 6, 11, 12), (2, 7, 8, 13), (3, 4, 9, 14))


def compute_chacha20_block(key: bytes, counter: int) -> bytes:
    """Apply RFC 8439, section 2.3, with a zero nonce."""
    initial = (*struct.unpack("<12I", b"expand 32-byte k" + key), counter, 0, 0, 0)
    state = list(initial)
    for a, b, c, d in (CHACHA_COLUMNS + CHACHA_DIAGONALS) * 10:
        for x, y, z, shift in ((a, b, d, 16), (c, d, b, 12), (a, b, d, 8), (c, d, b, 7)):
            state[x] = (state[x] + state[y]) & WORD_MASK
            word = state[z] ^ state[x]
            state[z] = (word << shift | word >> (32 - shift)) & WORD_MASK
    words = ((state[index] + initial[index]) & WORD_MASK for index in range(16))
    return struct.pack("<16I", *words)


def generate_salts(key: bytes, salt_count: int) -> list[bytes]:
    counters = range((salt_count * SALT_BYTES + 63) // 64)
    keystream = b"".join(compute_chacha20_block(key, counter) for counter in counters)
    return [keystream[index * SALT_BYTES : (index + 1) * SALT_BYTES] for index in range(salt_count)]


def read_uuid(reader: Reader) -> uuid.UUID:
    return uuid.UUID(bytes=reader.read_raw(16))


def read_batch_id(reader: Reader) -> uuid.UUID:
    batch_id = read_uuid(reader)
    is_version_7 = batch_id.bytes[6] >> 4 == 0b0111 and batch_id.bytes[8] >> 6 == 0b10
    require(is_version_7, f"batch_id {batch_id} is not a UUIDv7")
    return batch_id


# The optional fields of a transfer, in the order of their flags and of their encodings.
TRANSFER_FIELDS: dict[str, Callable[[Reader], object]] = {
    "reference": lambda reader: str(read_uuid(reader)),
    "deadline_ms": lambda reader: reader.read_integer(8),
    "message_digest": lambda reader: reader.read_digest().hex(),
    "original_reference": lambda reader: str(read_uuid(reader)),
    "is_linked": lambda _: True,
    "is_hold": lambda _: True,
}


def read_transfer(reader: Reader) -> Transfer:
    start = reader.offset
    fields: JsonObject = {
        "payer": reader.read_varint(2**32 - 1),
        "payee": reader.read_varint(2**32 - 1),
        "amount": str(reader.read_varint()),
        "reference": None,
    }
    flags = reader.read_kind("transfer flags", 1 << len(TRANSFER_FIELDS))
    for bit, (name, read_field) in enumerate(TRANSFER_FIELDS.items()):
        if flags >> bit & 1:
            fields[name] = read_field(reader)
    return Transfer(reader.get_bytes_since(start), fields)


def check_hold(fields: JsonObject) -> None:
    is_complete = "is_hold" in fields and "deadline_ms" in fields and fields["reference"]
    require(is_complete, "a hold lacks is_hold, reference or deadline_ms")
    require("is_linked" not in fields, "a hold is in a linked group")
    accounts = fields["payer"], fields["payee"]
    require(ISSUANCE_ACCOUNT not in accounts, "a hold names the issuance account")


def read_resolution(reader: Reader) -> Transfer:
    start = reader.offset
    decision = {"hold_cursor": format_cursor(reader.read_integer(10))}
    fields = read_transfer(reader).fields
    check_hold(fields)
    if reader.read_kind("option flag", 2):
        reason = reader.read_raw(4)
        require(re.fullmatch(rb"[A-Z0-9]+", reason), "a rejection_reason has another character")
        decision["rejection_reason"] = reason.decode()
    return Transfer(reader.get_bytes_since(start), fields, decision)


def read_transfers(reader: Reader, read_item: Callable[[Reader], Transfer]) -> list[Transfer]:
    """Decode the transfers or the resolutions of a batch."""
    start = reader.offset
    transfers = reader.read_list(read_item, MAX_TRANSFER_COUNT)
    require(reader.offset - start <= 150_000, "a batch's transfers exceed 150000 bytes")
    require(transfers, "a batch has no transfers")
    is_linked = False
    for transfer in transfers:
        if "is_hold" in transfer.fields:
            check_hold(transfer.fields)
            require(not is_linked, "a hold is in a linked group")
        is_linked = "is_linked" in transfer.fields
    require(not is_linked, "a batch ends with a linked transfer")
    return transfers


def read_account_status(reader: Reader) -> str:
    return ACCOUNT_STATUSES[reader.read_kind("account status", len(ACCOUNT_STATUSES))]


# The kinds of operation whose first field is `participant`.
PARTICIPANT_OPERATIONS = {
    0: "register_participant",
    1: "rotate_key",
    4: "rotate_key",
    7: "set_offline_key",
    8: "suspend_participant",
    9: "resume_participant",
}


def read_account_operation(reader: Reader, *, is_status: bool) -> JsonObject:
    account = reader.read_integer(4)
    if is_status:
        status = read_account_status(reader)
        return {"kind": "set_account_status", "account": account, "status": status}
    is_frozen = reader.read_kind("is_frozen", 2) == 1
    return {"kind": "set_account_frozen", "account": account, "is_frozen": is_frozen}


def read_operation(reader: Reader) -> JsonObject:
    """Decode an `Operation` into its fields as they are reported."""
    kind = reader.read_kind("operation kind", 12)
    if kind >= 10:
        return read_account_operation(reader, is_status=kind == 10)
    if kind == 6:
        return {"kind": "set_authority", **read_authority(reader)}
    if kind == 5:
        is_required = reader.read_kind("is_guard_required", 2) == 1
        return {"kind": "set_guard_policy", "is_guard_required": is_required}
    if kind == 3:
        return {"kind": "validator_change", "size_bytes": len(reader.read_bytes(12_000_000))}
    if kind == 2:
        names = ("owner", "first_account", "account_count")
        return {"kind": "open_accounts", **{name: reader.read_integer(4) for name in names}}
    operation: JsonObject = {"kind": PARTICIPANT_OPERATIONS[kind]}
    operation["participant"] = reader.read_integer(4)
    if kind == 0:
        operation["name"] = reader.read_string()
    if kind == 9:
        operation["suspension_height"] = reader.read_integer(8)
    elif kind != 8:
        operation["public_key"] = read_key_text(reader)
    if kind == 4:
        reader.read_bytes(2420)  # possession_proof
    return operation


# Sections 4 and 5: headers and finalizations

NOTARIZE, NULLIFY, FINALIZE = range(3)
HEADER_FORMAT = struct.Struct(">QQQ32xQ68xI32s32s8x32s32sQ32s")  # the fields after `version`
SUMMARY_FORMAT = struct.Struct(">QQI32s")


@dataclass(frozen=True)
class Summary:
    """A `HeaderSummary`."""

    height: int
    timestamp_ms: int
    receipt_count: int
    header_hash: bytes

    def compute_block_digest(self, receipts_root: bytes) -> bytes:
        fields = (self.height, self.timestamp_ms, self.receipt_count, self.header_hash)
        return hash_parts(b"SM1:BLCK", SUMMARY_FORMAT.pack(*fields), receipts_root)


@dataclass(frozen=True)
class Header:
    """The fields of a `Header` that a verifier uses. `header_hash` covers the others."""

    header_hash: bytes
    heads_root: bytes | None
    epoch: int
    height: int
    view: int
    timestamp_ms: int
    receipt_count: int
    receipts_root: bytes
    history_root: bytes
    validator_set: bytes
    next_validator_set: bytes
    checkpoint_height: int
    state_root: bytes

    @property
    def summary(self) -> Summary:
        return Summary(self.height, self.timestamp_ms, self.receipt_count, self.header_hash)

    @property
    def digest(self) -> bytes:
        return self.summary.compute_block_digest(self.receipts_root)

    @property
    def is_boundary(self) -> bool:
        return self.validator_set != self.next_validator_set


def read_header(reader: Reader) -> Header:
    start = reader.offset
    version = reader.read_version(3)
    fields = reader.read_raw(HEADER_FORMAT.size)
    if version >= 2:
        reader.read_raw(reader.read_bounded(2, "leader_state length", 0, 2355))
    roots = (reader.read_digest(), reader.read_digest()) if version == 3 else None
    header_hash = hash_parts(b"SM1:HEAD", reader.get_bytes_since(start))
    if roots:
        header_hash = hash_parts(b"SM5:HEAD", header_hash, roots[0])
    return Header(header_hash, roots[1] if roots else None, *HEADER_FORMAT.unpack(fields))


@dataclass(frozen=True)
class Vote:
    """A `Vote`. `block_digest` is None for the kind nullify."""

    encoded: bytes
    epoch: int
    kind: int
    view: int
    block_digest: bytes | None


def read_vote(reader: Reader) -> Vote:
    start = reader.offset
    epoch = reader.read_integer(8)
    kind = reader.read_kind("vote kind", 3)
    view = reader.read_integer(8)
    block_digest = None if kind == NULLIFY else reader.read_digest()
    return Vote(reader.get_bytes_since(start), epoch, kind, view, block_digest)


def verify_vote(vote: Vote, signer_index: int, signature: bytes, signers: ValidatorSet) -> None:
    member_count = len(signers.members)
    require(signer_index < member_count, f"signer index {signer_index} is not below {member_count}")
    _, voting_key, _ = signers.members[signer_index].keys
    message = b"SM1:VOTE" + signers.network_id + vote.encoded
    require(
        signers.scheme.verify_signature(voting_key, message, signature),
        f"the signature of signer index {signer_index} is invalid",
    )


@dataclass(frozen=True)
class Finalization:
    """A header and its certificate, with `signatures` by signer index."""

    header: Header
    vote: Vote
    scheme: Scheme
    signatures: dict[int, bytes]


def read_finalization(reader: Reader) -> Finalization:
    header, vote, scheme = read_header(reader), read_vote(reader), reader.read_scheme()
    bitmap = reader.read_bytes(125)
    require(not bitmap.endswith(b"\0"), "the signer bitmap ends in a zero byte")
    indexes = [index for index in range(8 * len(bitmap)) if bitmap[index // 8] >> (index % 8) & 1]
    signatures = {index: reader.read_raw(scheme.signature_size) for index in indexes}
    return Finalization(header, vote, scheme, signatures)


def verify_finalization(finalization: Finalization, signers: ValidatorSet) -> None:
    """Apply the six rules of section 5."""
    header, vote = finalization.header, finalization.vote
    require(
        header.epoch == signers.epoch and header.validator_set == signers.digest,
        f"block {header.height} names the set {header.validator_set.hex()} of epoch "
        f"{header.epoch}, expected {signers.digest.hex()} of epoch {signers.epoch}",
    )
    require(vote.kind == FINALIZE, f"vote kind {vote.kind} is not finalize")
    require(vote.epoch == signers.epoch, f"vote epoch {vote.epoch} is not {signers.epoch}")
    require(
        finalization.scheme is signers.scheme,
        f"certificate scheme {finalization.scheme.name} is not {signers.scheme.name}",
    )
    signer_count = len(finalization.signatures)
    quorum = compute_quorum(len(signers.members))
    require(signer_count == quorum, f"signer count {signer_count} is not the quorum {quorum}")
    for signer_index, signature in finalization.signatures.items():
        verify_vote(vote, signer_index, signature, signers)
    require(vote.block_digest == header.digest, "the votes are for another block")
    require(
        vote.view == header.view or (header.is_boundary and vote.view > header.view),
        f"the votes are for view {vote.view}, but the header has view {header.view}",
    )


# Section 6: proofs

MAX_PROOF_SIZE = 2**28


@dataclass(frozen=True)
class Block:
    """A block claim whose receipts and balances match `digest`."""

    summary: Summary
    digest: bytes
    header: Header | None
    receipts: list[Receipt]
    operations: list[JsonObject]
    records: list[bytes]


@dataclass(frozen=True)
class Proof:
    """A proof whose claims match its header. Its certificate is not verified."""

    finalization: Finalization
    blocks: list[Block]

    def collect_full_headers(self) -> dict[int, Header]:
        headers = [block.header for block in self.blocks] + [self.finalization.header]
        return {header.height: header for header in headers if header}


def read_outcomes(reader: Reader, receipt_count: int) -> list[int]:
    outcomes: list[int] = []
    while len(outcomes) < receipt_count:
        length = reader.read_varint(receipt_count - len(outcomes))
        outcome = reader.read_kind("outcome", len(OUTCOMES))
        require(length and outcomes[-1:] != [outcome], "an outcome run is empty or repeated")
        outcomes += [outcome] * length
    return outcomes


def read_receipt_claim(reader: Reader) -> tuple[list[Receipt], JsonObject | None]:
    """Decode a `ReceiptClaim` into its receipts, and its operation if it contains one."""
    position = reader.read_integer(2)
    is_batch = reader.read_kind("receipt claim kind", 2)
    start = reader.offset
    identity = reader.read_integer(4), read_batch_id(reader)
    if not is_batch:
        index, is_last = reader.read_integer(2), reader.read_kind("is_last", 2) == 1
        kind = reader.read_kind("receipt subject kind", 3)
        read_item = read_resolution if kind == 2 else read_transfer
        subject = read_item(reader) if kind else reader.read_digest()
        outcome, salt = reader.read_kind("outcome", len(OUTCOMES)), reader.read_raw(SALT_BYTES)
        return [Receipt(position, *identity, index, is_last, subject, outcome, salt)], None
    kind = reader.read_integer(1)
    require(kind in {0, 1, 4}, f"content kind {kind} is unsupported")
    operation = read_operation(reader) if kind == 1 else None
    transfers = (
        read_transfers(reader, read_resolution if kind else read_transfer) if kind != 1 else []
    )
    digest = hash_parts(b"SM1:BODY", reader.get_bytes_since(start))
    require(not reader.read_bytes(2420), "a claimed batch has a signature")
    subjects: Sequence[Transfer | bytes] = transfers if operation is None else [digest]
    salts = generate_salts(reader.read_digest(), len(subjects))
    entries = zip(subjects, read_outcomes(reader, len(subjects)), salts, strict=True)
    last_index = len(subjects) - 1
    receipts = [
        Receipt(position + index, *identity, index, index == last_index, subject, outcome, salt)
        for index, (subject, outcome, salt) in enumerate(entries)
    ]
    return receipts, operation


def decode_account_record(record: bytes) -> JsonObject:
    """Return the fields of an `AccountRecord` as they are reported."""
    account, owner, balance = struct.unpack_from(">IIQ", record)
    fields = {"account": account, "owner": owner, "balance": str(balance)}
    if extension := record[16 + SALT_BYTES :]:
        status = read_account_status(Reader(bytes([extension[0] & ~4])))
        return {**fields, "status": status, "is_frozen": bool(extension[0] & 4)}
    return fields


def read_balances(reader: Reader, header: Header | None) -> list[bytes]:
    """Decode the `Balances` of a block claim and apply step 3.3."""
    kind = reader.read_kind("balance claims kind", 3)
    if kind == 0:
        return []
    if header is None:
        raise VerificationError("a balance claim requires a full header")
    account_count, metadata_digest = reader.read_integer(8), reader.read_digest()
    record_size = 16 + SALT_BYTES + (9 if kind == 2 else 0)
    records = reader.read_list(lambda _: reader.read_raw(record_size), 2**20)
    leaves = [(int.from_bytes(record[:4], "big"), record) for record in records]
    accounts_root, _ = compute_root("account", leaves, account_count, reader.read_siblings())
    height = header.checkpoint_height
    counts = struct.pack(">QQ", height, account_count)
    require(
        hash_parts(b"SM1:STAT", counts, accounts_root, metadata_digest) == header.state_root,
        f"the account records do not match the state_root of block {header.height}",
    )
    for record in records:
        decode_account_record(record)
    return records


def read_block_claim(reader: Reader, certified: Header) -> Block:
    """Decode a `BlockClaim` and apply step 3, except for the order of heights."""
    kind = reader.read_kind("header kind", 3)
    header = None
    if kind == 2:
        summary = Summary(*SUMMARY_FORMAT.unpack(reader.read_raw(SUMMARY_FORMAT.size)))
    else:
        header = read_header(reader) if kind == 1 else certified
        summary = header.summary
    require(
        kind == 0 or summary.height < certified.height,
        f"claimed height {summary.height} is not below the certified height {certified.height}",
    )
    claims = reader.read_list(read_receipt_claim, MAX_RECEIPT_COUNT)
    receipts = [receipt for claimed_receipts, _ in claims for receipt in claimed_receipts]
    operations = [
        {"height": summary.height, "position": claimed_receipts[0].position, **operation}
        for claimed_receipts, operation in claims
        if operation
    ]
    siblings = reader.read_siblings()
    if header and not receipts and not siblings:
        receipts_root = header.receipts_root
    else:
        leaves = [(receipt.position, receipt.encode()) for receipt in receipts]
        receipts_root, _ = compute_root("receipt", leaves, summary.receipt_count, siblings)
        require(
            header is None or header.receipts_root == receipts_root,
            f"the receipts do not match the receipts_root of block {summary.height}",
        )
    records = read_balances(reader, header)
    digest = summary.compute_block_digest(receipts_root)
    return Block(summary, digest, header, receipts, operations, records)


def verify_history(certified: Header, ancestors: list[Block], siblings: list[bytes]) -> None:
    """Apply steps 4 and 5."""
    if not ancestors and not siblings:
        return
    leaves = [(block.summary.height, block.digest) for block in ancestors]
    root, left_children = compute_root("history", leaves, certified.height, siblings)
    require(root == certified.history_root, "the blocks do not match the certified history_root")
    for header in (block.header for block in ancestors if block.header):
        height = header.height
        levels = [level for level in range(height.bit_length()) if height >> level & 1]
        peaks = [left_children[level, (height >> level) - 1] for level in levels]
        prefix_root = peaks[0] if peaks else hash_parts()
        for peak in peaks[1:]:
            prefix_root = hash_parts(b"\1", peak, prefix_root)
        require(
            prefix_root == header.history_root,
            f"the history of block {height} is not a prefix of the certified history",
        )


def read_claims(reader: Reader, finalization: Finalization) -> Proof:
    """Decode `Claims` and apply steps 2 to 5. The caller applies step 1."""
    certified = finalization.header
    height = reader.read_integer(8)
    require(height == certified.height, f"certified_height {height} is not {certified.height}")
    blocks = reader.read_list(lambda _: read_block_claim(reader, certified), 2**20)
    siblings = reader.read_siblings()
    heights = [block.summary.height for block in blocks]
    require(is_ascending(heights), "the claimed heights are not strictly ascending")
    ancestors = [block for block in blocks if block.summary.height < height]
    verify_history(certified, ancestors, siblings)
    return Proof(finalization, blocks)


def decode_proof(data: bytes) -> Proof:
    require(len(data) <= MAX_PROOF_SIZE, f"the proof exceeds {MAX_PROOF_SIZE} bytes")
    reader = Reader(data)
    reader.read_preamble(b"SALTPROF")
    proof = read_claims(reader, read_finalization(reader))
    reader.require_end()
    return proof


# Section 14: range proofs. A cursor is the integer 65,536 * height + position.

GROUP_SIZE = 8
BLANK_PARTICIPANT, ISSUANCE_ACCOUNT = 2**32 - 2, 2**32 - 1
ENTRY_FORMAT = struct.Struct(">IIQQQ")
HEAD_FORMAT = struct.Struct(">IQ16xB")


def read_salted_items(reader: Reader, size: int, item_count: int) -> tuple[dict[int, bytes], bytes]:
    """Decode `ItemClaims` of items of `size` bytes. Return the items by index, and their root."""
    claims = reader.read_list(
        lambda _: (reader.read_integer(2), reader.read_raw(size + SALT_BYTES)), 2**16
    )
    indexes = [index for index, _ in claims]
    require(is_ascending([*indexes, item_count]), "item indexes must be ascending and in range")
    hashes = {index: hash_parts(b"\0", item) for index, item in claims}
    groups = sorted({index // GROUP_SIZE for index in indexes})
    members = [range(GROUP_SIZE * j, min(GROUP_SIZE * (j + 1), item_count)) for j in groups]
    others = [index for group in members for index in group if index not in hashes]
    neighbors = reader.read_list(Reader.read_digest, 2**16)
    require(len(neighbors) == len(others), f"{len(neighbors)} neighbors, expected {len(others)}")
    hashes.update(zip(others, neighbors, strict=True))
    leaves = [b"".join(hashes[index] for index in group) for group in members]
    siblings, leaf_count = reader.read_list(Reader.read_digest, 2**16), -(-item_count // GROUP_SIZE)
    root, _ = compute_root("group", list(zip(groups, leaves, strict=True)), leaf_count, siblings)
    return {index: item[:size] for index, item in claims}, root


def format_cursor(cursor: int) -> str:
    return f"{cursor >> 16}:{cursor & 0xFFFF}"


@dataclass
class Range:
    """All receipts of one feed or account from `first_cursor` to before `next_cursor`."""

    is_account: bool
    number: int
    first_cursor: int
    next_cursor: int
    pages: list[Proof] = field(default_factory=list)
    owner: int | None = None
    opening_balance: int | None = None
    closing_balance: int | None = None

    def extend_to(self, start: int, end: int) -> None:
        """Apply a claim that the subject has no receipt from `start` to before `end`."""
        require(
            start <= self.next_cursor <= end,
            f"the range may omit or repeat a receipt at cursor {format_cursor(self.next_cursor)}",
        )
        self.next_cursor = end

    def record_balance(self, owner: int, balance: int) -> None:
        self.owner, self.closing_balance = owner, balance
        if self.opening_balance is None:
            self.opening_balance = balance

    def apply_entry(self, cursor: int, entry: bytes, receipt: Receipt | None) -> None:
        participant, account, feed_start, account_start, balance = ENTRY_FORMAT.unpack(entry)
        if self.is_account:
            require(self.number == account != ISSUANCE_ACCOUNT, "an entry is of another account")
            self.record_balance(participant, balance)
        else:
            require(self.number == participant != BLANK_PARTICIPANT, "an entry is of another feed")
        self.extend_to(account_start if self.is_account else feed_start, cursor)
        if receipt is None:
            return
        self.next_cursor += 1
        if self.is_account and receipt.transfer:
            fields = receipt.transfer.fields
            sign = (fields["payee"] == account) - (fields["payer"] == account)
            self.closing_balance = balance + sign * int(fields["amount"])

    def read_head(self, reader: Reader, proof: Proof) -> None:
        height, head_count = reader.read_integer(8), reader.read_integer(2)
        heads, root = read_salted_items(reader, HEAD_FORMAT.size, head_count)
        header = proof.collect_full_headers().get(height)
        is_valid = header and header.heads_root == root and len(heads) == 1
        require(is_valid, f"the head does not match the heads_root of block {height}")
        participant, feed_start, _ = HEAD_FORMAT.unpack(*heads.values())
        require(not self.is_account and participant == self.number, "the head is of another feed")
        self.extend_to(feed_start, (height + 1) << 16)

    def apply_record(self, record: bytes, checkpoint_height: int) -> None:
        account, owner, balance = struct.unpack_from(">IIQ", record)
        start = record[17 + SALT_BYTES :]
        require(self.is_account and account == self.number and start, "a record has no such start")
        self.extend_to(int.from_bytes(start, "big"), (checkpoint_height + 1) << 16)
        self.record_balance(owner, balance)

    def read_page(self, reader: Reader, proof: Proof) -> None:
        """Decode and apply the fields of a `RangePage` that follow its cursor."""
        self.pages.append(proof)
        summaries = {block.summary.height: block.summary for block in proof.blocks}
        entries: list[tuple[int, bytes]] = []
        for _ in range(reader.read_varint(2**20)):
            height, encoding_hash = reader.read_integer(8), reader.read_digest()
            is_next = not entries or entries[-1][0] >> 16 < height
            require(is_next and height in summaries, "the entries do not follow the claimed blocks")
            summary = summaries[height]
            items, root = read_salted_items(reader, ENTRY_FORMAT.size, 2 * summary.receipt_count)
            require(
                hash_parts(b"SM5:HEAD", encoding_hash, root) == summary.header_hash,
                f"the entries do not match the entries_root of block {height}",
            )
            entries += [((height << 16) + index // 2, item) for index, item in items.items()]
        receipts = {
            (block.summary.height << 16) + receipt.position: receipt
            for block in proof.blocks
            for receipt in block.receipts
        }
        cursors = [cursor for cursor, _ in entries]
        require(cursors[: len(receipts)] == list(receipts), "a receipt lacks its entry")
        records = [
            (record, block.header.checkpoint_height)
            for block in proof.blocks
            for record in block.records
            if block.header
        ]
        has_head = reader.read_kind("option flag", 2)
        closing_count = len(entries) - len(receipts) + len(records) + has_head
        require(closing_count <= 1, "more than one claim follows the last receipt")
        for cursor, entry in entries:
            self.apply_entry(cursor, entry, receipts.pop(cursor, None))
        if has_head:
            self.read_head(reader, proof)
        for record, checkpoint_height in records:
            self.apply_record(record, checkpoint_height)

    def list_holds(self, end_time_ms: int | None) -> list[JsonObject]:
        """Return each hold's result. Every receipt after the range has at least `end_time_ms`."""
        results = {}
        for block in (block for page in self.pages for block in page.blocks):
            for receipt in block.receipts:
                outcome, transfer = OUTCOMES[receipt.outcome], receipt.transfer
                if transfer and outcome == "held":
                    is_expired = (end_time_ms or 0) > transfer.fields.get("deadline_ms", 2**64)
                    cursor = f"{block.summary.height}:{receipt.position}"
                    results[cursor] = "expired" if is_expired else "open"
                elif transfer and outcome in {"settled", "hold_rejected"}:
                    cursor = transfer.decision.get("hold_cursor", "")
                    if cursor in results:
                        results[cursor] = "accepted" if outcome == "settled" else "rejected"
        return [{"hold_cursor": cursor, "result": result} for cursor, result in results.items()]

    def build_report(self) -> JsonObject:
        summaries = [block.summary for page in self.pages for block in page.blocks]
        summaries.append(self.pages[0].finalization.header.summary)
        times = [(summary.height, summary.timestamp_ms) for summary in summaries]
        start_times = [
            time + 1 for height, time in times if (height + 1) << 16 >= self.first_cursor
        ]
        end_times = [time for height, time in times if height << 16 <= self.next_cursor]
        has_balances = self.opening_balance is not None
        holds = self.list_holds(max(end_times, default=None))
        return {
            "participant": self.owner if self.is_account else self.number,
            "account": self.number if self.is_account else None,
            "first_cursor": format_cursor(self.first_cursor),
            "next_cursor": format_cursor(self.next_cursor),
            "from_time_ms": 0 if self.first_cursor <= 1 << 16 else min(start_times, default=None),
            "to_time_ms": max(end_times, default=None),
            "opening_balance": str(self.opening_balance) if has_balances else None,
            "closing_balance": str(self.closing_balance) if has_balances else None,
            **({"holds": holds} if holds else {}),
        }


def decode_range(data: bytes) -> Range:
    """Decode a range proof file and check all but its certificate."""
    require(len(data) <= MAX_PROOF_SIZE, f"the proof exceeds {MAX_PROOF_SIZE} bytes")
    reader, result = Reader(data), None
    reader.read_preamble(b"SALTRANG")
    finalization = read_finalization(reader)
    for _ in range(reader.read_varint(2**20)):
        proof = read_claims(reader, finalization)
        subject = reader.read_kind("range subject kind", 2) == 1, reader.read_integer(4)
        cursor = reader.read_integer(10)
        result = result or Range(*subject, cursor, cursor)
        is_next = (*subject, cursor) == (result.is_account, result.number, result.next_cursor)
        require(is_next, "a page does not continue the previous one")
        result.read_page(reader, proof)
    reader.require_end()
    if result is None:
        raise VerificationError("the range proof has no page")
    return result


def proves_expiry(report: JsonObject, anchor: TrustAnchor, key: tuple[int, uuid.UUID]) -> bool:
    """Return whether the verified `report` shows that the batch with `key` never executes."""
    signer, batch_id = key
    feed = signer - 2**31 if 2**31 <= signer < 2**31 + 100_000 else signer
    feed += signer == BLANK_PARTICIPANT  # Governance uses the authority's feed.
    bounds = report.get("range")
    if not bounds or (bounds["account"], bounds["participant"]) != (None, feed):
        return False
    parameters = anchor.get_set(report["certified_epoch"]).protocol.parameters
    if None in (bounds["from_time_ms"], bounds["to_time_ms"]) or not parameters:
        return False
    time_ms = batch_id.int >> 80
    keys = [(receipt["participant"], receipt["batch_id"]) for receipt in report["receipts"]]
    return bool(
        bounds["from_time_ms"] <= max(0, time_ms - parameters["max_clock_skew_ms"])
        and bounds["to_time_ms"] > time_ms + parameters["batch_ttl_ms"]
        and (signer, str(batch_id)) not in keys
    )


# Section 7: transition chains


@dataclass
class TrustAnchor:
    """Trusted validator sets, and the last header of each ended epoch, both by epoch."""

    sets: dict[int, ValidatorSet]
    is_chain: bool = False
    boundaries: dict[int, Header] = field(default_factory=dict)

    def get_set(self, epoch: int) -> ValidatorSet:
        require(epoch in self.sets, f"the trust anchor has no validator set for epoch {epoch}")
        return self.sets[epoch]

    def verify_finalization(self, finalization: Finalization) -> None:
        """Verify `finalization` under the set of its epoch, within the heights of that epoch."""
        header = finalization.header
        verify_finalization(finalization, self.get_set(header.epoch))
        if not self.is_chain:
            return
        start_height = self.boundaries[header.epoch - 1].height if header.epoch else 0
        last = self.boundaries.get(header.epoch, header)
        is_before_end = header == last or (header.height < last.height and not header.is_boundary)
        require(
            header.height > start_height and is_before_end,
            f"the certified block at height {header.height} is outside epoch {header.epoch}",
        )


def read_next_set(reader: Reader, file_version: int, previous: ValidatorSet) -> ValidatorSet:
    """Decode the fields of a `Transition` that follow its finalization."""
    members_by_id = {member.validator_id: member for member in previous.members}

    def read_member_delta(_: Reader) -> Validator:
        if reader.read_kind("member delta kind", 2):
            member = read_validator(reader)
            is_changed = members_by_id.get(member.validator_id) != member
            require(is_changed, f"unchanged validator {member.validator_id} is encoded in full")
            return member
        validator_id = reader.read_integer(4)
        require(validator_id in members_by_id, f"set {previous.epoch} has no ID {validator_id}")
        return members_by_id[validator_id]

    kind = reader.read_kind("protocol kind", 3) if file_version == 2 else 0
    protocol = read_protocol(reader, has_block_limit=kind == 2) if kind else Protocol()
    require(protocol.version >= previous.protocol.version, "the protocol version decreases")
    scheme, revision, next_id = reader.read_scheme(), reader.read_integer(4), reader.read_integer(4)
    members = reader.read_list(read_member_delta, MAX_VALIDATOR_COUNT)
    epoch, counters = previous.epoch + 1, (revision, next_id)
    return build_validator_set(previous.network_id, epoch, protocol, scheme, counters, members)


def verify_chain(data: bytes, network_id: bytes) -> TrustAnchor:
    """Derive every validator set of the chain file `data` from the trusted `network_id`."""
    reader = Reader(data)
    version = reader.read_preamble(b"SALTCHAN", 2)
    genesis_set = read_genesis(reader)
    require(
        genesis_set.network_id == network_id,
        f"the chain has network ID {genesis_set.network_id.hex()}, expected {network_id.hex()}",
    )
    anchor = TrustAnchor({0: genesis_set}, is_chain=True)
    for epoch in range(reader.read_varint(2**20)):
        try:
            finalization = read_finalization(reader)
            anchor.verify_finalization(finalization)
            next_set = read_next_set(reader, version, anchor.sets[epoch])
            is_committed = finalization.header.next_validator_set == next_set.digest
            require(is_committed, f"next_validator_set is not the digest of set {epoch + 1}")
        except VerificationError as error:
            raise VerificationError(f"transition {epoch}: {error}") from error
        anchor.boundaries[epoch] = finalization.header
        anchor.sets[epoch + 1] = next_set
    reader.require_end()
    last_set = anchor.sets[len(anchor.boundaries)]
    required_version = 2 if last_set.epoch > 0 and last_set.protocol.version > 1 else 1
    require(version == required_version, f"the chain has version {version}, not {required_version}")
    return anchor


# Section 8: pinned checkpoints


@dataclass(frozen=True)
class Pin:
    """A block that the auditor recorded independently."""

    height: int
    digest: bytes


def parse_pin(text: str) -> Pin:
    height, _, digest = text.partition(":")
    require(re.fullmatch("[0-9]{1,20}", height), f"pin {text!r} is not HEIGHT:DIGEST")
    return Pin(int(height), parse_hexadecimal(digest, "the pinned digest", 32))


def verify_pin(proof: Proof, anchor: TrustAnchor, pin: Pin, links: Sequence[Proof]) -> None:
    """Require that the certified header of `proof` and the block `pin` are in one history."""
    certified = proof.finalization.header
    pinned = None
    reason = (
        f"no link has both the pinned block {pin.height} and the certified block "
        f"{certified.height}; pass a proof of both blocks with --link"
    )
    for link in [proof, *links]:
        headers = link.collect_full_headers()
        if header := headers.get(pin.height):
            require(
                header.digest == pin.digest,
                f"block {pin.height} has digest {header.digest.hex()} and conflicts with the pin",
            )
            if headers.get(certified.height) == certified:
                pinned = header
            elif certified.height in headers:
                reason = f"the certified block {certified.height} conflicts with the pinned history"
    if pinned is None:
        raise VerificationError(reason)
    if certified.height > pin.height:
        epoch = pinned.epoch + pinned.is_boundary
        signers = anchor.sets.get(epoch)
        require(
            certified.epoch >= epoch
            and (signers is None or signers.digest == pinned.next_validator_set),
            f"the signers of epoch {certified.epoch} do not descend from the pinned validator set",
        )


@dataclass(frozen=True)
class Restart:
    """The block with which a coordinated restart has replaced the chain."""

    epoch: int
    view: int
    block: Pin


def decode_restarts(data: bytes) -> list[Restart]:
    """Return the records of a restart history, oldest first. No signature is verified."""
    reader = Reader(data)
    reader.read_preamble(b"SALTRSTR")
    restarts, incarnation = [], bytes(32)
    for number in range(1, reader.read_varint(1024) + 1):
        start = reader.offset
        is_linked = (reader.read_integer(8), reader.read_digest()) == (number, incarnation)
        require(is_linked, f"restart record {number} does not follow the previous record")
        epoch = reader.read_integer(8)
        height = reader.read_bounded(8, "restart height", 1, 2**64 - 1)
        restarts.append(Restart(epoch, reader.read_integer(8), Pin(height, reader.read_digest())))
        if reader.read_kind("is_retroactive", 2):
            reader.read_option(Reader.read_digest)
        incarnation = hash_parts(b"SM5:RREC", reader.get_bytes_since(start))
    if restarts:
        reader.read_bounded(8, "signer epoch", restarts[-1].epoch, 2**64 - 1)
        signatures = reader.read_list(
            lambda _: (reader.read_integer(2), reader.read_bytes(2420)), 1000
        )
        require(is_ascending([index for index, _ in signatures]), "the signers are not ascending")
    reader.require_end()
    return restarts


def verify_restarts(
    proof: Proof, anchor: TrustAnchor, restarts: Sequence[Restart], links: Sequence[Proof]
) -> None:
    """Require that the certified block of `proof` continues the latest restart at or below it."""
    certified = proof.finalization.header
    earlier = [restart for restart in restarts if restart.block.height <= certified.height]
    if earlier:
        restart = earlier[-1]
        require(
            certified.height == restart.block.height
            or (certified.epoch, certified.view) > (restart.epoch, restart.view),
            f"the restart at height {restart.block.height} has reversed block {certified.height}",
        )
        verify_pin(proof, anchor, restart.block, links)


def verify_proof(
    data: bytes,
    anchor: TrustAnchor,
    pin: Pin | None = None,
    links: Sequence[Proof] = (),
    restarts: Sequence[Restart] = (),
) -> JsonObject:
    """Verify the proof file `data` and return only authenticated values."""
    receipt_range = decode_range(data) if data.startswith(b"SALTRANG") else None
    pages = receipt_range.pages if receipt_range else [decode_proof(data)]
    proof, blocks = pages[0], [block for page in pages for block in page.blocks]
    anchor.verify_finalization(proof.finalization)
    verify_restarts(proof, anchor, restarts, links)
    if pin:
        verify_pin(proof, anchor, pin, links)
    certified = proof.finalization.header
    return {
        "network_id": anchor.get_set(certified.epoch).network_id.hex(),
        "certified_epoch": certified.epoch,
        "certified_height": certified.height,
        "certified_digest": certified.digest.hex(),
        "blocks": [
            {
                "height": block.summary.height,
                "digest": block.digest.hex(),
                "timestamp_ms": block.summary.timestamp_ms,
            }
            for _, block in sorted({block.summary.height: block for block in blocks}.items())
        ],
        "receipts": [
            {
                "height": block.summary.height,
                "position": receipt.position,
                "participant": receipt.participant,
                "batch_id": str(receipt.batch_id),
                "batch_digest": receipt.batch_digest.hex() if receipt.batch_digest else None,
                "index": receipt.index,
                "transfer": receipt.transfer.fields if receipt.transfer else None,
                **(receipt.transfer.decision if receipt.transfer else {}),
                "outcome": OUTCOMES[receipt.outcome],
            }
            for block in blocks
            for receipt in block.receipts
        ],
        "operations": [operation for block in blocks for operation in block.operations],
        "balances": [
            {"checkpoint_height": block.header.checkpoint_height, **decode_account_record(record)}
            for block in blocks
            for record in block.records
            if block.header
        ],
        **({"range": receipt_range.build_report()} if receipt_range else {}),
    }


# Section 9: evidence of equivocation


def verify_evidence(data: bytes, anchor: TrustAnchor) -> JsonObject:
    """Verify the evidence file `data` and return the equivocating validator's ID."""
    reader = Reader(data)
    reader.read_preamble(b"SALTEVID")
    votes = [(read_vote(reader), reader.read_integer(2), reader.read_bytes(2420)) for _ in range(2)]
    reader.require_end()
    (first, signer_index, _), (second, second_index, _) = votes
    require(
        (signer_index, first.epoch, first.view) == (second_index, second.epoch, second.view),
        "the votes differ in signer, epoch or view",
    )
    is_double_vote = first.kind == second.kind and first.block_digest != second.block_digest
    is_conflict = is_double_vote or {first.kind, second.kind} == {NULLIFY, FINALIZE}
    require(is_conflict, "the votes do not conflict")
    signers = anchor.get_set(first.epoch)
    for vote, _, signature in votes:
        verify_vote(vote, signer_index, signature, signers)
    validator_id = signers.members[signer_index].validator_id
    return {"validator": validator_id, "epoch": first.epoch, "view": first.view}


# Command line

DEFAULT_MAX_PROOF_MIB = 32
MAX_MESSAGE_SIZE = 2**29
MAX_JSON_SIZE = 2**27
MAX_CHAIN_SIZE = 2**28


def normalize_number(text: str) -> str:
    """Remove the leading zeros and the final `.0` of a number, unless it is a UUID."""
    digits = text.removesuffix(".0")
    return digits.lstrip("0") if re.fullmatch("[0-9]*", digits) and len(digits) != 32 else text


def parse_reference(text: str) -> uuid.UUID:
    """Return the UUID that `text` spells or derives (docs/participants/payment-files.md)."""
    parts = (normalize_number(part.strip()) for part in text.split("\x1f"))
    text = "\x1f".join(parts)
    hyphenated = "[0-9a-fA-F]{8}(-[0-9a-fA-F]{4}){3}-[0-9a-fA-F]{12}"
    if re.fullmatch(rf"[0-9a-fA-F]{{32}}|(urn:uuid:)?{hyphenated}|\{{{hyphenated}\}}", text):
        return uuid.UUID(text)
    data = b"SM1:TREF" + unicodedata.normalize("NFKC", text).encode()
    digest = bytearray(hashlib.sha256(data).digest()[:16])
    digest[6] = digest[6] & 0x0F | 0x80  # Version 8.
    digest[8] = digest[8] & 0x3F | 0x80  # The variant of RFC 9562.
    return uuid.UUID(bytes=bytes(digest))


def parse_batch_key(text: str) -> tuple[int, uuid.UUID]:
    signer, _, batch_id = text.partition(":")
    return int(signer), uuid.UUID(batch_id)


def parse_cursor(text: str) -> str:
    height, separator, index = text.partition(":")
    return f"{int(height)}:{int(index) if separator else 0}"


class StoreOnce(argparse.Action):
    """Refuses a repeated option, of which argparse would keep only the last value."""

    def __call__(
        self,
        parser: argparse.ArgumentParser,
        namespace: argparse.Namespace,
        values: object,
        option_string: str | None = None,
    ) -> None:
        if getattr(namespace, self.dest) is not self.default:
            parser.error(f"{option_string} cannot be repeated")
        setattr(namespace, self.dest, values)


def parse_arguments(command_line: Sequence[str] | None) -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.register("action", None, StoreOnce)
    parser.add_argument("proof", type=Path, metavar="PROOF", help="a proof or evidence file")
    anchor = parser.add_mutually_exclusive_group(required=True)
    anchor.add_argument("--validators", type=Path, metavar="FILE", help="trusted validators.json")
    anchor.add_argument("--genesis", type=Path, metavar="FILE", help="trusted genesis.json")
    anchor.add_argument("--network-id", metavar="HASH", help="trusted genesis hash; needs --chain")
    parser.add_argument("--chain", type=Path, metavar="FILE", help="validator set transitions")
    parser.add_argument("--pin", metavar="HEIGHT:DIGEST", help="reject any other history")
    parser.add_argument("--restarts", type=Path, metavar="FILE", help="reject reversed blocks")
    parser.add_argument(
        "--link",
        type=Path,
        metavar="FILE",
        action="append",
        default=[],
        help="a proof of both the pinned or restart block and the certified block; repeatable",
    )
    outcomes = parser.add_mutually_exclusive_group()
    outcomes.add_argument(
        "--allow-rejected",
        action="store_true",
        help="do not require that every receipt in the file is settled",
    )
    outcomes.add_argument(
        "--require-settled",
        action="store_true",
        help="exit with status 3 unless the file has receipts, and each is of a settled transfer "
        "that moved funds",
    )
    parser.add_argument(
        "--expect-expired",
        type=parse_batch_key,
        metavar="PARTICIPANT:BATCH_ID",
        help="exit with status 3 unless the file shows that this batch expired without executing",
    )
    parser.add_argument(
        "--expect-expired-hold",
        type=parse_cursor,
        metavar="CURSOR",
        help="exit with status 3 unless the file shows that this hold expired unpaid",
    )
    expected = parser.add_argument_group(
        "expected payment", "exit with status 3 unless one such transfer has all the given values"
    )
    expected.add_argument("--expect-payer", type=int, metavar="ACCOUNT")
    expected.add_argument("--expect-payee", type=int, metavar="ACCOUNT")
    expected.add_argument("--expect-amount", type=int, metavar="MINOR_UNITS")
    expected.add_argument("--expect-reference", type=parse_reference, metavar="UUID_OR_TEXT")
    expected.add_argument("--expect-original-reference", type=parse_reference, metavar="REFERENCE")
    expected.add_argument(
        "--message", type=Path, metavar="FILE", help="the exact message behind its message_digest"
    )
    expected.add_argument(
        "--message-salt", metavar="HEXADECIMAL", help="default: derived from reference and message"
    )
    parser.add_argument(
        "--max-proof-mib",
        type=int,
        choices=range(1, (MAX_PROOF_SIZE >> 20) + 1),
        default=DEFAULT_MAX_PROOF_MIB,
        metavar="MIB",
        help="refuse a larger proof or link (default: %(default)s)",
    )
    parser.add_argument("--json", action="store_true", help="print the result as JSON")
    arguments = parser.parse_args(command_line)
    if arguments.network_id is not None and not arguments.chain:
        parser.error("--network-id requires --chain")
    if arguments.validators and arguments.chain:
        parser.error("--chain requires --genesis or --network-id instead of --validators")
    if arguments.link and arguments.pin is None and not arguments.restarts:
        parser.error("--link requires --pin or --restarts")
    if arguments.message_salt is not None and not arguments.message:
        parser.error("--message-salt requires --message")
    return arguments


def load_file(path: Path, parse: Callable[[bytes], T], max_size: int = MAX_JSON_SIZE) -> T:
    """Apply `parse` to `path`, which has at most `max_size` bytes, and name it in any error."""
    try:
        with path.open("rb") as file:
            data = file.read(max_size + 1)
        require(len(data) <= max_size, f"the file exceeds the limit of {max_size} bytes")
        return parse(data)
    except (OSError, VerificationError) as error:
        raise VerificationError(f"{path}: {error}") from error
    except MemoryError:
        pass  # The handler's traceback keeps the memory allocated.
    raise VerificationError(f"{path}: the file needs more memory than is available")


def load_anchor(arguments: argparse.Namespace) -> TrustAnchor:
    if arguments.validators:
        validator_set = load_file(arguments.validators, parse_validators_json)
        return TrustAnchor({validator_set.epoch: validator_set})
    if arguments.genesis:
        validator_set = load_file(arguments.genesis, parse_genesis_json)
        if not arguments.chain:
            return TrustAnchor({0: validator_set})
        network_id = validator_set.network_id
    else:
        network_id = parse_hexadecimal(arguments.network_id, "--network-id", 32)
    return load_file(arguments.chain, lambda data: verify_chain(data, network_id), MAX_CHAIN_SIZE)


def verify_file(arguments: argparse.Namespace, anchor: TrustAnchor) -> JsonObject:
    max_size = arguments.max_proof_mib << 20
    pin = None if arguments.pin is None else parse_pin(arguments.pin)
    links = [load_file(path, decode_proof, max_size) for path in arguments.link]
    restarts = load_file(arguments.restarts, decode_restarts) if arguments.restarts else []

    def verify_data(data: bytes) -> JsonObject:
        if data.startswith(b"SALTEVID"):
            return verify_evidence(data, anchor)
        return verify_proof(data, anchor, pin, links, restarts)

    return load_file(arguments.proof, verify_data, max_size)


def is_payment(receipt: JsonObject) -> bool:
    """Return whether `receipt` is of a settled transfer that moved funds."""
    transfer = receipt["transfer"]
    if receipt["outcome"] != "settled" or not transfer:
        return False
    return bool(transfer["amount"] != "0" and transfer["payer"] != transfer["payee"])


def binds_message(transfer: JsonObject, message: bytes, salt: bytes | None) -> bool:
    """Return whether the `message_digest` of `transfer` is that of `message`."""
    if "message_digest" not in transfer:
        return False
    if salt is None:
        if transfer["reference"] is None:
            return False
        salt = hash_parts(b"SM5:MSLT", uuid.UUID(transfer["reference"]).bytes, message)
    return bool(hash_parts(b"SM5:MESG", salt, message).hex() == transfer["message_digest"])


def omit_accepted_holds(receipts: list[JsonObject]) -> list[JsonObject]:
    """Return `receipts` without the holds whose acceptance is among them."""
    cursors = {own.get("hold_cursor") for own in receipts if own["outcome"] == "settled"}
    return [own for own in receipts if "{height}:{position}".format(**own) not in cursors]


def find_violation(receipts: list[JsonObject], arguments: argparse.Namespace) -> str | None:
    """Return the requirement in `arguments` that `receipts` violate."""
    receipts = omit_accepted_holds(receipts)
    payments = [receipt["transfer"] for receipt in receipts if is_payment(receipt)]
    if arguments.require_settled and not receipts:
        return "the file proves no transfer"
    if arguments.require_settled and len(payments) < len(receipts):
        return f"{len(receipts) - len(payments)} of {len(receipts)} receipts moved no funds"
    expected = {
        name: str(value)
        for name in ("payer", "payee", "amount", "reference", "original_reference")
        if (value := getattr(arguments, f"expect_{name}")) is not None
    }
    payments = [
        payment
        for payment in payments
        if all(str(payment.get(name)) == value for name, value in expected.items())
    ]
    if arguments.message:
        message, salt = load_file(arguments.message, bytes, MAX_MESSAGE_SIZE), None
        if arguments.message_salt is not None:
            salt = parse_hexadecimal(arguments.message_salt, "--message-salt", 32)
        payments = [payment for payment in payments if binds_message(payment, message, salt)]
        expected["message"] = str(arguments.message)
    unsettled = [receipt["outcome"] for receipt in receipts if receipt["outcome"] != "settled"]
    expects_expiry = arguments.expect_expired or arguments.expect_expired_hold
    if unsettled and not (expected or arguments.allow_rejected or expects_expiry):
        subject = "a transfer or operation was REJECTED"
        if unsettled[0] == "held":
            subject = "a receipt is of a hold, which is no payment"
        return f"{subject}, and --allow-rejected is not set"
    if expected and not payments:
        values = ", ".join(f"{name} {value}" for name, value in expected.items())
        return f"no settled transfer moved funds with {values}"
    return None


def format_receipt(receipt: JsonObject) -> str:
    outcome, transfer = receipt["outcome"], receipt["transfer"]
    status = {
        "settled": "SETTLED" if is_payment(receipt) else "SETTLED, NO FUNDS MOVED",
        "held": "HELD, NOT PAID",
        "hold_rejected": "REJECTED (hold_rejected), NO FUNDS MOVED",
    }.get(outcome, f"REJECTED ({outcome}), NO EFFECT")
    subject = "operation"
    if transfer:
        subject = "{amount} minor units from account {payer} to {payee}".format(**transfer)
        values = {**receipt, **transfer}
        names = (*TRANSFER_FIELDS, "hold_cursor", "rejection_reason")
        subject += "".join(
            f", {name} {values[name]}" for name in names if values.get(name) is not None
        )
    source = "block {height}, participant {participant}, batch {batch_id}, index {index}"
    return f"{status}: {subject} ({source.format(**receipt)})"


def format_report(report: JsonObject) -> Iterator[str]:
    """Yield the lines of the text output."""
    if "validator" in report:
        yield "VERIFIED: validator {validator} equivocated in epoch {epoch}, view {view}".format(
            **report
        )
        return
    receipts = report["receipts"]
    held_count = sum(receipt["outcome"] == "held" for receipt in omit_accepted_holds(receipts))
    rejected_count = sum(receipt["outcome"] not in ("settled", "held") for receipt in receipts)
    if rejected_count:
        yield f"REJECTED: {rejected_count} of {len(receipts)} receipts in this valid proof"
    if held_count:
        yield f"HELD, NOT PAID: {held_count} of {len(receipts)} receipts in this valid proof"
    verdict = "certified" if rejected_count or held_count else "VERIFIED:"
    remark = "" if any(map(is_payment, receipts)) else "; the proof shows no payment"
    yield f"{verdict} block {report['certified_height']}:{report['certified_digest']}{remark}"
    yield "network {network_id}, epoch {certified_epoch}".format(**report)
    if "range" in report:
        bounds = {**report["range"], "holds": None}
        values = (f"{name} {value}" for name, value in bounds.items() if value is not None)
        yield f"COMPLETE RANGE: {', '.join(values)}"
        for hold in report["range"].get("holds", []):
            yield "hold {hold_cursor}: {result}".format(**hold)
    for block in report["blocks"]:
        yield "block {height}:{digest}, timestamp_ms {timestamp_ms}".format(**block)
    yield from map(format_receipt, receipts)
    for operation in report["operations"]:
        yield f"operation {json.dumps(operation)}"
    for balance in report["balances"]:
        yield (
            "account {account} of participant {owner}: {balance} minor units "
            "after block {checkpoint_height}"
            + (", status {status}, is_frozen {is_frozen}" if "status" in balance else "")
        ).format(**balance)


def main(command_line: Sequence[str] | None = None) -> int:
    """Run the verifier and return its exit status."""
    arguments = parse_arguments(command_line)
    try:
        anchor = load_anchor(arguments)
        report = verify_file(arguments, anchor)
        violation = find_violation(report.get("receipts", []), arguments)
        if (key := arguments.expect_expired) and not proves_expiry(report, anchor, key):
            violation = f"the file does not prove that batch {key[1]} expired"
        expiry = {"hold_cursor": arguments.expect_expired_hold, "result": "expired"}
        if expiry["hold_cursor"] and expiry not in report.get("range", {}).get("holds", []):
            violation = f"the file does not prove that hold {expiry['hold_cursor']} expired"
    except VerificationError as error:
        print(f"NOT VERIFIED: {error}", file=sys.stderr)
        return EXIT_NOT_VERIFIED
    if violation:
        print(f"NOT ACCEPTED: {violation}", file=sys.stderr if arguments.json else sys.stdout)
    print(json.dumps(report, indent=2) if arguments.json else "\n".join(format_report(report)))
    if arguments.pin is None and report.get("certified_epoch") in anchor.boundaries:
        print(
            f"WARNING: the validators of epoch {report['certified_epoch']} are retired, and no "
            "--pin was given. Whoever obtains their old keys can forge such a proof.",
            file=sys.stderr if arguments.json else sys.stdout,
        )
    return EXIT_NOT_SETTLED if violation else 0


if __name__ == "__main__":
    sys.exit(main())
