"""Canonical base64, decimal and line encodings. Each value has exactly one accepted spelling."""

import binascii
import re
from collections.abc import Iterable

from egressgate.errors import FormatError

HASH_SIZE_BYTES = 32
MAX_INTEGER = 2**63 - 1
MAX_PROOF_HASHES = 63

_DECIMAL_PATTERN = re.compile(rb"0|[1-9][0-9]{0,18}")


def check_size(data: bytes | str, max_size: int, description: str) -> None:
    if len(data) > max_size:
        raise FormatError(f"{description} has length {len(data)}; the limit is {max_size}")


def parse_base64(data: bytes, description: str) -> bytes:
    try:
        decoded = binascii.a2b_base64(data)
    except binascii.Error as error:
        raise FormatError(f"{description} is not base64") from error
    # The decoder ignores foreign characters and non-zero padding bits; encoding again detects both.
    if binascii.b2a_base64(decoded, newline=False) != data:
        raise FormatError(f"{description} is not canonical base64")
    return decoded


def parse_decimal(data: bytes, description: str) -> int:
    if not _DECIMAL_PATTERN.fullmatch(data) or int(data) > MAX_INTEGER:
        raise FormatError(f"{description} {data[:40]!r} is not a canonical decimal below 2^63")
    return int(data)


def parse_utf8(data: bytes, description: str) -> str:
    try:
        return data.decode()
    except UnicodeDecodeError as error:
        raise FormatError(f"{description} is not UTF-8") from error


def parse_hash(data: bytes, description: str) -> bytes:
    decoded = parse_base64(data, description)
    if len(decoded) != HASH_SIZE_BYTES:
        raise FormatError(f"{description} has {len(decoded)} bytes; expected {HASH_SIZE_BYTES}")
    return decoded


def parse_hash_lines(lines: list[bytes]) -> tuple[bytes, ...]:
    hash_count = len(lines)
    if hash_count > MAX_PROOF_HASHES:
        raise FormatError(f"proof has {hash_count} hashes; the limit is {MAX_PROOF_HASHES}")
    return tuple([parse_hash(line, "proof hash") for line in lines])


def encode_hash_lines(hashes: Iterable[bytes]) -> bytes:
    return b"".join(map(binascii.b2a_base64, hashes))
