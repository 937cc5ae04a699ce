"""An Arrow file is read in slices, and its writer can change it at any time."""

import random
import struct
from collections.abc import Callable
from decimal import Decimal
from pathlib import Path
from typing import Any
from unittest import mock

import pyarrow as pa
import pytest
from pyarrow import feather

from egressgate.errors import FileChangedError, InputError
from egressgate.privacy.plan import Plan, Query, encode_plan
from egressgate.releaser.readers import arrow
from egressgate.releaser.readers.arrow_schema import MESSAGE_HEADER, SCHEMA_FIELDS
from egressgate.releaser.readers.flatbuffers import FlatBufferTable
from egressgate.releaser.readers.workers import Workers
from egressgate.releaser.sources.files import find_outcome_files
from egressgate.releaser.sums.layout import compile_layout
from egressgate.releaser.totals import compute_totals
from tests.unit.releaser.outcomes import build_plan

PLAN = build_plan(Query(name="v", kind="vector_sum", column="x", dimension=2, clip_norm=9))
KEYS = [f"a key that is too long to inline {index % 7}" for index in range(50)]
KEY_TYPES = [pa.string(), pa.large_string(), pa.string_view(), pa.dictionary(pa.int32(), pa.string())]
VECTOR_TYPES = [pa.list_(pa.float32()), pa.list_(pa.float64(), 2), pa.list_view(pa.float32())]


def write_table(path: Path, key_type: pa.DataType, vector_type: pa.DataType) -> pa.Table:
    vectors = pa.array([[index, 1] for index in range(len(KEYS))], vector_type)
    table = pa.table({PLAN.privacy_unit: pa.array(KEYS, key_type), "x": vectors})
    with pa.ipc.new_file(path, table.schema) as writer:
        writer.write_table(table)
    return table


@pytest.mark.parametrize("vector_type", VECTOR_TYPES, ids=str)
@pytest.mark.parametrize("key_type", KEY_TYPES, ids=str)
def test_overwriting_the_file_leaves_a_validated_batch_unchanged(
    tmp_path: Path, key_type: pa.DataType, vector_type: pa.DataType
) -> None:
    path = tmp_path / "outcomes.arrow"
    table = write_table(path, key_type, vector_type)
    layout = compile_layout(encode_plan(PLAN), frozenset())
    [batch] = arrow._read_file(find_outcome_files(path)[0], layout)
    with path.open("r+b") as file:
        file.write(bytes(path.stat().st_size))
    assert batch.to_pydict() == table.to_pydict()


def test_offset_outside_its_buffer_is_an_input_error(tmp_path: Path) -> None:
    path, generator = tmp_path / "outcomes.arrow", random.Random(1)
    table = write_table(path, pa.string(), pa.list_(pa.float32()))
    content = path.read_bytes()
    for column in table.columns * 20:
        offsets = column.chunk(0).buffers()[1].to_pybytes()[: 4 * (len(KEYS) + 1)]
        position = content.index(offsets) + 4 * generator.randint(0, len(KEYS))
        offset = generator.choice((-1, 1)) * generator.randrange(2**16, 2**31)
        path.write_bytes(
            content[:position] + offset.to_bytes(4, "little", signed=True) + content[position + 4 :]
        )
        with pytest.raises(InputError, match="unreadable arrow file"):
            compute_totals(PLAN, path)


@pytest.mark.parametrize("create_writer", [pa.ipc.new_file, pa.ipc.new_stream])
def test_batches_share_one_copy_of_their_dictionary(
    tmp_path: Path, create_writer: Callable[..., Any]
) -> None:
    """A copy for each batch would take time quadratic in the row count."""
    table = pa.table({"unit": pa.array(KEYS).dictionary_encode(), "x": [[1.0, 2.0]] * len(KEYS)})
    with create_writer(tmp_path / "a.arrow", table.schema) as writer:
        writer.write_table(table, max_chunksize=5)
    layout = compile_layout(encode_plan(PLAN), frozenset())
    batches = list(arrow._read_file(find_outcome_files(tmp_path)[0], layout))
    assert pa.Table.from_batches(batches).to_pydict() == table.to_pydict()
    assert len({batch["unit"].dictionary.buffers()[2].address for batch in batches}) == 1


def test_replaced_dictionary_of_a_stream_is_used(tmp_path: Path) -> None:
    batches = [
        pa.record_batch({"unit": pa.array([key]).dictionary_encode(), "x": [[1, 2]]}) for key in "abca"
    ]
    with pa.ipc.new_stream(tmp_path / "a.arrows", batches[0].schema) as writer:
        writer.write_table(pa.Table.from_batches(batches))
    assert compute_totals(PLAN, tmp_path).diagnostics.queries["v"].unit_count == 3


def test_dictionary_deltas_are_concatenated_once_beside_a_replaced_dictionary(tmp_path: Path) -> None:
    """A concatenation for each delta would take quadratic time. Each dictionary occurs bare and whole."""
    dictionaries = [[names * 999, *names[: count + 1]] for names in ("abcde", "vwxyz") for count in range(5)]
    batches = [
        pa.record_batch(
            {
                "other": pa.array([str(index)]).dictionary_encode(),
                "unit": pa.DictionaryArray.from_arrays([len(dictionary) - 1], dictionary),
                "x": [[index, 1]],
            }
        )
        for index, dictionary in enumerate(dictionaries)
    ]
    options = pa.ipc.IpcWriteOptions(emit_dictionary_deltas=True)
    with pa.ipc.new_stream(tmp_path / "a.arrows", batches[0].schema, options=options) as writer:
        writer.write_table(pa.Table.from_batches(batches))
    layout = compile_layout(encode_plan(PLAN), frozenset())
    read_batches = list(arrow._read_file(find_outcome_files(tmp_path)[0], layout))
    assert [batch["unit"][0].as_py() for batch in read_batches] == list("abcdevwxyz")
    assert len({batch["unit"].dictionary.buffers()[2].address for batch in read_batches}) == 4


def test_file_that_is_truncated_between_two_slices_is_reported_as_changed(tmp_path: Path) -> None:
    table = pa.table({"unit": range(2**18), "x": pa.nulls(2**18)})
    feather.write_feather(table, path := tmp_path / "a.arrow", "uncompressed")
    [segment] = arrow.list_segments(
        find_outcome_files(path)[0], compile_layout(encode_plan(PLAN), frozenset())
    )
    next(batches := segment(Workers()))
    path.write_bytes(b"")
    with pytest.raises(FileChangedError):
        list(batches)


@pytest.mark.parametrize("compression", ["uncompressed", "lz4", "zstd"])
def test_slices_of_any_type_equal_the_rows_that_were_written(tmp_path: Path, compression: str) -> None:
    texts = [None if index % 5 == 0 else key for index, key in enumerate(KEYS)]
    lists = [None if index % 7 == 0 else [index, None][: index % 3] for index in range(len(KEYS))]
    unused_columns = [
        # pyarrow would read past the buffer of a sliced union, so each batch has its own.
        pa.chunked_array(
            pa.UnionArray.from_sparse(pa.array([0] * count, pa.int8()), [pa.array(KEYS[:count])])
            for count in (29, 21)
        ),
        pa.array(KEYS, pa.run_end_encoded(pa.int32(), pa.string())),
    ]
    columns = [
        *(pa.array(texts, data_type) for data_type in (*KEY_TYPES, pa.json_())),
        *(pa.array(lists, create(pa.int16())) for create in (pa.list_, pa.large_list, pa.list_view)),
        pa.array([text and [True, False, None] for text in texts], pa.list_(pa.bool_(), 3)),
        pa.array([text and [(text, 1)] for text in texts], pa.map_(pa.string(), pa.decimal128(9, 2))),
        pa.array([text and [text] for text in texts], pa.list_(KEY_TYPES[-1])),
        pa.array([text and {"a": text, "b": [None, None]} for text in texts]),
        pa.nulls(len(KEYS)),
    ]
    table = pa.table({str(index): column for index, column in enumerate(unused_columns + columns)})
    feather.write_feather(table, path := tmp_path / "a.arrow", compression, chunksize=29)
    for name in table.column_names[len(unused_columns) :]:
        plan = Plan(privacy_unit=name, queries=(Query(name="q", kind="count", clip_norm=1),))
        with mock.patch("egressgate.releaser.readers.base.BATCH_VALUE_COUNT", 11):
            batches = list(
                arrow._read_file(find_outcome_files(path)[0], compile_layout(encode_plan(plan), frozenset()))
            )
        assert list(map(len, batches)) == [11, 11, 7, 11, 10]
        assert [cell for batch in batches for cell in batch[0].to_pylist()] == table[name].to_pylist()


@pytest.mark.parametrize("compression", ["uncompressed", "zstd"])
def test_oversized_row_is_skipped_and_its_neighbours_are_read(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, compression: str
) -> None:
    monkeypatch.setattr(arrow, "MAX_ARROW_ROW_SIZE_BYTES", 100)
    table = pa.table(
        {"unit": ["a", "b", "c", "d" * 99, "e"], "x": [[1, 2], [0] * 2**18, [3, 4], [9, 9], [5, 6]]}
    )
    feather.write_feather(table, tmp_path / "a.arrow", compression)
    feather.write_feather(table.take([0, 2, 4]), tmp_path / "b.arrow", compression)
    totals = compute_totals(PLAN, tmp_path / "a.arrow", is_unattended=True)
    assert totals.payloads == compute_totals(PLAN, tmp_path / "b.arrow").payloads
    assert totals.diagnostics.causes == {"oversized_row": 2}


def test_view_of_a_null_text_is_not_used(tmp_path: Path) -> None:
    validity, views, data = pa.array([KEYS[0], None], pa.string_view()).buffers()
    views = pa.py_buffer(bytes(views)[:16] + (-(2**20)).to_bytes(16, "little", signed=True))
    units = pa.Array.from_buffers(pa.string_view(), 2, [validity, views, data])
    feather.write_feather(pa.table({"unit": units, "x": [[1, 2]] * 2}), tmp_path / "a.arrow")
    assert compute_totals(PLAN, tmp_path).diagnostics.queries["v"].unit_count == 1


def encode_big_endian_stream(column: pa.Array, buffer_widths: list[int]) -> bytes:
    """`buffer_widths` has the size of a number in each buffer, with those of any dictionary last."""
    with pa.ipc.new_stream(sink := pa.BufferOutputStream(), pa.schema({"unit": column.type})) as writer:
        writer.write_batch(pa.record_batch({"unit": column}))
    schema_message, *messages = pa.ipc.MessageReader.open_stream(sink.getvalue())
    metadata = bytearray(schema_message.metadata)
    # Append a vtable for the Schema table, and after it the value of its endianness field.
    table, end = FlatBufferTable(bytes(metadata)).read_table(MESSAGE_HEADER), len(metadata)
    start = table._offset
    metadata += struct.pack("<4Hq", 8, 8, end + 8 - start, table.find_field(SCHEMA_FIELDS) - start, 1)
    struct.pack_into("<i", metadata, start, start - end)
    content = b"".join(message.serialize() for message in messages)
    buffers = column.buffers() + (column.dictionary.buffers() if hasattr(column, "dictionary") else [])
    for data, width in zip(map(bytes, filter(None, buffers)), buffer_widths, strict=True):
        numbers = (data[offset : offset + width] for offset in range(0, len(data), width))
        content = content.replace(data, b"".join(number[::-1] for number in numbers))
    return struct.pack("<ii", -1, len(metadata)) + metadata + content + struct.pack("<ii", -1, 0)


@pytest.mark.parametrize(
    ("column", "buffer_widths"),
    [
        (pa.array(KEYS, pa.large_string()), [8, 1]),
        (pa.array(KEYS, pa.dictionary(pa.int16(), pa.string())), [2, 4, 1]),
        (pa.array([[0.5, 3], None, [7]] * 9, pa.list_(pa.float32())), [1, 4, 4]),
        (pa.array([[5, 3], [7]] * 9, pa.list_view(pa.int64())), [4, 4, 8]),
        (pa.array([{"a": Decimal("-7.50"), "b": True, "c": b"ab"}] * 20), [16, 1, 4, 1]),
        (pa.array([bytes(range(16))], pa.uuid()), [1]),
    ],
    ids=["text", "dictionary", "list", "list view", "struct", "uuid"],
)
def test_big_endian_stream_has_the_rows_that_pyarrow_reads(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, column: pa.Array, buffer_widths: list[int]
) -> None:
    monkeypatch.setattr("egressgate.releaser.readers.base.BATCH_VALUE_COUNT", 11)
    (path := tmp_path / "a.arrows").write_bytes(encode_big_endian_stream(column, buffer_widths))
    assert pa.ipc.open_stream(path).read_all()["unit"].to_pylist() == column.to_pylist()
    layout = compile_layout(encode_plan(build_plan(Query(name="q", kind="count", clip_norm=1))), frozenset())
    batches = arrow._read_file(find_outcome_files(path)[0], layout)
    assert pa.Table.from_batches(batches)["unit"].to_pylist() == column.to_pylist()


def test_big_endian_text_view_is_refused_by_name(tmp_path: Path) -> None:
    (tmp_path / "a.arrows").write_bytes(encode_big_endian_stream(pa.array(KEYS, pa.string_view()), [1, 1]))
    with pytest.raises(InputError, match="big-endian values of type string_view"):
        compute_totals(build_plan(Query(name="q", kind="count", clip_norm=1)), tmp_path)


def test_run_end_encoded_column_is_refused_for_its_type(tmp_path: Path) -> None:
    units = pa.array(["a", "a", "b"], pa.run_end_encoded(pa.int32(), pa.string()))
    feather.write_feather(pa.table({"unit": units}), tmp_path / "a.arrow")
    plan = Plan(privacy_unit="unit", queries=(Query(name="q", kind="count", clip_norm=1),))
    with pytest.raises(InputError, match=r"type run_end_encoded.* cannot be read"):
        compute_totals(plan, tmp_path)
