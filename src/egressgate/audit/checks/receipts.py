"""The shard's signed receipts, checked against the site log."""

from dataclasses import dataclass

from egressgate.audit.checks.log_copy import SiteHistory
from egressgate.errors import VerificationError
from egressgate.ledger.commands import Receipt
from egressgate.ledger.roster import Enrolment, Mirror
from egressgate.ledger.statement import parse_statement
from egressgate.tlog.keys import parse_verifier_key


@dataclass(frozen=True, slots=True)
class VerifiedReceipt:
    size: int
    time: int
    note: str


def list_mirrors(enrolment_notes: list[str]) -> list[Mirror]:
    """Return the mirror of each distinct enrolment in a verified roster chain."""
    enrolments = (parse_statement(note, Enrolment).body for note in dict.fromkeys(enrolment_notes))
    return [enrolment.mirror for enrolment in enrolments if enrolment.mirror is not None]


class ReceiptIndex:
    def __init__(self, history: SiteHistory) -> None:
        self._history = history
        self._receipts: dict[int, dict[int, VerifiedReceipt]] = {}  # By generation, then by size.
        self._verified_notes: dict[tuple[int, str], VerifiedReceipt] = {}
        self._mirror_keys: dict[tuple[str, bytes], str] = {}

    def list_receipts(self, generation: int) -> list[VerifiedReceipt]:
        return [receipt for _, receipt in sorted(self._receipts.get(generation, {}).items())]

    def get_delivered_size(self, generation: int) -> int:
        return max(self._receipts.get(generation, ()), default=0)

    def has_note(self, generation: int, note: str) -> bool:
        return (generation, note) in self._verified_notes

    def verify_receipt(self, generation: int, note: str) -> VerifiedReceipt | None:
        """Return the verified receipt, or None if the copy still lacks its entries or its shard's key."""
        if (known := self._verified_notes.get((generation, note))) is not None:
            return known
        signed = parse_statement(note, Receipt)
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
        return VerifiedReceipt(receipt.size, receipt.time, note)

    def add_receipt(self, generation: int, receipt: VerifiedReceipt) -> None:
        self._verified_notes[generation, receipt.note] = receipt
        self._receipts.setdefault(generation, {}).setdefault(receipt.size, receipt)

    def _find_mirror_key(self, name: str, key_id: bytes) -> str | None:
        """Search witnessed rosters only, so that a stored receipt always verifies from the stored log."""
        if (name, key_id) not in self._mirror_keys and (log := self._history.newest_copy) is not None:
            for mirror in list_mirrors([roster.enrolment for roster in log.state.chain.rosters]):
                key = parse_verifier_key(mirror.key)
                self._mirror_keys[key.name, key.key_id] = mirror.key
        return self._mirror_keys.get((name, key_id))
