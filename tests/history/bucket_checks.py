"""Checks the objects of a shard's store against a site's final log."""

from collections.abc import Iterable

from tests.history.chunk_checks import DIGEST_SIZE_BYTES
from tests.history.erasure_checks import is_erased
from tests.history.site_history import SiteHistory
from tests.history.site_log import compute_chunk_digests


def _split_digests(digests: bytes) -> set[bytes]:
    return {digests[start : start + DIGEST_SIZE_BYTES] for start in range(0, len(digests), DIGEST_SIZE_BYTES)}


def list_bucket_errors(histories: Iterable[SiteHistory], objects: Iterable[bytes]) -> list[str]:
    """Every log must be delivered. Chunks are noise, so their digests identify them without any key."""
    stored_digests = {digest for data in objects for digest in _split_digests(compute_chunk_digests(data))}
    errors = []
    for history in histories:
        for release in history.releases.values():
            if (file := release.entry.file) is None:
                continue
            digests = _split_digests(file.chunk_digests)
            if is_erased(history, release.generation, release.index):
                if digests & stored_digests:
                    errors.append(f"the store has erased chunks of {release.entry.key}")
            elif digests - stored_digests:
                errors.append(f"the store lacks chunks of {release.entry.key}")
    return errors
