"""The releases whose files the site log states to be lost."""

from egressgate.audit.checks.log_copy import SiteHistory
from egressgate.ledger.entries import PayloadLostEntry, ReleaseEntry


def list_lost_positions(history: SiteHistory) -> list[tuple[int, int]]:
    """Return their generations and indexes. A loss that names no file has no effect."""
    positions = {
        (entry.generation, entry.index)
        for log in history.copies.values()
        for entry in log.control_entries.values()
        if isinstance(entry, PayloadLostEntry) and entry.index < history.get_size(entry.generation)
    }
    return [
        (generation, index)
        for generation, index in sorted(positions)
        if isinstance(release := history.copies[generation].entries.read_entry(index), ReleaseEntry)
        and release.payload_file
    ]
