"""Ed25519 verification by libsodium, with a bounded cache of valid signatures.

A *claim* is a public key, a signature and a message, concatenated. The first two have fixed sizes, so equal
claims have equal parts. A process checks one checkpoint at several layers, and verifies it only once.
"""

from collections.abc import Iterable

from nacl.bindings import crypto_sign_open
from nacl.exceptions import BadSignatureError

KEY_SIZE_BYTES = 32
SIGNATURE_SIZE_BYTES = 64
MAX_CACHED_CLAIM_BYTES = 1024
CACHE_GENERATION_SIZE = 2048  # The cache holds at least this many of the newest claims, and about twice.

_new_claims: set[bytes] = set()
_old_claims: set[bytes] = set()


def is_valid_claim(claim: bytes) -> bool:
    if claim in _new_claims or claim in _old_claims:
        return True
    if is_valid := compute_claim_validity(claim):
        cache_valid_claims([claim])
    return is_valid


def compute_claim_validity(claim: bytes) -> bool:
    """Verify `claim` without the cache."""
    if len(claim) < KEY_SIZE_BYTES + SIGNATURE_SIZE_BYTES:  # PyNaCl would let libsodium read beyond the key.
        return False
    try:
        crypto_sign_open(claim[KEY_SIZE_BYTES:], claim[:KEY_SIZE_BYTES])
    except BadSignatureError:
        return False
    return True


def select_uncached_claims(claims: Iterable[bytes]) -> list[bytes]:
    """Return those of `claims` that the cache lacks and can hold."""
    return [
        claim
        for claim in claims
        if len(claim) <= MAX_CACHED_CLAIM_BYTES and claim not in _new_claims and claim not in _old_claims
    ]


def cache_valid_claims(claims: Iterable[bytes]) -> None:
    """Remember claims that this process has verified, or has just signed."""
    global _new_claims, _old_claims
    if len(_new_claims) >= CACHE_GENERATION_SIZE:
        _new_claims, _old_claims = set(), _new_claims
    _new_claims.update([claim for claim in claims if len(claim) <= MAX_CACHED_CLAIM_BYTES])
