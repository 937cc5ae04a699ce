"""The releases whose files the site log states to be lost."""

from egressgate.audit.checks.log_copy import SiteHistory
from egressgate.ledger.entries import PayloadLostEntry, ReleaseEntry
from egressgate.ledger.payload_file import PayloadFile


def find_payload_file(history: SiteHistory, generation: int, index: int) -> PayloadFile | None:
    if index >= history.get_size(generation):
        return None
    entry = history.copies[generation].entries.read_entry(index)
    return entry.payload_file if isinstance(entry, ReleaseEntry) else None


def list_lost_positions(history: SiteHistory) -> list[tuple[int, int]]:
    """Return their generations and indexes. A loss that names no file has no effect."""
    positions = {
        (entry.generation, entry.index)
        for log in history.copies.values()
        for entry in log.control_entries.values()
        if isinstance(entry, PayloadLostEntry)
    }
    return [position for position in sorted(positions) if find_payload_file(history, *position)]
