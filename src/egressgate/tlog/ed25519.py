"""Ed25519 verification by libsodium."""

import functools

from nacl.bindings import crypto_sign_open
from nacl.exceptions import BadSignatureError

KEY_SIZE_BYTES = 32
SIGNATURE_SIZE_BYTES = 64
MAX_CACHED_MESSAGE_BYTES = 1024
CACHED_RESULT_COUNT = 1024


def is_valid_signature(public_key: bytes, message: bytes, signature: bytes) -> bool:
    """A process checks one checkpoint at several layers, so it remembers its own recent results."""
    verify = _verify_signature if len(message) > MAX_CACHED_MESSAGE_BYTES else _verify_short_signature
    return verify(public_key, message, signature)


def resize_result_cache(result_count: int) -> None:
    global _verify_short_signature
    _verify_short_signature = functools.lru_cache(result_count)(_verify_signature)


def _verify_signature(public_key: bytes, message: bytes, signature: bytes) -> bool:
    # PyNaCl checks neither length, and libsodium would read beyond a short key.
    if (len(public_key), len(signature)) != (KEY_SIZE_BYTES, SIGNATURE_SIZE_BYTES):
        return False
    try:
        crypto_sign_open(signature + message, public_key)
    except BadSignatureError:
        return False
    return True


_verify_short_signature = functools.lru_cache(CACHED_RESULT_COUNT)(_verify_signature)
