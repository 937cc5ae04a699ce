"""A site's list of its own units. Rows with any other label are skipped, so an agent cannot invent units."""

import threading
from array import array
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from dataclasses import replace
from itertools import compress
from pathlib import Path
from typing import NamedTuple

from egressgate.errors import FileChangedError, InputError
from egressgate.releaser._kernel import build_hash_set, mark_absent_rows
from egressgate.releaser.causes import CauseCounter
from egressgate.releaser.readers.segments import list_segments, read_segments
from egressgate.releaser.results import RowStatus
from egressgate.releaser.sources.checksums import verify_while_reading
from egressgate.releaser.sources.files import FileListing, Location, find_outcome_files
from egressgate.releaser.sources.listing_digest import compute_listing_digest
from egressgate.releaser.stores.concurrency import check_cancellation
from egressgate.releaser.stores.local_store import LOCAL_STORE
from egressgate.releaser.stores.store import FileEntry, convert_file_errors
from egressgate.releaser.sums.batches import EncodedBatch
from egressgate.releaser.sums.layout import Layout, compile_unit_layout
from egressgate.releaser.sums.resources import choose_thread_count, divide_memory
from egressgate.releaser.sums.units import Units

UNREGISTERED_STATUS = RowStatus.UNLISTED_CATEGORY  # Of a row's unit.
_MAX_RETRY_COUNT = 10


class UnitRegister(NamedTuple):
    """Holds 63 bits of each label's spelling hash, whose key the writer of the rows does not know."""

    hash_set: bytes
    sha256: str | None = None  # Of its files.

    def skip_other_units(self, batch: EncodedBatch) -> EncodedBatch:
        hashes, statuses = batch.units.spelling_hashes, batch.units.get_statuses()
        return batch.replace_statuses(mark_absent_rows(self.hash_set, hashes, statuses, UNREGISTERED_STATUS))


def list_register_entries(location: Location | None) -> list[FileEntry]:
    """Return a value that changes whenever the register does."""
    with _attribute_errors():
        return [] if location is None else _find_register_files(location).entries


def _find_register_files(location: Location) -> FileListing:
    """A single file may be one of several tables that a list beside it describes."""
    return find_outcome_files(location, allow_partial=Path(location).is_file())


def is_current_entry(entry: FileEntry) -> bool:
    """Return whether a file from `list_register_entries` still has its listed size and version."""
    with _attribute_errors(), convert_file_errors(entry.path):
        current = LOCAL_STORE.find_file(entry.path)
    return current is not None and (current.size_bytes, current.version) == (entry.size_bytes, entry.version)


def load_register(
    location: Location, outcome_layout: Layout, causes: CauseCounter, cancellation: threading.Event | None
) -> UnitRegister:
    with _attribute_errors():
        for _ in range(_MAX_RETRY_COUNT):
            with suppress(FileChangedError):  # The site may replace its register at any time.
                return _read_register(location, outcome_layout, causes, cancellation)
        return _read_register(location, outcome_layout, causes, cancellation)


@contextmanager
def _attribute_errors() -> Iterator[None]:
    try:
        yield
    except InputError as error:
        raise InputError(f"cannot read unit_register: {error}") from None


def _read_register(
    location: Location, outcome_layout: Layout, causes: CauseCounter, cancellation: threading.Event | None
) -> UnitRegister:
    """Read the unit column of `location` as that of outcome files, which gives the same canonical form."""
    options = replace(outcome_layout.options, row_id_column=None)
    hashes, anomalies = [], []
    files = _find_register_files(location)
    segments = list_segments(files, compile_unit_layout(outcome_layout.unit_column, options))
    thread_count = choose_thread_count(files, len(segments), options.memory_limit_mib)
    budget = divide_memory(options.memory_limit_mib, thread_count, overhead_bytes=0)
    with (
        verify_while_reading(files.checksums, cancellation),
        closing(read_segments(segments, thread_count, budget)) as batches,
    ):
        for batch, sources in batches:
            check_cancellation(cancellation)
            anomalies.append((batch.anomalies, sources[0][0].path))
            hashes.append(_get_usable_hashes(batch.units))
    for batch_anomalies, path in anomalies:
        causes.add_anomalies(batch_anomalies, path)
    if not any(hashes):
        raise InputError("unit_register lists no unit, so every query would hold only noise; export it again")
    digest = compute_listing_digest(files, files.checksums, [outcome_layout.unit_column], cancellation)
    return UnitRegister(build_hash_set(b"".join(hashes)), digest)


def _get_usable_hashes(units: Units) -> bytes:
    """A null has the hash of the empty label, which it must not register."""
    if units.keys.statuses is None:
        return units.spelling_hashes
    is_usable = (status == RowStatus.USED for status in units.keys.statuses)
    return array("q", compress(memoryview(units.spelling_hashes).cast("q"), is_usable)).tobytes()
