"""Takes a summed table's totals from the part that the site's accumulator signed."""

import functools
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from threading import Event

from egressgate.errors import InputError
from egressgate.privacy.plan import VALUE_SIZE_BYTES, Plan, Query
from egressgate.releaser.causes import Anomaly, Cause, CauseCounter
from egressgate.releaser.options import ReadOptions
from egressgate.releaser.packed_totals import PackedTotals, QueryTotals, unpack_segments
from egressgate.releaser.parts.summed_format import (
    BLOCK_SIZE_BYTES,
    PartScope,
    PartSection,
    SummedIndex,
    UnitRules,
    get_summed_part_name,
    open_packed_section,
    read_index,
    read_packed_section,
)
from egressgate.releaser.readers.segments import attribute_errors
from egressgate.releaser.results import Diagnostics, QueryDiagnostics, ReadTotals
from egressgate.releaser.sources.checksums import count_hashing_threads, verify_while_reading
from egressgate.releaser.sources.files import FileListing, OutcomeFile
from egressgate.releaser.stores.concurrency import check_cancellation
from egressgate.releaser.sums.memory import PayloadBuffer
from egressgate.tlog.keys import parse_verifier_key


def read_summed_table(
    plan: Plan,
    queries: Sequence[Query],
    files: FileListing,
    options: ReadOptions,
    causes: CauseCounter,
    cancellation: Event | None,
) -> ReadTotals:
    """`queries` and `files` are those of one summed table. A query that the part lacks has a total of zero.

    Whether the part or any other file exists depends on single rows, so each mismatch is only a `Cause`.
    """

    def read_range(start: int, end: int) -> bytes | memoryview:
        check_cancellation(cancellation)
        return part.read_range(start, end)

    table = queries[0].table or ""
    parts = [file for file in files if file.format == "egsum"]
    if other_paths := [file.path for file in files if file.format != "egsum"]:
        causes.add_anomalies(
            [Anomaly(Cause.UNSUMMED_FILE, f"table {table!r}", len(other_paths))], other_paths[0]
        )
    # These zeros take no memory.
    payloads: dict[str, QueryTotals] = {query.name: bytes(VALUE_SIZE_BYTES * query.size) for query in queries}
    diagnostics = dict.fromkeys(payloads, QueryDiagnostics(0, {}, 0, 0))
    unit_count, unmatched_tables = 0, []
    for part in _check_part_names(parts, table):
        index = read_part_index(part, table, files, options)
        unit_count, has_same_units = index.unit_count, _has_same_units(index.unit_rules, options)
        if options.unit_pattern not in (None, index.unit_rules.unit_pattern):
            unmatched_tables.append(table)
        checksums = [checksum for checksum in files.checksums if checksum.entry.path == part.path]
        with (
            verify_while_reading(checksums, cancellation),
            ThreadPoolExecutor(count_hashing_threads()) as pool,
        ):
            # This is the order of the part, in which an object's digest needs no second download.
            for query in sorted(queries, key=lambda query: -query.size):
                summed = index.queries.get(plan.definition_digests[query.name]) if has_same_units else None
                if summed is None:
                    causes.add_anomalies([Anomaly(Cause.UNSUMMED_QUERY, f"query {query.name!r}")], part.path)
                    continue
                if options.streams_summed_totals and part.is_local:
                    totals = _stream_totals(part, summed.totals)
                else:
                    with attribute_errors(part):
                        blocks = read_packed_section(read_range, summed.totals, pool)
                    totals = PackedTotals(blocks.__getitem__, BLOCK_SIZE_BYTES, summed.totals.size_bytes)
                payloads[query.name] = totals
                diagnostics[query.name] = summed.diagnostics
    return ReadTotals(
        payloads,
        Diagnostics(
            len(parts),
            unit_count,
            0,
            diagnostics,
            ignored_files=other_paths,
            unmatched_tables=unmatched_tables,
        ),
    )


def unpack_totals(totals: QueryTotals) -> bytes:
    if not isinstance(totals, PackedTotals):
        return totals
    unpack_segments(totals.read_range(0, len(totals)), (payload := PayloadBuffer(len(totals))).view)
    return payload.take_bytes()


def _stream_totals(part: OutcomeFile, section: PartSection) -> PackedTotals:
    """Memory for all blocks would cost more than their upload (journal/site-cpu.md)."""
    read_packed_block = open_packed_section(functools.partial(part.store.read_file, part.entry), section)

    @functools.lru_cache(maxsize=1)  # A range of the upload may end inside a block.
    def read_block(index: int) -> memoryview:
        with attribute_errors(part):
            return read_packed_block(index)

    return PackedTotals(read_block, BLOCK_SIZE_BYTES, section.size_bytes, is_streamed=True)


def _has_same_units(rules: UnitRules, options: ReadOptions) -> bool:
    """Otherwise the part may have one unit twice, or a unit that the site has not registered."""
    lacks_register = options.unit_register is not None and not rules.has_register
    return (rules.unit_type, rules.unit_matching) == (
        options.unit_type,
        options.unit_matching,
    ) and not lacks_register


def _check_part_names(parts: list[OutcomeFile], table: str) -> list[OutcomeFile]:
    """Two snapshots would share their units, so a table has at most one."""
    if len(parts) > 1:
        raise InputError(
            f"{parts[0].path} and {parts[1].path} are summed parts of one table; keep only the day's "
            f"{get_summed_part_name(table)}, and seal the day again with --files-from"
        )
    return parts


def read_part_index(part: OutcomeFile, table: str, files: FileListing, options: ReadOptions) -> SummedIndex:
    with attribute_errors(part):
        if options.summed_tables is None or files.window is None:
            raise InputError("a summed part can be read only for a stated window")
        key = parse_verifier_key(options.summed_tables.accumulator_key)
        scope = PartScope(options.summed_tables.site, files.window, table)
        # These reads bypass the running digest of an object, which needs its bytes in order.
        return read_index(
            lambda start, end: part.store.read_file(part.entry, start, end), part.size_bytes, key, scope
        )
