"""Step 1 of a release: streaming passes from outcome files to clipped integer totals."""

import asyncio
import datetime
import threading
import zlib
from collections import Counter
from collections.abc import Callable, Generator, Iterable, Iterator
from contextlib import closing
from dataclasses import replace
from functools import partial
from itertools import chain, count, islice

import msgspec

from egressgate.privacy.plan import Plan, Query, decode_plan, encode_plan
from egressgate.releaser.causes import Anomaly, Cause, CauseCounter
from egressgate.releaser.options import (
    DEFAULT_MEMORY_LIMIT_MIB,
    DEFAULT_READ_OPTIONS,
    DecimalMark,
    FieldQuoting,
    ReadOptions,
    SummedTables,
    UnitMatching,
    UnitType,
)
from egressgate.releaser.readers.cell_reader import CellReader
from egressgate.releaser.readers.repeated_rows import refuse_repeated_rows
from egressgate.releaser.readers.segments import list_segments, read_segments, refuse_summed_parts
from egressgate.releaser.readings import KERNEL_VERSION, ReadingSettings, TableReading
from egressgate.releaser.register import UNREGISTERED_STATUS, UnitRegister, load_register
from egressgate.releaser.results import Diagnostics, QueryDiagnostics, ReadTotals, RowStatus, Totals
from egressgate.releaser.schema_checks import (
    check_table_schemas,
    check_vector_types,
    is_declared_table,
    list_omitted_tensors,
    list_unknown_tables,
)
from egressgate.releaser.sources.checksums import (
    count_hashing_threads,
    hash_while_reading,
    verify_while_reading,
)
from egressgate.releaser.sources.copies import check_copy_names, find_copies, group_copy_names
from egressgate.releaser.sources.day_tables import describe_table, split_files_by_table
from egressgate.releaser.sources.files import (
    FileListing,
    Location,
    OutcomeFile,
    Outcomes,
    convert_file_errors,
    find_outcome_files,
)
from egressgate.releaser.sources.listing_digest import compute_listing_digest
from egressgate.releaser.stores.concurrency import check_cancellation
from egressgate.releaser.summed_tables import read_summed_table, unpack_totals
from egressgate.releaser.sums.batches import EncodedBatch
from egressgate.releaser.sums.layout import Layout, compile_layout, compile_unit_layout
from egressgate.releaser.sums.part_hashing import attach_part_digests, create_part_digests
from egressgate.releaser.sums.passes import Sums, sum_rows
from egressgate.releaser.sums.resources import (
    choose_thread_count,
    divide_memory,
    estimate_overhead,
    estimate_row_memory,
)
from egressgate.releaser.sums.units import NestedUnitTracker, find_mixed_format_units
from egressgate.releaser.wide_passes import WideTable, index_units, sum_wide_rows

RowSelector = Callable[[EncodedBatch], EncodedBatch]

_TABLE_COUNT_FIELDS = (
    "file_count",
    "row_count",
    "null_unit_row_count",
    "unregistered_unit_row_count",
    "duplicate_row_count",
)


def compute_totals(
    plan: Plan,
    outcomes: Outcomes,
    query_names: Iterable[str] = (),
    thread_count: int | None = None,
    *,
    row_id_column: str | None = None,
    unit_type: UnitType = "string",
    unit_pattern: str | None = None,
    unit_matching: UnitMatching | None = None,
    field_quoting: FieldQuoting | None = None,
    decimal_mark: DecimalMark | None = None,
    unit_register: Location | None = None,
    memory_limit_mib: int | None = None,
    is_unattended: bool = False,
    allow_partial: bool = False,
    summed_tables: SummedTables | None = None,
    window: datetime.date | None = None,
) -> Totals:
    """Compute the totals of the named queries (default: all) from files and directories, or from a table.

    The result does not depend on `thread_count`, which defaults to the available cores. Raises InputError for
    an unreadable file or a missing column and, unless `is_unattended`, for any `causes.Cause`.
    `summed_tables`, from `ReleaserConfig.get_summed_tables`, needs the `window` of the summed parts.
    """
    options = ReadOptions(
        is_unattended=is_unattended,
        row_id_column=row_id_column,
        unit_type=unit_type,
        unit_pattern=unit_pattern,
        unit_matching=unit_matching,
        field_quoting=field_quoting,
        decimal_mark=decimal_mark,
        unit_register=unit_register,
        memory_limit_mib=DEFAULT_MEMORY_LIMIT_MIB if memory_limit_mib is None else memory_limit_mib,
        has_default_memory_limit=memory_limit_mib is None,
        summed_tables=summed_tables,
    )
    files = find_outcome_files(
        outcomes, window=window, allow_partial=allow_partial, summed_tables=options.summed_table_names
    )
    totals = compute_file_totals(encode_plan(plan), files, query_names, thread_count, options=options)
    return Totals(
        {name: unpack_totals(payload) for name, payload in totals.payloads.items()}, totals.diagnostics
    )


async def compute_totals_in_thread(
    encoded_plan: bytes,
    files: FileListing,
    query_names: Iterable[str] = (),
    *,
    options: ReadOptions = DEFAULT_READ_OPTIONS,
    approved_plan: bytes | None = None,
    is_replay_enabled: bool | None = None,
    select_rows: RowSelector | None = None,
) -> ReadTotals:
    """Run `compute_file_totals` off the event loop. If this is cancelled, reading stops at the next batch."""
    cancellation = threading.Event()
    try:
        return await asyncio.to_thread(
            compute_file_totals,
            encoded_plan,
            files,
            query_names,
            None,
            cancellation,
            options=options,
            approved_plan=approved_plan,
            is_replay_enabled=is_replay_enabled,
            select_rows=select_rows,
        )
    finally:
        cancellation.set()


def compute_file_totals(
    encoded_plan: bytes,
    files: FileListing,
    query_names: Iterable[str] = (),
    thread_count: int | None = None,
    cancellation: threading.Event | None = None,
    *,
    options: ReadOptions = DEFAULT_READ_OPTIONS,
    approved_plan: bytes | None = None,
    is_replay_enabled: bool | None = None,
    select_rows: RowSelector | None = None,
) -> ReadTotals:
    """Like `compute_totals`, for files that are already listed. Each query reads its own table.

    If `encoded_plan` has only the queries that are due, `approved_plan` is the plan with all of them.
    Unless `is_replay_enabled` is None, the result has `readings`. No file is hashed unless it is true.
    `select_rows` skips further rows of each table that is not summed, after all checks of the input.
    """
    options = options.fit_memory_limit(decode_plan(approved_plan or encoded_plan))
    layout = compile_layout(encoded_plan, selected_names := frozenset(query_names), options)
    plan, causes = decode_plan(encoded_plan), CauseCounter(options)
    whole_plan = decode_plan(approved_plan or encoded_plan)
    row_queries = [query for query in layout.queries if not options.is_summed(query.table)]
    row_tables = {query.table for query in row_queries}
    refuse_summed_parts(file for file in files if file.table in row_tables)
    check_table_schemas(files, whole_plan, row_queries, options.is_unattended)
    # Only the caller's selection says which table named files are. The day of the week does not.
    candidates = layout.queries if selected_names and files.has_only_named_files else whole_plan.queries
    files_by_table = split_files_by_table(files, {query.table for query in candidates}, layout.queries)
    if ignored_tables := list_unknown_tables(files, whole_plan):
        causes.add_anomalies(
            Anomaly(Cause.UNKNOWN_TABLE, f"expected {describe_table(table)}, and found {ignored_tables}")
            for table, table_files in files_by_table.items()
            if table in row_tables and not table_files and not is_declared_table(files, table)
        )
    register = (
        None
        if options.unit_register is None or not row_tables
        else load_register(options.unit_register, layout, causes, cancellation)
    )
    described_tables = {} if is_replay_enabled is None else files_by_table
    describe = partial(
        _describe_readings, encoded_plan, described_tables, options, register, bool(is_replay_enabled)
    )
    with hash_while_reading(describe, cancellation) as readings:
        totals_by_table = {
            table: _compute_table_totals(
                _encode_table_plan(encoded_plan, table),
                table_files,
                [query.name for query in layout.queries if query.table == table],
                thread_count,
                cancellation,
                options,
                register,
                causes,
                select_rows,
            )
            if table in row_tables
            else read_summed_table(
                plan,
                [query for query in layout.queries if query.table == table],
                table_files,
                options,
                causes,
                cancellation,
            )
            for table, table_files in files_by_table.items()
        }
    # The readers have reported any damaged schema by now.
    if options.is_unattended and not options.has_ambiguous_rows:
        check_vector_types(files, whole_plan, row_queries, options.has_valid_rows)
    totals = _merge_totals(totals_by_table, plan, layout.queries, files, options, causes)
    return replace(totals, readings=readings.result())


def _describe_readings(
    encoded_plan: bytes,
    files_by_table: dict[str | None, FileListing],
    options: ReadOptions,
    register: UnitRegister | None,
    hashes_files: bool,
    cancellation: threading.Event,
) -> dict[str, TableReading]:
    readings = {}
    for table, files in files_by_table.items():
        summed_tables = options.summed_tables if options.is_summed(table) else None
        layout = compile_layout(_encode_table_plan(encoded_plan, table), frozenset(), options)
        readings[table or ""] = TableReading(
            kernel_version=KERNEL_VERSION,
            settings=ReadingSettings.from_options(options),
            files_sha256=compute_listing_digest(
                [file for file in files if not summed_tables or file.format == "egsum"],
                files.checksums,
                () if summed_tables else layout.column_names,
                cancellation,
                hashes_files=hashes_files,
            ),
            has_register=options.unit_register is not None,
            register_sha256=register.sha256 if register and not summed_tables else None,
            accumulator_key=summed_tables.accumulator_key if summed_tables else None,
        )
    return readings


def _encode_table_plan(encoded_plan: bytes, table: str | None) -> bytes:
    plan = decode_plan(encoded_plan)
    queries = tuple(query for query in plan.queries if query.table == table)
    if len(queries) == len(plan.queries):
        return encoded_plan
    return encode_plan(Plan(privacy_unit=plan.privacy_unit, queries=queries))


def _merge_totals(
    totals_by_table: dict[str | None, ReadTotals],
    plan: Plan,
    queries: Iterable[Query],
    files: FileListing,
    options: ReadOptions,
    causes: CauseCounter,
) -> ReadTotals:
    payloads, query_diagnostics = {}, {}
    for query in queries:
        totals = totals_by_table[query.table]
        payloads[query.name] = totals.payloads[query.name]
        query_diagnostics[query.name] = msgspec.structs.replace(
            counts := totals.diagnostics.queries[query.name],
            is_table_empty=bool(files) and not totals.diagnostics.file_count,
            omitted_tensors=counts.omitted_tensors
            if options.is_summed(query.table)
            else list_omitted_tensors(files, query),
        )
    tables = [totals.diagnostics for totals in totals_by_table.values()]
    ignored_tables = list_unknown_tables(files, plan)
    ignored_paths = [file.path for file in files if file.table in ignored_tables]
    diagnostics = msgspec.structs.replace(
        tables[0],
        ignored_files=sorted(
            {*files.ignored_paths, *ignored_paths}.union(*(table.ignored_files for table in tables))
        ),
        unmatched_tables=[name for table in tables for name in table.unmatched_tables],
        ignored_tables=ignored_tables,
        queries=query_diagnostics,
        causes=causes.get_counts(),
        **{field: sum(getattr(each, field) for each in tables) for field in _TABLE_COUNT_FIELDS},
    )
    return ReadTotals(payloads, diagnostics)


def _compute_table_totals(
    encoded_plan: bytes,
    files: FileListing,
    query_names: Iterable[str],
    thread_count: int | None,
    cancellation: threading.Event | None,
    options: ReadOptions,
    register: UnitRegister | None,
    causes: CauseCounter,
    select_rows: RowSelector | None,
) -> ReadTotals:
    """`encoded_plan` has only the queries of one table, and `files` only its files."""
    layout = compile_layout(encoded_plan, frozenset(query_names), options)
    segments = list_segments(files, layout)
    is_prefetching = any(segment.prefetched_ranges for segment in segments)
    row_memory_bytes = estimate_row_memory(files, layout.values_per_row - layout.narrow_values_per_row)
    if thread_count is None:
        thread_count = choose_thread_count(
            files, len(segments), options.memory_limit_mib, is_prefetching, row_memory_bytes
        )
    overhead_bytes = (len(register.hash_set) if register else 0) + estimate_overhead(
        len(files),
        [segment.metadata_size_bytes for segment in segments],
        max((segment.page_memory_bytes for segment in segments), default=0),
        thread_count,
    )
    overhead_bytes += thread_count * row_memory_bytes
    budget = divide_memory(options.memory_limit_mib, thread_count, overhead_bytes, is_prefetching)

    def read_batches() -> Generator[EncodedBatch, None, None]:
        """Batches arrive in file order, so each unit's rows are added in the same order in every run."""
        is_first_pass = next(pass_indexes) == 0
        with closing(read_segments(segments, thread_count, budget)) as batches:
            for read_batch, sources in batches:
                check_cancellation(cancellation)
                batch = register.skip_other_units(read_batch) if register else read_batch
                if is_first_pass:
                    path = sources[0][0].path
                    anomalies = find_mixed_format_units(
                        batch.units, batch.unit_column_type, formats, layout, path
                    )
                    causes.add_anomalies(batch.anomalies + anomalies, path)
                    counts.add_batch(batch, sources)
                    if not anomalies:
                        nested_units.add_units(batch.units, sources[0][0].format == "csv")
                yield select_rows(batch) if select_rows else batch

    def read_units() -> Iterator[EncodedBatch]:
        unit_segments = list_segments(files, compile_unit_layout(layout.unit_column, options))
        with closing(read_segments(unit_segments, thread_count, budget)) as batches:
            for batch, _ in batches:
                check_cancellation(cancellation)
                yield batch

    copy_groups = group_copy_names(files) if options.row_id_column is None else []
    counts, pass_indexes, formats = (
        _RowCounts(chain.from_iterable(copy_groups)),
        count(),
        {file.format for file in files},
    )
    nested_units = NestedUnitTracker(formats, layout)
    is_wide = any(column.is_wide for column in layout.value_columns)
    digests = create_part_digests(files) if is_wide else {}
    unit_index = index_units(read_units()) if digests else None
    if unit_index is not None and unit_index.is_scattered:
        digests = {}  # The parts will not be read in order.
    with verify_while_reading(attach_part_digests(files.checksums, digests), cancellation):
        if is_wide:
            # Hadoop's checksum file may be in a format that states nothing.
            verified_paths = {each.entry.path for each in files.checksums if each.algorithm != "crc"}
            cell_reader = CellReader(segments, layout, max(1, thread_count), budget)
            table = WideTable(
                unit_index or index_units(read_units()),
                read_batches,
                cell_reader,
                verified_paths,
                digests,
                cancellation,
            )
            clipper_count = max(count_hashing_threads() if digests else 1, thread_count)
            sums = sum_wide_rows(table, layout, clipper_count, budget.sums_bytes)
        else:
            sums = sum_rows(read_batches, layout, max(1, thread_count), budget.sums_bytes)
    if options.row_id_column is None:  # Otherwise the rows of a copy count once.
        causes.add_anomalies(check_copy_names(copy_groups, counts.first_unit_hashes, files.declared_paths))
        column_names = compile_layout(encoded_plan, frozenset(), options).column_names
        keys = counts.boundary_unit_hashes, counts.unit_checksums
        with convert_file_errors("cannot compare the outcome files"):
            copies = find_copies(files, counts.by_file, *keys, column_names, options.has_distinct_rows)
            causes.add_anomalies(copies)
        if options.has_distinct_rows:
            refuse_repeated_rows(files, layout, cancellation)
    causes.add_anomalies(nested_units.list_anomalies())
    query_diagnostics = {query.name: sums.results[query.name][1] for query in layout.queries}
    if select_rows is None:
        causes.add_anomalies(_list_table_anomalies(layout, sums, query_diagnostics))
    return ReadTotals(
        payloads={query.name: sums.results[query.name][0] for query in layout.queries},
        diagnostics=Diagnostics(
            len(files),
            counts.by_file.total(),
            counts.null_unit_count,
            query_diagnostics,
            causes.get_counts(),
            files.ignored_paths,
            counts.unregistered_unit_count,
            sums.duplicate_row_count,
            files.unlisted_file_count,
            files.omitted_file_count,
        ),
    )


class _RowCounts:
    def __init__(self, sampled_files: Iterable[OutcomeFile]) -> None:
        # Of the used rows of each. A few stand for any larger number.
        self.first_unit_hashes = {file: set[bytes]() for file in sampled_files}
        self.by_file = Counter[OutcomeFile]()
        self.boundary_unit_hashes: dict[OutcomeFile, tuple[bytes, bytes]] = {}  # Of the first and last rows.
        self.unit_checksums = Counter[OutcomeFile]()  # Of plain text files. They ignore the order of rows.
        self.null_unit_count = self.unregistered_unit_count = 0

    def add_batch(self, batch: EncodedBatch, sources: list[tuple[OutcomeFile, int]]) -> None:
        def get_unit_hash(index: int) -> bytes:
            is_skipped = statuses and statuses[index] != RowStatus.USED
            return b"" if is_skipped else batch.units.key_hashes[8 * index : 8 * index + 8]

        row, statuses = 0, batch.units.keys.statuses or b""
        for file, row_count in sources:
            if row_count:
                first_hash, _ = self.boundary_unit_hashes.get(file) or (get_unit_hash(row), b"")
                self.boundary_unit_hashes[file] = first_hash, get_unit_hash(row + row_count - 1)
            if (unit_hashes := self.first_unit_hashes.get(file)) is not None and len(unit_hashes) < 2:
                unit_hashes.update(islice({*map(get_unit_hash, range(row, row + row_count))} - {b""}, 2))
            if file.format in ("csv", "jsonl") and file.codec is None:
                hashes = batch.units.key_hashes[8 * row : 8 * (row + row_count)]
                # The low half of Adler-32 is a sum of the bytes.
                self.unit_checksums[file] = zlib.adler32(hashes, self.unit_checksums[file]) & 0xFFFF
            self.by_file[file] += row_count
            row += row_count
        self.null_unit_count += statuses.count(RowStatus.NULL_VALUE)
        self.unregistered_unit_count += statuses.count(UNREGISTERED_STATUS)


def _list_table_anomalies(
    layout: Layout, sums: Sums, query_diagnostics: dict[str, QueryDiagnostics]
) -> Iterator[Anomaly]:
    """Yield the causes that only the whole table shows."""
    if sums.ambiguous_unit_count:
        yield Anomaly(Cause.AMBIGUOUS_UNIT, f"column {layout.unit_column!r}", sums.ambiguous_unit_count)
    if sums.conflicting_row_count:
        yield Anomaly(
            Cause.CONFLICTING_ROW_ID, f"column {layout.row_id_column!r}", sums.conflicting_row_count
        )
    for query in layout.queries:
        diagnostics = query_diagnostics[query.name]
        location = f"query {query.name!r}, column {query.column!r}"
        if diagnostics.used_row_count == 0 and "not_a_number" in diagnostics.skipped_rows:
            yield Anomaly(Cause.NO_READABLE_VALUE, location)
        if diagnostics.used_row_count == 0 and "wrong_length" in diagnostics.skipped_rows:
            yield Anomaly(Cause.NO_MATCHING_TENSORS, location)
