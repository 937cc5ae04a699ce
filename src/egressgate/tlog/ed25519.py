"""Ed25519 verification by libsodium, with a bounded cache of valid signatures.

A process checks one checkpoint at several layers, and verifies each of its signatures only once.
"""

from nacl.bindings import crypto_sign_open
from nacl.exceptions import BadSignatureError

KEY_SIZE_BYTES = 32
SIGNATURE_SIZE_BYTES = 64
MAX_CACHED_MESSAGE_BYTES = 1024
CACHE_GENERATION_SIZE = 2048  # The cache holds between one and two times this many of the newest signatures.

# Each is a public key, a signature and a message. The first two have fixed sizes, so no two triples collide.
_new_keys: set[bytes] = set()
_old_keys: set[bytes] = set()


def is_valid_signature(public_key: bytes, message: bytes, signature: bytes) -> bool:
    if (len(public_key), len(signature)) != (KEY_SIZE_BYTES, SIGNATURE_SIZE_BYTES):
        return False
    cache_key = public_key + signature + message
    if cache_key not in _new_keys and cache_key not in _old_keys:
        try:
            crypto_sign_open(signature + message, public_key)
        except BadSignatureError:
            return False
        cache_valid_signature(public_key, message, signature)
    return True


def cache_valid_signature(public_key: bytes, message: bytes, signature: bytes) -> None:
    """Remember a signature that this process has verified, or has just made."""
    global _new_keys, _old_keys
    if len(message) <= MAX_CACHED_MESSAGE_BYTES:
        if len(_new_keys) >= CACHE_GENERATION_SIZE:
            _new_keys, _old_keys = set(), _new_keys
        _new_keys.add(public_key + signature + message)
