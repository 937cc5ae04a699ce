"""Searches everything outside a site for the secrets that were planted in its outcomes."""

import base64
import contextlib
import hashlib
import struct

import msgspec

from tests.history.events import (
    Exchange,
    FinalLineage,
    FinalLog,
    Secrets,
    decode_body,
    encode_body,
    inflate_body,
)
from tests.history.site_history import SiteHistory
from tests.history.violations import Kind

# Shorter secrets would occur by chance in digests, signatures and timestamps.
MIN_CANARY_LENGTH = 12
MIN_TOTAL = 10**11


def list_canary_encodings(canary: str) -> list[bytes]:
    """Return the canary as text, hexadecimal, base64 at each alignment, and its SHA-256."""
    if len(canary) < MIN_CANARY_LENGTH:
        raise ValueError(f"canary {canary!r} is shorter than {MIN_CANARY_LENGTH} characters")
    data = canary.encode()
    digest = hashlib.sha256(data).digest()
    encodings = [data, data.lower(), data.hex().encode(), digest, digest.hex().encode()]
    return encodings + [base64.b64encode(data[offset:])[:-4] for offset in range(3)]


def list_total_encodings(total: int) -> list[bytes]:
    """Return the total in decimal, and as an int64 and a float64 of either byte order."""
    if abs(total) < MIN_TOTAL:
        raise ValueError(f"total {total} is below {MIN_TOTAL}; plant totals in grid units")
    return [str(total).encode(), *(struct.pack(layout, total) for layout in ("<q", ">q", "<d", ">d"))]


def check_secrets(history: SiteHistory) -> None:
    if not history.list_events(Secrets):
        return
    parts = []
    for exchange in history.list_events(Exchange):
        parts += [exchange.peer, exchange.path, exchange.body, exchange.response_body]
        parts += [text for header in exchange.headers for text in header]
        with contextlib.suppress(ValueError):  # `check_exchanges` reports an invalid stream.
            parts.append(encode_body(inflate_body(exchange.headers, decode_body(exchange.body))))
    for log in history.list_events(FinalLog):
        parts += [text for leaf in log.leaves for text in leaf]
    outside = decode_body("\n".join(parts)) + msgspec.json.encode(history.list_events(FinalLineage))
    for secrets in history.list_events(Secrets):
        encodings: dict[str | int, list[bytes]] = {c: list_canary_encodings(c) for c in secrets.canaries}
        encodings |= {total: list_total_encodings(total) for total in secrets.totals}
        for secret, patterns in encodings.items():
            for pattern in patterns:
                if (offset := outside.find(pattern)) >= 0:
                    context = outside[max(offset - 60, 0) : offset + 60]
                    history.violations.add(Kind.LEAK, f"{secret!r} appears in {context!r}")
                    break
