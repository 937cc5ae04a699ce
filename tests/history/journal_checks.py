"""Checks the replicas' send journals against the final log and the recorded requests, by docs/protocol.md."""

import hashlib
from collections import Counter
from collections.abc import Sequence
from urllib.parse import urlsplit

import msgspec

from tests.history.chunk_checks import DIGEST_SIZE_BYTES
from tests.history.events import Exchange, decode_body, inflate_body
from tests.history.site_history import SiteHistory
from tests.history.violations import Kind


class JournalRecord(msgspec.Struct, array_like=True):
    sequence: int
    time: int
    url: str
    size_bytes: int
    sha256: bytes
    generation: int
    tree_size: int | None = None
    root: bytes | None = None
    start: int | None = None
    epoch: int | None = None
    checkpoint: bytes | None = None
    max_send_count: int = 1
    wire_size_bytes: int | None = None
    roster_note: str | None = None
    signed_tree: bytes | None = None
    leaf_index: int | None = None
    file_index: int | None = None
    chunk_start: int | None = None
    chunk_end: int | None = None
    chunk_digests: bytes | None = None
    omitted_payloads: bytes | None = None


def check_journals(history: SiteHistory, records: Sequence[JournalRecord]) -> None:
    """`records` are those of every replica. No replica may have lost its disk or its power."""
    send_counts: Counter[tuple[str, int, bytes]] = Counter()
    for record in records:
        send_counts[path := urlsplit(record.url).path, record.size_bytes, record.sha256] += (
            record.max_send_count
        )
        log, subject = history.logs[record.generation], f"journal record {record.sequence} for {path}"
        if record.tree_size is not None:
            history.check_tree_head(log.origin, record.tree_size, record.root, subject)
        if path == "/v1/deliver-chunks":
            offsets = slice(record.chunk_start * DIGEST_SIZE_BYTES, record.chunk_end * DIGEST_SIZE_BYTES)
            if not any(
                release.entry.file and release.entry.file.chunk_digests[offsets] == record.chunk_digests
                for release in log.select_releases(record.leaf_index, record.leaf_index + 1)
            ):
                history.violations.add(Kind.UNLOGGED, f"{subject} has other chunks than its entry")
    for exchange in history.list_events(Exchange):
        body = inflate_body(exchange.headers, decode_body(exchange.body))
        send_counts[key := (exchange.path, len(body), hashlib.sha256(body).digest())] -= 1
        if send_counts[key] < 0:
            history.violations.add(Kind.UNLOGGED, f"no journal covers {exchange.path} from {exchange.sender}")
