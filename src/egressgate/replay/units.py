"""Finds one unit in a table's rows, or in its summed part."""

from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

from egressgate.errors import InputError
from egressgate.releaser._kernel import build_hash_set, mark_absent_rows
from egressgate.releaser.options import ReadOptions
from egressgate.releaser.parts.row_encoding import encode_row
from egressgate.releaser.parts.summed_format import (
    UNIT_HASH_SIZE_BYTES,
    UNIT_RECORD_SIZE_BYTES,
    PartScope,
    compute_unit_hash,
    compute_unit_key_id,
    read_section,
)
from egressgate.releaser.readers.segments import attribute_errors
from egressgate.releaser.register import UNREGISTERED_STATUS
from egressgate.releaser.row_checks import encode_lines
from egressgate.releaser.sources.files import FileListing
from egressgate.releaser.summed_tables import read_part_index
from egressgate.releaser.sums.batches import EncodedBatch
from egressgate.releaser.sums.layout import compile_unit_layout
from egressgate.releaser.sums.units import Units
from egressgate.releaser.totals import RowSelector


def encode_unit(label: str, options: ReadOptions) -> Units | None:
    """Return None if no row can have `label`. Another spelling of it may match `unit_pattern`."""
    layout = compile_unit_layout("unit", replace(options, unit_pattern=None, row_id_column=None))
    units = encode_lines([encode_row({"unit": label})], layout).units
    return None if any(units.get_statuses()) else units


def create_row_selector(unit: Units) -> RowSelector:
    """Return a function that skips the rows of every other unit."""
    hash_set = build_hash_set(unit.key_hashes)

    def select_rows(batch: EncodedBatch) -> EncodedBatch:
        hashes, statuses = batch.units.key_hashes, batch.units.get_statuses()
        return batch.replace_statuses(mark_absent_rows(hash_set, hashes, statuses, UNREGISTERED_STATUS))

    return select_rows


def has_summed_unit(
    unit: Units, table: str, files: FileListing, options: ReadOptions, unit_hash_key: bytes
) -> bool:
    part = next((file for file in files if file.table == table and file.format == "egsum"), None)
    if part is None:
        return False
    index = read_part_index(part, table, files, options)
    if index.unit_key_id != compute_unit_key_id(unit_hash_key):
        raise InputError(f"{part.path}: its units are hashed under another key; name it with --unit-hash-key")
    records = memoryview(bytearray(index.units.size_bytes))
    with attribute_errors(part), ThreadPoolExecutor(1) as executor:
        read_section(lambda *span: part.store.read_file(part.entry, *span), index.units, records, executor)
    unit_key = bytes(unit.keys.elements[unit.keys.get_offset(0) : unit.keys.get_offset(1)])
    unit_hash = compute_unit_hash(unit_hash_key, PartScope(index.site, index.window, table), unit_key)
    offsets = range(0, len(records), UNIT_RECORD_SIZE_BYTES)
    return any(records[offset : offset + UNIT_HASH_SIZE_BYTES] == unit_hash for offset in offsets)
