"""The shard's signed receipts, checked against the site log.

A receipt's time is one shard replica's, so two replicas can date one delivery differently. The gate commits
one receipt for each delivery, and all audits use that one. One from the shard is provisional until then.
"""

from collections.abc import Iterator
from dataclasses import dataclass

import msgspec

from egressgate.audit.checks.log_copy import SiteHistory
from egressgate.audit.checks.observations import MirrorSize, Observations
from egressgate.audit.store import AuditStore
from egressgate.errors import VerificationError
from egressgate.ledger.commands import Receipt
from egressgate.ledger.statement import parse_statement
from egressgate.tlog.keys import parse_verifier_key


@dataclass(frozen=True, slots=True)
class VerifiedReceipt:
    size: int
    time: int
    note: str
    mirror_key: str  # Of the shard that signed it.
    declined_start: int | None


def _read_receipt_time(note: bytes) -> int:
    return parse_statement(note.decode(), Receipt).body.time


class ReceiptIndex:
    """One receipt for each size. With a `store` that has them all, only the newest stay in memory."""

    def __init__(
        self, history: SiteHistory, store: AuditStore | None = None, max_cached_count: int = 0
    ) -> None:
        self.observations = Observations()
        # By generation: the send journals were requested after the receipts up to this size.
        self.examined_sizes: dict[int, int] = {}
        self._history = history
        self._store = store
        self._max_cached_count = max_cached_count
        self._receipts: dict[int, dict[int, VerifiedReceipt]] = {}  # By generation, then by size.
        self._evicted_sizes: dict[int, int] = {}  # By generation. Receipts up to it are in the store only.
        self._mirror_keys: dict[tuple[str, bytes], str] = {}
        self._signed_sizes: dict[tuple[int, str], int] = {}  # By generation and `Mirror.key`.

    def read_receipts(self, generation: int, after_size: int = -1) -> Iterator[VerifiedReceipt]:
        """Yield the receipts for sizes above `after_size`, by increasing size."""
        if self._store is not None and after_size < (evicted_size := self._evicted_sizes.get(generation, -1)):
            yield from self.read_stored(self._store, generation, after_size, evicted_size)
        receipts = self._receipts.get(generation, {})
        yield from (receipts[size] for size in sorted(receipts) if size > after_size)

    def list_earliest(self, generation: int, after_size: int = -1) -> list[VerifiedReceipt]:
        """Like `read_receipts`, but omit each receipt that was signed after one for a larger size."""
        receipts: list[VerifiedReceipt] = []
        for receipt in self.read_receipts(generation, after_size):
            while receipts and receipts[-1].time > receipt.time:
                receipts.pop()
            receipts.append(receipt)
        return receipts

    def read_stored(
        self, store: AuditStore, generation: int, after_size: int, last_size: int
    ) -> Iterator[VerifiedReceipt]:
        notes = store.read_receipts(generation, after_size, last_size)
        return filter(None, (self._verify_stored(store, generation, note) for note in notes))

    def _verify_stored(self, store: AuditStore, generation: int, note: bytes) -> VerifiedReceipt | None:
        try:
            return self.verify_receipt(generation, note.decode())
        except (VerificationError, UnicodeDecodeError) as error:
            raise store.create_corruption_error(error) from error

    def get_delivered_size(self, generation: int) -> int:
        return max(self._receipts.get(generation, ()), default=0)

    def get_delivered_sizes(self) -> dict[int, int]:
        return {generation: self.get_delivered_size(generation) for generation in self._history.copies}

    def get_signed_size(self, generation: int, mirror_key: str) -> int:
        """Return the size of one shard's largest receipt."""
        return self._signed_sizes.get((generation, mirror_key), 0)

    def load_observations(self, store: AuditStore) -> None:
        for _, _, data in store.list_records("observations"):
            self.observations = store.decode_record(data, Observations)

    def store_observations(self, store: AuditStore, newer: Observations) -> None:
        """Durably add `newer` to what any audit has stored."""

        def merge_stored(data: bytes | None) -> bytes:
            return msgspec.msgpack.encode(store.decode_record(data, Observations).merge_newer(newer))

        if self.observations.merge_newer(newer) != self.observations:
            store.update_record("observations", 0, 0, merge_stored)
            self.load_observations(store)

    def store_mirror_size(
        self, store: AuditStore, mirror_key: str, generation: int, size: MirrorSize
    ) -> None:
        self.store_observations(store, Observations(mirror_sizes={mirror_key: {generation: size}}))

    def store_gate_receipts(
        self, store: AuditStore, generation: int, after_size: int, notes: list[str]
    ) -> int:
        """Verify and store the gate's page of receipts above `after_size`. Return their largest size."""
        if not (receipts := self._verify_receipts(generation, after_size, notes)):
            return after_size
        last_size = max(receipt.size for receipt in receipts.values())
        notes_by_size = {receipt.size: note for note, receipt in receipts.items()}
        store.commit_receipts(generation, after_size, notes_by_size, _read_receipt_time)
        self._reload_range(store, generation, after_size, last_size, receipts)
        return last_size

    def store_mirror_receipts(self, store: AuditStore, generation: int, notes: list[str]) -> None:
        """Verify the shard's receipts, and store those that cover further entries."""
        after_size = self.get_delivered_size(generation)
        if receipts := self._verify_receipts(generation, after_size, notes):
            store.add_provisional_receipts(generation, {each.size: note for note, each in receipts.items()})
            self._reload_range(store, generation, after_size, self._history.get_size(generation), receipts)

    def _verify_receipts(
        self, generation: int, after_size: int, notes: list[str]
    ) -> dict[bytes, VerifiedReceipt]:
        receipts = filter(None, (self.verify_receipt(generation, note) for note in notes))
        return {receipt.note.encode(): receipt for receipt in receipts if receipt.size > after_size}

    def _reload_range(
        self,
        store: AuditStore,
        generation: int,
        after_size: int,
        last_size: int,
        verified: dict[bytes, VerifiedReceipt],
    ) -> None:
        """The store decides between receipts, because other processes share it."""
        receipts = [
            verified.get(note) or self._verify_stored(store, generation, note)
            for note in store.read_receipts(generation, after_size, last_size)
        ]
        cached = self._receipts.get(generation, {}).items()
        self._receipts[generation] = {
            size: each for size, each in cached if not after_size < size <= last_size
        }
        for receipt in filter(None, receipts):
            self.add_receipt(generation, receipt)

    def verify_receipt(self, generation: int, note: str) -> VerifiedReceipt | None:
        """Return the verified receipt, or None if the copy still lacks its entries or its shard's key."""
        signed = parse_statement(note, Receipt)
        if (known := self._receipts.get(generation, {}).get(signed.body.size)) and known.note == note:
            return known
        receipt, log = signed.body, self._history.copies.get(generation)
        line = signed.note.signatures[0]
        key = self._find_mirror_key(line.name, line.key_id)
        if log is None or receipt.size > log.size or key is None:
            return None
        # 1. A shard that the vendor enrolled for this site signed it.
        signed.verify_signer(key)
        # 2. It names a prefix of this log.
        is_prefix = log.has_prefix(receipt.size, bytes.fromhex(receipt.root))
        if receipt.origin != log.state.chain.roster.origin or not is_prefix:
            raise VerificationError("receipt-root", f"the receipt for size {receipt.size} is of another tree")
        declined_start = receipt.declined_start if isinstance(receipt.declined_start, int) else None
        return VerifiedReceipt(receipt.size, receipt.time, note, key, declined_start)

    def add_receipt(self, generation: int, receipt: VerifiedReceipt) -> None:
        signed_size = self.get_signed_size(generation, receipt.mirror_key)
        self._signed_sizes[generation, receipt.mirror_key] = max(signed_size, receipt.size)
        if receipt.size <= self._evicted_sizes.get(generation, -1):
            return
        receipts = self._receipts.setdefault(generation, {})
        receipts[receipt.size] = receipt
        if self._store is not None and len(receipts) > self._max_cached_count:
            for size in sorted(receipts)[: len(receipts) // 2]:
                self._evicted_sizes[generation] = receipts.pop(size).size

    def _find_mirror_key(self, name: str, key_id: bytes) -> str | None:
        """Search witnessed rosters only, so that a stored receipt always verifies from the stored log."""
        if (name, key_id) not in self._mirror_keys and (log := self._history.newest_copy) is not None:
            for mirror in log.state.chain.list_mirrors():
                key = parse_verifier_key(mirror.key)
                self._mirror_keys[key.name, key.key_id] = mirror.key
        return self._mirror_keys.get((name, key_id))
