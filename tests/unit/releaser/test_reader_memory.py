"""What a reader decodes at once is bounded, whatever the layout of its file."""

import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from egressgate.errors import InputError
from egressgate.privacy.plan import Plan, Query, encode_plan, normalize_label
from egressgate.releaser.parts.part_format import FRAME_SIZE_BYTES
from egressgate.releaser.readers.parquet_metadata import open_reader
from egressgate.releaser.readers.read_ahead import read_ahead
from egressgate.releaser.readers.segments import FileSegment, list_segments
from egressgate.releaser.readers.workers import Workers
from egressgate.releaser.sources.files import find_outcome_files
from egressgate.releaser.stores.local_store import LocalStore
from egressgate.releaser.sums.accumulator import Accumulator
from egressgate.releaser.sums.batches import encode_batch
from egressgate.releaser.sums.keys import encode_labels
from egressgate.releaser.sums.layout import compile_layout
from egressgate.releaser.sums.resources import BASE_SIZE_BYTES, divide_memory, estimate_overhead
from egressgate.releaser.sums.rows import take_values
from egressgate.releaser.totals import compute_totals
from egressgate.releaser.writing.table_encoding import encode_table_frames
from tests.unit.releaser.outcomes import build_plan, build_vector_plan, compute_values, write_table

READERS = "egressgate.releaser.readers"
COUNT_PLAN = build_plan(Query(name="q", kind="count", clip_norm=1))
LABEL_PLAN = build_plan(Query(name="q", kind="histogram", column="x", categories=("a",), clip_norm=1))
REPEATED_CELL_CASES = [("unit", "text"), ("unit", "struct"), ("value", "text"), ("value", "list")]
MEMORY_POOLS: list[pa.MemoryPool] = []  # A pool must outlive its buffers.


def list_plan_segments(plan: Plan, path: Path) -> list[FileSegment]:
    return list_segments(find_outcome_files(path), compile_layout(encode_plan(plan), frozenset()))


@pytest.mark.parametrize("file_format", ["jsonl", "egrows", "csv"])
def test_batch_of_text_rows_is_bounded_by_its_cells(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, file_format: str
) -> None:
    monkeypatch.setattr(f"{READERS}.text._MAX_BLOCK_CELL_COUNT", 20)
    plan = build_vector_plan(8, 128)
    path = write_table(
        tmp_path / f"a.{file_format}", {"unit": range(25), "x": [[float(row)] * 8 for row in range(25)]}
    )
    [segment] = list_plan_segments(plan, path)
    assert max(batch.units.keys.row_count for batch, _ in segment.read_batches(Workers())) <= 20
    assert compute_values(plan, path) == {"q": [300] * 8}


def test_long_json_key_is_not_normalized(tmp_path: Path) -> None:
    path = write_table(tmp_path / "a.jsonl", {"Unit": [1], "\ud55c" * 2**14: [1]})
    with mock.patch(f"{READERS}.json_lines.normalize_label", side_effect=normalize_label) as spy:
        assert compute_values(COUNT_PLAN, path) == {"q": [1]}
    assert {call.args[0] for call in spy.call_args_list} == {"Unit"}


def test_frames_of_a_dictionary_column_have_the_usual_size() -> None:
    table = pa.table({"prompt": pa.DictionaryArray.from_arrays([0] * 1000, ["y" * 2**14])})
    assert max(len(frame.body) for frame, _ in encode_table_frames(table)) < 1.1 * FRAME_SIZE_BYTES


def test_large_frame_is_verified_and_read_in_pieces(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(f"{READERS}.frames._MAX_LOADED_SIZE_BYTES", 2**10)
    path = write_table(tmp_path / "a.egtable", {"unit": [1], "unused": ["y" * 2**21]})
    [segment], size_bytes = list_plan_segments(COUNT_PLAN, path), pa.total_allocated_bytes()
    assert [pa.total_allocated_bytes() - size_bytes < 2**20 for _ in segment.read_batches(Workers())] == [
        True
    ]
    path.write_bytes(path.read_bytes().replace(b"yyyy\0", b"yyyz\0").replace(b"yyyy\xff", b"yyyz\xff"))
    with pytest.raises(InputError, match="checksum"):
        compute_totals(COUNT_PLAN, path)


def test_parquet_footer_is_parsed_one_row_group_at_a_time(tmp_path: Path) -> None:
    pq.write_table(pa.table({"unit": range(5)}), tmp_path / "a.parquet", row_group_size=1)
    with mock.patch(f"{READERS}.parquet_metadata.open_reader", side_effect=open_reader) as spy:
        assert compute_values(COUNT_PLAN, tmp_path) == {"q": [5]}
    assert {open_reader(*call.args).num_row_groups for call in spy.call_args_list} == {0, 1}


def test_distinct_labels_of_one_unit_do_not_enlarge_or_divide_later_batches(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    for name in ("_MAX_UNSCANNED_GROUP_SIZE_BYTES", "_BATCH_TEXT_SIZE_BYTES"):
        monkeypatch.setattr(f"{READERS}.parquet_pages.{name}", 2**16)
    monkeypatch.setattr(f"{READERS}.parquet._MAX_DICTIONARY_GROWTH_BYTES", 2**16)
    labels = [f"{row:01000}" for row in range(2000)] + ["a"] * 20_000
    table = pa.table({"unit": range(len(labels)), "x": labels})
    pq.write_table(table, tmp_path / "a.parquet", use_dictionary=False, max_rows_per_page=500)
    with mock.patch("egressgate.releaser.sums.batches.encode_labels", side_effect=encode_labels) as spy:
        assert compute_totals(LABEL_PLAN, tmp_path).diagnostics.queries["q"].used_row_count == 20_000
    assert max(call.args[0].nbytes for call in spy.call_args_list) < 2**18
    assert spy.call_count < 50


@pytest.fixture(params=[False, True], ids=["local", "prefetched"])
def choose_latency(request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch) -> bool:
    monkeypatch.setattr(LocalStore, "has_latency", lambda *_: request.param)
    if request.param:
        monkeypatch.setattr("egressgate.releaser.sources.outcome_file.MAX_SMALL_FILE_SIZE_BYTES", 0)
    return bool(request.param)


@pytest.mark.usefixtures("choose_latency")
@pytest.mark.parametrize("is_list", [False, True])
def test_parquet_cell_that_exceeds_the_memory_limit_is_refused_by_name(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_list: bool
) -> None:
    monkeypatch.setattr(f"{READERS}.parquet_pages._MAX_UNSCANNED_GROUP_SIZE_BYTES", 2**20)
    monkeypatch.setattr(f"{READERS}.base.BASE_SIZE_BYTES", 504 * 2**20)
    cells = pa.ListArray.from_arrays([0, 2**21], pa.repeat(0, 2**21)) if is_list else ["y" * 2**21]
    write_table(tmp_path / "a.parquet", {"unit": [1], "x": [[1]]})
    write_table(tmp_path / "b.parquet", {"unit": [2], "x": cells})
    with pytest.raises(InputError, match=r"b\.parquet: a page or a cell in rows 1 to 1 .* memory_limit_mib"):
        compute_totals(build_vector_plan(1), tmp_path, memory_limit_mib=512, is_unattended=True)
    assert compute_values(build_vector_plan(1), tmp_path) == {"q": [1]}


@pytest.mark.parametrize("version", ["1.0", "2.0"])
@pytest.mark.parametrize("page_row_count", [2**10, 2**18])
@pytest.mark.parametrize("compression", ["none", "snappy"])
def test_segment_states_the_memory_of_its_pages(
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    page_row_count: int,
    version: str,
    compression: str,
    choose_latency: bool,
) -> None:
    monkeypatch.setattr(f"{READERS}.parquet_pages._MAX_UNSCANNED_GROUP_SIZE_BYTES", 2**20)
    options = {
        "use_dictionary": False,
        "compression": compression,
        "data_page_size": 2**30,
        "data_page_version": version,
    }
    units = np.random.default_rng(1).integers(2**63, size=2**18)  # Compression does not reduce their size.
    pq.write_table(
        pa.table({"unit": units}), tmp_path / "a.parquet", max_rows_per_page=page_row_count, **options
    )
    [segment] = list_plan_segments(COUNT_PLAN, tmp_path)
    copy_count = 1 if compression == "none" and not choose_latency else 2
    assert segment.page_memory_bytes == pytest.approx(copy_count * 8 * page_row_count, rel=0.01)


def test_producer_that_takes_every_slot_runs_alone() -> None:
    producers = [lambda: iter([("item", 1)])] * 5
    with (
        ThreadPoolExecutor(2) as executor,
        mock.patch.object(executor, "submit", wraps=executor.submit) as spy,
    ):
        items = read_ahead(producers, executor, 2, 10, 10, slot_counts=[1, 1, 3, 2, 1])
        assert [spy.call_count for _ in items] == [2, 2, 3, 4, 5]


def test_listing_takes_its_memory_from_the_sums(tmp_path: Path) -> None:
    paths = [write_table(tmp_path / f"{index}.jsonl", {"unit": [index]}) for index in range(101)]
    with mock.patch("egressgate.releaser.sums.passes.Accumulator", side_effect=Accumulator) as spy:
        for location in (paths[0], tmp_path):
            compute_totals(COUNT_PLAN, location)
    first_limit_bytes, second_limit_bytes = (call.args[2] for call in spy.call_args_list)
    assert first_limit_bytes - second_limit_bytes >= 100 * 2**10


@pytest.mark.xfail(strict=True, raises=InputError, reason="pyarrow cannot skip one cell of a Parquet page")
def test_parquet_cell_that_exceeds_the_memory_limit_skips_only_its_row(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(f"{READERS}.parquet_pages._MAX_UNSCANNED_GROUP_SIZE_BYTES", 2**20)
    monkeypatch.setattr(f"{READERS}.base.BASE_SIZE_BYTES", 1016 * 2**20)
    path = write_table(tmp_path / "a.parquet", {"unit": [1, 2], "x": ["a", "y" * 2**21]})
    assert compute_totals(LABEL_PLAN, path, is_unattended=True).diagnostics.queries["q"].used_row_count == 1


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/many_files_exceed_memory_limit.md"
)
def test_listing_of_300_000_files_and_the_sums_fit_the_limit() -> None:
    overhead_bytes = estimate_overhead(300_000, [], page_memory_bytes=0, thread_count=1)
    assert BASE_SIZE_BYTES + overhead_bytes + divide_memory(512, 1, overhead_bytes).sums_bytes <= 512 * 2**20


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/large_parquet_pages_exceed_memory.md"
)
def test_pages_of_800_mib_and_the_sums_fit_the_limit() -> None:
    overhead_bytes = estimate_overhead(1, [], page_memory_bytes=800 * 2**20, thread_count=1)
    assert BASE_SIZE_BYTES + overhead_bytes + divide_memory(1024, 1, overhead_bytes).sums_bytes <= 2**30


def test_queued_batches_of_narrow_rows_take_no_more_memory_than_they_state() -> None:
    columns = {"unit": pa.array([str(index) for index in range(2**12)])}
    batch = encode_batch(columns, compile_layout(encode_plan(COUNT_PLAN), frozenset()))
    hashes_size_bytes = len(batch.units.key_hashes) + len(batch.units.spelling_hashes)
    assert columns["unit"].nbytes + hashes_size_bytes <= batch.size_bytes


def test_listing_holds_each_path_once(tmp_path: Path) -> None:
    write_table(tmp_path / "a.jsonl", {"unit": [1]})
    [entry] = LocalStore().list_files(str(tmp_path.resolve()))
    assert entry.identity is entry.path


def test_unit_labels_that_exceed_the_limit_need_another_pass() -> None:
    layout = compile_layout(encode_plan(COUNT_PLAN), frozenset())
    labels = [str(index).rjust(2**12, "y") for index in range(2**10)]
    accumulator = Accumulator(layout, shard_count=1, memory_limit_bytes=2**20)
    accumulator.add_batch(encode_batch({"unit": pa.array(labels)}, layout))
    assert accumulator.finish_pass()


def count_rows_with_peak_memory(plan: Plan, path: Path) -> tuple[int, int]:
    """Return the row count, and the most bytes that pyarrow held."""
    default_pool = pa.default_memory_pool()
    MEMORY_POOLS.append(pool := pa.proxy_memory_pool(default_pool))
    pa.set_memory_pool(pool)
    try:
        return compute_totals(plan, path, is_unattended=True).diagnostics.row_count, pool.max_memory()
    finally:
        pa.set_memory_pool(default_pool)


def build_repeated_cells(kind: str) -> pa.Array:
    """Return 1,024 cells that share 64 KiB, between cells that are short or null."""
    indexes = pa.array([0, None, *[1] * 2**10, 0], pa.int32())
    texts = pa.DictionaryArray.from_arrays(indexes, ["1", "2".ljust(2**16)])
    if kind == "view":
        return take_values(texts.dictionary.cast(pa.string_view()), indexes)
    if kind == "list view":
        return pa.ListViewArray.from_arrays([0] * len(texts), [2**13] * len(texts), pa.repeat(1.0, 2**13))
    if kind == "list":
        return pa.ListArray.from_arrays(range(len(texts) + 1), texts)
    return pa.StructArray.from_arrays([texts], ["id"]) if kind == "struct" else texts


@pytest.mark.parametrize(
    ("file_format", "role", "kind"),
    [
        *((file_format, *case) for file_format in ("parquet", "arrow") for case in REPEATED_CELL_CASES),
        *(("arrow", role, "view") for role in ("unit", "label", "value")),
        ("arrow", "value", "list view"),
        ("egtable", "value", "list"),
    ],
)
def test_rows_that_repeat_a_long_cell_have_bounded_batches(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, file_format: str, role: str, kind: str
) -> None:
    monkeypatch.setattr(f"{READERS}.shared_values.MAX_EXPANDED_SIZE_BYTES", 2**20)
    cells = build_repeated_cells(kind)
    columns = {"unit": cells} if role == "unit" else {"unit": range(len(cells)), "x": cells}
    plan = {"unit": COUNT_PLAN, "label": LABEL_PLAN, "value": build_vector_plan(1)}[role]
    path = write_table(tmp_path / f"a.{file_format}", columns)
    row_count, peak_bytes = count_rows_with_peak_memory(plan, path)
    assert row_count == len(cells)
    assert peak_bytes < 2**24


def test_distinct_long_labels_of_a_dictionary_are_not_copied_at_once(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(f"{READERS}.shared_values.MAX_EXPANDED_SIZE_BYTES", 2**20)
    labels = pa.array([str(index).ljust(2**16, "y") for index in range(256)]).dictionary_encode()
    path = write_table(tmp_path / "a.arrow", {"unit": range(len(labels)), "x": labels})
    row_count, peak_bytes = count_rows_with_peak_memory(LABEL_PLAN, path)
    assert row_count == len(labels)
    assert peak_bytes < 1.5 * labels.dictionary.nbytes


def test_repeated_long_json_cell_is_bounded_beside_a_uuid_label(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(f"{READERS}.shared_values.MAX_EXPANDED_SIZE_BYTES", 2**20)
    units, label = pa.json_().wrap_array(build_repeated_cells("text").dictionary_decode()), uuid.UUID(int=7)
    path = write_table(
        tmp_path / "a.parquet", {"unit": units, "x": pa.array([label.bytes] * len(units), pa.uuid())}
    )
    plan = build_plan(Query(name="q", kind="histogram", column="x", categories=(str(label),), clip_norm=1))
    assert count_rows_with_peak_memory(plan, path)[1] < 2**24
    assert compute_values(plan, path) == {"q": [2]}


@pytest.mark.parametrize("growing_name", ["unit", "x"])
def test_repeated_long_cells_stay_bounded_when_a_growing_column_is_read_again(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, growing_name: str
) -> None:
    monkeypatch.setattr(f"{READERS}.shared_values.MAX_EXPANDED_SIZE_BYTES", 2**20)
    monkeypatch.setattr(f"{READERS}.parquet._MAX_DICTIONARY_GROWTH_BYTES", 2**10)
    monkeypatch.setattr(f"{READERS}.base.BATCH_VALUE_COUNT", 2**11)
    labels, indexes = ["a".ljust(2**15), *(f"{index:099}" for index in range(2000))], [0] * 1100
    columns = dict.fromkeys(("unit", "x"), pa.DictionaryArray.from_arrays([0] * 3100, labels[:1]))
    columns[growing_name] = pa.array(labels).take([*indexes, *range(1, 2001)])
    pq.write_table(pa.table(columns), tmp_path / "a.parquet", dictionary_pagesize_limit=2**16)
    assert count_rows_with_peak_memory(LABEL_PLAN, tmp_path)[1] < 2**24
    diagnostics = compute_totals(LABEL_PLAN, tmp_path).diagnostics.queries["q"]
    expected_counts = (3100, 2001) if growing_name == "unit" else (1100, 1)
    assert (diagnostics.used_row_count, diagnostics.unit_count) == expected_counts


def test_repeated_long_unit_is_bounded_beside_a_label_in_a_delta_encoding(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(f"{READERS}.shared_values.MAX_EXPANDED_SIZE_BYTES", 2**20)
    units, path = build_repeated_cells("text"), tmp_path / "a.parquet"
    table = pa.table({"unit": units, "x": ["a"] * len(units)})
    pq.write_table(table, path, use_dictionary=["unit"], column_encoding={"x": "DELTA_LENGTH_BYTE_ARRAY"})
    row_count, peak_bytes = count_rows_with_peak_memory(LABEL_PLAN, path)
    assert row_count == len(units)
    assert peak_bytes < 2**24


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/repeated_long_unit_exceeds_memory.md"
)
def test_rows_that_repeat_a_long_prefix_in_a_delta_encoding_have_bounded_batches(tmp_path: Path) -> None:
    table = pa.table({"unit": build_repeated_cells("text").dictionary_decode()})
    pq.write_table(table, tmp_path / "a.parquet", use_dictionary=False, column_encoding="DELTA_BYTE_ARRAY")
    assert count_rows_with_peak_memory(COUNT_PLAN, tmp_path)[1] < 2**25


def test_single_row_that_repeats_a_long_text_is_not_expanded(tmp_path: Path) -> None:
    texts = pa.DictionaryArray.from_arrays([0] + [1] * 2**12, ["1", "y" * 2**16])
    columns, plan = (
        {"unit": [1, 2], "x": pa.ListArray.from_arrays([0, 1, len(texts)], texts)},
        build_vector_plan(1),
    )
    diagnostics = compute_totals(
        plan, write_table(tmp_path / "a.arrow", columns), is_unattended=True
    ).diagnostics
    assert (diagnostics.queries["q"].used_row_count, diagnostics.causes) == (1, {"oversized_row": 1})
    with pytest.raises(InputError, match=r"a cell needs .* memory_limit_mib"):
        compute_totals(plan, write_table(tmp_path / "b.parquet", columns))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/arrow_dictionary_adds_passes.md")
def test_dictionary_labels_of_one_unit_add_at_most_one_pass(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    for name, size_bytes in (("_MIB", 2**11), ("BASE_SIZE_BYTES", 2**18), ("_THREAD_SIZE_BYTES", 2**17)):
        monkeypatch.setattr(f"egressgate.releaser.sums.resources.{name}", size_bytes)
    pass_counts = []
    for label in ("y", "y" * 2**20):
        labels = pa.array(["a"] * 2**16 + [label]).dictionary_encode()
        path = write_table(tmp_path / "a.arrow", {"unit": range(len(labels)), "x": labels})
        with mock.patch.object(
            Accumulator, "finish_pass", autospec=True, side_effect=Accumulator.finish_pass
        ) as spy:
            compute_totals(LABEL_PLAN, path)
        pass_counts.append(spy.call_count)
    assert pass_counts[1] <= pass_counts[0] + 1


def test_long_unit_labels_have_short_and_distinct_keys(tmp_path: Path) -> None:
    labels = [f"{prefix}{'y' * 2**16}{suffix}" for prefix in "abA" for suffix in "12"]
    batch = encode_batch({"unit": pa.array(labels)}, compile_layout(encode_plan(COUNT_PLAN), frozenset()))
    assert batch.units.keys.size_bytes < 2**10
    path = write_table(tmp_path / "a.arrow", {"unit": labels * 2})
    for unit_matching, unit_count in (("exact", 6), ("normalized", 4), (None, 2)):
        totals = compute_totals(COUNT_PLAN, path, unit_matching=unit_matching, is_unattended=True)
        assert totals.diagnostics.queries["q"].unit_count == unit_count


@pytest.mark.parametrize("data_type", [pa.dictionary(pa.int32(), pa.string()), pa.string_view()])
def test_arrow_segment_states_the_memory_of_its_dictionary_or_views(
    tmp_path: Path, data_type: pa.DataType
) -> None:
    path = write_table(tmp_path / "a.arrow", {"unit": [1], "x": pa.array(["y" * 2**21], data_type)})
    assert [segment.page_memory_bytes for segment in list_plan_segments(COUNT_PLAN, path)] == [0]
    [segment] = list_plan_segments(LABEL_PLAN, path)
    assert segment.page_memory_bytes == pytest.approx(2**21, rel=0.01)


def test_remote_arrow_segment_states_the_memory_of_its_record_batch(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    files = find_outcome_files(write_table(tmp_path / "a.arrow", {"unit": [1], "unused": ["y" * 2**21]}))
    monkeypatch.setattr(f"{READERS}.arrow._MAX_UNSCANNED_SIZE_BYTES", 2**20, raising=False)
    monkeypatch.setattr(LocalStore, "has_latency", lambda *_: True)
    monkeypatch.setattr(LocalStore, "is_local", False)
    [segment] = list_segments(files, compile_layout(encode_plan(COUNT_PLAN), frozenset()))
    assert segment.page_memory_bytes == pytest.approx(2**21, rel=0.01)


@pytest.mark.usefixtures("choose_latency")
@pytest.mark.parametrize("other_cell", [None, [0]])
@pytest.mark.parametrize(("version", "compression"), [("1.0", "none"), ("1.0", "snappy"), ("2.0", "zstd")])
def test_segment_states_the_memory_of_a_huge_vector_beside_null_or_short_vectors(
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    other_cell: list[int] | None,
    version: str,
    compression: str,
) -> None:
    monkeypatch.setattr(f"{READERS}.parquet_pages._MAX_UNSCANNED_GROUP_SIZE_BYTES", 2**20)
    for length in (2**21, 2**10):
        vectors = pa.ListArray.from_arrays(range(0, 2**21 + 1, length), pa.repeat(0, 2**21))
        cells = pa.concat_arrays([vectors, pa.array([other_cell] * 3000, vectors.type)])
        table = pa.table({"unit": range(len(cells)), "x": cells})
        pq.write_table(table, tmp_path / "a.parquet", compression=compression, data_page_version=version)
        [segment] = list_plan_segments(build_vector_plan(2**10), tmp_path)
        assert (segment.page_memory_bytes >= vectors.nbytes) == (length == 2**21)


@pytest.mark.usefixtures("choose_latency")
@pytest.mark.parametrize(("is_list", "use_dictionary"), [(False, False), (False, True), (True, False)])
def test_segment_states_the_memory_of_a_huge_cell_outside_the_first_data_page(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_list: bool, use_dictionary: bool
) -> None:
    monkeypatch.setattr(f"{READERS}.parquet_pages._MAX_UNSCANNED_GROUP_SIZE_BYTES", 2**18)
    cells = [[1]] * 300 + [[1] * 2**18] if is_list else ["a"] * 300 + ["y" * 2**21]
    table = pa.table({"unit": range(301), "x": cells})
    options = {"compression": "none", "use_dictionary": use_dictionary, "max_rows_per_page": 100}
    pq.write_table(table, tmp_path / "a.parquet", **options)
    [segment] = list_plan_segments(build_vector_plan(1), tmp_path)
    assert segment.page_memory_bytes >= 3 * 2**21


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/k15_parquet_cell_exceeds_memory_limit.md"
)
def test_remote_segment_states_the_memory_of_a_huge_vector_beside_short_vectors(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(f"{READERS}.parquet_pages._MAX_UNSCANNED_GROUP_SIZE_BYTES", 2**18)
    monkeypatch.setattr(LocalStore, "has_latency", lambda *_: True)
    table = pa.table({"unit": range(601), "x": [[1]] * 600 + [[1] * 2**18]})
    pq.write_table(
        table, tmp_path / "a.parquet", compression="none", use_dictionary=False, max_rows_per_page=100
    )
    [segment] = list_plan_segments(build_vector_plan(2**10), tmp_path)
    assert segment.page_memory_bytes >= 3 * 2**21
