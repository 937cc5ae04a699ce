"""The first values of each payload, which the HTML page shows."""

from egressgate.ledger.canonical import compute_digest
from egressgate.privacy.plan import VALUE_SIZE_BYTES

MAX_VALUE_COUNT = 64


class PayloadPrefixes(dict[str | None, bytes]):
    """By the digest of the whole payload. A verified entry names it, so the source needs no trust."""

    def add_payload(self, payload: bytes) -> None:
        self[compute_digest(payload)] = payload[: MAX_VALUE_COUNT * VALUE_SIZE_BYTES]
